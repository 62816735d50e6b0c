//! Variable-length values and their four header forms.

use std::borrow::Cow;

use lakeshared_types::Oid;

use crate::error::{Result, ensure, format_error};
use crate::{ByteReader, CompressionMethod};

/// The longest payload that a 1-byte header can describe.
pub const MAX_SHORT_PAYLOAD_LENGTH: usize = 126;

const EXTERNAL_MARKER: u8 = 0x01;
const ON_DISK_TAG: u8 = 18;
pub const EXTERNAL_POINTER_SIZE: usize = 18;
/// A valid TOAST pointer that refers to no value.
pub(crate) const EMPTY_EXTERNAL_POINTER: [u8; EXTERNAL_POINTER_SIZE] = {
    let mut pointer = [0; EXTERNAL_POINTER_SIZE];
    (pointer[0], pointer[1]) = (EXTERNAL_MARKER, ON_DISK_TAG);
    pointer
};
pub(crate) const SIZE_MASK: u32 = (1 << 30) - 1;
/// Neither pglz nor LZ4 expands its input by more than this factor.
const MAX_COMPRESSION_RATIO: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Varlena<'a> {
    /// A payload after a 1-byte header. It is stored without alignment.
    Short(&'a [u8]),
    /// A payload after a 4-byte header.
    Long(&'a [u8]),
    Compressed {
        method: CompressionMethod,
        payload_length: usize,
        bytes: &'a [u8],
    },
    External(ExternalPointer),
}

/// `varatt_external`: a value in a TOAST table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExternalPointer {
    /// The size of the original value, including a 4-byte header.
    pub raw_size: u32,
    /// The stored size in the low 30 bits, and the compression method in the high 2 bits.
    pub external_info: u32,
    pub value_id: Oid,
    pub toast_relation: Oid,
}

impl<'a> Varlena<'a> {
    /// Parses the varlena at the start of `bytes`.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Varlena<'a>> {
        let Some(datum) = get_stored_length(bytes).and_then(|length| bytes.get(..length)) else {
            return Err(format_error!(
                "varlena header is invalid or exceeds the {} available bytes",
                bytes.len()
            ));
        };
        match datum[0] {
            EXTERNAL_MARKER => parse_external_pointer(&datum[2..]).map(Varlena::External),
            header if header & 0x01 != 0 => Ok(Varlena::Short(&datum[1..])),
            header if header & 0x02 == 0 => Ok(Varlena::Long(&datum[4..])),
            _ => parse_compressed(&datum[4..]),
        }
    }

    /// Returns the payload, decompressed if necessary, or `None` if it is in a TOAST table.
    #[inline]
    pub fn get_payload(&self) -> Result<Option<Cow<'a, [u8]>>> {
        match *self {
            Varlena::Short(payload) | Varlena::Long(payload) => Ok(Some(Cow::Borrowed(payload))),
            Varlena::Compressed {
                method,
                payload_length,
                bytes,
            } => {
                let mut payload = vec![0; payload_length];
                method.decompress(bytes, &mut payload)?;
                Ok(Some(Cow::Owned(payload)))
            }
            Varlena::External(_) => Ok(None),
        }
    }
}

fn parse_external_pointer(bytes: &[u8]) -> Result<ExternalPointer> {
    let mut reader = ByteReader::new(bytes);
    Ok(ExternalPointer {
        raw_size: reader.read_u32()?,
        external_info: reader.read_u32()?,
        value_id: reader.read_u32()?,
        toast_relation: reader.read_u32()?,
    })
}

pub(crate) fn parse_compressed(bytes: &[u8]) -> Result<Varlena<'_>> {
    let mut reader = ByteReader::new(bytes);
    let info = reader.read_u32()?;
    let method = match info >> 30 {
        0 => CompressionMethod::Pglz,
        1 => CompressionMethod::Lz4,
        method => return Err(format_error!("unknown varlena compression method {method}")),
    };
    let payload_length = (info & SIZE_MASK) as usize;
    ensure!(
        payload_length <= bytes.len() * MAX_COMPRESSION_RATIO,
        "{} compressed bytes cannot hold a payload of {payload_length} bytes",
        bytes.len()
    );
    Ok(Varlena::Compressed {
        method,
        payload_length,
        bytes: reader.get_remainder(),
    })
}

/// `VARSIZE_ANY`: returns the length, header included, of the varlena at the start of `bytes`, or
/// `None` if the header is incomplete or invalid. The length can exceed that of `bytes`.
#[inline]
pub fn get_stored_length(bytes: &[u8]) -> Option<usize> {
    match *bytes.first()? {
        EXTERNAL_MARKER => (*bytes.get(1)? == ON_DISK_TAG).then_some(EXTERNAL_POINTER_SIZE),
        header if header & 0x01 != 0 => Some(usize::from(header >> 1)),
        _ => {
            let length = (u32::from_le_bytes(*bytes.first_chunk()?) >> 2) as usize;
            (length >= 4).then_some(length)
        }
    }
}

/// Returns whether `datum` is short or external. Such a datum is stored without alignment.
#[inline]
pub fn has_one_byte_header(datum: &[u8]) -> bool {
    datum.first().is_some_and(|header| header & 0x01 != 0)
}

#[inline]
pub fn is_external(datum: &[u8]) -> bool {
    datum.first() == Some(&EXTERNAL_MARKER)
}

/// Appends `payload` with a 4-byte header, the form that PostgreSQL's functions return.
#[inline]
pub fn append_long(output: &mut Vec<u8>, payload: &[u8]) {
    output.extend_from_slice(&((payload.len() as u32 + 4) << 2).to_le_bytes());
    output.extend_from_slice(payload);
}

/// Appends `payload` with the shortest header, the form that a heap tuple normally holds.
#[inline]
pub fn append_packed(output: &mut Vec<u8>, payload: &[u8]) {
    if payload.len() > MAX_SHORT_PAYLOAD_LENGTH {
        return append_long(output, payload);
    }
    output.push((payload.len() as u8 + 1) << 1 | 0x01);
    output.extend_from_slice(payload);
}
