//! Tables, with their partitions or inheritance children.

use std::rc::Rc;

use lakeshared_plan::ComparisonOperator;
use pgrx::pg_sys::{self, AppendRelInfo};

use super::condition::apply_restrictions;
use super::representation::may_inspect_representation;
use super::subplan::SubplanScope;
use super::{Description, get_range_entry};
use crate::nodes::{Pointer, read_c_string, read_list};
use crate::planner::has_other_path_hooks;
use crate::planner::path_tree::contains_other_custom_path;
use crate::planner::table_cost::estimate_read_fraction;
use crate::planner::{Rel, Root};
use crate::source::{Input, Source, TableSource, UniqueIndex, list_column_types};
use crate::translate::{Unsupported, get_comparison_operator};

pub fn is_user_table(root: Root, rel: Rel) -> bool {
    if rel.read().relid == 0 || rel.read().rtekind != pg_sys::RTEKind::RTE_RELATION {
        return false;
    }
    let entry = get_range_entry(root, rel);
    let kinds = [
        pg_sys::RELKIND_RELATION,
        pg_sys::RELKIND_MATVIEW,
        pg_sys::RELKIND_PARTITIONED_TABLE,
    ];
    entry.read().relid.to_u32() >= pg_sys::FirstNormalObjectId
        && kinds.contains(&(entry.read().relkind as u8))
        && entry.read().tablesample.is_null()
        // SAFETY: `rel` is a planner structure.
        && !unsafe { pg_sys::is_dummy_rel(rel.as_ptr()) }
}

pub fn get_alias(root: Root, rel: Rel) -> String {
    // SAFETY: Every range table entry has a name.
    unsafe { read_c_string((*get_range_entry(root, rel).read().eref).aliasname) }
}

/// Returns the direct children of the append relation `rel`, without those that are pruned.
pub fn list_children(root: Root, rel: Rel) -> Vec<(Rel, Pointer<AppendRelInfo>)> {
    // SAFETY: The list holds `AppendRelInfo` nodes, whose children have slots in the array.
    unsafe {
        read_list::<AppendRelInfo>(root.read().append_rel_list)
            .into_iter()
            .filter(|link| link.read().parent_relid == rel.read().relid)
            .filter_map(|link| {
                let child = *root
                    .read()
                    .simple_rel_array
                    .add(link.read().child_relid as usize);
                Some((Pointer::from_nullable(child)?, link))
            })
            .filter(|(child, _)| !pg_sys::is_dummy_rel(child.as_ptr()))
            .collect()
    }
}

/// Returns the table that the query names, of which `rel` can be a partition or an inheritance child.
pub fn find_queried_table(rel: Rel) -> Rel {
    // SAFETY: The field is null or a planner structure.
    let parent = unsafe { Pointer::from_nullable(rel.read().parent) };
    (parent.filter(|parent| parent.read().rtekind == pg_sys::RTEKind::RTE_RELATION))
        .map_or(rel, find_queried_table)
}

/// Returns the relations that hold the rows of `rel`.
fn list_leaves(root: Root, rel: Rel) -> Vec<Rel> {
    if !get_range_entry(root, rel).read().inh {
        return vec![rel];
    }
    (list_children(root, rel).into_iter())
        .flat_map(|(child, _)| list_leaves(root, child))
        .collect()
}

/// Such a path can return other rows than the heap has, such as those of a compressed copy.
fn has_other_custom_path(leaf: Rel) -> bool {
    // SAFETY: The list holds paths.
    let paths = unsafe { read_list(leaf.read().pathlist) };
    paths.into_iter().any(contains_other_custom_path)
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
            let (number, type_oid) = (*index.read().indexkeys, *index.read().opcintype);
            let strategy = pg_sys::BTEqualStrategyNumber as i16;
            let operator_oid =
                pg_sys::get_opfamily_member(*index.read().opfamily, type_oid, type_oid, strategy);
            let is_column = index.read().nkeycolumns == 1
                && number > 0
                && get_comparison_operator(operator_oid) == Some(ComparisonOperator::Equal);
            UniqueIndex {
                oid: index.read().indexoid,
                attribute_number: is_column.then_some(number as pg_sys::AttrNumber),
                not_null_attribute_numbers: (0..index.read().nkeycolumns as usize)
                    .map(|key_index| *index.read().indexkeys.add(key_index))
                    .filter(|&number| {
                        number > 0 && pg_sys::bms_is_member(number, rel.read().notnullattnums)
                    })
                    .map(|number| number as pg_sys::AttrNumber)
                    .collect(),
            }
        };
        (read_list::<pg_sys::IndexOptInfo>(rel.read().indexlist).into_iter())
            .filter(|index| {
                index.read().unique
                    && index.read().immediate
                    && index.read().indpred.is_null()
                    && !index.read().hypothetical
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
    if may_inspect_representation(root) {
        return Err(Unsupported::new(
            "functions of a value's storage, such as pg_column_size",
        ));
    }
    let leaves = list_leaves(root, rel);
    if has_other_path_hooks() && leaves.iter().copied().any(has_other_custom_path) {
        return Err(Unsupported::new("tables that another extension scans"));
    }
    let leaf_oids =
        (leaves.iter()).map(|&leaf| check_storage(get_range_entry(root, leaf).read().relid));
    let table = TableSource {
        range_index: rel.read().relid as i32,
        alias: get_alias(root, rel),
        relation_oid: get_range_entry(root, rel).read().relid,
        leaf_oids: leaf_oids.collect::<Result<_, _>>()?,
        column_type_oids: list_column_types(get_range_entry(root, rel).read().relid),
        unique_indexes: list_unique_indexes(rel),
        has_row_security: !get_range_entry(root, find_queried_table(rel))
            .read()
            .securityQuals
            .is_null(),
        block_count: leaves.iter().map(|leaf| u64::from(leaf.read().pages)).sum(),
        tuple_count: leaves.iter().map(|leaf| leaf.read().tuples).sum(),
    };
    let source = Source {
        row_count: table.tuple_count,
        cost: (leaves.iter())
            .map(|&leaf| leaf.read().tuples * estimate_read_fraction(root, leaf))
            .sum(),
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
