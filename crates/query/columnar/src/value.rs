//! One row of a column.

use lakeshared_pgformat::numeric::{Numeric, encode_scaled};
use lakeshared_pgformat::varlena::{Varlena, append_long};
use lakeshared_types::Datum;

use crate::MAX_SCALE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    Word(i64),
    /// The numeric `mantissa / 10^scale`, with display scale `scale`.
    Scaled {
        mantissa: i64,
        scale: u16,
    },
    /// A pass-by-reference datum, including any varlena header.
    Bytes(&'a [u8]),
}

impl Value<'_> {
    pub fn to_datum(self) -> Datum {
        match self {
            Value::Null => Datum::Null,
            Value::Word(word) => Datum::Word(word),
            Value::Scaled { .. } | Value::Bytes(_) => {
                let mut bytes = Vec::new();
                self.append_datum(&mut bytes);
                Datum::Bytes(bytes)
            }
        }
    }

    /// Appends a pass-by-reference datum, or a word in little-endian order. NULL appends nothing.
    #[inline]
    pub fn append_datum(self, output: &mut Vec<u8>) {
        match self {
            Value::Null => {}
            Value::Word(word) => output.extend_from_slice(&word.to_le_bytes()),
            Value::Scaled { mantissa, scale } => {
                append_long(output, &encode_scaled(mantissa.into(), scale))
            }
            Value::Bytes(datum) => output.extend_from_slice(datum),
        }
    }

    /// Returns the mantissa and display scale of a numeric, if it is finite and uncompressed, the
    /// mantissa fits, and the scale is at most [`MAX_SCALE`].
    #[inline]
    pub fn to_scaled(self) -> Option<(i64, u16)> {
        let (mantissa, scale) = match self {
            Value::Scaled { mantissa, scale } => (mantissa, scale),
            Value::Bytes(datum) => {
                let Ok(Varlena::Short(payload) | Varlena::Long(payload)) = Varlena::parse(datum)
                else {
                    return None;
                };
                let numeric = Numeric::parse(payload).ok()?;
                (
                    numeric.to_scaled_i64(numeric.display_scale)?,
                    numeric.display_scale,
                )
            }
            Value::Null | Value::Word(_) => return None,
        };
        (scale <= MAX_SCALE).then_some((mantissa, scale))
    }
}

impl<'a> From<&'a Datum> for Value<'a> {
    fn from(datum: &'a Datum) -> Value<'a> {
        match datum {
            Datum::Null => Value::Null,
            Datum::Word(word) => Value::Word(*word),
            Datum::Bytes(bytes) => Value::Bytes(bytes),
        }
    }
}
