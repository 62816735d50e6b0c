//! Verifies the client address that a proxy forwards, and ends the backend if the proxy's host fails.

use std::ffi::{CStr, c_char};
use std::os::fd::{BorrowedFd, RawFd};
use std::ptr::null_mut;

use lakeshared_net::{
    ForwardedClient, PEER_CHECK_INTERVAL, PeerState, configure_socket, read_peer_state,
    set_frequent_probes,
};
use nix::sys::signal::{SigSet, SigmaskHow, Signal, kill};
use pgrx::pg_sys::{self, AsPgCStr};
use pgrx::{error, pg_guard};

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
        // The socket is the first field of `Port`, which pgrx declares as opaque.
        if let Err(cause) = watch_proxy(*pg_sys::MyProcPort.cast()) {
            error!("cannot watch the proxy's connection: {cause}");
        }
        crate::compiled_code::install_plugin();
        if value.ends_with(lakeshared_net::session_move::VERSION_SUFFIX) {
            crate::session_move::install_hooks();
        }
        *uses_tls = client.uses_tls;
        client.address.to_string().as_pg_cstr()
    }
}

/// Any thread can call it. Other processes also read this field without a lock.
fn has_open_transaction() -> bool {
    // SAFETY: the pointer is null or points to shared memory, which stays mapped until the exit.
    unsafe {
        let process = (&raw const pg_sys::MyProc).read_volatile();
        !process.is_null() && (&raw const (*process).vxid.lxid).read_volatile() != 0
    }
}

extern "C-unwind" fn restore_probe_interval(_status: std::ffi::c_int, socket: pg_sys::Datum) {
    let _ = set_frequent_probes(socket.value() as RawFd, false);
}

/// A thread does it, because a backend that runs a statement or waits for a lock does not use its socket.
fn watch_proxy(socket: RawFd) -> std::io::Result<()> {
    // SAFETY: a backend's socket stays open until the process exits.
    configure_socket(&unsafe { BorrowedFd::borrow_raw(socket) })?;
    // SAFETY: the callback raises no error.
    unsafe { pg_sys::on_proc_exit(Some(restore_probe_interval), socket.into()) };
    let watch_socket = move || {
        while read_peer_state(socket) == PeerState::Reachable {
            // An idle session can exit with an unsent result, which frequent probes would discard early.
            let _ = set_frequent_probes(socket, has_open_transaction());
            std::thread::sleep(PEER_CHECK_INTERVAL);
        }
        kill(nix::unistd::getpid(), Signal::SIGTERM)
    };
    // The thread inherits the mask, so PostgreSQL's handlers never run on it.
    let previous_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let builder = std::thread::Builder::new().name("proxy watch".to_owned());
    let result = builder.spawn(watch_socket);
    previous_mask.thread_set_mask()?;
    result.map(drop)
}
