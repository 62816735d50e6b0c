//! The rules that a configuration must meet beyond its types.

use std::collections::HashMap;

use crate::cluster::CONFIG_FORMAT_VERSION;
use crate::{ClusterConfig, NodeConfig, Role, split_address};

/// Keys derive from the secret without stretching, so it must be too long to guess.
const MIN_SECRET_BYTES: usize = 24;
const MAX_NAME_BYTES: usize = 63;

impl ClusterConfig {
    pub fn validate(&self) -> Result<(), String> {
        if self.format_version != CONFIG_FORMAT_VERSION {
            return Err(format!(
                "format_version is {}, but this release reads {CONFIG_FORMAT_VERSION}",
                self.format_version
            ));
        }
        validate_name("cluster_id", &self.cluster_id)?;
        if self
            .list_secrets()
            .any(|secret| secret.len() < MIN_SECRET_BYTES)
        {
            return Err(format!(
                "each cluster_secret must have at least {MIN_SECRET_BYTES} random characters"
            ));
        }
        if !(1..=1024).contains(&self.shard_map.shard_count) {
            return Err("shard_map.shard_count must be between 1 and 1024".to_owned());
        }
        if !(16..=32768).contains(&self.shard_map.blocks_per_stripe) {
            return Err("shard_map.blocks_per_stripe must be between 16 and 32768".to_owned());
        }
        let (log, storage, writer) = (&self.log, &self.storage, &self.writer);
        for (key, is_zero) in [
            ("log.lease", log.lease.is_zero()),
            ("log.member_count", log.member_count == Some(0)),
            ("repair.delay", self.repair.delay.is_zero()),
            ("log.segment_bytes", log.segment_bytes == 0),
            ("storage.flush_size_mib", storage.flush_size_mib == 0),
            (
                "storage.command_pin_lifetime",
                storage.command_pin_lifetime.is_zero(),
            ),
            ("storage.request_timeout", storage.request_timeout.is_zero()),
            (
                "writer.bulk_ingest_lag_mib",
                writer.bulk_ingest_lag_mib == 0,
            ),
            (
                "writer.bulk_publication_lag_mib",
                writer.bulk_publication_lag_mib == 0,
            ),
            ("writer.max_ingest_lag_mib", writer.max_ingest_lag_mib == 0),
            (
                "writer.max_publication_lag_mib",
                writer.max_publication_lag_mib == 0,
            ),
        ] {
            if is_zero {
                return Err(format!("{key} must be above 0"));
            }
        }
        validate_nodes(&self.nodes)?;
        self.object_store.validate()?;
        self.test_store.validate()
    }

    /// Checks that `nodes` suffice to create a cluster.
    pub fn validate_initial_nodes(&self) -> Result<(), String> {
        for role in [Role::Log, Role::Storage, Role::Scan, Role::Writer] {
            if self.list_nodes(role).is_empty() {
                return Err(format!("at least one node must have the role {role}"));
            }
        }
        Ok(())
    }
}

fn validate_nodes(nodes: &[NodeConfig]) -> Result<(), String> {
    let mut address_users = HashMap::new();
    for (index, node) in nodes.iter().enumerate() {
        let name = &node.name;
        validate_name("a node's name", name)?;
        if let Some(zone) = &node.zone {
            validate_name("a node's zone", zone)?;
        }
        if node.reader_address.is_some() != (node.role == Role::Proxy) {
            return Err(format!(
                "{name} must have a reader_address if and only if it is a proxy"
            ));
        }
        if nodes[..index].iter().any(|other| other.name == *name) {
            return Err(format!("two nodes are named {name:?}"));
        }
        for address in std::iter::once(&node.address)
            .chain(&node.metrics_address)
            .chain(&node.reader_address)
        {
            let Some(endpoint) = split_address(address) else {
                return Err(format!(
                    "the address {address:?} of {name} must be HOST:PORT or [IPV6]:PORT"
                ));
            };
            if let Some(other_name) = address_users.insert(endpoint, name) {
                return Err(format!("{other_name} and {name} both use {address}"));
            }
        }
    }
    Ok(())
}

/// Names become file names and object keys.
fn validate_name(subject: &str, name: &str) -> Result<(), String> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let has_valid_start = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    if has_valid_start && name.len() <= MAX_NAME_BYTES && name.bytes().all(is_name_byte) {
        return Ok(());
    }
    Err(format!(
        "{subject} must be a letter or digit followed by fewer than {MAX_NAME_BYTES} letters, \
         digits, '-', '_' and '.', not {name:?}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALID_TEXT: &str = r#"
        format_version = 1
        cluster_id = "test"
        cluster_secret = "0123456789abcdefghijklmn"
        retention = "5m"
        shard_map = { shard_count = 4, blocks_per_stripe = 64 }
        nodes = [
            { name = "writer1", role = "writer", address = "db:1", metrics_address = "db:2" },
            { name = "log1", role = "log", address = "db:3" },
            { name = "storage1", role = "storage", address = "10.0.0.1:1" },
            { name = "scan1", role = "scan", address = "[::1]:1" },
        ]
        [object_store]
        endpoint = "https://store.example"
        region = "eu-west-1"
        bucket = "ledger"
        prefix = "a/b/"
        access_key_id = "id"
        secret_access_key = "hidden"
    "#;

    #[test]
    fn only_a_creation_needs_every_role() {
        let config = ClusterConfig::parse(&VALID_TEXT.replace("\"log\"", "\"reader\"")).unwrap();
        assert!(
            config
                .validate_initial_nodes()
                .unwrap_err()
                .contains("must have the role log")
        );
    }

    #[test]
    fn invalid_value_is_named_without_quoting_a_secret() {
        ClusterConfig::parse(VALID_TEXT).unwrap();
        for (old_text, new_text, expected_text) in [
            ("0123456789", "hidden", "cluster_secret must have at least"),
            ("\"log1\"", "\"../log1\"", "a node's name must be"),
            ("\"log1\"", "\"scan1\"", "two nodes are named"),
            ("db:3", "db", "must be HOST:PORT"),
            ("db:3", "db:0", "must be HOST:PORT"),
            ("db:3", "db:2", "writer1 and log1 both use db:2"),
            (
                "retention",
                "log.lease = \"0s\"\nretention",
                "log.lease must be above 0",
            ),
            (
                "retention",
                "storage.flush_size_mib = 0\nretention",
                "flush_size_mib must be above 0",
            ),
            (
                "retention",
                "writer.max_ingest_lag_mib = 0\nretention",
                "max_ingest_lag_mib must be above 0",
            ),
            ("[::1]", "::1", "must be HOST:PORT"),
            (
                "\"log\"",
                "\"log\", zone = \"a b\"",
                "a node's zone must be",
            ),
            ("https://", "https://id:hidden@", "object_store.endpoint"),
            ("ledger", "s3://ledger", "object_store.bucket"),
            ("a/b/", "a/../b", "object_store.prefix"),
            ("access_key_id = \"id\"", "", "use_instance_role"),
            ("region", "use_instance_role = true\nregion", "be absent"),
            ("\"hidden\"", "hidden", "line 19"),
            ("\"hidden\"", "4242", "line 19"),
        ] {
            let text = VALID_TEXT.replace(old_text, new_text);
            let message = ClusterConfig::parse(&text).unwrap_err();
            assert!(message.contains(expected_text), "{new_text}: {message}");
            assert!(!message.contains("hidden") && !message.contains("4242"));
        }
    }
}
