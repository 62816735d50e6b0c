//! The list of a shard's files.

use std::collections::{BTreeMap, VecDeque};
use std::time::SystemTime;

use lakeshared_bucket::Record;
use lakeshared_types::{Generation, Lsn, RelationId, ShardId, StripeId, TableDescriptor, Xid};
use serde::{Deserialize, Serialize};

use crate::{Extent, FileRef};

/// The files suffice to rebuild the shard's pages at each LSN from `gc.history_floor` to
/// `covered_lsn`.
///
/// Images and changes below a relation's creation LSN belong to a dropped relation with the same
/// ID. Readers ignore them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

impl Record for Manifest {
    /// Version 1 ends before `slot_lsn`, and postcard encodes `None` as 0.
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        match version {
            1 => lakeshared_bucket::decode_postcard(&[encoding, &[0]]),
            2 => lakeshared_bucket::decode_postcard(&[encoding]),
            _ => None,
        }
    }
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
#[serde(from = "StoredImage", into = "StoredImage")]
pub struct ImageEntry {
    pub lsn: Lsn,
    /// The number of pages, from the stripe's first block.
    pub block_count: u32,
    pub file: FileRef,
    pub kind: ImageKind,
    /// The part of `file` that locates single pages. Images of format version 1 have none.
    pub page_index: Option<Extent>,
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

#[derive(Serialize, Deserialize)]
struct StoredImage(Lsn, u32, FileRef, StoredKind);

/// The page index is in additional variants, so that the images of version 1 keep their encoding.
#[derive(Serialize, Deserialize)]
enum StoredKind {
    Parquet(Vec<Xid>),
    Pages(Extent),
    IndexedParquet(Vec<Xid>, Extent),
    IndexedPages(Extent, Extent),
}

impl From<StoredImage> for ImageEntry {
    fn from(StoredImage(lsn, block_count, file, kind): StoredImage) -> ImageEntry {
        use ImageKind::{Pages, Parquet};
        let (kind, page_index) = match kind {
            StoredKind::Parquet(pending_xids) => (Parquet { pending_xids }, None),
            StoredKind::Pages(extent) => (Pages { extent }, None),
            StoredKind::IndexedParquet(pending_xids, index) => {
                (Parquet { pending_xids }, Some(index))
            }
            StoredKind::IndexedPages(extent, index) => (Pages { extent }, Some(index)),
        };
        ImageEntry {
            lsn,
            block_count,
            file,
            kind,
            page_index,
        }
    }
}

impl From<ImageEntry> for StoredImage {
    fn from(image: ImageEntry) -> StoredImage {
        use ImageKind::{Pages, Parquet};
        let kind = match (image.kind, image.page_index) {
            (Parquet { pending_xids }, None) => StoredKind::Parquet(pending_xids),
            (Pages { extent }, None) => StoredKind::Pages(extent),
            (Parquet { pending_xids }, Some(index)) => {
                StoredKind::IndexedParquet(pending_xids, index)
            }
            (Pages { extent }, Some(index)) => StoredKind::IndexedPages(extent, index),
        };
        StoredImage(image.lsn, image.block_count, image.file, kind)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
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
}

/// Only [`crate::ShardOwner`] changes this part of a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GcState {
    /// New pins below this LSN are refused.
    pub horizon: Lsn,
    /// No valid pin is below this LSN, so the owner may drop what only earlier LSNs need. It is at
    /// most `horizon`.
    pub history_floor: Lsn,
    pub(crate) dropped_files: BTreeMap<String, DroppedFile>,
    /// When GC first saw each covered LSN above `horizon`, oldest first.
    pub(crate) lsn_samples: VecDeque<(SystemTime, Lsn)>,
}

impl GcState {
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
            gc: GcState {
                horizon: covered_lsn,
                history_floor: covered_lsn,
                dropped_files: BTreeMap::new(),
                lsn_samples: VecDeque::new(),
            },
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

    /// Returns the files in use. A file of page images appears once for each image.
    pub fn list_files(&self) -> impl Iterator<Item = &FileRef> {
        let images = self.images.values().flatten().map(|image| &image.file);
        let log_files = self.log_files.iter().map(|entry| &entry.file);
        images.chain(log_files).chain(self.state_chunks.values())
    }
}
