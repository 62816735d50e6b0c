//! One connection from PostgreSQL or from another scan node.
//!
//! One thread executes requests. Another reads the socket, so that it can send heartbeats and
//! cancel the request when the client disconnects.
//!
//! A node whose disk has failed appears to be down, except to requests that run no query.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use lakeshared_engine::coordinate_query;
use lakeshared_net::{Connection, NetError, Receiver, Sender};
use lakeshared_plan::{Query, QueryTicket, ScanError, ScanRequest, ScanResponse};
use lakeshared_rpc::{Responder, serve_calls};
use lakeshared_types::failover::HEARTBEAT_INTERVAL;
use parking_lot::Mutex;
use serde::Serialize;

use super::QueryServer;
use super::cluster::QueryCluster;
use super::local::QueryControl;

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The measured size of the thread stacks, current chunk, batch and frame of a result with several batches.
const CURSOR_BUFFER_BYTES: usize = 1 << 20;

struct Output {
    sender: Sender,
    /// Changes together with the last response, so no heartbeat follows that.
    is_query_running: bool,
}

struct Session<'a> {
    server: &'a Arc<QueryServer>,
    output: Mutex<Output>,
    is_cancelled: Arc<AtomicBool>,
    /// The requests that have been read and not answered.
    open_request_count: AtomicUsize,
}

pub fn serve_connection(
    server: &Arc<QueryServer>,
    mut connection: Connection,
) -> Result<(), NetError> {
    let first_request = connection.receiver.receive()?;
    if let ScanRequest::Multiplex = first_request {
        return serve_peer(server.clone(), connection);
    }
    let Connection {
        sender, receiver, ..
    } = connection;
    let output = Mutex::new(Output {
        sender,
        is_query_running: false,
    });
    let session = &Session {
        server,
        output,
        is_cancelled: Arc::default(),
        open_request_count: AtomicUsize::new(0),
    };
    let (request_sender, requests) = crossbeam_channel::bounded(1);
    std::thread::scope(|scope| {
        std::thread::Builder::new()
            .name("scan-request".to_owned())
            .spawn_scoped(scope, move || {
                for request in requests {
                    session.execute_request(request);
                    session.open_request_count.fetch_sub(1, Ordering::Relaxed);
                }
            })?;
        let result = session.read_requests(first_request, receiver, request_sender);
        session.is_cancelled.store(true, Ordering::Relaxed);
        result
    })
}

fn serve_peer(server: Arc<QueryServer>, connection: Connection) -> Result<(), NetError> {
    let runtime = server.peers.get_runtime().clone();
    let disk_probe = server.disk_probe.clone();
    let disk_failure = async move {
        while !disk_probe.has_disk_failed() {
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    };
    let handle_message = move |message, responder: &Responder| {
        let mut send_response = |response| responder.send_response(&response);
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

impl Session<'_> {
    fn read_requests(
        &self,
        first_request: ScanRequest,
        mut receiver: Receiver,
        requests: crossbeam_channel::Sender<ScanRequest>,
    ) -> Result<(), NetError> {
        let submit_request = |request| {
            self.open_request_count.fetch_add(1, Ordering::Relaxed);
            requests.send(request).map_err(|_| NetError::Closed)
        };
        submit_request(first_request)?;
        loop {
            let is_busy = self.open_request_count.load(Ordering::Relaxed) > 0;
            let timeout = if is_busy {
                HEARTBEAT_INTERVAL
            } else {
                IDLE_POLL_INTERVAL
            };
            match receiver.poll_message(timeout)? {
                Some(request) => submit_request(request)?,
                None => self.send_heartbeat()?,
            }
        }
    }

    /// A locked output is busy with a response, which serves the same purpose.
    fn send_heartbeat(&self) -> Result<(), NetError> {
        let Some(mut output) = self.output.try_lock() else {
            return Ok(());
        };
        match output.is_query_running && !self.server.disk_probe.has_disk_failed() {
            true => output.sender.send(&ScanResponse::Heartbeat),
            false => Ok(()),
        }
    }

    fn execute_request(&self, request: ScanRequest) {
        match request {
            ScanRequest::HoldSnapshots { holder, lsns } => {
                (self.server.shards.resources.holds).renew_hold(holder, lsns)
            }
            ScanRequest::GetStatus => self.send_last_response(&self.server.get_status()),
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
                match self.run_query(&query) {
                    ScanResponse::Failed(error) if self.server.is_disk_error(&error) => {
                        self.output.lock().sender.close()
                    }
                    ScanResponse::Failed(error) if self.server.is_connectivity_error(&error) => {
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
        if output.sender.send(response).is_err() {
            output.sender.close();
        }
    }

    fn run_query(&self, query: &Query) -> ScanResponse {
        let server = self.server;
        let ticket = QueryTicket {
            origin: query.origin.clone(),
            ..QueryTicket::default()
        };
        let context = (server.create_context(ticket, self.is_cancelled.clone()))
            .with_aggregate_cache(query.uses_aggregate_cache);
        let control = QueryControl {
            context: &context,
            is_cancelled: &self.is_cancelled,
        };
        let result = (server.admission).run_query(query, &context, |permit| {
            let (mut buffers, mut batch_count) = (context.create_cursor_reservation(), 0);
            let mut send_batch = |batch| {
                batch_count += 1;
                if batch_count == 2_u64 {
                    buffers.grow(CURSOR_BUFFER_BYTES)?;
                }
                permit.send_output(|| self.send_response(&ScanResponse::Batch(batch)))
            };
            let silent_peers = server.list_silent_peers();
            if !silent_peers.is_empty() {
                self.send_response(&ScanResponse::SilentPeers(silent_peers))?;
            }
            let mut cluster = QueryCluster::new(server, query, control);
            coordinate_query(&query.plan, &mut cluster, &context, &mut send_batch)
        });
        result.map_or_else(ScanResponse::Failed, ScanResponse::Done)
    }

    fn send_response(&self, response: &impl Serialize) -> Result<(), ScanError> {
        (self.output.lock().sender.send(response)).map_err(convert_send_error)
    }
}

pub fn convert_send_error(error: NetError) -> ScanError {
    match error {
        NetError::TooLarge { .. } => ScanError::Refused(error.to_string()),
        _ => ScanError::Cancelled,
    }
}
