//! Tells the kernel's scheduler which threads need low latency.

use std::cell::Cell;
use std::sync::OnceLock;

use nix::libc;

/// It must be below the kernel's default slice, which is at least 0.7 ms.
const LATENCY_SENSITIVE_SLICE_NANOS: u64 = 300_000;
const SHORT_QUERY_SLICE_NANOS: u64 = 500_000;
/// It exceeds the kernel's default slice, which is at most 3 ms, so a backend on the same cores
/// preempts the thread.
const COMPUTE_SLICE_NANOS: u64 = 3_500_000;
/// In CPU time on all cores.
const MAX_SHORT_QUERY_NANOS: u64 = 50_000_000;
/// A compute thread gets a ninth of the others' weight, so ingest keeps up on saturated cores.
const COMPUTE_NICE_INCREMENT: i32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadClass {
    /// Runs briefly after each wake-up, as WAL ingest and network threads do.
    LatencySensitive,
    Compute,
}

/// Applies to this thread and to those that it starts later. From Linux 6.12 on, a waking thread
/// preempts one with a longer slice. An older kernel ignores the slice, and a failure only leaves the
/// default. A compute thread cannot regain its weight.
pub fn set_thread_class(class: ThreadClass) {
    static BASE_NICE: OnceLock<i32> = OnceLock::new();
    update_attributes(|attributes| {
        let nice = *BASE_NICE.get_or_init(|| attributes.sched_nice);
        (attributes.sched_runtime, attributes.sched_nice) = match class {
            ThreadClass::LatencySensitive => (LATENCY_SENSITIVE_SLICE_NANOS, nice),
            ThreadClass::Compute => (COMPUTE_SLICE_NANOS, nice + COMPUTE_NICE_INCREMENT),
        };
    });
}

/// Lets a compute thread that starts to work for a short query preempt those of long queries, also
/// in other processes. See `journal/kernel-slices.md`.
pub fn set_worker_slice(query_cost_nanos: u64) {
    thread_local! {
        static SLICE_NANOS: Cell<u64> = const { Cell::new(COMPUTE_SLICE_NANOS) };
    }
    let slice_nanos = match query_cost_nanos < MAX_SHORT_QUERY_NANOS {
        true => SHORT_QUERY_SLICE_NANOS,
        false => COMPUTE_SLICE_NANOS,
    };
    if SLICE_NANOS.replace(slice_nanos) != slice_nanos {
        update_attributes(|attributes| attributes.sched_runtime = slice_nanos);
    }
}

fn update_attributes(update: impl FnOnce(&mut libc::sched_attr)) {
    // SAFETY: All fields are integers. Both calls address the calling thread, and access at most
    // the given size of `attributes`.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            update(&mut attributes);
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
