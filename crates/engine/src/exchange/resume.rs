//! Continues a row stream after the node that sent a part of it has failed.
//!
//! Another follower produces the same rows, but in another order. So the stream starts again, and
//! one occurrence of each row that the client already has is removed from it.

use lakeshared_columnar::{Bitmap, ColumnBuilder, Interner, Value};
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
}

/// The multiset of the rows that were delivered by failed streams and have not recurred yet.
pub struct DuplicateFilter {
    rows: Interner,
    counts: Vec<u64>,
    total_count: u64,
    reservation: Reservation,
}

impl StreamLog {
    pub fn new(context: &ExecutionContext) -> StreamLog {
        StreamLog {
            file: SpillFile::create(context),
            chunks: Vec::new(),
        }
    }

    pub fn append_output(&mut self, output: &FragmentOutput) {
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
            rows: Interner::default(),
            counts: Vec::new(),
            total_count: 0,
            reservation: context.create_reservation(),
        }
    }

    /// `log` holds the outputs of a failed stream as they were before `filter_output`.
    pub fn add_stream(&mut self, log: StreamLog) -> Result<()> {
        let (file, mut key) = (log.file?, Vec::new());
        for location in &log.chunks {
            let chunk = file.read_chunk(location)?;
            for row in 0..chunk.row_count {
                let index = self.rows.intern(encode_row(&chunk, row, &mut key));
                self.counts.resize(self.counts.len().max(index + 1), 0);
                self.counts[index] += 1;
            }
            self.total_count += chunk.row_count as u64;
            (self.reservation).grow_to(self.rows.get_byte_size() + size_of_val(&*self.counts))?;
        }
        Ok(())
    }

    pub fn filter_output(&mut self, mut output: FragmentOutput) -> Result<FragmentOutput> {
        if self.total_count == 0 {
            return Ok(output);
        }
        let (mut chunk, mut key) = (output.part.get_chunk()?, Vec::new());
        let is_new = |row| match self.rows.find_index(encode_row(&chunk, row, &mut key)) {
            Some(index) if self.counts[index] > 0 => {
                self.counts[index] -= 1;
                self.total_count -= 1;
                false
            }
            _ => true,
        };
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
        if self.total_count == 0 {
            return Ok(());
        }
        Err(ScanError::Unavailable(format!(
            "a scan node failed during the query, and its successor did not reproduce {} rows",
            self.total_count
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
