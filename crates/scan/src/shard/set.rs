//! The shards that the node follows, which change when nodes are added or removed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::NodeContext;
use lakeshared_types::ShardId;
use parking_lot::RwLock;

use super::{Shard, ShardResources};

const PLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct ShardSet {
    pub resources: Arc<ShardResources>,
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
}

impl ShardSet {
    /// Starts the node's shards, and a thread that applies changes of the placement.
    pub fn start(node: &NodeContext, resources: ShardResources) -> std::io::Result<Arc<ShardSet>> {
        let set = Arc::new(ShardSet {
            resources: Arc::new(resources),
            shards: RwLock::default(),
        });
        set.follow_shards(&node.list_followed_shards())?;
        let (node, shared_set) = (node.clone(), set.clone());
        let follow_placement = move || {
            loop {
                std::thread::sleep(PLACEMENT_POLL_INTERVAL);
                if let Err(error) = shared_set.follow_shards(&node.list_followed_shards()) {
                    tracing::warn!(%error, "cannot start following a shard");
                }
            }
        };
        let builder = std::thread::Builder::new().name("scan-placement".to_owned());
        builder.spawn(follow_placement)?;
        Ok(set)
    }

    pub fn get_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().get(&id).cloned()
    }

    pub fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    /// A stopped shard's memory is freed once its running fragments end.
    fn follow_shards(&self, ids: &[ShardId]) -> std::io::Result<()> {
        for shard in self.list_shards() {
            if !ids.contains(&shard.id) {
                tracing::info!(shard = %shard.id, "no longer following the shard");
                self.shards.write().remove(&shard.id);
                shard.stop();
            }
        }
        for &id in ids {
            if self.get_shard(id).is_none() {
                let shard = Shard::start(id, self.resources.clone(), ids.len())?;
                self.shards.write().insert(id, shard);
            }
        }
        Ok(())
    }
}
