//! Adapts the bytes that a node downloads at once to the bandwidth that it gets.
//!
//! On a saturated link, downloads time out and start over, until almost none finishes. See
//! `journal/scale-out.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, SemaphorePermit};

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
    saturated_count: AtomicU64,
}

/// Dropping it leaves the limit unchanged.
pub struct DownloadPermit<'a> {
    limiter: &'a DownloadLimiter,
    bytes: SemaphorePermit<'a>,
    _connection: SemaphorePermit<'a>,
}

impl DownloadPermit<'_> {
    /// The duration of `download` adjusts the limit.
    pub async fn run_download<T>(self, download: impl Future<Output = T>) -> T {
        let (start_time, byte_count) = (Instant::now(), self.bytes.num_permits());
        let result = download.await;
        self.bytes.forget();
        (self.limiter).finish_download(byte_count, start_time.elapsed());
        result
    }
}

impl DownloadLimiter {
    pub fn new(max_download_count: usize) -> DownloadLimiter {
        DownloadLimiter {
            connection_permits: Semaphore::new(max_download_count),
            byte_permits: Semaphore::new(INITIAL_LIMIT_BYTES),
            limit_bytes: Mutex::new(INITIAL_LIMIT_BYTES),
            saturated_count: AtomicU64::new(0),
        }
    }

    /// Permits are granted in the order of the calls.
    pub async fn acquire_permit(&self, byte_count: usize) -> DownloadPermit<'_> {
        let byte_count = byte_count.clamp(MIN_DOWNLOAD_BYTES, MIN_LIMIT_BYTES);
        let bytes = self.byte_permits.acquire_many(byte_count as u32).await;
        let connection = self.connection_permits.acquire().await;
        DownloadPermit {
            limiter: self,
            bytes: bytes.expect("the semaphore is never closed"),
            _connection: connection.expect("the semaphore is never closed"),
        }
    }

    /// Returns the number of downloads that have ended while the limit was reached.
    pub fn count_saturated_downloads(&self) -> u64 {
        self.saturated_count.load(Ordering::Relaxed)
    }

    /// Replaces the forgotten permits of a download with none, as many, or more.
    fn finish_download(&self, byte_count: usize, duration: Duration) {
        let mut limit_bytes = (self.limit_bytes.lock()).unwrap_or_else(PoisonError::into_inner);
        let is_saturated = self.byte_permits.available_permits() == 0;
        (self.saturated_count).fetch_add(is_saturated.into(), Ordering::Relaxed);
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
    use std::sync::Arc;

    use super::*;
    use crate::Bucket;

    #[test]
    fn ranges_of_a_limited_bucket_wait_for_permits_and_take_turns_by_call() {
        const RANGE_BYTES: u64 = MIN_LIMIT_BYTES as u64;
        let limiter = Arc::new(DownloadLimiter::new(1));
        let bucket = (Bucket::create_in_memory().unwrap()).with_download_limiter(limiter.clone());
        let content = vec![7; MIN_LIMIT_BYTES];
        bucket.put_object("log", content.clone().into()).unwrap();
        let acquire_permit = || (bucket.runtime).block_on(limiter.acquire_permit(usize::MAX));
        let first_permit = acquire_permit();
        std::thread::scope(|scope| {
            let ranges = std::iter::repeat_n(("log", 0..RANGE_BYTES), 10);
            let call = scope.spawn(|| bucket.get_ranges(ranges, 10).unwrap());
            while limiter.byte_permits.available_permits()
                > INITIAL_LIMIT_BYTES - 2 * MIN_LIMIT_BYTES
            {
                std::thread::yield_now();
            }
            // With a waiter for each of its ranges, the call would have taken all bytes.
            let bytes = (limiter.byte_permits).try_acquire_many(2 * RANGE_BYTES as u32);
            assert!(bytes.is_ok() && !call.is_finished());
            drop((bytes, first_permit));
            assert!(call.join().unwrap().iter().all(|actual| *actual == content));
        });
        let limit_bytes = *limiter.limit_bytes.lock().unwrap();
        assert_eq!(limiter.byte_permits.available_permits(), limit_bytes);
    }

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
