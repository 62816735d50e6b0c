//! The values of `lakeshared.as_of`: an LSN, a time or the name of a snapshot.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};

use lakeshared_lake::is_valid_snapshot_name;
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::{archive, ffi, time_lookup};

pub(crate) enum AsOf {
    Lsn(Lsn),
    /// In microseconds since 2000-01-01 UTC.
    Time(i64),
    Snapshot(String),
}

impl AsOf {
    /// It raises no error. A time without an offset is in the session's time zone.
    pub(crate) fn parse_value(value: &CStr) -> Option<AsOf> {
        let text = value.to_str().ok()?;
        if let Ok(lsn) = text.parse() {
            Some(AsOf::Lsn(lsn))
        } else if is_valid_snapshot_name(text) {
            Some(AsOf::Snapshot(text.to_owned()))
        } else {
            parse_time(value).map(AsOf::Time)
        }
    }

    /// Raises an error if the time is outside retention, or the snapshot does not exist.
    pub(crate) fn resolve_lsn(self) -> Lsn {
        match self {
            AsOf::Lsn(lsn) => lsn,
            AsOf::Time(timestamp) => time_lookup::find_lsn_at(timestamp),
            AsOf::Snapshot(name) => {
                let mut snapshots = archive::list_snapshots().into_iter();
                let Some(snapshot) = snapshots.find(|point| point.name.as_ref() == Some(&name))
                else {
                    let code = PgSqlErrorCode::ERRCODE_INVALID_PARAMETER_VALUE;
                    ereport!(
                        ERROR,
                        code,
                        format!("lakeshared.as_of is \"{name}\", but no snapshot has that name")
                    );
                };
                snapshot.lsn
            }
        }
    }
}

fn parse_time(text: &CStr) -> Option<i64> {
    let mut errors = pg_sys::ErrorSaveContext {
        type_: pg_sys::NodeTag::T_ErrorSaveContext,
        ..Default::default()
    };
    let mut result = pg_sys::Datum::null();
    // SAFETY: the input function only reads `text`, and reports a bad value in `errors`.
    let is_valid = unsafe {
        pg_sys::DirectInputFunctionCallSafe(
            Some(ffi::timestamptz_in),
            text.as_ptr().cast_mut(),
            pg_sys::InvalidOid,
            -1,
            (&raw mut errors).cast(),
            &mut result,
        )
    };
    Some(result.value() as i64)
        .filter(|timestamp| is_valid && ![i64::MIN, i64::MAX].contains(timestamp))
}

/// Returns the times that `text` means in any of the field orders of `DateStyle`.
pub(crate) fn parse_time_in_all_date_orders(text: &CStr) -> BTreeSet<i64> {
    let orders = [
        pg_sys::DATEORDER_YMD,
        pg_sys::DATEORDER_DMY,
        pg_sys::DATEORDER_MDY,
    ];
    // SAFETY: only the backend's thread uses the variable, which is restored even after an error.
    let parse_in_order = |order: u32| unsafe {
        let session_order = (&raw mut pg_sys::DateOrder).replace(order as i32);
        let parser = PgTryBuilder::new(|| parse_time(text));
        parser
            .finally(|| pg_sys::DateOrder = session_order)
            .execute()
    };
    orders.into_iter().filter_map(parse_in_order).collect()
}

/// Returns a text whose meaning depends on neither `TimeZone` nor `DateStyle`.
pub(crate) fn format_time(timestamp: i64) -> CString {
    // SAFETY: the function allocates a C string for a finite timestamp.
    unsafe {
        CStr::from_ptr(ffi::JsonEncodeDateTime(
            std::ptr::null_mut(),
            timestamp.into(),
            pg_sys::TIMESTAMPTZOID,
            &0,
        ))
        .to_owned()
    }
}
