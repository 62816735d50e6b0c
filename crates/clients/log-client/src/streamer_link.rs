//! The socket between a launcher, which renews the lease, and the process that appends.
//!
//! The launcher sends the renewals that log nodes have granted. The other process answers each
//! message with its progress, and with any term that it has committed since.

use std::io::{self, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lakeshared_consensus::{Ballot, LeaseGrants, NodeId, Proposer};
use lakeshared_lease::StreamerReport;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::background::spawn_without_signals;

pub(crate) type StreamerMessage = (StreamerReport, Option<LeaseGrants>);

pub(crate) struct MessageStream(BufReader<UnixStream>);

impl MessageStream {
    pub(crate) fn new(stream: UnixStream) -> MessageStream {
        MessageStream(BufReader::new(stream))
    }

    pub(crate) fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.0.get_mut().write_all(&bytes)
    }

    /// `T` must contain no string, which would need a buffer.
    pub(crate) fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let result = postcard::from_io((&mut self.0, &mut []));
        result.map(|(message, _)| message).map_err(io::Error::other)
    }
}

/// What the process that appends does for its launcher. A thread without signals makes the calls.
pub trait LauncherHandler: Send + 'static {
    fn measure_progress(&mut self) -> StreamerReport;
    /// `expiry` can be below an earlier one.
    fn handle_lease_expiry(&mut self, expiry: Duration);
    /// The launcher has resigned or exited. Appends renew the lease, so they must stop.
    fn handle_disconnection(&mut self);
}

/// The end of the socket in the process that appends.
pub(crate) struct LauncherLink {
    shared: Arc<Shared>,
    ballot: Option<Ballot>,
}

#[derive(Default)]
struct Shared {
    /// In nanoseconds of the boot clock. The event loop takes no lock for it.
    lease_expiry: AtomicU64,
    grants: Mutex<Option<LeaseGrants>>,
    unreported_term: Mutex<Option<LeaseGrants>>,
}

impl LauncherLink {
    pub(crate) fn start(
        stream: UnixStream,
        mut handler: impl LauncherHandler,
    ) -> io::Result<LauncherLink> {
        let shared = Arc::<Shared>::default();
        let thread_shared = shared.clone();
        spawn_without_signals("launcher-link", move || {
            let mut stream = MessageStream::new(stream);
            while thread_shared
                .answer_launcher(&mut stream, &mut handler)
                .is_ok()
            {}
            handler.handle_disconnection();
        })?;
        Ok(LauncherLink {
            shared,
            ballot: None,
        })
    }

    /// Reports the proposer's term once that is committed.
    pub(crate) fn follow_proposer(&mut self, proposer: &Proposer) {
        if self.ballot != proposer.get_ballot()
            && let Some(grants) = proposer.create_lease_grants()
        {
            self.ballot = Some(grants.get_ballot());
            *self.shared.unreported_term.lock() = Some(grants);
        }
    }

    pub(crate) fn get_lease_expiry(&self) -> Duration {
        Duration::from_nanos(self.shared.lease_expiry.load(Ordering::Relaxed))
    }

    pub(crate) fn is_node_reachable(&self, node: NodeId, now: Duration) -> bool {
        let grants = self.shared.grants.lock();
        (grants.as_ref()).is_some_and(|grants| grants.has_live_grant(node, now))
    }
}

impl Shared {
    fn answer_launcher(
        &self,
        stream: &mut MessageStream,
        handler: &mut impl LauncherHandler,
    ) -> io::Result<()> {
        if let Some(grants) = stream.receive_message::<Option<LeaseGrants>>()? {
            let expiry = grants.compute_lease_expiry();
            (self.lease_expiry).fetch_max(expiry.as_nanos() as u64, Ordering::Relaxed);
            *self.grants.lock() = Some(grants);
            handler.handle_lease_expiry(expiry);
        }
        let message: StreamerMessage = (
            handler.measure_progress(),
            self.unreported_term.lock().take(),
        );
        stream.send_message(&message)
    }
}
