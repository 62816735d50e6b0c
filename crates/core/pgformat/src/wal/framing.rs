//! Where records and page headers lie in the WAL byte stream.

use lakeshared_types::Lsn;

use super::record_types::{ResourceManager, xlog};
use crate::error::{Result, ensure};
use crate::reader::get_u32;
use crate::{ByteReader, FormatError};

pub const WAL_PAGE_SIZE: u64 = 8192;
pub const WAL_SEGMENT_SIZE: u64 = 16 << 20;
pub const RECORD_HEADER_SIZE: usize = 24;

pub(super) const PAGE_MAGIC: u16 = 0xD116;
pub(super) const FIRST_IS_CONTINUATION: u16 = 0x0001;
pub(super) const LONG_HEADER: u16 = 0x0002;
pub(super) const TIMELINE: u32 = 1;

const SHORT_HEADER_SIZE: u64 = 24;
const LONG_HEADER_SIZE: u64 = 40;
const MAX_RECORD_SIZE: usize = 1020 << 20;
const PAGE_CAPACITY: u64 = WAL_PAGE_SIZE - SHORT_HEADER_SIZE;

/// The WAL after `boundary` is corrupt or holds a record that this system cannot apply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid WAL record after {boundary}: {reason}")]
pub struct WalError {
    pub boundary: Lsn,
    pub reason: FormatError,
}

/// Returns the size of the header of the WAL page that contains `lsn`.
#[inline]
pub fn get_page_header_size(lsn: Lsn) -> u64 {
    if lsn.0 % WAL_SEGMENT_SIZE < WAL_PAGE_SIZE {
        LONG_HEADER_SIZE
    } else {
        SHORT_HEADER_SIZE
    }
}

/// Returns where the record that follows `boundary` starts.
#[inline]
pub fn get_record_start(boundary: Lsn) -> Lsn {
    if boundary.0.is_multiple_of(WAL_PAGE_SIZE) {
        boundary + get_page_header_size(boundary)
    } else {
        boundary
    }
}

/// Returns the name of the file in `pg_wal` that contains the byte at `lsn`.
pub fn get_segment_file_name(lsn: Lsn) -> String {
    let segment_index = u64::from(lsn.0 as u32) / WAL_SEGMENT_SIZE;
    format!("{TIMELINE:08X}{:08X}{segment_index:08X}", lsn.0 >> 32)
}

/// Returns the number of bytes from `lsn` to the end of its page.
#[inline]
pub(super) fn get_page_remainder(lsn: Lsn) -> usize {
    (WAL_PAGE_SIZE - lsn.0 % WAL_PAGE_SIZE) as usize
}

/// Returns the position after `length` bytes of a record that starts at `start`.
#[inline]
fn skip_record_bytes(start: Lsn, length: usize) -> Lsn {
    let page_remainder = get_page_remainder(start);
    if length <= page_remainder {
        return start + length as u64;
    }
    let mut position = start + page_remainder as u64;
    let mut remaining_length = (length - page_remainder) as u64;
    loop {
        // Treat the excess of a long header as record bytes, so that all pages hold the same amount.
        remaining_length += get_page_header_size(position) - SHORT_HEADER_SIZE;
        let page_count = (WAL_SEGMENT_SIZE - position.0 % WAL_SEGMENT_SIZE) / WAL_PAGE_SIZE;
        if remaining_length <= page_count * PAGE_CAPACITY {
            let header_count = remaining_length.div_ceil(PAGE_CAPACITY);
            return position + remaining_length + header_count * SHORT_HEADER_SIZE;
        }
        remaining_length -= page_count * PAGE_CAPACITY;
        position = position + page_count * WAL_PAGE_SIZE;
    }
}

/// The position of one record in the stream.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub start: Lsn,
    pub end: Lsn,
    /// `xl_tot_len`, which excludes page headers and padding.
    pub length: usize,
}

/// Returns the number of stream bytes from `boundary` to the end of the next record's header.
#[inline]
pub(super) fn get_header_span(boundary: Lsn) -> usize {
    skip_record_bytes(get_record_start(boundary), RECORD_HEADER_SIZE).bytes_since(boundary) as usize
}

/// Returns the extent of the first record of `bytes`, or `None` if its header is incomplete.
#[inline]
pub(super) fn measure_record(boundary: Lsn, bytes: &[u8]) -> Result<Option<Extent>> {
    ensure!(
        boundary.0.is_multiple_of(8) && boundary.0 < 1 << 63,
        "the position is not a possible record boundary"
    );
    if bytes.len() < get_header_span(boundary) {
        return Ok(None);
    }
    let start = get_record_start(boundary);
    // Records are 8-byte aligned, so no field of the header crosses a page boundary.
    let get_field_index =
        |offset: usize| skip_record_bytes(start, offset + 1).bytes_since(boundary) as usize - 1;
    let length = get_u32(bytes, get_field_index(0)) as usize;
    ensure!(
        (RECORD_HEADER_SIZE..=MAX_RECORD_SIZE).contains(&length),
        "record length {length} is out of range"
    );
    let is_switch = length == RECORD_HEADER_SIZE
        && bytes[get_field_index(16)] & 0xF0 == xlog::SWITCH
        && bytes[get_field_index(17)] == ResourceManager::Xlog as u8;
    let unpadded_end = skip_record_bytes(start, length).0;
    let end = if is_switch {
        unpadded_end.next_multiple_of(WAL_SEGMENT_SIZE)
    } else {
        unpadded_end.next_multiple_of(8)
    };
    Ok(Some(Extent {
        start,
        end: Lsn(end),
        length,
    }))
}

/// Returns the end of the first record in `bytes`, the raw WAL from `boundary`. Only the record's
/// header must be present, so the result can lie beyond `bytes`. Nothing is verified but its length.
#[inline]
pub fn find_record_end(boundary: Lsn, bytes: &[u8]) -> Result<Option<Lsn>, WalError> {
    match measure_record(boundary, bytes) {
        Ok(extent) => Ok(extent.map(|extent| extent.end)),
        Err(reason) => Err(WalError { boundary, reason }),
    }
}

/// Returns the end of the last whole record in `bytes`, the raw WAL from `boundary`, or `boundary`
/// if there is none. It reads only record headers.
pub fn find_last_record_end(mut boundary: Lsn, mut bytes: &[u8]) -> Result<Lsn, WalError> {
    while let Some(end) = find_record_end(boundary, bytes)?
        && let Some(remainder) = bytes.get(end.bytes_since(boundary) as usize..)
    {
        (boundary, bytes) = (end, remainder);
    }
    Ok(boundary)
}

/// Consumes and verifies the header of the page at `page_lsn`. `continuation_length` is the number
/// of bytes that remain of a record that started on an earlier page.
pub(super) fn read_page_header(
    reader: &mut ByteReader,
    page_lsn: Lsn,
    continuation_length: usize,
) -> Result<()> {
    let header_size = get_page_header_size(page_lsn);
    let mut header = ByteReader::new(reader.read_bytes(header_size as usize)?);
    let (magic, flags, _timeline) = (header.read_u16()?, header.read_u16()?, header.read_u32()?);
    let (address, remaining_length) = (Lsn(header.read_u64()?), header.read_u32()?);
    ensure!(
        magic == PAGE_MAGIC && address == page_lsn,
        "WAL page {page_lsn} has magic {magic:#06X} and address {address}"
    );
    ensure!(
        (flags & LONG_HEADER != 0) == (header_size == LONG_HEADER_SIZE)
            && (flags & FIRST_IS_CONTINUATION != 0) == (continuation_length != 0)
            && remaining_length as usize == continuation_length,
        "WAL page {page_lsn} has flags {flags:#06X} and continuation length {remaining_length}, \
         expected length {continuation_length}"
    );
    Ok(())
}
