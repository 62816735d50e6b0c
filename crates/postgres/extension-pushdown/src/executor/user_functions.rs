//! Whether a statement may call a function that runs a query with the statement's snapshot.

use std::collections::HashSet;
use std::ffi::CStr;

use pgrx::pg_sys::SysCacheIdentifier::{PROCNAMEARGSNSP, PROCOID};
use pgrx::pg_sys::{self, Oid};

use super::catalog::CatalogIndex;
use crate::nodes::{Pointer, read_list};
use crate::planner::{CatalogObject, list_referenced_objects};

/// A larger dependency graph is assumed to contain a function.
const MAX_OBJECT_COUNT: usize = 10_000;
/// The languages `internal` and `c`.
const C_LANGUAGE_OIDS: [u32; 2] = [12, 13];

const PG_AMPROC_OID: Oid = Oid::from_u32(2603);
const PG_CAST_OID: Oid = Oid::from_u32(2605);
const PG_CONSTRAINT_OID: Oid = Oid::from_u32(2606);
const PG_DEPEND_OID: Oid = Oid::from_u32(2608);
const PG_PUBLICATION_OID: Oid = Oid::from_u32(6104);
/// `pg_depend_depender_index`.
const DEPENDENCIES: CatalogIndex<Dependency> = CatalogIndex::new(PG_DEPEND_OID, 2673, 1);
/// `pg_depend_reference_index`.
const DEPENDENTS: CatalogIndex<Dependency> = CatalogIndex::new(PG_DEPEND_OID, 2674, 4);

/// A row of `pg_depend`, which pgrx does not declare. No row refers to a built-in object.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Dependency {
    dependent: CatalogObject,
    dependent_column_number: i32,
    referenced: CatalogObject,
    referenced_column_number: i32,
    kind: u8,
}

impl Dependency {
    /// Returns whether `dependent` belongs to `referenced`, as an index or a partition does to a table.
    fn is_ownership(self) -> bool {
        matches!(self.kind, b'a' | b'i')
    }
}

struct FunctionProperties {
    volatility: u8,
    language_oid: Oid,
    result_type_oid: Oid,
}

/// Returns the relations to which `statement` writes.
pub fn list_target_oids(statement: Pointer<pg_sys::PlannedStmt>) -> impl Iterator<Item = Oid> {
    // SAFETY: The range table is a list of entries.
    let entries = unsafe { read_list::<pg_sys::RangeTblEntry>(statement.read().rtable) };
    (entries.into_iter().map(Pointer::read))
        .filter(|entry| entry.rellockmode == pg_sys::RowExclusiveLock as i32)
        .map(|entry| entry.relid)
}

pub fn has_user_function(statement: Pointer<pg_sys::PlannedStmt>) -> bool {
    // SAFETY: The list has an item for each function of the plan that is not built in.
    let items = unsafe { read_list::<pg_sys::PlanInvalItem>(statement.read().invalItems) };
    let mut objects = list_referenced_objects(statement);
    objects.extend(list_target_oids(statement).map(|oid| CatalogObject {
        catalog_oid: pg_sys::RelationRelationId,
        oid,
    }));
    (items.into_iter().map(Pointer::read))
        .any(|item| item.cacheId == PROCOID as i32 && !is_library_function(item.hashValue))
        || may_depend_on_function(objects)
        || has_stable_support_function()
}

/// Returns whether `oid_hash` identifies a C function of this extension, none of which reads a user's
/// table. No two OIDs have the same hash.
fn is_library_function(oid_hash: u32) -> bool {
    const SIGNATURES: [(&CStr, &[Oid]); 3] = [
        (c"snapshot_lsn", &[]),
        (c"lsn_at", &[pg_sys::TIMESTAMPTZOID]),
        (c"fetch_status", &[]),
    ];
    // SAFETY: The keys have the types of their caches. These lookups need no privilege.
    SIGNATURES.iter().any(|(name, type_oids)| unsafe {
        let unused_key = pg_sys::Datum::null();
        let function_oid = pg_sys::GetSysCacheOid(
            PROCNAMEARGSNSP as i32,
            pg_sys::Anum_pg_proc_oid as pg_sys::AttrNumber,
            name.as_ptr().into(),
            pg_sys::buildoidvector(type_oids.as_ptr(), type_oids.len() as i32).into(),
            pg_sys::get_namespace_oid(c"lakeshared".as_ptr(), true).into(),
            unused_key,
        );
        oid_hash
            == pg_sys::GetSysCacheHashValue(
                PROCOID as i32,
                function_oid.into(),
                unused_key,
                unused_key,
                unused_key,
            )
    })
}

/// Returns `None` if the function has been dropped, which no lock prevents.
fn find_function(function_oid: Oid) -> Option<FunctionProperties> {
    // SAFETY: The key has the type of the cache. The tuple is read before its release.
    unsafe {
        let tuple = pg_sys::SearchSysCache1(PROCOID as i32, function_oid.into()).as_mut()?;
        let row = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_proc>(tuple);
        let properties = FunctionProperties {
            volatility: (*row).provolatile as u8,
            language_oid: (*row).prolang,
            result_type_oid: (*row).prorettype,
        };
        pg_sys::ReleaseSysCache(tuple);
        Some(properties)
    }
}

/// Searches what the objects in `stack` own and use, transitively: for example the partitions,
/// indexes, triggers and column types of a table, and the constraints and base type of a domain.
/// It locks none of them.
fn may_depend_on_function(mut stack: Vec<CatalogObject>) -> bool {
    let mut visited_objects = HashSet::new();
    while let Some(object) = stack.pop() {
        if !visited_objects.insert(object) {
            continue;
        }
        if object.catalog_oid == pg_sys::ProcedureRelationId {
            // Each query of a volatile trigger function has its own snapshot.
            if find_function(object.oid).is_some_and(|function| {
                function.result_type_oid == pg_sys::TRIGGEROID
                    && function.volatility == pg_sys::PROVOLATILE_VOLATILE
            }) {
                continue;
            }
            return true;
        }
        if visited_objects.len() > MAX_OBJECT_COUNT {
            return true;
        }
        let key_oids = [object.catalog_oid, object.oid];
        for row in DEPENDENCIES.read_current_rows(&key_oids) {
            // A write does not reach the table that a foreign key references, nor other members of a
            // schema or a publication.
            match row.referenced.catalog_oid {
                pg_sys::NamespaceRelationId | PG_PUBLICATION_OID => {}
                pg_sys::RelationRelationId if !row.is_ownership() => {
                    // A view can be the argument of `table_to_xml`.
                    // SAFETY: The function returns 0 for a dropped relation.
                    if unsafe { pg_sys::get_rel_relkind(row.referenced.oid) } as u8
                        == pg_sys::RELKIND_VIEW
                    {
                        return true;
                    }
                }
                _ => stack.push(row.referenced),
            }
        }
        for row in DEPENDENTS.read_current_rows(&key_oids) {
            // A foreign key can cascade to the table that owns it.
            let is_table_constraint = object.catalog_oid == pg_sys::RelationRelationId
                && matches!(row.dependent.catalog_oid, PG_CONSTRAINT_OID);
            if row.is_ownership() || is_table_constraint {
                stack.push(row.dependent);
            }
        }
    }
    false
}

/// Returns whether any operator class or cast to `json` has a stable function that is not written in
/// C. Built-in functions, such as `array_eq` and `to_json`, look those up during execution.
fn has_stable_support_function() -> bool {
    let rows = DEPENDENTS.read_current_rows(&[pg_sys::ProcedureRelationId]);
    rows.into_iter().any(|row| {
        let catalog_oid = row.dependent.catalog_oid;
        matches!(catalog_oid, PG_AMPROC_OID | PG_CAST_OID)
            && find_function(row.referenced.oid).is_some_and(|function| {
                function.volatility == pg_sys::PROVOLATILE_STABLE
                    && !C_LANGUAGE_OIDS.contains(&function.language_oid.to_u32())
                    && (catalog_oid == PG_AMPROC_OID || function.result_type_oid == pg_sys::JSONOID)
            })
    })
}
