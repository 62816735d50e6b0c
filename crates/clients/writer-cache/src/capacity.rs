//! Shrinks the cache, one way at a time, while its disk is nearly full or too slow.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lakeshared_disk::measure_disk_space;

use crate::files::{CacheFiles, Counters};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const HEAT_HALF_LIFE: Duration = Duration::from_secs(120);
/// A disk whose mean access takes longer is overloaded, and storage nodes answer sooner.
const MAX_MEAN_IO_DURATION: Duration = Duration::from_millis(3);
/// The disk must be too slow in this many intervals in a row, so one stall discards nothing.
const MIN_SLOW_INTERVAL_COUNT: u32 = 5;
const IO_INTERVAL: Duration = Duration::from_secs(1);
const MIN_INTERVAL_IO_COUNT: u64 = 100;
const GROWTH_DELAY: Duration = Duration::from_secs(600);

/// The number of accesses so far, and their nanoseconds.
fn read_io_totals(counters: &Counters) -> (u64, u64) {
    let count = counters.hit_count.load(Relaxed) + counters.write_count.load(Relaxed);
    (count, counters.io_nanoseconds.load(Relaxed))
}

pub fn adjust_capacity(files: &CacheFiles, is_stopped: impl Fn() -> bool) {
    while files.is_empty() && !is_stopped() {
        std::thread::sleep(CHECK_INTERVAL);
    }
    let [mut decay_time, mut io_time, mut change_time] = [Instant::now(); 3];
    let (mut io_totals, mut slow_interval_count) = (read_io_totals(files.get_counters()), 0);
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        if decay_time.elapsed() >= HEAT_HALF_LIFE {
            decay_time = Instant::now();
            files.index.halve_heats();
        }
        if io_time.elapsed() >= IO_INTERVAL {
            io_time = Instant::now();
            let (old_count, old_nanoseconds) =
                std::mem::replace(&mut io_totals, read_io_totals(files.get_counters()));
            let count = io_totals.0 - old_count;
            let is_slow = count >= MIN_INTERVAL_IO_COUNT
                && Duration::from_nanos((io_totals.1 - old_nanoseconds) / count)
                    > MAX_MEAN_IO_DURATION;
            slow_interval_count = if is_slow { slow_interval_count + 1 } else { 0 };
        }
        let free_bytes = measure_disk_space(&files.directory).map_or(0, |space| space.free_bytes);
        let mut way_count = files.usable_way_count.lock();
        if is_stopped() {
            return;
        } else if free_bytes < files.size.reserve_bytes
            || slow_interval_count >= MIN_SLOW_INTERVAL_COUNT
        {
            (change_time, slow_interval_count) = (Instant::now(), 0);
            *way_count = way_count.saturating_sub(1);
            // The next check repeats a failed truncation, if space is still short.
            let _ = files.remove_way(*way_count);
        } else if change_time.elapsed() >= GROWTH_DELAY && free_bytes > 2 * files.size.reserve_bytes
        {
            change_time = Instant::now();
            *way_count = files.index.way_count.min(*way_count + 1);
        }
    }
}
