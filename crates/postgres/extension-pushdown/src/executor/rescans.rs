//! Makes all evaluations of a subquery in one statement choose the same rows.
//!
//! PostgreSQL runs a part of a plan repeatedly, and pages return their rows in the same order each time.
//! Scan nodes do not, which a `LIMIT`, for example, makes visible. The executor's flags do not announce
//! every rescan, so the initialized plan is searched for the scans that this affects. A second evaluation
//! is a rescan of the same node, a copy in the same plan, or part of another executor.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use pgrx::pg_sys::{self, NodeTag, PlanState, SubLinkType, SubPlanState};

use super::scan::ColumnarScan;
use super::{get_scan, is_columnar_scan, list_plan_inputs};
use crate::nodes::{Pointer, read_cells, read_expressions, read_integers, read_list};
use crate::planner::{OrderDependence, classify_aggregate, classify_fragment, has_unique_order};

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

/// How the nodes above a plan node use it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Usage {
    is_repeated: bool,
    /// Whether a concurrent update can start EvalPlanQual, which runs subplans in a second executor.
    can_recheck: bool,
    /// Whether another node or executor can evaluate the same query at the same snapshot.
    has_copy: bool,
    /// That of the nodes above that are repeated themselves.
    dependence: OrderDependence,
}

#[derive(Default)]
struct Analysis {
    /// The parameters that can have several values in one execution.
    variable_parameter_ids: Vec<i32>,
    /// The roots of the subplans of expressions.
    subquery_roots: HashSet<*mut PlanState>,
    /// Those of them that may be copies of one subquery.
    copied_roots: HashSet<*mut PlanState>,
    /// The results of [`Analysis::visit_node`]. A CTE or a local input has several parents.
    results: HashMap<(*mut PlanState, Usage), bool>,
}

/// No node of `root` may have run. `is_in_stable_function` means that the caller can repeat the query.
pub fn choose_rescan_strategies(root: Pointer<PlanState>, is_in_stable_function: bool) {
    let build_usage = |has_copy| Usage {
        is_repeated: has_copy,
        has_copy,
        ..Usage::default()
    };
    let mut analysis = Analysis::default();
    analysis.visit_node(root, build_usage(is_in_stable_function));
    // SAFETY: A node has an executor state.
    let subplans = list_subplan_roots(unsafe { Pointer::new(root.read().state) });
    let visited_nodes: HashSet<_> = analysis.results.keys().map(|&(node, _)| node).collect();
    let mut groups: HashMap<_, Vec<_>> = HashMap::new();
    for subplan in subplans {
        if analysis.subquery_roots.contains(&subplan.as_ptr()) {
            groups
                .entry(compute_signature(subplan))
                .or_default()
                .push(subplan.as_ptr());
        } else if !visited_nodes.contains(&subplan.as_ptr()) {
            // Nothing is known about a subplan whose references are initialized later.
            analysis.visit_node(subplan, build_usage(true));
        }
    }
    let copies = groups.into_values().filter(|group| group.len() > 1);
    let mut analysis = Analysis {
        copied_roots: copies.flatten().collect(),
        ..Analysis::default()
    };
    if !analysis.copied_roots.is_empty() {
        analysis.visit_node(root, build_usage(is_in_stable_function));
    }
}

fn list_subplan_roots(executor: Pointer<pg_sys::EState>) -> Vec<Pointer<PlanState>> {
    // SAFETY: Each element is null or an initialized subplan.
    unsafe {
        (read_cells(executor.read().es_subplanstates).iter())
            .filter_map(|cell| Pointer::from_nullable(cell.ptr_value.cast()))
            .collect()
    }
}

/// The planner copies a subquery for each use of the column that contains it, and plans each copy with
/// other parameter IDs and range indexes. Returns properties that are equal in all of those plans.
fn compute_signature(root: Pointer<PlanState>) -> Vec<u64> {
    let (mut stack, mut signature) = (vec![root], Vec::new());
    while let Some(node) = stack.pop() {
        let plan = node.read().plan;
        // SAFETY: A node has a plan, whose tag identifies its type. A sort has `numCols` operators.
        unsafe {
            signature.extend([(*plan).type_ as u64, (*plan).total_cost.to_bits()]);
            let entries = read_list::<pg_sys::TargetEntry>((*plan).targetlist).into_iter();
            signature.extend(entries.map(|entry| entry.read().resorigcol as u64));
            if (*plan).type_ == NodeTag::T_Sort {
                let sort = &*plan.cast::<pg_sys::Sort>();
                let operators =
                    (0..sort.numCols as usize).map(|index| *sort.sortOperators.add(index));
                signature.extend(operators.map(|oid| u64::from(oid.to_u32())));
            }
        }
        stack.extend(list_plan_inputs(node));
    }
    signature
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

impl Analysis {
    fn has_variable_parameter(&self, node: Pointer<PlanState>) -> bool {
        // SAFETY: A node has a plan, with the set of the parameters that are set outside of it.
        (self.variable_parameter_ids.iter())
            .any(|&id| unsafe { pg_sys::bms_is_member(id, (*node.read().plan).extParam) })
    }

    /// Returns whether `node` contains a repeated scan among whose rows a choice is made.
    fn visit_node(&mut self, node: Pointer<PlanState>, usage: Usage) -> bool {
        if let Some(&has_choice) = self.results.get(&(node.as_ptr(), usage)) {
            return has_choice;
        }
        // SAFETY: The function raises an error if the stack is deep. Both lists hold subplans.
        let (init_plans, subplans) = unsafe {
            pg_sys::check_stack_depth();
            (
                read_list::<SubPlanState>(node.read().initPlan),
                read_list::<SubPlanState>(node.read().subPlan),
            )
        };
        let (mut inputs, mut has_choice) = (list_plan_inputs(node), false);
        for (index, &subplan) in init_plans.iter().chain(&subplans).enumerate() {
            inputs.retain(|input| input.as_ptr() != subplan.read().planstate);
            has_choice |= self.visit_subplan(subplan, index < init_plans.len(), usage);
        }
        has_choice |= self.visit_inputs(node, inputs, usage);
        self.results.insert((node.as_ptr(), usage), has_choice);
        has_choice
    }

    fn visit_subplan(
        &mut self,
        subplan: Pointer<SubPlanState>,
        is_init_plan: bool,
        outer_usage: Usage,
    ) -> bool {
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
        let is_local_input = output_ids.iter().any(is_void);
        let is_variable = self.has_variable_parameter(root);
        if is_variable {
            self.variable_parameter_ids.extend(output_ids);
        }
        // A local input is an InitPlan that has no query of its own, and whose parameter is void.
        if definition.subLinkType != SubLinkType::CTE_SUBLINK && !is_local_input {
            self.subquery_roots.insert(root.as_ptr());
        }
        let has_copy = outer_usage.has_copy
            || (outer_usage.can_recheck && !is_init_plan)
            || self.copied_roots.contains(&root.as_ptr());
        // Even a hashed subplan runs for each reference, of which the executor can add more at any time.
        let is_repeated = is_variable || has_copy || !is_init_plan;
        let usage = Usage {
            is_repeated,
            can_recheck: false,
            has_copy,
            dependence: match definition.subLinkType {
                SubLinkType::ARRAY_SUBLINK if is_repeated => OrderDependence::Choice,
                _ => OrderDependence::None,
            },
        };
        self.visit_node(root, usage)
    }

    fn visit_inputs(
        &mut self,
        node: Pointer<PlanState>,
        mut inputs: Vec<Pointer<PlanState>>,
        mut usage: Usage,
    ) -> bool {
        use NodeTag::*;
        if usage.is_repeated {
            usage.dependence = usage.dependence.max(classify_node(node));
        }
        let can_replay = !usage.has_copy && !self.has_variable_parameter(node);
        let (state, plan) = (node.as_ptr(), node.read().plan);
        let mut repeated_input = std::ptr::null_mut();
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
                    if can_replay && flags & pg_sys::EXEC_FLAG_REWIND as i32 != 0 {
                        (usage.is_repeated, usage.dependence) = (false, OrderDependence::None);
                    }
                }
                T_CteScanState => {
                    let query = Pointer::new((*state.cast::<pg_sys::CteScanState>()).cteplanstate);
                    inputs.extend(self.has_variable_parameter(query).then_some(query));
                }
                T_ModifyTableState => {
                    let operation = (*plan.cast::<pg_sys::ModifyTable>()).operation;
                    usage.can_recheck = operation != pg_sys::CmdType::CMD_INSERT;
                }
                T_LockRowsState => usage.can_recheck = true,
                _ if is_columnar_scan(node) => {
                    return self.visit_scan(node, get_scan(state.cast()), usage, can_replay);
                }
                _ => {}
            }
        }
        inputs.into_iter().fold(false, |has_choice, input| {
            let input_usage = Usage {
                is_repeated: usage.is_repeated || input.as_ptr() == repeated_input,
                ..usage
            };
            self.visit_node(input, input_usage) | has_choice
        })
    }

    fn visit_scan(
        &mut self,
        node: Pointer<PlanState>,
        scan: &mut ColumnarScan,
        usage: Usage,
        can_replay: bool,
    ) -> bool {
        // The row path can replace a later request, and has its own copy of each local input.
        let mut has_choice = false;
        for input in scan.fragment.source.list_local_inputs() {
            // SAFETY: The node has an executor state.
            let executor = unsafe { Pointer::new(node.read().state) };
            let input_usage = Usage {
                dependence: OrderDependence::None,
                ..usage
            };
            let root = super::local_input::get_subplan_state(executor, input.plan_id.get());
            has_choice |= self.visit_node(root, input_usage);
        }
        let dependence = match usage.is_repeated {
            false => OrderDependence::None,
            true if has_choice => OrderDependence::Choice,
            true if has_unique_order(&scan.fragment) => classify_fragment(&scan.fragment),
            true => classify_fragment(&scan.fragment).max(usage.dependence),
        };
        scan.require_rescan_strategy(match dependence {
            OrderDependence::None => RescanStrategy::NewRequest,
            _ if can_replay => RescanStrategy::Replay,
            OrderDependence::Representation => RescanStrategy::NewRequest,
            OrderDependence::Choice => RescanStrategy::RowPath,
        });
        self.visit_node(scan.row_plan, usage);
        dependence == OrderDependence::Choice
    }
}
