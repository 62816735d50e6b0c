//! Retention and pins.

use std::time::{Duration, SystemTime};

use lakeshared_lake::{HistoryPin, LakeError, PinHolder, Retention, ShardOwner, release_holds};
use lakeshared_types::{Lsn, ShardMap};

use crate::fixture::*;

const RETENTION: Retention = Retention {
    window: Duration::from_secs(10),
    history: Duration::from_secs(10),
};
const PIN_LIFETIME: Duration = Duration::from_secs(100);

fn get_time(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

/// Returns the number of deleted files, the horizon and the history floor.
fn collect_garbage(owner: &mut ShardOwner, seconds: u64) -> (usize, u64, u64) {
    collect_garbage_below(owner, seconds, Lsn::MAX)
}

fn collect_garbage_below(
    owner: &mut ShardOwner,
    seconds: u64,
    max_horizon: Lsn,
) -> (usize, u64, u64) {
    let now = get_time(seconds);
    owner.publish_horizon(RETENTION, now, max_horizon).unwrap();
    let collection = owner
        .create_collector()
        .delete_expired_files(RETENTION, now)
        .unwrap();
    owner.finish_collection(&collection).unwrap();
    let deleted_count = collection.deleted_names.len();
    let gc = &owner.get_manifest().gc;
    (deleted_count, gc.horizon.0, gc.history_floor.0)
}

fn create_pin_holder(fixture: &Fixture) -> PinHolder {
    PinHolder::new(fixture.bucket.clone(), "scan-1", vec![SHARD], PIN_LIFETIME)
}

#[test]
fn dropped_file_is_deleted_after_retention() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let files = [200, 300].map(|lsn| publish_new_file(&mut owner, lsn));
    assert_eq!(collect_garbage(&mut owner, 0), (0, 100, 100));
    assert_eq!(collect_garbage(&mut owner, 9), (0, 100, 100));
    let mut owner = fixture.acquire_shard("second");
    assert_eq!(collect_garbage(&mut owner, 10), (1, 300, 300));
    assert_eq!(
        files.map(|file| fixture.contains_object(&file)),
        [false, true]
    );
    assert_eq!(owner.get_manifest().gc.get_dropped_file_count(), 0);
}

#[test]
fn pin_keeps_history_and_files_until_it_moves_or_ends() {
    let fixture = Fixture::new();
    let (mut owner, mut holder) = (fixture.acquire_shard("first"), create_pin_holder(&fixture));
    let files = [200, 300, 400, 500].map(|lsn| publish_new_file(&mut owner, lsn));
    holder.renew_pin(Lsn(299), get_time(0)).unwrap();
    collect_garbage(&mut owner, 0);
    assert_eq!(collect_garbage(&mut owner, 10), (1, 500, 299));
    assert!(fixture.contains_object(&files[1]));

    // A pin that is held can be renewed below the horizon, but cannot move back.
    holder.renew_pin(Lsn(350), get_time(60)).unwrap();
    let error = holder.renew_pin(Lsn(300), get_time(60)).unwrap_err();
    assert!(matches!(
        error,
        LakeError::OutsideRetention {
            oldest_lsn: Lsn(500),
            ..
        }
    ));
    holder.renew_pin(Lsn(350), get_time(120)).unwrap();
    assert_eq!(collect_garbage(&mut owner, 200), (1, 500, 350));

    holder.release_pin().unwrap();
    assert_eq!(collect_garbage(&mut owner, 201), (1, 500, 500));
}

#[test]
fn pin_at_the_covered_lsn_keeps_no_replaced_file() {
    let fixture = Fixture::new();
    let (mut owner, mut holder) = (fixture.acquire_shard("first"), create_pin_holder(&fixture));
    let files = [200, 200].map(|lsn| publish_new_file(&mut owner, lsn));
    holder.renew_pin(Lsn(200), get_time(0)).unwrap();
    collect_garbage(&mut owner, 0);
    assert_eq!(collect_garbage(&mut owner, 10), (1, 200, 200));
    assert!(fixture.contains_object(&files[1]));
}

#[test]
fn holders_with_one_name_keep_both_pins() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let (mut first, mut second) = (create_pin_holder(&fixture), create_pin_holder(&fixture));
    publish_new_file(&mut owner, 500);
    for seconds in (0..100).step_by(10) {
        first.renew_pin(Lsn(200), get_time(seconds)).unwrap();
        second.renew_pin(Lsn(400), get_time(seconds + 1)).unwrap();
        assert!(collect_garbage(&mut owner, seconds).2 <= 200);
    }
    first.release_pin().unwrap();
    assert_eq!(collect_garbage(&mut owner, 100).2, 400);
}

#[test]
fn horizon_waits_for_the_slowest_shard() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    publish_new_file(&mut owner, 300);
    for (seconds, max_horizon, expected_lsn) in [(0, 150, 100), (10, 150, 150), (11, 400, 300)] {
        collect_garbage_below(&mut owner, seconds, Lsn(max_horizon));
        assert_eq!(owner.get_manifest().gc.history_floor, Lsn(expected_lsn));
    }
}

#[test]
fn hold_keeps_its_files_and_no_history() {
    let fixture = Fixture::new();
    let shard_map = ShardMap {
        shard_count: 1,
        blocks_per_stripe: 16,
    };
    let mut owner = fixture.acquire_shard("first");
    let pin = HistoryPin::acquire(
        &fixture.bucket,
        shard_map.get_initial_layout(),
        "test",
        PIN_LIFETIME,
    )
    .unwrap();
    let files = [200, 300, 400].map(|lsn| publish_new_file(&mut owner, lsn));
    collect_garbage(&mut owner, 0);
    assert_eq!(collect_garbage(&mut owner, 10), (0, 400, 100));
    let file_names = [(SHARD, [files[0].name.clone()].into())].into();
    pin.create_holds("snapshot", file_names).unwrap();
    drop(pin);
    assert_eq!(collect_garbage(&mut owner, 11), (1, 400, 400));
    assert!(fixture.contains_object(&files[0]));
    release_holds(&fixture.bucket, shard_map.get_initial_layout(), "snapshot").unwrap();
    // A delayed attempt of the first creation arrives.
    let pin = HistoryPin::acquire(
        &fixture.bucket,
        shard_map.get_initial_layout(),
        "test",
        PIN_LIFETIME,
    )
    .unwrap();
    let file_names = [(SHARD, [files[0].name.clone()].into())].into();
    assert!(pin.create_holds("snapshot", file_names).is_err());
    drop(pin);
    assert_eq!(collect_garbage(&mut owner, 12), (1, 400, 400));
    assert!(!fixture.contains_object(&files[0]));

    publish_new_file(&mut owner, 500);
    collect_garbage(&mut owner, 13);
    collect_garbage(&mut owner, get_time(0).elapsed().unwrap().as_secs() + 7200);
    assert_eq!(fixture.bucket.list_objects("holds").unwrap(), []);
}

#[test]
fn overlapping_history_pins_do_not_stop_collection() {
    let fixture = Fixture::new();
    let shard_map = ShardMap {
        shard_count: 1,
        blocks_per_stripe: 16,
    };
    let mut owner = fixture.acquire_shard("first");
    let first_pin = HistoryPin::acquire(
        &fixture.bucket,
        shard_map.get_initial_layout(),
        "test",
        PIN_LIFETIME,
    )
    .unwrap();
    let files = [200, 300, 400].map(|lsn| publish_new_file(&mut owner, lsn));
    collect_garbage(&mut owner, 0);
    assert_eq!(collect_garbage(&mut owner, 10), (0, 400, 100));
    let _second_pin = HistoryPin::acquire(
        &fixture.bucket,
        shard_map.get_initial_layout(),
        "test",
        PIN_LIFETIME,
    )
    .unwrap();
    drop(first_pin);
    publish_new_file(&mut owner, 500);
    collect_garbage(&mut owner, 11);
    assert_eq!(collect_garbage(&mut owner, 30), (0, 500, 399));
    let are_stored = files.map(|file| fixture.contains_object(&file));
    assert_eq!(are_stored, [false, false, true]);
}

#[test]
fn expired_pin_protects_nothing_and_is_not_revived() {
    let fixture = Fixture::new();
    let (mut owner, mut holder) = (fixture.acquire_shard("first"), create_pin_holder(&fixture));
    holder.renew_pin(Lsn(100), get_time(0)).unwrap();
    publish_new_file(&mut owner, 200);
    collect_garbage(&mut owner, 0);
    assert_eq!(collect_garbage(&mut owner, 99), (0, 200, 100));
    assert_eq!(collect_garbage(&mut owner, 100), (0, 200, 200));
    assert!(holder.renew_pin(Lsn(100), get_time(101)).is_err());
    assert_eq!(collect_garbage(&mut owner, 102), (0, 200, 200));
    create_pin_holder(&fixture)
        .renew_pin(Lsn(200), get_time(103))
        .unwrap();
}
