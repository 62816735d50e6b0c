//! Times a log node's kind of sync while a burst of cache files goes to the same disk.
//!
//! Usage: `measure_writeback DIRECTORY BURST_MIB`. The cache holds half of the burst, so it also evicts.

use std::error::Error;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use lakeshared_bucket::Bucket;
use lakeshared_lake::{CachePriority, FileCache};

const FILE_MIB: u64 = 32;
const SEGMENT_BYTES: usize = 16 << 20;
const APPEND_BYTES: usize = 8 << 10;
const APPEND_INTERVAL: Duration = Duration::from_micros(500);

/// Overwrites and syncs parts of `segment` until `run_burst` returns.
fn measure_syncs(
    label: &str,
    segment: &File,
    run_burst: impl FnOnce() -> io::Result<()> + Send,
) -> io::Result<()> {
    let (mut durations, start_time) = (Vec::new(), Instant::now());
    std::thread::scope(|scope| {
        let burst = scope.spawn(run_burst);
        while durations.is_empty() || !burst.is_finished() {
            let (offset, append_time) = (
                durations.len() * APPEND_BYTES % SEGMENT_BYTES,
                Instant::now(),
            );
            segment.write_all_at(&[1; APPEND_BYTES], offset as u64)?;
            segment.sync_data()?;
            durations.push(append_time.elapsed());
            std::thread::sleep(APPEND_INTERVAL);
        }
        burst.join().expect("the burst's thread panicked")
    })?;
    durations.sort_unstable();
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!(
        "{label}: {:.1?}; sync p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}",
        start_time.elapsed()
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent_directory, burst_mib] = &arguments[..] else {
        return Err("usage: measure_writeback DIRECTORY BURST_MIB".into());
    };
    let (directory, burst_mib) = (
        tempfile::tempdir_in(parent_directory)?,
        burst_mib.parse::<u64>()?,
    );
    let mut content = vec![0; (FILE_MIB << 20) as usize];
    rand::fill(&mut content[..]);
    let segment = tempfile::tempfile_in(&directory)?;
    segment.write_all_at(&content[..SEGMENT_BYTES], 0)?;
    segment.sync_all()?;

    measure_syncs("no burst", &segment, || {
        std::thread::sleep(Duration::from_secs(2));
        Ok(())
    })?;
    let cache = FileCache::open(
        Bucket::create_in_memory()?,
        directory.path(),
        (burst_mib / 2) << 20,
    )?;
    measure_syncs("cache", &segment, || {
        let write_file = |index: u64| {
            (cache.get_local_files()).write_range(
                &index.to_string(),
                0,
                &content,
                CachePriority::Normal,
            )
        };
        let is_written = (0..burst_mib / FILE_MIB).all(write_file);
        is_written
            .then_some(())
            .ok_or_else(|| io::Error::other("the cache refused a file"))
    })?;
    let mut file = tempfile::tempfile_in(&directory)?;
    measure_syncs("buffered writes, written back at once", &segment, || {
        (0..burst_mib / FILE_MIB).try_for_each(|_| file.write_all(&content))?;
        file.sync_data()
    })?;
    Ok(())
}
