//! Object names, references to immutable files, and uploads.

use std::ops::Range;

use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_types::{Generation, Lsn, RelationId, ShardId, StripeId};
use serde::{Deserialize, Serialize};

use crate::{EncodedLogFile, LakeError, LogFileEntry, LogSummary};

pub(crate) const SHARD_DIRECTORY: &str = "shards";

/// An immutable object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRef {
    /// A leading `/` marks a key outside the cluster's prefix, which belongs to a branch's ancestor.
    pub name: String,
    pub byte_count: u64,
    /// The CRC-32C of the whole content.
    pub checksum: u32,
}

impl FileRef {
    /// Makes a file of the cluster at `prefix` readable by another cluster in the same bucket.
    pub fn add_foreign_prefix(&mut self, prefix: &str) {
        if !is_foreign_file(&self.name) {
            let segments = [""].into_iter().chain(prefix.split_terminator('/'));
            self.name = Vec::from_iter(segments.chain([&*self.name])).join("/");
        }
    }

    /// Gives the file the name that it has in the cluster that uploaded it.
    pub(crate) fn remove_foreign_prefix(&mut self) {
        if let Some(index) = self.name.rfind(&format!("/{SHARD_DIRECTORY}/")) {
            self.name.drain(..=index);
        }
    }

    pub fn get_whole_extent(&self) -> Extent {
        Extent {
            offset: 0,
            byte_count: self.byte_count,
            checksum: self.checksum,
        }
    }

    /// Downloads and verifies the file without a cache.
    pub fn download_content(&self, bucket: &Bucket) -> Result<Bytes, LakeError> {
        // The second attempt covers corruption in transit.
        for _ in 0..2 {
            let content = bucket.get_object(&self.name)?;
            if self.get_whole_extent().matches_content(&content) {
                return Ok(content);
            }
        }
        let message = "its length or checksum differs from the manifest's";
        Err(LakeError::report_corruption(&self.name, message))
    }
}

/// A checksummed byte range of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub byte_count: u64,
    pub checksum: u32,
}

impl Extent {
    /// Appends `content` to `file` and returns where it is.
    pub fn append_content(file: &mut Vec<u8>, content: &[u8]) -> Extent {
        let offset = file.len() as u64;
        file.extend_from_slice(content);
        Extent {
            offset,
            byte_count: content.len() as u64,
            checksum: crc32c::crc32c(content),
        }
    }

    pub fn get_range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.byte_count)
    }

    pub fn matches_content(self, content: &[u8]) -> bool {
        content.len() as u64 == self.byte_count && crc_fast::crc32_iscsi(content) == self.checksum
    }
}

/// What a file holds. It determines the file's name.
#[derive(Clone, Copy, Debug)]
pub enum FileKind<'a> {
    Log { start_lsn: Lsn, end_lsn: Lsn },
    PageImages { lsn: Lsn },
    ParquetImage { stripe: StripeId, lsn: Lsn },
    StateChunk { name: &'a str },
    Metadata { name: &'static str },
}

/// Uploads files for one generation of a shard. Threads can use clones of it concurrently.
#[derive(Clone)]
pub struct FileUploader {
    bucket: Bucket,
    shard: ShardId,
    generation: Generation,
    /// No archive with a lower number can name the uploaded files.
    pub(crate) archive_number: u64,
}

impl FileUploader {
    /// An import passes generation 0. An owner calls [`crate::ShardOwner::create_uploader`].
    pub fn new(bucket: Bucket, shard: ShardId, generation: Generation) -> FileUploader {
        FileUploader {
            bucket,
            shard,
            generation,
            archive_number: 0,
        }
    }

    /// Stores `content` under a new name. Readers see it only once a manifest names it.
    pub fn upload_file(&self, kind: FileKind<'_>, content: Bytes) -> Result<FileRef, LakeError> {
        let mut batch = self.start_batch();
        let file = batch.add_file(kind, content);
        batch.upload_files(1).map(|()| file)
    }

    pub fn upload_log_file(&self, log_file: &EncodedLogFile) -> Result<LogFileEntry, LakeError> {
        let mut batch = self.start_batch();
        let entry = batch.add_log_file(log_file);
        batch.upload_files(1).map(|()| entry)
    }

    pub fn start_batch(&self) -> UploadBatch<'_> {
        UploadBatch {
            uploader: self,
            objects: Vec::new(),
        }
    }

    fn generate_name(&self, kind: FileKind<'_>) -> String {
        let (stem, extension) = match kind {
            FileKind::Log { start_lsn, end_lsn } => (
                format!("log/{:016X}-{:016X}", start_lsn.0, end_lsn.0),
                "log",
            ),
            FileKind::PageImages { lsn } => (format!("pages/{:016X}", lsn.0), "pages"),
            FileKind::ParquetImage { stripe, lsn } => {
                let (directory, index) =
                    (get_relation_directory(stripe.fork.relation), stripe.index);
                let stem = format!("{directory}{index:06}-{:016X}", lsn.0);
                (stem, "parquet")
            }
            FileKind::StateChunk { name } => {
                let name = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
                (format!("state/{name}"), "state")
            }
            FileKind::Metadata { name } => (format!("metadata/{name}"), "meta"),
        };
        let directory = get_shard_directory(self.shard);
        let (generation, unique_id) = (self.generation, crate::generate_unique_id());
        let number = match self.archive_number {
            0 => String::new(),
            number => format!("{number}_"),
        };
        format!("{directory}/{stem}-g{generation}-{number}{unique_id:016x}.{extension}")
    }
}

fn get_relation_directory(relation: RelationId) -> String {
    format!("tables/{relation}/")
}

/// Returns whether `file_name` names a Parquet image of `relation`.
pub fn is_relation_image(file_name: &str, relation: RelationId) -> bool {
    file_name.contains(&get_relation_directory(relation))
}

/// Files that have their names, and exist only once [`Self::upload_files`] has succeeded.
#[must_use]
pub struct UploadBatch<'a> {
    uploader: &'a FileUploader,
    objects: Vec<(String, Bytes)>,
}

impl UploadBatch<'_> {
    pub fn add_file(&mut self, kind: FileKind<'_>, content: Bytes) -> FileRef {
        let file = FileRef {
            name: self.uploader.generate_name(kind),
            byte_count: content.len() as u64,
            checksum: crc32c::crc32c(&content),
        };
        self.objects.push((file.name.clone(), content));
        file
    }

    pub fn add_log_file(&mut self, log_file: &EncodedLogFile) -> LogFileEntry {
        let (start_lsn, end_lsn) = (log_file.start_lsn, log_file.end_lsn);
        let kind = FileKind::Log { start_lsn, end_lsn };
        LogFileEntry {
            start_lsn,
            end_lsn,
            file: self.add_file(kind, log_file.content.clone()),
            index: log_file.index,
            summary: LogSummary::default(),
            file_end_lsn: None,
        }
    }

    pub fn upload_files(self, concurrency: usize) -> Result<(), LakeError> {
        Ok(self
            .uploader
            .bucket
            .put_objects(&self.objects, concurrency)?)
    }
}

pub fn get_shard_directory(shard: ShardId) -> String {
    format!("{SHARD_DIRECTORY}/{:04}", shard.0)
}

pub fn get_manifest_name(shard: ShardId) -> String {
    format!("{}/manifest", get_shard_directory(shard))
}

/// The name has generation 0, so the orphan sweep deletes an object that a probe leaves behind.
pub fn get_write_probe_name(shard: ShardId) -> String {
    format!("{}/probe-g0-0", get_shard_directory(shard))
}

/// Returns the generation that uploaded the file, or `None` for any other object.
pub(crate) fn parse_generation(name: &str) -> Option<Generation> {
    let generation = name.rsplit('-').nth(1)?.strip_prefix('g')?;
    generation.parse().ok().map(Generation)
}

/// Returns the number of the first archive that can name the file.
pub(crate) fn parse_archive_number(name: &str) -> u64 {
    let digits = name.rsplit('-').next().and_then(|id| id.split_once('_'));
    digits
        .and_then(|(digits, _)| digits.parse().ok())
        .unwrap_or(0)
}

/// Returns whether the file belongs to an ancestor of a branch.
pub fn is_foreign_file(name: &str) -> bool {
    name.starts_with('/')
}

/// Returns whether garbage collection of `shard` may delete the file.
pub(crate) fn is_owned_by(name: &str, shard: ShardId) -> bool {
    (name.strip_prefix(&get_shard_directory(shard))).is_some_and(|path| path.starts_with('/'))
}
