//! Gives each shard of a new cluster one archive for each manifest window of its `retention`, for
//! `bench.history aging`. The argument is the configuration file. No storage node may run.

use std::error::Error;
use std::time::SystemTime;

use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{Collection, Retention, ShardOwner, map_concurrently};

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args()
        .nth(1)
        .ok_or("expected a configuration file")?;
    let config = ClusterConfig::load(path.as_ref())?;
    let (bucket, window) = (
        Bucket::connect(&config.object_store)?,
        config.get_manifest_window(),
    );
    let archive_count = config.retention.div_duration_f64(window) as u32;
    let shards = Vec::from_iter(config.shard_map.list_initial_shards());
    map_concurrently(&shards, shards.len(), |&shard| {
        let mut owner = ShardOwner::acquire(&bucket, shard, "add_archives")?;
        owner.create_collector().sweep_orphans(|| Ok(()))?;
        for index in (0..archive_count).rev() {
            owner.archive_manifest(SystemTime::now() - window * index, 0)?;
        }
        // A running owner records a sweep at least twice an hour, so its successor reads few archives.
        let mut collection = Collection::default();
        (owner.create_collector()).record_sweep(Retention::from_config(&config), &mut collection);
        owner.finish_collection(&collection)
    })?;
    Ok(())
}
