//! The SQL function `lakeshared.lsn_at`.

use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::freshness;
use crate::shared::{Shared, find_shared};

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_lsn_at() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_lsn_at(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    let Some(shared) = find_shared() else {
        let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
        ereport!(
            ERROR,
            code,
            "lakeshared.lsn_at is available only on readers"
        );
    };
    // SAFETY: the function is strict, and has one argument of type `timestamptz`.
    let (timestamp, now) = unsafe {
        let argument = pgrx::pg_getarg_datum_raw(call, 0);
        (argument.value() as i64, pg_sys::GetCurrentTimestamp())
    };
    if timestamp > now {
        let code = PgSqlErrorCode::ERRCODE_INVALID_PARAMETER_VALUE;
        ereport!(ERROR, code, "the timestamp is in the future");
    }
    freshness::wait_for_history();
    let lsn = find_lsn(shared, timestamp, freshness::wait_for_fresh_lsn());
    match lsn.filter(|&lsn| lsn >= shared.positions.history_floor.get_lsn()) {
        Some(lsn) => lsn.0.into(),
        None => {
            let code = PgSqlErrorCode::ERRCODE_SNAPSHOT_TOO_OLD;
            ereport!(ERROR, code, "the timestamp is outside retention");
        }
    }
}

/// Returns the highest LSN through `fresh_lsn` that includes no commit later than `timestamp`, or
/// `None` if such a commit can precede the known history.
fn find_lsn(shared: &Shared, timestamp: i64, fresh_lsn: Lsn) -> Option<Lsn> {
    let find_commit_after = |timestamp| {
        let ranges = [&shared.earlier_commits, &shared.later_commits];
        (ranges.iter()).find_map(|range| range.find_commit_after(timestamp))
    };
    let commit_lsn = find_commit_after(timestamp);
    // SAFETY: the postmaster sets this once, before it forks.
    let is_after_start = timestamp >= unsafe { pg_sys::PgStartTime };
    let has_earlier_commit = commit_lsn != find_commit_after(i64::MIN);
    (is_after_start || has_earlier_commit).then(|| commit_lsn.unwrap_or(Lsn::MAX).min(fresh_lsn))
}
