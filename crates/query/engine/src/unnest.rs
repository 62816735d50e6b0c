//! Repeats each row for the elements of an array.

use std::rc::Rc;

use lakeshared_columnar::ColumnBuilder;
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch, BatchColumn};
use lakeshared_expression::function::visit_element_values;
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::{get_payload, get_storage_class};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::{DataType, Unnest};

use crate::Result;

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
                let array = get_payload(arrays.get_value(row))?;
                visit_element_values(&array, unnest.element_layout, |element| {
                    count += 1;
                    numbers.push_word(count);
                    elements.push_value(element);
                })?;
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
