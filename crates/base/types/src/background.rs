//! Keeps long computations from delaying the threads that a commit waits for.
//!
//! A nice value counts only within the node's session or control group. A thread of another group
//! that wakes up on the same CPU can wait until the next timer tick, which is up to 4 ms away. So a
//! background thread also yields, which keeps its share of the CPU because its time slice is just as
//! short. See journal/commit-isolation.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

const NICE_VALUE: i32 = 10;
const TIME_SLICE: Duration = Duration::from_micros(200);

thread_local! {
    static SLICE_START_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Makes the calling thread, and the threads that it starts, background threads. That cannot be
/// undone. A failure leaves the thread unchanged, and Linux before 6.12 ignores the time slice.
pub fn lower_thread_priority() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: NICE_VALUE,
        sched_priority: 0,
        sched_runtime: TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Yields the CPU if this is a background thread and its time slice is over. It reads the clock, so
/// call it after each few microseconds to few hundred microseconds of work.
pub fn yield_expired_slice() {
    if SLICE_START_TIME.get().elapsed() >= TIME_SLICE {
        // SAFETY: the call accesses no memory.
        if unsafe { libc::sched_getscheduler(0) } == libc::SCHED_BATCH {
            std::thread::yield_now();
        }
        SLICE_START_TIME.set(Instant::now());
    }
}
