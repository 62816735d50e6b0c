//! The state machine of a writer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use lakeshared_types::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::election::{ElectionObstacle, Round};
use crate::replication::{Replication, Source};
use crate::{
    AcceptorState, Acknowledgement, Announcement, Ballot, EntryBuffer, LeaseGrants, Membership,
    NodeId, Registration, Registry, RegistryChange, Reply, Request, TermHistory, TermStart,
    WriterId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProposerSettings {
    /// How long an acknowledged request proves leadership. It is shorter than the acceptors' lease
    /// by the allowance for clock drift.
    pub lease_duration: Duration,
    pub heartbeat_interval: Duration,
    pub retry_interval: Duration,
    /// How long a round of votes, or a first term that does not commit, lasts.
    pub election_timeout: Duration,
    /// Limits the bytes that one acceptor was sent and has not acknowledged.
    pub max_in_flight_bytes: u64,
    /// Limits the committed bytes that are kept for acceptors that lack them.
    pub max_retained_bytes: u64,
    /// Counts unverified acceptors as verified. It loses commits if their disks did.
    pub trust_unverified_nodes: bool,
}

impl ProposerSettings {
    /// Outlasts `lease_duration` while an acceptor's clock runs at most 11% faster.
    pub fn get_acceptor_lease_duration(&self) -> Duration {
        self.lease_duration * 10 / 9
    }
}

/// A committed term in which nothing was appended yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermHandover {
    pub ballot: Ballot,
    pub log_end: Lsn,
    membership: Membership,
    pub history: TermHistory,
    pub takeover_term: Option<Term>,
    lease_expiry: Duration,
}

impl TermHandover {
    /// Returns an empty record of renewals for the term.
    pub fn create_lease_grants(&self, settings: &ProposerSettings) -> LeaseGrants {
        LeaseGrants::new(
            self.ballot,
            self.membership.clone(),
            settings.lease_duration,
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// No term is committed yet, so any log is acceptable.
    Campaigning,
    /// The log has become this writer's. An election must preserve it.
    Established,
    /// Another process may be appending in the term. This one only renews the lease.
    HandedOver,
    /// The process that resumed the term has reached an acceptor.
    Superseded,
    Deposed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Election {
    Idle,
    /// A pre-vote or a vote.
    Collecting(Round),
    RegistrationDue,
    Registering,
    /// A writer that the registry does not name as the last to take over has the votes. It must
    /// record that before its term begins.
    TakeoverDue(Round),
    RecordingTakeover(Round),
    /// A first term was won. It is abandoned at this time unless it commits, because the only
    /// acceptor that holds its log may have failed.
    Committing(Duration),
}

/// An election runs beside the replication of the current term, so commits continue while a new
/// term is being registered.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    settings: ProposerSettings,
    writer: WriterId,
    stage: Stage,
    /// The newest membership known, which can be newer than that of the current term.
    membership: Membership,
    election: Election,
    /// The term in which this writer took the log over, until it sees a later takeover. A campaigning
    /// proposer also forgets it when it registers another term, which acceptors can adopt at any time.
    takeover_term: Option<Term>,
    /// When each node is next asked to extend the lease from its vote. A winner asks while it records
    /// its takeover and, if that fails, during one more registration.
    hold_times: Option<BTreeMap<NodeId, Duration>>,
    /// A winner that has lost the object store must not block the other candidates.
    hold_deadline: Duration,
    replication: Option<Replication>,
    /// Holds at least the entries above `commit_lsn`.
    buffer: EntryBuffer,
    commit_lsn: Lsn,
    announcement: Announcement,
    lease_expiry: Duration,
}

impl Proposer {
    /// Returns a proposer that campaigns until it wins.
    pub fn new(settings: ProposerSettings, writer: WriterId, membership: Membership) -> Proposer {
        Proposer {
            settings,
            writer,
            stage: Stage::Campaigning,
            election: Election::Collecting(Round::new(
                None,
                membership.clone(),
                Duration::ZERO,
                None,
            )),
            takeover_term: None,
            membership,
            hold_times: None,
            hold_deadline: Duration::ZERO,
            replication: None,
            buffer: EntryBuffer::new(Lsn::INVALID),
            commit_lsn: Lsn::INVALID,
            announcement: Announcement::default(),
            lease_expiry: Duration::ZERO,
        }
    }

    /// Continues a term on the same clock. Each `handover` may be resumed once.
    pub fn resume(settings: ProposerSettings, handover: TermHandover) -> Proposer {
        let ballot = Ballot {
            is_resumed: true,
            ..handover.ballot
        };
        let mut proposer = Proposer::new(settings, ballot.writer, handover.membership.clone());
        let replication = Replication::new(ballot, handover.membership, handover.history);
        proposer.replication = Some(replication);
        proposer.buffer = EntryBuffer::new(handover.log_end);
        proposer.takeover_term = handover.takeover_term;
        proposer.lease_expiry = handover.lease_expiry;
        proposer.establish(handover.log_end);
        proposer
    }

    /// Passes on a term that is committed and still empty. Afterwards this proposer only renews the
    /// lease and repeats its announcement, until it is finished.
    pub fn hand_over(&mut self) -> Option<TermHandover> {
        let replication = self.replication.as_ref()?;
        let log_end = self.buffer.get_end_lsn();
        let is_ready = self.stage == Stage::Established
            && !replication.ballot.is_resumed
            && replication.history.get_last()?.start_lsn == log_end
            && replication.compute_commit_lsn().is_some();
        if !is_ready {
            return None;
        }
        self.stage = Stage::HandedOver;
        self.election = Election::Idle;
        Some(TermHandover {
            ballot: replication.ballot,
            log_end,
            membership: replication.membership.clone(),
            history: replication.history.clone(),
            takeover_term: self.takeover_term,
            lease_expiry: self.lease_expiry,
        })
    }

    /// Returns whether [`Proposer::append`] may be called.
    pub fn is_established(&self) -> bool {
        self.stage == Stage::Established
    }

    /// Returns whether the log may no longer be this writer's. This is final.
    pub fn is_deposed(&self) -> bool {
        self.stage == Stage::Deposed
    }

    /// Returns whether the proposer was deposed, or its handover was resumed.
    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Deposed | Stage::Superseded)
    }

    /// Returns the ballot of the last term that was won.
    pub fn get_ballot(&self) -> Option<Ballot> {
        Some(self.replication.as_ref()?.ballot)
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.buffer.get_end_lsn()
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.commit_lsn
    }

    /// Returns the time before which no other writer can win an election.
    pub fn get_lease_expiry(&self) -> Duration {
        self.lease_expiry
    }

    /// Returns an empty record of renewals for the current term, if that term is committed.
    pub fn create_lease_grants(&self) -> Option<LeaseGrants> {
        let term = (self.replication.as_ref()).filter(|_| self.is_established())?;
        term.compute_commit_lsn()?;
        let (membership, duration) = (term.membership.clone(), self.settings.lease_duration);
        Some(LeaseGrants::new(term.ballot, membership, duration))
    }

    /// Returns how much more a quorum of disks can hold, or `u64::MAX` while that is unknown.
    pub fn get_free_bytes(&self) -> u64 {
        let replication = self.replication.as_ref();
        let max_age = self.settings.lease_duration;
        (replication.and_then(|term| term.compute_free_bytes(max_age))).unwrap_or(u64::MAX)
    }

    /// Returns why an election that a quorum answers cannot be won. Waiting for a quorum is not
    /// reported, because it is the normal state of a standby.
    pub fn diagnose_election(&self) -> Option<ElectionObstacle> {
        let Election::Collecting(round) = &self.election else {
            return None;
        };
        let obstacle = round.find_donor(&self.settings, self.commit_lsn).err();
        obstacle.filter(|obstacle| *obstacle != ElectionObstacle::NoQuorum)
    }

    /// Returns whether the current term or the next election involves `node`.
    pub fn needs_node(&self, node: NodeId) -> bool {
        self.list_nodes().any(|member| member == node)
    }

    /// Returns the nodes for which [`Proposer::needs_node`] holds, some of them repeatedly.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let term_membership = self.replication.iter().map(|term| &term.membership);
        let memberships = term_membership.chain([&self.membership]);
        memberships.flat_map(Membership::list_nodes)
    }

    pub fn append(&mut self, entry: Bytes) {
        assert!(
            matches!(self.stage, Stage::Established | Stage::Deposed),
            "cannot append in stage {:?}",
            self.stage
        );
        if !entry.is_empty() {
            self.buffer.push(entry);
        }
    }

    pub fn announce(&mut self, announcement: Announcement) {
        assert!(
            announcement.visible_lsn <= self.commit_lsn,
            "visible_lsn {} exceeds commit_lsn {}",
            announcement.visible_lsn,
            self.commit_lsn
        );
        self.announcement.advance_to(announcement);
    }

    /// Restarts an election that has timed out. Call it about once in each retry interval.
    pub fn check_timeout(&mut self, now: Duration) {
        if let Election::Collecting(Round { deadline, .. }) | Election::Committing(deadline) =
            self.election
            && now >= deadline
        {
            self.hold_times = None;
            self.start_round(None, now);
        }
    }

    /// Returns the next request for `node`. The caller asks only when it can send, so nothing
    /// accumulates for an unreachable node.
    pub fn take_request(&mut self, node: NodeId, now: Duration) -> Option<Request> {
        if self.is_finished() {
            return None;
        }
        if let Election::Collecting(round) = &mut self.election
            && round.take_due_request(node, now, &self.settings)
        {
            let probe = Request::Probe(self.writer);
            return Some(round.ballot.map_or(probe, Request::Vote));
        }
        if let Some(hold_times) = &mut self.hold_times
            && now < self.hold_deadline
            && now > hold_times.get(&node).copied().unwrap_or_default()
        {
            hold_times.insert(node, now + self.settings.heartbeat_interval);
            return Some(Request::Hold(self.writer));
        }
        let source = Source {
            buffer: &self.buffer,
            announcement: self.announcement,
            settings: &self.settings,
            can_verify: self.stage != Stage::HandedOver,
            has_lease: now < self.lease_expiry,
        };
        self.replication.as_mut()?.take_request(node, &source, now)
    }

    /// Reports that requests to `node` may have been lost. This only speeds up recovery.
    pub fn handle_reconnection(&mut self, node: NodeId) {
        if let Some(replication) = &mut self.replication {
            replication.restart_stream(node);
        }
    }

    pub fn handle_reply(&mut self, node: NodeId, reply: Reply, now: Duration) {
        match reply {
            _ if self.is_finished() => {}
            Reply::State(state) => self.handle_state(node, &state, now),
            Reply::Acknowledgement(reply) => self.handle_acknowledgement(node, &reply, now),
        }
    }

    /// Returns a change that the caller must apply with [`Registry::apply_change`] and then report
    /// to [`Proposer::finish_registration`].
    pub fn take_registration(&mut self) -> Option<RegistryChange> {
        match &self.election {
            Election::RegistrationDue => {
                self.election = Election::Registering;
                self.takeover_term
                    .take_if(|_| self.stage == Stage::Campaigning);
                let replication = self.replication.as_ref();
                let joint_term = replication.filter(|term| term.can_leave_joint_membership());
                Some(RegistryChange::RegisterTerm(Registration {
                    writer: self.writer,
                    committed_generation: joint_term.map(|term| term.membership.generation),
                }))
            }
            Election::TakeoverDue(round) => {
                let ballot = round.ballot?;
                self.election = Election::RecordingTakeover(round.clone());
                Some(RegistryChange::RecordTakeover(
                    ballot,
                    self.settings.get_acceptor_lease_duration(),
                ))
            }
            _ => None,
        }
    }

    /// `registry` is the value that this change is known to have stored, or `None` if the change
    /// failed or its outcome is unknown.
    pub fn finish_registration(&mut self, registry: Option<Registry>, now: Duration) {
        self.hold_times
            .take_if(|_| self.election == Election::Registering);
        match (&self.election, registry) {
            (Election::Registering, Some(registry)) => {
                self.membership = registry.membership;
                self.takeover_term
                    .take_if(|term| *term != registry.takeover_term);
                self.start_round(Some(registry.ballot), now);
            }
            (Election::RecordingTakeover(round), Some(registry))
                if round.ballot == Some(registry.ballot) =>
            {
                self.hold_times = None;
                self.takeover_term = Some(registry.ballot.term);
                self.begin_term(registry.ballot, &round.clone(), now);
            }
            (Election::Registering | Election::RecordingTakeover(_), _) => {
                self.start_round(None, now)
            }
            _ => {}
        }
    }

    fn start_round(&mut self, ballot: Option<Ballot>, now: Duration) {
        let deadline = now + self.settings.election_timeout;
        let is_incumbent = self.is_established() && self.takeover_term.is_some();
        let incumbent = is_incumbent.then_some(self.writer);
        let round = Round::new(ballot, self.membership.clone(), deadline, incumbent);
        self.election = Election::Collecting(round);
    }

    fn request_election(&mut self, now: Duration) {
        if self.election == Election::Idle && self.stage == Stage::Established {
            self.start_round(None, now);
        }
    }

    fn finish(&mut self, stage: Stage) {
        self.stage = stage;
        self.election = Election::Idle;
    }

    fn establish(&mut self, log_end: Lsn) {
        self.stage = Stage::Established;
        self.election = Election::Idle;
        self.commit_lsn = log_end;
        self.announce(Announcement {
            visible_lsn: log_end,
            oldest_snapshot_lsn: log_end,
        });
    }

    fn handle_state(&mut self, node: NodeId, state: &AcceptorState, now: Duration) {
        if state.membership.generation > self.membership.generation {
            self.membership = state.membership.clone();
        }
        if let Some(replication) = &mut self.replication {
            replication.record_state(node, state);
            let ballot = replication.ballot;
            if state.ballot > ballot {
                self.handle_higher_ballot(ballot, state, now);
            }
        }
        let Election::Collecting(round) = &mut self.election else {
            return;
        };
        round.record_state(node, state);
        if round.find_donor(&self.settings, self.commit_lsn).is_err() {
            return;
        }
        let round = round.clone();
        match round.ballot {
            None => self.election = Election::RegistrationDue,
            Some(_) if self.takeover_term.is_none() => {
                self.hold_times = Some(BTreeMap::new());
                self.hold_deadline = now + 2 * self.settings.election_timeout;
                self.election = Election::TakeoverDue(round);
            }
            Some(ballot) => self.begin_term(ballot, &round, now),
        }
    }

    fn handle_higher_ballot(&mut self, own_ballot: Ballot, state: &AcceptorState, now: Duration) {
        let last_winner = state.history.get_last();
        let has_other_winner = last_winner
            .is_some_and(|start| start.term > own_ballot.term && start.writer != self.writer);
        match self.stage {
            Stage::Established | Stage::HandedOver if has_other_winner => {
                self.finish(Stage::Deposed);
            }
            Stage::HandedOver if state.ballot.writer == self.writer => {
                self.finish(Stage::Superseded);
            }
            // It cannot run an election, so the term is lost together with the lease.
            Stage::HandedOver if now >= self.lease_expiry => self.finish(Stage::Deposed),
            _ => self.request_election(now),
        }
    }

    fn begin_term(&mut self, ballot: Ballot, round: &Round, now: Duration) {
        let donor = round.find_donor(&self.settings, self.commit_lsn);
        let donor = donor.expect("the round was won");
        let start_lsn = donor.flush_lsn;
        if self.stage == Stage::Campaigning {
            self.buffer = EntryBuffer::new(start_lsn);
            self.election = Election::Committing(now + self.settings.election_timeout);
        } else {
            // The buffered entries beyond the donor's log are sent again in the new term.
            let is_own_log = donor.has_log_of(self.writer, self.commit_lsn)
                && start_lsn <= self.buffer.get_end_lsn();
            if !is_own_log {
                return self.finish(Stage::Deposed);
            }
            self.election = Election::Idle;
        }
        let history = donor.history.continue_with(TermStart {
            term: ballot.term,
            writer: self.writer,
            start_lsn,
        });
        let mut replication = Replication::new(ballot, round.membership.clone(), history);
        for (node, vote) in &round.votes {
            replication.record_state(*node, vote);
        }
        self.replication = Some(replication);
    }

    fn handle_acknowledgement(&mut self, node: NodeId, reply: &Acknowledgement, now: Duration) {
        let Some(replication) = &mut self.replication else {
            return;
        };
        replication.record_acknowledgement(node, reply);
        // A term that a losing candidate registered makes each restarted acceptor refuse this one.
        // It is overtaken now, so that a restart does not have to wait for the object store.
        let needs_new_term = reply.registered_term > replication.ballot.term
            || reply.generation > replication.membership.generation
            || replication.can_leave_joint_membership();
        self.advance_commit_lsn();
        // The term need not be committed: a new membership can be the only way to a quorum.
        if needs_new_term {
            self.request_election(now);
        }
    }

    fn advance_commit_lsn(&mut self) {
        let Some(replication) = &self.replication else {
            return;
        };
        let Some(commit_lsn) = replication.compute_commit_lsn() else {
            return;
        };
        if let Some(send_time) = replication.compute_lease_start() {
            let expiry = send_time + self.settings.lease_duration;
            self.lease_expiry = self.lease_expiry.max(expiry);
        }
        let lowest_lsn = replication.compute_lowest_flush_lsn();
        // Acknowledgements can cover entries of the process that resumed the term.
        let commit_lsn = commit_lsn.min(self.buffer.get_end_lsn());
        if self.stage == Stage::Campaigning && self.takeover_term.is_some() {
            self.establish(commit_lsn);
        }
        if self.stage == Stage::Established {
            self.commit_lsn = self.commit_lsn.max(commit_lsn);
            let retained_bytes = self.settings.max_retained_bytes;
            let retained_lsn = Lsn(self.commit_lsn.0.saturating_sub(retained_bytes));
            let discarded_lsn = lowest_lsn.clamp(retained_lsn, self.commit_lsn);
            self.buffer.discard_through(discarded_lsn);
        }
    }
}
