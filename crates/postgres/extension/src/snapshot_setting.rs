//! The read-only setting from which commands and health checks read their snapshot's LSN. Unlike
//! `lakeshared.snapshot_lsn()`, it also exists in a database without the extension.

use std::cell::RefCell;
use std::ffi::{CString, c_char};

use lakeshared_extension_commit::get_active_snapshot_lsn;
use lakeshared_types::Lsn;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

/// PostgreSQL needs a variable, but shows the result of `show_snapshot_lsn`.
static SNAPSHOT_LSN: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);

thread_local! {
    static OUTPUT_BUFFER: RefCell<CString> = RefCell::default();
}

pub(crate) fn define_setting() {
    // SAFETY: the hook's result is valid until its next call, and PostgreSQL copies it at once.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.snapshot_lsn",
            c"Shows the LSN of the active snapshot.",
            c"An empty string means that the statement has no snapshot with an LSN.",
            &SNAPSHOT_LSN,
            GucContext::Internal,
            GucFlags::DISALLOW_IN_FILE | GucFlags::NO_SHOW_ALL,
            None,
            None,
            Some(show_snapshot_lsn),
        );
    }
}

#[pg_guard]
extern "C-unwind" fn show_snapshot_lsn() -> *const c_char {
    let text = get_active_snapshot_lsn().map_or_else(String::new, |lsn| Lsn(lsn).to_string());
    OUTPUT_BUFFER.with_borrow_mut(|buffer| {
        *buffer = CString::new(text).expect("an LSN has no null byte");
        buffer.as_ptr()
    })
}
