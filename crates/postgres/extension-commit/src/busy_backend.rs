//! Kernel settings for a backend that runs many short transactions. See journal/commit-latency.md.

use std::cell::Cell;
use std::ops::Range;
use std::time::Instant;

use lakeshared_log_client::get_cpu_count;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};

use crate::huge_pages::{HUGE_PAGE_BYTES, collapse_range};

/// A backend measures the writer's rate over this many of its own write transactions.
const COMMITS_PER_SAMPLE: u32 = 64;
/// Short transactions take about 5% of the CPU time at this rate.
const BUSY_RATE_PER_CPU: usize = 250;

/// It raises the peak rate by about a tenth. Only busy backends use it, because it delays commits
/// while other processes keep every CPU busy.
static USES_BATCH_SCHEDULING: GucSetting<bool> = GucSetting::<bool>::new(true);
/// It saves 7 to 9% of a backend's CPU time, but hides symbols from profilers.
static USES_PRIVATE_HUGE_PAGES: GucSetting<bool> = GucSetting::<bool>::new(true);
static BUSY_RATE: GucSetting<i32> = GucSetting::<i32>::new(-1);

thread_local! {
    static COMMIT_COUNT: Cell<u32> = const { Cell::new(0) };
    /// The time and the XID of the last sampled commit.
    static LAST_SAMPLE: Cell<Option<(Instant, u32)>> = const { Cell::new(None) };
    static HAS_BATCH_POLICY: Cell<bool> = const { Cell::new(false) };
    static HAS_COLLAPSED_HEAP: Cell<bool> = const { Cell::new(false) };
}

/// The postmaster calls this before it forks.
pub(crate) fn define_settings() {
    GucRegistry::define_bool_guc(
        c"lakeshared.batch_scheduling",
        c"Keeps a busy backend from preempting other processes when it wakes up.",
        c"",
        &USES_BATCH_SCHEDULING,
        GucContext::SuBackend,
        GucFlags::empty(),
    );
    GucRegistry::define_bool_guc(
        c"lakeshared.private_huge_pages",
        c"Moves the server's code, and the heap of a busy backend, into huge pages.",
        c"",
        &USES_PRIVATE_HUGE_PAGES,
        GucContext::Postmaster,
        GucFlags::empty(),
    );
    GucRegistry::define_int_guc(
        c"lakeshared.busy_commit_rate",
        c"Sets the write transactions per second from which a backend that commits often is busy.",
        c"-1 means 250 for each CPU.",
        &BUSY_RATE,
        -1,
        i32::MAX,
        GucContext::Suset,
        GucFlags::empty(),
    );
    if USES_PRIVATE_HUGE_PAGES.get() {
        remap_code();
        // Each backend's own allocations then start at a huge page.
        align_heap_end();
    }
}

/// The transaction must have an XID.
pub(crate) fn count_commit() {
    if COMMIT_COUNT.replace((COMMIT_COUNT.get() + 1) % COMMITS_PER_SAMPLE) != 0 {
        return;
    }
    // SAFETY: the function reads the backend's own state.
    let xid: u32 = unsafe { pg_sys::GetTopTransactionIdIfAny() }.into();
    if let Some((last_time, last_xid)) = LAST_SAMPLE.replace(Some((Instant::now(), xid))) {
        let min_rate = usize::try_from(BUSY_RATE.get());
        let min_rate = min_rate.unwrap_or_else(|_| BUSY_RATE_PER_CPU * get_cpu_count());
        let min_xid_count = min_rate as f64 * last_time.elapsed().as_secs_f64();
        apply_settings(f64::from(xid.wrapping_sub(last_xid)) >= min_xid_count);
    }
}

/// A scheduling policy that the operator has chosen stays.
fn apply_settings(is_busy: bool) {
    if USES_BATCH_SCHEDULING.get() && is_busy != HAS_BATCH_POLICY.get() {
        let (old_policy, policy) = match is_busy {
            true => (libc::SCHED_OTHER, libc::SCHED_BATCH),
            false => (libc::SCHED_BATCH, libc::SCHED_OTHER),
        };
        // SAFETY: both calls affect only this thread, and a failure leaves its policy unchanged.
        if unsafe {
            libc::sched_getscheduler(0) == old_policy
                && libc::sched_setscheduler(0, policy, &std::mem::zeroed()) == 0
        } {
            HAS_BATCH_POLICY.set(is_busy);
        }
    }
    if is_busy && USES_PRIVATE_HUGE_PAGES.get() && !HAS_COLLAPSED_HEAP.replace(true) {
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

/// Replaces the code of the executable with an anonymous copy, because few kernels can
/// put a file's pages into huge pages. A failure leaves them in place.
fn remap_code() -> Option<()> {
    let path = std::env::current_exe().ok()?;
    let code = find_huge_pages(|permissions, name| {
        permissions.starts_with("r-x") && path.as_os_str() == name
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
