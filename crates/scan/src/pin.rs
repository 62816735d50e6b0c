//! Pins the files that the writer's oldest snapshot needs.
//!
//! A running scan keeps its own images readable. The pin lets a node that restarts, or that evicted a
//! table, load it again for a snapshot that is older than the retention period.

use std::sync::Arc;

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeContext;
use lakeshared_lake::renew_pin_forever;

use crate::shard::ShardSet;

pub fn start_pin_renewal(
    node: &NodeContext,
    bucket: Bucket,
    shards: Arc<ShardSet>,
) -> std::io::Result<()> {
    let (name, retention) = (node.name.clone(), node.config.retention);
    let shard_ids = node.config.shard_map.list_shards().collect();
    let renew_forever = move || {
        renew_pin_forever(bucket, &name, shard_ids, retention, || {
            let lsns = shards
                .list_shards()
                .into_iter()
                .filter_map(|shard| shard.get_oldest_snapshot_lsn());
            lsns.max()
        })
    };
    std::thread::Builder::new()
        .name("scan-pin".to_owned())
        .spawn(renew_forever)
        .map(drop)
}
