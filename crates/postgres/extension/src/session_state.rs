//! The read-only setting from which a proxy learns whether a session can move, and with which settings.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::mem::offset_of;

use pgrx::pg_sys::{self, GucContext::PGC_USERSET, GucSource::PGC_S_SESSION, Oid};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

/// PostgreSQL needs a variable, but shows the result of `show_session_state`.
static SESSION_STATE: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);

thread_local! {
    static OUTPUT_BUFFER: RefCell<CString> = RefCell::default();
}

pub(crate) fn define_setting() {
    // SAFETY: the hook's result is valid until its next call, and PostgreSQL copies it at once.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.session_state",
            c"Shows the names of the settings that the session has changed.",
            c"It shows \"pinned\" if the session has temporary objects, advisory locks or privileged settings.",
            &SESSION_STATE,
            GucContext::Internal,
            GucFlags::DISALLOW_IN_FILE | GucFlags::NO_SHOW_ALL,
            None,
            None,
            Some(show_session_state),
        );
    }
}

#[pg_guard]
extern "C-unwind" fn show_session_state() -> *const c_char {
    let Some(names) =
        list_changed_settings().filter(|_| !has_temporary_schema() && !has_advisory_lock())
    else {
        return c"pinned".as_ptr();
    };
    OUTPUT_BUFFER.with_borrow_mut(|buffer| {
        *buffer = CString::new(names.join(&b',')).expect("a name has no null byte");
        buffer.as_ptr()
    })
}

/// Includes custom settings, which `pg_settings` omits. Returns `None` if one needs a privilege.
fn list_changed_settings() -> Option<Vec<Vec<u8>>> {
    let (mut count, mut names) = (0, Vec::new());
    // SAFETY: PostgreSQL returns `count` valid pointers, and each setting's name is a C string.
    unsafe {
        let pointers = pg_sys::get_guc_variables(&mut count);
        for setting in std::slice::from_raw_parts(pointers, count as usize)
            .iter()
            .map(|pointer| &**pointer)
        {
            let name = CStr::from_ptr(setting.name);
            // `seed` and the settings of one transaction have this flag. `is_superuser` follows the role.
            if setting.source == PGC_S_SESSION
                && setting.flags as u32 & pg_sys::GUC_NO_RESET == 0
                && name != c"is_superuser"
            {
                names.push((setting.context == PGC_USERSET).then(|| name.to_bytes().to_vec())?);
            }
        }
    }
    Some(names)
}

fn has_temporary_schema() -> bool {
    let (mut schema, mut toast_schema) = (Oid::INVALID, Oid::INVALID);
    // SAFETY: the function only copies two variables.
    unsafe { pg_sys::GetTempNamespaceState(&mut schema, &mut toast_schema) };
    schema != Oid::INVALID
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
