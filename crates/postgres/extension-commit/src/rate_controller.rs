//! Derives the WAL rate of bulk transactions from the waits of other commits and the lag of storage.
//! It does no I/O. See journal/bulk-pacing.md.

use std::time::Duration;

/// The rate changes once in this time.
pub(crate) const CONTROL_INTERVAL: Duration = Duration::from_millis(50);
/// This share of the commits may wait longer than the threshold, which is therefore a p99.
const TARGET_SLOW_FRACTION: f64 = 0.01;
/// An interval without a slow commit changes a value by 8%.
const GAIN: f64 = 8.0;
/// One stall, which can have any cause, changes a value by at most this factor.
const MAX_STEP_FACTOR: f64 = 1.5;
/// Bytes per second. Vacuum needs the lower bound to keep up with the application.
const MIN_RATE: f64 = 8e6;
const INITIAL_RATE: f64 = 32e6;
const MAX_RATE: f64 = 4e9;
/// The rate limits bulk transactions if they write at least this share of it.
const MIN_BINDING_FRACTION: f64 = 0.5;
/// Seconds.
const INITIAL_BASELINE: f64 = 0.005;
const MIN_BASELINE: f64 = 0.0001;
const MAX_BASELINE: f64 = 1.0;

/// What happened in one [`CONTROL_INTERVAL`].
#[derive(Clone, Copy)]
pub(crate) struct IntervalSample {
    pub(crate) commit_count: u64,
    /// The commits that waited longer than [`RateController::get_slow_wait`].
    pub(crate) slow_commit_count: u64,
    pub(crate) bulk_bytes_per_second: f64,
    pub(crate) is_storage_lagging: bool,
}

pub(crate) struct RateController {
    bytes_per_second: f64,
    /// The p99 of a commit's wait for the log without bulk transactions.
    baseline_seconds: f64,
    has_bulk_work: bool,
}

impl RateController {
    pub(crate) fn new() -> RateController {
        RateController {
            bytes_per_second: INITIAL_RATE,
            baseline_seconds: INITIAL_BASELINE,
            has_bulk_work: false,
        }
    }

    /// Returns the rate of all bulk transactions together.
    pub(crate) fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second as u64
    }

    /// Returns the wait from which a commit is slow. Bulk work may add `tolerance` to the baseline.
    pub(crate) fn get_slow_wait(&self, tolerance: Duration) -> Duration {
        Duration::from_secs_f64(self.baseline_seconds) + tolerance * u32::from(self.has_bulk_work)
    }

    pub(crate) fn add_sample(&mut self, sample: IntervalSample) {
        let bulk_rate = sample.bulk_bytes_per_second;
        let had_bulk_work = std::mem::replace(&mut self.has_bulk_work, bulk_rate > 0.0);
        if sample.commit_count == 0 || had_bulk_work != self.has_bulk_work {
            return;
        }
        let slow_fraction = sample.slow_commit_count as f64 / sample.commit_count as f64;
        // Above 1 if too many commits were slow.
        let excess = (GAIN * (slow_fraction - TARGET_SLOW_FRACTION))
            .exp()
            .min(MAX_STEP_FACTOR);
        // At the lowest rate, bulk work is not the cause of slow commits.
        if !self.has_bulk_work || (self.bytes_per_second <= MIN_RATE && excess > 1.0) {
            self.baseline_seconds =
                (self.baseline_seconds * excess).clamp(MIN_BASELINE, MAX_BASELINE);
        }
        let divisor = if sample.is_storage_lagging {
            excess.max(MAX_STEP_FACTOR.sqrt())
        } else {
            excess
        };
        // An unused rate says nothing about what the system can absorb.
        let max_rate = (bulk_rate / MIN_BINDING_FRACTION).clamp(INITIAL_RATE, MAX_RATE);
        self.bytes_per_second = match self.has_bulk_work {
            true => (self.bytes_per_second / divisor).clamp(MIN_RATE, max_rate),
            false => self.bytes_per_second.min(max_rate),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOLERANCE: Duration = Duration::from_millis(3);

    /// Simulates 30 s, and returns the mean MB/s of the second half. `get_p99_seconds` maps the bulk
    /// rate to the p99 of exponentially distributed waits. Storage applies `max_storage_rate`.
    fn simulate(
        controller: &mut RateController,
        demand: f64,
        max_storage_rate: f64,
        get_p99_seconds: impl Fn(f64) -> f64,
    ) -> f64 {
        let run_interval = |_| {
            let rate = demand.min(controller.get_bytes_per_second() as f64);
            let exponent =
                controller.get_slow_wait(TOLERANCE).as_secs_f64() / get_p99_seconds(rate);
            controller.add_sample(IntervalSample {
                commit_count: 2000,
                slow_commit_count: (2000.0 * 0.01_f64.powf(exponent)).round() as u64,
                bulk_bytes_per_second: rate,
                is_storage_lagging: rate > max_storage_rate,
            });
            rate / 1e6
        };
        Vec::from_iter((0..600).map(run_interval))[300..]
            .iter()
            .sum::<f64>()
            / 300.0
    }

    #[test]
    fn rate_adds_the_tolerance_to_any_baseline() {
        for baseline_seconds in [0.001, 0.03] {
            // The tolerance is used up at 150 MB/s.
            let get_p99_seconds = |rate| baseline_seconds + rate / 50e9;
            let mut controller = RateController::new();
            simulate(&mut controller, 0.0, f64::MAX, get_p99_seconds);
            let rate = simulate(&mut controller, f64::MAX, f64::MAX, get_p99_seconds);
            assert!(
                (130.0..170.0).contains(&rate),
                "{rate} at {baseline_seconds}"
            );
        }
    }

    #[test]
    fn rate_stays_near_what_storage_applies() {
        let rate = simulate(&mut RateController::new(), f64::MAX, 60e6, |_| 0.001);
        assert!((50.0..65.0).contains(&rate), "{rate}");
    }

    #[test]
    fn unused_rate_does_not_grow_and_slow_commits_leave_the_minimum() {
        let mut controller = RateController::new();
        simulate(&mut controller, 1e6, f64::MAX, |_| 0.001);
        assert_eq!(controller.get_bytes_per_second(), INITIAL_RATE as u64);
        let rate = simulate(&mut controller, f64::MAX, f64::MAX, |rate| rate / 1e8);
        assert!((8.0..12.0).contains(&rate), "{rate}");
    }
}
