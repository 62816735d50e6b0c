//! Feeds one shard's committed WAL to a catalog.

use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{FilterScope, LsnRequester, ShardBatch, ShardSubscription, WalFilter};
use lakeshared_pgformat::wal::Record;
use lakeshared_types::{Lsn, ShardId};

use super::catalog::Catalog;
use super::wal_backlog::WalBacklog;
use crate::store::ColumnStore;

/// Bounds the wake-ups under load. A scan that waits requests its LSN, which ends the interval.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);

pub struct WalCursor {
    subscription: ShardSubscription,
    /// Holds the records that were received and are not yet applied.
    batch: Option<ShardBatch>,
    /// Holds the batches between `batch` and the position of `subscription`.
    backlog: WalBacklog,
    lsn: Lsn,
    pub oldest_snapshot_lsn: Lsn,
}

impl WalCursor {
    pub fn new(config: &ClusterConfig, shard: ShardId, start_lsn: Lsn) -> WalCursor {
        WalCursor {
            subscription: subscribe_to_shards(config, [shard], start_lsn),
            batch: None,
            backlog: WalBacklog::default(),
            lsn: start_lsn,
            oldest_snapshot_lsn: Lsn::INVALID,
        }
    }

    /// Returns the LSN of the last applied or skipped record.
    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn get_requester(&self) -> LsnRequester {
        self.subscription.get_requester()
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Receives WAL into the backlog for `duration`.
    pub fn read_ahead(&mut self, duration: Duration, store: &ColumnStore) -> anyhow::Result<()> {
        let start_time = Instant::now();
        while let Some(timeout) = duration.checked_sub(start_time.elapsed())
            && let Some(batch) = self.subscription.receive_batch(timeout)?
        {
            self.backlog.push_batch(&batch, store)?;
        }
        Ok(())
    }

    /// Waits up to `timeout` for more WAL, unless some is still unapplied.
    pub fn receive_wal(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.batch.as_ref().is_some_and(ShardBatch::has_records) {
            return Ok(());
        }
        self.batch = self.backlog.pop_batch()?;
        if self.batch.is_none() {
            self.batch = self.subscription.receive_batch(timeout)?;
            if let Some(batch) = &self.batch {
                self.oldest_snapshot_lsn = batch.oldest_snapshot_lsn;
            }
        }
        Ok(())
    }

    /// Applies received records until they run out or the cursor reaches `target_lsn`. If that is a
    /// record boundary, the cursor passes it only within a run of other shards' records.
    pub fn apply_records(&mut self, catalog: &mut Catalog, target_lsn: Lsn) {
        if let Some(batch) = &mut self.batch {
            apply_batch_records(batch, catalog, self.lsn, target_lsn);
            self.lsn = batch.get_lsn();
        }
    }
}

pub fn subscribe_to_shards(
    config: &ClusterConfig,
    shards: impl IntoIterator<Item = ShardId>,
    start_lsn: Lsn,
) -> ShardSubscription {
    let filter = WalFilter::new(shards, FilterScope::Tables);
    ShardSubscription::new(config, start_lsn, filter, MIN_BATCH_INTERVAL)
}

pub fn decode_record(batch: &mut ShardBatch) -> Option<Record<'_>> {
    let lsn = batch.get_lsn();
    (batch.decode_next()).unwrap_or_else(|error| panic!("invalid WAL after {lsn}: {error}"))
}

/// Applies the records above `after_lsn`, until they run out or `batch` reaches `target_lsn`.
///
/// # Panics
///
/// On WAL that cannot be decoded. Skipping a record could give wrong answers.
pub fn apply_batch_records(
    batch: &mut ShardBatch,
    catalog: &mut Catalog,
    after_lsn: Lsn,
    target_lsn: Lsn,
) {
    while batch.get_lsn() < target_lsn {
        let lsn = batch.get_lsn();
        let Some(record) = decode_record(batch) else {
            break;
        };
        if record.end_lsn > after_lsn {
            let result = catalog.apply_record(&record);
            result.unwrap_or_else(|error| panic!("invalid WAL record after {lsn}: {error}"));
        }
    }
}
