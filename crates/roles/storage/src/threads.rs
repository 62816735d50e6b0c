//! Thread helpers.

use crossbeam_channel::{Receiver, Sender};
use lakeshared_lake::join_thread;
use lakeshared_types::lower_thread_priority;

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

/// Holds one message for each permit in use.
pub(crate) struct Semaphore(Sender<()>, Receiver<()>);

pub(crate) struct Permit(Receiver<()>);

impl Semaphore {
    pub(crate) fn new(permit_count: usize) -> Semaphore {
        let (sender, receiver) = crossbeam_channel::bounded(permit_count.max(1));
        Semaphore(sender, receiver)
    }

    pub(crate) fn acquire_permit(&self) -> Permit {
        self.0.send(()).expect("the semaphore has a receiver");
        Permit(self.1.clone())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0
            .recv()
            .expect("the permit's message is in the channel");
    }
}
