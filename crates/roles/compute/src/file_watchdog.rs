//! Notices that a disk blocks the upload of unlogged relations. No probe covers tablespaces.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Equals the timeout of the data directory's probe.
pub(crate) const ACCESS_TIMEOUT: Duration = Duration::from_secs(15);

/// Of the running calls of [`monitor_disk_access`].
static START_TIMES: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

/// Calls `access_disk`, which must wait for no other node.
pub(crate) fn monitor_disk_access<T>(access_disk: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    START_TIMES.lock().push(start_time);
    let result = access_disk();
    let mut start_times = START_TIMES.lock();
    if let Some(index) = start_times.iter().position(|&time| time == start_time) {
        start_times.swap_remove(index);
    }
    result
}

/// Returns whether a running call of [`monitor_disk_access`] has exceeded `ACCESS_TIMEOUT`.
pub(crate) fn has_blocked_access() -> bool {
    (START_TIMES.lock().iter()).any(|time| time.elapsed() > ACCESS_TIMEOUT)
}
