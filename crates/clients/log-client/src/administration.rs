//! Operator requests: node status and membership changes.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_consensus::{NodeId, Reply, Request, WriterId};
use lakeshared_net::NetError;
use lakeshared_types::Lsn;

use crate::protocol::{Purpose, open_session};
use crate::{LogNode, LogRecord, NodeStatus};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A running writer connects to every member within this time.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(10);
/// A log with fewer members does not survive the loss of one.
pub const MIN_REDUNDANT_MEMBER_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "the new members must be one or more distinct log nodes of the configuration, or ones that have joined"
    )]
    InvalidMembers,
    #[error(
        "the log would shrink from {current_count} members to {new_count}, and would not survive the \
         loss of one; name all new members, including those that stay"
    )]
    TooFewMembers {
        current_count: usize,
        new_count: usize,
    },
    #[error("log node {name} must be running before it is added: {cause}")]
    Unreachable { name: String, cause: NetError },
    #[error("a majority of the new members must be running: no answer from {}", .0.join(", "))]
    NoMajority(Vec<String>),
    #[error("a majority of the new members must accept WAL: {}", .0.join(", "))]
    NoWritableMajority(Vec<String>),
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

/// Returns an LSN at or above every acknowledged commit, or `None` unless a majority of the members
/// answers. A member that is not verified can have lost WAL, so it does not count.
pub fn fetch_log_end_lsn(config: &ClusterConfig) -> Option<Lsn> {
    let record = LogRecord::read(&Bucket::connect(&config.object_store).ok()?).ok()?;
    let member_ids = &record.registry.membership.members;
    let flush_lsns: Vec<Lsn> = (member_ids.iter())
        .filter_map(|id| fetch_node_status(config, &record.nodes[id.0 as usize]).ok())
        .filter(|status| status.is_verified)
        .map(|status| status.flush_lsn)
        .collect();
    let has_majority = flush_lsns.len() * 2 > member_ids.len();
    flush_lsns.into_iter().max().filter(|_| has_majority)
}

/// Returns the log's commit LSN if the members that answer within `timeout` could elect a new writer.
/// A member whose disk hangs, or is too full for the entries that it has received, does not answer.
pub fn check_election(
    config: &ClusterConfig,
    record: &LogRecord,
    timeout: Duration,
) -> Option<Lsn> {
    let membership = &record.registry.membership;
    let fetch_status = |id: NodeId| {
        let node = &record.nodes[id.0 as usize];
        let mut candidate = open_session(config, node, Purpose::Propose, timeout).ok()?;
        let probe = Request::Probe(WriterId(rand::random()));
        candidate.sender.send(&probe).ok()?;
        candidate.receiver.receive_within::<Reply>(timeout).ok()?;
        let mut connection = open_session(config, node, Purpose::Status, timeout).ok()?;
        Some((id, connection.receiver.receive_within(timeout).ok()?))
    };
    let statuses: HashMap<NodeId, NodeStatus> = std::thread::scope(|scope| {
        let threads: Vec<_> = membership
            .list_nodes()
            .map(|id| scope.spawn(move || fetch_status(id)))
            .collect();
        threads
            .into_iter()
            .filter_map(|thread| thread.join().ok()?)
            .collect()
    });
    let is_verified = |id| statuses.get(&id).map(|status| status.is_verified);
    let commit_lsn = statuses.values().map(|status| status.commit_lsn).max();
    commit_lsn.filter(|_| membership.can_elect_new_writer(is_verified))
}

/// Returns the members of the log, including those that are being added or removed.
pub fn list_members(config: &ClusterConfig) -> Result<Vec<LogNode>, BucketError> {
    Ok(LogRecord::read(&Bucket::connect(&config.object_store)?)?.list_members())
}

/// Fails if a change to `new_count` members would cost the log its redundancy.
pub fn check_member_count(config: &ClusterConfig, new_count: usize) -> Result<(), MembershipError> {
    let record = LogRecord::read(&Bucket::connect(&config.object_store)?)?;
    let current_count = record.registry.membership.members.len();
    match new_count < current_count.min(MIN_REDUNDANT_MEMBER_COUNT) {
        true => Err(MembershipError::TooFewMembers {
            current_count,
            new_count,
        }),
        false => Ok(()),
    }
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
    // A member keeps its last status, so that one timeout does not hide that it is ignored.
    let mut last_statuses = HashMap::new();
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
            last_statuses.extend(statuses);
            let has_writer = last_statuses.values().any(|status| status.has_writer);
            let is_ignored = |(_, status): &(&String, &NodeStatus)| {
                !status.has_writer && (has_writer || !status.is_verified)
            };
            let Some((name, _)) = last_statuses.iter().find(is_ignored) else {
                return Ok(());
            };
            if completion_time.get_or_insert_with(Instant::now).elapsed() > CONTACT_TIMEOUT {
                return Err(MembershipError::Ignored { name: name.clone() });
            }
        }
        if start_time.elapsed() > timeout {
            return Err(MembershipError::Timeout(timeout));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Begins a change to `member_names`, which the writer finishes. It does nothing if the membership is
/// no longer that of `record`.
pub fn begin_member_change(
    config: &ClusterConfig,
    bucket: &Bucket,
    record: &LogRecord,
    member_names: &[&str],
) -> Result<(), MembershipError> {
    let members = validate_members(config, record, member_names)?;
    let record = LogRecord::update(bucket, |current| {
        if current.registry.membership == record.registry.membership {
            set_next_members(current, &members);
        }
    })?;
    announce_membership(config, &record);
    Ok(())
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
    let mut nodes = config.list_known_nodes(Role::Log);
    nodes.retain(|node| member_names.contains(&node.name.as_str()));
    if nodes.is_empty() || nodes.len() != member_names.len() {
        return Err(MembershipError::InvalidMembers);
    }
    let members: Vec<LogNode> = nodes.iter().map(LogNode::from).collect();
    let previous_members = record.list_members();
    let mut unreachable_names = Vec::new();
    let mut statuses = HashMap::new();
    for node in &members {
        let name = node.name.clone();
        match fetch_node_status(config, node) {
            Ok(status) => drop(statuses.insert(name, status)),
            Err(cause) if !previous_members.iter().any(|known| known.name == name) => {
                return Err(MembershipError::Unreachable { name, cause });
            }
            Err(_) => unreachable_names.push(name),
        }
    }
    // The joint membership would prevent every election.
    if unreachable_names.len() * 2 >= members.len() {
        return Err(MembershipError::NoMajority(unreachable_names));
    }
    let mut current_names = Vec::new();
    for id in &record.registry.membership.members {
        let node = &record.nodes[id.0 as usize];
        current_names.push(node.name.as_str());
        if !member_names.contains(&node.name.as_str())
            && let Ok(status) = fetch_node_status(config, node)
        {
            statuses.insert(node.name.clone(), status);
        }
    }
    check_writable_majority(&current_names, member_names, &statuses)?;
    Ok(members)
}

/// Fails if the change would stop writes. If full disks have stopped them already, it can be a step
/// of the repair. `statuses` has the nodes that answer; the others may still accept WAL.
fn check_writable_majority(
    current_names: &[&str],
    new_names: &[&str],
    statuses: &HashMap<String, NodeStatus>,
) -> Result<(), MembershipError> {
    let has_writer = statuses.values().any(|status| status.has_writer);
    let newest_status = statuses.values().max_by_key(|status| status.flush_lsn);
    let count_missing_bytes = |status: &NodeStatus| {
        newest_status.map_or(0, |newest| {
            (newest.flush_lsn).bytes_since(newest.start_lsn.max(status.flush_lsn))
        })
    };
    let find_problem = |name: &&str| match statuses.get(*name) {
        None => Some(format!("{name} does not answer")),
        Some(status) if status.is_disk_full => Some(format!("the disk of {name} is full")),
        Some(status) if status.available_bytes <= count_missing_bytes(status) => {
            Some(format!("{name} has no space for the retained log"))
        }
        Some(status) if has_writer && !status.has_writer && current_names.contains(name) => {
            Some(format!("the writer does not reach {name}"))
        }
        Some(_) => None,
    };
    let is_full = |name: &&&str| {
        statuses
            .get(**name)
            .is_some_and(|status| status.is_disk_full)
    };
    let is_repair = current_names.iter().filter(is_full).count() * 2 >= current_names.len();
    let problems: Vec<String> = new_names.iter().filter_map(find_problem).collect();
    let is_unchanged = new_names.len() == current_names.len()
        && new_names.iter().all(|name| current_names.contains(name));
    match is_repair || is_unchanged || problems.len() * 2 < new_names.len() {
        true => Ok(()),
        false => Err(MembershipError::NoWritableMajority(problems)),
    }
}

/// Makes the membership joint, unless it is `members` or is changing to them. Returns their IDs.
fn set_next_members(record: &mut LogRecord, members: &[LogNode]) -> Vec<NodeId> {
    let mut ids = Vec::from_iter(members.iter().map(|node| record.register_node(node)));
    ids.sort_unstable();
    let membership = &record.registry.membership;
    if *membership
        .next_members
        .as_ref()
        .unwrap_or(&membership.members)
        != ids
    {
        record.registry.begin_membership_change(ids.clone());
    }
    ids
}

fn begin_change(bucket: &Bucket, members: &[LogNode]) -> Result<Vec<NodeId>, BucketError> {
    loop {
        let mut ids = Vec::new();
        let result = LogRecord::update(bucket, |record| ids = set_next_members(record, members));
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
