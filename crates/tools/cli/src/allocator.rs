//! The memory allocator. A scan node has hundreds of threads, so the allocator must keep little for
//! each. `journal/memory-grants.md` has the comparison with mimalloc.

use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The `narenas` of [`OPTIONS`].
const ARENA_COUNT: usize = 16;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Free memory returns to the kernel within two seconds, also on an idle node. Without huge pages, or
/// with the default of returning large blocks at once, page faults double the CPU time of a join.
const OPTIONS: &std::ffi::CStr = c"background_thread:true,max_background_threads:1,\
    dirty_decay_ms:2000,narenas:16,oversize_threshold:0,thp:always,\
    tcache_nslots_small_max:64,tcache_nslots_large:8";

// SAFETY: jemalloc declares this symbol as a weak `const char *`, and nothing else defines it.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS_POINTER: &u8 = &OPTIONS.to_bytes_with_nul()[0];

/// Keeps free pages for 20 s, in which the next large query usually needs them. That saves a scan
/// node an eighth of its CPU time; see `journal/main-job.md`.
pub fn delay_purging() {
    for index in 0..ARENA_COUNT {
        let mut milliseconds: isize = 20_000;
        // The first name applies to the arenas that do not exist yet.
        for name in ["arenas", &format!("arena.{index}")] {
            let name = format!("{name}.dirty_decay_ms\0");
            let (value, size) = ((&raw mut milliseconds).cast(), size_of::<isize>());
            // SAFETY: `name` ends with a NUL byte, and the command reads one `ssize_t`.
            unsafe {
                tikv_jemalloc_sys::mallctl(
                    name.as_ptr().cast(),
                    null_mut(),
                    null_mut(),
                    value,
                    size,
                )
            };
        }
    }
}

/// Returns the free pages of one arena after another to the kernel, while `is_needed` is true.
pub fn purge_free_memory(is_needed: &dyn Fn() -> bool) {
    static NEXT_INDEX: AtomicUsize = AtomicUsize::new(0);
    for _ in (0..ARENA_COUNT).take_while(|_| is_needed()) {
        let index = NEXT_INDEX.fetch_add(1, Ordering::Relaxed) % ARENA_COUNT;
        let name = format!("arena.{index}.purge\0");
        // SAFETY: `name` ends with a NUL byte, and the command reads and writes no value.
        unsafe {
            tikv_jemalloc_sys::mallctl(name.as_ptr().cast(), null_mut(), null_mut(), null_mut(), 0)
        };
    }
}
