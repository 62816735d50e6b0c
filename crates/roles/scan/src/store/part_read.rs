//! An asynchronous read of a part of an image or of a local file, which threads share and wait for.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};

use super::{LoadError, MemoryCharge};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Disk,
    Bucket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Parquet,
    /// See `Column::to_packed_bytes`.
    Packed,
}

/// Dropping it frees the content, or cancels the read if that has not started.
pub struct PartRead {
    /// Where the part was when it was requested.
    pub tier: Tier,
    pub encoding: Encoding,
    pub byte_count: usize,
    result: OnceLock<Result<Bytes, LoadError>>,
    lock: Mutex<()>,
    finished: Condvar,
    _charges: [MemoryCharge; 2],
}

impl PartRead {
    pub(super) fn new(
        tier: Tier,
        encoding: Encoding,
        byte_count: usize,
        charges: [MemoryCharge; 2],
    ) -> PartRead {
        PartRead {
            tier,
            encoding,
            byte_count,
            result: OnceLock::new(),
            lock: Mutex::new(()),
            finished: Condvar::new(),
            _charges: charges,
        }
    }

    pub fn finish_read(&self, result: Result<Bytes, LoadError>) {
        self.result.get_or_init(|| result);
        let _guard = self.lock.lock();
        self.finished.notify_all();
    }

    /// Returns the verified content, or `None` if the read is in progress.
    pub fn get_result(&self) -> Option<Result<Bytes, LoadError>> {
        self.result.get().cloned()
    }

    /// Like `get_result`, but waits up to `timeout`.
    pub fn poll_result(&self, timeout: Duration) -> Option<Result<Bytes, LoadError>> {
        let is_running = |_: &mut ()| self.result.get().is_none();
        (self.finished).wait_while_for(&mut self.lock.lock(), is_running, timeout);
        self.get_result()
    }

    pub fn wait_for_result(&self) -> Result<Bytes, LoadError> {
        (self.finished).wait_while(&mut self.lock.lock(), |_| self.result.get().is_none());
        self.get_result().expect("the read has finished")
    }
}
