//! Intermediate rows on the local disk.
//!
//! A spill file has no name and is read only by the process that wrote it, so it needs no version,
//! and it disappears with its query or with a crash. Each chunk has a checksum.
//!
//! The newest chunks stay in the page cache without writeback, so most never reach the device.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_disk::PendingWrite;
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_plan::ScanError;
use lakeshared_scheduler::{ExecutionContext, Reservation, run_blocking, yield_if_due};
use parking_lot::Mutex;

use crate::Result;
use crate::chunk::Chunk;

/// The writing thread can be preempted after this many bytes.
const WRITE_BYTES: usize = 256 << 10;
/// The dirty pages of a node's spill files take at most this part of its query memory, and this size.
const DIRTY_MEMORY_DIVISOR: usize = 2;
const MAX_DIRTY_BYTES: usize = 1 << 30;
/// It is below the age at which the kernel writes all dirty pages of a file back at once.
const MAX_DIRTY_AGE: Duration = Duration::from_secs(15);

/// The writes to a node's open spill files whose writeback has not started.
#[derive(Debug)]
struct DirtyWrites {
    /// The oldest is first.
    writes: VecDeque<(Instant, PendingWrite)>,
    byte_count: usize,
    limit_bytes: usize,
}

impl DirtyWrites {
    fn add_write(&mut self, write: PendingWrite) {
        self.byte_count += write.byte_count;
        self.writes.push_back((Instant::now(), write));
    }

    /// Removes the oldest write if the size or the age is beyond its limit.
    fn pop_due_write(&mut self) -> Option<PendingWrite> {
        let is_full = self.byte_count > self.limit_bytes;
        let (_, write) =
            (self.writes).pop_front_if(|(time, _)| is_full || time.elapsed() > MAX_DIRTY_AGE)?;
        self.byte_count -= write.byte_count;
        Some(write)
    }

    fn remove_file(&mut self, file: &Arc<File>) {
        self.writes.retain(|(_, write)| !write.is_part_of(file));
        self.byte_count = self.writes.iter().map(|(_, write)| write.byte_count).sum();
    }
}

/// An append-only file of chunks. Any number of threads can write and read it at once.
#[derive(Debug)]
pub struct SpillFile {
    file: Arc<File>,
    /// The length of the file, and the spill space that covers it.
    end: Mutex<(u64, Reservation)>,
    dirty_writes: Arc<Mutex<DirtyWrites>>,
}

/// The location of a chunk in its [`SpillFile`].
#[derive(Clone, Copy, Debug)]
pub struct SpilledChunk {
    pub byte_count: usize,
    offset: u64,
    checksum: u32,
}

impl SpillFile {
    /// Fails if the node has no spill directory.
    pub fn create(context: &ExecutionContext) -> Result<SpillFile> {
        let (directory, reservation) = context.get_spill_space().ok_or_else(|| {
            ScanError::Overloaded(
                "the query exceeds its memory limit on a scan node that has no spill directory"
                    .into(),
            )
        })?;
        // The directory can have been deleted since the node started.
        std::fs::create_dir_all(directory).map_err(create_io_error)?;
        Ok(SpillFile {
            file: Arc::new(tempfile::tempfile_in(directory).map_err(create_io_error)?),
            end: Mutex::new((0, reservation)),
            dirty_writes: context.get_node_resources().get_operator_state(|limits| {
                Mutex::new(DirtyWrites {
                    writes: VecDeque::new(),
                    byte_count: 0,
                    limit_bytes: MAX_DIRTY_BYTES
                        .min(limits.memory_limit_bytes / DIRTY_MEMORY_DIVISOR),
                })
            }),
        })
    }

    pub fn write_chunk(&self, chunk: &Chunk) -> Result<SpilledChunk> {
        let buffer = Vec::with_capacity(chunk.get_byte_size());
        let bytes = postcard::to_extend(chunk, buffer).map_err(create_invalid_data_error)?;
        let offset = {
            let (file_len, reservation) = &mut *self.end.lock();
            reservation.grow(bytes.len())?;
            std::mem::replace(file_len, *file_len + bytes.len() as u64)
        };
        for (part, offset) in (bytes.chunks(WRITE_BYTES)).zip((offset..).step_by(WRITE_BYTES)) {
            yield_if_due();
            self.write_bytes(offset, part).map_err(create_io_error)?;
        }
        Ok(SpilledChunk {
            byte_count: bytes.len(),
            offset,
            checksum: crc32c::crc32c(&bytes),
        })
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        (self.dirty_writes.lock()).add_write(PendingWrite::new(&self.file, offset, bytes.len()));
        // A small spill must not wait for the old writes of a large one.
        let mut remaining_bytes = 2 * bytes.len();
        let pop_due_write = || self.dirty_writes.lock().pop_due_write();
        while remaining_bytes > 0
            && let Some(write) = pop_due_write()
        {
            remaining_bytes = remaining_bytes.saturating_sub(write.byte_count);
            run_blocking(|| write.start_writeback());
        }
        Ok(())
    }

    pub fn read_chunk(&self, location: &SpilledChunk) -> Result<Chunk> {
        let mut bytes = vec![0; location.byte_count];
        (self.file.read_exact_at(&mut bytes, location.offset)).map_err(create_io_error)?;
        if crc32c::crc32c(&bytes) != location.checksum {
            return Err(create_invalid_data_error(format!(
                "the chunk at offset {} of a spill file has a wrong checksum",
                location.offset
            )));
        }
        postcard::from_bytes(&bytes).map_err(create_invalid_data_error)
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.dirty_writes.lock().remove_file(&self.file);
    }
}

/// The row path would move the load of a query that spills to PostgreSQL.
fn create_io_error(error: std::io::Error) -> ScanError {
    ScanError::Overloaded(format!("cannot use a spill file on a scan node: {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lakeshared_columnar::Column;

    use super::*;
    use crate::tests::harness::create_context;
    use lakeshared_scheduler::{NodeLimits, NodeResources};

    fn create_chunk() -> Chunk {
        let integers: Vec<i64> = (0..1000).rev().collect();
        Chunk {
            row_count: integers.len(),
            columns: vec![Arc::new(Column::from_integers(&integers, None, None))],
        }
    }

    #[test]
    fn chunks_are_checksummed_and_count_against_the_spill_limit() {
        let node = Arc::new(NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            spill_limit_bytes: 5000,
            ..NodeLimits::default()
        }));
        let file = SpillFile::create(&create_context(0).with_node_resources(node.clone())).unwrap();
        let chunk = create_chunk();
        let [first, second] = [(); 2].map(|()| file.write_chunk(&chunk).unwrap());
        assert!(matches!(
            file.write_chunk(&chunk),
            Err(ScanError::Overloaded(_))
        ));
        file.file.write_all_at(&[0xff], 100).unwrap();
        assert!(matches!(
            file.read_chunk(&first),
            Err(ScanError::Internal(_))
        ));
        assert_eq!(file.read_chunk(&second).unwrap().columns, chunk.columns);
        drop(file);
        assert_eq!(node.get_spilled_bytes(), 0);
    }

    #[test]
    fn dirty_pages_are_bounded_and_end_with_their_file() {
        let node = Arc::new(NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            memory_limit_bytes: 20_000,
            ..NodeLimits::default()
        }));
        let context = create_context(0).with_node_resources(node);
        let [old_file, new_file] = [(); 2].map(|()| SpillFile::create(&context).unwrap());
        let write_chunk = |file: &SpillFile| file.write_chunk(&create_chunk()).unwrap();
        (0..20).for_each(|_| _ = write_chunk(&old_file));
        let location = write_chunk(&new_file);
        assert!((8000..=10_000).contains(&new_file.dirty_writes.lock().byte_count));
        drop(old_file);
        assert_eq!(new_file.dirty_writes.lock().byte_count, location.byte_count);
    }
}
