//! The proposer's blocking work, which runs on threads: connecting, and registering terms.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{NodeId, Registry, RegistryChange};
use lakeshared_net::{Connection, NetError};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::signal::{SigSet, SigmaskHow};
use parking_lot::Mutex;

use crate::protocol::{Purpose, open_session};
use crate::{LogNode, LogRecord};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Gives the candidate that won the compare-and-swap time to take the lease.
const REGISTRATION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The end of a task. Each node has at most one task, and one more registers a term.
pub(crate) enum Completion {
    Connect(NodeId, Option<Connection>),
    Register(Option<Registry>),
}

pub(crate) struct Background {
    pub(crate) config: ClusterConfig,
    /// A copy of [`LogRecord::nodes`].
    pub(crate) nodes: Mutex<Vec<LogNode>>,
    completions: Mutex<Vec<Completion>>,
    /// Readable while `completions` is not empty.
    event: EventFd,
    has_store_error: AtomicBool,
}

impl Background {
    pub(crate) fn new(config: &ClusterConfig, nodes: Vec<LogNode>) -> io::Result<Arc<Background>> {
        Ok(Arc::new(Background {
            config: config.clone(),
            nodes: Mutex::new(nodes),
            completions: Mutex::default(),
            event: EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?,
            has_store_error: AtomicBool::new(false),
        }))
    }

    pub(crate) fn get_event_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }

    pub(crate) fn take_completions(&self) -> Vec<Completion> {
        // The only failure is that the counter is zero already.
        let _ = self.event.read();
        std::mem::take(&mut self.completions.lock())
    }

    pub(crate) fn start_connect(self: &Arc<Self>, node: NodeId) -> io::Result<()> {
        self.start_task("log-connect", move |background| {
            let connection = background.connect(node).inspect_err(|error| {
                tracing::debug!(?node, %error, "cannot connect to a log node");
                std::thread::sleep(CONNECT_RETRY_DELAY);
            });
            Completion::Connect(node, connection.ok())
        })
    }

    pub(crate) fn start_registration(self: &Arc<Self>, change: RegistryChange) -> io::Result<()> {
        self.start_task("log-register", move |background| {
            let record = background.access_record(|bucket| {
                LogRecord::update(bucket, |record| record.registry.apply_change(change))
            });
            if record.is_none() {
                std::thread::sleep(REGISTRATION_RETRY_DELAY);
            }
            Completion::Register(record.map(|record| record.registry))
        })
    }

    fn start_task(
        self: &Arc<Self>,
        name: &str,
        run_task: impl FnOnce(&Background) -> Completion + Send + 'static,
    ) -> io::Result<()> {
        let background = self.clone();
        spawn_without_signals(name, move || {
            let completion = run_task(&background);
            background.completions.lock().push(completion);
            // The only failure is that the counter is full, and then it is readable.
            let _ = background.event.write(1);
        })?;
        Ok(())
    }

    fn connect(&self, id: NodeId) -> Result<Connection, NetError> {
        let connection = self.open_node_session(id, Purpose::Propose)?;
        connection.set_nonblocking()?;
        Ok(connection)
    }

    pub(crate) fn open_node_session(
        &self,
        id: NodeId,
        purpose: Purpose,
    ) -> Result<Connection, NetError> {
        let find_node = || self.nodes.lock().get(id.0 as usize).cloned();
        let node = find_node().or_else(|| {
            self.access_record(LogRecord::read);
            find_node()
        });
        let node = node.ok_or_else(|| io::Error::other("the node's address is unknown"))?;
        open_session(&self.config, &node, purpose, CONNECT_TIMEOUT)
    }

    /// The client exists only for the call, so that the writer has no threads while all is well.
    fn access_record(
        &self,
        access: impl FnOnce(&Bucket) -> Result<LogRecord, BucketError>,
    ) -> Option<LogRecord> {
        let result = Bucket::connect(&self.config.object_store).and_then(|bucket| access(&bucket));
        let had_error = self
            .has_store_error
            .swap(result.is_err(), Ordering::Relaxed);
        match &result {
            Ok(record) => self.nodes.lock().clone_from(&record.nodes),
            Err(error) if !had_error => tracing::warn!(%error, "cannot access the log's registry"),
            Err(_) => {}
        }
        result.ok()
    }
}

/// Starts a thread that never runs a signal handler, nor do the threads that it starts.
/// PostgreSQL's handlers assume that they interrupt the main thread.
pub fn spawn_without_signals<T: Send + 'static>(
    name: &str,
    run_thread: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let previous_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let builder = std::thread::Builder::new().name(name.to_owned());
    let result = builder.spawn(run_thread);
    previous_mask.thread_set_mask()?;
    result
}
