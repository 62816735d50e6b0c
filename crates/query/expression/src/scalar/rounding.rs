//! `round`, `trunc`, `floor`, `ceil` and the cast to `numeric(precision, scale)`.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, MAX_SCALE};
use lakeshared_pgformat::numeric::POWERS_OF_TEN;

use super::Scalar;
use super::formula::Formula;
use crate::Result;
use crate::batch::Batch;
use crate::decimal::Decimals;
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, MAX_FLOAT_INTEGER, build_mask, collect_indexes, convert_from_float,
    convert_to_float, fill_masked, intersect_validity, map_values, subtract_rows,
};
use crate::numeric::{Direction, Numeric};
use crate::vector::Vector;

/// Marks a row whose estimate is too close to a step of the rounding function.
const UNDECIDED: i64 = i64::MIN;

/// With a lower scale, a result could exceed `MAX_FLOAT_INTEGER` by more than a factor of two.
const MIN_VECTORIZED_SCALE: i32 = -14;

#[derive(Clone, Copy, Debug)]
pub struct Rounding {
    pub direction: Direction,
    pub scale: i32,
    /// A result with more digits raises an error.
    pub precision: Option<u16>,
}

/// Evaluates `$body` with `$round` bound to the `f64` function of a `Direction`.
macro_rules! with_direction {
    ($direction:expr, |$round:ident| $body:expr) => {
        match $direction {
            Direction::Nearest => {
                let $round = f64::round;
                $body
            }
            Direction::Down => {
                let $round = f64::floor;
                $body
            }
            Direction::Up => {
                let $round = f64::ceil;
                $body
            }
            Direction::Zero => {
                let $round = f64::trunc;
                $body
            }
        }
    };
}

impl Rounding {
    pub fn new(direction: Direction, scale: i32) -> Rounding {
        Rounding {
            direction,
            scale,
            precision: None,
        }
    }

    pub fn evaluate(
        self,
        operand: &Scalar,
        batch: &Batch<'_>,
        active: &Bitmap,
    ) -> Result<Decimals> {
        let formula = match self.is_vectorized() {
            true => Formula::new(operand, batch, active)?,
            false => Formula::Operand(operand.evaluate_decimals(batch, active)?),
        };
        let results = match formula {
            Formula::Operand(values) => self.round_exactly(values, active)?,
            formula => self.round_formula(formula, active)?,
        };
        match self.precision {
            Some(precision) => self.check_precision(precision, results, active),
            None => Ok(results),
        }
    }

    fn is_vectorized(self) -> bool {
        (MIN_VECTORIZED_SCALE..=MAX_SCALE.into()).contains(&self.scale)
    }

    /// Returns the display scale of the results, and the mantissa of one rounding step.
    fn get_result_unit(self) -> (u16, f64) {
        (
            self.scale.max(0) as u16,
            FLOAT_POWERS_OF_TEN[(-self.scale).max(0) as usize],
        )
    }

    fn round_exactly(self, values: Decimals, active: &Bitmap) -> Result<Decimals> {
        if let Decimals::Narrow(vector) = &values
            && self.is_vectorized()
            && let Some(results) = self.round_narrow(vector)
        {
            return Ok(Decimals::Narrow(Rc::new(results)));
        }
        let results = values
            .into_wide()
            .round_toward(self.direction, self.scale, active)?;
        Ok(results.into_narrowest(active))
    }

    fn round_narrow(self, vector: &Rc<Vector>) -> Option<Vector> {
        let (result_scale, step) = self.get_result_unit();
        let Ok(removed_digit_count @ 1..) =
            usize::try_from(i32::from(vector.get_scale()?) - self.scale)
        else {
            return Some(
                Rc::unwrap_or_clone(vector.rescale(result_scale)?).into_scaled(result_scale, None),
            );
        };
        // Up to this magnitude, the float quotient is a multiple of 0.5 only if the exact one is.
        if vector.bounds.get_magnitude() > MAX_FLOAT_INTEGER {
            return None;
        }
        let divisor = FLOAT_POWERS_OF_TEN[removed_digit_count];
        let values = with_direction!(self.direction, |round| map_values(
            &vector.values,
            move |value| { convert_from_float(round(convert_to_float(value) / divisor) * step) }
        ));
        Some(Vector::from_words(values, vector.validity.clone()).into_scaled(result_scale, None))
    }

    fn round_formula(self, formula: Formula, active: &Bitmap) -> Result<Decimals> {
        let (estimate, (result_scale, step)) =
            (formula.estimate_rows(active), self.get_result_unit());
        let factor = FLOAT_POWERS_OF_TEN[usize::from(result_scale)] / step;
        let margin = 2.0 * estimate.relative_error;
        let (min_factor, max_factor) = (factor * (1.0 - margin), factor * (1.0 + margin));
        let mut values = with_direction!(self.direction, |round| map_values(
            &estimate.values,
            move |value| {
                let (first, second) = (round(value * min_factor), round(value * max_factor));
                let is_decided =
                    (first == second) & (first.abs() * step <= MAX_FLOAT_INTEGER as f64);
                if is_decided {
                    convert_from_float(first * step)
                } else {
                    UNDECIDED
                }
            }
        ));
        let decided_rows = build_mask(&values, |value| value != UNDECIDED);
        if decided_rows.has_zeros() {
            let placeholder = decided_rows.iter_ones().next().map_or(0, |row| values[row]);
            fill_masked(&mut values, &decided_rows, false, placeholder);
        }
        let create_vector =
            |values| Vector::from_words(values, estimate.validity).into_scaled(result_scale, None);
        let rows = collect_indexes(&subtract_rows(active, &decided_rows));
        if rows.len() > active.len() / 2 {
            return self.round_exactly(formula.compute_all_rows(active)?, active);
        } else if !rows.is_empty() {
            let all_rows = Bitmap::new(rows.len(), true);
            let Decimals::Narrow(exact) =
                self.round_exactly(formula.compute_rows(&rows)?, &all_rows)?
            else {
                return self.round_exactly(formula.compute_all_rows(active)?, active);
            };
            for index in exact.get_valid_rows(&all_rows).iter_ones() {
                values[rows[index] as usize] = exact.values[index];
            }
        }
        Ok(Decimals::Narrow(Rc::new(create_vector(values))))
    }

    fn check_precision(
        self,
        precision: u16,
        results: Decimals,
        active: &Bitmap,
    ) -> Result<Decimals> {
        let digit_count = usize::from(precision) + (-self.scale).max(0) as usize;
        let limit = POWERS_OF_TEN.get(digit_count).copied().unwrap_or(u128::MAX);
        if matches!(&results, Decimals::Narrow(vector) if u128::from(vector.bounds.get_magnitude()) < limit)
        {
            return Ok(results);
        }
        let results = results.into_wide();
        for row in intersect_validity(active, results.validity.as_ref()).iter_ones() {
            if results
                .get_value(row)
                .is_none_or(|value| value.mantissa.unsigned_abs() >= limit)
            {
                Numeric::constrain(results.get_numeric(row), precision, self.scale as i16)?;
            }
        }
        Ok(Decimals::Wide(results))
    }
}
