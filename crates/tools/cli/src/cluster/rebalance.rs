//! Adds and removes storage and scan nodes.
//!
//! Each step is one conditional PUT of the cluster's record, and the cluster is fully usable after
//! each. So an interrupted command can be repeated, and of two concurrent ones only one proceeds.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use lakeshared_bucket::{Bucket, RecordUpdate, Versioned};
use lakeshared_config::{ChangePhase, ClusterConfig, NodeConfig, Placement, Role, SHARDED_ROLES};
use lakeshared_monitor::{NodeReport, NodeState, fetch_cluster_report};
use lakeshared_plan::ScanTableState;
use lakeshared_types::{Lsn, ShardId};

use super::record::{ClusterRecord, RECORD_NAME, describe_bucket};
use super::watch::POLL_INTERVAL;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Every node that can reach the object store has seen a new placement after this long.
const PROPAGATION_TIME: Duration = POLL_INTERVAL.saturating_mul(4);
/// A scan node that does not answer is assumed to run earlier scans for this long.
const UNRESPONSIVE_NODE_TIMEOUT: Duration = Duration::from_secs(60);
/// A follower is current if it is at most this far behind the log of the previous check.
const MAX_LAG_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct ChangeTimeouts {
    /// How long to wait for nodes to load their new shards.
    #[arg(long, value_name = "DURATION", default_value_t = ChangeTimeouts::default().load_timeout)]
    load_timeout: humantime::Duration,
    /// How long to wait for the scans that use the previous followers. Longer ones can fail.
    #[arg(long, value_name = "DURATION", default_value_t = ChangeTimeouts::default().drain_timeout)]
    drain_timeout: humantime::Duration,
}

impl Default for ChangeTimeouts {
    fn default() -> ChangeTimeouts {
        ChangeTimeouts {
            load_timeout: Duration::from_hours(1).into(),
            drain_timeout: Duration::from_mins(30).into(),
        }
    }
}

/// Adds the running nodes `names`, which `config` lists.
pub fn add_nodes(
    config: &ClusterConfig,
    names: &[String],
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    change_nodes(config, timeouts, |nodes| {
        for name in names {
            let node = config.get_node(name)?;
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

/// Moves all shards off the nodes `names`, which need not be running.
pub fn remove_nodes(
    config: &ClusterConfig,
    names: &[String],
    timeouts: ChangeTimeouts,
) -> anyhow::Result<()> {
    super::load_placement(config)?;
    let placement = config.get_placement();
    let members = placement.list_all_nodes();
    for name in names {
        ensure!(
            members.iter().any(|node| node.name == *name),
            "the cluster has no storage or scan node named {name:?}"
        );
    }
    change_nodes(config, timeouts, |nodes| {
        nodes.retain(|node| !names.contains(&node.name));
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

/// Moves the shards to the nodes that `edit_nodes` leaves in the list of serving nodes.
fn change_nodes(
    config: &ClusterConfig,
    timeouts: ChangeTimeouts,
    edit_nodes: impl FnOnce(&mut Vec<NodeConfig>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut change = Change::open(config)?;
    let mut nodes = change.list_serving_nodes();
    edit_nodes(&mut nodes)?;
    for role in SHARDED_ROLES {
        let has_role = nodes.iter().any(|node| node.role == role);
        ensure!(has_role, "the cluster needs at least one {role} node");
    }
    change.drain_followers(*timeouts.drain_timeout)?;
    if change.is_settled_on(&nodes) {
        return Ok(());
    }
    change.apply_step(|placement| placement.begin_change(&nodes, config))?;
    if change.get_phase() == Some(ChangePhase::Loading) {
        change.wait_for_loads(*timeouts.load_timeout)?;
        change.apply_step(Placement::switch_followers)?;
    }
    change.drain_followers(*timeouts.drain_timeout)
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

struct Change<'a> {
    config: &'a ClusterConfig,
    bucket: Bucket,
    record: Versioned<ClusterRecord>,
}

impl Change<'_> {
    fn open(config: &ClusterConfig) -> anyhow::Result<Change<'_>> {
        let bucket = Bucket::connect(&config.object_store)?;
        let record =
            ClusterRecord::read(&bucket, config).with_context(|| describe_bucket(config))?;
        config.set_placement(record.value.placement.clone());
        Ok(Change {
            config,
            bucket,
            record,
        })
    }

    fn get_phase(&self) -> Option<ChangePhase> {
        self.record.value.placement.get_change_phase()
    }

    fn list_serving_nodes(&self) -> Vec<NodeConfig> {
        let placement = &self.record.value.placement;
        let nodes = SHARDED_ROLES.map(|role| placement.list_serving_nodes(role));
        nodes.into_iter().flatten().cloned().collect()
    }

    /// Returns whether a change to `nodes` would move no shard.
    fn is_settled_on(&self, nodes: &[NodeConfig]) -> bool {
        let mut placement = self.record.value.placement.clone();
        if self.get_phase().is_none() {
            placement.begin_change(nodes, self.config);
        }
        placement.get_change_phase().is_none()
    }

    fn apply_step(&mut self, step: impl FnOnce(&mut Placement)) -> anyhow::Result<()> {
        let Versioned { value, version } = &mut self.record;
        step(&mut value.placement);
        let result = self.bucket.swap_record(RECORD_NAME, version, value);
        *version = result.context("cannot store the placement; repeat the command")?;
        self.config.set_placement(value.placement.clone());
        Ok(())
    }

    fn wait_for_loads(&self, timeout: Duration) -> anyhow::Result<()> {
        let placement = &self.record.value.placement;
        let list_loading_shards = |name: &str, role| placement.list_loading_shards(name, role);
        for node in placement.list_all_nodes() {
            match list_loading_shards(&node.name, node.role).len() {
                0 => {}
                count => eprintln!("{} loads {count} more shards", node.name),
            }
        }
        let start_time = Instant::now();
        let initial_reports = fetch_cluster_report(self.config);
        let mut reports = initial_reports.clone();
        loop {
            let committed_lsn = reports.iter().find_map(|report| report.committed_lsn);
            std::thread::sleep(CHECK_INTERVAL);
            let update =
                (self.bucket).poll_record::<ClusterRecord>(RECORD_NAME, &self.record.version)?;
            ensure!(
                matches!(update, RecordUpdate::Unchanged),
                "another command changed the placement and cancelled this change"
            );
            reports = fetch_cluster_report(self.config);
            let check_node = |report: &NodeReport| {
                let shards = list_loading_shards(&report.name, report.role);
                let check = |&shard| {
                    check_shard(report, shard, committed_lsn.unwrap_or_default()).map(drop)
                };
                let result = shards.iter().try_for_each(check);
                result.with_context(|| format!("{} is not ready", report.name))
            };
            let result = reports.iter().try_for_each(check_node);
            match result.and_then(|()| {
                check_next_followers(
                    self.config,
                    placement,
                    &initial_reports,
                    &reports,
                    committed_lsn.unwrap_or_default(),
                )
            }) {
                Err(_) if start_time.elapsed() < timeout => {}
                result => return result.context("no shard has moved; repeat the command to go on"),
            }
        }
    }

    /// Releases the previous followers once the scans that can use them have ended.
    fn drain_followers(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.get_phase() != Some(ChangePhase::Draining) {
            return Ok(());
        }
        eprintln!("The new followers serve; waiting for earlier scans to end");
        std::thread::sleep(PROPAGATION_TIME);
        let start_time = Instant::now();
        let mut answer_times = HashMap::new();
        loop {
            let elapsed_time = start_time.elapsed();
            let mut has_earlier_scan = false;
            for report in fetch_cluster_report(self.config) {
                let answer_time = answer_times
                    .entry(report.name.clone())
                    .or_insert(start_time);
                if let NodeState::Scan(node) = &report.state {
                    *answer_time = Instant::now();
                    has_earlier_scan |= node.queries.iter().any(|query| query.age >= elapsed_time);
                } else if report.role == Role::Scan {
                    has_earlier_scan |= answer_time.elapsed() < UNRESPONSIVE_NODE_TIMEOUT
                        && !self.is_node_stopped(&report.name);
                }
            }
            if !has_earlier_scan {
                break;
            }
            if elapsed_time >= timeout {
                eprintln!("Scans still run after --drain-timeout, and can fail");
                break;
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
        self.apply_step(Placement::finish_change)
    }

    /// Returns whether the node's host refuses connections, which a paused node's does not.
    fn is_node_stopped(&self, name: &str) -> bool {
        let nodes = self.config.list_current_nodes();
        let node = nodes.iter().find(|node| node.name == name);
        let address = node.and_then(|node| node.address.to_socket_addrs().ok()?.next());
        let error =
            address.and_then(|address| TcpStream::connect_timeout(&address, CHECK_INTERVAL).err());
        error.is_some_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    }
}

/// Fails if the switch would leave a shard that loses a follower without one that is ready.
/// It must have reached its peers' LSNs in `initial_reports`, since a small lag can be permanent.
fn check_next_followers(
    config: &ClusterConfig,
    placement: &Placement,
    initial_reports: &[NodeReport],
    reports: &[NodeReport],
    committed_lsn: Lsn,
) -> anyhow::Result<()> {
    let mut next_placement = placement.clone();
    next_placement.switch_followers();
    for role in SHARDED_ROLES {
        for shard in config.shard_map.list_shards() {
            let followers = next_placement.list_shard_followers(role, shard);
            let previous_followers = placement.list_shard_followers(role, shard);
            let names: Vec<&str> = followers.iter().map(|node| &*node.name).collect();
            let required_lsn = (initial_reports.iter().filter(|report| report.role == role))
                .filter_map(|report| check_shard(report, shard, Lsn::INVALID).ok())
                .max()
                .unwrap_or_default();
            let is_ready = |report: &NodeReport| {
                names.contains(&&*report.name)
                    && check_shard(report, shard, committed_lsn)
                        .is_ok_and(|lsn| lsn >= required_lsn)
            };
            ensure!(
                previous_followers
                    .iter()
                    .all(|node| followers.contains(node))
                    || reports.iter().any(is_ready),
                "shard {shard} would have no ready follower among {}",
                names.join(", ")
            );
        }
    }
    Ok(())
}

/// Returns the applied LSN, or the reason if the node of `report` is not ready to serve `shard`.
fn check_shard(report: &NodeReport, shard: ShardId, committed_lsn: Lsn) -> anyhow::Result<Lsn> {
    let applied_lsn = match &report.state {
        NodeState::Shards(shards) => {
            let status = shards.iter().find(|status| status.shard == shard);
            status
                .filter(|status| status.is_warm)
                .map(|status| status.applied_lsn)
        }
        NodeState::Scan(node) => (node.shards.iter())
            .find(|status| status.shard == shard && status.applied_lsn != Lsn::INVALID)
            .filter(|status| {
                status.problem.is_none()
                    && (status.tables.iter()).all(|table| table.state != ScanTableState::Loading)
            })
            .map(|status| status.applied_lsn),
        _ => bail!(
            "{}",
            report.problem.as_deref().unwrap_or("it has another role")
        ),
    };
    let applied_lsn = applied_lsn.with_context(|| format!("it has not loaded shard {shard}"))?;
    ensure!(
        committed_lsn.bytes_since(applied_lsn) <= MAX_LAG_BYTES,
        "shard {shard} has applied {applied_lsn}, and the log has reached {committed_lsn}"
    );
    Ok(applied_lsn)
}
