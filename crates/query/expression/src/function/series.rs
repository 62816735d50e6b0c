//! `generate_series`, whose rows become the elements of an array.

use std::cmp::Ordering;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::{DataType, ScanError};

use super::array_builder::push_list;
use super::get_word;
use super::time::{Interval, add_interval};
use crate::Result;
use crate::error::create_sql_error;
use crate::scalar::ZoneRules;

const MAX_ELEMENT_COUNT: usize = 1 << 22;

pub fn get_result_type(types: &[DataType]) -> Option<DataType> {
    use DataType::{Int4, Int8, OpaqueBytes, Timestamp, TimestampTz};
    match types {
        [Int4, Int4]
        | [Int4, Int4, Int4]
        | [Int8, Int8]
        | [Int8, Int8, Int8]
        | [Timestamp, Timestamp, OpaqueBytes]
        | [TimestampTz, TimestampTz, OpaqueBytes] => Some(OpaqueBytes),
        _ => None,
    }
}

/// `values` are the start and the stop, of `data_type`, and the optional step.
pub fn apply(
    data_type: DataType,
    time_zone: &ZoneRules,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let (start, stop) = (get_word(values[0])?, get_word(values[1])?);
    let elements = match values.get(2).copied().unwrap_or(Value::Word(1)) {
        Value::Word(step) => list_elements(start, stop, step.cmp(&0), |value| {
            Ok(value.checked_add(step))
        }),
        step => {
            let step = Interval::from_value(step)?;
            if !step.is_finite() {
                return Err(create_sql_error("22023", "step size cannot be infinite"));
            }
            list_elements(start, stop, step.get_sort_key().cmp(&0), |time| {
                add_interval(time, step, time_zone).map(Some)
            })
        }
    };
    push_list(
        if data_type == DataType::Int4 { 4 } else { 8 },
        &elements?,
        output,
    )
}

fn list_elements(
    start: i64,
    stop: i64,
    direction: Ordering,
    add_step: impl Fn(i64) -> Result<Option<i64>>,
) -> Result<Vec<Value<'static>>> {
    if direction.is_eq() {
        return Err(create_sql_error("22023", "step size cannot equal zero"));
    }
    let (mut elements, mut next_value) = (Vec::new(), Some(start));
    while let Some(value) = next_value.filter(|value| value.cmp(&stop) != direction) {
        if elements.len() == MAX_ELEMENT_COUNT {
            return Err(ScanError::Refused(format!(
                "a series has more than {MAX_ELEMENT_COUNT} rows"
            )));
        }
        elements.push(Value::Word(value));
        next_value = add_step(value)?;
    }
    Ok(elements)
}
