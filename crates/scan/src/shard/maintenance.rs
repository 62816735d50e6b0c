//! The thread that drops dead versions, merges small segments and enforces the memory limit.

use std::time::Instant;

use super::Shard;
use super::catalog::{LoadState, Relation};

pub fn run_maintenance(shard: &Shard) -> ! {
    loop {
        std::thread::sleep(shard.resources.config.scan.compaction_interval);
        rewrite_segments(shard);
        enforce_memory_limit(shard);
    }
}

fn rewrite_segments(shard: &Shard) {
    let mut rewrites = Vec::new();
    {
        let state = &mut *shard.state.lock();
        let floor = state
            .oldest_snapshot_lsn
            .min(shard.resources.holds.get_oldest_lsn());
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
    }
    for (id, rewrite) in rewrites {
        let encoded_rewrite = rewrite.encode();
        if let Some(table) = shard.state.lock().catalog.get_table(id) {
            table.install_rewrite(encoded_rewrite);
        }
    }
}

/// Evicts the least recently scanned tables. Running scans keep the segments that they use.
fn enforce_memory_limit(shard: &Shard) {
    let limit_bytes = shard.resources.memory_limit_bytes;
    let mut evicted_relations = Vec::new();
    let mut state = shard.state.lock();
    let mut tables = Vec::new();
    for (id, relation) in state.catalog.list_relations() {
        if let Relation::Loaded { table, last_use } = relation {
            tables.push((*last_use, id, table.get_byte_size()));
        }
    }
    tables.sort_unstable();
    let mut retained_bytes = 0;
    for (_, id, byte_count) in tables.into_iter().rev() {
        if retained_bytes + byte_count <= limit_bytes {
            retained_bytes += byte_count;
            continue;
        }
        let load_state = if byte_count > limit_bytes {
            LoadState::Oversize {
                since: Instant::now(),
            }
        } else {
            LoadState::Evicted
        };
        tracing::info!(shard = %shard.id, relation = %id, byte_count, "evicting a table");
        evicted_relations.push(
            state
                .catalog
                .insert_relation(id, Relation::Unloaded(load_state)),
        );
    }
    drop(state);
}
