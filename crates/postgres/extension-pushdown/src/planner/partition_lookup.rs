//! Recognizes the lookups in partitions that share their round trips on a reader.

use lakeshared_plan::ComparisonOperator;
use pgrx::pg_sys::{self, IndexClause, IndexPath, NodeTag};

use super::Rel;
use super::describe::{find_queried_table, get_clause};
use super::path::get_cheapest_path;
use crate::nodes::{Pointer, read_list};
use crate::translate::get_comparison_operator;

/// The reader prefetches about this many heap pages for each of some dozens of partitions.
const MAX_ROW_COUNT: f64 = 6.0;

/// Tells whether `rel` is a partition whose cheapest path looks one known key up in a B-tree.
pub fn has_prefetched_lookup(rel: Rel) -> bool {
    if find_queried_table(rel).as_ptr() == rel.as_ptr() {
        return false;
    }
    // SAFETY: The tags identify the paths' types.
    get_cheapest_path(rel).is_some_and(|path| unsafe {
        let mut path = path.as_ptr();
        if (*path).type_ == NodeTag::T_BitmapHeapPath {
            path = (*path.cast::<pg_sys::BitmapHeapPath>()).bitmapqual;
        }
        if (*path).type_ != NodeTag::T_IndexPath {
            return false;
        }
        let path = &*path.cast::<IndexPath>();
        let mut clauses = read_list::<IndexClause>(path.indexclauses).into_iter();
        (*path.indexinfo).relam == pg_sys::BTREE_AM_OID
            && path.indexselectivity * rel.read().tuples <= MAX_ROW_COUNT
            && clauses.any(|clause| is_known_key(&clause.read()))
    })
}

fn is_known_key(clause: &IndexClause) -> bool {
    // SAFETY: An index clause has a restriction.
    let condition = get_clause(unsafe { Pointer::new(clause.rinfo) });
    let operator = condition.downcast::<pg_sys::OpExpr>();
    let mut operands = condition.get_operands().into_iter().flatten();
    clause.indexcol == 0
        && operator.and_then(|operator| get_comparison_operator(operator.opno))
            == Some(ComparisonOperator::Equal)
        && operands.any(|operand| {
            let parameter = operand.downcast::<pg_sys::Param>();
            operand.get_tag() == NodeTag::T_Const
                || parameter.is_some_and(|node| node.paramkind == pg_sys::ParamKind::PARAM_EXTERN)
        })
}
