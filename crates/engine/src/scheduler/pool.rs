//! The worker threads of a node, and the order in which its queries get them.
//!
//! Queries that have used little thread time run first, oldest first. The others run in the order of
//! a deadline: their start, plus a multiple of the time that they have had the whole pool. So a long
//! query yields only to those that arrive soon after it, and cannot be postponed for a whole busy
//! period. Idle threads sleep at once: a pool that spins takes CPU time from short queries.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A query is short until it has used this much time for each thread of the pool,
const SHORT_TIME_PER_THREAD: Duration = Duration::from_millis(6);
/// or this much in total, if that is more.
const MIN_SHORT_TIME: Duration = Duration::from_millis(32);
/// See `journal/scan-admission.md`.
const DEADLINE_FACTOR: u32 = 2;
/// One slice in this many goes to the task that has waited longest, so that no query starves.
const STARVATION_INTERVAL: u64 = 8;

/// The age and the thread time of one query.
#[derive(Debug)]
pub struct QueryUsage {
    start_time: Instant,
    used_nanos: AtomicU64,
}

impl QueryUsage {
    pub fn new() -> QueryUsage {
        QueryUsage {
            start_time: Instant::now(),
            used_nanos: AtomicU64::new(0),
        }
    }

    pub fn add_time(&self, duration: Duration) {
        (self.used_nanos).fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Returns whether the query is long, and its position among the long or the short ones.
    fn get_rank(&self, thread_count: u32) -> (bool, Instant) {
        let used_time = Duration::from_nanos(self.used_nanos.load(Ordering::Relaxed));
        if used_time < MIN_SHORT_TIME.max(SHORT_TIME_PER_THREAD * thread_count) {
            return (false, self.start_time);
        }
        (
            true,
            self.start_time + used_time * DEADLINE_FACTOR / thread_count.max(1),
        )
    }
}

pub struct Task {
    /// Returns true if the task needs another slice.
    pub run_slice: Box<dyn FnMut() -> bool + Send>,
    pub usage: Arc<QueryUsage>,
    /// Nothing is sent. It is the last field, so it disconnects after `run_slice` is dropped.
    pub _completion: mpsc::Sender<()>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    rank: (bool, Instant),
    sequence_number: u64,
}

/// Dropping the pool stops its threads.
pub struct WorkerPool {
    queue: Arc<RunQueue>,
    thread_count: usize,
}

#[derive(Default)]
struct RunQueue {
    state: Mutex<QueueState>,
    /// Signals a new task, or that the queue is closed.
    changed: Condvar,
}

/// Holds at most one task for each thread and running query.
#[derive(Default)]
struct QueueState {
    tasks: BTreeMap<Priority, Task>,
    thread_count: u32,
    push_count: u64,
    pop_count: u64,
    is_closed: bool,
}

impl WorkerPool {
    /// Starts `thread_count` threads, or one for each available core if it is 0.
    pub fn start(thread_count: usize) -> std::io::Result<WorkerPool> {
        let pool = WorkerPool {
            queue: Arc::default(),
            thread_count: match thread_count {
                0 => std::thread::available_parallelism()?.get(),
                _ => thread_count,
            },
        };
        pool.queue.state.lock().thread_count = pool.thread_count as u32;
        for index in 0..pool.thread_count {
            let queue = pool.queue.clone();
            let builder = std::thread::Builder::new().name(format!("scan-worker-{index}"));
            builder.spawn(move || queue.run_tasks())?;
        }
        Ok(pool)
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    pub(super) fn submit_task(&self, task: Task) {
        self.queue.state.lock().push_task(task);
        self.queue.changed.notify_one();
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.queue.state.lock().is_closed = true;
        self.queue.changed.notify_all();
    }
}

impl RunQueue {
    /// Runs slices of the most urgent tasks until the queue is empty and closed.
    fn run_tasks(&self) {
        let mut state = self.state.lock();
        while !(state.is_closed && state.tasks.is_empty()) {
            let Some(mut task) = state.pop_task() else {
                self.changed.wait(&mut state);
                continue;
            };
            let run_slice = move || (task.run_slice)().then_some(task);
            if let Some(unfinished_task) = MutexGuard::unlocked(&mut state, run_slice) {
                state.push_task(unfinished_task);
            }
        }
    }
}

impl QueueState {
    fn push_task(&mut self, task: Task) {
        self.push_count += 1;
        let priority = Priority {
            rank: task.usage.get_rank(self.thread_count),
            sequence_number: self.push_count,
        };
        self.tasks.insert(priority, task);
    }

    fn pop_task(&mut self) -> Option<Task> {
        let mut priorities = self.tasks.keys().copied();
        let priority = match (self.pop_count + 1) % STARVATION_INTERVAL {
            0 => priorities.min_by_key(|priority| priority.sequence_number)?,
            _ => priorities.next()?,
        };
        self.pop_count += 1;
        self.tasks.remove(&priority)
    }
}

impl std::fmt::Debug for WorkerPool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WorkerPool").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each query has a name, its used time in ms, and a number of slices. Returns the name for
    /// each slice that one thread runs.
    fn list_slices(queries: &[(char, u64, usize)]) -> String {
        let (queue, names) = (RunQueue::default(), Arc::new(Mutex::new(String::new())));
        let start_time = Instant::now();
        for (index, &(name, used_millis, mut slice_count)) in queries.iter().enumerate() {
            let names = names.clone();
            queue.state.lock().push_task(Task {
                run_slice: Box::new(move || {
                    names.lock().push(name);
                    slice_count -= 1;
                    slice_count > 0
                }),
                usage: Arc::new(QueryUsage {
                    start_time: start_time + Duration::from_secs(index as u64),
                    used_nanos: AtomicU64::new(used_millis * 1_000_000),
                }),
                _completion: mpsc::channel().0,
            });
        }
        queue.state.lock().is_closed = true;
        queue.run_tasks();
        names.lock().clone()
    }

    #[test]
    fn short_queries_run_first_and_long_ones_by_deadline() {
        // They arrive one second apart, so the deadlines are at 10, 2.8 and 3.6 s for a, b and d.
        let queries = [('a', 5000, 2), ('b', 900, 2), ('c', 0, 1), ('d', 300, 2)];
        assert_eq!(list_slices(&queries), "cbbddaa");
    }

    #[test]
    fn long_queries_do_not_starve() {
        let queries = [('a', 5000, 2), ('b', 0, 15)];
        assert_eq!(list_slices(&queries), "bbbbbbbabbbbbbbab");
    }
}
