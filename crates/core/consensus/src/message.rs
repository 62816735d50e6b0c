//! Messages between proposers and acceptors.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_types::{Generation, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::{Membership, TermHistory};

/// A random identifier of one run of a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

/// A random identifier of one run of an acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Orders proposers. A term has one writer and one membership generation, so a ballot determines
/// both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub term: Term,
    /// Set by the process that resumed the term, so that it outranks the one that won it.
    pub is_resumed: bool,
    pub writer: WriterId,
}

impl Ballot {
    pub fn new(term: Term, writer: WriterId) -> Ballot {
        Ballot {
            term,
            is_resumed: false,
            writer,
        }
    }
}

/// The positions that subscribers learn. Neither decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    /// Committed, and visible on the writer.
    pub visible_lsn: Lsn,
    pub oldest_snapshot_lsn: Lsn,
}

impl Announcement {
    pub(crate) fn advance_to(&mut self, other: Announcement) {
        self.visible_lsn = self.visible_lsn.max(other.visible_lsn);
        self.oldest_snapshot_lsn = self.oldest_snapshot_lsn.max(other.oldest_snapshot_lsn);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// The pre-vote. It changes nothing.
    Probe(WriterId),
    Vote(Ballot),
    Elected(Elected),
    Append(Append),
    /// Ends the lease of a writer whose processes have all stopped.
    Release(WriterId),
    /// Extends the lease of a writer that does not append, which only delays elections.
    Hold(WriterId),
}

/// Makes an acceptor adopt the winner's history and drop whatever differs from it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Elected {
    pub ballot: Ballot,
    pub membership: Membership,
    pub history: TermHistory,
    /// Proves that the message was built after the acceptor started.
    pub incarnation: Incarnation,
    /// The end of the proposer's log, which covers whatever earlier incarnations acknowledged.
    /// `None` if another process may be appending in this term.
    pub verification_lsn: Option<Lsn>,
    /// The proposer relies on a lease of this length, whatever the acceptor's setting is.
    pub lease_duration: Duration,
    pub send_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    pub ballot: Ballot,
    pub start_lsn: Lsn,
    /// Entries are never split or merged, so all logs have the same entry boundaries.
    pub entries: Vec<Bytes>,
    pub announcement: Announcement,
    /// Without a lease, the proposer may have a successor that this acceptor does not hear.
    pub has_lease: bool,
    /// On the proposer's clock. `None` asks for no acknowledgement.
    pub send_time: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// Answers a probe, a vote request, and any request that the acceptor refuses.
    State(AcceptorState),
    Acknowledgement(Acknowledgement),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorState {
    /// The acceptor refuses lower ballots.
    pub ballot: Ballot,
    /// The newest membership that the acceptor knows.
    pub membership: Membership,
    pub incarnation: Incarnation,
    pub history: TermHistory,
    pub flush_lsn: Lsn,
    /// Storage has published the WAL through this LSN, or can, so no valid log ends below it.
    pub required_lsn: Lsn,
    /// Whether the log holds everything that this node has ever acknowledged and that can commit.
    pub is_verified: bool,
    /// Whether this incarnation has accepted [`Elected`] for `ballot`.
    pub is_following: bool,
    /// Whether no lease prevents a vote for the requesting writer.
    pub can_vote: bool,
}

impl AcceptorState {
    /// Returns whether the log reaches `lsn`, and `writer` won its last term. It is then a prefix of
    /// that writer's log.
    pub(crate) fn has_log_of(&self, writer: WriterId, lsn: Lsn) -> bool {
        let last_term = self.history.find_term_at(self.flush_lsn);
        self.flush_lsn >= lsn && last_term.is_some_and(|start| start.writer == writer)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub ballot: Ballot,
    /// The newest membership generation that the acceptor knows.
    pub generation: Generation,
    /// The highest term that the acceptor has seen in the registry.
    pub registered_term: Term,
    pub incarnation: Incarnation,
    pub flush_lsn: Lsn,
    /// How much more the acceptor's disk can hold.
    pub free_bytes: u64,
    /// An append started beyond the end of the log and was dropped.
    pub has_gap: bool,
    /// The `send_time` of the last request that this acknowledges.
    pub send_time: Duration,
}
