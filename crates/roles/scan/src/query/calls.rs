//! The messages between scan nodes, and concurrent calls that a blocking thread waits for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeshared_engine::{
    CallError, CallEvent, CallResult, ChunkAddress, ExecutionContext, FragmentOutput, KeySummaries,
    PoolLoad, Work,
};
use lakeshared_net::NetError;
use lakeshared_plan::{QueryTicket, ScanError};
use lakeshared_rpc::Call;
use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::QueryServer;
use super::peer::Peer;
use super::result_sender::StreamBuffers;
use super::warming::ScanReport;

/// A smaller result arrives as one event, so another node can take over until it is complete.
const MAX_EVENT_BYTES: usize = 4 << 20;
/// The same for a row stream, which can be resumed, and whose events an idle cursor holds.
pub const MAX_STREAM_EVENT_BYTES: usize = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerRequest {
    pub ticket: QueryTicket,
    pub lsn: Lsn,
    pub work: Work,
}

#[derive(Serialize, Deserialize)]
pub enum PeerMessage {
    /// The stored outputs live until the caller drops the call.
    Run(Box<PeerRequest>),
    /// Chunks with the indexes of their inputs, which the summaries refer to. Each is one output.
    Fetch(Vec<(usize, ChunkAddress)>, KeySummaries),
    GetLoad,
    ListScannedColumns,
}

#[derive(Serialize, Deserialize)]
pub enum PeerResponse {
    Output(FragmentOutput),
    Columns(ScanReport),
    Finished(CallResult, PoolLoad),
    /// The first response to `GetLoad`: the used part of the node's cursor memory.
    CursorFraction(f64),
}

impl PeerResponse {
    /// The first protocol version that has [`PeerResponse::CursorFraction`].
    pub const MIN_CURSOR_FRACTION_VERSION: u32 = 10;
}

/// Groups the responses of one call into events.
struct EventBuilder {
    call_id: usize,
    outputs: Vec<FragmentOutput>,
    byte_count: usize,
    max_bytes: usize,
    has_stored_output: bool,
}

impl EventBuilder {
    fn new(call_id: usize, message: &PeerMessage) -> EventBuilder {
        let max_bytes = match message {
            PeerMessage::Run(request) if request.work.fragment.streams_rows() => {
                MAX_STREAM_EVENT_BYTES
            }
            PeerMessage::Run(_) => MAX_EVENT_BYTES,
            _ => usize::MAX,
        };
        EventBuilder {
            call_id,
            outputs: Vec::new(),
            byte_count: 0,
            max_bytes,
            has_stored_output: false,
        }
    }

    fn add_response(&mut self, response: PeerResponse) -> Option<CallEvent> {
        match response {
            PeerResponse::Finished(result, _) => Some(self.take_event(Some(result))),
            PeerResponse::Columns(_) | PeerResponse::CursorFraction(_) => None,
            PeerResponse::Output(output) => {
                self.byte_count += output.get_byte_size();
                self.has_stored_output |= output.is_stored();
                self.outputs.push(output);
                (self.byte_count >= self.max_bytes).then(|| self.take_event(None))
            }
        }
    }

    fn take_event(&mut self, result: Option<CallResult>) -> CallEvent {
        self.byte_count = 0;
        CallEvent {
            call_id: self.call_id,
            outputs: std::mem::take(&mut self.outputs),
            result,
        }
    }
}

/// Dropping it cancels the call, and drops the task's result, which holds the stored outputs.
struct CallTask {
    task: JoinHandle<Box<dyn Send>>,
    is_cancelled: Arc<AtomicBool>,
}

impl Drop for CallTask {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.task.abort();
    }
}

/// A call waits while its events are not received, which in turn stalls its handler.
pub struct CallSet {
    runtime: Handle,
    tasks: BTreeMap<usize, CallTask>,
    sender: mpsc::Sender<CallEvent>,
    events: mpsc::Receiver<CallEvent>,
}

impl CallSet {
    pub fn new(runtime: &Handle) -> CallSet {
        let (sender, events) = mpsc::channel(1);
        CallSet {
            runtime: runtime.clone(),
            tasks: BTreeMap::new(),
            sender,
            events,
        }
    }

    pub fn start_remote_call(
        &mut self,
        call_id: usize,
        peer: Arc<Peer>,
        message: PeerMessage,
        context: &ExecutionContext,
    ) {
        let (mut builder, events) = (EventBuilder::new(call_id, &message), self.sender.clone());
        let fragment = match &message {
            PeerMessage::Run(request) => Some(&request.work.fragment),
            _ => None,
        };
        let buffers = StreamBuffers::new(fragment, context);
        let task = self.runtime.spawn(async move {
            match forward_responses(&peer, message, &mut builder, buffers, &events).await {
                Ok(call) => Box::new(builder.has_stored_output.then_some(call)) as Box<dyn Send>,
                Err(error) => {
                    let result = Err(report_failure(&peer, &error));
                    Box::new(events.send(builder.take_event(Some(result))).await)
                }
            }
        });
        let is_cancelled = Arc::default();
        self.tasks.insert(call_id, CallTask { task, is_cancelled });
    }

    pub fn start_local_call(
        &mut self,
        call_id: usize,
        server: Arc<QueryServer>,
        message: PeerMessage,
    ) {
        let (mut builder, events) = (EventBuilder::new(call_id, &message), self.sender.clone());
        let mut send_response = move |response| match builder.add_response(response) {
            Some(event) => events.blocking_send(event).map_err(|_| NetError::Closed),
            None => Ok(()),
        };
        let is_cancelled = Arc::<AtomicBool>::default();
        let cancel_flag = is_cancelled.clone();
        let task = self.runtime.spawn_blocking(move || {
            Box::new(server.answer_peer(message, &cancel_flag, &mut send_response)) as _
        });
        self.tasks.insert(call_id, CallTask { task, is_cancelled });
    }

    pub fn cancel_call(&mut self, call_id: usize) {
        self.tasks.remove(&call_id);
    }

    /// Returns `None` after `timeout`.
    pub fn receive_event(&mut self, timeout: Duration) -> Option<CallEvent> {
        let receive = async { tokio::time::timeout(timeout, self.events.recv()).await };
        self.runtime.block_on(receive).ok().flatten()
    }
}

async fn forward_responses(
    peer: &Peer,
    message: PeerMessage,
    builder: &mut EventBuilder,
    mut buffers: StreamBuffers,
    events: &mpsc::Sender<CallEvent>,
) -> Result<Call, NetError> {
    let mut call = peer.start_call(&message).await?;
    drop(message);
    loop {
        let response = peer.receive_response(&mut call).await?;
        if let PeerResponse::Output(output) = &response {
            buffers.count_output(output);
        }
        if let Some(event) = builder.add_response(response) {
            let is_last = event.result.is_some();
            if events.send(event).await.is_err() || is_last {
                return Ok(call);
            }
        }
    }
}

fn report_failure(peer: &Peer, error: &NetError) -> CallError {
    let message = format!("scan node {}: {error}", peer.node.name);
    if let NetError::TooLarge { .. } = error {
        return CallError::Query(ScanError::Refused(message));
    }
    peer.record_call_failure();
    CallError::Node(ScanError::Unavailable(message))
}
