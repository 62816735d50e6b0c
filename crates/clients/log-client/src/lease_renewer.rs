//! Renews the lease on one thread and connection for each log node, so that neither a large entry
//! nor a blocked event loop lets it expire.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lakeshared_consensus::{Ballot, LeaseGrants, NodeId, Proposer};
use lakeshared_net::NetError;
use parking_lot::Mutex;

use crate::background::{Background, spawn_without_signals};
use crate::event_loop::{MAX_REPLICATION_DELAY, REPLY_TIMEOUT};
use crate::protocol::Purpose;
use crate::read_boot_clock;

/// Gets each new expiry of the lease, on any thread and in any order.
pub(crate) type ExpiryHandler = Box<dyn Fn(Duration) + Send + Sync>;

/// The threads end after this is dropped.
pub(crate) struct LeaseRenewer {
    shared: Arc<Shared>,
    ballot: Option<Ballot>,
}

struct Shared {
    background: Arc<Background>,
    handle_expiry: ExpiryHandler,
    /// In nanoseconds of the boot clock. The event loop takes no lock for these two.
    lease_expiry: AtomicU64,
    /// No renewal is sent after this time, so that a standby replaces a writer that cannot replicate.
    deadline: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    grants: Option<LeaseGrants>,
    nodes_with_threads: BTreeSet<NodeId>,
}

impl LeaseRenewer {
    pub(crate) fn new(background: Arc<Background>, handle_expiry: ExpiryHandler) -> LeaseRenewer {
        LeaseRenewer {
            shared: Arc::new(Shared {
                background,
                handle_expiry,
                lease_expiry: 0.into(),
                deadline: 0.into(),
                state: Mutex::default(),
            }),
            ballot: None,
        }
    }

    /// Moves the deadline, and changes to the proposer's term once that is committed.
    pub(crate) fn follow_proposer(&mut self, proposer: &Proposer) -> io::Result<()> {
        let deadline = proposer.get_lease_expiry() + MAX_REPLICATION_DELAY;
        (self.shared.deadline).store(deadline.as_nanos() as u64, Ordering::Relaxed);
        if self.ballot != proposer.get_ballot()
            && let Some(grants) = proposer.create_lease_grants()
        {
            self.ballot = Some(grants.get_ballot());
            let state = &mut *self.shared.state.lock();
            for node in state.grants.insert(grants).get_membership().list_nodes() {
                if state.nodes_with_threads.insert(node) {
                    let shared = self.shared.clone();
                    spawn_without_signals("log-renewal", move || shared.run_thread(node))?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn get_lease_expiry(&self) -> Duration {
        Duration::from_nanos(self.shared.lease_expiry.load(Ordering::Relaxed))
    }

    pub(crate) fn is_node_reachable(&self, node: NodeId, now: Duration) -> bool {
        let state = self.shared.state.lock();
        (state.grants.as_ref()).is_some_and(|grants| grants.has_live_grant(node, now))
    }
}

impl Drop for LeaseRenewer {
    fn drop(&mut self) {
        self.shared.state.lock().grants = None;
    }
}

impl State {
    /// Returns `None` if `node` is not a member.
    fn find_ballot(&self, node: NodeId) -> Option<Ballot> {
        let grants = self.grants.as_ref()?;
        (grants.get_membership().contains(node)).then(|| grants.get_ballot())
    }
}

impl Shared {
    fn run_thread(&self, node: NodeId) {
        loop {
            if let Err(error) = self.send_renewals(node) {
                tracing::debug!(?node, %error, "cannot renew the lease");
                self.wait_for_next_heartbeat();
            }
            let mut state = self.state.lock();
            if state.find_ballot(node).is_none() {
                state.nodes_with_threads.remove(&node);
                return;
            }
        }
    }

    fn send_renewals(&self, node: NodeId) -> Result<(), NetError> {
        let mut connection = self
            .background
            .open_node_session(node, Purpose::RenewLease)?;
        let find_ballot = || self.state.lock().find_ballot(node);
        while let Some(ballot) = find_ballot() {
            let send_time = read_boot_clock();
            if send_time < Duration::from_nanos(self.deadline.load(Ordering::Relaxed)) {
                connection
                    .sender
                    .send(&(ballot, self.background.config.log.lease))?;
                if connection.receiver.receive_within(REPLY_TIMEOUT)? {
                    self.record_grant(node, ballot, send_time);
                }
            }
            self.wait_for_next_heartbeat();
        }
        Ok(())
    }

    fn record_grant(&self, node: NodeId, ballot: Ballot, send_time: Duration) {
        if let Some(grants) = &mut self.state.lock().grants {
            grants.record_grant(node, ballot, send_time);
            let expiry = grants.compute_lease_expiry();
            (self.lease_expiry).fetch_max(expiry.as_nanos() as u64, Ordering::Relaxed);
            (self.handle_expiry)(expiry);
        }
    }

    fn wait_for_next_heartbeat(&self) {
        std::thread::sleep(self.background.config.log.get_heartbeat_interval());
    }
}
