//! Monotonic maps from values to small integers, for histograms, range partitions and range joins.

use lakeshared_columnar::{Bitmap, Bounds, Interpretation, Value};
use lakeshared_plan::{DataType, PositionFunction};
use lakeshared_types::Datum;

use crate::Result;
use crate::decimal::Decimals;
use crate::kernels::{find_ranks, map_values, zip_values};
use crate::numeric::Numeric;
use crate::value::{
    compare_values, decode_float, get_power_of_ten, get_sort_key, is_comparable, is_float,
};
use crate::vector::{Vector, combine_validity};
use std::rc::Rc;

/// Adding this to a small, non-negative `f64` leaves the nearest integer in the low bits.
const ROUNDING_ADDEND: f64 = (1u64 << 52) as f64;
const MAX_EXACT_INTEGER: u64 = 1 << 53;

pub fn get_result_type(function: &PositionFunction, types: &[DataType]) -> Option<DataType> {
    let is_valid = match (function, types) {
        (&PositionFunction::Bucket { count, .. }, &[data_type]) => {
            count > 0 && has_buckets(data_type)
        }
        (PositionFunction::Threshold(_), &[data_type]) => is_comparable(data_type),
        (PositionFunction::Tile(_), [DataType::Int8, DataType::Int8]) => true,
        _ => false,
    };
    is_valid.then_some(DataType::Int4)
}

/// Tells whether `PositionFunction::Bucket` accepts `data_type`.
pub fn has_buckets(data_type: DataType) -> bool {
    data_type == DataType::Numeric || (data_type.is_by_value() && is_comparable(data_type))
}

/// Returns the nearest `f64`, so equal values give equal results. `value` is not NULL.
pub fn approximate_value(data_type: DataType, value: Value<'_>) -> Result<f64> {
    Ok(match value {
        Value::Word(word) if is_float(data_type) => decode_float(data_type, word),
        Value::Word(word) => word as f64,
        _ => (Numeric::from_value(value)?.to_string().parse()).unwrap_or(f64::NAN),
    })
}

pub fn evaluate(
    function: &PositionFunction,
    data_type: DataType,
    arguments: &[Rc<Vector>],
    active: &Bitmap,
) -> Result<Vector> {
    let vector = &arguments[0];
    match function {
        &PositionFunction::Bucket {
            low_bits,
            high_bits,
            count,
        } => find_buckets(
            [low_bits, high_bits].map(f64::from_bits),
            count,
            data_type,
            vector,
            active,
        ),
        PositionFunction::Threshold(thresholds) => {
            count_thresholds(thresholds, data_type, vector, active)
        }
        PositionFunction::Tile(tile_count) => {
            let tile_count = f64::from(tile_count.get());
            let tiles = zip_values(
                &vector.values,
                &arguments[1].values,
                move |number, count| find_tile(number as f64 - 1.0, count as f64, tile_count),
            );
            Ok(Vector::from_words(
                tiles,
                combine_validity(vector, &arguments[1]),
            ))
        }
    }
}

/// The first `row_count % tile_count` tiles have one more row. Row counts are exact in `f64`.
#[inline(always)]
fn find_tile(row_index: f64, row_count: f64, tile_count: f64) -> i64 {
    let tile_size = (row_count / tile_count).floor();
    let large_tile_count = row_count - tile_size * tile_count;
    let large_index = row_index / (tile_size + 1.0);
    let small_index = (row_index - large_tile_count) / tile_size.max(1.0);
    i64::from(large_index.max(small_index) as i32) + 1
}

fn find_buckets(
    [low, high]: [f64; 2],
    count: u16,
    data_type: DataType,
    vector: &Rc<Vector>,
    active: &Bitmap,
) -> Result<Vector> {
    // Finite parameters keep the function monotonic for infinite values.
    let low = if low.is_finite() { low } else { 0.0 };
    let factor = Some(f64::from(count) / (high - low)).filter(|factor| factor.is_normal());
    let (factor, last_bucket) = (factor.map_or(1.0, f64::abs), f64::from(count - 1));
    // `min` maps NaN, which is the greatest value, to the last bucket.
    let find_bucket = move |value: f64| {
        let position = ((value - low) * factor - 0.5).min(last_bucket).max(0.0);
        i64::from((position + ROUNDING_ADDEND).to_bits() as u32)
    };
    let buckets = match (&vector.interpretation, data_type) {
        (_, DataType::Float8) => map_values(&vector.values, move |word| {
            find_bucket(f64::from_bits(word as u64))
        }),
        (Interpretation::Word, _) if !is_float(data_type) => {
            map_values(&vector.values, move |word| find_bucket(word as f64))
        }
        (&Interpretation::Scaled { scale }, _)
            if vector.bounds.get_magnitude() < MAX_EXACT_INTEGER
                && scale <= lakeshared_columnar::MAX_SCALE =>
        {
            let divisor = get_power_of_ten(scale) as f64;
            map_values(&vector.values, move |word| {
                find_bucket(word as f64 / divisor)
            })
        }
        (_, DataType::Numeric) => {
            let values = Decimals::from_vector(vector.clone(), active)?.into_wide();
            let floats = values.list_nearest_floats(active.len());
            return vector.try_map_words(active, |row, _| match floats[row].is_nan() {
                true => approximate_value(data_type, vector.get_value(row)).map(find_bucket),
                false => Ok(find_bucket(floats[row])),
            });
        }
        _ => {
            return vector.try_map_words(active, |row, _| {
                approximate_value(data_type, vector.get_value(row)).map(find_bucket)
            });
        }
    };
    let bounds = Bounds::new(0, i64::from(count - 1));
    Ok(Vector::from_bounded_words(
        buckets,
        bounds,
        vector.validity.clone(),
    ))
}

fn count_thresholds(
    thresholds: &[(Datum, bool)],
    data_type: DataType,
    vector: &Rc<Vector>,
    active: &Bitmap,
) -> Result<Vector> {
    // The least integer of `vector` that reaches the threshold.
    let convert_threshold =
        |(datum, is_strict): &(Datum, bool)| match (datum, &vector.interpretation) {
            (&Datum::Word(word), Interpretation::Word) => {
                get_sort_key(data_type, word).checked_add((*is_strict).into())
            }
            (_, &Interpretation::Scaled { scale }) => {
                let (mantissa, own_scale) = Value::from(datum).to_scaled()?;
                let dividend =
                    i128::from(mantissa).checked_mul(10i128.checked_pow(scale.into())?)?;
                let last_dividend_below = dividend - i128::from(!is_strict);
                i64::try_from(
                    last_dividend_below.div_euclid(get_power_of_ten(own_scale).into()) + 1,
                )
                .ok()
            }
            _ => None,
        };
    if let Some(limits) = thresholds
        .iter()
        .map(convert_threshold)
        .collect::<Option<Vec<_>>>()
    {
        let counts = find_ranks(&vector.to_sort_keys(data_type).values, &limits);
        let bounds = Bounds::new(0, limits.len() as i64);
        return Ok(Vector::from_bounded_words(
            counts,
            bounds,
            vector.validity.clone(),
        ));
    }
    vector.try_map_words(active, |row, _| {
        let mut first_error = None;
        let count = thresholds.partition_point(|(datum, is_strict)| {
            compare_values(data_type, vector.get_value(row), datum.into())
                .map_err(|error| first_error = Some(error))
                .is_ok_and(|ordering| ordering.is_gt() || (ordering.is_eq() && !is_strict))
        });
        first_error.map_or(Ok(count as i64), Err)
    })
}
