//! Generates, edits and writes a cluster's configuration.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, anyhow};
use lakeshared_config::{ClusterConfig, NodeConfig, ObjectStoreConfig, Secret};
use lakeshared_membership::{ClusterRecord, SharedSettings, use_bucket};
use rand::distr::{Alphanumeric, SampleString};
use tempfile::NamedTempFile;

pub fn generate_secret() -> Secret {
    Secret(Alphanumeric.sample_string(&mut rand::rng(), 32))
}

/// Returns a configuration with new secrets and no nodes.
pub fn generate_config(object_store: ObjectStoreConfig) -> ClusterConfig {
    let mut config = ClusterConfig::new(generate_secret(), object_store);
    config.writer.superuser_password = Some(generate_secret());
    config
}

pub fn parse_assignment(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some((name, value)) if !name.trim().is_empty() => {
            Ok((name.trim().to_owned(), value.trim().to_owned()))
        }
        _ => Err("expected a name, an equals sign and a value".to_owned()),
    }
}

/// Sets a dotted `key`. The text is a string unless the key's current value has another type.
pub fn override_key(
    config: &ClusterConfig,
    key: &str,
    text: &str,
) -> anyhow::Result<ClusterConfig> {
    let mut document = toml::Table::try_from(config)?;
    // The name of a PostgreSQL setting can contain dots, and its value is always a string.
    let setting_name = key.strip_prefix("writer.postgres.");
    let (section_names, name) = match setting_name {
        Some(name) => ("writer.postgres", name),
        None => key.rsplit_once('.').unwrap_or(("", key)),
    };
    let mut table = &mut document;
    for section_name in section_names.split_terminator('.') {
        let section = table
            .get_mut(section_name)
            .and_then(toml::Value::as_table_mut);
        table = section.with_context(|| format!("there is no section {section_name:?}"))?;
    }
    let value = match table.get(name) {
        Some(toml::Value::String(_)) => text.into(),
        _ => (text.parse().ok())
            .filter(|value: &toml::Value| setting_name.is_none() || value.is_str())
            .unwrap_or_else(|| text.into()),
    };
    table.insert(name.to_owned(), value);
    document
        .try_into()
        .map_err(|error: toml::de::Error| anyhow!("{}", error.message()))
}

/// Applies the values of `--option`, and validates the result.
pub fn apply_overrides(
    mut config: ClusterConfig,
    overrides: &[(String, String)],
) -> anyhow::Result<ClusterConfig> {
    for (key, value) in overrides {
        config =
            override_key(&config, key, value).with_context(|| format!("invalid --option {key}"))?;
    }
    config.validate().map_err(|message| anyhow!(message))?;
    Ok(config)
}

/// Formats `config` without the optional settings that have their default values.
pub fn format_without_defaults(config: &ClusterConfig) -> anyhow::Result<String> {
    Ok(toml::to_string(&remove_defaults(config)?)?)
}

fn remove_defaults(config: &ClusterConfig) -> anyhow::Result<toml::Table> {
    let defaults = ClusterConfig::new(config.cluster_secret.clone(), config.object_store.clone());
    let defaults = toml::Table::try_from(defaults)?;
    let mut document = toml::Table::try_from(config)?;
    document.retain(|name, value| {
        let is_optional = !["object_store", "shard_map"].contains(&name);
        let Some(section) = value.as_table_mut().filter(|_| is_optional) else {
            return true;
        };
        section.retain(|key, value| defaults[name].get(key) != Some(value));
        !section.is_empty()
    });
    Ok(document)
}

pub const KMS_KEY_NAME: &str = "kms_key_id";

/// Returns the settings of `config` that a joining node adopts.
pub fn build_shared_settings(config: &ClusterConfig) -> anyhow::Result<SharedSettings> {
    let mut config = config.clone();
    config.writer.superuser_password = None;
    // It is meant for one election.
    config.log.trust_unverified_nodes = false;
    let mut document = remove_defaults(&config)?;
    document.retain(|key, _| {
        ![
            "cluster_secret",
            "alternate_cluster_secret",
            "object_store",
            "test_store",
            "nodes",
        ]
        .contains(&key)
    });
    // A joining node has its own endpoint and credentials, but every upload needs the key.
    if !config.object_store.kms_key_id.is_empty() {
        let key = (
            KMS_KEY_NAME.to_owned(),
            config.object_store.kms_key_id.into(),
        );
        document.insert(
            "object_store".to_owned(),
            toml::Table::from_iter([key]).into(),
        );
    }
    Ok(SharedSettings::new(
        toml::to_string(&document)?,
        &config.cluster_secret,
    ))
}

/// Stores the settings for joining nodes, and deletes the entries of `removed_nodes`.
pub fn publish_config(config: &ClusterConfig, removed_nodes: &[NodeConfig]) -> anyhow::Result<()> {
    use_bucket(config, |bucket| {
        ClusterRecord::update(bucket, config, |record| {
            record.settings = Some(build_shared_settings(config)?);
            record.members.retain(|member| {
                removed_nodes
                    .iter()
                    .all(|node| node.name != member.node.name)
            });
            Ok(())
        })
    })
}

/// Replaces `path` atomically and durably. Only its owner can read it.
pub fn write_private_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let write_file = || -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("it is the root directory")?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
