//! The clock on which leases are measured.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// Returns the time on `CLOCK_BOOTTIME`, which is shared by the processes of a machine and keeps
/// running while the machine is suspended. The call does not enter the kernel.
pub fn read_boot_clock() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME);
    time.expect("Linux supports CLOCK_BOOTTIME").into()
}
