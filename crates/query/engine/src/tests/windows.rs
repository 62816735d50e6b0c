//! Windows whose partitions are too large for one bucket.

use lakeshared_plan::AggregateFunction::Sum;
use lakeshared_plan::DataType::{Int4, Int8};
use lakeshared_plan::FrameBound::Rows;
use lakeshared_plan::{DataType, Frame, SortKey, Window, WindowFunction};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::harness::*;

/// The partition, a sort key with ties, a unique sort key, and a value.
const TYPES: [DataType; 4] = [Int8, Int8, Int8, Int4];
const ROW_COUNT: usize = 100_000;

fn create_window(function: WindowFunction) -> Window {
    Window {
        partition_columns: vec![0],
        sort_keys: vec![SortKey::new(1, false), SortKey::new(2, false)],
        functions: vec![function],
        ..Window::default()
    }
}

fn create_frame(start: i64, end: i64) -> Frame {
    Frame {
        start: Rows(start),
        end: Rows(end),
    }
}

/// Appends the sum of `column` over the rows at `offsets` to each of the sorted `rows`.
fn append_moving_sum(rows: &mut [Vec<Option<i64>>], column: usize, offsets: [i64; 2]) {
    for index in 0..rows.len() {
        let neighbors = (offsets[0]..=offsets[1])
            .filter_map(|offset| rows.get(index.checked_add_signed(offset as isize)?))
            .filter(|other| other[0] == rows[index][0]);
        let sum = (neighbors.filter_map(|other| other[column])).reduce(|left, right| left + right);
        rows[index].push(sum);
    }
}

#[test]
fn moving_frames_cross_the_slices_of_a_large_partition() {
    for (seed, offsets, lag_offset) in [
        (0, [-3, 2], None),
        (1, [2990, 3000], None),
        (2, [-1, 0], Some(-7)),
    ] {
        let mut random = SmallRng::seed_from_u64(seed);
        let create_row = |_| {
            let partition = random.random_range(-90..10).max(0);
            [
                partition,
                random.random_range(0..20) << 50,
                random.random(),
                random.random_range(0..1000),
            ]
        };
        let rows: Vec<[i64; 4]> = (0..ROW_COUNT).map(create_row).collect();
        let datums = Vec::from_iter(rows.iter().map(|row| row.map(Datum::Word).to_vec()));
        let morsels = (datums
            .chunks(30_000)
            .map(|rows| create_morsel(&TYPES, rows)))
        .collect();
        let mut expected = Vec::from_iter(rows.iter().map(|row| row.map(Some).to_vec()));
        expected.sort();
        append_moving_sum(&mut expected, 3, offsets);
        let mut plan =
            scan_all_columns(0, &TYPES).add_window(create_window(WindowFunction::Aggregate {
                function: Sum,
                column: Some(3),
                frame: create_frame(offsets[0], offsets[1]),
            }));
        if let Some(offset) = lag_offset {
            append_moving_sum(&mut expected, 4, [offset; 2]);
            plan = plan.add_window(create_window(WindowFunction::Value {
                column: 4,
                row_index: 0,
                frame: create_frame(offset, offset),
            }));
        }
        let get_word = |datum| match datum {
            Datum::Word(word) => Some(word),
            _ => None,
        };
        let result = run_plan(&plan, &[morsels], 1).unwrap().into_iter();
        let mut actual =
            Vec::from_iter(result.map(|row| Vec::from_iter(row.into_iter().map(get_word))));
        actual.sort();
        assert!(actual == expected, "seed {seed}");
    }
}
