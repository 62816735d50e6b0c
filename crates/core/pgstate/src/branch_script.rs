//! The SQL script that a new branch runs before it admits clients.

use lakeshared_types::Lsn;

use crate::SystemState;

/// The stored file with the script. The writer empties it once the script has succeeded.
pub const BRANCH_SCRIPT_PATH: &str = "lakeshared.branch.sql";
/// The writer's local file with the output of a script that has failed.
pub const BRANCH_ERROR_PATH: &str = "lakeshared.branch.error";

impl SystemState {
    /// Returns the lowest LSN that clients may read at, because the script can have masked data. It
    /// is `Lsn::MAX` until the script has succeeded.
    pub fn get_min_client_lsn(&self) -> Lsn {
        match self.files.get(BRANCH_SCRIPT_PATH) {
            None => Lsn::INVALID,
            Some(script) if script.is_empty() => script.version,
            Some(_) => Lsn::MAX,
        }
    }
}
