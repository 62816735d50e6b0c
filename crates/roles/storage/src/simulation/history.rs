//! Archives, and a client that creates and deletes snapshots, branches and backups.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use lakeshared_lake::{
    ArchiveReader, HistoryPin, delete_old_backups, read_manifests, read_snapshots,
};
use lakeshared_types::{ShardLayout, ShardMap};

use super::*;
use crate::context::Context;
use crate::history::{HistorySource, RestoreTarget};
use crate::rebuild::PageBuilder;
use crate::shard::Shard;
use crate::version::Version;

pub(super) const LONG_RETENTION: Duration = Duration::from_secs(15);
const BACKUP_PREFIX: &str = "backup";
const SNAPSHOT_NAMES: [&str; 2] = ["first", "second"];

/// What the checks have seen so far.
#[derive(Default)]
pub(super) struct HistoryLog {
    /// When each node began its last maintenance step, during which its clock stands still.
    pub(super) step_times: BTreeMap<String, SystemTime>,
    /// The time of the step that published each covered LSN.
    publications: BTreeMap<Lsn, SystemTime>,
    /// That of the newest backup that was reported as complete.
    backup_lsn: Option<Lsn>,
    checked_names: BTreeSet<String>,
    archived_names: BTreeMap<u64, HashSet<String>>,
}

impl Simulation {
    /// Commands see only the simulated shard.
    fn get_command_shards(&self) -> ShardMap {
        ShardMap {
            shard_count: 1,
            ..self.config.shard_map
        }
    }

    fn get_command_layout(&self) -> ShardLayout {
        let doubling_count = self.config.get_shard_layout().doubling_count;
        self.get_command_shards().get_layout(doubling_count)
    }

    fn read_command_manifests(&self) -> Result<Vec<Arc<Manifest>>, LakeError> {
        read_manifests(
            &self.bucket,
            &Vec::from_iter(self.get_command_layout().list_shards()),
        )
    }

    /// Returns the oldest and the newest LSN that all shards have.
    fn find_retained_lsns(&self) -> Result<(Lsn, Lsn), LakeError> {
        let manifests = self.read_command_manifests()?.into_iter();
        Ok(
            manifests.fold((Lsn::INVALID, Lsn::MAX), |(oldest, newest), manifest| {
                (
                    oldest.max(manifest.gc.retention_horizon),
                    newest.min(manifest.covered_lsn),
                )
            }),
        )
    }

    /// `names` are the objects that exist.
    pub(super) fn check_history(
        &self,
        manifest: &Manifest,
        names: &BTreeSet<String>,
    ) -> anyhow::Result<()> {
        let (gc, log, now) = (
            &manifest.gc,
            &mut *self.history_log.lock(),
            *self.time.lock(),
        );
        let step_time = *log.step_times.get(&manifest.owner).unwrap_or(&now);
        log.publications
            .entry(manifest.covered_lsn)
            .or_insert(step_time);
        let mut publications = log.publications.iter().skip(1);
        if let Some((lsn, _)) = publications.find(|&(_, &time)| now < time + self.config.retention)
        {
            ensure!(
                gc.retention_horizon < *lsn,
                "the history before {lsn} expired early"
            );
        }
        if log.checked_names == *names || self.config.retention != LONG_RETENTION {
            return Ok(());
        }
        log.checked_names.clone_from(names);
        let (archives, mut readable_lsn) = (
            ArchiveReader::new(self.bucket.clone()),
            gc.retention_horizon,
        );
        for archive in archives.iterate_archives(gc, 0) {
            let archive = archive?;
            let number = archive.entry.number;
            ensure!(
                archive.entry.start_lsn <= readable_lsn,
                "the history has a gap at {readable_lsn}"
            );
            readable_lsn = readable_lsn.max(archive.entry.end_lsn);
            let needed_names = log.archived_names.entry(number).or_default();
            if needed_names.is_empty() {
                *needed_names = archives.list_needed_names(&archive)?;
            }
            let missing_name = needed_names.iter().find(|name| !names.contains(*name));
            ensure!(
                missing_name.is_none(),
                "{missing_name:?} of archive {number} is missing"
            );
        }
        ensure!(
            gc.history_floor <= readable_lsn,
            "the history has a gap at {readable_lsn}"
        );
        for snapshot in read_snapshots(&self.bucket)?
            .values()
            .filter(|item| item.is_readable(now))
        {
            let manifest = snapshot.read_manifest(&self.bucket, SHARD)?;
            check_files_exist(
                names,
                &*manifest.context("a snapshot has no hold")?,
                "snapshot's",
            )?;
        }
        Ok(())
    }

    fn open_source(&self, bucket: &Bucket, lsn: Lsn) -> anyhow::Result<(HistorySource, TempDir)> {
        let directory = tempfile::tempdir()?;
        let context = Context {
            io_concurrency: 1,
            ..Context::new(&self.config, "command", bucket.clone(), directory.path())?
        };
        let pin = HistoryPin::acquire(
            bucket,
            self.get_command_layout(),
            "command",
            self.config.storage.command_pin_lifetime,
        )?;
        Ok((
            HistorySource::open_with_pin(context, pin, RestoreTarget::Lsn(lsn))?,
            directory,
        ))
    }

    /// Two commands can overlap. Each can crash or pause at each request, while the nodes collect garbage.
    pub(super) fn run_history_command(&self) -> anyhow::Result<()> {
        let Some(slot) = self.command_slots.iter().find_map(Mutex::try_lock) else {
            return Ok(());
        };
        let bucket = self.store.connect_client().0;
        let result = match self.choose_index(3) {
            0 => self.run_backup(&bucket),
            _ => self.create_or_delete_snapshot(&bucket),
        };
        match result {
            Err(error) if error.to_string().contains("outside retention") => {}
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(LakeError::DuplicateSnapshot(_) | LakeError::UnknownSnapshot(_))
                ) => {}
            result => _ = allow_store_errors(result)?,
        }
        drop(slot);
        if !self.command_slots.iter().any(Mutex::is_locked) {
            self.delete_command_pins()?;
        }
        self.check_snapshots()?;
        self.check_backups()
    }

    fn create_or_delete_snapshot(&self, bucket: &Bucket) -> anyhow::Result<()> {
        let (name, snapshots) = (
            SNAPSHOT_NAMES[self.choose_index(2)],
            read_snapshots(bucket)?,
        );
        if let Some(snapshot) = snapshots.get(name) {
            return Ok(snapshot.delete(bucket, self.get_command_shards(), name)?);
        }
        let (oldest_lsn, newest_lsn) = self.find_retained_lsns()?;
        let other = snapshots
            .values()
            .find(|item| item.is_readable(SystemTime::now()));
        let lsn = match other.filter(|_| self.choose_index(4) == 0) {
            Some(other) => other.lsn,
            None => self.choose_lsn(oldest_lsn, newest_lsn),
        };
        let (source, _directory) = self.open_source(bucket, lsn)?;
        Ok(source.create_snapshot(name, None)?)
    }

    fn run_backup(&self, bucket: &Bucket) -> anyhow::Result<()> {
        let (_, lsn) = self.find_retained_lsns()?;
        let (source, _directory) = self.open_source(bucket, lsn)?;
        let destination = bucket.with_prefix(BACKUP_PREFIX);
        source.copy_backup(&destination, &mut Default::default())?;
        let mut log = self.history_log.lock();
        log.backup_lsn = log.backup_lsn.max(Some(source.get_lsn()));
        drop(log);
        Ok(delete_old_backups(
            &destination,
            self.get_command_shards(),
            Duration::ZERO,
            SystemTime::now(),
        )?)
    }

    fn check_backups(&self) -> anyhow::Result<()> {
        let bucket = self.bucket.with_prefix(BACKUP_PREFIX);
        let mut backups = read_snapshots(&bucket)?;
        backups.retain(|_, backup| backup.is_readable(SystemTime::now()));
        let expected_lsn = self.history_log.lock().backup_lsn;
        ensure!(
            expected_lsn <= backups.values().map(|backup| backup.lsn).max(),
            "the backup of {expected_lsn:?} is lost"
        );
        for (name, backup) in backups {
            let check_backup = || {
                let (source, _directory) = self.open_source(&bucket, backup.lsn)?;
                for file in source.manifests.iter().flat_map(Manifest::list_files) {
                    file.download_content(&bucket)?;
                }
                self.check_source(&source)
            };
            check_backup().context(name)?;
        }
        Ok(())
    }

    /// The pin of a crashed command expires by the real clock.
    fn delete_command_pins(&self) -> anyhow::Result<()> {
        let names = self
            .bucket
            .list_objects("pins")?
            .into_iter()
            .map(|object| object.name);
        Ok(self.bucket.delete_objects(&Vec::from_iter(
            names.filter(|name| name.contains("command")),
        ))?)
    }

    /// Reads with no upper bound, as a branch does once its log has advanced.
    fn check_source(&self, source: &HistorySource) -> anyhow::Result<()> {
        let (context, lsn) = (&source.context, source.get_lsn());
        let versions = (source.manifests.iter())
            .map(|manifest| Version::new(manifest, None))
            .collect::<anyhow::Result<Vec<_>>>()?;
        for stripe in list_stripes(context.shard_map) {
            let blocks = context.shard_map.get_block_range(stripe);
            let mut builder = PageBuilder::new(stripe, blocks.clone(), Lsn::MAX);
            let version = &versions[usize::from(stripe.get_shard_index(versions.len() as u16))];
            builder.apply_version(context, version, &[], context.get_download_mode())?;
            for (page, actual) in blocks
                .map(|block| stripe.fork.with_block(block))
                .zip(&builder.pages)
            {
                ensure!(
                    actual == self.workload.lock().get_page(page, lsn),
                    "{page} is wrong in the copy of {lsn}"
                );
            }
        }
        Ok(())
    }

    /// Reads each snapshot directly, through a storage node and through a branch.
    fn check_snapshots(&self) -> anyhow::Result<()> {
        for snapshot in read_snapshots(&self.bucket)?
            .values()
            .filter(|item| item.is_readable(SystemTime::now()))
        {
            let (source, _directory) = self.open_source(&self.bucket, snapshot.lsn)?;
            self.check_source(&source)?;
            let branch_map = ShardMap {
                shard_count: self.config.get_shard_layout().get_shard_count(),
                ..self.config.shard_map
            };
            let branch_bucket = self.bucket.with_prefix("branches/check");
            let mut branch = source
                .build_branch(&branch_bucket, branch_map, "", b"")?
                .manifests;
            branch.truncate(self.get_command_layout().get_shard_count().into());
            self.check_shards(
                &self.bucket,
                self.config.shard_map,
                &self.read_command_manifests()?,
                snapshot.lsn,
            )?;
            self.check_shards(
                &branch_bucket,
                branch_map,
                &Vec::from_iter(branch.into_iter().map(Arc::new)),
                snapshot.lsn,
            )?;
        }
        Ok(())
    }

    /// Reads all pages at `lsn` on a node with an empty disk, and scans the tables.
    pub(super) fn check_shards(
        &self,
        bucket: &Bucket,
        shard_map: ShardMap,
        manifests: &[Arc<Manifest>],
        lsn: Lsn,
    ) -> anyhow::Result<()> {
        let (directory, workload) = (tempfile::tempdir()?, self.workload.lock());
        let context = Arc::new(Context {
            shard_map,
            ..Context::new(&self.config, "check", bucket.clone(), directory.path())?
        });
        // A child can lag behind the parent of which a snapshot was made.
        for manifest in manifests
            .iter()
            .filter(|manifest| lsn <= manifest.covered_lsn)
        {
            check_tables(&context.caches.files, shard_map, manifest, &workload)?;
            let shard = Shard::load(&context, manifest)?;
            for stripe in list_stripes_of(shard_map, shard.id) {
                check_pages(&shard, &workload, stripe, lsn)?;
            }
        }
        Ok(())
    }

    pub(super) fn check_and_delete_snapshots(&self) -> anyhow::Result<()> {
        self.check_snapshots()?;
        self.check_backups()?;
        for (name, snapshot) in read_snapshots(&self.bucket)? {
            snapshot.delete(&self.bucket, self.get_command_shards(), &name)?;
        }
        self.delete_command_pins()
    }
}
