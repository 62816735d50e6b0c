//! Skips images and segments whose statistics contradict a scan's predicates, without reading them.

use std::sync::atomic::{AtomicUsize, Ordering};

use lakeshared_columnar::Bounds;
use lakeshared_lake::{ImageEntry, WordBounds};
use lakeshared_parquet_image::{ImageSummary, KeyKind, KeyRange};
use lakeshared_plan::{ComparisonOperator, DataType, Expression, ScanColumn};
use lakeshared_types::{Datum, TableDescriptor};

use super::indexed_rows::Equality;
use super::time_conversions::{compute_time_bounds, is_converted_column};
use crate::image::get_address_bounds;
use crate::table::{RowFilter, SealedRows};

/// Pruning holds the shard's lock, which ingest needs. So a filter prunes nothing more once it has
/// evaluated predicates of this total size, which takes about a tenth of a second.
const MAX_EVALUATED_BYTES: usize = 1 << 27;

pub struct SegmentFilter<'a> {
    columns: &'a [ScanColumn],
    predicates: &'a [Expression],
    /// The encoded size of `predicates`.
    predicate_bytes: usize,
    evaluated_bytes: AtomicUsize,
}

impl<'a> SegmentFilter<'a> {
    /// Uses only the predicates before the first that can raise an error, which skipping a segment
    /// could hide. Whether the conversion of a time can depends on the bounds of its column.
    pub fn new(columns: &'a [ScanColumn], predicates: &'a [Expression]) -> SegmentFilter<'a> {
        let count = predicates
            .iter()
            .take_while(|predicate| is_infallible(predicate, &is_converted_column))
            .count();
        SegmentFilter {
            columns,
            predicates: &predicates[..count],
            predicate_bytes: postcard::experimental::serialized_size(&predicates[..count])
                .expect("an expression has an encoding"),
            evaluated_bytes: AtomicUsize::new(0),
        }
    }

    /// `describe_column` gets a column with the kind of key by which the plan compares it.
    fn may_match(
        &self,
        describe_column: impl Fn(&ScanColumn, Option<KeyKind>) -> Option<Operand>,
    ) -> bool {
        if (self.evaluated_bytes).fetch_add(self.predicate_bytes, Ordering::Relaxed)
            > MAX_EVALUATED_BYTES
        {
            return true;
        }
        let describe_time_column = |index: usize| {
            let column = self.columns.get(index)?;
            let kind = is_ordered_by_word(column.data_type).then_some(KeyKind::Word)?;
            let (min, max) = describe_column(column, Some(kind))?
                .keys
                .to_words()?
                .into_inner();
            (min <= max).then(|| (column.data_type, Bounds::new(min, max)))
        };
        let describe_conversion = |expression: &Expression| {
            let (_, bounds) = compute_time_bounds(expression, &describe_time_column)?;
            Operand::from_bounds(Some(KeyKind::Word), bounds)
        };
        let describe_operand = |expression: &Expression| match expression {
            Expression::Column(index) => (self.columns.get(*index))
                .and_then(|column| describe_column(column, select_key_kind(column.data_type)))
                .unwrap_or(Operand::UNKNOWN),
            Expression::Constant { data_type, value } => {
                Operand::from_constant(select_key_kind(*data_type), value)
            }
            _ => describe_conversion(expression).unwrap_or(Operand::UNKNOWN),
        };
        let is_bounded = |expression: &Expression| describe_conversion(expression).is_some();
        (self.predicates.iter())
            .take_while(|predicate| is_infallible(predicate, &is_bounded))
            .all(|predicate| may_yield(predicate, true, &describe_operand))
    }

    fn may_match_summary(&self, summary: &ImageSummary, row_group: Option<usize>) -> bool {
        self.may_match(|column, kind| {
            if column.attribute_index == ScanColumn::ADDRESS_INDEX {
                let bounds = summary.get_row_groups().iter().map(get_address_bounds);
                return Operand::from_bounds(kind, bounds.reduce(Bounds::union)?);
            }
            let stored_column = summary.open_column(column.attribute_index, &column.descriptor);
            let statistics = stored_column.ok()?.get_statistics(row_group);
            let has_keys =
                KeyKind::select(&column.descriptor) == kind || statistics.keys.is_empty();
            Some(Operand {
                kind,
                keys: if has_keys {
                    statistics.keys
                } else {
                    KeyRange::FULL
                },
                may_be_null: statistics.null_count > 0,
            })
        })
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
        (self.predicates.iter())
            .take_while(|predicate| is_infallible(predicate, &|_| false))
            .filter_map(get_equality)
            .collect()
    }
}

impl RowFilter for SegmentFilter<'_> {
    fn may_match_image(&self, image: &ImageEntry, _: &TableDescriptor) -> bool {
        // The scan reports an invalid summary when it opens the image.
        self.predicates.is_empty()
            || (ImageSummary::parse(image.summary.clone()).ok())
                .is_none_or(|summary| self.may_match_summary(&summary, None))
    }

    fn may_match_bounds(&self, bounds: &WordBounds) -> bool {
        self.may_match(|column, kind| {
            let (min, max) = (*bounds.get(column.attribute_index)?)?;
            Operand::from_bounds(kind, Bounds::new(min, max))
        })
    }

    fn may_match_segment(&self, rows: &SealedRows) -> bool {
        self.may_match(|column, kind| Operand::from_bounds(kind, rows.get_zone_map(column)?))
            && (rows.image.as_ref())
                .is_none_or(|(summary, index)| self.may_match_summary(summary, Some(*index)))
    }
}

/// The values that an expression can have in some rows.
#[derive(Clone, Copy)]
struct Operand {
    kind: Option<KeyKind>,
    /// Of the values other than NULL.
    keys: KeyRange,
    may_be_null: bool,
}

impl Operand {
    const UNKNOWN: Operand = Operand {
        kind: None,
        keys: KeyRange::FULL,
        may_be_null: true,
    };

    fn from_bounds(kind: Option<KeyKind>, bounds: Bounds) -> Option<Operand> {
        (kind == Some(KeyKind::Word)).then(|| Operand {
            kind,
            keys: KeyRange::from_words(bounds.min, bounds.max),
            may_be_null: true,
        })
    }

    fn from_constant(kind: Option<KeyKind>, value: &Datum) -> Operand {
        Operand {
            kind,
            keys: kind.map_or(KeyRange::FULL, |kind| kind.locate_datum(value)),
            may_be_null: *value == Datum::Null,
        }
    }

    /// Tells whether the comparison can yield `result`.
    fn may_compare(self, operator: ComparisonOperator, right: Operand, result: bool) -> bool {
        use ComparisonOperator::*;
        if self.kind != right.kind {
            return true;
        }
        let (left, right) = (self.keys, right.keys);
        (left.may_be_less(right) && matches!(operator, Less | LessOrEqual | NotEqual) == result)
            || (left.may_be_equal(right)
                && matches!(operator, Equal | LessOrEqual | GreaterOrEqual) == result)
            || (right.may_be_less(left)
                && matches!(operator, Greater | GreaterOrEqual | NotEqual) == result)
    }
}

/// Plans compare `Text` as bytes. Any other collation's order is that of an `OrderKey`.
fn select_key_kind(data_type: DataType) -> Option<KeyKind> {
    match data_type {
        DataType::Float4 => Some(KeyKind::Float4),
        DataType::Float8 => Some(KeyKind::Float8),
        DataType::Numeric => Some(KeyKind::Numeric),
        DataType::Text => Some(KeyKind::Text),
        DataType::Uuid => Some(KeyKind::Uuid),
        _ => {
            (data_type == DataType::Bool || is_ordered_by_word(data_type)).then_some(KeyKind::Word)
        }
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

/// `is_infallible_operand` decides for the expressions other than tests, columns and constants.
fn is_infallible(
    expression: &Expression,
    is_infallible_operand: &impl Fn(&Expression) -> bool,
) -> bool {
    let test_operand = |operand: &Expression| is_infallible(operand, is_infallible_operand);
    match expression {
        Expression::Column(_) | Expression::Constant { .. } => true,
        Expression::Compare { left, right, .. } => test_operand(left) && test_operand(right),
        Expression::And(operands) | Expression::Or(operands) => operands.iter().all(test_operand),
        Expression::Not(operand)
        | Expression::IsNull(operand)
        | Expression::InList { operand, .. } => test_operand(operand),
        _ => is_infallible_operand(expression),
    }
}

/// Tells whether `predicate` can be `result`, and not NULL, for any row.
fn may_yield(
    predicate: &Expression,
    result: bool,
    describe: &impl Fn(&Expression) -> Operand,
) -> bool {
    use ComparisonOperator::{Equal, NotEqual};
    let may_operand_yield = |operand| may_yield(operand, result, describe);
    match (predicate, result) {
        (Expression::And(operands), true) | (Expression::Or(operands), false) => {
            operands.iter().all(may_operand_yield)
        }
        (Expression::And(operands), false) | (Expression::Or(operands), true) => {
            operands.iter().any(may_operand_yield)
        }
        (Expression::Not(operand), _) => may_yield(operand, !result, describe),
        (Expression::IsNull(operand), true) => describe(operand).may_be_null,
        (Expression::IsNull(operand), false) => !describe(operand).keys.is_empty(),
        (
            Expression::Compare {
                operator,
                left,
                right,
            },
            _,
        ) => describe(left).may_compare(*operator, describe(right), result),
        (Expression::InList { operand, values }, _) => {
            let operand = describe(operand);
            let may_compare = |value| {
                operand.may_compare(Equal, Operand::from_constant(operand.kind, value), result)
            };
            match result {
                true => values.iter().any(may_compare),
                false => operand.keys.may_be_less(operand.keys) || values.iter().all(may_compare),
            }
        }
        _ => {
            let false_value = Operand::from_constant(Some(KeyKind::Word), &Datum::Word(0));
            describe(predicate).may_compare(NotEqual, false_value, result)
        }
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
                let [left_operand, right_operand] = [left, right].map(|bounds| Operand {
                    keys: KeyRange::from_words(bounds.min, bounds.max),
                    ..Operand::UNKNOWN
                });
                for result in [false, true] {
                    let expected = (left.min..=left.max).any(|left| {
                        (right.min..=right.max).any(|right| compare(&left, &right) == result)
                    });
                    assert_eq!(
                        left_operand.may_compare(operator, right_operand, result),
                        expected
                    );
                }
            }
        }
    }

    #[test]
    fn a_long_predicate_is_evaluated_for_a_bounded_number_of_segments() {
        let false_constant = Expression::from_word(DataType::Bool, 0);
        let predicates = [Expression::Or(vec![false_constant; 100_000])];
        let filter = SegmentFilter::new(&[], &predicates);
        let pruned_count = (0..10_000)
            .filter(|_| !filter.may_match(|_, _| None))
            .count();
        assert!((1..1000).contains(&pruned_count), "{pruned_count}");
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
