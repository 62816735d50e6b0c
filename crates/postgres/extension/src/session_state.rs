//! Decides whether a session can move, and completes `DISCARD ALL`. A proxy of the previous release does
//! both through the settings here.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_void};
use std::mem::offset_of;
use std::ptr::null_mut;

use lakeshared_config::ProxySettings;
use pgrx::pg_sys::GucSource::{PGC_S_DEFAULT, PGC_S_SESSION};
use pgrx::pg_sys::{self, GucContext::PGC_USERSET, Oid, config_generic};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use crate::compiled_code::{discard_compiled_code, has_unrecorded_function};
use crate::library_use::{LibraryUse, find_stateful_use};

/// `pg_depend`, its index on the referenced object, and the number of `refclassid`.
const DEPENDENCY_CATALOG: [Oid; 2] = [Oid::from_u32(2608), Oid::from_u32(2674)];
const REFERENCED_CLASS_ATTRIBUTE: pg_sys::AttrNumber = 4;

/// PostgreSQL needs a variable, but shows the result of `show_session_state`.
static SESSION_STATE: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
/// Like `seed`, it is a command, and its value never changes.
static COMPLETE_DISCARD: GucSetting<bool> = GucSetting::<bool>::new(false);

thread_local! {
    static OUTPUT_BUFFER: RefCell<CString> = RefCell::default();
}

unsafe extern "C" {
    static mut HasExplicitRandomSeed: bool;
    fn RemovePlaceholderVariable(setting: *mut config_generic);
}

pub(crate) fn define_settings() {
    let flags = GucFlags::DISALLOW_IN_FILE | GucFlags::NO_SHOW_ALL;
    // SAFETY: the show hook's result is valid until its next call, and PostgreSQL copies it at once.
    // Both hooks are guarded.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.session_state",
            c"Shows the names of the settings that the session has changed.",
            c"It shows \"pinned\" if the session has state that cannot move to another connection.",
            &SESSION_STATE,
            GucContext::Internal,
            flags,
            None,
            None,
            Some(show_session_state),
        );
        GucRegistry::define_bool_guc_with_hooks(
            c"lakeshared.complete_discard",
            c"Discards compiled code, and the names of the custom settings that have no value.",
            c"A proxy sets it after DISCARD ALL.",
            &COMPLETE_DISCARD,
            GucContext::Userset,
            flags,
            Some(complete_discard),
            None,
            None,
        );
    }
}

#[pg_guard]
extern "C-unwind" fn show_session_state() -> *const c_char {
    let entries = list_state_entries().unwrap_or_else(|| vec![ProxySettings::PINNED_ENTRY.into()]);
    OUTPUT_BUFFER.with_borrow_mut(|buffer| {
        *buffer = CString::new(entries.join(&b',')).expect("a name has no null byte");
        buffer.as_ptr()
    })
}

/// Includes custom settings, which `pg_settings` omits. Returns `None` if the session cannot move.
fn list_state_entries() -> Option<Vec<Vec<u8>>> {
    if !can_move() {
        return None;
    }
    let mut entries = Vec::new();
    if !is_sharable() {
        entries.push(ProxySettings::UNSHARABLE_ENTRY.into());
    }
    for pointer in list_settings() {
        // SAFETY: no setting has been removed since `list_settings`, and each name is a C string.
        let (setting, name) = unsafe { (&*pointer, CStr::from_ptr((*pointer).name).to_bytes()) };
        if is_session_setting(setting) {
            entries.push((setting.context == PGC_USERSET).then(|| name.to_vec())?);
        } else if is_unset_placeholder(setting) {
            entries.push([ProxySettings::UNSET_PREFIX, name].concat());
        }
    }
    Some(entries)
}

/// It does not consider settings, statements, cursors and `LISTEN`. A transaction must be open.
pub(crate) fn can_move() -> bool {
    !(find_stateful_use() == Some(LibraryUse::Requested)
        || has_process_state()
        || has_advisory_lock()
        || has_temporary_object())
}

/// Returns false if the backend can have state that nothing resets.
pub(crate) fn is_sharable() -> bool {
    // SAFETY: the variable belongs to this thread. Local buffers keep `temp_buffers` from changing.
    let has_local_buffers = unsafe { pg_sys::NLocBuffer } > 0;
    !(find_stateful_use().is_some()
        || has_unrecorded_function()
        || has_local_buffers
        || find_temporary_schema().is_some())
}

/// `seed` and the settings of one transaction have `GUC_NO_RESET`. `is_superuser` follows the role.
pub(crate) fn is_session_setting(setting: &config_generic) -> bool {
    setting.source == PGC_S_SESSION
        && setting.flags as u32 & pg_sys::GUC_NO_RESET == 0
        // SAFETY: each name is a C string.
        && unsafe { CStr::from_ptr(setting.name) } != c"is_superuser"
}

pub(crate) fn list_settings() -> Vec<*mut config_generic> {
    let mut count = 0;
    // SAFETY: PostgreSQL returns a new array of `count` pointers.
    unsafe {
        let pointers = pg_sys::get_guc_variables(&mut count);
        let settings = std::slice::from_raw_parts(pointers, count as usize).to_vec();
        pg_sys::pfree(pointers.cast());
        settings
    }
}

/// Such a custom setting reads as an empty string, whereas one that was never set does not exist.
pub(crate) fn is_unset_placeholder(setting: &config_generic) -> bool {
    setting.flags as u32 & pg_sys::GUC_CUSTOM_PLACEHOLDER != 0
        && (setting.source, setting.reset_source) == (PGC_S_DEFAULT, PGC_S_DEFAULT)
        && setting.stack.is_null()
}

/// Refuses `on` except in a `SET` that is its own transaction, because an unfinished query of
/// `pg_settings` has a pointer to each placeholder.
#[pg_guard]
unsafe extern "C-unwind" fn complete_discard(
    value: *mut bool,
    _extra: *mut *mut c_void,
    source: pg_sys::GucSource::Type,
) -> bool {
    // SAFETY: PostgreSQL passes a valid `value`, and the checks exclude other users of the placeholders.
    unsafe {
        if !value.replace(false) {
            return true;
        }
        let portal = pg_sys::ActivePortal.as_ref();
        if source != PGC_S_SESSION
            || portal.is_none_or(|portal| portal.commandTag != pg_sys::CommandTag::CMDTAG_SET)
        {
            return false;
        }
        pg_sys::PreventInTransactionBlock(true, c"SET lakeshared.complete_discard".as_ptr());
        discard_remaining_state();
    }
    true
}

/// Discards what `DISCARD ALL` keeps.
///
/// # Safety
/// A transaction must be open, and no query may be running.
pub(crate) unsafe fn discard_remaining_state() {
    // SAFETY: the caller's guarantee excludes other users of the placeholders.
    unsafe {
        for setting in list_settings() {
            if is_unset_placeholder(&*setting) {
                RemovePlaceholderVariable(setting);
            }
        }
        discard_compiled_code();
    }
}

/// Returns whether the session has a random seed, a replication origin, a running backup or a temporary
/// replication slot. `DISCARD ALL` keeps those.
fn has_process_state() -> bool {
    // SAFETY: the variables belong to this thread, and only this process stores its ID in a slot.
    unsafe {
        let is_own_slot = |index| {
            let slots = (&raw const (*pg_sys::ReplicationSlotCtl).replication_slots)
                .cast::<pg_sys::ReplicationSlot>();
            (&raw const (*slots.add(index)).active_pid).read_volatile() == pg_sys::MyProcPid
        };
        HasExplicitRandomSeed
            || pg_sys::replorigin_session_origin != 0
            || pg_sys::get_backup_status() != pg_sys::SessionBackupState::SESSION_BACKUP_NONE
            || (0..pg_sys::max_replication_slots as usize).any(is_own_slot)
    }
}

fn find_temporary_schema() -> Option<Oid> {
    let (mut schema, mut toast_schema) = (Oid::INVALID, Oid::INVALID);
    // SAFETY: the function only copies two variables.
    unsafe { pg_sys::GetTempNamespaceState(&mut schema, &mut toast_schema) };
    (schema != Oid::INVALID).then_some(schema)
}

/// Each object in a schema depends on it.
fn has_temporary_object() -> bool {
    let mut is_found = false;
    if let Some(schema) = find_temporary_schema() {
        let oids = [pg_sys::NamespaceRelationId, schema];
        scan_by_oids(
            DEPENDENCY_CATALOG,
            REFERENCED_CLASS_ATTRIBUTE,
            oids,
            |_, _| is_found = true,
        );
    }
    is_found
}

/// Visits each row of a catalog that has `oids` in two consecutive columns. A transaction must be open.
pub(crate) fn scan_by_oids(
    [table_oid, index_oid]: [Oid; 2],
    first_attribute: pg_sys::AttrNumber,
    oids: [Oid; 2],
    mut visit_row: impl FnMut(pg_sys::HeapTuple, pg_sys::TupleDesc),
) {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut keys = [pg_sys::ScanKeyData::default(); 2];
    // SAFETY: the keys outlive the scan, and an abort of the transaction ends it.
    unsafe {
        for ((key, attribute), oid) in keys.iter_mut().zip(first_attribute..).zip(oids) {
            let (strategy, function) = (pg_sys::BTEqualStrategyNumber, pg_sys::F_OIDEQ);
            pg_sys::ScanKeyInit(key, attribute, strategy as _, function.into(), oid.into());
        }
        let table = pg_sys::table_open(table_oid, lock_mode);
        let scan =
            pg_sys::systable_beginscan(table, index_oid, true, null_mut(), 2, keys.as_mut_ptr());
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            visit_row(row, (*table).rd_att);
        }
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(table, lock_mode);
    }
}

/// `pg_locks` would copy the locks of every process.
fn has_advisory_lock() -> bool {
    // SAFETY: each list of `MyProc` holds `PROCLOCK`s, and is read under its partition's lock. As in
    // `LockReleaseAll`, an empty one is skipped: other processes add only locks on relations.
    (0..pg_sys::NUM_LOCK_PARTITIONS as usize).any(|partition| unsafe {
        let head = &raw mut (*pg_sys::MyProc).myProcLocks[partition].head;
        if (&raw const (*head).next).read_volatile() == head {
            return false;
        }
        let lock = &raw mut (*pg_sys::MainLWLockArray
            .add(pg_sys::LOCK_MANAGER_LWLOCK_OFFSET as usize + partition))
        .lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_SHARED);
        let links = std::iter::successors(Some((*head).next), |link| Some((**link).next));
        let is_found = links.take_while(|link| *link != head).any(|link| {
            let entry = link
                .byte_sub(offset_of!(pg_sys::PROCLOCK, procLink))
                .cast::<pg_sys::PROCLOCK>();
            u32::from((*(*entry).tag.myLock).tag.locktag_lockmethodid) == pg_sys::USER_LOCKMETHOD
        });
        pg_sys::LWLockRelease(lock);
        is_found
    })
}
