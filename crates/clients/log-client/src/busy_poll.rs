//! Decides when a thread on the commit path polls instead of sleeping.
//!
//! Waking an idle CPU takes tens of microseconds, and a commit needs several wake-ups in a row. See
//! journal/commit-latency.md.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// With fewer CPUs, polling would take too large a share of them.
const MIN_CPU_COUNT: usize = 4;
/// A polling thread that lost its CPU does not poll for this many times as long.
const SUSPENSION_FACTOR: u32 = 20;
const MAX_SUSPENSION: Duration = Duration::from_secs(1);

/// Returns the number of CPUs that this process could use at the first call.
pub fn get_cpu_count() -> usize {
    static CPU_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CPU_COUNT
}

/// Allows polling for `window` after an event, if that event followed the previous one within
/// `window` and other threads do not compete for the CPU.
#[derive(Clone, Copy)]
pub struct BusyPoll {
    window: Duration,
    event_time: Instant,
    are_events_frequent: bool,
    /// Set if the last call of `should_poll` returned true.
    poll_time: Option<Instant>,
    resume_time: Instant,
}

impl BusyPoll {
    pub fn new(window: Duration, cpu_count: usize) -> BusyPoll {
        let now = Instant::now();
        BusyPoll {
            window: window * u32::from(cpu_count >= MIN_CPU_COUNT),
            event_time: now,
            are_events_frequent: false,
            poll_time: None,
            resume_time: now,
        }
    }

    pub fn record_event(&mut self, now: Instant) {
        self.detect_preemption(now);
        self.are_events_frequent = now - self.event_time < self.window;
        self.event_time = now;
    }

    pub fn should_poll(&mut self, now: Instant) -> bool {
        self.detect_preemption(now);
        let is_event_expected = self.are_events_frequent && now - self.event_time < self.window;
        self.poll_time = (is_event_expected && now >= self.resume_time).then_some(now);
        self.poll_time.is_some()
    }

    fn detect_preemption(&mut self, now: Instant) {
        let pause = self
            .poll_time
            .take()
            .map_or(Duration::ZERO, |time| now - time);
        if pause > self.window {
            self.resume_time = now + MAX_SUSPENSION.min(pause * SUSPENSION_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(1);

    #[test]
    fn polling_needs_frequent_events_and_an_uncontended_cpu() {
        let mut poll = BusyPoll::new(WINDOW, MIN_CPU_COUNT);
        let start_time = Instant::now();
        let get_time = |microseconds| start_time + Duration::from_micros(microseconds);
        for (event_time, check_time, expected) in [
            (10_000, 10_100, false),
            (10_500, 11_400, true),
            (11_450, 12_500, false),
            (20_000, 20_100, false),
            (20_500, 20_600, true),
            // The thread lost its CPU for 2 ms while it polled.
            (22_600, 22_700, false),
            (23_000, 23_100, false),
            (62_300, 62_400, false),
            (62_500, 62_600, true),
        ] {
            poll.record_event(get_time(event_time));
            assert_eq!(
                poll.should_poll(get_time(check_time)),
                expected,
                "{check_time}"
            );
        }
    }

    #[test]
    fn small_machine_never_polls() {
        let mut poll = BusyPoll::new(WINDOW, MIN_CPU_COUNT - 1);
        let now = Instant::now();
        poll.record_event(now);
        poll.record_event(now);
        assert!(!poll.should_poll(now));
    }
}
