//! The log's record in the object store.

use std::time::Duration;

use lakeshared_bucket::{Bucket, BucketError, Record, Versioned};
use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_consensus::{Ballot, Membership, NodeId, Registry};
use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};

const RECORD_NAME: &str = "log/registry";
const READ_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogNode {
    pub name: String,
    /// Used only by nodes whose configuration does not list `name`.
    pub address: String,
}

impl From<&NodeConfig> for LogNode {
    fn from(node: &NodeConfig) -> LogNode {
        LogNode {
            name: node.name.clone(),
            address: node.address.clone(),
        }
    }
}

impl LogNode {
    pub(crate) fn list_configured(config: &ClusterConfig) -> Vec<LogNode> {
        let nodes = config.list_known_nodes(Role::Log);
        nodes.iter().map(LogNode::from).collect()
    }

    pub fn resolve_address<'a>(&'a self, config: &'a ClusterConfig) -> &'a str {
        let configured = config.get_node(&self.name);
        configured.map_or(&self.address, |node| &node.address)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogRecord {
    /// Random. It keeps a log node from using the disk of another cluster.
    pub log_id: u64,
    pub start_lsn: Lsn,
    pub registry: Registry,
    /// Every node that was ever a member. A [`NodeId`] is an index into this list.
    pub nodes: Vec<LogNode>,
}

impl Record for LogRecord {
    /// Version 1 lacks `takeover_term` and `lease_duration`, whose three integers become 0.
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        let (_, nodes) =
            postcard::take_from_bytes::<(u64, Lsn, Ballot, Membership)>(encoding).ok()?;
        let start = &encoding[..encoding.len() - nodes.len()];
        match version {
            1 => lakeshared_bucket::decode_postcard(&[start, &[0; 3], nodes]),
            2 => lakeshared_bucket::decode_postcard(&[encoding]),
            _ => None,
        }
    }
}

impl LogRecord {
    pub const OBJECT_NAME: &str = RECORD_NAME;

    /// Returns the record of an empty log whose members are the first log nodes of `config`.
    pub fn build_initial(config: &ClusterConfig, start_lsn: Lsn) -> LogRecord {
        let mut nodes = LogNode::list_configured(config);
        nodes.truncate(config.log.member_count.unwrap_or(usize::MAX));
        LogRecord {
            log_id: rand::random(),
            start_lsn,
            registry: Registry::new((0..nodes.len() as u32).map(NodeId).collect()),
            nodes,
        }
    }

    pub fn read(bucket: &Bucket) -> Result<LogRecord, BucketError> {
        Ok(read_versioned(bucket)?.value)
    }

    /// Retries while the object store is unavailable.
    pub fn wait_until_readable(bucket: &Bucket) -> Result<LogRecord, BucketError> {
        loop {
            match LogRecord::read(bucket) {
                Err(error @ BucketError::Unavailable { .. }) => {
                    tracing::warn!(%error, "cannot read the log's registry");
                    std::thread::sleep(READ_RETRY_DELAY);
                }
                result => return result,
            }
        }
    }

    /// Applies `change` by one compare-and-swap, and returns the value that it stored.
    pub fn update(
        bucket: &Bucket,
        change: impl FnOnce(&mut LogRecord),
    ) -> Result<LogRecord, BucketError> {
        let Versioned { mut value, version } = read_versioned(bucket)?;
        change(&mut value);
        bucket.swap_record(RECORD_NAME, &version, &value)?;
        Ok(value)
    }

    /// Returns the members, including those that are being added or removed.
    pub fn list_members(&self) -> Vec<LogNode> {
        let is_member = |index: u32| self.registry.membership.contains(NodeId(index));
        let members = (0..)
            .zip(&self.nodes)
            .filter(|(index, _)| is_member(*index));
        members.map(|(_, node)| node.clone()).collect()
    }

    /// Returns the members, and during a change the next ones.
    pub fn list_member_names(&self) -> (Vec<String>, Option<Vec<String>>) {
        let list_names = |ids: &Vec<NodeId>| {
            ids.iter()
                .map(|id| self.nodes[id.0 as usize].name.clone())
                .collect()
        };
        let membership = &self.registry.membership;
        (
            list_names(&membership.members),
            membership.next_members.as_ref().map(list_names),
        )
    }

    /// Returns the ID of `node`, which it receives now if it has none.
    pub(crate) fn register_node(&mut self, node: &LogNode) -> NodeId {
        let index = self.nodes.iter().position(|known| known.name == node.name);
        let index = index.unwrap_or(self.nodes.len());
        match self.nodes.get_mut(index) {
            Some(known) => known.clone_from(node),
            None => self.nodes.push(node.clone()),
        }
        NodeId(index as u32)
    }
}

fn read_versioned(bucket: &Bucket) -> Result<Versioned<LogRecord>, BucketError> {
    let record = bucket.read_record(RECORD_NAME)?;
    record.ok_or_else(|| BucketError::NotFound {
        name: RECORD_NAME.to_owned(),
    })
}
