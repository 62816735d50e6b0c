//! Describes a shard for monitoring.

use lakeshared_plan::{ScanShardStatus, ScanTableState, ScanTableStatus};
use lakeshared_types::Lsn;

use super::{Shard, ShardState};
use crate::table::{StripeDirectory, Table};

impl Shard {
    pub fn get_status(&self) -> ScanShardStatus {
        let state = self.state.lock();
        let mut tables = Vec::new();
        for (relation, table, views) in state.catalog.list_views() {
            let mut size = table.measure_size();
            table.measure_views(views, &mut size);
            let visible_count = size.visible_image_row_count + size.visible_tail_row_count;
            tables.push(ScanTableStatus {
                relation,
                state: describe_state(table, &state.directory),
                image_row_count: size.visible_image_row_count as u64,
                tail_row_count: size.visible_tail_row_count as u64,
                dead_row_count: (size.stored_row_count - visible_count) as u64,
                memory_bytes: (size.column_bytes + size.overhead_bytes) as u64,
            });
        }
        tables.sort_unstable_by_key(|table| table.relation);
        ScanShardStatus {
            shard: self.id,
            applied_lsn: state.applied_lsn,
            memory_bytes: tables.iter().map(|table| table.memory_bytes).sum(),
            tables,
            problem: self.find_problem(&state),
        }
    }

    fn find_problem(&self, state: &ShardState) -> Option<String> {
        if state.applied_lsn == Lsn::INVALID {
            return Some("has not read its manifest yet".to_owned());
        }
        if let Some(error) = &state.ingest_error {
            return Some(format!("cannot follow the log: {error}"));
        }
        if state.ingest_check.is_stalled_at(state.applied_lsn) {
            return Some("does not follow the log".to_owned());
        }
        let problem = self.loads.lock().find_problem()?;
        Some(format!("cannot load stripes: {problem}"))
    }
}

fn describe_state(table: &Table, directory: &StripeDirectory) -> ScanTableState {
    if table.is_awaiting_image(directory) {
        ScanTableState::Blocked
    } else if table.is_loading() {
        ScanTableState::Loading
    } else if table.is_open(directory) {
        ScanTableState::Loaded
    } else {
        ScanTableState::Unloaded
    }
}
