//! The contents of `pg_hba.conf` and `pg_ident.conf`: the defaults, and the rules that the bucket stores.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail, ensure};
use lakeshared_bucket::Record;
use serde::{Deserialize, Serialize};

use crate::source_directory::check_source;

/// The method `md5` uses SCRAM, except for a role whose password is stored as an MD5 hash.
const PASSWORD_METHOD: &str = "md5";
/// The methods that this build of PostgreSQL has, other than `trust`.
const SUPPORTED_METHODS: [&str; 8] = [
    "cert",
    "ident",
    "md5",
    "password",
    "peer",
    "radius",
    "reject",
    "scram-sha-256",
];
const INCLUDE_DIRECTIVES: [&str; 3] = ["include", "include_dir", "include_if_exists"];
const FILE_SETTINGS: [&str; 4] = ["config_file", "data_directory", "hba_file", "ident_file"];
/// It stands for an unknown configuration directory, and must exist.
const PLACEHOLDER_DIRECTORY: &str = "/proc";
const UNKNOWN_DIRECTORY: &str = "postmaster.opts does not show which directory held the server's configuration; name it with --source-config-dir, even if it is the data directory";

/// The access rules from `import` or `set-access-rules`, one for each element, without comments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedAccessRules {
    hba_rules: Vec<String>,
    ident_maps: Vec<String>,
}

/// It holds `None` if the cluster has the default rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRulesRecord(pub Option<ImportedAccessRules>);

impl AccessRulesRecord {
    pub const OBJECT_NAME: &str = "access/rules";
}

impl Record for AccessRulesRecord {
    /// Version 1 always has rules, and postcard prefixes `Some` with 1.
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        match version {
            1 => lakeshared_bucket::decode_postcard(&[&[1], encoding]),
            2 => lakeshared_bucket::decode_postcard(&[encoding]),
            _ => None,
        }
    }
}

impl ImportedAccessRules {
    /// Returns whether the PostgreSQL `settings` name a file that replaces the generated rules.
    pub fn is_overridden(settings: &BTreeMap<String, String>) -> bool {
        (settings.keys()).any(|name| name.eq_ignore_ascii_case("hba_file"))
    }

    /// Reads the files that the server of the data directory `source` last used.
    /// `config_directory` replaces the directory that its `-D` or `PGDATA` named.
    pub fn read_source(
        source: &Path,
        config_directory: Option<&Path>,
    ) -> anyhow::Result<ImportedAccessRules> {
        check_source(source).with_context(|| format!("cannot import {}", source.display()))?;
        let read_rules = || {
            let read_file = |path: &Path| {
                std::fs::read_to_string(path)
                    .with_context(|| format!("cannot read {}", path.display()))
            };
            let hba_path = locate_file(source, config_directory, "hba_file")?;
            let hba_text = read_file(&hba_path.context(UNKNOWN_DIRECTORY)?)?;
            let has_map =
                (split_rules(&hba_text)?.concat().iter()).any(|text| text.contains("map="));
            let ident_text = match locate_file(source, config_directory, "ident_file")? {
                Some(path) if path.try_exists()? => read_file(&path)?,
                None if has_map => bail!(UNKNOWN_DIRECTORY),
                _ => String::new(),
            };
            Self::parse_files(&hba_text, &ident_text)
        };
        read_rules().context(
            "cannot keep the source's access rules; correct them, or give the new cluster its own with the PostgreSQL setting hba_file",
        )
    }

    pub fn parse_files(hba_text: &str, ident_text: &str) -> anyhow::Result<ImportedAccessRules> {
        let mut rules = ImportedAccessRules::default();
        for mut fields in split_rules(hba_text)? {
            let rule = fields.join(" ");
            convert_method(&mut fields).with_context(|| format!("pg_hba.conf has `{rule}`"))?;
            rules.hba_rules.push(fields.join(" "));
        }
        for fields in split_rules(ident_text)? {
            rules.ident_maps.push(fields.join(" "));
        }
        Ok(rules)
    }

    pub(crate) fn requires_tls(&self) -> bool {
        (self.hba_rules.iter()).any(|rule| rule.starts_with("hostssl "))
    }

    pub(crate) fn format_ident_file(&self) -> String {
        self.ident_maps.join("\n")
    }
}

/// Returns the configuration directory of the server that ran `source` with `arguments`, if they
/// determine it. They do not if only `PGDATA` named it, or if its path is relative or gone.
fn find_config_directory<'a>(source: &'a Path, arguments: &[&'a str]) -> Option<&'a Path> {
    let path = (arguments.iter().enumerate().rev()).find_map(|(index, argument)| match argument
        .strip_prefix("-D")?
    {
        "" => arguments.get(index + 1).copied().map(Path::new),
        path => Some(Path::new(path)),
    })?;
    if path.is_relative() {
        return None;
    }
    let assignments = list_file_assignments(arguments);
    match query_path_setting("data_directory", path, &assignments).ok()? == path {
        // `source` is that data directory, or its copy.
        true => path.join("PG_VERSION").exists().then_some(source),
        false => Some(path),
    }
}

/// Returns the value of `setting` for a server with `config_directory` and `assignments`.
fn query_path_setting(
    setting: &str,
    config_directory: &Path,
    assignments: &[&str],
) -> anyhow::Result<PathBuf> {
    let mut command = Command::new(std::env::current_exe()?.with_file_name("postgres"));
    command.args(["-C", setting, "-D"]).arg(config_directory);
    command.args(assignments.iter().flat_map(|assignment| ["-c", assignment]));
    let output = command.output().context("cannot run postgres")?;
    let messages = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", messages.trim());
    Ok(String::from_utf8(output.stdout)?
        .trim_end_matches('\n')
        .into())
}

/// Returns the `name=value` of each of `arguments` that sets one of [`FILE_SETTINGS`].
fn list_file_assignments<'a>(arguments: &[&'a str]) -> Vec<&'a str> {
    let is_file_setting = |assignment: &&str| {
        (assignment.split_once('='))
            .is_some_and(|(name, _)| FILE_SETTINGS.contains(&&*name.replace('-', "_")))
    };
    (arguments.iter())
        .map(|argument| argument.trim_start_matches("--").trim_start_matches("-c"))
        .filter(is_file_setting)
        .collect()
}

/// Asks PostgreSQL for the path in `setting`, with the file options of the server's last start.
/// Returns `None` if the path depends on a configuration directory that is unknown.
fn locate_file(
    source: &Path,
    config_directory: Option<&Path>,
    setting: &str,
) -> anyhow::Result<Option<PathBuf>> {
    let last_command = match std::fs::read_to_string(source.join("postmaster.opts")) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(result.context("cannot read postmaster.opts")?),
    };
    let fields = last_command.as_deref().unwrap_or_default().split('"');
    let arguments: Vec<&str> = fields.skip(1).step_by(2).collect();
    let config_directory = config_directory.or_else(|| match last_command {
        Some(_) => find_config_directory(source, &arguments),
        None => Some(source),
    });
    let mut assignments = list_file_assignments(&arguments);
    let config_directory = config_directory.unwrap_or_else(|| {
        assignments.insert(0, "config_file=/dev/null");
        Path::new(PLACEHOLDER_DIRECTORY)
    });
    let path = query_path_setting(setting, config_directory, &assignments)?;
    Ok((path.parent() != Some(Path::new(PLACEHOLDER_DIRECTORY))).then_some(path))
}

/// Returns the fields of each rule in `text`. A field keeps its quotes, and can be a list.
fn split_rules(text: &str) -> anyhow::Result<Vec<Vec<String>>> {
    let mut rules = Vec::new();
    for line in text.replace("\r\n", "\n").replace("\\\n", "").lines() {
        let (mut fields, mut field, mut is_quoted) = (Vec::new(), String::new(), false);
        for character in line.chars() {
            is_quoted ^= character == '"';
            let is_token_start = field.is_empty() || field.ends_with(',');
            match character {
                _ if is_quoted => field.push(character),
                '#' => break,
                '@' if is_token_start => bail!("`{line}` reads names from another file"),
                ' ' | '\t' | '\r' if is_token_start => {}
                ' ' | '\t' | '\r' => fields.push(std::mem::take(&mut field)),
                _ => field.push(character),
            }
        }
        fields.extend((!field.is_empty()).then_some(field));
        let Some((first_field, last_field)) = fields.first().zip(fields.last()) else {
            continue;
        };
        let is_directive = INCLUDE_DIRECTIVES.contains(&first_field.trim_matches('"'));
        ensure!(!is_directive, "`{line}` includes another file");
        ensure!(!last_field.ends_with('\\'), "`{line}` ends in a backslash");
        rules.push(fields);
    }
    Ok(rules)
}

/// Replaces `trust`, which relied on who could reach the source's host, by password authentication.
fn convert_method(fields: &mut [String]) -> anyhow::Result<()> {
    let is_address = |field: &String| field.parse::<std::net::IpAddr>().is_ok();
    let method_index = match fields[0].as_str() {
        "local" => 3,
        _ if fields.get(3).is_some_and(is_address) => 5,
        _ => 4,
    };
    let method = fields.get_mut(method_index).context("it has no method")?;
    if method == "trust" {
        PASSWORD_METHOD.clone_into(method);
    }
    ensure!(
        SUPPORTED_METHODS.contains(&method.as_str()),
        "this installation lacks the authentication method {method}"
    );
    Ok(())
}

/// Returns the contents of `pg_hba.conf`. Only loopback clients can ever connect without TLS.
pub(crate) fn format_hba_file(imported: Option<&ImportedAccessRules>, uses_tls: bool) -> String {
    // The cluster's own commands and metrics connect as `postgres`.
    let mut users = vec![("postgres", "scram-sha-256")];
    users.extend(imported.is_none().then_some(("all", PASSWORD_METHOD)));
    // Other hosts reach a server without TLS only through a proxy, which requires TLS of them.
    let remote_kind = if uses_tls { "hostssl" } else { "host" };
    let origins = [
        ("host", "127.0.0.1/32"),
        ("host", "::1/128"),
        (remote_kind, "all"),
    ];
    let mut rules = Vec::new();
    for (user, method) in users {
        for (kind, address) in &origins {
            rules.push(format!("{kind} all,replication {user} {address} {method}"));
        }
    }
    if let Some(imported) = imported {
        let networks = list_remote_networks().filter(|_| uses_tls);
        rules.extend(networks.map(|cidr| format!("hostnossl all,replication all {cidr} reject")));
        rules.extend_from_slice(&imported.hba_rules);
    }
    rules.join("\n") + "\n"
}

/// Returns CIDR blocks that cover all addresses but 127.0.0.1 and the unroutable `::/16`.
fn list_remote_networks() -> impl Iterator<Item = String> {
    let ipv4_networks = (0..32).map(|shift| {
        let address = (Ipv4Addr::LOCALHOST.to_bits() >> shift ^ 1) << shift;
        format!("{}/{}", Ipv4Addr::from_bits(address), 32 - shift)
    });
    let ipv6_networks =
        (112..128).map(|shift| format!("{}/{}", Ipv6Addr::from_bits(1 << shift), 128 - shift));
    ipv4_networks.chain(ipv6_networks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_keep_quotes_and_lists_and_lose_trust() {
        let text = "# comment\nhost \"all\", \"a #@b\"  trust \\\n 10.0.0.0 255.0.0.0 trust # c\r\n\
            local all a@b peer map=m";
        let rules = ImportedAccessRules::parse_files(text, "m\tx y # z").unwrap();
        let expected = [
            "host \"all\",\"a #@b\" trust 10.0.0.0 255.0.0.0 md5",
            "local all a@b peer map=m",
        ];
        assert_eq!(rules.hba_rules, expected);
        assert_eq!(rules.format_ident_file(), "m x y");
    }

    #[test]
    fn rules_that_cannot_be_kept_are_refused() {
        for text in [
            "include other.conf",
            "host all a, @names all md5",
            "host all all all ldap",
            "host all all all md5 \\ # comment",
            "host all all",
        ] {
            let result = ImportedAccessRules::parse_files(text, "");
            assert!(result.is_err(), "{text}");
        }
    }

    #[test]
    fn remote_networks_cover_each_ipv4_address_but_loopback_once() {
        for (address, expected) in [(0x7F00_0001, 0), (0x7F00_0201, 1), (0, 1), (u32::MAX, 1)] {
            let matches = list_remote_networks().filter(|cidr| {
                let (network, length) = cidr.split_once('/').unwrap();
                network.parse::<Ipv4Addr>().is_ok_and(|network| {
                    (network.to_bits() ^ address).leading_zeros() >= length.parse().unwrap()
                })
            });
            assert_eq!(matches.count(), expected, "{address:x}");
        }
    }
}
