//! Everything in a page but its tuples, and the prediction of where those are.
//!
//! A value of `_ls_page` is the page header, the line pointers that have no row, and the
//! *residue*: a position (`u16`) and the bytes from there on that belong to none of those nor to a
//! tuple. Redo keeps free space zero, so the residue is normally absent.

use std::ops::Range;

use lakeshared_pgformat::page::{
    LINE_POINTER_SIZE, LinePointer, OffsetNumber, PAGE_HEADER_SIZE, PageHeader, list_line_pointers,
    set_line_pointer,
};
use lakeshared_pgformat::tuple::TupleId;
use lakeshared_pgformat::{ByteReader, align_to_maximum};
use lakeshared_types::{PAGE_SIZE, Page};

use crate::error::{Result, report_invalid};

static ZERO_PAGE: Page = [0; PAGE_SIZE];

/// The line pointer number and the bytes of a tuple that has a row.
pub type TupleSlot = (OffsetNumber, Range<usize>);

/// `tuples` are in line pointer order.
pub fn encode_page_layout(page: &Page, tuples: &[TupleSlot]) -> Vec<u8> {
    let mut layout = page[..PAGE_HEADER_SIZE].to_vec();
    let mut residue = *page;
    let line_pointers = list_line_pointers(page);
    residue[..PAGE_HEADER_SIZE + line_pointers.len() * LINE_POINTER_SIZE].fill(0);
    let mut tuples = tuples.iter().peekable();
    for (offset, line_pointer) in line_pointers {
        match tuples.next_if(|tuple| tuple.0 == offset) {
            Some((_, range)) => residue[range.clone()].fill(0),
            None => layout.extend(line_pointer.0.to_le_bytes()),
        }
    }
    if residue != ZERO_PAGE {
        let start = residue.iter().position(|&byte| byte != 0).unwrap_or(0);
        let end = residue.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        layout.extend((start as u16).to_le_bytes());
        layout.extend_from_slice(&residue[start..=end]);
    }
    layout
}

/// Writes `layout` to a zeroed `page` whose rows have the ascending line pointer numbers `offsets`.
pub fn restore_page_layout(layout: &[u8], offsets: &[i64], page: &mut Page) -> Result<()> {
    let mut reader = ByteReader::new(layout);
    let header = reader.read_bytes(PAGE_HEADER_SIZE)?;
    page[..PAGE_HEADER_SIZE].copy_from_slice(header);
    let mut offsets = offsets.iter().peekable();
    for offset in 1..=PageHeader::read(page).get_line_pointer_count() {
        if offsets.next_if_eq(&&i64::from(offset)).is_none() {
            set_line_pointer(page, offset, LinePointer(reader.read_u32()?))?;
        }
    }
    if !reader.is_empty() {
        let start = usize::from(reader.read_u16()?);
        let residue = reader.get_remainder();
        let target = page.get_mut(start..start + residue.len());
        let target = target.ok_or_else(|| report_invalid("a residue exceeds its page"))?;
        target.copy_from_slice(residue);
    }
    Ok(())
}

/// Returns where PostgreSQL puts a tuple of `length` bytes after one at `previous_position`. A
/// result of 0 is never a tuple's position.
#[inline]
pub fn predict_position(previous_position: usize, length: usize) -> usize {
    previous_position.saturating_sub(align_to_maximum(length))
}

/// Returns the bits in which `ctid` differs from the tuple's own address: usually none.
#[inline]
pub fn encode_ctid(ctid: TupleId, address: TupleId) -> i64 {
    i64::from(ctid.block ^ address.block) << 16 | i64::from(ctid.offset ^ address.offset)
}

#[inline]
pub fn decode_ctid(difference: i64, address: TupleId) -> TupleId {
    TupleId {
        block: address.block ^ (difference >> 16) as u32,
        offset: address.offset ^ difference as u16,
    }
}
