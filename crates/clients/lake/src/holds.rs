//! Holds, which keep single files after the manifest has dropped them.
//!
//! A holder writes its hold while a pin protects the files, and the collector reads the holds after
//! the pins. So the collector sees the pin or the hold.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use lakeshared_bucket::{Bucket, BucketError, ObjectInfo, Record, decode_postcard};
use lakeshared_types::{ShardId, ShardLayout};
use serde::{Deserialize, Serialize};

use crate::gc::has_elapsed;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{HistoryPin, LakeError, ManifestRoot};

pub(crate) const HOLD_DIRECTORY: &str = "holds";
/// S3 refuses a request 15 minutes after it was signed.
pub(crate) const RELEASED_HOLD_LIFETIME: Duration = Duration::from_hours(1);

#[derive(Default, Serialize, Deserialize)]
pub struct Hold {
    pub(crate) file_names: BTreeSet<String>,
    /// That of a named snapshot.
    #[serde(default)]
    pub(crate) manifest: Option<ManifestRoot>,
    #[serde(default)]
    pub(crate) expiry_time: Option<SystemTime>,
}

impl Hold {
    fn new(file_names: BTreeSet<String>) -> Hold {
        Hold {
            file_names,
            ..Hold::default()
        }
    }

    /// A snapshot of a shard without files has only a manifest.
    fn is_released(&self) -> bool {
        self.file_names.is_empty() && self.manifest.is_none()
    }
}

impl Record for Hold {
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        decode_postcard(&[encoding])
            .filter(|_| version == 1)
            .map(Hold::new)
    }
}

fn get_hold_directory(shard: ShardId) -> String {
    format!("{HOLD_DIRECTORY}/{:04}", shard.0)
}

pub(crate) fn get_hold_name(shard: ShardId, id: &str) -> String {
    format!("{}/{id}", get_hold_directory(shard))
}

impl HistoryPin {
    /// Keeps files of manifests that were read under this pin until [`release_holds`]. `id`
    /// must be new.
    pub fn create_holds(
        &self,
        id: &str,
        file_names: BTreeMap<ShardId, BTreeSet<String>>,
    ) -> Result<(), LakeError> {
        let holds: Vec<_> = (file_names.into_iter())
            .map(|(shard, file_names)| (get_hold_name(shard, id), Hold::new(file_names)))
            .collect();
        map_concurrently(&holds, READ_THREAD_COUNT, |(name, hold)| {
            self.get_bucket().create_record(name, hold)
        })?;
        self.check_continuity()
    }
}

/// Returns the names of the files that the holds `id` keep.
pub fn read_held_names(
    bucket: &Bucket,
    layout: ShardLayout,
    id: &str,
) -> Result<Vec<String>, BucketError> {
    let shards: Vec<ShardId> = layout.list_shards().collect();
    let records = map_concurrently(&shards, READ_THREAD_COUNT, |&shard| {
        bucket.read_record::<Hold>(&get_hold_name(shard, id))
    })?;
    let holds = records.into_iter().flatten().map(|record| record.value);
    Ok(holds.flat_map(|hold| hold.file_names).collect())
}

/// Empties the holds. After a deletion, a delayed attempt to create one would succeed.
pub fn release_holds(bucket: &Bucket, layout: ShardLayout, id: &str) -> Result<(), LakeError> {
    let shards = layout.list_shards();
    let names: Vec<String> = shards.map(|shard| get_hold_name(shard, id)).collect();
    map_concurrently(&names, READ_THREAD_COUNT, |name| {
        bucket.overwrite_record(name, &Hold::default(), || Ok(true))
    })?;
    Ok(())
}

/// The holds of one shard. Each is downloaded again only if its size or time has changed.
#[derive(Default)]
pub struct HoldCache {
    holds: HashMap<ObjectInfo, CachedHold>,
}

struct CachedHold {
    file_names: BTreeSet<String>,
    expiry_time: Option<SystemTime>,
    is_released: bool,
}

impl HoldCache {
    /// Reads again after it has seen a release, which can follow the creation of another
    /// one with the same files.
    pub fn refresh_holds(&mut self, bucket: &Bucket, shard: ShardId) -> Result<(), BucketError> {
        loop {
            let objects = bucket.list_objects(&get_hold_directory(shard))?;
            let mut new_objects: HashSet<&ObjectInfo> = objects.iter().collect();
            self.holds.retain(|object, _| new_objects.remove(object));
            let mut has_release = false;
            for object in objects.iter().filter(|object| new_objects.contains(object)) {
                if let Some(record) = bucket.read_record::<Hold>(&object.name)? {
                    let hold = CachedHold {
                        is_released: record.value.is_released(),
                        file_names: record.value.file_names,
                        expiry_time: record.value.expiry_time,
                    };
                    has_release |= hold.is_released;
                    self.holds.insert(object.clone(), hold);
                }
            }
            if !has_release {
                return Ok(());
            }
        }
    }

    pub(crate) fn delete_released_holds(
        &self,
        bucket: &Bucket,
        now: SystemTime,
    ) -> Result<(), BucketError> {
        let expired_holds = self.holds.iter().filter(|(object, hold)| {
            let release_time = hold.is_released.then_some(object.modification_time);
            (release_time.or(hold.expiry_time))
                .is_some_and(|time| has_elapsed(RELEASED_HOLD_LIFETIME, time, now))
        });
        bucket.delete_objects(&Vec::from_iter(
            expired_holds.map(|(object, _)| &object.name),
        ))
    }

    pub fn list_file_names(&self, now: SystemTime) -> BTreeSet<&String> {
        let holds =
            (self.holds.values()).filter(|hold| hold.expiry_time.is_none_or(|time| now < time));
        holds.flat_map(|hold| &hold.file_names).collect()
    }
}
