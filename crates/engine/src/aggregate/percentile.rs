//! Percentiles, from the number of rows for each pair of group keys and a value.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, ColumnBuilder, Interpretation, Value};
use lakeshared_plan::DataType;

use super::grouper::Grouper;
use super::specification::Grouping;
use crate::batch::split_into_batches;
use crate::chunk::{Chunk, ChunkBuilder, ChunkList};
use crate::expression::evaluate_scalars;
use crate::value::{compare_values, decode_float, encode_float, get_sort_key};
use crate::{ExecutionContext, Result};

#[derive(Clone, Copy, Debug)]
pub struct Percentile {
    pub fraction: f64,
    pub is_continuous: bool,
    pub is_descending: bool,
}

/// One row of the pairs, in the order of its fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    group: u32,
    /// Zero if the values have no integer with their order.
    sort_key: i64,
    row: u32,
}

/// Returns the keys and `percentiles` of each group that has a value. `pairs` are the merged rows of
/// `grouping`: the group keys, a value and its row count.
pub fn compute_percentiles(
    grouping: &Grouping,
    percentiles: &[Percentile],
    pairs: &ChunkList,
    context: &ExecutionContext,
) -> Result<ChunkList> {
    let types = grouping.list_output_types();
    let key_count = types.len() - 2;
    let mut reservation = context.create_reservation();
    reservation.grow(pairs.count_rows() * size_of::<Entry>())?;
    let mut builder = ChunkBuilder::new(&types);
    pairs
        .as_slice()
        .iter()
        .for_each(|chunk| builder.append_chunk(chunk));
    reservation.grow(builder.get_byte_size())?;
    let pairs = builder.take_chunk();
    let entries = sort_pairs(grouping, &types[..=key_count], &pairs, context)?;

    let result_types = vec![types[key_count]; percentiles.len()];
    let mut builder = ChunkBuilder::new(&[&types[..key_count], &result_types].concat());
    for group in entries.chunk_by(|left, right| left.group == right.group) {
        let get_value =
            |index: usize, entry: &Entry| pairs.columns[index].get_value(entry.row as usize);
        let counted_values = group
            .iter()
            .map(|entry| match get_value(key_count + 1, entry) {
                Value::Word(count) => (get_value(key_count, entry), count),
                _ => (Value::Null, 0),
            });
        let (key_builders, result_builders) = builder.columns.split_at_mut(key_count);
        for (index, key_builder) in key_builders.iter_mut().enumerate() {
            key_builder.push_value(get_value(index, &group[0]));
        }
        for (percentile, result_builder) in percentiles.iter().zip(result_builders) {
            match percentile.is_descending {
                true => percentile.push_result(counted_values.clone().rev(), result_builder),
                false => percentile.push_result(counted_values.clone(), result_builder),
            }
        }
        builder.row_count += 1;
    }
    let mut rows = ChunkList::new(context);
    rows.push(builder.take_chunk())?;
    Ok(rows)
}

/// Returns the pairs that have a value, by group and value. `types` are those of the keys and the
/// value.
fn sort_pairs(
    grouping: &Grouping,
    types: &[DataType],
    pairs: &Chunk,
    context: &ExecutionContext,
) -> Result<Vec<Entry>> {
    let key_count = types.len() - 1;
    let (data_type, values) = (types[key_count], Arc::as_ref(&pairs.columns[key_count]));
    let mut grouper = Grouper::new(&types[..key_count]);
    let mut entries = Vec::with_capacity(pairs.row_count);
    let mut row = 0;
    split_into_batches(
        &pairs.columns,
        &Bitmap::new(pairs.row_count, true),
        |batch| {
            context.check_cancellation()?;
            let keys = evaluate_scalars(&grouping.keys[..key_count], &batch)?;
            let groups = grouper.assign_groups(&keys, &batch.selection)?;
            for position in 0..batch.selection.len() {
                let group = groups.get(position) as u32;
                let sort_key = match values.get_value(row as usize) {
                    Value::Null => None,
                    Value::Word(word) => Some(get_sort_key(data_type, word)),
                    Value::Scaled { mantissa, .. } => Some(mantissa),
                    Value::Bytes(_) => Some(0),
                };
                entries.extend(sort_key.map(|sort_key| Entry {
                    group,
                    sort_key,
                    row,
                }));
                row += 1;
            }
            Result::Ok(())
        },
    )?;
    if !matches!(values.get_interpretation(), Interpretation::Datums(_)) {
        entries.sort_unstable();
        return Ok(entries);
    }
    entries.sort_unstable_by(|left, right| {
        left.group.cmp(&right.group).then_with(|| {
            let [left, right] = [left, right].map(|entry| values.get_value(entry.row as usize));
            compare_values(data_type, left, right).expect("merging the pairs has read each value")
        })
    });
    Ok(entries)
}

impl Percentile {
    /// `values` are in the percentile's order, each with its number of rows.
    fn push_result<'a>(
        self,
        values: impl Iterator<Item = (Value<'a>, i64)> + Clone,
        output: &mut ColumnBuilder,
    ) {
        let row_count: i64 = values.clone().map(|(_, count)| count).sum();
        let find_value = |index: f64| {
            let mut end = 0;
            let found = values.clone().find(|(_, count)| {
                end += count;
                index < end as f64
            });
            found.map_or(Value::Null, |(value, _)| value)
        };
        if !self.is_continuous {
            return output.push_value(find_value((self.fraction * row_count as f64).ceil() - 1.0));
        }
        let index = self.fraction * (row_count - 1) as f64;
        match (find_value(index.floor()), find_value(index.ceil())) {
            (Value::Word(low), Value::Word(high)) if index.fract() != 0.0 => {
                let [low, high] = [low, high].map(|word| decode_float(DataType::Float8, word));
                output.push_word(encode_float(
                    DataType::Float8,
                    low + index.fract() * (high - low),
                ));
            }
            (value, _) => output.push_value(value),
        }
    }
}
