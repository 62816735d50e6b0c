//! Pins the files that the writer's oldest snapshot and the node's running loads need.
//!
//! A running scan keeps its own images readable. The pin lets a node that restarts, or that evicted a
//! table, load it again for a snapshot that is older than the retention period.

use std::cell::Cell;
use std::sync::Arc;

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeContext;
use lakeshared_lake::renew_pin_forever;
use lakeshared_types::Lsn;

use crate::shard::ShardSet;

/// A node without shards keeps its last pin for this many renewal intervals, in which the nodes
/// that took over its shards write theirs.
const HANDOVER_INTERVAL_COUNT: u32 = 4;

pub fn start_pin_renewal(
    node: &NodeContext,
    bucket: Bucket,
    shards: Arc<ShardSet>,
) -> std::io::Result<()> {
    let (name, retention) = (node.name.clone(), node.config.retention);
    let shard_ids = node.config.shard_map.list_shards().collect();
    let config = node.config.clone();
    let renew_forever = move || {
        let idle_interval_count = Cell::new(0_u32);
        renew_pin_forever(bucket, &name, shard_ids, retention, || {
            let placement = config.get_placement();
            if placement.list_followed_shards(&name).is_empty() {
                idle_interval_count.set(idle_interval_count.get().saturating_add(1));
                // A pin at `Lsn::MAX` keeps nothing.
                return (idle_interval_count.get() > HANDOVER_INTERVAL_COUNT).then_some(Lsn::MAX);
            }
            idle_interval_count.set(0);
            let shards = shards.list_shards();
            let snapshot_lsns = shards
                .iter()
                .filter_map(|shard| shard.get_oldest_snapshot_lsn());
            let load_lsns = shards.iter().filter_map(|shard| shard.get_load_pin_lsn());
            load_lsns.chain(snapshot_lsns.max()).min()
        })
    };
    std::thread::Builder::new()
        .name("scan-pin".to_owned())
        .spawn(renew_forever)
        .map(drop)
}
