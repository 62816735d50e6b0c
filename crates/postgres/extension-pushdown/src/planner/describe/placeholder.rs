//! Expressions of a flattened subquery on the nullable side of an outer join.
//!
//! For `LEFT JOIN (SELECT id, 1 AS flag FROM t) USING (id)`, PostgreSQL computes the *placeholder*
//! `flag` below the join, so that it is NULL without a match. Scan nodes compute it above the join,
//! for the rows whose `t.id` is not NULL: a join key is NULL exactly if there is no match.

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, NodeTag};

use crate::node_builders::build_null_propagation;
use crate::nodes::Expr;
use crate::planner::{Root, list_base_relations};
use crate::source::{Input, Source, is_subset};
use crate::translate::Unsupported;

pub fn is_placeholder(node: Expr) -> bool {
    node.get_tag() == NodeTag::T_PlaceHolderVar
}

/// Returns `expression` without placeholders. It must be evaluated above all joins of `sources`.
pub fn replace_placeholders(
    root: Root,
    sources: &[&Source],
    expression: Expr,
) -> Result<Expr, Unsupported> {
    let mut replacements = Vec::new();
    for node in expression.find_all(is_placeholder) {
        let placeholder = node
            .downcast::<pg_sys::PlaceHolderVar>()
            .expect("the node is a placeholder");
        // SAFETY: A placeholder has an expression and a set of relations.
        let (value, range_indexes) = unsafe {
            let range_indexes = list_base_relations(root)
                .into_iter()
                .map(|rel| rel.read().relid as i32);
            let is_member = |&index: &i32| pg_sys::bms_is_member(index, placeholder.phrels);
            (
                Expr::new(placeholder.phexpr),
                range_indexes.filter(is_member).collect::<Vec<_>>(),
            )
        };
        let mut value = replace_placeholders(root, sources, value)?;
        // `phnullingrels` omits an outer join that PostgreSQL has moved below another one.
        if !placeholder.phnullingrels.is_null()
            || sources
                .iter()
                .any(|source| may_replace_with_nulls(source, &range_indexes))
        {
            let marker = (sources.iter())
                .find_map(|source| find_marker(source, &range_indexes))
                .ok_or_else(|| {
                    Unsupported::new("a subquery's expression below an outer join without a key")
                })?;
            value = build_null_propagation(marker, value);
        }
        replacements.push((node, value));
    }
    Ok(if replacements.is_empty() {
        expression
    } else {
        expression.substitute(&replacements)
    })
}

/// Returns whether `source` can have an outer join from outside the relations `range_indexes` to them.
fn may_replace_with_nulls(source: &Source, range_indexes: &[i32]) -> bool {
    let overlaps = |input: &Source| {
        let mut is_found = false;
        input.walk(&mut |input| {
            is_found |= input
                .list_range_indexes()
                .iter()
                .any(|index| range_indexes.contains(index))
        });
        is_found
    };
    match &source.input {
        Input::Join(join) => {
            let is_nullable = match (join.kind, overlaps(&join.probe), overlaps(&join.build)) {
                (JoinKind::Left | JoinKind::Anti | JoinKind::Full, false, true) => true,
                (kind, true, false) => {
                    matches!(kind, JoinKind::Right | JoinKind::RightAnti | JoinKind::Full)
                }
                _ => false,
            };
            is_nullable
                || [&join.probe, &join.build]
                    .into_iter()
                    .any(|input| may_replace_with_nulls(input, range_indexes))
        }
        Input::Local(input) => input.relations.len() > 1 && overlaps(source),
        _ => false,
    }
}

/// Returns a column of the relations `range_indexes` that is NULL exactly if an outer join in `source`
/// has replaced them with NULLs.
fn find_marker(source: &Source, range_indexes: &[i32]) -> Option<Expr> {
    let Input::Join(join) = &source.input else {
        return None;
    };
    let find_key = |kept: &Source, nullable: &Source| {
        let (kept_indexes, nullable_indexes) =
            (kept.list_range_indexes(), nullable.list_range_indexes());
        (join.conditions.iter())
            .filter(|_| is_subset(range_indexes, &nullable_indexes))
            // The key of such a subquery is also NULL in the row of its default outputs.
            .filter(|_| !nullable.has_default_outputs())
            .filter_map(|key| {
                Some(
                    key.clause.get_operands()?
                        [key.find_probe_operand(&nullable_indexes, &kept_indexes)?],
                )
            })
            .map(|operand| match operand.get_tag() {
                NodeTag::T_RelabelType => operand.list_children()[0],
                _ => operand,
            })
            .find(|operand| {
                operand
                    .downcast::<pg_sys::Var>()
                    .is_some_and(|var| range_indexes.contains(&var.varno))
            })
    };
    let key = match join.kind {
        JoinKind::Left => find_key(&join.probe, &join.build),
        JoinKind::Right => find_key(&join.build, &join.probe),
        _ => None,
    };
    key.or_else(|| {
        [&join.probe, &join.build]
            .into_iter()
            .find_map(|input| find_marker(input, range_indexes))
    })
}
