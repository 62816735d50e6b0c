//! The list of a shard's files.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use lakeshared_types::{Generation, Lsn, RelationId, ShardId, StripeId, TableDescriptor, Xid};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveIndex;
use crate::split::Split;
use crate::{Extent, FileRef, RowActivity};

/// The files suffice to rebuild the shard's pages at each LSN from `gc.history_floor` to
/// `covered_lsn`.
///
/// Images and changes below a relation's creation LSN belong to a dropped relation with the same
/// ID. Readers ignore them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub shard: ShardId,
    /// The owning node's name. It is empty after an import.
    pub owner: String,
    pub generation: Generation,
    pub covered_lsn: Lsn,
    /// The user tables that exist at `covered_lsn`.
    pub tables: BTreeMap<RelationId, TableEntry>,
    /// Each stripe's images in ascending LSN order. A stripe without one starts empty.
    pub images: BTreeMap<StripeId, Vec<ImageEntry>>,
    /// In ascending LSN order, without overlap. A gap holds nothing that is still needed.
    pub log_files: Vec<LogFileEntry>,
    /// The system state at `covered_lsn`, in chunks that storage nodes name and encode.
    pub state_chunks: BTreeMap<String, FileRef>,
    /// Other state of storage nodes. It must not name files.
    pub storage_state: Vec<u8>,
    pub gc: GcState,
    /// The start of the WAL that the replication slots at `covered_lsn` need.
    pub slot_lsn: Option<Lsn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableEntry {
    pub descriptor: TableDescriptor,
    pub creation_lsn: Lsn,
    pub block_count: u32,
    /// For each stripe index, the LSN of the last change that only a Parquet image makes
    /// scannable: a whole page, or a first descriptor for existing blocks. An entry has no effect
    /// on images at or above that LSN.
    pub required_image_lsns: BTreeMap<u32, Lsn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageEntry {
    pub lsn: Lsn,
    /// The number of pages, from the stripe's first block.
    pub block_count: u32,
    pub file: FileRef,
    pub kind: ImageKind,
    /// The part of `file` that locates single pages. Images of format version 1 have none.
    pub page_index: Option<Extent>,
    /// A Parquet image's statistics, as `parquet-image` encodes them. Formats 1 and 2 have none.
    pub summary: Bytes,
}

impl ImageEntry {
    /// Returns the part of `file` that the image takes.
    pub fn get_extent(&self) -> Extent {
        match self.kind {
            ImageKind::Parquet { .. } => self.file.get_whole_extent(),
            ImageKind::Pages { extent } => extent,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageKind {
    /// The whole file. Its rows await the outcomes of `pending_xids`.
    Parquet { pending_xids: Vec<Xid> },
    /// One part of a file of page images.
    Pages { extent: Extent },
}

/// A file with the shard's changes above `start_lsn`, up to and including `end_lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFileEntry {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub file: FileRef,
    pub index: Extent,
    pub summary: LogSummary,
    /// The end of a file that continues above `end_lsn`. A branch must not see that part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_end_lsn: Option<Lsn>,
}

/// What one log file holds for one stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// No change or truncation is above this LSN.
    pub last_lsn: Lsn,
    /// The uncompressed size of the changes.
    pub byte_count: u64,
}

/// The activity of each stripe in a log file, sorted by stripe. A large shard has tens of thousands
/// of entries in all, so copies share them, and they are stored in postcard encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct LogSummary {
    activities: Arc<[(StripeId, Activity)]>,
    /// Only for stripes of user tables.
    row_activities: Arc<[(StripeId, RowActivity)]>,
}

impl LogSummary {
    pub fn new(activities: BTreeMap<StripeId, Activity>) -> LogSummary {
        LogSummary {
            activities: activities.into_iter().collect(),
            row_activities: Arc::default(),
        }
    }

    /// `describe_rows` returns `None` for a stripe whose rows are unknown.
    pub fn with_row_activities(
        self,
        describe_rows: impl Fn(StripeId) -> Option<RowActivity>,
    ) -> LogSummary {
        let stripes = self.activities.iter().map(|(stripe, _)| *stripe);
        LogSummary {
            row_activities: stripes
                .filter_map(|stripe| Some((stripe, describe_rows(stripe)?)))
                .collect(),
            ..self
        }
    }

    pub(crate) fn filter_stripes(&self, is_kept: impl Fn(StripeId) -> bool) -> LogSummary {
        let row_activities = self.row_activities.iter().filter(|item| is_kept(item.0));
        LogSummary {
            activities: self
                .list_activities()
                .filter(|item| is_kept(item.0))
                .collect(),
            row_activities: row_activities.cloned().collect(),
        }
    }

    /// Returns `None` if the file can have any change of the stripe's rows.
    pub fn find_row_activity(&self, stripe: StripeId) -> Option<&RowActivity> {
        match (self.row_activities).binary_search_by_key(&stripe, |(stripe, _)| *stripe) {
            Ok(index) => Some(&self.row_activities[index].1),
            Err(_) => self
                .find_activity(stripe)
                .is_none()
                .then_some(&RowActivity::Unchanged),
        }
    }

    pub fn list_activities(&self) -> impl Iterator<Item = (StripeId, Activity)> {
        self.activities.iter().copied()
    }

    /// Returns the activities from `first_stripe` on.
    pub fn list_from(&self, first_stripe: StripeId) -> &[(StripeId, Activity)] {
        &self.activities[self
            .activities
            .partition_point(|(stripe, _)| *stripe < first_stripe)..]
    }

    pub fn find_activity(&self, stripe: StripeId) -> Option<Activity> {
        let &(first_stripe, activity) = self.list_from(stripe).first()?;
        (first_stripe == stripe).then_some(activity)
    }
}

impl From<LogSummary> for Bytes {
    fn from(summary: LogSummary) -> Bytes {
        let lists = (&*summary.activities, &*summary.row_activities);
        Bytes::from(postcard::to_stdvec(&lists).expect("a summary is serializable"))
    }
}

impl TryFrom<Bytes> for LogSummary {
    type Error = postcard::Error;

    fn try_from(encoding: Bytes) -> postcard::Result<LogSummary> {
        let (activities, rows): (_, BTreeMap<StripeId, RowActivity>) =
            postcard::from_bytes(&encoding)?;
        Ok(LogSummary::new(activities).with_row_activities(|stripe| rows.get(&stripe).cloned()))
    }
}

/// Only [`crate::ShardOwner`] changes this part of a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GcState {
    /// Reads below this LSN are outside retention. It is at most `horizon`.
    pub retention_horizon: Lsn,
    /// A new pin below this LSN protects only archived manifests.
    pub horizon: Lsn,
    /// No valid pin is below this LSN, so the owner may drop what only earlier LSNs need. It is at
    /// most `horizon`.
    pub history_floor: Lsn,
    #[serde(skip)]
    pub(crate) dropped_files: BTreeMap<String, DroppedFile>,
    /// When GC first saw each covered LSN above `horizon`, oldest first.
    pub(crate) lsn_samples: VecDeque<(SystemTime, Lsn)>,
    /// The files that store this manifest together with its root, oldest first.
    pub(crate) segments: Vec<FileRef>,
    pub(crate) archives: ArchiveIndex,
    /// No file of an earlier generation has a higher archive number in its name.
    pub(crate) takeover_archive_number: u64,
    /// No orphan has a lower archive number in its name.
    pub(crate) swept_archive_number: u64,
    /// In a shard that a split has created, that of its layout. Archives and snapshots from before the
    /// split have more stripes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) shard_count: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) split: Option<Split>,
}

impl GcState {
    /// Returns the state of a manifest whose history starts at `lsn`.
    pub fn new(lsn: Lsn) -> GcState {
        GcState {
            retention_horizon: lsn,
            horizon: lsn,
            history_floor: lsn,
            dropped_files: BTreeMap::new(),
            lsn_samples: VecDeque::new(),
            segments: Vec::new(),
            archives: ArchiveIndex::default(),
            takeover_archive_number: 0,
            swept_archive_number: 0,
            shard_count: None,
            split: None,
        }
    }

    pub fn list_segments(&self) -> &[FileRef] {
        &self.segments
    }

    pub fn get_archive_count(&self) -> u64 {
        (self.archives.next_number).saturating_sub(self.archives.first_number)
    }

    /// Returns the number of files that await deletion.
    pub fn get_dropped_file_count(&self) -> usize {
        self.dropped_files.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DroppedFile {
    /// The covered LSN of the last manifest that named the file.
    pub last_covered_lsn: Lsn,
    /// When GC first saw the file dropped in a published manifest.
    pub drop_time: Option<SystemTime>,
    /// The newest archive that can name the file.
    pub archive_number: Option<u64>,
}

impl Manifest {
    /// Returns a manifest of generation 0 without files, whose history starts at `covered_lsn`.
    pub fn new(shard: ShardId, covered_lsn: Lsn) -> Manifest {
        Manifest {
            shard,
            owner: String::new(),
            generation: Generation(0),
            covered_lsn,
            tables: BTreeMap::new(),
            images: BTreeMap::new(),
            log_files: Vec::new(),
            state_chunks: BTreeMap::new(),
            storage_state: Vec::new(),
            gc: GcState::new(covered_lsn),
            slot_lsn: None,
        }
    }

    /// Inserts `image` in LSN order. It replaces an image of `stripe` at the same LSN.
    pub fn add_image(&mut self, stripe: StripeId, image: ImageEntry) {
        let images = self.images.entry(stripe).or_default();
        match images.binary_search_by_key(&image.lsn, |other| other.lsn) {
            Ok(index) => images[index] = image,
            Err(index) => images.insert(index, image),
        }
    }

    /// Returns the newest image at or below `lsn` of a relation created at `creation_lsn`.
    pub fn find_image(&self, stripe: StripeId, creation_lsn: Lsn, lsn: Lsn) -> Option<&ImageEntry> {
        let mut images = self.images.get(&stripe)?.iter();
        images.rfind(|image| (creation_lsn..=lsn).contains(&image.lsn))
    }

    /// Removes each image that a newer one at or below `gc.history_floor` replaces.
    pub fn remove_superseded_images(&mut self) {
        for images in self.images.values_mut() {
            let old_count = images.partition_point(|image| image.lsn <= self.gc.history_floor);
            images.drain(..old_count.saturating_sub(1));
        }
    }

    pub fn list_files_mut(&mut self) -> impl Iterator<Item = &mut FileRef> {
        let images = self
            .images
            .values_mut()
            .flatten()
            .map(|image| &mut image.file);
        let log_files = self.log_files.iter_mut().map(|entry| &mut entry.file);
        images
            .chain(log_files)
            .chain(self.state_chunks.values_mut())
    }

    /// Returns the files in use. A file of page images appears once for each image.
    pub fn list_files(&self) -> impl Iterator<Item = &FileRef> {
        let images = self.images.values().flatten().map(|image| &image.file);
        let log_files = self.log_files.iter().map(|entry| &entry.file);
        images.chain(log_files).chain(self.state_chunks.values())
    }
}
