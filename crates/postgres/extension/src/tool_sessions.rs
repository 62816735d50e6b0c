//! The login of commands and health checks, which prove that they have the cluster secret.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char};
use std::ptr::null_mut;
use std::sync::OnceLock;

use lakeshared_config::ClusterConfig;
use lakeshared_net::{ANY_DATABASE_SUFFIX, TOOL_APPLICATION_NAME, TOOL_ROLE, derive_tool_password};
use pgrx::pg_sys::Oid;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

type PasswordHook = unsafe extern "C-unwind" fn(*const c_char, *const c_char) -> *mut c_char;

unsafe extern "C-unwind" {
    static mut role_password_hook: Option<PasswordHook>;
    static mut session_database_hook: Option<extern "C-unwind" fn() -> Oid>;
    pub(crate) fn pg_be_scram_build_secret(password: *const c_char) -> *mut c_char;
}

/// It follows [`TOOL_APPLICATION_NAME`] in the sessions of a branch's initial script.
pub(crate) const SCRIPT_SUFFIX: &str = "script";

static PASSWORD: OnceLock<CString> = OnceLock::new();

thread_local! {
    static IS_TOOL_SESSION: Cell<bool> = const { Cell::new(false) };
    static IS_SCRIPT_SESSION: Cell<bool> = const { Cell::new(false) };
    static DATABASE_OID: Cell<Oid> = const { Cell::new(Oid::INVALID) };
    static ACCEPTS_ANY_DATABASE: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the session's login needs the cluster secret.
pub(crate) fn is_tool_session() -> bool {
    IS_TOOL_SESSION.get()
}

pub(crate) fn is_script_session() -> bool {
    IS_SCRIPT_SESSION.get()
}

pub(crate) fn install_hooks(config: &ClusterConfig) {
    let password = derive_tool_password(&config.cluster_secret.0);
    PASSWORD.get_or_init(|| CString::new(password).expect("the password is hexadecimal"));
    // SAFETY: the postmaster has one thread.
    unsafe {
        role_password_hook = Some(build_tool_secret);
        session_database_hook = Some(get_database_oid);
    }
}

/// Returns a SCRAM secret, or null unless the client claims to be a tool. May raise errors.
#[pg_guard]
unsafe extern "C-unwind" fn build_tool_secret(
    role: *const c_char,
    application_name: *const c_char,
) -> *mut c_char {
    // SAFETY: PostgreSQL passes C strings, of which only `application_name` can be null.
    unsafe {
        if application_name.is_null() || CStr::from_ptr(role).to_bytes() != TOOL_ROLE.as_bytes() {
            return null_mut();
        }
        let name = CStr::from_ptr(application_name).to_string_lossy();
        let Some((suffix, password)) = name.strip_prefix(TOOL_APPLICATION_NAME).zip(PASSWORD.get())
        else {
            return null_mut();
        };
        IS_TOOL_SESSION.set(true);
        IS_SCRIPT_SESSION.set(suffix == SCRIPT_SUFFIX);
        DATABASE_OID.set(suffix.parse().map_or(Oid::INVALID, Oid::from_u32));
        ACCEPTS_ANY_DATABASE.set(suffix == ANY_DATABASE_SUFFIX);
        pg_guard_ffi_boundary(|| pg_be_scram_build_secret(password.as_ptr()))
    }
}

#[pg_guard]
extern "C-unwind" fn get_database_oid() -> Oid {
    match ACCEPTS_ANY_DATABASE.get() {
        true => select_database().unwrap_or(Oid::INVALID),
        false => DATABASE_OID.get(),
    }
}

/// Returns a database that accepts connections: `postgres`, or else the one with the lowest OID.
/// Templates come last, because their sessions and `CREATE DATABASE` wait for each other.
fn select_database() -> Option<Oid> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut candidates = Vec::new();
    // SAFETY: the hook runs in the transaction of the authentication, which can read shared catalogs.
    unsafe {
        let table = pg_sys::table_open(pg_sys::DatabaseRelationId, lock_mode);
        let scan =
            pg_sys::systable_beginscan(table, Oid::INVALID, false, null_mut(), 0, null_mut());
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            let database = &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_database>(row);
            if database.datallowconn && database.datconnlimit != pg_sys::DATCONNLIMIT_INVALID_DB {
                let has_other_name = CStr::from_ptr(database.datname.data.as_ptr()) != c"postgres";
                candidates.push((
                    has_other_name,
                    database.datistemplate,
                    database.oid.to_u32(),
                ));
            }
        }
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(table, lock_mode);
    }
    candidates
        .into_iter()
        .min()
        .map(|(_, _, oid)| Oid::from_u32(oid))
}
