//! The record in the object store that allocates terms and holds the membership.

use std::time::Duration;

use lakeshared_types::{Generation, Term};
use serde::{Deserialize, Serialize};

use crate::{Ballot, Membership, NodeId, WriterId};

/// Changed only by compare-and-swap. So each term has one owner, and no acceptor has ever seen a
/// term above the stored one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Registry {
    /// The highest term, and the writer that registered it.
    pub ballot: Ballot,
    pub membership: Membership,
    /// The last term in which the log passed to a new writer. Before this names its term, a new
    /// writer changes no acceptor's log.
    pub takeover_term: Term,
    /// The lease that this writer asks for, or zero after its release. A restarted acceptor may have granted it.
    pub lease_duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RegistryChange {
    RegisterTerm(Registration),
    /// A new writer with this lease duration has won this ballot. It has no effect once a later term
    /// is registered.
    RecordTakeover(Ballot, Duration),
}

/// A proposer's request for a new term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Registration {
    pub writer: WriterId,
    /// A joint membership under which the proposer has committed a term.
    pub committed_generation: Option<Generation>,
}

impl Registry {
    pub fn new(members: Vec<NodeId>) -> Registry {
        Registry {
            ballot: Ballot::new(Term(0), WriterId(0)),
            membership: Membership {
                generation: Generation(1),
                members,
                next_members: None,
            },
            takeover_term: Term(0),
            lease_duration: Duration::ZERO,
        }
    }

    pub fn apply_change(&mut self, change: RegistryChange) {
        match change {
            RegistryChange::RegisterTerm(registration) => self.register_term(registration),
            RegistryChange::RecordTakeover(ballot, lease_duration) if ballot == self.ballot => {
                self.takeover_term = ballot.term;
                self.lease_duration = lease_duration;
            }
            RegistryChange::RecordTakeover(..) => {}
        }
    }

    /// Records that no process of the writer that took the log over in `takeover_term` trusts its
    /// lease any more. It has no effect after a later takeover.
    pub fn record_release(&mut self, takeover_term: Term) {
        if self.takeover_term == takeover_term {
            self.lease_duration = Duration::ZERO;
        }
    }

    /// Allocates the next term. A joint membership ends here once a term has been committed under
    /// it: a majority of the next members then holds the log, and a majority of the previous
    /// members refuses every earlier term.
    pub fn register_term(&mut self, registration: Registration) {
        self.ballot = Ballot::new(self.ballot.term.next(), registration.writer);
        let membership = &mut self.membership;
        if registration.committed_generation == Some(membership.generation)
            && let Some(next_members) = membership.next_members.take()
        {
            membership.members = next_members;
            membership.generation = membership.generation.next();
        }
    }

    /// Makes later terms joint. It replaces an unfinished change, which is safe because every joint
    /// quorum contains a majority of `members`.
    pub fn begin_membership_change(&mut self, next_members: Vec<NodeId>) {
        self.membership.next_members = Some(next_members);
        self.membership.generation = self.membership.generation.next();
    }
}
