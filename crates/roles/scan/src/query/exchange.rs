//! Runs a fragment whose inputs and outputs are stored on scan nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lakeshared_engine::{
    CallError, Chunk, ChunkAddress, FragmentOutput, KeySummaries, OutputStore, execute_fragment,
    run_with_grant,
};
use lakeshared_net::NetError;
use lakeshared_plan::{ScanError, ScanStatistics};
use lakeshared_scheduler::{map_items, run_blocking};
use lakeshared_types::catch_panic;

use super::QueryServer;
use super::calls::{CallSet, PeerMessage, PeerRequest, PeerResponse};
use super::local::{OutputSink, QueryControl};
use super::lost_columns::{ColumnReads, repeat_after_column_loss};
use super::session::convert_send_error;

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// One call has one window and one encoding thread, so a fetch from few nodes makes several calls
/// to each, for at least `MIN_FETCH_CHUNK_COUNT` chunks each.
const FETCH_CALL_COUNT: usize = 4;
const MIN_FETCH_CHUNK_COUNT: usize = 8;

/// Reading a stored chunk, which may have spilled, counts as the work of scanning this many rows.
const ROWS_PER_CHUNK_READ: usize = 2048;

/// A smaller build side is fetched whole.
const MIN_SUMMARIZED_ROW_COUNT: usize = 100_000;

impl QueryServer {
    /// Sends all responses to `message`, and returns the rows that the caller can still fetch.
    pub(super) fn answer_peer(
        &self,
        message: PeerMessage,
        is_cancelled: &Arc<AtomicBool>,
        send_response: &mut dyn FnMut(PeerResponse) -> Result<(), NetError>,
    ) -> Option<OutputStore> {
        if let PeerMessage::ListScannedColumns = message {
            let columns = self.build_scan_report();
            send_response(PeerResponse::Columns(columns)).ok()?;
        }
        let sink =
            &mut |output| send_response(PeerResponse::Output(output)).map_err(convert_send_error);
        let (result, store) = match catch_panic(|| self.run_message(message, is_cancelled, sink)) {
            Ok(Ok((statistics, store))) => (Ok(statistics), store),
            Ok(Err(CallError::Query(error))) if self.is_disk_error(&error) => (
                Err(CallError::Node(ScanError::Unavailable(error.to_string()))),
                None,
            ),
            Ok(Err(CallError::Query(error))) if self.is_storage_error(&error) => {
                (Err(CallError::Node(error)), None)
            }
            Ok(Err(error)) => (Err(error), None),
            Err(panic) => (Err(CallError::Query(panic.into())), None),
        };
        let response = PeerResponse::Finished(result, self.get_load());
        send_response(response).ok().and(store)
    }

    fn run_message(
        &self,
        message: PeerMessage,
        is_cancelled: &Arc<AtomicBool>,
        sink: &mut OutputSink<'_>,
    ) -> Result<(ScanStatistics, Option<OutputStore>), CallError> {
        match message {
            PeerMessage::Run(request) => {
                let context = &self.create_context(request.ticket.clone(), is_cancelled.clone());
                let control = QueryControl {
                    context,
                    is_cancelled,
                };
                let (mut statistics, store) =
                    self.send_outputs(&request.work.fragment, context, sink, |sink| {
                        self.run_request(&request, control, sink)
                    })?;
                statistics.cpu_micros = context.get_local_cpu_time().as_micros() as u64;
                return Ok((statistics, store));
            }
            PeerMessage::Fetch(inputs, summaries) => {
                for input in &inputs {
                    sink(FragmentOutput::from_chunk(
                        self.read_input(input, &summaries)?,
                    ))?;
                }
            }
            PeerMessage::GetLoad | PeerMessage::ListScannedColumns => {}
        }
        Ok(Default::default())
    }

    /// The returned store holds the rows that the outputs only refer to.
    pub(super) fn run_request(
        &self,
        request: &PeerRequest,
        control: QueryControl<'_>,
        sink: &mut OutputSink<'_>,
    ) -> Result<(ScanStatistics, Option<OutputStore>), CallError> {
        let (fragment, context) = (&request.work.fragment, control.context);
        let timeout = self.node.config.scan.freshness_timeout;
        repeat_after_column_loss(fragment, context, timeout, sink, |column_reads, sink| {
            run_with_grant(fragment, context, sink, |context, sink| {
                let control = QueryControl { context, ..control };
                self.fetch_and_execute(request.clone(), control, column_reads, sink)
            })
        })
    }

    fn fetch_and_execute(
        &self,
        mut request: PeerRequest,
        control: QueryControl<'_>,
        column_reads: &ColumnReads,
        sink: &mut OutputSink<'_>,
    ) -> Result<(ScanStatistics, Option<OutputStore>), CallError> {
        if column_reads.is_resumed {
            request.work.max_wait = self.node.config.scan.freshness_timeout;
            request.work.is_speculative = false;
        }
        let mut reservation = control.context.create_reservation();
        for (index, fragment) in std::mem::take(&mut request.work.local_inputs) {
            let all_shards = Vec::from_iter(self.node.config.get_shard_layout().list_shards());
            let mut outputs = Vec::new();
            self.read_shards(&request, &all_shards, control, column_reads, |source| {
                execute_fragment(&fragment, source, control.context, &mut |output| {
                    reservation.grow(output.get_byte_size())?;
                    outputs.push(output);
                    Ok(())
                })
            })?;
            request.work.fragment.replace_input(index, outputs);
        }
        let inputs = request.work.fragment.list_stored_inputs();
        if !inputs.is_empty() {
            let (fragment, shards) = (&request.work.fragment, &request.work.shards);
            // Filtering a chunk costs more than indexing it, so it pays only before a transfer.
            let is_local = |address: &ChunkAddress| *address.node_name == self.node.name;
            let (summaries, _) = match inputs.iter().all(|(_, address)| is_local(address)) {
                true => Default::default(),
                false => self.read_shards(&request, shards, control, column_reads, |source| {
                    KeySummaries::build(fragment, source, MIN_SUMMARIZED_ROW_COUNT, control.context)
                })?,
            };
            let chunks = self.fetch_chunks(&inputs, &summaries, control)?;
            request.work.fragment = request.work.fragment.with_fetched_inputs(chunks);
        }
        let fragment = &request.work.fragment;
        let mut store = self.exchange.create_store(fragment, control.context);
        let mut send_output = |output| sink(store.store_output(output)?);
        let ((), statistics) = self.read_shards(
            &request,
            &request.work.shards,
            control,
            column_reads,
            |source| execute_fragment(fragment, source, control.context, &mut send_output),
        )?;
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
        let peers = self.peers.list_peers(&self.node.config.get_placement());
        let call_count = FETCH_CALL_COUNT.div_ceil(positions_by_node.len().max(1));
        let mut calls = CallSet::new(self.peers.get_runtime());
        let mut positions_by_call = Vec::new();
        for (&holder_name, positions) in &positions_by_node {
            let peer = peers
                .iter()
                .find(|peer| peer.node.name == holder_name)
                .ok_or_else(|| {
                    let message =
                        format!("{} does not know scan node {holder_name}", self.node.name);
                    CallError::LostInput(ScanError::Unavailable(message))
                })?;
            let chunk_count = positions.len().div_ceil(call_count);
            for positions in positions.chunks(chunk_count.max(MIN_FETCH_CHUNK_COUNT)) {
                let fetched = positions.iter().map(|&position| inputs[position].clone());
                let message = PeerMessage::Fetch(fetched.collect(), summaries.clone());
                calls.start_remote_call(
                    positions_by_call.len(),
                    peer.clone(),
                    message,
                    control.context,
                );
                positions_by_call.push(positions);
            }
        }
        let mut chunks = vec![None; inputs.len()];
        let local_positions = local_positions.unwrap_or_default();
        let row_count = local_positions.len() * ROWS_PER_CHUNK_READ;
        let local_chunks = map_items(control.context, local_positions.len(), row_count, |index| {
            self.read_input(&inputs[local_positions[index]], summaries)
        });
        let local_chunks = local_chunks.map_err(|error| match error {
            // This node has restarted, or lost the connection on which it stored the chunk.
            ScanError::Unavailable(_) => CallError::LostInput(error),
            _ => CallError::Query(error),
        })?;
        for (position, chunk) in local_positions.into_iter().zip(local_chunks) {
            chunks[position] = Some(chunk);
        }
        let mut running_count = positions_by_call.len();
        while running_count > 0 {
            control.context.check_cancellation()?;
            let Some(event) = run_blocking(|| calls.receive_event(CANCELLATION_CHECK_INTERVAL))
            else {
                continue;
            };
            if let Some(Err(CallError::Query(error) | CallError::Node(error))) = event.result {
                return Err(CallError::LostInput(error));
            }
            for (&position, output) in positions_by_call[event.call_id].iter().zip(event.outputs) {
                chunks[position] = Some(output.get_chunk()?);
            }
            running_count -= 1;
        }
        let create_error = || ScanError::Internal("a peer sent too few chunks".into()).into();
        (chunks.into_iter().collect::<Option<_>>()).ok_or_else(create_error)
    }
}
