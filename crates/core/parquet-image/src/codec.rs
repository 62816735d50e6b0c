//! Conversion between PostgreSQL's stored values and Parquet's types.

use lakeshared_pgformat::numeric::Numeric;
use lakeshared_pgformat::tuple::read_word;
use lakeshared_pgformat::varlena::{self, MAX_SHORT_PAYLOAD_LENGTH, Varlena};
use lakeshared_types::{ColumnDescriptor, type_oids};
use parquet::basic::{LogicalType, TimeUnit, Type as PhysicalType};
use serde::{Deserialize, Serialize};

use crate::overflow::OverflowValue;
use crate::plain::PlainColumn;
use crate::values::{ColumnData, ColumnValues, append_decimal};

/// From the Unix epoch to PostgreSQL's, 2000-01-01.
const EPOCH_DAYS: i64 = 10_957;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS * MICROSECONDS_PER_DAY;
const MAX_NARROW_PRECISION: u8 = 18;
const MAX_WIDE_PRECISION: u8 = 38;

/// How one attribute is stored. The choice for a descriptor and the order of variants are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Boolean,
    /// Also any pass-by-value type that has no codec of its own.
    Integer {
        bit_width: i8,
    },
    Oid,
    Float,
    Double,
    Date,
    Time,
    Timestamp {
        is_utc: bool,
    },
    Decimal {
        precision: u8,
        scale: u8,
    },
    WideDecimal {
        precision: u8,
        scale: u8,
    },
    Uuid,
    Text,
    /// A varlena's payload.
    Payload,
    /// The stored bytes of a C string or of a fixed-length type.
    Raw,
}

impl Codec {
    pub fn select(column: &ColumnDescriptor) -> Codec {
        use type_oids::*;
        match (
            column.type_oid,
            column.layout.length,
            column.layout.is_by_value,
        ) {
            (BOOL, 1, true) => Codec::Boolean,
            (OID, 4, true) => Codec::Oid,
            (FLOAT4, 4, true) => Codec::Float,
            (FLOAT8, 8, true) => Codec::Double,
            (DATE, 4, true) => Codec::Date,
            (TIME, 8, true) => Codec::Time,
            (TIMESTAMP, 8, true) => Codec::Timestamp { is_utc: false },
            (TIMESTAMPTZ, 8, true) => Codec::Timestamp { is_utc: true },
            (_, length @ (1 | 2 | 4 | 8), true) => Codec::Integer {
                bit_width: length as i8 * 8,
            },
            (UUID, 16, _) => Codec::Uuid,
            (NUMERIC, -1, _) => select_numeric_codec(column.type_modifier),
            (TEXT | VARCHAR | BPCHAR | JSON, -1, _) => Codec::Text,
            (_, -1, _) => Codec::Payload,
            _ => Codec::Raw,
        }
    }

    /// Checks the parameters of a deserialized codec.
    pub fn is_valid(self) -> bool {
        match self {
            Codec::Decimal { precision, scale } | Codec::WideDecimal { precision, scale } => {
                select_numeric_codec((i32::from(precision) << 16 | i32::from(scale)) + 4) == self
            }
            _ => true,
        }
    }

    pub fn get_physical_type(self) -> PhysicalType {
        match self {
            Codec::Boolean => PhysicalType::BOOLEAN,
            Codec::Integer { bit_width: ..64 } | Codec::Oid | Codec::Date => PhysicalType::INT32,
            Codec::Integer { .. }
            | Codec::Time
            | Codec::Timestamp { .. }
            | Codec::Decimal { .. } => PhysicalType::INT64,
            Codec::Float => PhysicalType::FLOAT,
            Codec::Double => PhysicalType::DOUBLE,
            Codec::WideDecimal { .. } | Codec::Uuid => PhysicalType::FIXED_LEN_BYTE_ARRAY,
            Codec::Text | Codec::Payload | Codec::Raw => PhysicalType::BYTE_ARRAY,
        }
    }

    pub fn get_logical_type(self) -> Option<LogicalType> {
        Some(match self {
            Codec::Integer { bit_width } => LogicalType::integer(bit_width, true),
            Codec::Oid => LogicalType::integer(32, false),
            Codec::Date => LogicalType::Date,
            Codec::Time => LogicalType::time(false, TimeUnit::MICROS),
            Codec::Timestamp { is_utc } => LogicalType::timestamp(is_utc, TimeUnit::MICROS),
            Codec::Decimal { precision, scale } | Codec::WideDecimal { precision, scale } => {
                LogicalType::decimal(scale.into(), precision.into())
            }
            Codec::Uuid => LogicalType::Uuid,
            Codec::Text => LogicalType::String,
            Codec::Boolean | Codec::Float | Codec::Double | Codec::Payload | Codec::Raw => {
                return None;
            }
        })
    }

    /// Appends the value of `attribute` to `column`, or null if the Parquet type has no such value.
    /// Returns whether the stored bytes follow from what was appended.
    #[inline]
    pub fn append_value(self, attribute: &[u8], column: &mut PlainColumn) -> bool {
        let is_exact = match self {
            Codec::Decimal { precision, scale } | Codec::WideDecimal { precision, scale } => {
                let value = parse_decimal(attribute, scale);
                let value =
                    value.filter(|value| value.unsigned_abs() < 10u128.pow(precision.into()));
                value.map(|value| {
                    match self {
                        Codec::Decimal { .. } => column.push_word(value as i64),
                        _ => column.push_bytes(&value.to_be_bytes()),
                    }
                    varlena::has_one_byte_header(attribute)
                })
            }
            Codec::Text | Codec::Payload => self.append_payload(attribute, column),
            Codec::Uuid | Codec::Raw => {
                column.push_bytes(attribute);
                Some(true)
            }
            _ => self.convert_word(read_word(attribute)).map(|word| {
                column.push_word(word);
                true
            }),
        };
        is_exact.unwrap_or_else(|| {
            column.push_null();
            false
        })
    }

    /// Returns `None` if it appends nothing.
    #[inline]
    fn append_payload(self, attribute: &[u8], column: &mut PlainColumn) -> Option<bool> {
        let datum = Varlena::parse(attribute).ok()?;
        let payload = datum.get_payload().ok()??;
        if self == Codec::Text && !payload.is_ascii() && str::from_utf8(&payload).is_err() {
            return None;
        }
        column.push_bytes(&payload);
        Some(match datum {
            Varlena::Short(_) => true,
            Varlena::Long(_) => payload.len() > MAX_SHORT_PAYLOAD_LENGTH,
            _ => false,
        })
    }

    /// The lowest and highest date and timestamp are the infinities.
    #[inline]
    fn convert_word(self, word: i64) -> Option<i64> {
        let is_representable = match self {
            Codec::Boolean => word == 0 || word == 1,
            Codec::Time => (0..MICROSECONDS_PER_DAY).contains(&word),
            Codec::Date => word > i32::MIN.into() && word + EPOCH_DAYS <= i32::MAX.into(),
            Codec::Timestamp { .. } => word > i64::MIN,
            _ => true,
        };
        word.checked_add(self.get_epoch_offset())
            .filter(|_| is_representable)
    }

    #[inline]
    pub fn get_epoch_offset(self) -> i64 {
        match self {
            Codec::Date => EPOCH_DAYS,
            Codec::Timestamp { .. } => EPOCH_MICROSECONDS,
            _ => 0,
        }
    }

    /// The inverse of [`Codec::append_value`]. `overflow` has the rows for which that returned
    /// false, in order.
    pub fn restore_column(self, mut column: PlainColumn, overflow: &[OverflowValue]) -> ColumnData {
        let offset = self.get_epoch_offset();
        let mut words = std::mem::take(&mut column.words);
        for (word, &is_null) in words.iter_mut().zip(&column.is_null) {
            *word = if is_null {
                0
            } else {
                word.wrapping_sub(offset)
            };
        }
        let values = match self {
            Codec::Decimal { scale, .. } => {
                for (row, _) in overflow {
                    words[*row as usize] = 0;
                }
                ColumnValues::Decimals {
                    scale,
                    values: words,
                    exceptions: overflow.to_vec(),
                }
            }
            Codec::WideDecimal { scale, .. } => {
                restore_datums(&column, overflow, |bytes, value| {
                    let value = i128::from_be_bytes(value.try_into().unwrap_or_default());
                    append_decimal(bytes, value, scale);
                })
            }
            Codec::Text | Codec::Payload => {
                restore_datums(&column, overflow, varlena::append_packed)
            }
            Codec::Uuid | Codec::Raw => restore_datums(&column, overflow, Vec::extend_from_slice),
            _ => {
                for (row, attribute) in overflow {
                    words[*row as usize] = read_word(attribute);
                }
                ColumnValues::Words(words)
            }
        };
        let mut is_null = column.is_null;
        for (row, _) in overflow {
            is_null[*row as usize] = false;
        }
        ColumnData { is_null, values }
    }
}

fn restore_datums(
    column: &PlainColumn,
    overflow: &[OverflowValue],
    append_datum: impl Fn(&mut Vec<u8>, &[u8]),
) -> ColumnValues {
    let mut bytes = Vec::with_capacity(column.get_byte_count() + column.is_null.len());
    let mut overflow = overflow.iter().peekable();
    let ends = column.is_null.iter().zip(0..).map(|(&is_null, row)| {
        match overflow.next_if(|value| value.0 == row) {
            Some((_, datum)) => bytes.extend_from_slice(datum),
            None if is_null => {}
            None => append_datum(&mut bytes, column.get_bytes(row as usize)),
        }
        bytes.len() as u32
    });
    let offsets = std::iter::once(0).chain(ends).collect();
    ColumnValues::Datums { offsets, bytes }
}

/// The modifier is `(precision << 16 | scale) + 4`. A negative scale appears as 1,024 or more.
fn select_numeric_codec(type_modifier: i32) -> Codec {
    let modifier = type_modifier.saturating_sub(4);
    match (
        u8::try_from(modifier >> 16),
        u8::try_from(modifier & 0xFFFF),
    ) {
        (Ok(precision @ 1..=MAX_NARROW_PRECISION), Ok(scale)) if scale <= precision => {
            Codec::Decimal { precision, scale }
        }
        (Ok(precision @ 1..=MAX_WIDE_PRECISION), Ok(scale)) if scale <= precision => {
            Codec::WideDecimal { precision, scale }
        }
        _ => Codec::Payload,
    }
}

/// Returns a finite `numeric` datum with the display scale `scale`, multiplied by
/// 10^`scale`.
#[inline]
pub fn parse_decimal(datum: &[u8], scale: u8) -> Option<i128> {
    let Ok(Varlena::Short(payload) | Varlena::Long(payload)) = Varlena::parse(datum) else {
        return None;
    };
    let numeric = Numeric::parse(payload).ok()?;
    (numeric.display_scale == u16::from(scale)).then(|| numeric.to_scaled_i128(scale.into()))?
}
