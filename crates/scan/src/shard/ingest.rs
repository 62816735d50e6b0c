//! The thread that follows the log.

use std::convert::Infallible;
use std::time::Duration;

use lakeshared_lake::read_manifest;
use parking_lot::MutexGuard;

use super::Shard;
use super::catalog::{Catalog, LoadState, Relation};
use super::wal_cursor::WalCursor;

const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Scans can take the lock after each step of this much WAL.
const BYTES_PER_STEP: u64 = 256 << 10;

/// Starts over from the manifest if the log was trimmed past the shard's position.
pub fn run_ingest(shard: &Shard) -> ! {
    loop {
        let Err(error) = follow_log(shard);
        tracing::warn!(shard = %shard.id, "restarting from the manifest: {error:#}");
        std::thread::sleep(RESTART_DELAY);
    }
}

fn follow_log(shard: &Shard) -> anyhow::Result<Infallible> {
    let config = &shard.resources.config;
    let manifest = read_manifest(&shard.resources.bucket, shard.id)?;
    let mut catalog = Catalog::new(config.shard_map, shard.id);
    for &relation in manifest.tables.keys() {
        catalog.insert_relation(relation, Relation::Unloaded(LoadState::Requested));
    }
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
    shard.state_changed.notify_all();
    tracing::info!(shard = %shard.id, lsn = %manifest.covered_lsn, "following the log");

    let mut cursor = WalCursor::new(config, manifest.covered_lsn);
    loop {
        cursor.receive_wal(RECEIVE_TIMEOUT)?;
        let mut state = shard.state.lock();
        cursor.apply_records(&mut state.catalog, cursor.get_lsn() + BYTES_PER_STEP);
        state.applied_lsn = cursor.get_lsn();
        state.oldest_snapshot_lsn = cursor.oldest_snapshot_lsn.min(state.applied_lsn);
        MutexGuard::unlock_fair(state);
        shard.state_changed.notify_all();
    }
}
