//! Compares the vector kernels with [`Numeric`], which is checked against PostgreSQL's results.

use std::rc::Rc;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::ArithmeticOperator::{Add, Divide, Modulo, Multiply, Subtract};
use lakeshared_plan::DataType;
use rand::prelude::*;

use super::{ConstantDivisors, Decimals, WideDecimals, WideSums, divide_narrow};
use crate::kernels::build_mask;
use crate::numeric::{Direction, Numeric};
use crate::vector::Vector;

const ROW_COUNT: usize = 150;

/// Set `DECIMAL_SEED_COUNT` for a longer run.
fn list_generators() -> impl Iterator<Item = SmallRng> {
    let seed_count = std::env::var("DECIMAL_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    (0..seed_count).map(SmallRng::seed_from_u64)
}

/// Long runs of 0 and 9 provoke carries, ties and wrong estimates.
fn generate_numeric(random: &mut SmallRng, digit_count: usize, scale: usize) -> Numeric {
    let alphabet = *[
        &b"0123456789"[..],
        b"0123456789",
        b"9",
        b"00000001",
        b"09",
        b"0005",
        b"499",
    ]
    .choose(random)
    .unwrap();
    let zero_count = random.random_range(0..=digit_count + scale) * random.random_range(0..2);
    let mut digits: String = (0..digit_count + scale)
        .map(|index| {
            if index < zero_count {
                '0'
            } else {
                char::from(*alphabet.choose(random).unwrap())
            }
        })
        .collect();
    digits.insert(digit_count, '.');
    let sign = if random.random() { "-" } else { "" };
    Numeric::parse_decimal(&format!("{sign}0{digits}")).unwrap()
}

fn generate_operand(random: &mut SmallRng) -> (Decimals, Vec<Numeric>) {
    let limit = *[4, 9, 9, 13, 30, 130].choose(random).unwrap();
    let [digit_count, max_scale] = [(); 2].map(|()| random.random_range(0..=limit));
    let (min_scale, has_special_values) = (
        max_scale * random.random_range(0..2),
        random.random_ratio(1, 8),
    );
    let mut values: Vec<Numeric> = (0..ROW_COUNT)
        .map(|_| match random.random_range(0..40) {
            0 if has_special_values => Numeric::NotANumber,
            1 if has_special_values => Numeric::NegativeInfinity,
            _ => {
                let scale = random.random_range(min_scale..=max_scale);
                generate_numeric(random, digit_count, scale)
            }
        })
        .collect();
    if random.random_ratio(1, 6) {
        values = vec![values[0].clone(); ROW_COUNT];
    }
    // These quotients have fewer limbs than their display scales need.
    let (decimals, divisor) = (create_decimals(&values), Numeric::from_scaled(100, 0));
    if let (Decimals::Narrow(left), Decimals::Narrow(right)) = (
        &decimals,
        create_decimals(&vec![divisor.clone(); ROW_COUNT]),
    ) && let Some(quotients) = divide_narrow(left, &right, &Bitmap::new(ROW_COUNT, true))
        && random.random_ratio(1, 3)
    {
        let expected = values
            .iter()
            .map(|value| value.apply(Divide, &divisor).unwrap());
        return (Decimals::Wide(quotients), expected.collect());
    }
    (decimals, values)
}

fn create_decimals(values: &[Numeric]) -> Decimals {
    let rows = Bitmap::new(values.len(), true);
    let vector = Vector::try_from_rows(DataType::Numeric, &rows, |row, builder| {
        values[row].append_to(builder)
    });
    Decimals::from_vector(Rc::new(vector.unwrap()), &rows).unwrap()
}

#[track_caller]
fn assert_values(actual: &WideDecimals, expected: &[Numeric], rows: &Bitmap) {
    let vector = actual.to_vector(rows).unwrap();
    let floats = actual.list_nearest_floats(rows.len());
    for row in rows.iter_ones() {
        assert_eq!(actual.get_numeric(row), expected[row]);
        assert_eq!(
            Numeric::from_value(vector.get_value(row)).unwrap(),
            expected[row]
        );
        let expected_float: f64 = expected[row].to_string().parse().unwrap();
        assert!(floats[row].is_nan() || floats[row].to_bits() == expected_float.to_bits());
    }
}

#[test]
fn chains_of_operations_equal_arbitrary_precision() {
    for mut random in list_generators() {
        let (values, mut expected) = generate_operand(&mut random);
        let (mut values, mut rows) = (values.into_wide(), Bitmap::new(ROW_COUNT, true));
        for _ in 0..4 {
            let (right, right_values) = generate_operand(&mut random);
            let signs = values.compare_rows(&right.clone().into_wide(), &rows);
            let operator = *[Add, Subtract, Multiply, Divide, Divide, Modulo]
                .choose(&mut random)
                .unwrap();
            let old_rows = rows.clone();
            for row in old_rows.iter_ones() {
                let ordering = expected[row].compare(&right_values[row]);
                assert_eq!(signs[row].partial_cmp(&0.0), Some(ordering));
                match expected[row].apply(operator, &right_values[row]) {
                    Ok(result) => expected[row] = result,
                    Err(_) => rows.set(row, false),
                }
            }
            let result = values.apply_operator(operator, &right, &old_rows);
            assert_eq!(result.is_ok(), rows == old_rows);
            values = values.apply_operator(operator, &right, &rows).unwrap();
            assert_values(&values, &expected, &rows);
        }
    }
}

#[test]
fn narrow_quotients_equal_arbitrary_precision() {
    let mut division_count = 0;
    for mut random in list_generators() {
        let [mut dividends, mut divisors] = [(); 2].map(|()| {
            let (digit_count, scale) = (random.random_range(0..12), random.random_range(0..9));
            Vec::from_iter(
                (0..ROW_COUNT).map(|_| generate_numeric(&mut random, digit_count, scale)),
            )
        });
        // These quotients end in 5, so some lie halfway between two results.
        for exponent in 0..random.random_range(0..40) {
            dividends[exponent] = Numeric::from_scaled(random.random_range(-99_999..99_999), 0);
            divisors[exponent] = Numeric::from_scaled(1_i64 << exponent, 0);
        }
        if random.random() {
            let divisor = *[1, 2, 4, 8, 25, 100, 1000, 1_000_000]
                .choose(&mut random)
                .unwrap();
            divisors.fill(Numeric::from_scaled(divisor, random.random_range(0..3)));
        }
        let quotients = Vec::from_iter(
            dividends
                .iter()
                .zip(&divisors)
                .map(|(left, right)| left.apply(Divide, right)),
        );
        let rows = build_mask(&Vec::from_iter(&quotients), Result::is_ok);
        if let [Decimals::Narrow(left), Decimals::Narrow(right)] =
            [&dividends, &divisors].map(|side| create_decimals(side))
            && let Some(actual) = divide_narrow(&left, &right, &rows)
        {
            let expected = quotients
                .into_iter()
                .map(|quotient| quotient.unwrap_or(Numeric::NotANumber));
            assert_values(&actual, &Vec::from_iter(expected), &rows);
            division_count += 1;
        }
    }
    assert!(division_count > 50);
}

#[test]
fn residues_give_the_sum_of_quotients_by_constants() {
    const DIVISORS: [i64; 12] = [1, 3, 4, 7, 12, 100, 100, 365, 1000, 1200, 36_525, 9999];
    let mut sum_count = 0;
    for mut random in list_generators() {
        let divisors = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
            (
                *DIVISORS.choose(&mut random).unwrap(),
                random.random_range(0..3),
            )
        }));
        let (digit_count, max_scale) = (random.random_range(0..10), random.random_range(0..7));
        let values = Vec::from_iter(
            (0..ROW_COUNT)
                .map(|row| generate_numeric(&mut random, digit_count, max_scale.min(row))),
        );
        let Decimals::Narrow(dividends) = create_decimals(&values) else {
            continue;
        };
        if let Some(chain) = ConstantDivisors::new(max_scale as u16, &divisors)
            && let Some((small_residues, residues)) = chain.compute_residues(&dividends)
        {
            let divide = |value: Numeric, &(mantissa, scale): &(i64, u16)| {
                value
                    .apply(Divide, &Numeric::from_scaled(mantissa, scale))
                    .unwrap()
            };
            for (row, scale) in residues.get_display_scales().into_iter().enumerate() {
                let actual = chain.compose_sum(
                    dividends.values[row],
                    [
                        small_residues.as_ref().map_or(0, |small| small.values[row]),
                        residues.values[row],
                    ],
                    scale as i32,
                );
                assert_eq!(actual, divisors.iter().fold(values[row].clone(), divide));
            }
            sum_count += 1;
        }
    }
    assert!(sum_count > 50);
}

#[test]
fn rounding_equals_arbitrary_precision() {
    for mut random in list_generators() {
        let ((values, inputs), rows) =
            (generate_operand(&mut random), Bitmap::new(ROW_COUNT, true));
        for direction in [
            Direction::Nearest,
            Direction::Down,
            Direction::Up,
            Direction::Zero,
        ] {
            let scale = random.random_range(-26..38);
            let round = |value: &Numeric| value.clone().round_toward(direction, scale);
            let results = values
                .clone()
                .into_wide()
                .round_toward(direction, scale, &rows);
            assert_values(
                &results.unwrap(),
                &Vec::from_iter(inputs.iter().map(round)),
                &rows,
            );
        }
    }
}

#[test]
fn blended_and_gathered_rows_keep_their_values() {
    for mut random in list_generators() {
        let [(target, mut expected), (source, source_values)] =
            [(); 2].map(|()| generate_operand(&mut random));
        let rows = Bitmap::from_words(random.random::<[u64; 3]>().into(), ROW_COUNT);
        let indexes: Vec<u32> = (0..ROW_COUNT as u32).rev().collect();
        let mut target = target.into_wide();
        target.copy_rows(source.into_wide().gather(&indexes), &rows);
        for row in rows.iter_ones() {
            expected[row] = source_values[indexes[row] as usize].clone();
        }
        assert_values(&target, &expected, &Bitmap::new(ROW_COUNT, true));
    }
}

#[test]
fn converted_floats_equal_their_text() {
    for mut random in list_generators() {
        let (_, values) = generate_operand(&mut random);
        let floats = Vec::from_iter(
            values
                .iter()
                .map(|value| value.to_string().parse().unwrap()),
        );
        let rows = Bitmap::new(ROW_COUNT, true);
        for digit_count in [6, 15] {
            let expected = floats
                .iter()
                .map(|&float| Numeric::from_float(float, digit_count));
            let actual = WideDecimals::from_floats(&floats, digit_count, None, &rows);
            assert_values(&actual, &Vec::from_iter(expected), &rows);
        }
    }
}

#[test]
fn group_sums_equal_arbitrary_precision() {
    for mut random in list_generators() {
        let (mut sums, mut expected) = (WideSums::default(), Vec::new());
        for group_count in [1, 3, 60] {
            let (values, inputs) = generate_operand(&mut random);
            let values = values.into_wide();
            let groups = [(); ROW_COUNT].map(|()| random.random_range(0..group_count as u32));
            let mut rows = Bitmap::from_words(random.random::<[u64; 3]>().into(), ROW_COUNT);
            values
                .overflows
                .keys()
                .for_each(|&row| rows.set(row, false));
            sums.add_rows(&values, &groups, group_count, &rows);
            expected.resize(group_count, Numeric::from_scaled(0, 0));
            for row in rows.iter_ones() {
                expected[groups[row] as usize] = expected[groups[row] as usize].add(&inputs[row]);
            }
            let actual = (0..group_count).map(|group| sums.get_numeric(group));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}

#[test]
fn a_sum_of_many_full_limbs_does_not_overflow() {
    let value = Numeric::parse_decimal(&format!("{0}.{0}", "9".repeat(24))).unwrap();
    let values = create_decimals(&vec![value.clone(); 4000]).into_wide();
    let mut sums = WideSums::default();
    for _ in 0..2500 {
        sums.add_rows(&values, &[0; 4000], 1, &Bitmap::new(4000, true));
    }
    let expected = value.apply(Multiply, &Numeric::from_scaled(10_000_000, 0));
    assert_eq!(sums.get_numeric(0), expected.unwrap());
}
