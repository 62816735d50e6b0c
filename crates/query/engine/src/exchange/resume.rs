//! Continues a row stream after the node that sent a part of it has failed.
//!
//! Another follower produces the same rows, but in another order. So the stream starts again, and
//! one occurrence of each row that the client already has is removed from it.
//!
//! A row that recurred with another value would look new. So new rows are withheld on disk
//! until every delivered row has recurred.

use std::hash::{BuildHasher, RandomState};

use lakeshared_columnar::{Bitmap, ColumnBuilder, StorageClass, Value};
use lakeshared_expression::value::get_payload;
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::ScanError;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;

use super::Part;
use crate::chunk::Chunk;
use crate::spill::{SpillFile, SpilledChunk};
use crate::{FragmentOutput, Result};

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
    withheld: Option<WithheldRows>,
    context: ExecutionContext,
}

/// Rows that matched no delivered row. If their stream fails too, they count as delivered.
struct WithheldRows {
    file: SpillFile,
    /// Each with the `grouping_index` of its output.
    chunks: Vec<(SpilledChunk, usize)>,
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
            withheld: None,
            context: context.clone(),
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

    /// Passes the new rows of `output` to `sink`, or withholds them while `pending_count` is not
    /// zero. The output that matches the last delivered row also releases the withheld ones.
    pub fn filter_output(
        &mut self,
        mut output: FragmentOutput,
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()> {
        if self.pending_count == 0 {
            return sink(output);
        }
        let chunk = self.remove_duplicates(output.part.get_chunk()?);
        if self.pending_count > 0 {
            return self.withhold_chunk(&chunk, output.grouping_index);
        }
        if let Some(withheld) = self.withheld.take() {
            for (location, grouping_index) in withheld.chunks {
                let part = Part::from_chunk(withheld.file.read_chunk(&location)?, 0);
                sink(FragmentOutput {
                    grouping_index,
                    part,
                })?;
            }
        }
        output.part = Part::from_chunk(chunk, 0);
        sink(output)
    }

    fn remove_duplicates(&mut self, mut chunk: Chunk) -> Chunk {
        let mut buffer = Vec::new();
        let is_new = |row| !self.remove_digest(self.hash_row(&chunk, row, &mut buffer));
        let new_rows: Bitmap = (0..chunk.row_count).map(is_new).collect();
        chunk.row_count = new_rows.count_ones();
        for column in &mut chunk.columns {
            let mut builder = ColumnBuilder::new(column.get_class());
            builder.append_rows(column, new_rows.iter_ones());
            *column = builder.finish().into();
        }
        chunk
    }

    fn withhold_chunk(&mut self, chunk: &Chunk, grouping_index: usize) -> Result<()> {
        if chunk.row_count == 0 {
            return Ok(());
        }
        let withheld = match &mut self.withheld {
            Some(withheld) => withheld,
            None => self.withheld.insert(WithheldRows {
                file: SpillFile::create(&self.context)?,
                chunks: Vec::new(),
            }),
        };
        let location = withheld.file.write_chunk(chunk)?;
        withheld.chunks.push((location, grouping_index));
        Ok(())
    }

    /// Fails if a delivered row did not recur. No row has been passed on since the node failed.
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

/// Returns bytes in `buffer` that are equal only for rows with equal values.
fn encode_row<'a>(chunk: &Chunk, row: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    for column in &chunk.columns {
        let start = buffer.len();
        let value = column.get_value(row);
        let is_varlena = matches!(
            (column.get_class(), value),
            (
                StorageClass::Varlena | StorageClass::Numeric,
                Value::Bytes(_)
            )
        );
        // The header size and the compression of a varlena can differ between followers.
        match is_varlena.then(|| get_payload(value)) {
            Some(Ok(payload)) => append_long(buffer, &payload),
            _ => value.append_datum(buffer),
        }
        let len = (buffer.len() - start) as u32 + u32::from(value != Value::Null);
        buffer.extend_from_slice(&len.to_le_bytes());
    }
    buffer
}
