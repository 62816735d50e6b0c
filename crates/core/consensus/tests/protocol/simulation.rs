//! Seeded runs with clocks, leases and an unreliable network. A run has a period of faults, then a
//! healthy period in which the cluster must recover.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_consensus::{
    Announcement, Ballot, LeaseGrants, LogExcerpt, LogStorage, NodeId, ProposerSettings, Registry,
    RegistryChange, Reply, Request,
};
use lakeshared_types::Lsn;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::get_test_scale;
use crate::storage::MemoryStorage;
use crate::world::{Bug, Process, Violation, World};

const SEED_COUNT: u64 = 1000;
pub const TICK: Duration = Duration::from_millis(5);
const FAULTY_TICK_COUNT: u32 = 1500;
const MAX_RECOVERY_TICK_COUNT: u32 = 3000;
const MAX_DELAY_TICK_COUNT: u32 = 150;
pub const SETTINGS: ProposerSettings = ProposerSettings {
    lease_duration: Duration::from_millis(90),
    heartbeat_interval: Duration::from_millis(20),
    retry_interval: Duration::from_millis(10),
    election_timeout: Duration::from_millis(100),
    max_in_flight_bytes: 16,
    max_retained_bytes: 16,
    trust_unverified_nodes: false,
};

#[derive(Clone)]
enum Event {
    Request(usize, usize, Request),
    Reply(usize, usize, Reply),
    Excerpt(usize, LogExcerpt),
    /// The process, the node, the ballot and the send time of a lease renewal.
    Renewal(usize, usize, Ballot, Duration),
    Grant(usize, usize, Ballot, Duration),
    /// A conditional PUT arrives: the process, the value that it read, and its change.
    Put(usize, Registry, RegistryChange),
    PutResult(usize, Option<Registry>),
}

#[derive(Clone, Default)]
struct Machine {
    /// Until this tick the node is down.
    restart_tick: u32,
    clock_percent: u32,
    old_disk: Option<MemoryStorage>,
}

struct Simulation {
    world: World,
    random: StdRng,
    tick: u32,
    loss_rate: f64,
    member_count: usize,
    events: BTreeMap<u32, Vec<Event>>,
    machines: Vec<Machine>,
    /// Each running process, and the tick until which it is paused.
    processes: BTreeMap<usize, u32>,
    /// For each launcher, the process that resumed its term.
    successors: BTreeMap<usize, usize>,
    /// The tick until which messages from a process to a node (`true`), or back, are lost.
    partitions: BTreeMap<(usize, usize, bool), u32>,
    /// As if the manifests covered the log through this LSN.
    covered_lsn: Lsn,
    /// Whether processes also renew their leases apart from the log, even while they are paused.
    has_renewals: bool,
    /// A writer that starts in an even tick has this many times the lease of the nodes.
    lease_factor: u32,
}

impl Simulation {
    fn new(seed: u64, bug: Option<Bug>) -> Simulation {
        let mut random = StdRng::seed_from_u64(seed);
        let member_count = if seed.is_multiple_of(3) { 5 } else { 3 };
        let world = World::new((member_count, member_count + 3), SETTINGS, bug);
        let build_machine = |_| Machine {
            clock_percent: random.random_range(90..=111),
            ..Machine::default()
        };
        Simulation {
            machines: world.nodes.iter().map(build_machine).collect(),
            loss_rate: *[0.0, 0.02, 0.2].choose(&mut random).unwrap(),
            world,
            random,
            tick: 0,
            member_count,
            events: BTreeMap::new(),
            processes: BTreeMap::new(),
            successors: BTreeMap::new(),
            partitions: BTreeMap::new(),
            covered_lsn: Lsn::INVALID,
            has_renewals: false,
            lease_factor: 1,
        }
    }

    fn with_renewals(seed: u64, bug: Option<Bug>) -> Simulation {
        Simulation {
            has_renewals: true,
            lease_factor: if seed.is_multiple_of(2) { 8 } else { 1 },
            ..Simulation::new(seed, bug)
        }
    }

    fn run(mut self) -> World {
        while self.tick < FAULTY_TICK_COUNT && self.world.violation.is_none() {
            if self.random.random_ratio(1, 20) {
                self.inject_fault();
            }
            self.run_tick();
        }
        self.loss_rate = 0.0;
        let target_lsn = self.world.get_commit_lsn() + 100;
        while self.world.violation.is_none() && !self.has_recovered(target_lsn) {
            self.run_tick();
            if self.tick > FAULTY_TICK_COUNT + MAX_RECOVERY_TICK_COUNT {
                self.world.report(Violation::NoProgress);
            }
        }
        self.world
    }

    fn has_recovered(&self, target_lsn: Lsn) -> bool {
        let membership = &self.world.registry.membership;
        let is_current = |node: NodeId| {
            let acceptor = &self.world.nodes[node.0 as usize].acceptor;
            acceptor.is_verified() && acceptor.get_commit_lsn() >= target_lsn
        };
        membership.next_members.is_none() && membership.list_nodes().all(is_current)
    }

    fn inject_fault(&mut self) {
        let node = self.random.random_range(0..self.machines.len());
        let process = self.processes.keys().copied().choose(&mut self.random);
        let end_tick = self.tick + self.random.random_range(1..100);
        match (self.random.random_range(0..20), process) {
            (0..=5, _) => self.crash_node(node, end_tick),
            (6, _) => (0..self.machines.len()).for_each(|node| self.crash_node(node, end_tick)),
            (7..=8, _) => {
                let storage = self.world.nodes[node].acceptor.get_storage();
                self.machines[node].old_disk = Some(storage.copy_synced());
            }
            (9, _) => {
                let nodes = (0..self.machines.len() as u32).map(NodeId);
                let members = nodes.choose_multiple(&mut self.random, self.member_count);
                self.world.change_members(members);
            }
            (10, _) => self.covered_lsn = self.world.get_commit_lsn(),
            (11..=12, Some(process)) => drop(self.processes.remove(&process)),
            (13..=14, Some(process)) => drop(self.processes.insert(process, end_tick)),
            (_, Some(process)) => {
                for node in 0..self.machines.len() {
                    if self.random.random_ratio(2, 3) {
                        let link = (process, node, self.random.random_ratio(2, 3));
                        self.partitions.insert(link, end_tick);
                    }
                }
            }
            (_, None) => {}
        }
    }

    fn crash_node(&mut self, node: usize, restart_tick: u32) {
        let machine = &mut self.machines[node];
        machine.restart_tick = restart_tick;
        let can_damage = self.world.can_damage(node, self.member_count / 2);
        let other_disk = match self.random.random_range(0..3) {
            0 if can_damage => Some(MemoryStorage::new(self.world.bug)),
            1 if can_damage => machine.old_disk.clone(),
            _ => None,
        };
        self.world
            .restart_node(node, other_disk, self.read_node_clock(node));
    }

    fn read_node_clock(&self, node: usize) -> Duration {
        TICK * self.tick * self.machines[node].clock_percent / 100
    }

    fn is_up(&self, node: usize) -> bool {
        self.machines[node].restart_tick <= self.tick
    }

    fn run_tick(&mut self) {
        self.tick += 1;
        let processes = &self.world.processes;
        (self.processes).retain(|&process, _| !processes[process].proposer.is_finished());
        if self.processes.len() < 3 && self.random.random_ratio(1, 40) {
            let factor = if self.tick.is_multiple_of(2) {
                self.lease_factor
            } else {
                1
            };
            let process = self
                .world
                .start_writer_with_lease(SETTINGS.lease_duration * factor);
            self.processes.insert(process, 0);
        }
        for node in 0..self.machines.len() {
            self.run_node(node);
        }
        for event in self.events.remove(&self.tick).unwrap_or_default() {
            self.handle_event(event);
        }
        for (process, resume_tick) in self.processes.clone() {
            if resume_tick <= self.tick {
                self.run_process(process);
            }
            self.send_renewals(process);
        }
    }

    fn send_renewals(&mut self, process: usize) {
        let Some(grants) = &self.world.processes[process].lease_grants else {
            return;
        };
        let ballot = grants.get_ballot();
        for node in 0..self.machines.len() {
            if self.random.random_ratio(1, 4) && !self.is_partitioned((process, node, true)) {
                self.send(Event::Renewal(process, node, ballot, TICK * self.tick));
            }
        }
    }

    fn run_node(&mut self, node: usize) {
        if self.machines[node].restart_tick == self.tick {
            self.world
                .restart_node(node, None, self.read_node_clock(node));
        }
        if !self.is_up(node) {
            return;
        }
        // The sync for the previous tick's requests ends now, so a crash can come between them.
        if let Some(reply) = self.world.acknowledge(node) {
            for process in self.processes.keys().copied().collect::<Vec<_>>() {
                self.send_reply(process, node, reply.clone());
            }
        }
        let acceptor = &mut self.world.nodes[node].acceptor;
        if self.random.random_ratio(1, 20) {
            acceptor.observe_registry(self.world.registry.clone());
            let trim_lsn = self.covered_lsn.min(acceptor.get_commit_lsn());
            acceptor.get_storage_mut().trim(trim_lsn);
        }
        let end_lsn = acceptor.get_storage().get_end_lsn();
        let peer = self.random.random_range(0..self.machines.len());
        if acceptor.needs_catch_up() && self.is_up(peer) {
            let storage = self.world.nodes[peer].acceptor.get_storage();
            self.send(Event::Excerpt(node, storage.read_excerpt(end_lsn, 100)));
        }
    }

    fn run_process(&mut self, process: usize) {
        let now = TICK * self.tick;
        if self.random.random_ratio(1, 2)
            && let Some(resumed) = self.world.hand_over(process)
        {
            let resume_tick = self.tick + self.random.random_range(0..30);
            self.processes.insert(resumed, resume_tick);
            self.successors.insert(process, resumed);
        }
        // A launcher drops its leadership when it notices that PostgreSQL has exited.
        if let Some(successor) = self.successors.get(&process)
            && !self.processes.contains_key(successor)
            && self.random.random_ratio(1, 40)
        {
            self.processes.remove(&process);
        }
        let Process {
            proposer,
            lease_grants,
            ..
        } = &mut self.world.processes[process];
        if self.has_renewals
            && lease_grants.as_ref().map(LeaseGrants::get_ballot) != proposer.get_ballot()
        {
            *lease_grants = proposer.create_lease_grants().or(lease_grants.take());
        }
        proposer.check_timeout(now);
        proposer.announce(Announcement {
            visible_lsn: proposer.get_commit_lsn(),
            oldest_snapshot_lsn: Lsn::INVALID,
        });
        let can_append = proposer.is_established()
            && proposer
                .get_end_lsn()
                .bytes_since(proposer.get_commit_lsn())
                < 32;
        if let Some(registration) = proposer.take_registration() {
            self.schedule(Event::Put(
                process,
                self.world.registry.clone(),
                registration,
            ));
        }
        if can_append && self.random.random_ratio(1, 3) {
            self.world.append(process, self.random.random_range(1..4));
        }
        for node in 0..self.machines.len() {
            let proposer = &mut self.world.processes[process].proposer;
            if let Some(request) = proposer.take_request(NodeId(node as u32), now)
                && !self.is_partitioned((process, node, true))
            {
                self.send(Event::Request(process, node, request));
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now = TICK * self.tick;
        match event {
            Event::Request(process, node, request) if self.is_up(node) => {
                let now = self.read_node_clock(node);
                if let Some(reply) = self.world.deliver_request(node, request, now) {
                    self.send_reply(process, node, reply);
                }
            }
            Event::Reply(process, node, reply) => match self.processes.get(&process) {
                Some(&resume_tick) if resume_tick > self.tick => {
                    let events = self.events.entry(resume_tick).or_default();
                    events.push(Event::Reply(process, node, reply));
                }
                Some(_) => self.world.deliver_reply(process, node, reply, now),
                None => {}
            },
            Event::Excerpt(node, excerpt) if self.is_up(node) => {
                self.world.deliver_excerpt(node, excerpt, self.covered_lsn);
            }
            Event::Put(process, expected, registration) => {
                let result = self.swap_registry(expected, registration);
                self.schedule(Event::PutResult(process, result));
            }
            Event::PutResult(process, result) => {
                let proposer = &mut self.world.processes[process].proposer;
                proposer.finish_registration(result, now);
            }
            Event::Renewal(process, node, ballot, send_time) if self.is_up(node) => {
                let now = self.read_node_clock(node);
                if self.world.deliver_renewal(process, node, ballot, now)
                    && !self.is_partitioned((process, node, false))
                {
                    self.send(Event::Grant(process, node, ballot, send_time));
                }
            }
            Event::Grant(process, node, ballot, send_time) => {
                let grants = self.world.processes[process].lease_grants.as_mut().unwrap();
                grants.record_grant(NodeId(node as u32), ballot, send_time);
                self.world.check_writers(now);
            }
            Event::Request(..) | Event::Excerpt(..) | Event::Renewal(..) => {}
        }
    }

    /// A PUT whose outcome is unknown may or may not have been stored.
    fn swap_registry(&mut self, expected: Registry, change: RegistryChange) -> Option<Registry> {
        let is_ambiguous = self.random.random_bool(self.loss_rate * 2.0);
        let is_stored = self.world.registry == expected && (!is_ambiguous || self.random.random());
        let mut updated = expected;
        updated.apply_change(change);
        if is_stored {
            self.world.registry = updated.clone();
        }
        let is_trusted = match is_ambiguous {
            true => self.world.bug == Some(Bug::TrustAmbiguousPut),
            false => is_stored,
        };
        is_trusted.then_some(updated)
    }

    fn is_partitioned(&self, link: (usize, usize, bool)) -> bool {
        (self.partitions.get(&link)).is_some_and(|&end_tick| self.tick < end_tick)
    }

    fn send_reply(&mut self, process: usize, node: usize, reply: Reply) {
        if !self.is_partitioned((process, node, false)) {
            self.send(Event::Reply(process, node, reply));
        }
    }

    fn send(&mut self, event: Event) {
        if self.random.random_bool(self.loss_rate) {
            self.schedule(event.clone());
        }
        if !self.random.random_bool(self.loss_rate) {
            self.schedule(event);
        }
    }

    fn schedule(&mut self, event: Event) {
        let is_slow = self.random.random_bool(self.loss_rate / 2.0);
        let max_delay = if is_slow { MAX_DELAY_TICK_COUNT } else { 2 };
        let tick = self.tick + self.random.random_range(1..=max_delay);
        self.events.entry(tick).or_default().push(event);
    }
}

#[test]
fn simulated_faults_violate_no_invariant() {
    let (mut term_count, mut generation_count) = (0, 0);
    let seed_count = SEED_COUNT * get_test_scale();
    for seed in 0..seed_count {
        let world = Simulation::new(seed, None).run();
        assert_eq!(world.violation, None, "seed {seed}");
        term_count += world.registry.ballot.term.0;
        generation_count += world.registry.membership.generation.0;
    }
    println!("{seed_count} seeds, {term_count} terms, {generation_count} generations");
    assert!(term_count > 10 * seed_count && generation_count > 3 * seed_count);
}

#[test]
fn lease_renewals_violate_no_invariant() {
    for seed in 0..SEED_COUNT * get_test_scale() {
        let world = Simulation::with_renewals(seed, None).run();
        assert_eq!(world.violation, None, "seed {seed}");
    }
}

#[test]
fn simulation_catches_each_seeded_lease_bug() {
    for bug in [
        Bug::RenewOutdatedBallot,
        Bug::ForgetRenewal,
        Bug::IgnoreWriterDuration,
        Bug::IgnoreRegisteredDuration,
    ] {
        let is_caught = (0..SEED_COUNT).any(|seed| {
            let world = Simulation::with_renewals(seed, Some(bug)).run();
            world.violation == Some(Violation::OverlappingLease)
        });
        assert!(is_caught, "no seed catches {bug:?}");
    }
}

#[test]
fn simulation_is_deterministic() {
    assert!(Simulation::new(7, None).run() == Simulation::new(7, None).run());
}

#[test]
fn simulation_catches_each_seeded_bug() {
    for bug in [
        Bug::SkipSync,
        Bug::SkipTruncation,
        Bug::TrustUnverifiedNodes,
        Bug::SkipJointMembership,
        Bug::IgnoreLease,
        Bug::TrustAmbiguousPut,
        Bug::TermFromDisk,
    ] {
        let finding = (0..SEED_COUNT).find_map(|seed| {
            let violation = Simulation::new(seed, Some(bug)).run().violation?;
            (violation != Violation::NoProgress).then_some((seed, violation))
        });
        println!("{bug:?}: {finding:?}");
        assert!(finding.is_some(), "no seed catches {bug:?}");
    }
}
