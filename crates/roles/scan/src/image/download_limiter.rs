//! Adapts the number of a node's concurrent downloads to the bandwidth that it gets.
//!
//! Downloads that share a saturated link all finish late, and requests for manifests time out.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MIN_LIMIT: usize = 16;
const INITIAL_LIMIT: usize = 128;
/// A shorter download raises the limit by one. One that takes twice as long lowers it.
const TARGET_DURATION: Duration = Duration::from_secs(1);

pub struct DownloadLimiter {
    permits: Semaphore,
    limit: Mutex<usize>,
    max_limit: usize,
}

impl DownloadLimiter {
    pub fn new(max_limit: usize) -> DownloadLimiter {
        let limit = INITIAL_LIMIT.min(max_limit);
        DownloadLimiter {
            permits: Semaphore::new(limit),
            limit: Mutex::new(limit),
            max_limit,
        }
    }

    /// Downloads start in the order of the calls. Only a successful one changes the limit.
    pub async fn run_download<T, E>(
        &self,
        download: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let permit = self.permits.acquire().await.expect("the semaphore is open");
        let start_time = Instant::now();
        let value = download.await?;
        permit.forget();
        self.finish_download(start_time.elapsed());
        Ok(value)
    }

    /// Replaces the download's forgotten permit with zero, one or two.
    fn finish_download(&self, duration: Duration) {
        let mut limit = self.limit.lock();
        let permit_count = if duration > 2 * TARGET_DURATION && *limit > MIN_LIMIT {
            0
        } else {
            let is_saturated = self.permits.available_permits() == 0;
            1 + usize::from(duration < TARGET_DURATION && is_saturated && *limit < self.max_limit)
        };
        *limit = *limit + permit_count - 1;
        self.permits.add_permits(permit_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_duration_of_downloads_within_its_bounds() {
        let (limiter, mut running_count) = (DownloadLimiter::new(500), 0);
        for (millis, expected_count) in [(1500, 128), (100, 500), (3000, MIN_LIMIT), (100, 500)] {
            for _ in 0..1000 {
                running_count += limiter.permits.forget_permits(usize::MAX);
                limiter.finish_download(Duration::from_millis(millis));
                running_count -= 1;
            }
            assert_eq!(
                running_count + limiter.permits.available_permits(),
                expected_count
            );
        }
    }
}
