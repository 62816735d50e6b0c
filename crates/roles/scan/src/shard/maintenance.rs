//! Drops dead versions and merges small segments.

use std::time::{Duration, Instant};

use lakeshared_types::RelationId;

use super::Shard;
use crate::table::Rewrite;

/// A shard whose rewrites took this long is compacted again without a pause.
const BACKLOG_DURATION: Duration = Duration::from_millis(20);
/// Scans and ingest can take the lock after each step of this many blocks.
const INDEX_BLOCKS_PER_STEP: usize = 2048;

/// Runs the rewrites that are due, and tells whether the shard has a backlog.
pub fn compact_tables(shard: &Shard) -> bool {
    let views = (shard.state.lock()).raise_floors(&shard.resources, false);
    drop(views);
    let guard = shard.rewrite_lock.lock();
    let rewrites = plan_rewrites(shard);
    let (start_time, mut has_progressed) = (Instant::now(), !rewrites.is_empty());
    for (id, rewrite) in rewrites {
        has_progressed &= run_rewrite(shard, id, rewrite);
    }
    parking_lot::MutexGuard::unlock_fair(guard);
    has_progressed && start_time.elapsed() >= BACKLOG_DURATION
}

fn plan_rewrites(shard: &Shard) -> Vec<(RelationId, Rewrite)> {
    let mut rewrites = Vec::new();
    for (id, table) in shard.state.lock().catalog.list_tables() {
        rewrites.extend((table.plan_rewrites().into_iter()).map(|rewrite| (id, rewrite)));
    }
    rewrites
}

/// Returns whether the sources could be read.
fn run_rewrite(shard: &Shard, id: RelationId, rewrite: Rewrite) -> bool {
    let mut encoded = match rewrite.encode() {
        Ok(encoded) => encoded,
        Err(error) => {
            shard.report_tail_error(id, &error);
            return false;
        }
    };
    loop {
        let mut state = shard.state.lock();
        let is_finished = state.catalog.get_table(id).is_none_or(|table| {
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
