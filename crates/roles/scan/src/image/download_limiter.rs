//! Adapts the bytes that a node downloads at once to the bandwidth that it gets.
//!
//! On a saturated link, downloads time out and start over, until almost none finishes. See
//! `journal/scale-out.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MIN_LIMIT_BYTES: usize = 2 << 20;
const INITIAL_LIMIT_BYTES: usize = 8 << 20;
const MAX_LIMIT_BYTES: usize = 512 << 20;
/// A smaller download counts as this size, for its connection and headers.
const MIN_DOWNLOAD_BYTES: usize = 32 << 10;
/// Shorter downloads raise the limit, and those that take twice as long lower it.
const TARGET_DURATION: Duration = Duration::from_millis(500);
/// The limit grows at most by this factor in a round trip.
const MAX_GROWTH_FACTOR: f64 = 4.0;

pub struct DownloadLimiter {
    connection_permits: Semaphore,
    byte_permits: Semaphore,
    limit_bytes: Mutex<usize>,
}

impl DownloadLimiter {
    pub fn new(max_download_count: usize) -> DownloadLimiter {
        DownloadLimiter {
            connection_permits: Semaphore::new(max_download_count),
            byte_permits: Semaphore::new(INITIAL_LIMIT_BYTES),
            limit_bytes: Mutex::new(INITIAL_LIMIT_BYTES),
        }
    }

    /// Downloads start in the order of the calls. Returns `None` if `is_needed` is false by then.
    pub async fn run_download<T>(
        &self,
        byte_count: usize,
        is_needed: impl FnOnce() -> bool,
        download: impl Future<Output = T>,
    ) -> Option<T> {
        let byte_count = byte_count.clamp(MIN_DOWNLOAD_BYTES, MIN_LIMIT_BYTES);
        let permits = self
            .byte_permits
            .acquire_many(byte_count as u32)
            .await
            .ok()?;
        let _permit = self.connection_permits.acquire().await.ok()?;
        let start_time = is_needed().then(Instant::now)?;
        let result = download.await;
        permits.forget();
        self.finish_download(byte_count, start_time.elapsed());
        Some(result)
    }

    /// Replaces the forgotten permits of a download with none, as many, or more.
    fn finish_download(&self, byte_count: usize, duration: Duration) {
        let mut limit_bytes = self.limit_bytes.lock();
        let is_saturated = self.byte_permits.available_permits() == 0;
        let factor = match duration {
            _ if duration > 2 * TARGET_DURATION => 0.0,
            _ if is_saturated => TARGET_DURATION
                .div_duration_f64(duration)
                .clamp(1.0, MAX_GROWTH_FACTOR),
            _ => 1.0,
        };
        let other_bytes = *limit_bytes - byte_count;
        *limit_bytes = (other_bytes + (byte_count as f64 * factor) as usize)
            .clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        self.byte_permits.add_permits(*limit_bytes - other_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_fills_the_link_without_long_downloads() {
        const PART_BYTES: usize = 256 << 10;
        let (limiter, latency) = (DownloadLimiter::new(1), Duration::from_millis(100));
        for bytes_per_second in [3e9, 4e6, 1e8] {
            let (mut unused_bytes, mut transfer_time) = (0, Duration::ZERO);
            for _ in 0..8 {
                let byte_count = unused_bytes + limiter.byte_permits.forget_permits(usize::MAX);
                unused_bytes = byte_count % PART_BYTES;
                transfer_time = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                for _ in 0..byte_count / PART_BYTES {
                    let duration = latency + transfer_time;
                    limiter.finish_download(PART_BYTES, duration);
                    unused_bytes += limiter.byte_permits.forget_permits(usize::MAX);
                }
            }
            limiter.byte_permits.add_permits(unused_bytes);
            assert!(
                (latency..2 * TARGET_DURATION).contains(&transfer_time),
                "{bytes_per_second}: {transfer_time:?}"
            );
        }
    }
}
