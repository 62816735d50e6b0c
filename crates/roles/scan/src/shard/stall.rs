//! Detects a shard that applies no WAL, although its manifest shows that the log has advanced.

use std::time::Duration;

use lakeshared_types::Lsn;

use super::Shard;
use super::files::get_idle_poll_interval;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What the checks have found since the shard reached `applied_lsn`.
#[derive(Clone, Copy, Default)]
pub(super) struct IngestCheck {
    applied_lsn: Lsn,
    is_behind: bool,
    /// The shard was behind at an earlier check too.
    is_stalled: bool,
}

impl IngestCheck {
    pub(super) fn is_stalled_at(self, applied_lsn: Lsn) -> bool {
        self.is_stalled && self.applied_lsn == applied_lsn
    }
}

pub(super) fn get_stall_check_interval(retention: Duration) -> Duration {
    get_idle_poll_interval(retention).max(MIN_CHECK_INTERVAL)
}

impl Shard {
    pub fn is_ingest_stalled(&self) -> bool {
        let state = self.state.lock();
        state.ingest_check.is_stalled_at(state.applied_lsn)
    }

    /// Reads the manifest only if the shard has applied no WAL since the previous call.
    pub(super) fn check_ingest_progress(&self) {
        let state = self.state.lock();
        let (applied_lsn, mut check) = (state.applied_lsn, state.ingest_check);
        drop(state);
        if check.applied_lsn != applied_lsn {
            check = IngestCheck {
                applied_lsn,
                ..IngestCheck::default()
            };
        } else if check.is_behind {
            check.is_stalled = true;
        } else if let Ok(directory) = self.poll_manifest()
            && applied_lsn < directory.manifest.covered_lsn
        {
            self.requester
                .lock()
                .request_lsn(directory.manifest.covered_lsn);
            check.is_behind = true;
        }
        self.state.lock().ingest_check = check;
    }
}
