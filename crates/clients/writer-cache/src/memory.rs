//! Memory that all processes of a writer share.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU64;

pub(crate) struct SharedWords {
    address: usize,
    word_count: usize,
}

impl SharedWords {
    /// Maps the start of `file`, or zeroed memory that forked processes inherit.
    pub(crate) fn map(word_count: usize, file: Option<&File>) -> io::Result<SharedWords> {
        let byte_count = word_count * size_of::<u64>();
        file.map_or(Ok(()), |file| file.set_len(byte_count as u64))?;
        // SAFETY: the kernel chooses the address, so no existing mapping changes.
        let pointer = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                byte_count,
                libc::PROT_READ | libc::PROT_WRITE,
                libc::MAP_SHARED | libc::MAP_NORESERVE | file.map_or(libc::MAP_ANONYMOUS, |_| 0),
                file.map_or(-1, File::as_raw_fd),
                0,
            )
        };
        if pointer == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(SharedWords {
            address: pointer.expose_provenance(),
            word_count,
        })
    }

    pub(crate) fn get_words(&self) -> &[AtomicU64] {
        let pointer = std::ptr::with_exposed_provenance(self.address);
        // SAFETY: the mapping has this length, is aligned to a page, and lasts as long as `self`.
        unsafe { std::slice::from_raw_parts(pointer, self.word_count) }
    }
}

impl Drop for SharedWords {
    fn drop(&mut self) {
        let pointer = std::ptr::with_exposed_provenance_mut(self.address);
        // SAFETY: no reference into the mapping outlives `self`.
        unsafe { libc::munmap(pointer, self.word_count * size_of::<u64>()) };
    }
}
