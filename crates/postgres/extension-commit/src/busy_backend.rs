//! Kernel settings for a backend that runs many short transactions. See journal/commit-latency.md.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};

use crate::huge_pages::{HUGE_PAGE_BYTES, collapse_range};

/// A backend counts as busy from this write transaction on.
const BUSY_COMMIT_COUNT: u64 = 64;

/// It raises the peak rate by about a tenth, and is off because it delays commits while other processes
/// keep every CPU busy. Turn it on for a writer that runs only short transactions.
static USES_BATCH_SCHEDULING: GucSetting<bool> = GucSetting::<bool>::new(false);
/// It saves 7 to 9% of a backend's CPU time, and is off because it hides symbols from profilers and
/// takes more memory. Turn it on for a writer that is short of CPU.
static USES_PRIVATE_HUGE_PAGES: GucSetting<bool> = GucSetting::<bool>::new(false);

/// The postmaster calls this before it forks.
pub(crate) fn define_settings() {
    GucRegistry::define_bool_guc(
        c"lakeshared.batch_scheduling",
        c"Keeps a backend that commits often from preempting other processes when it wakes up.",
        c"",
        &USES_BATCH_SCHEDULING,
        GucContext::SuBackend,
        GucFlags::empty(),
    );
    GucRegistry::define_bool_guc(
        c"lakeshared.private_huge_pages",
        c"Moves the server's code, and the heap of a backend that commits often, into huge pages.",
        c"",
        &USES_PRIVATE_HUGE_PAGES,
        GucContext::Postmaster,
        GucFlags::empty(),
    );
    if USES_PRIVATE_HUGE_PAGES.get() {
        remap_code();
        // Each backend's own allocations then start at a huge page.
        align_heap_end();
    }
}

pub(crate) fn count_commit() {
    static COMMIT_COUNT: AtomicU64 = AtomicU64::new(0);
    if COMMIT_COUNT.fetch_add(1, Relaxed) + 1 != BUSY_COMMIT_COUNT {
        return;
    }
    // SAFETY: both calls affect only this thread, and a failure leaves its policy unchanged.
    unsafe {
        if USES_BATCH_SCHEDULING.get() && libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
    if USES_PRIVATE_HUGE_PAGES.get() {
        align_heap_end();
        if let Some(heap) = find_huge_pages(|_, name| name == "[heap]") {
            collapse_range(heap);
        }
    }
}

/// glibc's allocator tolerates other callers of `sbrk`.
fn align_heap_end() {
    // SAFETY: the heap only grows, and no other thread allocates from it meanwhile.
    unsafe { libc::sbrk(libc::sbrk(0).align_offset(HUGE_PAGE_BYTES).cast_signed()) };
}

/// Returns the whole huge pages within the first adjacent mappings whose permissions and name
/// satisfy `is_match`.
fn find_huge_pages(is_match: impl Fn(&str, &str) -> bool) -> Option<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let parse_line = |line: &str| {
        let fields: Vec<_> = line.splitn(6, ' ').collect();
        let (start, end) = fields[0].split_once('-')?;
        let [start, end] = [start, end].map(|text| usize::from_str_radix(text, 16).ok());
        is_match(fields.get(1)?, fields.get(5)?.trim_start()).then_some(start?..end?)
    };
    let join_ranges = |left: Range<usize>, right: Range<usize>| match left.end == right.start {
        true => left.start..right.end,
        false => left,
    };
    let Range { start, end } = maps.lines().filter_map(parse_line).reduce(join_ranges)?;
    Some(start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES)
        .filter(|range| !range.is_empty())
}

/// Replaces the read-only mappings of the executable with an anonymous copy, because few kernels can
/// put a file's pages into huge pages. A failure leaves them in place.
fn remap_code() -> Option<()> {
    let path = std::env::current_exe().ok()?;
    let code = find_huge_pages(|permissions, name| {
        permissions.starts_with("r-") && path.as_os_str() == name
    })?;
    let (code_start, byte_count) = (std::ptr::with_exposed_provenance(code.start), code.len());
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: `mremap` atomically replaces read-only memory with an identical, executable copy.
    unsafe {
        let length = byte_count + HUGE_PAGE_BYTES;
        let mapping = libc::mmap(std::ptr::null_mut(), length, protection, flags, -1, 0);
        if mapping == libc::MAP_FAILED {
            return None;
        }
        let copy = mapping.add(mapping.align_offset(HUGE_PAGE_BYTES));
        libc::madvise(copy, byte_count, libc::MADV_HUGEPAGE);
        copy.copy_from_nonoverlapping(code_start, byte_count);
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        (libc::mprotect(copy, byte_count, libc::PROT_READ | libc::PROT_EXEC) == 0
            && libc::mremap(copy, byte_count, byte_count, flags, code_start) != libc::MAP_FAILED)
            .then_some(())
    }
}
