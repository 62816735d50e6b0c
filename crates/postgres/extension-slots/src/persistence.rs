//! Logs each change to a slot's state file, so that the system state has it.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use lakeshared_extension_pages::wal::{flush_through, get_insert_lsn, log_main_data};
use lakeshared_pgformat::custom::{INFO_SLOT, SlotChange, StoredSlot};
use lakeshared_pgformat::wal::WAL_SEGMENT_SIZE;
use lakeshared_types::Lsn;
use pgrx::pg_sys::ReplicationSlotInvalidationCause::RS_INVAL_NONE;
use pgrx::pg_sys::ReplicationSlotPersistency::RS_PERSISTENT;
use pgrx::pg_sys::{InvalidOid, ReplicationSlotPersistentData, name_data_to_str};
use pgrx::prelude::*;

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn log_saved_slot(data: *const ReplicationSlotPersistentData) {
    // SAFETY: the caller passes its private copy of what it wrote to the state file.
    let data = unsafe { &*data };
    let is_logical = data.database != InvalidOid;
    let retained_lsn = match (data.restart_lsn, is_logical) {
        _ if data.invalidated != RS_INVAL_NONE => None,
        // The slot is about to reserve WAL, and is saved again only some time after that.
        (0, true) => Some(get_insert_lsn()),
        (0, false) => None,
        (lsn, true) => Some(Lsn(lsn)),
        // Physical consumers resume at the start of a segment.
        (lsn, false) => Some(Lsn(lsn - lsn % WAL_SEGMENT_SIZE)),
    };
    log_change(data, Some(read_slot(data, retained_lsn)));
}

/// The slot starts in a new segment, after the record that retains it. The log nodes may have trimmed
/// the last checkpoint, where PostgreSQL would start it, and the beginning of the current segment.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn reserve_physical_wal(
    data: *const ReplicationSlotPersistentData,
) -> pg_sys::XLogRecPtr {
    // SAFETY: this process owns the slot, and the caller's lock excludes the checkpointer.
    let data = unsafe { &*data };
    // SAFETY: a writer is never in recovery.
    unsafe { pg_sys::RequestXLogSwitch(false) };
    let insert_lsn = get_insert_lsn().0;
    let segment_lsn = Lsn(insert_lsn - insert_lsn % WAL_SEGMENT_SIZE);
    let restart_lsn = log_change(data, Some(read_slot(data, Some(segment_lsn))));
    flush_through(restart_lsn);
    restart_lsn.0
}

fn read_slot(data: &ReplicationSlotPersistentData, retained_lsn: Option<Lsn>) -> StoredSlot {
    let state_path = format!("pg_replslot/{}/state", name_data_to_str(&data.name));
    // Without this snapshot, decoding would skip transactions until it has built another. A slot's
    // first `restart_lsn` needs none.
    let (high_bits, low_bits) = (data.restart_lsn >> 32, data.restart_lsn as u32);
    let snapshot_path = format!("pg_logical/snapshots/{high_bits:X}-{low_bits:X}.snap");
    let mut files = BTreeMap::new();
    for (path, is_optional) in [(state_path, false), (snapshot_path, true)] {
        match std::fs::read(&path) {
            Ok(contents) => drop(files.insert(path, contents.into())),
            Err(error) if is_optional && error.kind() == ErrorKind::NotFound => {}
            Err(error) => error!("cannot read {path}: {error}"),
        }
    }
    StoredSlot {
        is_persistent: data.persistency == RS_PERSISTENT,
        is_logical: data.database != InvalidOid,
        retained_lsn,
        files,
    }
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn log_dropped_slot(
    data: *const ReplicationSlotPersistentData,
) {
    // SAFETY: this process owns the slot, so no other changes it.
    log_change(unsafe { &*data }, None);
}

/// Returns the end of the record.
fn log_change(data: &ReplicationSlotPersistentData, slot: Option<StoredSlot>) -> Lsn {
    let name = name_data_to_str(&data.name).to_owned();
    // These records do not count toward backpressure, which would stop the consumer whose progress
    // frees the log's disks.
    // SAFETY: the counter belongs to this thread.
    let lsn = unsafe {
        let wal_byte_count = pg_sys::pgWalUsage.wal_bytes;
        let lsn = log_main_data(INFO_SLOT, &SlotChange { name, slot }.encode());
        pg_sys::pgWalUsage.wal_bytes = wal_byte_count;
        lsn
    };
    if data.persistency == RS_PERSISTENT {
        flush_through(lsn);
    }
    lsn
}
