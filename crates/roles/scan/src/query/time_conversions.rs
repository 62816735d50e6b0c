//! The bounds of a time after casts, `AT TIME ZONE` and `date_trunc`, from those of its column.

use lakeshared_columnar::Bounds;
use lakeshared_plan::DataType::{self, Date, Timestamp, TimestampTz};
use lakeshared_plan::{DateUnit, Expression, TimeZone};

const MICROS_PER_SECOND: i64 = 1_000_000;
const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// No conversion fails for a time within this many days of 2000-01-01, which are about 2,700 years.
const MAX_DAY_COUNT: i64 = 1_000_000;

/// Returns whether `expression` is a column below one or more conversions that can be those of a time.
pub fn is_converted_column(expression: &Expression) -> bool {
    match expression {
        Expression::Cast {
            operand,
            target_type: Date | Timestamp,
        }
        | Expression::ConvertTimeZone { operand, .. }
        | Expression::DateTrunc { operand, .. } => {
            matches!(**operand, Expression::Column(_)) || is_converted_column(operand)
        }
        _ => false,
    }
}

/// Returns the type of `expression` and bounds of its values, only if it raises no error.
/// `describe_column` returns those of the column at an index.
pub fn compute_time_bounds(
    expression: &Expression,
    describe_column: &impl Fn(usize) -> Option<(DataType, Bounds)>,
) -> Option<(DataType, Bounds)> {
    let compute_operand = |operand| {
        let (data_type, bounds) = compute_time_bounds(operand, describe_column)?;
        let limit = match data_type {
            Date => MAX_DAY_COUNT,
            Timestamp | TimestampTz => MAX_DAY_COUNT * MICROS_PER_DAY,
            _ => return None,
        };
        (Bounds::new(-limit, limit).contains(bounds)).then_some((data_type, bounds.min, bounds.max))
    };
    let (data_type, min, max) = match expression {
        &Expression::Column(index) => return describe_column(index),
        Expression::Cast {
            operand,
            target_type,
        } => match (compute_operand(operand)?, *target_type) {
            ((Timestamp, min, max), Timestamp) => (Timestamp, min, max),
            ((Date, min, max), Timestamp) => {
                (Timestamp, min * MICROS_PER_DAY, max * MICROS_PER_DAY)
            }
            ((Timestamp, min, max), Date) => (
                Date,
                min.div_euclid(MICROS_PER_DAY),
                max.div_euclid(MICROS_PER_DAY),
            ),
            _ => return None,
        },
        Expression::ConvertTimeZone { operand, time_zone } => {
            let offset = find_max_offset_micros(time_zone);
            match compute_operand(operand)? {
                (Timestamp, min, max) => (TimestampTz, min - offset, max + offset),
                (TimestampTz, min, max) => (Timestamp, min - offset, max + offset),
                _ => return None,
            }
        }
        Expression::DateTrunc {
            unit,
            operand,
            time_zone,
        } => {
            let (data_type, min, max) = compute_operand(operand).filter(|time| time.0 != Date)?;
            // The start of the period can have another offset than the time itself.
            let margin = 2 * time_zone.as_ref().map_or(0, find_max_offset_micros);
            (
                data_type,
                min - get_max_period_micros(*unit) - margin,
                max + margin,
            )
        }
        _ => return None,
    };
    Some((data_type, Bounds::new(min, max)))
}

/// Returns the largest magnitude of an offset from UTC.
fn find_max_offset_micros(time_zone: &TimeZone) -> i64 {
    let offsets = time_zone
        .transitions
        .iter()
        .map(|&(_, offset)| offset.unsigned_abs());
    i64::from(offsets.fold(time_zone.initial_offset.unsigned_abs(), u32::max)) * MICROS_PER_SECOND
}

fn get_max_period_micros(unit: DateUnit) -> i64 {
    match unit {
        DateUnit::Second | DateUnit::Minute | DateUnit::Hour => MICROS_PER_DAY / 24,
        DateUnit::Day => MICROS_PER_DAY,
        DateUnit::Week => 7 * MICROS_PER_DAY,
        DateUnit::Month => 31 * MICROS_PER_DAY,
        DateUnit::Quarter => 92 * MICROS_PER_DAY,
        DateUnit::Year => 366 * MICROS_PER_DAY,
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_columnar::{Bitmap, Column};
    use lakeshared_expression::batch::Batch;
    use lakeshared_expression::scalar::ExpressionCompiler;
    use lakeshared_expression::vector::Rows;

    use super::*;

    fn list_conversions() -> Vec<Expression> {
        let time_zone = TimeZone {
            initial_offset: -11 * 3600,
            transitions: vec![(40 * 86_400, 13 * 3600), (300 * 86_400, -3600)],
            valid_until: i64::MAX,
        };
        let convert_zone = |operand| Expression::ConvertTimeZone {
            operand: Box::new(operand),
            time_zone: time_zone.clone(),
        };
        let date = convert_zone(Expression::Column(0)).cast_to(Date);
        let truncate = |unit| Expression::DateTrunc {
            unit,
            operand: Box::new(Expression::Column(0)),
            time_zone: Some(time_zone.clone()),
        };
        use DateUnit::*;
        let truncations = [Minute, Hour, Day, Week, Month, Quarter, Year].map(truncate);
        [
            &truncations[..],
            &[convert_zone(date.clone().cast_to(Timestamp)), date],
        ]
        .concat()
    }

    #[test]
    fn bounds_contain_the_converted_time() {
        let times = Vec::from_iter((-2000..2000).map(|step| step * (MICROS_PER_DAY / 5 + 1234567)));
        let (columns, len) = (
            [Column::from_integers(&times, None, None).into()],
            times.len(),
        );
        let batch = Batch::from_columns(
            &columns,
            &Rows::Range { start: 0, len },
            Bitmap::new(len, true),
        );
        for expression in list_conversions() {
            assert!(is_converted_column(&expression));
            let scalar = ExpressionCompiler::new(&[TimestampTz])
                .compile_scalar(&expression)
                .unwrap();
            let results = scalar.evaluate(&batch, &batch.selection).unwrap();
            for (&time, &result) in times.iter().zip(&results.values) {
                let describe_column = |_| Some((TimestampTz, Bounds::new(time, time)));
                let (data_type, bounds) =
                    compute_time_bounds(&expression, &describe_column).unwrap();
                assert_eq!(data_type, scalar.data_type);
                assert!(
                    bounds.contains(Bounds::new(result, result)),
                    "{expression:?} of {time}"
                );
            }
        }
    }

    #[test]
    fn an_infinite_time_has_no_bounds() {
        for expression in list_conversions() {
            let describe_column = |_| Some((TimestampTz, Bounds::new(0, i64::MAX)));
            assert_eq!(compute_time_bounds(&expression, &describe_column), None);
        }
    }
}
