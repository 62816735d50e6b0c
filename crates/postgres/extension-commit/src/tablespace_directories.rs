//! Makes a tablespace's location usable again after a later writer has dropped the tablespace.
//!
//! That writer has no link to the location, so the directory there stays. An extended attribute
//! proves that it belongs to this cluster, and names its tablespace.

use std::ffi::{CStr, OsStr, c_char};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pgrx::prelude::*;

use crate::shared::get_shared;

const OWNER_ATTRIBUTE: &CStr = c"user.lakeshared.tablespace";

/// The tablespace's OID follows it.
fn format_owner_prefix() -> String {
    let log_id = get_shared().config.get_credentials().log_id;
    format!("{:016x}/", log_id.expect("the launcher passes the log ID"))
}

/// If the file system has no extended attributes, the operator must empty the location.
pub(crate) unsafe extern "C" fn mark_tablespace(path: *const c_char, tablespace: pg_sys::Oid) {
    let owner = format!("{}{}", format_owner_prefix(), tablespace.to_u32());
    // SAFETY: `path` is a C string, and the value has the given length.
    unsafe {
        libc::lsetxattr(
            path,
            OWNER_ATTRIBUTE.as_ptr(),
            owner.as_ptr().cast(),
            owner.len(),
            0,
        )
    };
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn remove_dropped_tablespace(path: *const c_char) {
    // SAFETY: PostgreSQL passes a C string.
    let path = unsafe { CStr::from_ptr(path) };
    let is_dropped = read_tablespace_oid(path).is_some_and(|oid| {
        std::fs::symlink_metadata(format!("pg_tblspc/{oid}"))
            .is_err_and(|error| error.kind() == ErrorKind::NotFound)
    });
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    if is_dropped && let Err(error) = std::fs::remove_dir_all(path) {
        error!(
            "could not remove {} of a dropped tablespace: {error}",
            path.display()
        );
    }
}

/// Returns `None` unless this cluster has created the directory `path`.
fn read_tablespace_oid(path: &CStr) -> Option<u32> {
    let mut owner = [0_u8; 64];
    // SAFETY: both names are C strings, and the buffer has the given length.
    let byte_count = unsafe {
        libc::lgetxattr(
            path.as_ptr(),
            OWNER_ATTRIBUTE.as_ptr(),
            owner.as_mut_ptr().cast(),
            owner.len(),
        )
    };
    let owner = str::from_utf8(&owner[..usize::try_from(byte_count).ok()?]).ok()?;
    owner.strip_prefix(&format_owner_prefix())?.parse().ok()
}
