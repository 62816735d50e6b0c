//! The bounds and null counts of columns, with which scans skip images.
//!
//! Values are compared through *keys*: integers that never decrease as the value increases in
//! PostgreSQL's order (for text, in byte order). An even key belongs to values that are all equal. An
//! odd key is truncated, and different values can share it.

use std::ops::RangeInclusive;

use lakeshared_pgformat::numeric::{Numeric, NumericSign};
use lakeshared_pgformat::tuple::read_word;
use lakeshared_pgformat::varlena::{Varlena, is_external};
use lakeshared_types::{ColumnDescriptor, Datum, type_oids};
use serde::{Deserialize, Serialize};

use crate::codec::Codec;
use crate::overflow::OverflowValue;
use crate::plain::PlainColumn;
use crate::row_index::LiveRows;
use crate::values::append_decimal;

/// The key of a byte string holds this many of its bytes, and then twice its length.
const PREFIX_LENGTH: usize = 15;
/// A row group's range is stored in steps of this part of the image's range.
const STEP_COUNT: u128 = 256;

/// Keys are comparable only within one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    /// A pass-by-value type, ordered as a signed integer.
    Word,
    Float4,
    Float8,
    Numeric,
    Text,
    Uuid,
}

impl KeyKind {
    pub fn select(column: &ColumnDescriptor) -> Option<KeyKind> {
        match Codec::select(column) {
            Codec::Float => Some(KeyKind::Float4),
            Codec::Double => Some(KeyKind::Float8),
            Codec::Decimal { .. } | Codec::WideDecimal { .. } => Some(KeyKind::Numeric),
            Codec::Payload if column.type_oid == type_oids::NUMERIC => Some(KeyKind::Numeric),
            Codec::Text => Some(KeyKind::Text),
            Codec::Uuid => Some(KeyKind::Uuid),
            Codec::Payload | Codec::Raw => None,
            _ => Some(KeyKind::Word),
        }
    }

    /// Returns no key for NULL, and all keys if the value is unknown.
    pub fn locate_datum(self, datum: &Datum) -> KeyRange {
        match datum {
            Datum::Null => KeyRange::EMPTY,
            Datum::Word(word) => KeyRange::from_key(self.compute_word_key(*word)),
            Datum::Bytes(bytes) => self.locate_attribute(bytes),
        }
    }

    fn locate_attribute(self, attribute: &[u8]) -> KeyRange {
        let compute_key = || match self {
            KeyKind::Uuid => self.compute_payload_key(attribute),
            KeyKind::Text | KeyKind::Numeric => {
                self.compute_payload_key(&Varlena::parse(attribute).ok()?.get_payload().ok()??)
            }
            _ => Some(self.compute_word_key(read_word(attribute))),
        };
        compute_key().map_or(KeyRange::FULL, KeyRange::from_key)
    }

    #[inline]
    fn compute_word_key(self, word: i64) -> i128 {
        2 * i128::from(match self {
            KeyKind::Float4 => rank_float(f32::from_bits(word as u32).into()),
            KeyKind::Float8 => rank_float(f64::from_bits(word as u64)),
            _ => word,
        })
    }

    #[inline]
    fn compute_payload_key(self, payload: &[u8]) -> Option<i128> {
        if self == KeyKind::Numeric {
            return Numeric::parse(payload).ok().map(compute_numeric_key);
        }
        let (mut key, length) = ([0; PREFIX_LENGTH + 1], payload.len().min(PREFIX_LENGTH));
        key[..length].copy_from_slice(&payload[..length]);
        key[PREFIX_LENGTH] = 2 * length as u8 + u8::from(payload.len() > length);
        Some(i128::from_be_bytes(key) ^ i128::MIN)
    }
}

/// All NaNs are equal and above infinity, and the two zeros are equal.
#[inline]
fn rank_float(value: f64) -> i64 {
    match value.abs().to_bits() as i64 {
        _ if value.is_nan() => i64::MAX,
        magnitude if value < 0.0 => -magnitude,
        magnitude => magnitude,
    }
}

/// The key is exact to four decimal places. NaN shares its key with infinity and with huge values.
fn compute_numeric_key(numeric: Numeric<'_>) -> i128 {
    const BASE: i128 = 10_000;
    let (mut digits, mut magnitude) = (numeric.list_digits(), 0_i128);
    for _ in -1..=numeric.weight {
        let digit = digits.next().unwrap_or(0).into();
        magnitude = magnitude.saturating_mul(BASE).saturating_add(digit);
        if magnitude == i128::MAX {
            break;
        }
    }
    let key = magnitude.saturating_mul(2) | i128::from(digits.any(|digit| digit != 0));
    match numeric.sign {
        NumericSign::Positive => key,
        NumericSign::Negative => -key,
        NumericSign::NotANumber | NumericSign::PositiveInfinity => i128::MAX,
        NumericSign::NegativeInfinity => -i128::MAX,
    }
}

/// The keys from `min` through `max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    min: i128,
    max: i128,
}

impl KeyRange {
    pub const EMPTY: KeyRange = KeyRange {
        min: i128::MAX,
        max: i128::MIN,
    };
    pub const FULL: KeyRange = KeyRange {
        min: i128::MIN,
        max: i128::MAX,
    };

    fn from_key(key: i128) -> KeyRange {
        KeyRange { min: key, max: key }
    }

    /// For [`KeyKind::Word`].
    pub fn from_words(min: i64, max: i64) -> KeyRange {
        let [min, max] = [min, max].map(|word| KeyKind::Word.compute_word_key(word));
        KeyRange { min, max }
    }

    /// For [`KeyKind::Word`]. Returns `None` for an empty or full range.
    pub fn to_words(self) -> Option<RangeInclusive<i64>> {
        Some((self.min >> 1).try_into().ok()?..=(self.max >> 1).try_into().ok()?)
    }

    pub fn is_empty(self) -> bool {
        self.min > self.max
    }

    #[inline]
    pub(crate) fn extend_range(&mut self, other: KeyRange) {
        (self.min, self.max) = (self.min.min(other.min), self.max.max(other.max));
    }

    /// Tells whether a value in this range can equal one in `other`.
    pub fn may_be_equal(self, other: KeyRange) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }

    /// Tells whether a value in this range can be less than one in `other`.
    pub fn may_be_less(self, other: KeyRange) -> bool {
        let shares_truncated_key = self.min == other.max && self.min & 1 == 1;
        !self.is_empty() && !other.is_empty() && (self.min < other.max || shares_truncated_key)
    }

    fn get_step_size(self) -> u128 {
        self.max.abs_diff(self.min) / STEP_COUNT + 1
    }

    /// Returns the first and last step of this range that `part` touches.
    fn find_steps(self, part: KeyRange) -> [u8; 2] {
        let find_step = |key: i128| (key.abs_diff(self.min) / self.get_step_size()) as u8;
        match part.is_empty() {
            true => [0, 0],
            false => [part.min, part.max].map(find_step),
        }
    }

    fn select_steps(self, [first, last]: [u8; 2]) -> KeyRange {
        let size = self.get_step_size();
        let get_key = |offset| self.min.saturating_add_unsigned(offset);
        KeyRange {
            min: get_key(size * u128::from(first)),
            max: get_key(size * u128::from(last) + (size - 1)).min(self.max),
        }
    }
}

/// Describes an attribute of an image's live rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnStatistics {
    /// It is an upper bound if the column was stored as another type.
    pub null_count: usize,
    /// Contains the key of each other value, in the kind that [`KeyKind::select`] returns. It is
    /// empty if there is no such value.
    pub keys: KeyRange,
}

/// Covers only the live rows that have the attribute. The others get the reader's missing value.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredStatistics {
    pub(crate) kind: Option<KeyKind>,
    pub(crate) missing_count: usize,
    pub(crate) null_count: usize,
    pub(crate) has_external_datums: bool,
    keys: StoredKeys,
}

#[derive(Serialize, Deserialize)]
enum StoredKeys {
    Empty,
    Full,
    /// The image's range, and each row group's steps in it.
    Bounded(KeyRange, Vec<[u8; 2]>),
}

impl StoredStatistics {
    /// Without `row_group`, it returns the range of the whole image.
    pub(crate) fn get_keys(&self, row_group: Option<usize>) -> KeyRange {
        match &self.keys {
            StoredKeys::Empty => KeyRange::EMPTY,
            StoredKeys::Full => KeyRange::FULL,
            StoredKeys::Bounded(keys, steps) => (row_group.and_then(|index| steps.get(index)))
                .map_or(*keys, |&steps| keys.select_steps(steps)),
        }
    }
}

pub(crate) struct StatisticsBuilder {
    attribute_index: usize,
    codec: Codec,
    statistics: StoredStatistics,
    row_group_keys: Vec<KeyRange>,
}

impl StatisticsBuilder {
    pub(crate) fn new(attribute_index: usize, column: &ColumnDescriptor) -> StatisticsBuilder {
        StatisticsBuilder {
            attribute_index,
            codec: Codec::select(column),
            statistics: StoredStatistics {
                kind: KeyKind::select(column),
                missing_count: 0,
                null_count: 0,
                has_external_datums: false,
                keys: StoredKeys::Full,
            },
            row_group_keys: Vec::new(),
        }
    }

    pub(crate) fn add_row_group(
        &mut self,
        values: &PlainColumn,
        overflow: &[OverflowValue],
        live_rows: &LiveRows,
    ) {
        let (statistics, codec) = (&mut self.statistics, self.codec);
        // Converting only the extreme decimals to keys saves time.
        let (mut keys, mut decimals) = (KeyRange::EMPTY, KeyRange::EMPTY);
        for (rows, attribute_count) in live_rows.list_ranges() {
            if usize::from(attribute_count) <= self.attribute_index {
                statistics.missing_count += rows.len();
                continue;
            }
            for row in rows {
                if let Ok(index) = overflow.binary_search_by_key(&row, |value| value.0 as usize) {
                    let attribute = &overflow[index].1;
                    statistics.has_external_datums |= is_external(attribute);
                    let locate = |kind: KeyKind| kind.locate_attribute(attribute);
                    keys.extend_range(statistics.kind.map_or(KeyRange::FULL, locate));
                    continue;
                }
                match (statistics.kind, codec) {
                    _ if values.is_null[row] => statistics.null_count += 1,
                    (None, _) => keys = KeyRange::FULL,
                    (_, Codec::Decimal { .. }) => {
                        decimals.extend_range(KeyRange::from_key(values.words[row].into()));
                    }
                    (_, Codec::WideDecimal { .. }) => {
                        let bytes = values.get_bytes(row).try_into().unwrap_or_default();
                        decimals.extend_range(KeyRange::from_key(i128::from_be_bytes(bytes)));
                    }
                    (Some(kind), Codec::Text | Codec::Payload | Codec::Uuid) => {
                        let key = kind.compute_payload_key(values.get_bytes(row));
                        keys.extend_range(key.map_or(KeyRange::FULL, KeyRange::from_key));
                    }
                    (Some(kind), _) => {
                        let key = kind.compute_word_key(
                            values.words[row].wrapping_sub(codec.get_epoch_offset()),
                        );
                        keys.extend_range(KeyRange::from_key(key));
                    }
                }
            }
        }
        if let Codec::Decimal { scale, .. } | Codec::WideDecimal { scale, .. } = codec
            && !decimals.is_empty()
        {
            for value in [decimals.min, decimals.max] {
                let mut datum = Vec::new();
                append_decimal(&mut datum, value, scale);
                keys.extend_range(KeyKind::Numeric.locate_attribute(&datum));
            }
        }
        self.row_group_keys.push(keys);
    }

    pub(crate) fn finish_statistics(self) -> StoredStatistics {
        let mut keys = KeyRange::EMPTY;
        (self.row_group_keys.iter()).for_each(|&part| keys.extend_range(part));
        let steps = self
            .row_group_keys
            .iter()
            .map(|&part| keys.find_steps(part));
        StoredStatistics {
            keys: match keys {
                KeyRange::EMPTY => StoredKeys::Empty,
                KeyRange::FULL => StoredKeys::Full,
                _ => StoredKeys::Bounded(keys, steps.collect()),
            },
            ..self.statistics
        }
    }
}
