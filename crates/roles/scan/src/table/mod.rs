//! The row versions of one table in one shard, as encoded columns.
//!
//! Each stripe's rows are divided at an LSN of its own. Those inserted earlier are its *base*, which
//! files can rebuild, so it is opened only for a scan. Later records are its *tail*, which needs no
//! base: an insert appends a row to a segment that all stripes share, and a delete is logged by tuple
//! address. Both stay pending until their transaction commits, which flips visibility bits, so a
//! scan sees only columns and a bitmap. `journal/stripes.md` has the alternatives.

mod address_index;
mod address_map;
mod changes;
mod compaction;
mod files;
mod memory;
mod opening;
mod outcomes;
mod projection;
mod rebase;
mod replay;
mod rewrite;
mod row_set;
mod segment;
mod snapshot;
mod stripe;
#[cfg(test)]
mod tests;
mod views;
mod visibility;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use lakeshared_lake::Truncation;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::{BlockChange, RowChange};
use lakeshared_types::{BlockNumber, Lsn, TableDescriptor, Xid};
use smallvec::SmallVec;

use self::address_index::AddressIndex;
pub use self::address_map::Address;
pub use self::changes::{MissingChanges, SegmentChanges};
use self::files::TableFiles;
pub use self::files::{FileError, StripeDirectory, get_pending_xids, has_row_changes};
pub use self::opening::StripeLoad;
use self::outcomes::CommitLsn;
pub use self::outcomes::{OutcomeBatch, OutcomeSweep, RecentOutcomes, TransactionOutcome};
pub use self::projection::SegmentSnapshot;
pub use self::rebase::Rebase;
pub use self::replay::{ImageRows, LoadedStripe, ReplayError, StripeLog, StripeReplay};
pub use self::rewrite::Rewrite;
use self::rewrite::RowMoves;
use self::row_set::{RowId, RowSet};
pub use self::segment::{HiddenColumn, Origin, SealedRows};
use self::segment::{OpenRows, Segment, SegmentId};
pub use self::snapshot::{ImageOpener, RowFilter, TableSnapshot};
use self::stripe::{Base, Deletion, Stripe};
use crate::store::ColumnStore;

/// The changes of a transaction or subtransaction that has not ended.
#[derive(Default)]
struct PendingChanges {
    inserts: RowSet,
    deletes: RowSet,
    /// The stripes that have logged its deletions, by index, each with the LSN of the first.
    first_deletions: SmallVec<[(u32, Lsn); 1]>,
}

pub struct Table {
    store: Arc<ColumnStore>,
    descriptor: Arc<TableDescriptor>,
    blocks_per_stripe: u32,
    /// The table has existed, under its present ID, at least since this LSN.
    known_lsn: Lsn,
    /// The table has no rows to read below this LSN, unless the manifest lists an earlier creation.
    start_lsn: Lsn,
    /// Only a manifest that covers this LSN tells which stripes await an image.
    min_covered_lsn: Lsn,
    /// By index. A stripe without an entry is closed, and log files have all of its records.
    stripes: BTreeMap<u32, Stripe>,
    base_segments: HashMap<SegmentId, Segment>,
    /// The truncations that log files can lack, or that lie above a stripe's `tail_start_lsn`.
    truncations: Vec<Truncation>,
    /// The tails of all stripes.
    segments: HashMap<SegmentId, Segment>,
    open_segment: Option<SegmentId>,
    /// Of the rows in `segments`.
    index: AddressIndex,
    /// The last rewrite, while `index` still refers to its sources.
    row_moves: Option<RowMoves>,
    pending: HashMap<Xid, PendingChanges>,
    /// The oldest LSN at which the table can be read.
    floor: Lsn,
    /// The files of a view whose LSN is below the history floor of the shard's manifest.
    archive: Option<Arc<StripeDirectory>>,
    /// When a scan last read the table.
    last_use: Option<Instant>,
}

impl Table {
    /// The caller applies every record above `start_lsn`. Files have the earlier ones, if any.
    pub fn new(
        store: Arc<ColumnStore>,
        descriptor: Arc<TableDescriptor>,
        blocks_per_stripe: u32,
        start_lsn: Lsn,
    ) -> Table {
        Table {
            store,
            descriptor,
            blocks_per_stripe,
            known_lsn: start_lsn,
            start_lsn,
            min_covered_lsn: Lsn::INVALID,
            stripes: BTreeMap::new(),
            base_segments: HashMap::default(),
            truncations: Vec::new(),
            segments: HashMap::default(),
            open_segment: None,
            index: AddressIndex::default(),
            row_moves: None,
            pending: HashMap::default(),
            floor: start_lsn,
            archive: None,
            last_use: None,
        }
    }

    /// Makes a table without rows readable from `creation_lsn` on.
    pub fn with_creation_lsn(self, creation_lsn: Lsn) -> Table {
        Table {
            start_lsn: creation_lsn,
            floor: creation_lsn,
            ..self
        }
    }

    pub fn get_floor(&self) -> Lsn {
        self.floor
    }

    pub fn get_last_use(&self) -> Option<Instant> {
        self.last_use
    }

    pub fn list_pending_xids(&self) -> impl Iterator<Item = Xid> {
        self.pending.keys().copied()
    }

    /// Returns a part of `sorted_xids` that includes all with pending changes, in the time of the shorter list.
    pub fn select_pending_xids(&self, sorted_xids: &[Xid]) -> SmallVec<[Xid; 4]> {
        let is_listed =
            |xid: &Xid| (sorted_xids.binary_search_by_key(&xid.0, |other| other.0)).is_ok();
        match self.pending.capacity() < sorted_xids.len() {
            true => self.list_pending_xids().filter(is_listed).collect(),
            false => SmallVec::from_slice(sorted_xids),
        }
    }

    pub fn is_awaiting_image(&self, directory: &StripeDirectory) -> bool {
        directory.manifest.covered_lsn < self.min_covered_lsn
            || (directory.has_required_images && self.get_files(directory).is_awaiting_image())
    }

    /// Returns the lowest floor at which the files of `directory` can open the stripes.
    pub fn find_min_floor(&self, directory: &StripeDirectory) -> Lsn {
        self.get_files(directory).find_min_floor(self.start_lsn)
    }

    /// Records that the table has rows from at or below `lsn` that only an image can provide.
    pub fn require_images(&mut self, lsn: Lsn) {
        self.min_covered_lsn = lsn;
    }

    pub fn set_descriptor(&mut self, descriptor: &TableDescriptor) {
        if self.descriptor.columns != descriptor.columns {
            self.seal_open_segment();
            self.descriptor = Arc::new(descriptor.clone());
        }
    }

    /// Applies the row changes in `change`, and returns the XID that they belong to.
    pub fn apply_change(&mut self, change: &BlockChange<'_>) -> Option<Xid> {
        let (page, lsn) = (change.page, change.lsn);
        let row_changes = change.list_row_changes().unwrap_or_else(|error| {
            tracing::error!(%error, %page, %lsn, "a heap record is invalid");
            [RowChange::PageReplaced].into_iter().collect()
        });
        let mut writer = None;
        for row_change in row_changes {
            writer = self.apply_row_change(page.block, lsn, row_change);
        }
        writer
    }

    fn apply_row_change(
        &mut self,
        block: BlockNumber,
        lsn: Lsn,
        change: RowChange<'_>,
    ) -> Option<Xid> {
        let stripe_index = block / self.blocks_per_stripe;
        self.get_or_create_stripe(stripe_index).last_record_lsn = lsn;
        match change {
            RowChange::Insert { offset, xid, tuple } => {
                let row_id = self.append_tuple(Address { block, offset }, lsn, &tuple);
                self.index.insert_rows(block, [(offset, row_id)]);
                self.pending.entry(xid).or_default().inserts.insert(row_id);
                Some(xid)
            }
            RowChange::Delete { offset, xid } => {
                self.delete_row(Address { block, offset }, lsn, xid);
                Some(xid)
            }
            RowChange::PageReplaced => {
                self.require_images(lsn);
                self.discard_base(stripe_index);
                self.get_or_create_stripe(stripe_index).last_replacement_lsn = lsn;
                None
            }
        }
    }

    fn delete_row(&mut self, address: Address, record_lsn: Lsn, xid: Xid) {
        let stripe_index = address.block / self.blocks_per_stripe;
        let deletion = Deletion {
            record_lsn,
            commit_lsn: CommitLsn::PENDING,
            xid,
            block_index: (address.block % self.blocks_per_stripe) as u16,
            offset: address.offset,
        };
        let stripe = self.get_or_create_stripe(stripe_index);
        stripe.deletions.push_back(deletion);
        let base_row = (stripe.get_indexed_base()).and_then(|base| base.find_row(address));
        // After a rebase, the tail keeps an invisible copy of the base's row until a rewrite.
        let rows = [base_row, self.find_tail_row(address)];
        let changes = self.pending.entry(xid).or_default();
        (rows.into_iter().flatten()).for_each(|row_id| changes.deletes.insert(row_id));
        let firsts = &mut changes.first_deletions;
        if let Err(position) = firsts.binary_search_by_key(&stripe_index, |(index, _)| *index) {
            firsts.insert(position, (stripe_index, record_lsn));
        }
    }

    /// Makes the changes of a transaction and its subtransactions visible from `lsn` on.
    pub fn commit(&mut self, xids: impl Iterator<Item = Xid>, lsn: Lsn) {
        let changes = self.end_transaction(xids, CommitLsn(lsn));
        // Inserts come first, because the transaction can delete rows that it inserted.
        let inserts = changes.iter().map(|changes| (&changes.inserts, true));
        let deletes = changes.iter().map(|changes| (&changes.deletes, false));
        for (row_set, is_visible) in inserts.chain(deletes) {
            for (segment_id, rows) in row_set.list_words() {
                if let Some(segment) = self.get_segment(segment_id) {
                    segment.visibility.set_rows(rows, is_visible, lsn);
                }
            }
        }
    }

    pub fn abort(&mut self, xids: impl Iterator<Item = Xid>) {
        self.end_transaction(xids, CommitLsn::ABORTED);
    }

    fn end_transaction(
        &mut self,
        xids: impl Iterator<Item = Xid>,
        commit_lsn: CommitLsn,
    ) -> SmallVec<[PendingChanges; 1]> {
        let take_changes = |xid: Xid| Some((xid.0, self.pending.remove(&xid)?));
        let (mut xids, changes): (SmallVec<[u32; 4]>, SmallVec<[PendingChanges; 1]>) =
            xids.filter_map(take_changes).unzip();
        xids.sort_unstable();
        let firsts = changes.iter().flat_map(|changes| &changes.first_deletions);
        let mut firsts: SmallVec<[(u32, Lsn); 4]> = firsts.copied().collect();
        firsts.sort_unstable();
        firsts.dedup_by_key(|(index, _)| *index);
        for (index, first_lsn) in firsts {
            if let Some(stripe) = self.stripes.get_mut(&index) {
                stripe.end_deletions(first_lsn, &xids, commit_lsn);
            }
        }
        changes
    }

    /// Ends the rows from block `block_count` on at `lsn`. Vacuum truncates only dead rows, but
    /// `TRUNCATE` of a relation that the same transaction created removes live ones without logging
    /// deletes.
    pub fn truncate(&mut self, block_count: BlockNumber, lsn: Lsn) {
        self.update_index(usize::MAX);
        self.truncations.push(Truncation { lsn, block_count });
        let mut rows = RowSet::default();
        let blocks = block_count..BlockNumber::MAX;
        (self.index).remove_blocks(&blocks, |row_id| rows.insert(row_id));
        self.end_rows(&rows, lsn);
        let stripes = self.stripes.range(block_count / self.blocks_per_stripe..);
        for index in Vec::from_iter(stripes.map(|(&index, _)| index)) {
            match self.stripes[&index].base {
                Base::Unindexed(_) => self.close_base(index),
                _ => self.truncate_base(index, Truncation { lsn, block_count }),
            }
        }
    }

    fn truncate_base(&mut self, index: u32, truncation: Truncation) {
        let (mut rows, base) = (RowSet::default(), self.stripes[&index].get_indexed_base());
        for segment in base.into_iter().flat_map(|base| base.list_segments()) {
            let row_count = self.base_segments[&segment.id].visibility.count_rows();
            let first_row = segment.addresses.find_first_row(truncation.block_count);
            (first_row.unwrap_or(row_count)..row_count)
                .for_each(|row| rows.insert(RowId::new(segment.id, row)));
        }
        self.end_rows(&rows, truncation.lsn);
    }

    /// Makes `rows` invisible from `lsn` on, even if their insertion commits later.
    fn end_rows(&mut self, rows: &RowSet, lsn: Lsn) {
        for (segment_id, rows) in rows.list_words() {
            if let Some(segment) = self.get_segment(segment_id) {
                segment.visibility.set_rows(rows, false, lsn);
            }
        }
        if rows.list_words().next().is_some() {
            for changes in self.pending.values_mut() {
                changes.inserts.remove_set(rows);
            }
        }
    }

    /// Gives up the ability to read below `floor`, so that a rewrite can drop older versions.
    pub fn raise_floor(&mut self, floor: Lsn) {
        if floor > self.floor {
            self.floor = floor;
            for segment in (self.segments.values_mut()).chain(self.base_segments.values_mut()) {
                segment.visibility.trim_history(floor);
            }
        }
    }

    pub fn seal_open_segment(&mut self) {
        let id = self.open_segment.take();
        if let Some(segment) = id.and_then(|id| self.segments.get_mut(&id)) {
            segment.seal(&self.store);
        }
    }

    fn get_files<'a>(&self, directory: &'a StripeDirectory) -> TableFiles<'a> {
        directory.get_table_files(self.descriptor.relation, self.known_lsn)
    }

    fn get_or_create_stripe(&mut self, index: u32) -> &mut Stripe {
        (self.stripes.entry(index)).or_insert_with(|| Stripe::new(self.floor))
    }

    fn get_segment(&mut self, id: SegmentId) -> Option<&mut Segment> {
        (self.segments.get_mut(&id)).or_else(|| self.base_segments.get_mut(&id))
    }

    /// Returns the truncations above `after_lsn` that remove blocks of the stripe at `index`.
    fn list_truncations(&self, index: u32, after_lsn: Lsn) -> impl Iterator<Item = Truncation> {
        (self.truncations.iter().copied()).filter(move |truncation| {
            truncation.lsn > after_lsn && truncation.block_count / self.blocks_per_stripe <= index
        })
    }

    fn find_tail_row(&self, Address { block, offset }: Address) -> Option<RowId> {
        let row_id = self.index.find_row(block, offset)?;
        (self.row_moves.as_ref()).map_or(Some(row_id), |moves| moves.map_row(row_id))
    }

    fn append_tuple(&mut self, address: Address, lsn: Lsn, tuple: &TupleBody<'_>) -> RowId {
        let id = *self.open_segment.get_or_insert_with(SegmentId::allocate);
        let segment = (self.segments.entry(id))
            .or_insert_with(|| Segment::from_open_rows(id, OpenRows::new(self.descriptor.clone())));
        let (row, is_full) = segment.append_tuple(address, lsn, tuple);
        if is_full {
            self.seal_open_segment();
        }
        RowId::new(id, row)
    }
}
