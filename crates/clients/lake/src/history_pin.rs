//! The pin of a command that reads a cluster's files.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_types::{Lsn, ShardId, ShardLayout};
use parking_lot::Mutex;

use crate::pins::PinHolder;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{ArchiveReader, LakeError, Manifest, read_manifests, read_roots};

const RENEWALS_PER_LIFETIME: u32 = 10;
/// This last part of a lifetime allows for a write in progress, and for clocks that differ.
const EXPIRY_MARGIN_FRACTION: f64 = 0.2;

/// Stops garbage collection at the current horizons until it is dropped. Each manifest that is read
/// meanwhile keeps its files, and its history from `gc.retention_horizon` on.
pub struct HistoryPin {
    bucket: Bucket,
    layout: ShardLayout,
    /// It stops advancing once the pin may have expired.
    valid_until: Arc<Mutex<SystemTime>>,
    renewal: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl HistoryPin {
    /// `purpose` becomes part of the pin's name. It expires `lifetime` after its process is killed.
    pub fn acquire(
        bucket: &Bucket,
        layout: ShardLayout,
        purpose: &str,
        lifetime: Duration,
    ) -> Result<HistoryPin, LakeError> {
        let name = format!("{purpose}-{:016x}", crate::generate_unique_id());
        let shards: Vec<ShardId> = layout.list_shards().collect();
        let lsns = read_horizon_bounds(bucket, &shards);
        // Without shards no horizon is checked, so the pin keeps whatever history there is.
        let mut holder = PinHolder::new(bucket.clone(), &name, Vec::new(), lifetime);
        // A delayed attempt of the first write can create the record again after its deletion.
        holder.write_expired_pin()?;
        let valid_until = Arc::new(Mutex::new(write_pin(&mut holder, lsns)?));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let shared_time = valid_until.clone();
        let thread = std::thread::spawn(move || {
            renew_until_stopped(&mut holder, lsns, &shared_time, &stop_receiver);
            if let Err(error) = holder.delete_pin() {
                tracing::warn!(%error, "cannot delete the pin; it expires by itself");
            }
        });
        Ok(HistoryPin {
            bucket: bucket.clone(),
            layout,
            valid_until,
            renewal: Some((stop_sender, thread)),
        })
    }

    pub fn get_bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub fn get_layout(&self) -> ShardLayout {
        self.layout
    }

    /// Returns the current manifests, in shard order.
    pub fn read_manifests(&self) -> Result<Vec<Arc<Manifest>>, LakeError> {
        read_manifests(&self.bucket, &Vec::from_iter(self.layout.list_shards()))
    }

    /// Returns the manifests whose history includes `lsn`, which must be within retention.
    pub fn read_manifests_at(&self, lsn: Lsn) -> Result<Vec<Arc<Manifest>>, LakeError> {
        let archives = ArchiveReader::new(self.bucket.clone());
        map_concurrently(&self.read_manifests()?, READ_THREAD_COUNT, |current| {
            let (shard, oldest_lsn) = (current.shard, current.gc.retention_horizon);
            // The pin does not protect the files of a named snapshot.
            if lsn < oldest_lsn.min(current.gc.history_floor) {
                return Err(LakeError::OutsideRetention {
                    shard,
                    lsn,
                    oldest_lsn,
                });
            }
            archives.read_manifest_at(current, lsn)
        })
    }

    /// Fails if the pin may have expired at any time.
    pub fn check_continuity(&self) -> Result<(), LakeError> {
        let is_valid = SystemTime::now() < *self.valid_until.lock();
        is_valid.then_some(()).ok_or(LakeError::PinExpired)
    }
}

impl Drop for HistoryPin {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.renewal.take() {
            drop(stop_sender);
            // A panic of the thread has been reported already.
            let _ = thread.join();
        }
    }
}

/// Returns LSNs at or below the horizon and the retention horizon, and below the covered LSN, of every
/// later manifest. They advance with the horizons, so that overlapping pins do not stop garbage
/// collection forever. They are `Lsn::INVALID` if a manifest is unreadable, which the pin's user reports.
fn read_horizon_bounds(bucket: &Bucket, shards: &[ShardId]) -> (Lsn, Lsn) {
    let roots = read_roots(bucket, shards).unwrap_or_default();
    let bounds =
        (roots.iter()).map(|root| Lsn(root.covered_lsn.0.saturating_sub(1)).min(root.gc.horizon));
    let archive_bounds = roots.iter().map(|root| root.gc.retention_horizon);
    (
        bounds.min().unwrap_or_default(),
        archive_bounds.min().unwrap_or_default(),
    )
}

/// Returns the time until which the pin is certain to be valid.
fn write_pin(
    holder: &mut PinHolder,
    (lsn, archive_lsn): (Lsn, Lsn),
) -> Result<SystemTime, LakeError> {
    let now = SystemTime::now();
    holder.renew_with_archives(lsn, archive_lsn, now)?;
    Ok(now + holder.lifetime.mul_f64(1.0 - EXPIRY_MARGIN_FRACTION))
}

fn renew_until_stopped(
    holder: &mut PinHolder,
    lsns: (Lsn, Lsn),
    valid_until: &Mutex<SystemTime>,
    stop_receiver: &mpsc::Receiver<()>,
) {
    let interval = holder.lifetime / RENEWALS_PER_LIFETIME;
    while stop_receiver.recv_timeout(interval) == Err(mpsc::RecvTimeoutError::Timeout) {
        match write_pin(holder, lsns) {
            Ok(time) => {
                let mut valid_until = valid_until.lock();
                if SystemTime::now() < *valid_until {
                    *valid_until = time;
                }
            }
            Err(error) => tracing::warn!(%error, "cannot renew the pin"),
        }
    }
}
