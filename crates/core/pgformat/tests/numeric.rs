//! Seeded property tests of the conversion between numerics and scaled integers.

use lakeshared_pgformat::numeric::{Numeric, NumericSign, encode_numeric, encode_scaled};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

#[test]
fn scaled_integers_round_trip_and_rescale_exactly() {
    let mut random = StdRng::seed_from_u64(1);
    let edge_values = [
        0,
        1,
        -1,
        i128::MAX,
        i128::MIN,
        i64::MIN.into(),
        i64::MAX.into(),
    ];
    for iteration in 0..100_000 {
        let random_value = random.random::<i128>() >> random.random_range(0..128);
        let unit = 10i128.pow(random.random_range(0..9));
        let value = *edge_values
            .get(iteration % 100)
            .unwrap_or(&(random_value / unit * unit));
        let scale = random.random_range(4..300);
        let payload = encode_scaled(value, scale);
        let numeric = Numeric::parse(&payload).unwrap();
        assert_eq!(numeric.display_scale, scale);
        assert_eq!(numeric.to_scaled_i64(scale), value.try_into().ok());
        for shift in 0..=4 {
            let factor = 10i128.pow(shift.into());
            assert_eq!(
                numeric.to_scaled_i128(scale + shift),
                value.checked_mul(factor)
            );
            let quotient = (value % factor == 0).then_some(value / factor);
            assert_eq!(numeric.to_scaled_i128(scale - shift), quotient);
        }
    }
}

#[test]
fn encoding_normalizes_digits_and_rejects_overflow() {
    let encode = |weight, digits| encode_numeric(NumericSign::Negative, weight, 2, digits);
    assert_eq!(encode(2, &[0, 0, 12, 3400, 0]), Ok(encode_scaled(-1234, 2)));
    assert_eq!(encode(5, &[0, 0]), Ok(encode_scaled(0, 2)));
    assert!(encode(1 << 15, &[1]).is_err());
}
