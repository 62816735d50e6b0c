//! Operator requests: node status and membership changes.

use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_consensus::NodeId;
use lakeshared_net::NetError;

use crate::protocol::{Purpose, open_session};
use crate::{LogNode, LogRecord, NodeStatus};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A running writer connects to every member within this time.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error("the new members must be one or more distinct log nodes of the configuration")]
    InvalidMembers,
    #[error("log node {name} must be running before it is added: {cause}")]
    Unreachable { name: String, cause: NetError },
    #[error("a majority of the new members must be running: no answer from {}", .0.join(", "))]
    NoMajority(Vec<String>),
    #[error(
        "log node {name} is a member, but no writer reaches it; if its address has changed, \
         restart the other nodes with the new configuration, or give it a new name"
    )]
    Ignored { name: String },
    #[error("another membership change replaced this one")]
    Replaced,
    #[error(
        "the membership change did not finish within {0:?}; it continues while a writer runs and \
         the added nodes catch up"
    )]
    Timeout(Duration),
    #[error(transparent)]
    Bucket(#[from] BucketError),
}

pub fn fetch_node_status(config: &ClusterConfig, node: &LogNode) -> Result<NodeStatus, NetError> {
    request_status(config, node, Purpose::Status)
}

/// Returns the members of the log, including those that are being added or removed.
pub fn list_members(config: &ClusterConfig) -> Result<Vec<LogNode>, BucketError> {
    Ok(LogRecord::read(&Bucket::connect(&config.object_store)?)?.list_members())
}

/// Makes the log nodes named `member_names` the members of the log, while the writer runs. The call
/// can be repeated. After it returns, removed nodes can be stopped.
pub fn change_members(
    config: &ClusterConfig,
    member_names: &[&str],
    timeout: Duration,
) -> Result<(), MembershipError> {
    let start_time = Instant::now();
    let bucket = Bucket::connect(&config.object_store)?;
    let members = validate_members(config, &LogRecord::read(&bucket)?, member_names)?;
    let member_ids = begin_change(&bucket, &members)?;
    let mut completion_time = None;
    loop {
        let record = LogRecord::read(&bucket)?;
        let membership = &record.registry.membership;
        let target_ids = membership.next_members.as_ref();
        if *target_ids.unwrap_or(&membership.members) != member_ids {
            return Err(MembershipError::Replaced);
        }
        // The writer learns of the change from any node's acknowledgements, and finishes it.
        let statuses = announce_membership(config, &record);
        if target_ids.is_none() {
            let has_writer = statuses.iter().any(|(_, status)| status.has_writer);
            let is_ignored = |(_, status): &(String, NodeStatus)| {
                !status.has_writer && (has_writer || !status.is_verified)
            };
            let Some((name, _)) = statuses.into_iter().find(is_ignored) else {
                return Ok(());
            };
            if completion_time.get_or_insert_with(Instant::now).elapsed() > CONTACT_TIMEOUT {
                return Err(MembershipError::Ignored { name });
            }
        }
        if start_time.elapsed() > timeout {
            return Err(MembershipError::Timeout(timeout));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the name and the status of each member that answers.
fn announce_membership(config: &ClusterConfig, record: &LogRecord) -> Vec<(String, NodeStatus)> {
    let announce = |node: LogNode| {
        let result = request_status(config, &node, Purpose::ReloadRegistry);
        let result = result.inspect_err(
            |error| tracing::debug!(node.name, %error, "cannot announce the membership"),
        );
        Some((node.name, result.ok()?))
    };
    (record.list_members().into_iter())
        .filter_map(announce)
        .collect()
}

fn validate_members(
    config: &ClusterConfig,
    record: &LogRecord,
    member_names: &[&str],
) -> Result<Vec<LogNode>, MembershipError> {
    let mut nodes = config.list_nodes(Role::Log);
    nodes.retain(|node| member_names.contains(&node.name.as_str()));
    if nodes.is_empty() || nodes.len() != member_names.len() {
        return Err(MembershipError::InvalidMembers);
    }
    let members: Vec<LogNode> = nodes.into_iter().map(LogNode::from).collect();
    let previous_members = record.list_members();
    let mut unreachable_names = Vec::new();
    for node in &members {
        if let Err(cause) = fetch_node_status(config, node) {
            let name = node.name.clone();
            if !previous_members.iter().any(|known| known.name == name) {
                return Err(MembershipError::Unreachable { name, cause });
            }
            unreachable_names.push(name);
        }
    }
    // The joint membership would prevent every election.
    if unreachable_names.len() * 2 >= members.len() {
        return Err(MembershipError::NoMajority(unreachable_names));
    }
    Ok(members)
}

/// Makes the membership joint, unless it is `members` or is changing to them. Returns their IDs.
fn begin_change(bucket: &Bucket, members: &[LogNode]) -> Result<Vec<NodeId>, BucketError> {
    loop {
        let mut ids = Vec::new();
        let result = LogRecord::update(bucket, |record| {
            ids.extend(members.iter().map(|node| record.register_node(node)));
            ids.sort_unstable();
            let membership = &record.registry.membership;
            let target_ids = membership.next_members.as_ref();
            if *target_ids.unwrap_or(&membership.members) != ids {
                record.registry.begin_membership_change(ids.clone());
            }
        });
        if !matches!(result, Err(BucketError::Conflict { .. })) {
            return result.map(|_| ids);
        }
    }
}

fn request_status(
    config: &ClusterConfig,
    node: &LogNode,
    purpose: Purpose,
) -> Result<NodeStatus, NetError> {
    let mut connection = open_session(config, node, purpose, REQUEST_TIMEOUT)?;
    connection.receiver.receive_within(REQUEST_TIMEOUT)
}
