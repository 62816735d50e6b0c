//! The LSN of a time, for `lakeshared.lsn_at` and `lakeshared.as_of`.

use std::cell::Cell;

use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::shared::{find_shared, get_shared};
use crate::{archive, freshness};

thread_local! {
    /// The last timestamp whose commit the archive had, and that commit's start.
    static ARCHIVED_COMMIT: Cell<Option<(i64, Lsn)>> = const { Cell::new(None) };
}

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_lsn_at() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_lsn_at(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    if find_shared().is_none() {
        let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
        ereport!(
            ERROR,
            code,
            "lakeshared.lsn_at is available only on readers"
        );
    }
    // Its caller does not read at the LSN, which would check retention.
    ARCHIVED_COMMIT.set(None);
    // SAFETY: the function is strict, and has one argument of type `timestamptz`.
    find_lsn_at(unsafe { pgrx::pg_getarg_datum_raw(call, 0) }.value() as i64)
        .0
        .into()
}

/// Returns the highest fresh LSN that includes no commit later than `timestamp`, or raises an error.
pub(crate) fn find_lsn_at(timestamp: i64) -> Lsn {
    // SAFETY: the function only reads the clock.
    if timestamp > unsafe { pg_sys::GetCurrentTimestamp() } {
        let code = PgSqlErrorCode::ERRCODE_INVALID_PARAMETER_VALUE;
        ereport!(ERROR, code, "the timestamp is in the future");
    }
    if let Some((_, lsn)) = ARCHIVED_COMMIT
        .get()
        .filter(|&(other, _)| other == timestamp)
    {
        return lsn;
    }
    let (shared, fresh_lsn) = (get_shared(), freshness::wait_for_fresh_lsn());
    let commit_lsn = shared.commit_times.find_commit_after(timestamp);
    let has_earlier_commit = shared
        .commit_times
        .find_commit_after(i64::MIN)
        .is_some_and(|lsn| lsn < commit_lsn.unwrap_or(Lsn::MAX));
    if !has_earlier_commit {
        match archive::find_commit_after(timestamp, shared.positions.history_floor.get_lsn()) {
            Ok(Some(lsn)) if lsn <= fresh_lsn => {
                ARCHIVED_COMMIT.set(Some((timestamp, lsn)));
                return lsn;
            }
            Ok(_) => {}
            Err(_) => {
                let code = PgSqlErrorCode::ERRCODE_SNAPSHOT_TOO_OLD;
                ereport!(ERROR, code, "the timestamp is outside retention");
            }
        }
    }
    commit_lsn.unwrap_or(Lsn::MAX).min(fresh_lsn)
}
