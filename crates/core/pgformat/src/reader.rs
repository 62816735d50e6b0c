//! Bounds-checked access to little-endian fields.

use lakeshared_types::{RelationId, Xid};

use crate::FormatError;
use crate::error::{Result, format_error};

/// A cursor over a byte slice. Each read fails if too few bytes remain.
#[derive(Clone, Copy, Debug)]
pub struct ByteReader<'a>(&'a [u8]);

impl<'a> ByteReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> ByteReader<'a> {
        ByteReader(bytes)
    }

    #[inline]
    pub fn get_remainder(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        let remaining_length = self.0.len();
        self.0
            .split_off(..length)
            .ok_or_else(|| create_truncation_error(length, remaining_length))
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<&'a [u8; N]> {
        let Some((array, remainder)) = self.0.split_first_chunk() else {
            return Err(create_truncation_error(N, self.0.len()));
        };
        self.0 = remainder;
        Ok(array)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8> {
        Ok(self.read_array::<1>()?[0])
    }

    #[inline]
    pub fn read_u16(&mut self) -> Result<u16> {
        Ok(u16::from_le_bytes(*self.read_array()?))
    }

    #[inline]
    pub fn read_u32(&mut self) -> Result<u32> {
        Ok(u32::from_le_bytes(*self.read_array()?))
    }

    #[inline]
    pub fn read_u64(&mut self) -> Result<u64> {
        Ok(u64::from_le_bytes(*self.read_array()?))
    }

    #[inline]
    pub fn read_xid(&mut self) -> Result<Xid> {
        self.read_u32().map(Xid)
    }

    /// Reads a `RelFileLocator`.
    #[inline]
    pub fn read_relation(&mut self) -> Result<RelationId> {
        Ok(RelationId {
            tablespace: self.read_u32()?,
            database: self.read_u32()?,
            relfilenumber: self.read_u32()?,
        })
    }

    /// Reads an array of `count` 16-bit values.
    pub fn read_u16_array(
        &mut self,
        count: usize,
    ) -> Result<impl ExactSizeIterator<Item = u16> + Clone + use<'a>> {
        let (values, _) = self.read_bytes(count.saturating_mul(2))?.as_chunks();
        Ok(values.iter().map(|value| u16::from_le_bytes(*value)))
    }

    /// Calls `read_element` `count` times. Memory use is bounded by the input, not by `count`.
    pub fn read_list<T>(
        &mut self,
        count: u32,
        read_element: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        (0..count).map(|_| read_element(self)).collect()
    }
}

#[cold]
fn create_truncation_error(length: usize, remaining_length: usize) -> FormatError {
    format_error!("input is truncated: expected {length} more bytes, found {remaining_length}")
}

// The following functions access fields at offsets that the caller has already checked.

#[inline]
pub(crate) fn get_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]])
}

#[inline]
pub(crate) fn get_u32(bytes: &[u8], offset: usize) -> u32 {
    let mut value = [0; 4];
    value.copy_from_slice(&bytes[offset..offset + 4]);
    u32::from_le_bytes(value)
}

#[inline]
pub(crate) fn set_u16(bytes: &mut [u8], offset: usize, value: u16) {
    bytes[offset..offset + 2].copy_from_slice(&value.to_le_bytes());
}

#[inline]
pub(crate) fn set_u32(bytes: &mut [u8], offset: usize, value: u32) {
    bytes[offset..offset + 4].copy_from_slice(&value.to_le_bytes());
}

/// PostgreSQL's `MAXALIGN`: rounds up to a multiple of 8.
#[inline]
pub const fn align_to_maximum(length: usize) -> usize {
    (length + 7) & !7
}

pub(crate) fn append_relation(output: &mut Vec<u8>, relation: RelationId) {
    for field in [
        relation.tablespace,
        relation.database,
        relation.relfilenumber,
    ] {
        output.extend(field.to_le_bytes());
    }
}
