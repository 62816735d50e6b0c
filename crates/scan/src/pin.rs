//! Pins the files that the writer's oldest snapshot needs.
//!
//! A running scan holds its rows in memory. The pin lets a node that restarts, or that evicted a
//! table, load it again for a snapshot that is older than the retention period.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeContext;
use lakeshared_lake::{LakeError, PinHolder};

use crate::shard::Shard;

/// How long the pin of a stopped node delays garbage collection.
const PIN_LIFETIME: Duration = Duration::from_secs(600);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

pub fn start_pin_renewal(
    node: &NodeContext,
    bucket: Bucket,
    shards: Vec<Arc<Shard>>,
) -> std::io::Result<()> {
    let mut holder = PinHolder::new(
        bucket,
        &node.name,
        node.list_followed_shards(),
        PIN_LIFETIME,
    );
    // A snapshot is pinned well before the retention period would stop protecting it.
    let interval = (node.config.retention / 4).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL);
    let renew_forever = move || {
        loop {
            std::thread::sleep(interval);
            let Some(lsn) = shards
                .iter()
                .filter_map(|shard| shard.get_oldest_snapshot_lsn())
                .max()
            else {
                continue;
            };
            match holder.renew_pin(lsn, SystemTime::now()) {
                // After a restart, the pin is stored and continues the one of the previous process.
                // Each load checks which history remains.
                Ok(()) | Err(LakeError::OutsideRetention { .. }) => {}
                Err(error) => tracing::warn!(%error, %lsn, "cannot renew the pin"),
            }
        }
    };
    std::thread::Builder::new()
        .name("scan-pin".to_owned())
        .spawn(renew_forever)
        .map(drop)
}
