//! The SQL function behind the view `lakeshared.history`.

use lakeshared_storage_client::HistoryRequest;
use pgrx::prelude::*;

use crate::archive;

#[unsafe(no_mangle)]
extern "C" fn pg_finfo_lakeshared_fetch_history() -> &'static pg_sys::Pg_finfo_record {
    &pg_sys::Pg_finfo_record { api_version: 1 }
}

/// Returns `json`: the start of retention, then the named snapshots.
#[unsafe(no_mangle)]
#[pg_guard]
unsafe extern "C-unwind" fn lakeshared_fetch_history(
    _call: pg_sys::FunctionCallInfo,
) -> pg_sys::Datum {
    let points = [HistoryRequest::OldestPoint, HistoryRequest::Snapshots].map(archive::list_points);
    let text = serde_json::to_string(&points.concat()).expect("the points are serializable");
    text.into_datum().expect("a string is never NULL")
}
