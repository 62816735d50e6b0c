//! The cumulative statistics of scanned tables.

use pgrx::pg_sys;

use crate::source::Source;
use crate::translate::open_locked_relation;

/// Adds `scan_count` to each table's `seq_scan`. Scan nodes report one `row_count` for all tables,
/// so it is added to `seq_tup_read` only if there is one.
pub fn count_table_reads(source: &Source, scan_count: i64, row_count: u64) {
    let tables = source.list_tables();
    let leaf_oids: Vec<_> = tables.iter().flat_map(|table| &table.leaf_oids).collect();
    for &&leaf_oid in &leaf_oids {
        let relation = open_locked_relation(leaf_oid);
        let relation = relation.as_ptr();
        // SAFETY: The relation is open. This is `pgstat_count_heap_scan`.
        unsafe {
            if (*relation).pgstat_info.is_null() && (*relation).pgstat_enabled {
                pg_sys::pgstat_assoc_relation(relation);
            }
            if let Some(status) = (*relation).pgstat_info.as_mut() {
                status.counts.numscans += scan_count;
                if leaf_oids.len() == 1 {
                    status.counts.tuples_returned += row_count as i64;
                }
            }
        }
    }
}
