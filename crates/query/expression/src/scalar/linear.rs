//! Integer and numeric arithmetic without intermediate vectors.
//!
//! A *term* is a linear function of one operand's codes. Operations with constants and changes of
//! scale only change its coefficients, and an operation on two terms is one pass over their codes.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation, MAX_SCALE};
use lakeshared_plan::ArithmeticOperator::{self, Add, Multiply, Subtract};
use lakeshared_plan::DataType;

use super::arithmetic::{apply_operator, compute_result_bounds};
use super::decimal::apply_to_decimals;
use super::operand::Operand;
use super::{Scalar, ScalarKind};
use crate::batch::Batch;
use crate::decimal::{Decimals, WideDecimals};
use crate::kernels::{intersect_optional, map_values, zip_values};
use crate::value::{get_power_of_ten, get_type_bounds, is_float, is_integer};
use crate::vector::Vector;
use crate::{Result, with_codes};

/// The integer of a row is `factor * integer + offset`, modulo 2^64, with the operand's integer.
#[derive(Clone)]
struct Term<'a> {
    /// `None` for a constant.
    operand: Option<Operand<'a>>,
    factor: i64,
    offset: i64,
    bounds: Bounds,
    /// `None` for an integer type.
    scale: Option<u16>,
}

enum Evaluated<'a> {
    Term(Term<'a>),
    Vector(Rc<Vector>),
    Wide(WideDecimals),
}

pub fn evaluate_arithmetic(
    scalar: &Scalar,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    evaluate_term(scalar, batch, active)?.into_vector(active)
}

pub fn evaluate_decimal_arithmetic(
    scalar: &Scalar,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Decimals> {
    evaluate_term(scalar, batch, active)?.into_decimals(active)
}

fn evaluate_term<'a>(scalar: &Scalar, batch: &Batch<'a>, active: &Bitmap) -> Result<Evaluated<'a>> {
    let data_type = scalar.data_type;
    match &scalar.kind {
        ScalarKind::Arithmetic {
            operator,
            left,
            right,
        } => {
            let left = evaluate_term(left, batch, active)?;
            let right = evaluate_term(right, batch, active)?;
            if let (Evaluated::Term(left), Evaluated::Term(right)) = (&left, &right)
                && let Some(term) = combine_terms(*operator, data_type, left, right)
            {
                return Ok(Evaluated::Term(term));
            }
            if data_type == DataType::Numeric {
                let (left, right) = (left.into_decimals(active)?, right.into_decimals(active)?);
                return apply_to_decimals(*operator, left, right, active)
                    .map(Evaluated::from_decimals);
            }
            let (left, right) = (left.into_vector(active)?, right.into_vector(active)?);
            let result = apply_operator(*operator, data_type, &left, &right, active)?;
            Ok(Evaluated::from_operand(
                data_type,
                Operand::Decoded(Rc::new(result)),
            ))
        }
        ScalarKind::Constant(constant) if constant.is_valid(0) => {
            let single_row = Operand::Decoded(Rc::new(constant.clone()));
            Ok(match Evaluated::from_operand(data_type, single_row) {
                Evaluated::Term(term) => {
                    Evaluated::Term(Term::from_constant(constant.values[0], term.scale))
                }
                _ if data_type == DataType::Numeric => {
                    Evaluated::from_decimals(scalar.evaluate_decimals(batch, active)?)
                }
                _ => Evaluated::Vector(scalar.evaluate(batch, active)?),
            })
        }
        ScalarKind::Cast(operand)
            if data_type == DataType::Numeric && is_integer(operand.data_type) =>
        {
            let Evaluated::Term(term) = evaluate_term(operand, batch, active)? else {
                unreachable!("every integer expression is a term");
            };
            Ok(Evaluated::Term(Term {
                scale: Some(0),
                ..term
            }))
        }
        _ if data_type == DataType::Numeric
            && (scalar.as_column().is_none() || scalar.find_wide_column(batch).is_some()) =>
        {
            scalar
                .evaluate_decimals(batch, active)
                .map(Evaluated::from_decimals)
        }
        _ => Ok(Evaluated::from_operand(
            data_type,
            Operand::new(scalar, batch, active)?,
        )),
    }
}

impl<'a> Evaluated<'a> {
    fn from_operand(data_type: DataType, operand: Operand<'a>) -> Evaluated<'a> {
        let (bounds, scale) = match operand.get_encoding() {
            (bounds, Interpretation::Word) if !is_float(data_type) => (bounds, None),
            (bounds, &Interpretation::Scaled { scale }) if !operand.has_display_scales() => {
                (bounds, Some(scale))
            }
            _ => return Evaluated::Vector(operand.decode()),
        };
        Evaluated::Term(Term {
            operand: Some(operand),
            factor: 1,
            offset: 0,
            bounds,
            scale,
        })
    }

    fn from_decimals(decimals: Decimals) -> Evaluated<'a> {
        match decimals {
            Decimals::Narrow(vector) => {
                Evaluated::from_operand(DataType::Numeric, Operand::Decoded(vector))
            }
            Decimals::Wide(wide) => Evaluated::Wide(wide),
        }
    }

    fn into_decimals(self, active: &Bitmap) -> Result<Decimals> {
        match self {
            Evaluated::Wide(wide) => Ok(Decimals::Wide(wide)),
            _ => Decimals::from_vector(self.into_vector(active)?, active),
        }
    }

    fn into_vector(self, active: &Bitmap) -> Result<Rc<Vector>> {
        let term = match self {
            Evaluated::Term(term) => term,
            Evaluated::Vector(vector) => return Ok(vector),
            Evaluated::Wide(wide) => return wide.to_vector(active).map(Rc::new),
        };
        let Some(operand) = &term.operand else {
            return Ok(term.create_vector(vec![term.offset; active.len()], None));
        };
        if let Operand::Decoded(vector) = operand
            && (term.factor, term.offset, term.scale) == (1, 0, vector.get_scale())
        {
            return Ok(vector.clone());
        }
        let (codes, base) = operand.get_codes();
        let decode = term.create_decoder(base);
        let values = with_codes!(&codes, |codes| map_values(codes, move |code| decode(
            Into::<u64>::into(code)
        )));
        Ok(term.create_vector(values, operand.get_validity()))
    }
}

impl<'a> Term<'a> {
    fn from_constant(integer: i64, scale: Option<u16>) -> Term<'a> {
        Term {
            operand: None,
            factor: 0,
            offset: integer,
            bounds: Bounds::new(integer, integer),
            scale,
        }
    }

    /// Returns the function from a code to the term's integer. Code 0 is the operand's `base`.
    fn create_decoder(&self, base: i64) -> impl Fn(u64) -> i64 + Copy + use<> {
        let (factor, offset) = (
            self.factor,
            self.factor.wrapping_mul(base).wrapping_add(self.offset),
        );
        move |code| (code as i64).wrapping_mul(factor).wrapping_add(offset)
    }

    fn create_vector(&self, values: Vec<i64>, validity: Option<Bitmap>) -> Rc<Vector> {
        let vector = Vector::from_bounded_words(values, self.bounds, validity);
        Rc::new(match self.scale {
            Some(scale) => vector.into_scaled(scale, None),
            None => vector,
        })
    }

    /// Returns `None` if the integers can overflow.
    fn multiply(&self, factor: i64) -> Option<Term<'a>> {
        Some(Term {
            factor: self.factor.wrapping_mul(factor),
            offset: self.offset.wrapping_mul(factor),
            bounds: compute_result_bounds(Multiply, self.bounds, Bounds::new(factor, factor))?,
            ..self.clone()
        })
    }
}

/// Returns `None` unless the bounds prove that no row overflows.
fn combine_terms<'a>(
    operator: ArithmeticOperator,
    data_type: DataType,
    left: &Term<'a>,
    right: &Term<'a>,
) -> Option<Term<'a>> {
    let (left_scale, right_scale) = (left.scale.unwrap_or(0), right.scale.unwrap_or(0));
    let (scale, left, right) = match operator {
        Multiply => (left_scale + right_scale, left.clone(), right.clone()),
        Add | Subtract => {
            let (scale, sign) = (
                left_scale.max(right_scale),
                if operator == Add { 1 } else { -1 },
            );
            let left = left.multiply(get_power_of_ten(scale - left_scale))?;
            (
                scale,
                left,
                right.multiply(sign * get_power_of_ten(scale - right_scale))?,
            )
        }
        _ => return None,
    };
    let is_product = operator == Multiply;
    let bounds = compute_result_bounds(
        if is_product { Multiply } else { Add },
        left.bounds,
        right.bounds,
    )?;
    if scale > MAX_SCALE || !get_type_bounds(data_type).contains(bounds) {
        return None;
    }
    let mut result = Term {
        bounds,
        ..Term::from_constant(0, (data_type == DataType::Numeric).then_some(scale))
    };
    let (Some(left_operand), Some(right_operand)) = (&left.operand, &right.operand) else {
        let (term, constant) = match right.operand {
            None => (left, right.offset),
            Some(_) => (right, left.offset),
        };
        (result.factor, result.offset) = match is_product {
            true => (
                term.factor.wrapping_mul(constant),
                term.offset.wrapping_mul(constant),
            ),
            false => (term.factor, term.offset.wrapping_add(constant)),
        };
        result.operand = term.operand;
        return Some(result);
    };
    let ((left_codes, left_base), (right_codes, right_base)) =
        (left_operand.get_codes(), right_operand.get_codes());
    let (decode_left, decode_right) = (
        left.create_decoder(left_base),
        right.create_decoder(right_base),
    );
    let values = with_codes!(&left_codes, |left_codes| with_codes!(
        &right_codes,
        |right_codes| {
            zip_codes(
                is_product,
                (left_codes, decode_left),
                (right_codes, decode_right),
            )
        }
    ));
    let validity = intersect_optional(
        left_operand.get_validity().as_ref(),
        right_operand.get_validity().as_ref(),
    );
    result.operand = Some(Operand::Decoded(result.create_vector(values, validity)));
    result.factor = 1;
    Some(result)
}

/// Returns the product or the sum of the decoded integers of each row.
fn zip_codes<T: Copy + Into<u64>, U: Copy + Into<u64>>(
    is_product: bool,
    (left, decode_left): (&[T], impl Fn(u64) -> i64),
    (right, decode_right): (&[U], impl Fn(u64) -> i64),
) -> Vec<i64> {
    zip_values(left, right, move |left, right| {
        let (left, right) = (decode_left(left.into()), decode_right(right.into()));
        if is_product {
            left.wrapping_mul(right)
        } else {
            left.wrapping_add(right)
        }
    })
}
