//! Reads ahead for a B-tree scan that finds one entry after another without a visible row, as for a
//! frequently updated key. This module only fills the prefetch queue, so it cannot change a result.

use std::cell::Cell;

use lakeshared_extension_ffi::headers::BTScanOpaqueData;
use pgrx::pg_sys::ForkNumber::MAIN_FORKNUM;
use pgrx::prelude::*;

/// Prefetching starts after this many consecutive entries.
const MIN_RUN_LENGTH: usize = 4;
/// A window has at most this many times the entries of the run so far.
const WINDOW_GROWTH_FACTOR: usize = 4;
/// It stays within the prefetch queue.
const MAX_WINDOW_LENGTH: usize = 256;

/// Consecutive entries without a visible row.
#[derive(Clone, Copy)]
struct Run {
    scan: pg_sys::IndexScanDesc,
    /// The leaf of the last entry, and the number of the scan's entries that follow it there.
    leaf_block: pg_sys::BlockNumber,
    remaining_count: usize,
    length: usize,
    /// How many of the following entries have been prefetched.
    prefetched_count: usize,
}

thread_local! {
    static LAST_RUN: Cell<Option<Run>> = const { Cell::new(None) };
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn skip_index_entry(scan: pg_sys::IndexScanDesc) {
    // SAFETY: the scan's relations are open. A B-tree scan that has returned an entry has a position.
    let (table, position) = unsafe {
        let index = &*(*scan).indexRelation;
        if (*index.rd_rel).relam != pg_sys::BTREE_AM_OID || index.rd_islocaltemp {
            return;
        }
        (
            (*scan).heapRelation,
            &(*(*scan).opaque.cast::<BTScanOpaqueData>()).currPos,
        )
    };
    let (step, earlier_count, remaining_count) = {
        let lower_count = (position.itemIndex - position.firstItem) as usize;
        let higher_count = (position.lastItem - position.itemIndex) as usize;
        match position.dir == pg_sys::ScanDirection::BackwardScanDirection {
            true => (-1, higher_count, lower_count),
            false => (1, lower_count, higher_count),
        }
    };
    let previous_run = LAST_RUN.get().filter(|run| {
        run.scan == scan
            && match run.leaf_block == position.currPage {
                true => run.remaining_count == remaining_count + 1,
                false => run.remaining_count == 0 && earlier_count == 0,
            }
    });
    let mut run = Run {
        scan,
        leaf_block: position.currPage,
        remaining_count,
        length: previous_run.map_or(1, |run| run.length + 1),
        prefetched_count: previous_run.map_or(0, |run| run.prefetched_count.saturating_sub(1)),
    };
    if run.length >= MIN_RUN_LENGTH && run.prefetched_count == 0 {
        let window_length = (WINDOW_GROWTH_FACTOR * run.length).min(MAX_WINDOW_LENGTH);
        run.prefetched_count = window_length.min(remaining_count);
        let get_block = |distance| {
            let block = position.items[(position.itemIndex + step * distance) as usize]
                .heapTid
                .ip_blkid;
            u32::from(block.bi_hi) << 16 | u32::from(block.bi_lo)
        };
        let mut blocks = Vec::from_iter((1..=run.prefetched_count as i32).map(get_block));
        blocks.dedup();
        for block in blocks {
            // SAFETY: the table is open, and the scan holds no lock on a buffer.
            unsafe { pg_sys::PrefetchBuffer(table, MAIN_FORKNUM, block) };
        }
    }
    LAST_RUN.set(Some(run));
}
