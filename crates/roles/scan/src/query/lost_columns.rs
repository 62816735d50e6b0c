//! Recovers from a missing or corrupt local file that held the only copy of a column.
//!
//! The damaged stripes are closed, and the fragment runs again, which opens them from the object store
//! and the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lakeshared_engine::{CallError, DuplicateFilter, ExecutionContext, Fragment, StreamLog};
use lakeshared_plan::{AWAITING_IMAGE_REASON, ScanError, TableScan};
use lakeshared_scheduler::run_blocking;
use lakeshared_types::RelationId;

use super::local::OutputSink;
use crate::shard::{LsnPin, Shard};
use crate::store::ColumnGroup;
use crate::table::SegmentSnapshot;

/// A disk that keeps losing files leaves the fragment to another follower.
const MAX_REPEAT_COUNT: usize = 3;
const IMAGE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What one run of a fragment has observed about columns outside memory.
#[derive(Default)]
pub struct ColumnReads {
    /// Whether an earlier run has sent rows, so that this one must wait for the tables to load.
    pub is_resumed: bool,
    has_deferred_column: AtomicBool,
    has_reloaded_table: AtomicBool,
    has_lost_column: AtomicBool,
}

impl ColumnReads {
    /// Records that a column will be read while the fragment produces output.
    pub fn record_deferral(&self) {
        self.has_deferred_column.store(true, Relaxed);
    }

    pub fn record_reload(&self) {
        self.has_reloaded_table.store(true, Relaxed);
    }

    /// Records that the run has failed on a lost column.
    pub fn record_loss(&self) {
        self.record_reload();
        self.has_lost_column.store(true, Relaxed);
    }
}

/// Calls `run` again if it fails on a lost column. `sink` gets each row of `fragment` once.
/// If the reload needs an image that storage has yet to write, it waits up to `image_timeout`.
pub fn repeat_after_column_loss<T>(
    fragment: &Fragment,
    context: &ExecutionContext,
    image_timeout: Duration,
    sink: &mut OutputSink<'_>,
    run: impl Fn(&ColumnReads, &mut OutputSink<'_>) -> Result<T, CallError>,
) -> Result<T, CallError> {
    let (mut duplicates, mut repeat_count) = (DuplicateFilter::new(context), 0);
    let (mut is_resumed, mut reload_time) = (false, None);
    loop {
        let reads = ColumnReads {
            is_resumed,
            ..ColumnReads::default()
        };
        let (mut log, mut has_unlogged_output) = (None, false);
        let result = run(&reads, &mut |output| {
            match fragment.streams_rows() && reads.has_deferred_column.load(Relaxed) {
                true => (log.get_or_insert_with(|| StreamLog::new(context))).append_output(&output),
                false => has_unlogged_output = true,
            }
            duplicates.filter_output(output, sink)
        });
        is_resumed |= log.is_some();
        if reads.has_reloaded_table.load(Relaxed) {
            reload_time.get_or_insert_with(Instant::now);
        }
        if reload_time.is_some_and(|time| time.elapsed() < image_timeout)
            && matches!(&result, Err(CallError::Node(ScanError::Refused(reason))) if reason.starts_with(AWAITING_IMAGE_REASON))
            && log.is_none()
            && !has_unlogged_output
        {
            run_blocking(|| std::thread::sleep(IMAGE_POLL_INTERVAL));
            context.check_cancellation()?;
            continue;
        }
        let can_repeat = reads.has_lost_column.load(Relaxed)
            && repeat_count < MAX_REPEAT_COUNT
            && !has_unlogged_output
            && log.is_none_or(|log| duplicates.add_stream(log).is_ok());
        if !can_repeat {
            let value = result?;
            duplicates.check_completion()?;
            return Ok(value);
        }
        repeat_count += 1;
    }
}

/// The part of one scan in one shard.
struct ShardScan {
    shard: Arc<Shard>,
    relation: RelationId,
    attribute_indexes: Vec<usize>,
    groups: Vec<Arc<ColumnGroup>>,
    _file_pin: LsnPin,
}

impl ShardScan {
    /// Checks every column, so that the lost ones are marked.
    fn count_damaged_groups(&self) -> usize {
        let is_damaged = |group: &&Arc<ColumnGroup>| {
            let is_lost = |&attribute_index| {
                let index = group.get_stored_index(attribute_index);
                index < group.count_columns() && group.is_column_lost(index)
            };
            group.has_lost_column() || self.attribute_indexes.iter().any(is_lost)
        };
        self.groups.iter().filter(is_damaged).count()
    }
}

/// The segments that one run of a fragment reads.
#[derive(Default)]
pub struct ReadSegments(Vec<ShardScan>);

impl ReadSegments {
    pub fn add_scan(
        &mut self,
        shard: &Arc<Shard>,
        scan: &TableScan,
        snapshots: &[SegmentSnapshot],
        file_pin: LsnPin,
    ) {
        if !snapshots.is_empty() {
            self.0.push(ShardScan {
                shard: shard.clone(),
                relation: scan.relation,
                attribute_indexes: scan
                    .columns
                    .iter()
                    .map(|column| column.attribute_index)
                    .collect(),
                groups: snapshots
                    .iter()
                    .map(|snapshot| snapshot.rows.columns.clone())
                    .collect(),
                _file_pin: file_pin,
            });
        }
    }

    /// Tells whether a read has met a lost column. If so, it verifies all other local files of the
    /// scans, because damage seldom affects only one, and closes each stripe that has lost any.
    pub fn close_damaged_stripes(&mut self) -> bool {
        let mut groups = self.0.iter().flat_map(|scan| &scan.groups);
        if !groups.any(|group| group.has_lost_column()) {
            return false;
        }
        let mut refreshed_shards = BTreeSet::new();
        for scan in (self.0).extract_if(.., |scan| scan.count_damaged_groups() > 0) {
            // Garbage collection can have deleted an image that the newest manifest has replaced.
            if refreshed_shards.insert(scan.shard.id) {
                run_blocking(|| scan.shard.refresh_files());
            }
            scan.shard.discard_damaged_rows(scan.relation);
        }
        true
    }
}
