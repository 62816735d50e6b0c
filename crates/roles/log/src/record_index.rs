//! Which shards need each WAL record. A node decodes the end of its log once for all subscribers.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use lakeshared_log_client::protocol::{FilterScope, SkippedRun, WalFilter, get_page_bit};
use lakeshared_pgformat::wal::{Record, ResourceManager, WalDecoder, get_record_start};
use lakeshared_pgformat::{Event, FormatError};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, RelationId, ShardMap, Xid};

/// Covers `writer.bulk_ingest_lag_mib` of a bulk load, in 64 MiB. A subscriber that lags further
/// decodes by itself.
pub(crate) const MAX_SHARED_SUMMARY_COUNT: usize = 950_000;
const MAX_KNOWN_SIZE_COUNT: usize = 1 << 16;
const ALL_SHARDS: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub(crate) struct RecordSummary {
    end_lsn: Lsn,
    previous_lsn: Lsn,
    xid: Xid,
    /// The shards that need the record, for each [`FilterScope`].
    page_shards: u64,
    table_shards: u64,
    /// The size that a fork has at least after the record, unless an earlier record implied it.
    extension: Option<(ForkId, BlockNumber)>,
}

/// Summaries of consecutive committed records.
pub(crate) struct RecordIndex {
    shard_map: ShardMap,
    /// How many summaries are kept after they have been returned.
    max_summary_count: usize,
    start_lsn: Lsn,
    summaries: VecDeque<RecordSummary>,
    /// Lower bounds of fork sizes at the end of the index.
    known_sizes: HashMap<ForkId, BlockNumber>,
}

impl RecordIndex {
    pub(crate) fn new(shard_map: ShardMap, max_summary_count: usize) -> RecordIndex {
        RecordIndex {
            shard_map,
            max_summary_count,
            start_lsn: Lsn::INVALID,
            summaries: VecDeque::new(),
            known_sizes: HashMap::default(),
        }
    }

    pub(crate) fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn get_end_lsn(&self) -> Lsn {
        (self.summaries.back()).map_or(self.start_lsn, |summary| summary.end_lsn)
    }

    /// Returns the summaries of `wal`, the whole records from `start_lsn` on, and decodes those
    /// that the index lacks. They end early at a record that cannot be decoded.
    pub(crate) fn summarize_records(&mut self, start_lsn: Lsn, wal: &[u8]) -> Vec<RecordSummary> {
        if !(self.start_lsn..=self.get_end_lsn()).contains(&start_lsn) {
            self.start_lsn = start_lsn;
            self.summaries.clear();
            self.known_sizes.clear();
        }
        let indexed_byte_count = self.get_end_lsn().bytes_since(start_lsn) as usize;
        let mut input = wal.get(indexed_byte_count..).unwrap_or_default();
        let mut decoder = WalDecoder::new(self.get_end_lsn());
        while let Ok(Some(record)) = decoder.decode_next(&mut input)
            && let Ok(summary) = self.summarize_record(&record)
        {
            self.summaries.push_back(summary);
        }
        let count_through = |lsn| self.summaries.partition_point(|item| item.end_lsn <= lsn);
        let range = count_through(start_lsn)..count_through(start_lsn + wal.len() as u64);
        let summaries = self.summaries.range(range).copied().collect();
        let excess_count = self.summaries.len().saturating_sub(self.max_summary_count);
        if let Some(summary) = self.summaries.drain(..excess_count).next_back() {
            self.start_lsn = summary.end_lsn;
        }
        summaries
    }

    fn summarize_record(&mut self, record: &Record<'_>) -> Result<RecordSummary, FormatError> {
        let event = record.decode_event()?;
        let is_for_all = event.is_some() || record.list_blocks().len() == 0;
        match event {
            Some(Event::Extend { fork, block_count }) => _ = self.raise_size(fork, block_count),
            // These can shrink a fork, or create a relation whose earlier extensions had no effect.
            Some(Event::CreateFork(fork)) => self.forget_sizes(fork.relation),
            Some(Event::Truncate(truncation)) => self.forget_sizes(truncation.relation),
            Some(Event::Descriptor(descriptor)) => self.forget_sizes(descriptor.relation),
            _ => {}
        }
        let shards = if is_for_all { ALL_SHARDS } else { 0 };
        let mut summary = RecordSummary {
            end_lsn: record.end_lsn,
            previous_lsn: record.previous_lsn,
            xid: record.xid,
            page_shards: shards,
            table_shards: shards,
            extension: None,
        };
        for change in record.list_block_changes() {
            let change = change?;
            let (fork, block_count) = (change.page.fork, change.page.block.saturating_add(1));
            let shard_bit = get_page_bit(self.shard_map, change.page);
            summary.page_shards |= shard_bit;
            if fork.fork == Fork::Main && !is_index_record(record) {
                summary.table_shards |= shard_bit;
            }
            if change.implies_block_exists()
                && self.raise_size(fork, block_count)
                && let Some((other_fork, _)) = summary.extension.replace((fork, block_count))
                && other_fork != fork
            {
                summary.page_shards = ALL_SHARDS;
            }
        }
        Ok(summary)
    }

    /// Returns whether `fork` was not known to have `block_count` blocks.
    fn raise_size(&mut self, fork: ForkId, block_count: BlockNumber) -> bool {
        if self.known_sizes.len() >= MAX_KNOWN_SIZE_COUNT {
            self.known_sizes.clear();
        }
        let known_size = self.known_sizes.entry(fork).or_default();
        std::mem::replace(known_size, block_count.max(*known_size)) < block_count
    }

    fn forget_sizes(&mut self, relation: RelationId) {
        for fork in Fork::ALL {
            self.known_sizes.remove(&relation.with_fork(fork));
        }
    }
}

fn is_index_record(record: &Record<'_>) -> bool {
    use ResourceManager::{Brin, Btree, Gin, Gist, Hash, SpGist};
    matches!(
        record.resource_manager,
        Btree | Hash | Gin | Gist | SpGist | Brin
    )
}

/// Removes from `wal`, which starts at `start_lsn`, the records that `filter` excludes. Whatever
/// follows the last of `summaries` stays, so that the subscriber reports an invalid record.
pub(crate) fn filter_records(
    filter: WalFilter,
    start_lsn: Lsn,
    wal: &[u8],
    summaries: &[RecordSummary],
) -> (Vec<u8>, Vec<SkippedRun>) {
    let get_bytes = |range: Range<Lsn>| {
        &wal[range.start.bytes_since(start_lsn) as usize..range.end.bytes_since(start_lsn) as usize]
    };
    let (mut bytes, mut runs) = (Vec::new(), Vec::<SkippedRun>::new());
    let mut next_boundary = start_lsn;
    for summary in summaries {
        let boundary = std::mem::replace(&mut next_boundary, summary.end_lsn);
        let (shards, extension) = match filter.scope {
            FilterScope::Pages => (summary.page_shards, summary.extension),
            FilterScope::Tables => (summary.table_shards, None),
        };
        if shards & filter.shard_bits != 0 {
            bytes.extend_from_slice(get_bytes(boundary..summary.end_lsn));
            continue;
        }
        let mut run = SkippedRun {
            offset: bytes.len() as u64,
            byte_count: summary.end_lsn.bytes_since(boundary),
            previous_record_distance: boundary.0.wrapping_sub(summary.previous_lsn.0),
            last_record_distance: summary.end_lsn.bytes_since(get_record_start(boundary)),
            newest_xid: summary.xid,
            extension,
        };
        // An extension ends its run, so that it keeps its LSN.
        let is_open = |last: &mut SkippedRun| last.offset == run.offset && last.extension.is_none();
        if let Some(last) = runs.pop_if(is_open) {
            run.byte_count += last.byte_count;
            run.previous_record_distance = last.previous_record_distance;
            if run.newest_xid.precedes(last.newest_xid) {
                run.newest_xid = last.newest_xid;
            }
        }
        runs.push(run);
    }
    bytes.extend_from_slice(get_bytes(next_boundary..start_lsn + wal.len() as u64));
    (bytes, runs)
}
