//! Boolean expressions, evaluated to bitmaps.

use std::cmp::Ordering;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation, StorageClass};
use lakeshared_plan::{ComparisonOperator, DataType};

use super::Scalar;
use super::decimal::{compare_decimals, compare_wide};
use super::formula::{Formula, compare_formulas};
use super::operand::{CodeSlice, Operand};
use super::row_errors::{list_errors, raise_errors, suppress_row_error};
use super::value_test::ValueTest;
use crate::Result;
use crate::batch::Batch;
use crate::decimal::{Decimals, WideDecimals};
use crate::kernels::{
    build_zipped_mask, fill_masked, intersect_validity, subtract_rows, try_filter_rows,
};
use crate::value::{compare_values, get_content, is_float};
use crate::vector::{Vector, combine_validity};

#[derive(Debug)]
pub enum Predicate {
    /// A test of one operand against constants.
    Test {
        operand: Scalar,
        test: ValueTest,
    },
    Compare {
        operator: ComparisonOperator,
        left: Scalar,
        right: Scalar,
    },
    /// A comparison of numerics, of which at least one has a quotient.
    CompareFormulas {
        operator: ComparisonOperator,
        left: Scalar,
        right: Scalar,
    },
    And(Vec<Predicate>),
    Or(Vec<Predicate>),
    Not(Box<Predicate>),
    IsNull(Scalar),
}

/// Disjoint subsets of the active rows. The remaining active rows are false.
pub struct Truth {
    pub true_rows: Bitmap,
    pub null_rows: Option<Bitmap>,
}

impl Truth {
    pub fn into_vector(self) -> Vector {
        let len = self.true_rows.len();
        let mut values = vec![0; len];
        fill_masked(&mut values, &self.true_rows, true, 1);
        let validity = self
            .null_rows
            .map(|nulls| subtract_rows(&Bitmap::new(len, true), &nulls));
        Vector::from_bounded_words(values, Bounds::new(0, 1), validity)
    }

    fn negate(self, active: &Bitmap) -> Truth {
        let mut true_rows = subtract_rows(active, &self.true_rows);
        if let Some(null_rows) = &self.null_rows {
            true_rows.subtract(null_rows);
        }
        Truth { true_rows, ..self }
    }
}

impl Predicate {
    pub fn evaluate(&self, batch: &Batch<'_>, active: &Bitmap) -> Result<Truth> {
        match self {
            Predicate::Test {
                operand,
                test: ValueTest::Compare { operator, constant },
            } if let Some(values) = operand.find_wide_column(batch) => {
                let constant = Vector::from_value(StorageClass::Numeric, constant.into());
                let constant = match constant.get_scale() {
                    Some(_) => WideDecimals::from_scaled(&constant),
                    None => WideDecimals::from_constant(&constant, active)?,
                };
                let rows = intersect_validity(active, values.validity.as_ref());
                Ok(Truth {
                    null_rows: values
                        .validity
                        .is_some()
                        .then(|| subtract_rows(active, &rows)),
                    true_rows: compare_wide(*operator, values, &constant, rows),
                })
            }
            Predicate::Test { operand, test } => test.evaluate(
                operand.data_type,
                &Operand::new(operand, batch, active)?,
                active,
            ),
            Predicate::Compare {
                operator,
                left,
                right,
            } => {
                let operands = (
                    Operand::new(left, batch, active)?,
                    Operand::new(right, batch, active)?,
                );
                match compare_narrow_codes(*operator, left.data_type, &operands, active) {
                    Some(truth) => Ok(truth),
                    None => {
                        // The batch keeps a decoded column for later expressions.
                        let decode = |scalar: &Scalar, operand: Operand<'_>| match operand {
                            Operand::Encoded { .. } => scalar.evaluate(batch, active),
                            Operand::Decoded(vector) => Ok(vector),
                        };
                        let vectors = (decode(left, operands.0)?, decode(right, operands.1)?);
                        compare_vectors(*operator, left.data_type, vectors, active)
                    }
                }
            }
            Predicate::CompareFormulas {
                operator,
                left,
                right,
            } => {
                let formulas = [
                    Formula::new(left, batch, active)?,
                    Formula::new(right, batch, active)?,
                ];
                compare_formulas(*operator, formulas, active)
            }
            Predicate::And(operands) => {
                evaluate_conjunction(operands, batch, active, Predicate::evaluate)
            }
            Predicate::Or(operands) => {
                let truth =
                    evaluate_conjunction(operands, batch, active, |operand, batch, rows| {
                        Ok(operand.evaluate(batch, rows)?.negate(rows))
                    });
                Ok(truth?.negate(active))
            }
            Predicate::Not(operand) => Ok(operand.evaluate(batch, active)?.negate(active)),
            Predicate::IsNull(operand) => {
                let validity = match operand.find_wide_column(batch) {
                    Some(values) => values.validity.clone(),
                    None if operand.is_likely_wide() => operand
                        .evaluate_decimals(batch, active)?
                        .get_validity()
                        .cloned(),
                    None => Operand::new(operand, batch, active)?.get_validity(),
                };
                let true_rows = match validity {
                    Some(validity) => subtract_rows(active, &validity),
                    None => Bitmap::new(active.len(), false),
                };
                Ok(Truth {
                    true_rows,
                    null_rows: None,
                })
            }
        }
    }

    /// Tells whether the predicate works on stored columns without decoding them. Such a predicate
    /// is cheapest on a whole morsel.
    pub fn runs_on_codes(&self) -> bool {
        match self {
            Predicate::Test { operand, .. } | Predicate::IsNull(operand) => {
                operand.as_column().is_some()
            }
            Predicate::And(operands) | Predicate::Or(operands) => {
                operands.iter().all(Predicate::runs_on_codes)
            }
            Predicate::Not(operand) => operand.runs_on_codes(),
            Predicate::Compare { .. } | Predicate::CompareFormulas { .. } => false,
        }
    }
}

/// Narrows the selection of `batch` to the rows that satisfy all `predicates`.
pub fn apply_predicates(predicates: &[Predicate], batch: &mut Batch<'_>) -> Result<()> {
    let truth = evaluate_conjunction(predicates, batch, &batch.selection, |test, batch, rows| {
        Ok(Truth {
            null_rows: None,
            ..test.evaluate(batch, rows)?
        })
    });
    batch.selection = truth?.true_rows;
    Ok(())
}

pub fn is_satisfied(operator: ComparisonOperator, ordering: Ordering) -> bool {
    match operator {
        ComparisonOperator::Equal => ordering.is_eq(),
        ComparisonOperator::NotEqual => ordering.is_ne(),
        ComparisonOperator::Less => ordering.is_lt(),
        ComparisonOperator::LessOrEqual => ordering.is_le(),
        ComparisonOperator::Greater => ordering.is_gt(),
        ComparisonOperator::GreaterOrEqual => ordering.is_ge(),
    }
}

/// Returns the result of `operator` if the left operand is less, equal and greater.
pub fn list_outcomes(operator: ComparisonOperator) -> [bool; 3] {
    [Ordering::Less, Ordering::Equal, Ordering::Greater]
        .map(|ordering| is_satisfied(operator, ordering))
}

/// A row stays active for later operands until one of them is false, which also wins over an error.
fn evaluate_conjunction(
    operands: &[Predicate],
    batch: &Batch<'_>,
    active: &Bitmap,
    evaluate: impl Fn(&Predicate, &Batch<'_>, &Bitmap) -> Result<Truth>,
) -> Result<Truth> {
    let (mut undecided_rows, mut null_rows) = (active.clone(), None::<Bitmap>);
    let mut remove_false_rows = |rows: &mut Bitmap, truth: Truth| {
        *rows = truth.true_rows;
        if let Some(new_rows) = truth.null_rows {
            rows.unite(&new_rows);
            null_rows
                .get_or_insert_with(|| new_rows.clone())
                .unite(&new_rows);
        }
    };
    let (mut failed_operands, mut errors) = (Vec::new(), Vec::new());
    for operand in operands {
        if !undecided_rows.has_ones() {
            break;
        }
        match suppress_row_error(evaluate(operand, batch, &undecided_rows))? {
            Some(truth) => remove_false_rows(&mut undecided_rows, truth),
            None => failed_operands.push(operand),
        }
    }
    for operand in &failed_operands {
        let evaluate = |batch: &Batch<'_>, rows: &Bitmap| evaluate(operand, batch, rows);
        let mut rows = undecided_rows.clone();
        // No other operand can exclude a row of the only one that failed.
        if failed_operands.len() > 1 {
            errors.extend(list_errors(batch, &mut rows, evaluate)?);
        }
        if rows.has_ones() {
            let truth = evaluate(batch, &rows)?;
            undecided_rows.subtract(&rows);
            remove_false_rows(&mut rows, truth);
            undecided_rows.unite(&rows);
        }
    }
    errors.retain(|&(row, _)| undecided_rows.get(row as usize));
    raise_errors(batch, errors)?;
    if let Some(null_rows) = &mut null_rows {
        null_rows.intersect(&undecided_rows);
        undecided_rows.subtract(null_rows);
    }
    Ok(Truth {
        true_rows: undecided_rows,
        null_rows: null_rows.filter(Bitmap::has_ones),
    })
}

/// Compares stored 16-bit codes, such as those of two dates, in 32-bit lanes.
fn compare_narrow_codes(
    operator: ComparisonOperator,
    data_type: DataType,
    (left, right): &(Operand<'_>, Operand<'_>),
    active: &Bitmap,
) -> Option<Truth> {
    let has_validity = left.get_validity().is_some() || right.get_validity().is_some();
    if !data_type.is_by_value() || is_float(data_type) || has_validity {
        return None;
    }
    let ((CodeSlice::U16(left), left_base), (CodeSlice::U16(right), right_base)) =
        (left.get_codes(), right.get_codes())
    else {
        return None;
    };
    // The operands are equal if the codes differ by this much. No codes differ by 2^17.
    let equal_difference = right_base
        .saturating_sub(left_base)
        .clamp(-1 << 17, 1 << 17) as i32;
    let [if_less, if_equal, if_greater] = list_outcomes(operator);
    let mut true_rows = build_zipped_mask(left, right, move |left, right| {
        let difference = i32::from(left) - i32::from(right);
        (if_less & (difference < equal_difference))
            | (if_equal & (difference == equal_difference))
            | (if_greater & (difference > equal_difference))
    });
    true_rows.intersect(active);
    Some(Truth {
        true_rows,
        null_rows: None,
    })
}

pub fn compare_vectors(
    operator: ComparisonOperator,
    data_type: DataType,
    (left, right): (Rc<Vector>, Rc<Vector>),
    active: &Bitmap,
) -> Result<Truth> {
    // The result of a scalar subquery is one value, and can have a type without integers.
    if matches!(right.interpretation, Interpretation::Datums(_))
        && right.bounds.get_span() == 0
        && right.validity.is_none()
    {
        let constant = right.interpretation.get_value(right.bounds.min).to_datum();
        let test = ValueTest::Compare { operator, constant };
        return test.evaluate(data_type, &Operand::Decoded(left), active);
    }
    let validity = combine_validity(&left, &right);
    let valid_rows = intersect_validity(active, validity.as_ref());
    let mut true_rows = match data_type {
        DataType::Numeric => {
            let [left, right] = [left, right].map(|side| Decimals::from_vector(side, &valid_rows));
            compare_decimals(operator, left?, right?, &valid_rows)
        }
        _ if data_type.is_by_value() => compare_integers(
            operator,
            &left.to_sort_keys(data_type).values,
            &right.to_sort_keys(data_type).values,
        ),
        DataType::Text | DataType::Uuid
            if matches!(
                operator,
                ComparisonOperator::Equal | ComparisonOperator::NotEqual
            ) =>
        {
            try_filter_rows(&valid_rows, |row| {
                let is_equal = get_content(data_type, left.get_value(row))?
                    == get_content(data_type, right.get_value(row))?;
                Ok(is_equal == (operator == ComparisonOperator::Equal))
            })?
        }
        _ => try_filter_rows(&valid_rows, |row| {
            compare_values(data_type, left.get_value(row), right.get_value(row))
                .map(|ordering| is_satisfied(operator, ordering))
        })?,
    };
    true_rows.intersect(&valid_rows);
    Ok(Truth {
        true_rows,
        null_rows: validity.map(|validity| subtract_rows(active, &validity)),
    })
}

pub fn compare_integers(operator: ComparisonOperator, left: &[i64], right: &[i64]) -> Bitmap {
    match operator {
        ComparisonOperator::Equal => build_zipped_mask(left, right, |left, right| left == right),
        ComparisonOperator::NotEqual => build_zipped_mask(left, right, |left, right| left != right),
        ComparisonOperator::Less => build_zipped_mask(left, right, |left, right| left < right),
        ComparisonOperator::LessOrEqual => {
            build_zipped_mask(left, right, |left, right| left <= right)
        }
        ComparisonOperator::Greater => compare_integers(ComparisonOperator::Less, right, left),
        ComparisonOperator::GreaterOrEqual => {
            compare_integers(ComparisonOperator::LessOrEqual, right, left)
        }
    }
}
