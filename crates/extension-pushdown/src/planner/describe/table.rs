//! Tables, with their partitions or inheritance children.

use std::rc::Rc;

use lakeshared_plan::ComparisonOperator;
use pgrx::pg_sys::{self, AppendRelInfo};

use super::condition::apply_restrictions;
use super::subplan::SubplanScope;
use super::{Description, get_range_entry};
use crate::nodes::{Pointer, read_c_string, read_list};
use crate::planner::{Rel, Root};
use crate::source::{Input, Source, TableSource, UniqueIndex};
use crate::translate::{Unsupported, get_comparison_operator};

pub fn is_user_table(root: Root, rel: Rel) -> bool {
    if rel.relid == 0 || rel.rtekind != pg_sys::RTEKind::RTE_RELATION {
        return false;
    }
    let entry = get_range_entry(root, rel);
    let kinds = [
        pg_sys::RELKIND_RELATION,
        pg_sys::RELKIND_MATVIEW,
        pg_sys::RELKIND_PARTITIONED_TABLE,
    ];
    entry.relid.to_u32() >= pg_sys::FirstNormalObjectId
        && kinds.contains(&(entry.relkind as u8))
        && entry.tablesample.is_null()
        // SAFETY: `rel` is a planner structure.
        && !unsafe { pg_sys::is_dummy_rel(rel.as_ptr()) }
}

pub fn get_alias(root: Root, rel: Rel) -> String {
    // SAFETY: Every range table entry has a name.
    unsafe { read_c_string((*get_range_entry(root, rel).eref).aliasname) }
}

/// Returns the direct children of the append relation `rel`, without those that are pruned.
pub fn list_children(root: Root, rel: Rel) -> Vec<(Rel, Pointer<AppendRelInfo>)> {
    // SAFETY: The list holds `AppendRelInfo` nodes, whose children have slots in the array.
    unsafe {
        read_list::<AppendRelInfo>(root.append_rel_list)
            .into_iter()
            .filter(|link| link.parent_relid == rel.relid)
            .filter_map(|link| {
                let child = *root.simple_rel_array.add(link.child_relid as usize);
                Some((Pointer::from_nullable(child)?, link))
            })
            .filter(|(child, _)| !pg_sys::is_dummy_rel(child.as_ptr()))
            .collect()
    }
}

/// Returns the relations that hold the rows of `rel`.
fn list_leaves(root: Root, rel: Rel) -> Vec<Rel> {
    if !get_range_entry(root, rel).inh {
        return vec![rel];
    }
    (list_children(root, rel).into_iter())
        .flat_map(|(child, _)| list_leaves(root, child))
        .collect()
}

fn check_storage(relation_oid: pg_sys::Oid) -> Result<pg_sys::Oid, Unsupported> {
    // SAFETY: The functions look the relation up in the system cache.
    let (persistence, access_method) = unsafe {
        (
            pg_sys::get_rel_persistence(relation_oid),
            pg_sys::get_rel_relam(relation_oid),
        )
    };
    if persistence as u8 != pg_sys::RELPERSISTENCE_PERMANENT {
        Err(Unsupported::new("temporary and unlogged tables"))
    } else if access_method != pg_sys::HEAP_TABLE_AM_OID {
        Err(Unsupported::new(
            "foreign tables and access methods other than heap",
        ))
    } else {
        Ok(relation_oid)
    }
}

fn list_unique_indexes(rel: Rel) -> Vec<UniqueIndex> {
    // SAFETY: The list holds indexes, whose arrays have an element for each of at least one key.
    unsafe {
        let describe_index = |index: Pointer<pg_sys::IndexOptInfo>| {
            let (number, type_oid) = (*index.indexkeys, *index.opcintype);
            let strategy = pg_sys::BTEqualStrategyNumber as i16;
            let operator_oid =
                pg_sys::get_opfamily_member(*index.opfamily, type_oid, type_oid, strategy);
            let is_column = index.nkeycolumns == 1
                && number > 0
                && get_comparison_operator(operator_oid) == Some(ComparisonOperator::Equal);
            UniqueIndex {
                oid: index.indexoid,
                attribute_number: is_column.then_some(number as pg_sys::AttrNumber),
                is_not_null: is_column && pg_sys::bms_is_member(number, rel.notnullattnums),
            }
        };
        (read_list::<pg_sys::IndexOptInfo>(rel.indexlist).into_iter())
            .filter(|index| {
                index.unique && index.immediate && index.indpred.is_null() && !index.hypothetical
            })
            .map(describe_index)
            .collect()
    }
}

/// Without `lowers_subplans`, PostgreSQL evaluates the conditions that contain a subquery.
pub fn describe_table(
    root: Root,
    rel: Rel,
    lowers_subplans: bool,
) -> Result<Description, Unsupported> {
    let leaves = list_leaves(root, rel);
    let leaf_oids = (leaves.iter()).map(|&leaf| check_storage(get_range_entry(root, leaf).relid));
    let table = TableSource {
        range_index: rel.relid as i32,
        alias: get_alias(root, rel),
        relation_oid: get_range_entry(root, rel).relid,
        leaf_oids: leaf_oids.collect::<Result<_, _>>()?,
        unique_indexes: list_unique_indexes(rel),
        has_row_security: !get_range_entry(root, rel).securityQuals.is_null(),
        block_count: leaves.iter().map(|leaf| u64::from(leaf.pages)).sum(),
        tuple_count: leaves.iter().map(|leaf| leaf.tuples).sum(),
    };
    let source = Source {
        row_count: table.tuple_count,
        cost: table.tuple_count,
        input: Input::Table(Rc::new(table)),
        predicates: Vec::new(),
        partial_group_key: None,
    };
    let scope = match lowers_subplans {
        true => SubplanScope::Subplans,
        false => SubplanScope::None,
    };
    Ok(apply_restrictions(root, rel, source, scope))
}
