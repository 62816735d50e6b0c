//! Bounds the threads that serve subscriptions, including those whose clients have timed out.

use std::sync::atomic::{AtomicUsize, Ordering};

use lakeshared_types::ShardMap;

/// Two storage and two scan followers, and as many again while the shard moves.
const SUBSCRIPTIONS_PER_SHARD: usize = 8;
/// For readers and commands.
const EXTRA_SUBSCRIPTION_COUNT: usize = 256;

pub(crate) struct SubscriptionLimit {
    free_count: AtomicUsize,
}

/// Counts as one subscription until it is dropped.
pub(crate) struct SubscriptionPermit<'a>(&'a SubscriptionLimit);

impl SubscriptionLimit {
    pub(crate) fn new(shard_map: ShardMap) -> SubscriptionLimit {
        let shard_count = usize::from(shard_map.shard_count);
        SubscriptionLimit {
            free_count: (shard_count * SUBSCRIPTIONS_PER_SHARD + EXTRA_SUBSCRIPTION_COUNT).into(),
        }
    }

    pub(crate) fn acquire_permit(&self) -> Option<SubscriptionPermit<'_>> {
        let decrement = |count: usize| count.checked_sub(1);
        (self.free_count)
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement)
            .ok()?;
        Some(SubscriptionPermit(self))
    }
}

impl Drop for SubscriptionPermit<'_> {
    fn drop(&mut self) {
        self.0.free_count.fetch_add(1, Ordering::Relaxed);
    }
}
