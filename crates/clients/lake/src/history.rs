//! The image and the later events of a stripe of a user table.

use std::collections::HashMap;
use std::sync::Arc;

use lakeshared_pgformat::{BlockChange, RowChange};
use lakeshared_types::{Lsn, StripeId, Xid};

use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{
    FileCache, ImageEntry, ImageKind, LakeError, LogFile, Manifest, Outcome, StoredChange,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StripeEvent {
    /// A change with row changes. `BlockChange::decode` parses its payload.
    Change(StoredChange),
    /// The fork shrinks to `block_count` blocks.
    Truncation { block_count: u32 },
    /// The end of a transaction that is pending in the image or wrote one of the changes.
    Outcome(Outcome),
}

#[derive(Debug)]
pub struct StripeHistory {
    /// A Parquet image, to be read with [`FileCache::read_file`]. `None` means an empty stripe.
    pub image: Option<ImageEntry>,
    /// The LSN of the image, or else of the table's creation.
    pub start_lsn: Lsn,
    /// What happened above `start_lsn`, up to the manifest's covered LSN, in LSN order.
    pub events: Vec<(Lsn, StripeEvent)>,
}

/// The log files of one manifest. Threads can read stripes concurrently.
pub struct ShardReader {
    manifest: Arc<Manifest>,
    log_files: Vec<LogFile>,
}

impl ShardReader {
    /// Downloads the log files that are not cached, concurrently.
    pub fn open(cache: &FileCache, manifest: Arc<Manifest>) -> Result<ShardReader, LakeError> {
        let log_files = map_concurrently(&manifest.log_files, READ_THREAD_COUNT, |entry| {
            LogFile::open(cache, entry)
        })?;
        Ok(ShardReader {
            manifest,
            log_files,
        })
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// Returns the history of a table's `stripe` from its newest image at or below `oldest_lsn`,
    /// the lowest LSN that the caller will read at. `Lsn::MAX` selects the newest image.
    ///
    /// If that image precedes a change that log files cannot express as rows, the history starts
    /// at the first image after the change, so `start_lsn` can exceed `oldest_lsn`. Until such an
    /// image exists, this fails with [`LakeError::AwaitingImage`].
    pub fn read_stripe(
        &self,
        stripe: StripeId,
        oldest_lsn: Lsn,
    ) -> Result<StripeHistory, LakeError> {
        let manifest = &self.manifest;
        let relation = stripe.fork.relation;
        let table = manifest.tables.get(&relation);
        let table = table.ok_or(LakeError::UnknownTable(relation))?;
        if oldest_lsn < manifest.gc.history_floor {
            return Err(LakeError::OutsideRetention {
                shard: manifest.shard,
                lsn: oldest_lsn,
                oldest_lsn: manifest.gc.history_floor,
            });
        }
        let required_lsn = table.required_image_lsns.get(&stripe.index).copied();
        let first_image = manifest.find_image(stripe, table.creation_lsn, oldest_lsn);
        let first_lsn = first_image.map_or(table.creation_lsn, |image| image.lsn);
        let images = manifest.images.get(&stripe).into_iter().flatten();
        let later_images = images.filter(|image| image.lsn > first_lsn).map(Some);
        for image in std::iter::once(first_image).chain(later_images) {
            let pending_xids = match image.map(|image| &image.kind) {
                Some(ImageKind::Parquet { pending_xids }) => pending_xids.as_slice(),
                Some(ImageKind::Pages { .. }) => continue,
                None => &[],
            };
            if image.map(|image| image.lsn) < required_lsn {
                continue;
            }
            let start_lsn = image.map_or(table.creation_lsn, |image| image.lsn);
            if let Some(events) = self.read_events(stripe, start_lsn, pending_xids)? {
                let image = image.cloned();
                return Ok(StripeHistory {
                    image,
                    start_lsn,
                    events,
                });
            }
        }
        Err(LakeError::AwaitingImage(stripe))
    }

    /// Returns `None` if a change replaces a whole page.
    fn read_events(
        &self,
        stripe: StripeId,
        start_lsn: Lsn,
        pending_xids: &[Xid],
    ) -> Result<Option<Vec<(Lsn, StripeEvent)>>, LakeError> {
        let covered_lsn = self.manifest.covered_lsn;
        let mut events = Vec::new();
        let mut open_xids: OpenXids = pending_xids.iter().map(|&xid| (xid, start_lsn)).collect();
        for file in &self.log_files {
            let first_event_index = events.len();
            for change in file.iterate_stripe_changes(stripe, start_lsn, covered_lsn) {
                let change = change?;
                let page = stripe.fork.with_block(change.block);
                let row_changes = BlockChange::decode(page, change.lsn, &change.payload)
                    .and_then(|change| change.list_row_changes())
                    .map_err(|error| file.report_corruption(error))?;
                let has_row_changes = !row_changes.is_empty();
                for row_change in row_changes {
                    match row_change {
                        RowChange::Insert { xid, .. } | RowChange::Delete { xid, .. } => {
                            let last_lsn = open_xids.entry(xid).or_default();
                            *last_lsn = change.lsn.max(*last_lsn);
                        }
                        RowChange::PageReplaced => return Ok(None),
                    }
                }
                if has_row_changes {
                    events.push((change.lsn, StripeEvent::Change(change)));
                }
            }
            let summary = file.get_stripe_summary(stripe);
            for truncation in summary.iter().flat_map(|summary| &summary.truncations) {
                if start_lsn < truncation.lsn && truncation.lsn <= covered_lsn {
                    let block_count = truncation.block_count;
                    events.push((truncation.lsn, StripeEvent::Truncation { block_count }));
                }
            }
            if !open_xids.is_empty() {
                for outcome in file.iterate_outcomes(start_lsn, covered_lsn) {
                    let (lsn, outcome) = outcome?;
                    if apply_outcome(&mut open_xids, lsn, &outcome) {
                        events.push((lsn, StripeEvent::Outcome(outcome)));
                    }
                }
            }
            events[first_event_index..].sort_by_key(|(lsn, _)| *lsn);
        }
        Ok(Some(events))
    }
}

/// The transactions whose outcome is still to come, with the LSN of their last change.
type OpenXids = HashMap<Xid, Lsn, foldhash::fast::RandomState>;

/// Returns whether `outcome` can end one of `open_xids`.
fn apply_outcome(open_xids: &mut OpenXids, lsn: Lsn, outcome: &Outcome) -> bool {
    let (Outcome::Commit(xid) | Outcome::Abort(xid)) = outcome else {
        return true;
    };
    let Some(&last_change_lsn) = open_xids.get(xid) else {
        return false;
    };
    // After wraparound, a later transaction in the same file can have the same ID.
    if last_change_lsn <= lsn {
        open_xids.remove(xid);
    }
    true
}
