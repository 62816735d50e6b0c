//! Pages and rows come back as they were generated.

use lakeshared_pgformat::numeric::encode_scaled;
use lakeshared_types::type_oids::{INT4, INT8, NUMERIC, TEXT};
use lakeshared_types::{ColumnDescriptor, Datum, Xid};
use rand::prelude::*;

use crate::generator::*;
use crate::statistics::check_statistics;

fn get_expected_value(values: &Values, index: usize, column: &ColumnDescriptor) -> Option<Vec<u8>> {
    values
        .get(index)
        .cloned()
        .unwrap_or_else(|| match &column.missing_value {
            Datum::Null => None,
            Datum::Word(word) => Some(word.to_le_bytes()[..column.layout.length as usize].to_vec()),
            Datum::Bytes(bytes) => Some(bytes.clone()),
        })
}

/// Also reads a column that was added after the image. Returns the number of row groups.
fn check_generated_table(seed: u64, page_count: u32) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let table = generate_table(random, page_count);
    let image = encode_and_open(&table.descriptor, &table.pages).1.unwrap();
    let expected_rows: Vec<_> = table.rows.iter().map(|row| row.0).collect();
    assert_eq!(image.read_rows().unwrap(), expected_rows, "seed {seed}");
    let added_column = generate_column(random);
    for (index, column) in table
        .descriptor
        .columns
        .iter()
        .chain([&added_column])
        .enumerate()
    {
        check_statistics(&image, index, column);
        let actual_values = read_values(&image, index, column);
        assert_eq!(actual_values.len(), table.rows.len());
        for (actual, (row, values)) in actual_values.into_iter().zip(&table.rows) {
            let expected = get_expected_value(values, index, column);
            let expected = expected.map(|datum| normalize_header(&datum, column));
            assert_eq!(actual, expected, "seed {seed}, {row:?}, {column:?}");
        }
    }
    image.summary.get_row_groups().len()
}

#[test]
fn random_tables_round_trip() {
    for seed in 0..400 {
        check_generated_table(seed, seed as u32 % 7);
    }
}

#[test]
fn large_table_spans_row_groups() {
    assert!(check_generated_table(1, 5000) > 1);
}

#[test]
fn wide_table_has_small_row_groups_and_is_read_in_steps() {
    let descriptor = build_descriptor(vec![build_column(25, -1, -1); 1600]);
    let build_row = |number: usize| {
        let mut values = vec![None; 1600];
        values[number % 7] = Some(pack_varlena(number.to_string().as_bytes()));
        values
    };
    let build_page = |block: usize| {
        let rows = Vec::from_iter((block * 30..).take(30).map(build_row));
        build_committed_page(&descriptor.columns, &rows)
    };
    let image = encode_and_open(&descriptor, &Vec::from_iter((0..200).map(build_page)))
        .1
        .unwrap();
    assert_eq!(image.summary.get_row_groups().len(), 2);
}

#[test]
fn columns_are_read_with_another_descriptor() {
    let amount = pack_varlena(&encode_scaled(12_345, 2));
    let (narrow, wide) = (build_numeric_column(10, 2), build_numeric_column(30, 2));
    let (unconstrained, dropped) = (build_column(NUMERIC, -1, -1), build_column(0, -1, -1));
    for stored_column in [&narrow, &wide, &unconstrained, &dropped] {
        let descriptor = build_descriptor(vec![stored_column.clone()]);
        let page = build_committed_page(&descriptor.columns, &[vec![Some(amount.clone())]]);
        let image = encode_and_open(&descriptor, &[page]).1.unwrap();
        for column in [&narrow, &wide, &unconstrained] {
            check_statistics(&image, 0, column);
            assert_eq!(read_values(&image, 0, column), [Some(amount.clone())]);
        }
    }
}

#[test]
fn tuples_of_an_aborted_add_column_are_tolerated() {
    let old_columns = [build_column(INT4, 4, -1), build_column(INT8, 8, -1)];
    let new_columns = [old_columns[0].clone(), build_column(TEXT, -1, -1)];
    let values = vec![Some(vec![1; 4]), Some(vec![0xFC; 8])];
    let build_mixed_page = |xmin| {
        let committed_header = build_header(COMMITTED, Xid::INVALID, 0);
        build_page(&[
            (
                1,
                build_tuple(&old_columns, committed_header, &values[..1].to_vec()),
            ),
            (
                2,
                build_tuple(&old_columns, build_header(xmin, Xid::INVALID, 0), &values),
            ),
        ])
    };
    for columns in [&new_columns[..1], &new_columns] {
        let descriptor = build_descriptor(columns.to_vec());
        let image = encode_and_open(&descriptor, &[build_mixed_page(ABORTED)])
            .1
            .unwrap();
        assert_eq!(read_values(&image, 0, &columns[0]), [values[0].clone()]);

        let (_, result) = encode_and_open(&descriptor, &[build_mixed_page(COMMITTED)]);
        assert!(result.is_err(), "a visible tuple must match");
    }
    let descriptor = build_descriptor(old_columns.to_vec());
    let image = encode_and_open(&descriptor, &[build_mixed_page(RUNNING)])
        .1
        .unwrap();
    assert_eq!(read_values(&image, 1, &new_columns[1]), [None, None]);
}

/// Generated tables have overflow values in most columns, which bypass the fast decoder.
#[test]
fn plain_columns_round_trip_at_each_bit_width_and_null_fraction() {
    let columns =
        [(INT8, 8), (INT4, 4), (TEXT, -1)].map(|(oid, length)| build_column(oid, length, -1));
    let descriptor = build_descriptor(columns.to_vec());
    for bit_width in 0..=64_u32 {
        let random = &mut StdRng::seed_from_u64(bit_width.into());
        let null_fraction = [0.0, 0.005, 0.5, 0.99, 0.0][bit_width as usize % 5];
        let dead_fraction = [0.0, 0.1][bit_width as usize % 2];
        let mut live_rows = Vec::new();
        let mut generate_tuple = |offset| {
            let number = random.random::<u64>().unbounded_shr(64 - bit_width);
            let text = pack_varlena((number % 1500).to_string().as_bytes());
            let values = [
                number.to_le_bytes().to_vec(),
                number.to_le_bytes()[..4].to_vec(),
                text,
            ];
            let values = Vec::from(
                values.map(|value| (!random.random_bool(null_fraction)).then_some(value)),
            );
            let xmin = if random.random_bool(dead_fraction) {
                ABORTED
            } else {
                COMMITTED
            };
            live_rows.extend((xmin == COMMITTED).then(|| values.clone()));
            (
                offset,
                build_tuple(&columns, build_header(xmin, Xid::INVALID, 0), &values),
            )
        };
        let pages = Vec::from_iter(
            (0..50).map(|_| build_page(&Vec::from_iter((1..=101).map(&mut generate_tuple)))),
        );
        let image = encode_and_open(&descriptor, &pages).1.unwrap();
        for (index, column) in columns.iter().enumerate() {
            let expected = live_rows.iter().map(|values| &values[index]);
            assert!(
                read_values(&image, index, column).iter().eq(expected),
                "{bit_width} bits, column {index}"
            );
            check_statistics(&image, index, column);
        }
    }
}
