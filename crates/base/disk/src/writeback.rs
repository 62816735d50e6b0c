//! Writes of cache and temporary files that leave almost no dirty pages, and gradual deletion.
//!
//! The kernel otherwise collects gigabytes and writes them back at once, and a log node's sync on
//! the same disk waits behind them. See journal/storage-cache.md.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use nix::libc;

const WRITE_BYTES: usize = 256 << 10;
const MAX_IN_FLIGHT_BYTES: usize = 1 << 20;
const FREED_BYTES_PER_STEP: u64 = 1 << 20;
/// The pause after a step is this many times as long as the step.
const FREEING_PAUSE_FACTOR: u32 = 4;
/// The rest of a file is then freed at once, so that deletion keeps up with a bulk load.
const MAX_FREEING_DURATION: Duration = Duration::from_millis(60);

/// A written range of a file. It does not keep the file open.
#[derive(Debug)]
pub struct PendingWrite {
    file: Weak<File>,
    offset: u64,
    pub byte_count: usize,
}

/// The process's writes that may not have reached the device, oldest first.
static PENDING_WRITES: Mutex<VecDeque<PendingWrite>> = Mutex::new(VecDeque::new());

/// Writes `content` at `offset` and starts its writeback. It waits while the process has more than
/// 1 MiB of such writes to open files in flight. The content stays in the page cache, and is not
/// durable.
pub fn write_with_writeback(file: &Arc<File>, offset: u64, content: &[u8]) -> io::Result<()> {
    for (part, offset) in content
        .chunks(WRITE_BYTES)
        .zip((offset..).step_by(WRITE_BYTES))
    {
        file.write_all_at(part, offset)?;
        PendingWrite::new(file, offset, part.len()).start_writeback();
    }
    Ok(())
}

/// Frees the blocks of `file`, which is open for writing, in small steps. A file that still has a
/// name is left unchanged.
///
/// A file system that discards freed blocks would otherwise occupy the device for tens of
/// milliseconds when many files are deleted together. See journal/commit-isolation.md.
pub fn free_deleted_file(file: &File) -> io::Result<()> {
    let (metadata, start_time) = (file.metadata()?, Instant::now());
    let mut length = metadata.len();
    while metadata.nlink() == 0 && length > 0 {
        if start_time.elapsed() >= MAX_FREEING_DURATION {
            return file.set_len(0);
        }
        let step_time = Instant::now();
        length = length.saturating_sub(FREED_BYTES_PER_STEP);
        file.set_len(length)?;
        std::thread::sleep(MAX_FREEING_DURATION.min(step_time.elapsed() * FREEING_PAUSE_FACTOR));
    }
    Ok(())
}

impl PendingWrite {
    pub fn new(file: &Arc<File>, offset: u64, byte_count: usize) -> PendingWrite {
        PendingWrite {
            file: Arc::downgrade(file),
            offset,
            byte_count,
        }
    }

    pub fn is_part_of(&self, file: &Arc<File>) -> bool {
        std::ptr::eq(self.file.as_ptr(), Arc::as_ptr(file))
    }

    /// First waits until the process's other writes in flight leave room for this one.
    pub fn start_writeback(self) {
        let mut writes = PENDING_WRITES
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let mut in_flight_bytes: usize = writes.iter().map(|write| write.byte_count).sum();
        while in_flight_bytes + self.byte_count > MAX_IN_FLIGHT_BYTES
            && let Some(oldest) = writes.pop_front()
        {
            oldest.sync_range(libc::SYNC_FILE_RANGE_WAIT_BEFORE);
            in_flight_bytes -= oldest.byte_count;
        }
        self.sync_range(libc::SYNC_FILE_RANGE_WRITE);
        writes.push_back(self);
    }

    /// A failure is ignored, because the readers of these files verify checksums.
    fn sync_range(&self, flags: libc::c_uint) {
        if let Some(file) = self.file.upgrade() {
            let (offset, byte_count) = (self.offset as i64, self.byte_count as i64);
            // SAFETY: the call accesses no memory, and `file` keeps the descriptor open.
            unsafe { libc::sync_file_range(file.as_raw_fd(), offset, byte_count, flags) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_freed_only_after_its_last_name_is_removed() {
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let length = 2 * FREED_BYTES_PER_STEP + 1;
        file.set_len(length).unwrap();
        free_deleted_file(&file).unwrap();
        assert_eq!(file.metadata().unwrap().len(), length);
        path.close().unwrap();
        free_deleted_file(&file).unwrap();
        assert_eq!(file.metadata().unwrap().len(), 0);
    }
}
