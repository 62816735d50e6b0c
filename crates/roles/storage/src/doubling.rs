//! An owner's part in a doubling of the shard count. The placement says when each step is due.

use std::time::SystemTime;

use crossbeam_channel::Receiver;
use lakeshared_lake::{LakeError, ShardOwner, retire_shards, sweep_retired_shards};
use lakeshared_types::ShardId;

use crate::maintenance::Environment;
use crate::shard::Shard;
use crate::state_history::remove_inherited_states;

const WINDOWS_PER_SWEEP: u32 = 4;

#[derive(Default)]
pub(crate) struct DoublingWork {
    has_children: bool,
    has_retired_ancestors: bool,
    next_sweep_time: Option<SystemTime>,
    /// Receives the result of the running sweep.
    sweep: Option<Receiver<Result<(), LakeError>>>,
}

impl DoublingWork {
    /// Creates the shard's children once nodes follow them.
    pub(crate) fn split_if_due(
        &mut self,
        shard: &Shard,
        ownership: &mut ShardOwner,
    ) -> Result<(), LakeError> {
        let next_count = shard.id.get_doubling_count() + 1;
        let max_count = shard
            .context
            .followed_shards
            .read()
            .last()
            .map(|id| id.get_doubling_count());
        if !self.has_children && max_count == Some(next_count) {
            ownership.split_shard(
                shard.context.shard_map.get_layout(next_count),
                remove_inherited_states,
            )?;
            self.has_children = true;
        }
        Ok(())
    }

    /// The shard with the index of an initial one retires and sweeps the earlier descendants of that.
    pub(crate) fn collect_ancestors(
        &mut self,
        shard: &Shard,
        environment: &dyn Environment,
    ) -> Result<(), LakeError> {
        let (context, doubling_count) = (&shard.context, shard.id.get_doubling_count());
        // A node follows a shard's parent until the doubling has finished.
        let min_count = context
            .followed_shards
            .read()
            .first()
            .map(|id| id.get_doubling_count());
        if doubling_count == 0
            || min_count != Some(doubling_count)
            || shard.id.get_index() >= context.shard_map.shard_count
        {
            return Ok(());
        }
        let (bucket, retention) = (context.caches.bucket.clone(), context.retention);
        let (initial_shard, now) = (ShardId(shard.id.get_index()), environment.get_time());
        if !self.has_retired_ancestors {
            retire_shards(&bucket, initial_shard, doubling_count, now)?;
            self.has_retired_ancestors = true;
        }
        if self.sweep.is_none() && self.next_sweep_time <= Some(now) {
            self.next_sweep_time = Some(now + retention.window * WINDOWS_PER_SWEEP);
            let (sender, receiver) = crossbeam_channel::bounded(1);
            self.sweep = Some(receiver);
            let context = context.clone();
            environment.submit_collection(Box::new(move || {
                let check_cluster = || context.check_cluster();
                let result =
                    sweep_retired_shards(&bucket, initial_shard, retention, now, check_cluster);
                let _ = sender.send(result);
            }));
        }
        let finished_sweep = self.sweep.take_if(|receiver| !receiver.is_empty());
        finished_sweep.iter().flat_map(Receiver::try_iter).collect()
    }
}
