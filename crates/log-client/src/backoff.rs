//! How long a subscription waits for a silent log node.

use std::time::Duration;

use crate::protocol::KEEPALIVE_INTERVAL;

const MIN_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(5);
const MAX_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection that lasts this long resets the timeout. One message does not, because an
/// overloaded node sends some between its stalls, and each reconnection adds to its load.
const STABLE_CONNECTION_AGE: Duration = MAX_TIMEOUT;

/// The timeout doubles whenever as many connections have failed in a row as there are nodes.
#[derive(Default)]
pub(crate) struct SilenceBackoff {
    failure_count: usize,
}

impl SilenceBackoff {
    pub(crate) fn get_timeout(&self, node_count: usize) -> Duration {
        let round_count = u32::try_from(self.failure_count / node_count).unwrap_or(u32::MAX);
        MAX_TIMEOUT.min(MIN_TIMEOUT.saturating_mul(2u32.saturating_pow(round_count)))
    }

    pub(crate) fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    pub(crate) fn record_progress(&mut self, connection_age: Duration) {
        if connection_age >= STABLE_CONNECTION_AGE {
            self.failure_count = 0;
        }
    }

    /// A node that refuses the subscription is responsive, which cancels one failure.
    pub(crate) fn record_refusal(&mut self) {
        self.failure_count = self.failure_count.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_COUNT: usize = 3;

    #[test]
    fn timeout_grows_until_a_connection_is_stable() {
        let mut backoff = SilenceBackoff::default();
        for expected_millis in [200, 400, 800, 1600].into_iter().chain([2000; 100]) {
            for _ in 0..NODE_COUNT {
                backoff.record_progress(KEEPALIVE_INTERVAL);
                assert_eq!(backoff.get_timeout(NODE_COUNT).as_millis(), expected_millis);
                backoff.record_failure();
            }
        }
        backoff.record_progress(STABLE_CONNECTION_AGE);
        assert_eq!(backoff.get_timeout(NODE_COUNT), MIN_TIMEOUT);
    }

    #[test]
    fn one_silent_node_among_lagging_nodes_keeps_the_minimum_timeout() {
        let mut backoff = SilenceBackoff::default();
        for _ in 0..100 {
            backoff.record_failure();
            assert_eq!(backoff.get_timeout(NODE_COUNT), MIN_TIMEOUT);
            (1..NODE_COUNT).for_each(|_| backoff.record_refusal());
        }
    }
}
