//! History below the manifest's floor.

use std::time::{Duration, SystemTime};

use lakeshared_lake::{ArchiveReader, FileRef, PinHolder, Retention, ShardOwner, Snapshot};
use lakeshared_types::Lsn;

use crate::fixture::*;

const RETENTION: Retention = Retention {
    window: Duration::from_hours(1),
    history: Duration::from_hours(100),
};

fn get_time(hour: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_hours(hour)
}

/// Publishes LSN `1000 + hour` with one new file, which it returns, and collects garbage.
fn run_hour(owner: &mut ShardOwner, hour: u64) -> FileRef {
    let (file, now) = (publish_new_file(owner, 1000 + hour), get_time(hour));
    owner.publish_horizon(RETENTION, now, Lsn::MAX).unwrap();
    owner.archive_manifest(now, 0).unwrap();
    let collector = owner.create_collector();
    let mut collection = collector.delete_expired_files(RETENTION, now).unwrap();
    collector.sweep_orphans(|| Ok(())).unwrap();
    collector.record_sweep(RETENTION, &mut collection);
    owner.finish_collection(&collection).unwrap();
    file
}

fn run_hours(owner: &mut ShardOwner, hours: std::ops::Range<u64>) -> Vec<FileRef> {
    hours.map(|hour| run_hour(owner, hour)).collect()
}

#[test]
fn new_owner_sweeps_an_orphan_and_no_archived_file() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let files = run_hours(&mut owner, 0..70);
    let orphan = upload_chunk(&owner.create_uploader(), vec![1]);
    let mut owner = fixture.acquire_shard("second");
    run_hour(&mut owner, 70);
    assert!(!fixture.contains_object(&orphan));
    let archives = ArchiveReader::new(fixture.bucket.clone());
    for (lsn, file) in (1000..).zip(&files[1..]) {
        let manifest = archives.read_earlier_manifest(owner.get_manifest(), Lsn(lsn));
        assert_eq!(Vec::from_iter(manifest.unwrap().list_files()), [file]);
        assert!(fixture.contains_object(file));
    }
}

#[test]
fn archive_pin_delays_expiry_but_not_the_history_floor() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let files = run_hours(&mut owner, 0..20);
    let lifetime = 10 * RETENTION.history;
    let mut holder = PinHolder::new(fixture.bucket.clone(), "reader", vec![SHARD], lifetime);
    holder
        .renew_with_archives(Lsn::MAX, Lsn(1005), get_time(20))
        .unwrap();
    run_hours(&mut owner, 20..130);
    assert_eq!(owner.get_manifest().gc.history_floor, Lsn(1128));
    let count_stored_files = || {
        files
            .iter()
            .filter(|file| fixture.contains_object(file))
            .count()
    };
    assert_eq!(count_stored_files(), 14);
    assert!(
        holder
            .renew_with_archives(Lsn::MAX, Lsn(1004), get_time(130))
            .is_err()
    );
    holder.release_pin().unwrap();
    run_hours(&mut owner, 130..135);
    assert_eq!(count_stored_files(), 0);
}

#[test]
fn snapshot_keeps_only_its_files_until_it_expires() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let file = run_hour(&mut owner, 0);
    let snapshot = Snapshot::new(Lsn(1000), get_time(0), Some(get_time(110)), 0);
    let manifests = [(**owner.get_manifest()).clone()];
    snapshot
        .create(&fixture.bucket, "kept", &manifests, || Ok(()))
        .unwrap();
    let later_files = run_hours(&mut owner, 1..110);
    assert!(fixture.contains_object(&file) && !fixture.contains_object(&later_files[0]));
    run_hour(&mut owner, 110);
    assert!(!fixture.contains_object(&file));
}
