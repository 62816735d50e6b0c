//! Assigns rows to groups.
//!
//! A hash table defines the groups. When the keys have few possible values, a dense array in front
//! of it answers all but the first lookup of each key, and that too while it holds all groups.

use std::borrow::Cow;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Value};
use lakeshared_expression::batch::BatchColumn;
use lakeshared_expression::kernels::{
    build_mask, collect_indexes, fill_masked, gather_values, map_values, subtract_rows, zip_values,
};
use lakeshared_expression::representation::has_representations;
use lakeshared_expression::scalar::{Scalar, list_types};
use lakeshared_expression::vector::{Vector, list_values};
use lakeshared_plan::DataType;

use super::representatives::Representatives;
use super::wide_keys::WideKeyNumbering;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::keys::{
    DictionaryCache, KeyEncoder, KeyTable, UuidNumbering, has_distinct_entries, split_uuids,
};

/// Real groups start at 1. Unselected rows go to this one, so that kernels need no mask.
pub const DISCARD_GROUP: u32 = 0;

const MAX_DENSE_SLOT_COUNT: usize = 1 << 20;

/// Clearing this many slots of a new dense array costs less than hashing one row.
const DENSE_SLOTS_PER_ROW: usize = 16;

/// The group of each row of a batch.
pub enum GroupIds {
    /// The group of all selected rows.
    Single(u32),
    PerRow(Vec<u32>),
}

impl GroupIds {
    /// Calls `visit` with each of `rows` and its group.
    #[inline(always)]
    pub fn visit_rows(&self, rows: &Bitmap, mut visit: impl FnMut(usize, usize)) {
        // One loop for both variants lets the compiler inline `visit`.
        let (groups, row_mask) = match self {
            GroupIds::Single(group) => (std::slice::from_ref(group), 0),
            GroupIds::PerRow(groups) => (groups.as_slice(), usize::MAX),
        };
        for (word_index, mut word) in rows.as_words().iter().copied().enumerate() {
            while word != 0 {
                let row = word_index * 64 + word.trailing_zeros() as usize;
                visit(row, groups[row & row_mask] as usize);
                word &= word - 1;
            }
        }
    }

    /// Like `visit_rows`, but can skip a row with the group and the value of an earlier one.
    #[inline]
    pub fn visit_new_values(
        &self,
        rows: &Bitmap,
        vector: &Vector,
        mut visit: impl FnMut(usize, Value<'_>) -> Result<()>,
    ) -> Result<()> {
        const CACHE_LENGTH: usize = 512;
        // A direct-mapped cache of the pairs of a group and an integer that have been visited.
        let mut visited_pairs = [(usize::MAX, 0); CACHE_LENGTH];
        for row in rows.iter_ones() {
            let pair @ (group, integer) = (self.get(row), vector.values[row]);
            let slot = (group * 37).wrapping_add(integer as usize) % CACHE_LENGTH;
            if std::mem::replace(&mut visited_pairs[slot], pair) != pair
                || vector.display_scales.is_some()
            {
                visit(group, vector.get_value(row))?;
            }
        }
        Ok(())
    }

    #[inline]
    pub fn get(&self, row: usize) -> usize {
        match self {
            GroupIds::Single(group) => *group as usize,
            GroupIds::PerRow(groups) => groups[row] as usize,
        }
    }
}

pub struct Grouper {
    encoders: Vec<(KeyEncoder, DictionaryCache, Option<WideKeyNumbering>)>,
    /// The indexes of the `uuid` keys that are their own two words, because few seemed to repeat.
    split_uuid_indexes: Vec<usize>,
    /// One for each key, if that is a `uuid`.
    uuid_numberings: Vec<Option<UuidNumbering>>,
    table: GroupTable,
    representatives: Vec<Representatives>,
    dense_array: Option<DenseArray>,
    /// Rows since the last change of `dense_array`. They pay for the next change.
    row_count: usize,
    expected_group_count: usize,
}

struct GroupTable {
    /// Holds a word for each key and then a bit for each NULL key. The group is the index plus 1.
    keys: KeyTable,

    /// The key values of each group's first row. Words cannot reproduce a display scale or -0.
    key_chunks: Vec<Chunk>,
    key_chunk_bytes: usize,
    key_builder: ChunkBuilder,
}

/// The group for each combination of key words, or `DISCARD_GROUP` if it is not known yet.
struct DenseArray {
    dimensions: Vec<Dimension>,
    groups: Vec<u32>,
    /// The number of groups that `groups` holds.
    group_count: usize,
}

#[derive(Clone, Copy)]
struct Dimension {
    bounds: Bounds,
    has_null: bool,
}

impl Grouper {
    pub fn from_scalars(keys: &[Scalar]) -> Grouper {
        let mut grouper = Grouper::new(&list_types(keys));
        for ((.., numbering), key) in grouper.encoders.iter_mut().zip(keys) {
            *numbering = key.is_likely_wide().then(WideKeyNumbering::default);
        }
        grouper
    }

    pub fn new(key_types: &[DataType]) -> Grouper {
        let mut table = GroupTable {
            keys: KeyTable::new(),
            key_chunks: Vec::new(),
            key_chunk_bytes: 0,
            key_builder: ChunkBuilder::new(key_types),
        };
        if key_types.is_empty() {
            // Without keys, the only group exists even if there are no rows.
            table.find_groups(&[], &[], &[0], false);
        }
        let create_encoder =
            |&data_type| (KeyEncoder::new(data_type), DictionaryCache::default(), None);
        Grouper {
            encoders: key_types.iter().map(create_encoder).collect(),
            split_uuid_indexes: (0..key_types.len())
                .filter(|&index| key_types[index] == DataType::Uuid)
                .collect(),
            uuid_numberings: (key_types.iter())
                .map(|&data_type| (data_type == DataType::Uuid).then(UuidNumbering::default))
                .collect(),
            table,
            representatives: (key_types.iter().enumerate())
                .filter(|&(_, &data_type)| has_representations(data_type))
                .map(|(index, &data_type)| Representatives::new(index, data_type))
                .collect(),
            dense_array: None,
            row_count: 0,
            expected_group_count: 0,
        }
    }

    /// Avoids growing the hash table up to `group_count` groups.
    pub fn reserve(&mut self, group_count: usize) {
        self.expected_group_count = group_count;
        if let [(encoder, ..)] = &mut self.encoders[..] {
            encoder.reserve(group_count);
        }
    }

    /// Returns the number of groups, including `DISCARD_GROUP`.
    pub fn get_slot_count(&self) -> usize {
        self.table.keys.get_len() + 1
    }

    /// Returns the expanded bytes of the keys that were read so far.
    pub fn count_key_content_bytes(&self) -> usize {
        (self.encoders.iter())
            .map(|(encoder, ..)| encoder.get_content_bytes())
            .sum()
    }

    pub fn get_byte_size(&self) -> usize {
        let GroupTable {
            keys,
            key_chunk_bytes,
            key_builder,
            ..
        } = &self.table;
        let encoder_bytes: usize = self
            .encoders
            .iter()
            .map(|(encoder, _, numbering)| {
                encoder.get_byte_size()
                    + numbering
                        .as_ref()
                        .map_or(0, WideKeyNumbering::get_byte_size)
            })
            .sum();
        let dense_bytes = self
            .dense_array
            .as_ref()
            .map_or(0, |array| array.groups.len() * 4);
        keys.get_byte_size()
            + key_chunk_bytes
            + key_builder.get_byte_size()
            + encoder_bytes
            + (self.uuid_numberings.iter().flatten())
                .map(UuidNumbering::get_byte_size)
                .sum::<usize>()
            + dense_bytes
            + (self.representatives.iter())
                .map(Representatives::get_byte_size)
                .sum::<usize>()
    }

    /// `selection` has at least one row.
    pub fn assign_groups(&mut self, keys: &[Rc<Vector>], selection: &Bitmap) -> Result<GroupIds> {
        let columns = Vec::from_iter(keys.iter().cloned().map(BatchColumn::Computed));
        self.assign_column_groups(&columns, selection)
    }

    /// Like `assign_groups`, for keys that can be wide decimals.
    pub fn assign_column_groups(
        &mut self,
        keys: &[BatchColumn<'_>],
        selection: &Bitmap,
    ) -> Result<GroupIds> {
        let mut words = Vec::with_capacity(keys.len());
        if self.table.keys.get_len() == 0 {
            (self.split_uuid_indexes)
                .retain(|&index| has_distinct_entries(&keys[index].get_vector()));
        }
        for (index, ((encoder, cache, numbering), key)) in
            self.encoders.iter_mut().zip(keys).enumerate()
        {
            if self.split_uuid_indexes.contains(&index) {
                words.extend(split_uuids(&key.get_vector()));
                continue;
            } else if let Some(numbering) = &mut self.uuid_numberings[index] {
                words.push(numbering.assign_numbers(&key.get_vector(), selection));
                continue;
            }
            // The meaning of the words cannot change once a group exists.
            if key.as_wide().is_some() && self.table.keys.get_len() == 0 {
                numbering.get_or_insert_default();
            }
            let mut encode =
                |vector: &Rc<Vector>, rows: &Bitmap| encoder.encode(vector, rows, cache);
            words.push(match numbering {
                Some(numbering) => numbering.assign_numbers(key, selection, encode)?,
                None => encode(&key.get_vector(), selection)?,
            });
        }
        let dimensions: Vec<Dimension> = words
            .iter()
            .map(|words| Dimension::from_vector(words))
            .collect();
        self.row_count += selection.len();
        let groups = if keys.is_empty() {
            GroupIds::Single(DISCARD_GROUP + 1)
        } else if count_slots(&dimensions) == 1 {
            let first_row: Vec<u32> = selection
                .iter_ones()
                .take(1)
                .map(|row| row as u32)
                .collect();
            GroupIds::Single(self.table.find_groups(keys, &words, &first_row, false)[0])
        } else {
            self.adapt_dense_array(&dimensions);
            GroupIds::PerRow(
                match self
                    .dense_array
                    .as_mut()
                    .filter(|array| array.covers(&dimensions))
                {
                    Some(array) => array.find_groups(&mut self.table, keys, &words, selection),
                    None => {
                        self.table.keys.reserve(self.expected_group_count);
                        let (rows, mut groups) = (
                            collect_indexes(selection),
                            vec![DISCARD_GROUP; selection.len()],
                        );
                        for (&row, group) in rows
                            .iter()
                            .zip(self.table.find_groups(keys, &words, &rows, false))
                        {
                            groups[row as usize] = group;
                        }
                        groups
                    }
                },
            )
        };
        let slot_count = self.get_slot_count();
        for state in &mut self.representatives {
            state.add_rows(slot_count, &groups, selection, &keys[state.key_index])?;
        }
        if self.table.key_builder.is_full() {
            self.table.seal_key_chunk();
        }
        Ok(groups)
    }

    /// Returns the key values in group order.
    pub fn into_key_chunks(mut self) -> Result<Vec<Chunk>> {
        if self.table.key_builder.row_count > 0 {
            self.table.seal_key_chunk();
        }
        let mut first_group = DISCARD_GROUP as usize + 1;
        for chunk in &mut self.table.key_chunks {
            for state in &self.representatives {
                let keys = &mut chunk.columns[state.key_index];
                if let Some(column) = state.replace_keys(keys, first_group)? {
                    *keys = Arc::new(column);
                }
            }
            first_group += chunk.row_count;
        }
        Ok(self.table.key_chunks)
    }

    /// Replaces a dense array that does not cover `needed`, if a new one is affordable. It prefers
    /// one that also covers the old array.
    fn adapt_dense_array(&mut self, needed: &[Dimension]) {
        if self
            .dense_array
            .as_ref()
            .is_some_and(|array| array.covers(needed))
        {
            return;
        }
        let current = self
            .dense_array
            .as_ref()
            .map_or(needed, |array| &array.dimensions);
        let extended = current
            .iter()
            .zip(needed)
            .map(|(current, needed)| current.extend(*needed));
        let max_slot_count = MAX_DENSE_SLOT_COUNT.min(self.row_count * DENSE_SLOTS_PER_ROW);
        let candidates = [extended.collect(), needed.to_vec()];
        if let Some(dimensions) = candidates
            .into_iter()
            .find(|candidate| count_slots(candidate) <= max_slot_count)
        {
            self.dense_array = Some(DenseArray::new(dimensions, self.dense_array.take()));
            self.row_count = 0;
        }
    }
}

impl GroupTable {
    /// Returns the group of each of `rows`, which ascend, and creates the missing groups.
    fn find_groups(
        &mut self,
        keys: &[BatchColumn<'_>],
        words: &[Rc<Vector>],
        rows: &[u32],
        are_keys_new: bool,
    ) -> Vec<u32> {
        let mut key_columns: Vec<Rc<Vector>> =
            words.iter().map(Vector::replace_nulls_with_zero).collect();
        key_columns.extend(words.chunks(64).map(collect_null_bits));
        let select_rows = |values| match rows.len() == <[i64]>::len(values) {
            true => Cow::Borrowed(values),
            false => Cow::Owned(gather_values(values, rows)),
        };
        let columns: Vec<Cow<[i64]>> = list_values(&key_columns)
            .into_iter()
            .map(select_rows)
            .collect();
        let columns: Vec<&[i64]> = columns.iter().map(Cow::as_ref).collect();
        let (indexes, new_positions) = match are_keys_new {
            true => self.keys.append_new_keys(&columns, rows.len()),
            false => self.keys.insert_keys(&columns, rows.len()),
        };
        if !new_positions.is_empty() {
            let new_rows = gather_values(rows, &new_positions);
            self.key_builder.row_count += new_rows.len();
            for (builder, key) in self.key_builder.columns.iter_mut().zip(keys) {
                key.append_indexes_to(builder, &new_rows);
            }
        }
        map_values(&indexes, |index| index + 1)
    }

    fn seal_key_chunk(&mut self) {
        let chunk = self.key_builder.take_chunk();
        self.key_chunk_bytes += chunk.get_byte_size();
        self.key_chunks.push(chunk);
    }
}

impl DenseArray {
    /// With one dimension, it keeps the groups of `previous` if it covers them.
    fn new(dimensions: Vec<Dimension>, previous: Option<DenseArray>) -> DenseArray {
        let groups = vec![DISCARD_GROUP; count_slots(&dimensions)];
        let mut array = DenseArray {
            dimensions,
            groups,
            group_count: 0,
        };
        if let Some(previous) = previous.filter(|previous| array.covers(&previous.dimensions))
            && let [Dimension { bounds, has_null }] = previous.dimensions[..]
        {
            let (groups, null_groups) = previous
                .groups
                .split_at(previous.groups.len() - usize::from(has_null));
            let offset = bounds.min.abs_diff(array.dimensions[0].bounds.min) as usize;
            let null_offset = array.groups.len() - null_groups.len();
            array.groups[offset..][..groups.len()].copy_from_slice(groups);
            array.groups[null_offset..].copy_from_slice(null_groups);
            array.group_count = previous.group_count;
        }
        array
    }

    fn covers(&self, needed: &[Dimension]) -> bool {
        let covers = |(own, needed): (&Dimension, &Dimension)| {
            own.bounds.contains(needed.bounds) && own.has_null >= needed.has_null
        };
        self.dimensions.iter().zip(needed).all(covers)
    }

    fn find_groups(
        &mut self,
        table: &mut GroupTable,
        keys: &[BatchColumn<'_>],
        words: &[Rc<Vector>],
        selection: &Bitmap,
    ) -> Vec<u32> {
        let slots = self.compute_slots(words);
        let mut groups = gather_values(&self.groups, &slots);
        let mut unknown_rows = build_mask(&groups, |group| group == DISCARD_GROUP);
        unknown_rows.intersect(selection);
        if unknown_rows.has_ones() {
            let rows = collect_indexes(&unknown_rows);
            // Without a branch, because it would be unpredictable.
            let (mut first_rows, mut first_count) = (vec![0; rows.len()], 0);
            for &row in &rows {
                let group =
                    std::mem::replace(&mut self.groups[slots[row as usize] as usize], u32::MAX);
                first_rows[first_count] = row;
                first_count += usize::from(group == DISCARD_GROUP);
            }
            first_rows.truncate(first_count);
            let has_all_groups = self.group_count == table.keys.get_len();
            self.group_count += first_count;
            let first_groups = table.find_groups(keys, words, &first_rows, has_all_groups);
            for (&row, group) in first_rows.iter().zip(first_groups) {
                self.groups[slots[row as usize] as usize] = group;
            }
            for row in rows.into_iter().map(|row| row as usize) {
                groups[row] = self.groups[slots[row] as usize];
            }
        }
        if selection.has_zeros() {
            fill_masked(&mut groups, selection, false, DISCARD_GROUP);
        }
        groups
    }

    fn compute_slots(&self, words: &[Rc<Vector>]) -> Vec<u32> {
        let mut slots: Option<Vec<u32>> = None;
        for (dimension, vector) in self.dimensions.iter().zip(words) {
            let (min, size) = (dimension.bounds.min, dimension.get_size() as u32);
            let mut offsets = map_values(&vector.values, move |word| word.wrapping_sub(min) as u32);
            if let Some(validity) = &vector.validity {
                fill_masked(&mut offsets, validity, false, size - 1);
            }
            slots = Some(match slots {
                Some(slots) => zip_values(&slots, &offsets, move |slot, offset| {
                    slot.wrapping_mul(size).wrapping_add(offset)
                }),
                None => offsets,
            });
        }
        slots.unwrap_or_default()
    }
}

impl Dimension {
    fn from_vector(words: &Vector) -> Dimension {
        Dimension {
            bounds: words.bounds,
            has_null: words.validity.is_some(),
        }
    }

    /// NULL has the last position.
    fn get_size(self) -> usize {
        (self.bounds.get_span() as usize).saturating_add(1 + usize::from(self.has_null))
    }

    /// Covers both, with a margin, because bounds differ slightly between morsels.
    fn extend(self, other: Dimension) -> Dimension {
        let union = self.bounds.union(other.bounds);
        let margin = (union.get_span() / 8) as i64;
        Dimension {
            bounds: Bounds::new(
                union.min.saturating_sub(margin),
                union.max.saturating_add(margin),
            ),
            has_null: self.has_null || other.has_null,
        }
    }
}

/// Returns a word for each row, with bit `i` set if `words[i]` is NULL there.
fn collect_null_bits(words: &[Rc<Vector>]) -> Rc<Vector> {
    let mut null_bits = vec![0; words[0].values.len()];
    for (bit, vector) in words.iter().enumerate() {
        if let Some(validity) = &vector.validity {
            let null_rows = subtract_rows(&Bitmap::new(validity.len(), true), validity);
            null_rows
                .iter_ones()
                .for_each(|row| null_bits[row] |= 1 << bit);
        }
    }
    Rc::new(Vector::from_bounded_words(
        null_bits,
        Bounds::new(i64::MIN, i64::MAX),
        None,
    ))
}

fn count_slots(dimensions: &[Dimension]) -> usize {
    dimensions.iter().fold(1, |count, dimension| {
        count.saturating_mul(dimension.get_size())
    })
}
