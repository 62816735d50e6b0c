//! Lets a table's simple conditions skip rows before the joins of a row security policy.
//!
//! A *prefilter* reads hidden rows, so no value may make it fail, refuse the query or run other code.

use pgrx::pg_sys::{self, NodeTag};

use crate::nodes::Expr;
use crate::source::{Condition, Input, Source};
use crate::translate::{get_comparison_operator, has_impure_call};

/// Returns whether `node` only compares columns and values that are known before the scan.
fn is_plain_comparison(node: Expr) -> bool {
    let mut is_plain = true;
    node.walk(|node| {
        if node.get_tag() != NodeTag::T_List && node.is_runtime_constant() {
            is_plain &= !has_impure_call(node) && !node.contains(Expr::is_executor_parameter);
            return false;
        }
        let operator_oid = (node.downcast::<pg_sys::OpExpr>().map(|test| test.opno)).or(node
            .downcast::<pg_sys::ScalarArrayOpExpr>()
            .map(|test| test.opno));
        is_plain &= operator_oid.and_then(get_comparison_operator).is_some()
            || matches!(
                node.get_tag(),
                NodeTag::T_BoolExpr
                    | NodeTag::T_BooleanTest
                    | NodeTag::T_List
                    | NodeTag::T_NullTest
                    | NodeTag::T_RelabelType
                    | NodeTag::T_Var
            );
        is_plain
    });
    is_plain
}

/// `source` is a base relation with its conditions. Returns the selectivity of the new prefilters.
pub fn add_prefilters(source: &mut Source) -> f64 {
    let range_index = match &source.get_first_input_mut().input {
        Input::Table(table) if table.has_row_security => table.range_index,
        _ => return 1.0,
    };
    let (mut prefilters, mut level) = (Vec::new(), source);
    while let Input::Join(ref mut join) = level.input {
        for predicate in &mut level.predicates {
            if !(predicate.is_policy || predicate.can_raise_error)
                && predicate.range_indexes == [range_index]
                && is_plain_comparison(predicate.clause)
            {
                prefilters.push(Condition {
                    is_prefilter: true,
                    ..predicate.clone()
                });
                predicate.selectivity = 1.0;
            }
        }
        level = &mut std::rc::Rc::make_mut(join).probe;
    }
    let selectivity = prefilters
        .iter()
        .map(|prefilter| prefilter.selectivity)
        .product();
    level.predicates.extend(prefilters);
    selectivity
}
