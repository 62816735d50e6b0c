//! Holds the WAL that arrives while a load reads files. Log nodes trim it after the retention
//! period, which a load can outlast.

use std::collections::VecDeque;

use lakeshared_log_client::ShardBatch;

use crate::store::{ColumnStore, LocalFile};

const BYTES_PER_FILE: usize = 1 << 20;

/// A FIFO queue of batches, of which only the oldest and the newest are in memory.
#[derive(Default)]
pub struct WalBacklog {
    oldest_batches: VecDeque<ShardBatch>,
    files: VecDeque<LocalFile>,
    /// Concatenated encoded batches, as in a file.
    newest_bytes: Vec<u8>,
}

impl WalBacklog {
    pub fn is_empty(&self) -> bool {
        self.oldest_batches.is_empty() && self.files.is_empty() && self.newest_bytes.is_empty()
    }

    pub fn push_batch(&mut self, batch: &ShardBatch, store: &ColumnStore) -> anyhow::Result<()> {
        postcard::to_io(&batch.to_parts(), &mut self.newest_bytes)?;
        if self.newest_bytes.len() >= BYTES_PER_FILE {
            self.files.push_back(store.write_file(&self.newest_bytes)?);
            self.newest_bytes.clear();
        }
        Ok(())
    }

    pub fn pop_batch(&mut self) -> anyhow::Result<Option<ShardBatch>> {
        if self.oldest_batches.is_empty() {
            let content = match self.files.pop_front() {
                Some(file) => file.read_content()?,
                None => std::mem::take(&mut self.newest_bytes),
            };
            let mut input = content.as_slice();
            while !input.is_empty() {
                let ((start_lsn, bytes, skipped_runs), remainder) =
                    postcard::take_from_bytes(input)?;
                (self.oldest_batches).push_back(ShardBatch::new(start_lsn, bytes, skipped_runs));
                input = remainder;
            }
        }
        Ok(self.oldest_batches.pop_front())
    }
}
