//! Verifies the client address that a proxy forwards.

use std::ffi::{CStr, c_char};
use std::ptr::null_mut;

use lakeshared_net::ForwardedClient;
use pgrx::pg_guard;
use pgrx::pg_sys::AsPgCStr;

use crate::status::CLUSTER;

type Hook = unsafe extern "C-unwind" fn(*const c_char, *mut bool) -> *mut c_char;

unsafe extern "C-unwind" {
    static mut forwarded_client_hook: Option<Hook>;
}

pub(crate) fn install_hook() {
    // SAFETY: the postmaster has one thread.
    unsafe { forwarded_client_hook = Some(verify_client) };
}

#[pg_guard]
unsafe extern "C-unwind" fn verify_client(
    value: *const c_char,
    uses_tls: *mut bool,
) -> *mut c_char {
    let config = CLUSTER.get().expect("the library is preloaded");
    // SAFETY: PostgreSQL passes a C string, and a pointer to one of its variables.
    unsafe {
        let value = CStr::from_ptr(value).to_string_lossy();
        let Some(client) = ForwardedClient::verify_parameter(&value, &config.cluster_secret.0)
        else {
            return null_mut();
        };
        crate::compiled_code::install_plugin();
        if value.ends_with(lakeshared_net::session_move::VERSION_SUFFIX) {
            crate::session_move::install_hooks();
        }
        *uses_tls = client.uses_tls;
        client.address.to_string().as_pg_cstr()
    }
}
