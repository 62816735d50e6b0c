//! `WITH HOLD` cursors. Their stored rows have no snapshot, but output functions still
//! look up enum labels and row types in the view.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString};
use std::rc::Rc;

use foldhash::HashMap;
use lakeshared_types::Lsn;
use pgrx::PgTupleDesc;
use pgrx::prelude::*;

use crate::shared::get_shared;
use crate::{privileges, view};

/// The built-in types whose text depends on users' objects.
const CATALOG_DEPENDENT_TYPES: [pg_sys::Oid; 27] = [
    pg_sys::ANYARRAYOID,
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
    /// The LSNs of the last comparison that found equal types, because a function fetches row by row.
    equal_type_lsns: Rc<Cell<Option<[Lsn; 2]>>>,
    pub(crate) lsn: Lsn,
    /// Whether `lakeshared.as_of` selected `lsn`.
    pub(crate) is_earlier: bool,
}

impl HeldCursor {
    /// Returns whether the view is an earlier one, in which its values can have another text.
    pub(crate) fn needs_current_view(&self, view_lsn: Lsn, replay_lsn: Lsn) -> bool {
        (view_lsn < self.lsn || privileges::is_selected_lsn(view_lsn))
            && !self.has_equal_types([view_lsn, replay_lsn])
    }

    /// Returns whether its values have the same text at both LSNs, of which the first is the view's.
    fn has_equal_types(&self, lsns: [Lsn; 2]) -> bool {
        let is_cached = self.equal_type_lsns.get().is_some_and(|[first, second]| {
            view::are_catalogs_equal(first, lsns[0]) && view::are_catalogs_equal(second, lsns[1])
        });
        // Without the list of relations, a catalog can have another file at the second LSN.
        let is_equal = is_cached
            || view::are_catalogs_equal(lsns[0], lsns[1])
            || view::list_invalidated_relations(lsns).is_some()
                && (self.type_oids.iter()).all(|&type_oid| is_type_equal(type_oid, lsns));
        self.equal_type_lsns.set(is_equal.then_some(lsns));
        is_equal
    }
}

/// Returns whether the text of a value of `type_oid` can depend on users' objects.
fn is_catalog_dependent(type_oid: pg_sys::Oid) -> bool {
    if type_oid == pg_sys::Oid::INVALID {
        return false;
    } else if type_oid.to_u32() >= pg_sys::FirstNormalObjectId
        || CATALOG_DEPENDENT_TYPES.contains(&type_oid)
    {
        return true;
    }
    // SAFETY: the caller is in a transaction, and only a row type's descriptor is looked up.
    unsafe {
        match pg_sys::type_is_rowtype(type_oid) {
            true => PgTupleDesc::from_pg(pg_sys::lookup_rowtype_tupdesc(type_oid, -1))
                .iter()
                .any(|column| is_catalog_dependent(column.atttypid)),
            false => is_catalog_dependent(pg_sys::get_element_type(type_oid)),
        }
    }
}

fn is_type_equal(type_oid: pg_sys::Oid, lsns: [Lsn; 2]) -> bool {
    if type_oid.to_u32() < pg_sys::FirstNormalObjectId {
        return !is_catalog_dependent(type_oid);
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
            pg_sys::TYPTYPE_RANGE => pg_sys::get_range_subtype(type_oid),
            pg_sys::TYPTYPE_MULTIRANGE => pg_sys::get_multirange_range(type_oid),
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
    let is_dependent =
        |column: &pg_sys::FormData_pg_attribute| is_catalog_dependent(column.atttypid);
    // SAFETY: a portal has a name, and its running query has a snapshot and a row type.
    unsafe {
        if let Some(portal) = pg_sys::ActivePortal.as_ref()
            && portal.queryDesc == query
            // `COMMIT` in a procedure also stores the rows of a loop's cursor.
            && (portal.cursorOptions & pg_sys::CURSOR_OPT_HOLD as i32 != 0
                || !portal.holdStore.is_null())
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
                    equal_type_lsns: Rc::default(),
                    lsn,
                    is_earlier: privileges::is_selected_lsn(lsn),
                };
                cursors.insert(name.to_owned(), cursor);
            }
            CURSORS.set(cursors);
        }
    }
}

/// Returns false if the session has never had a held cursor whose rows need the catalogs.
pub(crate) fn has_cursors() -> bool {
    CURSORS.with_borrow(|cursors| !cursors.is_empty())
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

/// The view cannot move inside a statement, so this refuses stored rows that need another one.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn check_nested_fetch(portal: pg_sys::Portal) {
    // SAFETY: PostgreSQL passes null or an existing portal, and only the latter has a cursor.
    let cursor = unsafe { find_cursor(portal).filter(|_| (*portal).queryDesc.is_null()) };
    let Some(cursor) = cursor else {
        return;
    };
    let view_lsn = view::get_view_lsn();
    let needs_other_view = if cursor.is_earlier {
        view::hold_earlier_history(cursor.lsn);
        !cursor.has_equal_types([view_lsn, cursor.lsn])
    } else {
        cursor.needs_current_view(view_lsn, get_shared().positions.replay_lsn.get_lsn())
    };
    if needs_other_view {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            format!(
                "a function at LSN {view_lsn} cannot fetch from a WITH HOLD cursor of LSN {}",
                cursor.lsn
            ),
            "Its types or object names can differ at the function's LSN. Use a top-level FETCH."
        );
    }
}
