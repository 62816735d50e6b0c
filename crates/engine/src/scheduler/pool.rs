//! The worker threads of a node, and the order in which its queries get them.
//!
//! A query's level rises with the thread time that it has used, and lower levels run first. Within
//! a level the oldest query runs first, so that similar queries finish one after another instead of
//! all at the end. Idle threads sleep at once: a pool that spins takes CPU time from short queries.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A query leaves level 0 after this much thread time, and each later level after 4 times as much.
const FIRST_LEVEL_TIME: Duration = Duration::from_millis(32);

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

    fn get_level(&self) -> u32 {
        let units = self.used_nanos.load(Ordering::Relaxed) / FIRST_LEVEL_TIME.as_nanos() as u64;
        units.checked_ilog(4).map_or(0, |level| level + 1)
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
    level: u32,
    query_start_time: Instant,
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
            level: task.usage.get_level(),
            query_start_time: task.usage.start_time,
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
    fn shorter_queries_run_first_and_similar_ones_in_arrival_order() {
        let queries = [('a', 5000, 2), ('b', 100, 2), ('c', 40, 2), ('d', 0, 1)];
        assert_eq!(list_slices(&queries), "dbbccaa");
    }

    #[test]
    fn long_queries_do_not_starve() {
        let queries = [('a', 5000, 2), ('b', 0, 15)];
        assert_eq!(list_slices(&queries), "bbbbbbbabbbbbbbab");
    }
}
