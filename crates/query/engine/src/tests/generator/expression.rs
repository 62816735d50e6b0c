//! Well-typed random expressions.

use super::*;

impl Generator {
    pub(super) fn generate_expression(
        &mut self,
        types: &[DataType],
        data_type: DataType,
        depth: usize,
    ) -> Expression {
        let Some(depth) = depth.checked_sub(1) else {
            let columns: Vec<usize> = (0..types.len())
                .filter(|&index| types[index] == data_type)
                .collect();
            if self.random.random_bool(0.2) {
                return create_constant(data_type, self.generate_constant(data_type));
            }
            return Expression::Column(self.choose(&columns));
        };
        let generate =
            |generator: &mut Generator| generator.generate_operand(types, data_type, depth);
        match self.random.random_range(0..8) {
            0 | 1 => Expression::Case {
                branches: self.repeat(&[1, 2, 4], |generator| {
                    (
                        generator.generate_predicate(types, depth),
                        generate(generator),
                    )
                }),
                otherwise: generate(self).into(),
            },
            2 => Expression::Coalesce(self.repeat(&[1, 2, 3], generate)),
            3 if is_comparable(data_type) => self.generate_row_function(types, data_type, depth),
            _ if data_type == Bool => self.generate_predicate(types, depth),
            _ => self.generate_function(types, data_type, depth),
        }
    }

    fn generate_operand(
        &mut self,
        types: &[DataType],
        data_type: DataType,
        max_depth: usize,
    ) -> Expression {
        let depth = self.random.random_range(0..=max_depth);
        self.generate_expression(types, data_type, depth)
    }

    fn generate_predicate(&mut self, types: &[DataType], depth: usize) -> Expression {
        use ComparisonOperator::*;
        let (left_type, right_type) = self.choose_comparable_types();
        let operator = self.choose(&[Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]);
        let operand = self.generate_operand(types, left_type, depth);
        let generate_bool =
            |generator: &mut Generator| generator.generate_expression(types, Bool, depth);
        match self.random.random_range(0..12) {
            0 => Expression::And(self.repeat(&[0, 2, 2, 3], generate_bool)),
            1 => Expression::Or(self.repeat(&[0, 2, 2, 3], generate_bool)),
            2 => Expression::Not(generate_bool(self).into()),
            3 => Expression::IsNull(operand.into()),
            4 | 5 => Expression::InList {
                operand: operand.into(),
                values: self.repeat(&[0, 1, 3, 60], |generator| {
                    generator.generate_constant(left_type)
                }),
            },
            6 => Expression::Like {
                operand: self.generate_operand(types, Text, depth).into(),
                pattern: self
                    .repeat(&[0, 1, 2, 3, 5], |generator| {
                        generator.choose(&["%", "%", "%", "_", "a", "b", "é", "\\%", "\\\\"])
                    })
                    .concat()
                    .into(),
            },
            7 | 8 => create_comparison(
                operator,
                operand,
                self.generate_operand(types, right_type, depth),
            ),
            _ => create_comparison(
                operator,
                operand,
                create_constant(right_type, self.generate_constant(right_type)),
            ),
        }
    }

    fn generate_row_function(
        &mut self,
        types: &[DataType],
        data_type: DataType,
        depth: usize,
    ) -> Expression {
        use ScalarFunction::{Greatest, Least, Number, Time};
        let text = ScalarFunction::Text;
        let (function, argument_types) = match (data_type, self.random.random_range(0..5)) {
            (Bool, 0) => (text(TextFunction::StartsWith), vec![Text, Text]),
            (Int4, 0) => (text(TextFunction::Length), vec![Text]),
            (Int4, 1) => (Time(TimeFunction::Subtract, None), vec![Date, Date]),
            (Int2 | Int4 | Int8 | Float4 | Numeric, 2) => {
                (Number(NumberFunction::Abs), vec![data_type])
            }
            (Numeric, 0) => (Number(NumberFunction::Floor), vec![Numeric]),
            (Numeric, 1) => (
                Time(TimeFunction::DayOfYear, create_time_zone(TimestampTz)),
                vec![TimestampTz],
            ),
            (Float8, 0) => (Number(NumberFunction::Convert(Float8)), vec![Numeric]),
            (Date, 0) => (Time(TimeFunction::AddDays, None), vec![Date, Int4]),
            (Text, 0) => (text(TextFunction::Concatenate), vec![Text, Text]),
            (Text, 1) => (text(TextFunction::Left), vec![Text, Int4]),
            (Text, 2) => (Number(NumberFunction::Convert(Text)), vec![Numeric]),
            (_, 3) => (Least, vec![data_type; 3]),
            _ => (Greatest, vec![data_type; 2]),
        };
        let generate = |data_type| self.generate_operand(types, data_type, depth);
        Expression::Call {
            function,
            arguments: argument_types.into_iter().map(generate).collect(),
        }
    }

    fn generate_function(
        &mut self,
        types: &[DataType],
        data_type: DataType,
        depth: usize,
    ) -> Expression {
        use ArithmeticOperator::*;
        use DateUnit::*;
        let integer_type = self.choose(&INTEGER_TYPES);
        let time_type = self.choose(&[Date, Timestamp, TimestampTz]);
        let operator = self.choose(&[
            Add, Add, Subtract, Subtract, Multiply, Multiply, Divide, Modulo,
        ]);
        let truncation_unit = self.choose(&[Second, Minute, Hour, Day, Week, Month, Quarter, Year]);
        let field_unit = self.choose(
            &[Minute, Hour, Day, Month, Quarter, Year][if time_type == Date { 2 } else { 0 }..],
        );
        let scale = self.choose(&[-2, 0, 1, 3, 30]);
        let variant = self.random.random_range(0..10);
        let mut generate = |data_type| Box::new(self.generate_operand(types, data_type, depth));
        let create_cast = |operand| Expression::Cast {
            operand,
            target_type: data_type,
        };
        match (data_type, variant) {
            (Text | Uuid | OpaqueWord | OpaqueBytes, _) => *generate(data_type),
            (Date, _) => create_cast(generate(Timestamp)),
            (Timestamp, 0..3) => create_cast(generate(Date)),
            (Timestamp | TimestampTz, 3..6) => Expression::ConvertTimeZone {
                operand: generate(if data_type == Timestamp {
                    TimestampTz
                } else {
                    Timestamp
                }),
                time_zone: create_time_zone(TimestampTz).unwrap(),
            },
            (Timestamp | TimestampTz, _) => Expression::DateTrunc {
                unit: truncation_unit,
                operand: generate(data_type),
                time_zone: create_time_zone(data_type),
            },
            (Int2 | Int4 | Int8 | Numeric | Float8, 0) => create_cast(generate(integer_type)),
            (Int2 | Int4 | Int8, 1) => create_cast(generate(Numeric)),
            (Float8, 1) => create_cast(generate(Float4)),
            (Numeric, 1) => Expression::Round {
                operand: generate(Numeric),
                scale,
            },
            (Numeric, 2) => Expression::Extract {
                unit: field_unit,
                operand: generate(time_type),
                time_zone: create_time_zone(time_type),
            },
            (_, 3) => Expression::Negate(generate(data_type)),
            (Float4 | Float8, _) if operator == Modulo => *generate(data_type),
            (Int8, _) => {
                create_arithmetic(operator, Int8, *generate(integer_type), *generate(Int4))
            }
            _ => create_arithmetic(
                operator,
                data_type,
                *generate(data_type),
                *generate(data_type),
            ),
        }
    }
}

/// Returns a zone whose offset changes every 17 hours around 2000-01-01, for `TimestampTz` only.
fn create_time_zone(data_type: DataType) -> Option<TimeZone> {
    let create_transition = |index: i64| {
        (
            index * 17 * 3600,
            if index % 2 == 0 { -9000 } else { -12_600 },
        )
    };
    (data_type == TimestampTz).then(|| TimeZone {
        initial_offset: -12_600,
        transitions: (-4..8).map(create_transition).collect(),
        valid_until: i64::MAX,
    })
}
