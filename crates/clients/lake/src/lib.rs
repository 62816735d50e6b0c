//! The objects that hold a shard's data, and the protocols that publish and delete them.
//!
//! A shard's owner uploads immutable files with a [`FileUploader`] and names them in the
//! [`Manifest`] with [`ShardOwner::publish`]. Readers follow it with a [`ManifestWatcher`], read
//! files through a [`FileCache`], and keep history from deletion with a [`PinHolder`].

mod archive;
mod backup;
mod cache;
mod coverage;
mod determinism;
mod error;
mod files;
mod gc;
mod history;
mod history_pin;
mod holds;
mod log_file;
mod manifest;
mod manifest_format;
mod owner;
mod page_image;
mod pins;
mod row_activity;
mod snapshots;
mod split;
mod threads;
mod watcher;

pub use archive::{Archive, ArchiveReader, IndexEntry};
pub use backup::{BackupReport, VerifiedFiles, copy_backup, delete_old_backups};
pub use cache::{CacheDirectory, CachePriority, FileCache, ReadMode};
pub use coverage::CoverageWatcher;
pub use determinism::{
    generate_unique_id, get_cache_age, get_creation_time, make_thread_deterministic,
};
pub use error::LakeError;
pub use files::{
    Extent, FileKind, FileRef, FileUploader, UploadBatch, get_manifest_name, get_shard_directory,
    get_write_probe_name, is_foreign_file, is_relation_image,
};
pub use gc::{Collection, Collector, Retention};
pub use history::{ShardReader, StripeEvent, StripeHistory};
pub use history_pin::HistoryPin;
pub use holds::{HoldCache, read_held_names, release_holds};
#[cfg(feature = "fuzzing")]
pub use log_file::fuzzing;
pub use log_file::{
    EncodedLogFile, LogChunk, LogFile, LogFileWriter, MergeFloors, Outcome, StoredChange,
    StripeSummary, Truncation, merge_log_files,
};
pub use manifest::{
    Activity, GcState, ImageEntry, ImageKind, LogFileEntry, LogSummary, Manifest, TableEntry,
};
pub use manifest_format::{LayoutLimits, ManifestRoot};
pub use owner::{ShardOwner, create_manifest};
pub use page_image::{
    PageImageWriter, decode_page_image, decompress_page_frames, locate_page_frames,
};
pub use pins::{
    PIN_LIFETIME, PinHolder, compute_renewal_interval, read_pinned_lsn, renew_pin_forever,
};
pub use row_activity::{RowActivity, WordBounds};
pub use snapshots::{
    Snapshot, SnapshotCatalog, find_snapshot_at, is_valid_snapshot_name, read_intact_snapshots,
    read_snapshots, seal_snapshots,
};
pub use split::{read_live_roots, read_shard_trees, retire_shards, sweep_retired_shards};
pub use threads::{join_thread, map_concurrently};
pub use watcher::{ManifestWatcher, read_manifest, read_manifests, read_roots};
