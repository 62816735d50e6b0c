//! Elections, leases and the loss of a majority.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{Registration, WriterId};
use lakeshared_log_client::protocol::{Delivery, Purpose, open_session};
use lakeshared_log_client::{
    Leadership, LogRecord, ProposerState, Subscription, list_members, read_boot_clock,
};
use lakeshared_types::Term;
use nix::sys::signal::Signal;

use crate::support::{Cluster, ORIGIN_LSN, TIMEOUT, Writer, assert_log_content, wait_until};
use crate::wait_for_catch_up;

/// Returns the leadership, and the time at which it was won.
fn start_standby(config: &ClusterConfig) -> JoinHandle<(Leadership, Duration)> {
    let config = config.clone();
    std::thread::spawn(move || (Leadership::campaign(&config).unwrap(), read_boot_clock()))
}

fn read_registered_term(config: &ClusterConfig) -> Term {
    let record = LogRecord::read(&Bucket::connect(&config.object_store).unwrap());
    record.unwrap().registry.ballot.term
}

fn register_failed_term(config: &ClusterConfig) -> Term {
    let registration = Registration {
        writer: WriterId(1),
        committed_generation: None,
    };
    let bucket = Bucket::connect(&config.object_store).unwrap();
    let record = LogRecord::update(&bucket, |record| {
        record.registry.register_term(registration)
    });
    record.unwrap().registry.ballot.term
}

#[test]
fn standby_wins_only_after_the_lease_and_fences_the_old_writer() {
    // The default lease, so that a loaded machine does not interrupt it.
    let cluster = Cluster::start_with(|_| {});
    let mut first = Writer::elect(&cluster.config, 1);
    let committed_lsn = first.commit(100_000);
    let standby = start_standby(&cluster.config);
    let start_time = Instant::now();
    first.run_until("a lease period passes", |_| {
        start_time.elapsed() > cluster.config.log.lease * 3 / 2
    });

    let (leadership, election_time) = standby.join().unwrap();
    assert!(first.proposer.get_lease_expiry() < election_time);
    assert_eq!(leadership.get_handover().get_log_end(), committed_lsn);
    let mut second = Writer::resume(&cluster.config, leadership, 2);
    first.append(10_000);
    first.run_until("the old writer is deposed", |proposer| {
        proposer.get_state() == ProposerState::Deposed
    });
    assert_eq!(first.proposer.get_flushed_lsn(), committed_lsn);

    let end_lsn = second.commit(100_000);
    second.assert_content(&cluster.config, ORIGIN_LSN..committed_lsn, 1);
    second.assert_content(&cluster.config, committed_lsn..end_lsn, 2);
}

#[test]
fn election_announces_the_log_end_before_any_append() {
    let cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.append(10_000);
    wait_until("the entries commit without an announcement", || {
        writer.proposer.poll(None, Duration::MAX).unwrap();
        writer.proposer.get_flushed_lsn() == end_lsn
    });
    drop(writer);
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
    assert!(!assert_log_content(&mut subscription, ORIGIN_LSN + 1, 1));

    let leadership = Leadership::campaign(&cluster.config).unwrap();
    assert_eq!(leadership.get_handover().get_log_end(), end_lsn);
    wait_until("the subscription reaches the log end", || {
        assert_log_content(&mut subscription, end_lsn, 1)
    });
}

#[test]
fn commits_stop_without_a_majority_and_resume_when_one_node_returns() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let committed_lsn = writer.commit(100_000);
    cluster.kill_node(0);
    cluster.kill_node(1);
    let end_lsn = writer.append(10_000);
    writer.run_until("the lease expires", |proposer| {
        proposer.get_state() == ProposerState::NoMajority
    });
    assert_eq!(writer.proposer.get_flushed_lsn(), committed_lsn);

    cluster.start_node(1);
    writer.run_until("commits resume", |proposer| {
        proposer.get_flushed_lsn() == end_lsn && proposer.get_state() == ProposerState::Leading
    });
    writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, 1);
}

#[test]
fn uncommitted_entries_of_an_old_writer_are_replaced() {
    let mut cluster = Cluster::start();
    let mut first = Writer::elect(&cluster.config, 1);
    let committed_lsn = first.commit(100_000);
    cluster.kill_node(0);
    cluster.kill_node(1);
    let uncommitted_lsn = first.append(600_000);
    first.run_until("one node has the entries", |_| {
        cluster.fetch_status(2).unwrap().flush_lsn == uncommitted_lsn
    });
    drop(first);
    cluster.kill_node(2);
    cluster.start_node(0);
    cluster.start_node(1);

    // Two restarted nodes cannot prove that they have every commit.
    let term = read_registered_term(&cluster.config);
    let standby = start_standby(&cluster.config);
    std::thread::sleep(cluster.config.log.lease * 3);
    assert_eq!(read_registered_term(&cluster.config), term);

    // A forced election verifies them, and then the standby can win.
    let mut forcing_config = cluster.config.clone();
    forcing_config.log.trust_unverified_nodes = true;
    drop(Leadership::campaign(&forcing_config).unwrap());
    let mut second = Writer::resume(&cluster.config, standby.join().unwrap().0, 2);
    assert_eq!(second.proposer.get_end_lsn(), committed_lsn);
    let end_lsn = second.commit(800_000);
    cluster.start_node(2);
    wait_for_catch_up(&cluster, &mut second, 2, end_lsn);
    cluster.kill_node(0);
    cluster.kill_node(1);
    second.assert_content(&cluster.config, ORIGIN_LSN..committed_lsn, 1);
    second.assert_content(&cluster.config, committed_lsn..end_lsn, 2);
}

#[test]
fn released_lease_does_not_delay_the_next_writer() {
    let cluster = Cluster::start_with(|config| config.log.lease = TIMEOUT * 2);
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.commit(10_000);
    for node in 0..3 {
        wait_for_catch_up(&cluster, &mut writer, node, end_lsn);
    }
    let standby = start_standby(&cluster.config);
    drop(writer.proposer);
    // A node that is slow to answer must still receive the release.
    (0..3).for_each(|node| cluster.signal_node(node, Signal::SIGSTOP));
    let release = std::thread::spawn(move || writer.leadership.release());
    std::thread::sleep(Duration::from_secs(1));
    (0..3).for_each(|node| cluster.signal_node(node, Signal::SIGCONT));
    release.join().unwrap();
    wait_until("the standby wins", || standby.is_finished());
}

#[test]
fn cancelled_campaign_releases_its_lease() {
    let cluster = Cluster::start_with(|config| config.log.lease = TIMEOUT * 2);
    let bucket = cluster.open_bucket();
    let read_registry = || LogRecord::read(&bucket).unwrap().registry;
    let has_recorded_takeover = || Ok(read_registry().takeover_term > Term(0));
    let result = Leadership::campaign_until_cancelled(&cluster.config, has_recorded_takeover);
    assert!(result.unwrap().is_none());
    assert_eq!(read_registry().lease_duration, Duration::ZERO);
    let standby = start_standby(&cluster.config);
    wait_until("the standby wins", || standby.is_finished());
}

#[test]
fn release_ends_renewals_without_waiting_for_an_unresponsive_node() {
    let cluster = Cluster::start_with(|config| config.log.lease = TIMEOUT * 2);
    let leadership = Leadership::campaign(&cluster.config).unwrap();
    leadership.renew_lease_until(Duration::MAX);
    let standby = start_standby(&cluster.config);
    cluster.signal_node(2, Signal::SIGSTOP);
    let release = std::thread::spawn(move || leadership.release());
    wait_until("the standby wins", || standby.is_finished());
    assert!(!release.is_finished());
}

#[test]
fn writer_learns_the_free_space_of_a_majority() {
    let cluster = Cluster::start_with(|config| config.log.max_bytes = Some(1_000_000));
    let mut writer = Writer::elect(&cluster.config, 1);
    let used_bytes = writer.commit(100_000).bytes_since(ORIGIN_LSN);
    writer.run_until("the nodes report", |proposer| {
        proposer.get_free_bytes() == 1_000_000 - used_bytes
    });
}

#[test]
fn writer_overtakes_the_term_of_a_failed_candidate() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let lsn = writer.commit(100_000);
    for node in 0..3 {
        wait_for_catch_up(&cluster, &mut writer, node, lsn);
    }
    let failed_term = register_failed_term(&cluster.config);
    wait_until("the writer has a higher term", || {
        writer.commit(10_000);
        cluster.fetch_status(2).unwrap().term > failed_term
    });
    writer.commit(10_000);

    // No election is possible now, so the restarted node must accept the current term.
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_node(1);
    let end_lsn = writer.commit(100_000);
    writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, 1);
}

#[test]
fn writer_commits_with_a_node_that_restarted_into_the_term_of_a_failed_candidate() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    cluster.kill_node(2);
    writer.commit(100_000);
    cluster.kill_node(1);
    register_failed_term(&cluster.config);
    cluster.start_node(1);
    let end_lsn = writer.commit(100_000);
    writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, 1);
}

#[test]
fn node_that_hears_only_a_writer_without_a_lease_sends_its_subscribers_away() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let start_lsn = writer.commit(10_000);
    wait_for_catch_up(&cluster, &mut writer, 0, start_lsn);
    cluster.kill_node(1);
    cluster.kill_node(2);
    let node = &list_members(&cluster.config).unwrap()[0];
    let purpose = Purpose::Subscribe {
        start_lsn,
        min_interval: Duration::ZERO,
        filter: None,
    };
    let mut connection = open_session(&cluster.config, node, purpose, TIMEOUT).unwrap();
    writer.run_until("the node reports that it lags", |_| {
        let delivery = connection.receiver.poll_message(Duration::from_millis(1));
        matches!(delivery.unwrap(), Some(Delivery::Lagging))
    });
}

#[test]
fn free_space_of_a_stopped_node_does_not_count() {
    let mut cluster = Cluster::start();
    cluster.kill_node(0);
    cluster.config.log.max_bytes = Some(1_000_000);
    cluster.start_node(0);
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.commit(10_000);
    wait_for_catch_up(&cluster, &mut writer, 2, end_lsn);
    cluster.kill_node(2);
    writer.run_until("the writer needs the small disk", |proposer| {
        proposer.get_free_bytes() < 1_000_000
    });
}

#[test]
fn abandoned_term_passes_to_a_standby_and_disconnects_the_streamer() {
    let cluster = Cluster::start();
    let first = Leadership::campaign(&cluster.config).unwrap();
    first.renew_lease_until(Duration::MAX);
    first.abandon_term();
    let mut second = Writer::elect(&cluster.config, 2);
    assert!(first.is_deposed());

    let disconnection = second.start_renewals();
    let end_lsn = second.commit(10_000);
    wait_until("the streamer reports", || {
        second.leadership.get_streamer_report().is_some()
    });
    assert!(disconnection.try_recv().is_err());
    second.leadership.abandon_term();
    disconnection.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(
        Writer::elect(&cluster.config, 3).proposer.get_end_lsn(),
        end_lsn
    );
}

#[test]
fn standby_waits_for_a_lease_that_is_longer_than_that_of_the_log_nodes() {
    for restarted_nodes in [0..0, 0..3] {
        let mut cluster = Cluster::start();
        let mut writer_config = cluster.config.clone();
        writer_config.log.lease = Duration::from_secs(5);
        let mut writer = Writer::elect(&writer_config, 1);
        writer.commit(10_000);
        let lease_expiry = writer.proposer.get_lease_expiry();
        drop(writer);
        for node in restarted_nodes {
            cluster.kill_node(node);
            cluster.start_node(node);
        }
        let (_, election_time) = start_standby(&cluster.config).join().unwrap();
        assert!(lease_expiry < election_time);
    }
}
