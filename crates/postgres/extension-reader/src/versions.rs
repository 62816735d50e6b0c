//! Page versions in shared buffers.
//!
//! A read at LSN L uses the page's *version*: the bound on its last change if that is at most L,
//! or else L itself. **Invariant:** the page is the same at its version and at L. So the buffer
//! with a version in its tag serves every snapshot that computes that version, and never changes.
//!
//! A page from the archive serves only L, so its version is L, in a separate range of tags.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use lakeshared_extension_pages::ffi::to_fork_id;
use lakeshared_extension_pages::written_lsn::LsnKey;
use lakeshared_extension_pages::{PageSource, storage};
use lakeshared_storage_client::ReadPosition;
use lakeshared_types::{BlockNumber, ForkId, Lsn, PageId};
use pgrx::prelude::*;

use crate::shared::get_shared;
use crate::{storage_wait, view};

const MAX_CACHED_SIZE_COUNT: usize = 1 << 16;

thread_local! {
    /// The version and the block count of each fork, as last fetched.
    static SIZES: RefCell<HashMap<ForkId, (Lsn, Option<BlockNumber>)>> = RefCell::default();
    /// Replaces the LSN of the active snapshot during [`has_fork_at`].
    static PROBE_LSN: std::cell::Cell<Option<Lsn>> = const { std::cell::Cell::new(None) };
}

/// The active snapshot is older than the view only while a cursor of an earlier statement runs.
pub(crate) fn get_read_lsn() -> Lsn {
    // SAFETY: the active snapshot is read only if there is one.
    let get_snapshot_lsn =
        || unsafe { pg_sys::ActiveSnapshotSet().then(|| Lsn((*pg_sys::GetActiveSnapshot()).lsn)) };
    (PROBE_LSN.get().or_else(get_snapshot_lsn)).unwrap_or_else(view::get_view_lsn)
}

fn choose_version(written_lsn: Lsn) -> Lsn {
    let start_lsn = get_shared().positions.start_lsn.get_lsn();
    match get_read_lsn() {
        lsn if view::is_archived(lsn) => lsn,
        lsn => written_lsn.max(start_lsn).min(lsn),
    }
}

/// The history at `lsn` must be held.
pub(crate) fn has_fork_at(fork: ForkId, lsn: Lsn) -> bool {
    PROBE_LSN.set(Some(lsn));
    let probe = PgTryBuilder::new(|| SnapshotPages.get_block_count(fork).is_some());
    probe.finally(|| PROBE_LSN.set(None)).execute()
}

/// Returns false only if no page of `table` has changed after `lsn`, which must not precede the
/// reader's start.
pub(crate) fn has_page_changes(table: &pgrx::PgRelation, lsn: Lsn) -> bool {
    let fork = to_fork_id(table.rd_locator, pg_sys::ForkNumber::MAIN_FORKNUM);
    let written_lsns = &get_shared().written_lsns;
    written_lsns.get_lsn(LsnKey::Size(fork)) > lsn
        || (0..SnapshotPages.get_block_count(fork).unwrap_or(0))
            .any(|block| written_lsns.get_page_lsn(fork.with_block(block)) > lsn)
}

pub(crate) struct SnapshotPages;

impl PageSource for SnapshotPages {
    fn get_page_lsn(&self, page: PageId) -> Lsn {
        choose_version(get_shared().written_lsns.get_page_lsn(page))
    }

    fn get_max_lsn(&self) -> Lsn {
        get_read_lsn()
    }

    fn prepare_read_position(&self, written_lsn: Lsn) -> ReadPosition {
        ReadPosition {
            min_lsn: written_lsn,
            max_lsn: get_read_lsn(),
            resolves_visibility: self.resolves_visibility(),
        }
    }

    fn resolves_visibility(&self) -> bool {
        view::is_archived(get_read_lsn())
    }

    fn get_block_count(&self, fork: ForkId) -> Option<BlockNumber> {
        if let Some(block_count) = get_shared().fork_sizes.find_size(fork, get_read_lsn()) {
            return block_count;
        }
        let version = choose_version(get_shared().written_lsns.get_lsn(LsnKey::Size(fork)));
        if let Some((cached_version, block_count)) =
            SIZES.with_borrow(|map| map.get(&fork).copied())
            && cached_version == version
        {
            return block_count;
        }
        let block_count = storage::fetch_block_count(fork, version);
        SIZES.with_borrow_mut(|sizes| {
            if sizes.len() >= MAX_CACHED_SIZE_COUNT {
                sizes.clear();
            }
            sizes.insert(fork, (version, block_count));
        });
        block_count
    }

    fn check_wait(&self, wait_duration: Duration) {
        storage_wait::check_page_wait(wait_duration);
    }

    /// The tag has no field for the version, so the tablespace and the database hold its sum with
    /// their hash. Versions of one page never collide. Pages with the same relation, fork and block
    /// numbers in different databases do with a probability of 2^-64.
    fn set_buffer_version(&self, tag: &mut pg_sys::BufferTag) {
        let locator = pg_sys::RelFileLocator {
            spcOid: tag.spcOid,
            dbOid: tag.dbOid,
            relNumber: tag.relNumber,
        };
        let page = to_fork_id(locator, tag.forkNum).with_block(tag.blockNum);
        let relation = page.fork.relation;
        let hash = FixedState::default().hash_one((relation.tablespace, relation.database));
        let key = hash
            .wrapping_add(self.get_page_lsn(page).0 | u64::from(self.resolves_visibility()) << 63);
        (tag.spcOid, tag.dbOid) = (((key >> 32) as u32).into(), (key as u32).into());
    }
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn set_buffer_version(tag: *mut pg_sys::BufferTag) {
    // SAFETY: the buffer manager passes its own local variable.
    SnapshotPages.set_buffer_version(unsafe { &mut *tag });
}
