//! Keeps the allocator's free pages from raising the resident memory above the node's limits.
//!
//! The allocator keeps them for 20 seconds, in which spilling queries free several times their
//! limit. See `journal/memory-grants.md`.

use std::time::Duration;

use lakeshared_scheduler::{ThreadClass, set_thread_class};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The code, the threads and their caches can take this much, whatever the limits are.
const MIN_LIMIT_BYTES: usize = 512 << 20;

/// Returns free pages to the kernel, in steps, while its argument returns true.
pub type PurgeFunction = fn(&dyn Fn() -> bool);

pub fn start_purging(limit_bytes: usize, purge_free_memory: PurgeFunction) -> std::io::Result<()> {
    let is_over_limit = move || read_resident_bytes() > Some(limit_bytes.max(MIN_LIMIT_BYTES));
    let purge_forever = move || {
        set_thread_class(ThreadClass::Compute);
        loop {
            std::thread::sleep(POLL_INTERVAL);
            purge_free_memory(&is_over_limit);
        }
    };
    let builder = std::thread::Builder::new().name("scan-purge".to_owned());
    builder.spawn(purge_forever).map(drop)
}

fn read_resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(value.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}
