//! A shared array in an unnamed sparse file, so that the kernel can evict its old entries.
//!
//! On a full disk, a write to a mapped hole raises SIGBUS, and on tmpfs so does a read. So only
//! chunks with allocated disk space are accessed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use lakeshared_extension_ffi::shared_memory::map_words;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};

const WORD_COUNT: u64 = 1 << 32;
/// It divides `WORD_COUNT`, and a chunk is a multiple of every page size.
const WORDS_PER_CHUNK: u64 = 1 << 16;
const CHUNK_COUNT: u64 = WORD_COUNT / WORDS_PER_CHUNK;
const CHUNK_BYTES: u64 = WORDS_PER_CHUNK * size_of::<u64>() as u64;

/// 2^32 words, initially zero. Indexes wrap around.
pub(crate) struct SparseArray {
    file: File,
    words: &'static [AtomicU64],
    /// By chunk: 1 if its disk space is allocated, or else 0.
    allocation_flags: &'static [AtomicU64],
}

fn get_chunk(index: u64) -> u64 {
    index / WORDS_PER_CHUNK % CHUNK_COUNT
}

impl SparseArray {
    pub(crate) fn create(directory: &Path) -> io::Result<SparseArray> {
        let file = tempfile::tempfile_in(directory)?;
        file.set_len(CHUNK_COUNT * CHUNK_BYTES)?;
        Ok(SparseArray {
            words: map_words(WORD_COUNT as usize, Some(&file))?,
            allocation_flags: map_words(CHUNK_COUNT as usize, None)?,
            file,
        })
    }

    fn get_word(&self, index: u64) -> &AtomicU64 {
        &self.words[(index % WORD_COUNT) as usize]
    }

    fn get_allocation_flag(&self, index: u64) -> &AtomicU64 {
        &self.allocation_flags[get_chunk(index) as usize]
    }

    pub(crate) fn load_word(&self, index: u64) -> u64 {
        match self.get_allocation_flag(index).load(Acquire) {
            0 => 0,
            _ => self.get_word(index).load(Acquire),
        }
    }

    /// Fails if the word's chunk needs disk space that is not available.
    pub(crate) fn store_word(&self, index: u64, value: u64) -> io::Result<()> {
        if self.get_allocation_flag(index).load(Acquire) == 0 {
            self.allocate_chunk(get_chunk(index))?;
            self.get_allocation_flag(index).store(1, Release);
        }
        self.get_word(index).store(value, Release);
        Ok(())
    }

    fn allocate_chunk(&self, chunk: u64) -> io::Result<()> {
        let offset = (chunk * CHUNK_BYTES).cast_signed();
        loop {
            match fallocate(
                &self.file,
                FallocateFlags::empty(),
                offset,
                CHUNK_BYTES.cast_signed(),
            ) {
                Ok(()) | Err(Errno::EOPNOTSUPP) => return Ok(()),
                Err(Errno::EINTR) => {}
                Err(errno) => {
                    let message = format!(
                        "could not allocate {CHUNK_BYTES} bytes of transaction history in the data directory: {errno}"
                    );
                    return Err(io::Error::new(io::Error::from(errno).kind(), message));
                }
            }
        }
    }

    /// Frees disk space. Any word below `indexes.end` can become zero, and must not be stored to
    /// concurrently.
    pub(crate) fn discard_words(&self, indexes: Range<u64>) {
        for chunk in indexes.start / WORDS_PER_CHUNK..indexes.end / WORDS_PER_CHUNK {
            let first_index = chunk * WORDS_PER_CHUNK;
            self.get_allocation_flag(first_index).store(0, Release);
            let address = self.get_word(first_index).as_ptr().cast();
            // SAFETY: the range lies within the mapping, and zero is a valid value of an atomic.
            unsafe { libc::madvise(address, CHUNK_BYTES as usize, libc::MADV_REMOVE) };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn store_allocates_its_whole_chunk_and_load_allocates_nothing() {
        let array = SparseArray::create(&std::env::temp_dir()).unwrap();
        let get_allocated_bytes = || array.file.metadata().unwrap().blocks() * 512;
        assert_eq!((array.load_word(5), get_allocated_bytes()), (0, 0));
        array.store_word(5, 7).unwrap();
        assert_eq!(array.load_word(WORD_COUNT + 5), 7);
        assert!(get_allocated_bytes() >= CHUNK_BYTES);
        array.discard_words(0..WORDS_PER_CHUNK);
        assert_eq!(array.load_word(5), 0);
        array.store_word(6, 8).unwrap();
        assert!(get_allocated_bytes() >= CHUNK_BYTES);
    }

    #[test]
    fn failed_allocation_is_an_error() {
        let mut array = SparseArray::create(&std::env::temp_dir()).unwrap();
        array.store_word(0, 1).unwrap();
        // `fallocate` fails on a read-only file descriptor.
        array.file = File::open(std::env::current_exe().unwrap()).unwrap();
        array.store_word(WORDS_PER_CHUNK - 1, 2).unwrap();
        let error = array.store_word(WORDS_PER_CHUNK, 3).unwrap_err();
        assert!(error.to_string().starts_with("could not allocate"));
        assert_eq!(array.load_word(WORDS_PER_CHUNK), 0);
    }
}
