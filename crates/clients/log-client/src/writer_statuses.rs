//! Writer nodes exchange their statuses through the log nodes.
//!
//! The holder of the lease and any standby that can replace it both reach a majority, so they share
//! a log node even if they reach neither each other nor the object store.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_lease::WriterStatus;
use lakeshared_net::{Connection, NetError};
use parking_lot::Mutex;

use crate::discovery::{get_discovered_members, refresh_members};
use crate::event_loop::REPLY_TIMEOUT;
use crate::protocol::{Purpose, open_session};
use crate::{LogNode, spawn_without_signals};

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// Both a log node and a writer node discard what they received longer ago than this.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// The last value from each sender.
struct RecentValues<K, V>(BTreeMap<K, (V, Instant)>);

impl<K, V> Default for RecentValues<K, V> {
    fn default() -> Self {
        RecentValues(BTreeMap::new())
    }
}

impl<K: Ord, V> RecentValues<K, V> {
    fn insert_value(&mut self, sender: K, value: V) {
        self.0.insert(sender, (value, Instant::now()));
    }

    fn list_entries(&mut self) -> impl Iterator<Item = (&K, &V)> {
        self.0
            .retain(|_, (_, time)| time.elapsed() < STATUS_LIFETIME);
        self.0.iter().map(|(sender, (value, _))| (sender, value))
    }
}

/// A log node's side. It holds the statuses by the random ID of their process.
#[derive(Default)]
pub struct StatusRelay(Mutex<RecentValues<u64, WriterStatus>>);

impl StatusRelay {
    /// Serves [`Purpose::ExchangeStatuses`] until the client is silent for `timeout`.
    pub fn serve_connection(
        &self,
        mut connection: Connection,
        timeout: Duration,
    ) -> Result<(), NetError> {
        loop {
            let (process_id, status) = connection.receiver.receive_within(timeout)?;
            let mut statuses = self.0.lock();
            statuses.insert_value(process_id, status);
            let peers = statuses.list_entries().filter(|(id, _)| **id != process_id);
            let peer_statuses: Vec<WriterStatus> = peers.map(|(_, status)| *status).collect();
            drop(statuses);
            connection.sender.send(&peer_statuses)?;
        }
    }
}

/// A writer node's side, with one thread for each member of the log.
pub struct StatusExchange {
    shared: Arc<Shared>,
    discovery_time: Option<Instant>,
    /// Each thread ends once its value is dropped.
    nodes: Vec<Arc<LogNode>>,
}

struct Shared {
    config: ClusterConfig,
    process_id: u64,
    own_status: Mutex<WriterStatus>,
    /// By the log node's name.
    peer_statuses: Mutex<RecentValues<String, Vec<WriterStatus>>>,
}

impl StatusExchange {
    pub fn new(config: &ClusterConfig) -> StatusExchange {
        StatusExchange {
            shared: Arc::new(Shared {
                config: config.clone(),
                process_id: rand::random(),
                own_status: Mutex::default(),
                peer_statuses: Mutex::default(),
            }),
            discovery_time: None,
            nodes: Vec::new(),
        }
    }

    /// Makes the threads send `status`. It does not block, and needs regular calls.
    pub fn publish_status(&mut self, status: WriterStatus) -> io::Result<()> {
        *self.shared.own_status.lock() = status;
        let config = &self.shared.config;
        if (self.discovery_time).is_none_or(|time| time.elapsed() >= DISCOVERY_INTERVAL) {
            self.discovery_time = Some(Instant::now());
            refresh_members(config);
        }
        let members =
            get_discovered_members(config).unwrap_or_else(|| LogNode::list_configured(config));
        self.nodes.retain(|node| members.contains(node));
        for node in members.into_iter().map(Arc::new) {
            if self.nodes.contains(&node) {
                continue;
            }
            let (shared, thread_node) = (self.shared.clone(), node.clone());
            spawn_without_signals("writer-statuses", move || {
                while let Err(error) = shared.exchange_statuses(&thread_node) {
                    tracing::debug!(thread_node.name, %error, "cannot exchange statuses");
                    std::thread::sleep(EXCHANGE_INTERVAL);
                }
            })?;
            self.nodes.push(node);
        }
        Ok(())
    }

    /// Returns the recent statuses of the other writer nodes, some of them repeatedly.
    pub fn list_peer_statuses(&self) -> Vec<WriterStatus> {
        let mut statuses = self.shared.peer_statuses.lock();
        statuses
            .list_entries()
            .flat_map(|(_, list)| list)
            .copied()
            .collect()
    }
}

impl Shared {
    /// Returns `Ok` once the calling thread has the only reference to `node`.
    fn exchange_statuses(&self, node: &Arc<LogNode>) -> Result<(), NetError> {
        let mut session = None;
        while Arc::strong_count(node) > 1 {
            let connection = match &mut session {
                Some(connection) => connection,
                None => session.insert(open_session(
                    &self.config,
                    node,
                    Purpose::ExchangeStatuses,
                    REPLY_TIMEOUT,
                )?),
            };
            let status = *self.own_status.lock();
            connection.sender.send(&(self.process_id, status))?;
            let statuses = connection.receiver.receive_within(REPLY_TIMEOUT)?;
            self.peer_statuses
                .lock()
                .insert_value(node.name.clone(), statuses);
            std::thread::sleep(EXCHANGE_INTERVAL);
        }
        Ok(())
    }
}
