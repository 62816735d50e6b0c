//! Reads the committed WAL of shards.

use std::time::Duration;

use anyhow::Context;
use foldhash::HashMap;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::StoredChange;
use lakeshared_log_client::{FilterScope, ShardSubscription, WalFilter};
use lakeshared_pgformat::wal::Record;
use lakeshared_pgformat::{Event, FormatError};
use lakeshared_types::{Lsn, ShardId, StripeId};

use super::Shard;
use crate::table::{StripeLoad, StripeLog, TransactionOutcome};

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
    let shard_map = shard.resources.config.shard_map;
    replay_records(shard, covered_lsn, end_lsn, |record| {
        for change in record.list_block_changes() {
            let change = change?;
            let positions = positions.get(&shard_map.get_stripe(change.page));
            for &position in positions.into_iter().flatten() {
                if loads[position].start_lsn < change.lsn && change.lsn <= loads[position].end_lsn {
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
        Ok(())
    })
}

/// Passes the shard's records above `after_lsn`, up to and including `max_lsn`, to `visit_record`.
pub fn replay_records(
    shard: &Shard,
    after_lsn: Lsn,
    max_lsn: Lsn,
    mut visit_record: impl FnMut(&Record<'_>) -> Result<(), FormatError>,
) -> anyhow::Result<()> {
    let mut subscription = subscribe_to_shards(&shard.resources.config, [shard.id], after_lsn);
    while subscription.get_next_lsn() < max_lsn {
        subscription.get_requester().request_lsn(max_lsn);
        let mut batch = (subscription.receive_batch(REPLAY_TIMEOUT)?)
            .with_context(|| format!("no log node has sent the WAL through {max_lsn}"))?;
        while let Some(record) = (batch.decode_next()?).filter(|record| record.end_lsn <= max_lsn) {
            visit_record(&record)?;
        }
    }
    Ok(())
}

/// Returns the ends of transactions and subtransactions in `event`, whose record is at `lsn`.
pub fn list_outcomes(event: &Event, lsn: Lsn) -> impl Iterator<Item = TransactionOutcome> {
    let (end, is_commit) = match event {
        Event::Commit(end) => (Some(end), true),
        Event::Abort(end) => (Some(end), false),
        _ => (None, false),
    };
    let xids = end.into_iter().flat_map(|end| end.list_xids());
    xids.map(move |xid| TransactionOutcome {
        lsn,
        xid,
        is_commit,
    })
}

pub fn subscribe_to_shards(
    config: &ClusterConfig,
    shards: impl IntoIterator<Item = ShardId>,
    start_lsn: Lsn,
) -> ShardSubscription {
    let filter = WalFilter::new(config.shard_map, shards, FilterScope::Tables);
    ShardSubscription::new(config, start_lsn, filter, MIN_BATCH_INTERVAL)
}
