//! The scale of a quotient, and division in 128-bit integers.

use lakeshared_columnar::{Bitmap, DatumList, MAX_SCALE, Value};
use lakeshared_pgformat::numeric::encode_scaled;
use lakeshared_pgformat::varlena::append_long;

use crate::function::create_datum_vector;
use crate::vector::Vector;

/// `NUMERIC_MIN_SIG_DIGITS`: the precision that a quotient has at least.
const MIN_QUOTIENT_DIGITS: i32 = 16;
/// `NUMERIC_MAX_DISPLAY_SCALE`.
const MAX_QUOTIENT_SCALE: i32 = 1000;

pub const POWERS_OF_TEN: [u128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// The weight and the value of the first base-10000 digit. Both are 0 for zero.
pub type LeadingDigit = (i32, u16);

/// Like `select_div_scale`. `min_scale` is the larger display scale of the operands.
#[inline]
pub fn choose_quotient_scale(dividend: LeadingDigit, divisor: LeadingDigit, min_scale: i32) -> i32 {
    let weight = dividend.0 - divisor.0 - i32::from(dividend.1 <= divisor.1);
    (MIN_QUOTIENT_DIGITS - weight * 4)
        .max(min_scale)
        .min(MAX_QUOTIENT_SCALE)
}

#[inline]
pub fn find_leading_digit(magnitude: u64, scale: i32) -> LeadingDigit {
    let Some(logarithm) = magnitude.checked_ilog10() else {
        return (0, 0);
    };
    let weight = (logarithm as i32 - scale).div_euclid(4);
    let exponent = scale + 4 * weight;
    let power = POWERS_OF_TEN[exponent.unsigned_abs() as usize] as u64;
    let digit = if exponent >= 0 {
        magnitude / power
    } else {
        magnitude * power
    };
    (weight, digit as u16)
}

/// Divides `rows`, in which neither operand is NULL. The other rows become NULL. Returns `None` if
/// an operand or a scaled dividend is too large, or if a divisor is zero.
pub fn divide_vectors(left: &Vector, right: &Vector, rows: &Bitmap) -> Option<Vector> {
    let mut quotients = Vec::with_capacity(rows.count_ones());
    for row in rows.iter_ones() {
        quotients.push(divide_scaled(left.get_value(row), right.get_value(row))?);
    }
    let &(first_mantissa, common_scale) = quotients.first()?;
    let is_narrow = |&(mantissa, scale)| scale == common_scale && i64::try_from(mantissa).is_ok();
    if common_scale <= MAX_SCALE && quotients.iter().all(is_narrow) {
        let mut mantissas = vec![first_mantissa as i64; rows.len()];
        for (row, (mantissa, _)) in rows.iter_ones().zip(quotients) {
            mantissas[row] = mantissa as i64;
        }
        let validity = rows.has_zeros().then(|| rows.clone());
        return Some(Vector::from_words(mantissas, validity).into_scaled(common_scale, None));
    }
    let mut datums = DatumList::default();
    for (mantissa, scale) in quotients {
        datums.push_with(|bytes| append_long(bytes, &encode_scaled(mantissa, scale)));
    }
    Some(create_datum_vector(datums, rows))
}

#[inline]
fn divide_scaled(left: Value<'_>, right: Value<'_>) -> Option<(i128, u16)> {
    let ((left, left_scale), (right, right_scale)) = (left.to_scaled()?, right.to_scaled()?);
    let (left_scale, right_scale) = (i32::from(left_scale), i32::from(right_scale));
    let (dividend, divisor) = (left.unsigned_abs(), right.unsigned_abs());
    let scale = choose_quotient_scale(
        find_leading_digit(dividend, left_scale),
        find_leading_digit(divisor, right_scale),
        left_scale.max(right_scale),
    );
    let factor = POWERS_OF_TEN.get((scale - left_scale + right_scale) as usize)?;
    // Adding half of the divisor rounds half away from zero.
    let dividend = factor
        .checked_mul(dividend.into())?
        .checked_add((divisor / 2).into())?;
    let magnitude = i128::try_from(dividend.checked_div(divisor.into())?).ok()?;
    let is_negative = (left < 0) != (right < 0);
    Some((
        if is_negative { -magnitude } else { magnitude },
        scale as u16,
    ))
}

#[cfg(test)]
mod tests {
    use lakeshared_plan::ArithmeticOperator::Divide;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::numeric::Numeric;

    #[test]
    fn quotients_equal_those_in_arbitrary_precision() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut generate_value = || Value::Scaled {
            mantissa: rng.random::<i64>() >> rng.random_range(0..64),
            scale: rng.random_range(0..=18),
        };
        let mut quotient_count = 0;
        for _ in 0..100_000 {
            let (left, right) = (generate_value(), generate_value());
            if let Some((mantissa, scale)) = divide_scaled(left, right) {
                let [left, right] = [left, right].map(|value| Numeric::from_value(value).unwrap());
                assert_eq!(
                    Ok(Numeric::from_scaled(mantissa, scale)),
                    left.apply(Divide, &right)
                );
                quotient_count += 1;
            }
        }
        assert!(quotient_count > 50_000, "{quotient_count}");
    }
}
