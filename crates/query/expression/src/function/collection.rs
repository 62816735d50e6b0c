//! The final step of `string_agg` and `array_agg`.

use std::cmp::Ordering;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::{ArrayShape, Collection, CollectionResult, DataType};

use super::array_builder::push_array;
use super::push_varlena;
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::representation::compare_totally;
use crate::value::{compare_by_key, get_payload, get_sort_key, is_comparable};

pub fn get_result_type(collection: &Collection, types: &[DataType]) -> Option<DataType> {
    let column_types = &collection.column_types[..];
    let has_valid_keys = (collection.sort_keys.iter())
        .all(|key| (column_types.get(key.column_index).copied()).is_some_and(is_comparable));
    match (collection.result, column_types) {
        _ if !has_valid_keys || types != [DataType::OpaqueBytes] => None,
        (CollectionResult::Text, [DataType::Text, DataType::Text, ..]) => Some(DataType::Text),
        (CollectionResult::Array { .. }, [_, ..]) => Some(DataType::OpaqueBytes),
        _ => None,
    }
}

pub fn apply(collection: &Collection, state: Value<'_>, output: &mut ColumnBuilder) -> Result<()> {
    let values = decode_values(&collection.column_types, state)
        .ok_or_else(|| create_invalid_data_error("the rows of an aggregate are malformed"))?;
    let rows = sort_rows(collection, &values)?;
    match collection.result {
        CollectionResult::Text => {
            let mut text: Option<Vec<u8>> = None;
            for row in rows.iter().filter(|row| row[0] != Value::Null) {
                if let Some(text) = text.as_mut().filter(|_| row[1] != Value::Null) {
                    text.extend_from_slice(&get_payload(row[1])?);
                }
                (text.get_or_insert_default()).extend_from_slice(&get_payload(row[0])?);
            }
            match text {
                Some(text) => push_varlena(&text, output),
                None => output.push_null(),
            }
            Ok(())
        }
        CollectionResult::Array {
            element_type_oid,
            element_layout,
        } => {
            let shape = ArrayShape {
                element_type_oid,
                element_layout,
                dimensions: vec![(rows.len() as i32, 1)],
            };
            push_array(
                &shape,
                &Vec::from_iter(rows.iter().map(|row| row[0])),
                output,
            )
        }
    }
}

/// Returns the values of all rows, in row-major order.
fn decode_values<'a>(types: &[DataType], state: Value<'a>) -> Option<Vec<Value<'a>>> {
    let (Value::Bytes(mut bytes), mut values) = (state, Vec::new()) else {
        return None;
    };
    while !bytes.is_empty() {
        for data_type in types {
            let (length, rest) = bytes.split_first_chunk()?;
            let datum;
            (datum, bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            values.push(match datum {
                [] => Value::Null,
                _ if data_type.is_by_value() => {
                    Value::Word(i64::from_le_bytes(datum.try_into().ok()?))
                }
                _ => match (*data_type == DataType::Numeric)
                    .then(|| Value::Bytes(datum).to_scaled())
                {
                    Some(Some((mantissa, scale))) => Value::Scaled { mantissa, scale },
                    _ => Value::Bytes(datum),
                },
            });
        }
    }
    Some(values)
}

/// The values of tied rows order them, so the result is independent of the order of `values`.
fn sort_rows<'a>(collection: &Collection, values: &'a [Value<'a>]) -> Result<Vec<&'a [Value<'a>]>> {
    let (types, keys) = (&collection.column_types, &collection.sort_keys);
    let compare_keys = |left: &[Value<'_>], right: &[Value<'_>]| {
        find_first_difference(keys.iter().map(|&key| {
            let index = key.column_index;
            compare_by_key(key, types[index], left[index], right[index])
        }))
    };
    let compare_rows = |left: &[Value<'_>], right: &[Value<'_>]| {
        let ties =
            (0..types.len()).map(|index| compare_totally(types[index], left[index], right[index]));
        find_first_difference([compare_keys(left, right)].into_iter().chain(ties))
    };
    // An integer that never decreases in the order of the first key decides most comparisons.
    let first_key = keys
        .first()
        .filter(|key| types[key.column_index].is_by_value());
    let get_prefix = |row: &[Value<'_>]| {
        first_key.map_or(0, |key| match row[key.column_index] {
            Value::Word(word) => {
                get_sort_key(types[key.column_index], word) ^ -i64::from(key.is_descending)
            }
            _ if key.has_nulls_first => i64::MIN,
            _ => i64::MAX,
        })
    };
    let mut rows = Vec::from_iter(values.chunks(types.len()).map(|row| (get_prefix(row), row)));
    let (mut status, mut yield_counter) = (Ok(()), lakeshared_scheduler::YieldCounter::default());
    let mut keep_error = |result: Result<Ordering>| {
        yield_counter.count_step();
        (result.map_err(|error| status = Err(error))).unwrap_or(Ordering::Equal)
    };
    rows.sort_unstable_by_key(|&(prefix, _)| prefix);
    for ties in rows.chunk_by_mut(|left, right| left.0 == right.0) {
        ties.sort_unstable_by(|left, right| keep_error(compare_rows(left.1, right.1)));
    }
    if collection.is_distinct {
        rows.dedup_by(|later, earlier| keep_error(compare_keys(earlier.1, later.1)).is_eq());
    }
    status.map(|()| rows.into_iter().map(|(_, row)| row).collect())
}

fn find_first_difference(
    mut orderings: impl Iterator<Item = Result<Ordering>>,
) -> Result<Ordering> {
    (orderings.find(|ordering| !matches!(ordering, Ok(Ordering::Equal))))
        .unwrap_or(Ok(Ordering::Equal))
}
