//! Adds and removes storage and scan nodes.
//!
//! Each step is one conditional PUT of the cluster's record, and the cluster is fully usable after
//! each. So a repeated command can continue an interrupted change, and of two
//! different concurrent changes only one proceeds.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, RecordUpdate, Versioned};
use lakeshared_config::{ChangePhase, ClusterConfig, NodeConfig, Placement, Role, SHARDED_ROLES};
use lakeshared_log_client::spawn_without_signals;
use lakeshared_monitor::{NodeState, fetch_cluster_report};
use lakeshared_sql_client::query_writer;
use lakeshared_storage_client::{ClientError, StorageClient};
use lakeshared_types::Lsn;

use super::change_lease::ChangeLease;
use super::readiness::{check_next_followers, find_max_applied_lsn};
use super::record::{ClusterRecord, RECORD_NAME, describe_bucket};
use super::watch::POLL_INTERVAL;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Every node that can reach the object store has seen a new placement after this long.
const PROPAGATION_TIME: Duration = POLL_INTERVAL.saturating_mul(4);
/// A scan node that does not answer is assumed to run earlier scans for this long.
const UNRESPONSIVE_NODE_TIMEOUT: Duration = Duration::from_secs(60);
/// Writes a WAL record that changes nothing, and that no logical consumer receives.
const WRITE_MARKER: &str = "SELECT pg_log_standby_snapshot()::text";
/// A change then proceeds without a writer, which can need the change to start.
const MARKER_ATTEMPT_COUNT: u32 = 3;
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, clap::Args)]
pub struct ChangeTimeouts {
    /// How long to wait for nodes to load their new shards.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    load_timeout: Duration,
    /// How long to wait for the scans that use the previous followers. Longer ones can fail.
    #[arg(long, value_name = "DURATION", default_value = "30m", value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
}

impl Default for ChangeTimeouts {
    fn default() -> ChangeTimeouts {
        ChangeTimeouts {
            load_timeout: Duration::from_hours(1),
            drain_timeout: Duration::from_mins(30),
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
    let mut members = placement.list_all_nodes();
    // A storage node can have finished the removal that this command repeats.
    members.extend(
        SHARDED_ROLES
            .iter()
            .flat_map(|&role| config.list_nodes(role)),
    );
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
    if change.is_settled_on(&nodes) {
        return Ok(());
    }
    let lease = ChangeLease::acquire(&change.bucket, timeouts.drain_timeout)?;
    lease.hold_during(&change.bucket.clone(), || {
        change.drain_followers(timeouts.drain_timeout)?;
        if !change.is_settled_on(&nodes) {
            change.apply_step(|placement| placement.begin_change(&nodes, config))?;
        }
        change.switch_after_loads(timeouts.load_timeout)?;
        change.drain_followers(timeouts.drain_timeout)
    })
}

/// Starts the thread on which a storage node ends the changes of interrupted commands. It only
/// releases followers that do not serve, so it cancels a change that has not switched.
pub fn start_change_resumption(config: &ClusterConfig) -> anyhow::Result<()> {
    let (config, mut bucket) = (config.clone(), None);
    spawn_without_signals("resume-change", move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            if config.get_placement().get_change_phase().is_none() {
                bucket = None;
            } else if let Err(error) = resume_change(&config, &mut bucket) {
                tracing::warn!("cannot finish a change of the placement: {error:#}");
            }
        }
    })?;
    Ok(())
}

/// Does nothing unless the change's lease expires. `bucket` keeps the client for the next call.
fn resume_change(config: &ClusterConfig, bucket: &mut Option<Bucket>) -> anyhow::Result<()> {
    let bucket = match bucket {
        Some(bucket) => bucket,
        None => bucket.insert(Bucket::connect(&config.object_store)?),
    };
    let Some(lease) = ChangeLease::acquire_expired(bucket)? else {
        return Ok(());
    };
    lease.hold_during(bucket, || {
        let mut change = Change::open(config)?;
        change.is_resumed = true;
        tracing::info!(phase = ?change.get_phase(), "resuming an interrupted change of the placement");
        match change.get_phase() {
            Some(ChangePhase::Loading) => change.apply_step(Placement::finish_change),
            _ => change.drain_followers(lease.drain_timeout),
        }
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

struct Change<'a> {
    config: &'a ClusterConfig,
    bucket: Bucket,
    record: Versioned<ClusterRecord>,
    /// Whether a storage node runs it. A partition can hide any other node from that one.
    is_resumed: bool,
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
            is_resumed: false,
        })
    }

    fn report_progress(&self, text: &str) {
        match self.is_resumed {
            true => tracing::info!("{text}"),
            false => eprintln!("{text}"),
        }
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

    /// Also succeeds if another process has taken the same step.
    fn apply_step(&mut self, step: impl FnOnce(&mut Placement)) -> anyhow::Result<()> {
        let Versioned { value, version } = &mut self.record;
        step(&mut value.placement);
        *version = match self.bucket.swap_record(RECORD_NAME, version, value) {
            Err(BucketError::Conflict { .. }) => return self.refresh_record(),
            result => result.context("cannot store the placement; repeat the command")?,
        };
        self.config.set_placement(value.placement.clone());
        Ok(())
    }

    /// Adopts the steps of this change that another process has taken, and fails for any other.
    fn refresh_record(&mut self) -> anyhow::Result<()> {
        let update =
            (self.bucket).poll_record::<ClusterRecord>(RECORD_NAME, &self.record.version)?;
        let RecordUpdate::Changed(record) = update else {
            return Ok(());
        };
        let (mut expected, actual) = (self.record.value.placement.clone(), &record.value.placement);
        for step in [Placement::switch_followers, Placement::finish_change] {
            if expected.get_generation() < actual.get_generation() {
                step(&mut expected);
            }
        }
        ensure!(
            expected == *actual,
            "another command changed the placement, or a storage node cancelled this change because it had stalled"
        );
        self.config.set_placement(expected);
        self.record = record;
        Ok(())
    }

    fn switch_after_loads(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let placement = self.record.value.placement.clone();
        for node in placement.list_all_nodes() {
            match placement.list_loading_shards(&node.name, node.role).len() {
                0 => {}
                count => self.report_progress(&format!("{} loads {count} more shards", node.name)),
            }
        }
        let start_time = Instant::now();
        let (mut required_lsn, mut unpublished_lsn) = (None, None);
        let mut reports = fetch_cluster_report(self.config);
        loop {
            let committed_lsn = reports.iter().find_map(|report| report.committed_lsn);
            std::thread::sleep(CHECK_INTERVAL);
            self.refresh_record()?;
            if self.get_phase() != Some(ChangePhase::Loading) {
                return Ok(());
            }
            reports = fetch_cluster_report(self.config);
            let [committed_lsn, min_lsn] =
                [committed_lsn, required_lsn].map(Option::unwrap_or_default);
            match check_next_followers(self.config, &placement, &reports, committed_lsn, min_lsn) {
                Ok(()) if required_lsn.is_some() => break,
                // Only new WAL shows whether a follower without lag still reaches the log.
                Ok(()) => {
                    let lsn = self.write_marker().unwrap_or_else(|error| {
                        self.report_progress(&format!(
                            "Followers are checked without new WAL: {error:#}"
                        ));
                        find_max_applied_lsn(&reports)
                    });
                    if let Err(error) = self.publish_through(lsn) {
                        self.report_progress(&format!(
                            "Not every shard has published {lsn}: {error:#}"
                        ));
                        unpublished_lsn = Some(lsn);
                    }
                    required_lsn = Some(lsn);
                }
                Err(_) if start_time.elapsed() < timeout => {
                    unpublished_lsn.take_if(|lsn| self.publish_through(*lsn).is_ok());
                }
                result => result.context("no shard has moved; repeat the command to go on")?,
            }
        }
        self.apply_step(Placement::switch_followers)
    }

    /// Returns the end of a new WAL record.
    fn write_marker(&self) -> anyhow::Result<Lsn> {
        let run_query = || query_writer(self.config, WRITE_MARKER);
        let result = (1..MARKER_ATTEMPT_COUNT)
            .fold(run_query(), |result, _| result.or_else(|_| run_query()));
        Ok(result?.get::<_, &str>(0).parse()?)
    }

    /// Has new manifests written, which show whether a storage follower reaches the object store.
    fn publish_through(&self, lsn: Lsn) -> Result<(), ClientError> {
        let mut client = StorageClient::new(self.config);
        client.set_timeout(PUBLICATION_TIMEOUT);
        client.flush_shards(lsn, false)
    }

    /// Releases the previous followers once the scans that can use them have ended.
    fn drain_followers(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.get_phase() != Some(ChangePhase::Draining) {
            return Ok(());
        }
        self.report_progress("The new followers serve; waiting for earlier scans to end");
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
                    has_earlier_scan |= (self.is_resumed
                        || answer_time.elapsed() < UNRESPONSIVE_NODE_TIMEOUT)
                        && !self.is_node_stopped(&report.name);
                }
            }
            if !has_earlier_scan {
                break;
            }
            if elapsed_time >= timeout {
                self.report_progress("Scans still run after --drain-timeout, and can fail");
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
