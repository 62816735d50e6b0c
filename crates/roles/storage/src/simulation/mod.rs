//! A deterministic simulation of one shard: two storage nodes, a reader with a pin, and an object
//! store with faults. Everything but the threads, the clock and the log is the production code.

mod base_backups;
mod checks;
mod doubling;
mod followers;
mod groups;
mod history;
mod node;
mod restore;
mod reused_names;
mod store;
mod tests;
mod thread_limits;
mod workload;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{ClusterConfig, ObjectStoreConfig, Secret};
use lakeshared_lake::{
    FileCache, LakeError, Manifest, PinHolder, make_thread_deterministic, read_manifest, read_roots,
};
use lakeshared_storage_client::StorageError;
use lakeshared_types::{Lsn, ShardId};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::import::upload_data_directory;
use crate::spill::spill_oldest_layer;
use checks::{
    check_files_exist, check_pages, check_tables, list_object_names, list_stripes, list_stripes_of,
};
use node::SimulatedNode;
use store::{Fault, FaultPlan, SeededBug, SharedStore};
use workload::{Workload, write_data_directory};

const SHARD: ShardId = ShardId(0);
const PIN_LIFETIME: Duration = Duration::from_secs(1 << 20);
/// Long enough for a takeover, and for the new owner to delete files.
const PAUSE_ACTION_COUNT: usize = 120;
/// More one-second rounds than the longest takeover delay or sweep interval takes.
const SETTLING_ROUND_COUNT: usize = 70;

#[derive(Clone, Copy, Default)]
struct Scenario {
    seed: u64,
    action_count: usize,
    fault_probability: f64,
    scripted_fault: Option<(usize, Fault)>,
    bug: Option<SeededBug>,
    /// Whether retention exceeds the manifest window, and history commands run.
    has_archives: bool,
    /// Whether the cluster starts with one shard, which is split twice after `action_count` actions.
    has_doublings: bool,
}

struct Reader {
    pin_holder: PinHolder,
    has_crashed: Arc<AtomicBool>,
}

struct Simulation {
    config: ClusterConfig,
    store: Arc<SharedStore>,
    /// Has no faults. Checks use it.
    bucket: Bucket,
    directory: TempDir,
    random: Mutex<StdRng>,
    /// That of the next thread that runs actions.
    name_seed: AtomicU64,
    time: Mutex<SystemTime>,
    workload: Mutex<Workload>,
    /// A paused process keeps its mutex locked, so the actions during the pause skip it.
    nodes: [Mutex<Option<SimulatedNode>>; 2],
    reader: Mutex<Option<Reader>>,
    /// The reader's valid pin, and the manifest that it reads.
    pin: Mutex<Option<(Lsn, Arc<Manifest>)>>,
    last_manifest: Mutex<Arc<Manifest>>,
    history_log: Mutex<history::HistoryLog>,
    /// Each running history command has locked one.
    command_slots: [Mutex<()>; 2],
    doubling: OnceLock<doubling::Doubling>,
    violation: Mutex<Option<anyhow::Error>>,
}

fn build_config() -> ClusterConfig {
    let unused_store = ObjectStoreConfig {
        endpoint: String::new(),
        region: String::new(),
        bucket: String::new(),
        prefix: String::new(),
        access_key_id: String::new(),
        secret_access_key: Secret(String::new()),
        ..ObjectStoreConfig::default()
    };
    let mut config = ClusterConfig::new(Secret(String::new()), unused_store);
    config.retention = Duration::from_secs(2);
    config.storage.manifest_window = config.retention;
    config.shard_map.shard_count = 2;
    config.shard_map.blocks_per_stripe = 16;
    config.storage.reimage_percent = 1;
    config.storage.target_log_file_count = 3;
    config.storage.takeover_delay = Duration::from_secs(1);
    config.storage.page_cache_mib = 1;
    config
}

impl Simulation {
    fn create(scenario: Scenario) -> Arc<Simulation> {
        let mut random = StdRng::seed_from_u64(scenario.seed);
        let plan = FaultPlan {
            random: StdRng::from_rng(&mut random),
            fault_probability: scenario.fault_probability,
            scripted_fault: scenario.scripted_fault,
            write_count: 0,
            trace: Vec::new(),
        };
        Arc::new_cyclic(|simulation: &Weak<Simulation>| {
            let simulation = simulation.clone();
            let run_during_pause = move || {
                let simulation = simulation.upgrade().unwrap();
                make_thread_deterministic(simulation.name_seed.fetch_add(1, Ordering::SeqCst));
                simulation.run_actions(PAUSE_ACTION_COUNT)
            };
            let store = Arc::new(SharedStore::new(plan, scenario.bug, run_during_pause));
            let (mut config, directory) = (build_config(), tempfile::tempdir().unwrap());
            if scenario.has_archives {
                config.retention = history::LONG_RETENTION;
            }
            if scenario.has_doublings {
                config.shard_map.shard_count = 1;
            }
            let bucket = Bucket::new(store.objects.clone()).unwrap();
            write_data_directory(directory.path());
            let shards =
                upload_data_directory(&bucket, config.shard_map, directory.path(), &|_, _| {})
                    .unwrap();
            for manifest in &shards.manifests {
                lakeshared_lake::create_manifest(&bucket, manifest).unwrap();
            }
            Simulation {
                workload: Mutex::new(Workload::new(
                    StdRng::from_rng(&mut random),
                    shards.start_lsn,
                )),
                last_manifest: Mutex::new(read_manifest(&bucket, SHARD).unwrap()),
                random: Mutex::new(random),
                time: Mutex::new(SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30)),
                name_seed: AtomicU64::new(scenario.seed << 32 | 1),
                nodes: Default::default(),
                reader: Mutex::default(),
                pin: Mutex::default(),
                history_log: Mutex::default(),
                command_slots: Default::default(),
                doubling: OnceLock::new(),
                violation: Mutex::default(),
                config,
                store,
                bucket,
                directory,
            }
        })
    }

    fn choose_index(&self, count: usize) -> usize {
        self.random.lock().random_range(0..count)
    }

    /// Returns a record boundary in `min_lsn..=max_lsn`. `max_lsn` is one itself.
    fn choose_lsn(&self, min_lsn: Lsn, max_lsn: Lsn) -> Lsn {
        let boundaries = &self.workload.lock().boundaries;
        let [first, last] =
            [min_lsn, max_lsn].map(|lsn| boundaries.partition_point(|&other| other < lsn));
        boundaries[first + self.choose_index(last - first + 1)]
    }

    /// Stops at the first violation, which it records.
    fn run_actions(&self, action_count: usize) {
        for _ in 0..action_count {
            if self.violation.lock().is_some() {
                return;
            }
            let mut result = self.run_random_action();
            if self.store.has_changed.swap(false, Ordering::SeqCst) {
                result = result.and_then(|()| match self.doubling.get() {
                    Some(doubling) => self.check_shard_tree(doubling),
                    None => self.check_manifest(),
                });
            }
            if let Err(error) = result {
                self.violation.lock().get_or_insert(error);
            }
        }
    }

    fn run_random_action(&self) -> anyhow::Result<()> {
        *self.time.lock() += Duration::from_millis(self.choose_index(200) as u64);
        match self.choose_index(100) {
            0..15 => (0..12).for_each(|_| self.workload.lock().append_random_operation()),
            15..18 => _ = self.store.deliver_delayed_write(self.choose_index(100)),
            18..20 if self.doubling.get().is_none() => self.move_pin(),
            20..22 if self.config.retention == history::LONG_RETENTION => {
                return self.run_history_command();
            }
            _ => {
                if let Some(doubling) = self.doubling.get() {
                    return self.run_doubling_action(doubling);
                }
                let index = self.choose_index(self.nodes.len());
                return self.run_node_action(&self.nodes[index], SHARD, index);
            }
        }
        Ok(())
    }

    fn start_node(&self, index: usize) -> anyhow::Result<SimulatedNode> {
        self.start_follower(SHARD, index)
    }

    fn start_follower(&self, shard: ShardId, index: usize) -> anyhow::Result<SimulatedNode> {
        SimulatedNode::start(&self.config, shard, index, self.store.connect_client())
    }

    fn run_node_action(
        &self,
        slot: &Mutex<Option<SimulatedNode>>,
        shard: ShardId,
        index: usize,
    ) -> anyhow::Result<()> {
        let Some(mut slot) = slot.try_lock() else {
            return Ok(());
        };
        let Some(node) = slot.as_mut().filter(|node| !node.has_crashed()) else {
            *slot = None;
            if self.choose_index(10) == 0 {
                *slot = allow_store_errors(self.start_follower(shard, index))?;
            }
            return Ok(());
        };
        match self.choose_index(100) {
            0..25 => {
                let end_lsn = self.workload.lock().get_end_lsn();
                let lsn = self.choose_lsn(node.shard.get_applied_lsn(), end_lsn);
                node.ingest_wal(&self.workload.lock(), lsn);
            }
            25..31 => node.shard.freeze_open_layer(),
            31..37 => {
                node.shard.freeze_open_layer();
                spill_oldest_layer(&node.shard)?;
            }
            37..72 => {
                let time = *self.time.lock();
                let node_name = node.shard.context.node_name.clone();
                self.history_log.lock().step_times.insert(node_name, time);
                allow_store_errors(node.run_maintenance(time, self.choose_index(4) != 0))?;
            }
            72..85 if !node.jobs.is_empty() => {
                node.jobs.remove(self.choose_index(node.jobs.len()))()
            }
            _ => {
                node.run_collections();
                self.check_random_read(node)?
            }
        }
        Ok(())
    }

    fn check_random_read(&self, node: &SimulatedNode) -> anyhow::Result<()> {
        let stripes = list_stripes(self.config.shard_map);
        let stripe = stripes[self.choose_index(stripes.len())];
        if !self.config.shard_map.contains_stripe(node.shard.id, stripe) {
            return Ok(());
        }
        let applied_lsn = node.shard.get_applied_lsn();
        let history_floor = get_oldest_lsn(node.shard.get_version().get_manifest());
        let lsn = self.choose_lsn(history_floor.min(applied_lsn), applied_lsn);
        // The read can pause, so it must not hold the workload's lock.
        let workload = self.workload.lock().clone();
        let result = check_pages(&node.shard, &workload, stripe, lsn);
        // A read below the node's floor also uses the stored manifest, which can be newer.
        let stored_horizon = read_roots(&self.bucket, &[node.shard.id])?[0]
            .gc
            .retention_horizon;
        let node_floor = node.shard.get_version().get_manifest().gc.history_floor;
        match result {
            Err(error)
                if lsn < node_floor.min(stored_horizon)
                    && matches!(
                        error.downcast_ref(),
                        Some(LakeError::OutsideRetention { .. })
                    ) =>
            {
                Ok(())
            }
            result => allow_store_errors(result).map(drop),
        }
    }

    fn move_pin(&self) {
        let Some(mut slot) = self.reader.try_lock() else {
            return;
        };
        slot.take_if(|reader| reader.has_crashed.load(Ordering::SeqCst));
        let reader = slot.get_or_insert_with(|| {
            let (bucket, has_crashed) = self.store.connect_client();
            Reader {
                pin_holder: PinHolder::new(bucket, "reader", vec![SHARD], PIN_LIFETIME),
                has_crashed,
            }
        });
        *self.pin.lock() = None;
        let manifest = self.last_manifest.lock().clone();
        let lsn = self.choose_lsn(manifest.gc.history_floor, manifest.covered_lsn);
        let time = *self.time.lock();
        if reader.pin_holder.renew_pin(lsn, time).is_ok() {
            *self.pin.lock() = Some((lsn, read_manifest(&self.bucket, SHARD).unwrap()));
        }
    }

    fn check_tables(&self, manifest: &Arc<Manifest>) -> anyhow::Result<()> {
        let directory = self.directory.path().join("cache");
        let files = FileCache::open(self.bucket.clone(), &directory, 1 << 30)?;
        check_tables(
            &files,
            self.config.shard_map,
            manifest,
            &self.workload.lock(),
        )
    }

    fn check_manifest(&self) -> anyhow::Result<()> {
        let manifest = read_manifest(&self.bucket, SHARD)?;
        let previous = std::mem::replace(&mut *self.last_manifest.lock(), manifest.clone());
        let names = list_object_names(&self.bucket)?;
        check_files_exist(&names, &manifest, "current")?;
        self.check_history(&manifest, &names)?;
        ensure!(
            previous.covered_lsn <= manifest.covered_lsn,
            "the covered LSN of the manifest moved back from {} to {}",
            previous.covered_lsn,
            manifest.covered_lsn
        );
        if let Some((lsn, pinned_manifest)) = &*self.pin.lock() {
            ensure!(
                manifest.gc.history_floor <= *lsn,
                "the history at the pinned LSN {lsn} was dropped"
            );
            if *lsn < pinned_manifest.covered_lsn {
                check_files_exist(&names, pinned_manifest, "pinned")?;
            }
        }
        if (&manifest.images, &manifest.log_files) != (&previous.images, &previous.log_files) {
            self.check_tables(&manifest)?;
        }
        Ok(())
    }

    /// Reads everything on a node with an empty disk, at LSNs throughout the retained history.
    fn check_fresh_node(&self) -> anyhow::Result<()> {
        let node = self.start_node(1)?;
        let manifest = self.last_manifest.lock().clone();
        let (history_floor, covered_lsn) = (get_oldest_lsn(&manifest), manifest.covered_lsn);
        for lsn in [
            history_floor,
            self.choose_lsn(history_floor, covered_lsn),
            covered_lsn,
        ] {
            for stripe in list_stripes(self.config.shard_map) {
                check_pages(&node.shard, &self.workload.lock(), stripe, lsn)?;
            }
            self.check_restore(&node, lsn)?;
        }
        Ok(())
    }

    /// Ends the faults, the pin and the preferred node. The other node must then take over, image
    /// everything and leave no unnamed object.
    fn settle_and_check(&self) -> anyhow::Result<()> {
        let mut plan = self.store.plan.lock();
        (plan.fault_probability, plan.scripted_fault) = (0.0, None);
        drop(plan);
        while self.store.deliver_delayed_write(0) {}
        self.check_manifest()?;
        self.check_fresh_node()?;

        self.check_and_delete_snapshots()?;
        *self.pin.lock() = None;
        self.bucket.delete_object("pins/reader")?;
        let mut node = self.start_node(1)?;
        let end_lsn = self.workload.lock().get_end_lsn();
        node.ingest_wal(&self.workload.lock(), end_lsn);
        node.shard.freeze_open_layer();
        node.shard.flush_targets.lock().imaged_lsn = end_lsn;
        for _ in 0..SETTLING_ROUND_COUNT {
            *self.time.lock() += Duration::from_secs(1);
            node.run_maintenance(*self.time.lock(), false)?;
            node.jobs.drain(..).for_each(|job| job());
            node.run_collections();
            self.check_manifest()?;
            if self.check_only_images_remain(end_lsn).is_ok() {
                break;
            }
        }
        self.check_only_images_remain(end_lsn)?;
        self.check_fresh_node()
    }

    fn check_only_images_remain(&self, end_lsn: Lsn) -> anyhow::Result<()> {
        let manifest = self.last_manifest.lock().clone();
        ensure!(
            manifest.gc.history_floor == end_lsn,
            "the history floor did not reach {end_lsn}"
        );
        ensure!(
            manifest.log_files.is_empty(),
            "log files remain although images cover them"
        );
        let mut names = list_object_names(&self.bucket)?;
        for file in manifest.list_files().chain(manifest.gc.list_segments()) {
            names.remove(&file.name);
        }
        ensure!(names.is_empty(), "objects {names:?} were not deleted");
        Ok(())
    }
}

fn get_oldest_lsn(manifest: &Manifest) -> Lsn {
    manifest.gc.history_floor.min(manifest.gc.retention_horizon)
}

/// Turns the failures that faults and stale manifests cause into `None`.
fn allow_store_errors<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    let error = match result {
        Ok(value) => return Ok(Some(value)),
        Err(error) => error,
    };
    match error.downcast_ref() {
        Some(
            LakeError::Fenced { .. }
            | LakeError::RetiredShard(_)
            | LakeError::Bucket(BucketError::Unavailable { .. } | BucketError::NotFound { .. }),
        ) => Ok(None),
        _ => Err(error),
    }
}

/// Returns the trace of object store requests before the faults end.
fn run_scenario(scenario: Scenario) -> anyhow::Result<Vec<String>> {
    make_thread_deterministic(scenario.seed << 32);
    let simulation = Simulation::create(scenario);
    simulation.run_actions(scenario.action_count);
    if scenario.has_doublings {
        simulation.run_doublings();
    }
    let trace = simulation.store.plan.lock().trace.clone();
    let violation = simulation.violation.lock().take();
    let result = violation.map_or_else(
        || match simulation.doubling.get() {
            Some(doubling) => simulation.settle_doubled_shards(doubling),
            None => simulation.settle_and_check(),
        },
        Err,
    );
    let Scenario {
        seed,
        scripted_fault,
        ..
    } = scenario;
    if result.is_err() && std::env::var_os("LAKESHARED_SIMULATION_TRACE").is_some() {
        println!("{}", trace.join("\n"));
    }
    result.with_context(|| format!("seed {seed}, scripted fault {scripted_fault:?}"))?;
    Ok(trace)
}
