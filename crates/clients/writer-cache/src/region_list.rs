//! The object that tells standbys which regions the writer caches. It is only a hint.
//!
//! It is the writer's `lakeshared.disk_cache_size` in 4 little-endian bytes, and then a
//! [`BufferList`] whose block numbers are region indexes.

use std::time::Duration;

use anyhow::Context;
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::ClusterConfig;
use lakeshared_pgstate::BufferList;

use crate::index::REGION_PAGE_COUNT;
use crate::{CacheFiles, Region};

pub(crate) const OBJECT_NAME: &str = "hints/writer-disk-cache";
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct RegionList {
    pub(crate) size_setting: i32,
    pub(crate) regions: Vec<Region>,
}

impl RegionList {
    pub(crate) fn encode_object(&self) -> Vec<u8> {
        let pages = (self.regions.iter()).map(|region| region.fork.with_block(region.index));
        let list = BufferList::from_iter(pages).encode_object();
        [&self.size_setting.to_le_bytes()[..], &list].concat()
    }

    pub(crate) fn decode_object(object: &[u8]) -> anyhow::Result<RegionList> {
        let (size_setting, list) = object
            .split_first_chunk()
            .context("the list is truncated")?;
        let mut regions = Vec::new();
        for group in BufferList::decode_object(list)?.groups {
            let is_valid = |index: &u32| index.checked_mul(REGION_PAGE_COUNT).is_some();
            let (fork, indexes) = (group.fork, group.list_blocks().filter(is_valid));
            regions.extend(indexes.map(|index| Region { fork, index }));
        }
        // Two threads must not fill one region.
        regions.sort_unstable();
        regions.dedup();
        Ok(RegionList {
            size_setting: i32::from_le_bytes(*size_setting),
            regions,
        })
    }
}

/// Replaces the list of an earlier writer, if there is one, by that of a writer without a cache.
pub fn clear_region_list(config: &ClusterConfig) {
    let (size_setting, regions) = (0, Vec::new());
    let object = RegionList {
        size_setting,
        regions,
    }
    .encode_object();
    let replace_object = || {
        let bucket = Bucket::connect(&config.object_store)?;
        match bucket.get_object(OBJECT_NAME)? == object {
            true => Ok(()),
            false => bucket.put_object(OBJECT_NAME, object.clone().into()),
        }
    };
    while let Err(BucketError::Unavailable { .. }) = replace_object() {
        std::thread::sleep(PUBLICATION_INTERVAL);
    }
}

/// Uploads the list whenever it has changed. An upload that lands late leaves an older hint.
pub fn publish_region_lists(config: &ClusterConfig, cache: &CacheFiles) -> ! {
    let mut published_object = Vec::new();
    loop {
        std::thread::sleep(PUBLICATION_INTERVAL);
        let list = RegionList {
            size_setting: cache.size.setting,
            regions: cache.index.list_regions(),
        };
        let object = list.encode_object();
        if !list.regions.is_empty()
            && object != published_object
            && let Ok(bucket) = Bucket::connect(&config.object_store)
            && bucket
                .put_object(OBJECT_NAME, object.clone().into())
                .is_ok()
        {
            published_object = object;
        }
    }
}
