//! Reads arrays in PostgreSQL's stored form.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::tuple::read_word;
use lakeshared_pgformat::varlena::get_stored_length;
use lakeshared_types::ColumnLayout;

use super::get_word;
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::value::get_payload;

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

/// Passes each element of `array` to `visit`.
pub fn visit_element_values(
    array: &[u8],
    layout: ColumnLayout,
    mut visit: impl FnMut(Value<'_>),
) -> Result<()> {
    let visit_bytes = |element: Option<&[u8]>| {
        visit(match element {
            None => Value::Null,
            Some(bytes) if layout.is_by_value => Value::Word(read_word(bytes)),
            Some(bytes) => Value::Bytes(bytes),
        })
    };
    visit_array_elements(array, layout, visit_bytes)
        .ok_or_else(|| create_invalid_data_error("an array is malformed"))
}

/// `values` are an array and a subscript. The element is NULL unless the array has one dimension.
pub(super) fn push_element(
    layout: ColumnLayout,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let (array, row_count) = (get_payload(values[0])?, output.get_row_count());
    if let [[1, 0, 0, 0], _, _, _, lower_bound, ..] = array.as_chunks().0 {
        let mut distance =
            get_word(values[1])?.wrapping_sub(i32::from_le_bytes(*lower_bound).into());
        visit_element_values(&array, layout, |element| {
            if distance == 0 {
                output.push_value(element);
            }
            distance = distance.wrapping_sub(1);
        })?;
    }
    if output.get_row_count() == row_count {
        output.push_null();
    }
    Ok(())
}
