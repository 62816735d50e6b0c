//! `UNION`, `INTERSECT` and `EXCEPT`, as a grouping of the rows of both operands.
//!
//! Each row has a *side*, 0 or 1, whose sum tells which operands have the group. With `ALL`, the
//! equal rows of an operand are numbered first, and the number is one more key.

use pgrx::pg_sys::{self, NodeTag, Oid, SetOperation, SetOperationStmt};

use super::query::describe_query;
use super::window::{INT8_LESS_OPERATOR, build_row_number};
use super::window_frame::coerce_expression;
use super::{allocate_range_index, build_subquery_source};
use crate::fragment::{Fragment, Grouping};
use crate::node_builders::{build_aggregate, build_comparison, build_var};
use crate::nodes::{Expr, Pointer, read_cells};
use crate::planner::Root;
use crate::source::{SET_OPERATION_RANGE_INDEX, Source, SubquerySource, build_column_names};
use crate::translate::{Unsupported, check_grouping_operator};
use crate::window::Window;

const INT8_EQUAL_OPERATOR: Oid = Oid::from_u32(410);

/// The concatenated rows of some fragments.
struct Operand {
    branches: Vec<Fragment>,
    row_count: f64,
}

impl Operand {
    fn into_source(self, range_index: i32) -> Source {
        let subquery = SubquerySource {
            range_index,
            alias: "operands".to_owned(),
            column_names: build_column_names("column", self.branches[0].outputs.len()),
            branches: self.branches,
        };
        build_subquery_source(subquery, self.row_count)
    }

    /// Returns a fragment that outputs all columns. The first ones are typed like `models`.
    fn into_fragment(self, models: &[Expr]) -> Fragment {
        let range_index = allocate_range_index();
        let models = models
            .iter()
            .chain(&self.branches[0].outputs[models.len()..]);
        let columns = models
            .enumerate()
            .map(|(index, &model)| build_var(range_index, index, model))
            .collect();
        Fragment::new(self.into_source(range_index), columns)
    }

    fn number_equal_rows(self, models: &[Expr]) -> Operand {
        let (row_count, call) = (self.row_count, build_row_number());
        let mut fragment = self.into_fragment(models);
        let partition_keys = fragment.outputs.clone();
        fragment.outputs.push(call.node);
        fragment.windows.push(Window {
            partition_keys,
            calls: vec![call],
            row_count,
            partition_count: row_count,
            ..Window::default()
        });
        Operand {
            branches: vec![fragment],
            row_count,
        }
    }
}

fn build_integer(type_oid: Oid, length: i32, value: usize) -> Expr {
    // SAFETY: The callers pass a type that is passed by value, and its length.
    unsafe {
        Expr::new(pg_sys::makeConst(
            type_oid,
            -1,
            pg_sys::InvalidOid,
            length,
            value.into(),
            false,
            true,
        ))
    }
}

/// Describes the set operations of the planned query level `root`.
pub fn describe_set_operations(root: Root) -> Result<Source, Unsupported> {
    if root.read().hasRecursion {
        return Err(Unsupported::new("recursive CTEs"));
    }
    // SAFETY: `parse` is the query, and the caller has found that it has set operations.
    let tree = unsafe { Pointer::new((*root.read().parse).setOperations) };
    Ok(describe_operand(root, tree)?.into_source(SET_OPERATION_RANGE_INDEX))
}

fn describe_operand(root: Root, node: Pointer<pg_sys::Node>) -> Result<Operand, Unsupported> {
    // SAFETY: A node of the tree is an operation, or refers to a subquery that has been planned.
    unsafe {
        pg_sys::check_stack_depth();
        if node.read().type_ == NodeTag::T_SetOperationStmt {
            return describe_operation(root, *node.as_ptr().cast());
        }
        let range_index = (*node.as_ptr().cast::<pg_sys::RangeTblRef>()).rtindex;
        let rel = &*pg_sys::find_base_rel(root.as_ptr(), range_index);
        Ok(Operand {
            branches: vec![describe_query(Pointer::new(rel.subroot))?],
            row_count: rel.rows,
        })
    }
}

/// Returns columns with the types, type modifiers and collations of the result.
fn list_result_columns(operation: &SetOperationStmt) -> Result<Vec<Expr>, Unsupported> {
    let mut columns = Vec::new();
    // SAFETY: The first three lists have an element for each column, and the last has one or none.
    unsafe {
        let [types, modifiers, collations, clauses] = [
            operation.colTypes,
            operation.colTypmods,
            operation.colCollations,
            operation.groupClauses,
        ]
        .map(|list| read_cells(list));
        for (index, type_cell) in types.iter().enumerate() {
            let collation = collations[index].oid_value;
            let column = Expr::new(pg_sys::makeVar(
                0,
                1,
                type_cell.oid_value,
                modifiers[index].int_value,
                collation,
                0,
            ));
            if let Some(clause) = clauses.get(index) {
                check_grouping_operator(
                    (*clause.ptr_value.cast::<pg_sys::SortGroupClause>()).eqop,
                    column,
                    collation,
                )?;
            }
            columns.push(column);
        }
    }
    match columns.is_empty() {
        true => Err(Unsupported::new("a set operation without columns")),
        false => Ok(columns),
    }
}

fn describe_operation(root: Root, operation: SetOperationStmt) -> Result<Operand, Unsupported> {
    let models = list_result_columns(&operation)?;
    let is_union = operation.op == SetOperation::SETOP_UNION;
    let (mut branches, mut row_counts) = (Vec::new(), Vec::new());
    for (side, node) in [operation.larg, operation.rarg].into_iter().enumerate() {
        // SAFETY: An operation has two operands.
        let mut operand = describe_operand(root, unsafe { Pointer::new(node) })?;
        for branch in &mut operand.branches {
            for (output, model) in branch.outputs.iter_mut().zip(&models) {
                // SAFETY: `model` is an expression.
                *output = coerce_expression(*output, unsafe { pg_sys::exprType(model.as_ptr()) });
            }
        }
        if !is_union {
            if operation.all {
                operand = operand.number_equal_rows(&models);
            }
            let side = build_integer(pg_sys::INT4OID, 4, side);
            operand
                .branches
                .iter_mut()
                .for_each(|branch| branch.outputs.push(side));
        }
        branches.extend(operand.branches);
        row_counts.push(operand.row_count);
    }
    let rows = Operand {
        branches,
        row_count: row_counts.iter().sum(),
    };
    if is_union && operation.all {
        return Ok(rows);
    }
    let row_count = if is_union {
        rows.row_count
    } else {
        row_counts[0]
    };
    let mut fragment = rows.into_fragment(&models);
    let mut grouping = Grouping {
        keys: fragment.outputs.clone(),
        ..Grouping::default()
    };
    if let Some(side) = grouping.keys.pop_if(|_| !is_union) {
        let right_count = build_aggregate(pg_sys::F_SUM_INT4.into(), Some(side));
        let total_count = build_aggregate(pg_sys::F_COUNT_.into(), None);
        let zero = build_integer(pg_sys::INT8OID, 8, 0);
        let compare =
            |operator_oid, operands| build_comparison(operator_oid, operands, pg_sys::InvalidOid);
        (grouping.aggregates, grouping.conditions) = match operation.op {
            SetOperation::SETOP_EXCEPT => (
                vec![right_count],
                vec![compare(INT8_EQUAL_OPERATOR, [right_count, zero])],
            ),
            _ => (
                vec![right_count, total_count],
                [[zero, right_count], [right_count, total_count]]
                    .map(|operands| compare(INT8_LESS_OPERATOR, operands))
                    .into(),
            ),
        };
    }
    fragment.outputs.truncate(models.len());
    fragment.grouping = Some(grouping);
    Ok(Operand {
        branches: vec![fragment],
        row_count,
    })
}
