//! Keeps prepared transactions from filling the lock table, which would refuse every login.

use std::ffi::c_long;

use pgrx::prelude::*;

/// The table has `max_locks_per_transaction` entries for each backend and each prepared transaction.
/// One that needs more must leave a quarter of the backends' entries free. `total_lock_count`
/// includes the locks of concurrent calls.
#[pg_guard]
pub(crate) extern "C-unwind" fn check_prepared_locks(lock_count: c_long, total_lock_count: c_long) {
    // SAFETY: both values are fixed before the postmaster forks.
    let (max_count, backend_count) = unsafe { (pg_sys::max_locks_per_xact, pg_sys::MaxBackends) };
    let max_total_count = c_long::from(max_count) * c_long::from(backend_count) * 3 / 4;
    if lock_count > max_count.into() && total_lock_count > max_total_count {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_OUT_OF_MEMORY,
            format!("cannot PREPARE a transaction that holds {lock_count} locks"),
            format!(
                "The server holds {total_lock_count} locks. Above {max_total_count}, a prepared \
                 transaction is limited to max_locks_per_transaction ({max_count})."
            )
        );
    }
}
