//! Comparisons of a timestamp column with a constant, which the clock or a parameter moves.

use lakeshared_expression::scalar::calendar::CivilDate;
use lakeshared_plan::ComparisonOperator::{self, Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::{DataType, DateUnit, Expression, TimeZone};
use lakeshared_types::Datum;

const MICROS_PER_HOUR: i64 = 3_600_000_000;

/// A state follows a bound this far. So a 7-day and a 30-day range do not share one.
const MAX_MOVE_MICROS: i64 = MICROS_PER_HOUR / 6;

/// The periods in UTC by which a state can group a timestamp, longest first. Each has the assumed
/// number of periods in a table.
const PERIODS: [(DateUnit, u64); 3] = [
    (DateUnit::Month, 64),
    (DateUnit::Day, 1024),
    (DateUnit::Hour, 24 * 1024),
];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TimeBound {
    pub column_index: usize,
    operator: ComparisonOperator,
    data_type: DataType,
    time: i64,
}

impl TimeBound {
    pub fn from_predicate(predicate: &Expression) -> Option<TimeBound> {
        let &Expression::Compare {
            operator: operator @ (Less | LessOrEqual | Greater | GreaterOrEqual),
            ref left,
            ref right,
        } = predicate
        else {
            return None;
        };
        match (&**left, &**right) {
            (
                &Expression::Column(column_index),
                &Expression::Constant {
                    data_type: data_type @ (DataType::Timestamp | DataType::TimestampTz),
                    value: Datum::Word(time),
                },
            ) => Some(TimeBound {
                column_index,
                operator,
                data_type,
                time,
            }),
            _ => None,
        }
    }

    pub fn to_predicate(self) -> Expression {
        let constant = Expression::from_word(self.data_type, self.time);
        Expression::Column(self.column_index).compare_with(self.operator, constant)
    }

    /// Returns the bound that passes the other values. NULL passes neither.
    pub fn get_complement(self) -> TimeBound {
        let operator = match self.operator {
            Less => GreaterOrEqual,
            LessOrEqual => Greater,
            Greater => LessOrEqual,
            _ => Less,
        };
        TimeBound { operator, ..self }
    }

    /// Returns the same bound for most bounds that can move to each other.
    pub fn round_time(self) -> TimeBound {
        let time = self.time / MAX_MOVE_MICROS * MAX_MOVE_MICROS;
        TimeBound { time, ..self }
    }

    pub fn can_move_to(self, other: TimeBound) -> bool {
        let time = other.time;
        self.time.abs_diff(time) <= MAX_MOVE_MICROS as u64 && other == TimeBound { time, ..self }
    }

    /// Tells whether every value passes that passes `other`, which differs only in its time.
    pub fn includes_bound(self, other: TimeBound) -> bool {
        match self.operator {
            Less | LessOrEqual => self.time >= other.time,
            _ => self.time <= other.time,
        }
    }

    /// Returns the number of the period that starts at the bound, if the bound divides no period.
    fn find_period_number(self, unit: DateUnit) -> Option<i64> {
        let micros = MICROS_PER_HOUR * if unit == DateUnit::Hour { 1 } else { 24 };
        let number = (matches!(self.operator, Less | GreaterOrEqual) && self.time % micros == 0)
            .then_some(self.time / micros)?;
        let date = CivilDate::from_day(number);
        match unit {
            DateUnit::Month => (date.day == 1).then_some(date.year * 12 + date.month),
            _ => Some(number),
        }
    }

    fn build_period_key(self, unit: DateUnit) -> Expression {
        Expression::DateTrunc {
            unit,
            operand: Box::new(Expression::Column(self.column_index)),
            time_zone: (self.data_type == DataType::TimestampTz).then(|| TimeZone {
                initial_offset: 0,
                transitions: Vec::new(),
                valid_until: i64::MAX,
            }),
        }
    }

    /// Returns the truncations of the column that pass the bound exactly when the column does, each
    /// with its assumed number of values.
    pub fn list_period_keys(self) -> impl Iterator<Item = (Expression, u64)> {
        PERIODS.into_iter().filter_map(move |(unit, period_count)| {
            (self.find_period_number(unit)).map(|_| (self.build_period_key(unit), period_count))
        })
    }

    /// If this lower bound and the upper bound `end` enclose `period_count` whole periods of one column,
    /// returns its truncation to those.
    pub fn find_range_key(self, end: TimeBound, period_count: usize) -> Option<Expression> {
        (self.operator == GreaterOrEqual
            && end
                == TimeBound {
                    operator: Less,
                    time: end.time,
                    ..self
                })
        .then_some(())?;
        PERIODS.into_iter().find_map(|(unit, _)| {
            let count = end.find_period_number(unit)? - self.find_period_number(unit)?;
            (count == period_count as i64).then(|| self.build_period_key(unit))
        })
    }
}
