//! The EXPLAIN output of a ColumnarScan.

use std::ffi::{CStr, CString};
use std::ptr;

use pgrx::pg_sys::{self, CustomScan, ExplainState, List, NodeTag};

use super::scan::ColumnarScan;
use crate::fragment::{Fragment, Source, TableSource};
use crate::nodes::{Expr, Pointer, get_relation_name, read_c_string, read_list};

struct Explainer {
    state: Pointer<ExplainState>,
    deparse_context: *mut List,
    /// The difference between the range table indexes of the whole plan and of the fragment.
    range_offset: i32,
    uses_table_prefix: bool,
}

fn to_c_string(text: &str) -> CString {
    CString::new(text.replace('\0', "")).expect("the text has no NUL")
}

/// # Safety
/// `plan` must be the plan of `scan`, and `ancestors` the argument of the EXPLAIN callback.
pub unsafe fn explain_scan(
    scan: &ColumnarScan,
    plan: Pointer<CustomScan>,
    ancestors: *mut List,
    state: Pointer<ExplainState>,
) {
    let tables = scan.fragment.source.list_tables();
    // SAFETY: The last entry of the scan's target list is a `Var` of the fragment's first table.
    let explainer = unsafe {
        let entries = read_list::<pg_sys::TargetEntry>(plan.custom_scan_tlist);
        let marker = entries[entries.len() - 1].expr.cast::<pg_sys::Var>();
        let plan = plan.as_ptr().cast();
        Explainer {
            state,
            deparse_context: pg_sys::set_deparse_context_plan(state.deparse_cxt, plan, ancestors),
            range_offset: (*marker).varno - tables[0].range_index,
            uses_table_prefix: state.verbose || tables.len() > 1,
        }
    };
    explainer.explain_fragment(&scan.fragment);
    if state.analyze {
        explainer.explain_execution(scan);
    }
}

impl Explainer {
    fn explain_fragment(&self, fragment: &Fragment) {
        let tables = fragment.source.list_tables();
        self.add_text(c"Relations", &self.describe_source(&fragment.source));
        let filters = tables.iter().flat_map(|table| &table.predicates);
        self.add_expressions(c"Pushed Filter", filters, " AND ");
        if fragment.is_grouped {
            let (aggregates, keys): (Vec<&Expr>, _) = fragment
                .outputs
                .iter()
                .partition(|node| node.get_tag() == NodeTag::T_Aggref);
            self.add_expressions(c"Pushed Group Key", keys, ", ");
            self.add_expressions(c"Pushed Aggregates", aggregates, ", ");
            self.add_expressions(c"Pushed Group Filter", &fragment.group_conditions, " AND ");
        }
        if let Some(top_n) = &fragment.top_n {
            let keys = top_n.clauses.iter().map(|clause| &clause.key);
            self.add_expressions(c"Pushed Sort Key", keys, ", ");
            self.add_expressions(
                c"Pushed Limit",
                [&top_n.limit].into_iter().chain(&top_n.offset),
                " + ",
            );
        }
        self.add_text(c"Not Pushed Down", &fragment.notes.join("; "));
    }

    fn explain_execution(&self, scan: &ColumnarScan) {
        self.add_text(
            c"Row Path Reason",
            scan.get_row_path_reason().unwrap_or_default(),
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
            for (label, row_count) in [
                (c"Image Rows", statistics.image_row_count),
                (c"Tail Rows", statistics.tail_row_count),
            ] {
                pg_sys::ExplainPropertyUInteger(label.as_ptr(), ptr::null(), row_count, state);
            }
        }
    }

    /// The right side of each join is its build side.
    fn describe_source(&self, source: &Source) -> String {
        let join = match source {
            Source::Table(table) => return describe_table(table),
            Source::Join(join) => join,
        };
        let keys = join.keys.iter().map(|key| &key.clause);
        let mut description = format!(
            "({} {} JOIN {} ON {}",
            self.describe_source(&join.probe),
            if join.is_full {
                "FULL".to_owned()
            } else {
                format!("{:?}", join.kind).to_uppercase()
            },
            self.describe_source(&join.build),
            self.deparse(keys.chain(&join.conditions), " AND "),
        );
        if !join.predicates.is_empty() {
            description += &format!(" WHERE {}", self.deparse(&join.predicates, " AND "));
        }
        description + ")"
    }

    fn deparse<'a>(&self, nodes: impl IntoIterator<Item = &'a Expr>, separator: &str) -> String {
        let deparse_node = |node: &Expr| {
            let copy = node.copy_tree().as_ptr();
            // SAFETY: After renumbering, the expression refers to the range table of the context.
            unsafe {
                pg_sys::OffsetVarNodes(copy, self.range_offset, 0);
                let uses_prefix = self.uses_table_prefix;
                read_c_string(pg_sys::deparse_expression(
                    copy,
                    self.deparse_context,
                    uses_prefix,
                    false,
                ))
            }
        };
        nodes
            .into_iter()
            .map(deparse_node)
            .collect::<Vec<_>>()
            .join(separator)
    }

    fn add_expressions<'a>(
        &self,
        label: &CStr,
        nodes: impl IntoIterator<Item = &'a Expr>,
        separator: &str,
    ) {
        self.add_text(label, &self.deparse(nodes, separator));
    }

    /// Omits an empty value.
    fn add_text(&self, label: &CStr, value: &str) {
        if !value.is_empty() {
            let value = to_c_string(value);
            // SAFETY: The label and the value are C strings.
            unsafe {
                pg_sys::ExplainPropertyText(label.as_ptr(), value.as_ptr(), self.state.as_ptr())
            };
        }
    }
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
