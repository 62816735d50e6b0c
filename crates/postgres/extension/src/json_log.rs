//! Writes PostgreSQL's messages as JSON lines, with the keys that the nodes' own messages have.

use std::ffi::{CStr, c_char};
use std::io::Write;
use std::sync::OnceLock;
use std::time::SystemTime;

use pgrx::pg_sys;
use serde_json::{Map, Value};

static PREVIOUS_HOOK: OnceLock<pg_sys::emit_log_hook_type> = OnceLock::new();

pub fn install_hook() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        PREVIOUS_HOOK.get_or_init(|| pg_sys::emit_log_hook);
        pg_sys::emit_log_hook = Some(emit_message);
    }
}

/// Returns the level among those of the nodes, and PostgreSQL's name for it.
fn get_level_names(level: u32) -> (&'static str, &'static str) {
    match level {
        pg_sys::PANIC.. => ("ERROR", "PANIC"),
        pg_sys::FATAL => ("ERROR", "FATAL"),
        pg_sys::PGERROR => ("ERROR", "ERROR"),
        pg_sys::WARNING.. => ("WARN", "WARNING"),
        pg_sys::NOTICE => ("INFO", "NOTICE"),
        pg_sys::INFO => ("INFO", "INFO"),
        pg_sys::LOG.. => ("INFO", "LOG"),
        _ => ("DEBUG", "DEBUG"),
    }
}

unsafe extern "C-unwind" fn emit_message(error: *mut pg_sys::ErrorData) {
    // SAFETY: PostgreSQL passes a valid message, on the main thread.
    unsafe {
        if let Some(Some(hook)) = PREVIOUS_HOOK.get() {
            hook(error);
        }
        if (*error).output_to_server {
            let line = Value::Object(build_fields(&*error)).to_string() + "\n";
            // One write keeps the lines of concurrent processes apart. A failure cannot be logged.
            let _ = std::io::stderr().write_all(line.as_bytes());
            (*error).output_to_server = false;
        }
    }
}

/// # Safety
///
/// The caller is PostgreSQL's main thread, and `error` is the message that it is reporting.
unsafe fn build_fields(error: &pg_sys::ErrorData) -> Map<String, Value> {
    let (level, severity) = get_level_names(error.elevel.cast_unsigned());
    let timestamp = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    let decode_symbol = |index| char::from(b'0' + (error.sqlerrcode >> (6 * index) & 0x3f) as u8);
    let sqlstate: String = (0..5).map(decode_symbol).collect();
    let mut fields = Map::from_iter([
        ("timestamp".to_owned(), timestamp.into()),
        ("level".to_owned(), level.into()),
        ("target".to_owned(), "postgres".into()),
        ("severity".to_owned(), severity.into()),
        ("sqlstate".to_owned(), sqlstate.into()),
        ("pid".to_owned(), std::process::id().into()),
    ]);
    let mut add_text = |name: &str, text: *const c_char| {
        // SAFETY: each pointer below is null or points to a C string.
        let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            fields.insert(name.to_owned(), text.to_string_lossy().into());
        }
    };
    add_text("message", error.message);
    add_text("detail", error.detail);
    add_text("detail", error.detail_log);
    add_text("hint", error.hint);
    if !error.hide_ctx {
        add_text("context", error.context);
    }
    // SAFETY: only this thread changes the variables, and looking up a setting raises no error.
    unsafe {
        let is_log = severity == "LOG" && pg_sys::log_min_error_statement <= pg_sys::PGERROR as i32;
        if !error.hide_stmt && (is_log || error.elevel >= pg_sys::log_min_error_statement) {
            add_text("statement", pg_sys::debug_query_string);
        }
        let user = pg_sys::GetConfigOption(c"session_authorization".as_ptr(), true, false);
        add_text("user", user);
        add_text("application_name", pg_sys::application_name);
        fields.insert(
            "database_oid".to_owned(),
            pg_sys::MyDatabaseId.to_u32().into(),
        );
    }
    fields
}
