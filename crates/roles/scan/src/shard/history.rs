//! Keeps and restores row versions that are older than the writer's oldest snapshot.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

const HOLD_LIFETIME: Duration = Duration::from_secs(5);
/// Restored versions stay in memory for this long after a scan last needed them.
const RESTORED_HISTORY_LIFETIME: Duration = Duration::from_secs(60);

/// The oldest snapshot of each PostgreSQL server other than the writer.
#[derive(Default)]
pub struct SnapshotHolds(Mutex<HashMap<String, (Lsn, Instant)>>);

impl SnapshotHolds {
    pub fn renew_hold(&self, holder: String, oldest_lsn: Lsn) {
        self.0.lock().insert(holder, (oldest_lsn, Instant::now()));
    }

    /// Returns `Lsn::MAX` if there is no hold.
    pub fn get_oldest_lsn(&self) -> Lsn {
        let mut holds = self.0.lock();
        holds.retain(|_, (_, renewal_time)| renewal_time.elapsed() < HOLD_LIFETIME);
        holds
            .values()
            .map(|(lsn, _)| *lsn)
            .min()
            .unwrap_or(Lsn::MAX)
    }
}

/// What scans have asked of one table below its floor. The loader answers by loading the table
/// again from older images, while the loaded table keeps serving newer snapshots.
pub struct HistoryDemand {
    /// The oldest snapshot that waits for the loader.
    pub requested_lsn: Option<Lsn>,
    /// The floor must not rise above this LSN.
    pub retained_lsn: Lsn,
    /// A load could not reach below this LSN.
    pub unavailable_below: Lsn,
    /// The shard's applied LSN at the last request. Only scans below it need restored versions.
    restored_below: Lsn,
    last_use: Instant,
}

impl Default for HistoryDemand {
    fn default() -> HistoryDemand {
        HistoryDemand {
            requested_lsn: None,
            retained_lsn: Lsn::MAX,
            unavailable_below: Lsn::INVALID,
            restored_below: Lsn::INVALID,
            last_use: Instant::now(),
        }
    }
}

impl HistoryDemand {
    pub fn request_lsn(&mut self, lsn: Lsn, applied_lsn: Lsn) {
        self.requested_lsn = Some(self.requested_lsn.map_or(lsn, |other| other.min(lsn)));
        self.retained_lsn = self.retained_lsn.min(lsn);
        self.restored_below = applied_lsn;
        self.last_use = Instant::now();
    }

    pub fn record_scan(&mut self, lsn: Lsn) {
        if lsn < self.restored_below {
            self.last_use = Instant::now();
        }
    }

    /// Records that a load for `attempted_lsn` could reach back to `oldest_lsn`. Scans that still
    /// wait renew their requests.
    pub fn finish_request(&mut self, attempted_lsn: Lsn, oldest_lsn: Lsn) {
        self.requested_lsn = None;
        if oldest_lsn > attempted_lsn {
            self.unavailable_below = oldest_lsn;
        }
    }

    pub fn is_expired(&self) -> bool {
        self.last_use.elapsed() >= RESTORED_HISTORY_LIFETIME
    }
}
