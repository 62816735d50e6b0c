//! Deletes the local WAL of a bulk load before it is due for writeback.
//!
//! PostgreSQL spreads a checkpoint over the next `max_wal_size` of WAL. When a load ends, its last
//! gigabyte would therefore stay, and reach the disk at the load's rate. See journal/local-writes.md.

use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Slower WAL is left to `wal_writeback`. At this rate, the default `max_wal_size` starts a
/// checkpoint every 8 s anyway.
const MIN_BYTES_PER_SAMPLE: u64 = 64 << 20;

pub(crate) struct CheckpointTimer {
    delay: Duration,
    sample_time: Instant,
    sample_lsn: u64,
    due_time: Option<Instant>,
}

impl CheckpointTimer {
    /// The checkpoint gets the rest of `writeback_age` to finish.
    pub(crate) fn new(writeback_age: Duration, now: Instant, lsn: u64) -> CheckpointTimer {
        CheckpointTimer {
            delay: writeback_age * 2 / 5,
            sample_time: now,
            sample_lsn: lsn,
            due_time: None,
        }
    }

    /// Returns whether an immediate checkpoint must start. The WAL ends at `lsn`.
    pub(crate) fn take_due_checkpoint(&mut self, now: Instant, lsn: u64) -> bool {
        if now - self.sample_time >= SAMPLE_INTERVAL {
            if lsn - self.sample_lsn >= MIN_BYTES_PER_SAMPLE {
                self.due_time.get_or_insert(now + self.delay);
            }
            (self.sample_time, self.sample_lsn) = (now, lsn);
        }
        self.due_time.take_if(|time| now >= *time).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_follow_a_load_and_stop_at_the_rate_of_short_transactions() {
        let (start_time, mut lsn) = (Instant::now(), 0);
        let mut timer = CheckpointTimer::new(Duration::from_secs(25), start_time, lsn);
        let is_due = |&second: &u64| {
            lsn += if second <= 15 { 300 << 20 } else { 32 << 20 };
            timer.take_due_checkpoint(start_time + Duration::from_secs(second), lsn)
        };
        assert_eq!(Vec::from_iter((1..100).filter(is_due)), [11, 22]);
    }
}
