//! The row versions of one table in one shard, as encoded columns.
//!
//! An insert appends a row to the open segment. A delete resolves its tuple address to a row
//! position. Both stay pending until their transaction commits, which flips visibility bits, so a
//! scan sees only columns and a bitmap.

mod address_index;
mod compaction;
mod image;
mod projection;
mod rewrite;
mod row_set;
mod segment;
#[cfg(test)]
mod tests;
mod visibility;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::{BlockChange, FormatError, RowChange};
use lakeshared_plan::ScanColumn;
use lakeshared_types::{BlockNumber, Lsn, TableDescriptor, Xid};
use smallvec::SmallVec;

use self::address_index::AddressIndex;
pub use self::projection::SegmentSnapshot;
pub use self::rewrite::Rewrite;
use self::rewrite::RowMoves;
use self::row_set::{RowId, RowSet, RowWord};
use self::segment::{OpenRows, Segment, SegmentId};
pub use self::segment::{Origin, SealedRows};
use crate::store::{ColumnGroup, ColumnStore};

/// Bounds rows times columns. A value takes up to 12 bytes until it is encoded, even if it is NULL.
const MAX_OPEN_VALUE_COUNT: usize = 1 << 22;

/// After either error, the table must be loaded again from a newer image.
#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    #[error("heap pages were logged whole, and storage has not yet written them as Parquet")]
    PageReplaced,
    #[error("WAL deletes tuple ({block},{offset}), which no image or record inserted")]
    UnknownRow { block: BlockNumber, offset: u16 },
    #[error("invalid heap record: {0}")]
    InvalidRecord(#[from] FormatError),
}

/// The changes of a transaction or subtransaction that has not ended.
#[derive(Default)]
struct PendingChanges {
    inserts: RowSet,
    deletes: RowSet,
}

#[derive(Default)]
pub struct TableSize {
    pub visible_image_row_count: usize,
    pub visible_tail_row_count: usize,
    pub stored_row_count: usize,
    /// The stored rows whose columns have no image to be read from.
    pub private_row_count: usize,
    pub column_bytes: usize,
    /// The memory that eviction cannot free.
    pub overhead_bytes: usize,
}

pub struct Table {
    store: Arc<ColumnStore>,
    descriptor: Arc<TableDescriptor>,
    segments: HashMap<SegmentId, Segment>,
    open_segment: Option<SegmentId>,
    index: AddressIndex,
    /// The last rewrite, while `index` still refers to its sources.
    row_moves: Option<RowMoves>,
    pending: HashMap<Xid, PendingChanges>,
    /// The oldest LSN at which the table can be read.
    floor: Lsn,
}

impl Table {
    pub fn new(store: Arc<ColumnStore>, descriptor: Arc<TableDescriptor>, floor: Lsn) -> Table {
        Table {
            store,
            descriptor,
            segments: HashMap::default(),
            open_segment: None,
            index: AddressIndex::default(),
            row_moves: None,
            pending: HashMap::default(),
            floor,
        }
    }

    pub fn get_floor(&self) -> Lsn {
        self.floor
    }

    pub fn list_pending_xids(&self) -> impl Iterator<Item = Xid> {
        self.pending.keys().copied()
    }

    pub fn list_column_groups(&self) -> Vec<Arc<ColumnGroup>> {
        let sealed_rows = self.segments.values().filter_map(Segment::get_sealed_rows);
        sealed_rows.map(|rows| rows.columns.clone()).collect()
    }

    pub fn measure_size(&self) -> TableSize {
        let mut size = TableSize::default();
        size.overhead_bytes += self.index.get_byte_size();
        for changes in self.pending.values() {
            size.overhead_bytes +=
                changes.inserts.get_byte_size() + changes.deletes.get_byte_size();
        }
        for segment in self.segments.values() {
            let row_count = segment.visibility.count_rows();
            let columns = segment.get_sealed_rows().map(|rows| &rows.columns);
            *match segment.position.origin {
                Origin::Image => &mut size.visible_image_row_count,
                Origin::Tail => &mut size.visible_tail_row_count,
            } += segment.visibility.count_visible_rows();
            size.stored_row_count += row_count;
            if !columns.is_some_and(|columns| columns.has_source()) {
                size.private_row_count += row_count;
            }
            size.column_bytes += columns.map_or(0, |columns| columns.get_resident_bytes());
            size.overhead_bytes += segment.get_overhead_bytes();
        }
        size
    }

    pub fn set_descriptor(&mut self, descriptor: &TableDescriptor) {
        if self.descriptor.columns != descriptor.columns {
            self.seal_open_segment();
            self.descriptor = Arc::new(descriptor.clone());
        }
    }

    /// Applies the row changes in `change`, and returns the XID that they belong to.
    pub fn apply_change(&mut self, change: &BlockChange<'_>) -> Result<Option<Xid>, IngestError> {
        let mut writer = None;
        for row_change in change.list_row_changes()? {
            writer = Some(self.apply_row_change(change.page.block, row_change)?);
        }
        Ok(writer)
    }

    fn apply_row_change(
        &mut self,
        block: BlockNumber,
        change: RowChange<'_>,
    ) -> Result<Xid, IngestError> {
        match change {
            RowChange::Insert { offset, xid, tuple } => {
                let row_id = self.append_tuple(ScanColumn::encode_address(block, offset), &tuple);
                self.index.insert_rows(block, [(offset, row_id)]);
                self.pending.entry(xid).or_default().inserts.insert(row_id);
                Ok(xid)
            }
            RowChange::Delete { offset, xid } => {
                let row_id = self.find_row(block, offset);
                let row_id = row_id.ok_or(IngestError::UnknownRow { block, offset })?;
                self.pending.entry(xid).or_default().deletes.insert(row_id);
                Ok(xid)
            }
            RowChange::PageReplaced => Err(IngestError::PageReplaced),
        }
    }

    /// Makes the changes of a transaction and its subtransactions visible from `lsn` on.
    pub fn commit(&mut self, xids: impl Iterator<Item = Xid>, lsn: Lsn) {
        let changes: SmallVec<[PendingChanges; 1]> =
            xids.filter_map(|xid| self.pending.remove(&xid)).collect();
        // Inserts come first, because the transaction can delete rows that it inserted.
        let inserts = changes.iter().map(|changes| (&changes.inserts, true));
        let deletes = changes.iter().map(|changes| (&changes.deletes, false));
        for (row_set, is_visible) in inserts.chain(deletes) {
            for (segment_id, rows) in row_set.list_words() {
                if let Some(segment) = self.segments.get_mut(&segment_id) {
                    segment.visibility.set_rows(rows, is_visible, lsn);
                }
            }
        }
    }

    pub fn abort(&mut self, xid: Xid) {
        self.pending.remove(&xid);
    }

    /// Ends the rows in `blocks` at `lsn`. Vacuum truncates only dead rows, but `TRUNCATE` of a
    /// relation that the same transaction created removes live ones without logging deletes.
    pub fn truncate(&mut self, blocks: Range<BlockNumber>, lsn: Lsn) {
        self.update_index(usize::MAX);
        self.index.remove_blocks(&blocks, |row_id| {
            let (segment_id, row) = row_id.split();
            if let Some(segment) = self.segments.get_mut(&segment_id) {
                (segment.visibility).set_rows(RowWord::from_row(row), false, lsn);
            }
            for changes in self.pending.values_mut() {
                changes.inserts.remove(row_id);
            }
        });
    }

    /// Moves in the rows of `other`, which holds different blocks at the same LSN and has had no
    /// rewrite.
    pub fn absorb(&mut self, mut other: Table) {
        other.seal_open_segment();
        self.segments.extend(other.segments);
        self.index.absorb(other.index);
        for (xid, changes) in other.pending {
            let combined = self.pending.entry(xid).or_default();
            combined.inserts.absorb(changes.inserts);
            combined.deletes.absorb(changes.deletes);
        }
        self.floor = self.floor.max(other.floor);
    }

    /// Gives up the ability to read below `floor`, so that a rewrite can drop older versions.
    pub fn raise_floor(&mut self, floor: Lsn) {
        if floor > self.floor {
            self.floor = floor;
            for segment in self.segments.values_mut() {
                segment.visibility.trim_history(floor);
            }
        }
    }

    /// Returns the rows that are visible at `lsn` in the segments that pass `is_needed`. The caller
    /// must have applied the log through `lsn`, which must not be below the floor.
    pub fn take_snapshot(
        &mut self,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
    ) -> Vec<SegmentSnapshot> {
        assert!(
            lsn >= self.floor,
            "snapshot at {lsn} is below the floor {}",
            self.floor
        );
        let open_segment = self.open_segment.map(|id| &self.segments[&id]);
        if open_segment.is_some_and(|segment| segment.visibility.get_visible_rows(lsn).1 > 0) {
            self.seal_open_segment();
        }
        let mut segments: Vec<_> = (self.segments.iter())
            .filter_map(|(id, segment)| {
                let rows = segment.get_sealed_rows().filter(|rows| is_needed(rows))?;
                Some(((segment.position, *id), rows, &segment.visibility))
            })
            .collect();
        segments.sort_unstable_by_key(|(key, ..)| *key);
        let snapshots = segments
            .into_iter()
            .filter_map(|((position, _), rows, visibility)| {
                let (visible_rows, visible_count) = visibility.get_visible_rows(lsn);
                (visible_count > 0).then(|| SegmentSnapshot {
                    origin: position.origin,
                    rows: rows.clone(),
                    visible_rows,
                    visible_count,
                })
            });
        snapshots.collect()
    }

    pub fn seal_open_segment(&mut self) {
        let id = self.open_segment.take();
        if let Some(segment) = id.and_then(|id| self.segments.get_mut(&id)) {
            segment.seal(&self.store);
        }
    }

    fn find_row(&self, block: BlockNumber, offset: u16) -> Option<RowId> {
        let row_id = self.index.find_row(block, offset)?;
        (self.row_moves.as_ref()).map_or(Some(row_id), |moves| moves.map_row(row_id))
    }

    fn append_tuple(&mut self, address: i64, tuple: &TupleBody<'_>) -> RowId {
        let id = *self.open_segment.get_or_insert_with(SegmentId::allocate);
        let segment = (self.segments.entry(id))
            .or_insert_with(|| Segment::from_open_rows(id, OpenRows::new(self.descriptor.clone())));
        let row = segment.append_tuple(address, tuple);
        let value_count = (row + 1) * self.descriptor.columns.len();
        if row + 1 == MAX_SEGMENT_ROW_COUNT || value_count >= MAX_OPEN_VALUE_COUNT {
            self.seal_open_segment();
        }
        RowId::new(id, row)
    }
}
