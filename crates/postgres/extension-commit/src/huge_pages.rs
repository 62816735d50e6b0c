//! Moves the used part of shared memory into huge pages.
//!
//! Otherwise each backend takes a page fault for every few buffers that it touches first, and keeps
//! page tables for them. `MADV_COLLAPSE` needs no privilege and no reserved pool. Where it fails,
//! as before Linux 6.1 or with `huge_pages = on`, nothing changes. See journal/commit-throughput.md.
//!
//! Buffers are collapsed before their first use. Afterwards, the kernel would have to unmap each
//! small page from every backend. See journal/writer-prewarm.md.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakeshared_log_client::spawn_without_signals;
use pgrx::pg_sys;

use crate::shared::get_shared;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
const BUFFER_BYTES: usize = pg_sys::BLCKSZ as usize;
const MADV_COLLAPSE: i32 = 25;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A server that has used fewer buffers gains little, and would only take more memory.
const MIN_USED_BUFFER_COUNT: usize = (256 << 20) / BUFFER_BYTES;
/// How far collapsing stays ahead of the used buffers.
const LOOKAHEAD_BUFFER_COUNT: usize = (128 << 20) / BUFFER_BYTES;
/// Each `MADV_COLLAPSE` call first waits for a kernel worker on every busy CPU.
const BUFFERS_PER_CALL: usize = (32 << 20) / BUFFER_BYTES;

pub(crate) fn start_collapsing() -> std::io::Result<()> {
    // SAFETY: the postmaster set the variable before it forked. The locks are near the start of
    // shared memory, and an empty allocation returns the end of its used part.
    let memory = unsafe { pg_sys::MainLWLockArray.addr()..pg_sys::ShmemAlloc(0).addr() };
    spawn_without_signals("huge-pages", move || collapse_used_memory(memory)).map(drop)
}

/// Collapses the first `buffer_count` buffers. Concurrent callers share the work.
pub(crate) fn prepare_buffers(buffer_count: usize) {
    if buffer_count >= MIN_USED_BUFFER_COUNT {
        while collapse_next_buffers(|index| index < buffer_count) {}
    }
}

/// PostgreSQL takes unused buffers in ascending order. The rest of `memory` includes the WAL
/// buffers, where a page fault would delay the streamer and other inserters.
fn collapse_used_memory(memory: Range<usize>) {
    let positions = get_shared().positions;
    let is_buffer_needed =
        |index| index < positions.prewarm.page_count.load(Relaxed) || has_buffer_been_used(index);
    while !is_buffer_needed(MIN_USED_BUFFER_COUNT.min(get_buffer_count()) - 1) {
        std::thread::sleep(POLL_INTERVAL);
    }
    collapse_range(memory.start..get_buffer_address(0));
    collapse_range(get_buffer_address(get_buffer_count())..memory.end);
    while positions.collapsed_buffer_count.load(Relaxed) < get_buffer_count() {
        if !collapse_next_buffers(is_buffer_needed) {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Returns false if all buffers are collapsed, or the next ones are not needed soon.
fn collapse_next_buffers(is_buffer_needed: impl Fn(usize) -> bool) -> bool {
    let get_end_index = |index: usize| get_buffer_count().min(index + BUFFERS_PER_CALL);
    let claim_buffers = |index: usize| {
        let is_due = index < get_buffer_count()
            && is_buffer_needed(index.saturating_sub(LOOKAHEAD_BUFFER_COUNT));
        is_due.then(|| get_end_index(index))
    };
    let collapsed_count = &get_shared().positions.collapsed_buffer_count;
    let Ok(index) = collapsed_count.fetch_update(Relaxed, Relaxed, claim_buffers) else {
        return false;
    };
    collapse_range(get_buffer_address(index)..get_buffer_address(get_end_index(index)));
    true
}

/// Both ends of `addresses` are rounded down, so adjacent ranges leave no gap.
pub(crate) fn collapse_range(addresses: Range<usize>) {
    let [start, end] = [addresses.start, addresses.end].map(|end| end - end % HUGE_PAGE_BYTES);
    // SAFETY: neither advice changes the contents of memory.
    let advise = |address, byte_count, advice| unsafe {
        libc::madvise(
            std::ptr::without_provenance_mut(address),
            byte_count,
            advice,
        ) == 0
    };
    let page_addresses = (start..end).step_by(HUGE_PAGE_BYTES);
    // The kernel collapses only a huge page in which some small page exists.
    for address in page_addresses.clone() {
        advise(address, 1, libc::MADV_POPULATE_READ);
    }
    // Some failures for one huge page end the call.
    if !advise(start, end - start, MADV_COLLAPSE) {
        for address in page_addresses {
            advise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE);
        }
    }
}

fn get_buffer_count() -> usize {
    // SAFETY: the postmaster set the variable before it forked.
    unsafe { pg_sys::NBuffers as usize }
}

fn get_buffer_address(index: usize) -> usize {
    // SAFETY: the postmaster set the variable before it forked.
    unsafe { pg_sys::BufferBlocks.addr() + index * BUFFER_BYTES }
}

fn has_buffer_been_used(index: usize) -> bool {
    // SAFETY: `index` is below `NBuffers`. A value that is out of date only changes the timing.
    unsafe {
        let descriptor = pg_sys::BufferDescriptors.add(index);
        (&raw const (*descriptor).bufferdesc.freeNext).read_volatile()
            == pg_sys::FREENEXT_NOT_IN_LIST
    }
}
