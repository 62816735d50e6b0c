//! Keeps errors consistent with a transaction's outcome: any error but 08007 means a rollback.

use std::cell::Cell;

use lakeshared_extension_pages::log_altered_descriptors;
use pgrx::pg_sys::CommandTag::{CMDTAG_CALL, CMDTAG_DO};
use pgrx::prelude::*;

use crate::busy_backend;
use crate::cancellation::{defer_cancellation, restore_cancellation};
use crate::ffi::{CommitReportPending, has_xid};
use crate::lease::wait_for_writable_log;
use crate::wait::disconnect_client;

thread_local! {
    static IS_COMMITTING: Cell<bool> = const { Cell::new(false) };
    /// Whether the current statement has committed a write. Its last transaction can be empty.
    static HAS_COMMITTED_WRITE: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the transaction may have effects that an abort would not undo.
pub(crate) fn is_committing() -> bool {
    IS_COMMITTING.get()
}

/// Returns false during the commit that ends a statement.
fn is_inside_statement() -> bool {
    // SAFETY: the variable belongs to this thread.
    unsafe { !pg_sys::ActivePortal.is_null() }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn check_commit() {
    // This can read catalog pages, so it must fail before a foreign server commits.
    log_altered_descriptors();
    if !is_committing() && has_xid() {
        busy_backend::count_commit();
        restore_cancellation();
        check_for_interrupts!();
        wait_for_writable_log();
    } else if !is_committing() && is_inside_statement() {
        restore_cancellation();
    }
    IS_COMMITTING.set(true);
}

/// Raises 57P03, on which libpq tries the next host. If it is too late to promise a rollback, the
/// client gets 08007 instead.
pub(crate) fn refuse_statement(message: &'static str) -> ! {
    if is_committing() {
        disconnect_client();
    }
    ereport!(ERROR, PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW, message);
}

/// Keeps later errors, and interrupts that arrived during a commit, from looking like a rollback.
pub(crate) fn protect_commit_report() {
    if !has_xid() && (is_inside_statement() || !HAS_COMMITTED_WRITE.get()) {
        return;
    }
    HAS_COMMITTED_WRITE.set(true);
    // SAFETY: these variables belong to this thread and its signal handlers.
    unsafe {
        if pg_sys::MyProcPort.is_null() {
            return;
        }
        let running_command = pg_sys::ActivePortal
            .as_ref()
            .map(|portal| portal.commandTag);
        CommitReportPending = running_command.is_none();
        // Any other command that commits while it runs has work left, and is canceled at once.
        let can_be_last_commit = matches!(running_command, None | Some(CMDTAG_CALL | CMDTAG_DO));
        if can_be_last_commit {
            defer_cancellation();
        }
    }
}

pub(crate) fn end_transaction() {
    IS_COMMITTING.set(false);
    if !is_inside_statement() {
        HAS_COMMITTED_WRITE.set(false);
    }
}
