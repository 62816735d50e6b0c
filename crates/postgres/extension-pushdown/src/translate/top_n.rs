//! `ORDER BY ... LIMIT`.

use lakeshared_plan::{ComparisonOperator, Expression, SortKey};
use pgrx::pg_sys::Oid;

use super::allowlist::get_comparison_operator;
use super::comparison::build_operator_error;
use super::ordering::ValueOrder;
use super::{Translator, Unsupported};
use crate::fragment::{SortClause, TopN};
use crate::nodes::insert_unique;

/// Each thread of each scan node holds up to twice this many rows.
pub const MAX_TOP_ROW_COUNT: usize = 100_000;
/// Scan nodes compare with a threshold row by an expression that is nested twice for each key.
const MAX_SORT_KEY_COUNT: usize = 32;

/// Returns whether the order is descending, if `operator_oid` is of a default operator class.
pub fn check_sort_operator(operator_oid: Oid) -> Result<bool, Unsupported> {
    match get_comparison_operator(operator_oid) {
        Some(ComparisonOperator::Less) => Ok(false),
        Some(ComparisonOperator::Greater) => Ok(true),
        _ => Err(build_operator_error(operator_oid)),
    }
}

impl Translator {
    /// Adds the keys that are missing to `outputs`.
    pub(super) fn translate_sort_clauses(
        &mut self,
        clauses: &[SortClause],
        outputs: &mut Vec<Expression>,
    ) -> Result<Vec<SortKey>, Unsupported> {
        let mut keys = Vec::new();
        for clause in clauses
            .iter()
            .filter(|clause| !clause.key.is_runtime_constant())
        {
            let order = ValueOrder::new(clause.key, clause.key.get_collation())?;
            let key = order.encode_key(self.translate_expression(clause.key)?);
            keys.push(SortKey {
                is_descending: check_sort_operator(clause.operator_oid)?,
                column_index: insert_unique(outputs, key),
                has_nulls_first: clause.has_nulls_first,
            });
        }
        Ok(keys)
    }

    /// Returns the sort keys and the row count, and adds the keys that are missing to `outputs`.
    /// Returns `None` if this execution has no limit, or one that is too large or invalid.
    pub(super) fn translate_top_n(
        &mut self,
        top_n: &TopN,
        outputs: &mut Vec<Expression>,
    ) -> Result<Option<(Vec<SortKey>, usize)>, Unsupported> {
        if top_n.clauses.len() > MAX_SORT_KEY_COUNT {
            return Err(Unsupported::new(format!(
                "more than {MAX_SORT_KEY_COUNT} sort keys"
            )));
        }
        let keys = self.translate_sort_clauses(&top_n.clauses, outputs)?;
        let limit = self.get_constant_value(top_n.limit)?;
        let offset = top_n
            .offset
            .map(|offset| self.get_constant_value(offset))
            .transpose()?;
        let offset = offset.flatten().map_or(0, |offset| offset.value());
        // A negative `int8` is a large `usize`.
        match limit.map(|limit| limit.value().saturating_add(offset)) {
            Some(row_count @ ..=MAX_TOP_ROW_COUNT) => Ok(Some((keys, row_count))),
            Some(_) if self.is_planning() => Err(Unsupported::new(format!(
                "a limit above {MAX_TOP_ROW_COUNT} rows"
            ))),
            _ => Ok(None),
        }
    }
}
