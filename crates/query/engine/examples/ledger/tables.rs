//! The ledger's tables, with the value distributions of `bench/ledger/schema.sql`.
//!
//! The loans and payments are laid out as under write load: each large morsel has invisible rows,
//! and is followed by a small tail morsel.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{ColumnBuilder, StorageClass, Value};
use lakeshared_engine::Morsel;
use lakeshared_plan::DataType::{self, Int2, Int4, Int8, Numeric, Text, TimestampTz};
use lakeshared_plan::Plan;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::builders::encode_text;
use crate::cluster::create_scan;

const LARGE_MORSEL_ROW_COUNT: usize = 40_000;
const TAIL_MORSEL_ROW_COUNT: usize = 500;
const VISIBLE_FRACTION: f64 = 0.98;
pub const DEALER_COUNT: i64 = 5000;

pub const MICROS_PER_DAY: i64 = 86_400_000_000;
/// 2024-01-01.
pub const FIRST_PAYMENT_TIME: i64 = 8766 * MICROS_PER_DAY;

pub struct Table {
    pub index: usize,
    columns: &'static [(&'static str, DataType)],
}

pub const DEALERS: Table = Table {
    index: 0,
    columns: &[("dealer_id", Int4), ("region", Text)],
};

pub const LOANS: Table = Table {
    index: 1,
    columns: &[
        ("loan_id", Int8),
        ("dealer_id", Int4),
        ("state", Text),
        ("status", Text),
        ("credit_score", Int2),
        ("apr", Numeric),
        ("principal", Numeric),
        ("balance", Numeric),
        ("days_past_due", Int4),
        ("last_payment_at", TimestampTz),
    ],
};

pub const PAYMENTS: Table = Table {
    index: 2,
    columns: &[
        ("loan_id", Int8),
        ("amount", Numeric),
        ("channel", Text),
        ("paid_at", TimestampTz),
    ],
};

impl Table {
    pub fn find_column(&self, name: &str) -> usize {
        (self
            .columns
            .iter()
            .position(|(column_name, _)| *column_name == name))
        .expect("the table has the column")
    }

    pub fn create_scan(&self, names: &[&str]) -> Plan {
        let indexes = names.iter().map(|name| self.find_column(name));
        create_scan(
            self.index,
            indexes.map(|index| (index, self.columns[index].1)),
        )
    }

    /// `generate_row` receives the row's index and whether it belongs to a tail morsel.
    fn generate_morsels<'a, const N: usize>(
        &self,
        row_count: usize,
        generate_row: impl Fn(&mut SmallRng, i64, bool) -> [Value<'a>; N] + Sync,
    ) -> Vec<Morsel> {
        let generate_morsel = |(rows, is_tail): (Range<usize>, bool)| {
            let random = &mut SmallRng::seed_from_u64((rows.start * 3 + self.index) as u64);
            let create_builder = |&(_, data_type): &(_, DataType)| match data_type {
                Numeric => ColumnBuilder::new(StorageClass::Numeric),
                Text => ColumnBuilder::new(StorageClass::Varlena),
                _ => ColumnBuilder::new(StorageClass::Word),
            };
            let mut builders: Vec<ColumnBuilder> =
                self.columns.iter().map(create_builder).collect();
            for row in rows.clone() {
                let values = generate_row(random, row as i64, is_tail);
                builders
                    .iter_mut()
                    .zip(values)
                    .for_each(|(builder, value)| builder.push_value(value));
            }
            let is_large = rows.len() == LARGE_MORSEL_ROW_COUNT;
            Morsel {
                row_count: rows.len(),
                columns: builders
                    .into_iter()
                    .map(|builder| Arc::new(builder.finish()))
                    .collect(),
                deferred: None,
                visibility: is_large.then(|| {
                    Arc::new(rows.map(|_| random.random_bool(VISIBLE_FRACTION)).collect())
                }),
            }
        };
        let mut ranges = Vec::new();
        for start in (0..row_count).step_by(LARGE_MORSEL_ROW_COUNT + TAIL_MORSEL_ROW_COUNT) {
            let middle = row_count.min(start + LARGE_MORSEL_ROW_COUNT);
            ranges.push((start..middle, false));
            ranges.push((middle..row_count.min(middle + TAIL_MORSEL_ROW_COUNT), true));
        }
        ranges.into_par_iter().map(generate_morsel).collect()
    }
}

/// Returns tables of about the same sizes that repeat their first large and first tail morsel.
pub fn repeat_first_morsels(tables: &[Vec<Morsel>]) -> Vec<Vec<Morsel>> {
    let repeat = |table: &Vec<Morsel>| {
        table[..2]
            .iter()
            .cycle()
            .take(table.len())
            .cloned()
            .collect()
    };
    tables.iter().map(repeat).collect()
}

/// Returns the morsels of each table, with `row_count` loans and as many payments.
pub fn generate_tables(row_count: usize) -> Vec<Vec<Morsel>> {
    let regions = ["Northeast", "Southeast", "Midwest", "Southwest", "West"].map(encode_text);
    let states = ["CA", "TX", "FL", "NY", "PA", "IL", "OH", "GA", "NC", "MI"].map(encode_text);
    let statuses = ["current", "delinquent", "charged_off"].map(encode_text);
    let channels = ["import", "ach", "card", "check"].map(encode_text);
    let create_cents = |mantissa| Value::Scaled { mantissa, scale: 2 };
    let draw_recent_time = |random: &mut SmallRng| {
        FIRST_PAYMENT_TIME + 1100 * MICROS_PER_DAY + random.random_range(0..600_000_000)
    };

    let dealers = DEALERS.generate_morsels(DEALER_COUNT as usize, |_, row, _| {
        [Value::Word(row + 1), (&regions[row as usize % 5]).into()]
    });
    let loans = LOANS.generate_morsels(row_count, |random, row, is_tail| {
        let days_past_due = random.random_range(-850..150).max(0);
        let amount = create_cents(random.random_range(500_000..6_500_000));
        let credit_score = random.random_range(499..850);
        [
            Value::Word(row + 1),
            Value::Word(
                1 + random.random_range(0..DEALER_COUNT) * random.random_range(0..DEALER_COUNT)
                    / DEALER_COUNT,
            ),
            (&states[random.random_range(0..states.len())]).into(),
            (&statuses[usize::from(days_past_due > 0) + usize::from(days_past_due >= 120)]).into(),
            if credit_score == 499 {
                Value::Null
            } else {
                Value::Word(credit_score)
            },
            Value::Scaled {
                mantissa: random.random_range(3000..25_000),
                scale: 3,
            },
            amount,
            amount,
            Value::Word(days_past_due),
            if is_tail {
                Value::Word(draw_recent_time(random))
            } else {
                Value::Null
            },
        ]
    });
    let payments = PAYMENTS.generate_morsels(row_count, |random, row, is_tail| {
        let import_time = FIRST_PAYMENT_TIME + row * 94_608_000 / row_count as i64 * 1_000_000;
        [
            Value::Word(random.random_range(1..=row_count as i64)),
            create_cents(random.random_range(5000..95_000)),
            (&channels[if is_tail {
                random.random_range(1..4)
            } else {
                0
            }])
                .into(),
            Value::Word(if is_tail {
                draw_recent_time(random)
            } else {
                import_time
            }),
        ]
    });
    vec![dealers, loans, payments]
}
