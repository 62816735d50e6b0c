//! The settings of a scan's first request. A cursor's session can change them before a later one.

use std::ffi::{CStr, CString};

use pgrx::pg_sys::{self, GucAction, GucContext, GucSource};

use crate::translate::{SETTING_NAMES, read_setting};

pub struct SavedSettings([(&'static CStr, CString); SETTING_NAMES.len()]);

impl SavedSettings {
    pub fn from_session() -> SavedSettings {
        SavedSettings(SETTING_NAMES.map(|name| (name, read_setting(name))))
    }

    /// Like a function's `SET` clause. After an error, the rollback restores the session's values.
    pub fn apply_during<T>(&self, run: impl FnOnce() -> T) -> T {
        // SAFETY: The names and values are C strings, and the level ends before this returns.
        unsafe {
            let level = pg_sys::NewGUCNestLevel();
            for (name, value) in &self.0 {
                if read_setting(name) != *value {
                    pg_sys::set_config_option(
                        name.as_ptr(),
                        value.as_ptr(),
                        GucContext::PGC_USERSET,
                        GucSource::PGC_S_SESSION,
                        GucAction::GUC_ACTION_SAVE,
                        true,
                        0,
                        false,
                    );
                }
            }
            let result = run();
            pg_sys::AtEOXact_GUC(true, level);
            result
        }
    }
}
