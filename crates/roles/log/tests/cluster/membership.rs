//! Replacing log nodes while the writer commits.

use lakeshared_config::Role;
use lakeshared_log_client::{MembershipError, Subscription, change_members, list_members};

use crate::support::{Cluster, ORIGIN_LSN, TIMEOUT, Writer, assert_log_content};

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
