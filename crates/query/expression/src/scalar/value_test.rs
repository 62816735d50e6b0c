//! Tests of one operand against constants, evaluated on encoded columns where possible.
//!
//! A test is translated to the operand's integers: to ranges for ordered integers, and to a truth
//! table for a dictionary. The zone map then decides many ranges without reading any row.

use std::cmp::Ordering;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation, Value};
use lakeshared_plan::{ComparisonOperator, DataType};
use lakeshared_types::Datum;

use super::like::LikePattern;
use super::operand::{MAX_RANGE_COUNT, Operand};
use super::predicate::{Truth, is_satisfied};
use crate::Result;
use crate::kernels::{intersect_validity, subtract_rows, try_filter_rows};
use crate::numeric::Numeric;
use crate::services::CancellationCounter;
use crate::value::{compare_values, get_payload, get_power_of_ten, get_sort_key, is_float};

/// Testing one row separately costs about as much as testing this many in a vectorized pass.
const ROW_TEST_COST: usize = 256;
/// Clearing this many entries of a truth table costs less than searching a list for one row.
const TABLE_ENTRIES_PER_ROW: u64 = 64;

#[derive(Debug)]
pub enum ValueTest {
    /// `constant` is not NULL.
    Compare {
        operator: ComparisonOperator,
        constant: Datum,
    },
    /// `values` is sorted and has no NULL.
    InList {
        values: Vec<Datum>,
        has_null: bool,
    },
    Like(LikePattern),
}

impl ValueTest {
    pub fn from_list(data_type: DataType, list: &[Datum]) -> Result<ValueTest> {
        let mut values: Vec<Datum> = list
            .iter()
            .filter(|value| **value != Datum::Null)
            .cloned()
            .collect();
        let compare =
            |left: &Datum, right: &Datum| compare_values(data_type, left.into(), right.into());
        // A value that can be compared with itself cannot make the sort fail.
        values
            .iter()
            .try_for_each(|value| compare(value, value).map(drop))?;
        values.sort_by(|left, right| compare(left, right).unwrap_or(Ordering::Equal));
        Ok(ValueTest::InList {
            has_null: values.len() < list.len(),
            values,
        })
    }

    pub fn evaluate(
        &self,
        data_type: DataType,
        operand: &Operand<'_>,
        active: &Bitmap,
    ) -> Result<Truth> {
        let validity = operand.get_validity();
        let valid_rows = validity
            .as_ref()
            .map(|validity| intersect_validity(active, Some(validity)));
        let true_rows =
            self.select_rows(data_type, operand, valid_rows.as_ref().unwrap_or(active))?;
        let null_rows = match self {
            ValueTest::InList { has_null: true, .. } => Some(subtract_rows(active, &true_rows)),
            _ => validity.map(|validity| subtract_rows(active, &validity)),
        };
        Ok(Truth {
            true_rows,
            null_rows,
        })
    }

    /// Returns the subset of `rows`, none of which is NULL, that passes the test.
    fn select_rows(
        &self,
        data_type: DataType,
        operand: &Operand<'_>,
        rows: &Bitmap,
    ) -> Result<Bitmap> {
        let (bounds, interpretation) = operand.get_encoding();
        let row_count = rows.count_ones();
        if row_count * ROW_TEST_COST >= rows.len() {
            if let Some(ranges) = self.convert_to_ranges(data_type, bounds, interpretation) {
                return Ok(operand.select_ranges(&ranges, rows));
            }
            if let (ValueTest::InList { values, .. }, Interpretation::Word) = (self, interpretation)
                && !is_float(data_type)
                && (bounds.get_span() / TABLE_ENTRIES_PER_ROW)
                    .saturating_add(values.len() as u64 / 8)
                    < row_count as u64
            {
                let mut table = vec![false; bounds.get_span() as usize + 1];
                for value in values {
                    if let &Datum::Word(word) = value
                        && (bounds.min..=bounds.max).contains(&word)
                    {
                        table[(word - bounds.min) as usize] = true;
                    }
                }
                return Ok(operand.select_by_table(&table, rows));
            }
            // An entry that raises an error may belong to no active row, so only the row-by-row
            // path reports errors.
            let mut counter = CancellationCounter::default();
            let test_integer = |integer| {
                counter.count_row()?;
                self.test_value(data_type, interpretation.get_value(integer))
            };
            if bounds.get_span() < row_count as u64 / 2
                && let Ok(table) = (bounds.min..=bounds.max)
                    .map(test_integer)
                    .collect::<Result<Vec<bool>>>()
            {
                return Ok(operand.select_by_table(&table, rows));
            }
            if let (
                ValueTest::Compare {
                    operator,
                    constant: Datum::Word(constant),
                },
                true,
            ) = (self, is_float(data_type))
            {
                return Ok(select_floats(
                    *operator, data_type, *constant, operand, rows,
                ));
            }
        }
        if let ValueTest::Like(pattern) = self
            && let Some(matches) = pattern.select_rows(operand, rows)?
        {
            return Ok(matches);
        }
        try_filter_rows(rows, |row| {
            self.test_value(data_type, operand.get_value(row))
        })
    }

    fn test_value(&self, data_type: DataType, value: Value<'_>) -> Result<bool> {
        match self {
            ValueTest::Compare { operator, constant } => Ok(is_satisfied(
                *operator,
                compare_values(data_type, value, constant.into())?,
            )),
            ValueTest::InList { values, .. } => {
                let mut candidates = values.as_slice();
                while let Some(middle) = candidates.get(candidates.len() / 2) {
                    candidates = match compare_values(data_type, value, middle.into())? {
                        Ordering::Equal => return Ok(true),
                        Ordering::Less => &candidates[..candidates.len() / 2],
                        Ordering::Greater => &candidates[candidates.len() / 2 + 1..],
                    };
                }
                Ok(false)
            }
            ValueTest::Like(pattern) => Ok(pattern.is_match(&get_payload(value)?)),
        }
    }

    /// Returns the ranges of passing integers within `bounds`, if integers are ordered like values.
    fn convert_to_ranges(
        &self,
        data_type: DataType,
        bounds: Bounds,
        interpretation: &Interpretation,
    ) -> Option<Vec<Bounds>> {
        let locate = |constant: &Datum| match (interpretation, constant) {
            (Interpretation::Word, &Datum::Word(word)) if !is_float(data_type) => {
                Some((word.into(), word.into()))
            }
            (&Interpretation::Scaled { scale }, _) => locate_numeric(constant.into(), scale),
            _ => None,
        };
        let mut ranges = Vec::new();
        match self {
            ValueTest::Compare { operator, constant } => {
                append_ranges(*operator, locate(constant)?, bounds, &mut ranges)
            }
            ValueTest::InList { values, .. } => {
                for value in values {
                    append_ranges(
                        ComparisonOperator::Equal,
                        locate(value)?,
                        bounds,
                        &mut ranges,
                    );
                    if ranges.len() > MAX_RANGE_COUNT {
                        return None;
                    }
                }
            }
            ValueTest::Like(_) => return None,
        }
        Some(ranges)
    }
}

fn select_floats(
    operator: ComparisonOperator,
    data_type: DataType,
    constant: i64,
    operand: &Operand<'_>,
    rows: &Bitmap,
) -> Bitmap {
    let floats = operand.decode();
    let (keys, constant) = (
        floats.to_sort_keys(data_type),
        get_sort_key(data_type, constant).into(),
    );
    let mut ranges = Vec::new();
    append_ranges(operator, (constant, constant), keys.bounds, &mut ranges);
    Operand::Decoded(keys).select_ranges(&ranges, rows)
}

/// Returns the floor and the ceiling of `constant * 10^scale`.
fn locate_numeric(constant: Value<'_>, scale: u16) -> Option<(i128, i128)> {
    let Some((mantissa, constant_scale)) = constant.to_scaled() else {
        // An average has too many digits for 64 bits.
        let constant = Numeric::from_value(constant).ok()?;
        let rounded = constant.clone().round(scale.into());
        let (mantissa, _) = rounded.to_scaled().filter(|scaled| scaled.1 == scale)?;
        let ordering = rounded.compare(&constant);
        return Some((
            i128::from(mantissa) - i128::from(ordering.is_gt()),
            i128::from(mantissa) + i128::from(ordering.is_lt()),
        ));
    };
    let dividend = i128::from(mantissa) * i128::from(get_power_of_ten(scale));
    let divisor = i128::from(get_power_of_ten(constant_scale));
    Some((
        dividend.div_euclid(divisor),
        -(-dividend).div_euclid(divisor),
    ))
}

/// Appends the ranges within `bounds` that satisfy `operator` for a constant with the given floor
/// and ceiling.
fn append_ranges(
    operator: ComparisonOperator,
    (floor, ceiling): (i128, i128),
    bounds: Bounds,
    ranges: &mut Vec<Bounds>,
) {
    let (min, max) = (i128::from(bounds.min), i128::from(bounds.max));
    let mut append_range = |first: i128, last: i128| {
        let (first, last) = (first.max(min), last.min(max));
        if first <= last {
            ranges.push(Bounds::new(first as i64, last as i64));
        }
    };
    match operator {
        ComparisonOperator::Equal => append_range(ceiling, floor),
        ComparisonOperator::Less => append_range(min, ceiling - 1),
        ComparisonOperator::LessOrEqual => append_range(min, floor),
        ComparisonOperator::Greater => append_range(floor + 1, max),
        ComparisonOperator::GreaterOrEqual => append_range(ceiling, max),
        ComparisonOperator::NotEqual => {
            append_range(min, ceiling - 1);
            append_range(floor + 1, max);
        }
    }
}
