//! The streaming WAL decoder.

use lakeshared_types::Lsn;

use super::framing::{
    Extent, WalError, get_header_span, get_page_header_size, get_page_remainder, measure_record,
    read_page_header,
};
use super::record::{BlockHeader, Record};
use crate::ByteReader;
use crate::error::Result;

/// A buffer that one large record grew beyond this size is shrunk afterwards.
const RETAINED_BUFFER_SIZE: usize = 1 << 20;

/// Splits raw WAL (page headers included) into verified records.
///
/// The input can arrive in chunks of any size. A record that lies within one page and one chunk is
/// borrowed from the input; any other is copied into a reused buffer.
///
/// ```
/// # use lakeshared_pgformat::wal::{WalDecoder, WalError};
/// # fn apply(decoder: &mut WalDecoder, mut input: &[u8]) -> Result<(), WalError> {
/// while let Some(record) = decoder.decode_next(&mut input)? {
///     println!("{}", record.end_lsn);
/// }
/// # Ok(())
/// # }
/// ```
pub struct WalDecoder {
    boundary: Lsn,
    /// Raw WAL from `boundary`, if earlier chunks ended within a record.
    partial_input: Vec<u8>,
    /// `partial_input` holds the record that the last call returned.
    is_partial_input_consumed: bool,
    /// The last record that crossed a page boundary, without page headers.
    joined_record: Vec<u8>,
    block_headers: Vec<BlockHeader>,
}

impl WalDecoder {
    /// Creates a decoder whose input starts at the record boundary `boundary`.
    pub fn new(boundary: Lsn) -> WalDecoder {
        WalDecoder {
            boundary,
            partial_input: Vec::new(),
            is_partial_input_consumed: false,
            joined_record: Vec::new(),
            block_headers: Vec::new(),
        }
    }

    /// Returns the end LSN of the last record that was returned, or the initial boundary.
    pub fn get_boundary(&self) -> Lsn {
        self.boundary
    }

    /// Returns the next record and advances `input` past it. `None` means that all of `input` was
    /// consumed. After an error, the decoder must be discarded.
    #[inline]
    pub fn decode_next<'record, 'input: 'record>(
        &'record mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<Record<'record>>, WalError> {
        let boundary = self.boundary;
        self.decode_record(input)
            .map_err(|reason| WalError { boundary, reason })
    }

    fn decode_record<'record, 'input: 'record>(
        &'record mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<Record<'record>>> {
        if std::mem::take(&mut self.is_partial_input_consumed) {
            reset_buffer(&mut self.partial_input);
        }
        let boundary = self.boundary;
        let (extent, raw_bytes) = if self.partial_input.is_empty()
            && let Some(extent) = measure_record(boundary, input)?
            && let Some(raw_bytes) = input.split_off(..extent.end.bytes_since(boundary) as usize)
        {
            (extent, raw_bytes)
        } else if let Some(extent) = self.accumulate_input(input)? {
            self.is_partial_input_consumed = true;
            (extent, self.partial_input.as_slice())
        } else {
            return Ok(None);
        };
        let bytes = remove_page_headers(boundary, extent, raw_bytes, &mut self.joined_record)?;
        let record = Record::parse(extent, bytes, &mut self.block_headers)?;
        self.boundary = extent.end;
        Ok(Some(record))
    }

    /// Moves bytes of the next record into `partial_input`. Returns its extent once it is complete.
    fn accumulate_input(&mut self, input: &mut &[u8]) -> Result<Option<Extent>> {
        self.fill_partial_input(input, get_header_span(self.boundary));
        let Some(extent) = measure_record(self.boundary, &self.partial_input)? else {
            return Ok(None);
        };
        let span = extent.end.bytes_since(self.boundary) as usize;
        self.fill_partial_input(input, span);
        Ok((self.partial_input.len() == span).then_some(extent))
    }

    fn fill_partial_input(&mut self, input: &mut &[u8], target_length: usize) {
        let missing_length = target_length.saturating_sub(self.partial_input.len());
        let (consumed, remainder) = input.split_at(missing_length.min(input.len()));
        self.partial_input.extend_from_slice(consumed);
        *input = remainder;
    }
}

fn reset_buffer(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(RETAINED_BUFFER_SIZE);
}

#[inline]
fn remove_page_headers<'a>(
    boundary: Lsn,
    extent: Extent,
    raw_bytes: &'a [u8],
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8]> {
    let mut reader = ByteReader::new(raw_bytes);
    if extent.start != boundary {
        read_page_header(&mut reader, boundary, 0)?;
    }
    if extent.length <= get_page_remainder(extent.start) {
        return reader.read_bytes(extent.length);
    }
    reset_buffer(buffer);
    let mut position = extent.start;
    loop {
        let fragment_length = get_page_remainder(position).min(extent.length - buffer.len());
        buffer.extend_from_slice(reader.read_bytes(fragment_length)?);
        if buffer.len() == extent.length {
            return Ok(buffer);
        }
        position = position + fragment_length as u64;
        read_page_header(&mut reader, position, extent.length - buffer.len())?;
        position = position + get_page_header_size(position);
    }
}
