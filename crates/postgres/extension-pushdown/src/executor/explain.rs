//! The EXPLAIN output of a ColumnarScan.

use std::ffi::CStr;
use std::ptr;

use pgrx::pg_sys::{self, CustomScan, ExplainState, List};

use super::deparse::Deparser;
use super::scan::ColumnarScan;
use crate::fragment::Fragment;
use crate::node_builders::copy_string;
use crate::nodes::{Pointer, get_relation_name};
use crate::source::{
    Condition, Input, JoinSource, SET_OPERATION_RANGE_INDEX, Source, SubquerySource, TableSource,
};
use crate::window::Window;

struct Explainer {
    state: Pointer<ExplainState>,
    plan: Pointer<CustomScan>,
    ancestors: *mut List,
}

/// A clause of a fragment: its EXPLAIN property, its SQL keyword and its text, which can be empty.
type Clause = (&'static CStr, &'static str, String);

/// # Safety
/// `plan` must be the plan of `scan`, and `ancestors` the argument of the EXPLAIN callback.
pub unsafe fn explain_scan(
    scan: &ColumnarScan,
    plan: Pointer<CustomScan>,
    ancestors: *mut List,
    state: Pointer<ExplainState>,
) {
    let explainer = Explainer {
        state,
        plan,
        ancestors,
    };
    let deparser = explainer.create_deparser(&scan.fragment);
    for (label, _, text) in explainer.list_clauses(&scan.fragment, &deparser) {
        explainer.add_text(label, &text);
    }
    explainer.add_text(c"Not Pushed Down", &scan.fragment.notes.join("; "));
    if state.read().analyze {
        explainer.explain_execution(scan);
    }
}

impl Explainer {
    fn create_deparser(&self, fragment: &Fragment) -> Deparser {
        // SAFETY: `explain_scan` requires these fields to be the arguments of the callback.
        unsafe { Deparser::new(&fragment.source, self.state, self.plan, self.ancestors) }
    }

    fn list_clauses(&self, fragment: &Fragment, deparser: &Deparser) -> Vec<Clause> {
        let mut filters = Vec::new();
        fragment.source.walk(&mut |source| {
            if !matches!(source.input, Input::Join(_)) {
                filters.extend(&source.predicates);
            }
        });
        let relations = self.describe_source(&fragment.source, deparser);
        let mut clauses = vec![
            (c"Relations", "FROM", relations),
            (
                c"Pushed Filter",
                "WHERE",
                describe_conditions(filters, deparser),
            ),
        ];
        if let Some(grouping) = &fragment.grouping {
            let describe_set = |set: &Vec<usize>| {
                let keys = set.iter().map(|&index| &grouping.keys[index]);
                format!("({})", deparser.deparse(keys, ", "))
            };
            let sets: Vec<_> = grouping.sets.iter().map(describe_set).collect();
            let conditions = deparser.deparse(&grouping.conditions, " AND ");
            clauses.extend([
                (
                    c"Pushed Group Key",
                    "GROUP BY",
                    deparser.deparse(&grouping.keys, ", "),
                ),
                (c"Pushed Grouping Sets", "SETS", sets.join(", ")),
                (
                    c"Pushed Aggregates",
                    "",
                    deparser.deparse(&grouping.aggregates, ", "),
                ),
                (c"Pushed Group Filter", "HAVING", conditions),
            ]);
        }
        let windows: Vec<_> = fragment
            .windows
            .iter()
            .map(|window| describe_window(window, deparser))
            .collect();
        clauses.push((c"Pushed Windows", "WINDOW", windows.join("; ")));
        let sort_keys = fragment.sort_clauses.iter().map(|clause| &clause.key);
        clauses.push((
            c"Pushed Sort Key",
            "ORDER BY",
            deparser.deparse(sort_keys, ", "),
        ));
        if let Some(top_n) = &fragment.top_n {
            let keys = top_n.clauses.iter().map(|clause| &clause.key);
            let limits = [&top_n.limit].into_iter().chain(&top_n.offset);
            clauses.extend([
                (c"Pushed Sort Key", "ORDER BY", deparser.deparse(keys, ", ")),
                (c"Pushed Limit", "LIMIT", deparser.deparse(limits, " + ")),
            ]);
        }
        clauses
    }

    fn explain_execution(&self, scan: &ColumnarScan) {
        self.add_text(
            c"Row Path Reason",
            scan.get_last_row_path_reason().unwrap_or_default(),
        );
        if let Some(lsn) = scan.get_used_lsn() {
            self.add_text(c"Snapshot LSN", &lsn.to_string());
        }
        let Some(statistics) = &scan.statistics else {
            return;
        };
        let state = self.state.as_ptr();
        let wait_millis = statistics.freshness_wait_micros as f64 / 1000.0;
        // SAFETY: The labels and the unit are C strings.
        unsafe {
            pg_sys::ExplainPropertyFloat(
                c"Freshness Wait".as_ptr(),
                c"ms".as_ptr(),
                wait_millis,
                3,
                state,
            );
            if scan.has_hidden_rows() {
                return;
            }
            let outcomes = statistics.cache_outcomes.iter();
            let mut descriptions = Vec::from_iter(outcomes.clone().map(ToString::to_string));
            descriptions.dedup();
            self.add_text(c"Aggregate Cache", &descriptions.join("; "));
            let sum_cache_counts = |index: usize| {
                outcomes
                    .clone()
                    .map(|outcome| outcome.get_row_counts()[index])
                    .sum()
            };
            for (label, count) in [
                (c"Image Rows", statistics.image_row_count),
                (c"Tail Rows", statistics.tail_row_count),
                (c"Aggregate Cache Rows", sum_cache_counts(0)),
                (c"Aggregate Cache Changes", sum_cache_counts(1)),
                (c"Scanned Stripes", statistics.scanned_stripe_count),
                (c"Pruned Stripes", statistics.pruned_stripe_count),
                (c"Memory Bytes", statistics.tier_bytes.memory),
                (c"Disk Bytes", statistics.tier_bytes.disk),
                (c"Object Store Bytes", statistics.tier_bytes.bucket),
            ] {
                pg_sys::ExplainPropertyUInteger(label.as_ptr(), ptr::null(), count, state);
            }
        }
    }

    fn describe_source(&self, source: &Source, deparser: &Deparser) -> String {
        let text = match &source.input {
            Input::Table(table) => describe_table(table),
            Input::Elements(elements) => format!("UNNEST {}", elements.names.alias),
            Input::Subquery(subquery) => self.describe_subquery(subquery),
            Input::Local(input) => {
                let aliases: Vec<_> = input
                    .relations
                    .iter()
                    .map(|names| names.alias.as_str())
                    .collect();
                format!("(InitPlan {}) {}", input.plan_id.get(), aliases.join(", "))
            }
            Input::Join(join) => self.describe_join(join, &source.predicates, deparser),
        };
        match &source.partial_group_key {
            Some(key) => format!(
                "({text} PARTIALLY AGGREGATED BY {})",
                deparser.deparse([key], "")
            ),
            None => text,
        }
    }

    fn describe_subquery(&self, subquery: &SubquerySource) -> String {
        let describe_branch = |branch: &Fragment| {
            let deparser = self.create_deparser(branch);
            let mut text = format!("SELECT {}", deparser.deparse(&branch.outputs, ", "));
            for (_, keyword, clause) in self.list_clauses(branch, &deparser) {
                if !keyword.is_empty() && !clause.is_empty() {
                    text += &format!(" {keyword} {clause}");
                }
            }
            text
        };
        let branches: Vec<_> = subquery.branches.iter().map(describe_branch).collect();
        format!("({}) {}", branches.join(" UNION ALL "), subquery.alias)
    }

    /// The right side of a join is its build side.
    fn describe_join(
        &self,
        join: &JoinSource,
        filters: &[Condition],
        deparser: &Deparser,
    ) -> String {
        let mut kind = String::new();
        for letter in format!("{:?}", join.kind).chars() {
            kind.extend(letter.is_uppercase().then_some(' '));
            kind.push(letter.to_ascii_uppercase());
        }
        let mut text = format!(
            "({}{kind} JOIN {}",
            self.describe_source(&join.probe, deparser),
            self.describe_source(&join.build, deparser),
        );
        for (keyword, conditions) in [("ON", &join.conditions[..]), ("WHERE", filters)] {
            if !conditions.is_empty() {
                text += &format!(" {keyword} {}", describe_conditions(conditions, deparser));
            }
        }
        text + ")"
    }

    /// Omits an empty value.
    fn add_text(&self, label: &CStr, value: &str) {
        if !value.is_empty() {
            let value = copy_string(value);
            // SAFETY: The label and the value are C strings.
            unsafe { pg_sys::ExplainPropertyText(label.as_ptr(), value, self.state.as_ptr()) };
        }
    }
}

fn describe_conditions<'a>(
    conditions: impl IntoIterator<Item = &'a Condition>,
    deparser: &Deparser,
) -> String {
    let clauses = conditions.into_iter().map(|condition| &condition.clause);
    deparser.deparse(clauses, " AND ")
}

fn describe_window(window: &Window, deparser: &Deparser) -> String {
    let limit = window
        .limit
        .map(|limit| format!("{:?} <= {}", limit.kind, limit.max_rank));
    let clauses = [
        (
            "PARTITION BY",
            deparser.deparse(&window.partition_keys, ", "),
        ),
        (
            "ORDER BY",
            deparser.deparse(window.clauses.iter().map(|clause| &clause.key), ", "),
        ),
        (
            "COMPUTE",
            deparser.deparse(window.calls.iter().map(|call| &call.node), ", "),
        ),
        ("KEEP", limit.unwrap_or_default()),
        ("WHERE", deparser.deparse(&window.conditions, " AND ")),
    ];
    let clauses = clauses.iter().filter(|(_, text)| !text.is_empty());
    clauses
        .map(|(keyword, text)| format!("{keyword} {text}"))
        .collect::<Vec<_>>()
        .join(" ")
}

fn describe_table(table: &TableSource) -> String {
    let name = get_relation_name(table.relation_oid);
    if table.leaf_oids == [table.relation_oid] {
        return name;
    }
    let leaf_names: Vec<_> = table
        .leaf_oids
        .iter()
        .map(|&oid| get_relation_name(oid))
        .collect();
    format!("{name} ({})", leaf_names.join(", "))
}

/// The result columns of a set operation belong to no relation, so `EXPLAIN` could not print them.
/// Once the plan's references are resolved, they can name the first operand, which is in `varnosyn`.
///
/// # Safety
/// `plan` must be the finished plan of `fragment`.
pub unsafe fn name_set_operation_columns(plan: &CustomScan, fragment: &Fragment) {
    if fragment.source.list_range_indexes() == [SET_OPERATION_RANGE_INDEX] {
        // SAFETY: The scan columns of a set operation are variables.
        unsafe {
            for entry in crate::nodes::read_list::<pg_sys::TargetEntry>(plan.custom_scan_tlist) {
                let column = entry.read().expr.cast::<pg_sys::Var>();
                (*column).varno = (*column).varnosyn as i32;
                (*column).varattno = (*column)
                    .varattno
                    .min(fragment.source.list_branches()[0].outputs.len() as i16);
            }
        }
    }
}

/// Makes the row identities among the scan columns of `plan` refer to the statement's target, since
/// EXPLAIN cannot print the planner's own variables.
///
/// # Safety
/// `plan` must be a finished ColumnarScan.
pub unsafe fn name_row_identities(plan: &CustomScan) {
    // SAFETY: The list holds target entries, and the tag identifies a variable.
    unsafe {
        for entry in crate::nodes::read_list::<pg_sys::TargetEntry>(plan.custom_scan_tlist) {
            let column = entry.read().expr.cast::<pg_sys::Var>();
            if (*column).xpr.type_ == pg_sys::NodeTag::T_Var && (*column).varno == pg_sys::ROWID_VAR
            {
                ((*column).varno, (*column).varattno) =
                    ((*column).varnosyn as i32, (*column).varattnosyn);
            }
        }
    }
}
