//! Seeded runs of several lease owners against a model of the log, with delayed and lost statuses.

use std::collections::VecDeque;
use std::time::Duration;

use lakeshared_lease::{
    Decision, LeaseOwner, Observation, Phase, Resignation, StreamerReport, WriterStatus,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEED_COUNT: u64 = 100;
const TICK: Duration = Duration::from_millis(100);
const LEASE: Duration = Duration::from_secs(2);
const FETCH_TIME: Duration = Duration::from_millis(500);
const STOP_TIME: Duration = Duration::from_millis(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_DELAY_TICKS: usize = 6;
const STATUS_LOSS_RATE: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    NoStorage,
    /// The next three affect only PostgreSQL, so a standby's checks do not find them.
    BlockedStreamer,
    StalledCommit,
    PausedStreamerProcess,
    PausedMachine,
    /// A hung disk, or a postmaster that is paused or waits for its logger. The supervisor waits for
    /// that process, so it neither changes the phase nor releases the lease.
    BlockedServer,
}

#[derive(Default)]
struct Node {
    owner: LeaseOwner,
    phase: Phase,
    phase_time: Duration,
    fault: Fault,
    report: Option<(StreamerReport, Duration)>,
    decision: Decision,
    /// The statuses in transit, oldest first, and the last one that arrived.
    sent_statuses: VecDeque<WriterStatus>,
    delivered_status: WriterStatus,
}

impl Node {
    fn enter_phase(&mut self, phase: Phase) {
        (self.phase, self.phase_time, self.report) = (phase, Duration::ZERO, None);
    }

    fn run_server(&mut self, start_duration: Duration, now: Duration) {
        self.phase_time += TICK;
        match (self.phase, self.fault) {
            (Phase::Fetching, Fault::NoStorage) => {}
            (Phase::Fetching, _) if self.phase_time >= FETCH_TIME => {
                self.enter_phase(Phase::Running)
            }
            (_, Fault::PausedStreamerProcess) => {}
            (Phase::Running, fault) if self.phase_time >= start_duration => {
                let (report, arrival_time) = self.report.get_or_insert_default();
                report.progress_count += u64::from(fault != Fault::BlockedStreamer);
                report.is_commit_stalled = fault == Fault::StalledCommit;
                *arrival_time = now;
            }
            _ => {}
        }
    }
}

struct World {
    random: StdRng,
    now: Duration,
    nodes: Vec<Node>,
    holder: Option<usize>,
    lease_expiry: Duration,
    election_count: u32,
    clean_stop_count: u32,
    start_duration: Duration,
}

impl World {
    fn new(seed: u64, node_count: usize) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let create_node = |_| Node {
            sent_statuses: vec![WriterStatus::Idle; random.random_range(0..=MAX_DELAY_TICKS)]
                .into(),
            ..Node::default()
        };
        World {
            nodes: (0..node_count).map(create_node).collect(),
            random,
            now: Duration::ZERO,
            holder: None,
            lease_expiry: Duration::ZERO,
            election_count: 0,
            clean_stop_count: 0,
            start_duration: Duration::from_secs(1),
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let first_index = self.random.random_range(0..self.nodes.len());
        for index in (first_index..self.nodes.len()).chain(0..first_index) {
            match self.nodes[index].fault {
                Fault::PausedMachine => self.nodes[index].delivered_status = WriterStatus::Idle,
                _ => self.run_node(index),
            }
        }
    }

    fn run_node(&mut self, index: usize) {
        let mut statuses: Vec<_> = self
            .nodes
            .iter()
            .map(|node| node.delivered_status)
            .collect();
        statuses.remove(index);
        let node = &mut self.nodes[index];
        if node.decision.resignation.is_some() && node.fault != Fault::BlockedServer {
            if !node.decision.abandons_term() && node.phase == Phase::Running {
                let deadline = self.now + STOP_TIMEOUT;
                node.enter_phase(Phase::Stopping { deadline });
            }
            if node.decision.abandons_term() || node.phase_time >= STOP_TIME {
                self.clean_stop_count += u32::from(!node.decision.abandons_term());
                self.holder.take_if(|holder| *holder == index);
            }
        }
        if self.holder != Some(index) {
            node.enter_phase(Phase::Standby);
        }
        node.run_server(self.start_duration, self.now);
        let observation = Observation {
            phase: node.phase,
            streamer_report: node.report,
            has_fault: node.fault == Fault::NoStorage,
            has_local_fault: node.fault == Fault::BlockedServer,
            is_ready: node.decision.checks_readiness
                && ![Fault::NoStorage, Fault::BlockedServer].contains(&node.fault),
            has_upload_priority: false,
            peer_statuses: &statuses,
        };
        let had_abandoned_term = node.decision.abandons_term();
        node.decision = node.owner.run_step(&observation, self.now);
        node.sent_statuses.push_back(node.decision.status);
        let status = node.sent_statuses.pop_front().unwrap();
        if !self.random.random_bool(STATUS_LOSS_RATE) {
            node.delivered_status = status;
        }
        if node.decision.renews_lease {
            assert_eq!((self.holder, had_abandoned_term), (Some(index), false));
            // Only a resignation by a clean stop keeps the lease.
            let resignation = node.decision.resignation;
            assert!(matches!(
                resignation,
                None | Some(Resignation::ReadyStandby(_))
            ));
            self.lease_expiry = self.now + LEASE;
        }
        let is_lease_free = self.holder.is_none() || self.now >= self.lease_expiry;
        let can_campaign = node.phase == Phase::Standby && node.fault != Fault::BlockedServer;
        if can_campaign && !node.decision.delays_campaign && is_lease_free {
            node.enter_phase(Phase::Fetching);
            (self.holder, self.lease_expiry) = (Some(index), self.now + LEASE);
            self.election_count += 1;
        }
    }

    fn run_ticks(&mut self, tick_count: u32) {
        (0..tick_count).for_each(|_| self.run_tick());
    }

    fn run_seconds(&mut self, seconds: u32) {
        self.run_ticks(seconds * 10);
    }

    fn get_holder(&mut self) -> &mut Node {
        &mut self.nodes[self.holder.unwrap()]
    }

    fn set_all_faults(&mut self, fault: Fault) {
        self.nodes.iter_mut().for_each(|node| node.fault = fault);
    }

    fn can_commit(&self) -> bool {
        let holder = self.holder.map(|index| &self.nodes[index]);
        holder.is_some_and(|node| node.report.is_some() && node.fault == Fault::None)
    }
}

/// Returns clusters of two to four nodes, after their first election.
fn start_worlds() -> impl Iterator<Item = World> {
    (0..SEED_COUNT).map(|seed| {
        println!("seed {seed}");
        let mut world = World::new(seed, 2 + seed as usize % 3);
        world.run_seconds(5);
        assert!(world.can_commit());
        world
    })
}

const FAULTS: [Fault; 5] = [
    Fault::NoStorage,
    Fault::BlockedStreamer,
    Fault::StalledCommit,
    Fault::PausedStreamerProcess,
    Fault::PausedMachine,
];

#[test]
fn each_writer_without_progress_is_replaced_within_ten_seconds() {
    for mut world in start_worlds() {
        for expected_election_count in 2..12 {
            let fault = *FAULTS.choose(&mut world.random).unwrap();
            world.get_holder().fault = fault;
            world.run_seconds(10);
            assert!(world.can_commit(), "{fault:?}");
            world.set_all_faults(Fault::None);
            world.run_seconds(12);
            assert_eq!(world.election_count, expected_election_count);
        }
    }
}

#[test]
fn storage_outage_that_ends_later_for_the_writer_causes_no_election() {
    for mut world in start_worlds() {
        for _ in 0..10 {
            world.set_all_faults(Fault::NoStorage);
            let [outage_ticks, lag_ticks] = [1000, 25].map(|end| world.random.random_range(0..end));
            world.run_ticks(outage_ticks);
            world.set_all_faults(Fault::None);
            world.get_holder().fault = Fault::NoStorage;
            world.run_ticks(lag_ticks);
            world.set_all_faults(Fault::None);
            world.run_tick();
        }
        assert_eq!(world.election_count, 1);
    }
}

#[test]
fn short_stalls_and_pauses_of_an_overloaded_machine_cause_no_election() {
    for mut world in start_worlds() {
        for _ in 0..50 {
            world.get_holder().fault = *FAULTS[..3].choose(&mut world.random).unwrap();
            let stall_ticks = world.random.random_range(0..45);
            world.run_ticks(stall_ticks);
            // The pause includes the log nodes.
            let pause = Duration::from_secs(world.random.random_range(0..100));
            world.now += pause;
            world.lease_expiry += pause;
            world.run_tick();
            world.set_all_faults(Fault::None);
            world.run_tick();
        }
        assert_eq!(world.election_count, 1);
    }
}

#[test]
fn elections_become_rare_if_every_writer_stalls_after_its_start() {
    for mut world in start_worlds().take(9) {
        world.set_all_faults(Fault::StalledCommit);
        world.run_seconds(3600);
        let first_count = std::mem::take(&mut world.election_count);
        world.run_seconds(3600);
        assert!(first_count <= 9 * world.nodes.len() as u32, "{first_count}");
        assert!(world.election_count <= world.nodes.len() as u32 + 1);
    }
}

#[test]
fn slow_start_finally_succeeds() {
    for node_count in 1..4 {
        let mut world = World::new(0, node_count);
        world.start_duration = Duration::from_secs(100);
        world.run_seconds(400);
        assert!(world.can_commit() && world.election_count >= 3);
    }
}

#[test]
fn single_writer_keeps_its_term_unless_the_streamer_is_blocked_for_a_minute() {
    for (fault, expected_election_count) in FAULTS.into_iter().zip([1, 2, 1, 2, 1]) {
        let mut world = World::new(0, 1);
        world.run_seconds(5);
        world.set_all_faults(fault);
        world.run_seconds(59);
        assert_eq!(world.holder, Some(0));
        world.run_seconds(10);
        assert_eq!(world.election_count, expected_election_count, "{fault:?}");
    }
}

#[test]
fn clean_stop_keeps_the_lease_until_its_deadline() {
    for (mut world, fault) in start_worlds().zip(&FAULTS[..4]) {
        let deadline = world.now + STOP_TIMEOUT + TICK;
        let holder = world.get_holder();
        (holder.phase, holder.fault) = (Phase::Stopping { deadline }, *fault);
        world.run_seconds(300);
        assert_eq!(world.election_count, 1);
        world.run_seconds(3);
        assert_eq!(world.election_count, 2);
    }
}

#[test]
fn blocked_server_loses_the_lease_although_its_supervisor_releases_nothing() {
    // The deadline of the clean stop, if one has begun, and the time until a standby commits.
    for (stop_seconds, max_seconds) in [(None, 12), (Some(10), 15), (Some(300), 35)] {
        for mut world in start_worlds() {
            if let Some(seconds) = stop_seconds {
                let deadline = world.now + Duration::from_secs(seconds);
                world.get_holder().phase = Phase::Stopping { deadline };
            }
            world.get_holder().fault = Fault::BlockedServer;
            world.run_seconds(max_seconds);
            assert!(world.can_commit(), "{stop_seconds:?}");
            assert_eq!(world.election_count, 2);
        }
    }
}

#[test]
fn server_that_blocks_after_a_resignation_loses_the_lease() {
    for mut world in start_worlds() {
        world.get_holder().fault = Fault::NoStorage;
        while world.get_holder().decision.resignation.is_none() {
            world.run_tick();
        }
        world.get_holder().fault = Fault::BlockedServer;
        world.run_seconds(15);
        assert!(world.can_commit());
    }
}

#[test]
fn only_a_writer_that_lacks_storage_resigns_by_a_clean_stop() {
    for (mut world, &fault) in start_worlds().zip(FAULTS.iter().cycle()) {
        world.get_holder().fault = fault;
        world.run_seconds(10);
        assert!(world.can_commit());
        assert_eq!(world.clean_stop_count, u32::from(fault == Fault::NoStorage));
    }
}

#[test]
fn only_node_with_storage_becomes_the_writer_after_random_faults() {
    for mut world in start_worlds() {
        for _ in 0..30 {
            let index = world.random.random_range(0..world.nodes.len());
            let fault = FAULTS.get(world.random.random_range(0..2 * FAULTS.len()));
            world.nodes[index].fault = fault.copied().unwrap_or_default();
            let tick_count = world.random.random_range(0..200);
            world.run_ticks(tick_count);
        }
        world.set_all_faults(Fault::NoStorage);
        world.nodes[0].fault = Fault::None;
        world.run_seconds(120);
        assert!(world.can_commit());
        let election_count = world.election_count;
        world.run_seconds(120);
        assert_eq!(world.election_count, election_count);
    }
}

#[test]
fn standby_does_not_campaign_while_another_node_uploads() {
    let (mut uploader, mut standby) = (LeaseOwner::default(), LeaseOwner::default());
    let mut now = Duration::ZERO;
    let mut run_steps = |has_upload_priority, step_count| {
        let run_step = |_| {
            now += TICK;
            let own_observation = Observation {
                has_upload_priority,
                ..Observation::default()
            };
            let observation = Observation {
                peer_statuses: &[uploader.run_step(&own_observation, now).status],
                ..Observation::default()
            };
            standby.run_step(&observation, now).delays_campaign
        };
        Vec::from_iter((0..step_count).map(run_step))
    };
    assert_eq!(run_steps(true, 20), [true; 20]);
    assert_eq!(run_steps(false, 1), [false]);
    assert_eq!(run_steps(true, 10_000), [true; 10_000]);
    let delays = run_steps(false, 51);
    assert_eq!((delays[40], delays[50]), (true, false));
}
