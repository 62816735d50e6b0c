//! The thread that follows the log for one shard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use lakeshared_log_client::{FilterScope, ShardSubscription, WalFilter};
use lakeshared_types::Lsn;

use crate::node::Node;
use crate::shard::Shard;

/// Large batches save CPU time. A request that waits for the log ends the interval early.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(50);
/// A layer that makes stripes unscannable is frozen once it has had no such change for this long.
const QUIET_DURATION: Duration = Duration::from_millis(200);
/// A shard that lags this far behind its manifest is loaded from the manifest instead.
const MAX_LAG_BYTES: u64 = 1 << 30;
/// A shard with few changes of its own still publishes after this much WAL, so that the log is
/// trimmed and the writer is not throttled.
const MAX_LAYER_WAL_BYTES: u64 = 512 << 20;
const MAX_EARLY_LAYER_COUNT: usize = 8;

/// Decides when the open layer is frozen before it is full.
#[derive(Default)]
struct FreezeTimer {
    layer_start_lsn: Lsn,
    first_record_time: Option<Instant>,
    /// The layer's highest required image LSN, and when it was first seen.
    last_requirement: Option<(Lsn, Instant)>,
}

impl FreezeTimer {
    fn should_freeze(&mut self, shard: &Shard) -> bool {
        let target_lsn = shard.flush_targets.lock().covered_lsn;
        let view = shard.view.read();
        let layer = &view.head.open_layer;
        if self.layer_start_lsn != layer.start_lsn {
            *self = FreezeTimer {
                layer_start_lsn: layer.start_lsn,
                ..FreezeTimer::default()
            };
        }
        if view.head.state.get_lsn() == layer.start_lsn {
            return false;
        }
        let now = Instant::now();
        if let Some(&lsn) = layer.required_images.values().max()
            && self
                .last_requirement
                .is_none_or(|(last_lsn, _)| last_lsn < lsn)
        {
            self.last_requirement = Some((lsn, now));
        }
        let first_record_time = *self.first_record_time.get_or_insert(now);
        // While publication lags, early freezes would only multiply the layers that reads visit.
        let is_backlogged = view.frozen_layers.len() >= MAX_EARLY_LAYER_COUNT;
        let is_quiet =
            (self.last_requirement).is_some_and(|(_, time)| now - time >= QUIET_DURATION);
        let is_old = now - first_record_time >= shard.context.settings.flush_interval
            || view.head.state.get_lsn().bytes_since(layer.start_lsn) >= MAX_LAYER_WAL_BYTES;
        !is_backlogged && (layer.start_lsn < target_lsn || is_old || is_quiet)
    }
}

/// Applies the log until the shard must be loaded again from its manifest.
pub(crate) fn follow_log(node: &Node, shard: &Arc<Shard>) -> anyhow::Result<()> {
    let filter = WalFilter {
        shard: shard.id,
        scope: FilterScope::Pages,
    };
    let mut subscription =
        ShardSubscription::new(&node.config, shard.load_lsn, filter, BATCH_INTERVAL);
    *shard.lsn_requester.lock() = subscription.get_requester();
    let mut freeze_timer = FreezeTimer::default();
    let mut is_paused = false;
    loop {
        if !node.is_shard_followed(shard.id) {
            return Ok(());
        }
        if freeze_timer.should_freeze(shard) {
            shard.freeze_open_layer();
        }
        let view = shard.view.read();
        let (memory_bytes, covered_lsn) = (
            view.get_memory_bytes(),
            view.version.get_manifest().covered_lsn,
        );
        drop(view);
        if covered_lsn.bytes_since(subscription.get_next_lsn()) > MAX_LAG_BYTES {
            tracing::info!(shard = %shard.id, %covered_lsn, "the manifest is far ahead of ingest");
            return Ok(());
        }
        let was_paused = std::mem::replace(
            &mut is_paused,
            memory_bytes >= node.get_shard_memory_bytes(),
        );
        if is_paused {
            if !was_paused {
                tracing::warn!(shard = %shard.id, memory_bytes, "ingest waits for publication");
            }
            std::thread::sleep(RECEIVE_TIMEOUT);
            continue;
        }
        match subscription.receive_batch(RECEIVE_TIMEOUT) {
            Ok(Some(batch)) => shard
                .apply_batch(batch, |page| node.report_hot_page(page))
                .with_context(|| format!("shard {} cannot apply the log", shard.id))?,
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(shard = %shard.id, %error, "cannot follow the log");
                return Ok(());
            }
        }
    }
}
