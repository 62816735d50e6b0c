//! Runs the calls of one stage, repeats slow and failed ones elsewhere, and forwards the outputs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_engine::{DuplicateFilter, StreamLog};
use lakeshared_plan::ScanError;

use super::coordinator::Coordinator;
use super::exchange::{CANCELLATION_CHECK_INTERVAL, receive_event};
use super::local::{FragmentError, OutputSink};
use super::peer::{CallError, CallEvent, CallResult, PeerCall, PeerMessage, PeerRequest};
use super::schedule::{Call, Schedule};

/// Once half of the calls have finished, one that has run for this much longer than their median
/// duration is repeated on other nodes.
const HEDGE_DELAY_FACTOR: f64 = 1.5;
const HEDGE_DELAY_MARGIN: Duration = Duration::from_millis(20);

/// A node that has missed two heartbeats is not merely busy, so its hedges are not rate-limited.
const MAX_SILENCE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StageKind {
    Scan,
    /// A scan whose outputs go to the client as they arrive.
    RowStream,
    /// Tasks are not hedged, because a slow node also holds a part of their inputs.
    Tasks,
}

struct RemoteCall {
    call: PeerCall,
    start_time: Instant,
    can_hedge: bool,
    /// Whether some of its outputs have been used.
    is_claimed: bool,
    log: Option<StreamLog>,
}

impl RemoteCall {
    fn is_silent(&self) -> bool {
        self.call
            .get_response_time()
            .unwrap_or(self.start_time)
            .elapsed()
            > MAX_SILENCE
    }
}

pub struct Stage<'s, 'a> {
    coordinator: &'s mut Coordinator<'a>,
    kind: StageKind,
    schedule: Schedule<'a>,
    create_request: &'s dyn Fn(&Call<'_>) -> PeerRequest,
    remote_calls: BTreeMap<usize, RemoteCall>,
    events: (Sender<CallEvent>, Receiver<CallEvent>),
    /// Of the successful calls, in ascending order.
    durations: Vec<Duration>,
    duplicates: DuplicateFilter,
}

impl<'s, 'a> Stage<'s, 'a> {
    pub fn new(
        coordinator: &'s mut Coordinator<'a>,
        kind: StageKind,
        schedule: Schedule<'a>,
        create_request: &'s dyn Fn(&Call<'_>) -> PeerRequest,
    ) -> Stage<'s, 'a> {
        Stage {
            duplicates: DuplicateFilter::new(coordinator.control.context),
            coordinator,
            kind,
            schedule,
            create_request,
            remote_calls: BTreeMap::new(),
            events: crossbeam_channel::bounded(1),
            durations: Vec::new(),
        }
    }

    pub fn run_calls(mut self, sink: &mut OutputSink<'_>) -> Result<(), ScanError> {
        while !self.schedule.is_complete() {
            let local_name = self.coordinator.server.node.name.as_str();
            let (local_calls, remote_calls): (Vec<_>, Vec<_>) = (self.schedule.plan_calls()?)
                .into_iter()
                .partition(|call| call.attempt.node_name == local_name);
            for call in &remote_calls {
                self.start_remote_call(call, self.kind != StageKind::Tasks)?;
            }
            for call in &local_calls {
                self.run_local_call(call, sink)?;
            }
            // After a local call, the next one may be due before any event.
            let mut timeout = match local_calls.is_empty() {
                true => self.hedge_slow_calls()?,
                false => Duration::ZERO,
            };
            while !self.remote_calls.is_empty()
                && let Some(event) =
                    receive_event(&self.events.1, timeout, self.coordinator.control)?
            {
                self.process_event(event, sink)?;
                timeout = Duration::ZERO;
            }
        }
        self.duplicates.check_completion()
    }

    fn start_remote_call(&mut self, call: &Call<'_>, can_hedge: bool) -> Result<(), ScanError> {
        let peer = self.coordinator.find_peer(call.attempt.node_name)?;
        let message = PeerMessage::Run((self.create_request)(call));
        self.coordinator.server.peers.add_hedge_credit(1);
        let remote_call = RemoteCall {
            call: peer.start_call(message, call.id, &self.events.0)?,
            start_time: Instant::now(),
            can_hedge,
            is_claimed: false,
            log: None,
        };
        self.remote_calls.insert(call.id, remote_call);
        Ok(())
    }

    /// A local call has no rival, because only units without a call get one.
    fn run_local_call(
        &mut self,
        call: &Call<'_>,
        sink: &mut OutputSink<'_>,
    ) -> Result<(), ScanError> {
        let (server, control) = (self.coordinator.server, self.coordinator.control);
        let (start_time, mut has_output) = (Instant::now(), false);
        let result = server.run_request((self.create_request)(call), control, &mut |output| {
            has_output = true;
            self.duplicates.filter_output(output, sink)
        });
        let result = result.map(|(statistics, store)| {
            self.coordinator.local_outputs.extend(store);
            statistics
        });
        self.end_call(call.id, result, start_time.elapsed(), has_output)
    }

    /// Starts the hedges that are due, and returns the time until the next one.
    ///
    /// A hedge on this node also goes through a connection, so that the original can still win.
    fn hedge_slow_calls(&mut self) -> Result<Duration, ScanError> {
        let mut timeout = CANCELLATION_CHECK_INTERVAL;
        let is_candidate = |call: &RemoteCall| call.can_hedge && !call.is_claimed;
        let candidate_count = self
            .remote_calls
            .values()
            .filter(|call| is_candidate(call))
            .count();
        if candidate_count == 0 || self.durations.len() < candidate_count {
            return Ok(timeout);
        }
        let median_duration = self.durations[self.durations.len() / 2];
        let delay = median_duration.mul_f64(HEDGE_DELAY_FACTOR) + HEDGE_DELAY_MARGIN;
        let mut hedges = Vec::new();
        for (&call_id, call) in self
            .remote_calls
            .iter_mut()
            .filter(|(_, call)| is_candidate(call))
        {
            match delay.checked_sub(call.start_time.elapsed()) {
                Some(remaining_time) => timeout = timeout.min(remaining_time),
                None if call.is_silent() || self.coordinator.server.peers.take_hedge_credit() => {
                    call.can_hedge = false;
                    hedges.extend(self.schedule.plan_hedges(call_id));
                }
                None => {}
            }
        }
        for hedge in &hedges {
            self.start_remote_call(hedge, false)?;
        }
        Ok(timeout)
    }

    fn process_event(
        &mut self,
        event: CallEvent,
        sink: &mut OutputSink<'_>,
    ) -> Result<(), ScanError> {
        let call_id = event.call_id;
        let Some(mut call) = self.remote_calls.remove(&call_id) else {
            return Ok(());
        };
        call.call.record_event(&event);
        if !matches!(event.result, Some((Err(_), _))) {
            if !call.is_claimed {
                call.is_claimed = true;
                self.cancel_rivals(call_id);
            }
            let is_logged = event.result.is_none() && self.kind == StageKind::RowStream;
            let context = self.coordinator.control.context;
            for output in event.outputs {
                if is_logged {
                    (call.log.get_or_insert_with(|| StreamLog::new(context)))
                        .append_output(&output);
                }
                self.duplicates.filter_output(output, sink)?;
            }
        }
        let Some((result, duration)) = event.result else {
            self.remote_calls.insert(call_id, call);
            return Ok(());
        };
        let is_node_error = matches!(result, Err(CallError::Fragment(FragmentError::Node(_))));
        let mut is_resumable = false;
        if let Some(log) = call.log.filter(|_| is_node_error) {
            let result = self.duplicates.add_stream(log);
            is_resumable = (result
                .inspect_err(|error| tracing::warn!("cannot resume a row stream: {error}")))
            .is_ok();
        }
        if result.is_ok() && call.call.has_stored_output() {
            self.coordinator.remote_outputs.push(call.call);
        }
        self.end_call(call_id, result, duration, call.is_claimed && !is_resumable)
    }

    fn cancel_rivals(&mut self, call_id: usize) {
        for rival_id in self.schedule.claim_units(call_id) {
            if let Some(rival) = self.remote_calls.remove(&rival_id)
                && rival_id < call_id
            {
                rival.call.record_overtaking();
                // The hedges for the rival's other shards now run alone, and can be slow too.
                let later_calls = self.remote_calls.range_mut(rival_id..);
                later_calls.for_each(|(_, call)| call.can_hedge = true);
            }
        }
    }

    /// `has_output` tells whether the sink has outputs that another call would repeat.
    fn end_call(
        &mut self,
        call_id: usize,
        result: CallResult,
        duration: Duration,
        has_output: bool,
    ) -> Result<(), ScanError> {
        match result {
            Ok(statistics) => {
                self.coordinator.add_statistics(&statistics);
                self.schedule.complete_call(call_id);
                let index = self.durations.partition_point(|&other| other < duration);
                self.durations.insert(index, duration);
            }
            Err(CallError::Fragment(FragmentError::Query(error))) => return Err(error),
            Err(CallError::Fragment(FragmentError::Node(error))) => {
                // Without another follower of its input, a task can only be recomputed.
                if has_output || self.kind == StageKind::Tasks {
                    self.coordinator.has_lost_rows = true;
                    return Err(error);
                }
                self.schedule.fail_call(call_id, &error);
            }
            Err(CallError::LostInput { holder_name, error }) => {
                self.coordinator.find_peer(&holder_name)?.record_failure();
                self.coordinator.has_lost_rows = true;
                return Err(error);
            }
        }
        Ok(())
    }
}
