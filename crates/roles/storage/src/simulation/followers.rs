//! How a follower judges the other one's progress.

use std::time::Instant;

use lakeshared_log_client::ShardBatch;

use super::*;
use crate::context::Context;
use crate::shard::Shard;
use crate::shard_group::ShardGroup;

/// Calls `check` with a shard that its node does not own, and a function that ingests new WAL.
fn run_follower(check: impl FnOnce(&Shard, &mut dyn FnMut())) {
    let simulation = Simulation::create(Scenario::default());
    let (directory, bucket) = (tempfile::tempdir().unwrap(), simulation.bucket.clone());
    let mut config = simulation.config.clone();
    config.storage.flush_interval = Duration::from_hours(1);
    let manifest = read_manifest(&bucket, ShardId(0)).unwrap();
    let context = Arc::new(Context::new(&config, "follower", bucket, directory.path()).unwrap());
    let shard = Arc::new(Shard::load(&context, &manifest).unwrap());
    let mut group = ShardGroup::new(vec![shard.clone()], Default::default());
    check(&shard, &mut || {
        let (mut workload, start_lsn) = (simulation.workload.lock(), group.get_lsn());
        (0..20).for_each(|_| workload.append_random_operation());
        let wal = workload.get_wal(start_lsn, workload.get_end_lsn()).to_vec();
        let batch = ShardBatch::new(start_lsn, wal.into(), Vec::new());
        group.apply_batch(batch, drop);
    });
}

#[test]
fn reads_are_deferred_only_to_a_peer_that_is_ahead() {
    run_follower(|shard, ingest_wal| {
        let old_lsn = shard.get_applied_lsn();
        let list_deferrals = || [old_lsn, Lsn::MAX].map(|lsn| shard.should_defer_to_peer(lsn));
        assert_eq!(list_deferrals(), [false, false]);
        shard.set_peer_lsn(Some(old_lsn + 1));
        assert_eq!(list_deferrals(), [true, true]);
        ingest_wal();
        shard.set_peer_lsn(Some(old_lsn + 1));
        assert_eq!(list_deferrals(), [false, false]);
        shard.set_peer_lsn(Some(shard.get_applied_lsn() + 1));
        assert_eq!(list_deferrals(), [false, true]);
        shard.set_peer_lsn(None);
        assert_eq!(list_deferrals(), [false, false]);
    });
}

#[test]
fn owner_has_a_flush_interval_to_cover_the_layer_of_a_follower() {
    run_follower(|shard, ingest_wal| {
        ingest_wal();
        shard.freeze_open_layer();
        assert!(!shard.is_publication_stalled(Instant::now() + Duration::from_mins(30)));
        assert!(shard.is_publication_stalled(Instant::now() + Duration::from_mins(61)));
    });
}
