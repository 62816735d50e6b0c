//! Remembers the path of a statement's first choice among the rows of some tables.
//!
//! A refusal can be transient, as before the first image of a rewritten table. Scan nodes could then
//! break a tie differently from the pages that an earlier scan has read.

use std::cell::RefCell;
use std::collections::HashMap;

use lakeshared_types::Lsn;
use pgrx::pg_sys;

use crate::source::Source;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ChoicePath {
    ScanNodes,
    Pages,
}

/// A statement's start time and snapshot.
type StatementId = (pg_sys::TimestampTz, Lsn);

#[derive(Default)]
struct FirstPaths {
    statement_id: Option<StatementId>,
    paths_by_tables: HashMap<Vec<pg_sys::Oid>, ChoicePath>,
}

thread_local! {
    static FIRST_PATHS: RefCell<FirstPaths> = RefCell::default();
}

fn list_table_oids(source: &Source) -> Vec<pg_sys::Oid> {
    let mut oids = Vec::from_iter(source.list_tables().iter().map(|table| table.relation_oid));
    oids.sort_unstable_by_key(|oid| oid.to_u32());
    oids
}

/// Has no effect if the statement already has a path for the tables of `source`.
pub(super) fn record_path(statement_id: StatementId, source: &Source, path: ChoicePath) {
    let oids = list_table_oids(source);
    FIRST_PATHS.with_borrow_mut(|first| {
        if first.statement_id.replace(statement_id) != Some(statement_id) {
            first.paths_by_tables.clear();
        }
        first.paths_by_tables.entry(oids).or_insert(path);
    });
}

pub(super) fn get_first_path(statement_id: StatementId, source: &Source) -> Option<ChoicePath> {
    let oids = list_table_oids(source);
    FIRST_PATHS.with_borrow(|first| {
        let path = first.paths_by_tables.get(&oids).copied();
        path.filter(|_| first.statement_id == Some(statement_id))
    })
}
