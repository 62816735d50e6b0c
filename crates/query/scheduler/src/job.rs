//! Runs work items on the thread pool in time slices.
//!
//! A worker with output returns to the calling thread, so a query that is blocked on a slow client
//! occupies no thread of the pool.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lakeshared_plan::ScanError;
use lakeshared_types::catch_panic;

use crate::pool::Task;
use crate::slice::{is_item_slice_over, run_blocking};
use crate::usage::JobProgress;
use crate::{ExecutionContext, Result};

/// A worker can hold back a little output for this long.
const OUTPUT_INTERVAL: Duration = Duration::from_millis(5);

/// Waking a pool thread costs about as much as processing this many rows.
const MIN_ROWS_PER_WORKER: usize = 32_768;

const MAX_STREAMED_RESULT_COUNT: usize = 8;

/// Processes some of a job's items, one at a time.
pub trait Worker: Send {
    fn process_item(&mut self, index: usize) -> Result<()>;

    /// Tells whether the worker has output for the calling thread that should not wait any longer.
    fn should_yield(&self, _is_output_due: bool) -> bool {
        false
    }

    /// Called on the pool, once no items are left.
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Passes output to the calling thread in the middle of an item, and waits until that has used it.
pub type OverflowSink<'a, T> = dyn FnMut(T) -> Result<()> + 'a;

/// A [`Worker`] for which the output of one item has no bound, as after a join.
pub trait OutputWorker: Send {
    type Output: Send;

    fn process_item(
        &mut self,
        index: usize,
        overflow: &mut OverflowSink<'_, Self::Output>,
    ) -> Result<()>;

    fn should_yield(&self, is_output_due: bool) -> bool;

    fn finish(&mut self) -> Result<()>;

    fn take_output(&mut self) -> Self::Output;
}

/// Adapts a worker whose caller drains it directly.
struct BoundedWorker<W>(W);

impl<W: Worker> OutputWorker for BoundedWorker<W> {
    type Output = ();

    fn process_item(&mut self, index: usize, _: &mut OverflowSink<'_, ()>) -> Result<()> {
        self.0.process_item(index)
    }

    fn should_yield(&self, is_output_due: bool) -> bool {
        self.0.should_yield(is_output_due)
    }

    fn finish(&mut self) -> Result<()> {
        self.0.finish()
    }

    fn take_output(&mut self) {}
}

/// The indexes of the items that no worker has taken.
struct ItemQueue<'a> {
    progress: Arc<JobProgress>,
    context: &'a ExecutionContext,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SliceEnd {
    Preempted,
    HasOutput,
    Finished,
}

impl ItemQueue<'_> {
    /// `drain_time` is when the calling thread last had `worker`.
    fn run_slice<W: OutputWorker>(
        &self,
        worker: &mut W,
        drain_time: Instant,
        overflow: &mut OverflowSink<'_, W::Output>,
    ) -> Result<SliceEnd> {
        loop {
            self.context.check_cancellation()?;
            let Some(index) = self.progress.start_item() else {
                worker.finish()?;
                return Ok(SliceEnd::Finished);
            };
            worker.process_item(index, overflow)?;
            self.progress.finish_item();
            if worker.should_yield(drain_time.elapsed() >= OUTPUT_INTERVAL) {
                return Ok(SliceEnd::HasOutput);
            }
            if is_item_slice_over() {
                return Ok(SliceEnd::Preempted);
            }
        }
    }
}

enum WorkerMessage<W: OutputWorker> {
    Returned(W, Result<SliceEnd>),
    /// The worker continues once it receives the acknowledgement.
    Overflow(W::Output, mpsc::Sender<()>),
}

/// What the calling thread gets from a worker.
enum Delivery<'a, W: OutputWorker> {
    Worker(&'a mut W),
    Overflow(W::Output),
}

/// The workers of one job on the pool. Dropping it waits until none of them is left there.
struct PoolJob<'a, W: OutputWorker> {
    items: &'a ItemQueue<'a>,
    /// For messages and for completion. `None` only during the drop.
    senders: Option<(mpsc::Sender<WorkerMessage<W>>, mpsc::Sender<()>)>,
    /// Each worker has at most one message in the channel.
    receiver: mpsc::Receiver<WorkerMessage<W>>,
    completion_receiver: mpsc::Receiver<()>,
}

impl<'a, W: OutputWorker + 'a> PoolJob<'a, W> {
    /// Runs `worker` until it finishes, fails or has output, and then sends it back.
    fn submit_worker(&self, worker: W) {
        let (items, drain_time) = (self.items, Instant::now());
        let (sender, completion_sender) = self.senders.clone().expect("the job is alive");
        let mut pending_worker = Some(worker);
        let run_slice: Box<dyn FnMut() -> bool + Send + 'a> = Box::new(move || {
            let send_message = |message| sender.send(message).expect("the job outlives its tasks");
            let mut overflow = |output| {
                let (acknowledger, acknowledgement) = mpsc::channel();
                send_message(WorkerMessage::Overflow(output, acknowledger));
                run_blocking(|| acknowledgement.recv()).map_err(|_| ScanError::Cancelled)
            };
            let worker = pending_worker.as_mut().expect("the task has not ended");
            // A panic must reach the calling thread, which otherwise waits forever.
            let result = catch_panic(|| items.run_slice(worker, drain_time, &mut overflow))
                .unwrap_or_else(|error| Err(error.into()));
            if result == Ok(SliceEnd::Preempted) {
                return true;
            }
            let worker = pending_worker.take().expect("the task has not ended");
            send_message(WorkerMessage::Returned(worker, result));
            false
        });
        // SAFETY: Only the lifetime changes. The task drops the closure before `_completion`, and
        // the job, which lives within 'a and is never leaked, waits for that when it is dropped.
        let run_slice: Box<dyn FnMut() -> bool + Send> = unsafe { std::mem::transmute(run_slice) };
        let task = Task {
            run_slice,
            progress: items.progress.clone(),
            _completion: completion_sender,
        };
        (items.context.get_pool().0).submit_task(items.context.get_usage(), task);
    }
}

impl<W: OutputWorker> Drop for PoolJob<'_, W> {
    fn drop(&mut self) {
        self.items.progress.skip_remaining_items();
        self.senders = None;
        run_blocking(|| {
            self.receiver.iter().for_each(drop);
            self.completion_receiver.iter().for_each(drop);
        });
    }
}

/// Processes the items `0..item_count`, which hold `row_count` rows in total. Whenever a worker has
/// output, and after it has finished, `drain_worker` runs on the calling thread.
pub fn run_workers<W: Worker>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    mut create_worker: impl FnMut() -> W,
    mut drain_worker: impl FnMut(&mut W) -> Result<()>,
) -> Result<()> {
    let create_worker = || BoundedWorker(create_worker());
    run_job(
        context,
        item_count,
        row_count,
        create_worker,
        |delivery| match delivery {
            Delivery::Worker(worker) => drain_worker(&mut worker.0),
            Delivery::Overflow(()) => Ok(()),
        },
    )
}

/// Like [`run_workers`]. `sink` receives all output, on the calling thread.
pub fn run_output_workers<W: OutputWorker>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    create_worker: impl FnMut() -> W,
    mut sink: impl FnMut(W::Output) -> Result<()>,
) -> Result<()> {
    run_job(
        context,
        item_count,
        row_count,
        create_worker,
        |delivery| match delivery {
            Delivery::Worker(worker) => sink(worker.take_output()),
            Delivery::Overflow(output) => sink(output),
        },
    )
}

fn run_job<W: OutputWorker>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    mut create_worker: impl FnMut() -> W,
    mut deliver: impl FnMut(Delivery<'_, W>) -> Result<()>,
) -> Result<()> {
    // A job can run inside `deliver` of another.
    let outer_remaining_time = context.get_usage().get_remaining_time();
    scopeguard::defer!(context.get_usage().set_remaining_time(outer_remaining_time));
    let items = &ItemQueue {
        progress: JobProgress::start(context.get_usage(), item_count, row_count),
        context,
    };
    if row_count <= MIN_ROWS_PER_WORKER {
        let (mut worker, mut drain_time) = (create_worker(), Instant::now());
        loop {
            let overflow = &mut |output| deliver(Delivery::Overflow(output));
            match items.run_slice(&mut worker, drain_time, overflow)? {
                SliceEnd::Preempted => continue,
                SliceEnd::HasOutput => deliver(Delivery::Worker(&mut worker))?,
                SliceEnd::Finished => return deliver(Delivery::Worker(&mut worker)),
            }
            drain_time = Instant::now();
        }
    }
    let max_worker_count = context.get_thread_count().min(item_count);
    let mut running_count = row_count
        .div_ceil(MIN_ROWS_PER_WORKER)
        .min(max_worker_count);
    let (sender, receiver) = mpsc::channel();
    let (completion_sender, completion_receiver) = mpsc::channel();
    let job = PoolJob {
        items,
        senders: Some((sender, completion_sender)),
        receiver,
        completion_receiver,
    };
    (0..running_count).for_each(|_| job.submit_worker(create_worker()));
    while running_count > 0 {
        match run_blocking(|| job.receiver.recv()).expect("the job has a sender") {
            WorkerMessage::Overflow(output, acknowledger) => {
                deliver(Delivery::Overflow(output))?;
                acknowledger.send(()).expect("the worker is waiting");
            }
            WorkerMessage::Returned(mut worker, result) => {
                let end = result?;
                deliver(Delivery::Worker(&mut worker))?;
                match end {
                    SliceEnd::Finished => running_count -= 1,
                    SliceEnd::Preempted | SliceEnd::HasOutput => job.submit_worker(worker),
                }
            }
        }
    }
    Ok(())
}

/// Returns `function(index)` for each index in `0..item_count`, in order.
pub fn map_items<T: Send>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    function: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let mut results = Vec::with_capacity(item_count);
    let create_worker = || MapWorker::new(&function, usize::MAX);
    run_workers(context, item_count, row_count, create_worker, |worker| {
        results.append(&mut worker.results);
        Ok(())
    })?;
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Passes `function(index)` for each index in `0..item_count` to `sink`, in any order. Each worker
/// holds only a few results.
pub fn stream_items<T: Send>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    function: impl Fn(usize) -> Result<T> + Sync,
    sink: &mut dyn FnMut(T) -> Result<()>,
) -> Result<()> {
    let create_worker = || MapWorker::new(&function, MAX_STREAMED_RESULT_COUNT);
    run_workers(context, item_count, row_count, create_worker, |worker| {
        (worker.results.drain(..)).try_for_each(|(_, result)| sink(result))
    })
}

struct MapWorker<'a, F, T> {
    function: &'a F,
    results: Vec<(usize, T)>,
    max_result_count: usize,
}

impl<'a, F, T> MapWorker<'a, F, T> {
    fn new(function: &'a F, max_result_count: usize) -> MapWorker<'a, F, T> {
        MapWorker {
            function,
            results: Vec::new(),
            max_result_count,
        }
    }
}

impl<F: Fn(usize) -> Result<T> + Sync, T: Send> Worker for MapWorker<'_, F, T> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        self.results.push((index, (self.function)(index)?));
        Ok(())
    }

    fn should_yield(&self, _is_output_due: bool) -> bool {
        self.results.len() >= self.max_result_count
    }
}
