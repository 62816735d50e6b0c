//! Uncorrelated subqueries that can run before any row needs them, which saves a request.

use std::ffi::c_void;

use pgrx::pg_sys::{self, NodeTag, Oid, RTEKind, SubLinkType, SubPlan};

use super::describe::get_subplan_root;
use super::{Root, list_enclosing_levels, list_level_nodes};
use crate::nodes::{Expr, read_integers, read_list};

/// Returns the parameters of `constants` whose subqueries have no side effect, and raise no error
/// short of an overflow of `numeric`.
pub fn list_harmless_parameters(root: Root, constants: &[Expr]) -> Vec<i32> {
    let mut harmless_ids = Vec::new();
    for level in list_enclosing_levels(root) {
        // SAFETY: The list holds subplans, each with a list of parameter IDs and a planned query.
        unsafe {
            for plan in read_list::<SubPlan>(level.read().init_plans) {
                let ids = read_integers(plan.read().setParam);
                if !constants.iter().any(|node| node.contains_parameter(&ids)) {
                    continue;
                }
                let subroot = get_subplan_root(level, plan.read().plan_id);
                let query = subroot.read().parse;
                let has_one_row = (*query).hasAggs
                    && (*query).groupClause.is_null()
                    && (*query).groupingSets.is_null();
                let accepts_any_rows = matches!(
                    plan.read().subLinkType,
                    SubLinkType::EXISTS_SUBLINK | SubLinkType::ARRAY_SUBLINK
                );
                if (has_one_row || accepts_any_rows)
                    && list_level_nodes(subroot).into_iter().all(is_harmless)
                {
                    harmless_ids.extend(ids);
                }
            }
        }
    }
    harmless_ids
}

fn is_harmless(node: Expr) -> bool {
    use NodeTag::*;
    // SAFETY: The tag identifies the type of the node, and `check_functions_in_node` accepts any node.
    let is_harmless_node = unsafe {
        pg_sys::check_stack_depth();
        match node.get_tag() {
            T_Query => {
                let query = &*node.as_ptr::<pg_sys::Query>();
                let mut entries = read_list::<pg_sys::RangeTblEntry>(query.rtable).into_iter();
                query.rowMarks.is_null()
                    && query.limitCount.is_null()
                    && query.limitOffset.is_null()
                    && entries.all(|entry| {
                        entry.read().rtekind != RTEKind::RTE_CTE
                            && entry.read().relkind as u8 != pg_sys::RELKIND_FOREIGN_TABLE
                    })
            }
            T_Aggref => {
                let function_oid = (*node.as_ptr::<pg_sys::Aggref>()).aggfnoid;
                function_oid.to_u32() < pg_sys::FirstNormalObjectId
                    && ["count", "sum", "avg", "min", "max"].contains(
                        &&*crate::nodes::read_c_string(pg_sys::get_func_name(function_oid)),
                    )
            }
            T_FuncExpr | T_OpExpr | T_ScalarArrayOpExpr | T_DistinctExpr | T_NullIfExpr => {
                let context = std::ptr::null_mut();
                !pg_sys::check_functions_in_node(node.as_ptr(), Some(can_fail), context)
            }
            T_Param => !node.is_executor_parameter(),
            T_BoolExpr | T_BooleanTest | T_CaseExpr | T_CoalesceExpr | T_Const | T_FromExpr
            | T_JoinExpr | T_List | T_NullTest | T_RangeTblRef | T_RelabelType
            | T_SQLValueFunction | T_TargetEntry | T_Var => true,
            _ => false,
        }
    };
    is_harmless_node && node.list_query_children().into_iter().all(is_harmless)
}

#[pgrx::pg_guard]
unsafe extern "C-unwind" fn can_fail(function_oid: Oid, _context: *mut c_void) -> bool {
    use pg_sys::{F_NUMERIC_ADD, F_NUMERIC_INT4, F_NUMERIC_MUL, F_NUMERIC_SUB};
    ![F_NUMERIC_ADD, F_NUMERIC_SUB, F_NUMERIC_MUL, F_NUMERIC_INT4].contains(&function_oid.to_u32())
        // SAFETY: The function reads the system cache.
        && !unsafe { pg_sys::get_func_leakproof(function_oid) }
}
