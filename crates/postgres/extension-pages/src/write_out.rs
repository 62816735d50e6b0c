//! What happens instead of writing a page.

use std::sync::atomic::{AtomicU32, Ordering};

use lakeshared_pgformat::page::{
    MAX_UNLOGGED_PAGE_LSN, PAGE_HEADER_SIZE, PageHeader, get_line_pointer,
};
use lakeshared_types::{Fork, PAGE_SIZE, Page, PageId, RelationId};
use pgrx::pg_sys;

use crate::ffi::{ForkNumber, to_locator};
use crate::shared_state::get_shared_state;
use crate::wal::{self, is_all_zeros};
use crate::written_lsn::LsnKey;
use crate::{disk_cache, forks};

/// The special space of a sequence page: `SEQ_MAGIC` and padding.
const SEQUENCE_SPECIAL_SPACE: [u8; 8] = 0x1717_u64.to_le_bytes();
const SEQUENCE_TUPLE_SIZE: usize = 41;
/// The position of `log_cnt` in a sequence tuple.
const LOG_COUNT_OFFSET: usize = 32;

/// Makes the page's current contents readable from storage.
///
/// # Safety
/// `buffer` must point to a page that is private or share-locked.
pub unsafe fn write_page(page_id: PageId, buffer: *mut Page) {
    // SAFETY: under a share lock, the header fields that are used here do not change.
    let header = PageHeader::read(unsafe { &*buffer });
    // SAFETY: the caller's guarantee.
    let lsn = match unsafe { copy_unlogged_page(page_id, buffer, &header) } {
        Some(mut page) => wal::log_verbatim_page(page_id, &mut page),
        None if defer_checkpoint_write(page_id, buffer) => return,
        None => header.lsn,
    };
    let written_lsns = &get_shared_state().written_lsns;
    written_lsns.advance(LsnKey::Page(page_id), lsn);
    // SAFETY: concurrent changes are limited to hints, for which any value is valid.
    disk_cache::write_page(page_id, || unsafe { buffer.read() });
}

/// A checkpoint only serves to delete local WAL, so it leaves a logged page dirty, and the disk cache
/// gets the page when it is evicted. Returns whether it did so. See journal/local-writes.md.
fn defer_checkpoint_write(page_id: PageId, buffer: *mut Page) -> bool {
    // SAFETY: PostgreSQL sets the variable when the process starts.
    let is_checkpointer = unsafe { pg_sys::MyBackendType } == pg_sys::BackendType::B_CHECKPOINTER;
    let Some(index) =
        find_buffer_index(buffer).filter(|_| is_checkpointer && disk_cache::has_slot(page_id))
    else {
        return false;
    };
    // SAFETY: the checkpointer has pinned the buffer, and is writing it. With this flag,
    // `TerminateBufferIO` keeps it dirty. The store releases the header's lock.
    unsafe {
        let descriptor = &raw mut (*pg_sys::BufferDescriptors.add(index)).bufferdesc;
        let state = pg_sys::LockBufHdr(descriptor) | pg_sys::BM_JUST_DIRTIED;
        AtomicU32::from_ptr(&raw mut (*descriptor).state.value)
            .store(state & !pg_sys::BM_LOCKED, Ordering::Release);
    }
    true
}

/// Call this after `CREATE DATABASE` has copied `relation`. The `log_cnt` of a copied sequence counts
/// values that only the source's WAL covers.
pub fn finish_sequence_copy(relation: RelationId) {
    let page_id = relation.with_fork(Fork::Main).with_block(0);
    if forks::get_block_count(page_id.fork) != Some(1) {
        return;
    }
    // SAFETY: the block exists, and `write_page` gets a share-locked page.
    unsafe {
        use_locked_buffer(page_id, |buffer| {
            write_page(page_id, pg_sys::BufferGetPage(buffer).cast())
        })
    };
}

/// Calls `operation` with the page's buffer, pinned and share-locked.
///
/// # Safety
/// The block must exist, in an init fork or a permanent relation that no other process can drop.
pub unsafe fn use_locked_buffer(page_id: PageId, operation: impl FnOnce(pg_sys::Buffer)) {
    // SAFETY: the caller's guarantee.
    unsafe {
        let buffer = pg_sys::ReadBufferWithoutRelcache(
            to_locator(page_id.fork.relation),
            page_id.fork.fork as ForkNumber,
            page_id.block,
            pg_sys::ReadBufferMode::RBM_NORMAL,
            std::ptr::null_mut(),
            true,
        );
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
        operation(buffer);
        pg_sys::UnlockReleaseBuffer(buffer);
    }
}

/// Returns a copy of the page if it has changes, other than hints, that the WAL lacks.
unsafe fn copy_unlogged_page(
    page_id: PageId,
    buffer: *mut Page,
    header: &PageHeader,
) -> Option<Box<Page>> {
    // SAFETY: concurrent changes are limited to hints, for which any value is valid.
    let copy_page = || Box::new(unsafe { buffer.read() });
    if page_id.fork.fork != Fork::Main || header.lsn <= MAX_UNLOGGED_PAGE_LSN {
        let page = copy_page();
        let is_empty = is_all_zeros(&page[..])
            || (page_id.fork.fork == Fork::Main && is_empty_heap_page(&page, header));
        return (!is_empty).then_some(page);
    }
    // SAFETY: the caller's guarantee.
    unsafe { discard_prelogged_values(page_id, buffer) }.then(copy_page)
}

/// The heap initializes a new page without logging it, and accepts zeros in its place.
fn is_empty_heap_page(page: &Page, header: &PageHeader) -> bool {
    usize::from(header.special) == PAGE_SIZE
        && usize::from(header.lower) == PAGE_HEADER_SIZE
        && is_all_zeros(&page[PAGE_HEADER_SIZE..])
}

/// If `buffer` is a sequence whose WAL is ahead of it, zeroes its `log_cnt` and returns true.
///
/// Logging the page then keeps an eviction from skipping values. The buffer can stay in use, and
/// the zero makes its next `nextval` log again, without which a crash would repeat values.
unsafe fn discard_prelogged_values(page_id: PageId, buffer: *mut Page) -> bool {
    // SAFETY: the caller's guarantee.
    let position = find_log_count(page_id, unsafe { &*buffer });
    let Some(position) = position.filter(|_| find_buffer_index(buffer).is_some()) else {
        return false;
    };
    // SAFETY: the field is aligned and inside the page. Its users take an exclusive lock, and
    // only one process at a time writes a buffer out.
    unsafe { buffer.byte_add(position).cast::<i64>().replace(0) > 0 }
}

/// Returns the position of `log_cnt` if the page is a sequence.
fn find_log_count(page_id: PageId, page: &Page) -> Option<usize> {
    // A GIN page can have the same special space, but not in block 0.
    let special_space = page.get(usize::from(PageHeader::read(page).special)..)?;
    if page_id.block != 0 || special_space != SEQUENCE_SPECIAL_SPACE {
        return None;
    }
    let tuple_range = get_line_pointer(page, 1).ok()?.get_range().ok()?;
    (tuple_range.len() == SEQUENCE_TUPLE_SIZE).then_some(tuple_range.start + LOG_COUNT_OFFSET)
}

/// Returns `None` unless `buffer` is a shared buffer.
fn find_buffer_index(buffer: *mut Page) -> Option<usize> {
    // SAFETY: both variables are constant once shared memory exists.
    let (start, buffer_count) = unsafe { (pg_sys::BufferBlocks.addr(), pg_sys::NBuffers) };
    Some(buffer.addr().checked_sub(start)? / PAGE_SIZE)
        .filter(|&index| index < buffer_count as usize)
}
