//! Random tables and well-typed random plans.

mod expression;

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_expression::value::{encode_float, get_type_bounds, is_comparable, is_integer};
use lakeshared_plan::DataType::{self, *};
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DateUnit, Expression,
    JoinKind, NumberFunction, Plan, ScalarFunction, SortKey, TextFunction, TimeFunction, TimeZone,
};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::harness::*;
use crate::Morsel;

/// The column types of every generated table.
const TABLE_TYPES: [DataType; 17] = [
    Bool,
    Int2,
    Int4,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Numeric,
    Date,
    Timestamp,
    TimestampTz,
    Text,
    Text,
    Uuid,
    OpaqueWord,
    OpaqueBytes,
];
const INTEGER_TYPES: [DataType; 3] = [Int2, Int4, Int8];
const MICROS_PER_HOUR: i64 = 3_600_000_000;

/// How the values of one column in one morsel are drawn. It determines the encoding.
#[derive(Clone, Copy)]
struct Distribution {
    /// The number of ordinary values, which are `step` apart.
    value_count: i64,
    step: i64,
    is_sequential: bool,
    /// `None` mixes scales.
    scale: Option<u16>,
    null_probability: f64,
    extreme_probability: f64,
}

pub struct Generator {
    random: SmallRng,
}

impl Generator {
    pub fn new(seed: u64) -> Generator {
        Generator {
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).unwrap()
    }

    fn repeat<T>(
        &mut self,
        counts: &[usize],
        mut generate: impl FnMut(&mut Generator) -> T,
    ) -> Vec<T> {
        (0..self.choose(counts)).map(|_| generate(self)).collect()
    }

    /// Returns the morsels and the visible rows. Invisible rows hold values that raise errors.
    pub fn generate_table(&mut self, morsel_row_counts: &[usize]) -> (Vec<Morsel>, Vec<Row>) {
        let mut visible_rows = Vec::new();
        let morsels = self.repeat(&[1, 2, 3, 5], |generator| {
            let visible_probability = generator.choose(&[1.0, 1.0, 0.95, 0.3, 0.002]);
            let has_hostile_rows = generator.random.random_bool(0.5);
            let distributions = TABLE_TYPES.map(|_| generator.generate_distribution());
            let (mut rows, mut visibility) = (Vec::new(), Bitmap::default());
            for index in 0..generator.choose(morsel_row_counts) {
                let is_visible = generator.random.random_bool(visible_probability);
                let generate_value = |(data_type, distribution)| match data_type {
                    _ if is_visible || !has_hostile_rows => {
                        generator.generate_value(data_type, distribution, index)
                    }
                    Text => create_toast_pointer(),
                    _ => generator.generate_extreme_value(data_type),
                };
                rows.push(
                    TABLE_TYPES
                        .into_iter()
                        .zip(distributions)
                        .map(generate_value)
                        .collect::<Row>(),
                );
                visible_rows.extend(rows.last().filter(|_| is_visible).cloned());
                visibility.push(is_visible);
            }
            let visibility = visibility.has_zeros().then(|| Arc::new(visibility));
            Morsel {
                visibility,
                deferred: None,
                ..create_morsel(&TABLE_TYPES, &rows)
            }
        });
        (morsels, visible_rows)
    }

    fn generate_distribution(&mut self) -> Distribution {
        Distribution {
            value_count: self.choose(&[1, 2, 5, 5, 30, 30, 300, 30_000]),
            step: self.choose(&[1, 1, 1, 1, 1, 50, 20_000, 1 << 33, 1 << 48]),
            is_sequential: self.random.random_bool(0.15),
            scale: self.choose(&[Some(0), Some(2), Some(2), Some(2), Some(11), Some(25), None]),
            null_probability: self.choose(&[0.0, 0.0, 0.0, 0.0, 0.02, 0.5, 1.0]),
            extreme_probability: self.choose(&[0.0, 0.0, 0.0, 0.0, 0.0, 0.05]),
        }
    }

    fn generate_value(
        &mut self,
        data_type: DataType,
        distribution: Distribution,
        row: usize,
    ) -> Datum {
        let Distribution {
            value_count, step, ..
        } = distribution;
        if self.random.random_bool(distribution.null_probability) {
            return Datum::Null;
        }
        if self.random.random_bool(distribution.extreme_probability) {
            return self.generate_extreme_value(data_type);
        }
        let index = if distribution.is_sequential {
            row as i64
        } else {
            self.random.random_range(0..value_count)
        };
        let number = (index - value_count / 4).wrapping_mul(step);
        match data_type {
            Bool => Datum::Word(index % 2),
            Int2 | Int4 | Int8 | OpaqueWord => Datum::Word(number % get_type_bounds(data_type).max),
            // Sums of these are exact in any order.
            Float4 | Float8 => Datum::Word(encode_float(data_type, (index % 17 - 8) as f64 / 2.0)),
            Date => Datum::Word(number % 900_000),
            Timestamp | TimestampTz => Datum::Word(number % 9_000_000 * (MICROS_PER_HOUR / 4 + 1)),
            Numeric => {
                let scale = distribution
                    .scale
                    .unwrap_or_else(|| self.choose(&[0, 1, 2, 4]));
                Value::Scaled {
                    mantissa: number.wrapping_mul(self.choose(&[1, 10])),
                    scale,
                }
                .to_datum()
            }
            Uuid => Datum::Bytes(i128::from(number).to_le_bytes().into()),
            Text | OpaqueBytes | OrderKey => {
                let digits = format!("{index:o}");
                let get_letter = |digit: u8| {
                    ['a', 'b', 'é', '%', '_', '\\', '語', 'c'][usize::from(digit - b'0')]
                };
                encode_text(&digits.bytes().map(get_letter).collect::<String>())
            }
        }
    }

    fn generate_extreme_value(&mut self, data_type: DataType) -> Datum {
        let bounds = get_type_bounds(data_type);
        match data_type {
            Bool | Uuid => Datum::Null,
            Int2 | Int4 | Int8 | OpaqueWord => {
                Datum::Word(self.choose(&[bounds.min, bounds.max, 0, -1]))
            }
            Float4 | Float8 => Datum::Word(encode_float(
                data_type,
                self.choose(&[f64::NAN, -f64::NAN, f64::INFINITY, -f64::INFINITY, -0.0]),
            )),
            Date => Datum::Word(
                self.choose(&[i32::MIN, i32::MAX, -2_451_545, 2_000_000_000])
                    .into(),
            ),
            Timestamp | TimestampTz => {
                Datum::Word(self.choose(&[i64::MIN, i64::MAX, -211_813_488_000_000_000]))
            }
            Numeric => parse_numeric(self.choose(&[
                "NaN",
                "Infinity",
                "-Infinity",
                "0.000",
                "1.000000000000000000000",
                "9223372036854775807",
                "-9223372036854775808",
                "123456789012345678901234567890123456789012.5",
            ])),
            Text | OpaqueBytes | OrderKey => {
                let encode = self.choose(&[encode_long_text, encode_compressed_text]);
                encode(self.choose(&["a", "b", "ba", "bébébébébé"]))
            }
        }
    }

    /// Table 0 is the probe side of all joins, and table 1 the build side.
    pub fn generate_plan(&mut self) -> Plan {
        let plan = self.generate_unsorted_plan();
        if !self.random.random_bool(0.25) || list_output_types(&plan).contains(&OpaqueBytes) {
            return plan;
        }
        // Every column is a key, so that rows which tie are equal.
        let generate_key = |column_index| SortKey {
            column_index,
            is_descending: self.random.random(),
            has_nulls_first: self.random.random(),
        };
        let keys = (0..list_output_types(&plan).len())
            .rev()
            .map(generate_key)
            .collect();
        Plan::TopN {
            input: plan.into(),
            keys,
            row_count: self.choose(&[0, 1, 3, 10, 100, 5000]),
        }
    }

    fn generate_unsorted_plan(&mut self) -> Plan {
        let mut plan = self.generate_input(0);
        for _ in 0..self.choose(&[0, 0, 1]) {
            plan = self.generate_join(plan);
            plan = self.generate_filter(plan);
        }
        let mut types = list_output_types(&plan);
        let is_projected = self.random.random_bool(0.3);
        if is_projected {
            plan = add_projection(
                plan,
                TABLE_TYPES
                    .map(|data_type| {
                        let depth = self.choose(&[0, 0, 0, 0, 0, 1, 2]);
                        self.generate_expression(&types, data_type, depth)
                    })
                    .into(),
            );
            types = TABLE_TYPES.into();
            plan = self.generate_filter(plan);
        }
        if self.random.random_bool(0.3) {
            return add_projection(
                plan,
                self.repeat(&[0, 1, 2, 3], |generator| {
                    generator.generate_comparable(&types, 3)
                }),
            );
        }
        let keys = self.repeat(&[0, 1, 1, 2, 3], |generator| {
            generator.generate_comparable(&types, 1)
        });
        let filters = [None, None, Some(self.generate_expression(&types, Bool, 2))];
        let aggregates = self.repeat(&[0, 1, 3, 12], |generator| Aggregate {
            is_distinct: generator.random.random_bool(0.15),
            filter: filters.choose(&mut generator.random).unwrap().clone(),
            ..generator.generate_call(&types)
        });
        let has_argument = |aggregate: Aggregate| Aggregate {
            is_distinct: aggregate.is_distinct
                && aggregate.argument.is_some()
                && !matches!(
                    aggregate.function,
                    AggregateFunction::Percentile { .. }
                        | AggregateFunction::FloatSum
                        | AggregateFunction::FloatMoments
                ),
            ..aggregate
        };
        add_aggregation(
            plan,
            keys,
            aggregates.into_iter().map(has_argument).collect(),
        )
    }

    fn generate_input(&mut self, table_index: usize) -> Plan {
        let mut inputs = self.repeat(&[1, 1, 1, 2], |generator| {
            generator.generate_filter(scan_all_columns(table_index, &TABLE_TYPES))
        });
        if inputs.len() == 1 {
            inputs.remove(0)
        } else {
            self.generate_filter(Plan::Append(inputs))
        }
    }

    fn generate_filter(&mut self, input: Plan) -> Plan {
        let types = list_output_types(&input);
        let predicates = self.repeat(&[0, 0, 0, 1, 1, 2], |generator| {
            let depth = generator.choose(&[1, 1, 2, 3]);
            generator.generate_expression(&types, Bool, depth)
        });
        add_filter(input, predicates)
    }

    fn generate_join(&mut self, probe: Plan) -> Plan {
        let kind = self.choose(&[
            JoinKind::Inner,
            JoinKind::Left,
            JoinKind::Semi,
            JoinKind::Anti,
        ]);
        let probe_types = list_output_types(&probe);
        let keys = self.repeat(&[1, 1, 1, 2], |generator| {
            let (probe_type, build_type) = generator.choose_comparable_types();
            let depth = generator.choose(&[0, 0, 1]);
            (
                generator.generate_expression(&probe_types, probe_type, depth),
                generator.generate_expression(&TABLE_TYPES, build_type, depth),
            )
        });
        // At depth 1 a condition cannot fail, so it does not matter which pairs a semijoin skips.
        let depth = if matches!(kind, JoinKind::Semi | JoinKind::Anti) {
            1
        } else {
            2
        };
        let pair_types = [probe_types.as_slice(), &TABLE_TYPES].concat();
        let conditions = self.repeat(&[0, 0, 1], |generator| {
            generator.generate_expression(&pair_types, Bool, depth)
        });
        Plan::HashJoin {
            kind,
            probe: probe.into(),
            build: self.generate_input(1).into(),
            keys,
            conditions,
        }
    }

    fn generate_call(&mut self, types: &[DataType]) -> Aggregate {
        use AggregateFunction::{Count, FloatMoments, FloatSum, Max, Min, Sum};
        let percentile = AggregateFunction::Percentile {
            fraction_bits: self.choose(&[0.0, 0.3, 0.5, 1.0f64]).to_bits(),
            is_continuous: false,
            is_descending: self.random.random(),
        };
        let function = self.choose(&[
            Count,
            Sum,
            Sum,
            Sum,
            FloatSum,
            FloatMoments,
            Min,
            Max,
            percentile,
        ]);
        let data_type = match function {
            Count if self.random.random_bool(0.5) => return create_call(Count, None),
            Sum => self.choose(&[Int2, Int4, Int8, Numeric, Numeric]),
            FloatSum | FloatMoments => Float8,
            _ => self.choose_comparable_types().0,
        };
        let depth = self.choose(&[0, 0, 0, 1, 2]);
        create_call(
            function,
            Some(self.generate_expression(types, data_type, depth)),
        )
    }

    fn choose_comparable_types(&mut self) -> (DataType, DataType) {
        match self.choose(&TABLE_TYPES) {
            data_type if is_integer(data_type) => (data_type, self.choose(&INTEGER_TYPES)),
            data_type if is_comparable(data_type) => (data_type, data_type),
            _ => (Numeric, Numeric),
        }
    }

    fn generate_comparable(&mut self, types: &[DataType], max_depth: usize) -> Expression {
        let ((data_type, _), depth) = (
            self.choose_comparable_types(),
            self.random.random_range(0..=max_depth),
        );
        self.generate_expression(types, data_type, depth)
    }

    fn generate_constant(&mut self, data_type: DataType) -> Datum {
        let distribution = Distribution {
            null_probability: 0.05,
            ..self.generate_distribution()
        };
        self.generate_value(data_type, distribution, 3)
    }
}
