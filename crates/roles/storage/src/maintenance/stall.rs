//! How long a follower has waited for one kind of the owner's work.

use std::time::{Duration, SystemTime};

const MAX_DELAY_DOUBLING_COUNT: u32 = 5;

/// A new generation of the same owner is no progress: an owner starts one after each failed upload.
#[derive(Default)]
pub(super) struct StallTimer {
    progress_marker: u64,
    owner: String,
    /// This node's takeovers since `progress_marker` last changed.
    takeover_count: u32,
    wait_start_time: Option<SystemTime>,
}

impl StallTimer {
    /// Returns how long work has been waiting without a change of `progress_marker` or `owner`.
    pub(super) fn measure_wait(
        &mut self,
        progress_marker: u64,
        owner: &str,
        has_work: bool,
        now: SystemTime,
    ) -> Option<Duration> {
        if self.progress_marker != progress_marker {
            (self.takeover_count, self.wait_start_time) = (0, None);
        } else if self.owner != owner {
            self.wait_start_time = None;
        }
        self.progress_marker = progress_marker;
        owner.clone_into(&mut self.owner);
        self.wait_start_time = has_work.then(|| self.wait_start_time.unwrap_or(now));
        Some(
            now.duration_since(self.wait_start_time?)
                .unwrap_or_default(),
        )
    }

    /// The delay doubles with each takeover that made no progress, so that slow uploads finish.
    pub(super) fn scale_delay(&self, delay: Duration) -> Duration {
        delay * (1 << self.takeover_count.min(MAX_DELAY_DOUBLING_COUNT))
    }

    pub(super) fn record_takeover(&mut self) {
        self.takeover_count += u32::from(self.wait_start_time.take().is_some());
    }
}
