//! Continues a row stream after the node that sent a part of it has failed.
//!
//! Another follower produces the same rows, but in another order. So the stream starts again, and
//! one occurrence of each row that the client already has is removed from it.

use std::hash::{BuildHasher, RandomState};

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_plan::ScanError;

use super::Part;
use crate::chunk::Chunk;
use crate::context::Reservation;
use crate::spill::{SpillFile, SpilledChunk};
use crate::{ExecutionContext, FragmentOutput, Result};

/// A copy on disk of the outputs of one unfinished stream.
pub struct StreamLog {
    /// After an error, the stream continues but cannot be resumed.
    file: Result<SpillFile>,
    chunks: Vec<SpilledChunk>,
    row_count: usize,
}

/// The multiset of the rows that were delivered by failed streams and have not recurred yet.
pub struct DuplicateFilter {
    /// Ascending. They are 128-bit SipHash values under random keys, so a collision is negligible
    /// for any data.
    digests: Vec<u128>,
    /// Among equal digests, the set bits come first.
    has_recurred: Bitmap,
    hashers: [RandomState; 2],
    pending_count: usize,
    reservation: Reservation,
}

impl StreamLog {
    pub fn new(context: &ExecutionContext) -> StreamLog {
        StreamLog {
            file: SpillFile::create(context),
            chunks: Vec::new(),
            row_count: 0,
        }
    }

    pub fn append_output(&mut self, output: &FragmentOutput) {
        self.row_count += output.part.row_count;
        let Ok(file) = &self.file else {
            return;
        };
        match (output.part.get_chunk()).and_then(|chunk| file.write_chunk(&chunk)) {
            Ok(location) => self.chunks.push(location),
            Err(error) => self.file = Err(error),
        }
    }
}

impl DuplicateFilter {
    pub fn new(context: &ExecutionContext) -> DuplicateFilter {
        DuplicateFilter {
            digests: Vec::new(),
            has_recurred: Bitmap::default(),
            hashers: Default::default(),
            pending_count: 0,
            reservation: context.create_reservation(),
        }
    }

    /// `log` holds the outputs of a failed stream as they were before `filter_output`.
    pub fn add_stream(&mut self, log: StreamLog) -> Result<()> {
        let (file, mut buffer) = (log.file?, Vec::new());
        let total_count = self.pending_count + log.row_count;
        self.reservation.grow_to(total_count * size_of::<u128>())?;
        let mut digests = Vec::with_capacity(total_count);
        let pending_indexes =
            (0..self.digests.len()).filter(|&index| !self.has_recurred.get(index));
        digests.extend(pending_indexes.map(|index| self.digests[index]));
        for location in &log.chunks {
            let chunk = file.read_chunk(location)?;
            digests.extend((0..chunk.row_count).map(|row| self.hash_row(&chunk, row, &mut buffer)));
        }
        digests.sort_unstable();
        self.has_recurred = Bitmap::new(digests.len(), false);
        (self.pending_count, self.digests) = (digests.len(), digests);
        Ok(())
    }

    fn hash_row(&self, chunk: &Chunk, row: usize, buffer: &mut Vec<u8>) -> u128 {
        let bytes = encode_row(chunk, row, buffer);
        let [high, low] = self.hashers.each_ref().map(|hasher| hasher.hash_one(bytes));
        u128::from(high) << 64 | u128::from(low)
    }

    /// Removes one occurrence of `digest` from the multiset, and tells whether there was one.
    fn remove_digest(&mut self, digest: u128) -> bool {
        let mut start = self.digests.partition_point(|&other| other < digest);
        let mut end = start + self.digests[start..].partition_point(|&other| other == digest);
        let equal_end = end;
        while start < end {
            let middle = start.midpoint(end);
            (start, end) = if self.has_recurred.get(middle) {
                (middle + 1, end)
            } else {
                (start, middle)
            };
        }
        if start < equal_end {
            self.has_recurred.set(start, true);
            self.pending_count -= 1;
        }
        start < equal_end
    }

    pub fn filter_output(&mut self, mut output: FragmentOutput) -> Result<FragmentOutput> {
        if self.pending_count == 0 {
            return Ok(output);
        }
        let (mut chunk, mut buffer) = (output.part.get_chunk()?, Vec::new());
        let is_new = |row| !self.remove_digest(self.hash_row(&chunk, row, &mut buffer));
        let new_rows: Bitmap = (0..chunk.row_count).map(is_new).collect();
        chunk.row_count = new_rows.count_ones();
        for column in &mut chunk.columns {
            let mut builder = ColumnBuilder::new(column.get_class());
            builder.append_rows(column, new_rows.iter_ones());
            *column = builder.finish().into();
        }
        output.part = Part::from_chunk(chunk, 0);
        Ok(output)
    }

    /// Fails if a delivered row did not recur, as when two followers hold a value in different
    /// physical forms. The client then has that row twice.
    pub fn check_completion(&self) -> Result<()> {
        if self.pending_count == 0 {
            return Ok(());
        }
        Err(ScanError::Unavailable(format!(
            "a scan node failed during the query, and its successor did not reproduce {} rows",
            self.pending_count
        )))
    }
}

/// Returns bytes in `buffer` that are equal for rows with identical datums.
fn encode_row<'a>(chunk: &Chunk, row: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    for column in &chunk.columns {
        let start = buffer.len();
        let value = column.get_value(row);
        if value != Value::Null {
            value.append_datum(buffer);
        }
        let len = (buffer.len() - start) as u32 + u32::from(value != Value::Null);
        buffer.extend_from_slice(&len.to_le_bytes());
    }
    buffer
}
