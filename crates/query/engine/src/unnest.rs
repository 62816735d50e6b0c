//! Repeats each row for the elements of an array.

use std::rc::Rc;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch, BatchColumn};
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::{get_payload, get_storage_class};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_pgformat::tuple::read_word;
use lakeshared_pgformat::varlena::get_stored_length;
use lakeshared_plan::{DataType, Unnest};
use lakeshared_types::ColumnLayout;

use crate::Result;

/// Offsets in an array count from the start of its long varlena header.
const HEADER_BYTES: usize = 4;

/// Passes each element of the array with `payload` to `visit`. Returns `None` if it is malformed.
pub fn visit_array_elements<'a>(
    payload: &'a [u8],
    layout: ColumnLayout,
    mut visit: impl FnMut(Option<&'a [u8]>),
) -> Option<()> {
    let read_field =
        |index: usize| Some(u32::from_le_bytes(*payload.as_chunks().0.get(index)?) as usize);
    let (dimension_count, data_offset) = (read_field(0)?, read_field(1)?);
    let multiply = |count: usize, dimension| count.checked_mul(read_field(3 + dimension)?);
    let element_count = (0..dimension_count).try_fold(dimension_count.min(1), multiply)?;
    let bitmap_start = 4 * (3 + 2 * dimension_count);
    let mut offset = data_offset.max((HEADER_BYTES + bitmap_start).next_multiple_of(8));
    for index in 0..element_count {
        if data_offset != 0 && payload.get(bitmap_start + index / 8)? >> (index % 8) & 1 == 0 {
            visit(None);
            continue;
        }
        let data = payload.get(offset - HEADER_BYTES..)?;
        let length = match layout.length {
            1.. => layout.length as usize,
            _ => get_stored_length(data)?,
        };
        visit(Some(data.get(..length)?));
        offset = (offset + length).next_multiple_of(layout.alignment.max(1).into());
    }
    Some(())
}

/// Passes the output for `batch` to `consume`. `array` is the compiled `unnest.array`.
pub fn unnest_batch<'a>(
    unnest: &Unnest,
    array: &Scalar,
    batch: &Batch<'a>,
    consume: &mut dyn FnMut(Batch<'a>) -> Result<()>,
) -> Result<()> {
    let (arrays, data_type) = (
        array.evaluate(batch, &batch.selection)?,
        unnest.element_type,
    );
    let mut input_rows = batch.selection.iter_ones().peekable();
    while input_rows.peek().is_some() {
        let [mut elements, mut numbers] = [data_type, DataType::Int8]
            .map(|data_type| ColumnBuilder::new_temporary(get_storage_class(data_type)));
        let mut rows = Vec::new();
        while let Some(row) = input_rows.next_if(|_| rows.len() < BATCH_ROW_COUNT) {
            let mut count = 0;
            if arrays.is_valid(row) {
                let push_element = |element: Option<&[u8]>| {
                    count += 1;
                    numbers.push_word(count);
                    elements.push_value(match element {
                        None => Value::Null,
                        Some(bytes) if data_type.is_by_value() => Value::Word(read_word(bytes)),
                        Some(bytes) => Value::Bytes(bytes),
                    });
                };
                visit_array_elements(
                    &get_payload(arrays.get_value(row))?,
                    unnest.element_layout,
                    push_element,
                )
                .ok_or_else(|| create_invalid_data_error("an array is malformed"))?;
            }
            if count == 0 && unnest.keeps_empty_rows {
                elements.push_null();
                numbers.push_null();
            }
            rows.resize(elements.get_row_count(), row as u32);
        }
        let columns = [elements.finish(), numbers.finish()];
        for (index, rows) in rows.chunks(BATCH_ROW_COUNT).enumerate() {
            let mut output = batch.gather(&Rc::new(rows.to_vec()));
            let range = Rows::Range {
                start: index * BATCH_ROW_COUNT,
                len: rows.len(),
            };
            let vectors = columns
                .iter()
                .map(|column| Rc::new(Vector::from_column(column, &range)));
            output.columns.extend(vectors.map(BatchColumn::Computed));
            consume(output)?;
        }
    }
    Ok(())
}
