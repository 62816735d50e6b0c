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
        if self.cluster_secret.0.len() < MIN_SECRET_BYTES {
            return Err(format!(
                "cluster_secret must have at least {MIN_SECRET_BYTES} random characters"
            ));
        }
        if !(1..=1024).contains(&self.shard_map.shard_count) {
            return Err("shard_map.shard_count must be between 1 and 1024".to_owned());
        }
        if !(16..=32768).contains(&self.shard_map.blocks_per_stripe) {
            return Err("shard_map.blocks_per_stripe must be between 16 and 32768".to_owned());
        }
        validate_nodes(&self.nodes)?;
        self.object_store.validate()?;
        self.test_store.validate()
    }
}

fn validate_nodes(nodes: &[NodeConfig]) -> Result<(), String> {
    let mut address_users = HashMap::new();
    for (index, node) in nodes.iter().enumerate() {
        let name = &node.name;
        validate_name("a node's name", name)?;
        if nodes[..index].iter().any(|other| other.name == *name) {
            return Err(format!("two nodes are named {name:?}"));
        }
        for address in std::iter::once(&node.address).chain(&node.metrics_address) {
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
    for role in [Role::Log, Role::Storage, Role::Scan, Role::Writer] {
        if nodes.iter().all(|node| node.role != role) {
            return Err(format!("at least one node must have the role {role}"));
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
