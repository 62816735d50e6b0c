//! Pins the files that the writer's oldest snapshot, and the node's running loads and scans, need.
//!
//! The pin lets any node open a stripe for a snapshot that is older than the retention period.

use std::cell::Cell;
use std::sync::Arc;

use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeContext, Role};
use lakeshared_lake::{read_pinned_lsn, renew_pin_forever};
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
    let (name, retention) = (node.name.clone(), node.config.get_manifest_window());
    let shard_ids = node.config.shard_map.list_initial_shards().collect();
    let config = node.config.clone();
    let renew_forever = move || {
        let idle_interval_count = Cell::new(0_u32);
        let (peer_bucket, adopted_lsn) = (bucket.clone(), Cell::new(Lsn::INVALID));
        renew_pin_forever(bucket, &name, shard_ids, retention, || {
            let placement = config.get_placement();
            if placement.list_followed_shards(&name).is_empty() {
                idle_interval_count.set(idle_interval_count.get().saturating_add(1));
                // A pin at `Lsn::MAX` keeps nothing.
                return (idle_interval_count.get() > HANDOVER_INTERVAL_COUNT).then_some(Lsn::MAX);
            }
            idle_interval_count.set(0);
            let (stalled_shards, shards): (Vec<_>, Vec<_>) =
                (shards.list_shards().into_iter()).partition(|shard| shard.is_ingest_stalled());
            if shards.is_empty() && !stalled_shards.is_empty() {
                // Unless another node's pin advances, this one expires like that of a stopped node.
                let peer_lsn = read_max_peer_lsn(&peer_bucket, &config, &name)?;
                return (adopted_lsn.replace(peer_lsn) != peer_lsn).then_some(peer_lsn);
            }
            adopted_lsn.set(Lsn::INVALID);
            let snapshot_lsns = shards
                .iter()
                .filter_map(|shard| shard.get_oldest_snapshot_lsn());
            let file_lsns = shards.iter().filter_map(|shard| shard.get_file_pin_lsn());
            file_lsns.chain(snapshot_lsns.max()).min()
        })
    };
    std::thread::Builder::new()
        .name("scan-pin".to_owned())
        .spawn(renew_forever)
        .map(drop)
}

/// Returns the highest LSN that a scan node other than `node_name` has pinned. Each such LSN is at
/// or below the writer's oldest snapshot.
fn read_max_peer_lsn(bucket: &Bucket, config: &ClusterConfig, node_name: &str) -> Option<Lsn> {
    let placement = config.get_placement();
    let nodes = placement.list_all_nodes().into_iter();
    let peers = nodes.filter(|node| node.role == Role::Scan && node.name != node_name);
    let lsns = peers.filter_map(|peer| read_pinned_lsn(bucket, &peer.name).ok()?);
    lsns.max()
}
