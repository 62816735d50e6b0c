//! The settings of readers. The writer defines them too, because all nodes share one configuration.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::time::Duration;

use lakeshared_extension_pages::storage::ROUND_TRIP_COUNT;
use pgrx::prelude::*;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};

use crate::as_of::{AsOf, format_time, parse_time_in_all_date_orders};
use crate::shared::find_shared;

pub(crate) const AS_OF_NAME: &CStr = c"lakeshared.as_of";
pub(crate) const CURRENT_PRIVILEGES_NAME: &CStr = c"lakeshared.current_privileges";

/// A terminated session has the remaining 2^26 XIDs to exit, before `end_lsns.rs` stops the server.
const MAX_XID_AGE: i32 = i32::MAX - (1 << 26) + 1;
const MIN_XID_AGE: i32 = 10_000;

static MAX_SNAPSHOT_XID_AGE: GucSetting<i32> = GucSetting::<i32>::new(MAX_XID_AGE);
static CURRENT_PRIVILEGES: GucSetting<bool> = GucSetting::<bool>::new(false);
static AS_OF: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
static FRESHNESS_TIMEOUT_MILLIS: GucSetting<i32> = GucSetting::<i32>::new(10_000);
static LAST_WAIT_MICROS: GucSetting<i32> = GucSetting::<i32>::new(0);

thread_local! {
    /// False while the session's initial settings, its time zone among them, can still change.
    static IS_SESSION_STARTED: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn define_settings() {
    // SAFETY: the check hook has the signature that PostgreSQL expects, and raises no error.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            AS_OF_NAME,
            c"Sets the LSN, time or snapshot at which a reader runs queries.",
            c"An empty string means the newest commit.",
            &AS_OF,
            GucContext::Userset,
            GucFlags::EXPLAIN | GucFlags::DISALLOW_IN_FILE,
            Some(check_as_of),
            None,
            None,
        );
    }
    GucRegistry::define_bool_guc(
        CURRENT_PRIVILEGES_NAME,
        c"Lets queries under lakeshared.as_of read what the role may read now.",
        c"",
        &CURRENT_PRIVILEGES,
        GucContext::Userset,
        GucFlags::DISALLOW_IN_FILE,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.freshness_timeout",
        c"Sets how long a statement on a reader waits for the writer's position and for replay.",
        c"",
        &FRESHNESS_TIMEOUT_MILLIS,
        1,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_MS,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.max_snapshot_xid_age",
        c"Sets the age of a snapshot, in transactions, at which a reader terminates its session.",
        c"",
        &MAX_SNAPSHOT_XID_AGE,
        MIN_XID_AGE,
        MAX_XID_AGE,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    for (name, description, setting) in [
        (
            c"lakeshared.last_reader_wait_us",
            c"Shows how long the session's last query on a reader waited for freshness, in microseconds.",
            &LAST_WAIT_MICROS,
        ),
        (
            c"lakeshared.storage_round_trips",
            c"Shows the session's sequential round trips to storage nodes.",
            &ROUND_TRIP_COUNT,
        ),
    ] {
        let (context, flags) = (GucContext::Internal, GucFlags::default());
        GucRegistry::define_int_guc(name, description, c"", setting, 0, i32::MAX, context, flags);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_as_of(
    value: *mut *mut c_char,
    _extra: *mut *mut c_void,
    source: pg_sys::GucSource::Type,
) -> bool {
    // SAFETY: the setting's values are C strings, because its default is not null.
    let text = unsafe { CStr::from_ptr(*value) };
    if text.is_empty() {
        return true;
    }
    let is_initial = source < pg_sys::GucSource::PGC_S_INTERACTIVE;
    let as_of = AsOf::parse_value(text).or_else(|| {
        // `DateStyle` can change until the session starts. Then a date of another order must be unambiguous.
        let timestamps = is_initial.then(|| parse_time_in_all_date_orders(text))?;
        let is_usable = timestamps.len() == 1 || !IS_SESSION_STARTED.get();
        timestamps
            .first()
            .copied()
            .filter(|_| is_usable)
            .map(AsOf::Time)
    });
    // `PGC_S_TEST` validates a value that a function or role stores, for use on readers.
    let is_supported = find_shared().is_some() || source == pg_sys::GucSource::PGC_S_TEST;
    let (code, detail) = if as_of.is_none() {
        let code = PgSqlErrorCode::ERRCODE_INVALID_PARAMETER_VALUE;
        (code, c"The value must be an LSN, such as '0/16B3748', a timestamp or the name of a snapshot.")
    } else if is_supported {
        if let Some(AsOf::Time(timestamp)) = as_of
            && (IS_SESSION_STARTED.get() || !is_initial)
        {
            // SAFETY: a check hook may replace the value with another from `guc_strdup`.
            unsafe {
                let new_value =
                    pg_sys::guc_strdup(PgLogLevel::ERROR as i32, format_time(timestamp).as_ptr());
                pg_sys::guc_free(value.replace(new_value).cast());
            }
        }
        return true;
    } else {
        let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
        (
            code,
            c"Only readers run queries at an earlier position. Connect to reader_dsn.",
        )
    };
    // SAFETY: PostgreSQL only reads the string.
    unsafe {
        pg_sys::GUC_check_errcode(code as i32);
        pg_sys::GUC_check_errdetail_string = detail.as_ptr().cast_mut();
    }
    false
}

/// Converts a time that the connection, its role or its database gives as `lakeshared.as_of`, now
/// that `TimeZone` and `DateStyle` have their initial values. Only the first call has an effect.
pub(crate) fn convert_initial_as_of() {
    if IS_SESSION_STARTED.replace(true) {
        return;
    }
    let (name, level) = (AS_OF_NAME.as_ptr(), PgLogLevel::FATAL as c_int);
    // SAFETY: the setting exists, and its value is a C string. With the source of the value that
    // `RESET` restores, the call replaces that value, and is not undone by a rollback.
    unsafe {
        let setting = &*pg_sys::find_option(name, false, false, level);
        let value = CStr::from_ptr(pg_sys::GetConfigOptionResetString(name)).to_owned();
        if !value.is_empty() {
            pg_sys::set_config_option(
                name,
                value.as_ptr(),
                setting.reset_scontext,
                setting.reset_source,
                pg_sys::GucAction::GUC_ACTION_SET,
                true,
                level,
                false,
            );
        }
    }
}

pub(crate) fn get_as_of() -> Option<CString> {
    AS_OF.get().filter(|text| !text.is_empty())
}

pub(crate) fn uses_current_privileges() -> bool {
    CURRENT_PRIVILEGES.get()
}

pub(crate) fn get_freshness_timeout() -> Duration {
    Duration::from_millis(FRESHNESS_TIMEOUT_MILLIS.get() as u64)
}

pub(crate) fn get_max_snapshot_xid_age() -> u64 {
    MAX_SNAPSHOT_XID_AGE.get() as u64
}

pub(crate) fn record_freshness_wait(wait: Duration) {
    // SAFETY: PostgreSQL only reads an internal setting, and only on this thread.
    unsafe { *LAST_WAIT_MICROS.as_ptr() = wait.as_micros().try_into().unwrap_or(i32::MAX) };
}
