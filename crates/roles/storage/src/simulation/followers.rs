//! How a follower judges the other one's progress.

use std::time::Instant;

use lakeshared_log_client::ShardBatch;

use super::store::Delivery;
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

#[test]
fn ingest_is_stalled_only_behind_a_peer_and_without_progress() {
    run_follower(|shard, ingest_wal| {
        let is_stalled_after =
            |seconds| shard.is_ingest_stalled(Instant::now() + Duration::from_secs(seconds));
        shard.set_peer_lsn(Some(shard.get_applied_lsn() + 1));
        assert_eq!([0, 60].map(is_stalled_after), [false, true]);
        ingest_wal();
        shard.set_peer_lsn(Some(shard.get_applied_lsn()));
        assert!(!is_stalled_after(60));
    });
}

#[test]
fn two_processes_with_one_name_do_not_alternate_as_owners() {
    let simulation = Simulation::create(Scenario::default());
    let mut nodes = [(); 2].map(|()| simulation.start_node(0).unwrap());
    for index in 0..40 {
        *simulation.time.lock() += Duration::from_millis(500);
        (nodes[index % 2].run_maintenance(*simulation.time.lock(), true)).unwrap();
    }
    assert_eq!(
        read_manifest(&simulation.bucket, SHARD)
            .unwrap()
            .generation
            .0,
        2
    );
}

/// Starts a node that has one frozen layer, and a request to image it.
fn start_busy_node(simulation: &Simulation, index: usize) -> SimulatedNode {
    let (mut node, mut workload) = (
        simulation.start_node(index).unwrap(),
        simulation.workload.lock(),
    );
    while workload.boundaries.len() < 100 {
        workload.append_random_operation();
    }
    node.ingest_wal(&workload, workload.get_end_lsn());
    node.shard.freeze_open_layer();
    node.shard.flush_targets.lock().imaged_lsn = workload.get_end_lsn();
    node
}

fn advance_time(simulation: &Simulation) -> SystemTime {
    *simulation.time.lock() += Duration::from_secs(1);
    *simulation.time.lock()
}

/// Fails the write that follows `skipped_count` others.
fn schedule_outage(simulation: &Simulation, skipped_count: usize, delivery: Delivery) {
    let mut plan = simulation.store.plan.lock();
    plan.scripted_fault = Some((plan.write_count + skipped_count, Fault::Outage(delivery)));
}

#[test]
fn reachable_owner_that_publishes_no_layer_or_no_image_is_replaced() {
    for can_flush in [false, true] {
        let simulation = Simulation::create(Scenario::default());
        let [mut owner, mut follower] = [0, 1].map(|index| start_busy_node(&simulation, index));
        let is_replaced = (0..SETTLING_ROUND_COUNT).any(|_| {
            let time = advance_time(&simulation);
            if !can_flush {
                // The first write starts a new generation.
                schedule_outage(&simulation, 1, Delivery::Lost);
            }
            assert_eq!(owner.run_maintenance(time, true).is_ok(), can_flush);
            follower.run_maintenance(time, true).unwrap();
            read_manifest(&simulation.bucket, SHARD).unwrap().owner == "storage-1"
        });
        assert!(is_replaced, "can_flush is {can_flush}");
    }
}

#[test]
fn takeover_delay_for_failed_jobs_is_constant_while_takeovers_succeed() {
    let simulation = Simulation::create(Scenario::default());
    let mut follower = simulation.start_node(1).unwrap();
    follower.has_peer_failed_job = true;
    let mut run_follower_round = || {
        (follower.run_maintenance(advance_time(&simulation), true)).unwrap();
        follower.jobs.drain(..).for_each(|job| job());
        read_manifest(&simulation.bucket, SHARD).unwrap().owner == "storage-1"
    };
    let round_counts = [(); 3].map(|()| {
        let mut owner = simulation.start_node(0).unwrap();
        (owner.run_maintenance(advance_time(&simulation), true)).unwrap();
        let round_count = (0..SETTLING_ROUND_COUNT).position(|_| run_follower_round());
        assert!((0..20).all(|_| run_follower_round()));
        round_count.unwrap()
    });
    assert!(round_counts[0] > 0);
    assert_eq!(round_counts, [round_counts[0]; 3]);
}

#[test]
fn files_of_a_failed_job_are_deleted() {
    let simulation = Simulation::create(Scenario::default());
    let mut node = start_busy_node(&simulation, 0);
    for round_index in 0..2 * SETTLING_ROUND_COUNT {
        node.run_maintenance(advance_time(&simulation), true)
            .unwrap();
        if round_index == 0 {
            schedule_outage(&simulation, 0, Delivery::Immediate);
        }
        node.jobs.drain(..).for_each(|job| job());
        node.run_collections();
    }
    simulation.check_manifest().unwrap();
    simulation
        .check_only_images_remain(node.shard.get_applied_lsn())
        .unwrap();
}

#[test]
fn unfinished_collection_delays_no_publication() {
    let simulation = Simulation::create(Scenario::default());
    let (mut node, mut workload) = (
        simulation.start_node(0).unwrap(),
        simulation.workload.lock(),
    );
    for _ in 0..20 {
        (0..20).for_each(|_| workload.append_random_operation());
        node.ingest_wal(&workload, workload.get_end_lsn());
        node.shard.freeze_open_layer();
        node.run_maintenance(advance_time(&simulation), true)
            .unwrap();
        let manifest = read_manifest(&simulation.bucket, SHARD).unwrap();
        assert_eq!(manifest.covered_lsn, workload.get_end_lsn());
    }
    let trace = &simulation.store.plan.lock().trace;
    assert!(!trace.iter().any(|request| request.starts_with("delete")));
}

#[test]
fn failed_spill_does_not_hide_the_lost_file_of_a_later_shard() {
    let simulation = Simulation::create(Scenario::default());
    let start_node = |spill_mib| {
        let mut config = simulation.config.clone();
        config.storage.spill_mib = spill_mib;
        (
            config.storage.unpublished_memory_mib,
            config.storage.flush_size_mib,
        ) = (1, 0);
        let client = simulation.store.connect_client();
        let mut node = SimulatedNode::start(&config, SHARD, 0, client).unwrap();
        while node.shard.view.read().get_memory_bytes() < 700 << 10 {
            let mut workload = simulation.workload.lock();
            (0..20).for_each(|_| workload.append_random_operation());
            node.ingest_wal(&workload, workload.get_end_lsn());
        }
        node.shard.freeze_open_layer();
        node
    };
    let (full_node, damaged_node) = (start_node(0), start_node(100));
    let shard = &damaged_node.shard;
    assert!(spill_oldest_layer(shard).unwrap());
    for entry in std::fs::read_dir(damaged_node.directory.path().join("spill")).unwrap() {
        std::fs::write(entry.unwrap().path(), []).unwrap();
    }
    let layer = shard.view.read().frozen_layers[0].clone();
    assert!((shard.context.spill_directory.read_layer(&layer, |_| ())).is_err());

    while !full_node.shard.context.spill_directory.is_full() {
        let delay = crate::spill::run_spill_round(std::slice::from_ref(&full_node.shard));
        std::thread::sleep(delay);
    }
    crate::spill::run_spill_round(&[full_node.shard.clone(), shard.clone()]);
    assert!(shard.is_closed());
}
