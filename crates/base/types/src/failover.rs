//! When a caller repeats a request on another node, and for how long it then avoids the first.
//! The clients of scan, storage and log nodes all decide by this policy.
//!
//! A node's health and the hedge budget consist of atomics, so processes can share them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

/// A node sends something at least this often while it works on a request.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has missed two heartbeats is not merely busy, so another node is tried.
pub const MAX_SILENCE: Duration = Duration::from_millis(250);
/// A node that has been silent for this long has failed.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

const FAILURE_PENALTY: Duration = Duration::from_secs(5);
const DELAY_PENALTY: Duration = Duration::from_secs(1);
/// Losing against this many consecutive hedges counts as a delay.
const MAX_OVERTAKEN_COUNT: u32 = 3;

/// A connection that lasts this long resets a [`Backoff`]. One message does not, because an
/// overloaded node sends some between its stalls, and each reconnection adds to its load.
const STABLE_CONNECTION_AGE: Duration = RESPONSE_TIMEOUT;
const RETRY_DELAY_DIVISOR: u32 = 10;

const HEDGE_DELAY_FACTOR: f64 = 1.5;
const HEDGE_DELAY_MARGIN: Duration = Duration::from_millis(20);
/// At most one in this many calls is a hedge, apart from a burst of `MAX_HEDGE_BURST`. Under
/// overload all calls are slow, and more hedges would only add to the load.
const CALLS_PER_HEDGE: isize = 20;
const MAX_HEDGE_BURST: isize = 100;

/// What callers have observed of one node.
pub struct NodeHealth {
    creation_time: Instant,
    /// Counted from `creation_time`.
    avoided_until_millis: AtomicU64,
    overtaken_count: AtomicU32,
}

impl Default for NodeHealth {
    fn default() -> NodeHealth {
        NodeHealth {
            creation_time: Instant::now(),
            avoided_until_millis: AtomicU64::new(0),
            overtaken_count: AtomicU32::new(0),
        }
    }
}

impl NodeHealth {
    /// Tells whether the node should be tried only after the others.
    pub fn is_avoided(&self) -> bool {
        (self.creation_time.elapsed().as_millis() as u64) < self.avoided_until_millis.load(Relaxed)
    }

    /// The node closed a connection, refused one, or stayed silent.
    pub fn record_failure(&self) {
        self.add_penalty(FAILURE_PENALTY);
    }

    /// The node responds, but is slow or not ready.
    pub fn record_delay(&self) {
        self.add_penalty(DELAY_PENALTY);
    }

    /// A call that started later on another node has delivered the same result first.
    pub fn record_overtaking(&self) {
        if self.overtaken_count.fetch_add(1, Relaxed) + 1 >= MAX_OVERTAKEN_COUNT {
            self.record_delay();
        }
    }

    pub fn record_success(&self) {
        self.overtaken_count.store(0, Relaxed);
    }

    fn add_penalty(&self, penalty: Duration) {
        let end_millis = (self.creation_time.elapsed() + penalty).as_millis() as u64;
        self.avoided_until_millis.fetch_max(end_millis, Relaxed);
    }
}

/// Paces the connection attempts to `node_count` equivalent nodes. Its durations double whenever
/// that many connections have failed in a row.
#[derive(Default)]
pub struct Backoff {
    failure_count: usize,
}

impl Backoff {
    /// Returns for how long a node can be silent before the next one is tried.
    pub fn get_timeout(&self, node_count: usize) -> Duration {
        let round_count = u32::try_from(self.failure_count / node_count).unwrap_or(u32::MAX);
        RESPONSE_TIMEOUT.min(MAX_SILENCE.saturating_mul(2u32.saturating_pow(round_count)))
    }

    /// Returns the pause after all nodes have failed.
    pub fn get_retry_delay(&self, node_count: usize) -> Duration {
        self.get_timeout(node_count) / RETRY_DELAY_DIVISOR
    }

    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    pub fn record_progress(&mut self, connection_age: Duration) {
        if connection_age >= STABLE_CONNECTION_AGE {
            self.failure_count = 0;
        }
    }

    /// A node that refuses a request is responsive, which cancels one failure.
    pub fn record_refusal(&mut self) {
        self.failure_count = self.failure_count.saturating_sub(1);
    }
}

/// Returns the age at which a call is hedged, given the `typical_duration` of calls like it.
pub fn compute_hedge_delay(typical_duration: Duration) -> Duration {
    typical_duration.mul_f64(HEDGE_DELAY_FACTOR) + HEDGE_DELAY_MARGIN
}

/// Limits the share of hedges among one caller's calls.
#[derive(Default)]
pub struct HedgeBudget {
    /// The calls that must follow before the whole burst is available again.
    debt: AtomicIsize,
}

impl HedgeBudget {
    pub fn record_call(&self) {
        self.change_debt(-1);
    }

    /// Tells whether one more hedge is within the limit, and counts it if so.
    pub fn take_hedge(&self) -> bool {
        self.change_debt(CALLS_PER_HEDGE)
    }

    fn change_debt(&self, change: isize) -> bool {
        let valid_debts = 0..=MAX_HEDGE_BURST * CALLS_PER_HEDGE;
        let update = |debt| Some(debt + change).filter(|debt| valid_debts.contains(debt));
        self.debt.fetch_update(Relaxed, Relaxed, update).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER_COUNT: usize = 3;

    #[test]
    fn timeout_grows_until_a_connection_is_stable() {
        let mut backoff = Backoff::default();
        for expected_millis in [250, 500, 1000].into_iter().chain([2000; 100]) {
            for _ in 0..MEMBER_COUNT {
                backoff.record_progress(HEARTBEAT_INTERVAL);
                assert_eq!(
                    backoff.get_timeout(MEMBER_COUNT).as_millis(),
                    expected_millis
                );
                backoff.record_failure();
            }
        }
        backoff.record_progress(STABLE_CONNECTION_AGE);
        assert_eq!(backoff.get_timeout(MEMBER_COUNT), MAX_SILENCE);
    }

    #[test]
    fn one_silent_node_among_lagging_nodes_keeps_the_minimum_timeout() {
        let mut backoff = Backoff::default();
        for _ in 0..100 {
            backoff.record_failure();
            assert_eq!(backoff.get_timeout(MEMBER_COUNT), MAX_SILENCE);
            (1..MEMBER_COUNT).for_each(|_| backoff.record_refusal());
        }
    }

    #[test]
    fn hedges_are_limited_to_the_burst_and_a_share_of_the_calls() {
        let budget = HedgeBudget::default();
        let call_and_hedge = |_: &i32| {
            budget.record_call();
            budget.take_hedge()
        };
        assert_eq!((0..=2000).filter(call_and_hedge).count(), 200);
    }
}
