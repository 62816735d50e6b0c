//! Runs the calls of one stage, repeats slow and failed ones elsewhere, and forwards the outputs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lakeshared_plan::ScanError;
use lakeshared_scheduler::run_blocking;
use lakeshared_types::failover::compute_hedge_delay;

use super::Dispatcher;
use super::cluster::{CallError, CallEvent, CallResult, Work};
use super::schedule::{Attempt, Call, Schedule};
use crate::Result;
use crate::coordinator::stage::OutputSink;
use crate::exchange::{DuplicateFilter, StreamLog};

/// Bounds the delay in noticing a cancellation or a silent node.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StageKind {
    Scan,
    /// A scan whose outputs go to the client as they arrive.
    RowStream,
    /// Tasks are not hedged, because a slow node also holds a part of their inputs.
    Tasks,
}

struct RunningCall {
    attempt: Attempt,
    start_time: Instant,
    can_hedge: bool,
    /// Whether some of its outputs have been used.
    is_claimed: bool,
    log: Option<StreamLog>,
}

/// Dropping it cancels the calls that still run.
pub(super) struct StageCalls<'s, 'a> {
    dispatcher: &'s mut Dispatcher<'a>,
    kind: StageKind,
    schedule: Schedule,
    create_work: &'s dyn Fn(&Call) -> Work,
    running_calls: BTreeMap<usize, RunningCall>,
    /// Of the successful calls, in ascending order.
    durations: Vec<Duration>,
    duplicates: DuplicateFilter,
}

impl<'s, 'a> StageCalls<'s, 'a> {
    pub fn new(
        dispatcher: &'s mut Dispatcher<'a>,
        kind: StageKind,
        attempts: Vec<Vec<Attempt>>,
        create_work: &'s dyn Fn(&Call) -> Work,
    ) -> StageCalls<'s, 'a> {
        StageCalls {
            duplicates: DuplicateFilter::new(dispatcher.context),
            schedule: Schedule::new(attempts, kind != StageKind::Tasks, dispatcher.next_call_id),
            dispatcher,
            kind,
            create_work,
            running_calls: BTreeMap::new(),
            durations: Vec::new(),
        }
    }

    pub fn run_calls(mut self, sink: &mut OutputSink<'_>) -> Result<()> {
        while !self.schedule.is_complete() {
            self.dispatcher.context.check_cancellation()?;
            let calls = self.schedule.plan_calls()?;
            if let [call] = calls.as_slice()
                && call.attempt.node == self.dispatcher.topology.local_node
                && self.running_calls.is_empty()
            {
                self.run_only_call(call, sink)?;
                continue;
            }
            for call in &calls {
                self.start_call(call, self.kind != StageKind::Tasks);
            }
            let timeout = self.hedge_slow_calls();
            if let Some(event) = run_blocking(|| self.dispatcher.cluster.receive_event(timeout)) {
                self.process_event(event, sink)?;
            }
        }
        self.duplicates.check_completion()
    }

    fn start_call(&mut self, call: &Call, can_hedge: bool) {
        let cluster = &mut self.dispatcher.cluster;
        cluster.get_hedge_budget().record_call();
        cluster.start_call(call.id, call.attempt.node, (self.create_work)(call));
        let running_call = RunningCall {
            attempt: call.attempt,
            start_time: Instant::now(),
            can_hedge,
            is_claimed: false,
            log: None,
        };
        self.running_calls.insert(call.id, running_call);
    }

    /// A local call without any other needs no second thread and no copy of its stream.
    fn run_only_call(&mut self, call: &Call, sink: &mut OutputSink<'_>) -> Result<()> {
        let (work, mut has_output) = ((self.create_work)(call), false);
        let result = self.dispatcher.cluster.run_locally(work, &mut |output| {
            has_output = true;
            self.duplicates.filter_output(output, sink)
        });
        self.end_call(call.id, call.attempt, result, has_output)
    }

    /// Starts the hedges that are due, and returns the time until the next one. A call is slow only
    /// in comparison with the finished ones, which must be at least as many as the candidates.
    fn hedge_slow_calls(&mut self) -> Duration {
        let (cluster, mut timeout) = (&self.dispatcher.cluster, POLL_INTERVAL);
        let candidates: Vec<_> = (self.running_calls.iter_mut())
            .filter(|(_, call)| call.can_hedge && !call.is_claimed)
            .collect();
        let delay = (self.durations.get(self.durations.len() / 2))
            .filter(|_| self.durations.len() >= candidates.len())
            .map_or(Duration::MAX, |&median| compute_hedge_delay(median));
        let mut hedges = Vec::new();
        for (&call_id, call) in candidates {
            let remaining_time = delay.checked_sub(call.start_time.elapsed());
            if cluster.is_silent(call.attempt.node)
                || remaining_time.is_none() && cluster.get_hedge_budget().take_hedge()
            {
                call.can_hedge = false;
                hedges.extend(self.schedule.plan_hedges(call_id));
            }
            timeout = timeout.min(remaining_time.unwrap_or(timeout));
        }
        hedges
            .iter()
            .for_each(|hedge| self.start_call(hedge, false));
        timeout
    }

    fn process_event(&mut self, event: CallEvent, sink: &mut OutputSink<'_>) -> Result<()> {
        let call_id = event.call_id;
        let Some(mut call) = self.running_calls.remove(&call_id) else {
            return Ok(());
        };
        if !matches!(event.result, Some(Err(_))) {
            if !call.is_claimed {
                call.is_claimed = true;
                self.cancel_rivals(call_id);
            }
            let is_logged = event.result.is_none() && self.kind == StageKind::RowStream;
            let context = self.dispatcher.context;
            for output in event.outputs {
                if is_logged {
                    (call.log.get_or_insert_with(|| StreamLog::new(context)))
                        .append_output(&output);
                }
                self.duplicates.filter_output(output, sink)?;
            }
        }
        let Some(result) = event.result else {
            self.running_calls.insert(call_id, call);
            return Ok(());
        };
        if result.is_ok() {
            let duration = call.start_time.elapsed();
            let index = self.durations.partition_point(|&other| other < duration);
            self.durations.insert(index, duration);
        }
        let is_resumable = matches!(result, Err(CallError::Node(_)))
            && (call.log).is_some_and(|log| self.duplicates.add_stream(log).is_ok());
        self.end_call(
            call_id,
            call.attempt,
            result,
            call.is_claimed && !is_resumable,
        )
    }

    fn cancel_rivals(&mut self, call_id: usize) {
        let cluster = &mut self.dispatcher.cluster;
        for rival_id in self.schedule.claim_units(call_id) {
            cluster.cancel_call(rival_id);
            if let Some(rival) = self.running_calls.remove(&rival_id)
                && rival_id < call_id
            {
                cluster.get_health(rival.attempt.node).record_overtaking();
                // The hedges for the rival's other shards now run alone, and can be slow too.
                let later_calls = self.running_calls.range_mut(rival_id..);
                later_calls.for_each(|(_, call)| call.can_hedge = true);
            }
        }
    }

    /// `has_output` tells whether the sink has outputs that another call would repeat.
    fn end_call(
        &mut self,
        call_id: usize,
        attempt: Attempt,
        result: CallResult,
        has_output: bool,
    ) -> Result<()> {
        let dispatcher = &mut *self.dispatcher;
        let health = dispatcher.cluster.get_health(attempt.node);
        if !attempt.is_speculative
            && matches!(result, Err(CallError::Node(ScanError::Unavailable(_))))
        {
            health.record_delay();
        }
        match result {
            Ok(statistics) => {
                health.record_success();
                (dispatcher.context)
                    .add_remote_cpu_time(Duration::from_micros(statistics.cpu_micros));
                dispatcher.statistics.add_fragment(&statistics);
                self.schedule.complete_call(call_id);
            }
            Err(CallError::Query(error)) => return Err(error),
            // Without another follower of its input, a task can only be recomputed.
            Err(CallError::Node(error)) if !has_output && self.kind != StageKind::Tasks => {
                self.schedule.fail_call(call_id, &error);
            }
            Err(CallError::Node(error)) => {
                let node_name = dispatcher.topology.node_names[attempt.node].clone();
                dispatcher.failed_node_names.push(node_name);
                dispatcher.has_lost_rows = true;
                return Err(error);
            }
            Err(CallError::LostInput(error)) => {
                dispatcher.has_lost_rows = true;
                return Err(error);
            }
        }
        Ok(())
    }
}

impl Drop for StageCalls<'_, '_> {
    fn drop(&mut self) {
        self.dispatcher.next_call_id = self.schedule.get_next_call_id();
        for call_id in self.schedule.list_running_calls() {
            self.dispatcher.cluster.cancel_call(call_id);
        }
    }
}
