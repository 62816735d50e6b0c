//! The values of one column, between their Parquet type and their stored bytes.

use lakeshared_columnar::ColumnBuilder;
use lakeshared_pgformat::tuple::{Attribute, read_word};
use lakeshared_pgformat::{numeric, varlena};
use lakeshared_types::ColumnDescriptor;

use crate::codec::{Codec, parse_decimal};

/// One value for each row of a row group. A null row holds 0 or an empty datum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnData {
    pub is_null: Vec<bool>,
    pub values: ColumnValues,
}

/// The variant depends only on the column descriptor that the caller passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnValues {
    /// A pass-by-value type, as in `Datum::Word`.
    Words(Vec<i64>),
    /// `numeric(p, s)` with `0 <= s <= p <= 18`: each value multiplied by 10^`scale`.
    Decimals {
        scale: u8,
        values: Vec<i64>,
        /// The row index and datum of each value that is not stored in that form (NaN, for example), in
        /// row order. Those rows are not null and hold 0 in `values`.
        exceptions: Vec<(u32, Vec<u8>)>,
    },
    /// Any other type, as in `Datum::Bytes`: a varlena has its header, and can be compressed or a
    /// TOAST pointer. Row `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    Datums { offsets: Vec<u32>, bytes: Vec<u8> },
}

impl ColumnData {
    pub(crate) fn new(column: &ColumnDescriptor, row_capacity: usize) -> ColumnData {
        let values = match Codec::select(column) {
            _ if column.layout.is_by_value => ColumnValues::Words(Vec::with_capacity(row_capacity)),
            Codec::Decimal { scale, .. } => ColumnValues::Decimals {
                scale,
                values: Vec::with_capacity(row_capacity),
                exceptions: Vec::new(),
            },
            _ => ColumnValues::Datums {
                offsets: vec![0],
                bytes: Vec::new(),
            },
        };
        let is_null = Vec::with_capacity(row_capacity);
        ColumnData { is_null, values }
    }

    /// Appends a value in the form that a tuple stores.
    pub(crate) fn push_attribute(&mut self, attribute: Attribute<'_>) {
        self.is_null.push(attribute.is_none());
        match &mut self.values {
            ColumnValues::Words(words) => words.push(attribute.map_or(0, read_word)),
            ColumnValues::Decimals {
                scale,
                values,
                exceptions,
            } => {
                let parse_value = |datum| parse_decimal(datum, *scale)?.try_into().ok();
                let value = attribute.and_then(parse_value);
                if let (Some(datum), None) = (attribute, value) {
                    exceptions.push((values.len() as u32, datum.to_vec()));
                }
                values.push(value.unwrap_or(0));
            }
            ColumnValues::Datums { offsets, bytes } => {
                bytes.extend_from_slice(attribute.unwrap_or_default());
                offsets.push(bytes.len() as u32);
            }
        }
    }

    /// Returns the rows at `indexes`, which ascend.
    pub(crate) fn select_rows(self, indexes: &[u32]) -> ColumnData {
        fn select_items<T: Copy>(items: &[T], indexes: &[u32]) -> Vec<T> {
            indexes.iter().map(|&index| items[index as usize]).collect()
        }
        if indexes.len() == self.is_null.len() {
            return self;
        }
        let values = match self.values {
            ColumnValues::Words(words) => ColumnValues::Words(select_items(&words, indexes)),
            ColumnValues::Decimals {
                scale,
                values,
                exceptions,
            } => {
                let renumber =
                    |(row, datum)| Some((indexes.binary_search(&row).ok()? as u32, datum));
                ColumnValues::Decimals {
                    scale,
                    values: select_items(&values, indexes),
                    exceptions: exceptions.into_iter().filter_map(renumber).collect(),
                }
            }
            ColumnValues::Datums { offsets, bytes } => {
                let mut selected_bytes = Vec::with_capacity(bytes.len());
                let ends = indexes.iter().map(|&index| {
                    selected_bytes.extend_from_slice(get_datum(&offsets, &bytes, index as usize));
                    selected_bytes.len() as u32
                });
                ColumnValues::Datums {
                    offsets: std::iter::once(0).chain(ends).collect(),
                    bytes: selected_bytes,
                }
            }
        };
        let is_null = select_items(&self.is_null, indexes);
        ColumnData { is_null, values }
    }

    pub(crate) fn append_to(&self, builder: &mut ColumnBuilder) {
        let mut next_exception_index = 0;
        for (row, &is_null) in self.is_null.iter().enumerate() {
            match &self.values {
                _ if is_null => builder.push_null(),
                ColumnValues::Words(words) => builder.push_word(words[row]),
                ColumnValues::Decimals {
                    scale,
                    values,
                    exceptions,
                } => match exceptions.get(next_exception_index) {
                    Some((exception_row, datum)) if *exception_row as usize == row => {
                        builder.push_datum_bytes(datum);
                        next_exception_index += 1;
                    }
                    _ => builder.push_scaled_numeric(values[row], u16::from(*scale)),
                },
                ColumnValues::Datums { offsets, bytes } => {
                    builder.push_datum_bytes(get_datum(offsets, bytes, row));
                }
            }
        }
    }

    /// `word_length` is the length of a pass-by-value type.
    pub(crate) fn into_attributes(self, word_length: i16) -> AttributeColumn {
        let is_null = self.is_null;
        let (offsets, bytes) = match self.values {
            ColumnValues::Words(words) => {
                let length = word_length.clamp(0, 8) as usize;
                let storage = AttributeStorage::Words { words, length };
                return AttributeColumn { is_null, storage };
            }
            ColumnValues::Decimals {
                scale,
                values,
                exceptions,
            } => {
                let mut bytes = Vec::with_capacity(values.len() * 8);
                let mut exceptions = exceptions.iter().peekable();
                let ends = values.iter().zip(0..).map(|(&value, row)| {
                    match exceptions.next_if(|exception| exception.0 == row) {
                        Some((_, datum)) => bytes.extend_from_slice(datum),
                        None => append_decimal(&mut bytes, value.into(), scale),
                    }
                    bytes.len() as u32
                });
                (std::iter::once(0).chain(ends).collect(), bytes)
            }
            ColumnValues::Datums { offsets, bytes } => (offsets, bytes),
        };
        let storage = AttributeStorage::Datums { offsets, bytes };
        AttributeColumn { is_null, storage }
    }
}

pub(crate) fn append_decimal(output: &mut Vec<u8>, value: i128, scale: u8) {
    varlena::append_packed(output, &numeric::encode_scaled(value, scale.into()));
}

#[inline]
fn get_datum<'a>(offsets: &[u32], bytes: &'a [u8], row: usize) -> &'a [u8] {
    &bytes[offsets[row] as usize..offsets[row + 1] as usize]
}

/// A column's values in the form that tuples store.
pub(crate) struct AttributeColumn {
    is_null: Vec<bool>,
    storage: AttributeStorage,
}

enum AttributeStorage {
    Words { words: Vec<i64>, length: usize },
    Datums { offsets: Vec<u32>, bytes: Vec<u8> },
}

impl AttributeColumn {
    #[inline]
    pub fn get_attribute(&self, row: usize) -> Attribute<'_> {
        (!self.is_null[row]).then(|| match &self.storage {
            AttributeStorage::Words { words, length } => {
                &bytemuck::bytes_of(&words[row])[..*length]
            }
            AttributeStorage::Datums { offsets, bytes } => get_datum(offsets, bytes, row),
        })
    }
}
