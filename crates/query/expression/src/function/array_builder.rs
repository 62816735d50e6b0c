//! Builds arrays in PostgreSQL's stored form.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::ArrayShape;
use lakeshared_types::ColumnLayout;

use crate::Result;
use crate::value::get_payload;

const VARLENA_HEADER_BYTES: usize = 4;
/// The position of `ArrayType.dataoffset`, which is zero without a null bitmap.
const DATA_OFFSET_POSITION: usize = 8;

pub fn push_array(
    shape: &ArrayShape,
    elements: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let (lengths, lower_bounds): (Vec<i32>, Vec<i32>) = shape.dimensions.iter().copied().unzip();
    let header = [0, lengths.len() as i32, 0, shape.element_type_oid as i32];
    let words = header.into_iter().chain(lengths).chain(lower_bounds);
    let mut array: Vec<u8> = words.flat_map(i32::to_le_bytes).collect();
    if elements.contains(&Value::Null) {
        let add_bit = |bits: u8, element: &Value<'_>| bits << 1 | u8::from(*element != Value::Null);
        array.extend(
            elements
                .chunks(8)
                .map(|elements| elements.iter().rev().fold(0, add_bit)),
        );
        let data_offset = array.len().next_multiple_of(8) as i32;
        array[DATA_OFFSET_POSITION..][..4].copy_from_slice(&data_offset.to_le_bytes());
    }
    array.resize(array.len().next_multiple_of(8), 0);
    let layout = shape.element_layout;
    for &element in elements {
        match element {
            Value::Null => {}
            Value::Word(word) => {
                array.extend(word.to_le_bytes().iter().take(layout.length as usize))
            }
            Value::Bytes(_) if layout.length == -1 => {
                append_long(&mut array, &get_payload(element)?)
            }
            _ => element.append_datum(&mut array),
        }
        array.resize(
            array.len().next_multiple_of(layout.alignment.max(1).into()),
            0,
        );
    }
    let mut datum = Vec::with_capacity(array.len());
    append_long(&mut datum, &array[VARLENA_HEADER_BYTES..]);
    output.push_datum_bytes(&datum);
    Ok(())
}

/// Appends an array for `unnest` only, which has no element type. `length` is 4 or 8 for words, and
/// -1 for varlenas.
pub fn push_list(length: i16, elements: &[Value<'_>], output: &mut ColumnBuilder) -> Result<()> {
    let shape = ArrayShape {
        element_type_oid: 0,
        element_layout: ColumnLayout {
            length,
            alignment: length.max(4) as u8,
            is_by_value: length > 0,
        },
        dimensions: vec![(elements.len() as i32, 1)],
    };
    push_array(&shape, elements, output)
}

/// Builds what [`push_list`] does for varlenas that are not NULL, without a copy of each.
pub struct VarlenaList(Vec<u8>);

impl VarlenaList {
    pub fn new(element_count: usize) -> VarlenaList {
        let mut array = Vec::with_capacity(256);
        array.extend_from_slice(
            [0, 1, 0, 0, element_count as i32, 1]
                .map(i32::to_le_bytes)
                .as_flattened(),
        );
        VarlenaList(array)
    }

    /// The payload of the element is the concatenation of `parts`.
    pub fn push_element(&mut self, parts: &[&[u8]]) {
        let start = self.0.len();
        self.0.extend_from_slice(&[0; VARLENA_HEADER_BYTES]);
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
        self.write_header(start);
        self.0
            .resize(self.0.len().next_multiple_of(VARLENA_HEADER_BYTES), 0);
    }

    pub fn finish_array(mut self, output: &mut ColumnBuilder) {
        self.write_header(0);
        output.push_datum_bytes(&self.0);
    }

    /// Makes the bytes from `start` on one varlena.
    fn write_header(&mut self, start: usize) {
        let header = ((self.0.len() - start) as u32) << 2;
        self.0[start..][..VARLENA_HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
    }
}
