//! The time slice of the current thread, and its preemption points.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

use crate::pool::{Dispatcher, Runnable, SliceReport, ThreadHandle};
use crate::usage::{JobProgress, QueryUsage};

pub const TIME_SLICE: Duration = Duration::from_millis(1);
/// A slice ends earlier between two items of a job, where that needs no switch of threads.
pub const ITEM_TIME_SLICE: Duration = Duration::from_micros(700);
/// A query that has used this much CPU time on the node computes only in slots.
const MAX_UNSLOTTED_QUERY_TIME: Duration = Duration::from_millis(100);

thread_local! {
    /// `None` while the thread does not compute for a query, or may block.
    static CURRENT_SLICE: RefCell<Option<Slice>> = const { RefCell::new(None) };
    /// The thread's CPU clock when its time was last attributed.
    static ATTRIBUTED_CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the CPU time of this thread since the previous call.
fn take_cpu_time() -> Duration {
    let total =
        clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from);
    total.saturating_sub(ATTRIBUTED_CPU_TIME.replace(total))
}

struct Slice {
    dispatcher: Arc<Dispatcher>,
    thread: Arc<ThreadHandle>,
    usage: Arc<QueryUsage>,
    progress: Option<Arc<JobProgress>>,
    start_time: Instant,
    has_slot: bool,
    /// Attributed to the query, but not yet reported to the dispatcher.
    unreported_time: Duration,
}

impl Slice {
    fn new(
        dispatcher: &Arc<Dispatcher>,
        thread: Arc<ThreadHandle>,
        usage: &Arc<QueryUsage>,
    ) -> Slice {
        Slice {
            dispatcher: dispatcher.clone(),
            thread,
            usage: usage.clone(),
            progress: None,
            start_time: Instant::now(),
            has_slot: false,
            unreported_time: Duration::ZERO,
        }
    }

    fn is_over(&self, duration: Duration) -> bool {
        let is_preempted = match self.has_slot {
            true => self.thread.should_yield.load(Ordering::Relaxed),
            false => self.needs_slot(),
        };
        is_preempted || self.start_time.elapsed() >= duration
    }

    /// A thread of a short query may use one slice of CPU time without a slot, so that its serial
    /// steps do not wait.
    fn needs_slot(&self) -> bool {
        self.unreported_time >= TIME_SLICE
            || self.usage.get_local_time() >= MAX_UNSLOTTED_QUERY_TIME
    }

    fn attribute_time(&mut self) {
        let cpu_time = take_cpu_time();
        self.unreported_time += cpu_time;
        self.usage.add_local_time(cpu_time);
        if let Some(progress) = &self.progress {
            self.usage.record_projection(progress.add_time(cpu_time));
        }
    }

    fn report_end(&mut self, continuation: Option<Runnable>) {
        let report = SliceReport {
            thread: &self.thread,
            usage: &self.usage,
            had_slot: std::mem::take(&mut self.has_slot),
            cpu_time: std::mem::take(&mut self.unreported_time),
            wall_time: self.start_time.elapsed(),
        };
        self.dispatcher.end_slice(report, continuation);
    }

    #[cold]
    fn start_next(&mut self) {
        self.attribute_time();
        if self.has_slot || self.needs_slot() {
            self.report_end(Some(Runnable::Thread(self.thread.clone())));
            self.thread.wait_for_slot();
            self.has_slot = true;
        }
        self.start_time = Instant::now();
    }
}

/// Sleeps while other queries have priority, if the slice is over. It is a preemption point for
/// code that has no context, and does nothing outside a query.
pub fn yield_if_due() {
    CURRENT_SLICE.with_borrow_mut(|slice| {
        if let Some(slice) = slice.as_mut().filter(|slice| slice.is_over(TIME_SLICE)) {
            slice.start_next();
        }
    });
}

/// A preemption point for code that cannot return an error, such as the comparator of a sort.
#[derive(Default)]
pub struct YieldCounter(u8);

impl YieldCounter {
    /// Yields, if that is due, at every 256th call.
    #[inline]
    pub fn count_step(&mut self) {
        self.0 = self.0.wrapping_add(1);
        if self.0 == 0 {
            yield_if_due();
        }
    }
}

pub fn is_item_slice_over() -> bool {
    let is_over = |slice: &Slice| !slice.has_slot || slice.is_over(ITEM_TIME_SLICE);
    CURRENT_SLICE.with_borrow(|slice| slice.as_ref().is_none_or(is_over))
}

/// Runs one slice of a task on a pool thread that has received a slot. `run` must not panic.
pub fn run_in_slot<'a>(
    dispatcher: &Arc<Dispatcher>,
    thread: &'a Arc<ThreadHandle>,
    usage: &'a Arc<QueryUsage>,
    progress: Arc<JobProgress>,
    run: impl FnOnce() -> bool,
) -> (bool, SliceReport<'a>) {
    CURRENT_SLICE.set(Some(Slice {
        progress: Some(progress),
        has_slot: true,
        ..Slice::new(dispatcher, thread.clone(), usage)
    }));
    let result = run();
    let mut slice = CURRENT_SLICE.take().expect("the slice was set above");
    slice.attribute_time();
    let report = SliceReport {
        thread,
        usage,
        had_slot: slice.has_slot,
        cpu_time: slice.unreported_time,
        wall_time: slice.start_time.elapsed(),
    };
    (result, report)
}

/// Subjects a thread outside the pool to scheduling and CPU accounting while it calls `run`.
pub fn run_scheduled<T>(
    dispatcher: &Arc<Dispatcher>,
    usage: &Arc<QueryUsage>,
    run: impl FnOnce() -> T,
) -> T {
    if CURRENT_SLICE.with_borrow(Option::is_some) {
        return run();
    }
    take_cpu_time();
    CURRENT_SLICE.set(Some(Slice::new(dispatcher, Arc::default(), usage)));
    scopeguard::defer! {
        if let Some(mut slice) = CURRENT_SLICE.take() {
            slice.attribute_time();
            slice.report_end(None);
        }
    }
    run()
}

/// Calls `wait`, which may block for any time, without holding a core's slot.
pub fn run_blocking<T>(wait: impl FnOnce() -> T) -> T {
    let mut slice = CURRENT_SLICE.take();
    if let Some(slice) = slice.as_mut().filter(|slice| slice.has_slot) {
        slice.attribute_time();
        slice.report_end(None);
    }
    let _guard = scopeguard::guard(slice, |slice| CURRENT_SLICE.set(slice));
    wait()
}

/// Fails if the query that runs on this thread has to stop. It is for code that has no context.
pub fn check_current_query() -> crate::Result<()> {
    CURRENT_SLICE.with_borrow(|slice| {
        slice
            .as_ref()
            .map_or(Ok(()), |slice| slice.usage.check_interrupts())
    })
}

/// Counts the work of another process for the query that runs on this thread, and may preempt it.
pub fn charge_current_query(cpu_time: Duration) {
    CURRENT_SLICE.with_borrow_mut(|slice| {
        if let Some(slice) = slice {
            slice.unreported_time += cpu_time;
            slice.usage.add_local_time(cpu_time);
        }
    });
    yield_if_due();
}
