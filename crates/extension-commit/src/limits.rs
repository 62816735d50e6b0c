//! Derives the LSNs at which writes wait from the progress of storage and the log's free space.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_storage_client::StorageClient;

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A shard that does not answer keeps its last position, so its lag grows.
struct ShardProgress {
    applied_lsn: AtomicU64,
    covered_lsn: AtomicU64,
}

pub(crate) struct WriteLimits {
    shared: &'static Shared,
    shards: Arc<[ShardProgress]>,
}

impl WriteLimits {
    /// Starts a thread that polls storage. It never calls PostgreSQL.
    pub(crate) fn start(shared: &'static Shared) -> std::io::Result<WriteLimits> {
        let create_progress = |_| ShardProgress {
            applied_lsn: shared.handover.get_log_end().0.into(),
            covered_lsn: shared.handover.get_log_end().0.into(),
        };
        let shards: Arc<[_]> = shared
            .config
            .shard_map
            .list_shards()
            .map(create_progress)
            .collect();
        let thread_shards = shards.clone();
        spawn_without_signals("storage-monitor", move || {
            monitor_storage(shared.config, &thread_shards)
        })?;
        Ok(WriteLimits { shared, shards })
    }

    pub(crate) fn update(&self, log_free_bytes: u64) {
        let log_full_lsn = self.shared.get_visible_lsn().saturating_add(log_free_bytes);
        let compute_limit = |limits_mib: [u32; 3]| {
            let [ingest_lag, publication_lag, log_reserve] =
                limits_mib.map(|mib| u64::from(mib) << 20);
            (self.shards.iter())
                .flat_map(|shard| {
                    [
                        shard.applied_lsn.load(Relaxed) + ingest_lag,
                        shard.covered_lsn.load(Relaxed) + publication_lag,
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
        positions
            .bulk_limit_lsn
            .store(bulk_limit.min(write_limit), Relaxed);
    }
}

fn monitor_storage(config: &ClusterConfig, shards: &[ShardProgress]) -> ! {
    let mut client = StorageClient::new(config);
    client.set_timeout(REQUEST_TIMEOUT);
    loop {
        for (shard, progress) in config.shard_map.list_shards().zip(shards) {
            if let Ok(status) = client.get_shard_status(shard) {
                progress
                    .applied_lsn
                    .fetch_max(status.applied_lsn.0, Relaxed);
                progress.covered_lsn.store(status.covered_lsn.0, Relaxed);
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
