//! Keeps a change log for each table whose changes the aggregate cache has recently asked for.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_lake::ImageEntry;
use lakeshared_plan::ScanColumn;
use lakeshared_types::{Lsn, RelationId, TableDescriptor, abort_on_panic};
use parking_lot::Mutex;

use super::{Shard, SnapshotRequest, WaitLimit};
use crate::change_log::{ChangeLog, ChangedRows, gather_changes};
use crate::store::MemoryCharge;
use crate::table::{MissingChanges, RowFilter, SealedRows};

/// Well below the age to which a log can hold back its table's floor.
pub const CAPTURE_INTERVAL: Duration = Duration::from_secs(1);
/// Applies to a change, and to the request for a column.
const RETENTION: Duration = Duration::from_mins(16);
/// The logs of all shards can take this part of the table memory.
const MEMORY_DIVISOR: usize = 8;
/// Listing changes blocks the shard's ingest. More than this at once empty the log instead.
const MAX_CAPTURED_ROW_COUNT: usize = 1 << 20;

#[derive(Default)]
pub struct ChangeLogs {
    /// A table's lock is taken before the shard's state.
    tables: Mutex<HashMap<RelationId, Arc<Mutex<LoggedTable>>>>,
    charge: Mutex<Option<MemoryCharge>>,
}

struct LoggedTable {
    relation: RelationId,
    log: ChangeLog,
    /// The columns of the next block, and when each was last requested.
    columns: Arc<[ScanColumn]>,
    request_times: Vec<Instant>,
    last_request_time: Instant,
}

struct AllRows;

impl RowFilter for AllRows {
    fn may_match_image(&self, _: &ImageEntry, _: &TableDescriptor) -> bool {
        true
    }

    fn may_match_segment(&self, _: &SealedRows) -> bool {
        true
    }
}

impl Shard {
    /// Like [`ChangeLog::read_changes`], and retains the later changes of `columns`. The
    /// shard must have applied the log through `max_lsn`. If the log lacks over `max_capture_count`
    /// rows, this leaves them to [`maintain_change_logs`].
    pub fn read_changes(
        self: &Arc<Shard>,
        relation: RelationId,
        columns: &[ScanColumn],
        [after_lsn, max_lsn]: [Lsn; 2],
        max_capture_count: usize,
    ) -> Option<[ChangedRows; 2]> {
        let create_table = || {
            Arc::new(Mutex::new(LoggedTable {
                relation,
                log: ChangeLog::new(max_lsn),
                columns: Arc::default(),
                request_times: Vec::new(),
                last_request_time: Instant::now(),
            }))
        };
        let table = self
            .change_logs
            .tables
            .lock()
            .entry(relation)
            .or_insert_with(create_table)
            .clone();
        let mut table = table.lock();
        let has_new_columns = table.request_columns(columns);
        if has_new_columns || after_lsn == max_lsn || table.log.get_end_lsn() < max_lsn {
            table.capture_changes(self, has_new_columns.then_some(max_lsn), max_capture_count);
        }
        (table.log.read_changes(after_lsn, max_lsn, columns))
            .or_else(|| (after_lsn == max_lsn).then(Default::default))
    }
}

impl LoggedTable {
    /// Returns whether any of `columns` is new.
    fn request_columns(&mut self, columns: &[ScanColumn]) -> bool {
        let (now, old_count) = (Instant::now(), self.columns.len());
        for column in columns {
            match self.columns.iter().position(|other| other == column) {
                Some(index) => self.request_times[index] = now,
                None => {
                    self.columns = self.columns.iter().chain([column]).cloned().collect();
                    self.request_times.push(now);
                }
            }
        }
        self.last_request_time = now;
        self.columns.len() > old_count
    }

    fn remove_expired_columns(&mut self) {
        let is_live = |time: &Instant| time.elapsed() < RETENTION;
        if !self.request_times.iter().all(is_live) {
            let requests = self
                .columns
                .iter()
                .cloned()
                .zip(self.request_times.iter().copied());
            let (columns, times): (Vec<_>, _) = requests.filter(|(_, time)| is_live(time)).unzip();
            (self.columns, self.request_times) = (columns.into(), times);
        }
    }

    /// Extends the log to the shard's applied LSN, or restarts it there. If the table still has the
    /// changes above `repeat_lsn`, they are captured again. More than `max_row_count` rows are left
    /// to a later capture, unless they also exceed `MAX_CAPTURED_ROW_COUNT`.
    fn capture_changes(
        &mut self,
        shard: &Arc<Shard>,
        repeat_lsn: Option<Lsn>,
        max_row_count: usize,
    ) {
        let (result, lsn) = {
            let (state, _policy) = (&mut *shard.state.lock(), abort_on_panic());
            let (lsn, creation_lsn) = (
                state.applied_lsn,
                state.catalog.find_empty_relation(self.relation),
            );
            let result = match state.catalog.get_table(self.relation) {
                Some(table) => {
                    self.log.truncate_to(
                        repeat_lsn
                            .filter(|&lsn| lsn >= table.get_floor())
                            .unwrap_or(lsn),
                    );
                    let directory = &state.directory;
                    table.list_changes(
                        self.log.get_end_lsn(),
                        lsn,
                        max_row_count.min(MAX_CAPTURED_ROW_COUNT),
                        directory,
                        &AllRows,
                    )
                }
                None if creation_lsn.is_some_and(|lsn| lsn <= self.log.get_end_lsn()) => {
                    Ok(Vec::new())
                }
                None => Err(MissingChanges::Lost),
            };
            let is_delayed = match result {
                Err(MissingChanges::InClosedStripe) => true,
                Err(MissingChanges::TooMany) => max_row_count < MAX_CAPTURED_ROW_COUNT,
                _ => false,
            };
            (state.change_log_ends).insert(
                self.relation,
                if is_delayed {
                    self.log.get_end_lsn()
                } else {
                    lsn
                },
            );
            (result, lsn)
        };
        match result.map(|segments| gather_changes(segments, &self.columns)) {
            Ok(Ok(changes)) => self.log.append_changes(lsn, changes),
            Err(MissingChanges::TooMany) if max_row_count < MAX_CAPTURED_ROW_COUNT => {}
            Ok(Err(_)) | Err(MissingChanges::Lost | MissingChanges::TooMany) => {
                self.log = ChangeLog::new(lsn)
            }
            Err(MissingChanges::InClosedStripe) => {
                let (relation, filter, is_cancelled) =
                    (self.relation, &AllRows, AtomicBool::new(false));
                // Like a hedge, this opens the stripes only if they are few.
                let limit = WaitLimit::new(Duration::ZERO, &is_cancelled).with_speculation(true);
                let _ = shard.start_snapshot(
                    SnapshotRequest {
                        relation,
                        lsn,
                        filter,
                    },
                    limit,
                );
            }
        }
    }
}

/// Captures the changes that the floors are about to pass, and removes the old ones.
pub fn maintain_change_logs(shard: &Arc<Shard>) {
    let (logs, store) = (&shard.change_logs, &shard.resources.store);
    let mut tables = Vec::from_iter(logs.tables.lock().values().cloned());
    tables.retain(|table| {
        let mut table = table.lock();
        if table.last_request_time.elapsed() >= RETENTION {
            logs.tables.lock().remove(&table.relation);
            shard.state.lock().change_log_ends.remove(&table.relation);
            return false;
        }
        table.remove_expired_columns();
        table.capture_changes(shard, None, MAX_CAPTURED_ROW_COUNT);
        true
    });
    let shard_count = shard
        .resources
        .config
        .get_shard_layout()
        .list_shards()
        .count();
    let max_bytes = store.get_limits().memory_bytes / MEMORY_DIVISOR / shard_count;
    let count_bytes = || {
        tables
            .iter()
            .map(|table| table.lock().log.count_bytes())
            .sum::<usize>()
    };
    while let Some(time) = tables
        .iter()
        .filter_map(|table| table.lock().log.get_oldest_time())
        .min()
        && (time.elapsed() >= RETENTION || count_bytes() > max_bytes)
    {
        tables
            .iter()
            .for_each(|table| table.lock().log.trim_through(time));
    }
    *logs.charge.lock() = Some(store.charge_memory(count_bytes()));
}
