//! PostgreSQL's settings and access rules.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use lakeshared_config::{WriterSettings, split_address};
use lakeshared_installation::{Installation, run_to_completion};
use lakeshared_net::is_tls_host;

use crate::access_rules::{ImportedAccessRules, format_hba_file};

/// Settings that the system depends on. They go on the command line, so that `ALTER SYSTEM` cannot
/// change them.
const FIXED_SETTINGS: [(&str, &str); 8] = [
    // A crashed writer must win a new term, and cannot run redo.
    ("restart_after_crash", "off"),
    // Scan nodes need whole tuples in heap records.
    ("wal_level", "logical"),
    ("wal_log_hints", "off"),
    // Storage does not keep commit timestamps.
    ("track_commit_timestamp", "off"),
    // The log nodes replace both of these.
    ("synchronous_standby_names", ""),
    ("archive_mode", "off"),
    ("logging_collector", "off"),
    // Local WAL starts within a segment, where the summarizer would fail and retain all later WAL.
    ("summarize_wal", "off"),
];

/// They go on the command line too, because a value from `ALTER SYSTEM` would apply on every host.
const HOST_SETTINGS: [&str; 2] = ["listen_addresses", "unix_socket_directories"];

/// The node's configuration determines these, or they are directives instead of settings.
const RESERVED_NAMES: [&str; 6] = [
    "config_file",
    "data_directory",
    "include",
    "include_dir",
    "include_if_exists",
    "port",
];

const DEFAULT_SETTINGS: [(&str, &str); 29] = [
    ("max_connections", "500"),
    ("max_prepared_transactions", "100"),
    ("max_worker_processes", "16"),
    ("unix_socket_directories", ""),
    ("update_process_title", "off"),
    // Local files are rebuilt at each start, so none of them has to reach the disk.
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("wal_init_zero", "off"),
    ("wal_recycle", "off"),
    ("wal_buffers", "64MB"),
    ("wal_writer_delay", "20ms"),
    // The log nodes keep the WAL of replication slots, and refuse writes when their disks are full.
    ("max_slot_wal_keep_size", "16GB"),
    // Checkpoints only serve to delete local WAL.
    ("checkpoint_warning", "0"),
    ("checkpoint_flush_after", "0"),
    ("bgwriter_flush_after", "0"),
    ("log_checkpoints", "off"),
    // Each page read is a network round trip.
    ("effective_io_concurrency", "32"),
    ("maintenance_io_concurrency", "32"),
    ("io_combine_limit", "256kB"),
    // A page from storage has no hint bits, so each read looks up its transactions. This holds the
    // status of more than `autovacuum_freeze_max_age` of them.
    ("transaction_buffers", "64MB"),
    ("maintenance_work_mem", "512MB"),
    // At 40,000 transactions a second, vacuum must keep ahead of XID wraparound.
    ("autovacuum_vacuum_cost_limit", "2000"),
    ("autovacuum_naptime", "15s"),
    // The text of a utility statement can hold a password, and each `COMMIT` would take one spinlock.
    ("pg_stat_statements.track_utility", "off"),
    ("timezone", "UTC"),
    ("log_timezone", "UTC"),
    ("lc_messages", "C"),
    ("default_text_search_config", "pg_catalog.english"),
    ("log_line_prefix", "%m [%p] %q%u@%d "),
];

const MAX_DEFAULT_SHARED_BUFFER_BYTES: u64 = 8 << 30;
pub(crate) const LIBRARIES_SETTING: &str = "shared_preload_libraries";
const STATISTICS_LIBRARY: &str = "pg_stat_statements";

#[derive(Debug)]
pub(crate) struct Settings {
    /// The contents of `postgresql.conf`.
    pub(crate) file_contents: String,
    pub(crate) arguments: Vec<String>,
    /// The contents of `pg_hba.conf`.
    pub(crate) access_rules: String,
    /// The contents of `pg_ident.conf`.
    pub(crate) ident_maps: String,
}

impl Settings {
    pub(crate) fn build(
        address: &str,
        user_settings: &BTreeMap<String, String>,
        imported_rules: Option<&ImportedAccessRules>,
    ) -> anyhow::Result<Settings> {
        let (host, port) = split_address(address).context("the node's address has no port")?;
        let port = port.to_string();
        let shared_buffer_bytes = (read_memory_limit()? / 4).min(MAX_DEFAULT_SHARED_BUFFER_BYTES);
        let shared_buffers = format!("{}MB", shared_buffer_bytes >> 20);
        let mut values: BTreeMap<String, &str> = (DEFAULT_SETTINGS.into_iter())
            .chain([
                ("listen_addresses", host),
                ("shared_buffers", &shared_buffers),
            ])
            .map(|(name, value)| (name.to_owned(), value))
            .collect();
        for (name, value) in user_settings {
            let name = name.to_ascii_lowercase();
            validate_setting(&name, value)?;
            values.insert(name, value);
        }
        let mut listen_hosts = values["listen_addresses"].split(',').map(str::trim);
        let uses_tls = listen_hosts.any(is_tls_host)
            || values.contains_key("ssl")
            || imported_rules.is_some_and(ImportedAccessRules::requires_tls);
        if uses_tls {
            values.entry("ssl".to_owned()).or_insert("on");
        }
        let libraries = build_library_list(values.remove(LIBRARIES_SETTING).unwrap_or_default());
        let host_settings = HOST_SETTINGS.map(|name| (name, values[name]));
        let fixed_settings = FIXED_SETTINGS.into_iter().chain(host_settings);
        let arguments = fixed_settings.chain([("port", &*port), (LIBRARIES_SETTING, &libraries)]);
        Ok(Settings {
            file_contents: values
                .iter()
                .map(|(name, value)| format_line(name, value))
                .chain([format_line(
                    "include",
                    WriterSettings::INHERITED_SETTINGS_FILE,
                )])
                .collect(),
            arguments: arguments
                .map(|(name, value)| format!("--{name}={value}"))
                .collect(),
            access_rules: format_hba_file(imported_rules, uses_tls),
            ident_maps: imported_rules
                .map(ImportedAccessRules::format_ident_file)
                .unwrap_or_default(),
        })
    }
}

/// Returns the value of `shared_preload_libraries` that loads `user_libraries` after `lakeshared`, and
/// then `pg_stat_statements` unless they include it.
pub(crate) fn build_library_list(user_libraries: &str) -> String {
    match user_libraries.trim() {
        "" | "\"\"" => format!("lakeshared,{STATISTICS_LIBRARY}"),
        libraries
            if libraries
                .split(',')
                .any(|name| name.trim() == STATISTICS_LIBRARY) =>
        {
            format!("lakeshared,{libraries}")
        }
        libraries => format!("lakeshared,{libraries},{STATISTICS_LIBRARY}"),
    }
}

/// Fails if PostgreSQL refuses a name or a value in `user_settings`. See [`Installation::locate`] for
/// `owner_directory`.
pub fn check_settings(
    user_settings: &BTreeMap<String, String>,
    owner_directory: &Path,
) -> anyhow::Result<()> {
    let installation = Installation::locate(owner_directory)?;
    let mut command = installation.build_command("postgres", Path::new("/"));
    command.args(["-C", "port", "--config_file=/dev/null"]);
    for (name, value) in user_settings {
        validate_setting(&name.to_ascii_lowercase(), value)?;
        command.arg(format!("--{name}={value}"));
    }
    run_to_completion(&mut command, "").context("invalid PostgreSQL setting")
}

fn validate_setting(name: &str, value: &str) -> anyhow::Result<()> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_.".contains(&byte);
    ensure!(
        !name.is_empty() && name.bytes().all(is_name_byte),
        "{name:?} is not the name of a PostgreSQL setting"
    );
    ensure!(
        !RESERVED_NAMES.contains(&name),
        "the PostgreSQL setting {name} cannot be set"
    );
    if let Some((_, required)) = FIXED_SETTINGS.iter().find(|(fixed, _)| *fixed == name) {
        ensure!(
            value.eq_ignore_ascii_case(required),
            "the PostgreSQL setting {name} must be {required:?}, not {value:?}"
        );
    }
    Ok(())
}

fn format_line(name: &str, value: &str) -> String {
    let value = value
        .replace('\\', "\\\\")
        .replace('\'', "''")
        .replace('\n', "\\n");
    format!("{name} = '{value}'\n")
}

/// Returns the machine's memory, or the control group's limit if that is lower.
fn read_memory_limit() -> anyhow::Result<u64> {
    let machine_bytes = nix::sys::sysinfo::sysinfo()?.ram_total();
    let group_limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    Ok(machine_bytes.min(group_limit.trim().parse().unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_with(name: &str, value: &str) -> anyhow::Result<Settings> {
        Settings::build(
            "[::1]:5432",
            &[(name.to_owned(), value.to_owned())].into(),
            None,
        )
    }

    #[test]
    fn user_value_replaces_default_and_stays_one_quoted_line() {
        let contents = build_with("TimeZone", "a'b\\\nfsync = on")
            .unwrap()
            .file_contents;
        assert!(contents.contains("\ntimezone = 'a''b\\\\\\nfsync = on'\n"));
        assert!(!contents.contains("\ntimezone = 'UTC'"));
        assert!(contents.contains("\nlisten_addresses = '::1'\n"));
    }

    #[test]
    fn user_libraries_load_after_lakeshared() {
        let arguments = build_with(LIBRARIES_SETTING, "auto_explain")
            .unwrap()
            .arguments;
        assert!(arguments.contains(&format!(
            "--{LIBRARIES_SETTING}=lakeshared,auto_explain,{STATISTICS_LIBRARY}"
        )));
    }

    #[test]
    fn fixed_reserved_and_malformed_names_are_refused() {
        assert!(build_with("wal_level", "logical").is_ok());
        for name in ["WAL_LEVEL", "port", "include", "a = 1\nb", ""] {
            assert!(build_with(name, "minimal").is_err(), "{name:?}");
        }
    }
}
