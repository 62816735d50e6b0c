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
#[inline(always)]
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

    #[inline]
    pub(crate) fn append_values(self, indexes: Range<usize>, output: &mut Vec<i64>) {
        let end = output.len() + indexes.len();
        match self {
            Run::Repeated(value) => output.resize(end, value as i64),
            // Half of an octet of values, with up to four bits before it, fits in a word.
            Run::Packed {
                bytes,
                bit_width: bit_width @ ..=15,
            } if indexes.start == 0 => {
                let mask = (1 << bit_width) - 1;
                for position in (0..indexes.end.div_ceil(4)).map(|index| index * 4 * bit_width) {
                    let bytes = &bytes[position / 8..];
                    let word = (bytes.first_chunk()).map_or_else(
                        || read_packed_value(bytes, 0, 64),
                        |&word| u64::from_le_bytes(word),
                    );
                    let word = word >> (position % 8);
                    output.extend(
                        [0, 1, 2, 3].map(|index| (word >> (index * bit_width) & mask) as i64),
                    );
                }
                output.truncate(end);
            }
            Run::Packed { .. } => output.extend(indexes.map(|index| self.get_value(index) as i64)),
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
            // The bytes after the run let its last values be loaded as whole words.
            let bytes = reader.get_remainder();
            reader.read_bytes(header / 2 * bit_width)?;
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

const GROUP_LENGTH: usize = 32;

/// Appends the running sums, from `value`, of `GROUP_LENGTH` packed deltas, and returns the last one.
/// Returns `None` unless `bytes` continues for a word. With a constant width, the loop unrolls to a
/// load, a shift, a mask and two additions for each value.
fn sum_group<const BIT_WIDTH: usize>(
    bytes: &[u8],
    min_delta: i64,
    mut value: i64,
    output: &mut Vec<i64>,
) -> Option<i64> {
    if BIT_WIDTH == 0 {
        let get_sum = |count: usize| value.wrapping_add(min_delta.wrapping_mul(count as i64));
        output.extend((1..GROUP_LENGTH + 1).map(get_sum));
        return Some(get_sum(GROUP_LENGTH));
    }
    let bytes = bytes.get(..GROUP_LENGTH / 8 * BIT_WIDTH + 8)?;
    output.reserve(GROUP_LENGTH);
    for octet in 0..GROUP_LENGTH / 8 {
        let bytes = &bytes[octet * BIT_WIDTH..][..BIT_WIDTH + 8];
        let mut sums = [0; 8];
        for (index, sum) in sums.iter_mut().enumerate() {
            let excess = read_packed_value(bytes, index, BIT_WIDTH) as i64;
            value = value.wrapping_add(min_delta.wrapping_add(excess));
            *sum = value;
        }
        output.extend(sums);
    }
    Some(value)
}

type GroupDecoder = fn(&[u8], i64, i64, &mut Vec<i64>) -> Option<i64>;

macro_rules! list_group_decoders {
    ($($bit_width:literal)*) => { &[$(sum_group::<$bit_width>),*] };
}

/// By bit width.
const GROUP_DECODERS: &[GroupDecoder] = list_group_decoders!(
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28
    29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56
);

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
            let mut indexes = take_prefix(&mut values, miniblock_length);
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
            while indexes.start.is_multiple_of(GROUP_LENGTH)
                && indexes.len() >= GROUP_LENGTH
                && let Some(sum_group) = GROUP_DECODERS.get(bit_width)
                && let Some(last_value) = sum_group(
                    &bytes[indexes.start / 8 * bit_width..],
                    min_delta,
                    value,
                    output,
                )
            {
                (value, indexes.start) = (last_value, indexes.start + GROUP_LENGTH);
            }
            for index in indexes {
                value = value
                    .wrapping_add(min_delta)
                    .wrapping_add(get_excess(index));
                output.push(value);
            }
            if values.is_empty() {
                break;
            }
        }
    }
    Ok(())
}
