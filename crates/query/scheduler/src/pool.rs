//! The cores of a node, and the threads that take turns on them.
//!
//! A thread computes for a query only while it holds one of the pool's *slots*, of which there is one
//! for each core. A thread that is preempted inside an operator sleeps with its stack, and another
//! thread takes the slot. So threads are started on demand, and there can be many more than slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lakeshared_plan::DEFAULT_ROLE_SHARE;
use lakeshared_types::abort_on_panic;
use parking_lot::{Condvar, Mutex};

use crate::kernel::{ThreadClass, set_thread_class, set_worker_slice};
use crate::load::{PoolLoad, SlowdownMeter};
use crate::run_queue::RunQueue;
use crate::slice::{TIME_SLICE, run_in_slot};
use crate::usage::{JobProgress, QueryUsage};

/// A thread that has not yielded for this long is blocked, or in code without a preemption point.
/// It loses its slot to a short query, unless as many threads as there are slots have lost theirs.
const OVERRUN_TIMEOUT: Duration = Duration::from_millis(3);
/// To other queries it loses it later, because it probably still occupies its core.
const LONG_OVERRUN_TIMEOUT: Duration = Duration::from_millis(20);
/// After this long it loses the slot in any case, so a wait for a preempted thread cannot deadlock.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// The cores count as saturated for this long after a thread has waited for a slot.
const SATURATION_TIME: Duration = Duration::from_millis(200);
const MONITOR_INTERVAL: Duration = Duration::from_millis(2);
const CORE_COUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A thread that exits also returns the memory that the allocator keeps for it.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Task {
    /// Returns true if the task needs another slice.
    pub run_slice: Box<dyn FnMut() -> bool + Send>,
    pub progress: Arc<JobProgress>,
    /// Nothing is sent. It is the last field, so it disconnects after `run_slice` is dropped.
    pub _completion: std::sync::mpsc::Sender<()>,
}

pub enum Runnable {
    Task(Task),
    /// A thread that sleeps at a preemption point.
    Thread(Arc<ThreadHandle>),
}

/// Comes with a slot.
enum Assignment {
    Start(Arc<QueryUsage>, Task),
    Resume,
}

#[derive(Default)]
pub struct ThreadHandle {
    /// Ends the thread's slice at its next preemption point.
    pub should_yield: AtomicBool,
    assignment: Mutex<Option<Assignment>>,
    assigned: Condvar,
}

impl ThreadHandle {
    fn send_assignment(&self, assignment: Assignment) {
        *self.assignment.lock() = Some(assignment);
        self.assigned.notify_one();
    }

    fn receive_assignment(&self) -> Option<Assignment> {
        let mut assignment = self.assignment.lock();
        (self.assigned).wait_while_for(
            &mut assignment,
            |value| value.is_none(),
            IDLE_THREAD_TIMEOUT,
        );
        assignment.take()
    }

    pub fn wait_for_slot(&self) {
        while self.receive_assignment().is_none() {}
    }
}

struct Slot {
    thread: Arc<ThreadHandle>,
    usage: Arc<QueryUsage>,
    start_time: Instant,
}

/// The end of one thread's time slice.
pub struct SliceReport<'a> {
    pub thread: &'a Arc<ThreadHandle>,
    pub usage: &'a Arc<QueryUsage>,
    pub had_slot: bool,
    pub cpu_time: Duration,
    pub wall_time: Duration,
}

struct PoolState {
    queue: RunQueue<Runnable>,
    used_slots: Vec<Slot>,
    /// The threads that have lost their slots and have not yielded since.
    overrun_count: usize,
    /// The most recently used thread is last.
    idle_threads: Vec<Arc<ThreadHandle>>,
    slowdown: SlowdownMeter,
    /// When the queue last had entries that found no slot.
    backlog_time: Option<Instant>,
    is_closed: bool,
}

pub struct Dispatcher {
    slot_count: AtomicUsize,
    /// Whether `slot_count` follows the process's CPU affinity and quota, which can change.
    follows_core_count: bool,
    writer_share: u32,
    state: Mutex<PoolState>,
    /// Signals that the queue has entries, or that the pool is closed.
    monitor_wakeup: Condvar,
}

/// Its threads exit after it is dropped.
pub struct WorkerPool(pub(crate) Arc<Dispatcher>);

impl WorkerPool {
    /// Creates `thread_count` slots, or one for each available core if it is 0.
    pub fn start(thread_count: usize) -> std::io::Result<WorkerPool> {
        WorkerPool::start_with_writer_share(thread_count, DEFAULT_ROLE_SHARE)
    }

    /// The queries of all readers together have a share of `DEFAULT_ROLE_SHARE`.
    pub fn start_with_writer_share(
        thread_count: usize,
        writer_share: u32,
    ) -> std::io::Result<WorkerPool> {
        let slot_count = match thread_count {
            0 => std::thread::available_parallelism()?.get(),
            _ => thread_count,
        };
        let dispatcher = Arc::new(Dispatcher {
            slot_count: slot_count.into(),
            follows_core_count: thread_count == 0,
            writer_share,
            state: Mutex::new(PoolState {
                queue: RunQueue::new(slot_count, writer_share),
                used_slots: Vec::new(),
                overrun_count: 0,
                idle_threads: Vec::new(),
                slowdown: SlowdownMeter::default(),
                backlog_time: None,
                is_closed: false,
            }),
            monitor_wakeup: Condvar::new(),
        });
        let pool = WorkerPool(dispatcher.clone());
        let builder = std::thread::Builder::new().name("scan-slots".to_owned());
        builder.spawn(move || dispatcher.monitor_slots())?;
        Ok(pool)
    }

    pub fn get_load(&self) -> PoolLoad {
        let mut state = self.0.state.lock();
        PoolLoad {
            utilization: state.used_slots.len() as f32 / self.0.get_slot_count() as f32,
            waiting_query_count: state.queue.count_queries(),
            slowdown: state.slowdown.compute_slowdown(),
        }
    }

    pub(crate) fn is_saturated(&self) -> bool {
        let state = self.0.state.lock();
        !state.queue.is_empty()
            || state
                .backlog_time
                .is_some_and(|time| time.elapsed() < SATURATION_TIME)
    }

    pub(crate) fn get_server_share(&self, is_writer: bool) -> u32 {
        match is_writer {
            true => self.0.writer_share,
            false => DEFAULT_ROLE_SHARE,
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.0.get_slot_count()
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.monitor_wakeup.notify_all();
    }
}

impl std::fmt::Debug for WorkerPool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WorkerPool").finish_non_exhaustive()
    }
}

impl Dispatcher {
    fn get_slot_count(&self) -> usize {
        self.slot_count.load(Ordering::Relaxed)
    }

    pub fn submit_task(self: &Arc<Self>, usage: &Arc<QueryUsage>, task: Task) {
        self.update_state(|state| {
            state.queue.push_entry(usage, Runnable::Task(task));
            state.preempt_for(usage, self.get_slot_count());
        });
    }

    /// Frees the slot of the report's thread, and queues `continuation`.
    pub fn end_slice(self: &Arc<Self>, report: SliceReport<'_>, continuation: Option<Runnable>) {
        self.update_state(|state| {
            let is_new_entry = continuation.is_some() && !report.had_slot;
            state.end_slice(&report, continuation);
            if is_new_entry {
                state.preempt_for(report.usage, self.get_slot_count());
            }
        });
    }

    /// Calls `update`, and then assigns the free slots.
    fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut PoolState)) {
        let _policy = abort_on_panic();
        let mut assignments = Vec::new();
        let mut state = self.state.lock();
        update(&mut state);
        while state.used_slots.len() < self.get_slot_count()
            && let Some((usage, runnable)) = state.queue.pop_entry()
        {
            if let Runnable::Task(_) = runnable {
                usage.has_started.store(true, Ordering::Relaxed);
            }
            let (thread, assignment) = match runnable {
                Runnable::Thread(thread) => (Some(thread), Assignment::Resume),
                Runnable::Task(task) => (
                    state.idle_threads.pop(),
                    Assignment::Start(usage.clone(), task),
                ),
            };
            let (is_new_thread, thread) = (thread.is_none(), thread.unwrap_or_default());
            thread.should_yield.store(false, Ordering::Relaxed);
            // Without an advance charge, all free slots would go to one group.
            state
                .queue
                .charge_time(&usage.origin, TIME_SLICE.as_secs_f64());
            state.used_slots.push(Slot {
                thread: thread.clone(),
                usage,
                start_time: Instant::now(),
            });
            assignments.push((thread, assignment, is_new_thread));
        }
        let has_backlog = !state.queue.is_empty();
        if has_backlog {
            state.backlog_time = Some(Instant::now());
        }
        drop(state);
        for (thread, assignment, is_new_thread) in assignments {
            thread.send_assignment(assignment);
            if is_new_thread {
                self.spawn_thread(&thread);
            }
        }
        if has_backlog {
            self.monitor_wakeup.notify_one();
        }
    }

    /// If the process is at its thread limit, the thread's task returns to the queue.
    fn spawn_thread(self: &Arc<Self>, thread: &Arc<ThreadHandle>) {
        let (dispatcher, handle) = (self.clone(), thread.clone());
        let builder = std::thread::Builder::new().name("scan-worker".to_owned());
        if builder
            .spawn(move || dispatcher.run_tasks(&handle))
            .is_err()
            && let Some(Assignment::Start(usage, task)) = thread.receive_assignment()
        {
            let report = SliceReport {
                wall_time: Duration::ZERO,
                thread,
                usage: &usage,
                had_slot: true,
                cpu_time: TIME_SLICE,
            };
            self.state
                .lock()
                .end_slice(&report, Some(Runnable::Task(task)));
            self.monitor_wakeup.notify_one();
        }
    }

    fn run_tasks(self: &Arc<Self>, thread: &Arc<ThreadHandle>) {
        set_thread_class(ThreadClass::Compute);
        loop {
            let Some(Assignment::Start(usage, mut task)) = thread.receive_assignment() else {
                let idle_threads = &mut self.state.lock().idle_threads;
                match idle_threads
                    .iter()
                    .position(|other| Arc::ptr_eq(other, thread))
                {
                    Some(index) => return drop(idle_threads.remove(index)),
                    None => continue,
                }
            };
            set_worker_slice(usage.estimate_cost());
            let (is_unfinished, report) = run_in_slot(
                self,
                thread,
                &usage,
                task.progress.clone(),
                &mut task.run_slice,
            );
            let continuation = is_unfinished.then_some(Runnable::Task(task));
            self.update_state(|state| {
                state.end_slice(&report, continuation);
                state.idle_threads.push(thread.clone());
            });
        }
    }

    fn monitor_slots(self: &Arc<Self>) {
        let mut poll_time = Instant::now();
        loop {
            let mut state = self.state.lock();
            let is_idle = |state: &mut PoolState| state.queue.is_empty() && !state.is_closed;
            (self.monitor_wakeup).wait_while_for(&mut state, is_idle, CORE_COUNT_POLL_INTERVAL);
            if state.is_closed {
                return;
            }
            drop(state);
            if self.follows_core_count && poll_time.elapsed() >= CORE_COUNT_POLL_INTERVAL {
                poll_time = Instant::now();
                if let Ok(core_count) = std::thread::available_parallelism() {
                    self.slot_count.store(core_count.get(), Ordering::Relaxed);
                    self.state.lock().queue.set_core_count(core_count.get());
                }
            }
            std::thread::sleep(MONITOR_INTERVAL);
            self.update_state(|state| state.reclaim_slots(self.get_slot_count()));
        }
    }
}

impl PoolState {
    fn end_slice(&mut self, report: &SliceReport<'_>, continuation: Option<Runnable>) {
        if report.had_slot {
            self.slowdown.add_slice(report.wall_time, report.cpu_time);
        }
        let mut cpu_seconds = report.cpu_time.as_secs_f64();
        if report.had_slot {
            cpu_seconds -= TIME_SLICE.as_secs_f64();
            match (self.used_slots.iter()).position(|slot| Arc::ptr_eq(&slot.thread, report.thread))
            {
                Some(index) => drop(self.used_slots.swap_remove(index)),
                None => self.overrun_count -= 1,
            }
        }
        self.queue.charge_time(&report.usage.origin, cpu_seconds);
        if let Some(runnable) = continuation {
            self.queue.push_entry(report.usage, runnable);
        }
    }

    /// If no slot is free, ends the slice of one thread that has a lower priority than `usage`.
    fn preempt_for(&self, usage: &QueryUsage, slot_count: usize) {
        if self.used_slots.len() < slot_count {
            return;
        }
        let candidates = self.used_slots.iter().filter(|slot| {
            !slot.thread.should_yield.load(Ordering::Relaxed)
                && self.queue.has_priority(usage, &slot.usage)
        });
        if let Some(slot) = candidates.max_by_key(|slot| slot.usage.estimate_cost()) {
            slot.thread.should_yield.store(true, Ordering::Relaxed);
        }
    }

    fn reclaim_slots(&mut self, slot_count: usize) {
        if self.queue.is_empty() {
            return;
        }
        let (now, has_short_query) = (Instant::now(), self.queue.has_short_query());
        self.used_slots.retain(|slot| {
            let timeout = match self.overrun_count < slot_count {
                true if has_short_query => OVERRUN_TIMEOUT,
                true => LONG_OVERRUN_TIMEOUT,
                false => STALL_TIMEOUT,
            };
            let is_overrun = now - slot.start_time > timeout;
            self.overrun_count += usize::from(is_overrun);
            !is_overrun
        });
    }
}
