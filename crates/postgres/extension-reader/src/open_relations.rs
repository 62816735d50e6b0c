//! The relations that cursors and portals of earlier statements keep open while the view moves.

use lakeshared_extension_pages::to_relation_id;
use lakeshared_types::{Fork, Lsn, RelationId};
use pgrx::PgList;
use pgrx::prelude::*;

use crate::{cursors, ffi, versions, view};

pub(crate) struct OpenRelation {
    entry: pg_sys::Relation,
    oid: pg_sys::Oid,
    /// `None` for a relation without a file, such as a partitioned table.
    storage: Option<RelationId>,
}

impl OpenRelation {
    fn describe(entry: pg_sys::Relation) -> OpenRelation {
        // SAFETY: the entry of an open relation keeps its address when it is rebuilt.
        let (oid, locator) = unsafe { ((*entry).rd_id, (*entry).rd_locator) };
        let storage = (locator.relNumber != pg_sys::InvalidOid).then(|| to_relation_id(locator));
        OpenRelation {
            entry,
            oid,
            storage,
        }
    }

    fn has_storage_at(&self, lsn: Lsn) -> bool {
        (self.storage).is_none_or(|id| versions::has_fork_at(id.with_fork(Fork::Main), lsn))
    }

    /// Returns the file number and tablespace in its `pg_class` row, which can change while the file
    /// exists: `ALTER COLUMN TYPE` can give an index's file to a new index, and both files of a
    /// rewrite exist until its commit.
    fn find_catalog_file(&self, lsn: Lsn) -> Option<[u32; 2]> {
        let column = pg_sys::Anum_pg_class_oid as pg_sys::AttrNumber;
        let get_file = |row| {
            // SAFETY: the row has the structure of its catalog.
            let class =
                unsafe { &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_class>(row) };
            match class.relfilenode.to_u32() {
                0 => [0, 0],
                file_number => [file_number, class.reltablespace.to_u32()],
            }
        };
        view::list_catalog_rows(pg_sys::RelationRelationId, column, self.oid, lsn, get_file).pop()
    }

    /// Ends the session if the move has changed the file, because the cursor must not run again.
    /// That happens if both files exist at the new LSN, and `pg_class` could not be compared.
    pub(crate) fn check_storage(&self) {
        if OpenRelation::describe(self.entry).storage != self.storage {
            self.report_conflict(PgLogLevel::FATAL);
        }
    }

    fn report_conflict(&self, level: PgLogLevel) {
        let reason = "was dropped or rewritten while an open cursor uses it";
        // SAFETY: the relation is open.
        unsafe { view::report_conflict(level, self.entry, reason) };
    }
}

/// Returns the open relations, or raises an error if one of them does not exist at `new_lsn`.
pub(crate) fn check_open_relations(view_lsn: Lsn, new_lsn: Lsn) -> Vec<OpenRelation> {
    let relations = list_open_relations();
    if relations.is_empty() {
        return relations;
    }
    // Without the list, `pg_class` can have another file at `new_lsn`.
    let changed_oids = view::list_invalidated_relations([view_lsn, new_lsn]).unwrap_or_default();
    let conflict = relations.iter().find(|relation| {
        !relation.has_storage_at(new_lsn)
            || changed_oids.contains(&relation.oid)
                && relation.find_catalog_file(view_lsn) != relation.find_catalog_file(new_lsn)
    });
    if let Some(relation) = conflict {
        if drop_unnamed_portal(new_lsn) {
            return check_open_relations(view_lsn, new_lsn);
        }
        relation.report_conflict(PgLogLevel::ERROR);
    }
    relations
}

/// Drivers never close the unnamed portal after they have executed it, because the next statement
/// replaces it. Returns whether there was such a portal. One at `new_lsn` is about to be resumed.
fn drop_unnamed_portal(new_lsn: Lsn) -> bool {
    // SAFETY: a portal that has an LSN is not running, and the unnamed one is never pinned.
    unsafe {
        let portal = pg_sys::GetPortalByName(c"".as_ptr());
        let is_abandoned = cursors::get_portal_lsn(portal).is_some_and(|lsn| lsn != new_lsn)
            && ((*portal).atEnd || !(*portal).atStart);
        if is_abandoned {
            pg_sys::PortalDrop(portal, false);
        }
        is_abandoned
    }
}

/// Omits this session's temporary relations, which do not depend on the view.
fn list_open_relations() -> Vec<OpenRelation> {
    // SAFETY: the function returns a list of open relations, or null for none.
    let entries = unsafe { PgList::<pg_sys::RelationData>::from_pg(ffi::RelationCacheListOpen()) };
    // SAFETY: each entry is open.
    let is_shared = |&entry: &pg_sys::Relation| unsafe { !(*entry).rd_islocaltemp };
    let shared_entries = entries.iter_ptr().filter(is_shared);
    shared_entries.map(OpenRelation::describe).collect()
}
