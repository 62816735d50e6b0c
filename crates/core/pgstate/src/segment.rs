//! One SLRU segment, in memory or in the process's spill file.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use lakeshared_types::{PAGE_SIZE, abort_on_panic};

pub(crate) const PAGES_PER_SEGMENT: u32 = 32;
pub(crate) const SEGMENT_BYTES: usize = PAGE_COUNT * PAGE_SIZE;
const PAGE_COUNT: usize = PAGES_PER_SEGMENT as usize;

static SPILL_FILE: OnceLock<SpillFile> = OnceLock::new();

/// Makes all states of this process keep their older multixacts in an unnamed file in `directory`.
/// Only the first successful call has an effect.
pub fn create_multixact_spill_file(directory: &Path) -> io::Result<()> {
    let spill_file = SpillFile::create(directory)?;
    SPILL_FILE.get_or_init(|| spill_file);
    Ok(())
}

#[derive(Debug)]
struct SpillFile {
    file: File,
    space: Mutex<FileSpace>,
}

#[derive(Debug, Default)]
struct FileSpace {
    free_offsets: Vec<u64>,
    end_offset: u64,
}

impl SpillFile {
    fn create(directory: &Path) -> io::Result<SpillFile> {
        Ok(SpillFile {
            file: tempfile::tempfile_in(directory)?,
            space: Mutex::default(),
        })
    }

    fn lock_space(&self) -> MutexGuard<'_, FileSpace> {
        self.space.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn allocate_offset(&self) -> u64 {
        let mut space = self.lock_space();
        let offset = space.free_offsets.pop().unwrap_or(space.end_offset);
        space.end_offset = space.end_offset.max(offset + SEGMENT_BYTES as u64);
        offset
    }

    fn write_segment(&'static self, data: &[u8]) -> io::Result<Segment> {
        let segment = SpilledSegment {
            spill_file: self,
            offset: self.allocate_offset(),
            checksums: compute_checksums(data),
        };
        self.file.write_all_at(data, segment.offset)?;
        Ok(Segment::Spilled(Arc::new(segment)))
    }
}

fn compute_checksums(data: &[u8]) -> [u32; PAGE_COUNT] {
    std::array::from_fn(|index| crc32c::crc32c(&data[index * PAGE_SIZE..][..PAGE_SIZE]))
}

#[derive(Debug)]
pub(crate) struct SpilledSegment {
    spill_file: &'static SpillFile,
    offset: u64,
    checksums: [u32; PAGE_COUNT],
}

impl SpilledSegment {
    fn read_pages(&self, indexes: Range<usize>) -> io::Result<Vec<u8>> {
        let mut data = vec![0; indexes.len() * PAGE_SIZE];
        let offset = self.offset + (indexes.start * PAGE_SIZE) as u64;
        self.spill_file.file.read_exact_at(&mut data, offset)?;
        let checksums = data.chunks(PAGE_SIZE).map(crc32c::crc32c);
        if checksums.ne(self.checksums[indexes].iter().copied()) {
            let message = format!("checksum mismatch at offset {offset}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(data)
    }
}

impl Drop for SpilledSegment {
    fn drop(&mut self) {
        self.spill_file.lock_space().free_offsets.push(self.offset);
    }
}

/// Holds `SEGMENT_BYTES`. Pages that PostgreSQL has not reached are zero.
#[derive(Clone, Debug)]
pub(crate) enum Segment {
    Resident(Vec<u8>),
    Spilled(Arc<SpilledSegment>),
}

impl Segment {
    pub(crate) fn is_resident(&self) -> bool {
        matches!(self, Segment::Resident(_))
    }

    /// A failed read of the spill file aborts the node, which loads its state again when it starts.
    #[inline]
    pub(crate) fn read_pages(&self, indexes: Range<usize>) -> Cow<'_, [u8]> {
        match self {
            Segment::Resident(data) => {
                data[indexes.start * PAGE_SIZE..indexes.end * PAGE_SIZE].into()
            }
            Segment::Spilled(segment) => {
                let _policy = abort_on_panic();
                let data = segment.read_pages(indexes);
                data.expect("cannot read the multixact spill file").into()
            }
        }
    }

    pub(crate) fn read_all_pages(&self) -> Cow<'_, [u8]> {
        self.read_pages(0..PAGE_COUNT)
    }

    /// Makes the segment resident.
    pub(crate) fn modify_page(&mut self, index: usize) -> &mut [u8] {
        match self {
            Segment::Resident(data) => &mut data[index * PAGE_SIZE..][..PAGE_SIZE],
            Segment::Spilled(_) => {
                *self = Segment::Resident(self.read_all_pages().into_owned());
                self.modify_page(index)
            }
        }
    }

    /// Returns `None` if the process has no spill file, or cannot write to it.
    pub(crate) fn create_spilled_copy(&self) -> Option<Segment> {
        match self {
            Segment::Resident(data) => SPILL_FILE.get()?.write_segment(data).ok(),
            Segment::Spilled(_) => Some(self.clone()),
        }
    }
}

impl PartialEq for Segment {
    fn eq(&self, other: &Segment) -> bool {
        match (self, other) {
            (Segment::Spilled(left), Segment::Spilled(right)) => left.checksums == right.checksums,
            _ => self.read_all_pages() == other.read_all_pages(),
        }
    }
}

impl Eq for Segment {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spill_file_reuses_freed_space_and_detects_corruption() {
        let spill_file = SpillFile::create(&std::env::temp_dir()).unwrap();
        let spill_file: &'static SpillFile = Box::leak(Box::new(spill_file));
        let write_segment = |byte| match spill_file.write_segment(&vec![byte; SEGMENT_BYTES]) {
            Ok(Segment::Spilled(segment)) => segment,
            result => panic!("{result:?}"),
        };
        let [first, second] = [1, 2].map(write_segment);
        drop(first);
        let third = write_segment(3);
        assert_eq!(third.offset, 0);
        (spill_file.file.write_all_at(&[0], PAGE_SIZE as u64)).unwrap();
        assert_eq!(third.read_pages(0..1).unwrap(), [3; PAGE_SIZE]);
        assert!(third.read_pages(0..2).is_err());
        assert_eq!(second.read_pages(1..2).unwrap(), [2; PAGE_SIZE]);
    }
}
