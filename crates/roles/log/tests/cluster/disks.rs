//! Nodes that return with empty, old or damaged disks.

use std::path::{Path, PathBuf};

use lakeshared_log_client::Leadership;

use crate::support::{Cluster, ORIGIN_LSN, Writer, wait_until};
use crate::wait_for_catch_up;

/// Returns the segment files that hold entries, in LSN order.
fn list_used_segments(directory: &Path) -> Vec<PathBuf> {
    let mut segments = Vec::new();
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let content = std::fs::read(&path).unwrap();
        if let Some(lsn) = content.get(16..24).filter(|_| path.extension().is_some()) {
            segments.push((u64::from_le_bytes(lsn.try_into().unwrap()), path));
        }
    }
    segments.retain(|(lsn, _)| *lsn > 0);
    segments.sort();
    segments.into_iter().map(|(_, path)| path).collect()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut content = std::fs::read(path).unwrap();
    content[offset] ^= 4;
    std::fs::write(path, content).unwrap();
}

/// Checks that `node` alone can serve everything that `writer` has committed.
fn assert_complete_copy(cluster: &mut Cluster, writer: &mut Writer, node: usize) {
    let end_lsn = writer.proposer.get_flushed_lsn();
    wait_for_catch_up(cluster, writer, node, end_lsn);
    for other in (0..3).filter(|&other| other != node) {
        cluster.kill_node(other);
    }
    writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, writer.tag);
}

#[test]
fn new_writer_refills_an_emptied_node() {
    let mut cluster = Cluster::start();
    let end_lsn = Writer::elect(&cluster.config, 1).commit(2_000_000);
    cluster.kill_node(0);
    cluster.empty_disk(0);
    cluster.start_node(0);
    assert!(!cluster.fetch_status(0).unwrap().is_verified);

    let mut writer = Writer::elect(&cluster.config, 1);
    assert_eq!(writer.proposer.get_end_lsn(), end_lsn);
    writer.commit(500_000);
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn commits_survive_a_restart_of_all_nodes_with_one_empty_and_one_old_disk() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.commit(500_000);
    cluster.kill_node(1);
    let end_lsn = writer.commit(1_000_000);
    drop(writer);
    cluster.kill_node(0);
    cluster.kill_node(2);
    cluster.empty_disk(0);
    (0..3).for_each(|node| cluster.start_node(node));

    let mut writer = Writer::elect(&cluster.config, 1);
    assert_eq!(writer.proposer.get_end_lsn(), end_lsn);
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn rolled_back_node_catches_up_under_load() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.commit(500_000);
    cluster.kill_node(0);
    let (directory, backup) = (cluster.get_directory(0), cluster.get_directory(9));
    std::fs::rename(&directory, &backup).unwrap();
    cluster.start_node(0);
    let lsn = writer.commit(3_000_000);
    wait_for_catch_up(&cluster, &mut writer, 0, lsn);
    cluster.kill_node(0);
    cluster.empty_disk(0);
    std::fs::rename(backup, directory).unwrap();
    cluster.start_node(0);

    wait_until("the node is verified", || {
        writer.commit(200_000);
        cluster.fetch_status(0).unwrap().is_verified
    });
    assert!(cluster.fetch_status(0).unwrap().flush_lsn >= lsn);
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn damaged_files_are_repaired_from_peers() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.commit(3_000_000);
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    cluster.kill_node(0);
    let segments = list_used_segments(&cluster.get_directory(0));
    flip_bit(&segments[0], 100_000);
    flip_bit(&segments[2], 17);
    std::fs::remove_file(&segments[4]).unwrap();
    flip_bit(segments.last().unwrap(), 40);
    cluster.start_node(0);
    assert!(cluster.fetch_status(0).unwrap().flush_lsn < end_lsn);

    writer.run_until("three segments are repaired", |_| {
        cluster.read_output(0).matches("repaired a segment").count() == 3
    });
    assert_eq!(cluster.fetch_status(0).unwrap().corrupt_segment_count, 0);
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn log_that_ends_below_a_manifest_elects_no_writer() {
    let mut cluster = Cluster::start();
    let end_lsn = Writer::elect(&cluster.config, 1).commit(100_000);
    cluster.publish_manifest(end_lsn);
    (0..3).for_each(|node| cluster.kill_node(node));
    std::fs::rename(cluster.get_directory(0), cluster.get_directory(8)).unwrap();
    std::fs::rename(cluster.get_directory(1), cluster.get_directory(9)).unwrap();
    cluster.empty_disk(2);
    (0..3).for_each(|node| cluster.start_node(node));
    let config = cluster.config.clone();
    let campaign = std::thread::spawn(move || Leadership::campaign(&config).unwrap());
    std::thread::sleep(cluster.config.log.lease * 3);
    assert!(!campaign.is_finished());

    for node in [0, 1] {
        cluster.kill_node(node);
    }
    for (node, backup) in [(0, 8), (1, 9)] {
        cluster.empty_disk(node);
        std::fs::rename(cluster.get_directory(backup), cluster.get_directory(node)).unwrap();
        cluster.start_node(node);
    }
    assert_eq!(
        campaign.join().unwrap().get_handover().get_log_end(),
        end_lsn
    );
}

#[test]
fn oldest_segment_is_fetched_again_if_its_first_frame_is_damaged() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.commit(3_000_000);
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    cluster.kill_node(0);
    flip_bit(&list_used_segments(&cluster.get_directory(0))[0], 17);
    cluster.start_node(0);
    writer.run_until("the log starts at its origin", |_| {
        cluster.fetch_status(0).unwrap().start_lsn == ORIGIN_LSN
    });
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn oldest_segment_is_repaired_although_the_peers_have_trimmed_its_start() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let covered_lsn = writer.commit(10_000);
    cluster.publish_manifest(covered_lsn);
    // After a restart, a node starts a new segment.
    for node in [1, 2] {
        wait_for_catch_up(&cluster, &mut writer, node, covered_lsn);
        cluster.kill_node(node);
        cluster.start_node(node);
    }
    let end_lsn = writer.commit(1_000_000);
    for node in [1, 2, 0] {
        wait_for_catch_up(&cluster, &mut writer, node, end_lsn);
        cluster.kill_node(node);
        let path = &list_used_segments(&cluster.get_directory(node))[0];
        match node {
            0 => flip_bit(path, 100_000),
            _ => std::fs::remove_file(path).unwrap(),
        }
        cluster.start_node(node);
    }
    writer.run_until("the log starts where its peers start", |_| {
        cluster.fetch_status(0).unwrap().start_lsn == covered_lsn
    });
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    (1..3).for_each(|node| cluster.kill_node(node));
    writer.assert_content(&cluster.config, covered_lsn..end_lsn, 1);
}

#[test]
fn wal_of_a_slot_is_refetched_after_a_catch_up_from_an_incomplete_peer() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    cluster.kill_node(0);
    let end_lsn = writer.commit(2_000_000);
    cluster.publish_manifest_with_slot(end_lsn, Some(ORIGIN_LSN));
    (1..3).for_each(|node| cluster.kill_node(node));
    std::fs::remove_file(&list_used_segments(&cluster.get_directory(1))[0]).unwrap();
    (0..2).for_each(|node| cluster.start_node(node));
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    assert!(cluster.fetch_status(0).unwrap().start_lsn > ORIGIN_LSN);

    cluster.start_node(2);
    writer.run_until("the log starts at its origin", |_| {
        (cluster.fetch_status(0)).is_some_and(|status| status.start_lsn == ORIGIN_LSN)
    });
    assert_complete_copy(&mut cluster, &mut writer, 0);
}

#[test]
fn failed_repair_leaves_no_temporary_file() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    cluster.kill_node(2);
    let end_lsn = writer.commit(1_000_000);
    (0..2).for_each(|node| cluster.kill_node(node));
    for node in 0..2 {
        flip_bit(
            &list_used_segments(&cluster.get_directory(node))[0],
            100_000,
        );
        cluster.start_node(node);
    }
    writer.run_until("a repair fails", |_| {
        cluster.read_output(0).contains("cannot repair a segment")
    });
    cluster.publish_manifest(end_lsn);
    writer.run_until("the segment and the temporary file are removed", |_| {
        (cluster.fetch_status(0)).is_some_and(|status| status.corrupt_segment_count == 0)
            && !cluster.get_directory(0).join("repair.tmp").exists()
    });
}
