//! Applies the writer's reloadable `ALTER SYSTEM` values. `postgresql.conf` includes them last, so only
//! the reader's own `ALTER SYSTEM` values take precedence.

use std::ffi::CString;
use std::io;
use std::path::Path;

use lakeshared_config::WriterSettings;
use lakeshared_pgstate::SystemState;
use pgrx::pg_sys::{self, config_group};

/// These configure PostgreSQL's own recovery, which a reader replaces.
const RECOVERY_GROUPS: [config_group::Type; 3] = [
    config_group::WAL_RECOVERY,
    config_group::WAL_ARCHIVE_RECOVERY,
    config_group::REPLICATION_STANDBY,
];

/// Makes the server reload if the values in `state` have changed. It must run on the main thread.
pub(crate) fn apply_settings(state: &SystemState, settings: &WriterSettings) -> io::Result<()> {
    let path = Path::new(WriterSettings::INHERITED_SETTINGS_FILE);
    let writer_contents = state
        .get_file(WriterSettings::SYSTEM_SETTINGS_FILE)
        .unwrap_or_default();
    let lines = writer_contents
        .split_inclusive(|&byte| byte == b'\n')
        .filter(|line| {
            let name = line.split(|&byte| byte == b' ').next().unwrap_or_default();
            let mut ignored_names = settings.ignored_system_settings.iter();
            is_inherited(name)
                && !ignored_names.any(|other| other.as_bytes().eq_ignore_ascii_case(name))
        });
    let contents = lines.collect::<Vec<_>>().concat();
    if std::fs::read(path)? != contents {
        let temporary_path = path.with_added_extension("new");
        std::fs::write(&temporary_path, contents)?;
        std::fs::rename(temporary_path, path)?;
        // SAFETY: the call only sends a signal.
        unsafe { libc::kill(pg_sys::PostmasterPid, libc::SIGHUP) };
    }
    Ok(())
}

/// A name with a period can belong to a library that this server has not loaded.
fn is_inherited(name: &[u8]) -> bool {
    let c_name = CString::new(name).unwrap_or_default();
    // SAFETY: the name outlives the call, which raises no error with these arguments.
    match unsafe {
        pg_sys::find_option(c_name.as_ptr(), false, true, pg_sys::PGERROR as i32).as_ref()
    } {
        Some(setting) => {
            setting.context > pg_sys::GucContext::PGC_POSTMASTER
                && !RECOVERY_GROUPS.contains(&setting.group)
        }
        None => name.contains(&b'.'),
    }
}
