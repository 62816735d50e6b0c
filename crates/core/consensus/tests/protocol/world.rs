//! A cluster of state machines, and the invariants that it must keep. The caller is the network.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_consensus::{
    Acceptor, AcceptorStart, Ballot, Incarnation, LeaseGrants, LogExcerpt, LogStorage, NodeId,
    Proposer, ProposerSettings, Registry, RegistryChange, Reply, Request, WriterId,
};
use lakeshared_types::{Lsn, Term};

use crate::storage::{MemoryStorage, ORIGIN_LSN};

/// A defect that is injected around the state machines, to show that the invariants can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    SkipSync,
    SkipTruncation,
    /// A restarted node takes its term from its disk instead of the registry.
    TermFromDisk,
    TrustUnverifiedNodes,
    /// A membership change replaces the members at once.
    SkipJointMembership,
    /// Nodes vote while a lease is live.
    IgnoreLease,
    /// A registration with an unknown outcome counts as stored.
    TrustAmbiguousPut,
    /// The registry keeps naming the first writer, which therefore trusts unverified nodes.
    SkipTakeoverRecord,
    /// A node confirms a renewal although it has accepted a later ballot.
    RenewOutdatedBallot,
    /// A node confirms a renewal without extending its lease.
    ForgetRenewal,
    /// A node grants appends a shorter lease than the writer has asked for.
    IgnoreWriterDuration,
    /// A restarted node waits only for its own lease duration.
    IgnoreRegisteredDuration,
}

pub fn apply_registry_change(registry: &mut Registry, change: RegistryChange, bug: Option<Bug>) {
    let takeover_term = registry.takeover_term;
    registry.apply_change(change);
    if bug == Some(Bug::SkipTakeoverRecord) && takeover_term > Term(0) {
        registry.takeover_term = takeover_term;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two different bytes were committed or served at one LSN.
    ConflictingCommit,
    /// A node holds a byte that the writer of its term did not append.
    MismatchedLog,
    /// A later term's log ends below a commit.
    LostCommit,
    CommittedTruncation,
    /// A writer was elected during another writer's lease.
    OverlappingLease,
    NoProgress,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub acceptor: Acceptor<MemoryStorage>,
    incarnation: Incarnation,
    /// The disk lost data, and the node has not been verified since.
    is_damaged: bool,
    checked_lsn: Lsn,
}

/// A launcher, or the process that resumed its term. Every byte that it appends is its `tag`,
/// which is the ID of its writer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub proposer: Proposer,
    pub lease_grants: Option<LeaseGrants>,
    settings: ProposerSettings,
    tag: u8,
    /// Its appends below this LSN are recorded as committed. `None` before its first append.
    checked_lsn: Option<Lsn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub registry: Registry,
    pub nodes: Vec<Node>,
    pub processes: Vec<Process>,
    pub violation: Option<Violation>,
    /// The tag of each byte that a writer saw committed or that a node would serve.
    committed_bytes: BTreeMap<Lsn, u8>,
    /// The highest commit LSN that was reached in each term.
    commit_lsns: BTreeMap<Term, Lsn>,
    settings: ProposerSettings,
    pub bug: Option<Bug>,
}

impl World {
    /// The first `member_count` of the `node_count` nodes are members.
    pub fn new(
        (member_count, node_count): (usize, usize),
        mut settings: ProposerSettings,
        bug: Option<Bug>,
    ) -> World {
        settings.trust_unverified_nodes = bug == Some(Bug::TrustUnverifiedNodes);
        let mut world = World {
            registry: Registry::new((0..member_count as u32).map(NodeId).collect()),
            nodes: Vec::new(),
            processes: Vec::new(),
            violation: None,
            committed_bytes: BTreeMap::new(),
            commit_lsns: BTreeMap::new(),
            settings,
            bug,
        };
        let node = world.start_node(MemoryStorage::new(bug), Incarnation(0), Duration::ZERO);
        world.nodes = vec![node; node_count];
        world
    }

    /// Returns the index of a new process that campaigns.
    pub fn start_writer(&mut self) -> usize {
        self.start_writer_with_lease(self.settings.lease_duration)
    }

    pub fn start_writer_with_lease(&mut self, lease_duration: Duration) -> usize {
        let settings = ProposerSettings {
            lease_duration,
            ..self.settings
        };
        let writer = WriterId(self.processes.len() as u64 + 1);
        let membership = self.registry.membership.clone();
        self.add_process(
            Proposer::new(settings, writer, membership),
            writer,
            settings,
        )
    }

    /// Returns the index of a new process that resumes the term of `process`, if that is possible.
    pub fn hand_over(&mut self, process: usize) -> Option<usize> {
        let process = &mut self.processes[process];
        let is_launcher = process.checked_lsn.is_none();
        let handover = is_launcher.then(|| process.proposer.hand_over())??;
        let (writer, settings) = (handover.ballot.writer, process.settings);
        Some(self.add_process(Proposer::resume(settings, handover), writer, settings))
    }

    pub fn append(&mut self, process: usize, byte_count: usize) {
        let process = &mut self.processes[process];
        let proposer = &mut process.proposer;
        process.checked_lsn.get_or_insert(proposer.get_end_lsn());
        proposer.append(vec![process.tag; byte_count].into());
    }

    pub fn change_members(&mut self, members: Vec<NodeId>) {
        self.registry.begin_membership_change(members.clone());
        if self.bug == Some(Bug::SkipJointMembership) {
            self.registry.membership.members = members;
            self.registry.membership.next_members = None;
        }
    }

    /// Returns whether `node` may lose data while at most `max_damaged_count` nodes are damaged.
    pub fn can_damage(&self, node: usize, max_damaged_count: usize) -> bool {
        let damaged_count = self.nodes.iter().filter(|node| node.is_damaged).count();
        self.nodes[node].is_damaged || damaged_count < max_damaged_count
    }

    /// Restarts `node` after a power loss, or with `other_disk`.
    pub fn restart_node(&mut self, node: usize, other_disk: Option<MemoryStorage>, now: Duration) {
        let previous = &self.nodes[node];
        let is_damaged = previous.is_damaged || other_disk.is_some();
        let storage = other_disk.unwrap_or_else(|| previous.acceptor.get_storage().copy_synced());
        self.nodes[node] = self.start_node(storage, Incarnation(previous.incarnation.0 + 1), now);
        self.nodes[node].is_damaged = is_damaged && !self.nodes[node].acceptor.is_verified();
    }

    pub fn deliver_request(
        &mut self,
        node: usize,
        mut request: Request,
        now: Duration,
    ) -> Option<Reply> {
        if let Request::Elected(elected) = &mut request
            && matches!(self.bug, Some(Bug::IgnoreLease | Bug::IgnoreWriterDuration))
        {
            elected.lease_duration = Duration::ZERO;
        }
        let result = self.nodes[node].acceptor.handle_request(request, now);
        let reply = result.unwrap_or_else(|_| {
            self.report(Violation::CommittedTruncation);
            None
        });
        self.check_node(node);
        reply
    }

    /// Returns whether `node` grants the renewal.
    pub fn deliver_renewal(
        &mut self,
        process: usize,
        node: usize,
        ballot: Ballot,
        now: Duration,
    ) -> bool {
        let duration = self.processes[process]
            .settings
            .get_acceptor_lease_duration();
        let lease = self.nodes[node].acceptor.get_lease_mut();
        match self.bug {
            Some(Bug::ForgetRenewal) => lease.clone().renew_ballot(ballot, duration, now),
            bug => {
                lease.renew_ballot(ballot, duration, now) || bug == Some(Bug::RenewOutdatedBallot)
            }
        }
    }

    pub fn acknowledge(&mut self, node: usize) -> Option<Reply> {
        let reply = self.nodes[node].acceptor.acknowledge().unwrap();
        self.check_node(node);
        reply
    }

    pub fn deliver_excerpt(&mut self, node: usize, excerpt: LogExcerpt, trimmable_lsn: Lsn) {
        let acceptor = &mut self.nodes[node].acceptor;
        acceptor.accept_excerpt(excerpt, trimmable_lsn).unwrap();
        self.check_node(node);
    }

    pub fn deliver_reply(&mut self, process: usize, node: usize, reply: Reply, now: Duration) {
        let proposer = &mut self.processes[process].proposer;
        proposer.handle_reply(NodeId(node as u32), reply, now);
        self.record_commits(process);
        self.check_writers(now);
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        let commit_lsns = self.commit_lsns.values();
        commit_lsns.copied().max().unwrap_or(ORIGIN_LSN)
    }

    pub fn report(&mut self, violation: Violation) {
        self.violation.get_or_insert(violation);
    }

    fn add_process(
        &mut self,
        proposer: Proposer,
        writer: WriterId,
        settings: ProposerSettings,
    ) -> usize {
        let index = self.processes.len();
        self.processes.push(Process {
            proposer,
            lease_grants: None,
            settings,
            tag: writer.0.try_into().unwrap(),
            checked_lsn: None,
        });
        index
    }

    fn start_node(&self, storage: MemoryStorage, incarnation: Incarnation, now: Duration) -> Node {
        let mut registry = self.registry.clone();
        if self.bug == Some(Bug::TermFromDisk) && registry.ballot.term > Term(0) {
            let last_term = storage.get_history().get_last();
            registry.ballot.term = last_term.map_or(Term(1), |start| start.term);
            registry.ballot.writer = last_term.map_or(WriterId(0), |start| start.writer);
        }
        if matches!(
            self.bug,
            Some(Bug::IgnoreLease | Bug::IgnoreRegisteredDuration)
        ) {
            registry.lease_duration = Duration::ZERO;
        }
        let start = AcceptorStart {
            registry,
            incarnation,
            required_lsn: Lsn::INVALID,
            lease_duration: match self.bug {
                Some(Bug::IgnoreLease) => Duration::ZERO,
                _ => self.settings.lease_duration * 10 / 9,
            },
            start_time: now,
        };
        Node {
            acceptor: Acceptor::new(storage, start),
            incarnation,
            is_damaged: false,
            checked_lsn: Lsn::INVALID,
        }
    }

    fn record_byte(&mut self, lsn: Lsn, tag: u8) {
        if *self.committed_bytes.entry(lsn).or_insert(tag) != tag {
            self.report(Violation::ConflictingCommit);
        }
    }

    fn check_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.is_damaged &= !node.acceptor.is_verified();
        if !node.acceptor.get_storage().has_matching_tail() {
            self.violation.get_or_insert(Violation::MismatchedLog);
        }
        let commit_lsn = node.acceptor.get_commit_lsn();
        let checked_lsn = std::mem::replace(&mut node.checked_lsn, commit_lsn);
        let entries = node.acceptor.get_storage().list_entries_from(checked_lsn);
        let served_entries = entries.iter().take_while(|(lsn, _)| *lsn < commit_lsn);
        for (start_lsn, entry) in served_entries.cloned().collect::<Vec<_>>() {
            for (offset, tag) in (0..).zip(entry) {
                self.record_byte(start_lsn + offset, tag);
            }
        }
    }

    fn record_commits(&mut self, process: usize) {
        let process = &mut self.processes[process];
        let (commit_lsn, tag) = (process.proposer.get_commit_lsn(), process.tag);
        if let Some(ballot) = process.proposer.get_ballot() {
            let highest_lsn = self.commit_lsns.entry(ballot.term).or_default();
            *highest_lsn = commit_lsn.max(*highest_lsn);
        }
        if let Some(checked_lsn) = &mut process.checked_lsn {
            for lsn in std::mem::replace(checked_lsn, commit_lsn).0..commit_lsn.0 {
                self.record_byte(Lsn(lsn), tag);
            }
        }
    }

    pub fn check_writers(&mut self, now: Duration) {
        let proposers = self.processes.iter().map(|process| &process.proposer);
        let winners = proposers.filter_map(|proposer| Some((proposer.get_ballot()?, proposer)));
        let has_lost_commit = winners.clone().any(|(ballot, proposer)| {
            let mut earlier_commits = self.commit_lsns.range(..ballot.term);
            earlier_commits.any(|(_, &lsn)| proposer.get_end_lsn() < lsn)
        });
        let renewed_leases = (self.processes.iter())
            .filter_map(|process| process.lease_grants.as_ref())
            .map(|grants| (grants.get_ballot(), grants.compute_lease_expiry()));
        let has_overlap = (winners.clone())
            .map(|(ballot, proposer)| (ballot, proposer.get_lease_expiry()))
            .chain(renewed_leases)
            .filter(|(_, expiry)| now < *expiry)
            .any(|(holder, _)| {
                let mut others = winners.clone();
                others.any(|(other, _)| other.term > holder.term && other.writer != holder.writer)
            });
        if has_lost_commit {
            self.report(Violation::LostCommit);
        }
        if has_overlap {
            self.report(Violation::OverlappingLease);
        }
    }
}
