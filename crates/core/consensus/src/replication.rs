//! A won term: streaming to each acceptor, and what their acknowledgements prove.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_types::Lsn;

use crate::{
    AcceptorState, Acknowledgement, Announcement, Append, Ballot, Elected, EntryBuffer,
    Incarnation, Membership, NodeId, ProposerSettings, Request, TermHistory,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    /// `None` until the acceptor has reported a ballot that allows it to follow.
    incarnation: Option<Incarnation>,
    /// `None` until this incarnation has acknowledged [`Elected`].
    stream: Option<Stream>,
    acknowledged_send_time: Option<Duration>,
    free_bytes: Option<u64>,
    /// When a request is sent even if there is nothing new.
    next_send_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stream {
    next_lsn: Lsn,
    flush_lsn: Lsn,
    sent_announcement: Announcement,
}

/// The proposer's log, as replication sees it.
pub(crate) struct Source<'a> {
    pub(crate) buffer: &'a EntryBuffer,
    pub(crate) announcement: Announcement,
    pub(crate) settings: &'a ProposerSettings,
    /// Whether no other process can be appending in this term.
    pub(crate) can_verify: bool,
    pub(crate) has_lease: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Replication {
    pub(crate) ballot: Ballot,
    pub(crate) membership: Membership,
    pub(crate) history: TermHistory,
    followers: BTreeMap<NodeId, Follower>,
}

impl Replication {
    pub(crate) fn new(ballot: Ballot, membership: Membership, history: TermHistory) -> Replication {
        let nodes = membership.list_nodes();
        Replication {
            followers: nodes.map(|node| (node, Follower::default())).collect(),
            ballot,
            membership,
            history,
        }
    }

    pub(crate) fn take_request(
        &mut self,
        node: NodeId,
        source: &Source<'_>,
        now: Duration,
    ) -> Option<Request> {
        let follower = self.followers.get_mut(&node)?;
        if follower.stream.is_some() {
            let append = follower.take_append(self.ballot, source, now);
            return append.map(Request::Append);
        }
        if now < follower.next_send_time {
            return None;
        }
        follower.next_send_time = now + source.settings.retry_interval;
        let Some(incarnation) = follower.incarnation else {
            return Some(Request::Probe(self.ballot.writer));
        };
        Some(Request::Elected(Elected {
            ballot: self.ballot,
            membership: self.membership.clone(),
            history: self.history.clone(),
            incarnation,
            verification_lsn: source.can_verify.then(|| source.buffer.get_end_lsn()),
            lease_duration: source.settings.get_acceptor_lease_duration(),
            send_time: now,
        }))
    }

    pub(crate) fn record_state(&mut self, node: NodeId, state: &AcceptorState) {
        let Some(follower) = self.followers.get_mut(&node) else {
            return;
        };
        let incarnation = (state.ballot <= self.ballot).then_some(state.incarnation);
        if incarnation != follower.incarnation {
            // A restarted acceptor may have lost what it acknowledged.
            follower.incarnation = incarnation;
            follower.stream = None;
            follower.next_send_time = Duration::ZERO;
        }
    }

    pub(crate) fn record_acknowledgement(&mut self, node: NodeId, reply: &Acknowledgement) {
        let Some(follower) = self.followers.get_mut(&node) else {
            return;
        };
        if reply.ballot != self.ballot || Some(reply.incarnation) != follower.incarnation {
            return;
        }
        follower.acknowledged_send_time =
            follower.acknowledged_send_time.max(Some(reply.send_time));
        follower.free_bytes = Some(reply.free_bytes);
        if follower.stream.is_none() {
            follower.next_send_time = Duration::ZERO;
        }
        let stream = follower.stream.get_or_insert(Stream {
            next_lsn: reply.flush_lsn,
            flush_lsn: reply.flush_lsn,
            sent_announcement: Announcement::default(),
        });
        stream.flush_lsn = stream.flush_lsn.max(reply.flush_lsn);
        if reply.has_gap || stream.next_lsn < stream.flush_lsn {
            stream.next_lsn = stream.flush_lsn;
        }
    }

    /// Sends again whatever `node` has not acknowledged.
    pub(crate) fn restart_stream(&mut self, node: NodeId) {
        if let Some(follower) = self.followers.get_mut(&node) {
            follower.next_send_time = Duration::ZERO;
            if let Some(stream) = &mut follower.stream {
                stream.next_lsn = stream.flush_lsn;
            }
        }
    }

    /// Returns the LSN through which the log is committed. A quorum below the term's start proves
    /// nothing, because those logs still rank by earlier terms and could lose an election.
    pub(crate) fn compute_commit_lsn(&self) -> Option<Lsn> {
        let membership = &self.membership;
        let quorum_lsn = membership.compute_quorum_value(|node| self.get_flush_lsn(node))?;
        (quorum_lsn >= self.history.get_last()?.start_lsn).then_some(quorum_lsn)
    }

    /// Returns the latest time at which a request was sent that a quorum has acknowledged.
    pub(crate) fn compute_lease_start(&self) -> Option<Duration> {
        let get_send_time = |node| self.followers.get(&node)?.acknowledged_send_time;
        self.membership.compute_quorum_value(get_send_time)
    }

    /// Returns `None` until a quorum has reported. An acceptor whose last report is `max_age` older
    /// than the quorum's counts as full, because it stores nothing.
    pub(crate) fn compute_free_bytes(&self, max_age: Duration) -> Option<u64> {
        let min_send_time = self.compute_lease_start()?.saturating_sub(max_age);
        self.membership.compute_quorum_value(|node| {
            let follower = self.followers.get(&node)?;
            let is_recent = follower.acknowledged_send_time >= Some(min_send_time);
            follower.free_bytes.filter(|_| is_recent)
        })
    }

    pub(crate) fn compute_lowest_flush_lsn(&self) -> Lsn {
        let nodes = self.followers.keys();
        let lowest_lsn = nodes.map(|&node| self.get_flush_lsn(node)).min();
        lowest_lsn.flatten().unwrap_or_default()
    }

    /// Returns whether the membership is joint, a term is committed under it, and every added node
    /// holds the log through the start of the term.
    pub(crate) fn can_leave_joint_membership(&self) -> bool {
        let Some(next_members) = &self.membership.next_members else {
            return false;
        };
        let start_lsn = self.history.get_last().map(|start| start.start_lsn);
        let is_ready = |node: &NodeId| {
            self.membership.members.contains(node) || self.get_flush_lsn(*node) >= start_lsn
        };
        self.compute_commit_lsn().is_some() && next_members.iter().all(is_ready)
    }

    fn get_flush_lsn(&self, node: NodeId) -> Option<Lsn> {
        Some(self.followers.get(&node)?.stream.as_ref()?.flush_lsn)
    }
}

impl Follower {
    fn take_append(
        &mut self,
        ballot: Ballot,
        source: &Source<'_>,
        now: Duration,
    ) -> Option<Append> {
        let stream = self.stream.as_mut()?;
        let settings = source.settings;
        // An acceptor that is behind the buffer is told where the buffer starts. It then fetches
        // from its peers, and frequent heartbeats find out when it has arrived.
        let start_lsn = stream.next_lsn.max(source.buffer.get_start_lsn());
        let is_behind = stream.next_lsn < start_lsn;
        let mut entries = Vec::new();
        if !is_behind {
            let window_end = stream.flush_lsn + settings.max_in_flight_bytes;
            let unsent = source.buffer.list_entries_after(start_lsn);
            for (lsn, entry) in unsent.take_while(|(lsn, _)| *lsn < window_end) {
                stream.next_lsn = *lsn + entry.len() as u64;
                entries.push(entry.clone());
            }
        }
        let needs_reply = !entries.is_empty() || now >= self.next_send_time;
        let has_announcement = !is_behind && stream.sent_announcement != source.announcement;
        if needs_reply {
            self.next_send_time = now
                + match is_behind {
                    true => settings.retry_interval,
                    false => settings.heartbeat_interval,
                };
        } else if !has_announcement {
            return None;
        }
        stream.sent_announcement = source.announcement;
        Some(Append {
            ballot,
            start_lsn,
            entries,
            announcement: source.announcement,
            has_lease: source.has_lease,
            send_time: needs_reply.then_some(now),
        })
    }
}
