//! Delivery, failover and trimming.

use std::time::Duration;

use lakeshared_config::Role;
use lakeshared_log_client::protocol::{Delivery, Purpose, open_session};
use lakeshared_log_client::{Subscription, SubscriptionError, SubscriptionOptions, WalBatch};
use nix::sys::signal::Signal;

use crate::support::{Cluster, ORIGIN_LSN, TIMEOUT, Writer, assert_log_content, wait_until};
use crate::wait_for_catch_up;

#[test]
fn subscriber_receives_exactly_what_is_announced() {
    let cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.append(1);
    wait_until("the entry commits", || {
        writer.proposer.poll(None, Duration::MAX).unwrap();
        writer.proposer.get_flushed_lsn() == end_lsn
    });
    let (start_lsn, visible_lsn) = (ORIGIN_LSN + 8, ORIGIN_LSN + 24);
    assert!(visible_lsn < end_lsn);
    let mut subscription = Subscription::new(&cluster.config, start_lsn, Default::default());
    let mut receive_announced = |oldest_snapshot_lsn| {
        writer.proposer.announce(visible_lsn, oldest_snapshot_lsn);
        let mut batch: Option<WalBatch> = None;
        wait_until("the announcement arrives", || {
            writer.proposer.poll(None, Duration::ZERO).unwrap();
            batch = subscription.receive_batch(Duration::ZERO).unwrap();
            (batch.as_ref()).is_some_and(|batch| batch.oldest_snapshot_lsn == oldest_snapshot_lsn)
        });
        batch.map(|batch| batch.start_lsn..batch.get_end_lsn())
    };
    assert_eq!(receive_announced(start_lsn), Some(start_lsn..visible_lsn));
    assert_eq!(
        receive_announced(visible_lsn),
        Some(visible_lsn..visible_lsn)
    );
}

#[test]
fn subscription_leaves_paused_and_killed_nodes() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
    let mut commit_and_receive = || {
        let end_lsn = writer.commit(300_000);
        writer.run_until("the subscription arrives", |_| {
            assert_log_content(&mut subscription, end_lsn, 1)
        });
    };
    for node in 0..3 {
        commit_and_receive();
        cluster.signal_node(node, Signal::SIGSTOP);
        commit_and_receive();
        cluster.signal_node(node, Signal::SIGCONT);
    }
    for node in 0..3 {
        cluster.kill_node(node);
        commit_and_receive();
        cluster.start_node(node);
    }
}

#[test]
fn subscription_returns_to_its_first_node() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
    let home_name = subscription.get_node().name.clone();
    let home_node = home_name.strip_prefix("log").unwrap().parse().unwrap();
    cluster.kill_node(home_node);
    let end_lsn = writer.commit(1000);
    writer.run_until("another node delivers", |_| {
        assert_log_content(&mut subscription, end_lsn, 1)
    });
    cluster.start_node(home_node);
    // Every node has the WAL, so only a probe moves the subscription while its node is healthy.
    writer.run_until("the subscription returns", |_| {
        assert_log_content(&mut subscription, end_lsn, 1);
        subscription.get_node().name == home_name
    });
}

#[test]
fn request_ends_the_batch_interval() {
    let cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let min_interval = Duration::from_secs(3600);
    let options = SubscriptionOptions { min_interval };
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, options);
    for _ in 0..5 {
        let end_lsn = writer.commit(1000);
        subscription.get_requester().request_lsn(end_lsn);
        writer.run_until("the requested WAL arrives", |_| {
            assert_log_content(&mut subscription, end_lsn, 1)
        });
    }
}

#[test]
fn node_limits_subscriptions_and_frees_disconnected_ones() {
    const MAX_SUBSCRIPTION_COUNT: usize = 264;
    let cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.commit(1000);
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    let node = cluster.config.list_nodes(Role::Log)[0].into();
    let open_subscription = || {
        let purpose = Purpose::Subscribe {
            start_lsn: ORIGIN_LSN,
            min_interval: Duration::from_secs(3600),
            filter: None,
        };
        let mut connection = open_session(&cluster.config, &node, purpose, TIMEOUT).unwrap();
        let delivery = connection.receiver.receive_within::<Delivery>(TIMEOUT);
        delivery.is_ok().then_some(connection)
    };
    // A node that does not hear from the writer can end some of the subscriptions by itself.
    let connections: Vec<_> = std::iter::from_fn(open_subscription)
        .take(3 * MAX_SUBSCRIPTION_COUNT)
        .collect();
    assert!((MAX_SUBSCRIPTION_COUNT..3 * MAX_SUBSCRIPTION_COUNT).contains(&connections.len()));
    wait_until("the node answers", || cluster.fetch_status(0).is_some());
    drop(connections);
    wait_until("the node accepts a subscription", || {
        open_subscription().is_some()
    });
}

#[test]
fn covered_wal_is_trimmed_and_an_empty_node_starts_after_it() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let covered_lsn = writer.commit(2_000_000);
    let end_lsn = writer.commit(1_000_000);
    for node in 0..3 {
        wait_for_catch_up(&cluster, &mut writer, node, end_lsn);
    }
    cluster.publish_manifest(covered_lsn);
    writer.run_until("all nodes trim", |_| {
        (0..3).all(|node| cluster.fetch_status(node).unwrap().start_lsn > ORIGIN_LSN)
    });
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
    let Err(SubscriptionError::Trimmed { log_start_lsn, .. }) = subscription.receive_batch(TIMEOUT)
    else {
        panic!("expected the subscription to fail");
    };
    assert!(ORIGIN_LSN < log_start_lsn && log_start_lsn <= covered_lsn);

    cluster.kill_node(0);
    cluster.empty_disk(0);
    cluster.start_node(0);
    wait_for_catch_up(&cluster, &mut writer, 0, end_lsn);
    cluster.kill_node(1);
    cluster.kill_node(2);
    writer.assert_content(&cluster.config, covered_lsn..end_lsn, 1);
}

#[test]
fn large_entry_arrives_as_one_batch_from_memory_and_from_files() {
    let cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    let end_lsn = writer.append_entry(9_000_000);
    // The second commit pushes the entry out of the nodes' memory.
    for later_bytes in [1, 2 * cluster.config.log.tail_bytes] {
        writer.commit(later_bytes);
        let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
        writer.run_until("the entry arrives", |_| {
            let batch = subscription.receive_batch(Duration::ZERO).unwrap();
            let batch = batch.filter(|batch| !batch.bytes.is_empty());
            assert!(batch.is_none() || subscription.get_next_lsn() >= end_lsn);
            batch.is_some()
        });
        writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, 1);
    }
}
