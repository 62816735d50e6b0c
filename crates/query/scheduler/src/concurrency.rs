//! Limits how many large queries of similar cost are in progress while the cores are saturated.
//!
//! A further one would run only in the gaps of the others. It would take their memory, make them
//! spill, and often be revoked. See `journal/memory-grants.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::run_queue::is_served_first;
use crate::usage::QueryUsage;

/// This many queries are enough to overlap each other's serial steps.
const MAX_PREDECESSOR_COUNT: usize = 3;
/// A query is still in progress for this long after each of its fragments.
const FRAGMENT_GAP_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct ConcurrencyLimit {
    /// The queries that have used the general pool, each with the end time of its last fragment.
    queries: Vec<(Weak<QueryUsage>, Instant)>,
}

impl ConcurrencyLimit {
    pub fn admit_query(&mut self, usage: &Arc<QueryUsage>) {
        if !usage.has_used_general_pool.swap(true, Relaxed) {
            self.queries.retain(|(other, _)| other.strong_count() > 0);
            self.queries.push((Arc::downgrade(usage), Instant::now()));
        }
    }

    pub fn end_fragment(&mut self, usage: &Arc<QueryUsage>) {
        usage.running_fragment_count.fetch_sub(1, Relaxed);
        for (other, end_time) in &mut self.queries {
            if other.as_ptr() == Arc::as_ptr(usage) {
                *end_time = Instant::now();
            }
        }
    }

    /// A query waits only before its admission, and only for older ones, so waits form no cycle.
    pub fn must_wait(&self, usage: &QueryUsage) -> bool {
        let is_predecessor = |(other, end_time): &&(Weak<QueryUsage>, Instant)| {
            other.upgrade().is_some_and(|other| {
                is_served_first(&other, usage)
                    && (other.running_fragment_count.load(Relaxed) > 0
                        || end_time.elapsed() < FRAGMENT_GAP_TIME)
            })
        };
        !usage.has_used_general_pool.load(Relaxed)
            && self.queries.iter().filter(is_predecessor).count() >= MAX_PREDECESSOR_COUNT
    }
}
