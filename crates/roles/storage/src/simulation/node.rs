//! One storage process, with its threads replaced by explicit steps.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{CoverageWatcher, LayoutLimits, ManifestWatcher};
use lakeshared_log_client::ShardBatch;
use lakeshared_types::{Lsn, ShardId};
use tempfile::TempDir;

use super::SHARD;
use super::workload::Workload;
use crate::context::Context;
use crate::maintenance::{Environment, Maintainer};
use crate::shard::Shard;
use crate::shard_group::ShardGroup;
use crate::threads::Job;

pub(super) struct SimulatedNode {
    pub(super) shard: Arc<Shard>,
    /// Submitted jobs that have not run yet.
    pub(super) jobs: Vec<Job>,
    collections: Vec<Job>,
    pub(super) directory: TempDir,
    /// Whether the other nodes report that no newer manifest exists.
    pub(super) is_manifest_confirmed: bool,
    pub(super) has_peer_failed_job: bool,
    maintainer: Maintainer,
    has_crashed: Arc<AtomicBool>,
}

struct SimulatedEnvironment {
    time: SystemTime,
    is_peer_reachable: bool,
    is_manifest_confirmed: bool,
    has_peer_failed_job: bool,
    jobs: RefCell<Vec<Job>>,
    collections: RefCell<Vec<Job>>,
}

impl Environment for SimulatedEnvironment {
    fn get_time(&self) -> SystemTime {
        self.time
    }

    fn submit_job(&self, job: Job) {
        self.jobs.borrow_mut().push(job);
    }

    fn submit_collection(&self, job: Job) {
        self.collections.borrow_mut().push(job);
    }

    fn is_node_reachable(&self, _: &str) -> bool {
        self.is_peer_reachable
    }

    fn has_failed_job(&self, _: &str) -> bool {
        self.has_peer_failed_job
    }

    fn is_manifest_confirmed(&self, _: &str, _: u64) -> bool {
        self.is_manifest_confirmed
    }
}

impl SimulatedNode {
    /// Starts with an empty disk. Node 0 is the preferred follower.
    pub(super) fn start(
        config: &ClusterConfig,
        shard: ShardId,
        index: usize,
        (bucket, has_crashed): (Bucket, Arc<AtomicBool>),
    ) -> anyhow::Result<SimulatedNode> {
        let directory = tempfile::tempdir()?;
        let watcher = ManifestWatcher::open(&bucket, shard)?;
        let mut context = Context {
            io_concurrency: 1,
            coverage: CoverageWatcher::new(bucket.clone(), [SHARD]).into(),
            ..Context::new(
                config,
                &format!("storage-{index}"),
                bucket,
                directory.path(),
            )?
        };
        if context.retention.needs_archives() {
            context.layout_limits = LayoutLimits {
                max_inline_bytes: 1000,
                page_entry_count: 2,
            };
        }
        let shard = Arc::new(Shard::load(&Arc::new(context), watcher.get_manifest())?);
        Ok(SimulatedNode {
            maintainer: Maintainer::new(shard.clone(), watcher, index == 0),
            shard,
            jobs: Vec::new(),
            collections: Vec::new(),
            directory,
            is_manifest_confirmed: false,
            has_peer_failed_job: false,
            has_crashed,
        })
    }

    pub(super) fn has_crashed(&self) -> bool {
        self.has_crashed.load(Ordering::SeqCst)
    }

    pub(super) fn ingest_wal(&mut self, workload: &Workload, end_lsn: Lsn) {
        let start_lsn = self.shard.get_applied_lsn();
        let wal = workload.get_wal(start_lsn, end_lsn.max(start_lsn));
        let batch = ShardBatch::new(start_lsn, wal.to_vec().into(), Vec::new());
        ShardGroup::new(vec![self.shard.clone()], Default::default()).apply_batch(batch, drop);
    }

    pub(super) fn run_maintenance(
        &mut self,
        time: SystemTime,
        is_peer_reachable: bool,
    ) -> anyhow::Result<()> {
        let environment = SimulatedEnvironment {
            time,
            is_peer_reachable,
            is_manifest_confirmed: self.is_manifest_confirmed,
            has_peer_failed_job: self.has_peer_failed_job,
            jobs: RefCell::default(),
            collections: RefCell::default(),
        };
        let result = self.maintainer.run_step(&environment);
        self.jobs.extend(environment.jobs.into_inner());
        self.collections
            .extend(environment.collections.into_inner());
        result
    }

    pub(super) fn run_collections(&mut self) {
        self.collections.drain(..).for_each(|job| job());
    }
}
