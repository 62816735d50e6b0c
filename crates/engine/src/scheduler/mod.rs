//! Runs work items on the thread pool in time slices.
//!
//! After each slice, the node's [`WorkerPool`] chooses the worker that continues. A worker with output
//! returns to the calling thread, so a query that is blocked on a slow client occupies no thread.

mod pool;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use pool::Task;
pub use pool::{QueryUsage, WorkerPool};

use crate::{ExecutionContext, Result};

/// A more urgent query waits about this long for a thread.
const TIME_SLICE: Duration = Duration::from_millis(1);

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

/// The indexes of the items that no worker has taken.
struct ItemQueue<'a> {
    next_index: AtomicUsize,
    item_count: usize,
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
    fn run_slice(&self, worker: &mut impl Worker, drain_time: Instant) -> Result<SliceEnd> {
        let start_time = Instant::now();
        let end = loop {
            self.context.check_cancellation()?;
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            if index >= self.item_count {
                worker.finish()?;
                break SliceEnd::Finished;
            }
            worker.process_item(index)?;
            let now = Instant::now();
            if worker.should_yield(now - drain_time >= OUTPUT_INTERVAL) {
                break SliceEnd::HasOutput;
            }
            if now - start_time >= TIME_SLICE {
                break SliceEnd::Preempted;
            }
        };
        self.context.get_usage().add_time(start_time.elapsed());
        Ok(end)
    }
}

type WorkerMessage<W> = (W, std::thread::Result<Result<SliceEnd>>);

/// The workers of one job on the pool. Dropping it waits until none of them is left there.
struct PoolJob<'a, W> {
    items: &'a ItemQueue<'a>,
    /// Each worker has at most one message in the channel.
    sender: mpsc::Sender<WorkerMessage<W>>,
    /// `None` only during the drop.
    completion_sender: Option<mpsc::Sender<()>>,
    completion_receiver: mpsc::Receiver<()>,
}

impl<'a, W: Worker + 'a> PoolJob<'a, W> {
    /// Runs `worker` until it finishes, fails or has output, and then sends it back.
    fn submit_worker(&self, worker: W) {
        let (items, sender, drain_time) = (self.items, self.sender.clone(), Instant::now());
        let mut pending_worker = Some(worker);
        let run_slice: Box<dyn FnMut() -> bool + Send + 'a> = Box::new(move || {
            let worker = pending_worker.as_mut().expect("the task has not ended");
            // A panic must reach the calling thread, which otherwise waits forever.
            let outcome = catch_unwind(AssertUnwindSafe(|| items.run_slice(worker, drain_time)));
            if matches!(outcome, Ok(Ok(SliceEnd::Preempted))) {
                return true;
            }
            let worker = pending_worker.take().expect("the task has not ended");
            (sender.send((worker, outcome))).expect("the receiver outlives the job");
            false
        });
        // SAFETY: Only the lifetime changes. The task drops the closure before `_completion`, and
        // the job, which lives within 'a and is never leaked, waits for that when it is dropped.
        let run_slice: Box<dyn FnMut() -> bool + Send> = unsafe { std::mem::transmute(run_slice) };
        items.context.get_pool().submit_task(Task {
            run_slice,
            usage: items.context.get_usage().clone(),
            _completion: self.completion_sender.clone().expect("the job is alive"),
        });
    }
}

impl<W> Drop for PoolJob<'_, W> {
    fn drop(&mut self) {
        (self.items.next_index).store(self.items.item_count, Ordering::Relaxed);
        self.completion_sender = None;
        self.completion_receiver.iter().for_each(drop);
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
    let items = &ItemQueue {
        next_index: AtomicUsize::new(0),
        item_count,
        context,
    };
    if row_count <= MIN_ROWS_PER_WORKER {
        let mut worker = create_worker();
        while items.run_slice(&mut worker, Instant::now())? != SliceEnd::Finished {
            drain_worker(&mut worker)?;
        }
        return drain_worker(&mut worker);
    }
    let max_worker_count = context.get_thread_count().min(item_count);
    let mut running_count = row_count
        .div_ceil(MIN_ROWS_PER_WORKER)
        .min(max_worker_count);
    let (sender, receiver) = mpsc::channel();
    let (completion_sender, completion_receiver) = mpsc::channel();
    let job = PoolJob {
        items,
        sender,
        completion_sender: Some(completion_sender),
        completion_receiver,
    };
    (0..running_count).for_each(|_| job.submit_worker(create_worker()));
    while running_count > 0 {
        let (mut worker, outcome) = receiver.recv().expect("the job has a sender");
        let end = outcome.unwrap_or_else(|payload| resume_unwind(payload))?;
        drain_worker(&mut worker)?;
        match end {
            SliceEnd::Finished => running_count -= 1,
            SliceEnd::Preempted | SliceEnd::HasOutput => job.submit_worker(worker),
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
