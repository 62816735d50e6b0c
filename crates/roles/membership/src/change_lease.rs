//! The lease of the process that drives a change of the placement or a doubling. A storage node takes it over if
//! its holder ends without releasing it. Safety does not depend on it, because each step of a change
//! is conditional on the cluster's record.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lakeshared_bucket::{Bucket, BucketError, Record, RecordUpdate, Versioned};
use serde::{Deserialize, Serialize};

use crate::watch::POLL_INTERVAL;

pub(crate) const PLACEMENT_LEASE: LeaseRecord = LeaseRecord("change-lease");
/// Repairs continue during a doubling, so it has its own lease.
pub(crate) const DOUBLING_LEASE: LeaseRecord = LeaseRecord("doubling-lease");
/// A lease expires after this many consecutive polls find it unchanged.
const EXPIRY_POLL_COUNT: u32 = 10;
pub(crate) const EXPIRY_TIME: Duration = POLL_INTERVAL.saturating_mul(EXPIRY_POLL_COUNT);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChangeLease {
    holder_id: u64,
    is_released: bool,
    pub drain_timeout: Duration,
}

impl Record for ChangeLease {
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        lakeshared_bucket::decode_postcard(&[encoding]).filter(|_| version == 1)
    }
}

/// The name of a lease's record.
#[derive(Clone, Copy)]
pub(crate) struct LeaseRecord(&'static str);

impl LeaseRecord {
    /// Takes the lease from any holder.
    pub fn acquire(
        self,
        bucket: &Bucket,
        drain_timeout: Duration,
    ) -> Result<ChangeLease, BucketError> {
        let lease = ChangeLease {
            holder_id: rand::random(),
            is_released: false,
            drain_timeout,
        };
        self.store_if(bucket, lease, |_| true).map(|_| lease)
    }

    /// Waits for an expiry, and then takes the lease. Returns `None` if it is renewed. It takes a
    /// released lease only with a `drain_timeout`; an expired one keeps its own.
    pub fn acquire_unused(
        self,
        bucket: &Bucket,
        drain_timeout: Option<Duration>,
    ) -> Result<Option<ChangeLease>, BucketError> {
        let record = bucket.read_record::<ChangeLease>(self.0)?;
        let held_record = record.as_ref().filter(|record| !record.value.is_released);
        let Some(drain_timeout) = held_record
            .map(|record| record.value.drain_timeout)
            .or(drain_timeout)
        else {
            return Ok(None);
        };
        for Versioned { version, .. } in (0..EXPIRY_POLL_COUNT).filter_map(|_| held_record) {
            std::thread::sleep(POLL_INTERVAL);
            let update = bucket.poll_record::<ChangeLease>(self.0, version)?;
            if !matches!(update, RecordUpdate::Unchanged) {
                return Ok(None);
            }
        }
        let lease = ChangeLease {
            holder_id: rand::random(),
            is_released: false,
            drain_timeout,
        };
        let result = match record {
            Some(record) => bucket.swap_record(self.0, &record.version, &lease),
            None => bucket.create_record(self.0, &lease),
        };
        match result {
            Err(BucketError::Conflict { .. }) => Ok(None),
            result => result.map(|_| Some(lease)),
        }
    }

    /// Renews the lease while `operation` runs, and then releases it.
    pub fn hold_during<T>(
        self,
        bucket: &Bucket,
        lease: ChangeLease,
        operation: impl FnOnce() -> T,
    ) -> T {
        self.hold_unless_blocked(bucket, lease, || false, operation)
    }

    /// Like [`Self::hold_during`], but the lease is not renewed while `is_blocked` returns true, so that a
    /// storage node takes it over. Until one does, `operation` continues.
    pub fn hold_unless_blocked<T>(
        self,
        bucket: &Bucket,
        mut lease: ChangeLease,
        mut is_blocked: impl FnMut() -> bool + Send,
        operation: impl FnOnce() -> T,
    ) -> T {
        std::thread::scope(|scope| {
            let (_sender, receiver) = mpsc::channel::<()>();
            scope.spawn(move || {
                while !lease.is_released {
                    lease.is_released =
                        receiver.recv_timeout(POLL_INTERVAL) != Err(RecvTimeoutError::Timeout);
                    if !lease.is_released && is_blocked() {
                        continue;
                    }
                    match self.store_if(bucket, lease, |stored| stored.holder_id == lease.holder_id)
                    {
                        Ok(true) => {}
                        Ok(false) => break,
                        Err(error) => tracing::warn!(%error, "cannot store {}", self.0),
                    }
                }
            });
            operation()
        })
    }

    /// Returns false, and stores nothing, if `can_replace` rejects the stored lease.
    fn store_if(
        self,
        bucket: &Bucket,
        lease: ChangeLease,
        can_replace: impl Fn(&ChangeLease) -> bool,
    ) -> Result<bool, BucketError> {
        loop {
            let result = match bucket.read_record(self.0)? {
                Some(record) if !can_replace(&record.value) => return Ok(false),
                Some(record) => bucket.swap_record(self.0, &record.version, &lease),
                None => bucket.create_record(self.0, &lease),
            };
            if !matches!(result, Err(BucketError::Conflict { .. })) {
                return result.map(|_| true);
            }
        }
    }
}
