//! Thread helpers.

use crossbeam_channel::Sender;
use lakeshared_lake::join_thread;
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
