//! Decides when a table descriptor is logged.
//!
//! Shared memory holds a fingerprint of each relation's last logged descriptor, and each backend
//! holds the fingerprint of the descriptor that it sees. A heap write logs the descriptor if they
//! differ. That also repairs the log after another backend's change was rolled back, of which
//! this backend gets no notice.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use foldhash::{HashMap, HashSet};
use lakeshared_pgformat::custom::{
    INFO_DESCRIPTOR, INFO_INITIAL_DESCRIPTOR, INFO_PENDING_DESCRIPTOR, INFO_UNCOMMITTED_DESCRIPTOR,
    encode_descriptor, limit_missing_values,
};
use lakeshared_storage_client::{Request, Response};
use lakeshared_types::{RelationId, ShardId, TableDescriptor};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid, RelFileLocator, XactEvent};

use crate::descriptor::{build_descriptor, is_user_object, is_user_table};
use crate::ffi::to_relation_id;
use crate::relation_cache::Property;
use crate::shared_state::get_shared_state;
use crate::{storage, wal};

static PREVIOUS_ACCESS_HOOK: OnceLock<pg_sys::object_access_hook_type> = OnceLock::new();

thread_local! {
    /// By table OID. An entry lives at most as long as the relation cache entry.
    static FINGERPRINTS: RefCell<HashMap<Oid, u64>> = RefCell::default();
    /// The relations that DDL of the current transaction has touched.
    static ALTERED_RELATIONS: RefCell<HashSet<Oid>> = RefCell::default();
}

pub fn install_hooks() {
    // SAFETY: only the postmaster's thread runs at this time, and the callbacks take no context.
    unsafe {
        PREVIOUS_ACCESS_HOOK.get_or_init(|| pg_sys::object_access_hook);
        pg_sys::object_access_hook = Some(record_object_access);
        pg_sys::CacheRegisterRelcacheCallback(Some(forget_fingerprints), 0.into());
        pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn prepare_heap_write(
    relation: pg_sys::Relation,
    locator: *const RelFileLocator,
) {
    // SAFETY: the heap passes an open, locked relation and a valid locator, in a transaction.
    unsafe {
        // A shard logs a transaction's outcome only if one of its records had the transaction's
        // XID. `SET TABLESPACE` in a new subtransaction would copy uncommitted rows without one.
        pg_sys::GetCurrentTransactionId();
        log_descriptor_if_changed(
            relation,
            to_relation_id(*locator),
            INFO_UNCOMMITTED_DESCRIPTOR,
        );
    }
}

/// Logs the descriptor of `oid` if it is a user table, unless this writer has logged it already. It
/// waits for a transaction that is altering the table.
///
/// # Safety
/// A transaction must be open.
pub unsafe fn log_table_descriptor(oid: Oid) {
    // SAFETY: the relation is used only while it is open and locked.
    unsafe {
        let relation = pg_sys::try_relation_open(oid, pg_sys::AccessShareLock as c_int);
        if !relation.is_null() {
            let relation_id = to_relation_id((*relation).rd_locator);
            log_descriptor_if_changed(relation, relation_id, INFO_UNCOMMITTED_DESCRIPTOR);
            pg_sys::relation_close(relation, pg_sys::NoLock as c_int);
        }
    }
}

/// `altered_info` is the record type for a table that this transaction has altered.
unsafe fn log_descriptor_if_changed(
    relation: pg_sys::Relation,
    relation_id: RelationId,
    altered_info: u8,
) {
    // SAFETY: the caller passes an open relation.
    let (oid, is_user_table) = unsafe { ((*relation).rd_id, is_user_table(&*relation)) };
    if !is_user_table {
        return;
    }
    let own_fingerprint = FINGERPRINTS.with_borrow(|fingerprints| fingerprints.get(&oid).copied());
    if own_fingerprint.is_some_and(|fingerprint| is_logged(relation_id, fingerprint)) {
        return;
    }
    // SAFETY: the caller passes an open, locked relation.
    let fingerprint = unsafe {
        let descriptor = limit_missing_values(build_descriptor(relation, relation_id));
        let info = match is_being_altered(relation) {
            true => altered_info,
            false => INFO_DESCRIPTOR,
        };
        ensure_logged(&descriptor, info, || {
            is_new_and_empty(relation, relation_id)
        })
    };
    FINGERPRINTS.with_borrow_mut(|fingerprints| fingerprints.insert(oid, fingerprint));
}

/// Returns whether this transaction can have changed the columns.
unsafe fn is_being_altered(relation: pg_sys::Relation) -> bool {
    // SAFETY: the caller passes an open relation.
    unsafe {
        // An abort drops a new table with its descriptor.
        (*relation).rd_createSubid == 0
            && ALTERED_RELATIONS.with_borrow(|relations| relations.contains(&(*relation).rd_id))
            && pg_sys::CheckRelationLockedByMe(relation, pg_sys::AccessExclusiveLock as c_int, true)
    }
}

/// Returns whether this transaction created the storage `relation_id`, and has added no page.
unsafe fn is_new_and_empty(relation: pg_sys::Relation, relation_id: RelationId) -> bool {
    // SAFETY: the caller passes an open, locked relation.
    unsafe {
        ((*relation).rd_createSubid != 0 || (*relation).rd_firstRelfilelocatorSubid != 0)
            && to_relation_id((*relation).rd_locator) == relation_id
            && pg_sys::RelationGetNumberOfBlocksInFork(relation, pg_sys::ForkNumber::MAIN_FORKNUM)
                == 0
    }
}

fn is_logged(relation: RelationId, fingerprint: u64) -> bool {
    let cache = &get_shared_state().relations;
    cache.get_value(relation, Property::DescriptorFingerprint) == Some(fingerprint)
}

/// Returns the fingerprint, which covers the relation ID and whether the record type `info` is for a
/// committed descriptor. It is never 0.
fn ensure_logged(descriptor: &TableDescriptor, info: u8, is_initial: impl FnOnce() -> bool) -> u64 {
    let data = encode_descriptor(descriptor);
    let hash = blake3::hash(&data);
    let hash_prefix = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    let committed_fingerprint = u64::from_le_bytes(*hash_prefix) << 2 | 1;
    let fingerprint = committed_fingerprint | u64::from(info != INFO_DESCRIPTOR) << 1;
    let relation = descriptor.relation;
    if is_logged(relation, committed_fingerprint) {
        return committed_fingerprint;
    }
    if info == INFO_PENDING_DESCRIPTOR || !is_logged(relation, fingerprint) {
        // The record comes first, so that it precedes the tuples of any backend that sees the entry.
        let info = if is_initial() {
            INFO_INITIAL_DESCRIPTOR
        } else {
            info
        };
        wal::log_main_data(info, &data);
        let cache = &get_shared_state().relations;
        cache.set_value(relation, Property::DescriptorFingerprint, fingerprint);
    }
    fingerprint
}

/// `CREATE DATABASE` cannot read the template's catalogs, so the descriptor comes from storage.
pub fn copy_descriptor(oid: Oid, source: RelationId, destination: RelationId) {
    if !is_user_object(oid) {
        return;
    }
    // The template has no running transactions, so its last committed descriptor is flushed.
    let lsn = wal::get_flush_lsn();
    let build_request = |position| Request::Descriptor {
        relation: source,
        position,
    };
    let extract = |response| match response {
        Response::Descriptor(descriptor) => Some(descriptor),
        _ => None,
    };
    let subject = format_args!("the descriptor of relation {source}");
    let descriptor = storage::call_shard(ShardId(0), lsn, subject, build_request, extract);
    if let Some(mut descriptor) = descriptor {
        descriptor.relation = destination;
        ensure_logged(&descriptor, INFO_DESCRIPTOR, || false);
    }
}

#[pg_guard]
extern "C-unwind" fn forget_fingerprints(_context: pg_sys::Datum, oid: Oid) {
    FINGERPRINTS.with_borrow_mut(|fingerprints| match oid {
        Oid::INVALID => fingerprints.clear(),
        _ => _ = fingerprints.remove(&oid),
    });
}

#[pg_guard]
unsafe extern "C-unwind" fn record_object_access(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    oid: Oid,
    column_number: c_int,
    argument: *mut c_void,
) {
    if let Some(Some(hook)) = PREVIOUS_ACCESS_HOOK.get() {
        // SAFETY: the previous hook receives this call's arguments.
        unsafe {
            crate::ffi::pg_guard_ffi_boundary(|| {
                hook(access, catalog, oid, column_number, argument)
            });
        }
    }
    if catalog == pg_sys::RelationRelationId && is_user_object(oid) {
        ALTERED_RELATIONS.with_borrow_mut(|relations| relations.insert(oid));
    }
}

#[pg_guard]
extern "C-unwind" fn handle_transaction_event(_event: XactEvent::Type, _context: *mut c_void) {
    ALTERED_RELATIONS.take();
}

/// Keeps the logged descriptors current for tables that are not written after their DDL.
pub fn log_altered_descriptors() {
    let relations =
        ALTERED_RELATIONS.with_borrow(|relations| Vec::from_iter(relations.iter().copied()));
    if relations.is_empty() {
        return;
    }
    // SAFETY: the transaction is still in progress, and each relation is locked while it is open.
    unsafe {
        pg_sys::CommandCounterIncrement();
        for oid in relations {
            // Without a lock, the change was rolled back to a savepoint.
            if !pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessShareLock as c_int, true) {
                continue;
            }
            let relation = pg_sys::try_relation_open(oid, pg_sys::NoLock as c_int);
            if !relation.is_null() {
                FINGERPRINTS.with_borrow_mut(|fingerprints| fingerprints.remove(&oid));
                let relation_id = to_relation_id((*relation).rd_locator);
                log_descriptor_if_changed(relation, relation_id, INFO_PENDING_DESCRIPTOR);
                pg_sys::relation_close(relation, pg_sys::NoLock as c_int);
            }
        }
    }
}
