//! Checks that the object store is usable, with messages that name the cause if it is not.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, GetOptions, PutMode, UpdateVersion};

use crate::retry::{Attempt, AttemptError};
use crate::{Bucket, BucketError};

/// Its content never changes, so any number of nodes can run the check at once.
pub const PROBE_OBJECT_NAME: &str = "probe";
const PROBE_CONTENT: Bytes =
    Bytes::from_static(b"Lakeshared tests conditional PUT on this object.\n");
const WRONG_ETAG: &str = "\"00000000000000000000000000000000\"";
/// A gateway can send any error once, so a cause counts only after this many failed checks in a row.
const CONFIRMATION_COUNT: usize = 3;

/// Returns the `Code` element of the S3 error response that `message` quotes.
fn find_error_code(message: &str) -> Option<&str> {
    Some(message.split_once("<Code>")?.1.split_once("</Code>")?.0)
}

/// Returns the cause if `error` shows that the configuration is wrong or the store is unsuitable.
fn explain_error(error: &Error) -> Option<String> {
    let message = error.to_string();
    let code = find_error_code(&message);
    let cause = match (error, code) {
        (_, Some("NoSuchBucket")) => "the bucket does not exist; check object_store.bucket",
        (_, Some("AuthorizationHeaderMalformed" | "PermanentRedirect")) => {
            "the bucket is in another region; check object_store.region and object_store.endpoint"
        }
        (_, Some("RequestTimeTooSkewed")) => "this machine's clock differs from the store's",
        (_, Some("NotImplemented")) => "it does not support conditional PUT",
        (Error::PermissionDenied { .. } | Error::Unauthenticated { .. }, _) => {
            "it denies access; check the credentials in object_store and their permissions"
        }
        _ => return None,
    };
    Some(code.map_or(cause.to_owned(), |code| format!("{cause} ({code})")))
}

impl Bucket {
    /// Fails with [`BucketError::Unusable`] if the bucket is missing or denies reads.
    pub fn check_access(&self) -> Result<(), BucketError> {
        self.run_check(|attempt| async move {
            let download = self.download_once(PROBE_OBJECT_NAME, GetOptions::default(), attempt);
            match download.await {
                Err(AttemptError::Store(Error::NotFound { .. })) => Ok(None),
                result => result.map(|_| None),
            }
        })
    }

    /// Fails with [`BucketError::Unusable`] unless the store enforces both conditions of PUT.
    /// Without them, two writers or two owners of a shard could overwrite each other.
    pub fn check_conditional_put(&self) -> Result<(), BucketError> {
        self.run_check(|attempt| async move {
            let describe = |header| Ok(Some(format!("its conditional PUT ignores {header}")));
            // The first request succeeds if the object is missing.
            if self.put_probe(PutMode::Create, attempt).await?
                && self.put_probe(PutMode::Create, attempt).await?
            {
                return describe("If-None-Match");
            }
            let wrong_version = PutMode::Update(UpdateVersion {
                e_tag: Some(WRONG_ETAG.to_owned()),
                version: None,
            });
            match self.put_probe(wrong_version, attempt).await? {
                true => describe("If-Match"),
                false => Ok(None),
            }
        })
    }

    /// Returns whether the store accepted the condition in `mode`.
    async fn put_probe(&self, mode: PutMode, attempt: Attempt) -> Result<bool, AttemptError> {
        let path = Path::from(PROBE_OBJECT_NAME);
        let store = self.select_store(PROBE_OBJECT_NAME, attempt).await?;
        let request = store.put_opts(&path, PROBE_CONTENT.into(), mode.into());
        match attempt.run_request(request).await {
            Err(AttemptError::Store(Error::Precondition { .. } | Error::AlreadyExists { .. })) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    /// Retries `check`, which returns the cause of a definite failure, after transient errors.
    fn run_check<F>(&self, check: impl Fn(Attempt) -> F) -> Result<(), BucketError>
    where
        F: Future<Output = Result<Option<String>, AttemptError>>,
    {
        let check_once = async |attempt| match check(attempt).await {
            Err(AttemptError::Store(error)) => {
                let cause = explain_error(&error).ok_or(AttemptError::Store(error));
                cause.map(Some)
            }
            result => result,
        };
        let mut cause = String::new();
        for _ in 0..CONFIRMATION_COUNT {
            let operation = (self.retry_policy).retry_operation(PROBE_OBJECT_NAME, &check_once);
            match self.runtime.block_on(operation)? {
                Some(last_cause) => cause = last_cause,
                None => return Ok(()),
            }
        }
        Err(BucketError::Unusable(cause))
    }
}
