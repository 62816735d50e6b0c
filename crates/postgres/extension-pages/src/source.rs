//! The choice of page versions, which differs between the writer and readers.

use std::sync::OnceLock;
use std::time::Duration;

use lakeshared_storage_client::ReadPosition;
use lakeshared_types::{BlockNumber, ForkId, Lsn, PageId};
use pgrx::pg_sys;

use crate::shared_state::get_shared_state;
use crate::{forks, shutdown, wal};

static STORAGE_WAIT_CALLBACK: OnceLock<fn()> = OnceLock::new();

/// The writer calls `callback` repeatedly while a response from storage is late, also while
/// interrupts are held off.
pub fn set_storage_wait_callback(callback: fn()) {
    STORAGE_WAIT_CALLBACK.get_or_init(|| callback);
}

/// A read of a page accepts any version from `get_page_lsn` through `get_max_lsn`.
pub trait PageSource: Sync {
    fn get_page_lsn(&self, page: PageId) -> Lsn;

    fn get_max_lsn(&self) -> Lsn;

    /// Returns the position for reading data that last changed at or below `written_lsn`.
    fn prepare_read_position(&self, written_lsn: Lsn) -> ReadPosition;

    /// Returns `None` if the fork does not exist.
    fn get_block_count(&self, fork: ForkId) -> Option<BlockNumber>;

    /// Whether pages must have each tuple's visibility at `get_max_lsn` written into them.
    fn resolves_visibility(&self) -> bool {
        false
    }

    /// Storage nodes serve the writer before readers.
    fn is_writer(&self) -> bool {
        false
    }

    /// Called repeatedly while a response from storage is late. It may raise an error.
    fn check_wait(&self, _wait_duration: Duration) {}

    /// Turns a page's plain tag into the one under which shared buffers hold it.
    fn set_buffer_version(&self, _tag: &mut pg_sys::BufferTag) {}
}

/// The writer's source.
pub struct NewestPages;

impl PageSource for NewestPages {
    fn is_writer(&self) -> bool {
        true
    }

    fn check_wait(&self, wait_duration: Duration) {
        shutdown::check_storage_wait(wait_duration);
        if let Some(callback) = STORAGE_WAIT_CALLBACK.get() {
            callback();
        }
    }

    fn get_page_lsn(&self, page: PageId) -> Lsn {
        get_shared_state().written_lsns.get_page_lsn(page)
    }

    fn get_max_lsn(&self) -> Lsn {
        Lsn::MAX
    }

    /// Makes sure that storage will receive the WAL through `written_lsn`. The upper bound keeps a
    /// deposed writer from reading its successor's changes.
    fn prepare_read_position(&self, written_lsn: Lsn) -> ReadPosition {
        shutdown::check_storage_wait(Duration::ZERO);
        let min_lsn = written_lsn.max(get_shared_state().get_start_lsn());
        ReadPosition::between(min_lsn, wal::flush_through(min_lsn))
    }

    fn get_block_count(&self, fork: ForkId) -> Option<BlockNumber> {
        forks::get_block_count(fork)
    }
}
