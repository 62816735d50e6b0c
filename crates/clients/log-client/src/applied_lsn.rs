//! The position of a subscriber, for which other threads wait.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use lakeshared_types::Lsn;
use parking_lot::Mutex;

/// An LSN that only increases. Each waiter is woken only when its own LSN is reached, so a backlog
/// of waiters does not slow down the thread that advances it.
#[derive(Default)]
pub struct AppliedLsn {
    lsn: AtomicU64,
    waiters: Mutex<Vec<(Lsn, Thread)>>,
}

impl AppliedLsn {
    pub fn new(lsn: Lsn) -> AppliedLsn {
        AppliedLsn {
            lsn: AtomicU64::new(lsn.0),
            waiters: Mutex::default(),
        }
    }

    pub fn get_lsn(&self) -> Lsn {
        Lsn(self.lsn.load(Ordering::Acquire))
    }

    pub fn advance_lsn(&self, lsn: Lsn) {
        self.lsn.fetch_max(lsn.0, Ordering::Release);
        let is_reached = |waiter: &mut (Lsn, Thread)| waiter.0 <= lsn;
        let waiters: Vec<_> = self.waiters.lock().extract_if(.., is_reached).collect();
        waiters.iter().for_each(|(_, thread)| thread.unpark());
    }

    /// Returns once `lsn` is reached, after `timeout`, or spuriously.
    pub fn wait_for_lsn(&self, lsn: Lsn, timeout: Duration) {
        let thread = thread::current();
        self.waiters.lock().push((lsn, thread.clone()));
        if self.get_lsn() < lsn {
            thread::park_timeout(timeout);
        }
        (self.waiters.lock()).retain(|(_, other)| other.id() != thread.id());
    }
}
