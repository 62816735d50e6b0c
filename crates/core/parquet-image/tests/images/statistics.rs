//! Keys follow PostgreSQL's order, and statistics cover every decoded value.

use lakeshared_parquet_image::{KeyKind, KeyRange, SummarizedImage};
use lakeshared_pgformat::numeric::{NumericSign, encode_numeric, encode_scaled};
use lakeshared_types::type_oids::{FLOAT8, INT8};
use lakeshared_types::{ColumnDescriptor, Datum};

use crate::fuzzing::decode_column;
use crate::generator::*;

pub fn check_statistics(image: &SummarizedImage, index: usize, descriptor: &ColumnDescriptor) {
    let (column, mut null_count) = (image.summary.open_column(index, descriptor).unwrap(), 0);
    let statistics = column.get_statistics(None);
    for (row_group, values) in decode_column(image, index, descriptor)
        .unwrap()
        .iter()
        .enumerate()
    {
        assert!(column.may_have_external_datums() || !values.has_external_datums());
        let row_group_keys = column.get_statistics(Some(row_group)).keys;
        for datum in (0..values.get_row_count()).map(|row| values.get_value(row).to_datum()) {
            if datum == Datum::Null {
                null_count += 1;
                continue;
            }
            let locate = |kind: KeyKind| kind.locate_datum(&datum);
            let value_keys = KeyKind::select(descriptor).map_or(KeyRange::FULL, locate);
            for keys in [statistics.keys, row_group_keys] {
                assert!(keys.may_be_equal(value_keys), "{datum:?} of {descriptor:?}");
                assert!(value_keys != KeyRange::FULL || keys == KeyRange::FULL);
            }
        }
    }
    assert!(statistics.null_count >= null_count);
    assert!(statistics.null_count == null_count || statistics.keys == KeyRange::FULL);
}

/// `groups` ascend, and each holds equal values. Returns the number of pairs that keys cannot order.
fn check_order(kind: KeyKind, groups: &[Vec<Datum>]) -> usize {
    let list_keys = || {
        (groups.iter().enumerate()).flat_map(|(rank, group)| {
            group
                .iter()
                .map(move |datum| (rank, kind.locate_datum(datum)))
        })
    };
    let mut ambiguous_count = 0;
    for (left_rank, left) in list_keys() {
        for (right_rank, right) in list_keys() {
            assert!(
                left_rank != right_rank || left.may_be_equal(right),
                "group {left_rank}"
            );
            assert!(
                left_rank >= right_rank || left.may_be_less(right),
                "{left_rank} < {right_rank}"
            );
            ambiguous_count += usize::from(left_rank > right_rank && left.may_be_less(right));
        }
    }
    ambiguous_count
}

#[test]
fn float_keys_place_nan_last_and_unite_the_zeros() {
    let groups: [&[f32]; 7] = [
        &[f32::NEG_INFINITY],
        &[-1.5],
        &[-1e-45],
        &[-0.0, 0.0],
        &[f32::MAX],
        &[f32::INFINITY],
        &[f32::NAN, -f32::NAN],
    ];
    let convert = |get_word: fn(&f32) -> i64| {
        groups.map(|group| group.iter().map(get_word).map(Datum::Word).collect())
    };
    let singles = convert(|value| (value.to_bits() as i32).into());
    assert_eq!(check_order(KeyKind::Float4, &singles), 0);
    let doubles = convert(|&value| f64::from(value).to_bits() as i64);
    assert_eq!(check_order(KeyKind::Float8, &doubles), 0);
}

#[test]
fn numeric_keys_are_ambiguous_only_where_they_are_truncated() {
    let build_finite = |value, scale| Datum::Bytes(pack_varlena(&encode_scaled(value, scale)));
    let build_special =
        |sign| Datum::Bytes(pack_varlena(&encode_numeric(sign, 0, 0, &[]).unwrap()));
    let groups = [
        vec![build_special(NumericSign::NegativeInfinity)],
        vec![build_finite(-100_002, 5)],
        vec![build_finite(-100_001, 5)],
        vec![build_finite(-1, 0), build_finite(-1_000_000, 6)],
        vec![build_finite(-1, 30)],
        vec![build_finite(0, 0), build_finite(0, 9)],
        vec![build_finite(1, 30)],
        vec![build_finite(1, 4)],
        vec![build_finite(10_000, 0), build_finite(1_000_000, 2)],
        vec![build_finite(i128::MAX, 0)],
        vec![build_special(NumericSign::PositiveInfinity)],
        vec![build_special(NumericSign::NotANumber)],
    ];
    assert_eq!(check_order(KeyKind::Numeric, &groups), 4);
}

#[test]
fn text_keys_are_ambiguous_only_where_they_are_truncated() {
    let texts = [
        "",
        "\0",
        "123456789012345",
        "1234567890123450",
        "1234567890123451",
        "B",
        "a",
        "a ",
        "é",
    ];
    let groups = texts.map(|text| vec![Datum::Bytes(pack_varlena(text.as_bytes()))]);
    assert_eq!(check_order(KeyKind::Text, &groups), 1);
}

#[test]
fn bounds_are_exact_for_the_image_and_close_for_each_row_group() {
    let descriptor = build_descriptor(vec![build_column(INT8, 8, -1)]);
    let build_page = |block: i64| {
        let numbers = (block * 200..).take(200);
        let rows = numbers.map(|number| vec![Some(number.to_le_bytes().to_vec())]);
        build_committed_page(&descriptor.columns, &Vec::from_iter(rows))
    };
    let pages = Vec::from_iter((0..500).map(build_page));
    let summary = encode_and_open(&descriptor, &pages).1.unwrap().summary;
    let column = summary.open_column(0, &descriptor.columns[0]).unwrap();
    let ranges =
        [None, Some(0), Some(1)].map(|index| column.get_statistics(index).keys.to_words().unwrap());
    assert_eq!(ranges, [0..=99_999, 0..=63_732, 63_342..=99_999]);
    let altered_column = build_column(FLOAT8, 8, -1);
    let column = summary.open_column(0, &altered_column).unwrap();
    assert_eq!(column.get_statistics(None).keys, KeyRange::FULL);
}
