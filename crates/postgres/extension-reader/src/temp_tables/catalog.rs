//! Reads and writes of private catalog rows. A catalog scan returns them after the shared rows.
//!
//! **Invariant:** a private row describes a temporary object, and never hides or replaces a shared
//! row. So the writer's DDL applies to this session as to any other.
//!
//! Every `unsafe` block here relies on the arguments that `access/temp_table_hooks.h` guarantees:
//! open relations, and valid tuples, TIDs, snapshots and scan keys.

use std::ffi::c_int;

use lakeshared_extension_pages::text::read_c_string;
use pgrx::pg_sys::{
    Datum, HeapTuple, HeapTupleData, ItemPointer, Oid, Relation, ScanKeyData, Snapshot,
};
use pgrx::prelude::*;

use super::row_store::{self, OidKey};
use super::xids::assign_current_xid;
use crate::ffi;
use crate::view::get_relation_name;

const NO_BUFFER: pg_sys::Buffer = pg_sys::InvalidBuffer as pg_sys::Buffer;
const DEPENDENCY_CATALOG: u32 = 2608;
/// The catalogs that describe tables, indexes and sequences.
const WRITABLE_CATALOGS: [u32; 17] = [
    1214, // pg_shdepend
    1247, // pg_type
    1249, // pg_attribute
    1259, // pg_class
    2224, // pg_sequence
    2604, // pg_attrdef
    2606, // pg_constraint
    DEPENDENCY_CATALOG,
    2609, // pg_description
    2610, // pg_index
    2611, // pg_inherits
    2615, // pg_namespace
    2619, // pg_statistic
    2620, // pg_trigger
    3350, // pg_partitioned_table
    3381, // pg_statistic_ext
    3429, // pg_statistic_ext_data
];

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn write_row(
    catalog: Relation,
    old_tid: ItemPointer,
    new_row: HeapTuple,
) {
    // SAFETY: see the module comment.
    unsafe {
        let mut old_row = (!old_tid.is_null()).then(|| require_private_row(catalog, old_tid));
        if let Some(old_row) = &mut old_row {
            delete_row(old_row);
        }
        if !new_row.is_null() {
            insert_row(catalog, new_row);
        }
        match &mut old_row {
            Some(old_row) => pg_sys::CacheInvalidateHeapTuple(catalog, old_row, new_row),
            None => pg_sys::CacheInvalidateHeapTuple(catalog, new_row, std::ptr::null_mut()),
        }
    }
}

unsafe fn report_shared_change(catalog: Relation) -> ! {
    // SAFETY: see the module comment.
    let name = unsafe { get_relation_name(catalog) };
    ereport!(
        ERROR,
        PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION,
        "a reader can change only temporary tables",
        format!("The command would change a permanent object in {name}.")
    );
}

unsafe fn require_private_row(catalog: Relation, tid: ItemPointer) -> HeapTupleData {
    // SAFETY: see the module comment.
    unsafe {
        row_store::find_row((*catalog).rd_id, *tid).unwrap_or_else(|| report_shared_change(catalog))
    }
}

unsafe fn delete_row(row: &mut HeapTupleData) {
    let xid = assign_current_xid();
    // SAFETY: `row` is in the row store.
    unsafe {
        let (mut command_id, mut is_combo) = (pg_sys::GetCurrentCommandId(true), false);
        if pg_sys::HeapTupleSatisfiesUpdate(row, command_id, NO_BUFFER) != pg_sys::TM_Result::TM_Ok
        {
            error!(
                "a command changed a row of catalog {} twice",
                row.t_tableOid.to_u32()
            );
        }
        pg_sys::HeapTupleHeaderAdjustCmax(row.t_data, &mut command_id, &mut is_combo);
        let header = &mut *row.t_data;
        header.t_infomask &= !((pg_sys::HEAP_XMAX_BITS | pg_sys::HEAP_COMBOCID) as u16);
        if is_combo {
            header.t_infomask |= pg_sys::HEAP_COMBOCID as u16;
        }
        header.t_choice.t_heap.t_xmax = xid;
        header.t_choice.t_heap.t_field3.t_cid = command_id;
    }
    row_store::record_deletion(row);
}

unsafe fn insert_row(catalog: Relation, row: HeapTuple) {
    // SAFETY: see the module comment. Callers of `heap_insert` also expect the new header and TID.
    unsafe {
        check_new_row(catalog, row);
        let (catalog_oid, descriptor) = ((*catalog).rd_id, (*catalog).rd_att);
        if !row_store::has_rows(catalog_oid) {
            // A cached plan can use the catalog's indexes, or parallel workers.
            pg_sys::ResetPlanCache();
        }
        let header = &mut *(*row).t_data;
        header.t_infomask &= !(pg_sys::HEAP_XACT_MASK as u16);
        header.t_infomask |= pg_sys::HEAP_XMAX_INVALID as u16;
        header.t_infomask2 &= !(pg_sys::HEAP2_XACT_MASK as u16);
        header.t_choice.t_heap.t_xmin = assign_current_xid();
        header.t_choice.t_heap.t_xmax = pg_sys::TransactionId::INVALID;
        header.t_choice.t_heap.t_field3.t_cid = pg_sys::GetCurrentCommandId(true);
        // A value that was copied from a shared row can refer to that row's TOAST data.
        let inline_row = ffi::toast_flatten_tuple(row, descriptor);
        let columns = (*descriptor).attrs.as_slice((*descriptor).natts as usize);
        let keys = (columns
            .iter()
            .filter(|column| column.atttypid == pg_sys::OIDOID))
        .filter_map(|column| {
            Some((
                read_column(catalog, row, column.attnum)?.value() as u32,
                column.attnum,
            ))
        });
        let HeapTupleData { t_data, t_len, .. } = *inline_row;
        let bytes = std::slice::from_raw_parts(t_data.cast(), t_len as usize);
        let stored_row = row_store::insert_row(catalog_oid, bytes, keys.collect());
        (*stored_row.t_data).t_ctid = stored_row.t_self;
        ((*row).t_self, (*row).t_tableOid) = (stored_row.t_self, catalog_oid);
        pg_sys::heap_freetuple(inline_row);
    }
}

unsafe fn check_new_row(catalog: Relation, row: HeapTuple) {
    // SAFETY: see the module comment. A row has the structure of its catalog.
    unsafe {
        let catalog_oid = (*catalog).rd_id;
        let get_class = || &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_class>(row);
        let read_oid =
            |column| read_column(catalog, row, column).map(|value| Oid::from(value.value() as u32));
        if !WRITABLE_CATALOGS.contains(&catalog_oid.into())
            || catalog_oid == pg_sys::RelationRelationId
                && get_class().relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        {
            report_shared_change(catalog);
        }
        // The columns are `refclassid` and `refobjid`.
        if catalog_oid == DEPENDENCY_CATALOG.into()
            && let (Some(class), Some(object)) = (read_oid(4), read_oid(5))
        {
            check_dependency(class, object);
        }
    }
}

/// The writer does not know this session's dependencies. So it could change the columns of a parent
/// table or of a composite type, and leave a temporary table's rows in the previous format.
fn check_dependency(class: Oid, object: Oid) {
    let relation = match class {
        pg_sys::RelationRelationId => object,
        pg_sys::TypeRelationId => find_row_type_relation(object),
        // Without its access method, a table cannot be opened, and so cannot be dropped.
        pg_sys::AccessMethodRelationId => {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
                "a temporary table on a reader must use the access method heap"
            );
        }
        _ => return,
    };
    // SAFETY: the caller is in a transaction. A relation that is being created has the kind 0.
    let name = unsafe {
        let kind = pg_sys::get_rel_relkind(relation) as u8;
        if matches!(kind, 0 | pg_sys::RELKIND_SEQUENCE)
            || pg_sys::isTempOrTempToastNamespace(pg_sys::get_rel_namespace(relation))
        {
            return;
        }
        read_c_string(pg_sys::get_rel_name(relation))
    };
    ereport!(
        ERROR,
        PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
        format!("a temporary table on a reader cannot depend on the columns of \"{name}\""),
        "It cannot inherit from a permanent table, or store values of a permanent composite type."
    );
}

/// Returns the relation of the composite type that `type_oid` is or contains, or an invalid OID.
fn find_row_type_relation(type_oid: Oid) -> Oid {
    // SAFETY: the caller is in a transaction. A type that is being created has the kind 0.
    let inner_type = unsafe {
        match pg_sys::get_typtype(type_oid) as u8 {
            pg_sys::TYPTYPE_COMPOSITE => return pg_sys::get_typ_typrelid(type_oid),
            pg_sys::TYPTYPE_DOMAIN => pg_sys::getBaseType(type_oid),
            pg_sys::TYPTYPE_RANGE => pg_sys::get_range_subtype(type_oid),
            pg_sys::TYPTYPE_MULTIRANGE => pg_sys::get_multirange_range(type_oid),
            _ => pg_sys::get_element_type(type_oid),
        }
    };
    match inner_type {
        Oid::INVALID => Oid::INVALID,
        _ => find_row_type_relation(inner_type),
    }
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn overwrite_row(
    catalog: Relation,
    tid: ItemPointer,
    new_row: HeapTuple,
) {
    // SAFETY: see the module comment. The column values follow the header, and `new_row` is a copy.
    unsafe {
        let get_values = |row: &HeapTupleData| {
            let bytes = std::slice::from_raw_parts_mut(row.t_data.cast::<u8>(), row.t_len as usize);
            &mut bytes[(*row.t_data).t_hoff.into()..]
        };
        let mut row = require_private_row(catalog, tid);
        get_values(&row).copy_from_slice(get_values(&*new_row));
        // Only a command that has used its ID applies its invalidations when it ends.
        pg_sys::GetCurrentCommandId(true);
        pg_sys::CacheInvalidateHeapTuple(catalog, &mut row, std::ptr::null_mut());
    }
}

unsafe fn read_column(catalog: Relation, row: HeapTuple, column: i16) -> Option<Datum> {
    let mut is_null = false;
    // SAFETY: see the module comment.
    let value =
        unsafe { pg_sys::heap_getattr(row, column.into(), (*catalog).rd_att, &mut is_null) };
    (!is_null).then_some(value)
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn fetch_row(
    catalog: Relation,
    index: Relation,
    snapshot: Snapshot,
    key_count: c_int,
    keys: *mut ScanKeyData,
    position: HeapTuple,
) {
    // SAFETY: see the module comment.
    unsafe {
        let (catalog_oid, descriptor) = ((*catalog).rd_id, (*catalog).rd_att);
        (*position).t_data = std::ptr::null_mut();
        if !row_store::has_rows(catalog_oid) {
            return;
        }
        let keys = (0..key_count as usize).map(|key_index| {
            let key = keys.add(key_index);
            let column = index.as_ref().map_or((*key).sk_attno, |index| {
                let columns = (*index.rd_index).indkey.values.as_ptr();
                *columns.add((*key).sk_attno as usize - 1)
            });
            (key, column)
        });
        let columns = (*descriptor).attrs.as_slice((*descriptor).natts as usize);
        // The highest OID is that of the newest object, and so the most selective one.
        let oid_key: Option<OidKey> = (keys.clone())
            .filter(|&(key, column)| {
                (*key).sk_func.fn_oid == pg_sys::F_OIDEQ.into()
                    && columns[column as usize - 1].atttypid == pg_sys::OIDOID
            })
            .map(|(key, column)| ((*key).sk_argument.value() as u32, column))
            .max();
        let mut row_id = row_store::decode_row_id((*position).t_self).unwrap_or(0);
        while let Some(mut row) = row_store::find_next_row(catalog_oid, oid_key, &mut row_id) {
            let is_match = keys.clone().all(|(key, column)| {
                let key = &mut *key;
                key.sk_flags & pg_sys::SK_ISNULL as c_int == 0
                    && read_column(catalog, &mut row, column).is_some_and(|value| {
                        let (collation, argument) = (key.sk_collation, key.sk_argument);
                        pg_sys::FunctionCall2Coll(&mut key.sk_func, collation, value, argument)
                            .value()
                            != 0
                    })
            });
            if is_match && pg_sys::HeapTupleSatisfiesVisibility(&mut row, snapshot, NO_BUFFER) {
                *position = row;
                return;
            }
        }
    }
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn is_row_visible(
    catalog: Relation,
    tid: ItemPointer,
    snapshot: Snapshot,
) -> bool {
    // SAFETY: see the module comment.
    unsafe {
        let mut row = require_private_row(catalog, tid);
        pg_sys::HeapTupleSatisfiesVisibility(&mut row, snapshot, NO_BUFFER)
    }
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn check_backward_scan(catalog: Relation) {
    // SAFETY: see the module comment.
    unsafe {
        if row_store::has_rows((*catalog).rd_id) {
            let name = get_relation_name(catalog);
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
                format!("a reader cannot scan {name} backward in a session with temporary tables")
            );
        }
    }
}
