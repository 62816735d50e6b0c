//! The range of LSNs for which the reader itself has transaction status.
//!
//! This thread publishes a higher floor, then reads the backends' holds, then forgets what neither
//! needs. A backend publishes its hold and then reads the floor. So either the history stays or the
//! backend uses the archive.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_storage_client::StorageClient;
use lakeshared_types::{FullXid, Lsn};

use crate::disk_reserve;
use crate::shared::{Shared, terminate_backend};

const TRIM_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether no present or future view needs the reader's history below `lsn`.
pub(crate) fn is_unreachable(shared: &Shared, lsn: Lsn) -> bool {
    lsn <= shared.positions.history_floor.get_lsn() && lsn <= shared.find_oldest_lsn()
}

/// The history spans at most half of `max_xid_age`, whatever the retention period. Holds can extend
/// it to all of that.
pub(crate) fn maintain_history(shared: &Shared, max_xid_age: u64) -> ! {
    let positions = shared.positions;
    let mut floor = positions.start_lsn.get_lsn();
    let mut client = StorageClient::new(&shared.node.config);
    client.set_timeout(REQUEST_TIMEOUT);
    loop {
        // A floor that is too low only takes memory.
        let mut storage_lsn = positions.replay_lsn.get_lsn();
        for shard in client.get_shard_layout().list_shards() {
            let mut shard_lsn = positions.storage_lsn.get_lsn();
            if let Ok(status) = client.get_shard_status(shard) {
                floor = floor.max(status.gc_horizon.min(positions.replay_lsn.get_lsn()));
                shard_lsn = shard_lsn.max(status.applied_lsn);
            }
            storage_lsn = storage_lsn.min(shard_lsn);
        }
        positions.storage_lsn.set_lsn(storage_lsn);
        let next_xid = FullXid(positions.next_xid.load(SeqCst));
        floor = floor.max(shared.end_lsns.compute_min_floor(next_xid, max_xid_age / 2));
        positions.history_floor.set_lsn(floor);
        let min_held_lsn = shared.end_lsns.compute_min_floor(next_xid, max_xid_age);
        for process_id in shared.list_holders_below(min_held_lsn) {
            let reason =
                format!("its snapshot exceeds lakeshared.max_snapshot_xid_age ({max_xid_age})");
            terminate_backend(process_id, &reason);
        }
        disk_reserve::restore_reserve(shared);
        let oldest_lsn = floor.min(shared.find_oldest_lsn());
        shared.end_lsns.trim_entries(oldest_lsn, next_xid);
        shared.commit_times.trim_entries(oldest_lsn);
        std::thread::sleep(TRIM_INTERVAL);
    }
}
