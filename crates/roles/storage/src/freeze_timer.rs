//! When a shard's open layer is frozen.

use std::f64::consts::GOLDEN_RATIO;
use std::time::{Duration, Instant};

use lakeshared_types::{Lsn, ShardId};

use crate::shard::Shard;

/// A layer that makes stripes unscannable is frozen once it has had no such change for this long.
const QUIET_DURATION: Duration = Duration::from_millis(200);
/// A shard with few changes of its own still publishes after this much WAL, so that the log is
/// trimmed and the writer is not throttled.
const MAX_LAYER_WAL_BYTES: u64 = 512 << 20;
const MAX_EARLY_LAYER_COUNT: usize = 8;
const MIN_FIRST_PERIOD: f64 = 0.2;

#[derive(Default)]
pub(crate) struct FreezeTimer {
    layer_start_lsn: Lsn,
    first_record_time: Option<Instant>,
    /// The layer's highest required image LSN, and when it was first seen.
    last_requirement: Option<(Lsn, Instant)>,
    /// The layer began neither when the shard was loaded, nor at a flush of all shards.
    has_own_phase: bool,
}

impl FreezeTimer {
    pub(crate) fn should_freeze(&mut self, shard: &Shard) -> bool {
        let target_lsn = shard.flush_targets.lock().covered_lsn;
        let applied_lsn = shard.get_applied_lsn();
        let view = shard.view.read();
        let layer = &view.open_layer;
        if self.layer_start_lsn != layer.start_lsn {
            *self = FreezeTimer {
                layer_start_lsn: layer.start_lsn,
                has_own_phase: self.layer_start_lsn != Lsn::INVALID
                    && target_lsn <= self.layer_start_lsn,
                ..FreezeTimer::default()
            };
        }
        if applied_lsn == layer.start_lsn {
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
        let period = match self.has_own_phase {
            true => 1.0,
            false => get_first_period(shard.id),
        };
        let is_old = now - first_record_time
            >= shard.context.settings.flush_interval.mul_f64(period)
            || applied_lsn.bytes_since(layer.start_lsn) as f64
                >= MAX_LAYER_WAL_BYTES as f64 * period;
        layer.get_byte_count() >= shard.context.settings.flush_size_mib << 20
            || (!is_backlogged && (layer.start_lsn < target_lsn || is_old || is_quiet))
    }
}

/// Returns the length of a shard's first period, as a fraction of the later ones. Shards that start
/// or are flushed together would otherwise encode, upload and download in one burst forever.
fn get_first_period(shard: ShardId) -> f64 {
    1.0 - (f64::from(shard.0) * GOLDEN_RATIO).fract() * (1.0 - MIN_FIRST_PERIOD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_periods_are_spread_over_their_range() {
        let mut periods = Vec::from_iter((0..16).map(ShardId).map(get_first_period));
        periods.sort_by(f64::total_cmp);
        assert!(periods[0] >= MIN_FIRST_PERIOD && periods[15] <= 1.0);
        assert!(periods.windows(2).all(|pair| pair[1] - pair[0] > 0.02));
    }
}
