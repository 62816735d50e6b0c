//! Durable pins, which keep history from garbage collection.

use std::time::{Duration, SystemTime};

use lakeshared_bucket::{Bucket, BucketError, Record, RecordVersion, decode_postcard};
use lakeshared_types::{Lsn, ShardId};
use serde::{Deserialize, Serialize};

use crate::LakeError;
use crate::split::read_live_roots;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};

const PIN_DIRECTORY: &str = "pins";
/// How long the pin of a stopped node delays garbage collection.
pub const PIN_LIFETIME: Duration = Duration::from_secs(600);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A process with the same name notices within one renewal that its pin was replaced.
const TAKEOVER_WRITE_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    lsn: Lsn,
    expiry_time: SystemTime,
    /// Archives are kept from this LSN on. It is at most `lsn`.
    archive_lsn: Lsn,
}

impl Pin {
    fn new(lsn: Lsn, expiry_time: SystemTime) -> Pin {
        Pin {
            lsn,
            expiry_time,
            archive_lsn: lsn,
        }
    }
}

impl Record for Pin {
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        let (lsn, expiry_time) = decode_postcard(&[encoding]).filter(|_| version == 1)?;
        Some(Pin::new(lsn, expiry_time))
    }
}

/// A node's one pin. While a pin at an LSN is valid, each manifest keeps the history from that LSN
/// on, and the files of each manifest that covered a higher LSN stay in the object store.
///
/// An expired pin protects nothing: reads then fail with a missing file or an LSN outside
/// retention. Clocks that differ only make a pin expire earlier or later.
pub struct PinHolder {
    bucket: Bucket,
    name: String,
    shards: Vec<ShardId>,
    pub(crate) lifetime: Duration,
    version: Option<RecordVersion>,
    /// Until a write is confirmed, a delayed write of a process that has exited can still land.
    has_confirmed_write: bool,
    /// A pin that passed validation, and that every later write has kept or extended.
    valid_pin: Option<Pin>,
    /// The last confirmed write and the later attempts, any of which can be the stored pin.
    recent_pins: Vec<Pin>,
    /// The pin that this holder has replaced, and how many more writes must cover it.
    takeover: Option<(Pin, u32)>,
}

impl PinHolder {
    /// The node reads `shards` or their descendants. The pin expires `lifetime` after each renewal.
    pub fn new(
        bucket: Bucket,
        node_name: &str,
        shards: Vec<ShardId>,
        lifetime: Duration,
    ) -> PinHolder {
        PinHolder {
            bucket,
            name: format!("{PIN_DIRECTORY}/{node_name}"),
            shards,
            lifetime,
            version: None,
            has_confirmed_write: false,
            valid_pin: None,
            recent_pins: Vec::new(),
            takeover: None,
        }
    }

    /// Sets or renews the pin. If `lsn` is below a shard's horizon and the previous pin did not
    /// protect it, this fails with [`LakeError::OutsideRetention`] and the previous pin holds.
    pub fn renew_pin(&mut self, lsn: Lsn, now: SystemTime) -> Result<(), LakeError> {
        self.renew_with_archives(lsn, lsn, now)
    }

    /// Like [`Self::renew_pin`], but also keeps the archived history from `archive_lsn` on, which
    /// makes no manifest grow. An `lsn` of `Lsn::MAX` pins only that.
    pub fn renew_with_archives(
        &mut self,
        lsn: Lsn,
        archive_lsn: Lsn,
        now: SystemTime,
    ) -> Result<(), LakeError> {
        let archive_lsn = archive_lsn.min(lsn);
        let pin = Pin {
            lsn,
            expiry_time: now + self.lifetime,
            archive_lsn,
        };
        // The margin covers the write, which must land before the previous pin expires.
        let previous =
            (self.valid_pin).filter(|previous| now + self.lifetime / 4 < previous.expiry_time);
        if let Some(previous) = &mut self.valid_pin {
            // The write can land even if it fails.
            previous.lsn = previous.lsn.max(lsn);
            previous.archive_lsn = previous.archive_lsn.max(archive_lsn);
        }
        self.write_pin(pin)?;
        self.check_horizons(pin, self.valid_pin.and(previous))?;
        self.valid_pin = Some(pin);
        Ok(())
    }

    /// Ends the pin. It sends no request if this holder has none.
    pub fn release_pin(&mut self) -> Result<(), LakeError> {
        self.valid_pin = None;
        if self.version.is_some() {
            // A DELETE that timed out could land late and remove a later pin.
            self.write_expired_pin()?;
            (self.version, self.has_confirmed_write) = (None, false);
        }
        Ok(())
    }

    pub(crate) fn write_expired_pin(&mut self) -> Result<(), BucketError> {
        self.write_pin(Pin::new(Lsn::MAX, SystemTime::UNIX_EPOCH))
    }

    /// Removes a pin whose name is never used again.
    pub(crate) fn delete_pin(self) -> Result<(), BucketError> {
        self.bucket.delete_object(&self.name)
    }

    /// Writes conditionally, so that a delayed earlier write cannot replace this one.
    fn write_pin(&mut self, mut pin: Pin) -> Result<(), BucketError> {
        loop {
            if let Some((replaced_pin, 1..)) = self.takeover {
                pin.lsn = pin.lsn.min(replaced_pin.lsn);
                pin.archive_lsn = pin.archive_lsn.min(replaced_pin.archive_lsn);
            }
            self.recent_pins.push(pin);
            let result = match &self.version {
                Some(version) => self.bucket.swap_record(&self.name, version, &pin),
                None => self.bucket.create_record(&self.name, &pin),
            };
            match result {
                Ok(version) => {
                    (self.version, self.has_confirmed_write) = (Some(version), true);
                    self.recent_pins = vec![pin];
                    if let Some((_, write_count)) = &mut self.takeover {
                        *write_count = write_count.saturating_sub(1);
                    }
                    return Ok(());
                }
                Err(BucketError::Conflict { .. } | BucketError::NotFound { .. }) => {
                    self.resolve_conflict(pin)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A new process takes over the name, as after a restart. If the previous one still runs, it
    /// continues under a unique name.
    fn resolve_conflict(&mut self, new_pin: Pin) -> Result<(), BucketError> {
        let record = self.bucket.read_record::<Pin>(&self.name)?;
        let stored_pin = record.as_ref().map(|record| record.value);
        self.version = record.map(|record| record.version);
        match stored_pin.filter(|pin| !self.recent_pins.contains(pin)) {
            Some(pin) if self.has_confirmed_write => {
                tracing::warn!(pin = self.name, "another process has this node's name");
                self.name += &format!(".{:016x}", crate::generate_unique_id());
                self.version = None;
                self.valid_pin.take_if(|valid_pin| {
                    valid_pin.lsn < pin.lsn || valid_pin.archive_lsn < pin.archive_lsn
                });
            }
            Some(pin) if pin.expiry_time + self.lifetime > new_pin.expiry_time => {
                self.takeover = Some((pin, TAKEOVER_WRITE_COUNT));
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks each LSN of `pin` that `previous` has not protected.
    fn check_horizons(&self, pin: Pin, previous: Option<Pin>) -> Result<(), LakeError> {
        let is_lsn_new = previous.is_none_or(|previous| pin.lsn < previous.lsn);
        let is_archive_lsn_new =
            previous.is_none_or(|previous| pin.archive_lsn < previous.archive_lsn);
        if !is_lsn_new && !is_archive_lsn_new {
            return Ok(());
        }
        let bounds = read_live_roots(&self.bucket, &self.shards)?
            .into_iter()
            .flat_map(|root| {
                [
                    is_lsn_new.then_some((root.gc.horizon, pin.lsn, root.shard)),
                    is_archive_lsn_new.then_some((
                        root.gc.retention_horizon,
                        pin.archive_lsn,
                        root.shard,
                    )),
                ]
            });
        match bounds
            .flatten()
            .filter(|(horizon, lsn, _)| lsn < horizon)
            .max()
        {
            Some((oldest_lsn, lsn, shard)) => Err(LakeError::OutsideRetention {
                shard,
                lsn,
                oldest_lsn,
            }),
            None => Ok(()),
        }
    }
}

/// At this interval, a new snapshot is pinned well before `retention` would stop protecting it.
pub fn compute_renewal_interval(retention: Duration) -> Duration {
    (retention / 4).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL)
}

/// Keeps the pin of `node_name` at the LSN of its oldest snapshot, whenever that is known.
pub fn renew_pin_forever(
    bucket: Bucket,
    node_name: &str,
    shards: Vec<ShardId>,
    retention: Duration,
    get_oldest_lsn: impl Fn() -> Option<Lsn>,
) -> ! {
    let mut holder = PinHolder::new(bucket, node_name, shards, PIN_LIFETIME);
    loop {
        std::thread::sleep(compute_renewal_interval(retention));
        let Some(lsn) = get_oldest_lsn() else {
            continue;
        };
        match holder.renew_pin(lsn, SystemTime::now()) {
            // The pin is stored and keeps whatever history remains, which each read checks.
            Ok(()) | Err(LakeError::OutsideRetention { .. }) => {}
            Err(error) => tracing::warn!(%error, %lsn, "cannot renew the pin"),
        }
    }
}

/// Returns the LSN that `node_name` last pinned, even if the pin has expired, unless it was released.
pub fn read_pinned_lsn(bucket: &Bucket, node_name: &str) -> Result<Option<Lsn>, LakeError> {
    let record = bucket.read_record::<Pin>(&format!("{PIN_DIRECTORY}/{node_name}"))?;
    Ok((record.map(|record| record.value.lsn)).filter(|&lsn| lsn != Lsn::MAX))
}

/// Returns the lowest `lsn` and `archive_lsn` of the pins that have not expired, or else `Lsn::MAX`.
pub(crate) fn read_min_pinned_lsns(
    bucket: &Bucket,
    now: SystemTime,
) -> Result<(Lsn, Lsn), LakeError> {
    let objects = bucket.list_objects(PIN_DIRECTORY)?;
    let records = map_concurrently(&objects, READ_THREAD_COUNT, |object| {
        bucket.read_record::<Pin>(&object.name)
    })?;
    let pins = records.into_iter().flatten().map(|record| record.value);
    let live_pins = pins.filter(|pin| now < pin.expiry_time);
    Ok(
        live_pins.fold((Lsn::MAX, Lsn::MAX), |(lsn, archive_lsn), pin| {
            (lsn.min(pin.lsn), archive_lsn.min(pin.archive_lsn))
        }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_write_of_an_exited_process_leaves_no_pin_behind() {
        let bucket = Bucket::create_in_memory().unwrap();
        let [mut exited, mut restarted] =
            [(); 2].map(|()| PinHolder::new(bucket.clone(), "scan1", Vec::new(), PIN_LIFETIME));
        let now = SystemTime::now();
        exited.renew_pin(Lsn(100), now).unwrap();
        // The delayed write lands between the new process's read and its first swap.
        let (lsn, expiry_time) = (Lsn(300), now + PIN_LIFETIME);
        (restarted.resolve_conflict(Pin::new(lsn, expiry_time))).unwrap();
        exited.renew_pin(Lsn(200), now).unwrap();
        for _ in 0..=TAKEOVER_WRITE_COUNT {
            restarted.renew_pin(lsn, now).unwrap();
        }
        assert_eq!(read_min_pinned_lsns(&bucket, now).unwrap(), (lsn, lsn));
    }
}
