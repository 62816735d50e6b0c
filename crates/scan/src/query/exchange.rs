//! Runs a fragment whose inputs and outputs are stored on scan nodes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crossbeam_channel::Receiver;
use lakeshared_engine::{Chunk, ChunkAddress, KeySummaries, OutputStore, execute_fragment};
use lakeshared_plan::{ScanError, ScanStatistics};

use super::QueryServer;
use super::local::{FragmentError, OutputSink, QueryControl};
use super::peer::{CallError, CallEvent, CallResult, PeerMessage, PeerRequest, PeerResponse};

pub const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// One connection encodes and decodes on one thread at each end, so a fetch from few nodes uses
/// several to each, for at least `MIN_FETCH_CHUNK_COUNT` chunks each.
const FETCH_CONNECTION_COUNT: usize = 4;
const MIN_FETCH_CHUNK_COUNT: usize = 8;

/// A smaller build side is fetched whole.
const MIN_SUMMARIZED_ROW_COUNT: usize = 100_000;

impl QueryServer {
    /// Answers an encoded [`PeerMessage`]. `held_output` belongs to the connection.
    pub(super) fn answer_peer(
        &self,
        encoded_message: &[u8],
        control: QueryControl<'_>,
        held_output: &mut Option<OutputStore>,
        send_response: &dyn Fn(&PeerResponse) -> Result<(), ScanError>,
    ) -> CallResult {
        *held_output = None;
        let message = postcard::from_bytes(encoded_message)
            .map_err(|error| ScanError::Internal(format!("malformed peer message: {error}")))?;
        match message {
            PeerMessage::Run(request) => {
                let context =
                    &(control.context.clone()).with_aggregate_cache(request.uses_aggregate_cache);
                let mut send_output = |output| send_response(&PeerResponse::Output(output));
                let (statistics, store) = self.run_request(
                    request,
                    QueryControl { context, ..control },
                    &mut send_output,
                )?;
                *held_output = store;
                return Ok(statistics);
            }
            PeerMessage::Fetch(inputs, summaries) => {
                for input in &inputs {
                    send_response(&PeerResponse::Chunk(self.read_input(input, &summaries)?))?;
                }
            }
            PeerMessage::Release => {}
        }
        Ok(ScanStatistics::default())
    }

    /// The returned store holds the rows that the outputs only refer to.
    pub(super) fn run_request(
        &self,
        mut request: PeerRequest,
        control: QueryControl<'_>,
        sink: &mut OutputSink<'_>,
    ) -> Result<(ScanStatistics, Option<OutputStore>), CallError> {
        let inputs = request.fragment.list_stored_inputs();
        if !inputs.is_empty() {
            let (summaries, _) = self.read_shards(&request, control, |source| {
                let (fragment, context) = (&request.fragment, control.context);
                KeySummaries::build(fragment, source, MIN_SUMMARIZED_ROW_COUNT, context)
            })?;
            let chunks = self.fetch_chunks(&inputs, &summaries, control)?;
            request.fragment = request.fragment.with_fetched_inputs(chunks);
        }
        let mut store = self
            .exchange
            .create_store(&request.fragment, control.context);
        let mut send_output = |output| sink(store.store_output(output)?);
        let ((), statistics) = self.read_shards(&request, control, |source| {
            execute_fragment(&request.fragment, source, control.context, &mut send_output)
        })?;
        Ok((statistics, (!store.is_empty()).then_some(store)))
    }

    fn read_input(
        &self,
        (input_index, address): &(usize, ChunkAddress),
        summaries: &KeySummaries,
    ) -> Result<Chunk, ScanError> {
        summaries.filter_chunk(*input_index, self.exchange.read_chunk(address)?)
    }

    fn fetch_chunks(
        &self,
        inputs: &[(usize, ChunkAddress)],
        summaries: &KeySummaries,
        control: QueryControl<'_>,
    ) -> Result<Vec<Chunk>, CallError> {
        let mut positions_by_node = BTreeMap::<&str, Vec<usize>>::new();
        for (position, (_, address)) in inputs.iter().enumerate() {
            positions_by_node
                .entry(&address.node_name)
                .or_default()
                .push(position);
        }
        let local_positions = positions_by_node.remove(self.node.name.as_str());
        let placement = self.node.config.get_placement();
        let nodes = placement.list_all_nodes();
        let connection_count = FETCH_CONNECTION_COUNT.div_ceil(positions_by_node.len().max(1));
        let (event_sender, events) = crossbeam_channel::bounded(1);
        let mut calls = Vec::new();
        for (&holder_name, positions) in &positions_by_node {
            let node = nodes
                .iter()
                .find(|node| node.name == holder_name)
                .ok_or_else(|| {
                    let message =
                        format!("{} does not know scan node {holder_name}", self.node.name);
                    create_lost_input_error(holder_name, ScanError::Unavailable(message))
                })?;
            let chunk_count = positions
                .len()
                .div_ceil(connection_count)
                .max(MIN_FETCH_CHUNK_COUNT);
            for positions in positions.chunks(chunk_count) {
                let fetched = positions.iter().map(|&position| inputs[position].clone());
                let (peer, message) = (
                    self.peers.get_peer(node),
                    PeerMessage::Fetch(fetched.collect(), summaries.clone()),
                );
                let call = peer.start_call(message, calls.len(), &event_sender)?;
                calls.push((call, holder_name, positions));
            }
        }
        let mut chunks = vec![None; inputs.len()];
        for position in local_positions.unwrap_or_default() {
            chunks[position] = Some(self.read_input(&inputs[position], summaries)?);
        }
        let mut running_count = calls.len();
        while running_count > 0 {
            let Some(event) = receive_event(&events, CANCELLATION_CHECK_INTERVAL, control)? else {
                continue;
            };
            let (call, holder_name, positions) = &mut calls[event.call_id];
            call.record_event(&event);
            if let Some((Err(error), _)) = event.result {
                return Err(create_lost_input_error(
                    holder_name,
                    error.into_scan_error(),
                ));
            }
            for (&position, chunk) in positions.iter().zip(event.chunks) {
                chunks[position] = Some(chunk);
            }
            running_count -= 1;
        }
        let create_error = || ScanError::Internal("a peer sent too few chunks".into()).into();
        chunks
            .into_iter()
            .collect::<Option<_>>()
            .ok_or_else(create_error)
    }
}

impl CallError {
    pub fn into_scan_error(self) -> ScanError {
        match self {
            CallError::Fragment(FragmentError::Node(error) | FragmentError::Query(error))
            | CallError::LostInput { error, .. } => error,
        }
    }
}

fn create_lost_input_error(holder_name: &str, error: ScanError) -> CallError {
    CallError::LostInput {
        holder_name: holder_name.to_owned(),
        error,
    }
}

/// Returns `None` after `timeout`.
pub fn receive_event(
    events: &Receiver<CallEvent>,
    timeout: Duration,
    control: QueryControl<'_>,
) -> Result<Option<CallEvent>, ScanError> {
    if control.is_cancelled.load(Ordering::Relaxed) {
        return Err(ScanError::Cancelled);
    }
    Ok(events.recv_timeout(timeout).ok())
}
