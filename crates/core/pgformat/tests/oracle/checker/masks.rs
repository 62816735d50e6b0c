//! Erases what PostgreSQL changes without logging it.
//!
//! These masks are narrower than PostgreSQL's: they keep the all-visible flag, the tuple lock bits,
//! the LSN of index pages, and GiST's NSN and `F_FOLLOW_RIGHT`.

use lakeshared_pgformat::align_to_maximum;
use lakeshared_pgformat::page::{
    LinePointer, LinePointerState, PageHeader, list_line_pointers, page_flags, set_line_pointer,
};
use lakeshared_pgformat::tuple::{TUPLE_HEADER_SIZE, TupleHeader, TupleId, infomask};
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, Page, PageId, Xid};

const SPECULATIVE_TOKEN_OFFSET: u16 = 0xFFFE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageType {
    VisibilityMap,
    Heap,
    Sequence,
    Btree,
    Hash,
    Gist,
    SpGist,
    Brin,
    /// GIN and bloom.
    OtherIndex,
}

/// Access methods identify their pages by the size and the last bytes of the special space.
pub fn identify_page(id: PageId, page: &Page) -> PageType {
    let special_size = PAGE_SIZE - usize::from(PageHeader::read(page).special);
    match (special_size, u16::from_le_bytes([page[8190], page[8191]])) {
        _ if id.fork.fork == Fork::VisibilityMap => PageType::VisibilityMap,
        (0 | PAGE_SIZE, _) => PageType::Heap,
        (8, 0) if page[8184..8188] == [0x17, 0x17, 0, 0] => PageType::Sequence,
        (16, 0xFF80) => PageType::Hash,
        (16, 0xFF81) => PageType::Gist,
        (16, _) => PageType::Btree,
        (8, 0xFF82) => PageType::SpGist,
        (8, 0xF091..=0xF093) => PageType::Brin,
        _ => PageType::OtherIndex,
    }
}

/// Returns the first position at which the masked pages differ.
pub fn find_difference(id: PageId, actual: &Page, expected: &Page) -> Option<usize> {
    let (actual, expected) = (mask_page(id, *actual), mask_page(id, *expected));
    if actual == expected {
        return None;
    }
    (0..PAGE_SIZE).find(|&position| actual[position] != expected[position])
}

fn mask_page(id: PageId, mut page: Page) -> Page {
    let page_type = identify_page(id, &page);
    let mut header = PageHeader::read(&page);
    if page_type == PageType::VisibilityMap {
        // The server initializes map pages without logging.
        PageHeader::default().write(&mut page);
        return page;
    }
    if header.validate().is_err() {
        return page;
    }
    if page_type == PageType::Heap {
        if header.get_line_pointer_count() == 0 && header.flags & page_flags::ALL_VISIBLE == 0 {
            return [0; PAGE_SIZE];
        }
        header.lsn = Lsn::INVALID;
    }
    header.prune_xid = Xid::INVALID;
    header.flags &= page_flags::ALL_VISIBLE;
    header.write(&mut page);
    page[header.lower.into()..header.upper.into()].fill(0);
    match page_type {
        PageType::Heap => mask_tuples(id, &mut page),
        _ => mask_index_hints(id, page_type, &mut page),
    }
    page
}

fn mask_tuples(id: PageId, page: &mut Page) {
    for (offset, line_pointer) in list_line_pointers(&{ *page }) {
        let Ok(mut header) = line_pointer.get_item(page).and_then(TupleHeader::read) else {
            continue;
        };
        if !header.is_xmin_frozen() {
            header.infomask &= !infomask::XMIN_FROZEN;
        }
        header.infomask &= !(infomask::XMAX_COMMITTED | infomask::XMAX_INVALID);
        // Only a server with external storage logs command IDs.
        header.command_id = 0;
        header.infomask &= !infomask::COMBO_COMMAND_ID;
        if header.ctid.offset == SPECULATIVE_TOKEN_OFFSET {
            let block = id.block;
            header.ctid = TupleId { block, offset };
        }
        let tuple = &mut page[line_pointer.get_position()..];
        tuple[..TUPLE_HEADER_SIZE].copy_from_slice(&header.to_bytes());
        let length = line_pointer.get_length();
        tuple[length..align_to_maximum(length)].fill(0);
    }
}

fn mask_index_hints(id: PageId, page_type: PageType, page: &mut Page) {
    const FLAGS: usize = PAGE_SIZE - 4;
    let has_dead_item_hints = match page_type {
        PageType::Btree => {
            // BTP_SPLIT_END, BTP_HAS_GARBAGE and the vacuum cycle ID.
            page[FLAGS] &= !0x60;
            page[PAGE_SIZE - 2..].fill(0);
            page[FLAGS] & 0x05 == 0x01
        }
        PageType::Hash => {
            // LH_PAGE_HAS_DEAD_TUPLES.
            page[FLAGS] &= !0x80;
            page[FLAGS] & 0x03 != 0
        }
        PageType::Gist => {
            // F_HAS_GARBAGE.
            page[FLAGS] &= !0x10;
            page[FLAGS] & 0x03 == 0x01
        }
        PageType::Brin => {
            // BRIN_EVACUATE_PAGE.
            page[FLAGS] &= !0x01;
            false
        }
        PageType::SpGist if id.block == 0 => {
            // The metapage caches recently used pages after its magic number.
            page[28..PAGE_SIZE - 8].fill(0);
            false
        }
        _ => false,
    };
    if has_dead_item_hints {
        for (offset, item) in list_line_pointers(&{ *page }) {
            let (position, length) = (item.get_position(), item.get_length());
            let normal_item = LinePointer::new(LinePointerState::Normal, position, length);
            set_line_pointer(page, offset, normal_item).expect("the line pointer exists");
        }
    }
}
