//! Tells storage nodes that this node cannot reach from ones that are only slow.

use std::collections::BTreeSet;
use std::sync::Arc;

use lakeshared_config::ClusterConfig;
use lakeshared_plan::ScanError;
use lakeshared_storage_client::{ClientError, StorageClient};
use lakeshared_types::ShardId;
use lakeshared_types::failover::{HEARTBEAT_INTERVAL, RESPONSE_TIMEOUT};
use parking_lot::Mutex;

#[derive(Default)]
pub struct StorageProbe {
    unreachable_shards: Mutex<BTreeSet<ShardId>>,
}

impl StorageProbe {
    /// Starts the thread that probes each unreachable shard until a follower answers.
    pub fn start(config: &ClusterConfig) -> std::io::Result<Arc<StorageProbe>> {
        let (probe, config) = (Arc::<StorageProbe>::default(), config.clone());
        let thread_probe = probe.clone();
        let builder = std::thread::Builder::new().name("scan-probe".to_owned());
        builder.spawn(move || {
            let mut client = StorageClient::new(&config);
            client.set_timeout(RESPONSE_TIMEOUT);
            loop {
                std::thread::sleep(HEARTBEAT_INTERVAL);
                let shards = thread_probe.unreachable_shards.lock().clone();
                for shard in shards {
                    thread_probe.probe_shard(&mut client, shard);
                }
            }
        })?;
        Ok(probe)
    }

    /// A status request waits for neither the log nor the object store.
    pub fn probe_shard(&self, client: &mut StorageClient, shard: ShardId) {
        match client.get_shard_status(shard) {
            Err(ClientError::Timeout { .. }) => self.unreachable_shards.lock().insert(shard),
            _ => self.unreachable_shards.lock().remove(&shard),
        };
    }

    /// Considers every shard if `shard` is `None`.
    pub fn find_problem(&self, shard: Option<ShardId>) -> Option<String> {
        let shards = self.unreachable_shards.lock();
        let shard = shard.map_or(shards.first(), |shard| shards.get(&shard))?;
        Some(format!(
            "{} of shard {shard}",
            ScanError::STORAGE_OUTAGE_REASON
        ))
    }
}
