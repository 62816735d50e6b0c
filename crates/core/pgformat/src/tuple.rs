//! Heap tuples: the header, and conversion between tuple data and attribute values.

use lakeshared_types::{BlockNumber, ColumnLayout, Xid};

use crate::error::{Result, ensure, format_error};
use crate::page::OffsetNumber;
use crate::reader::{get_u16, get_u32, set_u16, set_u32};
use crate::{ByteReader, align_to_maximum, varlena};

/// The size of the header without the null bitmap.
pub const TUPLE_HEADER_SIZE: usize = 23;

/// Bits of `t_infomask`.
pub mod infomask {
    pub const HAS_NULL: u16 = 0x0001;
    pub const HAS_VARIABLE_WIDTH: u16 = 0x0002;
    pub const HAS_EXTERNAL: u16 = 0x0004;
    pub const XMAX_KEY_SHARE_LOCK: u16 = 0x0010;
    pub const COMBO_COMMAND_ID: u16 = 0x0020;
    pub const XMAX_EXCLUSIVE_LOCK: u16 = 0x0040;
    pub const XMAX_LOCK_ONLY: u16 = 0x0080;
    pub const XMIN_COMMITTED: u16 = 0x0100;
    pub const XMIN_INVALID: u16 = 0x0200;
    pub const XMIN_FROZEN: u16 = XMIN_COMMITTED | XMIN_INVALID;
    pub const XMAX_COMMITTED: u16 = 0x0400;
    pub const XMAX_INVALID: u16 = 0x0800;
    pub const XMAX_IS_MULTI: u16 = 0x1000;
    pub const UPDATED: u16 = 0x2000;
    pub const MOVED: u16 = 0xC000;
    pub const LOCK_MASK: u16 = XMAX_KEY_SHARE_LOCK | XMAX_EXCLUSIVE_LOCK;
    pub const XMAX_MASK: u16 =
        XMAX_COMMITTED | XMAX_INVALID | XMAX_IS_MULTI | LOCK_MASK | XMAX_LOCK_ONLY;
}

/// Bits of `t_infomask2`.
pub mod infomask2 {
    pub const ATTRIBUTE_COUNT_MASK: u16 = 0x07FF;
    pub const KEYS_UPDATED: u16 = 0x2000;
    pub const HOT_UPDATED: u16 = 0x4000;
    pub const HEAP_ONLY: u16 = 0x8000;
}

/// `ItemPointerData`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TupleId {
    pub block: BlockNumber,
    pub offset: OffsetNumber,
}

impl TupleId {
    pub const SIZE: usize = 6;
    /// The `t_ctid` of a tuple that an update moved to another partition.
    pub const MOVED_PARTITIONS: TupleId = TupleId {
        block: u32::MAX,
        offset: 0xFFFD,
    };

    #[inline]
    pub fn from_bytes(bytes: [u8; TupleId::SIZE]) -> TupleId {
        TupleId {
            block: get_u32(&bytes, 0).rotate_left(16),
            offset: get_u16(&bytes, 4),
        }
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; TupleId::SIZE] {
        let mut bytes = [0; TupleId::SIZE];
        set_u32(&mut bytes, 0, self.block.rotate_left(16));
        set_u16(&mut bytes, 4, self.offset);
        bytes
    }
}

/// `HeapTupleHeaderData`, with raw field values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TupleHeader {
    pub xmin: Xid,
    /// A multixact ID if `infomask` has `XMAX_IS_MULTI`.
    pub xmax: Xid,
    pub command_id: u32,
    pub ctid: TupleId,
    pub infomask2: u16,
    pub infomask: u16,
    /// `t_hoff`: where the attribute data starts.
    pub data_offset: u8,
}

impl TupleHeader {
    #[inline]
    pub fn read(tuple: &[u8]) -> Result<TupleHeader> {
        let mut reader = ByteReader::new(ByteReader::new(tuple).read_bytes(TUPLE_HEADER_SIZE)?);
        Ok(TupleHeader {
            xmin: reader.read_xid()?,
            xmax: reader.read_xid()?,
            command_id: reader.read_u32()?,
            ctid: TupleId::from_bytes(*reader.read_array()?),
            infomask2: reader.read_u16()?,
            infomask: reader.read_u16()?,
            data_offset: reader.read_u8()?,
        })
    }

    #[inline]
    pub fn to_bytes(&self) -> [u8; TUPLE_HEADER_SIZE] {
        let mut bytes = [0; TUPLE_HEADER_SIZE];
        set_u32(&mut bytes, 0, self.xmin.0);
        set_u32(&mut bytes, 4, self.xmax.0);
        set_u32(&mut bytes, 8, self.command_id);
        bytes[12..18].copy_from_slice(&self.ctid.to_bytes());
        set_u16(&mut bytes, 18, self.infomask2);
        set_u16(&mut bytes, 20, self.infomask);
        bytes[22] = self.data_offset;
        bytes
    }

    pub fn get_attribute_count(&self) -> usize {
        usize::from(self.infomask2 & infomask2::ATTRIBUTE_COUNT_MASK)
    }

    pub fn is_xmin_frozen(&self) -> bool {
        self.infomask & infomask::XMIN_FROZEN == infomask::XMIN_FROZEN
    }

    /// `HEAP_XMAX_IS_LOCKED_ONLY`: `xmax` locked the tuple and did not delete it.
    pub fn is_xmax_lock_only(&self) -> bool {
        self.infomask & infomask::XMAX_LOCK_ONLY != 0
            || self.infomask & (infomask::XMAX_IS_MULTI | infomask::LOCK_MASK)
                == infomask::XMAX_EXCLUSIVE_LOCK
    }
}

/// The stored bytes of one attribute, or `None` for null. A fixed-length value has exactly its
/// length, a varlena includes its header, and a C string includes its terminator.
pub type Attribute<'a> = Option<&'a [u8]>;

/// The contents of a tuple, from a page or from a WAL record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TupleBody<'a> {
    pub infomask: u16,
    /// Columns from this index on were added later, and have their missing value.
    pub attribute_count: usize,
    /// A set bit means not null. It is empty if the tuple has no nulls.
    pub null_bitmap: &'a [u8],
    /// Alignment is relative to the start of this slice.
    pub data: &'a [u8],
}

impl<'a> TupleBody<'a> {
    /// Parses a whole tuple, as a line pointer refers to it.
    #[inline]
    pub fn parse(tuple: &'a [u8]) -> Result<TupleBody<'a>> {
        let header = TupleHeader::read(tuple)?;
        let bytes = &tuple[TUPLE_HEADER_SIZE..];
        TupleBody::split(header.infomask2, header.infomask, header.data_offset, bytes)
    }

    /// `bytes` follow the fixed header.
    #[inline]
    pub(crate) fn split(
        infomask2: u16,
        infomask: u16,
        data_offset: u8,
        bytes: &'a [u8],
    ) -> Result<TupleBody<'a>> {
        let attribute_count = usize::from(infomask2 & infomask2::ATTRIBUTE_COUNT_MASK);
        let bitmap_length = get_bitmap_length(attribute_count, infomask & infomask::HAS_NULL != 0);
        let data_start = usize::from(data_offset).wrapping_sub(TUPLE_HEADER_SIZE);
        ensure!(
            (bitmap_length..=bytes.len()).contains(&data_start),
            "data offset {data_offset} is invalid for a tuple of {attribute_count} attributes and {} bytes",
            TUPLE_HEADER_SIZE + bytes.len()
        );
        Ok(TupleBody {
            infomask,
            attribute_count,
            null_bitmap: &bytes[..bitmap_length],
            data: &bytes[data_start..],
        })
    }

    #[inline]
    pub fn is_null(&self, attribute_index: usize) -> bool {
        let byte = self.null_bitmap.get(attribute_index / 8);
        byte.is_some_and(|byte| byte >> (attribute_index % 8) & 1 == 0)
    }

    /// Replaces the contents of `attributes` with the first `min(attribute_count, layouts.len())`
    /// attributes. Returns the number of bytes of `data` that they occupy.
    #[inline]
    pub fn deform(
        &self,
        layouts: &[ColumnLayout],
        attributes: &mut Vec<Attribute<'a>>,
    ) -> Result<usize> {
        attributes.clear();
        self.visit_attributes(layouts, |_, attribute| attributes.push(attribute))
    }

    /// Like [`TupleBody::deform`], but calls `visit` with the index and the value of each attribute.
    /// On an error, `visit` has seen the attributes before the invalid one.
    #[inline]
    pub fn visit_attributes(
        &self,
        layouts: &[ColumnLayout],
        mut visit: impl FnMut(usize, Attribute<'a>),
    ) -> Result<usize> {
        let mut position = 0;
        for (index, layout) in layouts.iter().take(self.attribute_count).enumerate() {
            if self.is_null(index) {
                visit(index, None);
                continue;
            }
            let Some(value) = read_attribute(self.data, &mut position, *layout) else {
                return Err(format_error!(
                    "attribute {} with {layout:?} does not fit in {} bytes of tuple data",
                    index + 1,
                    self.data.len()
                ));
            };
            visit(index, Some(value));
        }
        Ok(position)
    }
}

#[inline]
fn get_bitmap_length(attribute_count: usize, has_null: bool) -> usize {
    if has_null {
        attribute_count.div_ceil(8)
    } else {
        0
    }
}

#[inline]
fn align_position(position: usize, layout: ColumnLayout) -> usize {
    let mask = usize::from(layout.alignment).saturating_sub(1);
    (position + mask) & !mask
}

#[inline(always)]
fn read_attribute<'a>(
    data: &'a [u8],
    position: &mut usize,
    layout: ColumnLayout,
) -> Option<&'a [u8]> {
    // Padding is zero, so a nonzero byte starts a varlena, which needs no alignment if it is short.
    if layout.length != -1 || *data.get(*position)? == 0 {
        *position = align_position(*position, layout);
    }
    let remainder = data.get(*position..)?;
    let length = match layout.length {
        1.. => layout.length as usize,
        -1 => varlena::get_stored_length(remainder)?,
        _ => remainder.iter().position(|&byte| byte == 0)? + 1,
    };
    *position += length;
    remainder.get(..length)
}

/// Returns a pass-by-value attribute of 1, 2, 4 or 8 bytes, sign-extended as in `Datum::Word`.
/// Returns 0 for any other length.
#[inline]
pub fn read_word(attribute: &[u8]) -> i64 {
    match *attribute {
        [a, b, c, d, e, f, g, h] => i64::from_le_bytes([a, b, c, d, e, f, g, h]),
        [a, b, c, d] => i64::from(i32::from_le_bytes([a, b, c, d])),
        [a, b] => i64::from(i16::from_le_bytes([a, b])),
        [a] => i64::from(a as i8),
        _ => 0,
    }
}

/// Appends one attribute to the tuple data that starts at `data_start` in `output`, after zero
/// padding. A varlena keeps the header form that it has.
#[inline]
pub fn append_attribute(
    output: &mut Vec<u8>,
    data_start: usize,
    layout: ColumnLayout,
    attribute: &[u8],
) {
    if layout.length != -1 || !varlena::has_one_byte_header(attribute) {
        let position = align_position(output.len() - data_start, layout);
        output.resize(data_start + position, 0);
    }
    output.extend_from_slice(attribute);
}

/// Appends a tuple to `output`: the inverse of [`TupleBody::deform`].
///
/// The attribute count, the data offset and the `HAS_NULL`, `HAS_VARIABLE_WIDTH` and `HAS_EXTERNAL`
/// bits follow from `attributes`, as in `heap_form_tuple`. The other fields come from `header`.
pub fn form_tuple(
    header: &TupleHeader,
    layouts: &[ColumnLayout],
    attributes: &[Attribute<'_>],
    output: &mut Vec<u8>,
) -> Result<()> {
    let attribute_count = attributes.len();
    let has_null = attributes.contains(&None);
    let data_offset =
        align_to_maximum(TUPLE_HEADER_SIZE + get_bitmap_length(attribute_count, has_null));
    ensure!(
        attribute_count <= layouts.len().min(MAX_ATTRIBUTE_COUNT),
        "cannot form a tuple of {attribute_count} attributes from {} layouts",
        layouts.len()
    );
    let mut header = TupleHeader {
        infomask2: header.infomask2 & !infomask2::ATTRIBUTE_COUNT_MASK | attribute_count as u16,
        infomask: header.infomask & !CONTENT_FLAGS | u16::from(has_null),
        data_offset: data_offset as u8,
        ..*header
    };
    let start = output.len();
    output.resize(start + data_offset, 0);
    for (index, (attribute, layout)) in attributes.iter().zip(layouts).enumerate() {
        let Some(attribute) = attribute else { continue };
        if has_null {
            output[start + TUPLE_HEADER_SIZE + index / 8] |= 1 << (index % 8);
        }
        if layout.length < 0 {
            header.infomask |= infomask::HAS_VARIABLE_WIDTH;
        }
        if layout.length == -1 && varlena::is_external(attribute) {
            header.infomask |= infomask::HAS_EXTERNAL;
        }
        append_attribute(output, start + data_offset, *layout, attribute);
    }
    output[start..start + TUPLE_HEADER_SIZE].copy_from_slice(&header.to_bytes());
    Ok(())
}

const MAX_ATTRIBUTE_COUNT: usize = 1664;
const CONTENT_FLAGS: u16 =
    infomask::HAS_NULL | infomask::HAS_VARIABLE_WIDTH | infomask::HAS_EXTERNAL;
