//! Whether the catalog facts that a fragment relies on hold for the rows of a snapshot.
//!
//! PostgreSQL plans with the newest catalogs, but an older snapshot sees rows that violate a newer
//! constraint. A fragment relies on these facts:
//!
//! | Fact | Used for |
//! |---|---|
//! | A table's storage and column types | Naming and decoding its rows on scan nodes |
//! | A valid unique index, and `NOT NULL` on its keys | Fewer group keys, distinct counts, and scalar subqueries as joins |
//! | The membership and bounds of partitions | Pruning, and applying the parent's constraints to them |

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::ptr::{self, NonNull};

use pgrx::pg_sys::{self, AttrNumber, Oid, SnapshotData, TransactionId};

use super::duplicate_keys::may_see_duplicate_key;
use crate::fragment::Fragment;
use crate::nodes::{Pointer, get_relation_name};
use crate::own_writes::is_created_by_transaction;
use crate::source::{Input, TableSource, UniqueIndex, list_column_types};
use crate::translate::open_locked_relation;

/// `None` selects the newest catalogs.
type Snapshot = Option<Pointer<SnapshotData>>;

thread_local! {
    static CATALOG_VERSION: Cell<u64> = const { Cell::new(0) };
}

pub fn register_invalidation_callback() {
    extern "C-unwind" fn count_invalidation(_argument: pg_sys::Datum, _relation_oid: Oid) {
        CATALOG_VERSION.set(CATALOG_VERSION.get() + 1);
    }
    // SAFETY: The callback raises no error.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(count_invalidation), pg_sys::Datum::null())
    };
}

/// Returns a number that changes with the definition of any relation. On a reader, which takes none
/// of the writer's locks, that can happen to the tables of an open cursor.
pub fn get_catalog_version() -> u64 {
    CATALOG_VERSION.get()
}

/// Returns the first fact of `fragment` that does not hold in `snapshot`.
pub fn check_catalog_facts(
    fragment: &Fragment,
    snapshot: Pointer<SnapshotData>,
) -> Result<(), String> {
    let uses_constraints =
        fragment.grouping.is_some() || !matches!(fragment.source.input, Input::Table(_));
    for table in fragment.source.list_tables() {
        for &leaf_oid in &table.leaf_oids {
            let is_unchanged = has_same_storage(leaf_oid, Some(snapshot));
            check_fact(is_unchanged, leaf_oid, "was created or rewritten")?;
        }
        let has_same_columns =
            list_column_types(table.relation_oid).starts_with(&table.column_type_oids);
        check_fact(
            has_same_columns,
            table.relation_oid,
            "had a column dropped or changed",
        )?;
        check_partitions(table, Some(snapshot))?;
        // No other transaction has written to a table that this one has created.
        let is_created = |&oid: &Oid| is_created_by_transaction(&open_locked_relation(oid));
        let needs_check = uses_constraints && !table.leaf_oids.iter().all(is_created);
        for index in table.unique_indexes.iter().filter(|_| uses_constraints) {
            if needs_check {
                check_committed_index(table.relation_oid, index)?;
            }
            check_unique_index(table.relation_oid, index, Some(snapshot))?;
        }
        if needs_check && !table.unique_indexes.is_empty() {
            for &leaf_oid in &table.leaf_oids {
                let is_unique = !may_see_duplicate_key(leaf_oid, snapshot);
                check_fact(is_unique, leaf_oid, "got a second row with one key")?;
            }
        }
    }
    Ok(())
}

fn check_fact(is_true: bool, relation_oid: Oid, change: &str) -> Result<(), String> {
    match is_true {
        true => Ok(()),
        false => Err(format!(
            "\"{}\" {change} after the snapshot",
            get_relation_name(relation_oid)
        )),
    }
}

fn has_same_storage(relation_oid: Oid, snapshot: Snapshot) -> bool {
    let relation = open_locked_relation(relation_oid);
    // SAFETY: An open relation has a `pg_class` row.
    let new = unsafe { *relation.rd_rel };
    (RELATIONS.read_rows(relation_oid, snapshot).iter()).any(|(old, _)| {
        (old.reltablespace, old.relfilenode) == (new.reltablespace, new.relfilenode)
    })
}

/// A concurrent build, or an index on only a partitioned parent, exists before it is valid.
fn check_unique_index(
    relation_oid: Oid,
    index: &UniqueIndex,
    snapshot: Snapshot,
) -> Result<(), String> {
    let is_valid = (INDEXES.read_rows(index.oid, snapshot).iter()).any(|(row, _)| row.indisvalid);
    check_fact(is_valid, index.oid, "was created or validated")?;
    if index.not_null_attribute_numbers.is_empty() {
        return Ok(());
    }
    let columns = COLUMNS.read_rows(relation_oid, snapshot);
    let is_not_null = |number: &AttrNumber| {
        (columns.iter()).any(|(row, _)| row.attnum == *number && row.attnotnull)
    };
    let are_not_null = index.not_null_attribute_numbers.iter().all(is_not_null);
    check_fact(are_not_null, relation_oid, "got a NOT NULL constraint")
}

/// A snapshot sees its own transaction's constraints, but those were validated against newer rows.
fn check_committed_index(relation_oid: Oid, index: &UniqueIndex) -> Result<(), String> {
    // SAFETY: The function only reads the state of the transaction.
    if unsafe { pg_sys::GetTopTransactionIdIfAny() } == pg_sys::InvalidTransactionId {
        return Ok(());
    }
    let is_changed = (INDEXES.read_rows(index.oid, None).iter())
        .any(|&(_, xmin)| is_own_change(xmin))
        || (COLUMNS.read_rows(relation_oid, None).iter()).any(|&(row, xmin)| {
            index.not_null_attribute_numbers.contains(&row.attnum) && is_own_change(xmin)
        });
    check_fact(!is_changed, relation_oid, "got a constraint")
}

fn is_own_change(xmin: TransactionId) -> bool {
    // SAFETY: The function accepts any transaction ID.
    unsafe { pg_sys::TransactionIdIsCurrentTransactionId(xmin) }
}

fn check_partitions(table: &TableSource, snapshot: Snapshot) -> Result<(), String> {
    if table.leaf_oids == [table.relation_oid] {
        return Ok(());
    }
    // The constraint of a partition includes the bounds of all of its ancestors.
    let mut root_oid = table.relation_oid;
    // SAFETY: The function looks the relation up in the system cache.
    while unsafe { pg_sys::get_rel_relispartition(root_oid) }
        && let Some((link, _)) = PARENT_LINKS.read_rows(root_oid, None).first()
    {
        root_oid = link.parent_oid;
    }
    let mut member_oids = HashSet::new();
    add_unchanged_members(root_oid, snapshot, &mut member_oids);
    (table.leaf_oids.iter()).try_for_each(|oid| {
        check_fact(
            member_oids.contains(oid),
            *oid,
            "got its parent or its bounds",
        )
    })
}

/// Adds `parent_oid`, and each descendant that has had its parent and its bounds since `snapshot`.
/// Bounds change only by detaching and attaching, which replaces the `pg_inherits` row.
fn add_unchanged_members(parent_oid: Oid, snapshot: Snapshot, member_oids: &mut HashSet<Oid>) {
    unsafe extern "C-unwind" {
        fn has_subclass(relation_oid: Oid) -> bool;
        fn get_default_partition_oid(parent_oid: Oid) -> Oid;
    }
    // SAFETY: The function looks the relation up in the system cache.
    let has_children = unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| has_subclass(parent_oid)) };
    if !member_oids.insert(parent_oid) || !has_children {
        return;
    }
    let [old_links, new_links] = [snapshot, None].map(|snapshot| -> HashMap<_, _> {
        let links = CHILD_LINKS.read_rows(parent_oid, snapshot).into_iter();
        links.map(|(link, xmin)| (link.child_oid, xmin)).collect()
    });
    // SAFETY: The function looks the relation up in the system cache.
    let default_oid =
        unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| get_default_partition_oid(parent_oid)) };
    for (&child_oid, xmin) in &new_links {
        // The other partitions are the bounds of the default one.
        if old_links.get(&child_oid) == Some(xmin)
            && !is_own_change(*xmin)
            && (child_oid != default_oid
                || (old_links == new_links && !new_links.values().copied().any(is_own_change)))
        {
            add_unchanged_members(child_oid, snapshot, member_oids);
        }
    }
}

/// The first columns of `pg_inherits`, which pgrx does not declare.
#[derive(Clone, Copy)]
#[repr(C)]
struct InheritanceLink {
    child_oid: Oid,
    parent_oid: Oid,
}

/// An index whose first key is an OID, on a catalog whose rows start with a `Row`.
struct CatalogIndex<Row> {
    catalog_oid: Oid,
    index_oid: u32,
    key_attribute_number: u32,
    row_type: std::marker::PhantomData<Row>,
}

const PG_INHERITS_OID: Oid = Oid::from_u32(2611);
const RELATIONS: CatalogIndex<pg_sys::FormData_pg_class> = CatalogIndex::new(
    pg_sys::RelationRelationId,
    pg_sys::ClassOidIndexId,
    pg_sys::Anum_pg_class_oid,
);
const INDEXES: CatalogIndex<pg_sys::FormData_pg_index> = CatalogIndex::new(
    pg_sys::IndexRelationId,
    pg_sys::IndexRelidIndexId,
    pg_sys::Anum_pg_index_indexrelid,
);
const COLUMNS: CatalogIndex<pg_sys::FormData_pg_attribute> = CatalogIndex::new(
    pg_sys::AttributeRelationId,
    pg_sys::AttributeRelidNumIndexId,
    pg_sys::Anum_pg_attribute_attrelid,
);
/// `pg_inherits_relid_seqno_index`.
const PARENT_LINKS: CatalogIndex<InheritanceLink> = CatalogIndex::new(PG_INHERITS_OID, 2680, 1);
/// `pg_inherits_parent_index`.
const CHILD_LINKS: CatalogIndex<InheritanceLink> = CatalogIndex::new(PG_INHERITS_OID, 2187, 2);

impl<Row> CatalogIndex<Row> {
    const fn new(catalog_oid: Oid, index_oid: u32, key_attribute_number: u32) -> Self {
        CatalogIndex {
            catalog_oid,
            index_oid,
            key_attribute_number,
            row_type: std::marker::PhantomData,
        }
    }

    /// Returns the rows with `key_oid` that `snapshot` sees, each with its `xmin`.
    fn read_rows(&self, key_oid: Oid, snapshot: Snapshot) -> Vec<(Row, TransactionId)> {
        let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
        let snapshot = snapshot.map_or(ptr::null_mut(), Pointer::as_ptr);
        let mut key = pg_sys::ScanKeyData::default();
        let mut rows = Vec::new();
        // SAFETY: This is a catalog index scan. Each tuple is copied before the next one is fetched.
        unsafe {
            pg_sys::ScanKeyInit(
                &mut key,
                self.key_attribute_number as AttrNumber,
                pg_sys::BTEqualStrategyNumber as pg_sys::StrategyNumber,
                pg_sys::F_OIDEQ.into(),
                key_oid.into(),
            );
            let catalog = pg_sys::table_open(self.catalog_oid, lock_mode);
            let index_oid = self.index_oid.into();
            let scan = pg_sys::systable_beginscan(catalog, index_oid, true, snapshot, 1, &mut key);
            while let Some(tuple) = NonNull::new(pg_sys::systable_getnext(scan)) {
                let row = pg_sys::GETSTRUCT(tuple.as_ptr()).cast::<Row>().read();
                rows.push((row, (*tuple.as_ref().t_data).t_choice.t_heap.t_xmin));
            }
            pg_sys::systable_endscan(scan);
            pg_sys::table_close(catalog, lock_mode);
        }
        rows
    }
}
