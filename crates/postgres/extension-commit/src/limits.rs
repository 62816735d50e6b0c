//! Derives the LSNs at which writes wait from the progress of storage and the log's free space.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_extension_pages::wal::get_insert_lsn;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_storage_client::ProgressMonitor;

use crate::local_disk::LocalDisk;
use crate::shared::{Shared, get_shared};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// At least 5 s.
const MAX_FAILED_POLL_COUNT: u32 = 200;

thread_local! {
    /// This process's part of `admitted_record_bytes`.
    static ADMITTED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// A shard that does not answer keeps its last position, so its lag grows.
struct ShardProgress {
    applied_lsn: AtomicU64,
    covered_lsn: AtomicU64,
    /// Zero while the shard's followers have no memory for more WAL, and otherwise `u64::MAX`.
    accepted_lsn: AtomicU64,
}

pub(crate) struct WriteLimits {
    shared: &'static Shared,
    shards: Arc<[ShardProgress]>,
    local_disk: LocalDisk,
}

impl WriteLimits {
    /// Starts a thread that polls storage. It never calls PostgreSQL.
    pub(crate) fn start(shared: &'static Shared) -> std::io::Result<WriteLimits> {
        let create_progress = |_| ShardProgress {
            applied_lsn: shared.handover.get_log_end().0.into(),
            covered_lsn: shared.handover.get_log_end().0.into(),
            accepted_lsn: u64::MAX.into(),
        };
        let shards: Arc<[_]> = shared
            .config
            .shard_map
            .list_initial_shards()
            .map(create_progress)
            .collect();
        let thread_shards = shards.clone();
        spawn_without_signals("storage-monitor", move || {
            monitor_storage(shared.config, &thread_shards)
        })?;
        Ok(WriteLimits {
            shared,
            shards,
            local_disk: LocalDisk::default(),
        })
    }

    /// Returns the LSN through which every shard has applied the log.
    pub(crate) fn get_applied_lsn(&self) -> u64 {
        let lsns = self
            .shards
            .iter()
            .map(|shard| shard.applied_lsn.load(Relaxed));
        lsns.min().unwrap_or(u64::MAX)
    }

    pub(crate) fn update(&mut self, log_free_bytes: u64) {
        let local_free_bytes = self.local_disk.measure_free_bytes(self.shared);
        let free_bytes = log_free_bytes.min(local_free_bytes.unwrap_or(u64::MAX));
        let log_full_lsn = self.shared.get_visible_lsn().saturating_add(free_bytes);
        let compute_limit = |limits_mib: [u32; 3]| {
            let [ingest_lag, publication_lag, log_reserve] =
                limits_mib.map(|mib| u64::from(mib) << 20);
            (self.shards.iter())
                .flat_map(|shard| {
                    [
                        shard.applied_lsn.load(Relaxed) + ingest_lag,
                        shard.covered_lsn.load(Relaxed) + publication_lag,
                        shard.accepted_lsn.load(Relaxed),
                    ]
                })
                .fold(log_full_lsn.saturating_sub(log_reserve), u64::min)
        };
        let (settings, positions) = (&self.shared.config.writer, self.shared.positions);
        let write_limit = compute_limit([
            settings.max_ingest_lag_mib,
            settings.max_publication_lag_mib,
            settings.min_log_reserve_mib,
        ]);
        let bulk_limit = compute_limit([
            settings.bulk_ingest_lag_mib,
            settings.bulk_publication_lag_mib,
            settings.bulk_log_reserve_mib,
        ]);
        positions.write_limit_lsn.store(write_limit, Relaxed);
        let log_limit = log_full_lsn.saturating_sub(u64::from(settings.min_log_reserve_mib) << 20);
        positions.log_limit_lsn.store(log_limit, Relaxed);
        positions
            .bulk_limit_lsn
            .store(bulk_limit.min(write_limit), Relaxed);
    }
}

/// Returns whether every write now waits, and fails after `writer.backpressure_timeout`.
pub fn is_write_limit_reached() -> bool {
    // SAFETY: any process of a running writer can read the insert position.
    let insert_lsn = unsafe { pgrx::pg_sys::GetXLogInsertRecPtr() };
    insert_lsn > get_shared().positions.write_limit_lsn.load(Relaxed)
}

pub(crate) extern "C" fn has_log_space(record_size: usize) -> bool {
    let positions = get_shared().positions;
    let limit_lsn = positions.log_limit_lsn.load(Relaxed);
    match record_size {
        // This avoids the contended lock of the insert position.
        0 => positions.streamed_lsn.load(Relaxed) <= limit_lsn,
        _ => {
            let has_space = admit_record(record_size as u64) <= limit_lsn;
            if !has_space {
                release_admitted_bytes(u64::MAX);
            }
            has_space
        }
    }
}

/// Returns where a large record can end, if those that other processes have admitted precede it.
/// `byte_count` counts for later calls until [`release_admitted_bytes`].
pub(crate) fn admit_record(byte_count: u64) -> u64 {
    release_admitted_bytes(u64::MAX);
    ADMITTED_BYTES.set(byte_count);
    let total_bytes = &get_shared().positions.admitted_record_bytes;
    let other_bytes = total_bytes.fetch_add(byte_count, SeqCst);
    get_insert_lsn().0 + other_bytes + byte_count
}

/// Ends this process's admission, unless it is for more than `max_byte_count`.
pub(crate) fn release_admitted_bytes(max_byte_count: u64) {
    if (1..=max_byte_count).contains(&ADMITTED_BYTES.get()) {
        (get_shared().positions.admitted_record_bytes).fetch_sub(ADMITTED_BYTES.take(), SeqCst);
    }
}

pub fn is_shard_unreachable() -> bool {
    get_shared().positions.lacks_storage.load(Relaxed)
}

fn monitor_storage(config: &ClusterConfig, shards: &[ShardProgress]) -> ! {
    let mut monitor = ProgressMonitor::new(config);
    let mut failed_poll_count = 0u32;
    loop {
        monitor.poll_nodes();
        let has_failed = monitor.list_best_progress().count() < shards.len();
        failed_poll_count = failed_poll_count.saturating_add(1) * u32::from(has_failed);
        (get_shared().positions.lacks_storage)
            .store(failed_poll_count > MAX_FAILED_POLL_COUNT, Relaxed);
        for best in monitor.list_best_progress() {
            let Some(progress) = shards.get(usize::from(best.shard.0)) else {
                continue;
            };
            let accepted_lsn = if best.is_backlogged { 0 } else { u64::MAX };
            progress.applied_lsn.fetch_max(best.applied_lsn.0, Relaxed);
            progress.covered_lsn.store(best.covered_lsn.0, Relaxed);
            progress.accepted_lsn.store(accepted_lsn, Relaxed);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
