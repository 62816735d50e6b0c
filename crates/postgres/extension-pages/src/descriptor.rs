//! Builds table descriptors from the relation cache.

use std::ffi::{CStr, c_char};

use lakeshared_types::{ColumnDescriptor, ColumnLayout, Datum, RelationId, TableDescriptor};
use pgrx::pg_sys::{self, FormData_pg_attribute, Oid, RelationData, TupleDesc};

use crate::ffi;

pub fn is_user_object(oid: Oid) -> bool {
    u32::from(oid) >= pg_sys::FirstNormalObjectId
}

/// Returns whether the relation is a permanent user table or materialized view in heap format.
pub fn is_user_table(relation: &RelationData) -> bool {
    // SAFETY: an open relation has its `pg_class` row.
    let class = unsafe { &*relation.rd_rel };
    is_user_object(get_table_oid(relation))
        && class.relam == pg_sys::HEAP_TABLE_AM_OID
        && class.relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT
        && [pg_sys::RELKIND_RELATION, pg_sys::RELKIND_MATVIEW].contains(&(class.relkind as u8))
}

/// For the transient heap of a rewrite, returns the table that will receive its contents.
fn get_table_oid(relation: &RelationData) -> Oid {
    // SAFETY: an open relation has its `pg_class` row.
    match unsafe { (*relation.rd_rel).relrewrite } {
        Oid::INVALID => relation.rd_id,
        rewritten_table => rewritten_table,
    }
}

/// Describes the tuples of `relation`, as stored under `relation_id`.
///
/// # Safety
/// `relation` must be open and locked, in a transaction.
pub unsafe fn build_descriptor(
    relation: pg_sys::Relation,
    relation_id: RelationId,
) -> TableDescriptor {
    // SAFETY: the caller's guarantee. A catalog lookup can rebuild the relation cache entry, so
    // the attributes are copied before the first one.
    unsafe {
        let table_oid = get_table_oid(&*relation);
        let tuple_descriptor = (*relation).rd_att;
        let column_count = (*tuple_descriptor).natts as usize;
        let mut columns: Vec<_> = ((*tuple_descriptor).attrs.as_slice(column_count).iter())
            .map(|attribute| describe_column(tuple_descriptor, attribute))
            .collect();
        for column in columns.iter_mut().filter(|column| !column.is_dropped()) {
            let (type_oid, modifier) = (column.type_oid.into(), &mut column.type_modifier);
            column.type_oid = pg_sys::getBaseTypeAndTypmod(type_oid, modifier).into();
        }
        let schema_oid = pg_sys::get_rel_namespace(table_oid);
        TableDescriptor {
            relation: relation_id,
            schema_name: copy_name(pg_sys::get_namespace_name(schema_oid)),
            table_name: copy_name(pg_sys::get_rel_name(table_oid)),
            columns,
        }
    }
}

unsafe fn describe_column(
    tuple_descriptor: TupleDesc,
    attribute: &FormData_pg_attribute,
) -> ColumnDescriptor {
    let layout = ColumnLayout {
        length: attribute.attlen,
        alignment: match attribute.attalign as u8 {
            pg_sys::TYPALIGN_DOUBLE => 8,
            pg_sys::TYPALIGN_INT => 4,
            pg_sys::TYPALIGN_SHORT => 2,
            _ => 1,
        },
        is_by_value: attribute.attbyval,
    };
    let mut is_null = true;
    // SAFETY: `attribute` belongs to `tuple_descriptor`, and its name is a C string.
    unsafe {
        let value = pg_sys::getmissingattr(tuple_descriptor, attribute.attnum.into(), &mut is_null);
        ColumnDescriptor {
            name: copy_name(attribute.attname.data.as_ptr()),
            type_oid: attribute.atttypid.into(),
            type_modifier: attribute.atttypmod,
            layout,
            missing_value: match is_null {
                true => Datum::Null,
                false => copy_datum(value, layout),
            },
        }
    }
}

/// # Safety
/// `value` must be a non-null datum with this layout.
pub unsafe fn copy_datum(value: pg_sys::Datum, layout: ColumnLayout) -> Datum {
    if layout.is_by_value {
        let unused_bits = 64 - 8 * u32::from(layout.length.unsigned_abs());
        return Datum::Word((value.value() as i64) << unused_bits >> unused_bits);
    }
    // SAFETY: the datum points to a value with this layout.
    unsafe {
        let size = ffi::datumGetSize(value, false, layout.length.into());
        Datum::Bytes(std::slice::from_raw_parts(value.cast_mut_ptr::<u8>(), size).to_vec())
    }
}

unsafe fn copy_name(name: *const c_char) -> String {
    if name.is_null() {
        return String::new();
    }
    // SAFETY: the caller passes a C string.
    let name = unsafe { CStr::from_ptr(name) };
    name.to_string_lossy().into_owned()
}
