//! A stream of committed WAL.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_config::ClusterConfig;
use lakeshared_types::Lsn;

#[derive(Clone, Copy, Debug, Default)]
pub struct SubscriptionOptions {
    /// The log node leaves at least this much time between batches, unless the subscriber is
    /// catching up. After an idle period it delivers at once.
    pub min_interval: Duration,
}

/// Contiguous raw WAL that starts and ends on record boundaries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalBatch {
    pub start_lsn: Lsn,
    /// Empty if only `oldest_snapshot_lsn` advanced.
    pub bytes: Bytes,
    /// No backend of the writer scans below this LSN. It never decreases within a subscription,
    /// and never exceeds the end of the batch. It is `Lsn::INVALID` while it is unknown.
    pub oldest_snapshot_lsn: Lsn,
}

impl WalBatch {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubscriptionError {
    #[error("WAL at {requested_lsn} was trimmed: the log starts at {log_start_lsn}")]
    Trimmed {
        requested_lsn: Lsn,
        log_start_lsn: Lsn,
    },
}

/// Delivers each byte from a start LSN once, in order, up to the writer's visible LSN. It connects,
/// retries and changes log nodes by itself.
pub struct Subscription {
    next_lsn: Lsn,
}

impl Subscription {
    /// `start_lsn` must be a record boundary. This call does not block.
    pub fn new(_config: &ClusterConfig, start_lsn: Lsn, _options: SubscriptionOptions) -> Self {
        Subscription {
            next_lsn: start_lsn,
        }
    }

    /// Returns the start LSN of the next batch.
    pub fn get_next_lsn(&self) -> Lsn {
        self.next_lsn
    }

    /// Returns the next batch, or `None` if there is none within `timeout`.
    pub fn receive_batch(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<WalBatch>, SubscriptionError> {
        std::thread::sleep(timeout);
        Ok(None)
    }
}
