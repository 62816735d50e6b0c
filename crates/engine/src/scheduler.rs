//! Runs work items on the thread pool in time slices.
//!
//! After a slice, a worker returns to the calling thread if it has output or if another worker is
//! waiting for a thread. The calling thread then puts it at the end of the pool's queue. So
//! concurrent queries take turns, and a query that is blocked on a slow client occupies no thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::{ExecutionContext, Result};

const TIME_SLICE: Duration = Duration::from_millis(5);

/// Waking a pool thread costs about as much as processing this many rows.
const MIN_ROWS_PER_WORKER: usize = 32_768;

/// The number of workers, of all queries, that wait for a pool thread. It is only a hint.
static QUEUED_WORKER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Processes some of a job's items, one at a time.
pub trait Worker: Send {
    fn process_item(&mut self, index: usize) -> Result<()>;

    /// Tells whether the worker has output for the calling thread that should not wait any longer.
    fn should_yield(&self, _is_slice_over: bool) -> bool {
        false
    }

    /// Called on the pool, once no items are left.
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

/// The indexes of the items that no worker has taken.
struct ItemQueue {
    next_index: AtomicUsize,
    item_count: usize,
}

impl ItemQueue {
    /// Returns true if `worker` has finished.
    fn run_slice(&self, worker: &mut impl Worker, context: &ExecutionContext) -> Result<bool> {
        let start_time = Instant::now();
        loop {
            context.check_cancellation()?;
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            if index >= self.item_count {
                return worker.finish().map(|()| true);
            }
            worker.process_item(index)?;
            let is_slice_over = start_time.elapsed() >= TIME_SLICE;
            if worker.should_yield(is_slice_over)
                || (is_slice_over && QUEUED_WORKER_COUNT.load(Ordering::Relaxed) > 0)
            {
                return Ok(false);
            }
        }
    }

    fn discard_items(&self) {
        self.next_index.store(self.item_count, Ordering::Relaxed);
    }
}

/// Processes the items `0..item_count`, which hold `row_count` rows in total. After each slice,
/// including a worker's last, `drain_worker` runs on the calling thread.
pub fn run_workers<W: Worker>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    mut create_worker: impl FnMut() -> W,
    mut drain_worker: impl FnMut(&mut W) -> Result<()>,
) -> Result<()> {
    let queue = &ItemQueue {
        next_index: AtomicUsize::new(0),
        item_count,
    };
    if row_count <= MIN_ROWS_PER_WORKER {
        let mut worker = create_worker();
        while !queue.run_slice(&mut worker, context)? {
            drain_worker(&mut worker)?;
        }
        return drain_worker(&mut worker);
    }
    let pool = context.get_pool();
    let max_worker_count = pool.current_num_threads().min(item_count);
    let mut running_count = row_count
        .div_ceil(MIN_ROWS_PER_WORKER)
        .min(max_worker_count);
    // Each worker has at most one message in the channel.
    let (sender, receiver) = mpsc::channel();
    pool.in_place_scope(|scope| {
        let spawn_slice = |mut worker: W| {
            let sender = sender.clone();
            QUEUED_WORKER_COUNT.fetch_add(1, Ordering::Relaxed);
            scope.spawn(move |_| {
                QUEUED_WORKER_COUNT.fetch_sub(1, Ordering::Relaxed);
                // A panic must reach the calling thread, which otherwise waits forever.
                let run = std::panic::AssertUnwindSafe(|| queue.run_slice(&mut worker, context));
                let outcome = std::panic::catch_unwind(run);
                sender
                    .send((worker, outcome))
                    .expect("the receiver outlives the scope");
            });
        };
        (0..running_count).for_each(|_| spawn_slice(create_worker()));
        while running_count > 0 {
            let (mut worker, outcome) = receiver.recv().expect("the sender outlives the scope");
            let is_finished = outcome
                .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
                .and_then(|is_finished| drain_worker(&mut worker).map(|()| is_finished))
                .inspect_err(|_| queue.discard_items())?;
            if is_finished {
                running_count -= 1
            } else {
                spawn_slice(worker)
            }
        }
        Ok(())
    })
}

/// Returns `function(index)` for each index in `0..item_count`, in order.
pub fn map_items<T: Send>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    function: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let mut results = Vec::with_capacity(item_count);
    let create_worker = || MapWorker {
        function: &function,
        results: Vec::new(),
    };
    run_workers(context, item_count, row_count, create_worker, |worker| {
        results.append(&mut worker.results);
        Ok(())
    })?;
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

struct MapWorker<'a, F, T> {
    function: &'a F,
    results: Vec<(usize, T)>,
}

impl<F: Fn(usize) -> Result<T> + Sync, T: Send> Worker for MapWorker<'_, F, T> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        self.results.push((index, (self.function)(index)?));
        Ok(())
    }
}
