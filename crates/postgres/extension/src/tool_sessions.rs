//! The login of commands and health checks, which prove that they have the cluster secret.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char};
use std::sync::OnceLock;

use lakeshared_config::ClusterConfig;
use lakeshared_net::{TOOL_APPLICATION_NAME, TOOL_ROLE, derive_tool_password};
use pgrx::pg_sys::Oid;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

type PasswordHook = unsafe extern "C-unwind" fn(*const c_char, *const c_char) -> *mut c_char;

unsafe extern "C-unwind" {
    static mut role_password_hook: Option<PasswordHook>;
    static mut session_database_hook: Option<extern "C" fn() -> Oid>;
    fn pg_be_scram_build_secret(password: *const c_char) -> *mut c_char;
}

static PASSWORD: OnceLock<CString> = OnceLock::new();

thread_local! {
    static DATABASE_OID: Cell<Oid> = const { Cell::new(Oid::INVALID) };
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
            return std::ptr::null_mut();
        }
        let name = CStr::from_ptr(application_name).to_string_lossy();
        let Some((suffix, password)) = name.strip_prefix(TOOL_APPLICATION_NAME).zip(PASSWORD.get())
        else {
            return std::ptr::null_mut();
        };
        DATABASE_OID.set(suffix.parse().map_or(Oid::INVALID, Oid::from_u32));
        pg_guard_ffi_boundary(|| pg_be_scram_build_secret(password.as_ptr()))
    }
}

extern "C" fn get_database_oid() -> Oid {
    DATABASE_OID.get()
}
