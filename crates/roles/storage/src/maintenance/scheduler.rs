//! Runs the maintainers of a node's shards. A shard has a thread only while it has work.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_config::Role;
use lakeshared_storage_client::{ProgressMonitor, ShardProgress};
use lakeshared_types::ShardId;
use tokio::runtime::Handle;

use super::{Environment, Maintainer};
use crate::node::Node;
use crate::threads::Job;

const STEP_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A step mostly waits for the object store.
const MAX_THREAD_COUNT: usize = 12;
const MAX_COLLECTOR_THREAD_COUNT: usize = 4;

/// Each node that reports a shard, with its report.
pub(crate) type PeerManifests = foldhash::HashMap<ShardId, Vec<(String, ShardProgress)>>;

pub(crate) struct MaintenanceTask {
    maintainer: Maintainer,
    follower_names: Vec<String>,
    retry_time: Instant,
}

impl MaintenanceTask {
    pub(crate) fn new(maintainer: Maintainer) -> Box<MaintenanceTask> {
        Box::new(MaintenanceTask {
            maintainer,
            follower_names: Vec::new(),
            retry_time: Instant::now(),
        })
    }

    fn run_step(&mut self, node: &Node, collectors: &Handle) {
        let shard = self.maintainer.shard.id;
        // The preferred node claims the shard at start, and when the owner may have left.
        let placement = node.config.get_placement();
        let followers = placement.list_shard_followers(Role::Storage, shard);
        let names = followers.iter().map(|follower| &follower.name);
        if !names.clone().eq(&self.follower_names) {
            self.follower_names = names.cloned().collect();
            self.maintainer
                .set_preferred(self.follower_names[0] == node.context.node_name);
        }
        if let Err(error) = self.maintainer.run_step(&NodeEnvironment {
            node,
            shard,
            collectors,
        }) {
            tracing::warn!(%shard, "maintenance failed: {error:#}");
            self.retry_time = Instant::now() + RETRY_DELAY;
        }
    }
}

/// The channel holds the tasks that are not running. A task ends when its shard is closed.
pub(crate) fn run_maintenance(
    node: &Arc<Node>,
    sender: &Sender<Box<MaintenanceTask>>,
    receiver: &Receiver<Box<MaintenanceTask>>,
) -> anyhow::Result<()> {
    let start_pool = |name, thread_count| {
        tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(thread_count)
            .thread_name(name)
            .build()
    };
    let pool = start_pool("publish", MAX_THREAD_COUNT)?;
    let collectors = start_pool("collect", MAX_COLLECTOR_THREAD_COUNT)?;
    let mut idle_tasks = Vec::new();
    loop {
        std::thread::sleep(STEP_INTERVAL);
        idle_tasks.extend(receiver.try_iter());
        idle_tasks.retain(|task| !task.maintainer.shard.is_closed());
        let (now, time) = (Instant::now(), SystemTime::now());
        for mut task in idle_tasks.extract_if(.., |task| {
            task.retry_time <= now && task.maintainer.is_step_due(time)
        }) {
            let (node, sender) = (node.clone(), sender.clone());
            let collectors = collectors.handle().clone();
            pool.spawn_blocking(move || {
                task.run_step(&node, &collectors);
                sender.send(task).expect("the scheduler runs forever");
            });
        }
    }
}

/// Learns of publications from the other storage nodes, which is far cheaper than polling manifests,
/// and of how far they have applied the log.
pub(crate) fn watch_peers(node: &Node) -> ! {
    let mut monitor = ProgressMonitor::new(&node.config);
    loop {
        monitor.poll_nodes();
        let placement = node.config.get_placement();
        let (mut manifests, mut peer_lsns) =
            (PeerManifests::default(), foldhash::HashMap::default());
        for (name, shards) in monitor.list_reports() {
            for progress in shards {
                let followers = placement.list_shard_followers(Role::Storage, progress.shard);
                if name != node.context.node_name && followers.iter().any(|peer| peer.name == name)
                {
                    let lsn = peer_lsns.entry(progress.shard).or_default();
                    *lsn = progress.applied_lsn.max(*lsn);
                }
                manifests
                    .entry(progress.shard)
                    .or_default()
                    .push((name.to_owned(), *progress));
            }
        }
        *node.peer_manifests.write() = manifests;
        for shard in node.list_shards() {
            shard.set_peer_lsn(peer_lsns.get(&shard.id).copied());
        }
        std::thread::sleep(PEER_POLL_INTERVAL);
    }
}

struct NodeEnvironment<'a> {
    node: &'a Node,
    shard: ShardId,
    collectors: &'a Handle,
}

impl NodeEnvironment<'_> {
    fn find_report(&self, node_name: &str) -> Option<ShardProgress> {
        let manifests = self.node.peer_manifests.read();
        let mut reports = manifests.get(&self.shard)?.iter();
        Some(reports.find(|(name, _)| name == node_name)?.1)
    }
}

impl Environment for NodeEnvironment<'_> {
    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn submit_job(&self, job: Job) {
        self.node.workers.spawn(job);
    }

    fn submit_collection(&self, job: Job) {
        self.collectors.spawn_blocking(job);
    }

    fn is_node_reachable(&self, node_name: &str) -> bool {
        self.find_report(node_name).is_some()
    }

    fn has_failed_job(&self, node_name: &str) -> bool {
        (self.find_report(node_name)).is_some_and(|report| report.has_failed_job)
    }

    fn is_manifest_confirmed(&self, owner: &str, sequence_number: u64) -> bool {
        let is_owner_known = owner == self.node.context.node_name || self.is_node_reachable(owner);
        let manifests = self.node.peer_manifests.read();
        let mut reports = manifests.get(&self.shard).into_iter().flatten();
        is_owner_known && reports.all(|(_, report)| report.manifest_sequence <= sequence_number)
    }
}
