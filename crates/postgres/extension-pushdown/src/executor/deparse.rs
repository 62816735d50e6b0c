//! SQL text for the expressions of one query level of a fragment.

use std::ffi::CString;

use pgrx::pg_sys::{self, CustomScan, ExplainState, List, NodeTag, RTEKind, RangeTblEntry};

use crate::node_builders::{build_name_list, copy_string, find_labeled_key};
use crate::nodes::{Expr, Pointer, read_c_string, read_cells};
use crate::source::{Input, Source};
use crate::translate::{
    ADDRESS_ATTRIBUTE, LEAF_INDEX_ATTRIBUTE, TABLE_OID_ATTRIBUTE, TUPLE_ID_ATTRIBUTE,
};

/// A fragment's range indexes are not those of the finished plan, and some of its subqueries are in
/// no range table. So the context has the plan's range table, followed by the source's relations.
pub struct Deparser {
    context: *mut List,
    /// Each range index of the source, with its index in `context`.
    range_indexes: Vec<(i32, i32)>,
    uses_table_prefix: bool,
}

/// Returns the range index, the alias and a range table entry of each relation that `input` names.
fn describe_relations(input: &Input) -> Vec<(i32, &str, RangeTblEntry)> {
    match input {
        Input::Table(table) => {
            let (range_index, alias, mut entry) =
                describe_columns(table.range_index, &table.alias, &[]);
            (entry.rtekind, entry.relid) = (RTEKind::RTE_RELATION, table.relation_oid);
            vec![(range_index, alias, entry)]
        }
        Input::Subquery(subquery) => vec![describe_columns(
            subquery.range_index,
            &subquery.alias,
            &subquery.column_names,
        )],
        Input::Local(input) => (input.relations.iter())
            .map(|names| describe_columns(names.range_index, &names.alias, &names.column_names))
            .collect(),
        Input::Elements(elements) => {
            let names = &elements.names;
            vec![describe_columns(
                names.range_index,
                &names.alias,
                &names.column_names,
            )]
        }
        Input::Join(_) => Vec::new(),
    }
}

fn describe_columns<'a>(
    range_index: i32,
    alias: &'a str,
    column_names: &[CString],
) -> (i32, &'a str, RangeTblEntry) {
    let column_names = build_name_list(column_names.iter().map(CString::as_c_str));
    let entry = RangeTblEntry {
        type_: NodeTag::T_RangeTblEntry,
        // This kind has nothing but column names.
        rtekind: RTEKind::RTE_VALUES,
        // SAFETY: The arguments are a C string and a list of names.
        eref: unsafe { pg_sys::makeAlias(copy_string(alias), column_names) },
        ..RangeTblEntry::default()
    };
    (range_index, alias, entry)
}

impl Deparser {
    /// # Safety
    /// The last three arguments must be those of the EXPLAIN callback.
    pub unsafe fn new(
        source: &Source,
        state: Pointer<ExplainState>,
        plan: Pointer<CustomScan>,
        ancestors: *mut List,
    ) -> Deparser {
        let mut relations = Vec::new();
        source.walk(&mut |source| relations.extend(describe_relations(&source.input)));
        let mut range_indexes = Vec::new();
        // SAFETY: The copy of the statement has one name for each entry of its range table.
        let context = unsafe {
            let mut statement = *state.read().pstmt;
            statement.rtable = pg_sys::list_copy(statement.rtable);
            let mut names = pg_sys::list_copy(state.read().rtable_names);
            for (range_index, alias, entry) in relations {
                let entry = Pointer::allocate(entry).as_ptr();
                statement.rtable = pg_sys::lappend(statement.rtable, entry.cast());
                names = pg_sys::lappend(names, copy_string(alias).cast());
                range_indexes.push((range_index, read_cells(names).len() as i32));
            }
            let statement = Pointer::allocate(statement);
            let context = pg_sys::deparse_context_for_plan_tree(statement.as_ptr(), names);
            pg_sys::set_deparse_context_plan(context, plan.as_ptr().cast(), ancestors)
        };
        Deparser {
            context,
            uses_table_prefix: state.read().verbose || range_indexes.len() > 1,
            range_indexes,
        }
    }

    pub fn deparse<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Expr>,
        separator: &str,
    ) -> String {
        let texts: Vec<_> = (nodes.into_iter())
            .map(|&node| self.deparse_expression(node))
            .collect();
        texts.join(separator)
    }

    fn deparse_expression(&self, node: Expr) -> String {
        let labels = node.find_all(|node| find_labeled_key(node).is_some());
        let keys = labels
            .iter()
            .filter_map(|&label| Some((label, find_labeled_key(label)?)));
        let node = node.substitute(&Vec::from_iter(keys));
        let renumber_column = |node: Expr| {
            let var = node.downcast::<pg_sys::Var>()?;
            let &(_, index) = (self.range_indexes.iter()).find(|(index, _)| *index == var.varno)?;
            let number = match var.varattno {
                ADDRESS_ATTRIBUTE => TUPLE_ID_ATTRIBUTE,
                LEAF_INDEX_ATTRIBUTE => TABLE_OID_ATTRIBUTE,
                number => number,
            };
            // SAFETY: The function allocates a variable.
            Some((node, unsafe {
                Expr::new(pg_sys::makeVar(
                    index,
                    number,
                    var.vartype,
                    var.vartypmod,
                    var.varcollid,
                    0,
                ))
            }))
        };
        let pairs: Vec<_> = (node.list_vars().into_iter())
            .filter_map(renumber_column)
            .collect();
        let (node, uses_prefix) = (node.substitute(&pairs).as_ptr(), self.uses_table_prefix);
        // SAFETY: After renumbering, the expression refers to the range table of the context.
        unsafe {
            read_c_string(pg_sys::deparse_expression(
                node,
                self.context,
                uses_prefix,
                false,
            ))
        }
    }
}
