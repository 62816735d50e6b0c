//! Drops dead versions, merges small segments and accounts for memory.

use std::time::{Duration, Instant};

use lakeshared_types::RelationId;

use super::Shard;
use super::catalog::Relation;
use crate::store::LoadError;
use crate::table::Rewrite;

pub const ACCOUNTING_INTERVAL: Duration = Duration::from_millis(200);
/// A shard whose rewrites took this long is compacted again without a pause.
const BACKLOG_DURATION: Duration = Duration::from_millis(20);
/// Scans and ingest can take the lock after each step of this many blocks.
const INDEX_BLOCKS_PER_STEP: usize = 2048;
/// A table is not unloaded to free memory or disk space again within this time after its load, and
/// it is idle after this time without a scan.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(60);
/// Loading a table again frees enough if one in this many of its rows has no image.
const PRIVATE_ROW_DIVISOR: usize = 8;

/// Runs the rewrites that are due, and tells whether the shard has a backlog.
pub fn compact_tables(shard: &Shard) -> bool {
    let rewrites = plan_rewrites(shard);
    let (start_time, mut has_progressed) = (Instant::now(), !rewrites.is_empty());
    for (id, rewrite) in rewrites {
        has_progressed &= run_rewrite(shard, id, rewrite);
    }
    has_progressed && start_time.elapsed() >= BACKLOG_DURATION
}

fn plan_rewrites(shard: &Shard) -> Vec<(RelationId, Rewrite)> {
    let mut rewrites = Vec::new();
    let state = &mut *shard.state.lock();
    let floor = (state.oldest_snapshot_lsn).min(shard.resources.holds.get_oldest_lsn());
    state
        .history_demands
        .retain(|_, demand| !demand.is_expired());
    for (id, relation) in state.catalog.list_relations() {
        if let Relation::Loaded { table, .. } = relation {
            let demand = state.history_demands.get(&id);
            table.raise_floor(demand.map_or(floor, |demand| demand.retained_lsn.min(floor)));
            rewrites.extend(
                table
                    .plan_rewrites()
                    .into_iter()
                    .map(|rewrite| (id, rewrite)),
            );
        }
    }
    rewrites
}

/// Returns whether the sources could be read.
fn run_rewrite(shard: &Shard, id: RelationId, rewrite: Rewrite) -> bool {
    let mut encoded = match rewrite.encode() {
        Ok(encoded) => encoded,
        Err(error) => {
            tracing::warn!(shard = %shard.id, relation = %id, %error, "cannot compact a table");
            if let LoadError::Lost(_) = error {
                shard.unload_table(id);
            }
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

/// Charges the column store for what it cannot evict. If that, or the evicted columns, exceed the
/// node's limits, it unloads the least recently scanned table. Loading it again from the newest
/// images leaves it without a tail.
pub fn account_for_memory(shard: &Shard) {
    let resources = &shard.resources;
    // Only sealed segments can be evicted.
    let is_over_limit = resources.store.is_over_memory_limit();
    let mut overhead_bytes = 0;
    let mut candidates = Vec::new();
    for (id, relation) in shard.state.lock().catalog.list_relations() {
        if let Relation::Loaded {
            table,
            load_time,
            last_use,
        } = relation
        {
            if is_over_limit {
                table.seal_open_segment();
            }
            let size = table.measure_size();
            overhead_bytes += size.overhead_bytes;
            let is_reducible = last_use.elapsed() >= MIN_RESIDENCE_TIME
                || size.private_row_count * PRIVATE_ROW_DIVISOR > size.stored_row_count;
            if is_reducible && load_time.elapsed() >= MIN_RESIDENCE_TIME {
                candidates.push((*last_use, id));
            }
        }
    }
    *shard.overhead_charge.lock() = resources.store.charge_overhead(overhead_bytes);
    if resources.store.is_exhausted()
        && let Some((_, id)) = candidates.into_iter().min()
    {
        tracing::info!(shard = %shard.id, relation = %id, "evicting a table");
        shard.unload_table(id);
    }
}
