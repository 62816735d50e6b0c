//! Columns hold every value losslessly, in the narrowest encoding.

use lakeshared_columnar::{
    Bitmap, Codes, Column, ColumnBuilder, Interpretation, StorageClass, Value,
};
use lakeshared_pgformat::varlena::{append_long, append_packed};
use lakeshared_types::Datum;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const CLASSES: [StorageClass; 4] = [
    StorageClass::Word,
    StorageClass::Numeric,
    StorageClass::Varlena,
    StorageClass::FixedBytes,
];

fn build_column(class: StorageClass, datums: impl IntoIterator<Item = Datum>) -> Column {
    let mut builder = ColumnBuilder::new(class);
    datums
        .into_iter()
        .for_each(|datum| builder.push_datum(&datum));
    builder.finish()
}

fn list_datums(column: &Column) -> Vec<Datum> {
    (0..column.get_row_count())
        .map(|row| column.get_value(row).to_datum())
        .collect()
}

fn encode_text(number: i64) -> Datum {
    let mut datum = Vec::new();
    append_packed(&mut datum, number.to_string().as_bytes());
    Datum::Bytes(datum)
}

fn create_toast_pointer() -> Datum {
    Datum::Bytes([[1, 18].as_slice(), &[0; 16]].concat())
}

fn generate_datums(random: &mut StdRng, class: StorageClass, row_counts: &[usize]) -> Vec<Datum> {
    let max_number = *[0, 3, 200, 60_000, 1 << 30, i64::MAX]
        .choose(random)
        .unwrap();
    let null_probability = *[0.0, 0.0, 0.1, 1.0].choose(random).unwrap();
    let special_probability = *[0.0, 0.0, 0.02].choose(random).unwrap();
    let mut not_a_number = Vec::new();
    append_long(&mut not_a_number, &[0x00, 0xc0]);
    let row_count = *row_counts.choose(random).unwrap();
    let generate_datum = |_| {
        let number = random.random_range(-max_number..=max_number);
        let create_numeric = |scale| {
            Value::Scaled {
                mantissa: number,
                scale,
            }
            .to_datum()
        };
        match (class, random.random_bool(special_probability)) {
            _ if random.random_bool(null_probability) => Datum::Null,
            (StorageClass::Word, _) => Datum::Word(number),
            (StorageClass::Numeric, false) => create_numeric(2),
            (StorageClass::Numeric, true) => {
                let specials = [
                    create_numeric(0),
                    create_numeric(40),
                    Datum::Bytes(not_a_number.clone()),
                    create_toast_pointer(),
                ];
                specials.choose(random).unwrap().clone()
            }
            (_, false) => encode_text(number),
            (_, true) => create_toast_pointer(),
        }
    };
    (0..row_count).map(generate_datum).collect()
}

#[test]
fn values_survive_building_gathering_and_serialization() {
    for seed in 0..400 {
        let (random, class) = (&mut StdRng::seed_from_u64(seed), CLASSES[seed as usize % 4]);
        let row_counts: &[usize] = if seed < 40 {
            &[20_000]
        } else {
            &[0, 1, 2, 64, 300]
        };
        let (mut merged, mut expected) = (ColumnBuilder::new(class), Vec::new());
        for _ in 0..3 {
            let datums = generate_datums(random, class, row_counts);
            let column = build_column(class, datums.clone());
            assert_eq!(list_datums(&column), datums, "seed {seed}");
            let has_pointer =
                class != StorageClass::FixedBytes && datums.contains(&create_toast_pointer());
            assert_eq!(column.has_external_datums(), has_pointer, "seed {seed}");
            assert_eq!(
                postcard::from_bytes(&postcard::to_stdvec(&column).unwrap()).as_ref(),
                Ok(&column)
            );
            assert_eq!(
                Column::from_packed_bytes(&column.to_packed_bytes()).as_ref(),
                Some(&column)
            );

            let selection: Bitmap = datums.iter().map(|_| random.random_bool(0.7)).collect();
            merged.append_rows(&column, selection.iter_ones());
            expected.extend(selection.iter_ones().map(|row| datums[row].clone()));
        }
        assert_eq!(list_datums(&merged.finish()), expected, "seed {seed}");
    }
}

#[test]
fn mutated_messages_are_rejected_or_readable() {
    let mut rejected_count = 0;
    for seed in 0..20_000 {
        let (random, class) = (&mut StdRng::seed_from_u64(seed), CLASSES[seed as usize % 4]);
        let mut bytes = postcard::to_stdvec(&build_column(
            class,
            generate_datums(random, class, &[0, 1, 9]),
        ))
        .unwrap();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..bytes.len());
            bytes[index] ^= 1 << random.random_range(0..8);
        }
        let Ok(column) = postcard::from_bytes::<Column>(&bytes) else {
            rejected_count += 1;
            continue;
        };
        let mut copy = ColumnBuilder::new(column.get_class());
        copy.append_rows(&column, 0..column.get_row_count().min(100));
        assert_eq!(
            copy.finish().get_row_count(),
            column.get_row_count().min(100)
        );
    }
    assert!(rejected_count > 1000);
}

#[test]
fn encodings_are_narrow() {
    let encode = |words: &[i64]| {
        let datums = words.iter().copied().map(Datum::Word).chain([Datum::Null]);
        build_column(StorageClass::Word, datums).get_codes().clone()
    };
    assert_eq!(encode(&[1 << 40, 1 << 40]), Codes::Constant);
    assert_eq!(encode(&[1000, 1255]), Codes::U8(vec![0, 255, 0]));
    assert_eq!(encode(&[-1, 255]), Codes::U16(vec![0, 256, 0]));
    assert_eq!(encode(&[0, 65_536]), Codes::U32(vec![0, 65_536, 0]));
    assert_eq!(
        encode(&[i64::MIN, i64::MAX]),
        Codes::U64(vec![0, u64::MAX, 0])
    );
    assert_eq!(
        *build_column(StorageClass::Word, (5..99).map(Datum::Word)).get_codes(),
        Codes::Sequence
    );

    let cents = (0..100).map(|mantissa| Value::Scaled { mantissa, scale: 2 }.to_datum());
    assert_eq!(
        *build_column(StorageClass::Numeric, cents).get_interpretation(),
        Interpretation::Scaled { scale: 2 }
    );
    let texts = build_column(
        StorageClass::Varlena,
        (0..10_000).map(|index| encode_text(index % 7)),
    );
    assert!((10_000..11_000).contains(&texts.get_byte_size()));
}

#[test]
fn long_datum_is_stored_once_after_many_distinct_ones() {
    let mut long_datum = Vec::new();
    append_long(&mut long_datum, &[b'x'; 200]);
    let repetitions = std::iter::repeat_n(Datum::Bytes(long_datum), 10_000);
    let datums = Vec::from_iter((0..10_000).map(encode_text).chain(repetitions));
    let column = build_column(StorageClass::Varlena, datums.clone());
    assert!(list_datums(&column) == datums);
    assert!(column.get_byte_size() < 1 << 20);
}

#[test]
fn temporary_column_stores_a_very_long_datum_once() {
    let mut long_datum = Vec::new();
    append_long(&mut long_datum, &[b'x'; 4000]);
    let repetitions = std::iter::repeat_n(Datum::Bytes(long_datum), 1000);
    let mut builder = ColumnBuilder::new_temporary(StorageClass::Varlena);
    for datum in (0..10_000).map(encode_text).chain(repetitions) {
        builder.push_datum(&datum);
    }
    assert!(builder.finish().get_byte_size() < 1 << 20);
}

#[test]
fn constant_columns_repeat_their_datum() {
    for datum in [Datum::Null, encode_text(5)] {
        let column = Column::from_constant(StorageClass::Varlena, &datum, 70);
        assert_eq!(list_datums(&column), vec![datum; 70]);
    }
}

#[test]
fn bitmap_operations_match_boolean_vectors() {
    let random = &mut StdRng::seed_from_u64(1);
    for len in [0, 1, 63, 64, 65, 200] {
        let [left, right] = [0.2, 0.8].map(|density| {
            (0..len)
                .map(|_| random.random_bool(density))
                .collect::<Vec<bool>>()
        });
        let create = |get_bit: &dyn Fn(usize) -> bool| (0..len).map(get_bit).collect::<Bitmap>();
        let combine = |operation: fn(&mut Bitmap, &Bitmap)| {
            let mut bitmap = create(&|index| left[index]);
            operation(&mut bitmap, &create(&|index| right[index]));
            bitmap
        };
        assert_eq!(
            combine(Bitmap::intersect),
            create(&|index| left[index] && right[index])
        );
        assert_eq!(
            combine(Bitmap::unite),
            create(&|index| left[index] || right[index])
        );
        assert_eq!(
            combine(Bitmap::subtract),
            create(&|index| left[index] && !right[index])
        );

        let bitmap = create(&|index| left[index]);
        let ones: Vec<usize> = (0..len).filter(|&index| left[index]).collect();
        assert_eq!(
            (bitmap.count_ones(), bitmap.iter_ones().collect()),
            (ones.len(), ones)
        );
        let reversed_indexes: Vec<u32> = (0..len as u32).rev().collect();
        assert_eq!(
            bitmap.gather(&reversed_indexes),
            create(&|index| left[len - 1 - index])
        );
        assert_eq!(
            bitmap.copy_range(0..len / 2),
            left[..len / 2].iter().copied().collect()
        );
        assert_eq!(Bitmap::new(len, true).count_ones(), len);
    }
}

#[test]
fn temporary_builder_shares_a_dictionary_until_another_one_follows() {
    let create_column = |first_byte: u8| {
        let mut builder = ColumnBuilder::new(StorageClass::FixedBytes);
        for row in 0..200u8 {
            match row % 4 {
                0 => builder.push_null(),
                index => builder.push_datum_bytes(&[first_byte, index]),
            }
        }
        builder.finish()
    };
    let columns = [2, 4].map(create_column);
    for (indexes, is_shared) in [([0, 0], true), ([0, 1], false)] {
        let mut builder = ColumnBuilder::new_temporary(StorageClass::FixedBytes);
        (indexes.iter()).for_each(|&index| builder.append_range(&columns[index], 0..200));
        let actual = builder.finish();
        let interpretation = actual.get_interpretation();
        assert_eq!(
            interpretation.is_identical(columns[0].get_interpretation()),
            is_shared
        );
        for row in 0..400 {
            assert_eq!(
                actual.get_value(row),
                columns[indexes[row / 200]].get_value(row % 200)
            );
        }
    }
}

#[test]
fn packing_is_exact_and_uses_the_structure_of_the_values() {
    type Generator = fn(i64, i64) -> i64;
    // Each generator maps a row's index and a random number to its value.
    let cases: [(Generator, usize); 8] = [
        (|_, number| number, 64),
        (|_, number| number & 0x1fff, 13),
        (|_, number| number >> 24, 40),
        (|_, number| (number & 0xff) * 1_000_000, 8),
        (|row, number| row * 7_777_777 + (number & 15), 5),
        (|row, _| i64::MAX - row * 100_003 / 7, 2),
        (|row, _| (row / 50).wrapping_mul(0x5851_f42d_4c95_7f2d), 3),
        (
            |_, number| if number % 50 == 0 { number >> 56 } else { 0 },
            2,
        ),
    ];
    let random = &mut StdRng::seed_from_u64(1);
    for (index, (generate_value, bit_count)) in cases.into_iter().enumerate() {
        for row_count in [1, 2, 63, 64, 65, 255, 256, 257, 1000, 65_536] {
            let values = (0..row_count).map(|row| generate_value(row as i64, random.random()));
            let values = Vec::from_iter(values);
            for shift in [0, 32, 48, 56] {
                let values = Vec::from_iter(values.iter().map(|value| value << shift >> shift));
                let column = Column::from_integers(&values, None, None);
                let content = column.to_packed_bytes();
                assert!(
                    shift > 0
                        || content.len() <= 100 + bit_count * 32 + row_count * (bit_count + 1) / 8
                        || row_count <= 1000,
                    "case {index}: {}",
                    content.len()
                );
                assert_eq!(
                    Column::from_packed_bytes(&content[..content.len() - 1]),
                    None
                );
                assert_eq!(Column::from_packed_bytes(&content), Some(column));
            }
        }
    }
}
