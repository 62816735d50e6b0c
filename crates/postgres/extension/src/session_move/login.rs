//! What a backend checks and resolves only at its login.

use std::cell::{Cell, OnceCell};
use std::ffi::{c_char, c_int};
use std::ptr::null_mut;

use lakeshared_extension_ffi::headers::PQcommMethods;
use lakeshared_net::session_move::{LoginDefault, LoginState, MESSAGE_TYPE};
use pgrx::pg_sys::{GucSource, Oid, SysCacheIdentifier};
use pgrx::prelude::*;

use super::settings::has_default_as_of;
use super::{MAX_STATE_BYTES, copy_string, decode_body, refuse_session, send_message};
use crate::session_state::scan_by_oids;

/// `pg_db_role_setting`, its index on the first two columns, and the number of `setconfig`.
const ROLE_SETTING_CATALOG: [Oid; 2] = [Oid::from_u32(2964), Oid::from_u32(2965)];
const CONFIG_ATTRIBUTE: c_int = 3;

thread_local! {
    static LOGIN_STATE: OnceCell<LoginState> = const { OnceCell::new() };
    /// When the access rules of the login were loaded.
    static RELOAD_TIME: Cell<pg_sys::TimestampTz> = const { Cell::new(0) };
    /// The `xmin` of the database's row at the login.
    static DATABASE_VERSION: Cell<Option<pg_sys::TransactionId>> = const { Cell::new(None) };
    static IS_OUTDATED: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C-unwind" {
    static mut login_settings_hook: Option<extern "C-unwind" fn()>;
    static mut IsMovedSession: bool;
    static PqCommMethods: *const PQcommMethods;
}

#[pg_guard]
unsafe extern "C-unwind" {
    fn pq_startmsgread();
    fn pq_getbyte() -> c_int;
    fn pq_getmessage(message: pg_sys::StringInfo, max_bytes: c_int) -> c_int;
}

pub(super) fn install_hooks() {
    extern "C-unwind" fn handle_invalidation(_: pg_sys::Datum, _cache: c_int, _hash: u32) {
        mark_outdated();
    }
    // SAFETY: the variables belong to this thread, and the callback raises no error.
    unsafe {
        login_settings_hook = Some(apply_login_settings);
        RELOAD_TIME.set(pg_sys::PgReloadTime);
        // Access rules, startup parameters and defaults can depend on any role.
        for cache in [
            SysCacheIdentifier::AUTHOID,
            SysCacheIdentifier::AUTHMEMROLEMEM,
            SysCacheIdentifier::PARAMETERACLOID,
        ] {
            let argument = pg_sys::Datum::null();
            pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(handle_invalidation), argument);
        }
    }
}

/// Keeps the backend from getting another session.
pub(super) fn mark_outdated() {
    IS_OUTDATED.set(true);
}

pub(super) fn is_outdated() -> bool {
    // SAFETY: the variable belongs to this thread.
    IS_OUTDATED.get() || RELOAD_TIME.get() != unsafe { pg_sys::PgReloadTime }
}

pub(super) fn get_login_state() -> LoginState {
    LOGIN_STATE.with(|state| state.get().expect("the login has finished").clone())
}

/// Raises an error unless a new backend would accept the session of `login`, and start as this one
/// did. `None` stands for a new session.
pub(super) fn check_reuse(login: Option<&LoginState>) {
    let has_same_state = match login {
        Some(login) => *login == get_login_state(),
        // A reader resolves a relative time, such as `yesterday`, once for each login.
        None => read_login_state() == get_login_state() && !has_default_as_of(),
    };
    let has_same_database =
        read_database_version().is_some_and(|version| Some(version) == DATABASE_VERSION.get());
    if !has_same_state || !has_same_database || is_outdated() {
        refuse_session("the login's defaults, roles, database or access rules have changed");
    }
}

/// Returns `None` if a login would fail or run a trigger.
fn read_database_version() -> Option<pg_sys::TransactionId> {
    // SAFETY: a transaction is open, and the row is read before its release.
    unsafe {
        let (database_oid, cache) = (pg_sys::MyDatabaseId, SysCacheIdentifier::DATABASEOID);
        let row = pg_sys::SearchSysCache1(cache as _, database_oid.into()).as_mut()?;
        let database = &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_database>(row);
        let version = (database.datallowconn && !database.dathasloginevt)
            .then_some((*row.t_data).t_choice.t_heap.t_xmin);
        pg_sys::ReleaseSysCache(row);
        let privilege = pg_sys::object_aclcheck(
            pg_sys::DatabaseRelationId,
            database_oid,
            pg_sys::GetAuthenticatedUserId(),
            pg_sys::ACL_CONNECT.into(),
        );
        version.filter(|_| privilege == pg_sys::AclResult::ACLCHECK_OK)
    }
}

/// The defaults are in the order in which PostgreSQL applies them.
fn read_login_state() -> LoginState {
    // SAFETY: the functions read this backend's variables.
    let (database, role) = unsafe { (pg_sys::MyDatabaseId, pg_sys::GetAuthenticatedUserId()) };
    let mut defaults = Vec::new();
    for (oids, source) in [
        ([database, role], GucSource::PGC_S_DATABASE_USER),
        ([Oid::INVALID, role], GucSource::PGC_S_USER),
        ([database, Oid::INVALID], GucSource::PGC_S_DATABASE),
        ([Oid::INVALID; 2], GucSource::PGC_S_GLOBAL),
    ] {
        // SAFETY: a transaction is open. The column is an array of text, which yields lists of C strings.
        scan_by_oids(ROLE_SETTING_CATALOG, 1, oids, |row, descriptor| unsafe {
            let mut is_null = false;
            let value = pg_sys::heap_getattr(row, CONFIG_ATTRIBUTE, descriptor, &mut is_null);
            let (mut names, mut values) = (null_mut(), null_mut());
            if !is_null {
                let array = pg_sys::pg_detoast_datum(value.cast_mut_ptr());
                pg_sys::TransformGUCArray(array.cast(), &mut names, &mut values);
            }
            let [names, values] = [names, values].map(|list| pgrx::PgList::<c_char>::from_pg(list));
            defaults.extend(
                (names.iter_ptr().zip(values.iter_ptr())).map(|(name, value)| LoginDefault {
                    name: copy_string(name),
                    value: copy_string(value),
                    source,
                }),
            );
        });
    }
    LoginState {
        database_oid: database.to_u32(),
        role_oid: role.to_u32(),
        defaults,
    }
}

/// Returns the login of the session that moves to this backend, or `None` for a new session.
fn request_login_state() -> Option<LoginState> {
    send_message(&[]);
    // SAFETY: the authentication has finished, so no other message is being read.
    unsafe {
        let flush = (*PqCommMethods).flush.expect("each method is set");
        pg_sys::ffi::pg_guard_ffi_boundary(|| flush());
        let message = pg_sys::makeStringInfo();
        pq_startmsgread();
        if pq_getbyte() != c_int::from(MESSAGE_TYPE)
            || pq_getmessage(message, MAX_STATE_BYTES as _) != 0
        {
            refuse_session("the proxy has not sent the session's login");
        }
        decode_body(message)
    }
}

/// Returns false, after a warning, if PostgreSQL rejects the value.
fn apply_default(default: &LoginDefault) -> bool {
    // SAFETY: both are C strings. As in `ApplySetting`, the privilege was checked when the row was stored.
    let result = unsafe {
        pg_sys::set_config_option(
            default.name.as_ptr(),
            default.value.as_ptr(),
            pg_sys::GucContext::PGC_SUSET,
            default.source,
            pg_sys::GucAction::GUC_ACTION_SET,
            true,
            0,
            false,
        )
    };
    result != 0
}

#[pg_guard]
extern "C-unwind" fn apply_login_settings() {
    DATABASE_VERSION.set(read_database_version());
    let mut state = read_login_state();
    match request_login_state() {
        None => state.defaults.retain(apply_default),
        Some(login) if login.database_oid != state.database_oid => {
            refuse_session("another database now has the name of the session's database")
        }
        Some(login) if login.role_oid != state.role_oid => {
            refuse_session("another role now has the name of the session's role")
        }
        Some(login) => {
            state = login;
            for default in &state.defaults {
                if !apply_default(default) {
                    mark_outdated();
                }
            }
            // SAFETY: the variable belongs to this thread.
            unsafe { IsMovedSession = true };
        }
    }
    LOGIN_STATE.with(|cell| cell.set(state).ok());
}
