//! Small mutable objects that change only by compare-and-swap.
//!
//! A conditional PUT that fails may still have landed, and its retry is then refused because of
//! its own success. Each write therefore has a random ID, and a record lists the IDs of its latest
//! writes. A writer repeats the identical PUT until it succeeds or the record has changed, and then
//! looks for its ID. The ID also keeps an ETag from ever recurring.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetOptions, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::client::check_relative_name;
use crate::record_encoding::{Record, decode_record, encode_record};
use crate::retry::{Attempt, AttemptError};
use crate::{Bucket, BucketError};

const WRITE_HISTORY_LENGTH: usize = 16;

/// The state of a record that a compare-and-swap expects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordVersion {
    etag: String,
    history: WriteHistory,
}

impl RecordVersion {
    /// Returns 1 for a new record, and one more after each write.
    pub fn get_sequence_number(&self) -> u64 {
        self.history.sequence_number
    }

    /// Returns whether this is `earlier`, or one of the next few versions of the same record. A record
    /// that was deleted and created again is another one.
    pub fn is_recent_successor(&self, earlier: &RecordVersion) -> bool {
        self.history.contains_write(&earlier.history) == Some(true)
    }
}

#[derive(Clone, Debug)]
pub struct Versioned<T> {
    pub value: T,
    pub version: RecordVersion,
}

#[derive(Debug)]
pub enum RecordUpdate<T> {
    Unchanged,
    Changed(Versioned<T>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteHistory {
    sequence_number: u64,
    /// Newest first.
    write_ids: Vec<[u8; 16]>,
}

impl WriteHistory {
    fn add_write(&self) -> WriteHistory {
        let earlier_ids = self.write_ids.iter().copied();
        let write_ids = std::iter::once(rand::random()).chain(earlier_ids);
        WriteHistory {
            sequence_number: self.sequence_number + 1,
            write_ids: write_ids.take(WRITE_HISTORY_LENGTH).collect(),
        }
    }

    /// Tells whether the newest write of `candidate` landed, if this history reaches back to it.
    fn contains_write(&self, candidate: &WriteHistory) -> Option<bool> {
        let Some(age) = self.sequence_number.checked_sub(candidate.sequence_number) else {
            return Some(false);
        };
        let write_id = self.write_ids.get(age as usize)?;
        Some(candidate.write_ids.first() == Some(write_id))
    }
}

fn decode_content<T: Record>(name: &str, content: &[u8]) -> Result<(WriteHistory, T), BucketError> {
    decode_record(content).map_err(|message| BucketError::Corrupt {
        name: name.into(),
        message,
    })
}

fn parse_download<T: Record>(
    name: &str,
    (content, etag): (Bytes, Option<String>),
) -> Result<Versioned<T>, BucketError> {
    let (history, value) = decode_content(name, &content)?;
    let version = build_version(name, etag, history)?;
    Ok(Versioned { value, version })
}

fn build_version(
    name: &str,
    etag: Option<String>,
    history: WriteHistory,
) -> Result<RecordVersion, BucketError> {
    let etag = etag.ok_or_else(|| BucketError::Unavailable {
        name: name.into(),
        message: "the response has no ETag".to_owned(),
    })?;
    Ok(RecordVersion { etag, history })
}

enum PutOutcome {
    Stored {
        etag: Option<String>,
    },
    /// The only attempt was refused, and the record is now this download, if it exists. A gateway
    /// that repeats the PUT can have stored it nevertheless.
    Refused(Option<(Bytes, Option<String>)>),
    /// The record has changed to this download, possibly by an earlier attempt.
    Superseded((Bytes, Option<String>)),
}

impl Bucket {
    /// Returns `None` if the record does not exist.
    pub fn read_record<T: Record>(&self, name: &str) -> Result<Option<Versioned<T>>, BucketError> {
        let download = self.download_if_exists(name)?;
        download
            .map(|download| parse_download(name, download))
            .transpose()
    }

    /// Returns the bytes of a record for a copy. Fails unless they decode.
    pub fn read_record_content<T: Record>(&self, name: &str) -> Result<Option<Bytes>, BucketError> {
        let download = self.download_if_exists(name)?;
        let check_content =
            |(content, _): (Bytes, _)| decode_content::<T>(name, &content).map(|_| content);
        download.map(check_content).transpose()
    }

    /// Sends one conditional GET, which transfers the record only if it is not at `known_version`.
    pub fn poll_record<T: Record>(
        &self,
        name: &str,
        known_version: &RecordVersion,
    ) -> Result<RecordUpdate<T>, BucketError> {
        let poll_once = |attempt| async move {
            let options = GetOptions::default().with_if_none_match(Some(&known_version.etag));
            match self.download_once(name, options, attempt).await {
                Err(AttemptError::Store(object_store::Error::NotModified { .. })) => Ok(None),
                result => result.map(Some),
            }
        };
        let poll = self.retry_policy.retry_operation(name, poll_once);
        match self.runtime.block_on(poll)? {
            Some(download) => parse_download(name, download).map(RecordUpdate::Changed),
            None => Ok(RecordUpdate::Unchanged),
        }
    }

    /// Writes the record if it does not exist. The errors are those of [`Bucket::swap_record`].
    pub fn create_record<T: Record>(
        &self,
        name: &str,
        value: &T,
    ) -> Result<RecordVersion, BucketError> {
        self.write_record(name, None, value)
    }

    /// Replaces the record if it is at `expected_version`.
    ///
    /// `Ok` means that this write landed exactly once; another write may have replaced it since.
    /// [`BucketError::Conflict`] means that it never lands. Other errors leave that unknown.
    pub fn swap_record<T: Record>(
        &self,
        name: &str,
        expected_version: &RecordVersion,
        value: &T,
    ) -> Result<RecordVersion, BucketError> {
        self.write_record(name, Some(expected_version), value)
    }

    /// Writes the record in place of any object `name`. It fails with [`BucketError::Conflict`] once
    /// `is_allowed` returns false.
    ///
    /// Each PUT is conditional on an ETag that was read before `is_allowed` returned true. So a
    /// delayed PUT cannot replace what was written after the permission ended.
    pub fn overwrite_record<T: Record>(
        &self,
        name: &str,
        value: &T,
        is_allowed: impl Fn() -> Result<bool, BucketError>,
    ) -> Result<(), BucketError> {
        let content = encode_record(&WriteHistory::default().add_write(), value);
        self.synchronize_object(name, || match is_allowed()? {
            true => Ok(Some(content.clone())),
            false => Err(BucketError::Conflict { name: name.into() }),
        })
    }

    /// Makes the plain object `name` hold the result of `read_content`, unless that is `None`.
    ///
    /// `read_content` must never return an earlier content again. Each PUT is conditional on an
    /// ETag that was read before its content, so a delayed PUT cannot replace newer content.
    pub fn synchronize_object(
        &self,
        name: &str,
        read_content: impl Fn() -> Result<Option<Bytes>, BucketError>,
    ) -> Result<(), BucketError> {
        check_relative_name(name)?;
        loop {
            let (old_content, etag) = self.download_if_exists(name)?.unzip();
            let content = read_content()?.filter(|content| Some(content) != old_content.as_ref());
            let (Some(content), etag) = (content, etag.flatten()) else {
                return Ok(());
            };
            let put = self.retry_policy.retry_operation(name, |attempt| {
                self.put_record_once(name, etag.as_ref(), content.clone(), attempt)
            });
            if let PutOutcome::Stored { .. } = self.runtime.block_on(put)? {
                return Ok(());
            }
        }
    }

    fn download_if_exists(
        &self,
        name: &str,
    ) -> Result<Option<(Bytes, Option<String>)>, BucketError> {
        let download = self.retry_policy.retry_operation(name, |attempt| {
            self.download_once(name, GetOptions::default(), attempt)
        });
        match self.runtime.block_on(download) {
            Err(BucketError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    fn write_record<T: Record>(
        &self,
        name: &str,
        expected_version: Option<&RecordVersion>,
        value: &T,
    ) -> Result<RecordVersion, BucketError> {
        check_relative_name(name)?;
        let history = match expected_version {
            Some(version) => version.history.add_write(),
            None => WriteHistory::default().add_write(),
        };
        let content = encode_record(&history, value);
        let expected_etag = expected_version.map(|version| &version.etag);
        let put = self.retry_policy.retry_operation(name, |attempt| {
            self.put_record_once(name, expected_etag, content.clone(), attempt)
        });
        let current = match self.runtime.block_on(put)? {
            PutOutcome::Stored { etag } => return build_version(name, etag, history),
            PutOutcome::Refused(download) => download
                .and_then(|download| Some(parse_download::<T>(name, download).ok()?.version))
                .filter(|current| current.history.contains_write(&history) == Some(true))
                .ok_or_else(|| BucketError::Conflict { name: name.into() })?,
            PutOutcome::Superseded(download) => parse_download::<T>(name, download)?.version,
        };
        match current.history.contains_write(&history) {
            Some(true) if current.history == history => Ok(current),
            // The ETag of this write is lost. Any that is not current makes the next swap conflict.
            Some(true) => build_version(name, Some("\"superseded\"".to_owned()), history),
            Some(false) => Err(BucketError::Conflict { name: name.into() }),
            None => Err(BucketError::Unavailable {
                name: name.into(),
                message: format!("more than {WRITE_HISTORY_LENGTH} writes followed a failed PUT"),
            }),
        }
    }

    async fn put_record_once(
        &self,
        name: &str,
        expected_etag: Option<&String>,
        content: Bytes,
        attempt: Attempt,
    ) -> Result<PutOutcome, AttemptError> {
        use object_store::Error;
        let mode = expected_etag.map_or(PutMode::Create, |etag| {
            PutMode::Update(UpdateVersion {
                e_tag: Some(etag.clone()),
                version: None,
            })
        });
        let (path, byte_count) = (Path::from(name), content.len() as u64);
        let store = self.select_store(name, attempt).await?;
        let request = store.put_opts(&path, content.into(), mode.into());
        let refusal = match self.uplink.run_upload(attempt, byte_count, request).await {
            Ok(result) => return Ok(PutOutcome::Stored { etag: result.e_tag }),
            Err(AttemptError::Store(
                error @ (Error::Precondition { .. } | Error::AlreadyExists { .. }),
            )) => AttemptError::Store(error),
            Err(error) => return Err(error),
        };
        let is_decided =
            attempt.is_first && matches!(refusal, AttemptError::Store(Error::Precondition { .. }));
        // A gateway can refuse a condition that holds, so the write is decided only if the record
        // has left the expected state.
        let download = self.download_once(name, GetOptions::default(), attempt);
        match download.await {
            Ok((_, etag)) if etag.as_ref() == expected_etag => Err(refusal),
            Ok(download) if attempt.is_first => Ok(PutOutcome::Refused(Some(download))),
            Ok(download) => Ok(PutOutcome::Superseded(download)),
            Err(AttemptError::Store(Error::NotFound { .. })) if is_decided => {
                Ok(PutOutcome::Refused(None))
            }
            Err(AttemptError::Store(Error::NotFound { .. })) if expected_etag.is_none() => {
                Err(refusal)
            }
            Err(error) => Err(error),
        }
    }
}
