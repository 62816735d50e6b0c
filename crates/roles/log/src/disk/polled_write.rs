//! Durable writes whose completion the caller can poll for, through Linux's native asynchronous I/O.
//!
//! `pwrite` and `fdatasync` each put the thread to sleep. `io_uring` would also avoid that, but
//! container runtimes block it by default. See journal/commit-latency.md.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use lakeshared_log_client::{BusyPoll, get_cpu_count};
use nix::errno::Errno;
use nix::libc::{self, c_long};

/// `IOCB_CMD_PWRITE`.
const WRITE_OPCODE: u16 = 1;
const REQUEST_COUNT: c_long = 1;

/// The kernel's `io_event`.
#[repr(C)]
#[derive(Default)]
struct Completion {
    user_data: u64,
    request: u64,
    /// The number of bytes written, or a negated error number.
    result: i64,
    secondary_result: i64,
}

pub(super) struct PolledWriter {
    context: libc::c_ulong,
    busy_poll: BusyPoll,
}

impl PolledWriter {
    /// Returns `None` if `window` is zero or the kernel refuses asynchronous I/O.
    pub(super) fn create(window: Duration) -> Option<PolledWriter> {
        let mut context = 0;
        if window.is_zero()
            // SAFETY: the kernel writes only `context`.
            || unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) } != 0
        {
            return None;
        }
        let busy_poll = BusyPoll::new(window, get_cpu_count());
        Some(PolledWriter { context, busy_poll })
    }

    /// Returns whether all of `data` is durable. If not, the caller must write and sync it.
    pub(super) fn try_write_durably(
        &mut self,
        file: &File,
        data: &[u8],
        offset: u64,
    ) -> io::Result<bool> {
        let now = Instant::now();
        self.busy_poll.record_event(now);
        if !self.busy_poll.should_poll(now) {
            return Ok(false);
        }
        // SAFETY: the structure consists of integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        request.aio_lio_opcode = WRITE_OPCODE;
        request.aio_rw_flags = libc::RWF_DSYNC;
        request.aio_fildes = file.as_raw_fd().cast_unsigned();
        request.aio_buf = data.as_ptr().expose_provenance() as u64;
        request.aio_nbytes = data.len() as u64;
        request.aio_offset = offset.cast_signed();
        let requests = [&raw mut request];
        // SAFETY: `data` outlives the request, because this function waits for its completion.
        if unsafe {
            libc::syscall(
                libc::SYS_io_submit,
                self.context,
                REQUEST_COUNT,
                requests.as_ptr(),
            )
        } != REQUEST_COUNT
        {
            return Ok(false);
        }
        match self.wait_for_completion().result {
            result @ ..0 => Err(io::Error::from_raw_os_error(-result as i32)),
            byte_count => Ok(byte_count as usize == data.len()),
        }
    }

    fn wait_for_completion(&mut self) -> Completion {
        let zero_timeout = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        let mut completion = Completion::default();
        loop {
            let timeout = match self.busy_poll.should_poll(Instant::now()) {
                true => &raw const zero_timeout,
                false => std::ptr::null(),
            };
            let (count, output) = (REQUEST_COUNT, &raw mut completion);
            // SAFETY: the kernel writes at most one completion.
            match Errno::result(unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.context,
                    count,
                    count,
                    output,
                    timeout,
                )
            }) {
                Ok(0) | Err(Errno::EINTR) => std::thread::yield_now(),
                Ok(_) => return completion,
                Err(error) => panic!("io_getevents failed on a valid context: {error}"),
            }
        }
    }
}

impl Drop for PolledWriter {
    fn drop(&mut self) {
        // SAFETY: the context has no request in flight, and is not used again.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_reaches_the_file_and_a_refused_one_is_left_to_the_caller() {
        let window = Duration::from_secs(3600);
        let mut writer = PolledWriter::create(window).unwrap();
        writer.busy_poll = BusyPoll::new(window, usize::MAX);
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(
            writer
                .try_write_durably(file.as_file(), b"data", 2)
                .unwrap()
        );
        let read_only_file = File::open(file.path()).unwrap();
        assert!(
            !writer
                .try_write_durably(&read_only_file, b"lost", 0)
                .unwrap()
        );
        assert_eq!(std::fs::read(file.path()).unwrap(), b"\0\0data");
    }
}
