//! One Parquet column of one row group, in its physical type.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, Int32Type, Int64Type};
use arrow_array::{
    Array, ArrayRef, ArrowPrimitiveType, BinaryArray, BooleanArray, FixedSizeBinaryArray,
    PrimitiveArray,
};
use arrow_buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow_schema::DataType;
use parquet::basic::Type as PhysicalType;

use crate::error::{Result, report_invalid};

/// The length of each `FIXED_LEN_BYTE_ARRAY` value.
pub const FIXED_LENGTH: usize = 16;

/// Booleans and numbers are in `words` (floats as sign-extended bits), and byte arrays in `bytes`.
pub struct PlainColumn {
    physical_type: PhysicalType,
    pub is_null: Vec<bool>,
    pub words: Vec<i64>,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
    omitted_rows: Vec<u32>,
}

pub fn get_arrow_type(physical_type: PhysicalType) -> DataType {
    match physical_type {
        PhysicalType::BOOLEAN => DataType::Boolean,
        PhysicalType::INT32 => DataType::Int32,
        PhysicalType::INT64 | PhysicalType::INT96 => DataType::Int64,
        PhysicalType::FLOAT => DataType::Float32,
        PhysicalType::DOUBLE => DataType::Float64,
        PhysicalType::BYTE_ARRAY => DataType::Binary,
        PhysicalType::FIXED_LEN_BYTE_ARRAY => DataType::FixedSizeBinary(FIXED_LENGTH as i32),
    }
}

impl PlainColumn {
    pub fn new(physical_type: PhysicalType) -> PlainColumn {
        PlainColumn {
            physical_type,
            is_null: Vec::new(),
            words: Vec::new(),
            offsets: vec![0],
            bytes: Vec::new(),
            omitted_rows: Vec::new(),
        }
    }

    /// Makes `extend_bytes` store an empty `BYTE_ARRAY` value for each of the ascending `rows`.
    pub fn omit_byte_arrays(&mut self, rows: Vec<u32>) {
        if self.physical_type == PhysicalType::BYTE_ARRAY {
            self.omitted_rows = rows;
        }
    }

    #[inline]
    pub fn push_word(&mut self, word: i64) {
        self.is_null.push(false);
        self.words.push(word);
    }

    #[inline]
    pub fn push_bytes(&mut self, value: &[u8]) {
        self.is_null.push(false);
        self.bytes.extend_from_slice(value);
        self.offsets.push(self.bytes.len() as i32);
    }

    #[inline]
    pub fn push_null(&mut self) {
        self.is_null.push(true);
        match self.physical_type {
            PhysicalType::BYTE_ARRAY => self.offsets.push(self.bytes.len() as i32),
            PhysicalType::FIXED_LEN_BYTE_ARRAY => self.bytes.extend([0; FIXED_LENGTH]),
            _ => self.words.push(0),
        }
    }

    /// Appends one row for each of `is_null`. `words` has the values of those that are not null.
    pub fn extend_words(&mut self, is_null: &[bool], words: &[i64]) {
        self.is_null.extend_from_slice(is_null);
        if words.len() == is_null.len() {
            return self.words.extend_from_slice(words);
        }
        let mut words = words.iter().copied();
        let get_word = |&is_null: &bool| {
            if is_null {
                0
            } else {
                words.next().unwrap_or(0)
            }
        };
        self.words.extend(is_null.iter().map(get_word));
    }

    /// Appends one row for each of `is_null`, and calls `read_value` for those that are not null.
    #[inline]
    pub fn extend_bytes<T: AsRef<[u8]>>(
        &mut self,
        is_null: &[bool],
        mut read_value: impl FnMut() -> Result<T>,
    ) -> Result<()> {
        const ESTIMATED_VALUE_BYTES: usize = 16;
        self.is_null.reserve(is_null.len());
        self.offsets.reserve(is_null.len());
        self.bytes.reserve(is_null.len() * ESTIMATED_VALUE_BYTES);
        for &is_null in is_null {
            let row = self.is_null.len() as u32;
            match is_null {
                true => self.push_null(),
                false if self.omitted_rows.binary_search(&row).is_ok() => {
                    read_value()?;
                    self.push_bytes(&[]);
                }
                false => self.push_bytes(read_value()?.as_ref()),
            }
        }
        Ok(())
    }

    /// An empty `value` becomes null.
    #[inline]
    pub fn push_unless_empty(&mut self, value: &[u8]) {
        if value.is_empty() {
            self.push_null();
        } else {
            self.push_bytes(value);
        }
    }

    #[inline]
    pub fn get_bytes(&self, row: usize) -> &[u8] {
        match self.physical_type {
            PhysicalType::FIXED_LEN_BYTE_ARRAY => &self.bytes[row * FIXED_LENGTH..][..FIXED_LENGTH],
            _ => &self.bytes[self.offsets[row] as usize..self.offsets[row + 1] as usize],
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn into_array(self) -> Result<ArrayRef> {
        let (is_null, words) = (&self.is_null, &self.words);
        let collect_validity = || BooleanBuffer::collect_bool(is_null.len(), |row| !is_null[row]);
        let nulls = is_null.contains(&true).then(|| collect_validity().into());
        Ok(match self.physical_type {
            PhysicalType::BOOLEAN => {
                let values = BooleanBuffer::collect_bool(words.len(), |row| words[row] != 0);
                Arc::new(BooleanArray::new(values, nulls))
            }
            PhysicalType::INT32 => build_array::<Int32Type>(words, nulls, |word| word as i32),
            PhysicalType::INT64 | PhysicalType::INT96 => {
                Arc::new(PrimitiveArray::<Int64Type>::new(self.words.into(), nulls))
            }
            PhysicalType::FLOAT => {
                build_array::<Float32Type>(words, nulls, |word| f32::from_bits(word as u32))
            }
            PhysicalType::DOUBLE => {
                build_array::<Float64Type>(words, nulls, |word| f64::from_bits(word as u64))
            }
            PhysicalType::BYTE_ARRAY => {
                let offsets = OffsetBuffer::new(self.offsets.into());
                Arc::new(BinaryArray::try_new(offsets, self.bytes.into(), nulls)?)
            }
            PhysicalType::FIXED_LEN_BYTE_ARRAY => Arc::new(FixedSizeBinaryArray::try_new(
                FIXED_LENGTH as i32,
                self.bytes.into(),
                nulls,
            )?),
        })
    }

    /// The word of a null row is unspecified.
    pub fn from_array(physical_type: PhysicalType, array: &dyn Array) -> Result<PlainColumn> {
        if *array.data_type() != get_arrow_type(physical_type) {
            return Err(report_invalid(format!("a column is not {physical_type}")));
        }
        let mut column = PlainColumn::new(physical_type);
        column.is_null = vec![true; array.len()];
        match array.nulls() {
            Some(nulls) => nulls
                .valid_slices()
                .for_each(|(start, end)| column.is_null[start..end].fill(false)),
            None => column.is_null.fill(false),
        }
        column.words = match physical_type {
            PhysicalType::BOOLEAN => array.as_boolean().values().iter().map(i64::from).collect(),
            PhysicalType::INT32 => list_words::<Int32Type>(array, i64::from),
            PhysicalType::INT64 | PhysicalType::INT96 => list_words::<Int64Type>(array, i64::from),
            PhysicalType::FLOAT => {
                list_words::<Float32Type>(array, |value| i64::from(value.to_bits() as i32))
            }
            PhysicalType::DOUBLE => {
                list_words::<Float64Type>(array, |value| value.to_bits() as i64)
            }
            PhysicalType::BYTE_ARRAY => {
                let array = array.as_binary::<i32>();
                column.offsets = array.value_offsets().to_vec();
                column.bytes = array.value_data().to_vec();
                Vec::new()
            }
            PhysicalType::FIXED_LEN_BYTE_ARRAY => {
                column.bytes = array.as_fixed_size_binary().value_data().to_vec();
                Vec::new()
            }
        };
        Ok(column)
    }
}

fn build_array<T: ArrowPrimitiveType>(
    words: &[i64],
    nulls: Option<NullBuffer>,
    convert: impl Fn(i64) -> T::Native,
) -> ArrayRef {
    let values = words.iter().copied().map(convert).collect();
    Arc::new(PrimitiveArray::<T>::new(values, nulls))
}

fn list_words<T: ArrowPrimitiveType>(
    array: &dyn Array,
    convert: impl Fn(T::Native) -> i64,
) -> Vec<i64> {
    let values = array.as_primitive::<T>().values();
    values.iter().copied().map(convert).collect()
}
