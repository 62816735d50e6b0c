//! Columnar paths for tables.

use std::ptr;

use pgrx::pg_sys::{List, NodeTag, Path, PlannerInfo, RangeTblEntry, RelOptInfo, RestrictInfo};
use pgrx::prelude::*;

use super::candidate::{add_note, read_state, update_state};
use super::path::{
    ScanSpecification, add_columnar_path, build_custom_path, estimate_vectorized_cost,
    filter_paths, get_cheapest_path, list_scan_columns,
};
use super::{Rel, Root, is_columnar_preferred, is_columnar_required, is_cursor_query};
use crate::executor::raise_required_error;
use crate::fragment::{Fragment, Source, TableSource};
use crate::nodes::{Expr, Pointer, SyncWrapper, build_list, read_expressions, read_list};
use crate::settings::{ColumnarMode, MIN_TABLE_BLOCK_COUNT, MODE, STARTUP_COST};
use crate::translate::{Unsupported, check_fragment, check_predicate};

static REJECTED_PATH_METHODS: SyncWrapper<pg_sys::CustomPathMethods> =
    SyncWrapper(pg_sys::CustomPathMethods {
        CustomName: c"RejectedSeqScan".as_ptr(),
        PlanCustomPath: Some(reject_sequential_scan),
        ReparameterizeCustomPathByChild: None,
    });

fn get_range_entry(root: Root, rel: Rel) -> Pointer<RangeTblEntry> {
    // SAFETY: `rel` is a base relation, and each of those has an entry in the array.
    unsafe { Pointer::new(*root.simple_rte_array.add(rel.relid as usize)) }
}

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

pub fn add_table_path(root: Root, rel: Rel) {
    if MODE.get() == ColumnarMode::Off || !is_user_table(root, rel) {
        return;
    }
    // With lateral references, every path is parameterized.
    let build_lateral_path = || {
        (is_columnar_required() && !get_range_entry(root, rel).inh)
            .then(|| build_sequential_path(root, rel))
    };
    let Some(cheapest_path) = get_cheapest_path(rel).or_else(build_lateral_path) else {
        return;
    };
    if !is_columnar_required() && !is_worth_columnar_scan(root, rel, &cheapest_path) {
        return;
    }
    update_state(rel, |state| state.is_large = true);
    let replaces_sequential_scan = is_columnar_preferred() && !get_range_entry(root, rel).inh;
    match analyze_table(root, rel) {
        Ok(_) if !is_columnar_required() && is_updatable_cursor(root) => {}
        Ok(specification) if replaces_sequential_scan => {
            remove_sequential_paths(rel);
            add_columnar_path(rel, build_sequential_path(root, rel), specification);
        }
        Ok(specification) => add_columnar_path(rel, cheapest_path, specification),
        Err(_) if replaces_sequential_scan && is_columnar_required() => {
            remove_sequential_paths(rel);
            add_rejected_path(root, rel, &build_sequential_path(root, rel));
        }
        Err(_) => {}
    }
}

fn build_sequential_path(root: Root, rel: Rel) -> Pointer<Path> {
    // SAFETY: The arguments are planner structures.
    unsafe {
        Pointer::new(pg_sys::create_seqscan_path(
            root.as_ptr(),
            rel.as_ptr(),
            rel.lateral_relids,
            0,
        ))
    }
}

fn remove_sequential_paths(mut rel: Rel) {
    let is_kept = |path: &Pointer<Path>| path.pathtype != NodeTag::T_SeqScan;
    rel.pathlist = filter_paths(rel.pathlist, is_kept);
    rel.partial_pathlist = filter_paths(rel.partial_pathlist, is_kept);
}

/// The cost test comes first, because it is all that a point query pays for.
fn is_worth_columnar_scan(root: Root, rel: Rel, row_path: &Path) -> bool {
    let count_blocks = || {
        list_leaves(root, rel)
            .iter()
            .map(|leaf| u64::from(leaf.pages))
            .sum::<u64>()
    };
    let is_worthwhile = is_columnar_preferred()
        || (row_path.total_cost >= STARTUP_COST.get()
            && count_blocks() >= MIN_TABLE_BLOCK_COUNT.get() as u64);
    // SAFETY: Only this thread sets the variable.
    is_worthwhile && unsafe { pg_sys::enable_seqscan }
}

/// Returns whether a later statement may name the query's cursor in WHERE CURRENT OF.
fn is_updatable_cursor(root: Root) -> bool {
    // SAFETY: The fields are planner structures.
    let (query, table_count) =
        unsafe { (&*root.parse, pg_sys::bms_num_members(root.all_baserels)) };
    is_cursor_query(root) && table_count == 1 && !query.hasAggs && query.groupClause.is_null()
}

/// Returns the relations that hold the rows of `rel`, without pruned partitions.
fn list_leaves(root: Root, rel: Rel) -> Vec<Rel> {
    if !get_range_entry(root, rel).inh {
        return vec![rel];
    }
    // SAFETY: The list holds `AppendRelInfo` nodes, whose children have slots in the array.
    unsafe {
        read_list::<pg_sys::AppendRelInfo>(root.append_rel_list)
            .into_iter()
            .filter(|link| link.parent_relid == rel.relid)
            .filter_map(|link| {
                Pointer::from_nullable(*root.simple_rel_array.add(link.child_relid as usize))
            })
            .filter(|child| !pg_sys::is_dummy_rel(child.as_ptr()))
            .flat_map(|child| list_leaves(root, child))
            .collect()
    }
}

fn check_query_level(root: Root, rel: Rel) -> Result<(), Unsupported> {
    // SAFETY: The fields are planner structures.
    if unsafe { pg_sys::bms_is_member(rel.relid as i32, root.all_result_relids) } {
        Err(Unsupported::new("the target of UPDATE, DELETE or MERGE"))
    } else if !root.rowMarks.is_null() {
        Err(Unsupported::new(
            "tables that are joined to locked or modified rows",
        ))
    } else if !rel.lateral_relids.is_null() {
        Err(Unsupported::new("lateral references"))
    } else {
        Ok(())
    }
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

/// Sorts conditions as the executor does: by security level and then by cost. A cheap, leakproof
/// condition can precede security conditions.
pub fn sort_conditions(root: Root, conditions: &mut [Pointer<RestrictInfo>]) {
    conditions.sort_by_cached_key(|condition| {
        let mut cost = pg_sys::QualCost::default();
        // SAFETY: The arguments are planner structures.
        let cheap_cost = unsafe {
            pg_sys::cost_qual_eval_node(&mut cost, condition.as_ptr().cast(), root.as_ptr());
            10.0 * pg_sys::cpu_operator_cost
        };
        let is_harmless = condition.leakproof && cost.per_tuple < cheap_cost;
        let security_level = if is_harmless {
            0
        } else {
            condition.security_level
        };
        // The bits of a non-negative float sort like its value.
        (
            !condition.pseudoconstant,
            security_level,
            cost.per_tuple.to_bits(),
        )
    });
}

pub fn get_clause(condition: &Pointer<RestrictInfo>) -> Expr {
    // SAFETY: The clause is an expression.
    unsafe { Expr::new(condition.clause) }
}

#[derive(Default)]
struct SplitConditions {
    pushed: Vec<Pointer<RestrictInfo>>,
    residual: Vec<Expr>,
    reasons: Vec<Unsupported>,
}

/// A condition moves ahead of a residual one only if that has no visible effect: it raises no error
/// for a row that the residual condition hides, and changes no volatile function's call count.
fn split_conditions(root: Root, rel: Rel) -> SplitConditions {
    // SAFETY: The list holds `RestrictInfo` nodes.
    let mut conditions = unsafe { read_list::<RestrictInfo>(rel.baserestrictinfo) };
    sort_conditions(root, &mut conditions);
    let mut split = SplitConditions::default();
    for condition in conditions {
        let clause = get_clause(&condition);
        let result = check_predicate(clause).and_then(|can_raise_error| {
            let blocks_reordering = |earlier: &Expr| can_raise_error || earlier.is_volatile();
            if split.residual.iter().any(blocks_reordering) {
                return Err(Unsupported::new(
                    "a condition that must follow one in PostgreSQL",
                ));
            }
            Ok(())
        });
        match result {
            Ok(()) => split.pushed.push(condition),
            Err(reason) => {
                split.residual.push(clause);
                split.reasons.push(reason);
            }
        }
    }
    split
}

/// Describes a scan of the user table `rel`, and records whether larger fragments can include it.
pub fn analyze_table(root: Root, rel: Rel) -> Result<ScanSpecification, Unsupported> {
    let result = describe_scan(root, rel);
    let candidate = result
        .as_ref()
        .map_err(Clone::clone)
        .and_then(ScanSpecification::to_candidate);
    update_state(rel, |state| state.candidate = Some(candidate));
    result
}

fn describe_scan(root: Root, rel: Rel) -> Result<ScanSpecification, Unsupported> {
    check_query_level(root, rel)?;
    let leaves = list_leaves(root, rel);
    let leaf_oids = leaves
        .iter()
        .map(|&leaf| check_storage(get_range_entry(root, leaf).relid));
    let conditions = split_conditions(root, rel);
    let source = Source::Table(TableSource {
        range_index: rel.relid as i32,
        relation_oid: get_range_entry(root, rel).relid,
        leaf_oids: leaf_oids.collect::<Result<_, _>>()?,
        predicates: conditions.pushed.iter().map(get_clause).collect(),
    });
    // SAFETY: Every relation has a target, which lists expressions.
    let mut local_expressions = unsafe { read_expressions((*rel.reltarget).exprs) };
    local_expressions.extend(&conditions.residual);
    let fragment = check_fragment(Fragment::new(
        source,
        list_scan_columns(&local_expressions, false)?,
    ))?;
    conditions
        .reasons
        .iter()
        .for_each(|reason| add_note(rel, "filter", reason));

    let tuple_count: f64 = leaves.iter().map(|leaf| leaf.tuples).sum();
    let operation_count = 1 + conditions.pushed.len();
    let transferred_row_count = if conditions.residual.is_empty() {
        rel.rows
    } else {
        tuple_count * estimate_selectivity(root, &conditions.pushed)
    };
    Ok(ScanSpecification {
        fragment,
        residual_conditions: conditions.residual,
        remote_cost: estimate_vectorized_cost(tuple_count, operation_count),
        transferred_row_count,
    })
}

fn estimate_selectivity(root: Root, conditions: &[Pointer<RestrictInfo>]) -> f64 {
    let clauses = build_list(conditions.iter().map(|condition| condition.as_ptr()));
    let join_type = pg_sys::JoinType::JOIN_INNER;
    // SAFETY: The list holds restriction clauses, for which the join information is null.
    unsafe { pg_sys::clauselist_selectivity(root.as_ptr(), clauses, 0, join_type, ptr::null_mut()) }
}

/// Replaces the sequential scan with a path that the planner chooses only if no index applies, and
/// that then raises the error of `require` mode.
fn add_rejected_path(root: Root, rel: Rel, sequential_path: &Path) {
    let mut custom_path = build_custom_path(sequential_path, &REJECTED_PATH_METHODS.0);
    // SAFETY: The arguments are planner structures, and a custom path starts with a path.
    unsafe {
        custom_path.path.startup_cost += pg_sys::disable_cost;
        custom_path.path.total_cost += pg_sys::disable_cost;
        // The planner has discarded the paths that the sequential scan dominated.
        pg_sys::create_index_paths(root.as_ptr(), rel.as_ptr());
        pg_sys::create_tidscan_paths(root.as_ptr(), rel.as_ptr());
        pg_sys::add_path(rel.as_ptr(), custom_path.as_ptr().cast());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn reject_sequential_scan(
    root: *mut PlannerInfo,
    rel: *mut RelOptInfo,
    _path: *mut pg_sys::CustomPath,
    _target_list: *mut List,
    _clauses: *mut List,
    _plans: *mut List,
) -> *mut pg_sys::Plan {
    // SAFETY: The arguments are planner structures.
    let (root, rel) = unsafe { (Pointer::new(root), Pointer::new(rel)) };
    let reason = read_state(rel, |state| state.candidate.clone()?.err()).flatten();
    let reason = reason.expect("a rejected path has a reason");
    raise_required_error(get_range_entry(root, rel).relid, &reason)
}
