//! Thread helpers.

use lakeshared_lake::join_thread;
use lakeshared_types::lower_thread_priority;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

pub(crate) type Job = Box<dyn FnOnce() + Send>;

pub(crate) fn spawn_thread(name: String, run: impl FnOnce() + Send + 'static) {
    let spawn_result = std::thread::Builder::new().name(name).spawn(run);
    spawn_result.expect("the operating system can start a thread");
}

/// Runs `work` on a temporary thread, since a thread cannot raise its priority again. `work` must
/// not take a shard's lock: page reads would wait while it is descheduled.
/// A process at its thread limit runs it on the calling thread.
pub(crate) fn run_at_low_priority<T: Send>(work: impl Fn() -> T + Sync) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || {
            lower_thread_priority();
            work()
        });
        thread.map_or_else(|_| work(), join_thread)
    })
}

/// Starts low-priority threads with a shared queue. Each submitter bounds its own unfinished jobs.
pub(crate) fn start_worker_pool(thread_count: usize) -> Result<ThreadPool, ThreadPoolBuildError> {
    ThreadPoolBuilder::new()
        .num_threads(thread_count.max(1))
        .thread_name(|_| "storage-worker".to_owned())
        .start_handler(|_| lower_thread_priority())
        .build()
}
