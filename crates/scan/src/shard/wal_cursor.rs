//! Feeds one shard's committed WAL to a catalog.

use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{
    FilterScope, LsnRequester, ShardBatch, ShardSubscription, SubscriptionError, WalFilter,
};
use lakeshared_types::{Lsn, ShardId};

use super::catalog::Catalog;

/// Bounds the wake-ups under load. A scan that waits requests its LSN, which ends the interval.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);

pub struct WalCursor {
    subscription: ShardSubscription,
    /// Holds the records that were received and are not yet applied.
    batch: Option<ShardBatch>,
    lsn: Lsn,
    pub oldest_snapshot_lsn: Lsn,
}

impl WalCursor {
    pub fn new(config: &ClusterConfig, shard: ShardId, start_lsn: Lsn) -> WalCursor {
        let filter = WalFilter {
            shard,
            scope: FilterScope::Tables,
        };
        WalCursor {
            subscription: ShardSubscription::new(config, start_lsn, filter, MIN_BATCH_INTERVAL),
            batch: None,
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

    /// Waits up to `timeout` for more WAL, unless some is still unapplied.
    pub fn receive_wal(&mut self, timeout: Duration) -> Result<(), SubscriptionError> {
        if !self.batch.as_ref().is_some_and(ShardBatch::has_records) {
            self.batch = self.subscription.receive_batch(timeout)?;
            if let Some(batch) = &self.batch {
                self.oldest_snapshot_lsn = batch.oldest_snapshot_lsn;
            }
        }
        Ok(())
    }

    /// Applies received records until they run out or the cursor reaches `target_lsn`. If that is a
    /// record boundary, the cursor passes it only within a run of other shards' records.
    ///
    /// # Panics
    ///
    /// On WAL that cannot be decoded. Skipping a record could give wrong answers.
    pub fn apply_records(&mut self, catalog: &mut Catalog, target_lsn: Lsn) {
        let Some(batch) = &mut self.batch else {
            return;
        };
        while self.lsn < target_lsn {
            let lsn = self.lsn;
            let record = batch.decode_next();
            let record = record.unwrap_or_else(|error| panic!("invalid WAL after {lsn}: {error}"));
            let Some(record) = record else { break };
            let result = catalog.apply_record(&record);
            result.unwrap_or_else(|error| panic!("invalid WAL record after {lsn}: {error}"));
            self.lsn = batch.get_lsn();
        }
    }
}
