//! Holds back the rows of a trial, so that another plan can still replace them.

use std::ffi::c_int;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, DestReceiver, List, MemoryContext, TupleDesc, TupleTableSlot};

use super::keep_first_plan;
use crate::nodes::{Pointer, read_cells};
use crate::unguarded::run_guarded;

/// A plan that has returned this much is kept.
const MAX_BYTE_COUNT: usize = 256 << 10;

/// A `DestReceiver` in front of the statement's own.
#[repr(C)]
pub struct RowBuffer {
    base: DestReceiver,
    target: *mut DestReceiver,
    /// The memory for the state of `target`, which must outlive the first executor state.
    memory: MemoryContext,
    /// It is null until `target` has started.
    descriptor: TupleDesc,
    /// Minimal tuples, in the memory of the first executor state.
    rows: *mut List,
    byte_count: usize,
    is_holding: bool,
}

impl RowBuffer {
    /// # Safety
    /// `target` must be a receiver that has not started.
    pub unsafe fn create(target: *mut DestReceiver, memory: MemoryContext) -> Pointer<RowBuffer> {
        Pointer::allocate(RowBuffer {
            base: DestReceiver {
                receiveSlot: Some(receive_row),
                rStartup: Some(start_receiver),
                rShutdown: Some(stop_receiver),
                rDestroy: None,
                // SAFETY: The caller guarantees the receiver.
                mydest: unsafe { (*target).mydest },
            },
            target,
            memory,
            descriptor: null_mut(),
            rows: null_mut(),
            byte_count: 0,
            is_holding: true,
        })
    }

    /// Later rows pass through.
    pub fn discard_rows(buffer: Pointer<RowBuffer>) {
        let buffer = buffer.as_ptr();
        // SAFETY: The pointer is valid.
        unsafe { ((*buffer).rows, (*buffer).is_holding) = (null_mut(), false) };
    }
}

unsafe extern "C-unwind" fn start_receiver(
    receiver: *mut DestReceiver,
    operation: c_int,
    descriptor: TupleDesc,
) {
    let buffer = receiver.cast::<RowBuffer>();
    // SAFETY: The receiver comes from `RowBuffer::create`.
    unsafe {
        if let (true, Some(start)) = ((*buffer).descriptor.is_null(), (*(*buffer).target).rStartup)
        {
            (*buffer).descriptor = descriptor;
            let memory = (&raw mut pg_sys::CurrentMemoryContext).replace((*buffer).memory);
            start((*buffer).target, operation, descriptor);
            pg_sys::CurrentMemoryContext = memory;
        }
    }
}

unsafe extern "C-unwind" fn receive_row(
    slot: *mut TupleTableSlot,
    receiver: *mut DestReceiver,
) -> bool {
    let buffer = receiver.cast::<RowBuffer>();
    // SAFETY: The receiver comes from `RowBuffer::create`, and the slot has a row.
    unsafe {
        let (true, Some(copy_row)) = ((*buffer).is_holding, (*(*slot).tts_ops).copy_minimal_tuple)
        else {
            return send_row(buffer, slot);
        };
        let row = copy_row(slot);
        (*buffer).rows = run_guarded(|| pg_sys::lappend((*buffer).rows, row.cast()));
        (*buffer).byte_count += (*row).t_len as usize;
        (*buffer).byte_count <= MAX_BYTE_COUNT || release_rows(buffer)
    }
}

unsafe extern "C-unwind" fn stop_receiver(receiver: *mut DestReceiver) {
    let buffer = receiver.cast::<RowBuffer>();
    // SAFETY: The receiver comes from `RowBuffer::create`.
    unsafe {
        release_rows(buffer);
        if let Some(stop) = (*(*buffer).target).rShutdown {
            stop((*buffer).target);
        }
    }
}

/// Returns whether the target accepts further rows.
///
/// # Safety
/// `buffer` must have started, and `slot` must have one of its rows.
unsafe fn send_row(buffer: *mut RowBuffer, slot: *mut TupleTableSlot) -> bool {
    // SAFETY: The caller's guarantee.
    unsafe {
        (*(*buffer).target)
            .receiveSlot
            .is_some_and(|receive| receive(slot, (*buffer).target))
    }
}

/// Sends the held rows. The result is that of [`send_row`].
///
/// # Safety
/// `buffer` must have started.
unsafe fn release_rows(buffer: *mut RowBuffer) -> bool {
    keep_first_plan();
    // SAFETY: The list holds minimal tuples with the descriptor's columns.
    unsafe {
        let rows = read_cells((*buffer).rows);
        RowBuffer::discard_rows(Pointer::new(buffer));
        let slot = run_guarded(|| {
            pg_sys::MakeSingleTupleTableSlot(
                (*buffer).descriptor,
                &raw const pg_sys::TTSOpsMinimalTuple,
            )
        });
        rows.iter().all(|row| {
            run_guarded(|| pg_sys::ExecStoreMinimalTuple(row.ptr_value.cast(), slot, false));
            send_row(buffer, slot)
        })
    }
}
