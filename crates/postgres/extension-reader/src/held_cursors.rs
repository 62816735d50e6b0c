//! `WITH HOLD` cursors. Their stored rows have no snapshot, but output functions still
//! look up enum labels and row types in the view.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use pgrx::PgTupleDesc;
use pgrx::prelude::*;

use crate::{privileges, view};

/// The built-in types whose text depends on users' objects.
const CATALOG_DEPENDENT_TYPES: [pg_sys::Oid; 26] = [
    pg_sys::RECORDOID,
    pg_sys::RECORDARRAYOID,
    pg_sys::ACLITEMOID,
    pg_sys::ACLITEMARRAYOID,
    pg_sys::REGCLASSOID,
    pg_sys::REGCLASSARRAYOID,
    pg_sys::REGCOLLATIONOID,
    pg_sys::REGCOLLATIONARRAYOID,
    pg_sys::REGCONFIGOID,
    pg_sys::REGCONFIGARRAYOID,
    pg_sys::REGDICTIONARYOID,
    pg_sys::REGDICTIONARYARRAYOID,
    pg_sys::REGNAMESPACEOID,
    pg_sys::REGNAMESPACEARRAYOID,
    pg_sys::REGOPEROID,
    pg_sys::REGOPERARRAYOID,
    pg_sys::REGOPERATOROID,
    pg_sys::REGOPERATORARRAYOID,
    pg_sys::REGPROCOID,
    pg_sys::REGPROCARRAYOID,
    pg_sys::REGPROCEDUREOID,
    pg_sys::REGPROCEDUREARRAYOID,
    pg_sys::REGROLEOID,
    pg_sys::REGROLEARRAYOID,
    pg_sys::REGTYPEOID,
    pg_sys::REGTYPEARRAYOID,
];

#[derive(Clone)]
pub(crate) struct HeldCursor {
    type_oids: Vec<pg_sys::Oid>,
    creation_time: pg_sys::TimestampTz,
    pub(crate) lsn: Lsn,
    /// Whether `lakeshared.as_of` selected `lsn`.
    pub(crate) is_earlier: bool,
}

impl HeldCursor {
    /// Returns whether its values have the same text at both LSNs, of which the first is the view's.
    pub(crate) fn has_equal_types(&self, lsns: [Lsn; 2]) -> bool {
        // Otherwise a catalog can have another file at the second LSN.
        view::list_invalidated_relations(lsns).is_some()
            && (self.type_oids.iter()).all(|&type_oid| is_type_equal(type_oid, lsns))
    }
}

fn is_type_equal(type_oid: pg_sys::Oid, lsns: [Lsn; 2]) -> bool {
    if type_oid.to_u32() < pg_sys::FirstNormalObjectId {
        return !CATALOG_DEPENDENT_TYPES.contains(&type_oid);
    }
    let are_rows_equal = |catalog, column: u32, key| {
        let [first, second] =
            lsns.map(|lsn| view::list_row_xmins(catalog, column as pg_sys::AttrNumber, key, lsn));
        first == second
    };
    // SAFETY: the caller is in a transaction. A type that the view lacks has the kind 0.
    let inner_type = unsafe {
        match pg_sys::get_typtype(type_oid) as u8 {
            pg_sys::TYPTYPE_ENUM => {
                return are_rows_equal(
                    pg_sys::EnumRelationId,
                    pg_sys::Anum_pg_enum_enumtypid,
                    type_oid,
                );
            }
            pg_sys::TYPTYPE_COMPOSITE => {
                let relation = pg_sys::get_typ_typrelid(type_oid);
                let columns = PgTupleDesc::from_pg(pg_sys::lookup_rowtype_tupdesc(type_oid, -1));
                return are_rows_equal(
                    pg_sys::AttributeRelationId,
                    pg_sys::Anum_pg_attribute_attrelid,
                    relation,
                ) && columns
                    .iter()
                    .all(|column| is_type_equal(column.atttypid, lsns));
            }
            pg_sys::TYPTYPE_BASE => pg_sys::get_element_type(type_oid),
            pg_sys::TYPTYPE_DOMAIN => pg_sys::getBaseType(type_oid),
            _ => return false,
        }
    };
    is_type_equal(inner_type, lsns)
}

thread_local! {
    static CURSORS: RefCell<HashMap<CString, HeldCursor>> = RefCell::default();
}

/// # Safety
/// `query` must be the argument of `ExecutorRun`.
pub(crate) unsafe fn record_cursor(query: *mut pg_sys::QueryDesc) {
    let is_dependent = |column: &pg_sys::FormData_pg_attribute| {
        column.atttypid.to_u32() >= pg_sys::FirstNormalObjectId
            || CATALOG_DEPENDENT_TYPES.contains(&column.atttypid)
    };
    // SAFETY: a portal has a name, and its running query has a snapshot and a row type.
    unsafe {
        if let Some(portal) = pg_sys::ActivePortal.as_ref()
            && portal.queryDesc == query
            && portal.cursorOptions & pg_sys::CURSOR_OPT_HOLD as i32 != 0
        {
            let (name, lsn) = (CStr::from_ptr(portal.name), Lsn((*(*query).snapshot).lsn));
            let mut cursors = CURSORS.take();
            cursors.retain(|other, _| {
                **other != *name && !pg_sys::GetPortalByName(other.as_ptr()).is_null()
            });
            let columns = PgTupleDesc::from_pg_unchecked((*query).tupDesc);
            if columns.iter().any(is_dependent) {
                let cursor = HeldCursor {
                    type_oids: columns.iter().map(|column| column.atttypid).collect(),
                    creation_time: portal.creation_time,
                    lsn,
                    is_earlier: privileges::is_selected_lsn(lsn),
                };
                cursors.insert(name.to_owned(), cursor);
            }
            CURSORS.set(cursors);
        }
    }
}

/// Returns `None` unless `portal` is a held cursor whose rows need the catalogs.
///
/// # Safety
/// `portal` must be null or an existing portal.
pub(crate) unsafe fn find_cursor(portal: pg_sys::Portal) -> Option<HeldCursor> {
    // SAFETY: the caller's guarantee. A portal has a name.
    let (portal, name) = unsafe { (portal.as_ref()?, CStr::from_ptr((*portal).name)) };
    let cursor = CURSORS.with_borrow(|cursors| cursors.get(name).cloned())?;
    (cursor.creation_time == portal.creation_time).then_some(cursor)
}
