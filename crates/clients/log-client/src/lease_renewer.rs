//! Renews the lease from the launcher, on one thread and connection for each log node, so that
//! neither a large entry nor a blocked event loop lets it expire.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_consensus::{Ballot, LeaseGrants, NodeId};
use lakeshared_net::NetError;
use parking_lot::Mutex;

use crate::background::{Background, spawn_without_signals};
use crate::event_loop::REPLY_TIMEOUT;
use crate::protocol::Purpose;
use crate::{LogNode, read_boot_clock};

/// The threads end after this is dropped.
pub(crate) struct LeaseRenewer {
    shared: Arc<Shared>,
}

struct Shared {
    background: Arc<Background>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    grants: Option<LeaseGrants>,
    /// No renewal is sent after this time of the boot clock.
    deadline: Duration,
    nodes_with_threads: BTreeSet<NodeId>,
}

impl LeaseRenewer {
    pub(crate) fn new(background: Arc<Background>) -> LeaseRenewer {
        let state = Mutex::default();
        LeaseRenewer {
            shared: Arc::new(Shared { background, state }),
        }
    }

    pub(crate) fn set_deadline(&self, deadline: Duration) {
        self.shared.state.lock().deadline = deadline;
    }

    /// Changes to the committed term of `grants`.
    pub(crate) fn follow_term(&self, grants: LeaseGrants) -> io::Result<()> {
        let state = &mut *self.shared.state.lock();
        for node in state.grants.insert(grants).get_membership().list_nodes() {
            if state.nodes_with_threads.insert(node) {
                let shared = self.shared.clone();
                spawn_without_signals("log-renewal", move || shared.run_thread(node))?;
            }
        }
        Ok(())
    }

    pub(crate) fn get_grants(&self) -> Option<LeaseGrants> {
        self.shared.state.lock().grants.clone()
    }

    pub(crate) fn list_known_nodes(&self) -> Vec<LogNode> {
        self.shared.background.nodes.lock().clone()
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
            if send_time < self.state.lock().deadline {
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
        }
    }

    fn wait_for_next_heartbeat(&self) {
        std::thread::sleep(self.background.config.log.get_heartbeat_interval());
    }
}
