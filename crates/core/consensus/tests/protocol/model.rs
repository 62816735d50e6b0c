//! Explores every order of elections, appends, delays and restarts within small bounds.
//!
//! Time stands still and leases have no length, so any writer can campaign at any moment. A request
//! and its reply are one step. A lost request is a step that is not taken, and a held reply arrives
//! later or never.

use std::time::Duration;

use lakeshared_consensus::{
    LogStorage, NodeId, ProposerSettings, RegistryChange, Reply, Request, WriterId,
};
use lakeshared_types::Lsn;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::get_test_scale;
use crate::storage::MemoryStorage;
use crate::world::{Bug, World, apply_registry_change};

const NOW: Duration = Duration::ZERO;
const SETTINGS: ProposerSettings = ProposerSettings {
    lease_duration: Duration::ZERO,
    heartbeat_interval: Duration::ZERO,
    retry_interval: Duration::ZERO,
    election_timeout: Duration::ZERO,
    max_in_flight_bytes: 8,
    max_retained_bytes: 0,
    trust_unverified_nodes: false,
};
/// A refusal, the history, and an append.
const MAX_EXCHANGE_LENGTH: usize = 3;
const THREAD_COUNT: usize = 4;
const WALK_COUNT: u64 = 2000;
const WALK_LENGTH: usize = 200;
const SAFETY: &str = "no invariant is violated";
const COVERAGE: &str = "the last allowed term leads";

/// How often each action may still happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    terms: u8,
    appends: u8,
    held_replies: u8,
    restarts: u8,
    disk_losses: u8,
    /// The number of nodes that the one membership change replaces.
    replaced_nodes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    budget: Budget,
    held_reply: Option<(usize, usize, Reply)>,
    /// The processes that have registered a term. The others send nothing.
    active_count: usize,
}

impl State {
    /// Returns whether the elections and the membership change have happened, and the last term leads.
    fn has_finished(&self) -> bool {
        let last_ballot = Some(self.world.registry.ballot);
        let mut proposers = self.world.processes.iter().map(|process| &process.proposer);
        (self.budget.terms, self.budget.replaced_nodes) == (0, 0)
            && proposers
                .any(|proposer| proposer.is_established() && proposer.get_ballot() == last_ballot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A pre-vote among all nodes, and the registration.
    Campaign {
        process: usize,
    },
    RecordTakeover {
        process: usize,
    },
    Exchange {
        process: usize,
        node: usize,
    },
    HoldReply {
        process: usize,
        node: usize,
    },
    DeliverHeldReply,
    Append {
        process: usize,
    },
    CatchUp {
        node: usize,
        peer: usize,
    },
    Restart {
        node: usize,
    },
    EmptyDisk {
        node: usize,
    },
    RollBackDisk {
        node: usize,
    },
    ReplaceFirstNodes,
}

struct Protocol {
    initial: State,
    member_count: usize,
}

impl Protocol {
    /// Starts with a first writer that all members follow, and a second that is about to campaign.
    fn new(member_count: usize, budget: Budget, bug: Option<Bug>) -> Protocol {
        let node_count = member_count + usize::from(budget.replaced_nodes);
        let mut world = World::new((member_count, node_count), SETTINGS, bug);
        let first_writer = world.start_writer();
        run_campaign(&mut world, first_writer).expect("the first pre-vote succeeds");
        for node in (0..member_count).cycle().take(member_count * 6) {
            run_exchange(&mut world, first_writer, node);
            change_registry(&mut world, first_writer);
        }
        world.start_writer();
        let initial = State {
            world,
            budget,
            held_reply: None,
            active_count: 1,
        };
        Protocol {
            initial,
            member_count,
        }
    }

    fn lose_disk(&self, state: &mut State, node: usize, disk: MemoryStorage) -> Option<()> {
        spend(&mut state.budget.disk_losses)?;
        let can_damage = state.world.can_damage(node, self.member_count / 2);
        can_damage.then(|| state.world.restart_node(node, Some(disk), NOW))
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let (world, budget) = (&mut state.world, &mut state.budget);
        match action {
            Action::Campaign { process } => {
                spend(&mut budget.terms)?;
                run_campaign(world, process)?;
                state.active_count = state.active_count.max(process + 1);
            }
            Action::RecordTakeover { process } => {
                let change = change_registry(world, process)?;
                matches!(change, RegistryChange::RecordTakeover(..)).then_some(())?;
            }
            Action::Exchange { process, node } => {
                run_exchange(world, process, node);
                answer_probes(world, process);
            }
            Action::HoldReply { process, node } => {
                spend(&mut budget.held_replies)?;
                state.held_reply = Some((process, node, send_request(world, process, node)?));
            }
            Action::DeliverHeldReply => {
                let (process, node, reply) = state.held_reply.take()?;
                world.deliver_reply(process, node, reply, NOW);
            }
            Action::Append { process } => {
                spend(&mut budget.appends)?;
                world.append(process, 1);
            }
            Action::CatchUp { node, peer } => {
                let end_lsn = world.nodes[node].acceptor.get_storage().get_end_lsn();
                let excerpt = world.nodes[peer]
                    .acceptor
                    .get_storage()
                    .read_excerpt(end_lsn, 1);
                world.deliver_excerpt(node, excerpt, Lsn::INVALID);
            }
            Action::Restart { node } => {
                spend(&mut budget.restarts)?;
                world.restart_node(node, None, NOW);
            }
            Action::EmptyDisk { node } => {
                let disk = MemoryStorage::new(world.bug);
                self.lose_disk(state, node, disk)?;
            }
            Action::RollBackDisk { node } => {
                let disk = self.initial.world.nodes[node].acceptor.get_storage();
                self.lose_disk(state, node, disk.clone())?;
            }
            Action::ReplaceFirstNodes => {
                spend(&mut budget.replaced_nodes)?;
                let replaced_count = usize::from(self.initial.budget.replaced_nodes);
                let members = (replaced_count..world.nodes.len()).map(|node| NodeId(node as u32));
                world.change_members(members.collect());
                for node in &mut world.nodes {
                    node.acceptor.observe_registry(world.registry.clone());
                }
                budget.replaced_nodes = 0;
            }
        }
        Some(())
    }
}

fn spend(remaining_count: &mut u8) -> Option<()> {
    remaining_count
        .checked_sub(1)
        .map(|count| *remaining_count = count)
}

fn send_request(world: &mut World, process: usize, node: usize) -> Option<Reply> {
    let proposer = &mut world.processes[process].proposer;
    let request = proposer.take_request(NodeId(node as u32), NOW)?;
    let reply = world.deliver_request(node, request, NOW);
    reply.or_else(|| world.acknowledge(node))
}

/// Exchanges messages until the node's ballot or log changes, the process wins or commits, or
/// nothing is left to say. The process never learns that another writer has a higher ballot, which
/// is the worst case.
fn run_exchange(world: &mut World, process: usize, node: usize) {
    let observe = |world: &World| {
        let (acceptor, proposer) = (
            &world.nodes[node].acceptor,
            &world.processes[process].proposer,
        );
        let end_lsn = acceptor.get_storage().get_end_lsn();
        (
            acceptor.get_ballot(),
            end_lsn,
            proposer.get_ballot(),
            proposer.get_commit_lsn(),
        )
    };
    let initial = observe(world);
    for _ in 0..MAX_EXCHANGE_LENGTH {
        let Some(reply) = send_request(world, process, node) else {
            return;
        };
        let writer = WriterId(process as u64 + 1);
        let own_ballot = world.processes[process].proposer.get_ballot();
        if let Reply::State(state) = &reply
            && state.ballot.writer != writer
            && Some(state.ballot) > own_ballot
        {
            return;
        }
        world.deliver_reply(process, node, reply, NOW);
        if observe(world) != initial {
            return;
        }
    }
}

/// Answers the probes that `process` has to send. They change no node, so their order matters little.
fn answer_probes(world: &mut World, process: usize) {
    for node in 0..world.nodes.len() {
        let mut proposer = world.processes[process].proposer.clone();
        if let Some(probe @ Request::Probe(_)) = proposer.take_request(NodeId(node as u32), NOW)
            && let Some(reply) = world.deliver_request(node, probe, NOW)
        {
            world.deliver_reply(process, node, reply, NOW);
        }
    }
}

fn run_campaign(world: &mut World, process: usize) -> Option<()> {
    // The first node that reports a higher ballot makes an incumbent start an election.
    let probe = Request::Probe(WriterId(process as u64 + 1));
    let node =
        (0..world.nodes.len()).max_by_key(|&node| world.nodes[node].acceptor.get_ballot())?;
    let reply = world.deliver_request(node, probe, NOW)?;
    world.deliver_reply(process, node, reply, NOW);
    world.processes[process].proposer.check_timeout(NOW);
    answer_probes(world, process);

    let change = change_registry(world, process)?;
    matches!(change, RegistryChange::RegisterTerm(_)).then_some(())
}

fn change_registry(world: &mut World, process: usize) -> Option<RegistryChange> {
    let proposer = &mut world.processes[process].proposer;
    let change = proposer.take_registration()?;
    apply_registry_change(&mut world.registry, change, world.bug);
    proposer.finish_registration(Some(world.registry.clone()), NOW);
    Some(change)
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.initial.clone()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (world, budget) = (&state.world, state.budget);
        let mut add_action =
            |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        let nodes = 0..world.nodes.len();
        for process in 0..world.processes.len() {
            let is_established = world.processes[process].proposer.is_established();
            add_action(budget.terms > 0, Action::Campaign { process });
            add_action(!is_established, Action::RecordTakeover { process });
            add_action(
                budget.appends > 0 && is_established,
                Action::Append { process },
            );
            for node in nodes.clone().filter(|_| process < state.active_count) {
                add_action(true, Action::Exchange { process, node });
                add_action(budget.held_replies > 0, Action::HoldReply { process, node });
            }
        }
        for node in nodes.clone() {
            let needs_catch_up = world.nodes[node].acceptor.needs_catch_up();
            for peer in nodes.clone().filter(|&peer| peer != node) {
                add_action(needs_catch_up, Action::CatchUp { node, peer });
            }
        }
        // The nodes start alike, so the first n faults need only the first n nodes.
        let (initial, changes) = (self.initial.budget, self.initial.budget.replaced_nodes);
        let fault_count = usize::from(initial.restarts + initial.disk_losses);
        let first_node = usize::from(changes > 0);
        for node in nodes.skip(first_node).take(fault_count) {
            add_action(budget.restarts > 0, Action::Restart { node });
            add_action(budget.disk_losses > 0, Action::EmptyDisk { node });
            add_action(budget.disk_losses > 0, Action::RollBackDisk { node });
        }
        add_action(state.held_reply.is_some(), Action::DeliverHeldReply);
        add_action(budget.replaced_nodes > 0, Action::ReplaceFirstNodes);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Protocol>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.world.violation.is_none()),
            Property::sometimes(COVERAGE, |_, state: &State| state.has_finished()),
        ]
    }
}

const BASE: Budget = Budget {
    terms: 1,
    appends: 1,
    held_replies: 0,
    restarts: 0,
    disk_losses: 0,
    replaced_nodes: 0,
};
const DISK_LOSS: Budget = Budget {
    disk_losses: 1,
    ..BASE
};
const ALL_FAULTS: Budget = Budget {
    terms: 4,
    appends: 4,
    held_replies: 2,
    restarts: 2,
    disk_losses: 2,
    replaced_nodes: 1,
};

fn check_exhaustively(protocol: Protocol) -> impl Checker<Protocol> {
    let checker = protocol.checker().threads(THREAD_COUNT);
    checker
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join()
}

fn assert_safe_in_all_states(member_count: usize, budget: Budget) {
    let checker = check_exhaustively(Protocol::new(member_count, budget, None));
    let state_count = checker.unique_state_count();
    println!("{member_count} nodes, {budget:?}: {state_count} states");
    checker.assert_properties();
}

#[test]
fn three_nodes_are_safe_in_all_states() {
    for budget in [
        DISK_LOSS,
        Budget { terms: 2, ..BASE },
        Budget { appends: 2, ..BASE },
        Budget {
            held_replies: 1,
            ..BASE
        },
        Budget {
            restarts: 1,
            ..BASE
        },
    ] {
        assert_safe_in_all_states(3, budget);
    }
    if get_test_scale() > 1 {
        assert_safe_in_all_states(
            3,
            Budget {
                terms: 2,
                ..DISK_LOSS
            },
        );
        assert_safe_in_all_states(
            3,
            Budget {
                held_replies: 1,
                ..DISK_LOSS
            },
        );
    }
}

#[test]
fn five_nodes_are_safe_in_all_states() {
    assert_safe_in_all_states(
        5,
        Budget {
            appends: 0,
            ..DISK_LOSS
        },
    );
    if get_test_scale() > 1 {
        assert_safe_in_all_states(5, BASE);
    }
}

#[test]
fn membership_change_is_safe_in_all_states() {
    let change = Budget {
        replaced_nodes: 1,
        ..BASE
    };
    assert_safe_in_all_states(3, change);
    if get_test_scale() > 1 {
        assert_safe_in_all_states(3, Budget { terms: 2, ..change });
    }
}

/// stateright 0.31 cannot replay its own random walks if `next_state` ever returns `None`.
fn run_random_walk(protocol: &Protocol, seed: u64) -> (State, Vec<Action>) {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut state, mut path) = (protocol.initial.clone(), Vec::new());
    for _ in 0..WALK_LENGTH {
        let mut actions = Vec::new();
        protocol.actions(&state, &mut actions);
        // With equal weights, all faults would be spent in the first steps.
        let get_weight = |action: &Action| match action {
            Action::Exchange { .. }
            | Action::CatchUp { .. }
            | Action::Append { .. }
            | Action::RecordTakeover { .. } => 10,
            Action::Campaign { .. } | Action::ReplaceFirstNodes => 3,
            _ => 1,
        };
        let action = *actions.choose_weighted(&mut random, get_weight).unwrap();
        if let Some(next_state) = protocol.next_state(&state, action) {
            state = next_state;
            path.push(action);
        }
    }
    (state, path)
}

#[test]
fn random_walks_with_all_faults_are_safe() {
    for member_count in [3, 5] {
        let protocol = Protocol::new(member_count, ALL_FAULTS, None);
        let mut covered_count = 0;
        for seed in 0..WALK_COUNT * get_test_scale() {
            let (state, path) = run_random_walk(&protocol, seed);
            assert_eq!(state.world.violation, None, "seed {seed}: {path:?}");
            covered_count += u64::from(state.has_finished());
        }
        println!("{member_count} nodes: {covered_count} walks reached the last term");
        assert!(covered_count > WALK_COUNT / 20);
    }
}

#[test]
fn model_catches_each_seeded_bug() {
    for (bug, budget) in [
        (Bug::SkipTruncation, BASE),
        (
            Bug::TermFromDisk,
            Budget {
                restarts: 1,
                ..BASE
            },
        ),
        (Bug::TrustUnverifiedNodes, DISK_LOSS),
        (
            Bug::SkipTakeoverRecord,
            Budget {
                terms: 2,
                ..DISK_LOSS
            },
        ),
        (
            Bug::SkipSync,
            Budget {
                restarts: 2,
                ..BASE
            },
        ),
        (
            Bug::SkipJointMembership,
            Budget {
                replaced_nodes: 2,
                ..BASE
            },
        ),
    ] {
        let checker = check_exhaustively(Protocol::new(3, budget, Some(bug)));
        let path = checker.discovery(SAFETY);
        let path = path.unwrap_or_else(|| panic!("the model does not catch {bug:?}"));
        println!("{bug:?}: {:?}", path.last_state().world.violation);
    }
}
