//! A batch of WAL from which a log node has removed the records of other shards.

use bytes::Bytes;
use lakeshared_pgformat::custom::{INFO_EXTEND, encode_extend};
use lakeshared_pgformat::wal::record_types::xlog;
use lakeshared_pgformat::wal::{Record, ResourceManager, WalDecoder, WalError};
use lakeshared_types::Lsn;

use crate::protocol::SkippedRun;

/// Yields a placeholder record for each run of skipped records. It has the run's newest XID, the
/// LSNs of its last record, and the previous LSN of its first. It is an `Extend` event if the run
/// extends a fork, and a no-op otherwise. So the system state after any record of a batch equals
/// the state that the whole WAL gives at that LSN.
pub struct ShardBatch {
    /// See [`crate::WalBatch::oldest_snapshot_lsn`].
    pub oldest_snapshot_lsn: Lsn,
    decoder: WalDecoder,
    bytes: Bytes,
    /// The position in `bytes` of the next record.
    offset: usize,
    skipped_runs: Vec<SkippedRun>,
    run_index: usize,
    placeholder_data: Vec<u8>,
}

impl ShardBatch {
    /// `bytes` is the raw WAL from `start_lsn`, without `skipped_runs`.
    pub fn new(start_lsn: Lsn, bytes: Bytes, skipped_runs: Vec<SkippedRun>) -> ShardBatch {
        ShardBatch {
            oldest_snapshot_lsn: Lsn::INVALID,
            decoder: WalDecoder::new(start_lsn),
            bytes,
            offset: 0,
            skipped_runs,
            run_index: 0,
            placeholder_data: Vec::new(),
        }
    }

    /// Returns the end LSN of the last record that was returned, or the start of the batch.
    pub fn get_lsn(&self) -> Lsn {
        self.decoder.get_boundary()
    }

    /// Returns whether [`ShardBatch::decode_next`] has another record.
    pub fn has_records(&self) -> bool {
        self.offset < self.bytes.len() || self.run_index < self.skipped_runs.len()
    }

    /// After an error, the batch must be discarded.
    #[inline]
    pub fn decode_next(&mut self) -> Result<Option<Record<'_>>, WalError> {
        let offset = self.offset as u64;
        if let Some(run) = self
            .skipped_runs
            .get(self.run_index)
            .filter(|run| run.offset <= offset)
            .cloned()
        {
            self.run_index += 1;
            return Ok(Some(self.create_placeholder(run)));
        }
        let mut input = &self.bytes[self.offset..];
        let record = self.decoder.decode_next(&mut input)?;
        self.offset = self.bytes.len() - input.len();
        Ok(record)
    }

    fn create_placeholder(&mut self, run: SkippedRun) -> Record<'_> {
        let start_lsn = self.get_lsn();
        let end_lsn = Lsn(start_lsn.0.saturating_add(run.byte_count));
        self.decoder = WalDecoder::new(end_lsn);
        let (resource_manager, info, main_data) = match run.extension {
            Some((fork, block_count)) => {
                self.placeholder_data = encode_extend(fork, block_count);
                let main_data = &self.placeholder_data[..];
                (ResourceManager::Lakeshared, INFO_EXTEND, main_data)
            }
            None => (ResourceManager::Xlog, xlog::NOOP, &[][..]),
        };
        Record::without_blocks(
            Lsn(end_lsn.0.wrapping_sub(run.last_record_distance)),
            end_lsn,
            Lsn(start_lsn.0.wrapping_sub(run.previous_record_distance)),
            run.newest_xid,
            resource_manager,
            info,
            main_data,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_that_exceeds_the_lsn_range_is_an_error() {
        let run = SkippedRun {
            offset: 0,
            byte_count: u64::MAX - 7,
            previous_record_distance: 0,
            last_record_distance: 0,
            newest_xid: lakeshared_types::Xid::INVALID,
            extension: None,
        };
        let mut batch = ShardBatch::new(Lsn(64), Bytes::new(), vec![run]);
        assert!(batch.decode_next().unwrap().is_some());
        assert!(batch.decode_next().is_err());
    }
}
