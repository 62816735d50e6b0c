//! Holds, which keep single files after the manifest has dropped them.
//!
//! A holder writes its hold while a pin protects the files, and the collector reads the holds after
//! the pins. So the collector sees the pin or the hold.

use std::collections::{BTreeMap, BTreeSet};

use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_types::{ShardId, ShardMap};
use serde::{Deserialize, Serialize};

use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{HistoryPin, LakeError};

#[derive(Serialize, Deserialize)]
pub struct Hold {
    file_names: BTreeSet<String>,
}

impl Record for Hold {
    const FORMAT_VERSION: u32 = 1;
}

fn get_hold_directory(shard: ShardId) -> String {
    format!("holds/{:04}", shard.0)
}

fn get_hold_name(shard: ShardId, id: &str) -> String {
    format!("{}/{id}", get_hold_directory(shard))
}

impl HistoryPin {
    /// Keeps files of manifests that were read under this pin until [`release_holds`]. A hold never
    /// changes, so `id` must be new.
    pub fn create_holds(
        &self,
        id: &str,
        file_names: BTreeMap<ShardId, BTreeSet<String>>,
    ) -> Result<(), LakeError> {
        let holds: Vec<_> = (file_names.into_iter())
            .map(|(shard, file_names)| (get_hold_name(shard, id), Hold { file_names }))
            .collect();
        map_concurrently(&holds, READ_THREAD_COUNT, |(name, hold)| {
            self.get_bucket().create_record(name, hold)
        })?;
        self.check_continuity()
    }
}

pub fn release_holds(bucket: &Bucket, shard_map: ShardMap, id: &str) -> Result<(), LakeError> {
    let shards = shard_map.list_shards();
    let names: Vec<String> = shards.map(|shard| get_hold_name(shard, id)).collect();
    Ok(bucket.delete_objects(&names)?)
}

/// The holds of one shard. Each is downloaded once.
#[derive(Default)]
pub struct HoldCache {
    holds: BTreeMap<String, Hold>,
}

impl HoldCache {
    pub fn refresh_holds(&mut self, bucket: &Bucket, shard: ShardId) -> Result<(), BucketError> {
        let objects = bucket.list_objects(&get_hold_directory(shard))?;
        let mut names: BTreeSet<String> = objects.into_iter().map(|object| object.name).collect();
        self.holds.retain(|name, _| names.remove(name));
        for name in names {
            if let Some(record) = bucket.read_record(&name)? {
                self.holds.insert(name, record.value);
            }
        }
        Ok(())
    }

    pub fn list_file_names(&self) -> BTreeSet<&String> {
        (self.holds.values().flat_map(|hold| &hold.file_names)).collect()
    }
}
