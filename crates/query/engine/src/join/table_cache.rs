//! Keeps a small join table between the calls of one stage on the coordinator, such as a pilot and
//! the scan of the other shards.

use std::fmt;
use std::sync::Arc;

use lakeshared_scheduler::ExecutionContext;
use parking_lot::Mutex;

use super::JoinTable;
use crate::Result;

/// A kept table occupies memory that its node cannot grant to other queries.
const MAX_TABLE_BYTES: usize = 64 << 20;
const MEMORY_DIVISOR: usize = 32;

/// Clones share the table. A fragment takes it out while it runs, so a failed run discards it.
#[derive(Clone, Default)]
pub struct TableCache(Arc<Mutex<Option<JoinTable>>>);

impl TableCache {
    /// Charges the table to the memory grant of `context`.
    pub fn take_table(&self, context: &ExecutionContext) -> Result<Option<JoinTable>> {
        let Some(mut table) = self.0.lock().take() else {
            return Ok(None);
        };
        table.reservation = context.create_reservation();
        table.reservation.grow(table.byte_count)?;
        (table.match_flags.iter_mut()).for_each(|flag| *flag.get_mut() = false);
        Ok(Some(table))
    }

    /// Drops `table` if it is large or memory is short.
    pub fn store_table(&self, mut table: JoinTable, context: &ExecutionContext) {
        let max_bytes = MAX_TABLE_BYTES.min(context.get_memory_limit_bytes() / MEMORY_DIVISOR);
        table.reservation = context.create_retained_reservation();
        if table.byte_count <= max_bytes
            && !context.get_node_resources().is_retained_memory_scarce()
            && table.reservation.try_grow(table.byte_count)
        {
            *self.0.lock() = Some(table);
        }
    }
}

impl fmt::Debug for TableCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TableCache")
    }
}
