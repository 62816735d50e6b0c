//! An acceptor's lease, and its renewal apart from the log.
//!
//! An acknowledged append renews the lease too, but waits behind earlier entries in the proposer, on
//! the connection and on the disk. A renewal needs only the [`Lease`].

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Ballot, Membership, NodeId, WriterId};

/// An acceptor's promise to vote for no other writer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    configured_duration: Duration,
    /// What the holder has asked for since the last vote.
    duration: Option<Duration>,
    /// The acceptor's ballot. `None` for a lease that an earlier incarnation may have granted, and
    /// after a release, so that a delayed hold or renewal has no effect.
    holder: Option<Ballot>,
    expiry: Duration,
    /// A vote lasts `configured_duration`, until the holder asks for its own. No writer counts on it.
    vote_expiry: Duration,
}

impl Lease {
    pub(crate) fn new(duration: Duration, expiry: Duration) -> Lease {
        Lease {
            configured_duration: duration,
            duration: None,
            holder: None,
            expiry,
            vote_expiry: Duration::ZERO,
        }
    }

    /// Extends the lease, and returns `true`, if the acceptor has accepted nothing after `ballot`.
    /// The lease of another ballot of the same writer is extended too, but proves nothing.
    pub fn renew_ballot(&mut self, ballot: Ballot, duration: Duration, now: Duration) -> bool {
        let is_holder = self.holder == Some(ballot);
        if is_holder {
            self.grant_with_duration(ballot, duration, now);
        } else {
            self.hold_for(ballot.writer, now);
        }
        is_holder
    }

    pub(crate) fn grant_with_duration(
        &mut self,
        ballot: Ballot,
        duration: Duration,
        now: Duration,
    ) {
        (self.duration, self.vote_expiry) = (Some(duration), Duration::ZERO);
        self.grant_to(ballot, now);
    }

    /// `now` can be older than that of a concurrent renewal.
    pub(crate) fn grant_to(&mut self, ballot: Ballot, now: Duration) {
        self.holder = Some(ballot);
        match self.duration {
            Some(duration) => self.expiry = self.expiry.max(now + duration),
            None => self.vote_expiry = now + self.configured_duration,
        }
    }

    /// Grants the lease to `ballot`, and returns `true`, unless another writer's lease is live.
    pub(crate) fn grant_vote(&mut self, ballot: Ballot, now: Duration) -> bool {
        let can_vote = self.can_vote(ballot.writer, now);
        if can_vote {
            self.duration = None;
            self.grant_to(ballot, now);
        }
        can_vote
    }

    pub(crate) fn hold_for(&mut self, writer: WriterId, now: Duration) {
        if let Some(ballot) = self.find_ballot(writer) {
            self.grant_to(ballot, now);
        }
    }

    pub(crate) fn release_for(&mut self, writer: WriterId, now: Duration) {
        if self.find_ballot(writer).is_some() {
            (self.holder, self.expiry, self.vote_expiry) = (None, now, Duration::ZERO);
        }
    }

    pub fn can_vote(&self, writer: WriterId, now: Duration) -> bool {
        now >= self.expiry.max(self.vote_expiry) || self.find_ballot(writer).is_some()
    }

    fn find_ballot(&self, writer: WriterId) -> Option<Ballot> {
        self.holder.filter(|ballot| ballot.writer == writer)
    }
}

/// Where an acceptor keeps its lease.
pub trait LeaseCell: From<Lease> {
    /// Runs `action` atomically.
    fn access_lease<T>(&mut self, action: impl FnOnce(&mut Lease) -> T) -> T;
}

impl LeaseCell for Lease {
    fn access_lease<T>(&mut self, action: impl FnOnce(&mut Lease) -> T) -> T {
        action(self)
    }
}

/// Lets other threads renew the lease while the acceptor writes to its disk.
#[derive(Clone, Debug)]
pub struct SharedLease(Arc<Mutex<Lease>>);

impl From<Lease> for SharedLease {
    fn from(lease: Lease) -> SharedLease {
        SharedLease(Arc::new(lease.into()))
    }
}

impl LeaseCell for SharedLease {
    fn access_lease<T>(&mut self, action: impl FnOnce(&mut Lease) -> T) -> T {
        action(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// The renewals that acceptors have granted in one committed term.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseGrants {
    ballot: Ballot,
    membership: Membership,
    lease_duration: Duration,
    send_times: BTreeMap<NodeId, Duration>,
}

impl LeaseGrants {
    pub(crate) fn new(ballot: Ballot, membership: Membership, lease_duration: Duration) -> Self {
        LeaseGrants {
            ballot,
            membership,
            lease_duration,
            send_times: BTreeMap::new(),
        }
    }

    pub fn get_ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Records that [`Lease::renew_ballot`] succeeded on `node` for a request from `send_time`.
    pub fn record_grant(&mut self, node: NodeId, ballot: Ballot, send_time: Duration) {
        if ballot == self.ballot {
            let latest_time = self.send_times.entry(node).or_default();
            *latest_time = send_time.max(*latest_time);
        }
    }

    /// Returns a time before which no other writer can win an election.
    pub fn compute_lease_expiry(&self) -> Duration {
        let get_send_time = |node| self.send_times.get(&node).copied();
        let start_time = self.membership.compute_quorum_value(get_send_time);
        start_time.map_or(Duration::ZERO, |time| time + self.lease_duration)
    }

    pub fn has_live_grant(&self, node: NodeId, now: Duration) -> bool {
        (self.send_times.get(&node)).is_some_and(|&time| now < time + self.lease_duration)
    }
}
