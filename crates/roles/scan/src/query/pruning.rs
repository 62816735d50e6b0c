//! Skips segments whose zone maps contradict a scan's predicates, without reading their columns.

use lakeshared_columnar::Bounds;
use lakeshared_lake::ImageEntry;
use lakeshared_plan::{ComparisonOperator, DataType, Expression, ScanColumn};
use lakeshared_types::{Datum, TableDescriptor};

use super::indexed_rows::Equality;
use crate::table::{RowFilter, SealedRows};

pub struct SegmentFilter<'a> {
    columns: &'a [ScanColumn],
    predicates: &'a [Expression],
}

impl<'a> SegmentFilter<'a> {
    /// Uses only the predicates before the first that can raise an error, which skipping a segment
    /// could hide.
    pub fn new(columns: &'a [ScanColumn], predicates: &'a [Expression]) -> SegmentFilter<'a> {
        let count = predicates
            .iter()
            .take_while(|predicate| is_infallible(predicate))
            .count();
        SegmentFilter {
            columns,
            predicates: &predicates[..count],
        }
    }

    pub fn list_equalities(&self) -> Vec<Equality> {
        let get_equality = |predicate: &Expression| match predicate {
            Expression::Compare {
                operator: ComparisonOperator::Equal,
                left,
                right,
            } => match (&**left, &**right) {
                (&Expression::Column(position), constant)
                | (constant, &Expression::Column(position))
                    if is_ordered_by_word(self.columns.get(position)?.data_type) =>
                {
                    get_constant_word(constant).map(|word| Equality { position, word })
                }
                _ => None,
            },
            _ => None,
        };
        self.predicates.iter().filter_map(get_equality).collect()
    }
}

impl RowFilter for SegmentFilter<'_> {
    fn may_match_image(&self, _: &ImageEntry, _: &TableDescriptor) -> bool {
        true
    }

    fn may_match_segment(&self, rows: &SealedRows) -> bool {
        let get_bounds = |index: usize| {
            let column = self.columns.get(index)?;
            is_ordered_by_word(column.data_type).then(|| rows.get_zone_map(column))?
        };
        (self.predicates.iter()).all(|predicate| may_be_true(predicate, &get_bounds))
    }
}

fn is_ordered_by_word(data_type: DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz
    )
}

fn get_constant_word(expression: &Expression) -> Option<i64> {
    match expression {
        Expression::Constant {
            data_type,
            value: Datum::Word(word),
        } if is_ordered_by_word(*data_type) => Some(*word),
        _ => None,
    }
}

fn is_infallible(expression: &Expression) -> bool {
    match expression {
        Expression::Column(_) | Expression::Constant { .. } => true,
        Expression::Compare { left, right, .. } => is_infallible(left) && is_infallible(right),
        Expression::And(operands) | Expression::Or(operands) => operands.iter().all(is_infallible),
        Expression::Not(operand)
        | Expression::IsNull(operand)
        | Expression::InList { operand, .. } => is_infallible(operand),
        _ => false,
    }
}

/// `get_bounds` returns the zone map of a column whose words are ordered like its values.
fn may_be_true(predicate: &Expression, get_bounds: &impl Fn(usize) -> Option<Bounds>) -> bool {
    let get_operand_bounds = |operand: &Expression| match operand {
        Expression::Column(index) => get_bounds(*index),
        _ => get_constant_word(operand).map(|word| Bounds::new(word, word)),
    };
    match predicate {
        Expression::And(operands) => operands
            .iter()
            .all(|operand| may_be_true(operand, get_bounds)),
        Expression::Or(operands) => operands
            .iter()
            .any(|operand| may_be_true(operand, get_bounds)),
        Expression::InList { operand, values } => {
            get_operand_bounds(operand).is_none_or(|bounds| {
                let words = bounds.min..=bounds.max;
                (values.iter())
                    .any(|value| matches!(value, Datum::Word(word) if words.contains(word)))
            })
        }
        Expression::Compare {
            operator,
            left,
            right,
        } => (get_operand_bounds(left).zip(get_operand_bounds(right)))
            .is_none_or(|(left, right)| may_compare_true(*operator, left, right)),
        _ => true,
    }
}

fn may_compare_true(operator: ComparisonOperator, left: Bounds, right: Bounds) -> bool {
    match operator {
        ComparisonOperator::Equal => left.min <= right.max && right.min <= left.max,
        ComparisonOperator::NotEqual => left.min != right.max || right.min != left.max,
        ComparisonOperator::Less => left.min < right.max,
        ComparisonOperator::LessOrEqual => left.min <= right.max,
        ComparisonOperator::Greater => left.max > right.min,
        ComparisonOperator::GreaterOrEqual => left.max >= right.min,
    }
}

#[cfg(test)]
mod tests {
    use ComparisonOperator::*;

    use super::*;

    #[test]
    fn a_comparison_is_pruned_exactly_when_no_pair_of_values_satisfies_it() {
        let list_bounds =
            || (-2..=2).flat_map(|min| (min..=2).map(move |max| Bounds::new(min, max)));
        let comparisons = [
            (Equal, i64::eq as fn(&i64, &i64) -> bool),
            (NotEqual, i64::ne),
            (Less, i64::lt),
            (LessOrEqual, i64::le),
            (Greater, i64::gt),
            (GreaterOrEqual, i64::ge),
        ];
        for (operator, compare) in comparisons {
            for (left, right) in
                list_bounds().flat_map(|left| list_bounds().map(move |right| (left, right)))
            {
                let expected = (left.min..=left.max)
                    .any(|left| (right.min..=right.max).any(|right| compare(&left, &right)));
                assert_eq!(may_compare_true(operator, left, right), expected);
            }
        }
    }

    #[test]
    fn predicates_after_a_fallible_one_are_not_used() {
        let column = || Box::new(Expression::Column(0));
        let infallible = Expression::IsNull(column());
        let fallible = Expression::IsNull(Box::new(Expression::Negate(column())));
        let predicates = [infallible.clone(), fallible, infallible];
        assert_eq!(SegmentFilter::new(&[], &predicates).predicates.len(), 1);
    }
}
