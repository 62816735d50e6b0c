//! Table scans and datums in the representation of scan nodes.

use std::ffi::CStr;

use lakeshared_plan::{ScanColumn, TableScan};
use lakeshared_types::{ColumnDescriptor, ColumnLayout, Datum, RelationId};
use pgrx::PgRelation;
use pgrx::pg_sys::{self, AttrNumber, Oid};

use super::allowlist::get_data_type;
use crate::nodes::read_c_string;

pub fn get_type_layout(type_oid: Oid) -> ColumnLayout {
    let (mut length, mut is_by_value, mut alignment) = (0, false, 0);
    // SAFETY: The pointers refer to local variables.
    unsafe {
        pg_sys::get_typlenbyvalalign(type_oid, &mut length, &mut is_by_value, &mut alignment)
    };
    ColumnLayout {
        length,
        is_by_value,
        alignment: match alignment as u8 {
            pg_sys::TYPALIGN_CHAR => 1,
            pg_sys::TYPALIGN_SHORT => 2,
            pg_sys::TYPALIGN_INT => 4,
            _ => 8,
        },
    }
}

/// Copies `value`. A varlena is detoasted.
///
/// # Safety
/// `value` must be NULL (`None`) or a datum of a type with `layout`.
pub unsafe fn copy_datum(value: Option<pg_sys::Datum>, layout: ColumnLayout) -> Datum {
    let Some(value) = value else {
        return Datum::Null;
    };
    if layout.is_by_value {
        let unused_bit_count = 64 - 8 * layout.length;
        return Datum::Word((value.value() as i64) << unused_bit_count >> unused_bit_count);
    }
    // SAFETY: The caller guarantees that `value` points to a datum with this layout.
    let bytes = unsafe {
        match layout.length {
            -1 => {
                let varlena = pg_sys::pg_detoast_datum_packed(value.cast_mut_ptr());
                std::slice::from_raw_parts(varlena.cast(), pgrx::varsize_any(varlena))
            }
            -2 => CStr::from_ptr(value.cast_mut_ptr()).to_bytes_with_nul(),
            length => std::slice::from_raw_parts(value.cast_mut_ptr(), length as usize),
        }
    };
    Datum::Bytes(bytes.to_vec())
}

pub fn open_locked_relation(relation_oid: Oid) -> PgRelation {
    // SAFETY: The planner, or the plan cache, has locked every relation of the plan.
    unsafe { PgRelation::open(relation_oid) }
}

/// Describes a scan of `leaf_oid` for the columns that have `attribute_numbers` in `parent_oid`.
pub fn describe_table_scan(
    parent_oid: Oid,
    leaf_oid: Oid,
    attribute_numbers: &[AttrNumber],
) -> TableScan {
    let relation = open_locked_relation(leaf_oid);
    let describe_inherited_column = |&parent_number: &AttrNumber| {
        // SAFETY: Both functions read the system cache. Inheritance matches columns by name.
        let attribute_number = unsafe {
            pg_sys::get_attnum(
                leaf_oid,
                pg_sys::get_attname(parent_oid, parent_number, false),
            )
        };
        describe_column(&relation, attribute_number)
    };
    TableScan {
        relation: RelationId {
            tablespace: relation.rd_locator.spcOid.to_u32(),
            database: relation.rd_locator.dbOid.to_u32(),
            relfilenumber: relation.rd_locator.relNumber.to_u32(),
        },
        columns: attribute_numbers
            .iter()
            .map(describe_inherited_column)
            .collect(),
    }
}

fn describe_column(relation: &PgRelation, attribute_number: AttrNumber) -> ScanColumn {
    let attribute_index = (attribute_number - 1) as usize;
    let tuple_descriptor = relation.tuple_desc();
    let attribute = tuple_descriptor
        .get(attribute_index)
        .expect("a child table has every column of its parent");
    let layout = get_type_layout(attribute.atttypid);
    let mut type_modifier = attribute.atttypmod;
    let mut is_null = true;
    // SAFETY: The relation is open and has the attribute, whose missing value has its type.
    let descriptor = unsafe {
        let value = pg_sys::getmissingattr(relation.rd_att, attribute_number.into(), &mut is_null);
        let base_type = pg_sys::getBaseTypeAndTypmod(attribute.atttypid, &mut type_modifier);
        ColumnDescriptor {
            name: read_c_string(attribute.attname.data.as_ptr()),
            type_oid: base_type.to_u32(),
            type_modifier,
            layout,
            missing_value: copy_datum((!is_null).then_some(value), layout),
        }
    };
    ScanColumn {
        attribute_index,
        data_type: get_data_type(descriptor.type_oid.into()),
        descriptor,
    }
}
