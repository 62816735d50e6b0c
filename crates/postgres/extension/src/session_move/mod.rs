//! Exports and imports the session of a proxy's client; `lakeshared_net::session_move` has the messages.
//!
//! [`import_session`] enforces the rule of a move: it reads the state back, and fails unless that is the
//! exported one. Nothing here runs SQL or takes a transaction snapshot.

#![allow(non_snake_case)]

mod login;
mod settings;
mod statements;

use std::cell::Cell;
use std::ffi::{CStr, CString, c_int, c_void};
use std::ptr::null_mut;

use lakeshared_extension_ffi::headers::ReaderHooks;
use lakeshared_net::session_move::{Export, MESSAGE_TYPE, MoveRequest, SessionState};
use pgrx::pg_sys::{CachedPlanSource, NodeTag, StringInfo};
use pgrx::prelude::*;
use serde::de::DeserializeOwned;

use crate::library_use::list_loaded_paths;
use crate::session_state::{can_move, discard_remaining_state, is_sharable};

/// `PQ_LARGE_MESSAGE_LIMIT`, less a margin for the enclosing request.
const MAX_STATE_BYTES: usize = (1 << 30) - 1024;

thread_local! {
    /// Whether the backend has had a session, which the next import must discard.
    static IS_USED: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C-unwind" {
    static mut session_move_hook:
        Option<unsafe extern "C-unwind" fn(StringInfo, *mut *mut CachedPlanSource)>;
    static reader_hooks: *const ReaderHooks;
    static mut listenChannels: *mut pg_sys::List;
}

#[pg_guard]
unsafe extern "C-unwind" {
    fn DiscardCommand(statement: *mut pg_sys::DiscardStmt, is_top_level: bool);
    fn assign_transaction_timeout(value: c_int, extra: *mut c_void);
}

/// Must precede the authentication of a proxy's connection.
pub(crate) fn install_hooks() {
    login::install_hooks();
    statements::install_hooks();
    // SAFETY: the variable belongs to this thread.
    unsafe { session_move_hook = Some(handle_request) };
}

fn refuse_session(reason: &str) -> ! {
    ereport!(
        ERROR,
        PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
        reason.to_owned()
    );
}

/// # Safety
/// `message` must hold a message's body.
unsafe fn decode_body<T: DeserializeOwned>(message: StringInfo) -> T {
    // SAFETY: the caller's guarantee.
    let body =
        unsafe { std::slice::from_raw_parts((*message).data.cast(), (*message).len as usize) };
    postcard::from_bytes(body).unwrap_or_else(|error| error!("invalid message of a proxy: {error}"))
}

fn send_message(body: &[u8]) {
    let mut buffer = pg_sys::StringInfoData::default();
    // SAFETY: the first call initializes `buffer`, and the last one frees it.
    unsafe {
        pg_sys::pq_beginmessage(&mut buffer, MESSAGE_TYPE as _);
        pg_sys::pq_sendbytes(&mut buffer, body.as_ptr().cast(), body.len() as c_int);
        pg_sys::pq_endmessage(&mut buffer);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_request(
    message: StringInfo,
    unnamed_statement: *mut *mut CachedPlanSource,
) {
    // SAFETY: PostgreSQL passes the message, and a pointer to its variable, between two commands.
    unsafe {
        if pg_sys::IsTransactionOrTransactionBlock() {
            refuse_session("a session cannot move during a transaction");
        }
        match decode_body(message) {
            MoveRequest::Export => {
                let encode =
                    |export| postcard::to_stdvec(&export).expect("the types are encodable");
                let body = encode(export_session(*unnamed_statement));
                match body.len() <= MAX_STATE_BYTES {
                    true => send_message(&body),
                    false => send_message(&encode(None)),
                }
            }
            MoveRequest::Import(state) => import_session(state, unnamed_statement),
        }
    }
}

/// A reader selects its view of the catalogs as for a statement with `statement_tag`.
///
/// # Safety
/// No transaction may be open.
unsafe fn run_transaction<T>(statement_tag: NodeTag, operation: impl FnOnce() -> T) -> T {
    // SAFETY: the caller's guarantee.
    unsafe {
        let caller_context = pg_sys::CurrentMemoryContext;
        pg_sys::StartTransactionCommand();
        assign_transaction_timeout(0, null_mut());
        if let Some(begin_statement) = reader_hooks
            .as_ref()
            .and_then(|hooks| hooks.begin_statement)
        {
            let mut statement = pg_sys::Node {
                type_: statement_tag,
            };
            pg_sys::ffi::pg_guard_ffi_boundary(|| begin_statement((&raw mut statement).cast()));
        }
        let result = operation();
        pg_sys::CommitTransactionCommand();
        // The commit has switched to `TopMemoryContext`, which is never reset.
        pg_sys::CurrentMemoryContext = caller_context;
        result
    }
}

/// # Safety
/// No transaction may be open.
unsafe fn export_session(unnamed_statement: *mut CachedPlanSource) -> Option<Export> {
    IS_USED.set(true);
    // SAFETY: the caller's guarantee. The variable belongs to this thread.
    unsafe {
        run_transaction(NodeTag::T_VariableShowStmt, || {
            if !(can_move() && listenChannels.is_null() && pg_sys::ThereAreNoReadyPortals()) {
                return None;
            }
            Some(Export {
                state: read_state(unnamed_statement)?,
                is_reusable: is_sharable() && !login::is_outdated(),
            })
        })
    }
}

/// Returns `None` if a setting or a statement cannot move.
///
/// # Safety
/// `unnamed_statement` must be null or valid.
unsafe fn read_state(unnamed_statement: *mut CachedPlanSource) -> Option<SessionState> {
    // SAFETY: the caller's guarantee. The functions read this backend's variables.
    unsafe {
        Some(SessionState {
            encoding: CStr::from_ptr(pg_sys::GetDatabaseEncodingName()).into(),
            login: login::get_login_state(),
            session_role_oid: pg_sys::GetSessionUserId().to_u32(),
            current_role_oid: pg_sys::GetUserId().to_u32(),
            settings: settings::read_settings()?,
            statements: statements::read_statements(unnamed_statement)?,
            unset_names: settings::list_unset_names(),
            library_paths: list_loaded_paths(),
            counters: settings::read_counters(),
        })
    }
}

/// The proxy closes the connection after an error.
///
/// # Safety
/// No transaction may be open, and `unnamed_statement` must point to PostgreSQL's variable.
unsafe fn import_session(
    state: Option<SessionState>,
    unnamed_statement: *mut *mut CachedPlanSource,
) {
    // SAFETY: the caller's guarantee. A placeholder can be removed only in a later transaction than
    // its reset, which stacks its value.
    unsafe {
        pg_sys::pgstat_report_activity(pg_sys::BackendState::STATE_RUNNING, c"".as_ptr());
        if IS_USED.replace(true) {
            run_transaction(NodeTag::T_DiscardStmt, || {
                login::check_reuse(state.as_ref().map(|state| &state.login));
                let mut statement = pg_sys::DiscardStmt {
                    type_: NodeTag::T_DiscardStmt,
                    target: pg_sys::DiscardMode::DISCARD_ALL,
                };
                DiscardCommand(&mut statement, true);
                if let Some(statement) = unnamed_statement.replace(null_mut()).as_mut() {
                    pg_sys::DropCachedPlan(statement);
                }
            });
            run_transaction(NodeTag::T_VariableShowStmt, || discard_remaining_state());
        }
        let Some(state) = state else {
            return settings::write_counters(&[]);
        };
        run_transaction(NodeTag::T_DiscardStmt, || {
            for path in &state.library_paths {
                pg_sys::load_file(path.as_ptr(), false);
            }
            settings::apply_settings(&state.settings, &state.unset_names);
            assign_transaction_timeout(0, null_mut());
            statements::create_statements(&state.statements, unnamed_statement);
        });
        settings::write_counters(&state.counters);
        let result = read_state(*unnamed_statement);
        if let Some(subject) = find_difference(&state, result) {
            refuse_session(&format!("{subject} would differ"));
        }
    }
}

/// Libraries and the names of custom settings can remain from the backend's start or earlier sessions.
fn find_difference(expected: &SessionState, actual: Option<SessionState>) -> Option<String> {
    let Some(mut actual) = actual else {
        return Some("the session's state".into());
    };
    actual.library_paths.clone_from(&expected.library_paths);
    actual.unset_names.clone_from(&expected.unset_names);
    (actual != *expected).then(|| {
        let mut settings = actual.settings.iter().chain(&expected.settings);
        let setting = settings.find(|setting| {
            !(actual.settings.contains(setting) && expected.settings.contains(setting))
        });
        match setting {
            Some(setting) => format!("the setting \"{}\"", setting.name.to_string_lossy()),
            None if actual.statements != expected.statements => "a prepared statement".into(),
            None => "the session's role or database".into(),
        }
    })
}

/// # Safety
/// `text` must be a C string.
unsafe fn copy_string(text: *const std::ffi::c_char) -> CString {
    // SAFETY: the caller's guarantee.
    unsafe { CStr::from_ptr(text).into() }
}
