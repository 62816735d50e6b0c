//! The state of a float variance, with the operations of `float8_accum` and `float8_combine`.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::DataType;

use crate::Result;
use crate::error::create_invalid_data_error;
use crate::value::decode_float;

#[derive(Clone, Copy, Debug, Default)]
pub struct Moments {
    pub count: f64,
    sum: f64,
    pub squared_deviation_sum: f64,
}

impl Moments {
    pub fn from_value(value: Value<'_>) -> Result<Moments> {
        let fields = match value {
            Value::Bytes(bytes) => bytemuck::try_pod_read_unaligned::<[f64; 3]>(bytes).ok(),
            _ => None,
        };
        let [count, sum, squared_deviation_sum] =
            fields.ok_or_else(|| create_invalid_data_error("a variance state needs 24 bytes"))?;
        Ok(Moments {
            count,
            sum,
            squared_deviation_sum,
        })
    }

    pub fn append_to(self, output: &mut ColumnBuilder) {
        let fields = [self.count, self.sum, self.squared_deviation_sum];
        output.push_datum_bytes(bytemuck::bytes_of(&fields));
    }

    /// Adds a `Float8`, or the state of other rows.
    #[inline]
    pub fn add_value(&mut self, value: Value<'_>) -> Result<()> {
        match value {
            Value::Word(word) => self.add_float(decode_float(DataType::Float8, word)),
            _ => self.merge_state(Moments::from_value(value)?),
        }
        Ok(())
    }

    fn add_float(&mut self, value: f64) {
        let old_count = self.count;
        self.count += 1.0;
        self.sum += value;
        if !value.is_finite() {
            self.squared_deviation_sum = f64::NAN;
        } else if old_count > 0.0 {
            let deviation = value * self.count - self.sum;
            self.squared_deviation_sum += deviation * deviation / (self.count * old_count);
        }
    }

    /// `other` has at least one row.
    fn merge_state(&mut self, other: Moments) {
        if self.count == 0.0 {
            *self = other;
            return;
        }
        let count = self.count + other.count;
        let difference = self.sum / self.count - other.sum / other.count;
        *self = Moments {
            count,
            sum: self.sum + other.sum,
            squared_deviation_sum: self.squared_deviation_sum
                + other.squared_deviation_sum
                + self.count * other.count * difference * difference / count,
        };
    }
}
