//! The thread that follows the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lakeshared_lake::{Manifest, read_manifest};
use lakeshared_types::RelationId;
use parking_lot::MutexGuard;

use super::Shard;
use super::catalog::{Catalog, LoadState, Relation};
use super::wal_cursor::WalCursor;

const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Scans can take the lock after each step of this much WAL.
const BYTES_PER_STEP: u64 = 512 << 10;
/// Tables with images of up to this size in total are loaded as soon as the shard starts.
const IMMEDIATE_PRELOAD_BYTES: u64 = 16 << 20;
/// Larger tables wait for this long, so that they do not delay the tables that scans ask for.
const PRELOAD_DELAY: Duration = Duration::from_secs(10);

/// Starts over from the manifest if the log was trimmed past the shard's position.
pub fn run_ingest(shard: &Shard) {
    while let Err(error) = follow_log(shard) {
        tracing::warn!(shard = %shard.id, "restarting from the manifest: {error:#}");
        if !shard.sleep_unless_stopped(RESTART_DELAY) {
            return;
        }
    }
}

/// Schedules the smallest tables whose images fit in the file cache, so that the node is ready to
/// take over from the shard's other follower.
fn create_catalog(shard: &Shard, manifest: &Manifest) -> Catalog {
    let mut sizes: BTreeMap<RelationId, u64> = manifest.tables.keys().map(|&id| (id, 0)).collect();
    for (stripe, images) in &manifest.images {
        if let Some((size, image)) = sizes.get_mut(&stripe.fork.relation).zip(images.last()) {
            *size += image.file.byte_count;
        }
    }
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|(_, size)| *size);
    let mut catalog = Catalog::new(&shard.resources, shard.id);
    let mut total_bytes = 0;
    for (id, size) in sizes {
        total_bytes += size;
        let load_state = match total_bytes {
            _ if total_bytes > shard.preload_limit_bytes => LoadState::Evicted,
            ..=IMMEDIATE_PRELOAD_BYTES => LoadState::Requested,
            _ => LoadState::Scheduled {
                start_time: Instant::now() + PRELOAD_DELAY,
            },
        };
        catalog.insert_relation(id, Relation::Unloaded(load_state));
    }
    catalog
}

/// Returns once the shard is stopped.
fn follow_log(shard: &Shard) -> anyhow::Result<()> {
    let config = &shard.resources.config;
    let manifest = read_manifest(&shard.resources.bucket, shard.id)?;
    let mut catalog = create_catalog(shard, &manifest);
    {
        let mut state = shard.state.lock();
        // Waiting scans rely on `applied_lsn` never decreasing.
        anyhow::ensure!(
            manifest.covered_lsn >= state.applied_lsn,
            "the manifest covers {}, and the shard has already applied {}",
            manifest.covered_lsn,
            state.applied_lsn
        );
        std::mem::swap(&mut state.catalog, &mut catalog);
        state.applied_lsn = manifest.covered_lsn;
    }
    drop(catalog);
    shard.load_requested.notify_one();
    shard.state_changed.notify_all();
    tracing::info!(shard = %shard.id, lsn = %manifest.covered_lsn, "following the log");

    let mut cursor = WalCursor::new(config, shard.id, manifest.covered_lsn);
    *shard.requester.lock() = cursor.get_requester();
    while !shard.is_stopped() {
        cursor.receive_wal(RECEIVE_TIMEOUT)?;
        let mut state = shard.state.lock();
        cursor.apply_records(&mut state.catalog, cursor.get_lsn() + BYTES_PER_STEP);
        state.applied_lsn = cursor.get_lsn();
        state.oldest_snapshot_lsn = cursor.oldest_snapshot_lsn.min(state.applied_lsn);
        MutexGuard::unlock_fair(state);
        shard.state_changed.notify_all();
        shard.resources.store.apply_backpressure();
    }
    Ok(())
}
