//! A process that reads listed pages of one database into the shared buffers.

use std::ffi::c_void;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_pgstate::{BufferGroup, BufferList};
use lakeshared_types::BlockNumber;
use pgrx::pg_sys::{LOCKMODE, Oid};
use pgrx::prelude::*;

use super::{FILE_NAME, accept_signals};
use crate::huge_pages;
use crate::shared::get_shared;

/// A loader holds a relation's lock for at most this many groups, which span 32 MB if all are full.
const GROUPS_PER_CLAIM: usize = 64;

type BlockIterator = std::vec::IntoIter<BlockNumber>;

/// `end_index` follows the database's last group in the list.
#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_run_prewarm_loader(end_index: pg_sys::Datum) {
    accept_signals();
    let read_list = || anyhow::Ok(BufferList::decode_object(&std::fs::read(FILE_NAME)?)?);
    let list = read_list().unwrap_or_else(|error| error!("could not read {FILE_NAME}: {error}"));
    huge_pages::prepare_buffers(list.count_pages());
    let groups = &list.groups[..end_index.value()];
    let database = groups
        .last()
        .expect("a database has a group")
        .get_database();
    // SAFETY: the worker was registered with database access.
    unsafe { pg_sys::BackgroundWorkerInitializeConnectionByOid(database.into(), Oid::INVALID, 0) };
    let next_group = &get_shared().positions.prewarm.next_group;
    // SAFETY: the function only reads shared memory.
    while unsafe { pg_sys::have_free_buffer() }
        && let Some(remainder) = groups.get(next_group.fetch_add(GROUPS_PER_CLAIM, SeqCst)..)
    {
        let claim = &remainder[..remainder.len().min(GROUPS_PER_CLAIM)];
        claim
            .chunk_by(|left, right| left.fork == right.fork)
            .for_each(load_groups);
    }
}

/// `groups` belong to one fork. A relation that is gone or exclusively locked is skipped.
fn load_groups(groups: &[BufferGroup]) {
    let (id, fork_number) = (groups[0].fork.relation, groups[0].fork.fork as i32);
    // SAFETY: the relation is used only while it is open, and stays locked until the commit.
    unsafe {
        pg_sys::StartTransactionCommand();
        let oid = pg_sys::ffi::pg_guard_ffi_boundary(|| {
            crate::ffi::RelidByRelfilenumber(id.tablespace.into(), id.relfilenumber.into())
        });
        if oid != Oid::INVALID
            && pg_sys::ConditionalLockRelationOid(oid, pg_sys::AccessShareLock as LOCKMODE)
            && let Some(relation) =
                pg_sys::try_relation_open(oid, pg_sys::NoLock as LOCKMODE).as_mut()
        {
            let storage = pg_sys::smgropen(relation.rd_locator, relation.rd_backend);
            if pg_sys::smgrexists(storage, fork_number) {
                let block_count = pg_sys::smgrnblocks(storage, fork_number);
                let blocks = groups.iter().flat_map(BufferGroup::list_blocks);
                let blocks: Vec<_> = blocks.filter(|&block| block < block_count).collect();
                read_blocks(relation, fork_number, blocks.into_iter());
            }
            pg_sys::relation_close(relation, pg_sys::NoLock as LOCKMODE);
        }
        pg_sys::CommitTransactionCommand();
    }
}

/// # Safety
/// `relation` must be open and locked, and its fork must have all of `blocks`.
unsafe fn read_blocks(relation: pg_sys::Relation, fork_number: i32, mut blocks: BlockIterator) {
    unsafe extern "C-unwind" fn get_next_block(
        _stream: *mut pg_sys::ReadStream,
        blocks: *mut c_void,
        _buffer_data: *mut c_void,
    ) -> BlockNumber {
        // SAFETY: the pointer is the iterator below, which outlives the stream.
        unsafe { (*blocks.cast::<BlockIterator>()).next() }.unwrap_or(pg_sys::InvalidBlockNumber)
    }
    // SAFETY: the caller's guarantee. Each buffer is released once.
    unsafe {
        let stream = pg_sys::read_stream_begin_relation(
            (pg_sys::READ_STREAM_MAINTENANCE | pg_sys::READ_STREAM_FULL) as i32,
            std::ptr::null_mut(),
            relation,
            fork_number,
            Some(get_next_block),
            (&raw mut blocks).cast(),
            0,
        );
        loop {
            check_for_interrupts!();
            match pg_sys::read_stream_next_buffer(stream, std::ptr::null_mut()) {
                0 => break,
                buffer => pg_sys::ReleaseBuffer(buffer),
            }
        }
        pg_sys::read_stream_end(stream);
    }
}
