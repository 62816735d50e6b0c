//! Decides whether a writer's clean stop needs this node after it has received a stop signal.

use std::time::Instant;

use lakeshared_log_client::stop_order::{
    STOP_SIGNAL_SKEW, StopStatus, WriterDependency, fetch_stop_statuses,
};
use lakeshared_net::Connection;

use crate::node::Node;

#[derive(Default)]
pub(crate) struct StopState {
    has_stop_signal: bool,
    stopping_writer_count: usize,
    /// The connected writer nodes, including standbys.
    writer_node_count: usize,
    /// When the last clean stop of a writer ended.
    writer_stop_time: Option<Instant>,
}

pub(crate) fn serve_stop_delay(node: &Node, mut connection: Connection) {
    node.stop_state.lock().stopping_writer_count += 1;
    while let Ok(true) = connection.receiver.receive_within(STOP_SIGNAL_SKEW) {}
    let mut state = node.stop_state.lock();
    state.stopping_writer_count -= 1;
    state.writer_stop_time = Some(Instant::now());
}

/// Runs `serve_session` for the session that each writer node keeps open.
pub(crate) fn count_writer_node<T>(node: &Node, serve_session: impl FnOnce() -> T) -> T {
    node.stop_state.lock().writer_node_count += 1;
    let result = serve_session();
    node.stop_state.lock().writer_node_count -= 1;
    result
}

pub(crate) fn get_stop_status(node: &Node) -> StopStatus {
    let contact_time = node.view.state.lock().writer_contact_time;
    let state = node.stop_state.lock();
    let has_writer = contact_time > state.writer_stop_time
        && contact_time.is_some_and(|time| time.elapsed() < node.config.log.lease);
    // A standby takes over after a writer's stop, and its own stop can follow.
    let has_successor = state.writer_node_count > 0
        && (state.writer_stop_time).is_some_and(|time| time.elapsed() < STOP_SIGNAL_SKEW);
    StopStatus {
        has_stop_signal: state.has_stop_signal,
        writer: match (state.stopping_writer_count, has_writer || has_successor) {
            (0, false) => WriterDependency::None,
            (0, true) => WriterDependency::Running,
            _ => WriterDependency::Stopping,
        },
    }
}

/// Records the stop signal first, so that two signalled nodes cannot each count on the other.
pub(crate) fn fetch_writer_dependency(node: &Node) -> WriterDependency {
    node.stop_state.lock().has_stop_signal = true;
    match get_stop_status(node).writer {
        WriterDependency::Running if has_remaining_majority(node) => WriterDependency::None,
        dependency => dependency,
    }
}

/// Returns whether a majority of the members serves the writer and has no stop signal.
fn has_remaining_majority(node: &Node) -> bool {
    let members = node.members.lock().clone();
    let mut statuses = fetch_stop_statuses(&node.config, &members);
    statuses.retain(|status| !status.has_stop_signal && status.writer != WriterDependency::None);
    statuses.len() * 2 > members.len()
}
