//! Reads entries from the other log nodes.

use std::time::Duration;

use lakeshared_consensus::{LogExcerpt, TermHistory};
use lakeshared_log_client::LogNode;
use lakeshared_log_client::protocol::{Purpose, open_session};
use lakeshared_net::{Connection, NetError};
use lakeshared_types::Lsn;
use rand::seq::SliceRandom;

use crate::node::Node;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct PeerReader<'a> {
    node: &'a Node,
    /// The peer that had the last requested entry.
    connection: Option<Connection>,
}

impl PeerReader<'_> {
    pub(crate) fn new(node: &Node) -> PeerReader<'_> {
        PeerReader {
            node,
            connection: None,
        }
    }

    /// Returns entries of the log with `history` that start at `lsn`. If all peers that have later
    /// entries have trimmed that one, it returns the earliest that they have.
    pub(crate) fn fetch_excerpt(&mut self, lsn: Lsn, history: &TermHistory) -> Option<LogExcerpt> {
        let mut peers = self.node.members.lock().clone();
        peers.retain(|peer| peer.name != self.node.name);
        peers.shuffle(&mut rand::rng());
        let (node, previous) = (self.node, self.connection.take());
        let others = peers.iter().filter_map(|peer| connect(node, peer));
        let mut later_excerpts = Vec::new();
        for mut connection in previous.into_iter().chain(others) {
            let Ok(excerpt) = request_excerpt(&mut connection, lsn) else {
                continue;
            };
            let is_usable = !excerpt.entries.is_empty()
                && (lsn..excerpt.history.find_divergence(history)).contains(&excerpt.start_lsn);
            if is_usable && excerpt.start_lsn == lsn {
                self.connection = Some(connection);
                return Some(excerpt);
            } else if is_usable {
                later_excerpts.push(excerpt);
            }
        }
        let later_excerpts = later_excerpts.into_iter();
        later_excerpts.min_by_key(|excerpt| excerpt.start_lsn)
    }
}

fn connect(node: &Node, peer: &LogNode) -> Option<Connection> {
    open_session(&node.config, peer, Purpose::Fetch, CONNECT_TIMEOUT)
        .inspect_err(|error| tracing::debug!(peer.name, %error, "cannot connect to a peer"))
        .ok()
}

fn request_excerpt(connection: &mut Connection, lsn: Lsn) -> Result<LogExcerpt, NetError> {
    connection.sender.send(&lsn)?;
    connection.receiver.receive_within(FETCH_TIMEOUT)
}
