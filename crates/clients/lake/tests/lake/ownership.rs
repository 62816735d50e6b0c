//! Fencing, publication and orphans.

use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    CoverageWatcher, LakeError, Manifest, ManifestWatcher, Retention, ShardOwner, create_manifest,
    get_shard_directory, retire_shards, sweep_retired_shards,
};
use lakeshared_types::{Generation, Lsn, ShardId, ShardLayout, ShardMap};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

#[test]
fn former_owner_is_fenced() {
    let fixture = Fixture::new();
    let mut former_owner = fixture.acquire_shard("first");
    publish_new_file(&mut former_owner, 200);
    // A restarted node has the same name.
    let owner = fixture.acquire_shard("first");
    assert_eq!(owner.get_manifest().covered_lsn, Lsn(200));
    for _ in 0..2 {
        let error = former_owner
            .publish(&Manifest::new(SHARD, Lsn(300)))
            .unwrap_err();
        assert!(matches!(
            error,
            LakeError::Fenced {
                generation: Generation(2),
                ..
            }
        ));
    }
    assert!(create_manifest(&fixture.bucket, &Manifest::new(SHARD, Lsn(300))).is_err());
}

#[test]
fn takeover_fails_while_the_owner_publishes() {
    let fixture = Fixture::new();
    let mut owner = fixture.acquire_shard("first");
    let mut watcher = ManifestWatcher::open(&fixture.bucket, SHARD).unwrap();
    assert!(!watcher.poll_manifest().unwrap());
    publish_new_file(&mut owner, 200);
    assert!(ShardOwner::take_over(&watcher, "second").unwrap().is_none());
    assert!(watcher.poll_manifest().unwrap());
    assert_eq!(watcher.get_manifest(), owner.get_manifest());
    assert!(ShardOwner::take_over(&watcher, "second").unwrap().is_some());
}

#[test]
fn covered_lsn_never_moves_back() {
    let mut owner = Fixture::new().acquire_shard("first");
    let error = owner.publish(&Manifest::new(SHARD, Lsn(99))).unwrap_err();
    assert!(matches!(error, LakeError::CoveredLsnRegression { .. }));
}

#[test]
fn minimum_covered_lsn_needs_each_shard() {
    let Fixture { bucket, .. } = Fixture::new();
    let mut watcher = CoverageWatcher::new(bucket.clone(), [SHARD, ShardId(1)]);
    let error = watcher.poll_min_covered_lsn().unwrap_err();
    assert!(matches!(error, LakeError::MissingManifest(ShardId(1))));
    assert_eq!(watcher.get_known_lsn(), Lsn::INVALID);
    create_manifest(&bucket, &Manifest::new(ShardId(1), Lsn(50))).unwrap();
    assert_eq!(watcher.poll_min_covered_lsn().unwrap(), Lsn(50));
}

#[test]
fn coverage_follows_the_minimum_without_reading_shards_that_are_ahead() {
    let bucket = Bucket::create_in_memory().unwrap();
    let shards: Vec<ShardId> = (0..20).map(ShardId).collect();
    let create_owner = |&shard| {
        create_manifest(&bucket, &Manifest::new(shard, Lsn(1))).unwrap();
        ShardOwner::acquire(&bucket, shard, "owner").unwrap()
    };
    let mut owners: Vec<ShardOwner> = shards.iter().map(create_owner).collect();
    let mut watcher = CoverageWatcher::new(bucket.clone(), shards.clone());
    let mut random = StdRng::seed_from_u64(1);
    for lsn in 2..600 {
        let index = random.random_range(0..shards.len());
        owners[index]
            .publish(&Manifest::new(shards[index], Lsn(lsn)))
            .unwrap();
        if random.random_ratio(1, 5) {
            let lsns = owners.iter().map(|owner| owner.get_manifest().covered_lsn);
            assert_eq!(watcher.poll_min_covered_lsn().ok(), lsns.min());
        }
    }
    let expected_lsn = watcher.poll_min_covered_lsn().unwrap();
    for manifest in owners.iter().map(ShardOwner::get_manifest) {
        if manifest.covered_lsn > expected_lsn {
            let name = format!("{}/manifest", get_shard_directory(manifest.shard));
            bucket.delete_object(&name).unwrap();
        }
    }
    assert_eq!(watcher.poll_min_covered_lsn().unwrap(), expected_lsn);
}

#[test]
fn only_unpublished_files_of_fenced_generations_are_swept() {
    let fixture = Fixture::new();
    let mut former_owner = fixture.acquire_shard("first");
    let dropped_file = publish_new_file(&mut former_owner, 200);
    let live_file = publish_new_file(&mut former_owner, 300);
    let owner = fixture.acquire_shard("second");
    let orphan = upload_chunk(&former_owner.create_uploader(), vec![1]);
    let new_file = upload_chunk(&owner.create_uploader(), vec![1]);
    assert_eq!(
        former_owner
            .create_collector()
            .sweep_orphans(|| Ok(()))
            .unwrap(),
        0
    );
    assert_eq!(
        owner.create_collector().sweep_orphans(|| Ok(())).unwrap(),
        1
    );
    let files = [dropped_file, live_file, orphan, new_file];
    assert_eq!(
        files.map(|file| fixture.contains_object(&file)),
        [true, true, false, true]
    );
}

#[test]
fn sweep_of_retired_shards_spares_another_cluster() {
    let fixture = Fixture::new();
    let file = upload_chunk(&fixture.uploader, vec![1]);
    let layout = ShardLayout {
        shard_map: ShardMap {
            shard_count: 1,
            blocks_per_stripe: 64,
        },
        doubling_count: 1,
    };
    (fixture.acquire_shard("first").split_shard(layout, |_| {})).unwrap();
    let (bucket, now) = (&fixture.bucket, SystemTime::now());
    retire_shards(bucket, SHARD, 1, now).unwrap();
    let retention = Retention {
        window: Duration::ZERO,
        history: Duration::ZERO,
    };
    let result = sweep_retired_shards(bucket, SHARD, retention, now, || {
        Err(LakeError::ReplacedCluster)
    });
    assert!(matches!(result, Err(LakeError::ReplacedCluster)));
    assert!(fixture.contains_object(&file));
    sweep_retired_shards(bucket, SHARD, retention, now, || Ok(())).unwrap();
    assert!(!fixture.contains_object(&file));
}

#[test]
fn owner_spares_a_cluster_that_is_created_again_in_its_prefix() {
    let fixture = Fixture::new();
    let mut old_owner = fixture.acquire_shard("first");
    let bucket = &fixture.bucket;
    (bucket.delete_object(&lakeshared_lake::get_manifest_name(SHARD))).unwrap();
    let (file, mut manifest) = (
        upload_chunk(&fixture.uploader, vec![1]),
        Manifest::new(SHARD, Lsn(100)),
    );
    manifest.state_chunks.insert("clog".into(), file.clone());
    create_manifest(bucket, &manifest).unwrap();
    let owner = fixture.acquire_shard("first");
    let result = old_owner.publish(&Manifest::new(SHARD, Lsn(200)));
    assert!(matches!(result, Err(LakeError::ReplacedCluster)));
    let collector = old_owner.create_collector();
    assert!(
        collector
            .sweep_orphans(|| Err(LakeError::ReplacedCluster))
            .is_err()
    );
    assert!(fixture.contains_object(&file));
    assert_eq!(
        lakeshared_lake::read_manifest(bucket, SHARD).unwrap(),
        *owner.get_manifest()
    );
}
