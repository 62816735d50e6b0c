//! The operator's changes of the members.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ChangePhase, ClusterConfig, ConfigError, NodeConfig, SHARDED_ROLES};
use lakeshared_log_client::list_members;
use lakeshared_monitor::{Health, fetch_node_reports};
use lakeshared_reconciler::DEGRADED_DELAY_FACTOR;
use lakeshared_types::FORMAT_VERSION;

use crate::change::Change;
use crate::change_lease::{EXPIRY_TIME, PLACEMENT_LEASE};
use crate::{ClusterRecord, load_topology};

const MAX_CHANGE_ATTEMPT_COUNT: u32 = 4;

#[derive(Clone, Copy, clap::Args)]
pub struct ChangeTimeouts {
    /// How long to wait for nodes to load their new shards.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    pub(crate) load_timeout: Duration,
    /// How long to wait for the scans that use the previous followers. Longer ones can fail.
    #[arg(long, value_name = "DURATION", default_value = "30m", value_parser = humantime::parse_duration)]
    pub(crate) drain_timeout: Duration,
}

impl Default for ChangeTimeouts {
    fn default() -> ChangeTimeouts {
        ChangeTimeouts {
            load_timeout: Duration::from_hours(1),
            drain_timeout: Duration::from_mins(30),
        }
    }
}

/// Adds the running nodes `names`, which `config` lists or which have registered.
pub fn add_nodes(
    config: &ClusterConfig,
    names: &[String],
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    change_nodes(config, timeouts, |nodes| {
        for name in names {
            let node = config
                .list_all_known_nodes()
                .into_iter()
                .find(|node| node.name == *name);
            let node = &node.ok_or_else(|| ConfigError::UnknownNode(name.clone()))?;
            ensure!(
                SHARDED_ROLES.contains(&node.role),
                "{name} is a {} node; only storage and scan nodes are added this way",
                node.role
            );
            match nodes.iter_mut().find(|known| known.name == *name) {
                Some(known) => known.clone_from(node),
                None => nodes.push(node.clone()),
            }
        }
        Ok(())
    })
}

/// Moves all shards off the nodes `names`, which need not be running, and deletes their entries.
pub fn remove_nodes(
    config: &ClusterConfig,
    names: &[String],
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    load_topology(config)?;
    // A storage node can have finished the removal that this command repeats.
    let known_nodes = [config.list_current_nodes(), config.list_all_known_nodes()].concat();
    let log_members = list_members(config)?;
    for name in names {
        ensure!(
            known_nodes.iter().any(|node| node.name == *name),
            "the cluster has no storage or scan node named {name:?}, and no other node of that name"
        );
        ensure!(
            log_members.iter().all(|node| node.name != *name),
            "{name} is a member of the log; run `lakeshared set-log-members` first"
        );
    }
    change_nodes(config, timeouts, |nodes| {
        nodes.retain(|node| !names.contains(&node.name));
        Ok(())
    })?;
    update_record(config, |record| {
        record
            .members
            .retain(|member| !names.contains(&member.node.name));
        Ok(())
    })
}

/// Moves the shards as the scan placement of `config` requires.
pub fn rebalance_shards(config: &ClusterConfig, timeouts: ChangeTimeouts) -> anyhow::Result<()> {
    change_nodes(config, timeouts, |_| Ok(()))
}

/// Makes the running storage and scan nodes of `config` the only ones.
pub fn adopt_configured_nodes(config: &ClusterConfig) -> anyhow::Result<()> {
    change_nodes(config, ChangeTimeouts::default(), |nodes| {
        nodes.clone_from(&config.nodes);
        Ok(())
    })
}

type NodeEditor<'a> = &'a dyn Fn(&mut Vec<NodeConfig>) -> anyhow::Result<()>;

/// Returns the nodes that `edit_nodes` leaves in the list of serving nodes, with their current zones.
fn list_target_nodes(
    config: &ClusterConfig,
    change: &Change<'_>,
    edit_nodes: NodeEditor<'_>,
) -> anyhow::Result<Vec<NodeConfig>> {
    let mut nodes = change.list_serving_nodes();
    edit_nodes(&mut nodes)?;
    for known in config.list_all_known_nodes() {
        if let Some(node) = nodes.iter_mut().find(|node| node.name == known.name) {
            node.zone = known.zone.or(node.zone.take());
        }
    }
    for role in SHARDED_ROLES {
        let has_role = nodes.iter().any(|node| node.role == role);
        ensure!(has_role, "the cluster needs at least one {role} node");
    }
    Ok(nodes)
}

/// Tells whether one of `nodes` has failed, and a repair will be due once the lease has expired.
/// Between calls, `failure_time` holds the start of the failure, and `degradation_times` that of each
/// node that is the only unhealthy follower of its role.
fn is_repair_due(
    config: &ClusterConfig,
    nodes: &[NodeConfig],
    failure_time: &mut Option<Instant>,
    degradation_times: &mut BTreeMap<String, Instant>,
) -> bool {
    let placement = config.get_placement();
    let followers = Vec::from_iter(placement.list_all_nodes().into_iter().cloned());
    let reports = fetch_node_reports(config, &followers);
    let has_failed = |node: &NodeConfig| {
        (reports.iter())
            .any(|report| report.name == node.name && report.health == Health::Unavailable)
    };
    let is_degraded_alone = |node: &&NodeConfig| {
        let unhealthy_reports = (reports.iter())
            .filter(|report| report.role == node.role && report.health != Health::Healthy);
        (unhealthy_reports.map(|report| (&report.name, report.health)))
            .eq([(&node.name, Health::Degraded)])
    };
    *degradation_times = BTreeMap::from_iter(nodes.iter().filter(is_degraded_alone).map(|node| {
        let start_time = degradation_times.get(&node.name).copied();
        (node.name.clone(), start_time.unwrap_or_else(Instant::now))
    }));
    if !config.repair.enabled {
        return false;
    }
    let has_lost_degraded_node = (degradation_times.values())
        .any(|time| time.elapsed() / DEGRADED_DELAY_FACTOR >= config.repair.delay);
    if !nodes.iter().any(has_failed) {
        *failure_time = None;
        return has_lost_degraded_node;
    }
    let has_unserved_shard = |role| {
        (placement.list_shards()).any(|shard| {
            placement
                .list_shard_followers(role, shard)
                .into_iter()
                .all(has_failed)
        })
    };
    failure_time.get_or_insert_with(Instant::now).elapsed() + EXPIRY_TIME >= config.repair.delay
        || has_lost_degraded_node
        || SHARDED_ROLES.into_iter().any(has_unserved_shard)
}

/// Moves the shards to the nodes of [`list_target_nodes`]. It succeeds only if they serve.
fn change_nodes(
    config: &ClusterConfig,
    timeouts: ChangeTimeouts,
    edit_nodes: impl Fn(&mut Vec<NodeConfig>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut change = Change::open(config)?;
    let nodes = list_target_nodes(config, &change, &edit_nodes)?;
    if change.is_settled_on(&nodes) {
        return Ok(());
    }
    let bucket = change.bucket.clone();
    let lease = PLACEMENT_LEASE.acquire(&bucket, timeouts.drain_timeout)?;
    let (mut failure_time, mut degradation_times) = (None, BTreeMap::new());
    let blocks_repair = || is_repair_due(config, &nodes, &mut failure_time, &mut degradation_times);
    PLACEMENT_LEASE.hold_unless_blocked(&bucket, lease, blocks_repair, || {
        // A step can instead adopt that of the change which held the lease before.
        for _ in 0..MAX_CHANGE_ATTEMPT_COUNT {
            change.drain_followers(timeouts.drain_timeout)?;
            let nodes = list_target_nodes(config, &change, &edit_nodes)?;
            if change.is_settled_on(&nodes) {
                return Ok(());
            }
            change.apply_step(|placement| placement.begin_change(&nodes, config))?;
            if change.get_phase() == Some(ChangePhase::Loading) {
                change.switch_after_loads(timeouts.load_timeout)?;
            }
        }
        bail!("other changes of the placement intervened; repeat the command")
    })
}

/// Moves the shards to the nodes of `config` in one step, while no storage or scan node runs.
pub fn replace_stopped_nodes(config: &ClusterConfig) -> anyhow::Result<()> {
    let mut change = Change::open(config)?;
    if change.is_settled_on(&config.nodes) {
        return Ok(());
    }
    change.apply_step(|placement| {
        placement.finish_change();
        placement.begin_change(&config.nodes, config);
        placement.switch_followers();
        placement.finish_change();
    })
}

/// Lets nodes write this release's formats, after which no earlier release can run.
pub fn finalize_upgrade(config: &ClusterConfig) -> anyhow::Result<()> {
    update_record(config, |record| record.raise_format_version(FORMAT_VERSION))
}

fn update_record(
    config: &ClusterConfig,
    change: impl Fn(&mut ClusterRecord) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    ClusterRecord::update(&Bucket::connect(&config.object_store)?, config, change)
}
