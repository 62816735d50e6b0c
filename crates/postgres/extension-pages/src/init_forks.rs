//! Init forks, which are local files and must also reach storage.
//!
//! An access method normally logs their pages itself. Some, such as `bloom`, leave that to the next
//! checkpoint, which this server may never reach, so new init forks are written out at commit.

use std::cell::RefCell;
use std::ffi::c_void;

use lakeshared_pgformat::page::get_page_lsn;
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Page, PageId};
use pgrx::{pg_guard, pg_sys};

use crate::ffi::{ForkNumber, is_before_commit, to_locator};
use crate::wal;
use crate::write_out::use_locked_buffer;

thread_local! {
    /// The init fork pages that the current transaction added.
    static NEW_PAGES: RefCell<Vec<PageId>> = const { RefCell::new(Vec::new()) };
}

pub fn install_hooks() {
    // SAFETY: the callback is a static function that takes no context.
    unsafe { pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

/// Call this after extending any local fork.
pub fn record_extension(fork: ForkId, new_blocks: std::ops::Range<BlockNumber>) {
    if fork.fork == Fork::Init {
        wal::log_extension(fork, new_blocks.end);
        let pages = new_blocks.map(|block| fork.with_block(block));
        NEW_PAGES.with_borrow_mut(|new_pages| new_pages.extend(pages));
    }
}

/// Call this after writing a page of any local fork.
pub fn record_write(page_id: PageId, page: &Page) {
    if page_id.fork.fork == Fork::Init && get_page_lsn(page) == Lsn::INVALID {
        wal::log_verbatim_page(page_id, &mut Box::new(*page));
    }
}

#[pg_guard]
extern "C-unwind" fn handle_transaction_event(
    event: pg_sys::XactEvent::Type,
    _context: *mut c_void,
) {
    let new_pages = NEW_PAGES.take();
    if is_before_commit(event) {
        new_pages.into_iter().for_each(flush_page);
    }
}

fn flush_page(page: PageId) {
    let locator = to_locator(page.fork.relation);
    let fork_number = Fork::Init as ForkNumber;
    // SAFETY: no other transaction can see the new relation, and the buffer is pinned and locked.
    unsafe {
        let relation = pg_sys::smgropen(locator, pg_sys::INVALID_PROC_NUMBER);
        // A rollback to a savepoint can have removed the fork.
        if pg_sys::smgrexists(relation, fork_number) {
            use_locked_buffer(page, |buffer| pg_sys::FlushOneBuffer(buffer));
        }
    }
}
