//! Signed rows, whose last column is true for an added row and false for a removed one.

use std::sync::Arc;

use lakeshared_columnar::{Column, StorageClass};
use lakeshared_expression::kernels::{build_mask, collect_indexes};
use lakeshared_expression::vector::Rows;
use lakeshared_plan::{ComparisonOperator, Expression, Plan};
use lakeshared_types::Datum;

use super::definition::{MappedJoin, count_side_outputs};
use crate::chunk::Chunk;
use crate::coordinator::inspection::list_columns;
use crate::coordinator::joins::Join;

/// Returns the number of columns of the signed `rows` that precede the sign.
pub fn count_value_columns(rows: &Plan) -> usize {
    rows.count_columns() - 1
}

pub fn add_sign(rows: Plan, is_added: bool) -> Plan {
    let columns = list_columns(0..rows.count_columns());
    rows.add_projection(
        columns
            .into_iter()
            .chain([Expression::from_boolean(is_added)]),
    )
}

pub fn invert_signs(rows: Plan) -> Plan {
    let width = count_value_columns(&rows);
    let sign = Expression::Not(Box::new(Expression::Column(width)));
    rows.add_projection(list_columns(0..width).into_iter().chain([sign]))
}

/// Makes the column at `sign_index` the last one.
pub fn move_sign_to_end(rows: Plan, sign_index: usize) -> Plan {
    let indexes = (0..rows.count_columns()).filter(|&index| index != sign_index);
    rows.add_projection(list_columns(indexes.chain([sign_index])))
}

/// Runs `join` on the probe and the build `inputs`, of which those with `has_signs` are signed. The
/// join must be linear in each of these. The sign of the result is the product of theirs. The last
/// column of a single such input can have any type.
pub fn join_signed_rows(join: Join<'_>, inputs: [&Plan; 2], has_signs: [bool; 2]) -> Plan {
    let widths = inputs.map(Plan::count_columns);
    let [probe_columns, build_columns] =
        [0, 1].map(|side| Vec::from_iter(0..widths[side] - usize::from(has_signs[side])));
    let columns = [&probe_columns[..], &build_columns];
    let mapped = MappedJoin::new(join.kind, join.keys, join.conditions, columns, inputs);
    let starts = [0, count_side_outputs(join.kind, widths)[0]];
    let sign = ((0..2).filter(|&side| has_signs[side]))
        .map(|side| Expression::Column(starts[side] + widths[side] - 1))
        .reduce(|left, right| left.compare_with(ComparisonOperator::Equal, right));
    let join = Join {
        kind: join.kind,
        probe: inputs[0],
        build: inputs[1],
        keys: &mapped.keys,
        conditions: &mapped.conditions,
    };
    (join.to_plan()).add_projection(list_columns(mapped.columns).into_iter().chain(sign))
}

/// Returns the rows of `chunks` for each of the values below `value_count` in the column at `index`,
/// without that column.
pub fn split_by_column(chunks: Vec<Chunk>, index: usize, value_count: usize) -> Vec<Vec<Chunk>> {
    let mut parts = vec![Vec::new(); value_count];
    for mut chunk in chunks {
        let values = decode_integers(&chunk.columns.remove(index));
        for (part, expected_value) in parts.iter_mut().zip(0..) {
            let rows = collect_indexes(&build_mask(&values, |value| value == expected_value));
            let select_rows = |column: &Arc<Column>| match rows.len() == chunk.row_count {
                true => column.clone(),
                false => Arc::new(column.select_rows(&rows)),
            };
            part.extend((!rows.is_empty()).then(|| Chunk {
                row_count: rows.len(),
                columns: chunk.columns.iter().map(select_rows).collect(),
            }));
        }
    }
    parts
}

/// Returns the added and the removed rows of `chunks`, without the sign at `sign_index`.
pub fn split_by_sign(chunks: Vec<Chunk>, sign_index: usize) -> [Vec<Chunk>; 2] {
    let mut parts = split_by_column(chunks, sign_index, 2);
    [1, 0].map(|sign| std::mem::take(&mut parts[sign]))
}

pub fn create_sign_column(is_added: bool, row_count: usize) -> Arc<Column> {
    let sign = Datum::Word(is_added.into());
    Arc::new(Column::from_constant(StorageClass::Word, &sign, row_count))
}

pub fn decode_integers(column: &Column) -> Vec<i64> {
    let len = column.get_row_count();
    Rows::Range { start: 0, len }.decode_integers(column).0
}
