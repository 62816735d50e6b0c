//! Finds where a cluster has less redundancy than its nodes should provide.

use std::collections::BTreeSet;

use lakeshared_config::{ClusterConfig, FOLLOWERS_PER_SHARD, NodeConfig, Role, SHARDED_ROLES};
use lakeshared_log_client::{LogRecord, MIN_REDUNDANT_MEMBER_COUNT, fetch_heartbeats};
use lakeshared_monitor::{Health, NodeReport};

use crate::use_bucket;

/// A writer with a standby, or two readers.
const REDUNDANT_SERVER_COUNT: usize = 2;

/// `config` must have the cluster's topology, and `reports` must be of its nodes.
pub fn list_redundancy_problems(
    config: &ClusterConfig,
    reports: &[NodeReport],
) -> anyhow::Result<Vec<String>> {
    let log_record = use_bucket(config, |bucket| Ok(LogRecord::read(bucket)?))?;
    let (log_members, _) = log_record.list_member_names();
    let is_healthy = |name: &str| {
        reports
            .iter()
            .any(|report| report.name == name && report.health == Health::Healthy)
    };
    let failed_members = log_members.iter().filter(|name| !is_healthy(name));
    let mut problems =
        Vec::from_iter(failed_members.map(|name| format!("the log member {name} is not healthy")));
    let log_node_count = config.list_known_nodes(Role::Log).len();
    if log_members.len() < MIN_REDUNDANT_MEMBER_COUNT
        && log_node_count >= MIN_REDUNDANT_MEMBER_COUNT
    {
        problems.push(format!(
            "only {} of {log_node_count} log nodes are members",
            log_members.len()
        ));
    }

    // The placement's copy of a node has a new zone only after a command has moved shards.
    let known_nodes = config.list_all_known_nodes();
    let find_zone = |node: &NodeConfig| {
        let known_node = known_nodes.iter().find(|known| known.name == node.name);
        known_node
            .and_then(|known| known.zone.clone())
            .or(node.zone.clone())
    };
    let topology = config.get_topology();
    let placement = &topology.placement;
    for role in SHARDED_ROLES {
        let mut nodes = placement.list_serving_nodes(role);
        let candidates = topology.members.iter().filter(|member| member.wants_shards);
        nodes.extend(
            candidates
                .map(|member| &member.node)
                .filter(|node| node.role == role),
        );
        let has_zones =
            BTreeSet::from_iter(nodes.iter().filter_map(|node| find_zone(node))).len() > 1;
        let is_reduced = |&shard: &_| {
            let mut followers = placement.list_shard_followers(role, shard);
            let expected_count = followers.len().max(nodes.len().min(FOLLOWERS_PER_SHARD));
            followers.retain(|node| is_healthy(&node.name));
            let zones = BTreeSet::from_iter(followers.iter().map(|node| find_zone(node)));
            followers.len() < expected_count
                || (has_zones && zones.len() == 1 && !zones.contains(&None))
        };
        let shard_count = placement.list_shards().filter(is_reduced).count();
        if shard_count > 0 {
            problems.push(format!(
                "{shard_count} shards lack a healthy {role} follower"
            ));
        }
    }

    if placement.get_doubling_phase().is_some() {
        let layout = config
            .shard_map
            .get_layout(*placement.get_doubling_counts().end());
        problems.push(format!(
            "`lakeshared set-shard-count {}` has not finished",
            layout.get_shard_count()
        ));
    }

    // A standby has no server that could prove that it has the cluster's secret and reaches the log.
    let heartbeats = Vec::from_iter(
        (log_record.list_members().iter())
            .filter(|node| log_members.contains(&node.name) && is_healthy(&node.name))
            .flat_map(|node| fetch_heartbeats(config, node).unwrap_or_default()),
    );
    let is_present = |name: &str| {
        let receiver_count = heartbeats
            .iter()
            .filter(|beat| beat.node_name == name)
            .count();
        receiver_count * 2 > log_members.len()
    };
    let is_ready = |report: &&NodeReport| match report.health {
        Health::Standby => is_present(&report.name),
        health => health.is_ready(),
    };
    for role in [Role::Writer, Role::Reader] {
        let mut servers = reports.iter().filter(|report| report.role == role);
        let (count, ready_count) = (
            servers.clone().count(),
            servers.clone().filter(is_ready).count(),
        );
        if ready_count < count.min(REDUNDANT_SERVER_COUNT) {
            problems.push(format!("{ready_count} of {count} {role}s are ready"));
        } else if role == Role::Writer && servers.all(|report| report.health != Health::Healthy) {
            problems.push("no writer is active and healthy".to_owned());
        }
    }
    Ok(problems)
}
