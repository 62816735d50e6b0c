//! Notices that the process is being stopped or starved, also while it runs no query.
//!
//! The slowdown of the workers decays once a slow node declines queries, so without this a query
//! would have to find out again every few seconds.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const SLEEP_TIME: Duration = Duration::from_millis(10);
/// The weight of each new sleep in the average.
const SAMPLE_WEIGHT: f32 = 0.05;
/// One pause, however long, does not double the average.
const MAX_SAMPLE: f32 = 10.0;

/// The average time of a sleep, divided by the requested time.
pub struct StallMeter(Mutex<f32>);

impl StallMeter {
    pub fn start() -> std::io::Result<Arc<StallMeter>> {
        let meter = Arc::new(StallMeter(Mutex::new(1.0)));
        let weak_meter = Arc::downgrade(&meter);
        let builder = std::thread::Builder::new().name("scan-stalls".to_owned());
        builder.spawn(move || measure_sleeps(&weak_meter))?;
        Ok(meter)
    }

    fn record_sleep(&self, duration: Duration) {
        let mut average = self.0.lock();
        let sample = duration.div_duration_f32(SLEEP_TIME).min(MAX_SAMPLE);
        *average += (sample - *average) * SAMPLE_WEIGHT;
    }

    pub fn get_slowdown(&self) -> f32 {
        *self.0.lock()
    }
}

fn measure_sleeps(meter: &Weak<StallMeter>) {
    while let Some(meter) = meter.upgrade() {
        let start_time = Instant::now();
        std::thread::sleep(SLEEP_TIME);
        meter.record_sleep(start_time.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::health::MAX_RELATIVE_SLOWDOWN;

    #[test]
    fn only_repeated_stalls_make_a_node_decline() {
        let meter = StallMeter(Mutex::new(1.0));
        for (millis, count, expected) in [(30_000, 1, false), (50, 10, true), (10, 30, false)] {
            (0..count).for_each(|_| meter.record_sleep(Duration::from_millis(millis)));
            assert_eq!(meter.get_slowdown() > MAX_RELATIVE_SLOWDOWN, expected);
        }
    }
}
