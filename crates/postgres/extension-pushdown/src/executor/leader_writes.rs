//! Tells parallel workers what their transaction has written, since their functions can run scans.
//!
//! A worker that read pages instead could choose other rows than its leader. No write is possible while
//! workers exist, so one copy in dynamic shared memory serves a whole run of a plan.

use std::cell::Cell;

use pgrx::pg_sys::{self, QueryDesc, dsm_handle, dsm_segment};

use super::snapshot::{SentRowCounts, export_sent_row_counts, import_sent_row_counts};
use crate::nodes::Pointer;
use crate::own_writes::{TransactionWrites, export_writes, import_writes};

thread_local! {
    /// A worker exits after one run of a plan.
    static IS_IMPORTED: Cell<bool> = const { Cell::new(false) };
}

/// Returns `None` if the workers of `execution` will have no transaction ID, or no segment is free.
/// The current resource owner detaches the segment after an error.
pub fn create_writes_segment(execution: Pointer<QueryDesc>) -> Option<Pointer<dsm_segment>> {
    // SAFETY: The execution has a receiver and a snapshot, and the segment has the size of `bytes`.
    unsafe {
        // `CREATE TABLE AS` gets its transaction ID when the run starts.
        if pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId
            && (*execution.read().dest).mydest != pg_sys::CommandDest::DestIntoRel
        {
            return None;
        }
        let row_counts = export_sent_row_counts((*execution.read().snapshot).curcid);
        let bytes = postcard::to_stdvec(&(export_writes(), row_counts))
            .expect("each collection has a known length");
        let flags = pg_sys::DSM_CREATE_NULL_IF_MAXSEGMENTS as i32;
        let segment = Pointer::from_nullable(pg_sys::dsm_create(bytes.len(), flags))?;
        (pg_sys::dsm_segment_address(segment.as_ptr()).cast::<u8>())
            .copy_from(bytes.as_ptr(), bytes.len());
        Some(segment)
    }
}

/// Returns whether this worker knows its leader's writes.
pub fn import_leader_writes(handle: dsm_handle) -> bool {
    // SAFETY: The leader does not change the segment, which stays mapped until it is decoded.
    unsafe {
        if !IS_IMPORTED.get()
            && let Some(segment) = Pointer::from_nullable(pg_sys::dsm_attach(handle))
        {
            let bytes = std::slice::from_raw_parts(
                pg_sys::dsm_segment_address(segment.as_ptr()).cast(),
                pg_sys::dsm_segment_map_length(segment.as_ptr()),
            );
            let (writes, row_counts): (TransactionWrites, SentRowCounts) =
                postcard::from_bytes(bytes).expect("create_writes_segment has encoded them");
            pg_sys::dsm_detach(segment.as_ptr());
            import_writes(writes);
            import_sent_row_counts(row_counts);
            IS_IMPORTED.set(true);
        }
    }
    IS_IMPORTED.get()
}
