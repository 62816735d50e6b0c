//! Numbers the distinct text or UUID keys of a large build side, on many threads.
//!
//! A [`KeyIndex`] maps the hash of a key to a slot, and the slot holds the key for comparison. The
//! build makes sure that no two of its keys have the same hash.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use lakeshared_columnar::{Bitmap, Bounds, DatumList};
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::kernels::{
    build_zipped_mask, collect_indexes, fill_masked, gather_scattered, gather_values, map_values,
};
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::get_content;
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::map_items;

use super::index::KeyIndex;
use super::parallel::{compute_offsets, concatenate_slices, gather_rows};
use super::sort::{KeyRun, build_index};
use crate::Result;
use crate::chunk::Chunk;
use crate::keys::{read_uuids, shorten_key};

/// One work item checks this many slots for collisions.
const CHECK_SLOT_COUNT: usize = 16_384;

/// A UUID, or a text of up to 15 bytes with its length in the last byte. For a longer text, that
/// byte is `LONG_TAG`, and a stored entry has the indexes of its list and within it.
type Entry = u128;

const TAG_SHIFT: u32 = 120;
const LONG_TAG: u128 = 0xff;

pub struct ByteKeyIndex {
    keys: KeyReader,
    index: KeyIndex,
    /// One for each slot.
    entries: Vec<Entry>,
    /// The results of `shorten_key`.
    long_keys: Vec<DatumList>,
}

struct KeyReader {
    data_type: DataType,
    hasher: RandomState,
    uses_digests: bool,
}

/// The keys of one chunk that are not NULL.
#[derive(Default)]
struct ChunkEntries {
    hashes: Vec<i64>,
    entries: Vec<Entry>,
    long_keys: DatumList,
}

impl KeyReader {
    /// Returns the hash and the entry of `content`. The entry of a long text has no indexes.
    #[inline]
    fn read_text(&self, content: &[u8]) -> (i64, Entry) {
        if content.len() >= size_of::<Entry>() {
            return (self.hasher.hash_one(content) as i64, LONG_TAG << TAG_SHIFT);
        }
        let entry = read_short_text(content) | (content.len() as u128) << TAG_SHIFT;
        (self.hasher.hash_one(entry) as i64, entry)
    }

    /// Returns a hash and an entry for each row of `vector`. Those outside `rows` are unspecified.
    fn read_keys(&self, vector: &Vector, rows: &Bitmap) -> Result<(Vec<i64>, Vec<Entry>)> {
        if self.data_type == DataType::Uuid {
            let entries: Vec<Entry> = map_values(&read_uuids(vector), bytemuck::cast);
            let hashes = entries
                .iter()
                .map(|entry| self.hasher.hash_one(entry) as i64);
            return Ok((hashes.collect(), entries));
        }
        let (mut hashes, mut entries) = (vec![0; rows.len()], vec![0; rows.len()]);
        for row in rows.iter_ones() {
            let text = get_content(self.data_type, vector.get_value(row))?;
            (hashes[row], entries[row]) = self.read_text(&text);
        }
        Ok((hashes, entries))
    }

    fn is_long(&self, entry: Entry) -> bool {
        self.data_type != DataType::Uuid && entry >> TAG_SHIFT == LONG_TAG
    }

    fn read_chunk(&self, key: &Scalar, chunk: &Chunk, chunk_index: usize) -> Result<ChunkEntries> {
        let mut output = ChunkEntries::default();
        split_into_batches(
            &chunk.columns,
            &Bitmap::new(chunk.row_count, true),
            |batch| {
                let vector = key.evaluate(&batch, &batch.selection)?;
                let rows = vector.get_valid_rows(&batch.selection);
                if self.data_type == DataType::Uuid {
                    let (hashes, entries) = self.read_keys(&vector, &rows)?;
                    let rows = collect_indexes(&rows);
                    output.hashes.extend(gather_values(&hashes, &rows));
                    output.entries.extend(gather_values(&entries, &rows));
                    return Ok(());
                }
                for row in rows.iter_ones() {
                    let content = get_content(self.data_type, vector.get_value(row))?;
                    let (hash, mut entry) = self.read_text(&content);
                    if self.is_long(entry) {
                        let key_index = output
                            .long_keys
                            .push(&shorten_key(&content, self.uses_digests));
                        entry |= (chunk_index as u128) << 32 | key_index as u128;
                    }
                    output.hashes.push(hash);
                    output.entries.push(entry);
                }
                Result::Ok(())
            },
        )?;
        Ok(output)
    }
}

/// Returns the at most 15 bytes of `content` as an integer, from two loads that may overlap.
#[inline]
fn read_short_text(content: &[u8]) -> u128 {
    let (Some(&first), Some(&last)) = (content.first_chunk(), content.last_chunk()) else {
        return (content.iter().rev()).fold(0, |word, &byte| word << 8 | u128::from(byte));
    };
    let [first, last] = [first, last].map(|bytes| u128::from(u64::from_le_bytes(bytes)));
    first | last << (8 * (content.len() - 8))
}

impl ByteKeyIndex {
    pub fn build(
        key: &Scalar,
        chunks: &[Chunk],
        context: &ExecutionContext,
    ) -> Result<ByteKeyIndex> {
        loop {
            if let Some(index) = ByteKeyIndex::try_build(key, chunks, context)? {
                return Ok(index);
            }
        }
    }

    /// Returns `None` if two keys have the same hash under a new random seed.
    fn try_build(
        key: &Scalar,
        chunks: &[Chunk],
        context: &ExecutionContext,
    ) -> Result<Option<Self>> {
        let keys = KeyReader {
            data_type: key.data_type,
            hasher: RandomState::default(),
            uses_digests: chunks.iter().any(Chunk::may_have_toasted_datums),
        };
        let row_count = chunks.iter().map(|chunk| chunk.row_count).sum();
        let mut parts = map_items(context, chunks.len(), row_count, |index| {
            keys.read_chunk(key, &chunks[index], index)
        })?;
        let lengths = parts.iter().map(|part| part.entries.len());
        let offsets = compute_offsets(lengths.clone());
        let rows: Vec<u32> = (0..offsets[parts.len()]).collect();
        let runs = parts.iter().zip(&offsets).map(|(part, &offset)| KeyRun {
            keys: part.hashes[..].into(),
            rows: rows[offset as usize..][..part.hashes.len()].into(),
        });
        let (index, sorted) = build_index(&runs.collect::<Vec<_>>(), true, context)?;
        let entries = concatenate_slices(context, lengths, 0, |index, entries| {
            entries.copy_from_slice(&parts[index].entries)
        })?;
        let mut output = ByteKeyIndex {
            keys,
            index,
            entries: gather_rows(context, &entries, &sorted.rows, 0)?,
            long_keys: (parts
                .iter_mut()
                .map(|part| std::mem::take(&mut part.long_keys)))
            .collect(),
        };
        let Some(starts) = sorted.slot_starts else {
            return Ok(Some(output));
        };
        let slot_count = starts.len() - 1;
        let group_count = slot_count.div_ceil(CHECK_SLOT_COUNT);
        let group_results = map_items(context, group_count, row_count, |group| {
            let mut ranges = starts[group * CHECK_SLOT_COUNT..]
                .windows(2)
                .take(CHECK_SLOT_COUNT);
            Ok(ranges.all(|range| {
                output.are_equal(&output.entries[range[0] as usize..range[1] as usize])
            }))
        })?;
        output.entries = gather_rows(context, &output.entries, &starts[..slot_count], 0)?;
        Ok(group_results
            .into_iter()
            .all(|is_exact| is_exact)
            .then_some(output))
    }

    fn are_equal(&self, entries: &[Entry]) -> bool {
        let first_key = self.get_long_key(entries[0]);
        let is_equal = |&entry: &Entry| {
            entry == entries[0] || (first_key.is_some() && self.get_long_key(entry) == first_key)
        };
        entries.iter().all(is_equal)
    }

    fn get_long_key(&self, entry: Entry) -> Option<&[u8]> {
        let get_key = || self.long_keys[(entry >> 32) as u32 as usize].get(entry as u32 as usize);
        self.keys.is_long(entry).then(get_key)
    }

    pub fn get_byte_size(&self) -> usize {
        let long_key_bytes: usize = self.long_keys.iter().map(DatumList::get_byte_size).sum();
        self.index.get_byte_size() + size_of_val(self.entries.as_slice()) + long_key_bytes
    }

    /// Removes the rows whose text differs from that of their stored entry.
    fn compare_texts(
        &self,
        vector: &Vector,
        (entries, stored_entries): (&[Entry], &[Entry]),
        rows: &mut Bitmap,
    ) -> Result<()> {
        for row in collect_indexes(rows).into_iter().map(|row| row as usize) {
            let is_equal = match self.get_long_key(stored_entries[row]) {
                Some(stored_key) => {
                    let text = get_content(self.keys.data_type, vector.get_value(row))?;
                    stored_key == &*shorten_key(&text, self.keys.uses_digests)
                }
                None => stored_entries[row] == entries[row],
            };
            rows.set(row, is_equal);
        }
        Ok(())
    }

    /// Removes the rows whose key is absent from `rows`, which are not NULL in `vector`, and returns
    /// the slots of the others.
    pub fn look_up(&self, vector: &Vector, rows: &mut Bitmap) -> Result<Vector> {
        let (hashes, entries) = self.keys.read_keys(vector, rows)?;
        let mut slots = self.index.find_slots(&hashes, rows);
        fill_masked(&mut slots, rows, false, 0);
        if rows.has_ones() {
            let stored_entries = gather_scattered(&self.entries, &slots, |entry| entry);
            if self.long_keys.iter().all(DatumList::is_empty) {
                rows.intersect(&build_zipped_mask(
                    &entries,
                    &stored_entries,
                    |left, right| left == right,
                ));
            } else {
                self.compare_texts(vector, (&entries, &stored_entries), rows)?;
            }
        }
        let words = map_values(&slots, i64::from);
        Ok(Vector::from_bounded_words(
            words,
            Bounds::new(0, self.entries.len() as i64),
            None,
        ))
    }
}
