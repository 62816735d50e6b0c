//! What the planner must know about private catalog rows.

use std::sync::OnceLock;

use lakeshared_extension_pages::text::read_c_string;
use pgrx::pg_sys::{IndexOptInfo, Oid, PlannerInfo, RelOptInfo};
use pgrx::prelude::*;
use pgrx::{PgList, PgRelation};

use super::row_store;
use crate::unguarded::run_guarded;
use crate::view::get_relation_name;

static PREVIOUS_HOOK: OnceLock<pg_sys::get_relation_info_hook_type> = OnceLock::new();

pub(super) fn install_hook() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    PREVIOUS_HOOK.get_or_init(|| unsafe {
        (&raw mut pg_sys::get_relation_info_hook).replace(Some(adjust_relation))
    });
}

unsafe extern "C-unwind" fn adjust_relation(
    root: *mut PlannerInfo,
    relation_oid: Oid,
    is_parent: bool,
    rel: *mut RelOptInfo,
) {
    // SAFETY: the arguments are planner structures, and the relation is locked.
    unsafe {
        if let Some(hook) = PREVIOUS_HOOK.get().copied().flatten() {
            hook(root, relation_oid, is_parent, rel);
        }
        run_guarded(|| {
            if row_store::has_rows(relation_oid) {
                check_catalog_scan(root, rel);
                // The catalog's indexes lack the private rows.
                for index in PgList::<IndexOptInfo>::from_pg((*rel).indexlist).iter_ptr() {
                    ((*index).amhasgettuple, (*index).amhasgetbitmap) = (false, false);
                }
            } else if row_store::has_rows(pg_sys::RelationRelationId) {
                check_column_types(&PgRelation::open(relation_oid));
            }
        });
    }
}

/// A TID scan or a sample scan reads only the catalog's pages, which lack the private rows.
///
/// # Safety
/// `rel` must be a table of `root`.
unsafe fn check_catalog_scan(root: *mut PlannerInfo, rel: *mut RelOptInfo) {
    let ctid_bit =
        pg_sys::SelfItemPointerAttributeNumber - pg_sys::FirstLowInvalidHeapAttributeNumber;
    // SAFETY: the caller's guarantee.
    unsafe {
        let entry = *(*root).simple_rte_array.add((*rel).relid as usize);
        let get_permissions = || pg_sys::getRTEPermissionInfo((*(*root).parse).rteperminfos, entry);
        let reads_ctid = (*entry).perminfoindex != 0
            && pg_sys::bms_is_member(ctid_bit, (*get_permissions()).selectedCols);
        if reads_ctid || !(*entry).tablesample.is_null() {
            let name = read_c_string(pg_sys::get_rel_name((*entry).relid));
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
                format!(
                    "a reader cannot use ctid or TABLESAMPLE on {name} in a session with \
                     temporary tables"
                )
            );
        }
    }
}

/// The writer does not know that a temporary table uses a type, so it can drop the type.
fn check_column_types(relation: &PgRelation) {
    if !relation.rd_islocaltemp {
        return;
    }
    for column in relation.tuple_desc().iter() {
        // SAFETY: the relation is open, and a column's name is a C string.
        unsafe {
            if !column.attisdropped && pg_sys::get_typtype(column.atttypid) == 0 {
                let column_name = read_c_string(column.attname.data.as_ptr());
                let table_name = get_relation_name(relation.as_ptr());
                ereport!(
                    ERROR,
                    PgSqlErrorCode::ERRCODE_UNDEFINED_OBJECT,
                    format!(
                        "the type of column \"{column_name}\" of temporary table \"{table_name}\" \
                         does not exist at the statement's LSN"
                    )
                );
            }
        }
    }
}
