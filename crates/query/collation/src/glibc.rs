//! The C library's locales.

use std::cmp::Ordering;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{self, NonNull};

use lakeshared_plan::LetterCase;
use libc::locale_t;

unsafe extern "C" {
    fn strcoll_l(left: *const c_char, right: *const c_char, locale: locale_t) -> c_int;
    fn towlower_l(code: u32, locale: locale_t) -> u32;
    fn towupper_l(code: u32, locale: locale_t) -> u32;
}

pub struct LibcLocale(NonNull<c_void>);

impl LibcLocale {
    /// Returns `None` if the locale is not installed.
    pub fn open(name: &CStr) -> Option<LibcLocale> {
        // The empty name selects a locale by the environment, which differs between processes.
        if name.is_empty() {
            return None;
        }
        let categories = libc::LC_COLLATE_MASK | libc::LC_CTYPE_MASK;
        // SAFETY: The name is a C string. The function returns null if it fails.
        let locale = unsafe { libc::newlocale(categories, name.as_ptr(), ptr::null_mut()) };
        NonNull::new(locale).map(LibcLocale)
    }

    pub(crate) fn get_version() -> String {
        // SAFETY: The function returns a static C string.
        let version = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) };
        format!("glibc {}", version.to_string_lossy())
    }

    /// Keys from `strxfrm` would give another order. See `journal/collations.md`.
    pub(crate) fn compare(&self, left: &CStr, right: &CStr) -> Ordering {
        // SAFETY: The locale is open, and the arguments are C strings.
        unsafe { strcoll_l(left.as_ptr(), right.as_ptr(), self.0.as_ptr()) }.cmp(&0)
    }

    pub fn convert_case(&self, case: LetterCase, code: u32) -> u32 {
        let convert = match case {
            LetterCase::Lower => towlower_l,
            LetterCase::Upper => towupper_l,
        };
        // SAFETY: The locale is open.
        unsafe { convert(code, self.0.as_ptr()) }
    }
}

impl Drop for LibcLocale {
    fn drop(&mut self) {
        // SAFETY: The locale is open, and this is its only owner.
        unsafe { libc::freelocale(self.0.as_ptr()) }
    }
}
