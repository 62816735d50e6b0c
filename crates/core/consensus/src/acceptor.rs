//! The state machine of a log node.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_types::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::{
    AcceptorState, Acknowledgement, Announcement, Append, Ballot, Elected, Incarnation, Lease,
    LeaseCell, Membership, Registry, Reply, Request, TermHistory, WriterId,
};

/// An acceptor's disk. Every change except `append` is durable when it returns.
pub trait LogStorage {
    type Error;

    fn get_history(&self) -> &TermHistory;
    /// Bytes below this LSN were trimmed, or precede the log.
    fn get_start_lsn(&self) -> Lsn;
    /// Includes entries that are not synced yet.
    fn get_end_lsn(&self) -> Lsn;
    fn get_free_bytes(&self) -> u64;
    fn append(&mut self, entry: Bytes);
    fn sync(&mut self) -> Result<(), Self::Error>;
    /// `end_lsn` is an entry boundary, and the log is synced.
    fn truncate(&mut self, end_lsn: Lsn) -> Result<(), Self::Error>;
    /// Drops all entries, and continues the log at `start_lsn`.
    fn reset(&mut self, start_lsn: Lsn) -> Result<(), Self::Error>;
    fn save_history(&mut self, history: TermHistory) -> Result<(), Self::Error>;
}

#[derive(Debug, thiserror::Error)]
pub enum AcceptorError<E> {
    #[error(transparent)]
    Storage(#[from] E),
    /// More disks were lost than the protocol tolerates, or an operator forced an election.
    #[error("term {term} would truncate the log at {end_lsn}, below the commit LSN {commit_lsn}")]
    CommittedTruncation {
        term: Term,
        end_lsn: Lsn,
        commit_lsn: Lsn,
    },
}

/// Consecutive entries of a peer's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogExcerpt {
    pub history: TermHistory,
    pub start_lsn: Lsn,
    pub entries: Vec<Bytes>,
}

impl LogExcerpt {
    /// Returns the entries, with their start LSNs, that also belong to a log with `history`.
    pub fn into_matching_entries(
        self,
        history: &TermHistory,
    ) -> impl Iterator<Item = (Lsn, Bytes)> + use<> {
        let divergence = self.history.find_divergence(history);
        locate_entries(self.start_lsn, self.entries).take_while(move |(lsn, _)| *lsn < divergence)
    }
}

fn locate_entries(start_lsn: Lsn, entries: Vec<Bytes>) -> impl Iterator<Item = (Lsn, Bytes)> {
    entries.into_iter().scan(start_lsn, |next_lsn, entry| {
        let lsn = std::mem::replace(next_lsn, *next_lsn + entry.len() as u64);
        Some((lsn, entry))
    })
}

pub struct AcceptorStart {
    /// Read after the previous incarnation stopped. Its ballot covers every vote that this node
    /// has given, so votes are not stored on the disk.
    pub registry: Registry,
    pub incarnation: Incarnation,
    /// See [`AcceptorState::required_lsn`].
    pub required_lsn: Lsn,
    pub lease_duration: Duration,
    /// A time after the previous incarnation stopped.
    pub start_time: Duration,
}

/// What an acceptor knows of the proposer whose history it has adopted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Following {
    verification_lsn: Option<Lsn>,
    /// The proposer's latest append started here.
    stream_lsn: Lsn,
    has_gap: bool,
    unacknowledged_send_time: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor<S, L = Lease> {
    storage: S,
    ballot: Ballot,
    registered_term: Term,
    membership: Membership,
    incarnation: Incarnation,
    required_lsn: Lsn,
    is_verified: bool,
    following: Option<Following>,
    announcement: Announcement,
    lease: L,
    /// The sender of the last [`Request::Release`].
    released_writer: Option<WriterId>,
}

impl<S: LogStorage, L: LeaseCell> Acceptor<S, L> {
    pub fn new(storage: S, start: AcceptorStart) -> Acceptor<S, L> {
        // Before the first term nothing was acknowledged and no lease was granted.
        let is_new_log = start.registry.ballot.term == Term(0);
        let previous_duration = start.lease_duration.max(start.registry.lease_duration);
        let lease_expiry = start.start_time + previous_duration * u32::from(!is_new_log);
        Acceptor {
            storage,
            ballot: start.registry.ballot,
            registered_term: start.registry.ballot.term,
            membership: start.registry.membership,
            incarnation: start.incarnation,
            required_lsn: start.required_lsn,
            is_verified: is_new_log,
            following: None,
            announcement: Announcement::default(),
            lease: Lease::new(start.lease_duration, lease_expiry).into(),
            released_writer: None,
        }
    }

    pub fn get_storage(&self) -> &S {
        &self.storage
    }

    /// For trimming below [`Acceptor::get_commit_lsn`], and other changes that keep the content.
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.storage
    }

    /// For [`Lease::renew_ballot`].
    pub fn get_lease_mut(&mut self) -> &mut L {
        &mut self.lease
    }

    pub fn get_ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    pub fn get_announcement(&self) -> Announcement {
        self.announcement
    }

    /// Returns the LSN through which subscribers may read this log.
    pub fn get_commit_lsn(&self) -> Lsn {
        let (start_lsn, end_lsn) = (self.storage.get_start_lsn(), self.storage.get_end_lsn());
        self.announcement.visible_lsn.clamp(start_lsn, end_lsn)
    }

    /// Returns whether the proposer streams from beyond the end of this log, so that the caller
    /// must fetch entries from peers for [`Acceptor::accept_excerpt`].
    pub fn needs_catch_up(&self) -> bool {
        let following = self.following.as_ref();
        following.is_some_and(|following| following.stream_lsn > self.storage.get_end_lsn())
    }

    /// Acknowledgements pass this on, so that the proposer need not poll the registry.
    pub fn observe_registry(&mut self, registry: Registry) {
        self.registered_term = self.registered_term.max(registry.ballot.term);
        self.observe_membership(registry.membership);
    }

    /// See [`AcceptorState::required_lsn`].
    pub fn raise_required_lsn(&mut self, lsn: Lsn) {
        self.required_lsn = self.required_lsn.max(lsn);
    }

    /// Returns the reply, unless the request is to be answered by [`Acceptor::acknowledge`].
    pub fn handle_request(
        &mut self,
        request: Request,
        now: Duration,
    ) -> Result<Option<Reply>, AcceptorError<S::Error>> {
        let writer = match request {
            Request::Probe(writer) => writer,
            Request::Release(writer) => {
                (self.lease).access_lease(|lease| lease.release_for(writer, now));
                self.released_writer = Some(writer);
                writer
            }
            // A release uses its own connection, so earlier requests can arrive after it. Accepting
            // one would grant the lease again.
            Request::Vote(ballot) | Request::Elected(Elected { ballot, .. })
                if self.released_writer == Some(ballot.writer) =>
            {
                ballot.writer
            }
            // Subscribers need the last announcement. Without an acknowledgement, no lease is due.
            Request::Append(mut append) if self.released_writer == Some(append.ballot.writer) => {
                let ballot = append.ballot;
                if ballot == self.ballot && self.following.is_some() {
                    append.send_time = None;
                    self.accept_append(append);
                }
                ballot.writer
            }
            Request::Hold(writer) => {
                self.lease.access_lease(|lease| lease.hold_for(writer, now));
                writer
            }
            Request::Vote(ballot) => {
                // Without a lease, another candidate's term would void this one's takeover.
                let grant_vote = |lease: &mut Lease| lease.grant_vote(ballot, now);
                if ballot > self.ballot && self.lease.access_lease(grant_vote) {
                    self.raise_ballot(ballot);
                }
                ballot.writer
            }
            Request::Elected(elected)
                if elected.ballot >= self.ballot && elected.incarnation == self.incarnation =>
            {
                self.lease.access_lease(|lease| {
                    lease.grant_with_duration(elected.ballot, elected.lease_duration, now)
                });
                self.adopt_history(elected)?;
                return Ok(None);
            }
            Request::Append(append) if append.ballot == self.ballot && self.following.is_some() => {
                self.lease
                    .access_lease(|lease| lease.grant_to(append.ballot, now));
                self.accept_append(append);
                return Ok(None);
            }
            Request::Elected(Elected { ballot, .. }) | Request::Append(Append { ballot, .. }) => {
                ballot.writer
            }
        };
        self.sync()?;
        Ok(Some(Reply::State(self.build_state(writer, now))))
    }

    /// Syncs once, and acknowledges all requests that were accepted since the last call.
    pub fn acknowledge(&mut self) -> Result<Option<Reply>, AcceptorError<S::Error>> {
        self.sync()?;
        Ok(self.following.as_mut().and_then(|following| {
            Some(Reply::Acknowledgement(Acknowledgement {
                ballot: self.ballot,
                registered_term: self.registered_term,
                generation: self.membership.generation,
                incarnation: self.incarnation,
                flush_lsn: self.storage.get_end_lsn(),
                free_bytes: self.storage.get_free_bytes(),
                send_time: following.unacknowledged_send_time.take()?,
                has_gap: std::mem::take(&mut following.has_gap),
            }))
        }))
    }

    /// Appends and syncs the entries of `excerpt` that continue this log. If the excerpt starts
    /// beyond the end of this log and at or below `trimmable_lsn`, the log restarts there.
    pub fn accept_excerpt(
        &mut self,
        excerpt: LogExcerpt,
        trimmable_lsn: Lsn,
    ) -> Result<(), AcceptorError<S::Error>> {
        // After a vote the log must stay as it was reported, until the winner's history arrives.
        if self.following.is_none() {
            return Ok(());
        }
        for (lsn, entry) in excerpt.into_matching_entries(self.storage.get_history()) {
            if self.storage.get_end_lsn() < lsn && lsn <= trimmable_lsn {
                self.storage.reset(lsn)?;
            }
            self.append_if_next(lsn, entry);
        }
        Ok(self.sync()?)
    }

    fn observe_membership(&mut self, membership: Membership) {
        if membership.generation > self.membership.generation {
            self.membership = membership;
        }
    }

    fn raise_ballot(&mut self, ballot: Ballot) {
        if ballot > self.ballot {
            self.ballot = ballot;
            self.following = None;
        }
    }

    fn adopt_history(&mut self, elected: Elected) -> Result<(), AcceptorError<S::Error>> {
        self.raise_ballot(elected.ballot);
        self.observe_membership(elected.membership);
        // A repeated message has the stored history, so it never truncates.
        if *self.storage.get_history() != elected.history {
            let end_lsn = self.storage.get_history().find_divergence(&elected.history);
            let commit_lsn = self.get_commit_lsn();
            if end_lsn < commit_lsn {
                return Err(AcceptorError::CommittedTruncation {
                    term: elected.ballot.term,
                    end_lsn,
                    commit_lsn,
                });
            }
            // The truncation is durable first: the new history must never describe old entries.
            self.storage.sync()?;
            if end_lsn < self.storage.get_end_lsn() {
                self.storage.truncate(end_lsn)?;
            }
            self.storage.save_history(elected.history)?;
        }
        let following = self.following.get_or_insert_default();
        following.verification_lsn = following.verification_lsn.or(elected.verification_lsn);
        following.unacknowledged_send_time = Some(elected.send_time);
        Ok(())
    }

    fn accept_append(&mut self, append: Append) {
        self.announcement.advance_to(append.announcement);
        if let Some(following) = &mut self.following {
            following.stream_lsn = append.start_lsn;
            following.has_gap |= append.start_lsn > self.storage.get_end_lsn();
            following.unacknowledged_send_time =
                following.unacknowledged_send_time.max(append.send_time);
        }
        for (lsn, entry) in locate_entries(append.start_lsn, append.entries) {
            self.append_if_next(lsn, entry);
        }
    }

    fn append_if_next(&mut self, lsn: Lsn, entry: Bytes) {
        if lsn == self.storage.get_end_lsn() && !entry.is_empty() {
            self.storage.append(entry);
        }
    }

    fn sync(&mut self) -> Result<(), S::Error> {
        self.storage.sync()?;
        let following = self.following.as_ref();
        let verification_lsn = following.and_then(|following| following.verification_lsn);
        self.is_verified |= verification_lsn.is_some_and(|lsn| lsn <= self.storage.get_end_lsn());
        Ok(())
    }

    fn build_state(&mut self, writer: WriterId, now: Duration) -> AcceptorState {
        AcceptorState {
            ballot: self.ballot,
            membership: self.membership.clone(),
            incarnation: self.incarnation,
            history: self.storage.get_history().clone(),
            flush_lsn: self.storage.get_end_lsn(),
            required_lsn: self.required_lsn,
            is_verified: self.is_verified,
            is_following: self.following.is_some(),
            can_vote: self.lease.access_lease(|lease| lease.can_vote(writer, now)),
        }
    }
}
