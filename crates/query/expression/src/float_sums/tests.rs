use lakeshared_plan::DataType::{Float4, Float8};
use lakeshared_plan::ScanError;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{FloatState, FloatSums};

fn merge_states(states: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let (mut sums, mut output) = (FloatSums::new(true), Vec::new());
    sums.set_group_count(1);
    for state in states {
        sums.add_state(0, &state).unwrap();
    }
    sums.encode_state(0, true, &mut output);
    output
}

fn add_floats(values: &[f64]) -> FloatState {
    let states = values.iter().map(|value| value.to_ne_bytes().to_vec());
    FloatState::decode(&merge_states(states)).unwrap()
}

#[test]
fn a_sum_of_two_values_equals_their_ieee_sum() {
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..100_000 {
        // The operands differ in the sign, the mantissa and some low bits of the exponent.
        let bits: u64 = random.random();
        let difference =
            random.random::<u64>() & (1 << 63 | u64::MAX >> random.random_range(4..16));
        let doubles = [bits, bits ^ difference].map(f64::from_bits);
        let singles = [bits, bits ^ difference].map(|bits| f32::from_bits((bits >> 32) as u32));
        for (data_type, values, expected) in [
            (Float8, doubles, doubles[0] + doubles[1]),
            (
                Float4,
                singles.map(f64::from),
                (singles[0] + singles[1]).into(),
            ),
        ] {
            match add_floats(&values).compute_sum(data_type) {
                Ok(sum) if expected.is_nan() => assert!(sum.is_nan()),
                Ok(sum) => assert_eq!(sum.to_bits(), expected.to_bits(), "{values:?}"),
                Err(_) => assert!(expected.is_infinite(), "{values:?}"),
            }
        }
    }
}

#[test]
fn special_values_follow_ieee_addition() {
    const INFINITY: f64 = f64::INFINITY;
    for (values, expected) in [
        (&[-0.0, -0.0][..], -0.0),
        (&[-0.0, 0.0], 0.0),
        (&[-1.0, 1.0, -0.0], 0.0),
        (&[1e300, 5e-324, -1e300], 5e-324),
        (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
        (&[INFINITY, 1.0], INFINITY),
        (&[INFINITY, -INFINITY], f64::NAN),
        (&[-f64::NAN, -INFINITY], f64::NAN),
    ] {
        let sum = add_floats(values).compute_sum(Float8).unwrap();
        assert_eq!(sum.to_bits(), expected.to_bits(), "{values:?}");
    }
    for (data_type, value) in [(Float8, f64::MAX), (Float4, f32::MAX.into())] {
        let result = add_floats(&[value; 2]).compute_sum(data_type);
        assert!(matches!(result, Err(ScanError::Sql { sqlstate, .. }) if sqlstate == "22003"));
    }
}

#[test]
fn squared_deviations_lose_no_digits_to_a_large_mean() {
    let sum_deviations = |values: &[f64]| add_floats(values).sum_squared_deviations();
    assert_eq!(sum_deviations(&[1e15, 1e15, 1e15 + 1.0]), 2.0 / 3.0);
    assert_eq!(sum_deviations(&[-1.5, 2.5]), 8.0);
    assert_eq!(sum_deviations(&[0.1; 1000]), 0.0);
    assert_eq!(sum_deviations(&[1e-300, 0.0]), 0.0);
    assert!(sum_deviations(&[f64::INFINITY]).is_nan());
}

#[test]
fn a_regression_state_has_the_elements_of_postgres() {
    let points = [[-2.0, 1.0], [-4.0, 2.0], [-9.0, 6.0f64]];
    let state = merge_states(points.map(|point| bytemuck::bytes_of(&point).to_vec()));
    let array = FloatState::decode(&state)
        .unwrap()
        .encode_regression_array();
    let elements: [f64; 6] = bytemuck::pod_read_unaligned(&array[24..]);
    assert_eq!(elements, [3.0, 9.0, 14.0, -15.0, 26.0, -19.0]);
}

#[test]
fn a_state_is_independent_of_order_and_partitioning() {
    let mut random = SmallRng::seed_from_u64(2);
    for input_bytes in [8, 16] {
        let mut inputs: Vec<Vec<u8>> = (0..5000)
            .map(|_| (0..input_bytes).map(|_| random.random()).collect())
            .collect();
        let expected = merge_states(inputs.clone());
        for part_size in [1, 7, 1000] {
            inputs.shuffle(&mut random);
            let parts = inputs
                .chunks(part_size)
                .map(|part| merge_states(part.to_vec()));
            assert_eq!(merge_states(parts), expected);
        }
    }
}

#[test]
fn a_malformed_state_is_an_error() {
    for state in [&[][..], &[1; 17], &[0; 18], &[0xff; 18], &[0; 36]] {
        assert!(FloatState::decode(state).is_err());
    }
}
