//! The system's ICU. Another implementation of Unicode collation could order some text differently.

use std::cmp::Ordering;
use std::ffi::{CStr, c_char, c_void};
use std::ptr::NonNull;

use lakeshared_plan::LetterCase;

/// A `UErrorCode`. Negative values are warnings.
type Status = i32;

/// Case conversion turns one UTF-16 code unit into at most this many.
const MAX_CASE_EXPANSION: usize = 3;

/// ICU's symbols end with its major version.
macro_rules! declare_functions {
    ($(fn $name:ident $parameters:tt $(-> $result:ty)?;)*) => {
        unsafe extern "C" {$(
            #[link_name = concat!(stringify!($name), "_", env!("ICU_MAJOR_VERSION"))]
            fn $name $parameters $(-> $result)?;
        )*}
    };
}

declare_functions! {
    fn u_getVersion(version: &mut [u8; 4]);
    fn ucol_open(locale: *const c_char, status: &mut Status) -> *mut c_void;
    fn ucol_close(collator: *mut c_void);
    fn ucol_getVersion(collator: *const c_void, version: &mut [u8; 4]);
    fn ucol_strcollUTF8(
        collator: *const c_void,
        left: *const c_char,
        left_length: i32,
        right: *const c_char,
        right_length: i32,
        status: &mut Status,
    ) -> i32;
    fn u_strToLower(
        output: *mut u16,
        capacity: i32,
        input: *const u16,
        length: i32,
        locale: *const c_char,
        status: &mut Status,
    ) -> i32;
    fn u_strToUpper(
        output: *mut u16,
        capacity: i32,
        input: *const u16,
        length: i32,
        locale: *const c_char,
        status: &mut Status,
    ) -> i32;
}

pub struct IcuCollator(NonNull<c_void>);

impl IcuCollator {
    pub fn open(locale_name: &CStr) -> Option<IcuCollator> {
        // SAFETY: The name is a C string. The function returns null if it fails.
        NonNull::new(unsafe { ucol_open(locale_name.as_ptr(), &mut 0) }).map(IcuCollator)
    }

    pub fn get_version(&self) -> String {
        let mut versions = [[0; 4]; 2];
        // SAFETY: The collator is open, and each function writes four bytes.
        unsafe {
            u_getVersion(&mut versions[0]);
            ucol_getVersion(self.0.as_ptr(), &mut versions[1]);
        }
        let [library, collator] =
            versions.map(|parts| parts.map(|part| part.to_string()).join("."));
        format!("ICU {library}, collator {collator}")
    }

    pub fn compare(&self, left: &CStr, right: &CStr) -> Option<Ordering> {
        let left_length = left.count_bytes().try_into().ok()?;
        let right_length = right.count_bytes().try_into().ok()?;
        let (collator, left, right) = (self.0.as_ptr(), left.as_ptr(), right.as_ptr());
        let mut status = 0;
        // SAFETY: The collator is open, and each length is that of its string.
        let sign = unsafe {
            ucol_strcollUTF8(
                collator,
                left,
                left_length,
                right,
                right_length,
                &mut status,
            )
        };
        (status <= 0).then(|| sign.cmp(&0))
    }
}

impl Drop for IcuCollator {
    fn drop(&mut self) {
        // SAFETY: The collator is open, and this is its only owner.
        unsafe { ucol_close(self.0.as_ptr()) }
    }
}

/// Returns `None` if ICU reports an error.
pub fn convert_icu_case(case: LetterCase, locale_name: &CStr, text: &str) -> Option<String> {
    let convert = match case {
        LetterCase::Lower => u_strToLower,
        LetterCase::Upper => u_strToUpper,
    };
    let input: Vec<u16> = text.encode_utf16().collect();
    let mut output = vec![0; input.len() * MAX_CASE_EXPANSION + 1];
    let mut status = 0;
    // SAFETY: Each length is that of its buffer, and the name is a C string.
    let length = unsafe {
        convert(
            output.as_mut_ptr(),
            output.len().try_into().ok()?,
            input.as_ptr(),
            input.len().try_into().ok()?,
            locale_name.as_ptr(),
            &mut status,
        )
    };
    String::from_utf16(output.get(..length as usize).filter(|_| status <= 0)?).ok()
}
