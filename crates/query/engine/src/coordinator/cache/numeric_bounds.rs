//! Comparisons of a numeric column with a round constant, which a rounded column decides as well.

use lakeshared_columnar::Value;
use lakeshared_expression::numeric::Numeric;
use lakeshared_plan::ComparisonOperator::{self, Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::{ArithmeticOperator, DataType, Expression, NumberFunction, ScalarFunction};
use lakeshared_types::Datum;

/// A state groups a column by at most this many digits after the decimal point.
const MAX_BUCKET_SCALE: u16 = 4;

pub struct NumericBound {
    pub column_index: usize,
    operator: ComparisonOperator,
    limit: Numeric,
    /// The digits that `limit` needs after the decimal point.
    scale: u16,
}

fn create_factor(scale: u16) -> Numeric {
    Numeric::from_scaled(10_i64.pow(scale.into()), 0)
}

fn create_constant(value: &Numeric) -> Option<Expression> {
    Some(Expression::Constant {
        data_type: DataType::Numeric,
        value: Datum::Bytes(value.to_datum().ok()?),
    })
}

impl NumericBound {
    pub fn from_predicate(predicate: &Expression) -> Option<NumericBound> {
        let &Expression::Compare {
            operator: operator @ (Less | LessOrEqual | Greater | GreaterOrEqual),
            ref left,
            ref right,
        } = predicate
        else {
            return None;
        };
        let (
            &Expression::Column(column_index),
            Expression::Constant {
                data_type: DataType::Numeric,
                value: Datum::Bytes(datum),
            },
        ) = (&**left, &**right)
        else {
            return None;
        };
        let limit = Numeric::from_value(Value::Bytes(datum)).ok()?.trim_scale();
        Some(NumericBound {
            column_index,
            operator,
            scale: limit.get_scale()?,
            limit,
        })
    }

    /// Returns the keys that decide the bound, coarsest first, each with its scale. A key is the column
    /// times 10^scale, rounded to an integer in the direction that cannot cross the limit.
    pub fn list_bucket_keys(&self) -> impl Iterator<Item = (Expression, u16)> {
        let function = ScalarFunction::Number(match self.operator {
            Less | GreaterOrEqual => NumberFunction::Floor,
            _ => NumberFunction::Ceil,
        });
        (self.scale..=MAX_BUCKET_SCALE).filter_map(move |scale| {
            let mut value = Expression::Column(self.column_index);
            if scale > 0 {
                let factor = create_constant(&create_factor(scale))?;
                value =
                    value.apply_arithmetic(ArithmeticOperator::Multiply, factor, DataType::Numeric);
            }
            Some((Expression::from_call(function.clone(), vec![value]), scale))
        })
    }

    /// Returns the same test for the column at `key_index`, which holds the key with `scale`.
    pub fn compare_bucket(&self, key_index: usize, scale: u16) -> Option<Expression> {
        let limit = (self.limit).apply(ArithmeticOperator::Multiply, &create_factor(scale));
        let limit = create_constant(&limit.ok()?.trim_scale())?;
        Some(Expression::Column(key_index).compare_with(self.operator, limit))
    }
}
