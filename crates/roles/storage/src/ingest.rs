//! A thread that follows the log for any number of shards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use foldhash::HashMap;
use lakeshared_log_client::{FilterScope, ShardSubscription, WalFilter};
use lakeshared_types::ShardId;

use crate::freeze_timer::FreezeTimer;
use crate::node::Node;
use crate::shard::Shard;
use crate::shard_group::ShardGroup;

/// Large batches save CPU time. A request that waits for the log ends the interval early.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// How often each shard's layers and limits are checked, in time and in WAL.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const CHECK_INTERVAL_BYTES: u64 = 512 << 10;
/// Two streams become one once they are this close. The one ahead stalls for that much WAL.
const MAX_MERGE_DISTANCE_BYTES: u64 = 1 << 20;
/// How long each stream waits for WAL while the thread has two.
const SHARED_RECEIVE_TIMEOUT: Duration = Duration::from_millis(1);
/// The stream behind applies this many batches for each one of the stream ahead.
const CATCH_UP_BATCH_COUNT: usize = 2;
/// A shard that lags this far behind its manifest is loaded from the manifest instead.
const MAX_LAG_BYTES: u64 = 1 << 30;

/// One subscription, and the shards that it feeds.
struct Stream {
    subscription: ShardSubscription,
    group: ShardGroup,
}

impl Stream {
    /// Returns `None` if there are no shards.
    fn start(node: &Node, shards: Vec<Arc<Shard>>) -> Option<Stream> {
        let start_lsn = shards.iter().map(|shard| shard.get_applied_lsn()).min()?;
        let filter = WalFilter::new(
            node.config.shard_map,
            shards.iter().map(|shard| shard.id),
            FilterScope::Pages,
        );
        let subscription = ShardSubscription::new(&node.config, start_lsn, filter, BATCH_INTERVAL);
        let group = ShardGroup::new(shards, subscription.get_requester());
        Some(Stream {
            subscription,
            group,
        })
    }

    fn into_shards(self) -> Vec<Arc<Shard>> {
        self.group.list_shards().cloned().collect()
    }
}

struct Ingester<'a> {
    node: &'a Node,
    /// Usually one. Shards that join far behind it catch up in a second, without delaying the others.
    streams: Vec<Stream>,
    /// The shards that are in no stream: new ones, and those at their memory limit.
    waiting_shards: Vec<Arc<Shard>>,
    freeze_timers: HashMap<ShardId, FreezeTimer>,
}

/// Applies the log to the shards from `new_shards`. It closes each one that the node no longer
/// follows, or that must be loaded again from its manifest.
pub(crate) fn follow_log(
    node: &Node,
    new_shards: &Receiver<Vec<Arc<Shard>>>,
) -> anyhow::Result<()> {
    let mut ingester = Ingester {
        node,
        streams: Vec::new(),
        waiting_shards: Vec::new(),
        freeze_timers: HashMap::default(),
    };
    loop {
        ingester
            .waiting_shards
            .extend(new_shards.try_iter().flatten());
        ingester.check_shards();
        ingester.update_streams();
        if ingester.streams.is_empty() {
            ingester
                .waiting_shards
                .extend(new_shards.recv_timeout(CHECK_INTERVAL).unwrap_or_default());
        }
        let (start_time, mut byte_count) = (Instant::now(), 0);
        while !ingester.streams.is_empty()
            && start_time.elapsed() < CHECK_INTERVAL
            && byte_count < CHECK_INTERVAL_BYTES
        {
            byte_count += ingester.apply_next_batch(0);
            for _ in 0..CATCH_UP_BATCH_COUNT {
                byte_count += ingester.apply_next_batch(1);
            }
        }
    }
}

impl Ingester<'_> {
    /// Returns the length of the WAL that the stream at `index` applied, if it exists.
    fn apply_next_batch(&mut self, index: usize) -> u64 {
        let timeout = if self.streams.len() > 1 {
            SHARED_RECEIVE_TIMEOUT
        } else {
            CHECK_INTERVAL
        };
        let Some(Stream {
            subscription,
            group,
        }) = self.streams.get_mut(index)
        else {
            return 0;
        };
        let start_lsn = group.get_lsn();
        match subscription.receive_batch(timeout) {
            Ok(Some(batch)) => {
                group.apply_batch(batch, |page| self.node.report_hot_page(page));
                return group.get_lsn().bytes_since(start_lsn);
            }
            Ok(None) => {}
            Err(error) => {
                for shard in self.streams.remove(index).into_shards() {
                    if shard.get_applied_lsn() == start_lsn {
                        tracing::warn!(shard = %shard.id, %error, "cannot follow the log");
                        shard.close();
                    } else {
                        self.waiting_shards.push(shard);
                    }
                }
            }
        }
        0
    }

    /// Freezes the layers that are due, and removes the shards that cannot continue from their streams.
    fn check_shards(&mut self) {
        let streamed_shards = self
            .streams
            .iter()
            .flat_map(|stream| stream.group.list_shards());
        for shard in streamed_shards.chain(&self.waiting_shards) {
            let covered_lsn = shard.get_version().get_manifest().covered_lsn;
            if !self.node.is_shard_followed(shard.id) {
                tracing::info!(shard = %shard.id, "stopped following the shard");
                shard.close();
            } else if covered_lsn.bytes_since(shard.get_applied_lsn()) > MAX_LAG_BYTES {
                tracing::info!(shard = %shard.id, %covered_lsn, "the manifest is far ahead of ingest");
                shard.close();
            } else if self
                .freeze_timers
                .entry(shard.id)
                .or_default()
                .should_freeze(shard)
            {
                shard.freeze_open_layer();
            }
        }
        for Stream { group, .. } in &mut self.streams {
            let shards = group
                .list_shards()
                .filter(|shard| shard.is_closed() || is_at_memory_limit(shard));
            for shard in shards.cloned().collect::<Vec<_>>() {
                if !shard.is_closed() {
                    tracing::warn!(shard = %shard.id, "ingest waits for publication");
                }
                group.remove_shard(shard.id);
                self.waiting_shards.push(shard);
            }
        }
        self.waiting_shards.retain(|shard| !shard.is_closed());
        self.streams
            .retain(|stream| stream.group.list_shards().next().is_some());
    }

    fn update_streams(&mut self) {
        let mut shards: Vec<_> = self
            .waiting_shards
            .extract_if(.., |shard| !is_at_memory_limit(shard))
            .collect();
        let kept_count = match &self.streams[..] {
            [first, second]
                if first.group.get_lsn().0.abs_diff(second.group.get_lsn().0)
                    <= MAX_MERGE_DISTANCE_BYTES =>
            {
                0
            }
            streams => streams.len().min(if shards.is_empty() { 2 } else { 1 }),
        };
        shards.extend(
            self.streams
                .drain(kept_count..)
                .flat_map(Stream::into_shards),
        );
        self.streams.extend(Stream::start(self.node, shards));
        self.streams
            .sort_by_key(|stream| std::cmp::Reverse(stream.group.get_lsn()));
    }
}

fn is_at_memory_limit(shard: &Shard) -> bool {
    shard.context.get_shard_memory_bytes() <= shard.view.read().get_memory_bytes()
}
