//! The placement, existence and size of relation forks.
//!
//! A size change is logged, then recorded in the written-LSN table, then cached, in that order.
//! After an eviction from the cache, storage can therefore always supply the current size.

use std::ffi::{CStr, OsStr};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use lakeshared_storage_client::{Request, Response};
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Oid, RelationId, ShardId};
use pgrx::{PgSqlErrorCode, ereport, error, pg_sys};

use crate::ffi::{ForkNumber, to_locator};
use crate::relation_cache::Property;
use crate::shared_state::get_shared_state;
use crate::written_lsn::LsnKey;
use crate::{disk_cache, storage, wal};

/// The cached size of a fork that does not exist.
const MISSING_FORK: u64 = u64::MAX;

/// A larger extension advances the LSN of the whole fork instead of each new page.
const MAX_TRACKED_EXTENSION_BLOCKS: usize = 1024;

/// Returns whether the relation is unlogged. Only such relations have a main fork file.
pub fn is_local(relation: RelationId) -> bool {
    let cache = &get_shared_state().relations;
    if let Some(value) = cache.get_value(relation, Property::IsLocal) {
        return value != 0;
    }
    let is_local = has_main_fork_file(relation);
    cache.store_value_if(relation, Property::IsLocal, is_local.into(), |is_cached| {
        !is_cached
    });
    is_local
}

fn has_main_fork_file(relation: RelationId) -> bool {
    let locator = to_locator(relation);
    // SAFETY: the function returns a palloc'd C string, which is freed after its last use.
    let result = unsafe {
        let path = pg_sys::GetRelationPath(
            locator.dbOid,
            locator.spcOid,
            locator.relNumber,
            pg_sys::INVALID_PROC_NUMBER,
            Fork::Main as ForkNumber,
        );
        let result = std::fs::exists(OsStr::from_bytes(CStr::from_ptr(path).to_bytes()));
        pg_sys::pfree(path.cast());
        result
    };
    result.unwrap_or_else(|error| error!("could not access relation {relation}: {error}"))
}

/// Replaces whatever is cached about an earlier relation with the same ID.
pub fn register_relation(relation: RelationId, is_local: bool) {
    let cache = &get_shared_state().relations;
    cache.set_value(relation, Property::IsLocal, is_local.into());
    cache.set_value(relation, Property::DescriptorFingerprint, 0);
    if !is_local {
        let lsn = create_fork(relation.with_fork(Fork::Main));
        for &fork in &Fork::ALL[1..] {
            record_size(relation.with_fork(fork), None, lsn);
        }
    }
}

pub fn create_fork(fork: ForkId) -> Lsn {
    let lsn = wal::log_fork_creation(fork);
    invalidate_all_pages(fork, lsn);
    record_size(fork, Some(0), lsn);
    lsn
}

/// Adds `new_blocks` to the fork. They read as zeros until they are written.
pub fn extend_fork(fork: ForkId, new_blocks: Range<BlockNumber>) {
    let state = get_shared_state();
    let lsn = wal::log_extension(fork, new_blocks.end);
    let old_size = find_cached_block_count(fork);
    let is_contiguous = old_size == Some(new_blocks.start);
    if is_contiguous && new_blocks.len() <= MAX_TRACKED_EXTENSION_BLOCKS {
        for block in new_blocks.clone() {
            let key = LsnKey::Page(fork.with_block(block));
            state.written_lsns.advance(key, lsn);
        }
    } else {
        invalidate_all_pages(fork, lsn);
    }
    // They can be cached from a dropped relation with the same ID.
    disk_cache::remove_pages(
        fork,
        old_size.unwrap_or(0).min(new_blocks.start)..new_blocks.end,
    );
    record_size(fork, Some(new_blocks.end), lsn);
}

/// Records a truncation, or without `block_count` a removal, that PostgreSQL has already logged.
pub fn shrink_fork(fork: ForkId, old_block_count: BlockNumber, block_count: Option<BlockNumber>) {
    let lsn = wal::get_insert_lsn();
    invalidate_all_pages(fork, lsn);
    disk_cache::remove_pages(fork, block_count.unwrap_or(0)..old_block_count);
    record_size(fork, block_count, lsn);
}

fn invalidate_all_pages(fork: ForkId, lsn: Lsn) {
    let written_lsns = &get_shared_state().written_lsns;
    written_lsns.advance(LsnKey::AllPages(fork), lsn);
}

fn record_size(fork: ForkId, block_count: Option<BlockNumber>, lsn: Lsn) {
    let state = get_shared_state();
    let value = block_count.map_or(MISSING_FORK, u64::from);
    state.written_lsns.advance(LsnKey::Size(fork), lsn);
    (state.relations).set_value(fork.relation, Property::Size(fork.fork), value);
}

/// Returns `None` if the fork does not exist.
pub fn get_block_count(fork: ForkId) -> Option<BlockNumber> {
    let cache = &get_shared_state().relations;
    match cache.get_value(fork.relation, Property::Size(fork.fork)) {
        Some(MISSING_FORK) => None,
        Some(value) => Some(value as BlockNumber),
        None => fetch_block_count(fork),
    }
}

/// Returns `None` if the fork does not exist or its size is not cached. It does not call PostgreSQL.
pub fn find_cached_block_count(fork: ForkId) -> Option<BlockNumber> {
    let cache = &get_shared_state().relations;
    cache
        .get_value(fork.relation, Property::Size(fork.fork))?
        .try_into()
        .ok()
}

/// Raises an error if `block` is beyond the end of `fork`.
pub fn check_block_exists(fork: ForkId, block: BlockNumber) {
    let block_count = get_block_count(fork).unwrap_or(0);
    if block >= block_count {
        let message =
            format!("could not read block {block} of {fork}: it has {block_count} blocks");
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_IO_ERROR, message);
    }
}

#[cold]
fn fetch_block_count(fork: ForkId) -> Option<BlockNumber> {
    let state = get_shared_state();
    let get_size_lsn = || state.written_lsns.get_lsn(LsnKey::Size(fork));
    let size_lsn = get_size_lsn();
    let block_count = storage::fetch_block_count(fork, size_lsn);
    // A concurrent change either has advanced the LSN by now or will overwrite this entry.
    let value = block_count.map_or(MISSING_FORK, u64::from);
    let is_current = |is_cached: bool| !is_cached && get_size_lsn() == size_lsn;
    (state.relations).store_value_if(fork.relation, Property::Size(fork.fork), value, is_current);
    block_count
}

/// Returns the number of forks in storage that match both filters, and their size in bytes, at
/// `lsn` or later.
pub fn fetch_usage(tablespace: Option<Oid>, database: Option<Oid>, lsn: Lsn) -> (u64, u64) {
    let build_request = |position| Request::Usage {
        tablespace,
        database,
        position,
    };
    let extract = |response| match response {
        Response::Usage {
            fork_count,
            byte_count,
        } => Some((fork_count, byte_count)),
        _ => None,
    };
    storage::call_shard(ShardId(0), lsn, "relation sizes", build_request, extract)
}
