//! The relations that cursors and portals of earlier statements keep open while the view moves.

use std::cell::LazyCell;

use lakeshared_extension_pages::to_relation_id;
use lakeshared_types::{Fork, Lsn, RelationId};
use pgrx::PgList;
use pgrx::prelude::*;

use crate::{class_rows, cursors, ffi, versions, view};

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

    /// Returns whether `class`, its `pg_class` row at `lsn`, names its file. The row can change while
    /// the file exists: `ALTER COLUMN TYPE` can give an index's file to a new index, and both files
    /// of a rewrite exist until its commit.
    fn has_file_in_row(&self, class: &pg_sys::FormData_pg_class, lsn: Lsn) -> bool {
        self.storage.is_none_or(|storage| {
            let file_number = match class.relfilenode {
                pg_sys::Oid::INVALID => view::read_mapped_file_number(self.oid, lsn),
                file_number => file_number,
            };
            // SAFETY: an open relation has a `pg_class` row.
            let tablespace = unsafe { (*(*self.entry).rd_rel).reltablespace };
            file_number.to_u32() == storage.relfilenumber && class.reltablespace == tablespace
        })
    }

    /// Ends the session if the move has changed the file in spite of [`check_open_relations`],
    /// because the cursor must not run again.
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

/// Returns one of `relations` that does not exist at `new_lsn`.
fn find_conflict(relations: &[OpenRelation], view_lsn: Lsn, new_lsn: Lsn) -> Option<&OpenRelation> {
    if relations.is_empty() {
        return None;
    }
    let changed_oids = view::list_invalidated_relations([view_lsn, new_lsn]);
    let class_rows = LazyCell::new(|| class_rows::read_class_rows(new_lsn));
    relations.iter().find(|relation| {
        !relation.has_storage_at(new_lsn)
            || (changed_oids.as_ref()).is_none_or(|oids| oids.contains(&relation.oid))
                && (class_rows.get(&relation.oid))
                    .is_none_or(|class| !relation.has_file_in_row(class, new_lsn))
    })
}

/// Tells whether all open relations exist at `new_lsn`, whose history must be held.
pub(crate) fn can_move_view(view_lsn: Lsn, new_lsn: Lsn) -> bool {
    view::are_catalogs_equal(view_lsn, new_lsn)
        || find_conflict(&list_open_relations(), view_lsn, new_lsn).is_none()
}

/// Returns the open relations, or raises an error if one of them does not exist at `new_lsn`.
pub(crate) fn check_open_relations(view_lsn: Lsn, new_lsn: Lsn) -> Vec<OpenRelation> {
    let relations = list_open_relations();
    if let Some(relation) = find_conflict(&relations, view_lsn, new_lsn) {
        if drop_unnamed_portal(new_lsn) {
            return check_open_relations(view_lsn, new_lsn);
        }
        relation.report_conflict(PgLogLevel::ERROR);
    }
    relations
}

/// Raises an error if `catalog` is open with another file than `file_number`, its file at `new_lsn`.
pub(crate) fn check_open_catalog(catalog: pg_sys::Oid, file_number: pg_sys::Oid, new_lsn: Lsn) {
    let has_conflict = |relation: &OpenRelation| {
        relation.oid == catalog
            && (relation.storage).is_some_and(|id| id.relfilenumber != file_number.to_u32())
    };
    while let Some(relation) = list_open_relations().into_iter().find(has_conflict) {
        if !drop_unnamed_portal(new_lsn) {
            relation.report_conflict(PgLogLevel::ERROR);
        }
    }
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
