//! Lets each shard decode only its own records of a batch that it shares with other shards.

use bytes::Bytes;
use foldhash::HashMap;
use lakeshared_log_client::protocol::SkippedRun;
use lakeshared_log_client::{BatchPosition, ShardBatch};
use lakeshared_pgformat::wal::record_types::xlog;
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_types::{Lsn, ShardId, ShardLayout, ShardMap};
use smallvec::SmallVec;

use super::wal::{decode_record, list_outcomes};
use crate::table::{OutcomeBatch, TransactionOutcome};

/// Consecutive records.
#[derive(Clone, Copy)]
pub struct RecordRun {
    pub start: BatchPosition,
    pub end_lsn: Lsn,
}

pub struct BatchIndex {
    parts: (Lsn, Bytes, Vec<SkippedRun>),
    pub runs: HashMap<ShardId, Vec<RecordRun>>,
    pub outcomes: OutcomeBatch,
    pub end_lsn: Lsn,
    pub oldest_snapshot_lsn: Lsn,
}

/// Returns the shards whose pages `record` changes, or `None` if it can concern all shards. Appends
/// the transactions that it ends to `outcomes`.
fn list_shards(
    record: &Record<'_>,
    layouts: &[ShardLayout],
    outcomes: &mut Vec<TransactionOutcome>,
) -> Option<SmallVec<[ShardId; 4]>> {
    if (record.resource_manager, record.info) == (ResourceManager::Xlog, xlog::NOOP) {
        return Some(SmallVec::new());
    }
    if let Some(event) = record.decode_event().ok()? {
        outcomes.extend(list_outcomes(&event, record.end_lsn));
        return None;
    }
    let mut shards = SmallVec::new();
    for change in record.list_block_changes() {
        let page = change.ok()?.page;
        shards.extend(layouts.iter().map(|layout| layout.get_page_shard(page)));
    }
    (!shards.is_empty()).then_some(shards)
}

impl BatchIndex {
    /// # Panics
    ///
    /// On WAL that cannot be decoded. Skipping a record could give wrong answers.
    pub fn build(
        mut batch: ShardBatch,
        shard_map: ShardMap,
        shards: impl Iterator<Item = ShardId>,
    ) -> BatchIndex {
        let mut runs = HashMap::from_iter(shards.map(|shard| (shard, Vec::new())));
        let layouts = shard_map.list_layouts_of(runs.keys().copied());
        let (parts, mut outcomes) = (batch.to_parts(), Vec::new());
        loop {
            let start = batch.get_position();
            let Some(record) = decode_record(&mut batch) else {
                break;
            };
            let (shards, end_lsn) = (
                list_shards(&record, &layouts, &mut outcomes),
                batch.get_lsn(),
            );
            let add_record = |runs: &mut Vec<RecordRun>| match runs.last_mut() {
                Some(last) if last.end_lsn >= start.lsn => last.end_lsn = end_lsn,
                _ => runs.push(RecordRun { start, end_lsn }),
            };
            match shards {
                Some(shards) => (shards.iter())
                    .for_each(|shard| runs.get_mut(shard).into_iter().for_each(add_record)),
                None => runs.values_mut().for_each(add_record),
            }
        }
        BatchIndex {
            parts,
            runs,
            outcomes: outcomes.into(),
            end_lsn: batch.get_lsn(),
            oldest_snapshot_lsn: batch.oldest_snapshot_lsn,
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.parts.1.len()
    }

    pub fn open_batch(&self) -> ShardBatch {
        let (start_lsn, bytes, skipped_runs) = self.parts.clone();
        ShardBatch::new(start_lsn, bytes, skipped_runs)
    }
}
