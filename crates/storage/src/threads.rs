//! Thread helpers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::ScopedJoinHandle;

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};

const BACKGROUND_NICE_VALUE: i32 = 10;

pub(crate) type Job = Box<dyn FnOnce() + Send>;

pub(crate) fn spawn_thread(name: String, run: impl FnOnce() + Send + 'static) {
    let spawn_result = std::thread::Builder::new().name(name).spawn(run);
    spawn_result.expect("the operating system can start a thread");
}

/// On Linux, the nice value belongs to the thread, and the threads that it starts inherit it.
fn lower_thread_priority() {
    // SAFETY: `setpriority` accesses no memory. A failure leaves the priority unchanged.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, BACKGROUND_NICE_VALUE) };
}

/// Runs `work` on a temporary thread, since a thread cannot raise its priority again. `work` must
/// not take a shard's lock: page reads would wait while it is descheduled.
pub(crate) fn run_at_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        join_thread(scope.spawn(|| {
            lower_thread_priority();
            work()
        }))
    })
}

/// Low-priority threads with a shared queue. Each submitter bounds its own unfinished jobs.
pub(crate) struct WorkerPool {
    jobs: Sender<Job>,
}

impl WorkerPool {
    pub(crate) fn start(name: &str, thread_count: usize) -> WorkerPool {
        let (jobs, receiver) = crossbeam_channel::unbounded::<Job>();
        for _ in 0..thread_count.max(1) {
            let receiver = receiver.clone();
            spawn_thread(name.to_owned(), move || {
                lower_thread_priority();
                receiver.iter().for_each(|job| job());
            });
        }
        WorkerPool { jobs }
    }

    pub(crate) fn submit_job(&self, job: Job) {
        let send_result = self.jobs.send(job);
        send_result.expect("the workers outlive the pool");
    }
}

pub(crate) fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Maps `items` on at most `thread_count` temporary threads, for calls that wait for the object
/// store. The results keep their order. After an error, the remaining items are skipped.
pub(crate) fn map_concurrently<T: Sync, R: Send, E: Send>(
    items: &[T],
    thread_count: usize,
    convert: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    if items.len() <= 1 || thread_count <= 1 {
        return items.iter().map(convert).collect();
    }
    let next_index = AtomicUsize::new(0);
    let convert_items = || {
        let mut results = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else {
                return results;
            };
            let result = convert(item);
            if result.is_err() {
                next_index.store(items.len(), Ordering::Relaxed);
            }
            results.push((index, result));
        }
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count.min(items.len()))
            .map(|_| scope.spawn(convert_items))
            .collect();
        threads.into_iter().flat_map(join_thread).collect()
    });
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

pub(crate) struct Semaphore {
    free_count: Mutex<usize>,
    release_signal: Condvar,
}

pub(crate) struct Permit<'a>(&'a Semaphore);

impl Semaphore {
    pub(crate) fn new(permit_count: usize) -> Semaphore {
        Semaphore {
            free_count: Mutex::new(permit_count),
            release_signal: Condvar::new(),
        }
    }

    pub(crate) fn acquire_permit(&self) -> Permit<'_> {
        let mut free_count = self.free_count.lock();
        (self.release_signal).wait_while(&mut free_count, |free_count| *free_count == 0);
        *free_count -= 1;
        Permit(self)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        *self.0.free_count.lock() += 1;
        self.0.release_signal.notify_one();
    }
}
