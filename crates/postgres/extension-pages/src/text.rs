//! Conversion of text in the database encoding.

use std::ffi::{CStr, c_char};

/// Returns text for a message, which PostgreSQL takes to be in the database encoding. Text that is
/// not UTF-8 is escaped, because a replacement character can be invalid in that encoding.
///
/// # Safety
/// `text` must be null or a C string.
pub unsafe fn read_c_string(text: *const c_char) -> String {
    if text.is_null() {
        return String::new();
    }
    // SAFETY: The caller guarantees the terminator.
    let text = unsafe { CStr::from_ptr(text) };
    text.to_str().map_or_else(
        |_| text.to_bytes().escape_ascii().to_string(),
        str::to_owned,
    )
}
