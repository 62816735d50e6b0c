//! The rows that a scan has returned, for its rescans.
//!
//! PostgreSQL evaluates a subquery again for each outer row of a nested loop, and relies on getting the
//! same rows. A second request would return them in another order, which a `LIMIT` makes visible.

use pgrx::pg_sys::{self, ScanState, TupleTableSlot, Tuplestorestate};

use crate::nodes::Pointer;

pub struct ReplayBuffer {
    store: Pointer<Tuplestorestate>,
    slot: Pointer<TupleTableSlot>,
}

impl ReplayBuffer {
    /// # Safety
    /// `scan` must have its scan slot, and the current memory context must be that of its executor.
    pub unsafe fn new(scan: ScanState) -> ReplayBuffer {
        // SAFETY: The caller guarantees the arguments.
        unsafe {
            let columns = (*scan.ss_ScanTupleSlot).tts_tupleDescriptor;
            let operations = &raw const pg_sys::TTSOpsMinimalTuple;
            ReplayBuffer {
                store: Pointer::new(pg_sys::tuplestore_begin_heap(
                    false,
                    false,
                    pg_sys::work_mem,
                )),
                slot: Pointer::new(pg_sys::ExecInitExtraTupleSlot(
                    scan.ps.state,
                    columns,
                    operations,
                )),
            }
        }
    }

    /// Returns `None` after the last stored row, until the next rewind.
    pub fn read_row(&mut self) -> Option<Pointer<TupleTableSlot>> {
        // SAFETY: The slot has the columns of the stored rows.
        unsafe {
            pg_sys::tuplestore_gettupleslot(self.store.as_ptr(), true, false, self.slot.as_ptr())
        }
        .then_some(self.slot)
    }

    /// # Safety
    /// `slot` must hold a row with the columns of the scan slot.
    pub unsafe fn append_row(&mut self, slot: *mut TupleTableSlot) {
        // SAFETY: The caller guarantees the slot.
        unsafe { pg_sys::tuplestore_puttupleslot(self.store.as_ptr(), slot) };
    }

    pub fn rewind_rows(&mut self) {
        // SAFETY: The store is open.
        unsafe { pg_sys::tuplestore_rescan(self.store.as_ptr()) };
    }

    pub fn discard_rows(&mut self) {
        // SAFETY: The store is open.
        unsafe { pg_sys::tuplestore_clear(self.store.as_ptr()) };
    }

    /// After an error, the resource owner closes the store's file instead.
    pub fn close_store(self) {
        // SAFETY: This is the last use of the store.
        unsafe { pg_sys::tuplestore_end(self.store.as_ptr()) };
    }
}
