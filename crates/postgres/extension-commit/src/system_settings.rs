//! Makes `ALTER SYSTEM` durable.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use lakeshared_config::WriterSettings;
use lakeshared_extension_pages::stored_files::{flush_through, store_file};
use pgrx::prelude::*;

use crate::ffi::CommitReportPending;
use crate::lease::wait_for_writable_log;

/// Linux's `NAME_MAX`.
const MAX_FILE_NAME_BYTES: usize = 255;

/// Returns once a log majority holds the contents of `path` as `postgresql.auto.conf`.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn store_settings(path: *const c_char) {
    // SAFETY: PostgreSQL passes a C string.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    let contents = std::fs::read(path)
        .unwrap_or_else(|error| error!("could not read {}: {error}", path.display()));
    // A stored value can have become invalid, as when its library was uninstalled.
    let old_contents = std::fs::read(WriterSettings::SYSTEM_SETTINGS_FILE).unwrap_or_default();
    let old_text = String::from_utf8_lossy(&old_contents);
    String::from_utf8_lossy(&contents)
        .lines()
        .filter(|&line| old_text.lines().all(|old_line| old_line != line))
        .for_each(check_line);
    wait_for_writable_log();
    flush_through(store_file(WriterSettings::SYSTEM_SETTINGS_FILE, &contents));
    // SAFETY: the flag belongs to this thread.
    unsafe { CommitReportPending = true };
}

/// Raises an error if `line` changes a setting that the launcher's command line would override, or
/// names a file or a library that can keep every writer from starting.
fn check_line(line: &str) {
    let Some((name, value)) = line.split_once(" = ") else {
        return;
    };
    let name = &*name.to_ascii_lowercase();
    // The launcher merges `shared_preload_libraries` into its command line.
    match name {
        "shared_preload_libraries" if value == "'\"\"'" => return,
        "shared_preload_libraries" | "session_preload_libraries" => {
            return check_libraries(value, "");
        }
        "local_preload_libraries" => return check_libraries(value, "plugins"),
        "dynamic_library_path" => return check_library_path(value),
        _ => {}
    }
    let c_name = CString::new(name).unwrap_or_default();
    // SAFETY: the name outlives the calls, and a setting that exists has a value.
    let fixed_value = unsafe {
        let setting =
            pg_sys::find_option(c_name.as_ptr(), false, true, pg_sys::PGERROR as i32).as_ref();
        if setting.is_none_or(|setting| setting.source != pg_sys::GucSource::PGC_S_ARGV)
            && !["hba_file", "ident_file"].contains(&name)
        {
            return;
        }
        CStr::from_ptr(pg_sys::GetConfigOption(c_name.as_ptr(), false, false)).to_string_lossy()
    };
    if !value.trim_matches('\'').eq_ignore_ascii_case(&fixed_value) {
        let message = format!("parameter \"{name}\" must be \"{fixed_value}\" on this writer");
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_CANT_CHANGE_RUNTIME_PARAM,
            message
        );
    }
}

fn unquote_value(value: &str) -> String {
    let text = value
        .strip_prefix('\'')
        .and_then(|text| text.strip_suffix('\''))
        .unwrap_or(value);
    text.replace("''", "'").replace("\\\\", "\\")
}

/// Raises an error unless PostgreSQL finds the installed libraries through the quoted path `value`.
/// Its search fails at a component that is not absolute.
fn check_library_path(value: &str) {
    let path = unquote_value(value);
    let is_library_directory = |component: &str| component.trim_end_matches('/') == "$libdir";
    let is_absolute =
        |component: &str| component.starts_with('/') || Path::new(component).starts_with("$libdir");
    if !(path.split(':').any(is_library_directory) && path.split(':').all(is_absolute)) {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_CANT_CHANGE_RUNTIME_PARAM,
            "parameter \"dynamic_library_path\" must be a list of absolute paths that includes $libdir"
        );
    }
    for component in path.split(':') {
        let directory = match Path::new(component).strip_prefix("$libdir") {
            Ok(suffix) => get_library_directory().join(suffix),
            Err(_) => component.into(),
        };
        if let Err(error) = check_search_directory(&directory) {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_CANT_CHANGE_RUNTIME_PARAM,
                "parameter \"dynamic_library_path\" must be a list of directories in which a writer can search for libraries",
                format!("The search fails in \"{component}\": {error}.")
            );
        }
    }
}

/// Fails if PostgreSQL's search for a preloaded library would raise an error in `directory`, or
/// could find another `lakeshared.so` or the `lakeshared` executable, which it prefers in any directory.
fn check_search_directory(directory: &Path) -> io::Result<()> {
    // `stat` reports a long name only if its parent exists, which can differ between hosts.
    if directory.as_os_str().len() >= pg_sys::MAXPGPATH as usize
        || directory
            .iter()
            .any(|name| name.len() > MAX_FILE_NAME_BYTES)
    {
        return Err(io::Error::from_raw_os_error(libc::ENAMETOOLONG));
    }
    if let Ok(library_path) = directory.join("lakeshared.so").canonicalize()
        && library_path
            != get_library_directory()
                .join("lakeshared.so")
                .canonicalize()?
    {
        return Err(io::Error::other("it has another lakeshared.so"));
    }
    match directory.join("lakeshared").metadata() {
        Ok(metadata) if metadata.is_dir() => Ok(()),
        Ok(_) => Err(io::Error::other(
            "its file lakeshared would be loaded instead of lakeshared.so",
        )),
        Err(error) => match error.raw_os_error() {
            Some(libc::ENOENT | libc::ENOTDIR | libc::EACCES) => Ok(()),
            _ => Err(error),
        },
    }
}

fn get_library_directory() -> &'static Path {
    // SAFETY: PostgreSQL sets this C string when the process starts.
    let directory = unsafe { CStr::from_ptr((&raw const pg_sys::pkglib_path).cast()) };
    Path::new(OsStr::from_bytes(directory.to_bytes()))
}

/// Raises an error unless each library in the quoted list `value` is installed.
fn check_libraries(value: &str, subdirectory: &str) {
    let text = unquote_value(value);
    let mut bytes = CString::new(text).unwrap_or_default().into_bytes_with_nul();
    let mut list = std::ptr::null_mut();
    // SAFETY: `bytes` is a writable C string, and the function returns a list of C strings.
    unsafe {
        // PostgreSQL loads nothing from a malformed list.
        if pg_sys::SplitDirectoriesString(bytes.as_mut_ptr().cast(), b',' as c_char, &mut list)
            && let Some(list) = list.as_ref()
        {
            for cell in std::slice::from_raw_parts(list.elements, list.length as usize) {
                check_library(
                    &CStr::from_ptr(cell.ptr_value.cast()).to_string_lossy(),
                    subdirectory,
                );
            }
        }
    }
}

/// Unless `subdirectory` is empty, the library must be directly in that part of the library directory.
fn check_library(name: &str, subdirectory: &str) {
    let relative_path = match name.contains('/') {
        true => name.trim_start_matches("$libdir/").into(),
        false => Path::new(subdirectory).join(name),
    };
    let prefix = format!("$libdir/{subdirectory}/");
    let is_allowed =
        subdirectory.is_empty() || !name.strip_prefix(&prefix).unwrap_or(name).contains('/');
    let path = get_library_directory().join(relative_path);
    if !is_allowed || !(path.is_file() || path.with_added_extension("so").is_file()) {
        let message = format!("library \"{name}\" is not installed, so no writer could serve");
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_UNDEFINED_FILE, message);
    }
}
