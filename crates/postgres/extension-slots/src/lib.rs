//! Replication slots that survive the writer. `docs/internals/slots.md` describes the design.

mod earlier_wal;
mod persistence;

use std::ffi::c_char;

use lakeshared_config::NodeContext;
use lakeshared_extension_ffi::assert_layout;
use pgrx::pg_sys::{ReplicationSlotPersistentData, XLogRecPtr};

/// From `replication/slot_hooks.h`.
#[repr(C)]
struct SlotHooks {
    slot_saved: unsafe extern "C-unwind" fn(*const ReplicationSlotPersistentData),
    slot_dropped: unsafe extern "C-unwind" fn(*const ReplicationSlotPersistentData),
    reserve_physical_wal:
        unsafe extern "C-unwind" fn(*const ReplicationSlotPersistentData) -> XLogRecPtr,
    read_earlier_wal:
        unsafe extern "C-unwind" fn(*mut c_char, XLogRecPtr, usize, XLogRecPtr) -> usize,
}

assert_layout!(
    SlotHooks = SlotHooks {
        slot_saved,
        slot_dropped,
        reserve_physical_wal,
        read_earlier_wal
    }
);

unsafe extern "C" {
    static mut slot_hooks: *const SlotHooks;
}

static SLOT_HOOKS: SlotHooks = SlotHooks {
    slot_saved: persistence::log_saved_slot,
    slot_dropped: persistence::log_dropped_slot,
    reserve_physical_wal: persistence::reserve_physical_wal,
    read_earlier_wal: earlier_wal::read_earlier_wal,
};

/// Installs this crate's hooks. The postmaster calls it once, while it preloads libraries.
pub fn install_hooks(node: &'static NodeContext) {
    earlier_wal::configure_reader(&node.config);
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe { slot_hooks = &SLOT_HOOKS };
}
