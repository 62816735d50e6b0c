//! Moves the used part of shared memory into huge pages.
//!
//! Otherwise each backend takes a page fault for every few buffers that it touches first, and keeps
//! page tables for them. `MADV_COLLAPSE` needs no privilege and no reserved pool. Where it fails,
//! as before Linux 6.1 or with `huge_pages = on`, nothing changes. See journal/commit-throughput.md.

use std::ops::Range;
use std::time::Duration;

use lakeshared_log_client::spawn_without_signals;
use pgrx::pg_sys;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MADV_COLLAPSE: i32 = 25;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A server that has used fewer buffers gains little, and would only take more memory.
const MIN_USED_BYTES: usize = 256 << 20;
/// Buffers are moved this far ahead of their first use, because a move stalls their users.
const LOOKAHEAD_BYTES: usize = 128 << 20;

pub(crate) fn start_collapsing() -> std::io::Result<()> {
    // SAFETY: the postmaster set these variables before it forked. The locks are near the start of
    // shared memory, and an empty allocation returns the end of its used part.
    let (memory, blocks_start, buffer_count) = unsafe {
        (
            pg_sys::MainLWLockArray.addr()..pg_sys::ShmemAlloc(0).addr(),
            pg_sys::BufferBlocks.addr(),
            pg_sys::NBuffers as usize,
        )
    };
    let blocks = blocks_start..blocks_start + buffer_count * pg_sys::BLCKSZ as usize;
    spawn_without_signals("huge-pages", move || collapse_used_memory(memory, blocks))?;
    Ok(())
}

/// PostgreSQL takes unused buffers in ascending order. The rest of `memory` includes the WAL
/// buffers, where a page fault would delay the streamer and other inserters.
fn collapse_used_memory(memory: Range<usize>, blocks: Range<usize>) {
    let page_numbers = memory.start / HUGE_PAGE_BYTES..memory.end / HUGE_PAGE_BYTES;
    let addresses = page_numbers.map(|number| number * HUGE_PAGE_BYTES);
    let (block_addresses, other_addresses): (Vec<_>, Vec<_>) = addresses
        .partition(|address| (blocks.start..blocks.end - HUGE_PAGE_BYTES).contains(address));
    let wait_until_used = |byte_count: usize| {
        let buffer_count = byte_count.min(blocks.len()) / pg_sys::BLCKSZ as usize;
        while !has_buffer_been_used(buffer_count.saturating_sub(1)) {
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    wait_until_used(MIN_USED_BYTES);
    other_addresses.into_iter().for_each(collapse_page);
    for address in block_addresses {
        wait_until_used((address - blocks.start).saturating_sub(LOOKAHEAD_BYTES));
        collapse_page(address);
    }
}

fn collapse_page(address: usize) {
    let pointer = std::ptr::without_provenance_mut(address);
    // SAFETY: neither call changes the contents of memory. The kernel collapses only a range in
    // which some page exists.
    unsafe {
        libc::madvise(pointer, 1, libc::MADV_POPULATE_READ);
        libc::madvise(pointer, HUGE_PAGE_BYTES, MADV_COLLAPSE);
    }
}

fn has_buffer_been_used(index: usize) -> bool {
    // SAFETY: `index` is below `NBuffers`. A value that is out of date only changes the timing.
    unsafe {
        let descriptor = pg_sys::BufferDescriptors.add(index);
        (&raw const (*descriptor).bufferdesc.freeNext).read_volatile()
            == pg_sys::FREENEXT_NOT_IN_LIST
    }
}
