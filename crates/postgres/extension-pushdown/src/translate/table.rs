//! Table scans and datums in the representation of scan nodes.

use lakeshared_extension_pages::{build_descriptor, copy_datum, to_relation_id};
use lakeshared_plan::{ScanColumn, TableEstimates, TableScan, ToastRelations};
use lakeshared_types::{ColumnLayout, Datum, RelationId};
use pgrx::PgRelation;
use pgrx::pg_sys::{self, AttrNumber, Oid};

use super::allowlist::get_data_type;
use crate::source::TableSource;

/// Copies `value`. A varlena is detoasted.
///
/// # Safety
/// `value` must be NULL (`None`) or a datum of `type_oid`.
pub unsafe fn copy_constant(value: Option<pg_sys::Datum>, type_oid: Oid) -> Datum {
    let Some(mut value) = value else {
        return Datum::Null;
    };
    // Copying does not depend on the alignment.
    let mut layout = ColumnLayout {
        length: 0,
        alignment: 1,
        is_by_value: false,
    };
    // SAFETY: The caller guarantees the type of `value`, and so its layout.
    unsafe {
        pg_sys::get_typlenbyval(type_oid, &mut layout.length, &mut layout.is_by_value);
        if layout.length == -1 {
            value = pg_sys::pg_detoast_datum_packed(value.cast_mut_ptr()).into();
        }
        copy_datum(value, layout)
    }
}

pub fn open_locked_relation(relation_oid: Oid) -> PgRelation {
    // SAFETY: The planner, or the plan cache, has locked every relation of the plan.
    unsafe { PgRelation::open(relation_oid) }
}

pub fn get_leaf_attribute_number(parent_oid: Oid, leaf_oid: Oid, number: AttrNumber) -> AttrNumber {
    // SAFETY: Both functions read the system cache. Inheritance matches columns by name.
    unsafe { pg_sys::get_attnum(leaf_oid, pg_sys::get_attname(parent_oid, number, false)) }
}

/// Describes a scan of `leaf_oid` for the columns that have `attribute_numbers` in `parent`.
pub fn describe_table_scan(
    parent: &TableSource,
    leaf_oid: Oid,
    attribute_numbers: &[AttrNumber],
) -> TableScan {
    let relation = open_locked_relation(leaf_oid);
    // SAFETY: The relation is open and locked.
    let table = unsafe { build_descriptor(relation.as_ptr(), to_relation_id(relation.rd_locator)) };
    let describe_column = |&parent_number: &AttrNumber| {
        if parent_number == super::ADDRESS_ATTRIBUTE {
            return ScanColumn::describe_address();
        }
        let attribute_number =
            get_leaf_attribute_number(parent.relation_oid, leaf_oid, parent_number);
        let attribute_index = (attribute_number - 1) as usize;
        let descriptor = table.columns[attribute_index].clone();
        let index = parent.find_unique_index(parent_number);
        ScanColumn {
            attribute_index,
            data_type: get_data_type(descriptor.type_oid.into()),
            descriptor,
            is_unique: index.is_some(),
            is_not_null: index
                .is_some_and(|index| index.not_null_attribute_numbers == [parent_number]),
        }
    };
    let columns: Vec<_> = attribute_numbers.iter().map(describe_column).collect();
    let has_varlena = columns
        .iter()
        .any(|column| column.descriptor.layout.length == -1);
    TableScan {
        relation: table.relation,
        toast: has_varlena
            .then(|| find_toast_relations(&relation))
            .flatten(),
        changes: None,
        definition_hash: crate::routing::hash_value(&table.columns),
        estimates: read_estimates(&relation, &columns),
        columns,
    }
}

fn read_estimates(relation: &PgRelation, columns: &[ScanColumn]) -> TableEstimates {
    // SAFETY: An open relation has a `pg_class` row.
    let row_count = unsafe { (*relation.rd_rel).reltuples }.max(0.0);
    let estimate_distinct_count = |column: &ScanColumn| {
        // SAFETY: The keys are those of the cache, and the row is read before its release.
        let statistic = unsafe {
            let tuple = pg_sys::SearchSysCache3(
                pg_sys::SysCacheIdentifier::STATRELATTINH as i32,
                relation.oid().into(),
                (AttrNumber::try_from(column.attribute_index).ok()? + 1).into(),
                false.into(),
            )
            .as_mut()?;
            let statistic =
                (*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_statistic>(tuple))
                    .stadistinct;
            pg_sys::ReleaseSysCache(tuple);
            statistic
        };
        // A negative statistic is a fraction of the rows.
        Some(statistic.max(-statistic * row_count) as u64)
    };
    TableEstimates {
        row_count: row_count as u64,
        distinct_counts: (columns.iter())
            .map(|column| estimate_distinct_count(column).unwrap_or(0))
            .collect(),
    }
}

/// The index is not locked. If it is newer than the snapshot, scan nodes refuse to read through it.
fn find_toast_relations(relation: &PgRelation) -> Option<ToastRelations> {
    // SAFETY: An open relation has a `pg_class` row, and its lock keeps the TOAST table in existence.
    // The index's row is read before its release.
    unsafe {
        let toast_oid =
            Some((*relation.rd_rel).reltoastrelid).filter(|&oid| oid != Oid::INVALID)?;
        let toast_table =
            PgRelation::with_lock(toast_oid, pg_sys::AccessShareLock as pg_sys::LOCKMODE);
        let index_oid = pg_sys::RelationGetPrimaryKeyIndex(toast_table.as_ptr());
        let tuple =
            pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::RELOID as i32, index_oid.into())
                .as_mut()?;
        let row = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_class>(tuple);
        let table = to_relation_id(toast_table.rd_locator);
        let tablespace = Some((*row).reltablespace).filter(|&oid| oid != Oid::INVALID);
        let index = RelationId {
            tablespace: tablespace.unwrap_or(pg_sys::MyDatabaseTableSpace).to_u32(),
            relfilenumber: (*row).relfilenode.to_u32(),
            ..table
        };
        pg_sys::ReleaseSysCache(tuple);
        Some(ToastRelations { table, index })
    }
}

pub fn has_toast_blocks(leaf_oid: Oid) -> bool {
    let relation = open_locked_relation(leaf_oid);
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: An open relation has a `pg_class` row, and its lock keeps the TOAST table in existence.
    unsafe {
        let toast_oid = (*relation.rd_rel).reltoastrelid;
        toast_oid != pg_sys::InvalidOid && {
            let toast_table = pgrx::PgRelation::with_lock(toast_oid, lock_mode);
            let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
            pg_sys::RelationGetNumberOfBlocksInFork(toast_table.as_ptr(), fork) > 0
        }
    }
}
