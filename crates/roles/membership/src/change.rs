//! Adds and removes storage and scan nodes.
//!
//! Each step is one conditional PUT of the cluster's record, and the cluster is fully usable after
//! each. So a repeated command can continue an interrupted change, and of two
//! different concurrent changes only one proceeds.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, RecordUpdate, Versioned};
use lakeshared_config::{ChangePhase, ClusterConfig, NodeConfig, Placement, Role, SHARDED_ROLES};
use lakeshared_monitor::{NodeState, fetch_cluster_report};
use lakeshared_reconciler::{MoveReason, Plan, ShardPlan};
use lakeshared_sql_client::query_writer;
use lakeshared_storage_client::{ClientError, StorageClient};
use lakeshared_types::Lsn;

use crate::observer::PlanCell;
use crate::readiness::{check_next_followers, check_urgent_followers, find_max_applied_lsn};
use crate::record::{ClusterRecord, RECORD_NAME, apply_record, describe_bucket};
use crate::watch::POLL_INTERVAL;

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Every node that can reach the object store has seen a new placement after this long.
const PROPAGATION_TIME: Duration = POLL_INTERVAL.saturating_mul(4);
/// A scan node that does not answer is assumed to run earlier scans for this long.
const UNRESPONSIVE_NODE_TIMEOUT: Duration = Duration::from_secs(60);
/// Writes a WAL record that changes nothing, and that no logical consumer receives.
const WRITE_MARKER: &str = "SELECT pg_log_standby_snapshot()::text";
/// A change then proceeds without a writer, which can need the change to start.
const MARKER_ATTEMPT_COUNT: u32 = 3;
pub(crate) const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct Change<'a> {
    config: &'a ClusterConfig,
    pub(crate) bucket: Bucket,
    record: Versioned<ClusterRecord>,
    /// Set if a storage node runs the change. A partition can hide any other node from that one.
    pub(crate) plan_cell: Option<&'a PlanCell>,
    /// Set if the change is a repair.
    pub(crate) executed_plan: Option<ShardPlan>,
}

impl Change<'_> {
    pub(crate) fn open(config: &ClusterConfig) -> anyhow::Result<Change<'_>> {
        let bucket = Bucket::connect(&config.object_store)?;
        let record =
            ClusterRecord::read(&bucket, config).with_context(|| describe_bucket(config))?;
        apply_record(config, &record);
        Ok(Change {
            config,
            bucket,
            record,
            plan_cell: None,
            executed_plan: None,
        })
    }

    pub(crate) fn report_progress(&self, text: &str) {
        match self.plan_cell.is_some() {
            true => tracing::info!("{text}"),
            false => eprintln!("{text}"),
        }
    }

    pub(crate) fn get_plan(&self) -> Plan {
        let generation = self.record.value.placement.get_generation();
        self.plan_cell
            .map(|cell| cell.get_plan(generation))
            .unwrap_or_default()
    }

    pub(crate) fn get_phase(&self) -> Option<ChangePhase> {
        self.record.value.placement.get_change_phase()
    }

    pub(crate) fn list_serving_nodes(&self) -> Vec<NodeConfig> {
        let placement = &self.record.value.placement;
        let nodes = SHARDED_ROLES.map(|role| placement.list_serving_nodes(role));
        nodes.into_iter().flatten().cloned().collect()
    }

    /// Returns whether a change to `nodes` would move no shard.
    pub(crate) fn is_settled_on(&self, nodes: &[NodeConfig]) -> bool {
        let mut placement = self.record.value.placement.clone();
        if self.get_phase().is_none() {
            placement.begin_change(nodes, self.config);
        }
        placement.get_change_phase().is_none()
    }

    /// Also succeeds if another process has taken the same step.
    pub(crate) fn apply_step(&mut self, step: impl Fn(&mut Placement)) -> anyhow::Result<()> {
        let generation = self.record.value.placement.get_generation();
        // A conflict with the registration of a node leaves the placement as it is.
        while self.record.value.placement.get_generation() == generation {
            let mut value = self.record.value.clone();
            step(&mut value.placement);
            for member in &mut value.members {
                member.record_step(&value.placement, self.executed_plan.is_some());
            }
            match self
                .bucket
                .swap_record(RECORD_NAME, &self.record.version, &value)
            {
                Err(BucketError::Conflict { .. }) => self.refresh_record()?,
                result => {
                    let version =
                        result.context("cannot store the placement; repeat the command")?;
                    self.record = Versioned { value, version };
                    apply_record(self.config, &self.record);
                }
            }
        }
        Ok(())
    }

    /// Adopts the steps of this change that another process has taken, and fails for any other.
    fn refresh_record(&mut self) -> anyhow::Result<()> {
        let update =
            (self.bucket).poll_record::<ClusterRecord>(RECORD_NAME, &self.record.version)?;
        let RecordUpdate::Changed(record) = update else {
            return Ok(());
        };
        (self.config.object_store.directory).bind_directory(&record.value.directory)?;
        let (mut expected, actual) = (self.record.value.placement.clone(), &record.value.placement);
        for step in [Placement::switch_followers, Placement::finish_change] {
            if expected.get_generation() < actual.get_generation() {
                step(&mut expected);
            }
        }
        ensure!(
            expected == *actual,
            "another command changed the placement, or a storage node cancelled this change because it had stalled or a node had failed"
        );
        apply_record(self.config, &record);
        self.record = record;
        Ok(())
    }

    pub(crate) fn switch_after_loads(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let placement = self.record.value.placement.clone();
        for node in placement.list_all_nodes() {
            match placement.list_loading_shards(&node.name, node.role).len() {
                0 => {}
                count => self.report_progress(&format!("{} loads {count} more shards", node.name)),
            }
        }
        let start_time = Instant::now();
        let (mut first_lsn, mut required_lsn, mut unpublished_lsn) = (None, None, None);
        let mut reports = fetch_cluster_report(self.config);
        loop {
            let committed_lsn = reports.iter().find_map(|report| report.committed_lsn);
            std::thread::sleep(CHECK_INTERVAL);
            self.refresh_record()?;
            if self.get_phase() != Some(ChangePhase::Loading) {
                return Ok(());
            }
            reports = fetch_cluster_report(self.config);
            self.check_plan()?;
            let [committed_lsn, min_lsn] =
                [committed_lsn, required_lsn].map(Option::unwrap_or_default);
            if let Some(ShardPlan::Move {
                reason: MoveReason::UnservedShard,
                ..
            }) = &self.executed_plan
            {
                match check_urgent_followers(
                    &placement,
                    &reports,
                    *first_lsn.get_or_insert(committed_lsn),
                ) {
                    Err(_) if start_time.elapsed() < timeout => continue,
                    result => break result?,
                }
            }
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
                    if let Err(error) = self.publish_through(lsn)? {
                        self.report_progress(&format!(
                            "Not every shard has published {lsn}: {error:#}"
                        ));
                        unpublished_lsn = Some(lsn);
                    }
                    required_lsn = Some(lsn);
                }
                Err(_) if start_time.elapsed() < timeout => {
                    if let Some(lsn) = unpublished_lsn
                        && self.publish_through(lsn)?.is_ok()
                    {
                        unpublished_lsn = None;
                    }
                }
                result => result.context("no shard has moved; repeat the command to go on")?,
            }
        }
        self.apply_step(Placement::switch_followers)
    }

    /// Fails if this change is a repair that the newest plan cancels.
    fn check_plan(&self) -> anyhow::Result<()> {
        let is_cancelled = (self.executed_plan.as_ref())
            .is_some_and(|executed_plan| self.get_plan().shards.cancels_change(executed_plan));
        ensure!(!is_cancelled, "a node has failed, joined or returned");
        Ok(())
    }

    /// Returns the end of a new WAL record.
    pub(crate) fn write_marker(&self) -> anyhow::Result<Lsn> {
        let run_query = || query_writer(self.config, WRITE_MARKER);
        let result = (1..MARKER_ATTEMPT_COUNT)
            .fold(run_query(), |result, _| result.or_else(|_| run_query()));
        Ok(result?.get::<_, &str>(0).parse()?)
    }

    /// Has new manifests written, which show whether a storage follower reaches the object store.
    /// The outer error ends the change. The wait also ends if another process switches the followers.
    fn publish_through(&mut self, lsn: Lsn) -> anyhow::Result<Result<(), ClientError>> {
        let mut client = StorageClient::new(self.config);
        client.set_timeout(PUBLICATION_TIMEOUT);
        let (mut check_time, mut check_result) = (Instant::now(), Ok(()));
        let flush_result = client.flush_shards_while(lsn, false, &mut || {
            if check_time.elapsed() >= CHECK_INTERVAL {
                check_result = self.refresh_record().and_then(|()| match self.get_phase() {
                    Some(ChangePhase::Loading) => self.check_plan(),
                    _ => Ok(()),
                });
                check_time = Instant::now();
            }
            check_result.is_ok() && self.get_phase() == Some(ChangePhase::Loading)
        });
        check_result.map(|()| flush_result.map(drop))
    }

    /// Releases the previous followers once the scans that can use them have ended.
    pub(crate) fn drain_followers(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.get_phase() != Some(ChangePhase::Draining) {
            return Ok(());
        }
        self.report_progress("The new followers serve; waiting for earlier scans to end");
        self.wait_for_earlier_scans(timeout);
        self.apply_step(Placement::finish_change)
    }

    /// Also waits for each server that answers and has not read the current placement, unless a
    /// repair is due.
    pub(crate) fn wait_for_earlier_scans(&self, timeout: Duration) {
        let generation = self.config.get_placement().get_generation();
        let mut reported_names = HashSet::new();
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
                    has_earlier_scan |= (self.plan_cell.is_some()
                        || answer_time.elapsed() < UNRESPONSIVE_NODE_TIMEOUT)
                        && !self.get_plan().lost_names.contains(&report.name)
                        && !self.is_node_stopped(&report.name);
                } else if let NodeState::Server(server) = &report.state
                    && (server.placement_generation).is_some_and(|known| known < generation)
                {
                    // It still sends its requests to the previous followers.
                    has_earlier_scan |= !matches!(self.get_plan().shards, ShardPlan::Move { .. });
                    if reported_names.insert(report.name.clone()) {
                        self.report_progress(&format!(
                            "Waiting for {} to read the placement from the object store",
                            report.name
                        ));
                    }
                }
            }
            if !has_earlier_scan || self.can_skip_drain() {
                break;
            }
            if elapsed_time >= timeout {
                self.report_progress("Scans still run after --drain-timeout, and can fail");
                break;
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    }

    /// Returns whether a repair waits, and either is urgent or takes no shard from a running scan node.
    fn can_skip_drain(&self) -> bool {
        let (placement, plan) = (&self.record.value.placement, self.get_plan());
        let mut next_placement = placement.clone();
        next_placement.finish_change();
        let is_unaffected = |node: &NodeConfig| {
            node.role != Role::Scan
                || plan.lost_names.contains(&node.name)
                || placement.list_followed_shards(&node.name)
                    == next_placement.list_followed_shards(&node.name)
        };
        let ShardPlan::Move { reason, .. } = plan.shards else {
            return false;
        };
        reason == MoveReason::UnservedShard
            || placement.list_all_nodes().into_iter().all(is_unaffected)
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
