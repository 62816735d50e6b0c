//! Overlapping backups, and successive branches of one name, on a store with faults.
//!
//! Each request can land late, crash its sender, or pause it while other commands run. The files are
//! synthetic, so that a backup can omit any file that a later one needs again.

use std::collections::BTreeMap;

use lakeshared_bucket::{CLUSTER_RECORD_NAME, Record};
use lakeshared_config::DirectoryCell;
use lakeshared_lake::{
    FileKind, FileRef, FileUploader, ShardOwner, Snapshot, copy_backup, create_manifest,
    delete_old_backups, read_snapshots,
};
use lakeshared_types::{Generation, ShardMap};
use serde::{Deserialize, Serialize};

use super::*;

const SHARD_MAP: ShardMap = ShardMap {
    shard_count: 1,
    blocks_per_stripe: 16,
};
const BACKUP_PREFIX: &str = "backup";
const BRANCH_PREFIX: &str = "branches/staging";
const SOURCE_FILE_COUNT: u8 = 4;
const ACTION_COUNT: usize = 120;
const ACTIONS_PER_PAUSE: usize = 8;
const MAX_PAUSED_COUNT: usize = 3;
const SEED_COUNT: u64 = 40;

/// The fields of the cluster's record that locate a branch.
#[derive(Serialize, Deserialize)]
struct BranchRecord {
    directory: String,
    is_complete: bool,
}

impl Record for BranchRecord {}

/// A storage node that never notices the deletion of its branch.
struct BranchNode {
    owner: ShardOwner,
    creation_number: u64,
}

struct CommandSimulation {
    store: Arc<SharedStore>,
    /// Has no faults. Checks use it.
    bucket: Bucket,
    bug: Option<SeededBug>,
    random: Mutex<StdRng>,
    next_number: AtomicU64,
    source_files: Vec<FileRef>,
    /// That of the newest backup that was reported as complete.
    backup_lsn: Mutex<Option<Lsn>>,
    nodes: Mutex<Vec<BranchNode>>,
    /// Each running action has locked one.
    action_slots: [Mutex<()>; MAX_PAUSED_COUNT + 1],
    violation: Mutex<Option<anyhow::Error>>,
}

fn upload_chunk(uploader: &FileUploader, byte: u8) -> Result<FileRef, LakeError> {
    uploader.upload_file(FileKind::StateChunk { name: "chunk" }, vec![byte].into())
}

fn build_manifest(lsn: Lsn, files: impl IntoIterator<Item = FileRef>) -> Manifest {
    let chunks = files.into_iter().map(|file| (file.name.clone(), file));
    Manifest {
        state_chunks: BTreeMap::from_iter(chunks),
        ..Manifest::new(SHARD, lsn)
    }
}

/// Like the bucket of a new process, it resolves the branch's directory at its first request.
fn open_branch(bucket: &Bucket) -> Bucket {
    (bucket.with_prefix(BRANCH_PREFIX)).with_directory(DirectoryCell::default())
}

impl CommandSimulation {
    fn create(seed: u64, bug: Option<SeededBug>) -> Arc<CommandSimulation> {
        make_thread_deterministic(seed << 32);
        let mut random = StdRng::seed_from_u64(seed);
        let plan = FaultPlan {
            random: StdRng::from_rng(&mut random),
            fault_probability: [0.02, 0.05][seed as usize % 2],
            scripted_fault: None,
            write_count: 0,
            trace: Vec::new(),
        };
        Arc::new_cyclic(|simulation: &Weak<CommandSimulation>| {
            let simulation = simulation.clone();
            let run_during_pause = move || {
                let simulation = simulation.upgrade().unwrap();
                make_thread_deterministic(seed << 32 | simulation.generate_number());
                simulation.run_actions(ACTIONS_PER_PAUSE)
            };
            let store = Arc::new(SharedStore::new(plan, bug, run_during_pause));
            let bucket = Bucket::new(store.objects.clone()).unwrap();
            let uploader = FileUploader::new(bucket.clone(), SHARD, Generation(0));
            let files = (0..SOURCE_FILE_COUNT).map(|byte| upload_chunk(&uploader, byte).unwrap());
            CommandSimulation {
                source_files: files.collect(),
                random: Mutex::new(random),
                next_number: AtomicU64::new(1),
                backup_lsn: Mutex::default(),
                nodes: Mutex::default(),
                action_slots: Default::default(),
                violation: Mutex::default(),
                store,
                bucket,
                bug,
            }
        })
    }

    fn choose_index(&self, count: usize) -> usize {
        self.random.lock().random_range(0..count)
    }

    fn generate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::SeqCst)
    }

    /// Stops at the first violation, which it records.
    fn run_actions(&self, action_count: usize) {
        let Some(_slot) = self.action_slots.iter().find_map(Mutex::try_lock) else {
            return;
        };
        for _ in 0..action_count {
            if self.violation.lock().is_some() {
                return;
            }
            let result = self.run_random_action();
            if let Err(error) = result.and(self.check_backups()).and(self.check_branch()) {
                self.violation.lock().get_or_insert(error);
            }
        }
    }

    fn run_random_action(&self) -> anyhow::Result<()> {
        let connect_client = || self.store.connect_client().0;
        let result = match self.choose_index(10) {
            0..4 => self.run_backup(&connect_client()),
            4 => self.create_branch(&connect_client()),
            5 => self.delete_branch(&connect_client()),
            6..9 => self.run_node_step(),
            _ => {
                self.store.deliver_delayed_write(self.choose_index(100));
                Ok(())
            }
        };
        match result {
            // Another command was first.
            Err(
                LakeError::OvertakenBackup
                | LakeError::UnknownSnapshot(_)
                | LakeError::MissingManifest(_)
                | LakeError::ReplacedCluster
                | LakeError::Bucket(BucketError::Conflict { .. }),
            ) => Ok(()),
            result => allow_store_errors(result.map_err(Into::into)).map(drop),
        }
    }

    fn run_backup(&self, bucket: &Bucket) -> Result<(), LakeError> {
        let (lsn, now) = (Lsn(self.generate_number()), SystemTime::now());
        let files = (self.source_files.iter()).filter(|_| self.choose_index(2) == 0);
        let destination = bucket.with_prefix(BACKUP_PREFIX);
        copy_backup(
            bucket,
            &destination,
            SHARD_MAP,
            &Snapshot::new(lsn, SystemTime::UNIX_EPOCH, None, 0),
            vec![build_manifest(lsn, files.cloned())],
            &mut Default::default(),
        )?;
        let mut backup_lsn = self.backup_lsn.lock();
        *backup_lsn = backup_lsn.max(Some(lsn));
        drop(backup_lsn);
        delete_old_backups(&destination, SHARD_MAP, Duration::ZERO, now)
    }

    fn check_backups(&self) -> anyhow::Result<()> {
        let bucket = self.bucket.with_prefix(BACKUP_PREFIX);
        let mut backups = read_snapshots(&bucket)?;
        backups.retain(|_, backup| backup.is_readable(SystemTime::now()));
        let expected_lsn = *self.backup_lsn.lock();
        ensure!(
            expected_lsn <= backups.values().map(|backup| backup.lsn).max(),
            "the backup of {expected_lsn:?} is lost"
        );
        for (name, backup) in backups {
            let manifests = backup.read_manifests(&bucket, SHARD_MAP.get_layout(0), &name)?;
            for file in manifests[0].list_files() {
                (file.download_content(&bucket)).with_context(|| format!("{name} is damaged"))?;
            }
        }
        Ok(())
    }

    /// The manifest's `storage_state` tells which creation it belongs to.
    fn create_branch(&self, bucket: &Bucket) -> Result<(), LakeError> {
        let (bucket, creation_number) = (open_branch(bucket), self.generate_number());
        let mut record = BranchRecord {
            directory: match self.bug {
                Some(SeededBug::ReusedBranchDirectory) => "reused".to_owned(),
                _ => format!("{creation_number:016x}"),
            },
            is_complete: false,
        };
        let version = match bucket.read_record::<BranchRecord>(CLUSTER_RECORD_NAME)? {
            Some(previous) if previous.value.is_complete => return Ok(()),
            Some(previous) => bucket.swap_record(CLUSTER_RECORD_NAME, &previous.version, &record),
            None => bucket.create_record(CLUSTER_RECORD_NAME, &record),
        }?;
        let cell = DirectoryCell::default();
        cell.bind_directory(&record.directory).unwrap();
        let bucket = bucket.with_directory(cell);
        let file = upload_chunk(&FileUploader::new(bucket.clone(), SHARD, Generation(0)), 0)?;
        let mut manifest = build_manifest(Lsn(creation_number), [file]);
        manifest.storage_state = creation_number.to_le_bytes().into();
        create_manifest(&bucket, &manifest)?;
        record.is_complete = true;
        bucket.swap_record(CLUSTER_RECORD_NAME, &version, &record)?;
        let owner = ShardOwner::acquire(&bucket, SHARD, &creation_number.to_string())?;
        self.nodes.lock().push(BranchNode {
            owner,
            creation_number,
        });
        Ok(())
    }

    fn delete_branch(&self, bucket: &Bucket) -> Result<(), LakeError> {
        let bucket = open_branch(bucket);
        if let Some(previous) = bucket.read_record::<BranchRecord>(CLUSTER_RECORD_NAME)? {
            let record = BranchRecord {
                directory: format!("{:016x}", self.generate_number()),
                is_complete: false,
            };
            bucket.swap_record(CLUSTER_RECORD_NAME, &previous.version, &record)?;
            bucket.delete_replaced_objects()?;
        }
        Ok(())
    }

    /// A node of any creation sweeps or publishes. It ends at its first error.
    fn run_node_step(&self) -> Result<(), LakeError> {
        let mut nodes = self.nodes.lock();
        let Some(index) = self.choose_index(100).checked_rem(nodes.len()) else {
            return Ok(());
        };
        let mut node = nodes.remove(index);
        drop(nodes);
        if self.choose_index(2) == 0 {
            node.owner.create_collector().sweep_orphans(|| Ok(()))?;
        } else {
            let file = upload_chunk(&node.owner.create_uploader(), 1)?;
            let mut manifest = build_manifest(Lsn(self.generate_number()), [file]);
            manifest.storage_state = node.creation_number.to_le_bytes().into();
            node.owner.publish(&manifest)?;
        }
        self.nodes.lock().push(node);
        Ok(())
    }

    fn check_branch(&self) -> anyhow::Result<()> {
        let bucket = open_branch(&self.bucket);
        let record = bucket.read_record::<BranchRecord>(CLUSTER_RECORD_NAME)?;
        let Some(record) = record.filter(|record| record.value.is_complete) else {
            return Ok(());
        };
        let manifest = read_manifest(&bucket, SHARD).context("the branch is damaged")?;
        for file in manifest.list_files() {
            (file.download_content(&bucket)).context("the branch is damaged")?;
        }
        if let Ok(number) = u64::from_str_radix(&record.value.directory, 16) {
            ensure!(
                manifest.storage_state == number.to_le_bytes(),
                "the branch has the manifest of another creation"
            );
        }
        Ok(())
    }
}

fn find_violations(bug: Option<SeededBug>) -> impl Iterator<Item = String> {
    let seeds = super::tests::list_seeds(SEED_COUNT);
    seeds.filter_map(move |seed| {
        let simulation = CommandSimulation::create(seed, bug);
        simulation.run_actions(ACTION_COUNT);
        let violation = simulation.violation.lock().take();
        violation.map(|error| format!("seed {seed}: {error:#}"))
    })
}

#[test]
fn overlapping_and_delayed_commands_damage_no_backup_or_branch() {
    assert_eq!(find_violations(None).next(), None);
}

#[test]
fn reused_backup_names_are_caught() {
    let message = find_violations(Some(SeededBug::ReusedBackupNames)).next();
    let message = message.expect("no seed exposes the bug");
    assert!(message.contains("backup-"), "{message}");
}

#[test]
fn reused_branch_directory_is_caught() {
    let message = find_violations(Some(SeededBug::ReusedBranchDirectory)).next();
    let message = message.expect("no seed exposes the bug");
    assert!(message.contains("the branch is damaged"), "{message}");
}
