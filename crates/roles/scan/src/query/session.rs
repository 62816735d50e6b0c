//! One connection from PostgreSQL or from another scan node.
//!
//! An asynchronous task reads the socket, sends heartbeats, and cancels the request when the client
//! disconnects. A session has a thread only while it executes a request.
//!
//! A node whose disk has failed appears to be down, except to requests that run no query.

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_engine::coordinate_query;
use lakeshared_net::{Connection, NetError, Receiver, Sender};
use lakeshared_plan::{Query, QueryTicket, ScanError, ScanRequest, ScanResponse};
use lakeshared_rpc::{Responder, serve_calls};
use lakeshared_types::failover::HEARTBEAT_INTERVAL;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Runtime;

use super::QueryServer;
use super::calls::{PeerMessage, PeerResponse};
use super::cluster::QueryCluster;
use super::local::QueryControl;

const NETWORK_THREAD_COUNT: usize = 4;
/// Admission limits the queries. An open cursor keeps its thread, so no request may wait for one.
const MAX_REQUEST_THREAD_COUNT: usize = 1 << 20;
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(1);
const DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct Output {
    sender: Sender,
    /// Changes together with the last response, so no heartbeat follows that.
    is_query_running: bool,
}

struct Session {
    server: Arc<QueryServer>,
    /// It is dropped before `output`, which keeps the descriptor open.
    socket: AsyncFd<RawFd>,
    output: Mutex<Output>,
    is_cancelled: Arc<AtomicBool>,
}

pub fn start_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .thread_name("scan-session")
        .worker_threads(NETWORK_THREAD_COUNT)
        .max_blocking_threads(MAX_REQUEST_THREAD_COUNT)
        .thread_keep_alive(IDLE_THREAD_TIMEOUT)
        .enable_all()
        .build()
}

pub fn serve_connection(
    server: &Arc<QueryServer>,
    mut connection: Connection,
) -> Result<(), NetError> {
    let first_request = connection.receiver.receive()?;
    if let ScanRequest::Multiplex = first_request {
        return serve_peer(server.clone(), connection);
    }
    connection.set_nonblocking()?;
    let _runtime_guard = server.session_runtime.enter();
    let session = Arc::new(Session {
        server: server.clone(),
        // SAFETY: `output` keeps the descriptor open, and is dropped after `socket`.
        socket: unsafe { AsyncFd::register(connection.as_fd().as_raw_fd()) }
            .map_err(std::io::Error::from)?,
        output: Mutex::new(Output {
            sender: connection.sender,
            is_query_running: false,
        }),
        is_cancelled: Arc::default(),
    });
    tokio::spawn(async move {
        let result = (session.serve_requests(first_request, connection.receiver)).await;
        session.is_cancelled.store(true, Ordering::Relaxed);
        match result {
            Ok(()) | Err(NetError::Closed | NetError::Io(_)) => {}
            Err(error) => tracing::warn!(%error, "closed a connection"),
        }
    });
    Ok(())
}

fn serve_peer(server: Arc<QueryServer>, connection: Connection) -> Result<(), NetError> {
    let runtime = server.peers.get_runtime().clone();
    let disk_probe = server.disk_probe.clone();
    let disk_failure = async move {
        while !disk_probe.has_disk_failed() {
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    };
    let version = connection.get_protocol_version();
    let handle_message = move |message, responder: &Responder| {
        let mut send_response = |response| responder.send_response(&response);
        if matches!(message, PeerMessage::GetLoad)
            && version >= PeerResponse::MIN_CURSOR_FRACTION_VERSION
        {
            send_response(PeerResponse::CursorFraction(
                server.get_reported_cursor_fraction(),
            ))
            .ok()?;
        }
        server.answer_peer(message, &responder.is_cancelled, &mut send_response)
    };
    // As a task, the connection shares its thread with its calls.
    let task = runtime.spawn(async move {
        tokio::select! {
            biased;
            () = disk_failure => Ok(()),
            result = serve_calls(connection, handle_message) => result,
        }
    });
    runtime.block_on(task).map_err(std::io::Error::other)?
}

impl Session {
    async fn serve_requests(
        self: &Arc<Session>,
        mut request: ScanRequest,
        mut receiver: Receiver,
    ) -> Result<(), NetError> {
        loop {
            let session = self.clone();
            let mut execution =
                tokio::task::spawn_blocking(move || session.execute_request(request));
            let mut next_request = None;
            loop {
                tokio::select! {
                    result = &mut execution => break result.map_err(std::io::Error::other)?,
                    result = self.receive_request(&mut receiver), if next_request.is_none() => {
                        next_request = Some(result?);
                    }
                    () = tokio::time::sleep(HEARTBEAT_INTERVAL) => self.send_heartbeat()?,
                }
            }
            request = match next_request {
                Some(request) => request,
                None => self.receive_request(&mut receiver).await?,
            };
        }
    }

    /// `receiver` keeps a partial request, so the future can be dropped at any time.
    async fn receive_request(&self, receiver: &mut Receiver) -> Result<ScanRequest, NetError> {
        loop {
            if let Some(request) = receiver.try_receive()? {
                return Ok(request);
            }
            self.socket.readable().await?.clear_ready();
        }
    }

    /// A locked output is busy with a response, which serves the same purpose.
    fn send_heartbeat(&self) -> Result<(), NetError> {
        if let Some(mut output) = self.output.try_lock()
            && output.is_query_running
            && !self.server.disk_probe.has_disk_failed()
            && output.sender.try_flush()?
        {
            output.sender.enqueue(&ScanResponse::Heartbeat)?;
            output.sender.try_flush()?;
        }
        Ok(())
    }

    /// Blocks until the socket has taken all of `message`.
    fn send_message(&self, sender: &mut Sender, message: &impl Serialize) -> Result<(), NetError> {
        sender.enqueue(message)?;
        while !sender.try_flush()? {
            let runtime = &self.server.session_runtime;
            runtime.block_on(self.socket.writable())?.clear_ready();
        }
        Ok(())
    }

    fn execute_request(&self, request: ScanRequest) {
        match request {
            ScanRequest::HoldSnapshots { holder, lsns } => {
                (self.server.shards.resources.holds).renew_hold(holder, lsns)
            }
            ScanRequest::GetStatus => self.send_last_response(&self.server.get_status()),
            ScanRequest::GetAppliedLsns => {
                self.send_last_response(&self.server.shards.list_applied_lsns())
            }
            ScanRequest::CancelBackgroundRuns => {
                self.send_last_response(&self.server.background_runs.cancel_runs())
            }
            ScanRequest::Execute(_) | ScanRequest::Offer(_)
                if self.server.disk_probe.has_disk_failed() =>
            {
                self.output.lock().sender.close()
            }
            ScanRequest::Offer(_) if self.server.should_decline_query() => {
                self.send_last_response(&ScanResponse::Declined)
            }
            ScanRequest::Execute(query) | ScanRequest::Offer(query) => {
                self.output.lock().is_query_running = true;
                let start_time = Instant::now();
                match self.run_query(&query) {
                    ScanResponse::Failed(error) if self.server.is_disk_error(&error) => {
                        self.output.lock().sender.close()
                    }
                    ScanResponse::Failed(error)
                        if self.server.is_connectivity_error(&error, start_time) =>
                    {
                        self.send_last_response(&ScanResponse::Isolated(error))
                    }
                    response => self.send_last_response(&response),
                }
            }
            // It is valid only as the first request.
            ScanRequest::Multiplex => self.output.lock().sender.close(),
        }
    }

    fn send_last_response(&self, response: &impl Serialize) {
        let mut output = self.output.lock();
        output.is_query_running = false;
        if self.send_message(&mut output.sender, response).is_err() {
            output.sender.close();
        }
    }

    fn run_query(&self, query: &Query) -> ScanResponse {
        let server = &self.server;
        let ticket = QueryTicket {
            origin: query.origin.clone(),
            ..QueryTicket::default()
        };
        let context = (server.create_context(ticket, self.is_cancelled.clone()))
            .with_aggregate_cache(query.cache_use.is_on());
        let control = QueryControl {
            context: &context,
            is_cancelled: &self.is_cancelled,
        };
        let result = (server.admission).run_query(query, &context, |permit| {
            let send_batch =
                |batch| permit.send_output(|| self.send_response(&ScanResponse::Batch(batch)));
            let silent_peers = server.list_silent_peers();
            if !silent_peers.is_empty() {
                self.send_response(&ScanResponse::SilentPeers(silent_peers))?;
            }
            let plan = lakeshared_engine::break_ties_by_identity(query.restore_plan())?;
            let mut cluster = QueryCluster::new(server, query, &plan, control);
            server.send_result(&query.origin.id, &context, send_batch, |sink| {
                coordinate_query(&plan, &mut cluster, &context, sink)
            })
        });
        result.map_or_else(ScanResponse::Failed, ScanResponse::Done)
    }

    fn send_response(&self, response: &impl Serialize) -> Result<(), ScanError> {
        (self.send_message(&mut self.output.lock().sender, response)).map_err(convert_send_error)
    }
}

pub fn convert_send_error(error: NetError) -> ScanError {
    match error {
        NetError::TooLarge { .. } => ScanError::Refused(error.to_string()),
        _ => ScanError::Cancelled,
    }
}
