//! Functions that encode each row's arguments as one datum, without a search for repeated rows.

use std::io::Write;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, DatumList, Value};
use lakeshared_pgformat::tuple::{TupleHeader, TupleId, form_tuple};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::DataType::{self, Int8, OpaqueBytes, Text, Uuid};
use lakeshared_plan::RowFunction::{self, *};
use lakeshared_plan::{RecordShape, ScanColumn};

use super::{MAX_BATCH_RESULT_BYTES, check_result_size, create_datum_vector, get_word};
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::numeric::Numeric;
use crate::value::{append_inline_datum, get_content, get_sort_key, is_comparable};
use crate::vector::Vector;

pub fn get_result_type(function: &RowFunction, types: &[DataType]) -> Option<DataType> {
    match (function, types) {
        (EncodeKey, _) => types.iter().copied().all(is_comparable).then_some(Text),
        (BuildRecord(shape), _) => (shape.layouts.len() == types.len()).then_some(OpaqueBytes),
        (BuildTupleId, [Int8]) => Some(OpaqueBytes),
        (FormatUuid, [Uuid]) => Some(Text),
        _ => None,
    }
}

pub fn apply_to_rows(
    function: &RowFunction,
    types: &[DataType],
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Result<Vector> {
    let (mut datums, mut bytes) = (DatumList::default(), Vec::new());
    let mut values = vec![Value::Null; arguments.len()];
    for row in rows.iter_ones() {
        for (value, argument) in values.iter_mut().zip(arguments) {
            *value = argument.get_value(row);
        }
        bytes.clear();
        match function {
            EncodeKey => {
                for (&data_type, &value) in types.iter().zip(&values) {
                    append_key_field(data_type, value, &mut bytes)?;
                }
                datums.push_with(|output| append_packed(output, &bytes))
            }
            BuildRecord(shape) => {
                form_record(shape, &values, &mut bytes)?;
                datums.push(&bytes)
            }
            BuildTupleId => {
                let address = get_word(values[0])?;
                let (block, offset) = (
                    (address >> ScanColumn::ADDRESS_OFFSET_BITS) as u32,
                    address as u16,
                );
                datums.push(&TupleId { block, offset }.to_bytes())
            }
            FormatUuid => {
                let text = format_uuid(&get_content(Uuid, values[0])?);
                datums.push_with(|output| append_packed(output, &text))
            }
        };
        check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
    }
    Ok(create_datum_vector(datums, rows))
}

fn format_uuid(bytes: &[u8]) -> [u8; 36] {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    const POSITIONS: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];
    let mut text = [b'-'; 36];
    for (position, &byte) in POSITIONS.into_iter().zip(bytes) {
        text[position] = DIGITS[usize::from(byte >> 4)];
        text[position + 1] = DIGITS[usize::from(byte & 15)];
    }
    text
}

/// Equal values get the same bytes, which are no prefix of another value's bytes.
#[inline]
fn append_key_field(data_type: DataType, value: Value<'_>, key: &mut Vec<u8>) -> Result<()> {
    key.push(matches!(value, Value::Null).into());
    match value {
        Value::Null => {}
        _ if data_type == DataType::Numeric => {
            let start = key.len();
            write!(key, "{}", Numeric::from_value(value)?).expect("a vector accepts bytes");
            if key[start..].contains(&b'.') {
                while key.pop_if(|byte| *byte == b'0').is_some() {}
                key.pop_if(|byte| *byte == b'.');
            }
            key.push(0);
        }
        Value::Word(word) => key.extend_from_slice(&get_sort_key(data_type, word).to_le_bytes()),
        _ => {
            let content = get_content(data_type, value)?;
            key.extend_from_slice(&(content.len() as u32).to_le_bytes());
            key.extend_from_slice(&content);
        }
    }
    Ok(())
}

/// A composite datum is a tuple without TOAST pointers. A varlena header replaces its `xmin`.
fn form_record(shape: &RecordShape, values: &[Value<'_>], record: &mut Vec<u8>) -> Result<()> {
    let (mut data, mut ranges) = (Vec::new(), Vec::with_capacity(values.len()));
    for (&value, layout) in values.iter().zip(&shape.layouts) {
        let start = data.len();
        match value {
            Value::Null => {}
            Value::Word(word) => {
                data.extend(word.to_le_bytes().iter().take(layout.length as usize))
            }
            _ => append_inline_datum(value, layout.length == -1, &mut data)?,
        }
        ranges.push((value != Value::Null).then_some(start..data.len()));
    }
    let attributes: Vec<_> = ranges
        .into_iter()
        .map(|range| Some(&data[range?]))
        .collect();
    let header = TupleHeader::read(&shape.header).map_err(create_invalid_data_error)?;
    form_tuple(&header, &shape.layouts, &attributes, record).map_err(create_invalid_data_error)?;
    let length_header = (record.len() as u32) << 2;
    record[..size_of::<u32>()].copy_from_slice(&length_header.to_le_bytes());
    Ok(())
}
