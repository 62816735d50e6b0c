//! Declarations that pgrx does not generate, and conversions from PostgreSQL's identifiers.

#![allow(non_snake_case)]

use std::ffi::{c_char, c_int, c_void};

use lakeshared_extension_ffi::assert_layout;
use lakeshared_types::{Fork, ForkId, RelationId};
use pgrx::pg_guard;
// `#[pg_guard]` on an `extern` block expands to calls of `crate::ffi::pg_guard_ffi_boundary`.
pub use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{
    self, BlockNumber, Oid, RelFileLocator, RelFileLocatorBackend, Relation, SMgrRelation,
    XactEvent,
};

pub type ForkNumber = pg_sys::ForkNumber::Type;

/// `f_smgr` in `storage/external_storage.h`.
#[repr(C)]
pub struct StorageManagerRoutine {
    pub init: Option<unsafe extern "C-unwind" fn()>,
    pub shutdown: Option<unsafe extern "C-unwind" fn()>,
    pub open: unsafe extern "C-unwind" fn(SMgrRelation),
    pub close: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber),
    pub create: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, bool),
    pub exists: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber) -> bool,
    pub unlink: unsafe extern "C-unwind" fn(RelFileLocatorBackend, ForkNumber, bool),
    pub extend:
        unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, *mut c_void, bool),
    pub zeroextend: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, c_int, bool),
    pub prefetch: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, c_int) -> bool,
    pub readv:
        unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, *mut *mut c_void, u32),
    pub writev: unsafe extern "C-unwind" fn(
        SMgrRelation,
        ForkNumber,
        BlockNumber,
        *mut *mut c_void,
        u32,
        bool,
    ),
    pub writeback: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, u32),
    pub nblocks: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber) -> BlockNumber,
    pub truncate: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber, BlockNumber, BlockNumber),
    pub immedsync: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber),
    pub registersync: unsafe extern "C-unwind" fn(SMgrRelation, ForkNumber),
}

assert_layout!(StorageManagerRoutine = f_smgr {
    init = smgr_init, shutdown = smgr_shutdown, open = smgr_open, close = smgr_close,
    create = smgr_create, exists = smgr_exists, unlink = smgr_unlink, extend = smgr_extend,
    zeroextend = smgr_zeroextend, prefetch = smgr_prefetch, readv = smgr_readv,
    writev = smgr_writev, writeback = smgr_writeback, nblocks = smgr_nblocks,
    truncate = smgr_truncate, immedsync = smgr_immedsync, registersync = smgr_registersync,
});

/// `ExternalStorageRoutine` in `storage/external_storage.h`.
#[repr(C)]
pub struct ExternalStorageRoutine {
    pub smgr: StorageManagerRoutine,
    pub create_relation: unsafe extern "C-unwind" fn(SMgrRelation, c_char),
    pub measure_relations: unsafe extern "C-unwind" fn(Oid, Oid, *mut i64) -> bool,
    pub prepare_heap_write: unsafe extern "C-unwind" fn(Relation, *const RelFileLocator),
    pub finish_relation_copy:
        unsafe extern "C-unwind" fn(Oid, *const RelFileLocator, *const RelFileLocator),
    pub choose_chunk_size: extern "C-unwind" fn(BlockNumber, u64) -> u32,
    pub start_chunk: unsafe extern "C-unwind" fn(SMgrRelation, BlockNumber, u32),
    pub needs_page_images: [bool; pg_sys::RM_N_IDS as usize],
}

assert_layout!(
    ExternalStorageRoutine = ExternalStorageRoutine {
        smgr,
        create_relation,
        measure_relations,
        prepare_heap_write,
        finish_relation_copy,
        choose_chunk_size,
        start_chunk,
        needs_page_images,
    }
);

// PostgreSQL calls these two directly, so they need no error guard.
unsafe extern "C-unwind" {
    pub static mut TerminationRequested: c_int;

    pub fn mdopen(relation: SMgrRelation);
    pub fn mdclose(relation: SMgrRelation, fork: ForkNumber);
}

#[pg_guard]
unsafe extern "C-unwind" {
    pub fn RegisterExternalStorage(routine: *const ExternalStorageRoutine);
    pub fn log_smgrcreate(locator: *const RelFileLocator, fork: ForkNumber);
    pub fn datumGetSize(value: pg_sys::Datum, is_by_value: bool, length: c_int) -> usize;

    pub fn mdcreate(relation: SMgrRelation, fork: ForkNumber, is_redo: bool);
    pub fn mdexists(relation: SMgrRelation, fork: ForkNumber) -> bool;
    pub fn mdunlink(locator: RelFileLocatorBackend, fork: ForkNumber, is_redo: bool);
    pub fn mdextend(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        buffer: *mut c_void,
        skip_fsync: bool,
    );
    pub fn mdzeroextend(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        block_count: c_int,
        skip_fsync: bool,
    );
    pub fn mdprefetch(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        block_count: c_int,
    ) -> bool;
    pub fn mdreadv(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        buffers: *mut *mut c_void,
        block_count: u32,
    );
    pub fn mdwritev(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        buffers: *mut *mut c_void,
        block_count: u32,
        skip_fsync: bool,
    );
    pub fn mdwriteback(
        relation: SMgrRelation,
        fork: ForkNumber,
        block: BlockNumber,
        block_count: u32,
    );
    pub fn mdnblocks(relation: SMgrRelation, fork: ForkNumber) -> BlockNumber;
    pub fn mdtruncate(
        relation: SMgrRelation,
        fork: ForkNumber,
        old_block_count: BlockNumber,
        block_count: BlockNumber,
    );
    pub fn mdimmedsync(relation: SMgrRelation, fork: ForkNumber);
    pub fn mdregistersync(relation: SMgrRelation, fork: ForkNumber);
}

pub fn to_relation_id(locator: RelFileLocator) -> RelationId {
    RelationId {
        tablespace: locator.spcOid.into(),
        database: locator.dbOid.into(),
        relfilenumber: locator.relNumber.into(),
    }
}

pub fn to_locator(relation: RelationId) -> RelFileLocator {
    RelFileLocator {
        spcOid: relation.tablespace.into(),
        dbOid: relation.database.into(),
        relNumber: relation.relfilenumber.into(),
    }
}

pub fn to_fork_id(locator: RelFileLocator, fork_number: ForkNumber) -> ForkId {
    let fork = Fork::from_number(fork_number as u32).expect("the fork number is between 0 and 3");
    to_relation_id(locator).with_fork(fork)
}

/// Returns whether the transaction is about to commit or prepare, and can still do work.
pub fn is_before_commit(event: XactEvent::Type) -> bool {
    [
        XactEvent::XACT_EVENT_PRE_COMMIT,
        XactEvent::XACT_EVENT_PRE_PREPARE,
    ]
    .contains(&event)
}
