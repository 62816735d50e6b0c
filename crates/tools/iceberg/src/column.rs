//! The Iceberg type of each PostgreSQL type, and the conversion of values.

use std::fmt;

use anyhow::{Context, ensure};
use lakeshared_types::{Oid, type_oids};
use postgres::types::Type;
use serde::{Deserialize, Serialize};

/// From the Unix epoch to PostgreSQL's, 2000-01-01.
const EPOCH_DAYS: i32 = 10_957;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
pub(crate) const MAX_DECIMAL_PRECISION: i32 = 38;
/// A type modifier counts the varlena header.
const MODIFIER_OFFSET: i32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ColumnType {
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Date,
    Time,
    Timestamp {
        is_utc: bool,
    },
    Uuid,
    String,
    Binary,
    /// A string with PostgreSQL's text form of any other type. No image has such a column.
    Text,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Column {
    /// The field ID. Parquet images have the `attnum`, so they are reused only if it is equal.
    pub(crate) id: i32,
    pub(crate) name: String,
    pub(crate) column_type: ColumnType,
}

/// One value that is not null, in the form that Parquet stores.
#[derive(Debug, PartialEq)]
pub(crate) enum Value<'a> {
    Integer(i128),
    Float(f32),
    Double(f64),
    Bytes(&'a [u8]),
}

impl fmt::Display for ColumnType {
    /// Writes the type's name in an Iceberg schema.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            ColumnType::Boolean => "boolean",
            ColumnType::Int => "int",
            ColumnType::Long => "long",
            ColumnType::Float => "float",
            ColumnType::Double => "double",
            ColumnType::Decimal { precision, scale } => {
                return write!(formatter, "decimal({precision},{scale})");
            }
            ColumnType::Date => "date",
            ColumnType::Time => "time",
            ColumnType::Timestamp { is_utc: false } => "timestamp",
            ColumnType::Timestamp { is_utc: true } => "timestamptz",
            ColumnType::Uuid => "uuid",
            ColumnType::String | ColumnType::Text => "string",
            ColumnType::Binary => "binary",
        })
    }
}

impl ColumnType {
    /// Returns the type in which images store the base type `type_oid`, or else `Text`.
    pub(crate) fn select(type_oid: Oid, modifier: i32) -> ColumnType {
        use type_oids::*;
        match type_oid {
            BOOL => ColumnType::Boolean,
            INT2 | INT4 => ColumnType::Int,
            INT8 => ColumnType::Long,
            FLOAT4 => ColumnType::Float,
            FLOAT8 => ColumnType::Double,
            NUMERIC => select_decimal(modifier).unwrap_or(ColumnType::Text),
            DATE => ColumnType::Date,
            TIME => ColumnType::Time,
            TIMESTAMP => ColumnType::Timestamp { is_utc: false },
            TIMESTAMPTZ => ColumnType::Timestamp { is_utc: true },
            UUID => ColumnType::Uuid,
            TEXT | VARCHAR | BPCHAR | JSON => ColumnType::String,
            BYTEA => ColumnType::Binary,
            _ => ColumnType::Text,
        }
    }

    /// Returns whether Iceberg lets a field of this type have `later_type` in a later schema.
    pub(crate) fn can_evolve_to(self, later_type: ColumnType) -> bool {
        use ColumnType::*;
        match (self, later_type) {
            (Int, Long) | (Float, Double) | (String | Text, String | Text) => true,
            (
                Decimal { precision, scale },
                Decimal {
                    precision: later_precision,
                    scale: later_scale,
                },
            ) => precision <= later_precision && scale == later_scale,
            _ => self == later_type,
        }
    }

    /// Returns the SQL expression whose binary result [`ColumnType::convert_value`] takes.
    pub(crate) fn build_expression(self, column_name: &str, type_oid: Oid) -> String {
        let name = quote_identifier(column_name);
        match self {
            ColumnType::Int => format!("{name}::int4"),
            // The cast removes the padding, which only PostgreSQL ignores in comparisons.
            ColumnType::String | ColumnType::Text if type_oid == type_oids::BPCHAR => {
                format!("{name}::text")
            }
            ColumnType::Decimal { .. } => format!(
                "trim_scale({})::text",
                build_numeric_cast(column_name, type_oid)
            ),
            // A cast can differ from the output function, and `IS NULL` looks into composite values.
            ColumnType::Text => {
                format!("CASE WHEN num_nulls({name}) = 0 THEN format('%s', {name}) END")
            }
            _ => name,
        }
    }

    /// Fails for a value that this Iceberg type does not have.
    pub(crate) fn convert_value(self, data: &[u8]) -> anyhow::Result<Value<'_>> {
        let read_int = || data.try_into().map(i32::from_be_bytes);
        let read_long = || data.try_into().map(i64::from_be_bytes);
        Ok(Value::Integer(match self {
            ColumnType::Boolean => (data == [1]).into(),
            ColumnType::Int => read_int()?.into(),
            ColumnType::Long => read_long()?.into(),
            ColumnType::Float => return Ok(Value::Float(f32::from_be_bytes(data.try_into()?))),
            ColumnType::Double => return Ok(Value::Double(f64::from_be_bytes(data.try_into()?))),
            ColumnType::Decimal { scale, .. } => parse_decimal(str::from_utf8(data)?, scale)?,
            ColumnType::Date => {
                let days = Some(read_int()?).filter(|&days| days != i32::MIN);
                let days = days.and_then(|days| days.checked_add(EPOCH_DAYS));
                days.context("an infinite date")?.into()
            }
            ColumnType::Time => {
                let time = read_long()?;
                ensure!(time < MICROSECONDS_PER_DAY, "the time 24:00:00");
                time.into()
            }
            ColumnType::Timestamp { .. } => {
                let offset = i64::from(EPOCH_DAYS) * MICROSECONDS_PER_DAY;
                let time = Some(read_long()?).filter(|&time| time != i64::MIN);
                let time = time.and_then(|time| time.checked_add(offset));
                time.context("an infinite or too late timestamp")?.into()
            }
            ColumnType::Uuid | ColumnType::String | ColumnType::Binary | ColumnType::Text => {
                return Ok(Value::Bytes(data));
            }
        }))
    }
}

fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the SQL expression for the `numeric` value of a column of the base type `type_oid`.
pub(crate) fn build_numeric_cast(column_name: &str, type_oid: Oid) -> String {
    let name = quote_identifier(column_name);
    match type_oid == type_oids::NUMERIC || type_oid == Type::MONEY.oid() {
        true => format!("{name}::numeric"),
        false => format!("{name}::text::numeric"),
    }
}

fn select_decimal(modifier: i32) -> Option<ColumnType> {
    let bits = modifier.checked_sub(MODIFIER_OFFSET)?;
    // A negative scale is stored in 11 bits, so it reads as a large one.
    let (precision, scale) = (bits >> 16, bits & 0xFFFF);
    let is_supported = (1..=MAX_DECIMAL_PRECISION).contains(&precision) && scale <= precision;
    is_supported.then_some(ColumnType::Decimal {
        precision: precision as u8,
        scale: scale as u8,
    })
}

/// Returns the unscaled value.
fn parse_decimal(text: &str, scale: u8) -> anyhow::Result<i128> {
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    let width = usize::from(scale);
    let value = format!("{integer}{fraction:0<width$}").parse().ok();
    let value = value.filter(|_| fraction.len() <= width);
    value.with_context(|| format!("the number {text}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_have_decimals_only_for_modifiers_that_fit() {
        let select = |precision: i32, scale: i32| {
            let modifier = (precision << 16 | scale & 0x7FF) + MODIFIER_OFFSET;
            ColumnType::select(type_oids::NUMERIC, modifier).to_string()
        };
        assert_eq!(select(38, 38), "decimal(38,38)");
        for (precision, scale) in [(39, 0), (3, 5), (5, -2)] {
            assert_eq!(select(precision, scale), "string");
        }
        assert_eq!(ColumnType::select(type_oids::NUMERIC, -1), ColumnType::Text);
    }

    #[test]
    fn values_outside_the_iceberg_type_are_errors() {
        let decimal = ColumnType::Decimal {
            precision: 5,
            scale: 2,
        };
        assert_eq!(
            decimal.convert_value(b"-0.50").unwrap(),
            Value::Integer(-50)
        );
        let timestamp = ColumnType::Timestamp { is_utc: true };
        for (column_type, data) in [
            (decimal, &b"NaN"[..]),
            (decimal, b"1.234"),
            (ColumnType::Date, &i32::MIN.to_be_bytes()),
            (ColumnType::Date, &i32::MAX.to_be_bytes()),
            (ColumnType::Time, &MICROSECONDS_PER_DAY.to_be_bytes()),
            (timestamp, &i64::MIN.to_be_bytes()),
            (timestamp, &i64::MAX.to_be_bytes()),
        ] {
            assert!(column_type.convert_value(data).is_err(), "{data:?}");
        }
    }
}
