//! Tells the kernel's scheduler which threads need low latency.

use nix::libc;

/// It must be below the kernel's default slice, which is at least 0.7 ms.
const LATENCY_SENSITIVE_SLICE_NANOS: u64 = 300_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadClass {
    /// Runs briefly after each wake-up, as WAL ingest and network threads do.
    LatencySensitive,
    Compute,
}

/// Applies to this thread and to those that it starts later. From Linux 6.12 on, a waking thread
/// preempts one with a longer slice. Weights do not change, so no other process loses CPU time. An
/// older kernel ignores the slice, and a failure only leaves the default.
pub fn set_thread_class(class: ThreadClass) {
    // SAFETY: All fields are integers. Both calls address the calling thread, and access at most
    // the given size of `attributes`.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of::<libc::sched_attr>();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            attributes.sched_runtime = match class {
                ThreadClass::LatencySensitive => LATENCY_SENSITIVE_SLICE_NANOS,
                ThreadClass::Compute => 0,
            };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
