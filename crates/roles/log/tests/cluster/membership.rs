//! Replacing log nodes while the writer commits.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use lakeshared_config::Role;
use lakeshared_log_client::{
    Leadership, MembershipError, Subscription, change_members, list_members, read_boot_clock,
};

use crate::support::{Cluster, ORIGIN_LSN, TIMEOUT, Writer, assert_log_content, wait_until};

#[test]
fn all_nodes_are_replaced_while_commits_continue() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    // The writer and the subscriber know only the first three nodes.
    let mut subscription = Subscription::new(&cluster.config, ORIGIN_LSN, Default::default());
    let initial_config = cluster.config.clone();
    let paused_subscription = Subscription::new(&initial_config, ORIGIN_LSN, Default::default());
    writer.commit(1_000_000);
    let steps = [
        ["log1", "log2", "log3"],
        ["log2", "log3", "log4"],
        ["log3", "log4", "log5"],
    ];
    for (old_node, member_names) in steps.into_iter().enumerate() {
        cluster.kill_node(old_node);
        let new_node = cluster.add_node(Role::Log);
        let config = cluster.config.clone();
        let early_result = change_members(&config, &member_names, TIMEOUT);
        assert!(matches!(
            early_result,
            Err(MembershipError::Unreachable { .. })
        ));

        cluster.start_node(new_node);
        let change = std::thread::spawn(move || change_members(&config, &member_names, TIMEOUT));
        while !change.is_finished() {
            writer.commit(10_000);
        }
        change.join().unwrap().unwrap();
        let members = list_members(&cluster.config).unwrap();
        assert!(members.iter().map(|node| &node.name).eq(member_names));
        let end_lsn = writer.commit(10_000);
        writer.run_until("the subscription arrives", |_| {
            assert_log_content(&mut subscription, end_lsn, 1)
        });
    }
    let end_lsn = writer.commit(10_000);
    let late_subscription = Subscription::new(&initial_config, ORIGIN_LSN, Default::default());
    for mut subscription in [paused_subscription, late_subscription] {
        writer.run_until("a subscription finds the new members", |_| {
            assert_log_content(&mut subscription, end_lsn, 1)
        });
    }
    drop(writer);
    let mut writer = Writer::elect(&cluster.config, 2);
    assert_eq!(writer.proposer.get_end_lsn(), end_lsn);
    writer.assert_content(&cluster.config, ORIGIN_LSN..end_lsn, 1);
}

#[test]
fn change_fails_if_the_writer_does_not_know_the_new_address_of_a_member() {
    for moved_nodes in [2..3, 1..3] {
        let mut cluster = Cluster::start();
        let mut writer = Writer::elect(&cluster.config, 1);
        writer.commit(10_000);
        for node in moved_nodes {
            change_node_address(&mut cluster, node);
        }
        let config = cluster.config.clone();
        let change =
            std::thread::spawn(move || change_members(&config, &["log0", "log1", "log2"], TIMEOUT));
        writer.run_until("the change ends", |_| change.is_finished());
        let result = change.join().unwrap();
        assert!(matches!(result, Err(MembershipError::Ignored { .. })));
    }
}

#[test]
fn status_timeout_does_not_hide_that_the_writer_ignores_a_member() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.commit(10_000);
    change_node_address(&mut cluster, 2);
    let mut config = cluster.config.clone();
    let address = &mut config.nodes.last_mut().unwrap().address;
    *address = start_limited_proxy(address.clone(), 5);
    let change =
        std::thread::spawn(move || change_members(&config, &["log0", "log1", "log2"], TIMEOUT));
    writer.run_until("the change ends", |_| change.is_finished());
    let result = change.join().unwrap();
    assert!(
        matches!(result, Err(MembershipError::Ignored { .. })),
        "{result:?}"
    );
}

#[test]
fn stopped_writer_holds_the_lease_on_members_that_joined_in_its_term() {
    // A shorter lease could expire while a loaded machine stalls.
    let mut cluster = Cluster::start_with(|config| config.log.lease = Duration::from_secs(12));
    let mut writer = Writer::elect(&cluster.config, 1);
    for _ in 0..2 {
        let node = cluster.add_node(Role::Log);
        cluster.start_node(node);
    }
    let config = cluster.config.clone();
    let change =
        std::thread::spawn(move || change_members(&config, &["log2", "log3", "log4"], TIMEOUT));
    writer.run_until("the change ends", |_| change.is_finished());
    change.join().unwrap().unwrap();

    writer.start_renewals();
    writer.commit(10_000);
    let min_expiry = read_boot_clock() + cluster.config.log.lease;
    wait_until("the launcher renews the new term", || {
        writer.proposer.get_lease_expiry() > min_expiry
    });
    drop(writer.proposer);
    let config = cluster.config.clone();
    let standby = std::thread::spawn(move || Leadership::campaign(&config).unwrap());
    std::thread::sleep(cluster.config.log.lease * 2);
    assert!(!standby.is_finished());
    writer.leadership.renew_lease_until(Duration::ZERO);
    standby.join().unwrap();
    assert!(
        (writer.leadership)
            .has_successor(&cluster.open_bucket())
            .unwrap()
    );
}

#[test]
fn blocked_writer_renews_its_lease_on_the_current_members() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.start_renewals();
    for _ in 0..2 {
        let node = cluster.add_node(Role::Log);
        cluster.start_node(node);
    }
    let config = cluster.config.clone();
    let change =
        std::thread::spawn(move || change_members(&config, &["log2", "log3", "log4"], TIMEOUT));
    writer.run_until("the change ends", |_| change.is_finished());
    change.join().unwrap().unwrap();
    (0..3).for_each(|node| cluster.kill_node(node));
    writer.commit(10_000);

    let min_expiry = read_boot_clock() + cluster.config.log.lease * 3;
    wait_until("the lease is renewed without a poll", || {
        writer.proposer.get_lease_expiry() > min_expiry
    });
    cluster.kill_node(3);
    std::thread::sleep(cluster.config.log.lease);
    assert!(writer.proposer.get_lease_expiry() < read_boot_clock());
}

#[test]
fn change_to_a_stopped_majority_is_refused() {
    let mut cluster = Cluster::start();
    let mut writer = Writer::elect(&cluster.config, 1);
    cluster.kill_node(0);
    for member_names in [&["log0"][..], &["log0", "log1"]] {
        let error = change_members(&cluster.config, member_names, Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("no answer from log0"), "{error}");
    }
    writer.commit(10_000);
}

#[test]
fn change_to_a_full_majority_is_refused_unless_the_current_one_is_full() {
    let mut cluster = Cluster::start_with(|config| config.writer.min_log_reserve_mib = 1);
    cluster.config.log.max_bytes = Some(1_000_000);
    let mut fill_and_change = |node| {
        cluster.kill_node(node);
        cluster.start_node(node);
        change_members(&cluster.config, &["log0", "log1"], Duration::ZERO).unwrap_err()
    };
    let error = fill_and_change(0);
    assert!(
        error.to_string().contains("disk of log0 is full"),
        "{error}"
    );
    let error = fill_and_change(2);
    assert!(matches!(error, MembershipError::Timeout(_)), "{error}");
}

#[test]
fn change_to_a_majority_that_the_writer_does_not_reach_is_refused() {
    let mut cluster = Cluster::start_with(|config| {
        config.log.lease = TIMEOUT * 2;
        config.writer.min_log_reserve_mib = 1;
    });
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.run_until("the writer reaches every node", |_| {
        (0..3).all(|node| cluster.fetch_status(node).unwrap().has_writer)
    });
    change_node_address(&mut cluster, 2);
    let error = change_members(&cluster.config, &["log1", "log2"], Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("does not reach log2"), "{error}");
    writer.commit(10_000);
}

#[test]
fn unreachable_removed_member_does_not_allow_a_change_to_a_full_majority() {
    let mut cluster = Cluster::start_with(|config| config.writer.min_log_reserve_mib = 1);
    cluster.config.log.max_bytes = Some(1_000_000);
    cluster.kill_node(0);
    cluster.start_node(0);
    cluster.kill_node(2);
    let error = change_members(&cluster.config, &["log0", "log1"], Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("log0 is full"), "{error}");
}

#[test]
fn change_to_a_majority_without_space_for_the_retained_log_is_refused() {
    let mut cluster = Cluster::start_with(|config| config.writer.min_log_reserve_mib = 1);
    let mut writer = Writer::elect(&cluster.config, 1);
    writer.commit(100_000);
    cluster.config.log.max_bytes = Some((1 << 20) + 50_000);
    cluster.add_node(Role::Log);
    cluster.start_node(3);
    let error = change_members(&cluster.config, &["log0", "log3"], Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("log3 has no space"), "{error}");
    writer.commit(10_000);
}

/// Returns the address of a proxy that forwards `connection_count` connections to `target_address`,
/// and never answers later ones.
fn start_limited_proxy(target_address: String, connection_count: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forward_stream = |mut source: TcpStream, mut destination: TcpStream| {
        std::thread::spawn(move || {
            let _ = std::io::copy(&mut source, &mut destination);
            let _ = destination.shutdown(Shutdown::Write);
        });
    };
    std::thread::spawn(move || {
        let mut clients = listener.incoming().map(Result::unwrap);
        for client in clients.by_ref().take(connection_count) {
            let target = TcpStream::connect(&target_address).unwrap();
            forward_stream(client.try_clone().unwrap(), target.try_clone().unwrap());
            forward_stream(target, client);
        }
        for mut client in clients {
            let _ = std::io::copy(&mut client, &mut std::io::sink());
        }
    });
    address
}

/// Restarts `node`, one of three, at an address that running processes do not know.
fn change_node_address(cluster: &mut Cluster, node: usize) {
    cluster.kill_node(node);
    cluster.add_node(Role::Log);
    let address = cluster.config.nodes.pop().unwrap().address;
    let index = cluster.config.nodes.len() - 3 + node;
    cluster.config.nodes[index].address = address;
    cluster.start_node(node);
}
