//! Gives the engine the rows of some shards at one LSN.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::identity;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_columnar::Column;
use lakeshared_engine::{CallError, Morsel, TableSource};
use lakeshared_plan::{Expression, ScanColumn, ScanError, ScanStatistics, TableScan, TierBytes};
use lakeshared_types::{Lsn, RelationId};
use rayon::prelude::*;

use super::indexed_rows::{Candidates, Equality, IndexedRows};
use super::lost_columns::{ColumnReads, ReadSegments};
use super::pruning::SegmentFilter;
use super::row_selection::RowSelection;
use super::stream::{ColumnStream, StreamSegment};
use crate::shard::{PendingSnapshot, Shard, SnapshotRequest, WaitLimit};
use crate::table::{Origin, SegmentSnapshot};

/// A hedge that lacks more than this fails. Decoding it at once would stall the node's other queries.
const MAX_SPECULATIVE_LOAD_BYTES: usize = 16 << 20;
/// Cache misses make listing a segment take about 3 µs, so threads share a large table.
const MIN_SEGMENTS_PER_THREAD: usize = 256;
const MIN_STRIPES_PER_THREAD: u64 = 48;

pub struct ShardSource<'a> {
    shards: Vec<Arc<Shard>>,
    lsn: Lsn,
    wait_limit: WaitLimit<'a>,
    freshness_wait: Duration,
    /// Image and tail rows by relation, because the engine can ask for a table's rows repeatedly.
    row_counts: RefCell<BTreeMap<RelationId, (u64, u64)>>,
    /// Scanned and pruned stripes by relation.
    stripe_counts: RefCell<BTreeMap<RelationId, (u64, u64)>>,
    /// Also keeps the columns that the morsels hold charged to the store, even after a rewrite.
    read_segments: RefCell<ReadSegments>,
    column_reads: &'a ColumnReads,
    node_error: RefCell<Option<ScanError>>,
    stream: Arc<ColumnStream>,
    resident_bytes: Cell<u64>,
    /// Whether a scan has had to load a stripe.
    has_missed: Cell<bool>,
    has_prefetched: Cell<bool>,
}

/// One segment's part of a scan.
struct SegmentInput {
    snapshot: SegmentSnapshot,
    /// `None` for a column that is not in memory.
    columns: Vec<Option<Arc<Column>>>,
    resident_bytes: usize,
    /// Set only if all `columns` were in memory, without TOAST pointers.
    candidates: Option<Candidates>,
}

impl SegmentInput {
    /// Does no I/O, and leaves out the columns that need `convert_columns`.
    fn new(snapshot: SegmentSnapshot, columns: &[ScanColumn], use_time: Instant) -> SegmentInput {
        let find_column = |column: &ScanColumn| {
            let group = (snapshot.rows.stores_column(column)).then_some(&snapshot.rows.columns)?;
            group.use_column(group.get_stored_index(column.attribute_index), use_time)
        };
        let columns = Vec::from_iter(columns.iter().map(find_column));
        SegmentInput {
            resident_bytes: columns
                .iter()
                .flatten()
                .map(|column| column.get_byte_size())
                .sum(),
            columns,
            snapshot,
            candidates: None,
        }
    }

    /// Returns whether a column needed it.
    fn convert_columns(&mut self, columns: &[ScanColumn]) -> Result<bool, ScanError> {
        let mut has_converted = false;
        for (slot, column) in self.columns.iter_mut().zip(columns) {
            if slot.is_none() && !self.snapshot.rows.stores_column(column) {
                *slot = Some(Arc::new(self.snapshot.convert_column(column)?));
                has_converted = true;
            }
        }
        Ok(has_converted)
    }

    fn find_candidates(&mut self, columns: &[ScanColumn], equalities: &[Equality]) {
        let is_plain = |slot: &Option<Arc<Column>>| {
            slot.as_ref()
                .is_some_and(|column| !column.has_external_datums())
        };
        if !equalities.is_empty() && self.columns.iter().all(is_plain) {
            self.candidates = (equalities.iter())
                .find_map(|&equality| Candidates::find(&self.snapshot, columns, equality));
        }
    }

    /// Returns the stored index of each missing column.
    fn list_missing_indexes(&self, columns: &[ScanColumn]) -> impl Iterator<Item = usize> {
        let missing_columns = columns
            .iter()
            .zip(&self.columns)
            .filter(|(_, slot)| slot.is_none());
        missing_columns.map(|(column, _)| {
            self.snapshot
                .rows
                .columns
                .get_stored_index(column.attribute_index)
        })
    }
}

impl TableSource for ShardSource<'_> {
    fn get_morsels(
        &self,
        scan: &TableScan,
        predicates: &[Expression],
    ) -> Result<Vec<Morsel>, ScanError> {
        let filter = SegmentFilter::new(&scan.columns, predicates);
        // Repeating only this scan keeps the cost linear in the number of a table's partitions.
        let mut result = self.list_inputs(scan, &filter);
        if result.is_err() && self.read_segments.borrow_mut().close_damaged_stripes() {
            self.column_reads.record_reload();
            result = self.list_inputs(scan, &filter);
        }
        let inputs =
            result.inspect_err(|error| *self.node_error.borrow_mut() = Some(error.clone()))?;
        let count_rows = |origin| {
            let inputs = inputs
                .iter()
                .filter(|input| input.snapshot.position.origin == origin);
            inputs
                .map(|input| input.snapshot.visible_count as u64)
                .sum()
        };
        let row_counts = (count_rows(Origin::Image), count_rows(Origin::Tail));
        self.row_counts
            .borrow_mut()
            .insert(scan.relation, row_counts);
        let mut morsels = self.build_morsels(inputs, &scan.columns, &filter.list_equalities());
        crate::toast::locate_toast_pointers(&mut morsels, scan.toast, self.lsn);
        Ok(morsels)
    }

    fn prefetch_scans(&self, scans: &[(&TableScan, &[Expression])]) {
        if self.has_missed.get() && !self.has_prefetched.replace(true) {
            // The scan that meets an error reports it.
            let _ = self.request_scans(scans);
        }
    }
}

impl<'a> ShardSource<'a> {
    /// Waits until each of `shards` has applied the log through `lsn`.
    pub fn open(
        shards: Vec<Arc<Shard>>,
        lsn: Lsn,
        wait_limit: WaitLimit<'a>,
        column_reads: &'a ColumnReads,
    ) -> Result<ShardSource<'a>, ScanError> {
        let start_time = Instant::now();
        shards.iter().for_each(|shard| shard.request_lsn(lsn));
        for shard in &shards {
            shard.wait_for_lsn(lsn, wait_limit)?;
        }
        Ok(ShardSource {
            shards,
            lsn,
            wait_limit,
            freshness_wait: start_time.elapsed(),
            row_counts: RefCell::default(),
            stripe_counts: RefCell::default(),
            read_segments: RefCell::default(),
            column_reads,
            node_error: RefCell::default(),
            stream: ColumnStream::new(wait_limit.timeout),
            resident_bytes: Cell::new(0),
            has_missed: Cell::new(false),
            has_prefetched: Cell::new(false),
        })
    }

    pub fn get_statistics(&self) -> ScanStatistics {
        let (row_counts, stripe_counts) = (self.row_counts.borrow(), self.stripe_counts.borrow());
        ScanStatistics {
            freshness_wait_micros: self.freshness_wait.as_micros() as u64,
            image_row_count: row_counts.values().map(|counts| counts.0).sum(),
            tail_row_count: row_counts.values().map(|counts| counts.1).sum(),
            scanned_stripe_count: stripe_counts.values().map(|counts| counts.0).sum(),
            pruned_stripe_count: stripe_counts.values().map(|counts| counts.1).sum(),
            tier_bytes: TierBytes {
                memory: self.resident_bytes.get(),
                ..self.stream.get_tier_bytes()
            },
            ..ScanStatistics::default()
        }
    }

    /// Attributes the `error` of a fragment to this node if another follower may not have it, and
    /// closes the stripes that have lost a column.
    pub fn handle_error(&self, error: ScanError) -> CallError {
        let image_error = self.stream.take_error();
        if let Some((error, shard)) = image_error.as_ref().zip(self.shards.first()) {
            shard.record_load_error(error.to_string());
        }
        if self.read_segments.borrow_mut().close_damaged_stripes() {
            self.column_reads.record_loss();
            return CallError::Node(error);
        }
        (self.node_error.take().or(image_error)).map_or(CallError::Query(error), CallError::Node)
    }

    /// Starts the loads of all stripes.
    fn request_scans(&self, scans: &[(&TableScan, &[Expression])]) -> Result<(), ScanError> {
        let filters =
            (scans.iter()).map(|(scan, predicates)| SegmentFilter::new(&scan.columns, predicates));
        let scans = Vec::from_iter(scans.iter().map(|(scan, _)| *scan).zip(filters));
        let requests =
            Vec::from_iter((scans.iter()).map(|(scan, filter)| self.create_request(scan, filter)));
        for shard in &self.shards {
            shard.start_snapshots(&requests, self.wait_limit)?;
        }
        Ok(())
    }

    fn create_request<'f>(
        &self,
        scan: &TableScan,
        filter: &'f SegmentFilter<'_>,
    ) -> SnapshotRequest<'f> {
        let (relation, lsn) = (scan.relation, self.lsn);
        SnapshotRequest {
            relation,
            lsn,
            filter,
        }
    }

    fn list_segments(
        &self,
        scan: &TableScan,
        filter: &SegmentFilter<'_>,
    ) -> Result<Vec<SegmentSnapshot>, ScanError> {
        let (request, limit) = (self.create_request(scan, filter), self.wait_limit);
        // All shards start their loads before this waits for one.
        let (mut pending_snapshots, mut shards, mut stripe_count) =
            (Vec::new(), self.shards.iter(), 0);
        while stripe_count < MIN_STRIPES_PER_THREAD
            && let Some(shard) = shards.next()
        {
            let pending = shard.start_snapshot(request, limit)?;
            stripe_count += pending.as_ref().map_or(0, PendingSnapshot::count_stripes);
            pending_snapshots.push(Ok(pending));
        }
        let other_shards = shards.as_slice().par_iter();
        pending_snapshots
            .par_extend(other_shards.map(|shard| shard.start_snapshot(request, limit)));
        let (mut segments, mut stripe_counts) = (Vec::new(), (0, 0));
        for (shard, pending) in self.shards.iter().zip(pending_snapshots) {
            let pending = pending?;
            if !pending.as_ref().is_some_and(PendingSnapshot::is_complete) {
                self.has_missed.set(true);
            }
            let snapshot = shard.finish_snapshot(pending, request, limit)?;
            stripe_counts.0 += snapshot.stripe_count - snapshot.pruned_stripe_count;
            stripe_counts.1 += snapshot.pruned_stripe_count;
            (self.read_segments.borrow_mut()).add_scan(
                shard,
                scan,
                &snapshot.segments,
                snapshot.file_pin,
            );
            segments.extend(snapshot.segments);
        }
        (self.stripe_counts.borrow_mut()).insert(scan.relation, stripe_counts);
        Ok(segments)
    }

    fn list_inputs(
        &self,
        scan: &TableScan,
        filter: &SegmentFilter<'_>,
    ) -> Result<Vec<SegmentInput>, ScanError> {
        let all_snapshots = self.list_segments(scan, filter)?;
        let (now, equalities) = (Instant::now(), filter.list_equalities());
        let create_input = |snapshot| {
            let mut input = SegmentInput::new(snapshot, &scan.columns, now);
            input.find_candidates(&scan.columns, &equalities);
            input
        };
        let snapshots = all_snapshots
            .into_par_iter()
            .with_min_len(MIN_SEGMENTS_PER_THREAD);
        let mut inputs: Vec<_> = snapshots.map(create_input).collect();
        for input in &mut inputs {
            if input.convert_columns(&scan.columns)? {
                input.find_candidates(&scan.columns, &equalities);
            }
        }
        if self.wait_limit.is_speculative {
            check_speculative_load(&inputs, &scan.columns)?;
        }
        Ok(inputs)
    }

    fn build_morsels(
        &self,
        inputs: Vec<SegmentInput>,
        scan_columns: &[ScanColumn],
        equalities: &[Equality],
    ) -> Vec<Morsel> {
        let mut indexed_rows = IndexedRows::default();
        let mut morsels = Vec::with_capacity(inputs.len());
        for input in inputs {
            let missing_indexes = Vec::from_iter(input.list_missing_indexes(scan_columns));
            self.resident_bytes
                .update(|total| total + input.resident_bytes as u64);
            let SegmentInput {
                snapshot,
                mut columns,
                candidates,
                ..
            } = input;
            if let Some(candidates) = candidates {
                let columns = columns.into_iter().map_while(identity).collect();
                morsels.extend(indexed_rows.add_segment(candidates, columns));
                continue;
            }
            morsels.extend(indexed_rows.take_morsel());
            let mut visibility = snapshot.get_partial_visibility();
            let deferred = (!missing_indexes.is_empty()).then(|| {
                self.column_reads.record_deferral();
                let mut segment = StreamSegment {
                    group: snapshot.rows.columns.clone(),
                    columns: std::mem::take(&mut columns),
                    selection: RowSelection::choose(
                        &snapshot,
                        scan_columns,
                        equalities,
                        &missing_indexes,
                    ),
                    missing_indexes,
                };
                if segment.selection.is_some() && segment.may_have_external_datums() {
                    segment.selection = None;
                }
                visibility.take_if(|_| segment.selection.is_some());
                self.stream.add_segment(segment)
            });
            morsels.push(Morsel {
                row_count: snapshot.rows.row_count,
                columns: columns.into_iter().flatten().collect(),
                visibility,
                deferred,
            });
        }
        morsels.extend(indexed_rows.take_morsel());
        morsels
    }
}

/// Fails if a hedge would have to read much, and then loads the columns slowly for later ones.
fn check_speculative_load(
    inputs: &[SegmentInput],
    columns: &[ScanColumn],
) -> Result<(), ScanError> {
    let list_missing_columns = || {
        inputs.iter().flat_map(|input| {
            (input.list_missing_indexes(columns)).map(|index| (&input.snapshot.rows.columns, index))
        })
    };
    let sizes = list_missing_columns().map(|(group, index)| group.get_summary(index).byte_count);
    if sizes.sum::<usize>() <= MAX_SPECULATIVE_LOAD_BYTES {
        return Ok(());
    }
    let missing_columns =
        list_missing_columns().map(|(group, index)| (Arc::downgrade(group), index));
    (inputs[0].snapshot.rows.columns.get_store()).warm_columns(missing_columns.collect());
    Err(ScanError::Unavailable(
        "the second follower's columns are not loaded".to_owned(),
    ))
}
