//! Timeouts of uploads that share one network link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::retry::{Attempt, AttemptError};

/// The bounds of the rate that timeouts assume, in bytes per second for all uploads together.
const MAX_ASSUMED_RATE: u64 = 1_000_000;
const MIN_ASSUMED_RATE: u64 = 50_000;
/// The duration of a smaller upload is mostly latency.
const MIN_MEASURED_BYTES: u64 = 64 << 10;
/// After a shorter allowance for the transfer, a timeout says nothing about the link's rate.
const MIN_MEASURED_ALLOWANCE: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The assumed rate outlasts an operation, so that a backlog's next upload does not repeat the
/// timeouts of the previous one.
pub(crate) struct Uplink {
    assumed_rate: AtomicU64,
    upload_count: AtomicU32,
}

struct UploadGuard<'a>(&'a Uplink);

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.0.upload_count.fetch_sub(1, Relaxed);
    }
}

impl Uplink {
    pub(crate) fn new() -> Uplink {
        Uplink {
            assumed_rate: MAX_ASSUMED_RATE.into(),
            upload_count: 0.into(),
        }
    }

    /// The attempt's timeout starts once the upload's share of the link has sufficed for `byte_count`.
    pub(crate) async fn run_upload<T>(
        &self,
        attempt: Attempt,
        byte_count: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, AttemptError> {
        self.upload_count.fetch_add(1, Relaxed);
        let _guard = UploadGuard(self);
        let rate = self.assumed_rate.load(Relaxed);
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        let mut request = std::pin::pin!(request);
        let (mut link_time, mut allowance) = (Duration::ZERO, Duration::ZERO);
        let result = loop {
            let (start_time, upload_count) = (Instant::now(), self.upload_count.load(Relaxed));
            let result = match transfer_time.saturating_sub(link_time) * upload_count {
                Duration::ZERO => Some(attempt.run_request(&mut request).await),
                remainder => (timeout(remainder.min(SAMPLE_INTERVAL), &mut request)
                    .await
                    .ok())
                .map(|result| result.map_err(AttemptError::Store)),
            };
            link_time += start_time.elapsed() / upload_count;
            if let Some(result) = result {
                break result;
            }
            allowance += start_time.elapsed().min(SAMPLE_INTERVAL);
        };
        match result {
            Ok(_) if byte_count >= MIN_MEASURED_BYTES => {
                let measured_rate = (byte_count as f64 / link_time.as_secs_f64()) as u64;
                (self.assumed_rate).fetch_max((measured_rate / 2).min(MAX_ASSUMED_RATE), Relaxed);
            }
            Err(AttemptError::TimedOut) if allowance >= MIN_MEASURED_ALLOWANCE => {
                (self.assumed_rate).fetch_min((rate / 4).max(MIN_ASSUMED_RATE), Relaxed);
            }
            _ => {}
        }
        result
    }
}
