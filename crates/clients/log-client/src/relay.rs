//! Nodes exchange small values through the log nodes.
//!
//! Two nodes that each reach a majority share a log node, even if they reach neither each other nor
//! the object store.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_lease::WriterStatus;
use lakeshared_net::{Connection, NetError};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::event_loop::REPLY_TIMEOUT;
use crate::protocol::{Purpose, open_session};
use crate::{LogNode, spawn_without_signals};

pub trait RelayedValue: Clone + Send + Serialize + DeserializeOwned + 'static {
    const PURPOSE: Purpose;
    const INTERVAL: Duration;
    /// Both a log node and its client discard what they received longer ago than this.
    const LIFETIME: Duration;

    /// Returns the value that a peer of `protocol_version` gets in place of this one.
    fn convert_to_version(self, _protocol_version: u32) -> Self {
        self
    }
}

impl RelayedValue for WriterStatus {
    const PURPOSE: Purpose = Purpose::ExchangeStatuses;
    const INTERVAL: Duration = Duration::from_millis(200);
    const LIFETIME: Duration = Duration::from_secs(1);

    fn convert_to_version(self, protocol_version: u32) -> Self {
        match self {
            WriterStatus::Exiting if protocol_version < 4 => WriterStatus::Idle,
            status => status,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node_name: String,
}

impl RelayedValue for Heartbeat {
    const PURPOSE: Purpose = Purpose::ExchangeHeartbeats;
    const INTERVAL: Duration = Duration::from_secs(1);
    const LIFETIME: Duration = Duration::from_secs(3);
}

/// Returns the heartbeats that `node` has received recently.
pub fn fetch_heartbeats(
    config: &ClusterConfig,
    node: &LogNode,
) -> Result<Vec<Heartbeat>, NetError> {
    let mut connection = open_session(config, node, Heartbeat::PURPOSE, REPLY_TIMEOUT)?;
    // No node has this name.
    let node_name = String::new();
    (connection.sender).send(&(rand::random::<u64>(), Heartbeat { node_name }))?;
    connection.receiver.receive_within(REPLY_TIMEOUT)
}

/// The last value from each sender.
struct RecentValues<K, V>(BTreeMap<K, (V, Instant)>);

impl<K, V> Default for RecentValues<K, V> {
    fn default() -> Self {
        RecentValues(BTreeMap::new())
    }
}

impl<K: Ord + Clone, V: Clone> RecentValues<K, V> {
    fn insert_value(&mut self, sender: K, value: V) {
        self.0.insert(sender, (value, Instant::now()));
    }

    fn copy_values(&mut self, lifetime: Duration) -> BTreeMap<K, V> {
        self.0.retain(|_, (_, time)| time.elapsed() < lifetime);
        (self.0.iter())
            .map(|(sender, (value, _))| (sender.clone(), value.clone()))
            .collect()
    }
}

/// A log node's side. It holds the values by the random ID of their sender.
pub struct Relay<T>(Mutex<RecentValues<u64, T>>);

impl<T> Default for Relay<T> {
    fn default() -> Self {
        Relay(Mutex::default())
    }
}

impl<T: RelayedValue> Relay<T> {
    /// Answers each value with those of the other senders, until the client is silent for `timeout`.
    pub fn serve_connection(
        &self,
        mut connection: Connection,
        timeout: Duration,
    ) -> Result<(), NetError> {
        loop {
            let (sender_id, value) = connection.receiver.receive_within(timeout)?;
            self.0.lock().insert_value(sender_id, value);
            let mut values = self.0.lock().copy_values(T::LIFETIME);
            values.remove(&sender_id);
            let version = connection.get_protocol_version();
            let values = (values.into_values()).map(|value| value.convert_to_version(version));
            connection.sender.send(&Vec::from_iter(values))?;
        }
    }
}

/// A sender's side, with one thread for each known log node.
pub struct RelayClient<T> {
    shared: Arc<Shared<T>>,
    /// Each thread ends once its element is dropped.
    nodes: Vec<Arc<LogNode>>,
}

struct Shared<T> {
    config: ClusterConfig,
    sender_id: u64,
    own_value: Mutex<T>,
    peer_values: Mutex<RecentValues<String, Vec<T>>>,
}

impl<T: RelayedValue> RelayClient<T> {
    pub fn new(config: &ClusterConfig, value: T) -> RelayClient<T> {
        RelayClient {
            shared: Arc::new(Shared {
                config: config.clone(),
                sender_id: rand::random(),
                own_value: value.into(),
                peer_values: Mutex::default(),
            }),
            nodes: Vec::new(),
        }
    }

    pub fn set_value(&self, value: T) {
        *self.shared.own_value.lock() = value;
    }

    /// Starts and ends threads as log nodes join and leave. It does not block, and needs regular calls.
    pub fn update_threads(&mut self) -> io::Result<()> {
        let known_nodes = LogNode::list_configured(&self.shared.config);
        self.nodes.retain(|node| known_nodes.contains(node));
        for node in known_nodes.into_iter().map(Arc::new) {
            if self.nodes.contains(&node) {
                continue;
            }
            let (shared, thread_node) = (self.shared.clone(), node.clone());
            spawn_without_signals("log-relay", move || {
                while let Err(error) = shared.exchange_values(&thread_node) {
                    tracing::debug!(thread_node.name, %error, purpose = ?T::PURPOSE, "lost a relay");
                    std::thread::sleep(T::INTERVAL);
                }
            })?;
            self.nodes.push(node);
        }
        Ok(())
    }

    /// Sends nothing further until the next `update_threads`.
    pub fn stop_threads(&mut self) {
        self.nodes.clear();
    }

    /// Returns the recent values of the other senders, by the name of each log node that answers.
    pub fn copy_peer_values(&self) -> BTreeMap<String, Vec<T>> {
        self.shared.peer_values.lock().copy_values(T::LIFETIME)
    }
}

impl<T: RelayedValue> Shared<T> {
    /// Returns `Ok` once the calling thread has the only reference to `node`.
    fn exchange_values(&self, node: &Arc<LogNode>) -> Result<(), NetError> {
        let mut session = None;
        while Arc::strong_count(node) > 1 {
            let connection = match &mut session {
                Some(connection) => connection,
                None => {
                    session.insert(open_session(&self.config, node, T::PURPOSE, REPLY_TIMEOUT)?)
                }
            };
            let value = self.own_value.lock().clone();
            let value = value.convert_to_version(connection.get_protocol_version());
            connection.sender.send(&(self.sender_id, value))?;
            let values = connection.receiver.receive_within(REPLY_TIMEOUT)?;
            self.peer_values
                .lock()
                .insert_value(node.name.clone(), values);
            std::thread::sleep(T::INTERVAL);
        }
        Ok(())
    }
}
