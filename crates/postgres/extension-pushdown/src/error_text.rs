//! Carries the text of an error from a function process to the client, in any database encoding.
//!
//! pgrx's error guard and the scan protocol hold only UTF-8. So in any other encoding, the text is
//! percent-encoded until PostgreSQL raises it.

use std::borrow::Cow;
use std::ffi::{CStr, c_char};
use std::ptr;

use cee_scape::call_with_sigsetjmp;
use lakeshared_plan::ScanError;
use percent_encoding::{AsciiSet, percent_decode_str, percent_encode};
use pgrx::pg_sys::{self, ErrorData};

use crate::nodes::Pointer;
use crate::translate::check_utf8_encoding;

/// These ASCII bytes are encoded, and all others that are no ASCII.
const ENCODED_BYTES: &AsciiSet = &AsciiSet::EMPTY.add(b'%');

unsafe extern "C-unwind" {
    /// It has no error guard. See [`crate::unguarded`].
    pub fn ThrowErrorData(error: *mut ErrorData);
}

/// Returns the packed SQLSTATE and the `ScanError::Sql` message of the error that `run` raises.
///
/// # Safety
/// `run` must follow the rules of [`crate::unguarded`]. The caller must raise the error again, unless it
/// leaves only memory.
pub unsafe fn catch_error(run: impl FnOnce()) -> Result<(), (i32, String)> {
    // SAFETY: This is `PG_TRY` and `PG_CATCH`. The fields of the error are null or C strings.
    unsafe {
        let (memory, handler, context) = (
            pg_sys::CurrentMemoryContext,
            pg_sys::PG_exception_stack,
            pg_sys::error_context_stack,
        );
        let has_failed = call_with_sigsetjmp(false, |jump_target| {
            pg_sys::PG_exception_stack = ptr::from_ref(jump_target).cast_mut().cast();
            run();
            0
        }) != 0;
        (pg_sys::PG_exception_stack, pg_sys::error_context_stack) = (handler, context);
        if !has_failed {
            return Ok(());
        }
        pg_sys::CurrentMemoryContext = memory;
        let error = pg_sys::CopyErrorData().read();
        pg_sys::FlushErrorState();
        let fields = [error.message, error.detail, error.hint].map(|field| match field.is_null() {
            true => Cow::from(""),
            false if check_utf8_encoding().is_ok() => CStr::from_ptr(field).to_string_lossy(),
            false => percent_encode(CStr::from_ptr(field).to_bytes(), ENCODED_BYTES).into(),
        });
        let message = fields.join(ScanError::FIELD_SEPARATOR);
        let message = message.trim_end_matches(ScanError::FIELD_SEPARATOR);
        Err((error.sqlerrcode, message.to_owned()))
    }
}

/// Returns the argument of [`ThrowErrorData`] for a packed SQLSTATE and a `ScanError::Sql` message.
pub fn build_error_data(code: i32, message: &str) -> Pointer<ErrorData> {
    let copy_field = |field: &str| -> *mut c_char {
        let bytes: Cow<'_, [u8]> = match check_utf8_encoding() {
            Ok(()) => field.as_bytes().into(),
            Err(_) => percent_decode_str(field).into(),
        };
        match bytes.len() {
            0 => ptr::null_mut(),
            // SAFETY: The function reads at most this many bytes.
            length => unsafe { pg_sys::pnstrdup(bytes.as_ptr().cast(), length) },
        }
    };
    let mut fields = message.split(ScanError::FIELD_SEPARATOR).map(copy_field);
    let [message, detail, hint] = [(); 3].map(|()| fields.next().unwrap_or_default());
    Pointer::allocate(ErrorData {
        elevel: pgrx::PgLogLevel::ERROR as i32,
        sqlerrcode: code,
        funcname: c"ColumnarScan".as_ptr(),
        message,
        detail,
        hint,
        ..ErrorData::default()
    })
}
