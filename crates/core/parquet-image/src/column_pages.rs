//! Decoding of a range of rows from single Parquet pages of one column.
//!
//! For the few rows of a heap page, the `parquet` crate's readers take longer to set up than to
//! decode. See `journal/storage-cache.md`.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{LazyLock, Mutex, PoisonError};

use lakeshared_columnar::Bitmap;
use lakeshared_pgformat::ByteReader;
use parquet::basic::Type as PhysicalType;
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use crate::encodings::{Run, decode_deltas, read_packed_value, visit_runs};
use crate::error::{Result, report_invalid};
use crate::plain::{FIXED_LENGTH, PlainColumn};
use crate::schema::FileColumn;

/// The encoder stays below this, so a larger size is corrupt and must not size an allocation.
const MAX_PAGE_BYTES: u64 = 64 << 20;
/// Only values that a tuple stores compressed make a page this large.
const MIN_LARGE_PAGE_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PageKind {
    Dictionary,
    Plain,
    Delta,
    DictionaryIndexes,
}

/// Reusable state. Creating a zstd context takes longer than decompressing a page.
#[derive(Default)]
pub(crate) struct PageDecoder {
    decompressor: Decompressor<'static>,
    data_page: Vec<u8>,
    /// The column's last dictionary page.
    dictionary: Vec<u8>,
    /// The position of each of the dictionary's first values.
    dictionary_offsets: Vec<usize>,
    is_null: Vec<bool>,
    /// Integers or dictionary indexes.
    words: Vec<i64>,
    /// A buffer for the callers of `decode_words`.
    pub(crate) row_group_words: Vec<i64>,
}

/// A decoder keeps buffers as large as its largest pages, so all threads share one for large pages.
pub(crate) fn with_decoder<T>(
    has_large_page: bool,
    decode: impl FnOnce(&mut PageDecoder) -> T,
) -> T {
    static LARGE_PAGE_DECODER: LazyLock<Mutex<PageDecoder>> = LazyLock::new(Mutex::default);
    thread_local! {
        static DECODER: RefCell<PageDecoder> = RefCell::default();
    }
    match has_large_page {
        true => decode(&mut (LARGE_PAGE_DECODER.lock()).unwrap_or_else(PoisonError::into_inner)),
        false => DECODER.with_borrow_mut(decode),
    }
}

impl PageDecoder {
    /// Appends `rows` of the compressed page `content` to `output`. A dictionary page has no rows, and
    /// applies to the later pages.
    pub(crate) fn decode_page(
        &mut self,
        column: &FileColumn,
        kind: PageKind,
        content: &[u8],
        rows: Range<usize>,
        output: &mut PlainColumn,
    ) -> Result<()> {
        if kind == PageKind::Dictionary {
            self.dictionary_offsets.clear();
            return decompress_page(&mut self.decompressor, content, &mut self.dictionary);
        }
        decompress_page(&mut self.decompressor, content, &mut self.data_page)?;
        let mut reader = ByteReader::new(&self.data_page);
        self.is_null.clear();
        let values = if column.is_nullable {
            decode_nulls(read_byte_array(&mut reader)?, rows, &mut self.is_null)?
        } else {
            self.is_null.resize(rows.len(), false);
            rows
        };
        let (is_null, words) = (&self.is_null, &mut self.words);
        words.clear();
        match (kind, column.physical_type) {
            (PageKind::Plain, PhysicalType::BYTE_ARRAY) => {
                for _ in 0..values.start {
                    read_byte_array(&mut reader)?;
                }
                return output.extend_bytes(is_null, || read_byte_array(&mut reader));
            }
            // Only a decimal is shorter than `FIXED_LENGTH`. It is big-endian.
            (PageKind::Plain, PhysicalType::FIXED_LEN_BYTE_ARRAY) => {
                let length = column.fixed_length as usize;
                reader.read_bytes(values.start * length)?;
                return output.extend_bytes(is_null, || {
                    let value = reader.read_bytes(length)?;
                    let mut bytes = [((value[0] as i8) >> 7) as u8; FIXED_LENGTH];
                    bytes[FIXED_LENGTH - length..].copy_from_slice(value);
                    Ok(bytes)
                });
            }
            (PageKind::DictionaryIndexes, PhysicalType::BYTE_ARRAY) => {
                decode_dictionary_indexes(reader, values, words)?;
                let mut indexes = words.iter();
                return output.extend_bytes(is_null, || {
                    let index = *indexes.next().expect("each value has an index") as usize;
                    find_dictionary_value(&self.dictionary, &mut self.dictionary_offsets, index)
                });
            }
            _ => decode_numbers(column, kind, reader, values, words)?,
        }
        output.extend_words(is_null, words);
        Ok(())
    }

    /// Decodes a whole page of numbers or dictionary indexes of a nullable column. It clears the bits
    /// of the NULLs among `rows` in `validity`, and appends the other values to `words`.
    pub(crate) fn decode_words(
        &mut self,
        column: &FileColumn,
        kind: PageKind,
        content: &[u8],
        rows: Range<usize>,
        validity: &mut Bitmap,
        words: &mut Vec<i64>,
    ) -> Result<()> {
        let mut reader = ByteReader::new(self.decompress_frame(content)?);
        let value_count = decode_validity(read_byte_array(&mut reader)?, rows, validity)?;
        match (kind, column.physical_type) {
            (PageKind::DictionaryIndexes, PhysicalType::BYTE_ARRAY) => {
                decode_dictionary_indexes(reader, 0..value_count, words)
            }
            _ => decode_numbers(column, kind, reader, 0..value_count, words),
        }
    }

    pub(crate) fn decompress_frame(&mut self, content: &[u8]) -> Result<&[u8]> {
        decompress_page(&mut self.decompressor, content, &mut self.data_page)?;
        Ok(&self.data_page)
    }
}

fn decode_numbers(
    column: &FileColumn,
    kind: PageKind,
    mut reader: ByteReader,
    values: Range<usize>,
    words: &mut Vec<i64>,
) -> Result<()> {
    match (kind, column.physical_type) {
        (PageKind::Delta, PhysicalType::INT64) => decode_deltas(reader, values, words)?,
        (PageKind::Delta, PhysicalType::INT32) => {
            let start = words.len();
            decode_deltas(reader, values, words)?;
            words[start..]
                .iter_mut()
                .for_each(|word| *word = (*word as i32).into());
        }
        (PageKind::Plain, PhysicalType::BOOLEAN) => {
            let bits = reader.read_bytes(values.end.div_ceil(8))?;
            words.extend(values.map(|index| read_packed_value(bits, index, 1) as i64));
        }
        (PageKind::Plain, PhysicalType::FLOAT) => {
            let floats = &reader.read_bytes(4 * values.end)?.as_chunks().0[values];
            words.extend(
                floats
                    .iter()
                    .map(|&bits| i64::from(i32::from_le_bytes(bits))),
            );
        }
        (PageKind::Plain, PhysicalType::DOUBLE) => {
            let doubles = &reader.read_bytes(8 * values.end)?.as_chunks().0[values];
            words.extend(doubles.iter().map(|&bits| i64::from_le_bytes(bits)));
        }
        (_, other) => {
            return Err(report_invalid(format!(
                "a {other} page has a wrong encoding"
            )));
        }
    }
    Ok(())
}

/// Clears the bits of the NULLs among `rows` in `validity`, and returns the number of other values.
fn decode_validity(levels: &[u8], rows: Range<usize>, validity: &mut Bitmap) -> Result<usize> {
    const STEP: usize = 32;
    let (bits, mut row, mut value_count) = (validity.as_words_mut(), rows.start, rows.len());
    visit_runs(ByteReader::new(levels), 1, 0..rows.len(), |run, indexes| {
        for start in indexes.clone().step_by(STEP) {
            let levels = match run {
                Run::Repeated(1) => break,
                Run::Repeated(_) => 0,
                Run::Packed { bytes, .. } => read_packed_value(bytes, start / STEP, STEP),
            };
            let nulls = !levels & ((1 << STEP.min(indexes.end - start)) - 1);
            value_count -= nulls.count_ones() as usize;
            let (index, mask) = (
                (row + start) / 64,
                u128::from(nulls) << ((row + start) % 64),
            );
            bits[index] &= !mask as u64;
            if let Some(next_bits) = bits.get_mut(index + 1) {
                *next_bits &= !(mask >> 64) as u64;
            }
        }
        row += indexes.end;
    })?;
    Ok(value_count)
}

pub(crate) fn is_large_page(content: &[u8]) -> bool {
    let byte_count = zstd::zstd_safe::get_frame_content_size(content);
    matches!(byte_count, Ok(Some(MIN_LARGE_PAGE_BYTES..)))
}

fn decompress_page(context: &mut Decompressor, content: &[u8], output: &mut Vec<u8>) -> Result<()> {
    lakeshared_types::yield_expired_slice();
    let Ok(Some(byte_count @ ..=MAX_PAGE_BYTES)) = zstd::zstd_safe::get_frame_content_size(content)
    else {
        return Err(report_invalid("a page has no valid size"));
    };
    output.clear();
    output.reserve_exact(byte_count as usize);
    let result = context.decompress_to_buffer(content, output);
    result.map(drop).map_err(report_invalid)
}

#[inline]
fn read_byte_array<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let length = reader.read_u32()?;
    Ok(reader.read_bytes(length as usize)?)
}

/// Appends the null flags of `rows` to `is_null`, and returns the indexes of their other values.
fn decode_nulls(
    levels: &[u8],
    rows: Range<usize>,
    is_null: &mut Vec<bool>,
) -> Result<Range<usize>> {
    let mut values = 0..0;
    visit_runs(ByteReader::new(levels), 1, rows, |run, indexes| {
        let skipped_count = run.count_ones(indexes.start);
        values = values.start + skipped_count..values.end + skipped_count;
        for index in indexes {
            let is_present = run.get_value(index) == 1;
            is_null.push(!is_present);
            values.end += usize::from(is_present);
        }
    })?;
    Ok(values)
}

fn decode_dictionary_indexes(
    mut reader: ByteReader,
    values: Range<usize>,
    output: &mut Vec<i64>,
) -> Result<()> {
    let bit_width = reader.read_u8()?.into();
    visit_runs(reader, bit_width, values, |run, indexes| {
        run.append_values(indexes, output);
    })
}

/// Extends `offsets` through `index`.
#[inline]
fn find_dictionary_value<'a>(
    dictionary: &'a [u8],
    offsets: &mut Vec<usize>,
    index: usize,
) -> Result<&'a [u8]> {
    let read_value = |offset: usize| read_byte_array(&mut ByteReader::new(&dictionary[offset..]));
    while offsets.len() <= index {
        offsets.push(match offsets.last() {
            Some(&offset) => offset + size_of::<u32>() + read_value(offset)?.len(),
            None => 0,
        });
    }
    read_value(offsets[index])
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::codec::Codec;

    /// Mutations of a file rarely get past zstd, so this generates the decompressed bytes.
    #[test]
    fn arbitrary_page_yields_the_requested_rows_or_an_error() {
        let formats = [
            (PageKind::Delta, Codec::Oid),
            (PageKind::Delta, Codec::Time),
            (PageKind::Plain, Codec::Boolean),
            (PageKind::Plain, Codec::Float),
            (PageKind::Plain, Codec::Double),
            (PageKind::Plain, Codec::Uuid),
            (PageKind::Plain, Codec::Raw),
            (PageKind::DictionaryIndexes, Codec::Raw),
        ];
        let (random, mut decoder) = (&mut StdRng::seed_from_u64(1), PageDecoder::default());
        let mut compressor = zstd::bulk::Compressor::new(1).unwrap();
        for (kind, codec) in formats {
            let mut outcome_counts = [0, 0];
            for _ in 0..10_000 {
                let column = FileColumn {
                    name: String::new(),
                    field_id: 1,
                    codec,
                    is_nullable: random.random(),
                    physical_type: codec.get_physical_type(),
                    fixed_length: random.random_range(9..=16),
                };
                let start = random.random_range(0..20) >> random.random_range(0..4);
                let rows = start..start + random.random_range(1..8);
                let mut output = PlainColumn::new(column.physical_type);
                let result = [PageKind::Dictionary, kind]
                    .into_iter()
                    .try_for_each(|kind| {
                        let mut page = Vec::new();
                        for _ in 0..random.random_range(0..40) {
                            let byte = random.random::<u8>() >> random.random_range(0..8);
                            page.extend_from_slice(
                                [
                                    &[byte][..],
                                    &[byte],
                                    &[byte, 0, 0, 0],
                                    &[0; 4],
                                    &[!byte; 5],
                                    &[8, 1],
                                ]
                                .choose(random)
                                .unwrap(),
                            );
                        }
                        let content = compressor.compress(&page).unwrap();
                        decoder.decode_page(&column, kind, &content, rows.clone(), &mut output)
                    });
                outcome_counts[usize::from(result.is_ok())] += 1;
                assert!(result.is_err() || output.into_array().unwrap().len() == rows.len());
            }
            assert!(
                outcome_counts.iter().all(|&count| count > 20),
                "{codec:?}: {outcome_counts:?}"
            );
        }
    }
}
