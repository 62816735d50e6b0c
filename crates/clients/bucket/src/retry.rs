//! Timeouts and retries of object store requests.

use std::time::Duration;

use tokio::time::Instant;

use crate::BucketError;

/// Timeouts and backoff delays double this many times at most.
const MAX_DOUBLING_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// The timeout of a first attempt, without transfer time. It doubles after each timeout.
    pub attempt_timeout: Duration,
    /// The longest delay before the second attempt. It doubles after each attempt.
    pub backoff: Duration,
    /// No attempt starts later than this after the first, except the repetition of a first attempt
    /// that timed out. Zero allows only one attempt.
    pub total_timeout: Duration,
    /// Every operation fails at this time, even during an attempt.
    pub deadline: Option<std::time::Instant>,
}

impl Default for RetryPolicy {
    fn default() -> RetryPolicy {
        RetryPolicy {
            attempt_timeout: Duration::from_secs(1),
            backoff: Duration::from_millis(20),
            total_timeout: Duration::from_secs(30),
            deadline: None,
        }
    }
}

pub(crate) enum AttemptError {
    TimedOut,
    Store(object_store::Error),
}

/// The time limit of one attempt.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    base_timeout: Duration,
    timeout_count: u32,
    pub is_first: bool,
}

impl Attempt {
    /// Runs `request` under this attempt's timeout.
    pub async fn run_request<T>(
        self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, AttemptError> {
        let timeout = double_duration(self.base_timeout, self.timeout_count);
        match tokio::time::timeout(timeout, request).await {
            Ok(result) => result.map_err(AttemptError::Store),
            Err(_) => Err(AttemptError::TimedOut),
        }
    }
}

impl RetryPolicy {
    /// Repeats `operation` on the object `name` until it succeeds or fails permanently.
    pub(crate) async fn retry_operation<T, F>(
        self,
        name: &str,
        operation: impl FnMut(Attempt) -> F,
    ) -> Result<T, BucketError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let attempts = self.run_attempts(name, operation);
        let Some(deadline) = self.deadline else {
            return attempts.await;
        };
        let result = tokio::time::timeout_at(deadline.into(), attempts).await;
        result.map_err(|_| BucketError::Unavailable {
            name: name.into(),
            message: "the deadline has passed".to_owned(),
        })?
    }

    async fn run_attempts<T, F>(
        self,
        name: &str,
        mut operation: impl FnMut(Attempt) -> F,
    ) -> Result<T, BucketError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let start_time = Instant::now();
        let mut attempt = Attempt {
            base_timeout: self.attempt_timeout,
            timeout_count: 0,
            is_first: true,
        };
        let mut failure_count = 0;
        loop {
            let (message, is_permanent) = match operation(attempt).await {
                Ok(value) => return Ok(value),
                Err(AttemptError::Store(object_store::Error::NotFound { .. })) => {
                    return Err(BucketError::NotFound { name: name.into() });
                }
                Err(AttemptError::Store(error)) => (error.to_string(), is_permanent_error(&error)),
                Err(AttemptError::TimedOut) => {
                    attempt.timeout_count += 1;
                    ("the request timed out".to_owned(), false)
                }
            };
            // The allowance for one large upload can exceed `total_timeout`.
            let is_retry_due =
                attempt.is_first && attempt.timeout_count > 0 && !self.total_timeout.is_zero();
            if is_permanent || start_time.elapsed() >= self.total_timeout && !is_retry_due {
                let name = name.into();
                return Err(BucketError::Unavailable { name, message });
            }
            tracing::debug!(name, failure_count, message, "retrying a request");
            let delay = double_duration(self.backoff, failure_count);
            tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            failure_count += 1;
            attempt.is_first = false;
        }
    }
}

fn double_duration(duration: Duration, doubling_count: u32) -> Duration {
    duration.saturating_mul(1 << doubling_count.min(MAX_DOUBLING_COUNT))
}

fn is_permanent_error(error: &object_store::Error) -> bool {
    use object_store::Error;
    // DeleteObjects reports a refusal for each key, which the library returns as a generic error.
    error.to_string().contains("(code: AccessDenied)")
        || matches!(
            error,
            Error::PermissionDenied { .. }
                | Error::Unauthenticated { .. }
                | Error::InvalidPath { .. }
                | Error::NotSupported { .. }
                | Error::NotImplemented { .. }
        )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Bucket;

    #[test]
    fn first_attempt_that_outlasts_the_total_timeout_is_repeated_once() {
        let policy = RetryPolicy {
            total_timeout: Duration::from_millis(1),
            ..RetryPolicy::default()
        };
        let mut attempt_count = 0;
        let operation = policy.retry_operation("object", |_| {
            attempt_count += 1;
            async {
                tokio::time::sleep(2 * policy.total_timeout).await;
                Err::<(), _>(AttemptError::TimedOut)
            }
        });
        let bucket = Bucket::create_in_memory().unwrap();
        assert!(bucket.runtime.block_on(operation).is_err());
        assert_eq!(attempt_count, 2);
    }
}
