//! Conversions between text and numbers with a 64-bit mantissa, without allocations.

use lakeshared_columnar::MAX_SCALE;

/// A sign, a decimal point and 19 digits.
const MAX_TEXT_LENGTH: usize = 21;
/// Any mantissa with this many digits fits.
const MAX_DIGIT_COUNT: usize = 18;

pub struct NumberText {
    bytes: [u8; MAX_TEXT_LENGTH],
    start: usize,
}

impl NumberText {
    /// Formats `mantissa / 10^scale` with `scale` fractional digits. `scale` is at most `MAX_SCALE`.
    #[inline]
    pub fn new(mantissa: i64, scale: u16) -> NumberText {
        debug_assert!(scale <= MAX_SCALE);
        let (mut bytes, mut start) = ([0; MAX_TEXT_LENGTH], MAX_TEXT_LENGTH);
        let mut prepend_byte = |byte| {
            start -= 1;
            bytes[start] = byte;
        };
        let (mut magnitude, mut digit_count) = (mantissa.unsigned_abs(), 0);
        while magnitude > 0 || digit_count <= scale {
            if digit_count == scale && scale > 0 {
                prepend_byte(b'.');
            }
            prepend_byte(b'0' + (magnitude % 10) as u8);
            (magnitude, digit_count) = (magnitude / 10, digit_count + 1);
        }
        if mantissa < 0 {
            prepend_byte(b'-');
        }
        NumberText { bytes, start }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

/// Returns the mantissa and the scale of an optional minus sign, digits and an optional fraction,
/// with up to 18 digits in total.
#[inline]
pub fn parse_scaled_number(text: &[u8]) -> Option<(i64, u16)> {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    if digits.len() > MAX_DIGIT_COUNT || !digits.last()?.is_ascii_digit() {
        return None;
    }
    let (mut magnitude, mut scale) = (0, 0);
    for (index, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => magnitude = magnitude * 10 + i64::from(byte - b'0'),
            b'.' if scale == 0 => scale = (digits.len() - index - 1) as u16,
            _ => return None,
        }
    }
    let sign = if digits.len() < text.len() { -1 } else { 1 };
    Some((sign * magnitude, scale))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::numeric::Numeric;

    #[test]
    fn text_equals_that_of_arbitrary_precision() {
        let magnitudes = [0, 1, 9, 10, 1050, 999_999_999_999_999_999, i64::MAX];
        let mantissas = magnitudes.into_iter().flat_map(|value| [value, -value]);
        for mantissa in mantissas.chain([i64::MIN]) {
            for scale in 0..=MAX_SCALE {
                let expected = Numeric::from_scaled(mantissa, scale).to_string();
                let text = NumberText::new(mantissa, scale);
                assert_eq!(text.as_bytes(), expected.as_bytes());
                let is_short = expected.trim_start_matches('-').len() <= MAX_DIGIT_COUNT;
                assert_eq!(
                    parse_scaled_number(text.as_bytes()),
                    is_short.then_some((mantissa, scale))
                );
            }
        }
    }

    #[test]
    fn other_syntax_is_rejected() {
        for text in [
            "", "-", ".", "1.", "1.2.3", "1..2", "--1", "+1", " 1", "1e3", "1_0",
        ] {
            assert_eq!(parse_scaled_number(text.as_bytes()), None, "{text:?}");
        }
    }
}
