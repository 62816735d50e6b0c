//! Drops dead versions and merges small segments.

use std::time::{Duration, Instant};

use super::Shard;
use super::catalog::TableKey;
use crate::table::{Rewrite, Table};

/// A shard whose rewrites took this long is compacted again without a pause.
const BACKLOG_DURATION: Duration = Duration::from_millis(20);
/// Scans and ingest can take the lock after each step of this many blocks.
const INDEX_BLOCKS_PER_STEP: usize = 256;

/// Runs the rewrites that are due, and tells whether the shard has a backlog.
pub fn compact_tables(shard: &Shard) -> bool {
    let views = (shard.state.lock()).raise_floors(&shard.resources, false);
    drop(views);
    (shard.retained_images.lock()).retain(|(time, _)| Instant::now() < *time);
    let guard = shard.rewrite_lock.lock();
    let rewrites = plan_rewrites(shard);
    let (start_time, mut has_progressed) = (Instant::now(), !rewrites.is_empty());
    for (key, rewrite) in rewrites {
        has_progressed &= run_rewrite(shard, key, rewrite);
    }
    parking_lot::MutexGuard::unlock_fair(guard);
    has_progressed && start_time.elapsed() >= BACKLOG_DURATION
}

/// Includes the views, whose frozen segments can have many rows of other LSNs.
fn plan_rewrites(shard: &Shard) -> Vec<(TableKey, Rewrite)> {
    let (catalog, mut rewrites) = (&mut shard.state.lock().catalog, Vec::new());
    let mut add_rewrites = |relation, view_lsn, table: &Table| {
        let key = TableKey { relation, view_lsn };
        rewrites.extend((table.plan_rewrites().into_iter()).map(|rewrite| (key, rewrite)));
    };
    (catalog.list_tables()).for_each(|(relation, table)| add_rewrites(relation, None, table));
    for (&(relation, lsn), view) in &catalog.views {
        add_rewrites(relation, Some(lsn), view);
    }
    rewrites
}

/// Returns whether the sources could be read.
fn run_rewrite(shard: &Shard, key: TableKey, rewrite: Rewrite) -> bool {
    let mut encoded = match rewrite.encode() {
        Ok(encoded) => encoded,
        Err(error) => {
            shard.report_tail_error(key.relation, &error);
            return false;
        }
    };
    loop {
        let mut state = shard.state.lock();
        let is_finished = state.catalog.get_table(key).is_none_or(|table| {
            table.install_rewrite(&mut encoded);
            table.update_index(INDEX_BLOCKS_PER_STEP)
        });
        parking_lot::MutexGuard::unlock_fair(state);
        if is_finished {
            shard.resources.store.apply_backpressure();
            return true;
        }
    }
}
