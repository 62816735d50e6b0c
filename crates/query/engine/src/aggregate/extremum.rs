//! `min` and `max`. Of equal numerics, intervals or `char(n)` values, the least representation wins.

use std::cmp::Ordering;

use lakeshared_columnar::{Bitmap, Bounds, ColumnBuilder, Interpretation, Value};
use lakeshared_expression::decimal::{Decimal128, WideDecimals};
use lakeshared_expression::kernels::{fill_masked, map_values};
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::representation::compare_representations;
use lakeshared_expression::value::{compare_values, decode_float, encode_float, is_float};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;
use lakeshared_types::Datum;

use super::grouper::GroupIds;
use crate::Result;

/// The rank of a group without integer inputs. A numeric never has it. A word can, but a group of
/// words has no other kind of input.
const LOWEST_RANK: i64 = i64::MIN;

/// More than twice the relative error of `WideDecimals::estimate_rows`.
const ESTIMATE_MARGIN: f64 = 1e-13;

/// Keeps the highest *rank* among the inputs whose integers are ordered and mean the same as in the
/// first such vector, a decimal for other numerics, and a datum for all other inputs. A rank is an
/// invertible function of the integer that is higher for preferred values.
pub struct Extremum {
    data_type: DataType,
    /// `Less` for `min` and `Greater` for `max`.
    preference: Ordering,
    interpretation: Option<Interpretation>,
    ranks: Vec<i64>,
    decimals: Vec<Option<Decimal128>>,
    /// No numeric whose estimate, times the sign of `preference`, is below this can be the result.
    thresholds: Vec<f64>,
    datums: Vec<Datum>,
    datum_bytes: usize,
}

impl Extremum {
    pub fn new(data_type: DataType, preference: Ordering) -> Extremum {
        Extremum {
            data_type,
            preference,
            interpretation: None,
            ranks: Vec::new(),
            decimals: Vec::new(),
            thresholds: Vec::new(),
            datums: Vec::new(),
            datum_bytes: 0,
        }
    }

    pub fn get_byte_size(&self) -> usize {
        (self.ranks.capacity() + self.thresholds.capacity()) * 8
            + self.decimals.capacity() * size_of::<Option<Decimal128>>()
            + self.datums.capacity() * size_of::<Datum>()
            + self.datum_bytes
    }

    /// None of `rows` is NULL.
    pub fn add_rows(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Vector,
    ) -> Result<()> {
        if !self.try_use_ranks(vector) {
            if vector.get_scale().is_some() {
                return self.add_wide_rows(
                    group_count,
                    groups,
                    rows,
                    &WideDecimals::from_scaled(vector),
                );
            }
            self.datums.resize(group_count, Datum::Null);
            return groups
                .visit_new_values(rows, vector, |group, value| self.add_datum(group, value));
        }
        let (data_type, inversion) = (self.data_type, self.get_inversion());
        let mut ranks = if is_float(data_type) {
            map_values(&vector.values, move |word| {
                rank_float(decode_float(data_type, word)) ^ inversion
            })
        } else {
            map_values(&vector.values, move |integer| integer ^ inversion)
        };
        fill_masked(&mut ranks, rows, false, LOWEST_RANK);
        self.ranks.resize(group_count, LOWEST_RANK);
        let group_ranks = self.ranks.as_mut_slice();
        let mut raise_rank = |group: u32, rank: i64| {
            let group_rank = &mut group_ranks[group as usize];
            // A store for each row would make the next row of the group wait for it.
            if rank > *group_rank {
                std::hint::cold_path();
                *group_rank = rank;
            }
        };
        match groups {
            &GroupIds::Single(group) => raise_rank(group, Bounds::from_values(&ranks).max),
            GroupIds::PerRow(groups) => groups
                .iter()
                .zip(ranks)
                .for_each(|(&group, rank)| raise_rank(group, rank)),
        }
        Ok(())
    }

    /// None of `rows` is NULL.
    pub fn add_wide_rows(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        values: &WideDecimals,
    ) -> Result<()> {
        self.decimals.resize(group_count, None);
        let mut overflowed_rows = Vec::new();
        self.thresholds.resize(group_count, f64::NEG_INFINITY);
        let (estimates, sign) = (
            values.estimate_rows(rows.len()),
            f64::from(self.preference as i8),
        );
        groups.visit_rows(rows, |row, group| {
            let (estimate, threshold) = (estimates[row] * sign, &mut self.thresholds[group]);
            if estimate < *threshold {
                return;
            }
            *threshold = threshold.max(estimate - estimate.abs() * ESTIMATE_MARGIN);
            let (value, best) = (values.get_value(row), &mut self.decimals[group]);
            match value
                .and_then(|value| best.map_or(Some(self.preference), |best| value.compare(best)))
            {
                Some(ordering) if ordering == self.preference => *best = value,
                Some(Ordering::Equal) => {
                    *best = (value.into_iter().chain(*best)).min_by_key(|value| value.scale)
                }
                Some(_) => {}
                None => overflowed_rows.push(row),
            }
        });
        for row in overflowed_rows {
            self.datums.resize(group_count, Datum::Null);
            self.add_datum(
                groups.get(row),
                Value::Bytes(&values.get_numeric(row).to_datum()?),
            )?;
        }
        Ok(())
    }

    /// `group` has at least one input.
    pub fn append_result(&self, group: usize, builder: &mut ColumnBuilder) -> Result<()> {
        let rank = self.ranks.get(group).copied().unwrap_or(LOWEST_RANK);
        let integer = rank ^ self.get_inversion();
        let ranked = match &self.interpretation {
            _ if is_float(self.data_type) => {
                Value::Word(encode_float(self.data_type, restore_float(integer)))
            }
            Some(Interpretation::Word) => Value::Word(integer),
            Some(scaled) if rank != LOWEST_RANK => scaled.get_value(integer),
            _ => Value::Null,
        };
        let datum = self.datums.get(group).map_or(Value::Null, Value::from);
        let decimal = self.decimals.get(group).copied().flatten();
        let decimal = decimal
            .map(|decimal| Numeric::from(decimal).to_datum())
            .transpose()?;
        let mut best = ranked;
        for candidate in [datum, decimal.as_deref().map_or(Value::Null, Value::Bytes)] {
            if self.is_preferred(candidate, best)? {
                best = candidate;
            }
        }
        builder.push_value(best);
        Ok(())
    }

    fn try_use_ranks(&mut self, vector: &Vector) -> bool {
        let is_ordered = match vector.interpretation {
            Interpretation::Word => true,
            Interpretation::Scaled { .. } => {
                vector.display_scales.is_none() && vector.bounds.get_magnitude() < i64::MAX as u64
            }
            Interpretation::Datums(_) | Interpretation::MixedScales(_) => false,
        };
        is_ordered
            && *self
                .interpretation
                .get_or_insert_with(|| vector.interpretation.clone())
                == vector.interpretation
    }

    /// Inverting all bits reverses the order.
    fn get_inversion(&self) -> i64 {
        if self.preference == Ordering::Less {
            -1
        } else {
            0
        }
    }

    fn add_datum(&mut self, group: usize, value: Value<'_>) -> Result<()> {
        if self.is_preferred(value, (&self.datums[group]).into())? {
            let get_len = |datum: &Datum| {
                if let Datum::Bytes(bytes) = datum {
                    bytes.len()
                } else {
                    0
                }
            };
            let previous = std::mem::replace(&mut self.datums[group], value.to_datum());
            self.datum_bytes = self.datum_bytes + get_len(&self.datums[group]) - get_len(&previous);
        }
        Ok(())
    }

    fn is_preferred(&self, candidate: Value<'_>, current: Value<'_>) -> Result<bool> {
        Ok(match (candidate, current) {
            (Value::Null, _) => false,
            (_, Value::Null) => true,
            _ => match compare_values(self.data_type, candidate, current)? {
                Ordering::Equal => {
                    compare_representations(self.data_type, candidate, current)?.is_lt()
                }
                ordering => ordering == self.preference,
            },
        })
    }
}

/// Unlike a sort key, the rank distinguishes -0 from 0.
#[inline]
fn rank_float(value: f64) -> i64 {
    invert_negative_magnitude(
        if value.is_nan() {
            f64::NAN.abs()
        } else {
            value
        }
        .to_bits() as i64,
    )
}

fn restore_float(rank: i64) -> f64 {
    f64::from_bits(invert_negative_magnitude(rank) as u64)
}

#[inline]
fn invert_negative_magnitude(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}
