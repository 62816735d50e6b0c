//! The lines of EXPLAIN that say why each remaining operation runs in PostgreSQL.
//!
//! The planner reports its reasons here while it plans for EXPLAIN. They are printed from the
//! `ExecutorEnd` hook, which is the only one between the plan and the end of its output group. The
//! hooks follow the rules of [`crate::unguarded`].

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ffi::{c_char, c_int};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::time::Duration;

use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, ExplainState, NodeTag, Oid, PlanState, PlannedStmt, Query, QueryDesc};

use crate::executor::{is_columnar_scan, list_plan_inputs};
use crate::node_builders::copy_string;
use crate::nodes::{
    Expr, Pointer, build_list, get_relation_name, insert_unique, read_cells, read_list,
};
use crate::settings::STARTUP_COST;
use crate::unguarded::{self, run_guarded};

const LABEL: &std::ffi::CStr = c"Runs in PostgreSQL";
pub const SEQUENTIAL_SCAN_REASON: &str = "enable_seqscan is off";
pub const COST_REASON: &str = "the estimated cost is lower there";

static PREVIOUS_HOOKS: OnceLock<(
    pg_sys::ExplainOneQuery_hook_type,
    pg_sys::ExecutorEnd_hook_type,
)> = OnceLock::new();

type CachedPlanHook = unsafe extern "C-unwind" fn(
    *mut pg_sys::CachedPlanSource,
    *mut pg_sys::CachedPlan,
    pg_sys::ParamListInfo,
    *mut ExplainState,
);

unsafe extern "C" {
    static mut explain_cached_plan_hook: Option<CachedPlanHook>;
}

/// What is known about the innermost EXPLAIN. All pointers but `state` are only compared.
struct Report {
    state: Pointer<ExplainState>,
    query: *mut Query,
    statement: *mut PlannedStmt,
    /// How long the first plan ran, if `statement` replaced it.
    switch_time: Option<Duration>,
    large_table_oids: HashSet<Oid>,
    /// The line for each table, should it be read from pages.
    table_lines: HashMap<Oid, String>,
    /// Pairs of an operation and a reason.
    notes: Vec<(String, String)>,
}

thread_local! {
    static REPORT: RefCell<Option<Report>> = const { RefCell::new(None) };
}

/// Removes the report when PostgreSQL frees its `ExplainState`, also after an error.
struct ReportRemover(*mut ExplainState);

impl Drop for ReportRemover {
    fn drop(&mut self) {
        let _ = REPORT.try_with(|report| {
            report
                .borrow_mut()
                .take_if(|report| report.state.as_ptr() == self.0)
        });
    }
}

pub fn install_explain_hooks() {
    // SAFETY: The postmaster has one thread.
    PREVIOUS_HOOKS.get_or_init(|| unsafe {
        explain_cached_plan_hook = Some(explain_cached_plan);
        (
            (&raw mut pg_sys::ExplainOneQuery_hook).replace(Some(explain_query)),
            (&raw mut pg_sys::ExecutorEnd_hook).replace(Some(end_executor)),
        )
    });
}

fn update_report(update: impl FnOnce(&mut Report)) {
    REPORT.with_borrow_mut(|report| report.as_mut().map(update));
}

pub fn is_explaining() -> bool {
    REPORT.with_borrow(Option::is_some)
}

pub fn record_note(operation: &str, reason: &dyn std::fmt::Display) {
    update_report(|report| {
        _ = insert_unique(
            &mut report.notes,
            (operation.to_owned(), reason.to_string()),
        )
    });
}

pub fn record_table(relation_oid: Oid, is_large: bool, line: String) {
    update_report(|report| {
        report
            .large_table_oids
            .extend(is_large.then_some(relation_oid));
        report.table_lines.insert(relation_oid, line);
    });
}

pub fn record_statement(query: *mut Query, statement: *mut PlannedStmt) {
    update_report(|report| {
        if report.query == query {
            report.statement = statement;
        }
    });
}

pub fn record_plan_switch(
    execution: Pointer<QueryDesc>,
    first_plan: *mut PlannedStmt,
    elapsed_time: Duration,
) {
    update_report(|report| {
        if report.statement == first_plan {
            (report.statement, report.switch_time) =
                (execution.read().plannedstmt, Some(elapsed_time));
        }
    });
}

/// # Safety
/// `state` must be the argument of an EXPLAIN hook, which is one chunk.
unsafe fn start_report(state: *mut ExplainState, query: *mut Query) {
    // SAFETY: The caller's guarantee.
    unsafe {
        PgMemoryContexts::For(pg_sys::GetMemoryChunkContext(state.cast()))
            .leak_and_drop_on_delete(ReportRemover(state));
        REPORT.set(Some(Report {
            state: Pointer::new(state),
            query,
            statement: null_mut(),
            switch_time: None,
            large_table_oids: HashSet::new(),
            table_lines: HashMap::new(),
            notes: Vec::new(),
        }));
    }
}

/// A cached plan stores no reasons, so its query is planned once more to collect them.
unsafe extern "C-unwind" fn explain_cached_plan(
    source: *mut pg_sys::CachedPlanSource,
    plan: *mut pg_sys::CachedPlan,
    parameters: pg_sys::ParamListInfo,
    state: *mut ExplainState,
) {
    // SAFETY: The arguments are those of the hook. The lists hold queries and their statements.
    unsafe {
        let (source, statements) = (&*source, read_cells((*plan).stmt_list));
        let ([query], [statement]) = (read_cells(source.query_list), statements) else {
            return;
        };
        let statement = statement.ptr_value.cast::<PlannedStmt>();
        if (*statement).commandType == pg_sys::CmdType::CMD_UTILITY {
            return;
        }
        let query = run_guarded(|| pg_sys::copyObjectImpl(query.ptr_value)).cast();
        run_guarded(|| start_report(state, query));
        let is_generic = source.gplan == plan;
        let parameters = if is_generic { null_mut() } else { parameters };
        unguarded::planner(
            query,
            source.query_string,
            source.cursor_options,
            parameters,
        );
        record_statement(query, statement);
    }
}

unsafe extern "C-unwind" fn explain_query(
    query: *mut Query,
    cursor_options: c_int,
    target: *mut pg_sys::IntoClause,
    state: *mut ExplainState,
    query_text: *const c_char,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
) {
    let hook = PREVIOUS_HOOKS.get().and_then(|hooks| hooks.0);
    // SAFETY: The arguments are those of the hook, and the state is one chunk.
    unsafe {
        run_guarded(|| start_report(state, query));
        let explain = hook.unwrap_or(unguarded::standard_ExplainOneQuery);
        explain(
            query,
            cursor_options,
            target,
            state,
            query_text,
            parameters,
            environment,
        );
    }
}

unsafe extern "C-unwind" fn end_executor(execution: *mut QueryDesc) {
    let hook = PREVIOUS_HOOKS.get().and_then(|hooks| hooks.1);
    // SAFETY: The argument is that of the hook.
    unsafe {
        if is_explaining() {
            run_guarded(|| {
                let is_explained =
                    |report: &mut Report| report.statement == (*execution).plannedstmt;
                if let Some(report) = REPORT.with_borrow_mut(|report| report.take_if(is_explained))
                {
                    report.print(Pointer::new((*execution).planstate));
                }
            });
        }
        hook.unwrap_or(unguarded::standard_ExecutorEnd)(execution);
    }
}

impl Report {
    /// A plan over small tables looks as in PostgreSQL, and so does a cheap one without `VERBOSE`.
    fn print(&self, root: Pointer<PlanState>) {
        let (mut stack, mut lines, mut has_columnar_scan) = (vec![root], Vec::new(), false);
        while let Some(node) = stack.pop() {
            has_columnar_scan |= is_columnar_scan(node);
            let descriptions = [
                self.describe_node(node),
                self.describe_subplans(node),
                describe_select_list(node),
            ];
            for line in descriptions.into_iter().flatten() {
                insert_unique(&mut lines, line);
            }
            stack.extend(list_plan_inputs(node).into_iter().rev());
        }
        let (state, options) = (self.state.as_ptr(), self.state.read());
        // SAFETY: A plan state has a plan, and the labels and lines are C strings.
        unsafe {
            if let (true, Some(time)) = (options.analyze, self.switch_time) {
                let label = c"First Plan Abandoned After";
                pg_sys::ExplainPropertyFloat(
                    label.as_ptr(),
                    c"ms".as_ptr(),
                    time.as_secs_f64() * 1000.0,
                    3,
                    state,
                );
            }
            let is_costly = (*root.read().plan).total_cost >= STARTUP_COST.get();
            let is_relevant = has_columnar_scan
                || (!self.large_table_oids.is_empty() && (is_costly || options.verbose));
            if !is_relevant || lines.is_empty() {
                return;
            }
            let lines = lines.iter().map(|line| copy_string(line));
            match options.format {
                pg_sys::ExplainFormat::EXPLAIN_FORMAT_TEXT => {
                    lines.for_each(|line| pg_sys::ExplainPropertyText(LABEL.as_ptr(), line, state))
                }
                _ => pg_sys::ExplainPropertyList(LABEL.as_ptr(), build_list(lines), state),
            }
        }
    }

    /// Returns `None` for a node that only passes rows on.
    fn describe_node(&self, node: Pointer<PlanState>) -> Option<String> {
        use NodeTag::*;
        if let Some(relation_oid) = find_scanned_table(node) {
            return Some(self.describe_table_scan(relation_oid));
        }
        let operations: &[&str] = match node.read().type_ {
            T_NestLoopState | T_HashJoinState | T_MergeJoinState => &["join"],
            T_AggState | T_GroupState => &["aggregation", "DISTINCT", "set operation"],
            T_UniqueState => &["DISTINCT", "DISTINCT ON", "set operation"],
            T_WindowAggState => &["window"],
            T_SetOpState => &["set operation"],
            T_CteScanState => &["CTE"],
            T_SubqueryScanState if !node.read().qual.is_null() => &["filter of a subquery"],
            tag => return get_fixed_reason(tag).map(str::to_owned),
        };
        Some(self.describe_operation(node, operations))
    }

    fn describe_subplans(&self, node: Pointer<PlanState>) -> Option<String> {
        let operations = [
            "subquery in an expression",
            "select list",
            "filter",
            "join",
            "aggregation",
            "HAVING",
        ];
        (!node.read().subPlan.is_null()).then(|| self.describe_operation(node, &operations))
    }

    /// The first of `operations` names the line, and the notes of each are its reasons.
    fn describe_operation(&self, node: Pointer<PlanState>, operations: &[&str]) -> String {
        let reasons = (self.notes.iter())
            .filter(|(operation, _)| operations.iter().any(|name| operation.starts_with(name)))
            .map(|(_, reason)| reason.as_str());
        let mut distinct_reasons = Vec::new();
        reasons.for_each(|reason| _ = insert_unique(&mut distinct_reasons, reason));
        if distinct_reasons.is_empty() {
            distinct_reasons.push(self.get_default_reason(node));
        }
        format!("{}: {}", operations[0], distinct_reasons.join("; "))
    }

    /// Returns the reason for an operation in which the planner found nothing unsupported.
    fn get_default_reason(&self, node: Pointer<PlanState>) -> &'static str {
        // SAFETY: Only this thread sets the variable.
        match (self.reads_large_table(node), unsafe {
            pg_sys::enable_seqscan
        }) {
            (false, _) => "it reads no table of at least lakeshared.min_columnar_table_size",
            (true, false) => SEQUENTIAL_SCAN_REASON,
            (true, true) => COST_REASON,
        }
    }

    fn reads_large_table(&self, node: Pointer<PlanState>) -> bool {
        let mut inputs = list_plan_inputs(node);
        if node.read().type_ == NodeTag::T_CteScanState {
            // SAFETY: The tag identifies the type of the node, which has the state of its CTE.
            inputs.push(unsafe {
                Pointer::new((*node.as_ptr().cast::<pg_sys::CteScanState>()).cteplanstate)
            });
        }
        is_columnar_scan(node)
            || find_scanned_table(node).is_some_and(|oid| self.large_table_oids.contains(&oid))
            || inputs
                .into_iter()
                .any(|input| self.reads_large_table(input))
    }

    fn describe_table_scan(&self, relation_oid: Oid) -> String {
        let line = self.table_lines.get(&relation_oid).cloned();
        line.unwrap_or_else(|| {
            format!("scan of {}: {COST_REASON}", get_relation_name(relation_oid))
        })
    }
}

/// Returns the table that `node` reads from pages, if any.
fn find_scanned_table(node: Pointer<PlanState>) -> Option<Oid> {
    use NodeTag::*;
    let is_scan = matches!(
        node.read().type_,
        T_SeqScanState
            | T_IndexScanState
            | T_IndexOnlyScanState
            | T_BitmapHeapScanState
            | T_SampleScanState
            | T_TidScanState
            | T_TidRangeScanState
            | T_ForeignScanState
    );
    let scan = is_scan.then_some(node.as_ptr().cast::<pg_sys::ScanState>())?;
    // SAFETY: The node is a scan, whose relation is null or open.
    unsafe { (*scan).ss_currentRelation.as_ref() }.map(|relation| relation.rd_id)
}

/// Describes the expressions of a node that otherwise only passes rows on.
fn describe_select_list(node: Pointer<PlanState>) -> Option<String> {
    use NodeTag::*;
    let is_projection = matches!(node.read().type_, T_ResultState | T_SubqueryScanState);
    // SAFETY: A plan state has a plan, whose target list holds entries with expressions.
    let has_expression = unsafe {
        (read_list::<pg_sys::TargetEntry>((*node.read().plan).targetlist).into_iter()).any(
            |entry| {
                !matches!(
                    Expr::new(entry.read().expr).get_tag(),
                    T_Var | T_Const | T_Param
                )
            },
        )
    };
    (has_expression && (is_projection || is_columnar_scan(node)))
        .then(|| "select list: scan nodes return only columns, keys and aggregates".to_owned())
}

fn get_fixed_reason(tag: NodeTag) -> Option<&'static str> {
    use NodeTag::*;
    Some(match tag {
        T_SortState | T_IncrementalSortState | T_MergeAppendState => {
            "sort: scan nodes sort only a large ORDER BY whose input and keys they evaluate"
        }
        T_FunctionScanState
        | T_TableFuncScanState
        | T_ValuesScanState
        | T_NamedTuplestoreScanState => "function or VALUES: it reads no table",
        T_ProjectSetState => "select list: scan nodes do not support set-returning functions",
        T_RecursiveUnionState => "recursion: scan nodes do not support recursive CTEs",
        T_LockRowsState | T_ModifyTableState => "write or row lock: scan nodes only read",
        _ => return None,
    })
}
