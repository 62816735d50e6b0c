//! Builds a stripe's base from the rows of its image and the later records. Nothing here does I/O.
//!
//! Only the last insert at each tuple address matters, because PostgreSQL reuses only the address
//! of a dead row. So the replay goes by address, and encodes no version that is dead at its end.

use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::Bitmap;
use lakeshared_lake::StoredChange;
use lakeshared_parquet_image::RowVersion;
use lakeshared_pgformat::tuple::TupleBody;
use lakeshared_pgformat::{BlockChange, FormatError, RowChange};
use lakeshared_types::{Lsn, Xid};

use super::Truncation;
use super::address_map::{Address, AddressMap};
use super::files::get_pending_xids;
use super::opening::{OpenChange, StripeLoad};
use super::outcomes::CommitLsn;
use super::row_set::RowId;
use super::segment::{OpenRows, Origin, ScanPosition, SealedRows, Segment, SegmentId};
use super::stripe::{BaseSegment, IndexedBase, SegmentRun};
use super::visibility::Visibility;
use crate::store::ColumnStore;

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("heap pages were logged whole, and storage has not yet written them as Parquet")]
    PageReplaced,
    #[error(
        "the image has a row of transaction {0:?}, which the manifest does not list as pending"
    )]
    UnknownTransaction(Xid),
    #[error("invalid heap record: {0}")]
    InvalidRecord(#[from] FormatError),
}

/// The records of one stripe in the range of a [`StripeLoad`].
#[derive(Default)]
pub struct StripeLog {
    /// Those of each block are in LSN order.
    pub changes: Vec<StoredChange>,
    pub truncations: Vec<Truncation>,
}

/// One segment of an image.
pub struct ImageRows {
    rows: Arc<SealedRows>,
    segment: BaseSegment,
    /// Each row that has a pending inserter or deleter, with the first row of its run.
    pending_rows: Vec<(u16, RowVersion)>,
}

impl ImageRows {
    /// Each of `runs` is the first of some rows that differ only in their consecutive offsets, and
    /// their number. Together they are `rows`, of which there is at least one.
    pub fn new(rows: Arc<SealedRows>, runs: &[(RowVersion, u16)]) -> ImageRows {
        let (mut address_runs, mut pending_rows) = (Vec::with_capacity(runs.len()), Vec::new());
        let mut row_count = 0;
        for &(version @ RowVersion { block, offset, .. }, count) in runs {
            address_runs.push((Address { block, offset }, count));
            let run_rows = row_count..row_count + usize::from(count);
            row_count = run_rows.end;
            if version.pending_inserter != Xid::INVALID || version.pending_deleter != Xid::INVALID {
                pending_rows.extend(run_rows.map(|row| (row as u16, version)));
            }
        }
        assert_eq!(row_count, rows.row_count);
        ImageRows {
            rows,
            segment: create_base_segment(SegmentId::allocate(), &address_runs),
            pending_rows,
        }
    }
}

/// See [`AddressMap::new`].
fn create_base_segment(id: SegmentId, runs: &[(Address, u16)]) -> BaseSegment {
    let &(Address { block, offset }, count) = runs.last().expect("a segment has a row");
    BaseSegment {
        id,
        last_address: Address {
            block,
            offset: offset + (count - 1),
        },
        addresses: AddressMap::new(runs),
    }
}

/// A base at the end LSN of its load.
pub struct LoadedStripe {
    pub load: StripeLoad,
    pub(super) base: IndexedBase,
    pub(super) segments: Vec<(SegmentId, Segment)>,
    pub(super) open_changes: Vec<OpenChange>,
    /// `open_changes` reflects the outcomes through this LSN.
    pub(super) resolved_lsn: Lsn,
}

impl LoadedStripe {
    pub fn list_rows(&self) -> impl Iterator<Item = &Arc<SealedRows>> {
        (self.segments.iter()).filter_map(|(_, segment)| segment.get_sealed_rows())
    }

    fn add_segment(
        &mut self,
        origin: Origin,
        segment: BaseSegment,
        rows: Arc<SealedRows>,
        visible_rows: Bitmap,
    ) {
        let position = ScanPosition::in_base(origin, self.load.stripe.index, self.segments.len());
        let visibility = Visibility::new(visible_rows);
        let state = Segment::from_sealed_rows(rows, visibility, position, true);
        self.segments.push((segment.id, state));
        match origin {
            Origin::Image => self.base.image_rows.get_or_insert_default().0.push(segment),
            Origin::Tail => self.base.logged_rows.0.push(segment),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct RowEvent<'a> {
    pub address: Address,
    pub lsn: Lsn,
    pub xid: Xid,
    pub commit_lsn: CommitLsn,
    /// `None` for a delete.
    pub tuple: Option<TupleBody<'a>>,
}

impl RowEvent<'_> {
    fn to_change(self, row_id: RowId) -> OpenChange {
        OpenChange {
            row_id,
            commit_lsn: self.commit_lsn,
            xid: self.xid,
            is_insert: self.tuple.is_some(),
        }
    }
}

pub struct StripeReplay<'a> {
    load: &'a StripeLoad,
    /// By address and then by LSN. Only the first event of an address can be an insert.
    events: Vec<RowEvent<'a>>,
    /// Of the transactions that are pending in the image.
    image_outcomes: HashMap<Xid, CommitLsn>,
    truncations: Vec<Truncation>,
}

impl<'a> StripeReplay<'a> {
    pub fn decode_log(load: &'a StripeLoad, log: &'a StripeLog) -> Result<Self, ReplayError> {
        let mut events = Vec::with_capacity(2 * log.changes.len());
        for change in &log.changes {
            let (block, lsn) = (change.block, change.lsn);
            let page = load.stripe.fork.with_block(block);
            for row_change in BlockChange::decode(page, lsn, &change.payload)?.list_row_changes()? {
                let (offset, xid, tuple) = match row_change {
                    RowChange::Insert { offset, xid, tuple } => (offset, xid, Some(tuple)),
                    RowChange::Delete { offset, xid } => (offset, xid, None),
                    RowChange::PageReplaced => return Err(ReplayError::PageReplaced),
                };
                events.push(RowEvent {
                    address: Address { block, offset },
                    lsn,
                    xid,
                    commit_lsn: CommitLsn::PENDING,
                    tuple,
                });
            }
        }
        Ok(StripeReplay::new(load, events, &log.truncations))
    }

    /// The `events` of each address are in LSN order.
    pub(super) fn new(
        load: &'a StripeLoad,
        mut events: Vec<RowEvent<'a>>,
        truncations: &[Truncation],
    ) -> StripeReplay<'a> {
        events.sort_by_key(|event| event.address);
        events.reverse();
        events.dedup_by(|earlier, later| earlier.address == later.address && later.tuple.is_some());
        events.reverse();
        StripeReplay {
            load,
            events,
            image_outcomes: HashMap::default(),
            truncations: [truncations, &load.truncations].concat(),
        }
    }

    /// Returns each transaction whose outcome is needed, with an LSN at which it was in progress.
    pub fn list_writes(&self) -> impl Iterator<Item = (Lsn, Xid)> {
        let image_xids = self.load.get_included_image().and_then(get_pending_xids);
        let image_writes =
            (image_xids.into_iter().flatten()).map(|&xid| (self.load.start_lsn, xid));
        image_writes.chain(self.events.iter().map(|event| (event.lsn, event.xid)))
    }

    /// Takes one item of `commit_lsns` for each of `list_writes`.
    pub fn resolve_writes(&mut self, commit_lsns: &mut impl Iterator<Item = CommitLsn>) {
        let image_xids = self.load.get_included_image().and_then(get_pending_xids);
        self.image_outcomes = (image_xids
            .into_iter()
            .flatten()
            .copied()
            .zip(&mut *commit_lsns))
        .collect();
        for (event, commit_lsn) in self.events.iter_mut().zip(commit_lsns) {
            event.commit_lsn = commit_lsn;
        }
    }

    /// The writes must be resolved through `resolved_lsn`, which is at least the load's end LSN.
    /// `image` has the segments of the included image.
    pub fn build_base(
        &self,
        store: &Arc<ColumnStore>,
        image: Vec<ImageRows>,
        resolved_lsn: Lsn,
    ) -> Result<LoadedStripe, ReplayError> {
        let mut loaded = LoadedStripe {
            load: self.load.clone(),
            base: IndexedBase {
                image_rows: self.load.includes_image.then(SegmentRun::default),
                ..IndexedBase::default()
            },
            segments: Vec::new(),
            open_changes: Vec::new(),
            resolved_lsn,
        };
        let mut events = &self.events[..];
        for rows in image {
            let count = events.partition_point(|event| event.address <= rows.segment.last_address);
            self.add_image_rows(&mut loaded, rows, &events[..count])?;
            events = &events[count..];
        }
        self.add_logged_rows(&mut loaded, store);
        Ok(loaded)
    }

    fn add_image_rows(
        &self,
        loaded: &mut LoadedStripe,
        image: ImageRows,
        events: &[RowEvent<'_>],
    ) -> Result<(), ReplayError> {
        let (segment, row_count) = (image.segment, image.rows.row_count);
        // The rows that neither a truncation nor a later row at their address has removed.
        let mut kept_rows = Bitmap::new(row_count, true);
        let block_counts = (self.truncations.iter()).map(|truncation| truncation.block_count);
        let first_truncated_row =
            (block_counts.min()).and_then(|block| segment.addresses.find_first_row(block));
        (first_truncated_row.unwrap_or(row_count)..row_count)
            .for_each(|row| kept_rows.set(row, false));
        let mut changes = Vec::new();
        for (row, version) in image.pending_rows {
            for (xid, is_insert) in [
                (version.pending_inserter, true),
                (version.pending_deleter, false),
            ] {
                if xid != Xid::INVALID {
                    changes.push(OpenChange {
                        row_id: RowId::new(segment.id, row.into()),
                        commit_lsn: *(self.image_outcomes.get(&xid))
                            .ok_or(ReplayError::UnknownTransaction(xid))?,
                        xid,
                        is_insert,
                    });
                }
            }
        }
        for event in events {
            match segment.addresses.find_row(event.address) {
                Some(row) if event.tuple.is_some() => kept_rows.set(row, false),
                Some(row) => changes.push(event.to_change(RowId::new(segment.id, row))),
                None => {}
            }
        }
        changes.retain(|change| kept_rows.get(change.row_id.split().1));
        let mut visible_rows = kept_rows;
        for change in changes {
            let ((_, row), is_insert) = (change.row_id.split(), change.is_insert);
            let has_committed = change.commit_lsn.0 <= self.load.end_lsn;
            if is_insert || has_committed {
                visible_rows.set(row, is_insert && has_committed);
            }
            if !has_committed {
                loaded.open_changes.push(change);
            }
        }
        loaded.add_segment(Origin::Image, segment, image.rows, visible_rows);
        Ok(())
    }

    fn add_logged_rows(&self, loaded: &mut LoadedStripe, store: &Arc<ColumnStore>) {
        let has_committed = |change: &OpenChange| change.commit_lsn.0 <= self.load.end_lsn;
        let mut histories = (self.events).chunk_by(|left, right| left.address == right.address);
        let mut changes = Vec::new();
        loop {
            let (id, mut rows) = (SegmentId::allocate(), None);
            let (mut addresses, mut visible_rows) = (Vec::new(), Bitmap::default());
            for events in histories.by_ref() {
                let (first, row_id) = (events[0], RowId::new(id, addresses.len()));
                let is_truncated = (self.truncations.iter()).any(|truncation| {
                    truncation.lsn > first.lsn && truncation.block_count <= first.address.block
                });
                let Some(tuple) = first.tuple.filter(|_| !is_truncated) else {
                    continue;
                };
                changes.clear();
                changes.extend(events.iter().map(|event| event.to_change(row_id)));
                if changes[0].commit_lsn == CommitLsn::ABORTED
                    || changes[1..].iter().any(has_committed)
                {
                    continue;
                }
                addresses.push((first.address, 1));
                visible_rows.push(has_committed(&changes[0]));
                (loaded.open_changes)
                    .extend(changes.iter().filter(|change| !has_committed(change)));
                let rows = rows.get_or_insert_with(|| OpenRows::new(self.load.descriptor.clone()));
                rows.append_tuple(first.address, self.load.end_lsn, &tuple);
                if rows.is_full() {
                    break;
                }
            }
            let Some(mut rows) = rows else {
                return;
            };
            let segment = create_base_segment(id, &addresses);
            loaded.add_segment(Origin::Tail, segment, rows.seal(store), visible_rows);
        }
    }
}
