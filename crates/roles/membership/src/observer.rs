//! Every node sends heartbeats to the log nodes. Each storage node also runs a reconciler on the replies,
//! so that the loss of one restarts no timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError, RetryPolicy};
use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_disk::DiskProbe;
use lakeshared_log_client::{
    Heartbeat, LogRecord, MembershipError, RelayClient, begin_member_change, read_boot_clock,
    spawn_without_signals,
};
use lakeshared_monitor::{Health, fetch_node_reports};
use lakeshared_reconciler::{Observation, Plan, Reconciler};
use parking_lot::Mutex;

use crate::ClusterRecord;
use crate::doubling::resume_doubling;
use crate::repair::{repeat_task, run_due_change};

const STEP_INTERVAL: Duration = Duration::from_millis(500);
const REGISTRY_POLL_INTERVAL: Duration = Duration::from_secs(2);
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
const PLAN_LIFETIME: Duration = Duration::from_secs(3);

type Task = fn(&ClusterConfig, &Bucket, &PlanCell) -> anyhow::Result<()>;

#[derive(Default)]
pub(crate) struct PlanCell {
    /// The reconciler's last plan, the generation of the placement for which it was made, and its time.
    plan: Mutex<Option<(Plan, u64, Instant)>>,
    /// Set while the reconciler reaches no log majority, and so notices no failure of another node.
    is_isolated: AtomicBool,
}

impl PlanCell {
    pub(crate) fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    /// Returns a plan without actions unless the last one is recent and was made for `generation`.
    pub(crate) fn get_plan(&self, generation: u64) -> Plan {
        match &*self.plan.lock() {
            Some((plan, plan_generation, time))
                if *plan_generation == generation && time.elapsed() < PLAN_LIFETIME =>
            {
                plan.clone()
            }
            _ => Plan::default(),
        }
    }
}

pub(crate) fn start_heartbeats(
    config: &ClusterConfig,
    bucket: &Bucket,
    node: &NodeConfig,
    data_directory: &Path,
) -> io::Result<()> {
    // A writer whose disk fails resigns instead, and other roles have no work that could move.
    let disk_probe = has_movable_work(node.role)
        .then(|| DiskProbe::start_unnamed(data_directory))
        .transpose()?;
    let (config, bucket, node) = (config.clone(), bucket.clone(), node.clone());
    let plan_cell = Arc::<PlanCell>::default();
    let node_name = node.name.clone();
    let mut client = RelayClient::new(&config, Heartbeat { node_name });
    let mut observer = (node.role == Role::Storage && config.repair.enabled).then(|| Observer {
        config: config.clone(),
        bucket: bucket.with_retry_policy(RetryPolicy {
            total_timeout: STORE_TIMEOUT,
            ..RetryPolicy::default()
        }),
        reconciler: Reconciler::new(config.repair.delay),
        log_record: None,
        has_seen_followers: false,
        plan_cell: plan_cell.clone(),
        degraded_names: Arc::default(),
    });
    if let Some(observer) = &observer {
        let (config, names) = (config.clone(), observer.degraded_names.clone());
        spawn_without_signals("health-checks", move || {
            poll_degraded_names(&config, &names)
        })?;
    }
    if node.role == Role::Storage {
        for (name, task) in [
            ("repair", run_due_change as Task),
            ("doubling", resume_doubling),
        ] {
            let (config, bucket, plan_cell) = (config.clone(), bucket.clone(), plan_cell.clone());
            spawn_without_signals(name, move || {
                repeat_task(|| task(&config, &bucket, &plan_cell))
            })?;
        }
    }
    spawn_without_signals("heartbeats", move || {
        loop {
            // This comes first, so that a node that fails at each start is never present.
            std::thread::sleep(STEP_INTERVAL);
            // The node then counts as absent, and is replaced unless its disk recovers in time.
            if disk_probe
                .as_ref()
                .is_some_and(|probe| probe.has_disk_failed())
            {
                client.stop_threads();
                continue;
            }
            if let Err(error) = client.update_threads() {
                tracing::warn!(%error, "cannot send heartbeats");
            }
            if let Some(Err(error)) = observer
                .as_mut()
                .map(|observer| observer.run_step(&client, &node.name))
            {
                tracing::warn!("cannot plan repairs: {error:#}");
            }
        }
    })?;
    Ok(())
}

fn poll_degraded_names(config: &ClusterConfig, names: &Mutex<BTreeSet<String>>) -> ! {
    loop {
        std::thread::sleep(config.repair.delay);
        let mut nodes = config.list_current_nodes();
        nodes.retain(|node| has_movable_work(node.role));
        let mut reports = fetch_node_reports(config, &nodes);
        reports.retain(|report| report.health == Health::Degraded);
        *names.lock() = reports.into_iter().map(|report| report.name).collect();
    }
}

fn has_movable_work(role: Role) -> bool {
    matches!(role, Role::Log | Role::Storage | Role::Scan)
}

struct Observer {
    config: ClusterConfig,
    bucket: Bucket,
    reconciler: Reconciler,
    log_record: Option<(LogRecord, Instant)>,
    has_seen_followers: bool,
    plan_cell: Arc<PlanCell>,
    degraded_names: Arc<Mutex<BTreeSet<String>>>,
}

impl Observer {
    fn run_step(&mut self, client: &RelayClient<Heartbeat>, own_name: &str) -> anyhow::Result<()> {
        self.log_record
            .take_if(|(_, time)| time.elapsed() >= REGISTRY_POLL_INTERVAL);
        let (record, _) = match &mut self.log_record {
            Some(entry) => entry,
            entry => entry.insert((LogRecord::read(&self.bucket)?, Instant::now())),
        };
        let (log_members, next_log_members) = record.list_member_names();
        let list_names = |(log_name, heartbeats): (String, Vec<Heartbeat>)| {
            let names = heartbeats.into_iter().map(|heartbeat| heartbeat.node_name);
            (log_name, names.chain([own_name.to_owned()]).collect())
        };
        let topology = self.config.get_topology();
        let degraded_names = self.degraded_names.lock().clone();
        let observation = Observation {
            degraded_names: &degraded_names,
            members: &topology.members,
            placement: &topology.placement,
            log_members: &log_members,
            next_log_members: next_log_members.as_deref(),
            heartbeats: &BTreeMap::from_iter(client.copy_peer_values().into_iter().map(list_names)),
        };
        let plan = self.reconciler.run_step(&observation, read_boot_clock());
        (self.plan_cell.is_isolated).store(!self.reconciler.has_log_majority(), Ordering::Relaxed);
        *self.plan_cell.plan.lock() = Some((
            plan.clone(),
            topology.placement.get_generation(),
            Instant::now(),
        ));
        let followers = topology.placement.list_all_nodes();
        let has_seen_followers = followers
            .iter()
            .all(|node| self.reconciler.has_seen_node(&node.name));
        if !std::mem::replace(&mut self.has_seen_followers, has_seen_followers)
            && has_seen_followers
        {
            tracing::info!("every follower is present");
        }

        // These two take one conditional PUT each, so they need no lease and wait for no load of shards.
        if let Some(names) = &plan.log_members {
            tracing::warn!(?names, "changing the members of the log");
            let names = Vec::from_iter(names.iter().map(String::as_str));
            let result = begin_member_change(&self.config, &self.bucket, record, &names);
            self.log_record = None;
            if !matches!(
                result,
                Err(MembershipError::Bucket(BucketError::Conflict { .. }))
            ) {
                let added_names = names
                    .iter()
                    .filter(|name| log_members.iter().all(|member| member != *name));
                result.inspect_err(|_| {
                    added_names.for_each(|name| self.reconciler.report_failure(name))
                })?;
            }
        }
        if !plan.expired_names.is_empty() {
            tracing::info!(names = ?plan.expired_names, "deleting the entries of absent nodes");
            ClusterRecord::update(&self.bucket, &self.config, |record| {
                record
                    .members
                    .retain(|member| !plan.expired_names.contains(&member.node.name));
                Ok(())
            })?;
        }
        Ok(())
    }
}
