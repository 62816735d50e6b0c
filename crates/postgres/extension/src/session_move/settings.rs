//! Reads and restores the settings of a session.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_int};
use std::ops::Range;
use std::ptr::null;

use lakeshared_net::session_move::Setting;
use pgrx::pg_sys::GucSource::{PGC_S_GLOBAL, PGC_S_OVERRIDE, PGC_S_SESSION};
use pgrx::pg_sys::{self, GucContext, GucSource, Oid, config_generic};

use super::{copy_string, login};
use crate::session_state::{is_session_setting, is_unset_placeholder, list_settings};

const COUNTER_NAMES: [&CStr; 4] = [
    c"lakeshared.last_freshness_wait_us",
    c"lakeshared.last_reader_wait_us",
    c"lakeshared.last_scan_cpu_us",
    c"lakeshared.storage_round_trips",
];
/// These come last, in this order, because the first resets the second.
const ROLE_NAMES: [&CStr; 2] = [c"session_authorization", c"role"];
const AS_OF_NAME: &CStr = c"lakeshared.as_of";
/// Two logins can compute different values of these strings from the same text.
const COMPUTED_NAMES: [&CStr; 2] = [c"DateStyle", AS_OF_NAME];
/// The sources of a role's and a database's defaults, and of startup parameters.
const LOGIN_SOURCES: Range<GucSource::Type> = PGC_S_GLOBAL..PGC_S_OVERRIDE;

const _: () = assert!(Setting::SESSION_SOURCE == PGC_S_SESSION);

fn find_setting(name: &CStr) -> *mut config_generic {
    // SAFETY: `name` is a C string.
    unsafe { pg_sys::find_option(name.as_ptr(), false, true, pg_sys::PGERROR as c_int) }
}

/// # Safety
/// `pointer` must be a setting's.
unsafe fn read_setting(pointer: *mut config_generic) -> Setting {
    // SAFETY: the caller's guarantee. `vartype` identifies the enclosing structure.
    unsafe {
        let setting = &*pointer;
        let value = if setting.vartype == pg_sys::config_type::PGC_REAL {
            // PostgreSQL would print only six digits.
            let number = *(*pointer.cast::<pg_sys::config_real>()).variable;
            CString::new(format!("{number:?}")).expect("a number has no null byte")
        } else {
            copy_string(pg_sys::GetConfigOption(setting.name, false, false))
        };
        Setting {
            name: copy_string(setting.name),
            value,
            source: setting.source,
            context: setting.scontext,
            role_oid: setting.srole.to_u32(),
        }
    }
}

/// Returns the value that `RESET` restores, if the login has set it. It omits an overridden value
/// unless `COMPUTED_NAMES` has its name.
///
/// # Safety
/// `pointer` must be a setting's.
unsafe fn read_login_value(pointer: *mut config_generic) -> Option<Setting> {
    // SAFETY: the caller's guarantee. Each of `COMPUTED_NAMES` is a string.
    unsafe {
        let setting = &*pointer;
        if LOGIN_SOURCES.contains(&setting.source) {
            return Some(read_setting(pointer));
        }
        if !LOGIN_SOURCES.contains(&setting.reset_source)
            || !COMPUTED_NAMES.contains(&CStr::from_ptr(setting.name))
        {
            return None;
        }
        Some(Setting {
            name: copy_string(setting.name),
            value: copy_string(
                (*pointer.cast::<pg_sys::config_string>())
                    .reset_val
                    .as_ref()?,
            ),
            source: setting.reset_source,
            context: setting.reset_scontext,
            role_oid: setting.reset_srole.to_u32(),
        })
    }
}

pub(super) fn has_default_as_of() -> bool {
    // SAFETY: the library defines the setting on each server.
    unsafe { read_login_value(find_setting(AS_OF_NAME)) }
        .is_some_and(|setting| !setting.value.is_empty())
}

/// Omits those that follow the server's configuration. Returns `None` if the session has changed a
/// setting that needs a privilege.
pub(super) fn read_settings() -> Option<Vec<Setting>> {
    let mut settings = Vec::new();
    for pointer in list_settings() {
        // SAFETY: no setting has been removed since `list_settings`.
        let setting = unsafe { &*pointer };
        if is_session_setting(setting) && setting.context != GucContext::PGC_USERSET {
            return None;
        }
        // SAFETY: the same.
        settings.extend(unsafe { read_login_value(pointer) });
        if is_session_setting(setting) {
            // SAFETY: the same.
            settings.push(unsafe { read_setting(pointer) });
        }
    }
    settings.sort_by_key(|setting| {
        let role_index = ROLE_NAMES.iter().position(|name| **name == *setting.name);
        (setting.source == PGC_S_SESSION, role_index)
    });
    Some(settings)
}

pub(super) fn list_unset_names() -> Vec<CString> {
    // SAFETY: no setting is removed meanwhile, and each name is a C string.
    unsafe {
        let settings = list_settings().into_iter().map(|pointer| &*pointer);
        (settings.filter(|setting| is_unset_placeholder(setting)))
            .map(|setting| copy_string(setting.name))
            .collect()
    }
}

/// `None` resets the setting, or creates a custom one.
fn set_value(
    name: &CStr,
    value: Option<&CStr>,
    context: GucContext::Type,
    source: GucSource::Type,
    action: pg_sys::GucAction::Type,
) {
    let (value, level) = (value.map_or(null(), CStr::as_ptr), pg_sys::PGERROR as c_int);
    // SAFETY: both are C strings, and a transaction is open.
    unsafe {
        pg_sys::set_config_option(
            name.as_ptr(),
            value,
            context,
            source,
            action,
            true,
            level,
            false,
        )
    };
}

fn reset_value(name: &CStr) {
    let action = pg_sys::GucAction::GUC_ACTION_SET;
    set_value(name, None, GucContext::PGC_USERSET, PGC_S_SESSION, action);
}

/// The value lasts until the current nesting level of settings ends.
pub(super) fn set_temporary_value(name: &CStr, value: &CStr) {
    let action = pg_sys::GucAction::GUC_ACTION_SAVE;
    set_value(
        name,
        Some(value),
        GucContext::PGC_USERSET,
        PGC_S_SESSION,
        action,
    );
}

/// The session must not have changed any setting.
pub(super) fn apply_settings(settings: &[Setting], unset_names: &[CString]) {
    for name in unset_names
        .iter()
        .filter(|name| find_setting(name).is_null())
    {
        reset_value(name);
    }
    for setting in settings {
        if setting.source != PGC_S_SESSION {
            let pointer = find_setting(&setting.name);
            // SAFETY: the pointer is a setting's.
            if !pointer.is_null() && unsafe { read_setting(pointer) } == *setting {
                continue;
            }
            // This login has computed another value, as for a `DateStyle` without an order. The
            // session's value becomes the backend's default.
            login::mark_outdated();
        }
        apply_setting(setting);
    }
    // One assignment can imply another: `session_authorization` sets `role`.
    let session_pointers = BTreeSet::from_iter(
        (settings
            .iter()
            .filter(|setting| setting.source == PGC_S_SESSION))
        .map(|setting| find_setting(&setting.name)),
    );
    for pointer in list_settings() {
        // SAFETY: no setting has been removed since `list_settings`, and each name is a C string.
        unsafe {
            if is_session_setting(&*pointer) && !session_pointers.contains(&pointer) {
                reset_value(CStr::from_ptr((*pointer).name));
            }
        }
    }
}

/// A value such as a text search configuration is checked as the role that has set it.
fn apply_setting(setting: &Setting) {
    let (mut previous_role, mut security_context) = (Oid::INVALID, 0);
    let changes_role = ROLE_NAMES.contains(&&*setting.name);
    let pointer = find_setting(&setting.name);
    // SAFETY: the functions only copy variables, which an abort of the transaction restores. The pointer
    // is null or a setting's, and only a placeholder, which is no name, can be removed.
    unsafe {
        // PostgreSQL has truncated a name before its check hook, which can lengthen it: that of
        // `application_name` escapes each non-ASCII byte. A second truncation would change it.
        let name_flag =
            (pointer.as_ref()).map_or(0, |setting| setting.flags & pg_sys::GUC_IS_NAME as c_int);
        let toggle_name_flag = || {
            if name_flag != 0 {
                (*pointer).flags ^= name_flag;
            }
        };
        toggle_name_flag();
        scopeguard::defer! { toggle_name_flag(); }
        pg_sys::GetUserIdAndSecContext(&mut previous_role, &mut security_context);
        if !changes_role {
            let new_context = security_context | pg_sys::SECURITY_LOCAL_USERID_CHANGE as c_int;
            pg_sys::SetUserIdAndSecContext(setting.role_oid.into(), new_context);
        }
        set_value(
            &setting.name,
            Some(&setting.value),
            setting.context,
            setting.source,
            pg_sys::GucAction::GUC_ACTION_SET,
        );
        if !changes_role {
            pg_sys::SetUserIdAndSecContext(previous_role, security_context);
        }
    }
}

fn find_counter(name: &CStr) -> *mut c_int {
    // SAFETY: the library defines each counter as an integer.
    unsafe { (*find_setting(name).cast::<pg_sys::config_int>()).variable }
}

pub(super) fn read_counters() -> Vec<(CString, i32)> {
    // SAFETY: the variables belong to this thread.
    Vec::from(COUNTER_NAMES.map(|name| (name.into(), unsafe { *find_counter(name) })))
}

/// A counter that is absent from `counters` becomes zero.
pub(super) fn write_counters(counters: &[(CString, i32)]) {
    for name in COUNTER_NAMES {
        let entry = counters.iter().find(|(other, _)| **other == *name);
        // SAFETY: the variables belong to this thread.
        unsafe { *find_counter(name) = entry.map_or(0, |(_, value)| *value) };
    }
}
