//! Named snapshots, and backups.

use std::time::{Duration, SystemTime};

use lakeshared_lake::{
    LakeError, Manifest, Retention, Snapshot, copy_backup, delete_old_backups, read_snapshots,
    seal_snapshots,
};
use lakeshared_types::{Lsn, ShardMap};

use crate::fixture::*;

const SHARD_MAP: ShardMap = ShardMap {
    shard_count: 1,
    blocks_per_stripe: 16,
};

fn build_snapshot(lsn: u64) -> Snapshot {
    Snapshot::new(Lsn(lsn), SystemTime::UNIX_EPOCH, None, 0)
}

#[test]
fn snapshot_of_a_shard_without_files_is_kept() {
    let (fixture, snapshot) = (Fixture::new(), build_snapshot(100));
    let manifests = [Manifest::new(SHARD, Lsn(100))];
    (snapshot.create(&fixture.bucket, "empty", &manifests, || Ok(()))).unwrap();
    let mut owner = fixture.acquire_shard("first");
    let files = [200, 300].map(|lsn| publish_new_file(&mut owner, lsn));
    let window = Duration::from_secs(10);
    let retention = Retention {
        window,
        history: window,
    };
    for hour_count in [0, 2] {
        let now = SystemTime::now() + Duration::from_hours(hour_count);
        owner.publish_horizon(retention, now, Lsn::MAX).unwrap();
        (owner
            .create_collector()
            .delete_expired_files(retention, now))
        .unwrap();
    }
    assert!(!fixture.contains_object(&files[0]));
    assert!(
        snapshot
            .read_manifest(&fixture.bucket, SHARD)
            .unwrap()
            .is_some()
    );
}

#[test]
fn branch_and_deletion_of_its_parent_exclude_each_other() {
    let (bucket, snapshot) = (Fixture::new().bucket, build_snapshot(100));
    let create_branch =
        |snapshot: &Snapshot| snapshot.create(&bucket, "branches/a", &[], || Ok(()));
    create_branch(&snapshot).unwrap();
    assert!(!seal_snapshots(&bucket).unwrap());
    let completed = &read_snapshots(&bucket).unwrap()["branches/a"];
    completed.delete(&bucket, SHARD_MAP, "branches/a").unwrap();
    assert!(seal_snapshots(&bucket).unwrap());
    let result = create_branch(&build_snapshot(100));
    assert!(matches!(result, Err(LakeError::SealedSnapshots)));
}

#[test]
fn failing_backups_neither_accumulate_nor_repeat_their_uploads() {
    let fixture = Fixture::new();
    let (source, destination) = (&fixture.bucket, fixture.bucket.with_prefix("backup"));
    let files = [1, 2].map(|byte| upload_chunk(&fixture.uploader, vec![byte]));
    let run_backup = |lsn| {
        let mut manifest = Manifest::new(SHARD, Lsn(lsn));
        (manifest.state_chunks).extend(files.iter().map(|file| (file.name.clone(), file.clone())));
        let (snapshot, verified_files) = (build_snapshot(lsn), &mut Default::default());
        let result = copy_backup(
            source,
            &destination,
            SHARD_MAP,
            &snapshot,
            vec![manifest],
            verified_files,
        );
        delete_old_backups(&destination, SHARD_MAP, Duration::ZERO, SystemTime::now()).unwrap();
        result
    };
    // Uploads begin in the order of the names.
    let lost_file = files.iter().max_by_key(|file| &file.name).unwrap();
    let content = lost_file.download_content(source).unwrap();
    source.delete_object(&lost_file.name).unwrap();
    assert!((100..130).all(|lsn| run_backup(lsn).is_err()));
    assert_eq!(read_snapshots(&destination).unwrap().len(), 16);
    source.put_object(&lost_file.name, content).unwrap();
    assert_eq!(run_backup(130).unwrap().copied_file_count, 1);
}

#[test]
fn backup_inherits_the_source_names_that_format_3_stored() {
    let fixture = Fixture::new();
    let (source, destination) = (&fixture.bucket, fixture.bucket.with_prefix("backup"));
    let mut manifest = Manifest::new(SHARD, Lsn(100));
    let file = upload_chunk(&fixture.uploader, vec![1]);
    manifest.state_chunks.insert("old".into(), file.clone());
    let copy_file = || Ok(destination.put_object(&file.name, file.download_content(source)?)?);
    (build_snapshot(100).create(&destination, "backup-0", &[manifest.clone()], copy_file)).unwrap();
    (manifest.state_chunks).insert("new".into(), upload_chunk(&fixture.uploader, vec![2]));
    let snapshot = build_snapshot(200);
    let (manifests, verified_files) = (vec![manifest], &mut Default::default());
    let report = copy_backup(
        source,
        &destination,
        SHARD_MAP,
        &snapshot,
        manifests,
        verified_files,
    );
    assert_eq!(report.unwrap().copied_file_count, 1);
    let manifest = snapshot
        .read_manifest(&destination, SHARD)
        .unwrap()
        .unwrap();
    assert_eq!(manifest.state_chunks["old"], file);
    manifest.state_chunks["new"]
        .download_content(&destination)
        .unwrap();
}
