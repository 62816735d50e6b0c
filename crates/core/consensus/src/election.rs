//! One round of pre-votes or votes.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_types::Lsn;

use crate::{AcceptorState, Ballot, Membership, NodeId, ProposerSettings, WriterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ElectionObstacle {
    #[error("no majority of log nodes is reachable and free of another writer's lease")]
    NoQuorum,
    #[error(
        "the reachable log nodes have restarted and may lack commits; start the other members, or \
         set log.trust_unverified_nodes if they are lost"
    )]
    Unverified,
    #[error(
        "the log ends at {log_end}, but storage has the WAL through {required_lsn}; start a log \
         node that has it, or restore the cluster"
    )]
    BehindManifests { log_end: Lsn, required_lsn: Lsn },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Round {
    /// `None` in a pre-vote.
    pub(crate) ballot: Option<Ballot>,
    pub(crate) membership: Membership,
    pub(crate) deadline: Duration,
    pub(crate) votes: BTreeMap<NodeId, AcceptorState>,
    /// The proposer, if it knows every commit because no other writer has taken the log over since
    /// it did. A pre-vote assumes that of an established proposer.
    incumbent: Option<WriterId>,
    next_send_times: BTreeMap<NodeId, Duration>,
}

impl Round {
    pub(crate) fn new(
        ballot: Option<Ballot>,
        membership: Membership,
        deadline: Duration,
        incumbent: Option<WriterId>,
    ) -> Round {
        Round {
            ballot,
            membership,
            deadline,
            votes: BTreeMap::new(),
            incumbent,
            next_send_times: BTreeMap::new(),
        }
    }

    /// Returns whether a request to `node` is due, and if so schedules the next one.
    pub(crate) fn take_due_request(
        &mut self,
        node: NodeId,
        now: Duration,
        settings: &ProposerSettings,
    ) -> bool {
        let has_voted = self.votes.get(&node).is_some_and(|vote| vote.is_verified);
        let send_time = self.next_send_times.get(&node).copied().unwrap_or_default();
        if has_voted || now < send_time || !self.membership.contains(node) {
            return false;
        }
        let next_send_time = now + settings.retry_interval;
        if next_send_time > now {
            self.next_send_times.insert(node, next_send_time);
        }
        true
    }

    pub(crate) fn record_state(&mut self, node: NodeId, state: &AcceptorState) {
        // A state with the round's ballot is a vote, whichever request it answers: the acceptor
        // accepts nothing from earlier terms any more. `can_vote` still matters, because a restart
        // raises the ballot without regard to leases.
        let is_vote = state.can_vote && self.ballot.is_none_or(|ballot| ballot == state.ballot);
        if is_vote && self.membership.contains(node) {
            self.votes.insert(node, state.clone());
        }
    }

    /// Returns the vote with the most advanced log, if the votes prove that it holds every
    /// committed entry. `commit_lsn` is the proposer's own.
    pub(crate) fn find_donor(
        &self,
        settings: &ProposerSettings,
        commit_lsn: Lsn,
    ) -> Result<&AcceptorState, ElectionObstacle> {
        let has_voted = |node| self.votes.contains_key(&node);
        let is_trusted = |node| {
            let vote = self.votes.get(&node);
            vote.map(|vote| vote.is_verified || settings.trust_unverified_nodes)
        };
        let donor = self.votes.values().max_by_key(|vote| {
            let last_term = vote.history.find_term_at(vote.flush_lsn);
            (last_term.map(|start| start.term), vote.flush_lsn)
        });
        let donor = donor
            .filter(|_| self.membership.compute_quorum_value(has_voted))
            .ok_or(ElectionObstacle::NoQuorum)?;
        let has_all_commits = self.membership.can_elect_new_writer(is_trusted)
            || self
                .incumbent
                .is_some_and(|writer| donor.has_log_of(writer, commit_lsn));
        if !has_all_commits {
            return Err(ElectionObstacle::Unverified);
        }
        match self.votes.values().map(|vote| vote.required_lsn).max() {
            Some(required_lsn) if required_lsn > donor.flush_lsn => {
                Err(ElectionObstacle::BehindManifests {
                    log_end: donor.flush_lsn,
                    required_lsn,
                })
            }
            _ => Ok(donor),
        }
    }
}
