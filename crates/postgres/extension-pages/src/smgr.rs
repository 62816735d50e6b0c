//! The storage manager callbacks. On the writer, each one passes unlogged relations to `md.c`. A reader
//! uses those that only read, with its own `PageSource`.
//!
//! Every `unsafe` block here relies on the arguments that `smgr.c` guarantees: a valid
//! `SMgrRelation`, and as many page buffers as the block count says.

use std::ffi::{c_char, c_int, c_void};

use lakeshared_types::{BlockNumber, Fork, ForkId, Page, PageId};
use pgrx::pg_sys::{self, Oid, RelFileLocatorBackend, RmgrIds, SMgrRelation};
use pgrx::{PgSqlErrorCode, ereport, pg_guard};

use crate::ffi::{self, ExternalStorageRoutine, ForkNumber, StorageManagerRoutine, to_fork_id};
use crate::storage::get_page_source;
use crate::{descriptor_log, disk_cache, forks, init_forks, read, read_ahead, wal, write_out};

/// The resource managers for which storage nodes have redo code.
const NATIVE_RESOURCE_MANAGERS: [RmgrIds::Type; 6] = [
    RmgrIds::RM_XLOG_ID,
    RmgrIds::RM_HEAP_ID,
    RmgrIds::RM_HEAP2_ID,
    RmgrIds::RM_BTREE_ID,
    RmgrIds::RM_SEQ_ID,
    RmgrIds::RM_GENERIC_ID,
];

pub fn build_storage_routine() -> ExternalStorageRoutine {
    ExternalStorageRoutine {
        smgr: StorageManagerRoutine {
            init: None,
            shutdown: None,
            open: ffi::mdopen,
            close: ffi::mdclose,
            create: create_fork,
            exists: has_fork,
            unlink: unlink_fork,
            extend: extend_with_page,
            zeroextend: extend_with_zeros,
            prefetch: prefetch_blocks,
            readv: read_blocks,
            writev: write_blocks,
            writeback: start_writeback,
            nblocks: get_block_count,
            truncate: truncate_fork,
            immedsync: sync_fork,
            registersync: register_sync,
        },
        create_relation,
        measure_relations,
        prepare_heap_write: descriptor_log::prepare_heap_write,
        finish_relation_copy,
        choose_chunk_size,
        start_chunk,
        needs_page_images: std::array::from_fn(|id| {
            !NATIVE_RESOURCE_MANAGERS.contains(&(id as RmgrIds::Type))
        }),
    }
}

pub fn register_storage_routine(routine: ExternalStorageRoutine) {
    // SAFETY: the routine is never freed.
    unsafe { ffi::RegisterExternalStorage(Box::leak(Box::new(routine))) };
}

fn get_fork_id(relation: SMgrRelation, fork_number: ForkNumber) -> ForkId {
    // SAFETY: see the module comment.
    to_fork_id(unsafe { (*relation).smgr_rlocator.locator }, fork_number)
}

/// Returns `None` if the relation is local.
fn get_remote_fork(relation: SMgrRelation, fork_number: ForkNumber) -> Option<ForkId> {
    let fork = get_fork_id(relation, fork_number);
    let is_local = get_page_source().is_writer() && forks::is_local(fork.relation);
    (!is_local).then_some(fork)
}

#[pg_guard]
unsafe extern "C-unwind" fn create_relation(relation: SMgrRelation, persistence: c_char) {
    let fork_number = Fork::Main as ForkNumber;
    let id = get_fork_id(relation, fork_number).relation;
    let is_local = persistence as u8 == pg_sys::RELPERSISTENCE_UNLOGGED;
    // SAFETY: see the module comment.
    unsafe {
        // The XID in the creation record lets the next writer drop the relation after a crash.
        pg_sys::GetCurrentTransactionId();
        if is_local {
            ffi::mdcreate(relation, fork_number, false);
        } else {
            // No file keeps a concurrent DROP TABLESPACE from succeeding, so a lock must.
            if id.tablespace >= pg_sys::FirstNormalObjectId {
                pg_sys::shdepLockAndCheckObject(pg_sys::TableSpaceRelationId, id.tablespace.into());
            }
            // DROP DATABASE logs the removal from those tablespaces that have this directory.
            pg_sys::TablespaceCreateDbspace(id.tablespace.into(), id.database.into(), false);
        }
    }
    forks::register_relation(id, is_local);
}

#[pg_guard]
unsafe extern "C-unwind" fn finish_relation_copy(
    oid: Oid,
    source: *const pg_sys::RelFileLocator,
    destination: *const pg_sys::RelFileLocator,
) {
    // SAFETY: both locators are valid.
    let [source, destination] = unsafe { [*source, *destination] }.map(ffi::to_relation_id);
    write_out::finish_sequence_copy(destination);
    descriptor_log::copy_descriptor(oid, source, destination);
}

#[pg_guard]
unsafe extern "C-unwind" fn create_fork(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    is_redo: bool,
) {
    match get_remote_fork(relation, fork_number) {
        Some(fork) => _ = forks::create_fork(fork),
        // SAFETY: see the module comment.
        None => unsafe { ffi::mdcreate(relation, fork_number, is_redo) },
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn has_fork(relation: SMgrRelation, fork_number: ForkNumber) -> bool {
    match get_remote_fork(relation, fork_number) {
        Some(fork) => get_page_source().get_block_count(fork).is_some(),
        // SAFETY: see the module comment.
        None => unsafe { ffi::mdexists(relation, fork_number) },
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn unlink_fork(
    locator: RelFileLocatorBackend,
    fork_number: ForkNumber,
    is_redo: bool,
) {
    let fork = to_fork_id(locator.locator, fork_number);
    if forks::is_local(fork.relation) {
        // SAFETY: the arguments are plain values.
        unsafe { ffi::mdunlink(locator, fork_number, is_redo) };
    } else {
        forks::shrink_fork(
            fork,
            forks::find_cached_block_count(fork).unwrap_or(0),
            None,
        );
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn extend_with_page(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    buffer: *mut c_void,
    skip_fsync: bool,
) {
    if let Some(fork) = get_remote_fork(relation, fork_number) {
        let end = block.checked_add(1).expect("the block number is valid");
        forks::extend_fork(fork, block..end);
        // SAFETY: see the module comment.
        unsafe { write_out::write_page(fork.with_block(block), buffer.cast()) };
    } else {
        // SAFETY: see the module comment.
        unsafe { ffi::mdextend(relation, fork_number, block, buffer, skip_fsync) };
        init_forks::record_extension(get_fork_id(relation, fork_number), block..block + 1);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn extend_with_zeros(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    block_count: c_int,
    skip_fsync: bool,
) {
    let end = block.checked_add(block_count as u32);
    let end = end.expect("the buffer manager limits the fork size");
    if let Some(fork) = get_remote_fork(relation, fork_number) {
        forks::extend_fork(fork, block..end);
    } else {
        // SAFETY: see the module comment.
        unsafe { ffi::mdzeroextend(relation, fork_number, block, block_count, skip_fsync) };
        init_forks::record_extension(get_fork_id(relation, fork_number), block..end);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn prefetch_blocks(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    block_count: c_int,
) -> bool {
    let Some(fork) = get_remote_fork(relation, fork_number) else {
        // SAFETY: see the module comment.
        return unsafe { ffi::mdprefetch(relation, fork_number, block, block_count) };
    };
    let blocks = block..block.saturating_add(block_count as u32);
    match get_page_source().is_writer() {
        true => read::prefetch_pages(
            fork,
            disk_cache::prefetch_cached_pages(fork, blocks).into_iter(),
        ),
        false => read::prefetch_pages(fork, blocks),
    }
    true
}

extern "C-unwind" fn choose_chunk_size(block_count: BlockNumber, allocated_count: u64) -> u32 {
    // SAFETY: only this thread changes the settings.
    let worker_count = unsafe {
        pg_sys::max_parallel_workers_per_gather.max(pg_sys::max_parallel_maintenance_workers)
    };
    let remaining_count = u64::from(block_count).saturating_sub(allocated_count) as u32;
    read_ahead::choose_chunk_size(block_count, remaining_count, worker_count as u32 + 1)
}

#[pg_guard]
unsafe extern "C-unwind" fn start_chunk(
    relation: SMgrRelation,
    block: BlockNumber,
    block_count: u32,
) {
    if let Some(fork) = get_remote_fork(relation, Fork::Main as ForkNumber) {
        read::start_chunk(fork, block..block.saturating_add(block_count));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn read_blocks(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    buffers: *mut *mut c_void,
    block_count: u32,
) {
    // SAFETY: see the module comment.
    unsafe {
        match get_remote_fork(relation, fork_number) {
            Some(fork) => {
                let pages = std::slice::from_raw_parts(buffers.cast(), block_count as usize);
                if !get_page_source().is_writer() {
                    return read::read_pages(fork.with_block(block), pages);
                }
                read_pages(fork.with_block(block), pages);
                // Storage checks the fork's size only at its newest LSN, and otherwise sends zeros.
                if (pages.last()).is_some_and(|&page| pg_sys::PageIsNew(page.cast())) {
                    forks::check_block_exists(fork, block + block_count - 1);
                }
            }
            None => ffi::mdreadv(relation, fork_number, block, buffers, block_count),
        }
    }
}

/// Reads from storage only the pages from the disk cache's first miss through its last.
///
/// # Safety
/// Each buffer must be a writable page.
unsafe fn read_pages(first_page: PageId, buffers: &[*mut Page]) {
    let get_id = |index: usize| first_page.fork.with_block(first_page.block + index as u32);
    let is_miss = |&index: &usize| {
        let buffer = buffers[index];
        // SAFETY: the caller's guarantee.
        !disk_cache::read_page(get_id(index), unsafe { &mut *buffer })
    };
    let mut missed_indexes = (0..buffers.len()).filter(is_miss);
    if let Some(first_index) = missed_indexes.next() {
        let last_index = missed_indexes.next_back().unwrap_or(first_index);
        // SAFETY: the caller's guarantee.
        unsafe { read::read_pages(get_id(first_index), &buffers[first_index..=last_index]) };
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn write_blocks(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    buffers: *mut *mut c_void,
    block_count: u32,
    skip_fsync: bool,
) {
    let fork = get_fork_id(relation, fork_number);
    let is_local = forks::is_local(fork.relation);
    if is_local {
        // SAFETY: see the module comment.
        unsafe {
            ffi::mdwritev(
                relation,
                fork_number,
                block,
                buffers,
                block_count,
                skip_fsync,
            )
        };
    }
    for index in 0..block_count {
        let page_id = fork.with_block(block + index);
        // SAFETY: see the module comment. The buffer manager holds a share lock.
        unsafe {
            let page = buffers.add(index as usize).read().cast::<Page>();
            match is_local {
                true => init_forks::record_write(page_id, &*page),
                false => write_out::write_page(page_id, page),
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn start_writeback(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    block: BlockNumber,
    block_count: u32,
) {
    if get_remote_fork(relation, fork_number).is_none() {
        // SAFETY: see the module comment.
        unsafe { ffi::mdwriteback(relation, fork_number, block, block_count) };
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_block_count(
    relation: SMgrRelation,
    fork_number: ForkNumber,
) -> BlockNumber {
    let Some(fork) = get_remote_fork(relation, fork_number) else {
        // SAFETY: see the module comment.
        return unsafe { ffi::mdnblocks(relation, fork_number) };
    };
    let source = get_page_source();
    source.get_block_count(fork).unwrap_or_else(|| {
        let message = match source.is_writer() {
            true => format!("relation {fork} does not exist in storage"),
            false => format!(
                "relation {fork} does not exist at LSN {}",
                source.get_max_lsn()
            ),
        };
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_UNDEFINED_FILE, message);
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn truncate_fork(
    relation: SMgrRelation,
    fork_number: ForkNumber,
    old_block_count: BlockNumber,
    block_count: BlockNumber,
) {
    match get_remote_fork(relation, fork_number) {
        Some(fork) => forks::shrink_fork(
            fork,
            old_block_count,
            Some(block_count.min(old_block_count)),
        ),
        // SAFETY: see the module comment.
        None => unsafe { ffi::mdtruncate(relation, fork_number, old_block_count, block_count) },
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn sync_fork(relation: SMgrRelation, fork_number: ForkNumber) {
    match get_remote_fork(relation, fork_number) {
        Some(_) => _ = wal::flush_through(wal::get_insert_lsn()),
        // SAFETY: see the module comment.
        None => unsafe { ffi::mdimmedsync(relation, fork_number) },
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn register_sync(relation: SMgrRelation, fork_number: ForkNumber) {
    if get_remote_fork(relation, fork_number).is_none() {
        // SAFETY: see the module comment.
        unsafe { ffi::mdregistersync(relation, fork_number) };
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn measure_relations(
    tablespace: Oid,
    database: Oid,
    size: *mut i64,
) -> bool {
    let lsn = match get_page_source() {
        source if source.is_writer() => wal::get_insert_lsn(),
        source => source.get_max_lsn(),
    };
    let to_filter = |oid: Oid| (oid != Oid::INVALID).then(|| oid.into());
    let (fork_count, byte_count) =
        forks::fetch_usage(to_filter(tablespace), to_filter(database), lsn);
    // SAFETY: `size` is null or points to the caller's total.
    if let Some(size) = unsafe { size.as_mut() } {
        *size += byte_count as i64;
    }
    fork_count > 0
}
