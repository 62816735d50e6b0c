//! Converts chunks to the batches that PostgreSQL receives.

use std::ops::Range;

use lakeshared_columnar::{Column, Interpretation, Value};
use lakeshared_plan::{DatumColumn, ResultBatch};

use crate::Result;
use crate::chunk::Chunk;

/// A batch ends with the row that reaches either limit. An idle cursor holds one, and its encoding.
const MAX_BATCH_VALUE_COUNT: usize = 8192;
const MAX_BATCH_DATUM_BYTES: usize = 128 << 10;

pub fn send_chunk(chunk: &Chunk, sink: &mut dyn FnMut(ResultBatch) -> Result<()>) -> Result<()> {
    let mut start = 0;
    while start < chunk.row_count {
        let end = find_batch_end(chunk, start);
        let columns = chunk
            .columns
            .iter()
            .map(|column| convert_column(column, start..end));
        sink(ResultBatch {
            row_count: end - start,
            columns: columns.collect(),
        })?;
        start = end;
    }
    Ok(())
}

/// Dictionary entries are repeated in a batch, so the chunk's own size does not bound it.
fn find_batch_end(chunk: &Chunk, start: usize) -> usize {
    let mut columns: Vec<&Column> = chunk.columns.iter().map(AsRef::as_ref).collect();
    columns.retain(|column| matches!(column.get_interpretation(), Interpretation::Datums(_)));
    let max_end = chunk
        .row_count
        .min(start + MAX_BATCH_VALUE_COUNT.div_ceil(chunk.columns.len().max(1)));
    let mut byte_count = 0;
    for row in start..max_end {
        for column in &columns {
            if let Value::Bytes(datum) = column.get_value(row) {
                byte_count += datum.len();
            }
        }
        if byte_count >= MAX_BATCH_DATUM_BYTES {
            return row + 1;
        }
    }
    max_end
}

fn convert_column(column: &Column, rows: Range<usize>) -> DatumColumn {
    let is_by_value = matches!(column.get_interpretation(), Interpretation::Word);
    let mut output = DatumColumn::default();
    output.data.reserve(rows.len() * 8);
    for (position, row) in rows.clone().enumerate() {
        match column.get_value(row) {
            Value::Null => {
                output.null_flags.resize(rows.len(), 0);
                output.null_flags[position] = 1;
                if is_by_value {
                    output.data.extend_from_slice(&[0; 8]);
                }
            }
            value => value.append_datum(&mut output.data),
        }
        if !is_by_value {
            output.end_offsets.push(output.data.len() as u32);
        }
    }
    output
}
