//! Two doublings of the shard count, which each node notices at its own time.

use std::collections::{BTreeMap, BTreeSet};

use lakeshared_config::Placement;
use lakeshared_lake::{
    ArchiveReader, CoverageWatcher, ManifestWatcher, get_manifest_name, read_live_roots,
    read_manifests, read_shard_trees,
};

use super::*;

const DOUBLING_COUNT: u8 = 2;
const ACTIONS_PER_PHASE: usize = 500;

pub(super) struct Doubling {
    /// The two followers of each shard of each layout.
    nodes: Vec<(ShardId, usize, Mutex<Option<SimulatedNode>>)>,
    /// Stands for a log node that knows only the initial shard, with the LSN to which it has trimmed.
    coverage: Mutex<(CoverageWatcher, Lsn)>,
    checked_manifests: Mutex<BTreeMap<ShardId, CheckedManifest>>,
}

struct CheckedManifest {
    watcher: ManifestWatcher,
    /// By archive number.
    archived_names: BTreeMap<u64, Vec<String>>,
}

impl Simulation {
    pub(super) fn run_doublings(&self) {
        let layouts = (0..=DOUBLING_COUNT).map(|count| self.config.shard_map.get_layout(count));
        let shards = layouts.flat_map(|layout| layout.list_shards());
        self.doubling.get_or_init(|| Doubling {
            nodes: shards
                .flat_map(|shard| [0, 1].map(|index| (shard, index, Mutex::default())))
                .collect(),
            coverage: (
                CoverageWatcher::new(self.bucket.clone(), [SHARD]),
                Lsn::INVALID,
            )
                .into(),
            checked_manifests: Mutex::default(),
        });
        for _ in 0..3 * DOUBLING_COUNT {
            let mut placement = Placement::clone(&self.config.get_placement());
            placement.advance_doubling();
            self.config.set_placement(placement);
            self.run_actions(self.choose_index(ACTIONS_PER_PHASE));
            while read_roots(&self.bucket, &self.list_followed_shards()).is_err()
                && self.violation.lock().is_none()
            {
                self.run_actions(1);
            }
        }
        self.run_actions(2 * ACTIONS_PER_PHASE);
    }

    fn list_followed_shards(&self) -> Vec<ShardId> {
        let counts = self.config.get_placement().get_doubling_counts();
        counts
            .flat_map(|count| self.config.shard_map.get_layout(count).list_shards())
            .collect()
    }

    pub(super) fn run_doubling_action(&self, doubling: &Doubling) -> anyhow::Result<()> {
        let followed_shards = self.list_followed_shards();
        let is_running =
            |slot: &Mutex<Option<_>>| slot.try_lock().is_some_and(|node| node.is_some());
        let nodes = Vec::from_iter(
            doubling
                .nodes
                .iter()
                .filter(|(shard, _, slot)| followed_shards.contains(shard) || is_running(slot)),
        );
        let (shard, index, slot) = nodes[self.choose_index(nodes.len())];
        if self.choose_index(10) == 0
            && let Some(mut node) = slot.try_lock()
        {
            node.take_if(|_| !followed_shards.contains(shard));
            if let Some(node) = &*node {
                *node.shard.context.followed_shards.write() = followed_shards;
            }
            return Ok(());
        }
        match self.run_node_action(slot, *shard, *index) {
            Err(error) if matches!(error.downcast_ref(), Some(LakeError::MissingManifest(other)) if other == shard) => {
                Ok(())
            }
            result => result,
        }
    }

    fn list_all_object_names(&self) -> anyhow::Result<BTreeSet<String>> {
        Ok(self
            .bucket
            .list_objects("shards")?
            .into_iter()
            .map(|object| object.name)
            .collect())
    }

    pub(super) fn check_shard_tree(&self, doubling: &Doubling) -> anyhow::Result<()> {
        let (watcher, trimmed_lsn) = &mut *doubling.coverage.lock();
        if self.choose_index(4) == 0 {
            *trimmed_lsn = watcher.poll_min_covered_lsn()?.max(*trimmed_lsn);
        }
        let (names, checked_manifests) = (
            self.list_all_object_names()?,
            &mut *doubling.checked_manifests.lock(),
        );
        for root in read_live_roots(&self.bucket, &[SHARD])? {
            let shard = root.shard;
            ensure!(
                *trimmed_lsn <= root.covered_lsn,
                "shard {shard} needs WAL below {trimmed_lsn}"
            );
            let checked = self.check_new_manifest(shard, checked_manifests.remove(&shard))?;
            check_files_exist(&names, checked.watcher.get_manifest(), &shard.to_string())?;
            let missing_name = checked
                .archived_names
                .values()
                .flatten()
                .find(|name| !names.contains(*name));
            ensure!(
                missing_name.is_none(),
                "{missing_name:?} of an archive of shard {shard} is missing"
            );
            checked_manifests.insert(shard, checked);
        }
        Ok(())
    }

    fn check_new_manifest(
        &self,
        shard: ShardId,
        previous: Option<CheckedManifest>,
    ) -> anyhow::Result<CheckedManifest> {
        let mut checked = match previous {
            Some(mut checked) => {
                if !checked.watcher.poll_manifest()? {
                    return Ok(checked);
                }
                checked
            }
            None => CheckedManifest {
                watcher: ManifestWatcher::open(&self.bucket, shard)?,
                archived_names: BTreeMap::new(),
            },
        };
        let (manifest, archives) = (
            checked.watcher.get_manifest(),
            ArchiveReader::new(self.bucket.clone()),
        );
        self.check_tables(manifest)?;
        self.check_stripes(manifest)?;
        let mut known_names = std::mem::take(&mut checked.archived_names);
        for archive in archives.iterate_archives(&manifest.gc, 0) {
            let archive = archive?;
            let names = match known_names.remove(&archive.entry.number) {
                Some(names) => names,
                None => {
                    self.check_stripes(&*archives.read_archive(manifest, &archive)?)?;
                    Vec::from_iter(archives.list_needed_names(&archive)?)
                }
            };
            checked.archived_names.insert(archive.entry.number, names);
        }
        Ok(checked)
    }

    /// A scan would count the rows of another shard's stripe twice.
    fn check_stripes(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let activities = manifest
            .log_files
            .iter()
            .flat_map(|entry| entry.summary.list_activities());
        for stripe in activities
            .map(|(stripe, _)| stripe)
            .chain(manifest.images.keys().copied())
        {
            ensure!(
                self.config
                    .shard_map
                    .contains_stripe(manifest.shard, stripe),
                "shard {} lists {stripe}",
                manifest.shard
            );
        }
        Ok(())
    }

    /// Ends the faults. The last layout must have the history, and later leave no unnamed object.
    pub(super) fn settle_doubled_shards(&self, doubling: &Doubling) -> anyhow::Result<()> {
        self.store.plan.lock().fault_probability = 0.0;
        while self.store.deliver_delayed_write(0) {}
        let (shards, end_lsn) = (
            self.list_followed_shards(),
            self.workload.lock().get_end_lsn(),
        );
        let mut nodes = Vec::new();
        for manifest in read_manifests(&self.bucket, &shards)? {
            let oldest_lsn = get_oldest_lsn(&manifest);
            for lsn in [
                oldest_lsn,
                self.choose_lsn(oldest_lsn, manifest.covered_lsn),
            ] {
                self.check_shards(
                    &self.bucket,
                    self.config.shard_map,
                    std::slice::from_ref(&manifest),
                    lsn,
                )?;
            }
            let mut node = self.start_follower(manifest.shard, 0)?;
            node.shard
                .context
                .followed_shards
                .write()
                .clone_from(&shards);
            node.ingest_wal(&self.workload.lock(), end_lsn);
            node.shard.freeze_open_layer();
            node.shard.flush_targets.lock().imaged_lsn = end_lsn;
            nodes.push(node);
        }
        self.check_and_delete_snapshots()?;
        self.bucket.delete_object("pins/reader")?;
        for _ in 0..SETTLING_ROUND_COUNT {
            *self.time.lock() += Duration::from_secs(1);
            for node in &mut nodes {
                node.run_maintenance(*self.time.lock(), false)?;
                node.jobs.drain(..).for_each(|job| job());
                node.run_collections();
            }
            self.check_shard_tree(doubling)?;
        }
        let (manifests, mut names) = (
            read_manifests(&self.bucket, &shards)?,
            self.list_all_object_names()?,
        );
        for manifest in &manifests {
            ensure!(
                manifest.log_files.is_empty(),
                "log files remain although images cover them"
            );
            for file in manifest.list_files().chain(manifest.gc.list_segments()) {
                names.remove(&file.name);
            }
        }
        for root in read_shard_trees(&self.bucket, &[SHARD])? {
            names.remove(&get_manifest_name(root.shard));
        }
        ensure!(names.is_empty(), "objects {names:?} were not deleted");
        ensure!(
            doubling.coverage.lock().0.poll_min_covered_lsn()? == end_lsn,
            "the log is not trimmed to {end_lsn}"
        );
        self.check_shards(&self.bucket, self.config.shard_map, &manifests, end_lsn)
    }
}
