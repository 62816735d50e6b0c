//! Bounds the threads that serve subscriptions, including those whose clients have timed out, and
//! their share of the CPUs.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lakeshared_types::ShardLayout;

/// Two storage and two scan followers, and as many again while the shard moves.
const SUBSCRIPTIONS_PER_SHARD: usize = 8;
/// For readers and commands.
const EXTRA_SUBSCRIPTION_COUNT: usize = 256;
/// Together, the subscriber threads have the scheduling weight of this many threads for each CPU.
const MAX_WEIGHT_PER_CPU: f64 = 2.0;
/// Linux divides a thread's weight by about this much for each step of its nice value.
const WEIGHT_RATIO: f64 = 1.25;
/// The available CPUs can change while the node runs.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SubscriptionLimit {
    count: AtomicUsize,
}

/// Counts as one subscription until it is dropped.
pub(crate) struct SubscriptionPermit<'a> {
    limit: &'a SubscriptionLimit,
    nice_increment: i32,
    next_adjustment_time: Instant,
}

impl SubscriptionLimit {
    pub(crate) fn acquire_permit(&self, layout: ShardLayout) -> Option<SubscriptionPermit<'_>> {
        let max_count = usize::from(layout.get_shard_count()) * SUBSCRIPTIONS_PER_SHARD
            + EXTRA_SUBSCRIPTION_COUNT;
        let increment = |count: usize| (count < max_count).then_some(count + 1);
        (self.count)
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
            .ok()?;
        Some(SubscriptionPermit {
            limit: self,
            nice_increment: 0,
            next_adjustment_time: Instant::now(),
        })
    }
}

impl SubscriptionPermit<'_> {
    /// Lowers the calling thread's priority as subscriptions multiply, so that they cannot starve
    /// the commit path and expire the lease. See journal/log-overload.md.
    pub(crate) fn adjust_thread_priority(&mut self) {
        if Instant::now() < self.next_adjustment_time {
            return;
        }
        self.next_adjustment_time = Instant::now() + ADJUSTMENT_INTERVAL;
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
        let count = self.limit.count.load(Ordering::Relaxed) as f64;
        let excess = count / (MAX_WEIGHT_PER_CPU * cpu_count as f64);
        let nice_increment = excess.log(WEIGHT_RATIO) as i32;
        if nice_increment > self.nice_increment {
            // SAFETY: the call has no preconditions. On Linux it affects only this thread.
            unsafe { nix::libc::nice(nice_increment - self.nice_increment) };
            self.nice_increment = nice_increment;
        }
    }
}

impl Drop for SubscriptionPermit<'_> {
    fn drop(&mut self) {
        self.limit.count.fetch_sub(1, Ordering::Relaxed);
    }
}
