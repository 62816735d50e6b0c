//! Writes the local WAL files to the disk in small pieces, and frees them likewise.
//!
//! Nothing syncs these files. So the kernel would write all that have expired in one burst every
//! 5 s, and a log node on the same disk would wait behind it. The same holds for the
//! hundreds of megabytes that each checkpoint deletes. See journal/commit-isolation.md.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use lakeshared_disk::free_deleted_file;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_pgformat::wal::{WAL_SEGMENT_SIZE, get_segment_file_name};
use lakeshared_types::Lsn;

use crate::shared::Shared;

const DIRTY_EXPIRY_PATH: &str = "/proc/sys/vm/dirty_expire_centisecs";
const DEFAULT_DIRTY_EXPIRY: Duration = Duration::from_secs(30);
/// Bounds the memory of the samples.
const MAX_DIRTY_EXPIRY: Duration = Duration::from_secs(3600);
/// It divides the segment size.
const PIECE_BYTES: u64 = 128 << 10;
/// Twice the default `max_wal_size`.
const MAX_OPEN_SEGMENT_COUNT: usize = 128;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Returns an age just below that at which the kernel writes a dirty file. A file that a checkpoint
/// deletes sooner never reaches the disk.
pub(crate) fn read_writeback_age() -> Duration {
    let text = std::fs::read_to_string(DIRTY_EXPIRY_PATH).unwrap_or_default();
    let expiry = (text.trim().parse()).map_or(DEFAULT_DIRTY_EXPIRY, |centiseconds: u32| {
        Duration::from_millis(10) * centiseconds
    });
    expiry.min(MAX_DIRTY_EXPIRY) * 5 / 6
}

pub(crate) fn start_writeback(shared: &'static Shared) -> std::io::Result<()> {
    spawn_without_signals("wal-writeback", move || write_old_wal(shared)).map(drop)
}

fn write_old_wal(shared: &Shared) -> ! {
    let (mut samples, mut segments) = (VecDeque::new(), WrittenSegments::default());
    let writeback_age = read_writeback_age();
    let mut next_piece = shared.get_visible_lsn() / PIECE_BYTES;
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        samples.push_back((Instant::now(), shared.get_visible_lsn() / PIECE_BYTES));
        while let Some((_, end_piece)) =
            samples.pop_front_if(|(time, _)| time.elapsed() >= writeback_age)
        {
            for piece in next_piece..end_piece {
                segments.write_piece(Lsn(piece * PIECE_BYTES));
                segments.free_deleted_segment();
            }
            next_piece = end_piece;
        }
        segments.free_deleted_segment();
    }
}

/// Segment numbers and files, oldest first. While a file is open, its deletion frees no blocks.
#[derive(Default)]
struct WrittenSegments(VecDeque<(u64, File)>);

impl WrittenSegments {
    /// A failure leaves the piece to the kernel.
    fn write_piece(&mut self, lsn: Lsn) {
        let number = lsn.0 / WAL_SEGMENT_SIZE;
        let file = match self
            .0
            .pop_back_if(|(last_number, _)| *last_number == number)
        {
            Some((_, file)) => Ok(file),
            None => File::options()
                .write(true)
                .open(format!("pg_wal/{}", get_segment_file_name(lsn))),
        };
        if let Ok(file) = file {
            let (offset, byte_count) = ((lsn.0 % WAL_SEGMENT_SIZE) as i64, PIECE_BYTES as i64);
            let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            // SAFETY: the descriptor is open, and the call accesses no memory of this process.
            unsafe { libc::sync_file_range(file.as_raw_fd(), offset, byte_count, flags) };
            self.0.truncate(MAX_OPEN_SEGMENT_COUNT - 1);
            self.0.push_back((number, file));
        }
    }

    /// A failure leaves the rest of the file to its closing.
    fn free_deleted_segment(&mut self) {
        let has_name = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        if let Some((_, file)) = self.0.pop_front_if(|(_, file)| !has_name(file)) {
            let _ = free_deleted_file(&file);
        }
    }
}
