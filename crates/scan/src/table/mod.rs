//! The row versions of one table in one shard, as encoded columns.
//!
//! An insert appends a row to the open segment. A delete resolves its tuple address to a row
//! position. Both stay pending until their transaction commits, which flips visibility bits, so a
//! scan sees only columns and a bitmap.

mod projection;
mod rewrite;
mod segment;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::{BlockChange, FormatError, RowChange};
use lakeshared_types::{BlockNumber, Lsn, TableDescriptor, Xid};
use smallvec::SmallVec;

pub use self::projection::SegmentSnapshot;
use self::segment::{OpenRows, Segment, SegmentId};
pub use self::segment::{Origin, RowHeader, SealedRows};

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

/// A segment and a row in it. The default refers to no segment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct RowId(u64);

impl RowId {
    fn new(segment: SegmentId, row: usize) -> RowId {
        RowId(segment.0 * MAX_SEGMENT_ROW_COUNT as u64 + row as u64)
    }

    fn split(self) -> (SegmentId, usize) {
        let rows_per_segment = MAX_SEGMENT_ROW_COUNT as u64;
        (
            SegmentId(self.0 / rows_per_segment),
            (self.0 % rows_per_segment) as usize,
        )
    }
}

/// Consecutive rows of one segment.
#[derive(Clone)]
struct RowRun {
    segment: SegmentId,
    rows: Range<u32>,
}

#[derive(Default)]
struct RunList(SmallVec<[RowRun; 1]>);

impl RunList {
    fn push(&mut self, row_id: RowId) {
        let (segment, row) = row_id.split();
        let row = row as u32;
        match self.0.last_mut() {
            Some(run) if run.segment == segment && run.rows.end == row => run.rows.end += 1,
            _ => self.0.push(RowRun {
                segment,
                rows: row..row + 1,
            }),
        }
    }
}

/// The changes of a transaction or subtransaction that has not ended.
#[derive(Default)]
struct PendingChanges {
    inserts: RunList,
    deletes: RunList,
}

pub struct Table {
    descriptor: Arc<TableDescriptor>,
    segments: BTreeMap<SegmentId, Segment>,
    open_segment: Option<SegmentId>,
    /// The newest version at each tuple address, by block and then by offset. An entry whose
    /// segment no longer exists is a version that was dropped.
    row_index: HashMap<BlockNumber, Vec<RowId>>,
    pending: HashMap<Xid, PendingChanges>,
    /// The oldest LSN at which the table can be read.
    floor: Lsn,
}

impl Table {
    pub fn new(descriptor: Arc<TableDescriptor>, floor: Lsn) -> Table {
        Table {
            descriptor,
            segments: BTreeMap::new(),
            open_segment: None,
            row_index: HashMap::default(),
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

    pub fn get_byte_size(&self) -> usize {
        let get_size = |segment: &Segment| {
            segment.get_byte_size() + segment.get_headers().len() * size_of::<RowId>()
        };
        self.segments.values().map(get_size).sum()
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
                let row_id = self.append_tuple(block, offset, &tuple);
                self.pending.entry(xid).or_default().inserts.push(row_id);
                Ok(xid)
            }
            RowChange::Delete { offset, xid } => {
                let row_id = self
                    .row_index
                    .get(&block)
                    .and_then(|rows| rows.get(usize::from(offset)));
                let row_id = row_id.filter(|row_id| self.segments.contains_key(&row_id.split().0));
                let row_id = *row_id.ok_or(IngestError::UnknownRow { block, offset })?;
                self.pending.entry(xid).or_default().deletes.push(row_id);
                Ok(xid)
            }
            RowChange::PageReplaced => Err(IngestError::PageReplaced),
        }
    }

    /// Adds rows from an image. `get_pending_xids` returns a row's inserter and deleter, each
    /// `Xid::INVALID` unless it was in progress at the image's LSN.
    pub fn add_image_rows(
        &mut self,
        rows: SealedRows,
        get_pending_xids: impl Fn(usize) -> (Xid, Xid),
    ) {
        let segment_id = SegmentId::allocate();
        let mut is_visible = Vec::with_capacity(rows.headers.len());
        for (row, header) in rows.headers.iter().enumerate() {
            let row_id = RowId::new(segment_id, row);
            *self.get_index_entry(header.block, header.offset) = row_id;
            let (inserter, deleter) = get_pending_xids(row);
            is_visible.push(inserter == Xid::INVALID);
            if inserter != Xid::INVALID {
                self.pending
                    .entry(inserter)
                    .or_default()
                    .inserts
                    .push(row_id);
            }
            if deleter != Xid::INVALID {
                self.pending
                    .entry(deleter)
                    .or_default()
                    .deletes
                    .push(row_id);
            }
        }
        let visibility = visibility::Visibility::new(is_visible.into_iter().collect());
        self.segments
            .insert(segment_id, Segment::from_sealed_rows(rows, visibility));
    }

    /// Makes the changes of a transaction and its subtransactions visible from `lsn` on.
    pub fn commit(&mut self, xids: impl Iterator<Item = Xid>, lsn: Lsn) {
        let changes: SmallVec<[PendingChanges; 1]> =
            xids.filter_map(|xid| self.pending.remove(&xid)).collect();
        // Inserts come first, because the transaction can delete rows that it inserted.
        let inserts = changes
            .iter()
            .flat_map(|changes| &changes.inserts.0)
            .map(|run| (run, true));
        let deletes = changes
            .iter()
            .flat_map(|changes| &changes.deletes.0)
            .map(|run| (run, false));
        for (run, is_visible) in inserts.chain(deletes) {
            if let Some(segment) = self.segments.get_mut(&run.segment) {
                segment
                    .visibility
                    .set_rows(run.rows.clone(), is_visible, lsn);
            }
        }
    }

    pub fn abort(&mut self, xid: Xid) {
        self.pending.remove(&xid);
    }

    /// Ends the rows in `blocks` at `lsn`. Vacuum truncates only dead rows, but `TRUNCATE` of a
    /// relation that the same transaction created removes live ones without logging deletes.
    pub fn truncate(&mut self, blocks: Range<BlockNumber>, lsn: Lsn) {
        for (_, row_ids) in self.row_index.extract_if(|block, _| blocks.contains(block)) {
            for (segment_id, row) in row_ids.into_iter().map(RowId::split) {
                if let Some(segment) = self.segments.get_mut(&segment_id) {
                    segment
                        .visibility
                        .set_rows(row as u32..row as u32 + 1, false, lsn);
                }
            }
        }
        for changes in self.pending.values_mut() {
            for run in std::mem::take(&mut changes.inserts).0 {
                let headers = self.segments[&run.segment].get_headers();
                for row in run.rows.map(|row| row as usize) {
                    if !blocks.contains(&headers[row].block) {
                        changes.inserts.push(RowId::new(run.segment, row));
                    }
                }
            }
        }
    }

    /// Moves in the rows of `other`, which holds different blocks at the same LSN.
    pub fn absorb(&mut self, mut other: Table) {
        other.seal_open_segment();
        self.segments.extend(other.segments);
        self.row_index.extend(other.row_index);
        for (xid, changes) in other.pending {
            let combined = self.pending.entry(xid).or_default();
            combined.inserts.0.extend(changes.inserts.0);
            combined.deletes.0.extend(changes.deletes.0);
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

    /// Returns the rows that are visible at `lsn`. The caller must have applied the log through
    /// `lsn`, which must not be below the floor.
    pub fn take_snapshot(&mut self, lsn: Lsn) -> Vec<SegmentSnapshot> {
        assert!(
            lsn >= self.floor,
            "snapshot at {lsn} is below the floor {}",
            self.floor
        );
        let mut snapshots = Vec::with_capacity(self.segments.len());
        for (segment_id, segment) in &mut self.segments {
            let (visible_rows, visible_count) = segment.visibility.get_visible_rows(lsn);
            if visible_count > 0 {
                self.open_segment.take_if(|open_id| open_id == segment_id);
                snapshots.push(SegmentSnapshot {
                    rows: segment.seal(),
                    visible_rows,
                    visible_count,
                });
            }
        }
        snapshots
    }

    fn append_tuple(&mut self, block: BlockNumber, offset: u16, tuple: &TupleBody<'_>) -> RowId {
        let segment_id = *self.open_segment.get_or_insert_with(SegmentId::allocate);
        let segment = self
            .segments
            .entry(segment_id)
            .or_insert_with(|| Segment::from_open_rows(OpenRows::new(self.descriptor.clone())));
        let row = segment.append_tuple(block, offset, tuple);
        if row + 1 == MAX_SEGMENT_ROW_COUNT {
            self.seal_open_segment();
        }
        let row_id = RowId::new(segment_id, row);
        *self.get_index_entry(block, offset) = row_id;
        row_id
    }

    fn seal_open_segment(&mut self) {
        if let Some(segment) = self
            .open_segment
            .take()
            .and_then(|id| self.segments.get_mut(&id))
        {
            segment.seal();
        }
    }

    fn get_index_entry(&mut self, block: BlockNumber, offset: u16) -> &mut RowId {
        let row_ids = self.row_index.entry(block).or_default();
        let offset = usize::from(offset);
        if row_ids.len() <= offset {
            row_ids.resize(offset + 1, RowId::default());
        }
        &mut row_ids[offset]
    }
}
