//! Keeps the nodes that a writer's clean stop needs running when they are signalled with it.
//!
//! A stopping writer holds a [`Purpose::DelayStop`] session to each log node.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use nix::sys::signal::{SigSet, Signal, raise};
use serde::{Deserialize, Serialize};

use crate::protocol::{Purpose, open_session};
use crate::{LogNode, spawn_without_signals};

/// How much later than the other nodes a writer may receive its signal.
pub const STOP_SIGNAL_SKEW: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a writer needs of a node that has received a stop signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriterDependency {
    None,
    /// The writer would need the node if it began a clean stop.
    Running,
    Stopping,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StopStatus {
    pub has_stop_signal: bool,
    pub writer: WriterDependency,
}

/// Delays the exit on SIGTERM or SIGINT for as long as `get_dependency` requires. It must be called
/// before any thread that accepts these signals starts, because threads inherit the signal mask.
pub fn delay_stop_signals(
    config: &ClusterConfig,
    get_dependency: impl Fn() -> WriterDependency + Send + 'static,
) -> io::Result<()> {
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let shutdown_timeout = config.writer.shutdown_timeout;
    let get_timeout = move || match get_dependency() {
        WriterDependency::None => Duration::ZERO,
        WriterDependency::Running => STOP_SIGNAL_SKEW,
        WriterDependency::Stopping => STOP_SIGNAL_SKEW + shutdown_timeout,
    };
    spawn_without_signals("stop-signals", move || {
        let signal = signals.wait().expect("the signals are valid");
        let signal_time = Instant::now();
        tracing::info!(%signal, "stopping once no writer's clean stop needs this node");
        while signal_time.elapsed() < get_timeout() {
            std::thread::sleep(POLL_INTERVAL);
        }
        // The signal has no default action in the first process of a container.
        let _ = signals.thread_unblock().and_then(|()| raise(signal));
        std::process::exit(0)
    })?;
    Ok(())
}

/// Returns the status of each of `nodes` that answers.
pub fn fetch_stop_statuses(config: &ClusterConfig, nodes: &[LogNode]) -> Vec<StopStatus> {
    let fetch_status = |node| {
        let mut connection = open_session(config, node, Purpose::StopStatus, REQUEST_TIMEOUT)?;
        connection.receiver.receive_within(REQUEST_TIMEOUT)
    };
    nodes.iter().flat_map(fetch_status).collect()
}

/// Returns what the writer needs of the object store.
pub fn fetch_store_dependency(config: &ClusterConfig) -> WriterDependency {
    let statuses = fetch_stop_statuses(config, &LogNode::list_configured(config));
    let dependencies = statuses.iter().map(|status| status.writer);
    dependencies.max().unwrap_or(WriterDependency::None)
}

/// Log nodes report [`WriterDependency::Stopping`] until this is dropped.
pub struct StopDelay {
    _completion_senders: Vec<mpsc::Sender<()>>,
}

impl StopDelay {
    pub(crate) fn start(config: &ClusterConfig, nodes: Vec<LogNode>) -> StopDelay {
        let start_session = |node: LogNode| {
            let ((sender, completion), config) = (mpsc::channel(), config.clone());
            let wait_for_heartbeat = move || {
                completion.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout)
            };
            // The thread is not joined, because it can be waiting for a paused log node.
            std::thread::spawn(move || {
                loop {
                    let session = open_session(&config, &node, Purpose::DelayStop, REQUEST_TIMEOUT);
                    if let Ok(mut connection) = session {
                        while wait_for_heartbeat() && connection.sender.send(&true).is_ok() {}
                    }
                    if !wait_for_heartbeat() {
                        return;
                    }
                }
            });
            sender
        };
        StopDelay {
            _completion_senders: nodes.into_iter().map(start_session).collect(),
        }
    }
}
