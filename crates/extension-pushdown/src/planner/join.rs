//! Columnar paths for joins.

use std::mem::take;
use std::ptr;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, JoinType, List, RelOptInfo, RestrictInfo};
use pgrx::prelude::error;

use super::candidate::{add_note, get_candidate, is_large, update_state};
use super::path::{
    ScanSpecification, add_columnar_path, estimate_transfer_cost, estimate_vectorized_cost,
    get_cheapest_path, list_scan_columns,
};
use super::table::{analyze_table, get_clause, is_user_table, sort_conditions};
use super::{Rel, Root};
use crate::fragment::{Fragment, JoinKey, JoinSource, Source};
use crate::nodes::{Pointer, build_list, read_expressions, read_list};
use crate::translate::{Unsupported, check_fragment, check_predicate};

/// The cost of a hash table lookup, in vectorized operations.
const PROBE_OPERATION_COUNT: usize = 4;
/// Bounds the depth of a plan, which scan nodes decode recursively.
const MAX_TABLE_COUNT: usize = 32;

/// One way to build a join relation. The inner relation becomes the build side.
pub struct JoinInputs {
    pub outer_rel: Rel,
    pub inner_rel: Rel,
    pub join_type: JoinType::Type,
    pub restrict_list: *mut List,
}

pub fn record_join_inputs(rel: Rel, inputs: JoinInputs) {
    let has_large_input = is_large(inputs.outer_rel) || is_large(inputs.inner_rel);
    let has_candidates =
        get_candidate(inputs.outer_rel).is_some() && get_candidate(inputs.inner_rel).is_some();
    if rel.reloptkind == pg_sys::RelOptKind::RELOPT_JOINREL && has_candidates {
        update_state(rel, |state| {
            state.is_large |= has_large_input;
            state.join_inputs.push(inputs);
        });
    }
}

/// Runs PostgreSQL's dynamic-programming join search, and adds each join's columnar path after all
/// of its other paths. Adding it earlier would make the planner discard the best row path.
///
/// # Safety
/// `initial_rels` must be the argument of the join search hook.
pub unsafe fn search_joins(mut root: Root, initial_rels: *mut List) -> *mut RelOptInfo {
    // SAFETY: The caller guarantees the element type.
    let rels = unsafe { read_list::<RelOptInfo>(initial_rels) };
    for &rel in &rels {
        if get_candidate(rel).is_none() && is_user_table(root, rel) {
            // A small table gets no path of its own, so only the recorded candidate matters.
            let _ = analyze_table(root, rel);
        }
    }
    let mut level_rels = Vec::new();
    // SAFETY: The array has a list of relations for each level from 1 to the relation count.
    unsafe {
        root.join_rel_level = pg_sys::palloc0((rels.len() + 1) * size_of::<*mut List>()).cast();
        *root.join_rel_level.add(1) = initial_rels;
        for level in 2..=rels.len() {
            pg_sys::join_search_one_level(root.as_ptr(), level as i32);
            level_rels = read_list(*root.join_rel_level.add(level));
            level_rels
                .iter()
                .for_each(|&rel| finish_join_rel(root, rel));
        }
    }
    root.join_rel_level = ptr::null_mut();
    match level_rels[..] {
        [rel] => rel.as_ptr(),
        _ => error!("failed to build any {}-way joins", rels.len()),
    }
}

fn finish_join_rel(root: Root, rel: Rel) {
    // SAFETY: The arguments are planner structures.
    unsafe {
        pg_sys::generate_partitionwise_join_paths(root.as_ptr(), rel.as_ptr());
        // The planner gathers the top relation later, when it knows the final target.
        if !pg_sys::bms_equal(rel.relids, root.all_query_rels) {
            pg_sys::generate_useful_gather_paths(root.as_ptr(), rel.as_ptr(), false);
        }
        if rel.lateral_relids.is_null() && !pg_sys::is_dummy_rel(rel.as_ptr()) {
            add_join_path(root, rel);
        }
        pg_sys::set_cheapest(rel.as_ptr());
    }
}

fn add_join_path(root: Root, rel: Rel) {
    let join_inputs = update_state(rel, |state| take(&mut state.join_inputs));
    let Some(first_inputs) = join_inputs.first() else {
        return;
    };
    let specification = match choose_join(root, rel, &join_inputs) {
        Ok(specification) => specification,
        Err(reason) => {
            add_note(first_inputs.outer_rel, "join", &reason);
            add_note(first_inputs.inner_rel, "join", &reason);
            update_state(rel, |state| state.candidate = Some(Err(reason)));
            return;
        }
    };
    let candidate = specification.to_candidate();
    update_state(rel, |state| state.candidate = Some(candidate));
    if let Some(row_path) = get_cheapest_path(rel).filter(|_| is_large(rel)) {
        add_columnar_path(rel, row_path, specification);
    }
}

/// Returns the cheapest of `join_inputs` that scan nodes can evaluate.
fn choose_join(
    root: Root,
    rel: Rel,
    join_inputs: &[JoinInputs],
) -> Result<ScanSpecification, Unsupported> {
    let mut reason = Unsupported::new("this kind of join");
    let mut candidates = Vec::new();
    for inputs in join_inputs {
        let kind = match inputs.join_type {
            JoinType::JOIN_INNER => JoinKind::Inner,
            JoinType::JOIN_LEFT | JoinType::JOIN_FULL => JoinKind::Left,
            JoinType::JOIN_SEMI => JoinKind::Semi,
            JoinType::JOIN_ANTI => JoinKind::Anti,
            _ => continue,
        };
        match describe_join(root, rel, inputs, kind) {
            Ok(candidate) => candidates.push(candidate),
            Err(error) => reason = error,
        }
    }
    candidates.sort_by(|left, right| left.remote_cost.total_cmp(&right.remote_cost));
    for candidate in candidates {
        match check_fragment(candidate.fragment) {
            Ok(fragment) => {
                return Ok(ScanSpecification {
                    fragment,
                    ..candidate
                });
            }
            Err(error) => reason = error,
        }
    }
    Err(reason)
}

fn describe_join(
    root: Root,
    rel: Rel,
    inputs: &JoinInputs,
    kind: JoinKind,
) -> Result<ScanSpecification, Unsupported> {
    let probe = get_candidate(inputs.outer_rel).expect("recorded inputs have candidates")?;
    let build = get_candidate(inputs.inner_rel).expect("recorded inputs have candidates")?;
    if probe.source.list_tables().len() + build.source.list_tables().len() > MAX_TABLE_COUNT {
        return Err(Unsupported::new(format!(
            "joins of more than {MAX_TABLE_COUNT} tables"
        )));
    }
    // A full join has each input twice in its plan, so nesting would make the size exponential.
    let is_full = inputs.join_type == JoinType::JOIN_FULL;
    if is_full && (probe.source.contains_full_join() || build.source.contains_full_join()) {
        return Err(Unsupported::new("nested full joins"));
    }
    let mut join = JoinSource {
        kind,
        is_full,
        probe: probe.source.clone(),
        build: build.source.clone(),
        keys: Vec::new(),
        conditions: Vec::new(),
        predicates: Vec::new(),
    };
    // SAFETY: The list holds `RestrictInfo` nodes.
    let mut conditions = unsafe { read_list::<RestrictInfo>(inputs.restrict_list) };
    sort_conditions(root, &mut conditions);
    let mut residual_conditions = Vec::new();
    for condition in &conditions {
        let is_where_condition =
            condition.is_pushed_down || !is_subset(condition.required_relids, rel.relids);
        if kind == JoinKind::Inner
            && let Err(reason) = check_predicate(get_clause(condition))
        {
            residual_conditions.push((*condition, reason));
        } else if matches!(kind, JoinKind::Left | JoinKind::Anti) && is_where_condition {
            join.predicates.push(get_clause(condition));
        } else if let Some(key) = get_join_key(condition, inputs) {
            join.keys.push(key);
        } else {
            join.conditions.push(get_clause(condition));
        }
    }
    if join.keys.is_empty() {
        let reason = residual_conditions.pop().map(|(_, reason)| reason);
        return Err(reason.unwrap_or(Unsupported::new("a join without an equality condition")));
    }
    // A condition that PostgreSQL evaluates may hide a row from a later one that raises an error.
    if let Some((_, reason)) = residual_conditions.first()
        && join
            .conditions
            .iter()
            .any(|&condition| check_predicate(condition).is_ok_and(|can_fail| can_fail))
    {
        return Err(reason.clone());
    }
    // The build side is sent to the coordinating node, and from there to the other nodes. Its
    // columns stay encoded, so they cost little.
    let estimate_cost = |probe_rel: Rel, build_rel: Rel| {
        probe.cost
            + build.cost
            + 2.0 * estimate_transfer_cost(build_rel.rows, 0)
            + estimate_vectorized_cost(probe_rel.rows, PROBE_OPERATION_COUNT)
            + estimate_vectorized_cost(rel.rows, conditions.len())
    };
    let mut cost = estimate_cost(inputs.outer_rel, inputs.inner_rel);
    if is_full {
        cost += estimate_cost(inputs.inner_rel, inputs.outer_rel);
    }
    let (residual_conditions, reasons): (Vec<_>, Vec<_>) = residual_conditions.into_iter().unzip();
    let transferred_row_count =
        rel.rows / estimate_join_selectivity(root, inputs, &residual_conditions);
    let residual_conditions: Vec<_> = residual_conditions.iter().map(get_clause).collect();
    // SAFETY: Every relation has a target, which lists expressions.
    let mut local_expressions = unsafe { read_expressions((*rel.reltarget).exprs) };
    local_expressions.extend(&residual_conditions);
    let outputs = list_scan_columns(&local_expressions, true)?;
    let notes = reasons
        .iter()
        .map(|reason| format!("join filter: {reason}"))
        .collect();
    Ok(ScanSpecification {
        fragment: Fragment {
            notes,
            ..Fragment::new(Source::Join(Box::new(join)), outputs)
        },
        residual_conditions,
        remote_cost: cost,
        transferred_row_count,
    })
}

/// Returns a positive fraction.
fn estimate_join_selectivity(
    root: Root,
    inputs: &JoinInputs,
    conditions: &[Pointer<RestrictInfo>],
) -> f64 {
    let clauses = build_list(conditions.iter().map(|condition| condition.as_ptr()));
    let mut join = pg_sys::SpecialJoinInfo::default();
    // SAFETY: The arguments are planner structures, and the list holds clauses of this inner join.
    let selectivity = unsafe {
        pg_sys::init_dummy_sjinfo(&mut join, inputs.outer_rel.relids, inputs.inner_rel.relids);
        pg_sys::clauselist_selectivity(root.as_ptr(), clauses, 0, JoinType::JOIN_INNER, &mut join)
    };
    selectivity.max(f64::EPSILON)
}

fn is_subset(left: pg_sys::Relids, right: pg_sys::Relids) -> bool {
    // SAFETY: The callers pass fields of planner structures.
    unsafe { pg_sys::bms_is_subset(left, right) }
}

fn get_join_key(condition: &Pointer<RestrictInfo>, inputs: &JoinInputs) -> Option<JoinKey> {
    let matches_sides = |left_rel: Rel, right_rel: Rel| {
        is_subset(condition.left_relids, left_rel.relids)
            && is_subset(condition.right_relids, right_rel.relids)
    };
    let is_probe_on_left = matches_sides(inputs.outer_rel, inputs.inner_rel);
    let is_key = condition.can_join
        && condition.hashjoinoperator != pg_sys::InvalidOid
        && (is_probe_on_left || matches_sides(inputs.inner_rel, inputs.outer_rel));
    is_key.then(|| JoinKey {
        clause: get_clause(condition),
        is_probe_on_left,
    })
}
