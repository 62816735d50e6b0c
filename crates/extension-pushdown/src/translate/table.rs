//! Table scans and datums in the representation of scan nodes.

use lakeshared_extension_pages::{build_descriptor, copy_datum, to_relation_id};
use lakeshared_plan::{ScanColumn, TableScan};
use lakeshared_types::{ColumnLayout, Datum};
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
        let attribute_number =
            get_leaf_attribute_number(parent.relation_oid, leaf_oid, parent_number);
        let attribute_index = (attribute_number - 1) as usize;
        let descriptor = table.columns[attribute_index].clone();
        ScanColumn {
            attribute_index,
            data_type: get_data_type(descriptor.type_oid.into()),
            descriptor,
            is_unique: parent.find_unique_index(parent_number).is_some(),
        }
    };
    TableScan {
        relation: table.relation,
        columns: attribute_numbers.iter().map(describe_column).collect(),
    }
}
