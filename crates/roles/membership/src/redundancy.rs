//! Finds where a cluster has less redundancy than its nodes should provide.

use std::collections::BTreeSet;

use lakeshared_config::{ClusterConfig, FOLLOWERS_PER_SHARD, Role, SHARDED_ROLES};
use lakeshared_log_client::LogRecord;
use lakeshared_monitor::{Health, NodeReport};

use crate::use_bucket;

/// A writer with a standby, or two readers.
const REDUNDANT_SERVER_COUNT: usize = 2;

/// `config` must have the cluster's topology, and `reports` must be of its nodes.
pub fn list_redundancy_problems(
    config: &ClusterConfig,
    reports: &[NodeReport],
) -> anyhow::Result<Vec<String>> {
    let (log_members, _) =
        use_bucket(config, |bucket| Ok(LogRecord::read(bucket)?))?.list_member_names();
    let is_healthy = |name: &str| {
        reports
            .iter()
            .any(|report| report.name == name && report.health == Health::Healthy)
    };
    let failed_members = log_members.iter().filter(|name| !is_healthy(name));
    let mut problems =
        Vec::from_iter(failed_members.map(|name| format!("the log member {name} is not healthy")));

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
        let has_zones = nodes.iter().all(|node| node.zone.is_some())
            && nodes.iter().any(|node| node.zone != nodes[0].zone);
        let is_reduced = |&shard: &_| {
            let mut followers = placement.list_shard_followers(role, shard);
            let expected_count = followers.len().max(nodes.len().min(FOLLOWERS_PER_SHARD));
            followers.retain(|node| is_healthy(&node.name));
            followers.len() < expected_count
                || (has_zones
                    && BTreeSet::from_iter(followers.iter().map(|node| &node.zone)).len() == 1)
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

    for role in [Role::Writer, Role::Reader] {
        let mut servers = reports.iter().filter(|report| report.role == role);
        let (count, ready_count) = (
            servers.clone().count(),
            servers
                .clone()
                .filter(|report| report.health.is_ready())
                .count(),
        );
        if ready_count < count.min(REDUNDANT_SERVER_COUNT) {
            problems.push(format!("{ready_count} of {count} {role}s are ready"));
        } else if role == Role::Writer && servers.all(|report| report.health != Health::Healthy) {
            problems.push("no writer is active and healthy".to_owned());
        }
    }
    Ok(problems)
}
