//! The storage manager of a reader, which only reads. Temporary relations use `md.c` instead.
//!
//! Every `unsafe` block here relies on the arguments that `smgr.c` guarantees: a valid
//! `SMgrRelation`, and as many page buffers as the block count says.

use std::ffi::{c_int, c_void};

use lakeshared_config::NodeContext;
use lakeshared_extension_pages::ffi::{
    self, ExternalStorageRoutine, ForkNumber, StorageManagerRoutine, to_fork_id,
};
use lakeshared_extension_pages::{PageSource, add_usage, choose_chunk_size, read, storage};
use lakeshared_types::{BlockNumber, ForkId};
use pgrx::pg_sys::{Oid, SMgrRelation};
use pgrx::prelude::*;

use crate::versions::{SnapshotPages, get_read_lsn};

type Locator = *const pg_sys::RelFileLocator;

/// Defines a callback with the given parameter types that raises an error.
macro_rules! refuse {
    ($($parameter:ty),*) => {{
        unsafe extern "C-unwind" fn callback($(_: $parameter),*) {
            refuse_write();
        }
        callback
    }};
}

#[pg_guard]
extern "C-unwind" fn refuse_write() {
    report_write();
}

/// Raises an error unless `relation` is a temporary relation of this session.
///
/// # Safety
/// `relation` must be open.
pub(crate) unsafe fn check_heap_write(relation: pg_sys::Relation) {
    // SAFETY: the caller's guarantee.
    if unsafe { !(*relation).rd_islocaltemp } {
        report_write();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_heap_write(relation: pg_sys::Relation, _locator: Locator) {
    // SAFETY: PostgreSQL passes an open relation.
    unsafe { check_heap_write(relation) };
}

fn report_write() {
    let code = PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION;
    ereport!(ERROR, code, "a reader cannot modify a relation");
}

pub(crate) fn install_hooks(node: &'static NodeContext) {
    storage::configure_client(&node.config, &SnapshotPages);
    read::install_hooks();
    let routine = ExternalStorageRoutine {
        smgr: StorageManagerRoutine {
            init: None,
            shutdown: None,
            open: ffi::mdopen,
            close: ffi::mdclose,
            exists: has_fork,
            prefetch: prefetch_blocks,
            readv: read_blocks,
            nblocks: get_block_count,
            create: refuse!(SMgrRelation, ForkNumber, bool),
            unlink: refuse!(pg_sys::RelFileLocatorBackend, ForkNumber, bool),
            extend: refuse!(SMgrRelation, ForkNumber, u32, *mut c_void, bool),
            zeroextend: refuse!(SMgrRelation, ForkNumber, u32, c_int, bool),
            writev: refuse!(SMgrRelation, ForkNumber, u32, *mut *mut c_void, u32, bool),
            writeback: refuse!(SMgrRelation, ForkNumber, u32, u32),
            truncate: refuse!(SMgrRelation, ForkNumber, u32, u32),
            immedsync: refuse!(SMgrRelation, ForkNumber),
            registersync: refuse!(SMgrRelation, ForkNumber),
        },
        measure_relations,
        create_relation: refuse!(SMgrRelation, std::ffi::c_char),
        prepare_heap_write,
        finish_relation_copy: refuse!(Oid, Locator, Locator),
        choose_chunk_size,
        start_chunk,
        needs_page_images: [false; _],
    };
    // SAFETY: the routine is never freed.
    unsafe { ffi::RegisterExternalStorage(Box::leak(Box::new(routine))) };
}

fn get_fork_id(relation: SMgrRelation, fork_number: ForkNumber) -> ForkId {
    // SAFETY: see the module comment.
    to_fork_id(unsafe { (*relation).smgr_rlocator.locator }, fork_number)
}

fn require_block_count(fork: ForkId) -> BlockNumber {
    SnapshotPages.get_block_count(fork).unwrap_or_else(|| {
        let message = format!("relation {fork} does not exist at LSN {}", get_read_lsn());
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_UNDEFINED_FILE, message);
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn has_fork(relation: SMgrRelation, fork_number: ForkNumber) -> bool {
    (SnapshotPages.get_block_count(get_fork_id(relation, fork_number))).is_some()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_block_count(
    relation: SMgrRelation,
    fork_number: ForkNumber,
) -> u32 {
    require_block_count(get_fork_id(relation, fork_number))
}

#[pg_guard]
unsafe extern "C-unwind" fn prefetch_blocks(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    block_count: c_int,
) -> bool {
    let blocks = block..block.saturating_add(block_count as u32);
    read::prefetch_pages(get_fork_id(relation, fork_number), blocks);
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn start_chunk(
    relation: SMgrRelation,
    block: BlockNumber,
    block_count: u32,
) {
    let fork = get_fork_id(relation, pg_sys::ForkNumber::MAIN_FORKNUM);
    read::start_chunk(fork, block..block.saturating_add(block_count));
}

#[pg_guard]
unsafe extern "C-unwind" fn read_blocks(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    buffers: *mut *mut c_void,
    block_count: u32,
) {
    let first_page = get_fork_id(relation, fork_number).with_block(block);
    // SAFETY: see the module comment.
    unsafe {
        let pages = std::slice::from_raw_parts(buffers.cast(), block_count as usize);
        read::read_pages(first_page, pages);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn measure_relations(
    tablespace: Oid,
    database: Oid,
    size: *mut i64,
) -> bool {
    // SAFETY: `size` is null or points to the caller's total.
    add_usage(tablespace, database, get_read_lsn(), unsafe {
        size.as_mut()
    })
}
