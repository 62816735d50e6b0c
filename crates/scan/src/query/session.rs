//! One connection from PostgreSQL or from a coordinating scan node.
//!
//! One thread executes requests. Another reads the socket, so that it can send heartbeats and
//! cancel the request when the client disconnects.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use lakeshared_engine::OutputStore;
use lakeshared_net::{Connection, NetError, Receiver, Sender};
use lakeshared_plan::{Query, ScanError, ScanRequest, ScanResponse};
use parking_lot::Mutex;
use serde::Serialize;

use super::QueryServer;
use super::local::QueryControl;
use super::peer::PeerResponse;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum RequestKind {
    Query,
    Fragment,
}

struct Output {
    sender: Sender,
    /// Changes together with the last response, so no heartbeat follows that.
    running_request: Option<RequestKind>,
}

struct Session<'a> {
    server: &'a QueryServer,
    output: Mutex<Output>,
    is_cancelled: Arc<AtomicBool>,
    /// The requests that have been read and not answered.
    open_request_count: AtomicUsize,
    /// The rows of the last fragment that other nodes can still fetch.
    held_output: Mutex<Option<OutputStore>>,
}

pub fn serve_connection(server: &QueryServer, connection: Connection) -> Result<(), NetError> {
    let Connection { sender, receiver } = connection;
    let output = Mutex::new(Output {
        sender,
        running_request: None,
    });
    let session = &Session {
        server,
        output,
        is_cancelled: Arc::default(),
        open_request_count: AtomicUsize::new(0),
        held_output: Mutex::default(),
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
        let result = session.read_requests(receiver, request_sender);
        session.is_cancelled.store(true, Ordering::Relaxed);
        result
    })
}

impl Session<'_> {
    fn read_requests(
        &self,
        mut receiver: Receiver,
        requests: crossbeam_channel::Sender<ScanRequest>,
    ) -> Result<(), NetError> {
        loop {
            let is_busy = self.open_request_count.load(Ordering::Relaxed) > 0;
            let timeout = if is_busy {
                HEARTBEAT_INTERVAL
            } else {
                IDLE_POLL_INTERVAL
            };
            match receiver.poll_message(timeout)? {
                Some(request) => {
                    self.open_request_count.fetch_add(1, Ordering::Relaxed);
                    requests.send(request).map_err(|_| NetError::Closed)?;
                }
                None => self.send_heartbeat()?,
            }
        }
    }

    /// A locked output is busy with a response, which serves the same purpose.
    fn send_heartbeat(&self) -> Result<(), NetError> {
        let Some(mut output) = self.output.try_lock() else {
            return Ok(());
        };
        match output.running_request {
            Some(RequestKind::Query) => output.sender.send(&ScanResponse::Heartbeat),
            Some(RequestKind::Fragment) => output.sender.send(&PeerResponse::Heartbeat),
            None => Ok(()),
        }
    }

    fn execute_request(&self, request: ScanRequest) {
        match request {
            ScanRequest::HoldSnapshots { holder, oldest_lsn } => {
                (self.server.shards.resources.holds).renew_hold(holder, oldest_lsn)
            }
            ScanRequest::GetStatus => self.send_last_response(&self.server.get_status()),
            ScanRequest::Execute(query) => {
                self.respond(RequestKind::Query, || self.run_query(&query))
            }
            ScanRequest::Peer(bytes) => {
                self.respond(RequestKind::Fragment, || self.run_fragment(&bytes))
            }
        }
    }

    /// `produce_responses` sends all responses but the last one, which it returns.
    fn respond<T: Serialize>(&self, kind: RequestKind, produce_responses: impl FnOnce() -> T) {
        self.output.lock().running_request = Some(kind);
        self.send_last_response(&produce_responses());
    }

    fn send_last_response(&self, response: &impl Serialize) {
        let mut output = self.output.lock();
        output.running_request = None;
        if output.sender.send(response).is_err() {
            output.sender.close();
        }
    }

    fn run_query(&self, query: &Query) -> ScanResponse {
        let server = self.server;
        let context = (server.create_context(self.is_cancelled.clone()))
            .with_aggregate_cache(query.uses_aggregate_cache);
        let control = QueryControl {
            context: &context,
            is_cancelled: &self.is_cancelled,
        };
        let result = (server.admission).run_query(query, &context, &self.is_cancelled, |permit| {
            let mut send_batch =
                |batch| permit.send_output(|| self.send_response(&ScanResponse::Batch(batch)));
            server.coordinate_query(query, control, &mut send_batch)
        });
        result.map_or_else(ScanResponse::Failed, ScanResponse::Done)
    }

    fn run_fragment(&self, encoded_request: &[u8]) -> PeerResponse {
        let control = QueryControl {
            context: &self.server.create_context(self.is_cancelled.clone()),
            is_cancelled: &self.is_cancelled,
        };
        let held_output = &mut self.held_output.lock();
        let send_response = |response: &PeerResponse| self.send_response(response);
        let result =
            (self.server).answer_peer(encoded_request, control, held_output, &send_response);
        PeerResponse::Finished(result)
    }

    fn send_response(&self, response: &impl Serialize) -> Result<(), ScanError> {
        self.output
            .lock()
            .sender
            .send(response)
            .map_err(|error| match error {
                NetError::TooLarge { .. } => ScanError::Refused(error.to_string()),
                _ => ScanError::Cancelled,
            })
    }
}
