//! The index over a join's build side.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column};

use crate::batch::split_into_batches;
use crate::chunk::Chunk;
use crate::context::Reservation;
use crate::expression::{Scalar, evaluate_scalars};
use crate::kernels::{build_mask, collect_indexes, map_values};
use crate::keys::{DictionaryCache, KeyEncoder, KeyList, KeyTable};
use crate::vector::{Vector, list_values};
use crate::{ExecutionContext, Result};

pub const NO_ROW: u32 = u32::MAX;

/// A single key is indexed directly if its range has at most this many values for each row, or at
/// most `SMALL_INDEX_BYTES / 4` values.
const MAX_DIRECT_SPAN_PER_ROW: u64 = 4;
/// The corresponding limit for the ranked index, which needs 1.5 bits for each value.
const MAX_RANKED_SPAN_PER_ROW: u64 = 256;
const SMALL_INDEX_BYTES: u64 = 256 << 10;

pub struct JoinTable {
    pub columns: Vec<Arc<Column>>,
    /// The row that an outer join outputs when nothing matches. It follows the indexed rows.
    pub null_row: u32,
    /// The next row with the same key, for each row. It is `None` if the keys are unique.
    pub next_rows: Option<Vec<u32>>,
    encoders: Vec<KeyEncoder>,
    index: KeyIndex,
    /// The first row for each slot of `index`, and a final `NO_ROW`.
    first_rows: Vec<u32>,
    _reservation: Reservation,
}

/// Maps keys to slots.
enum KeyIndex {
    /// The slot is `key - bounds.min`.
    Direct {
        bounds: Bounds,
    },
    /// The slot is the number of smaller keys. The bitmap doubles as an exact pre-filter.
    Ranked {
        bounds: Bounds,
        presence: Bitmap,
        ranks: Vec<u32>,
    },
    Hashed(KeyTable),
}

/// The encoded keys of the build rows that have no NULL key.
struct BuildKeys {
    rows: Vec<u32>,
    keys: KeyList,
}

impl JoinTable {
    /// Indexes the first `row_count` rows of `build_side` by `keys`.
    pub fn build(
        build_side: &Chunk,
        row_count: usize,
        keys: &[Scalar],
        context: &ExecutionContext,
    ) -> Result<JoinTable> {
        let mut reservation = context.create_reservation();
        // This covers the encoded keys, the largest kind of index and the row chains.
        reservation.grow(row_count * (keys.len() * 16 + 64))?;
        let mut encoders: Vec<KeyEncoder> = keys
            .iter()
            .map(|key| KeyEncoder::new(key.data_type))
            .collect();
        let build_keys = encode_build_keys(build_side, row_count, keys, &mut encoders, context)?;
        reservation.grow(encoders.iter().map(KeyEncoder::get_byte_size).sum())?;
        let (index, slots, slot_count) = KeyIndex::build(&build_keys.keys, keys.len());
        let mut first_rows = vec![NO_ROW; slot_count + 1];
        let mut next_rows = vec![NO_ROW; row_count];
        for (&row, &slot) in build_keys.rows.iter().zip(&slots) {
            next_rows[row as usize] = std::mem::replace(&mut first_rows[slot as usize], row);
        }
        Ok(JoinTable {
            columns: build_side.columns.clone(),
            null_row: row_count as u32,
            next_rows: next_rows
                .iter()
                .any(|&row| row != NO_ROW)
                .then_some(next_rows),
            encoders,
            index,
            first_rows,
            _reservation: reservation,
        })
    }

    /// Returns the `active` rows that have a match, and the first matching build row of each. The
    /// build rows of other rows are unspecified.
    pub fn find_first_matches(
        &self,
        keys: &[Rc<Vector>],
        active: &Bitmap,
    ) -> Result<(Bitmap, Vec<u32>)> {
        let mut candidates = active.clone();
        let mut words = Vec::with_capacity(keys.len());
        for (encoder, key) in self.encoders.iter().zip(keys) {
            candidates = key.get_valid_rows(&candidates);
            words.push(encoder.look_up(key, &candidates)?);
        }
        // The slot of an absent key is beyond the last real one, so it gives `NO_ROW`.
        let first_rows = self.first_rows.as_slice();
        let get_first_row = move |slot: usize| first_rows[slot.min(first_rows.len() - 1)];
        let (rows, slots) = match &self.index {
            &KeyIndex::Direct { bounds } => {
                let build_rows = map_values(&words[0].values, move |key| {
                    get_first_row(get_offset(bounds, key))
                });
                candidates.intersect(&build_mask(&build_rows, |row| row != NO_ROW));
                return Ok((candidates, build_rows));
            }
            KeyIndex::Ranked {
                bounds,
                presence,
                ranks,
            } => {
                let (keys, bounds, bits) = (&words[0].values, *bounds, presence.as_words());
                let last_bit = presence.len() - 1;
                candidates.intersect(&build_mask(keys, move |key| {
                    let offset = get_offset(bounds, key).min(last_bit);
                    bits[offset / 64] >> (offset % 64) & 1 != 0
                }));
                let rows = collect_indexes(&candidates);
                let slots = map_values(&rows, |row| {
                    get_rank(presence, ranks, get_offset(bounds, keys[row as usize]))
                });
                (rows, slots)
            }
            KeyIndex::Hashed(table) => {
                let (rows, mut keys) = (collect_indexes(&candidates), KeyList::default());
                keys.append_rows(&list_values(&words), &rows);
                (rows, table.find_keys(&keys))
            }
        };
        let mut build_rows = vec![NO_ROW; active.len()];
        for (row, slot) in rows.into_iter().zip(slots) {
            build_rows[row as usize] = get_first_row(slot as usize);
        }
        candidates.intersect(&build_mask(&build_rows, |row| row != NO_ROW));
        Ok((candidates, build_rows))
    }
}

fn encode_build_keys(
    build_side: &Chunk,
    row_count: usize,
    keys: &[Scalar],
    encoders: &mut [KeyEncoder],
    context: &ExecutionContext,
) -> Result<BuildKeys> {
    let mut output = BuildKeys {
        rows: Vec::with_capacity(row_count),
        keys: KeyList {
            len: 0,
            words: Vec::with_capacity(row_count * keys.len()),
        },
    };
    let mut first_row = 0;
    split_into_batches(
        &build_side.columns,
        &Bitmap::new(row_count, true),
        |batch| {
            context.check_cancellation()?;
            let mut valid_rows = batch.selection.clone();
            let mut words = Vec::with_capacity(keys.len());
            for (encoder, key) in encoders.iter_mut().zip(evaluate_scalars(keys, &batch)?) {
                valid_rows = key.get_valid_rows(&valid_rows);
                words.push(encoder.encode(&key, &valid_rows, &mut DictionaryCache::default())?);
            }
            let rows = collect_indexes(&valid_rows);
            output.keys.append_rows(&list_values(&words), &rows);
            output
                .rows
                .extend(rows.iter().map(|row| first_row as u32 + row));
            first_row += batch.selection.len();
            Result::Ok(())
        },
    )?;
    Ok(output)
}

impl KeyIndex {
    /// Returns the index, the slot of each key, and the number of slots.
    fn build(keys: &KeyList, width: usize) -> (KeyIndex, Vec<u32>, usize) {
        let bounds = Bounds::from_values(&keys.words);
        let (span, row_count) = (bounds.get_span(), keys.len as u64);
        if width == 1
            && span
                < (row_count * MAX_DIRECT_SPAN_PER_ROW)
                    .clamp(SMALL_INDEX_BYTES / 4, u32::MAX.into())
        {
            let slots = map_values(&keys.words, move |key| get_offset(bounds, key) as u32);
            return (KeyIndex::Direct { bounds }, slots, span as usize + 1);
        }
        if width == 1 && span < (row_count * MAX_RANKED_SPAN_PER_ROW).max(SMALL_INDEX_BYTES * 8) {
            // The extra last bit stays zero, and represents all keys outside the bounds.
            let mut presence = Bitmap::new(span as usize + 2, false);
            keys.words
                .iter()
                .for_each(|&key| presence.set(get_offset(bounds, key), true));
            let mut key_count = 0;
            let count_preceding = |word: &u64| {
                key_count += word.count_ones();
                key_count - word.count_ones()
            };
            let ranks: Vec<u32> = presence.as_words().iter().map(count_preceding).collect();
            let slots = map_values(&keys.words, |key| {
                get_rank(&presence, &ranks, get_offset(bounds, key))
            });
            return (
                KeyIndex::Ranked {
                    bounds,
                    presence,
                    ranks,
                },
                slots,
                key_count as usize,
            );
        }
        let mut table = KeyTable::new(width);
        let slots = table.insert_keys(keys);
        let slot_count = table.get_len();
        (KeyIndex::Hashed(table), slots, slot_count)
    }
}

/// A key outside `bounds` gives an offset above the span.
#[inline]
fn get_offset(bounds: Bounds, key: i64) -> usize {
    key.wrapping_sub(bounds.min) as usize
}

#[inline]
fn get_rank(presence: &Bitmap, ranks: &[u32], offset: usize) -> u32 {
    let lower_bits = presence.as_words()[offset / 64] & ((1 << (offset % 64)) - 1);
    ranks[offset / 64] + lower_bits.count_ones()
}
