//! Checks of restore and of `verify` on the objects that a simulated run leaves.

use lakeshared_lake::{FileRef, ImageKind, ShardOwner};
use lakeshared_pgformat::wal::WalDecoder;
use lakeshared_pgstate::{SystemState, read_data_directory};

use super::*;
use crate::history::{RestoreTarget, find_position};
use crate::verify_objects;

const FILE_SUFFIXES: [&str; 4] = [".parquet", ".pages", ".log", ".state"];

impl Simulation {
    /// Compares the state that a restore to `lsn` rebuilds with a replay of the whole WAL.
    pub(super) fn check_restore(&self, node: &SimulatedNode, lsn: Lsn) -> anyhow::Result<()> {
        let manifest = self.last_manifest.lock().clone();
        if lsn < manifest.gc.retention_horizon {
            return Ok(());
        }
        let target = RestoreTarget::Lsn(lsn);
        let state =
            find_position(&node.shard.context, std::slice::from_ref(&manifest), target)?.state;
        let restored_lsn = state.get_lsn();
        let mut expected_state = self.replay_wal(restored_lsn)?;
        ensure!(
            state.get_system_identifier() != expected_state.get_system_identifier(),
            "the cluster has the system identifier of its source directory"
        );
        expected_state.set_system_identifier(state.get_system_identifier());
        ensure!(
            state == expected_state,
            "the restored state at {restored_lsn} is wrong"
        );
        ensure!(
            (manifest.gc.retention_horizon..=manifest.covered_lsn).contains(&restored_lsn),
            "the manifest has no pages at the restored LSN {restored_lsn}"
        );
        let list_ended_xids = |state: &SystemState| -> Vec<_> {
            let chunks = state.list_chunks().into_iter();
            let segments = chunks.filter(|chunk| chunk.name.starts_with("pg_xact"));
            segments.map(|chunk| chunk.encode()).collect()
        };
        ensure!(
            list_ended_xids(&state) == list_ended_xids(&self.replay_wal(lsn)?),
            "the restore to {lsn} has the commits of {restored_lsn}"
        );
        Ok(())
    }

    fn replay_wal(&self, end_lsn: Lsn) -> anyhow::Result<SystemState> {
        let mut state = read_data_directory(self.directory.path())?.state;
        let (workload, mut decoder) = (self.workload.lock(), WalDecoder::new(state.get_lsn()));
        let mut wal = workload.get_wal(state.get_lsn(), end_lsn);
        while let Some(record) = decoder.decode_next(&mut wal)? {
            state.apply(&record, &mut Vec::new())?;
        }
        Ok(state)
    }

    fn list_problems(&self) -> Vec<String> {
        let directory = tempfile::tempdir().unwrap();
        let report = verify_objects(
            &self.config,
            &self.bucket,
            false,
            &mut Default::default(),
            directory.path(),
            &|_, _| {},
        );
        report.unwrap().problems
    }

    fn assert_only_problem(&self, file: &FileRef, expected_text: &str) {
        let problems = self.list_problems();
        let is_expected = |text: &String| text.contains(&file.name) && text.contains(expected_text);
        assert!(
            problems.len() == 1 && is_expected(&problems[0]),
            "{problems:?}"
        );
    }
}

fn run_without_faults() -> (Arc<Simulation>, Manifest) {
    let simulation = Simulation::create(Scenario {
        seed: 1,
        ..Scenario::default()
    });
    let has_each_kind = |manifest: &Manifest| {
        let has_suffix = |suffix| {
            manifest
                .list_files()
                .any(|file| file.name.ends_with(suffix))
        };
        FILE_SUFFIXES.into_iter().all(has_suffix)
    };
    while !has_each_kind(&read_manifest(&simulation.bucket, SHARD).unwrap()) {
        simulation.run_actions(100);
        assert!(simulation.violation.lock().is_none());
    }
    assert_eq!(simulation.list_problems(), Vec::<String>::new());
    let manifest = Manifest::clone(&simulation.last_manifest.lock());
    (simulation, manifest)
}

#[test]
fn verify_names_each_kind_of_missing_or_damaged_object() {
    let (simulation, manifest) = run_without_faults();
    let bucket = &simulation.bucket;
    for suffix in FILE_SUFFIXES {
        let mut files = manifest.list_files();
        let file = files.find(|file| file.name.ends_with(suffix)).unwrap();
        let content = bucket.get_object(&file.name).unwrap();
        bucket.delete_object(&file.name).unwrap();
        simulation.assert_only_problem(file, "missing");
        bucket.put_object(&file.name, content.slice(1..)).unwrap();
        simulation.assert_only_problem(file, "size");
        let mut damaged_content = content.to_vec();
        damaged_content[content.len() / 2] ^= 4;
        (bucket.put_object(&file.name, damaged_content.into())).unwrap();
        simulation.assert_only_problem(file, "checksum");
        bucket.put_object(&file.name, content).unwrap();
    }
}

#[test]
fn verify_finds_an_image_that_differs_from_its_entry() {
    let (simulation, mut manifest) = run_without_faults();
    let mut images = manifest.images.values_mut().flatten();
    let image = images.find(|image| matches!(image.kind, ImageKind::Parquet { .. }));
    let image = image.unwrap();
    image.block_count += 1;
    let file = image.file.clone();
    let mut owner = ShardOwner::acquire(&simulation.bucket, SHARD, "test").unwrap();
    owner.publish(&manifest).unwrap();
    simulation.assert_only_problem(&file, "pages, but the manifest has");
}
