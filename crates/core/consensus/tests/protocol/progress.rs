//! Fixed schedules in which the log must make progress although some nodes stay down.

use std::time::Duration;

use lakeshared_consensus::{
    Announcement, Append, Ballot, Elected, NodeId, Registration, Reply, Request, WriterId,
};
use lakeshared_types::Term;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::simulation::{SETTINGS, TICK};
use crate::storage::MemoryStorage;
use crate::world::World;

/// Several election timeouts.
const TICK_COUNT: usize = 200;

/// Writers and five nodes, of which the first three are members.
struct Schedule {
    world: World,
    now: Duration,
}

impl Schedule {
    fn new() -> Schedule {
        let mut world = World::new((3, 5), SETTINGS, None);
        world.start_writer();
        Schedule {
            world,
            now: Duration::ZERO,
        }
    }

    /// Runs one tick in which `process` reaches the registry and `nodes`.
    fn run_tick(&mut self, process: usize, nodes: &[usize]) {
        self.now += TICK;
        self.exchange_messages(process, nodes);
        let proposer = &mut self.world.processes[process].proposer;
        if let Some(change) = proposer.take_registration() {
            self.world.registry.apply_change(change);
            proposer.finish_registration(Some(self.world.registry.clone()), self.now);
        }
    }

    fn exchange_messages(&mut self, process: usize, nodes: &[usize]) {
        let (world, now) = (&mut self.world, self.now);
        let proposer = &mut world.processes[process].proposer;
        proposer.check_timeout(now);
        for &node in nodes {
            (world.nodes[node].acceptor).observe_registry(world.registry.clone());
            let proposer = &mut world.processes[process].proposer;
            let request = proposer.take_request(NodeId(node as u32), now);
            let reply = request.and_then(|request| world.deliver_request(node, request, now));
            if let Some(reply) = reply.or_else(|| world.acknowledge(node)) {
                world.deliver_reply(process, node, reply, now);
            }
        }
        assert_eq!(world.violation, None);
    }

    fn run_ticks(&mut self, process: usize, nodes: &[usize]) {
        (0..TICK_COUNT).for_each(|_| self.run_tick(process, nodes));
    }

    fn can_commit(&mut self, process: usize, nodes: &[usize]) -> bool {
        self.run_ticks(process, nodes);
        self.world.append(process, 1);
        self.run_ticks(process, nodes);
        let proposer = &self.world.processes[process].proposer;
        proposer.get_commit_lsn() == proposer.get_end_lsn()
    }

    fn change_members(&mut self, members: [u32; 3]) {
        self.world.change_members(members.map(NodeId).to_vec());
    }
}

#[test]
fn change_to_failed_nodes_can_be_reverted() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1, 2]));
    schedule.change_members([2, 3, 4]);
    // The added nodes fail after their votes.
    let ballot = schedule.world.processes[0].proposer.get_ballot();
    while schedule.world.processes[0].proposer.get_ballot() == ballot {
        schedule.run_tick(0, &[3, 4, 0, 1, 2]);
    }
    assert!(!schedule.can_commit(0, &[0, 1, 2]));
    schedule.change_members([0, 1, 2]);
    assert!(schedule.can_commit(0, &[0, 1, 2]));
}

#[test]
fn failed_member_is_replaced_although_another_restarts() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1]));
    schedule.change_members([0, 1, 3]);
    let ballot = schedule.world.registry.ballot;
    while schedule.world.registry.ballot == ballot {
        schedule.run_tick(0, &[0, 1, 3]);
    }
    schedule.world.restart_node(1, None, schedule.now);
    assert!(schedule.can_commit(0, &[0, 1, 3]));
}

#[test]
fn deposed_writer_cannot_win_with_a_node_that_lost_the_commits_of_its_successor() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1, 2]));
    let successor = schedule.world.start_writer();
    assert!(schedule.can_commit(successor, &[1, 2]));
    let empty_disk = MemoryStorage::new(None);
    (schedule.world).restart_node(1, Some(empty_disk), schedule.now);
    assert!(!schedule.can_commit(0, &[0, 1]));
}

#[test]
fn late_acknowledgements_do_not_establish_an_abandoned_term() {
    let mut schedule = Schedule::new();
    while schedule.world.processes[0].proposer.get_ballot().is_none() {
        schedule.run_tick(0, &[0, 1, 2]);
    }
    let (world, now) = (&mut schedule.world, schedule.now);
    let late_replies = [0, 1].map(|node| {
        let proposer = &mut world.processes[0].proposer;
        let request = proposer.take_request(NodeId(node as u32), now).unwrap();
        assert_eq!(world.deliver_request(node, request, now), None);
        (node, world.acknowledge(node).unwrap())
    });
    // The candidate times out, and registers another term.
    let ballot = world.registry.ballot;
    schedule.run_ticks(0, &[]);
    schedule.run_tick(0, &[0, 1]);
    assert!(schedule.world.registry.ballot > ballot);
    for (node, reply) in late_replies {
        schedule.world.deliver_reply(0, node, reply, schedule.now);
    }
    assert_eq!(schedule.world.hand_over(0), None);
    schedule.run_ticks(0, &[0, 1, 2]);
    let resumed = schedule.world.hand_over(0).unwrap();
    assert!(schedule.can_commit(resumed, &[0, 1, 2]));
}

#[test]
fn candidates_do_not_keep_voiding_each_other_on_a_slow_store() {
    const CANDIDATE_COUNT: usize = 4;
    for seed in 0..40 {
        let (mut schedule, mut random) = (Schedule::new(), StdRng::seed_from_u64(seed));
        (1..CANDIDATE_COUNT).for_each(|_| _ = schedule.world.start_writer());
        // Each has a change, the ticks until its next request ends, and the result of its GET.
        let mut updates = [const { None }; CANDIDATE_COUNT];
        let mut draw_latency = || random.random_range(seed + 1..seed + 4);
        while schedule.world.registry.takeover_term == Term(0) {
            schedule.now += TICK;
            for (process, update) in updates.iter_mut().enumerate() {
                schedule.exchange_messages(process, &[0, 1, 2]);
                let registry = &mut schedule.world.registry;
                let proposer = &mut schedule.world.processes[process].proposer;
                *update = match update.take() {
                    None => {
                        (proposer.take_registration()).map(|change| (change, draw_latency(), None))
                    }
                    Some((change, 0, None)) => {
                        Some((change, draw_latency(), Some(registry.clone())))
                    }
                    Some((change, 0, Some(expected))) => {
                        let result = (*registry == expected).then(|| {
                            registry.apply_change(change);
                            registry.clone()
                        });
                        proposer.finish_registration(result, schedule.now);
                        None
                    }
                    Some((change, tick_count, value)) => Some((change, tick_count - 1, value)),
                };
            }
            let term = schedule.world.registry.ballot.term;
            assert!(
                term <= Term(4),
                "seed {seed} has no takeover by term {term}"
            );
        }
    }
}

#[test]
fn writer_that_overtook_a_failed_takeover_can_win_with_a_restarted_node_again() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1]));
    let candidate = schedule.world.start_writer();
    while (schedule.world.processes[candidate].proposer.get_ballot()).is_none() {
        schedule.run_tick(candidate, &[0, 1]);
    }
    assert!(schedule.can_commit(0, &[0, 1]));
    schedule.world.registry.register_term(Registration {
        writer: WriterId(9),
        committed_generation: None,
    });
    schedule.world.restart_node(1, None, schedule.now);
    assert!(schedule.can_commit(0, &[0, 1]));
}

#[test]
fn winner_that_cannot_record_its_takeover_stops_holding_the_lease() {
    let mut schedule = Schedule::new();
    schedule.run_tick(0, &[0, 1, 2]);
    schedule.exchange_messages(0, &[0, 1, 2]);
    let standby = schedule.world.start_writer();
    for _ in 0..TICK_COUNT {
        schedule.exchange_messages(0, &[0, 1, 2]);
        schedule.run_tick(standby, &[0, 1, 2]);
    }
    assert!(schedule.world.processes[standby].proposer.is_established());
}

#[test]
fn standby_waits_only_for_a_lease_that_is_shorter_than_that_of_the_nodes() {
    let mut schedule = Schedule::new();
    let lease_duration = SETTINGS.lease_duration / 3;
    let writer = schedule.world.start_writer_with_lease(lease_duration);
    assert!(schedule.can_commit(writer, &[0, 1, 2]));
    let deadline = schedule.now + lease_duration * 2;
    while schedule.now < deadline {
        schedule.run_tick(0, &[0, 1, 2]);
    }
    assert!(schedule.world.processes[0].proposer.is_established());
}

#[test]
fn vote_does_not_outlast_the_lease_that_its_winner_asks_for() {
    let mut schedule = Schedule::new();
    let lease_duration = SETTINGS.lease_duration / 10;
    let writer = schedule.world.start_writer_with_lease(lease_duration);
    for process in [writer, 0] {
        while !schedule.world.processes[process].proposer.is_established() {
            assert!(schedule.now < SETTINGS.lease_duration);
            schedule.run_tick(process, &[0, 1, 2]);
        }
    }
}

#[test]
fn delayed_request_does_not_restore_a_released_lease() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1, 2]));
    let (acceptor, now) = (&mut schedule.world.nodes[0].acceptor, schedule.now);
    let ballot = acceptor.get_ballot();
    let Ok(Some(Reply::State(state))) =
        acceptor.handle_request(Request::Release(ballot.writer), now)
    else {
        panic!("the reply to a release is not a state");
    };
    let lease = acceptor.get_lease_mut();
    assert!(!lease.renew_ballot(ballot, SETTINGS.lease_duration, now));
    for request in [
        Request::Hold(ballot.writer),
        Request::Append(Append {
            ballot,
            start_lsn: state.flush_lsn,
            entries: Vec::new(),
            announcement: Announcement {
                visible_lsn: state.flush_lsn,
                ..Announcement::default()
            },
            has_lease: true,
            send_time: Some(now),
        }),
        Request::Elected(Elected {
            ballot,
            membership: state.membership,
            history: state.history,
            incarnation: state.incarnation,
            verification_lsn: None,
            lease_duration: SETTINGS.lease_duration,
            send_time: now,
        }),
        Request::Vote(Ballot::new(ballot.term.next(), ballot.writer)),
    ] {
        acceptor.handle_request(request.clone(), now).unwrap();
        assert_eq!(acceptor.acknowledge().unwrap(), None, "{request:?}");
        let reply = acceptor.handle_request(Request::Probe(WriterId(2)), now);
        assert!(
            matches!(reply, Ok(Some(Reply::State(state))) if state.can_vote),
            "{request:?}"
        );
    }
    assert_eq!(acceptor.get_commit_lsn(), state.flush_lsn);
}

#[test]
fn release_by_a_deposed_writer_keeps_the_lease_of_its_successor() {
    let mut schedule = Schedule::new();
    assert!(schedule.can_commit(0, &[0, 1, 2]));
    let old_term = schedule.world.registry.takeover_term;
    let successor = schedule.world.start_writer();
    assert!(schedule.can_commit(successor, &[0, 1, 2]));
    let registry = &mut schedule.world.registry;
    registry.record_release(old_term);
    assert_eq!(
        registry.lease_duration,
        SETTINGS.get_acceptor_lease_duration()
    );
    registry.record_release(registry.takeover_term);
    assert_eq!(registry.lease_duration, Duration::ZERO);
}
