//! Makes all evaluations of a query in one statement choose the same rows.
//!
//! Pages return their rows in the same order each time. Scan nodes do not, which a `LIMIT`, for example,
//! makes visible. So the rows below such a choice come from scan nodes only if one request serves all
//! evaluations. A second evaluation is one of these:
//!
//! - A rescan of the same node, which only a nested loop, a recursive union or a subplan starts.
//! - Another part of the same plan. Whatever has copied the query, the copy chooses among the rows of
//!   the same tables.
//! - Part of another executor: that of a stable function, of a rule, or of EvalPlanQual.

use std::cell::Cell;
use std::collections::HashMap;

use pgrx::pg_sys::{self, NodeTag, Oid, PlanState, QueryDesc, SubLinkType, SubPlanState};

use super::order_dependence::{ReadSet, ScanReference, TableRead};
use super::user_functions::{has_user_function, list_target_oids};
use super::{get_scan, is_columnar_scan, list_plan_inputs};
use crate::fragment::Fragment;
use crate::nodes::{
    Expr, Pointer, read_c_string, read_cells, read_expressions, read_integers, read_list,
};
use crate::planner::{
    OrderDependence, classify_aggregate, classify_grouping_and_windows, classify_top_n,
    has_unique_order, is_unique_order,
};
use crate::source::Input;
use crate::translate::open_locked_relation;

/// Patch 0504 defines it.
const EXEC_FLAG_CALLER_SNAPSHOT: i32 = 0x8000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RescanStrategy {
    NewRequest,
    /// The rows are stored. The scan has no parameter that can change.
    Replay,
    /// Only pages repeat a choice of rows for other parameters, or in another executor.
    RowPath,
}

thread_local! {
    /// How many ColumnarScans this process has initialized. A plan that adds none is not searched.
    pub static SCAN_COUNT: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Analysis {
    /// The parameters that can have several values in one execution.
    variable_parameter_ids: Vec<i32>,
    /// The reads of each visited subplan, by its root.
    subplan_reads: HashMap<*mut PlanState, ReadSet>,
    read_count: usize,
}

/// Returns whether the result depends on a choice among rows. No node of `execution` may have run.
pub fn choose_rescan_strategies(execution: Pointer<QueryDesc>) -> bool {
    // SAFETY: The executor has started.
    let (statement, executor, root) = unsafe {
        (
            Pointer::new(execution.read().plannedstmt),
            Pointer::new(execution.read().estate),
            Pointer::new(execution.read().planstate),
        )
    };
    let mut analysis = Analysis::default();
    // A `Limit` at the root can be that of a view, but only if the enclosing query computes nothing.
    // Only a data-modifying CTE can then contain a copy of it, because it runs without a reference.
    let dependence = match root.read().type_ {
        NodeTag::T_LimitState if !statement.read().hasModifyingCTE => OrderDependence::None,
        _ => classify_node(root),
    };
    let mut reads = analysis.visit_node(root, dependence, false);
    // Nothing is known about a subplan whose references are initialized later.
    for subplan in list_subplan_roots(executor).into_iter().rev() {
        if !analysis.subplan_reads.contains_key(&subplan.as_ptr()) {
            let subplan_reads =
                (analysis.visit_subplan_root(subplan)).add_dependence(OrderDependence::Choice);
            subplan_reads.prepare_copies();
            reads = reads.merge_reads(subplan_reads);
        }
    }
    let is_part_of_statement = has_caller_snapshot(execution) || may_have_rule_actions(statement);
    if is_part_of_statement {
        // The caller can choose among the returned rows.
        reads = reads.add_dependence(OrderDependence::Choice);
    }
    // A function can evaluate a query that its caller also contains, such as that of a view.
    if reads.has_choice() && (is_part_of_statement || has_user_function(statement)) {
        reads.prepare_copies();
    }
    reads.has_choice()
}

/// Returns whether the started `execution` is a query of a stable or immutable function.
pub fn has_caller_snapshot(execution: Pointer<QueryDesc>) -> bool {
    // SAFETY: The executor has started.
    unsafe { (*execution.read().estate).es_top_eflags & EXEC_FLAG_CALLER_SNAPSHOT != 0 }
}

/// Returns whether rules may have rewritten one command to `statement` and further statements.
fn may_have_rule_actions(statement: Pointer<pg_sys::PlannedStmt>) -> bool {
    use pg_sys::CmdType::CMD_SELECT;
    let has_write_rule = |relation_oid| {
        let relation = open_locked_relation(relation_oid);
        // SAFETY: The relation is open, and has `numLocks` rules.
        unsafe {
            relation.rd_rules.as_ref().is_some_and(|rules| {
                (0..rules.numLocks as usize)
                    .any(|index| (**rules.rules.add(index)).event != CMD_SELECT)
            })
        }
    };
    // The range table of an action includes the command's target.
    !statement.read().canSetTag || list_target_oids(statement).any(has_write_rule)
}

fn list_subplan_roots(executor: Pointer<pg_sys::EState>) -> Vec<Pointer<PlanState>> {
    // SAFETY: Each element is null or an initialized subplan.
    unsafe {
        (read_cells(executor.read().es_subplanstates).iter())
            .filter_map(|cell| Pointer::from_nullable(cell.ptr_value.cast()))
            .collect()
    }
}

/// Returns the strategy of the scan that `node` duplicates, if it is in a subplan of EvalPlanQual.
pub fn find_original_strategy(node: Pointer<PlanState>) -> Option<RescanStrategy> {
    // SAFETY: A node has an executor state, whose parent has initialized all of its subplans.
    unsafe {
        let executor = (*node.read().state).es_epq_active.as_ref()?.parentestate;
        let mut stack = list_subplan_roots(Pointer::new(executor));
        while let Some(other) = stack.pop() {
            if is_columnar_scan(other) {
                let scan = get_scan(other.as_ptr().cast());
                if other.read().plan == node.read().plan {
                    return Some(scan.rescan_strategy);
                }
                stack.push(scan.row_plan);
            }
            stack.extend(list_plan_inputs(other));
        }
    }
    None
}

/// Returns how the result of `node` depends on the order of its input.
fn classify_node(node: Pointer<PlanState>) -> OrderDependence {
    let plan = node.read().plan;
    // SAFETY: The tag identifies the types of the node and its plan.
    unsafe {
        match node.read().type_ {
            NodeTag::T_LimitState if is_indexed_extremum(node) => OrderDependence::Representation,
            NodeTag::T_LimitState | NodeTag::T_WindowAggState => OrderDependence::Choice,
            // `DISTINCT ON`.
            NodeTag::T_UniqueState
                if ((*plan.cast::<pg_sys::Unique>()).numCols as usize)
                    < read_cells((*plan).targetlist).len() =>
            {
                OrderDependence::Choice
            }
            NodeTag::T_AggState => {
                let calls = read_expressions((*node.as_ptr().cast::<pg_sys::AggState>()).aggs);
                let dependences = calls.into_iter().map(classify_aggregate);
                dependences.max().unwrap_or_default()
            }
            _ => OrderDependence::None,
        }
    }
}

fn list_target_entries(node: Pointer<PlanState>) -> Vec<Pointer<pg_sys::TargetEntry>> {
    // SAFETY: A node has a plan, with a target list.
    unsafe { read_list((*node.read().plan).targetlist) }
}

/// Returns whether the planner has made the `Limit` `node` to read `min` or `max` from an index.
fn is_indexed_extremum(node: Pointer<PlanState>) -> bool {
    // SAFETY: The name is null or a C string.
    let get_name = |entry: pg_sys::TargetEntry| unsafe { read_c_string(entry.resname) };
    matches!(list_target_entries(node)[..], [entry] if get_name(entry.read()) == "agg_target")
}

/// Returns whether `node` returns one row, or sorts its rows by keys that identify them.
fn determines_order(node: Pointer<PlanState>) -> bool {
    let plan = node.read().plan;
    // SAFETY: The tag identifies the type of the plan. A sort has an input and `numCols` keys.
    let (input, key_numbers) = unsafe {
        match node.read().type_ {
            NodeTag::T_AggState => {
                return (*plan.cast::<pg_sys::Agg>()).aggstrategy == pg_sys::AggStrategy::AGG_PLAIN;
            }
            NodeTag::T_SortState | NodeTag::T_IncrementalSortState => {
                let sort = &*plan.cast::<pg_sys::Sort>();
                let numbers = (0..sort.numCols as usize).map(|index| *sort.sortColIdx.add(index));
                (Pointer::new(node.read().lefttree), Vec::from_iter(numbers))
            }
            _ => return false,
        }
    };
    let (keys, others): (Vec<_>, Vec<_>) = (list_target_entries(input).into_iter())
        .partition(|entry| key_numbers.contains(&entry.read().resno));
    if others.is_empty() || !is_columnar_scan(input) {
        return others.is_empty();
    }
    // SAFETY: The input is a ColumnarScan, in whose target list a `Var` names an output of the fragment.
    unsafe {
        let fragment = &get_scan(input.as_ptr().cast()).fragment;
        let outputs: Vec<_> = (keys.iter())
            .filter_map(|entry| Expr::new(entry.read().expr).downcast::<pg_sys::Var>())
            .map(|var| fragment.outputs[var.varattno as usize - 1])
            .collect();
        is_unique_order(fragment, &outputs)
    }
}

impl Analysis {
    fn has_variable_parameter(&self, node: Pointer<PlanState>) -> bool {
        // SAFETY: A node has a plan, with the set of the parameters that are set outside of it.
        (self.variable_parameter_ids.iter())
            .any(|&id| unsafe { pg_sys::bms_is_member(id, (*node.read().plan).extParam) })
    }

    fn create_reads(&mut self, table_oids: &[Oid], scan: Option<ScanReference>) -> ReadSet {
        self.read_count += 1;
        let reads = table_oids.iter().map(|&table_oid| TableRead {
            id: self.read_count,
            table_oid,
            scan,
            dependence: OrderDependence::None,
            is_order_visible: true,
            is_stored: false,
        });
        ReadSet(reads.collect())
    }

    /// `dependence` is that of `node` itself. `can_recheck` means that a concurrent update can start
    /// EvalPlanQual, which runs subplans in a second executor.
    fn visit_node(
        &mut self,
        node: Pointer<PlanState>,
        dependence: OrderDependence,
        can_recheck: bool,
    ) -> ReadSet {
        // SAFETY: The function raises an error if the stack is deep. Both lists hold subplans.
        let (init_plans, subplans) = unsafe {
            pg_sys::check_stack_depth();
            (
                read_list::<SubPlanState>(node.read().initPlan),
                read_list::<SubPlanState>(node.read().subPlan),
            )
        };
        let (mut inputs, mut subplan_reads) = (list_plan_inputs(node), ReadSet::default());
        for (index, &subplan) in init_plans.iter().chain(&subplans).enumerate() {
            inputs.retain(|input| input.as_ptr() != subplan.read().planstate);
            let is_init_plan = index < init_plans.len();
            let reads = self.visit_subplan(subplan, is_init_plan);
            if can_recheck && !is_init_plan {
                reads.prepare_copies();
            }
            subplan_reads = subplan_reads.merge_reads(reads);
        }
        let mut reads = (self.visit_inputs(node, inputs, can_recheck)).add_dependence(dependence);
        if determines_order(node) {
            reads = reads.hide_order();
        }
        reads.merge_reads(subplan_reads)
    }

    fn visit_subplan_root(&mut self, root: Pointer<PlanState>) -> ReadSet {
        if !self.subplan_reads.contains_key(&root.as_ptr()) {
            let reads = self.visit_node(root, classify_node(root), false);
            self.subplan_reads.insert(root.as_ptr(), reads);
        }
        self.subplan_reads[&root.as_ptr()].clone()
    }

    fn visit_subplan(&mut self, subplan: Pointer<SubPlanState>, is_init_plan: bool) -> ReadSet {
        // SAFETY: A subplan's state has its node and its plan. Both lists hold parameter IDs.
        let (root, definition, output_ids) = unsafe {
            let definition = *subplan.read().subplan;
            (self.variable_parameter_ids).extend(read_integers(definition.parParam));
            let root = Pointer::new(subplan.read().planstate);
            (root, definition, read_integers(definition.setParam))
        };
        // SAFETY: The statement has the type of each parameter.
        let types = unsafe { read_cells((*(*root.read().state).es_plannedstmt).paramExecTypes) };
        // SAFETY: The list holds OIDs.
        let is_void = |&id: &i32| unsafe { types[id as usize].oid_value } == pg_sys::VOIDOID;
        // A local input is an InitPlan whose parameter is void. It is visited with its scan.
        if output_ids.iter().any(is_void) {
            return ReadSet::default();
        }
        let is_variable = self.has_variable_parameter(root);
        if is_variable {
            self.variable_parameter_ids.extend(output_ids);
        }
        let mut reads = self.visit_subplan_root(root);
        if definition.subLinkType == SubLinkType::ARRAY_SUBLINK {
            reads = reads.add_dependence(OrderDependence::Choice);
        }
        // Even a hashed subplan runs for each reference, of which the executor can add more at any time.
        if is_init_plan && !is_variable {
            reads = reads.mark_stored();
        }
        reads.prepare_rescans();
        reads.hide_order()
    }

    fn visit_inputs(
        &mut self,
        node: Pointer<PlanState>,
        inputs: Vec<Pointer<PlanState>>,
        mut can_recheck: bool,
    ) -> ReadSet {
        use NodeTag::*;
        let (state, plan) = (node.as_ptr(), node.read().plan);
        let (mut reads, mut repeated_input) = (ReadSet::default(), std::ptr::null_mut());
        let mut is_stored = false;
        // SAFETY: The tag identifies the types of the node and its plan.
        unsafe {
            match node.read().type_ {
                T_NestLoopState => {
                    let list = (*plan.cast::<pg_sys::NestLoop>()).nestParams;
                    let parameters = read_list::<pg_sys::NestLoopParam>(list).into_iter();
                    (self.variable_parameter_ids)
                        .extend(parameters.map(|node| node.read().paramno));
                    repeated_input = node.read().righttree;
                }
                T_RecursiveUnionState => {
                    let work_table_id = (*plan.cast::<pg_sys::RecursiveUnion>()).wtParam;
                    self.variable_parameter_ids.push(work_table_id);
                    repeated_input = node.read().righttree;
                }
                T_MaterialState => {
                    let flags = (*state.cast::<pg_sys::MaterialState>()).eflags;
                    is_stored = flags & pg_sys::EXEC_FLAG_REWIND as i32 != 0
                        && !self.has_variable_parameter(node);
                }
                T_CteScanState => {
                    let query = Pointer::new((*state.cast::<pg_sys::CteScanState>()).cteplanstate);
                    is_stored = !self.has_variable_parameter(query);
                    reads = self.visit_subplan_root(query);
                }
                T_ModifyTableState => {
                    let operation = (*plan.cast::<pg_sys::ModifyTable>()).operation;
                    can_recheck = operation != pg_sys::CmdType::CMD_INSERT;
                }
                T_LockRowsState => can_recheck = true,
                T_SeqScanState
                | T_SampleScanState
                | T_IndexScanState
                | T_IndexOnlyScanState
                | T_BitmapHeapScanState
                | T_TidScanState
                | T_TidRangeScanState => {
                    let relation = (*state.cast::<pg_sys::ScanState>()).ss_currentRelation;
                    reads = self.create_reads(&[(*relation).rd_id], None);
                }
                T_BitmapIndexScanState => {}
                _ if is_columnar_scan(node) => return self.visit_scan(node, can_recheck),
                _ if inputs.is_empty() => return self.create_reads(&[Oid::INVALID], None),
                _ => {}
            }
        }
        for input in inputs {
            let input_reads = self.visit_node(input, classify_node(input), can_recheck);
            if input.as_ptr() == repeated_input {
                input_reads.prepare_rescans();
            }
            reads = reads.merge_reads(input_reads);
        }
        match is_stored {
            true => reads.mark_stored(),
            false => reads,
        }
    }

    fn visit_scan(&mut self, node: Pointer<PlanState>, can_recheck: bool) -> ReadSet {
        let reference = ScanReference {
            node: node.as_ptr().cast(),
            can_replay: !self.has_variable_parameter(node),
        };
        // SAFETY: The node is a ColumnarScan. The borrow ends before its strategy changes.
        let scan = unsafe { get_scan(reference.node) };
        let (fragment, row_plan) = (scan.fragment.clone(), scan.row_plan);
        // The fragment's own top-N counts as part of the `Limit` above the scan.
        let mut reads = self.visit_fragment(&fragment, reference);
        // The row path replaces the fragment, so it is no copy of it.
        (reads.0).extend(
            self.visit_node(row_plan, classify_node(row_plan), can_recheck)
                .0,
        );
        match has_unique_order(&fragment) {
            true => reads.hide_order(),
            false => reads,
        }
    }

    /// Omits the top-N of `fragment`.
    fn visit_fragment(&mut self, fragment: &Fragment, scan: ScanReference) -> ReadSet {
        let mut parts = Vec::new();
        fragment.source.walk(&mut |source| match &source.input {
            Input::Table(table) => parts.push(self.create_reads(&table.leaf_oids, Some(scan))),
            Input::Subquery(subquery) => parts.extend(subquery.branches.iter().map(|branch| {
                (self.visit_fragment(branch, scan)).add_dependence(classify_top_n(branch))
            })),
            Input::Local(input) => parts.push(self.visit_local_input(input.plan_id.get(), scan)),
            Input::Join(_) | Input::Elements(_) => {}
        });
        let reads = (parts.into_iter()).fold(ReadSet::default(), ReadSet::merge_reads);
        // The request contains the input once for each grouping set.
        if (fragment.grouping.as_ref()).is_some_and(|grouping| grouping.sets.len() > 1) {
            reads.prepare_copies();
        }
        reads.add_dependence(classify_grouping_and_windows(fragment))
    }

    /// A local input runs once for each request, and not at all for the row path, so its reads count
    /// as those of `scan`.
    fn visit_local_input(&mut self, plan_id: i32, scan: ScanReference) -> ReadSet {
        // SAFETY: The node has an executor state.
        let executor = unsafe { Pointer::new((*scan.node).ss.ps.state) };
        let root = super::local_input::get_subplan_state(executor, plan_id);
        let mut reads = self.visit_subplan_root(root);
        // The row path can share a CTE or a subplan with the input, so the original reads remain.
        (reads.0).extend(reads.clone().update_reads(|read| read.scan = Some(scan)).0);
        // Scan nodes keep no order of the input.
        let mut table_oids: Vec<_> = reads.0.iter().map(|read| read.table_oid).collect();
        table_oids.push(Oid::INVALID);
        (reads.hide_order()).merge_reads(self.create_reads(&table_oids, Some(scan)))
    }
}
