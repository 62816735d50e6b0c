//! Gives the engine the rows of some shards at one LSN.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_columnar::Column;
use lakeshared_engine::{Morsel, TableSource};
use lakeshared_plan::{Expression, ScanColumn, ScanError, ScanStatistics, TableScan};
use lakeshared_types::{Lsn, RelationId};

use super::pruning::SegmentFilter;
use super::stream::ColumnStream;
use crate::shard::{Shard, WaitLimit};
use crate::store::{ColumnState, ColumnStore, LoadError};
use crate::table::{Origin, SegmentSnapshot};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A hedge that lacks more than this fails. Decoding it at once would stall the node's other queries.
const MAX_SPECULATIVE_LOAD_BYTES: usize = 16 << 20;

pub struct ShardSource<'a> {
    shards: Vec<Arc<Shard>>,
    lsn: Lsn,
    wait_limit: WaitLimit<'a>,
    freshness_wait: Duration,
    /// Image and tail rows by relation, because the engine can ask for a table's rows repeatedly.
    row_counts: RefCell<BTreeMap<RelationId, (u64, u64)>>,
    /// Keeps the columns that the morsels hold charged to the store, even after a rewrite.
    snapshots: RefCell<Vec<SegmentSnapshot>>,
    node_error: RefCell<Option<ScanError>>,
}

/// One segment's part of a scan.
struct SegmentInput {
    shard_index: usize,
    snapshot: SegmentSnapshot,
    /// `None` for a column that is not in memory.
    columns: Vec<Option<Arc<Column>>>,
}

impl SegmentInput {
    /// Returns the position in `columns` and the stored index of each missing column.
    fn list_missing_columns<'a>(
        &'a self,
        columns: &'a [ScanColumn],
    ) -> impl Iterator<Item = (usize, usize)> + 'a {
        let positions = (0..columns.len()).filter(|&position| self.columns[position].is_none());
        positions.map(|position| (position, columns[position].attribute_index))
    }
}

impl TableSource for ShardSource<'_> {
    fn get_morsels(
        &self,
        scan: &TableScan,
        predicates: &[Expression],
    ) -> Result<Vec<Morsel>, ScanError> {
        let filter = SegmentFilter::new(&scan.columns, predicates);
        let mut reloaded_shards = Vec::new();
        let result = loop {
            let reload_count = reloaded_shards.len();
            let result = self.load_inputs(scan, &filter, &mut reloaded_shards);
            if reloaded_shards.len() == reload_count {
                break result;
            }
        };
        let inputs =
            result.inspect_err(|error| *self.node_error.borrow_mut() = Some(error.clone()))?;
        let count_rows = |origin| {
            let inputs = inputs
                .iter()
                .filter(|input| input.snapshot.origin == origin);
            inputs
                .map(|input| input.snapshot.visible_count as u64)
                .sum()
        };
        let row_counts = (count_rows(Origin::Image), count_rows(Origin::Tail));
        self.row_counts
            .borrow_mut()
            .insert(scan.relation, row_counts);
        Ok(self.build_morsels(inputs, &scan.columns))
    }
}

impl<'a> ShardSource<'a> {
    /// Waits until each of `shards` has applied the log through `lsn`.
    pub fn open(
        shards: Vec<Arc<Shard>>,
        lsn: Lsn,
        wait_limit: WaitLimit<'a>,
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
            snapshots: RefCell::default(),
            node_error: RefCell::default(),
        })
    }

    pub fn get_statistics(&self) -> ScanStatistics {
        let row_counts = self.row_counts.borrow();
        ScanStatistics {
            freshness_wait_micros: self.freshness_wait.as_micros() as u64,
            image_row_count: row_counts.values().map(|counts| counts.0).sum(),
            tail_row_count: row_counts.values().map(|counts| counts.1).sum(),
            ..ScanStatistics::default()
        }
    }

    /// Returns the error of a `get_morsels` call, which another follower may not have.
    pub fn take_node_error(&self) -> Option<ScanError> {
        self.node_error.take()
    }

    /// Brings as many of the scan's columns into memory as fit. If one is lost, it unloads the
    /// table, so that another call loads it from its newest images, and adds the shard's index to
    /// `reloaded_shards` unless it is there.
    fn load_inputs(
        &self,
        scan: &TableScan,
        filter: &SegmentFilter<'_>,
        reloaded_shards: &mut Vec<usize>,
    ) -> Result<Vec<SegmentInput>, ScanError> {
        let mut inputs = self.list_inputs(scan, filter)?;
        let mut incomplete_inputs: Vec<_> = (inputs.iter_mut())
            .filter(|input| input.columns.iter().any(Option::is_none))
            .collect();
        let Some(first) = incomplete_inputs.first() else {
            return Ok(inputs);
        };
        let store = first.snapshot.rows.columns.get_store().clone();
        self.request_columns(&store, &incomplete_inputs, &scan.columns)?;
        for input in &mut incomplete_inputs {
            if let Err(error) = self.receive_columns(&store, input, &scan.columns)? {
                if let LoadError::Lost(_) = error {
                    tracing::warn!(relation = %scan.relation, %error, "loading a table again");
                    self.shards[input.shard_index].unload_table(scan.relation);
                    if !reloaded_shards.contains(&input.shard_index) {
                        reloaded_shards.push(input.shard_index);
                    }
                }
                return Err(error.into());
            }
        }
        Ok(inputs)
    }

    fn list_inputs(
        &self,
        scan: &TableScan,
        filter: &SegmentFilter<'_>,
    ) -> Result<Vec<SegmentInput>, ScanError> {
        let (relation, lsn, limit) = (scan.relation, self.lsn, self.wait_limit);
        let is_needed = |rows: &_| filter.may_match(rows);
        // All shards start their loads before this waits for one.
        let ready_snapshots = (self.shards.iter())
            .map(|shard| shard.try_snapshot(relation, lsn, &is_needed, limit))
            .collect::<Result<Vec<_>, _>>()?;
        let mut inputs = Vec::new();
        for (shard_index, snapshots) in ready_snapshots.into_iter().enumerate() {
            let shard = &self.shards[shard_index];
            let wait = || shard.wait_for_snapshot(relation, lsn, &is_needed, limit);
            let snapshots = snapshots.map_or_else(wait, Ok)?;
            let now = Instant::now();
            for snapshot in snapshots {
                let get_column = |column: &ScanColumn| {
                    if !snapshot.rows.stores_column(column) {
                        return Ok(Some(Arc::new(snapshot.convert_column(column)?)));
                    }
                    match snapshot
                        .rows
                        .columns
                        .use_column(column.attribute_index, now)
                    {
                        ColumnState::Resident(column) => Ok(Some(column)),
                        _ => Ok(None),
                    }
                };
                inputs.push(SegmentInput {
                    shard_index,
                    columns: scan
                        .columns
                        .iter()
                        .map(get_column)
                        .collect::<Result<_, ScanError>>()?,
                    snapshot,
                });
            }
        }
        Ok(inputs)
    }

    fn request_columns(
        &self,
        store: &Arc<ColumnStore>,
        inputs: &[&mut SegmentInput],
        columns: &[ScanColumn],
    ) -> Result<(), ScanError> {
        let list_missing_columns = || {
            inputs.iter().flat_map(|input| {
                let indexes = input.list_missing_columns(columns);
                indexes.map(|(_, index)| (&input.snapshot.rows.columns, index))
            })
        };
        let byte_counts =
            list_missing_columns().map(|(group, index)| group.get_unreserved_bytes(index));
        let byte_count = byte_counts.sum();
        if byte_count > MAX_SPECULATIVE_LOAD_BYTES
            && (self.shards.iter()).all(|shard| shard.is_speculative(self.wait_limit))
        {
            let missing_columns =
                list_missing_columns().map(|(group, index)| (Arc::downgrade(group), index));
            store.warm_columns(missing_columns.collect());
            return Err(ScanError::Unavailable(
                "the second follower's columns are not loaded".to_owned(),
            ));
        }
        store.make_room(byte_count);
        list_missing_columns().for_each(|(group, index)| group.request_column(index));
        Ok(())
    }

    /// Waits for the columns that are loading. The outer error is a timeout or a cancellation.
    fn receive_columns(
        &self,
        store: &ColumnStore,
        input: &mut SegmentInput,
        columns: &[ScanColumn],
    ) -> Result<Result<(), LoadError>, ScanError> {
        let wait_limit = self.wait_limit.restart();
        let mut load_count = 0;
        for (position, index) in input.list_missing_columns(columns).collect::<Vec<_>>() {
            input.columns[position] = loop {
                match input
                    .snapshot
                    .rows
                    .columns
                    .use_column(index, Instant::now())
                {
                    ColumnState::Resident(column) => break Some(column),
                    ColumnState::Absent => break None,
                    ColumnState::Failed(error) => return Ok(Err(error)),
                    ColumnState::Loading => {}
                }
                wait_limit.check(|| "a column is still loading".to_owned())?;
                load_count = store.wait_for_load(load_count, CANCELLATION_CHECK_INTERVAL);
            };
        }
        Ok(Ok(()))
    }

    fn build_morsels(&self, inputs: Vec<SegmentInput>, columns: &[ScanColumn]) -> Vec<Morsel> {
        let mut stream = ColumnStream::new(columns);
        let mut deferred_indexes = Vec::new();
        let mut morsels = Vec::with_capacity(inputs.len());
        for SegmentInput {
            snapshot,
            mut columns,
            ..
        } in inputs
        {
            if columns.iter().any(Option::is_none) {
                deferred_indexes.push(morsels.len());
                stream.add_segment(snapshot.rows.columns.clone(), std::mem::take(&mut columns));
            }
            let row_count = snapshot.rows.row_count;
            morsels.push(Morsel {
                row_count,
                columns: columns.into_iter().flatten().collect(),
                visibility: (snapshot.visible_count < row_count)
                    .then(|| snapshot.visible_rows.clone()),
                deferred: None,
            });
            self.snapshots.borrow_mut().push(snapshot);
        }
        for (index, deferred) in deferred_indexes.into_iter().zip(stream.finish()) {
            morsels[index].deferred = Some(deferred);
        }
        morsels
    }
}
