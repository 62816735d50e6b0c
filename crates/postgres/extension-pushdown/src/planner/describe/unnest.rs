//! Set-returning functions and lateral `VALUES` lists, as `unnest` of an array.
//!
//! It is a left join whose "conditions" are the expressions of an [`Expansion`], so the join search
//! keeps it after the relations that those read.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, Oid, RTEKind, RangeTblFunction};

use super::condition::{is_policy, list_sorted_conditions};
use super::join::is_where_condition;
use super::local::list_column_names;
use super::subplan::SubplanScope;
use super::table::get_alias;
use super::{
    Description, JoinInputs, allocate_range_index, build_condition, get_range_entry,
    replace_placeholders,
};
use crate::node_builders::{
    build_array_call, build_case, build_comparison, build_expression_list, build_function_call,
    build_literal, build_var,
};
use crate::nodes::{Expr, read_expressions, read_list};
use crate::planner::{Rel, Root};
use crate::source::{Condition, ElementSource, Input, RelationNames, Source, is_subset};
use crate::translate::Unsupported;

const INT4_EQUAL_OPERATOR: Oid = Oid::from_u32(96);

/// One row for each element of `array`. It has `columns`, the element, and the element's number.
pub struct Expansion {
    array: Expr,
    /// They can read the outer row, the element and its number.
    columns: Vec<Expr>,
}

impl Expansion {
    /// Returns `None` unless `node` is a call that returns a set of scalars.
    fn from_scalar_call(node: Expr) -> Option<Expansion> {
        let call = node.downcast::<pg_sys::FuncExpr>()?;
        // SAFETY: The type exists, and the arguments are expressions.
        let array = unsafe {
            match call.funcid.to_u32() {
                _ if pg_sys::type_is_rowtype(call.funcresulttype)
                    || pg_sys::get_typlen(call.funcresulttype) < -1 =>
                {
                    None
                }
                pg_sys::F_UNNEST_ANYARRAY => Some(read_expressions(call.args)[0]),
                // PostgreSQL evaluates run-time constants, and cannot evaluate this node.
                _ => build_array_call(call).filter(|array| !array.is_runtime_constant()),
            }
        };
        Some(Expansion {
            array: array?,
            columns: Vec::new(),
        })
    }

    /// The elements for `jsonb_each` are `jsonb` arrays of a key and its value.
    fn from_call(node: Expr, range_index: i32) -> Option<Expansion> {
        let call = node.downcast::<pg_sys::FuncExpr>()?;
        let text_getter = (pg_sys::F_JSONB_ARRAY_ELEMENT_TEXT, pg_sys::TEXTOID);
        let value_getter = match call.funcid.to_u32() {
            pg_sys::F_JSONB_EACH => (pg_sys::F_JSONB_ARRAY_ELEMENT, pg_sys::JSONBOID),
            pg_sys::F_JSONB_EACH_TEXT => text_getter,
            _ => return Expansion::from_scalar_call(node),
        };
        // SAFETY: The only argument is a `jsonb` expression.
        let member = build_var(range_index, 3, unsafe { read_expressions(call.args) }[0]);
        let build_field = |(function_oid, type_oid), index: i32| {
            build_function_call(function_oid, type_oid, &[member, build_literal(index)])
        };
        let number = build_var(range_index, 4, build_literal(0i64));
        Some(Expansion {
            array: build_array_call(pg_sys::FuncExpr {
                funcresulttype: pg_sys::JSONBOID,
                ..call
            })
            .filter(|array| !array.is_runtime_constant())?,
            columns: vec![
                build_field(text_getter, 0),
                build_field(value_getter, 1),
                number,
            ],
        })
    }

    /// The elements are the indexes of `rows`.
    fn from_values(rows: &[Vec<Expr>], range_index: i32) -> Option<Expansion> {
        let (last_row, other_rows) = rows.split_last()?;
        let element = build_var(range_index, last_row.len(), build_literal(0i32));
        let build_column = |(column_index, &last_value): (usize, &Expr)| {
            let build_branch = |(row, row_index): (&Vec<Expr>, i32)| {
                let operands = [element, build_literal(row_index)];
                (
                    build_comparison(INT4_EQUAL_OPERATOR, operands, Oid::INVALID),
                    row[column_index],
                )
            };
            build_case(
                &Vec::from_iter(other_rows.iter().zip(0..).map(build_branch)),
                last_value,
            )
        };
        Some(Expansion {
            array: build_literal(Vec::from_iter(0..rows.len() as i32)),
            columns: last_row.iter().enumerate().map(build_column).collect(),
        })
    }

    /// `row_count` is the estimate for one row of `probe`.
    pub fn join_to(
        self,
        probe: Source,
        mut elements: ElementSource,
        row_count: f64,
    ) -> Result<Source, Unsupported> {
        let names = &mut elements.names;
        if !self.columns.is_empty() {
            names
                .column_names
                .resize(self.columns.len(), c"ordinality".to_owned());
            names
                .column_names
                .extend([c"element", c"element_number"].map(Into::into));
        }
        let range_indexes = [probe.list_range_indexes(), vec![names.range_index]].concat();
        let mut conditions = Vec::new();
        for node in [self.array].into_iter().chain(self.columns) {
            let condition = build_condition(node, 1.0, |_| 1.0)?;
            if !is_subset(&condition.range_indexes, &range_indexes) {
                return Err(Unsupported::new("this join with unnest"));
            }
            conditions.push(Condition {
                key_operands: None,
                ..condition
            });
        }
        let build = Source {
            input: Input::Elements(Rc::new(elements)),
            predicates: Vec::new(),
            partial_group_key: None,
            row_count: row_count.max(1.0),
            cost: 0.0,
        };
        Ok(Source::join(JoinKind::Left, probe, build, conditions))
    }
}

/// Returns `None` unless `rel` is a lateral call or `VALUES` list that an array can stand for.
pub fn find_expansion(root: Root, rel: Rel) -> Option<Expansion> {
    if rel.read().lateral_relids.is_null() {
        return None;
    } else if rel.read().rtekind != RTEKind::RTE_VALUES {
        return find_function_expansion(root, rel, |call| call);
    }
    // SAFETY: The list holds lists of expressions.
    let rows = unsafe {
        let rows = read_list(get_range_entry(root, rel).read().values_lists).into_iter();
        Vec::from_iter(rows.map(|row| read_expressions(row.as_ptr())))
    };
    Expansion::from_values(&rows, rel.read().relid as i32)
}

/// If `rel` is one call of a function, returns the expansion of what `rewrite_call` makes of it.
pub fn find_function_expansion(
    root: Root,
    rel: Rel,
    rewrite_call: impl FnOnce(Expr) -> Expr,
) -> Option<Expansion> {
    let entry =
        (rel.read().rtekind == RTEKind::RTE_FUNCTION).then(|| get_range_entry(root, rel))?;
    // SAFETY: The list holds functions, each with an expression.
    let call = unsafe {
        let [function] = read_list::<RangeTblFunction>(entry.read().functions)[..] else {
            return None;
        };
        Expr::new(function.read().funcexpr)
    };
    Expansion::from_call(rewrite_call(call), rel.read().relid as i32)
}

pub fn describe_elements(root: Root, rel: Rel, keeps_empty_rows: bool) -> ElementSource {
    ElementSource {
        names: RelationNames {
            range_index: rel.read().relid as i32,
            alias: get_alias(root, rel),
            column_names: list_column_names(get_range_entry(root, rel)),
        },
        keeps_empty_rows,
    }
}

/// If the select list `expressions` has one set-returning call, joins its rows to `source`. Returns
/// the call and the column that replaces it.
pub fn lower_set_call(
    root: Root,
    source: &mut Source,
    expressions: &[Expr],
) -> Result<Option<(Expr, Expr)>, Unsupported> {
    // SAFETY: `parse` is the query.
    if expressions.is_empty() || unsafe { !(*root.read().parse).hasTargetSRFs } {
        return Ok(None);
    }
    let is_set_call = |node: Expr| {
        node.downcast::<pg_sys::FuncExpr>()
            .is_some_and(|call| call.funcretset)
    };
    // SAFETY: A list of expressions can be walked like one.
    let calls = unsafe { Expr::new(build_expression_list(expressions)) }.find_all(is_set_call);
    let [call] = calls[..] else { return Ok(None) };
    let Some(expansion) = Expansion::from_scalar_call(call) else {
        return Ok(None);
    };
    let range_index = allocate_range_index();
    let elements = ElementSource {
        names: RelationNames {
            range_index,
            alias: "select_list".to_owned(),
            column_names: vec![c"element".to_owned()],
        },
        keeps_empty_rows: false,
    };
    // SAFETY: `call` is an expression of `root`.
    let row_count = unsafe { pg_sys::expression_returns_set_rows(root.as_ptr(), call.as_ptr()) };
    *source = expansion.join_to(source.clone(), elements, row_count)?;
    Ok(Some((call, build_var(range_index, 0, call))))
}

pub fn describe_unnest(
    root: Root,
    rel: Rel,
    inputs: &JoinInputs,
    probe: Source,
    mut expansion: Expansion,
) -> Result<Description, Unsupported> {
    let inner_rel = inputs.inner_rel;
    let elements = describe_elements(root, inner_rel, inputs.kind == JoinKind::Left);
    for node in &mut expansion.columns {
        *node = replace_placeholders(root, &[&probe], *node)?;
    }
    // SAFETY: Both lists hold `RestrictInfo` nodes.
    let [own_filters, join_filters] = [inner_rel.read().baserestrictinfo, inputs.restrict_list]
        .map(|list| unsafe { list_sorted_conditions(root, list) });
    let has_only_filters = match inputs.kind {
        JoinKind::Left => {
            own_filters.is_empty()
                && join_filters
                    .iter()
                    .all(|&filter| is_where_condition(rel, filter))
        }
        kind => kind == JoinKind::Inner,
    };
    let filters = [own_filters, join_filters].concat();
    if !has_only_filters || filters.iter().any(|&filter| is_policy(root, filter)) {
        return Err(Unsupported::new("this join with unnest"));
    }
    let mut description =
        Description::new(expansion.join_to(probe, elements, inner_rel.read().tuples)?);
    for filter in filters {
        description.add_filter(root, filter, SubplanScope::Subplans);
    }
    Ok(description)
}
