//! Feeds committed WAL to a catalog.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{Subscription, SubscriptionError, SubscriptionOptions};
use lakeshared_pgformat::wal::WalDecoder;
use lakeshared_types::Lsn;

use super::catalog::Catalog;

/// Adds at most this much to the freshness wait, and bounds the wake-ups under load.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);

pub struct WalCursor {
    subscription: Subscription,
    decoder: WalDecoder,
    /// Whole records that were received and are not yet applied.
    unapplied_bytes: Bytes,
    pub oldest_snapshot_lsn: Lsn,
}

impl WalCursor {
    pub fn new(config: &ClusterConfig, start_lsn: Lsn) -> WalCursor {
        let options = SubscriptionOptions {
            min_interval: MIN_BATCH_INTERVAL,
        };
        WalCursor {
            subscription: Subscription::new(config, start_lsn, options),
            decoder: WalDecoder::new(start_lsn),
            unapplied_bytes: Bytes::new(),
            oldest_snapshot_lsn: Lsn::INVALID,
        }
    }

    /// Returns the LSN of the last applied record.
    pub fn get_lsn(&self) -> Lsn {
        self.decoder.get_boundary()
    }

    /// Waits up to `timeout` for more WAL, unless some is still unapplied.
    pub fn receive_wal(&mut self, timeout: Duration) -> Result<(), SubscriptionError> {
        if self.unapplied_bytes.is_empty()
            && let Some(batch) = self.subscription.receive_batch(timeout)?
        {
            self.unapplied_bytes = batch.bytes;
            self.oldest_snapshot_lsn = batch.oldest_snapshot_lsn;
        }
        Ok(())
    }

    /// Applies received records until they run out or the cursor reaches `target_lsn`. It stops
    /// exactly there if that is a record boundary.
    ///
    /// # Panics
    ///
    /// On WAL that cannot be decoded. Skipping a record could give wrong answers.
    pub fn apply_records(&mut self, catalog: &mut Catalog, target_lsn: Lsn) {
        let mut input = &self.unapplied_bytes[..];
        while self.get_lsn() < target_lsn {
            let lsn = self.get_lsn();
            let record = self.decoder.decode_next(&mut input);
            let record = record.unwrap_or_else(|error| panic!("invalid WAL after {lsn}: {error}"));
            let Some(record) = record else { break };
            let result = catalog.apply_record(&record);
            result.unwrap_or_else(|error| panic!("invalid WAL record after {lsn}: {error}"));
        }
        let applied_byte_count = self.unapplied_bytes.len() - input.len();
        self.unapplied_bytes = self.unapplied_bytes.slice(applied_byte_count..);
    }
}
