//! Keeps retained WAL from filling the writer's disk, on which PostgreSQL would panic.

use std::path::Path;
use std::time::{Duration, Instant};

use lakeshared_disk::measure_disk_space;
use lakeshared_pgformat::wal::{WAL_PAGE_SIZE, WAL_SEGMENT_SIZE};
use pgrx::pg_sys;

use crate::ffi::request_immediate_checkpoint;
use crate::shared::Shared;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LocalDisk {
    next_checkpoint_time: Option<Instant>,
}

impl LocalDisk {
    /// Returns the room for more WAL, or `None` unless `pg_wal` exceeds `max_wal_size`, as it does
    /// for a slot. A disk that is full for another reason is left to a failover.
    pub(crate) fn measure_free_bytes(&mut self, shared: &Shared) -> Option<u64> {
        // SAFETY: the function only reads shared memory, and the settings belong to this thread.
        let (removed_segment, max_wal_mib, buffer_count) = unsafe {
            let removed_segment = pg_sys::XLogGetLastRemovedSegno();
            (
                removed_segment,
                pg_sys::max_wal_size_mb,
                pg_sys::XLOGbuffers,
            )
        };
        let start_lsn =
            (shared.handover.get_log_end().0).max((removed_segment + 1) * WAL_SEGMENT_SIZE);
        if shared.get_visible_lsn() <= start_lsn + ((max_wal_mib as u64) << 20) {
            return None;
        }
        let free_bytes = (measure_disk_space(Path::new("pg_wal")).ok()?.free_bytes)
            .saturating_sub(buffer_count as u64 * WAL_PAGE_SIZE);
        let (settings, now) = (&shared.config.writer, Instant::now());
        let reserve_mib = (settings.bulk_log_reserve_mib).max(settings.min_log_reserve_mib);
        if free_bytes <= u64::from(reserve_mib) << 20 && Some(now) >= self.next_checkpoint_time {
            self.next_checkpoint_time = Some(now + CHECKPOINT_INTERVAL);
            // Only a checkpoint deletes the WAL that a slot has released.
            request_immediate_checkpoint();
        }
        Some(free_bytes)
    }
}
