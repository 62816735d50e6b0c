//! Maps key values of any comparable type to words that are equal exactly if the values are.

use std::borrow::Cow;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::quality::FixedState;
use lakeshared_columnar::{Bitmap, Bounds, DatumList, Interner, Interpretation, MAX_SCALE, Value};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::decimal::Decimal128;
use lakeshared_expression::kernels::{gather_scattered, map_values};
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::scalar::{Scalar, evaluate_scalars};
use lakeshared_expression::value::{get_content, get_power_of_ten};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;

use super::digest::shorten_key;
use super::table::mix_words;
use crate::Result;

/// The words of a dictionary with at most this many entries are cached between batches.
pub const MAX_CACHED_DICTIONARY_LEN: usize = 16_384;

/// A numeric is its own word if its mantissa at the encoder's scale lies within these bounds. The
/// words of interned numerics are above them.
const NUMERIC_WORD_BOUNDS: Bounds = Bounds {
    min: -(1 << 62),
    max: 1 << 62,
};

/// The word of a looked-up value that the encoder has not interned.
const UNKNOWN_BYTES_WORD: i64 = -1;
const UNKNOWN_NUMERIC_WORD: i64 = i64::MAX;

/// Words from different encoders are not comparable.
#[derive(Debug)]
pub struct KeyEncoder {
    data_type: DataType,
    /// The results of `shorten_key` with `uses_digests`.
    interner: Interner,
    uses_digests: bool,
    /// The total length of the values that `encode` has passed to `shorten_key`.
    content_bytes: usize,
    /// The scale of the first numeric vector.
    scale: Option<u16>,
}

/// The words of the latest dictionary's entries. Zero marks an entry that no row has used yet.
#[derive(Debug, Default)]
pub struct DictionaryCache {
    dictionary: Option<Arc<DatumList>>,
    words: Vec<i64>,
}

impl KeyEncoder {
    pub fn new(data_type: DataType) -> KeyEncoder {
        KeyEncoder {
            data_type,
            interner: Interner::default(),
            // Any long numeric can be compressed, and its canonical bytes do not show that.
            uses_digests: data_type == DataType::Numeric,
            content_bytes: 0,
            scale: None,
        }
    }

    /// Replaces the long interned values, and all later ones, by digests. No word changes.
    pub fn enable_digests(&mut self) {
        if !std::mem::replace(&mut self.uses_digests, true) {
            for content in std::mem::take(&mut self.interner).as_list().iter() {
                self.interner.intern(&shorten_key(content, true));
            }
        }
    }

    /// Returns the words of the `active` rows, and interns new values.
    pub fn encode(
        &mut self,
        vector: &Rc<Vector>,
        active: &Bitmap,
        cache: &mut DictionaryCache,
    ) -> Result<Rc<Vector>> {
        let scale = *self.scale.get_or_insert(vector.get_scale().unwrap_or(0));
        encode_vector(self.data_type, scale, vector, active, cache, |bytes| {
            if matches!(bytes, Cow::Owned(_)) {
                self.enable_digests();
            }
            self.content_bytes += bytes.len();
            Some(
                self.interner
                    .intern(&shorten_key(&bytes, self.uses_digests)),
            )
        })
    }

    /// Like `encode`, but a new value gets a word that `encode` never returns.
    pub fn look_up(&self, vector: &Rc<Vector>, active: &Bitmap) -> Result<Rc<Vector>> {
        let (scale, cache) = (self.scale.unwrap_or(0), &mut DictionaryCache::default());
        encode_vector(self.data_type, scale, vector, active, cache, |bytes| {
            self.interner
                .find_index(&shorten_key(&bytes, self.uses_digests))
        })
    }

    /// Avoids growing the index of text values up to `value_count` values.
    pub fn reserve(&mut self, value_count: usize) {
        if self.data_type == DataType::Text {
            self.interner.reserve(value_count);
        }
    }

    pub fn get_content_bytes(&self) -> usize {
        self.content_bytes
    }

    pub fn get_byte_size(&self) -> usize {
        self.interner.get_byte_size()
    }
}

/// Returns a hash of `keys` for each row, with the best bits at the top. It is the same on all nodes.
pub fn hash_keys(keys: &[Scalar], batch: &Batch<'_>, seed: u64) -> Result<Vec<u64>> {
    let mut hashes = vec![seed; batch.selection.len()];
    for (key, vector) in keys.iter().zip(evaluate_scalars(keys, batch)?) {
        hashes = mix_words(&hashes, &hash_values(key.data_type, &vector)?.values);
    }
    Ok(hashes)
}

/// Returns a word for each row. Equal values give equal words in every vector. NULL gives zero.
fn hash_values(data_type: DataType, vector: &Rc<Vector>) -> Result<Rc<Vector>> {
    let rows = Bitmap::new(vector.values.len(), true);
    if data_type == DataType::Numeric {
        return Ok(Rc::new(hash_numerics(vector, &rows)?).replace_nulls_with_zero());
    }
    if data_type == DataType::Uuid {
        let [high, low] = split_uuids(vector);
        let hashes = mix_words(&mix_words(&vec![0; rows.len()], &high.values), &low.values);
        let words = Vector::from_words(
            bytemuck::cast_slice(&hashes).to_vec(),
            vector.validity.clone(),
        );
        return Ok(Rc::new(words).replace_nulls_with_zero());
    }
    let hash_bytes =
        |bytes: Cow<'_, [u8]>| Some(FixedState::default().hash_one(&*bytes) as u32 as usize);
    let cache = &mut DictionaryCache::default();
    Ok(encode_vector(data_type, 0, vector, &rows, cache, hash_bytes)?.replace_nulls_with_zero())
}

/// Returns the `uuid` of each row. That of a NULL row is unspecified.
pub fn read_uuids(vector: &Vector) -> Vec<[i64; 2]> {
    match &vector.interpretation {
        Interpretation::Datums(datums) if datums.get_buffers().0.len() == datums.len() * 16 => {
            let (uuids, _) = datums.get_buffers().0.as_chunks::<16>();
            let entries = map_values(&vector.values, |entry| entry as u32);
            gather_scattered(uuids, &entries, bytemuck::cast)
        }
        // A NULL row can refer to an empty entry.
        interpretation => map_values(&vector.values, |entry| {
            match interpretation.get_value(entry) {
                Value::Bytes(bytes) => bytemuck::try_pod_read_unaligned(bytes).unwrap_or([0; 2]),
                _ => [0; 2],
            }
        }),
    }
}

/// Returns the two words of each `uuid`.
pub fn split_uuids(vector: &Vector) -> [Rc<Vector>; 2] {
    let pairs = read_uuids(vector);
    [0, 1].map(|index| {
        Rc::new(Vector::from_words(
            map_values(
                &pairs,
                move |pair: [i64; 2]| if index == 0 { pair[0] } else { pair[1] },
            ),
            vector.validity.clone(),
        ))
    })
}

/// A numeric that fits the `Scaled` interpretation gives its mantissa at `MAX_SCALE`, modulo 2^64.
/// The bytes are swapped, because the low bits of that product are zero.
fn hash_numerics(vector: &Vector, rows: &Bitmap) -> Result<Vector> {
    if let Some(scale) = vector.get_scale() {
        let factor = get_power_of_ten(MAX_SCALE - scale);
        let words = map_values(&vector.values, move |value| {
            value.wrapping_mul(factor).swap_bytes()
        });
        return Ok(Vector::from_words(words, vector.validity.clone()));
    }
    vector.try_map_words(rows, |row, _| {
        Ok(match CanonicalNumeric::new(vector.get_value(row))? {
            CanonicalNumeric::Scaled(mantissa, scale) => mantissa
                .wrapping_mul(get_power_of_ten(MAX_SCALE - scale))
                .swap_bytes(),
            numeric => numeric.use_bytes(|bytes| FixedState::default().hash_one(bytes) as i64),
        })
    })
}

/// The one form of all equal numerics: without trailing zeros, in the first variant that fits.
enum CanonicalNumeric {
    Scaled(i64, u16),
    Wide(Decimal128),
    Datum(Vec<u8>),
}

impl CanonicalNumeric {
    #[inline(always)]
    fn new(value: Value<'_>) -> Result<CanonicalNumeric> {
        let decimal = match Decimal128::from_value(value) {
            Some(decimal) => decimal.trim_scale(),
            None => {
                let numeric = Numeric::from_value(value)?.trim_scale();
                let Some(decimal) = numeric.to_decimal128() else {
                    return numeric.to_datum().map(CanonicalNumeric::Datum);
                };
                decimal
            }
        };
        Ok(match (decimal.mantissa.try_into(), decimal.scale.into()) {
            (Ok(mantissa), scale @ ..=MAX_SCALE) => CanonicalNumeric::Scaled(mantissa, scale),
            _ => CanonicalNumeric::Wide(decimal),
        })
    }

    #[inline(always)]
    fn use_bytes<T>(self, consume: impl FnOnce(&[u8]) -> T) -> T {
        let (mantissa, scale) = match self {
            CanonicalNumeric::Scaled(mantissa, scale) => (mantissa.into(), scale as u8),
            CanonicalNumeric::Wide(Decimal128 { mantissa, scale }) => (mantissa, scale),
            CanonicalNumeric::Datum(datum) => return consume(&datum),
        };
        // The odd length distinguishes these bytes from any numeric datum.
        let mut bytes = [scale; 17];
        bytes[..16].copy_from_slice(&mantissa.to_le_bytes());
        consume(&bytes)
    }
}

/// `find_index` maps canonical bytes to a small integer. They are owned if a text was expanded.
fn encode_vector(
    data_type: DataType,
    scale: u16,
    vector: &Rc<Vector>,
    active: &Bitmap,
    cache: &mut DictionaryCache,
    mut find_index: impl FnMut(Cow<'_, [u8]>) -> Option<usize>,
) -> Result<Rc<Vector>> {
    let is_own_word =
        vector.get_scale() == Some(scale) && NUMERIC_WORD_BOUNDS.contains(vector.bounds);
    if data_type.is_by_value() || is_own_word {
        return Ok(vector.to_sort_keys(data_type));
    }
    let mut encode_row = |row: usize| match (data_type, vector.get_value(row)) {
        (DataType::Numeric, value) => {
            encode_numeric(value, scale, |bytes| find_index(bytes.into()))
        }
        (_, value) => Ok(find_index(get_content(data_type, value)?)
            .map_or(UNKNOWN_BYTES_WORD, |index| index as i64 + 1)),
    };
    let words = match &vector.interpretation {
        Interpretation::Datums(dictionary)
            if data_type != DataType::Numeric
                && dictionary.len() <= MAX_CACHED_DICTIONARY_LEN
                && !has_distinct_entries(vector) =>
        {
            cache.encode_rows(dictionary, vector, active, encode_row)?
        }
        _ => vector.try_map_words(active, |row, _| encode_row(row))?,
    };
    Ok(Rc::new(words))
}

/// Returns true if each row has its own datum, as in a column without a dictionary.
pub fn has_distinct_entries(vector: &Vector) -> bool {
    const MIN_ROW_COUNT: usize = 256;
    vector.values.len() >= MIN_ROW_COUNT && vector.values.is_sorted_by(|left, right| left < right)
}

fn encode_numeric(
    value: Value<'_>,
    word_scale: u16,
    mut find_index: impl FnMut(&[u8]) -> Option<usize>,
) -> Result<i64> {
    let numeric = CanonicalNumeric::new(value)?;
    if let CanonicalNumeric::Scaled(mantissa, scale) = numeric
        && let Some(added_digits) = word_scale.checked_sub(scale)
        && let Some(word) = mantissa.checked_mul(get_power_of_ten(added_digits))
        && NUMERIC_WORD_BOUNDS.contains(Bounds::new(word, word))
    {
        return Ok(word);
    }
    Ok(numeric
        .use_bytes(&mut find_index)
        .map_or(UNKNOWN_NUMERIC_WORD, |index| {
            NUMERIC_WORD_BOUNDS.max + 1 + index as i64
        }))
}

/// Returns the entry of `table` for each of `codes`.
fn translate_codes(codes: &[i64], table: &[i64]) -> Vec<i64> {
    if table.len() <= 16 && Bounds::new(0, 15).contains(Bounds::from_values(table)) {
        // A table of 4-bit entries fits in one word, and a shift is much faster than a gather.
        let packed = table
            .iter()
            .rev()
            .fold(0, |packed, &entry| packed << 4 | entry as u64);
        return map_values(codes, move |code| {
            (packed.wrapping_shr((code as u32) << 2) & 15) as i64
        });
    }

    map_values(codes, move |code| table[code as usize])
}

impl DictionaryCache {
    /// Calls `encode_row` for one active row of each entry that has no word yet.
    fn encode_rows(
        &mut self,
        dictionary: &Arc<DatumList>,
        vector: &Vector,
        active: &Bitmap,
        mut encode_row: impl FnMut(usize) -> Result<i64>,
    ) -> Result<Vector> {
        if !self
            .dictionary
            .as_ref()
            .is_some_and(|cached| Arc::ptr_eq(cached, dictionary))
        {
            self.dictionary = Some(dictionary.clone());
            self.words.clear();
            self.words.resize(dictionary.len(), 0);
        }
        let entry_words = self.words.as_mut_slice();
        let entries = vector.bounds.min as usize..=vector.bounds.max as usize;
        let mut unencoded_count = entry_words[entries.clone()]
            .iter()
            .filter(|&&word| word == 0)
            .count();
        if unencoded_count > 0 {
            for row in vector.get_valid_rows(active).iter_ones() {
                let word = &mut entry_words[vector.values[row] as usize];
                if *word == 0 {
                    *word = encode_row(row)?;
                    unencoded_count -= 1;
                    if unencoded_count == 0 {
                        break;
                    }
                }
            }
        }
        let words = translate_codes(&vector.values, entry_words);
        Ok(Vector::from_bounded_words(
            words,
            Bounds::from_values(&entry_words[entries]),
            vector.validity.clone(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_columnar::StorageClass;

    use super::*;
    use crate::tests::harness::parse_numeric;

    #[test]
    fn enabling_digests_keeps_all_words() {
        let encode_texts = |encoder: &mut KeyEncoder, lengths: [usize; 5]| {
            lengths.map(|length| {
                let mut datum = Vec::new();
                lakeshared_pgformat::varlena::append_packed(&mut datum, &vec![b'a'; length]);
                let vector = Rc::new(Vector::from_value(
                    StorageClass::Varlena,
                    Value::Bytes(&datum),
                ));
                let (rows, cache) = (Bitmap::new(1, true), &mut DictionaryCache::default());
                let word = encoder.encode(&vector, &rows, cache).unwrap().values[0];
                assert_eq!(encoder.look_up(&vector, &rows).unwrap().values, [word]);
                word
            })
        };
        let encoder = &mut KeyEncoder::new(DataType::Text);
        assert_eq!(
            encode_texts(encoder, [0, 257, 47, 256, 1000]),
            [1, 2, 3, 4, 5]
        );
        encoder.enable_digests();
        assert_eq!(
            encode_texts(encoder, [1000, 999, 47, 257, 0]),
            [5, 6, 3, 2, 1]
        );
    }

    #[test]
    fn equal_numerics_have_equal_hashes_at_any_scale() {
        let hash_numeric = |text: &str| {
            let vector = Vector::from_value(StorageClass::Numeric, (&parse_numeric(text)).into());
            hash_values(DataType::Numeric, &Rc::new(vector))
                .unwrap()
                .values[0]
        };
        let mut hashes = Vec::new();
        for text in [
            "1.5",
            "-7.",
            "0.0000000000000000000001",
            "0.0000000000000000000002",
            "12345678901234567890.",
        ] {
            hashes.push(hash_numeric(text));
            for zeros in ["0", "000000000000000000000000"] {
                assert_eq!(hash_numeric(&format!("{text}{zeros}")), hash_numeric(text));
            }
        }
        assert!(hashes.windows(2).all(|pair| pair[0] != pair[1]));
    }
}
