//! What one manifest stores for the stripes of user tables.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use lakeshared_lake::{
    ImageEntry, ImageKind, LogFileEntry, Manifest, RowActivity, TableEntry, WordBounds,
};
use lakeshared_types::{Fork, ForkId, Lsn, RelationId, StripeId, Xid};

/// Tells the images of one stripe apart. An image can replace another at the same LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImageId(Lsn, u32);

impl ImageId {
    pub fn new(image: &ImageEntry) -> ImageId {
        ImageId(image.lsn, image.file.checksum)
    }
}

/// Returns `None` for an image that is not a Parquet file.
pub fn get_pending_xids(image: &ImageEntry) -> Option<&[Xid]> {
    match &image.kind {
        ImageKind::Parquet { pending_xids, .. } => Some(pending_xids),
        ImageKind::Pages { .. } => None,
    }
}

/// Tells whether the file of `entry` can insert or remove a row of `stripe` above `after_lsn`.
pub fn has_row_changes(entry: &LogFileEntry, stripe: StripeId, after_lsn: Lsn) -> bool {
    entry.end_lsn > after_lsn
        && (entry.summary.find_activity(stripe))
            .is_some_and(|activity| activity.last_lsn > after_lsn)
        && entry.summary.find_row_activity(stripe) != Some(&RowActivity::Unchanged)
}

/// A stripe that has an image, or a change of a row in a log file.
pub struct StoredStripe {
    pub index: u32,
    /// No log file inserts or removes a row above this LSN.
    pub last_logged_lsn: Lsn,
    /// The argument and result of the first call of [`TableFiles::find_logged_bounds`].
    logged_bounds: OnceLock<(Lsn, Option<Arc<WordBounds>>)>,
}

pub struct StripeDirectory {
    pub manifest: Arc<Manifest>,
    /// Whether any table has had pages that only an image makes scannable.
    pub(super) has_required_images: bool,
    /// Sorted by index.
    stripes: HashMap<RelationId, Vec<StoredStripe>>,
}

impl StripeDirectory {
    pub fn new(manifest: Arc<Manifest>) -> StripeDirectory {
        let logged_stripes = manifest.log_files.iter().flat_map(|entry| {
            (entry.summary.list_activities())
                .filter(|(stripe, _)| {
                    entry.summary.find_row_activity(*stripe) != Some(&RowActivity::Unchanged)
                })
                .map(|(stripe, activity)| (stripe, activity.last_lsn))
        });
        let mut last_lsns = BTreeMap::<StripeId, Lsn>::new();
        let imaged_stripes = (manifest.images.keys()).map(|&stripe| (stripe, Lsn::INVALID));
        for (stripe, lsn) in imaged_stripes.chain(logged_stripes) {
            if stripe.fork.fork == Fork::Main && manifest.tables.contains_key(&stripe.fork.relation)
            {
                let last_lsn = last_lsns.entry(stripe).or_default();
                *last_lsn = lsn.max(*last_lsn);
            }
        }
        let mut stripes = HashMap::<_, Vec<_>>::default();
        for (StripeId { fork, index }, last_logged_lsn) in last_lsns {
            stripes
                .entry(fork.relation)
                .or_default()
                .push(StoredStripe {
                    index,
                    last_logged_lsn,
                    logged_bounds: OnceLock::new(),
                });
        }
        StripeDirectory {
            has_required_images: (manifest.tables.values())
                .any(|table| !table.required_image_lsns.is_empty()),
            manifest,
            stripes,
        }
    }

    /// The table must exist from `known_lsn` through the manifest's covered LSN. An older manifest
    /// can list only a dropped table with the same ID.
    pub fn get_table_files(&self, relation: RelationId, known_lsn: Lsn) -> TableFiles<'_> {
        let manifest = &*self.manifest;
        let entry = (manifest.tables.get(&relation)).filter(|_| known_lsn <= manifest.covered_lsn);
        TableFiles {
            manifest,
            fork: relation.with_fork(Fork::Main),
            entry,
            known_lsn,
            stripes: (entry.and(self.stripes.get(&relation))).map_or(&[], Vec::as_slice),
        }
    }
}

/// Why the files cannot give the rows of a stripe at an LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileError {
    /// They can at a later LSN, to which the stripe must be rebased.
    Outdated,
    /// Heap pages were logged whole, and storage has not yet written them as Parquet.
    AwaitingImage,
}

#[derive(Clone, Copy)]
pub struct TableFiles<'a> {
    pub manifest: &'a Manifest,
    pub fork: ForkId,
    entry: Option<&'a TableEntry>,
    known_lsn: Lsn,
    pub stripes: &'a [StoredStripe],
}

impl<'a> TableFiles<'a> {
    pub fn find_image(self, index: u32, lsn: Lsn) -> Option<&'a ImageEntry> {
        (self.manifest).find_image(self.get_stripe_id(index), self.entry?.creation_lsn, lsn)
    }

    /// Like `find_image`, but fails unless log files can bring the image's rows up to `lsn`.
    pub fn find_base_image(
        self,
        index: u32,
        lsn: Lsn,
    ) -> Result<Option<&'a ImageEntry>, FileError> {
        match self.find_min_base_lsn(index) {
            Some(min_lsn) if min_lsn <= lsn => Ok(self.find_image(index, lsn)),
            Some(_) => Err(FileError::Outdated),
            None => Err(FileError::AwaitingImage),
        }
    }

    /// Returns the LSN above which log files have the changes that `image` lacks.
    pub fn get_log_start_lsn(self, image: Option<&ImageEntry>) -> Lsn {
        let creation_lsn = (self.entry).map_or(self.known_lsn, |entry| entry.creation_lsn);
        image.map_or(creation_lsn, |image| image.lsn)
    }

    pub fn get_last_logged_lsn(self, index: u32) -> Lsn {
        (self.find_stripe(index)).map_or(Lsn::INVALID, |stripe| stripe.last_logged_lsn)
    }

    /// Returns bounds of the rows that log files insert above `after_lsn`, or `None` if there is none.
    pub fn find_logged_bounds(self, index: u32, after_lsn: Lsn) -> Option<Arc<WordBounds>> {
        let stored =
            (self.find_stripe(index)).filter(|stripe| stripe.last_logged_lsn > after_lsn)?;
        let stripe = self.get_stripe_id(index);
        let merge_bounds = || {
            let activities = (self.manifest.log_files.iter())
                .filter(|entry| has_row_changes(entry, stripe, after_lsn))
                .map(|entry| entry.summary.find_row_activity(stripe));
            RowActivity::merge_activities(activities)
                .decode_bounds()
                .map(Arc::new)
        };
        match stored
            .logged_bounds
            .get_or_init(|| (after_lsn, merge_bounds()))
        {
            (lsn, bounds) if *lsn == after_lsn => bounds.clone(),
            _ => merge_bounds(),
        }
    }

    fn find_stripe(self, index: u32) -> Option<&'a StoredStripe> {
        let position = (self.stripes).binary_search_by_key(&index, |stripe| stripe.index);
        Some(&self.stripes[position.ok()?])
    }

    /// Returns the lowest LSN at which every stripe that awaits no image can be read. `start_lsn`
    /// stands for the creation of a table that the manifest does not list yet.
    pub fn find_min_floor(self, start_lsn: Lsn) -> Lsn {
        let creation_lsn = self.entry.map_or(start_lsn, |entry| entry.creation_lsn);
        let lsns = (self.stripes.iter()).filter_map(|stripe| self.find_min_base_lsn(stripe.index));
        lsns.fold(self.manifest.gc.history_floor.max(creation_lsn), Lsn::max)
    }

    pub fn is_awaiting_image(self) -> bool {
        let mut indexes = (self.entry.iter()).flat_map(|entry| entry.required_image_lsns.keys());
        indexes.any(|&index| self.find_min_base_lsn(index).is_none())
    }

    pub fn get_stripe_id(self, index: u32) -> StripeId {
        let fork = self.fork;
        StripeId { fork, index }
    }

    /// Returns the LSN of the oldest image from which the stripe's rows can be rebuilt,
    /// `Lsn::INVALID` if they need no image, or `None` if storage has yet to write that image.
    fn find_min_base_lsn(self, index: u32) -> Option<Lsn> {
        let Some(entry) = self.entry else {
            return Some(Lsn::INVALID);
        };
        let images = self.manifest.images.get(&self.get_stripe_id(index));
        let mut required_lsn = entry.required_image_lsns.get(&index).copied();
        let mut min_lsn = Lsn::INVALID;
        for image in (images.into_iter().flatten()).filter(|image| image.lsn >= entry.creation_lsn)
        {
            if get_pending_xids(image).is_none() {
                required_lsn = required_lsn.max(Some(image.lsn));
            } else if required_lsn.take_if(|lsn| *lsn <= image.lsn).is_some()
                || image.lsn <= self.manifest.gc.history_floor
            {
                min_lsn = image.lsn;
            }
        }
        required_lsn.is_none().then_some(min_lsn)
    }
}
