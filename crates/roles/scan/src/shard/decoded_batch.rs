//! A batch of WAL whose records are verified and decoded once for all shards.

use std::ops::Range;

use foldhash::HashMap;
use lakeshared_log_client::ShardBatch;
use lakeshared_pgformat::custom::INFO_INITIAL_DESCRIPTOR;
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{BlockChange, ByteReader, Event, FormatError};
use lakeshared_types::{Fork, Lsn, PageId, ShardId, ShardLayout, ShardMap, Xid};

use super::catalog::Catalog;
use super::wal::list_outcomes;
use crate::table::{OutcomeBatch, TransactionOutcome};

/// `XLOG_RUNNING_XACTS`, and the offset of `oldestRunningXid` in `xl_running_xacts`.
const RUNNING_TRANSACTIONS_INFO: u8 = 0x10;
const OLDEST_RUNNING_XID_OFFSET: usize = 16;

enum Operation {
    /// The range is that of the encoded change in `payloads`.
    Change(PageId, Range<usize>),
    Event(Event),
    OldestRunningXid(Xid),
}

#[derive(Default)]
pub struct DecodedBatch {
    /// Each has the LSN of its record.
    operations: Vec<(Lsn, Operation)>,
    payloads: Vec<u8>,
    /// For each shard, the indexes of the `operations` that concern it.
    operation_indexes: HashMap<ShardId, Vec<usize>>,
    pub outcomes: OutcomeBatch,
    pub end_lsn: Lsn,
    pub oldest_snapshot_lsn: Lsn,
}

impl DecodedBatch {
    /// # Panics
    ///
    /// On WAL that cannot be decoded. Skipping a record could give wrong answers.
    pub fn decode(
        mut batch: ShardBatch,
        shard_map: ShardMap,
        shards: impl Iterator<Item = ShardId>,
    ) -> DecodedBatch {
        let mut decoded = DecodedBatch {
            operation_indexes: shards.map(|shard| (shard, Vec::new())).collect(),
            ..DecodedBatch::default()
        };
        let layouts = shard_map.list_layouts_of(decoded.operation_indexes.keys().copied());
        let mut outcomes = Vec::new();
        while let Some(record) =
            (batch.decode_next()).unwrap_or_else(|error| panic!("invalid WAL: {error}"))
        {
            (decoded.add_record(&record, &layouts, &mut outcomes)).unwrap_or_else(|error| {
                panic!("invalid WAL record at {}: {error}", record.end_lsn)
            });
        }
        DecodedBatch {
            outcomes: outcomes.into(),
            end_lsn: batch.get_lsn(),
            oldest_snapshot_lsn: batch.oldest_snapshot_lsn,
            ..decoded
        }
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.payloads.len()
    }

    /// Applies the records of `shard` above `after_lsn`, from about `max_bytes` of WAL. Returns the
    /// LSN through which `catalog` then has all records.
    pub fn apply_records(
        &self,
        shard: ShardId,
        catalog: &mut Catalog,
        after_lsn: Lsn,
        max_bytes: u64,
    ) -> Lsn {
        let (indexes, mut applied_lsn) = (&self.operation_indexes[&shard], after_lsn);
        let start = indexes.partition_point(|&index| self.operations[index].0 <= after_lsn);
        for &index in &indexes[start..] {
            let (lsn, ref operation) = self.operations[index];
            if lsn > applied_lsn && applied_lsn >= after_lsn + max_bytes {
                return applied_lsn;
            }
            match operation {
                Operation::Change(page, range) => {
                    let change = BlockChange::decode(*page, lsn, &self.payloads[range.clone()]);
                    catalog.apply_change(&change.expect("add_record has encoded the change"));
                }
                Operation::Event(event) => catalog.apply_event(event, lsn),
                Operation::OldestRunningXid(xid) => catalog.abort_older_transactions(*xid),
            }
            applied_lsn = lsn;
        }
        self.end_lsn
    }

    /// Appends the transactions that `record` ends to `outcomes`.
    fn add_record(
        &mut self,
        record: &Record<'_>,
        layouts: &[ShardLayout],
        outcomes: &mut Vec<TransactionOutcome>,
    ) -> Result<(), FormatError> {
        let lsn = record.end_lsn;
        if let Some(event) = record.decode_event()? {
            // A manifest lists a table only from its descriptor on. A catalog that started from one
            // just before that has missed the creation of the fork.
            if let (Event::Descriptor(descriptor), INFO_INITIAL_DESCRIPTOR) = (&event, record.info)
            {
                let creation = Event::CreateFork(descriptor.relation.with_fork(Fork::Main));
                self.add_for_all_shards(lsn, Operation::Event(creation));
            }
            outcomes.extend(list_outcomes(&event, lsn));
            self.add_for_all_shards(lsn, Operation::Event(event));
        } else if (record.resource_manager, record.info)
            == (ResourceManager::Standby, RUNNING_TRANSACTIONS_INFO)
        {
            let mut reader = ByteReader::new(record.main_data);
            reader.read_bytes(OLDEST_RUNNING_XID_OFFSET)?;
            self.add_for_all_shards(lsn, Operation::OldestRunningXid(reader.read_xid()?));
        }
        // The most frequent records that cannot concern a table are not worth splitting.
        if record.resource_manager == ResourceManager::Btree {
            return Ok(());
        }
        for change in record.list_block_changes() {
            let (change, mut is_needed) = (change?, false);
            if change.page.fork.fork != Fork::Main {
                continue;
            }
            for layout in layouts {
                let shard = layout.get_page_shard(change.page);
                if let Some(indexes) = self.operation_indexes.get_mut(&shard) {
                    indexes.push(self.operations.len());
                    is_needed = true;
                }
            }
            if is_needed {
                let start = self.payloads.len();
                change.encode(&mut self.payloads);
                let operation = Operation::Change(change.page, start..self.payloads.len());
                self.operations.push((lsn, operation));
            }
        }
        Ok(())
    }

    fn add_for_all_shards(&mut self, lsn: Lsn, operation: Operation) {
        for indexes in self.operation_indexes.values_mut() {
            indexes.push(self.operations.len());
        }
        self.operations.push((lsn, operation));
    }
}
