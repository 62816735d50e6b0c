//! Reads the committed WAL of shards.

use std::time::Duration;

use anyhow::Context;
use foldhash::HashMap;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::StoredChange;
use lakeshared_log_client::{FilterScope, ShardBatch, ShardSubscription, WalFilter};
use lakeshared_pgformat::wal::Record;
use lakeshared_types::{Lsn, ShardId, StripeId};

use super::Shard;
use super::catalog::Catalog;
use crate::table::{StripeLoad, StripeLog};

const REPLAY_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the wake-ups under load. A scan that waits requests its LSN, which ends the interval.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Appends the changes above `covered_lsn` that each of `loads` needs to its item of `logs`. Only an
/// evicted or lost tail, or a view at a recent LSN, needs any.
pub fn read_stripe_changes(
    shard: &Shard,
    covered_lsn: Lsn,
    loads: &[StripeLoad],
    logs: &mut [StripeLog],
) -> anyhow::Result<()> {
    let (mut positions, mut end_lsn) = (HashMap::<StripeId, Vec<usize>>::default(), covered_lsn);
    for (position, load) in
        (loads.iter().enumerate()).filter(|(_, load)| load.last_wal_lsn > covered_lsn)
    {
        positions.entry(load.stripe).or_default().push(position);
        end_lsn = end_lsn.max(load.last_wal_lsn);
    }
    if positions.is_empty() {
        return Ok(());
    }
    let config = &shard.resources.config;
    let mut subscription = subscribe_to_shards(config, [shard.id], covered_lsn);
    while subscription.get_next_lsn() < end_lsn {
        subscription.get_requester().request_lsn(end_lsn);
        let mut batch = (subscription.receive_batch(REPLAY_TIMEOUT)?)
            .with_context(|| format!("no log node has sent the WAL through {end_lsn}"))?;
        while let Some(record) = batch.decode_next()? {
            for change in record.list_block_changes() {
                let change = change?;
                let positions = positions.get(&config.shard_map.get_stripe(change.page));
                for &position in positions.into_iter().flatten() {
                    if loads[position].start_lsn < change.lsn
                        && change.lsn <= loads[position].end_lsn
                    {
                        let mut payload = Vec::new();
                        change.encode(&mut payload);
                        logs[position].changes.push(StoredChange {
                            block: change.page.block,
                            lsn: change.lsn,
                            payload: payload.into(),
                        });
                    }
                }
            }
        }
    }
    Ok(())
}

pub fn subscribe_to_shards(
    config: &ClusterConfig,
    shards: impl IntoIterator<Item = ShardId>,
    start_lsn: Lsn,
) -> ShardSubscription {
    let filter = WalFilter::new(shards, FilterScope::Tables);
    ShardSubscription::new(config, start_lsn, filter, MIN_BATCH_INTERVAL)
}

pub fn decode_record(batch: &mut ShardBatch) -> Option<Record<'_>> {
    let lsn = batch.get_lsn();
    (batch.decode_next()).unwrap_or_else(|error| panic!("invalid WAL after {lsn}: {error}"))
}

/// Applies the records above `after_lsn`, until they run out or `batch` reaches `target_lsn`.
///
/// # Panics
///
/// On WAL that cannot be decoded. Skipping a record could give wrong answers.
pub fn apply_batch_records(
    batch: &mut ShardBatch,
    catalog: &mut Catalog,
    after_lsn: Lsn,
    target_lsn: Lsn,
) {
    while batch.get_lsn() < target_lsn {
        let lsn = batch.get_lsn();
        let Some(record) = decode_record(batch) else {
            break;
        };
        if record.end_lsn > after_lsn {
            let result = catalog.apply_record(&record);
            result.unwrap_or_else(|error| panic!("invalid WAL record after {lsn}: {error}"));
        }
    }
}
