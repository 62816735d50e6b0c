//! Describes a shard for monitoring.

use std::time::Duration;

use lakeshared_plan::{ScanError, ScanShardStatus, ScanTableState, ScanTableStatus};
use lakeshared_types::Lsn;

use super::catalog::{LoadState, Relation};
use super::{Shard, ShardState};
use crate::table::TableSize;

const LOAD_STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Shard {
    pub fn get_status(&self) -> ScanShardStatus {
        let mut state = self.state.lock();
        let describe_table = |(id, relation): (_, &mut Relation)| {
            let (state, size) = match relation {
                Relation::Empty { .. } => return None,
                Relation::Loaded { table, .. } => (ScanTableState::Loaded, table.measure_size()),
                Relation::Unloaded(load_state) => {
                    (describe_state(load_state), TableSize::default())
                }
            };
            let visible_count = size.visible_image_row_count + size.visible_tail_row_count;
            Some(ScanTableStatus {
                relation: id,
                state,
                image_row_count: size.visible_image_row_count as u64,
                tail_row_count: size.visible_tail_row_count as u64,
                dead_row_count: (size.stored_row_count - visible_count) as u64,
                memory_bytes: (size.column_bytes + size.overhead_bytes) as u64,
            })
        };
        let mut tables: Vec<_> = state
            .catalog
            .list_relations()
            .filter_map(describe_table)
            .collect();
        tables.sort_unstable_by_key(|table| table.relation);
        ScanShardStatus {
            shard: self.id,
            applied_lsn: state.applied_lsn,
            memory_bytes: tables.iter().map(|table| table.memory_bytes).sum(),
            tables,
            problem: self.find_problem(&mut state),
        }
    }

    fn find_problem(&self, state: &mut ShardState) -> Option<String> {
        if state.applied_lsn == Lsn::INVALID {
            return Some("has not read its manifest yet".to_owned());
        }
        if let Some(error) = &state.ingest_error {
            return Some(format!("cannot follow the log: {error}"));
        }
        if state.ingest_check.is_stalled_at(state.applied_lsn) {
            return Some("does not follow the log".to_owned());
        }
        for (id, relation) in state.catalog.list_relations() {
            if let Relation::Unloaded(LoadState::Blocked { error, .. }) = relation
                && let ScanError::Unavailable(message) = error
            {
                return Some(format!("cannot serve relation {id}: {message}"));
            }
        }
        let problem = self.loads.lock().find_problem(LOAD_STALL_TIMEOUT)?;
        Some(format!("cannot load tables: {problem}"))
    }
}

fn describe_state(load_state: &LoadState) -> ScanTableState {
    match load_state {
        LoadState::Requested | LoadState::Scheduled { .. } => ScanTableState::Loading,
        LoadState::Evicted => ScanTableState::Unloaded,
        LoadState::Blocked { .. } => ScanTableState::Blocked,
    }
}
