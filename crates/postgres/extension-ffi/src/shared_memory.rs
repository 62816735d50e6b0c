//! Memory that the postmaster maps and its children inherit.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use nix::sys::time::TimeSpec;

/// Returns zeroed memory that is never unmapped. It is anonymous unless `file` backs it.
fn map_bytes(byte_count: usize, file: Option<&File>) -> io::Result<*mut libc::c_void> {
    let anonymous_flag = file.map_or(libc::MAP_ANONYMOUS, |_| 0);
    // SAFETY: the kernel chooses the address, so no existing mapping changes.
    let address = unsafe {
        libc::mmap(
            std::ptr::null_mut(),
            byte_count,
            libc::PROT_READ | libc::PROT_WRITE,
            libc::MAP_SHARED | libc::MAP_NORESERVE | anonymous_flag,
            file.map_or(-1, File::as_raw_fd),
            0,
        )
    };
    if address == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    Ok(address)
}

/// `T` must consist of atomics, so that other processes can change it.
pub fn share_value<T: Sync>(value: T) -> io::Result<&'static T> {
    let pointer = map_bytes(size_of::<T>(), None)?.cast::<T>();
    // SAFETY: the mapping is large enough, aligned to a page and permanent.
    unsafe {
        pointer.write(value);
        Ok(&*pointer)
    }
}

pub fn map_words(word_count: usize, file: Option<&File>) -> io::Result<&'static [AtomicU64]> {
    let pointer = map_bytes(word_count * size_of::<u64>(), file)?;
    // SAFETY: the mapping is large enough, aligned, permanent and zeroed.
    Ok(unsafe { std::slice::from_raw_parts(pointer.cast(), word_count) })
}

/// Wakes the processes that wait for a change of other shared variables.
#[derive(Default)]
pub struct Notifier {
    sequence_number: AtomicU32,
    waiter_count: AtomicU32,
}

impl Notifier {
    /// Must follow the change.
    pub fn notify_all(&self) {
        self.sequence_number.fetch_add(1, SeqCst);
        if self.waiter_count.load(SeqCst) > 0 {
            self.call_futex(libc::FUTEX_WAKE, i32::MAX as u32, Duration::ZERO);
        }
    }

    /// Returns true if `is_ready` does. Otherwise it sleeps until a notification, a signal or
    /// `timeout`, and returns false.
    pub fn check_or_wait(&self, is_ready: impl Fn() -> bool, timeout: Duration) -> bool {
        let sequence_number = self.sequence_number.load(SeqCst);
        if is_ready() {
            return true;
        }
        self.waiter_count.fetch_add(1, SeqCst);
        self.call_futex(libc::FUTEX_WAIT, sequence_number, timeout);
        self.waiter_count.fetch_sub(1, SeqCst);
        false
    }

    fn call_futex(&self, operation: i32, value: u32, timeout: Duration) {
        let (word, timeout) = (&self.sequence_number, TimeSpec::from_duration(timeout));
        let timeout: &libc::timespec = timeout.as_ref();
        // SAFETY: both pointers are valid for the duration of the call.
        unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), operation, value, timeout) };
    }
}
