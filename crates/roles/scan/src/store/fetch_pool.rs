//! Threads that wait for the object store, enough of them to hide its latency. They decode nothing,
//! because the allocator keeps several megabytes for each thread that does.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const MAX_THREAD_COUNT: usize = 512;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    /// Each task is backed by reserved memory, which bounds their number.
    tasks: VecDeque<Task>,
    thread_count: usize,
}

#[derive(Clone, Default)]
pub struct FetchPool(Arc<(Mutex<Queue>, Condvar)>);

impl FetchPool {
    pub fn spawn_task(&self, task: Task) {
        let (queue, task_added) = &*self.0;
        let mut queue = queue.lock();
        queue.tasks.push_back(task);
        if task_added.notify_one() || queue.thread_count == MAX_THREAD_COUNT {
            return;
        }
        let pool = self.clone();
        let builder = std::thread::Builder::new().name("scan-fetch".to_owned());
        match builder.spawn(move || pool.run_tasks()) {
            Ok(_) => queue.thread_count += 1,
            Err(error) => tracing::warn!(%error, "cannot start a thread that fetches columns"),
        }
    }

    fn run_tasks(&self) {
        let (queue, task_added) = &*self.0;
        let mut queue = queue.lock();
        loop {
            if let Some(task) = queue.tasks.pop_front() {
                MutexGuard::unlocked(&mut queue, task);
            } else if task_added.wait_for(&mut queue, IDLE_TIMEOUT).timed_out()
                && queue.tasks.is_empty()
            {
                queue.thread_count -= 1;
                return;
            }
        }
    }
}
