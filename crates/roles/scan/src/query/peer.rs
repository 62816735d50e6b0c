//! The other scan nodes: one multiplexed connection to each, and their health and load.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use lakeshared_config::{NodeConfig, NodeContext, Placement, Role};
use lakeshared_engine::PoolLoad;
use lakeshared_net::{Connection, NetError, NodeCredentials, get_terms_version};
use lakeshared_plan::{SCAN_SERVICE, ScanRequest};
use lakeshared_rpc::{Call, Client};
use lakeshared_types::failover::{HEARTBEAT_INTERVAL, MAX_SILENCE, NodeHealth, RESPONSE_TIMEOUT};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};

use super::calls::{PeerMessage, PeerResponse};

/// They encrypt and decode. Handlers run on other threads.
const NETWORK_THREAD_COUNT: usize = 4;
/// A handler can wait for memory or for an idle cursor, so none may queue behind another.
const MAX_HANDLER_THREAD_COUNT: usize = 1 << 16;
/// A peer's load is polled this many times after the node's last query.
const LOAD_POLL_COUNT: u32 = 100;
/// A node sends at most about this many polls in each `HEARTBEAT_INTERVAL`.
const MAX_POLLS_PER_INTERVAL: usize = 8;

pub struct PeerPool {
    local_name: String,
    credentials: NodeCredentials,
    runtime: Runtime,
    peers: Mutex<HashMap<String, Arc<Peer>>>,
}

pub struct Peer {
    pub node: NodeConfig,
    pub health: NodeHealth,
    credentials: NodeCredentials,
    /// With the version of the terms that its handshake carried.
    client: Mutex<Option<(Client, u64)>>,
    /// Held while connecting.
    connect_lock: tokio::sync::Mutex<()>,
    load: Mutex<PoolLoad>,
    /// The used part of its cursor memory in the last poll, or 0 if that failed.
    cursor_fraction: Mutex<f64>,
    /// A task polls the load while this is above 0.
    remaining_poll_count: AtomicU32,
    /// When a call of a query last lost its connection, or could not open one.
    call_failure_time: Mutex<Option<Instant>>,
}

impl PeerPool {
    pub fn start(node: &NodeContext) -> io::Result<PeerPool> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("scan-rpc")
            .worker_threads(NETWORK_THREAD_COUNT)
            .max_blocking_threads(MAX_HANDLER_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(PeerPool {
            local_name: node.name.clone(),
            credentials: node.config.get_credentials(),
            runtime,
            peers: Mutex::default(),
        })
    }

    pub fn get_runtime(&self) -> &Handle {
        self.runtime.handle()
    }

    /// Returns the other scan nodes of `placement`, and keeps their loads current for a while.
    pub fn list_peers(&self, placement: &Placement) -> Vec<Arc<Peer>> {
        let peers = self.list_idle_peers(placement);
        let interval_count = peers.len().div_ceil(MAX_POLLS_PER_INTERVAL) as u32;
        for peer in &peers {
            if (peer.remaining_poll_count).swap(LOAD_POLL_COUNT, Ordering::Relaxed) == 0 {
                self.runtime.spawn(peer.clone().poll_load(interval_count));
            }
        }
        peers
    }

    pub fn get_max_cursor_fraction(&self) -> f64 {
        let peers = self.peers.lock();
        (peers.values().map(|peer| *peer.cursor_fraction.lock())).fold(0.0, f64::max)
    }

    /// Like `list_peers`, but starts no polling.
    pub fn list_idle_peers(&self, placement: &Placement) -> Vec<Arc<Peer>> {
        let mut nodes = placement.list_all_nodes();
        nodes.retain(|node| node.role == Role::Scan && node.name != self.local_name);
        let mut peers = self.peers.lock();
        peers.retain(|_, peer| nodes.contains(&&peer.node));
        let get_peer = |node: &NodeConfig| {
            let create_peer = || Arc::new(Peer::new(node, &self.credentials));
            (peers.entry(node.name.clone()).or_insert_with(create_peer)).clone()
        };
        nodes.into_iter().map(get_peer).collect()
    }
}

impl Peer {
    fn new(node: &NodeConfig, credentials: &NodeCredentials) -> Peer {
        Peer {
            node: node.clone(),
            health: NodeHealth::default(),
            credentials: credentials.clone(),
            client: Mutex::default(),
            connect_lock: tokio::sync::Mutex::default(),
            load: Mutex::default(),
            cursor_fraction: Mutex::default(),
            remaining_poll_count: AtomicU32::new(0),
            call_failure_time: Mutex::default(),
        }
    }

    pub fn get_load(&self) -> PoolLoad {
        *self.load.lock()
    }

    pub fn is_silent(&self) -> bool {
        match self.find_client() {
            Some(client) => client.get_silence() > MAX_SILENCE,
            None => self.health.is_avoided(),
        }
    }

    pub fn record_call_failure(&self) {
        self.health.record_failure();
        *self.call_failure_time.lock() = Some(Instant::now());
    }

    pub fn has_failed_since(&self, start_time: Instant) -> bool {
        *self.call_failure_time.lock() >= Some(start_time)
    }

    pub async fn start_call(&self, message: &PeerMessage) -> Result<Call, NetError> {
        if let Some(client) = self.find_client() {
            match client.start_call(message).await {
                // The peer may have restarted since the connection's last use.
                Err(NetError::Io(_) | NetError::Closed) => {}
                result => return result,
            }
        }
        let result = tokio::time::timeout(RESPONSE_TIMEOUT, self.connect_client()).await;
        let client = result.unwrap_or(Err(NetError::Timeout))?;
        client.start_call(message).await
    }

    pub async fn receive_response(&self, call: &mut Call) -> Result<PeerResponse, NetError> {
        let response = call.receive_response().await?;
        if let PeerResponse::Finished(_, load) = response {
            *self.load.lock() = load;
        }
        Ok(response)
    }

    fn find_client(&self) -> Option<Client> {
        let (client, terms_version) = self.client.lock().clone()?;
        (!client.is_closed() && terms_version == get_terms_version()).then_some(client)
    }

    async fn connect_client(&self) -> Result<Client, NetError> {
        let _guard = self.connect_lock.lock().await;
        if let Some(client) = self.find_client() {
            return Ok(client);
        }
        let (address, credentials) = (self.node.address.clone(), self.credentials.clone());
        let terms_version = get_terms_version();
        let mut handshake = tokio::task::spawn_blocking(move || {
            let mut connection =
                Connection::connect(&address, SCAN_SERVICE, &credentials, RESPONSE_TIMEOUT)?;
            connection
                .sender
                .send(&ScanRequest::Multiplex)
                .map(|()| connection)
        });
        let result = match tokio::time::timeout(MAX_SILENCE, &mut handshake).await {
            Ok(result) => result,
            Err(_) => {
                self.health.record_failure();
                handshake.await
            }
        };
        let client = Client::start(result.map_err(io::Error::other)??, RESPONSE_TIMEOUT).await?;
        *self.client.lock() = Some((client.clone(), terms_version));
        Ok(client)
    }

    /// The polls also find a failed node before a query has to.
    async fn poll_load(self: Arc<Peer>, interval_count: u32) {
        loop {
            let poll = async {
                let mut call = self.start_call(&PeerMessage::GetLoad).await?;
                let mut cursor_fraction = 0.0;
                while let PeerResponse::CursorFraction(fraction) =
                    self.receive_response(&mut call).await?
                {
                    cursor_fraction = fraction;
                }
                Ok::<_, NetError>(cursor_fraction)
            };
            let cursor_fraction = poll.await.unwrap_or_else(|_| {
                self.health.record_failure();
                0.0
            });
            *self.cursor_fraction.lock() = cursor_fraction;
            tokio::time::sleep(HEARTBEAT_INTERVAL * interval_count).await;
            // The next query must not find an outdated fraction.
            if cursor_fraction == 0.0
                && self.remaining_poll_count.fetch_sub(1, Ordering::Relaxed) == 1
            {
                return;
            }
        }
    }
}
