//! The page header and line pointers.

use std::ops::Range;

use lakeshared_types::{Lsn, PAGE_SIZE, Page, Xid};

use crate::error::{Result, ensure};
use crate::reader::{get_u16, get_u32, set_u16, set_u32};

/// The 1-based index of a line pointer.
pub type OffsetNumber = u16;

pub const PAGE_HEADER_SIZE: usize = 24;
/// `GistBuildLSN`. Other pages that were never logged have the LSN 0.
pub const MAX_UNLOGGED_PAGE_LSN: Lsn = Lsn(1);
pub const LINE_POINTER_SIZE: usize = 4;
pub const MAX_HEAP_TUPLES_PER_PAGE: usize = 291;
/// `pd_pagesize_version` of every initialized page.
pub const PAGE_SIZE_AND_VERSION: u16 = PAGE_SIZE as u16 | 4;

/// Bits of `pd_flags`.
pub mod page_flags {
    pub const HAS_FREE_LINES: u16 = 0x0001;
    pub const FULL: u16 = 0x0002;
    pub const ALL_VISIBLE: u16 = 0x0004;
}

/// `PageHeaderData`. Reading and then writing it preserves every byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageHeader {
    pub lsn: Lsn,
    pub checksum: u16,
    pub flags: u16,
    /// The end of the line pointers.
    pub lower: u16,
    /// The start of the items.
    pub upper: u16,
    /// The start of the access method's special space.
    pub special: u16,
    pub size_and_version: u16,
    pub prune_xid: Xid,
}

impl PageHeader {
    /// Returns the header of an empty page whose special space has `special_size` bytes.
    pub fn new(special_size: u16) -> PageHeader {
        let special = PAGE_SIZE as u16 - special_size;
        PageHeader {
            lower: PAGE_HEADER_SIZE as u16,
            upper: special,
            special,
            size_and_version: PAGE_SIZE_AND_VERSION,
            ..PageHeader::default()
        }
    }

    #[inline]
    pub fn read(page: &Page) -> PageHeader {
        PageHeader {
            lsn: get_page_lsn(page),
            checksum: get_u16(page, 8),
            flags: get_u16(page, 10),
            lower: get_u16(page, 12),
            upper: get_u16(page, 14),
            special: get_u16(page, 16),
            size_and_version: get_u16(page, 18),
            prune_xid: Xid(get_u32(page, 20)),
        }
    }

    #[inline]
    pub fn write(&self, page: &mut Page) {
        set_page_lsn(page, self.lsn);
        set_u16(page, 8, self.checksum);
        set_u16(page, 10, self.flags);
        set_u16(page, 12, self.lower);
        set_u16(page, 14, self.upper);
        set_u16(page, 16, self.special);
        set_u16(page, 18, self.size_and_version);
        set_u32(page, 20, self.prune_xid.0);
    }

    /// `PageIsNew`: the page was never initialized.
    #[inline]
    pub fn is_new(&self) -> bool {
        self.upper == 0
    }

    /// Fails unless the page is initialized and its regions are in order.
    #[inline]
    pub fn validate(&self) -> Result<()> {
        let (lower, upper, special) = (self.lower, self.upper, self.special);
        ensure!(
            PAGE_HEADER_SIZE as u16 <= lower
                && lower <= upper
                && upper <= special
                && special <= PAGE_SIZE as u16,
            "page has invalid bounds: lower {lower}, upper {upper}, special {special}"
        );
        Ok(())
    }

    /// `PageGetMaxOffsetNumber`.
    #[inline]
    pub fn get_line_pointer_count(&self) -> OffsetNumber {
        let end = usize::from(self.lower).clamp(PAGE_HEADER_SIZE, PAGE_SIZE);
        ((end - PAGE_HEADER_SIZE) / LINE_POINTER_SIZE) as OffsetNumber
    }
}

#[inline]
pub fn get_page_lsn(page: &Page) -> Lsn {
    Lsn(u64::from(get_u32(page, 0)) << 32 | u64::from(get_u32(page, 4)))
}

#[inline]
pub fn set_page_lsn(page: &mut Page, lsn: Lsn) {
    set_u32(page, 0, (lsn.0 >> 32) as u32);
    set_u32(page, 4, lsn.0 as u32);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum LinePointerState {
    Unused = 0,
    Normal = 1,
    /// The position field holds the offset number of the target.
    Redirect = 2,
    Dead = 3,
}

/// `ItemIdData`: a 15-bit position, a 2-bit state and a 15-bit length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinePointer(pub u32);

impl LinePointer {
    pub const UNUSED: LinePointer = LinePointer(0);

    #[inline]
    pub fn new(state: LinePointerState, position: usize, length: usize) -> LinePointer {
        LinePointer(position as u32 & 0x7FFF | (state as u32) << 15 | (length as u32) << 17)
    }

    #[inline]
    pub fn get_state(self) -> LinePointerState {
        use LinePointerState::*;
        [Unused, Normal, Redirect, Dead][(self.0 >> 15 & 3) as usize]
    }

    /// Returns `lp_off`, the byte position of the item in the page.
    #[inline]
    pub fn get_position(self) -> usize {
        (self.0 & 0x7FFF) as usize
    }

    #[inline]
    pub fn get_length(self) -> usize {
        (self.0 >> 17) as usize
    }

    /// Returns the item's bytes as a range that is verified to lie within a page.
    #[inline]
    pub fn get_range(self) -> Result<Range<usize>> {
        let range = self.get_position()..self.get_position() + self.get_length();
        ensure!(
            range.start >= PAGE_HEADER_SIZE && range.end <= PAGE_SIZE,
            "line pointer refers to bytes {range:?}"
        );
        Ok(range)
    }

    #[inline]
    pub fn get_item(self, page: &Page) -> Result<&[u8]> {
        Ok(&page[self.get_range()?])
    }
}

/// Returns all line pointers with their offset numbers. A new page has none.
pub fn list_line_pointers(
    page: &Page,
) -> impl ExactSizeIterator<Item = (OffsetNumber, LinePointer)> {
    let count = PageHeader::read(page).get_line_pointer_count();
    let (line_pointers, _) = page[PAGE_HEADER_SIZE..].as_chunks();
    (1..count + 1).zip(
        line_pointers
            .iter()
            .map(|bytes| LinePointer(u32::from_le_bytes(*bytes))),
    )
}

/// Returns where the line pointer is stored. It must lie below `pd_lower`.
#[inline]
pub(crate) fn locate_line_pointer(page: &Page, offset: OffsetNumber) -> Result<usize> {
    let count = PageHeader::read(page).get_line_pointer_count();
    ensure!(
        (1..=count).contains(&offset),
        "offset number {offset} is invalid on a page with {count} line pointers"
    );
    Ok(PAGE_HEADER_SIZE + usize::from(offset - 1) * LINE_POINTER_SIZE)
}

#[inline]
pub fn get_line_pointer(page: &Page, offset: OffsetNumber) -> Result<LinePointer> {
    Ok(LinePointer(get_u32(
        page,
        locate_line_pointer(page, offset)?,
    )))
}

/// The page header must already count the line pointer.
#[inline]
pub fn set_line_pointer(page: &mut Page, offset: OffsetNumber, value: LinePointer) -> Result<()> {
    let position = locate_line_pointer(page, offset)?;
    set_u32(page, position, value.0);
    Ok(())
}

/// Returns the bytes of the item at `offset`.
#[inline]
pub fn get_item(page: &Page, offset: OffsetNumber) -> Result<&[u8]> {
    get_line_pointer(page, offset)?.get_item(page)
}
