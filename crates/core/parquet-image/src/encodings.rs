//! Parquet's integer encodings, decoded for a range of a page's values.

use std::ops::Range;

use lakeshared_pgformat::ByteReader;

use crate::error::{Result, report_invalid};

/// Bounds the counts in run and block headers, so that no product with a bit width overflows.
const MAX_HEADER_COUNT: u64 = 1 << 32;

#[inline]
fn read_varint(reader: &mut ByteReader) -> Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = reader.read_u8()?;
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(report_invalid("a varint exceeds 64 bits"))
}

fn read_count(reader: &mut ByteReader) -> Result<usize> {
    match read_varint(reader)? {
        count @ ..MAX_HEADER_COUNT => Ok(count as usize),
        count => Err(report_invalid(format!("a page has the count {count}"))),
    }
}

fn read_zigzag(reader: &mut ByteReader) -> Result<i64> {
    let value = read_varint(reader)?;
    Ok((value >> 1) as i64 ^ -((value & 1) as i64))
}

fn check_bit_width(bit_width: usize) -> Result<usize> {
    match bit_width {
        ..=64 => Ok(bit_width),
        _ => Err(report_invalid(format!(
            "a page has the bit width {bit_width}"
        ))),
    }
}

/// Bits beyond the end of `bytes` are zero. `bit_width` is at most 64.
#[inline]
pub(crate) fn read_packed_value(bytes: &[u8], index: usize, bit_width: usize) -> u64 {
    let position = index * bit_width;
    let bytes = bytes.get(position / 8..).unwrap_or_default();
    match bytes.first_chunk() {
        Some(&word) if bit_width <= 56 => {
            (u64::from_le_bytes(word) >> (position % 8)) & ((1 << bit_width) - 1)
        }
        _ => {
            let word =
                (bytes.iter().take(9).rev()).fold(0, |word, &byte| word << 8 | u128::from(byte));
            ((word >> (position % 8)) & ((1 << bit_width) - 1)) as u64
        }
    }
}

/// One run of the hybrid of run-length encoding and bit packing.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    Repeated(u64),
    Packed { bytes: &'a [u8], bit_width: usize },
}

impl Run<'_> {
    #[inline]
    pub(crate) fn get_value(self, index: usize) -> u64 {
        match self {
            Run::Repeated(value) => value,
            Run::Packed { bytes, bit_width } => read_packed_value(bytes, index, bit_width),
        }
    }

    /// Returns the sum of the first `value_count` values, whose bit width must be 1.
    #[inline]
    pub(crate) fn count_ones(self, value_count: usize) -> usize {
        match self {
            Run::Repeated(value) => value as usize * value_count,
            Run::Packed { bytes, .. } => {
                let (whole_bytes, remainder) = bytes.split_at(value_count / 8);
                let count: u32 = whole_bytes.iter().map(|byte| byte.count_ones()).sum();
                (count + read_packed_value(remainder, 0, value_count % 8).count_ones()) as usize
            }
        }
    }
}

/// Calls `visit` for each run through the end of `values`, with the run's part of `values`. For an
/// earlier run, that is the empty range at its end.
#[inline]
pub(crate) fn visit_runs(
    mut reader: ByteReader,
    bit_width: usize,
    mut values: Range<usize>,
    mut visit: impl FnMut(Run, Range<usize>),
) -> Result<()> {
    check_bit_width(bit_width)?;
    while values.end > 0 {
        let header = read_count(&mut reader)?;
        let (run, length) = if header & 1 == 0 {
            let bytes = reader.read_bytes(bit_width.div_ceil(8))?;
            (
                Run::Repeated(read_packed_value(bytes, 0, bit_width)),
                header / 2,
            )
        } else {
            let bytes = reader.read_bytes(header / 2 * bit_width)?;
            (Run::Packed { bytes, bit_width }, header / 2 * 8)
        };
        visit(run, take_prefix(&mut values, length));
    }
    Ok(())
}

/// Returns the part of `range` below `length`, and makes the rest relative to `length`.
#[inline]
pub(crate) fn take_prefix(range: &mut Range<usize>, length: usize) -> Range<usize> {
    let prefix = range.start.min(length)..range.end.min(length);
    *range = range.start - prefix.start..range.end - prefix.end;
    prefix
}

/// Appends `values` of a `DELTA_BINARY_PACKED` page to `output`. Of a 32-bit integer, only the low
/// half is valid.
pub(crate) fn decode_deltas(
    mut reader: ByteReader,
    mut values: Range<usize>,
    output: &mut Vec<i64>,
) -> Result<()> {
    let (block_length, miniblock_count) = (read_count(&mut reader)?, read_count(&mut reader)?);
    let (value_count, mut value) = (read_count(&mut reader)?, read_zigzag(&mut reader)?);
    let miniblock_length = block_length.checked_div(miniblock_count).unwrap_or(0);
    if miniblock_length == 0 || !miniblock_length.is_multiple_of(8) || value_count < values.end {
        return Err(report_invalid("a delta page has an invalid header"));
    }
    output.extend(take_prefix(&mut values, 1).map(|_| value));
    while !values.is_empty() {
        let min_delta = read_zigzag(&mut reader)?;
        for &bit_width in reader.read_bytes(miniblock_count)? {
            let indexes = take_prefix(&mut values, miniblock_length);
            // The bytes after the miniblock let its last values be loaded as whole words.
            let (bytes, bit_width) = (reader.get_remainder(), check_bit_width(bit_width.into())?);
            reader.read_bytes(miniblock_length / 8 * bit_width)?;
            let get_excess = |index| read_packed_value(bytes, index, bit_width) as i64;
            value = value.wrapping_add(min_delta.wrapping_mul(indexes.start as i64));
            if bit_width > 0 {
                value = (0..indexes.start)
                    .map(get_excess)
                    .fold(value, i64::wrapping_add);
            }
            output.extend(indexes.map(|index| {
                value = value
                    .wrapping_add(min_delta)
                    .wrapping_add(get_excess(index));
                value
            }));
            if values.is_empty() {
                break;
            }
        }
    }
    Ok(())
}
