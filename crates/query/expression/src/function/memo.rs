//! Evaluates a function once for each distinct combination of arguments, across batches.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hashbrown::HashMap;
use lakeshared_columnar::{Bitmap, Bounds, Interner, Interpretation, Value};
use parking_lot::Mutex;

use crate::Result;
use crate::kernels::{
    build_mask, fill_masked, gather_values, map_values, subtract_rows, zip_values,
};
use crate::vector::Vector;

const MAX_ENTRY_COUNT: usize = 1 << 17;
const MAX_TABLE_BYTES: usize = 8 << 20;
/// Above this total of all tables in the process, a table lasts for only one batch.
const MAX_TOTAL_BYTES: usize = 256 << 20;

/// Among this many rows, arguments with `MAX_ENTRY_COUNT` equally frequent values repeat 16 times.
const PROBE_ROW_COUNT: usize = 2048;
const MIN_PROBE_HIT_COUNT: usize = 16;

/// A table that saved fewer than half of the evaluations is bypassed by this many times its rows.
const BYPASS_FACTOR: usize = 32;

/// Clearing this many slots of a window costs about as much as hashing one row.
const WINDOW_SLOTS_PER_ROW: u64 = 32;

/// The rows of a segment rarely share the entries of a longer list of datums.
const MAX_SHARED_DICTIONARY_LEN: usize = 16_384;
const MAX_SHORT_VARLENA_BYTES: usize = 512;

static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The results of one function, in a table for each thread that evaluates it.
#[derive(Debug, Default)]
pub struct Memo {
    idle_tables: Mutex<Vec<MemoTable>>,
}

impl Memo {
    /// Returns the results of `rows`, which are not empty, or `None` if the keys rarely repeat.
    /// `compute_rows` returns a vector with the result of each of the given rows.
    pub fn evaluate(
        &self,
        keys: &[&Vector],
        rows: &Bitmap,
        compute_rows: impl FnOnce(&[u32]) -> Result<Vector>,
    ) -> Result<Option<Vector>> {
        let mut table = self.idle_tables.lock().pop().unwrap_or_default();
        // After an error, the table lacks results and is dropped.
        let is_constant = |key: &&Vector| {
            // A stored column has the bounds of its morsel.
            (key.bounds.get_span() == 0
                || key.values.first() == key.values.last()
                    && Bounds::from_values(&key.values).get_span() == 0)
                && key.validity.is_none()
                && key.display_scales.is_none()
        };
        let results = match rows
            .iter_ones()
            .next()
            .filter(|_| keys.iter().all(is_constant))
        {
            None => table.evaluate(keys, rows, compute_rows)?,
            // In a table that is ordered by time, most batches lie within one period.
            Some(row) => {
                let keys: Vec<Vector> = keys.iter().map(|key| key.gather(&[0])).collect();
                let result =
                    table.evaluate(&Vec::from_iter(&keys), &Bitmap::new(1, true), |_| {
                        compute_rows(&[row as u32])
                    })?;
                result.map(|result| result.repeat(rows.len()))
            }
        };
        self.idle_tables.lock().push(table);
        Ok(results)
    }

    /// Tells whether a lookup would hash the varlenas of most `rows` of `key`, all of which are short
    /// and stored uncompressed.
    pub fn hashes_short_varlenas(key: &Vector, rows: &Bitmap) -> bool {
        let Interpretation::Datums(datums) = &key.interpretation else {
            return false;
        };
        // Later batches can find the entries of a list that a column or a table of results also holds.
        let is_shared = Arc::strong_count(datums) > 1;
        let has_few_repeats = datums.len() > MAX_SHARED_DICTIONARY_LEN
            || (!is_shared && 2 * datums.len() > rows.count_ones());
        let is_short = |row: usize| match datums.get(key.values[row] as usize) {
            datum @ [header, ..] => {
                let is_plain = (header & 1 == 1 && *header != 1) || header & 3 == 0;
                is_plain && datum.len() <= MAX_SHORT_VARLENA_BYTES
            }
            [] => true,
        };
        has_few_repeats && rows.iter_ones().all(is_short)
    }

    /// Tells whether a lookup of `key` needs no hashing.
    pub fn is_dense(key: &Vector) -> bool {
        key.bounds.get_span() / WINDOW_SLOTS_PER_ROW < key.values.len() as u64
    }
}

#[derive(Debug, Default)]
struct MemoTable {
    /// One for the first key, and then for each other key and for its combination with the earlier ones.
    numberings: Vec<Numbering>,
    /// Row `i` is the result for the ID `i + 1` of the last numbering.
    results: Results,
    row_count: usize,
    bypass_row_count: usize,
    byte_count: ByteCount,
}

#[derive(Debug, Default)]
struct ByteCount(usize);

impl Drop for ByteCount {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

impl MemoTable {
    fn evaluate(
        &mut self,
        keys: &[&Vector],
        rows: &Bitmap,
        compute_rows: impl FnOnce(&[u32]) -> Result<Vector>,
    ) -> Result<Option<Vector>> {
        if self.bypass_row_count > 0 {
            self.bypass_row_count = self.bypass_row_count.saturating_sub(rows.count_ones());
            return Ok(None);
        }
        self.numberings
            .resize_with(2 * keys.len() - 1, Numbering::default);
        let (first_numbering, other_numberings) = self.numberings.split_at_mut(1);
        let (mut ids, mut new_rows) = first_numbering[0].assign_ids(keys[0], rows);
        for (key, [key_numbering, pair_numbering]) in
            keys[1..].iter().zip(other_numberings.as_chunks_mut().0)
        {
            let pairs = zip_values(&ids, &key_numbering.assign_ids(key, rows).0, combine_ids);
            (ids, new_rows) = pair_numbering.assign_ids(&Vector::from_words(pairs, None), rows);
        }
        if !new_rows.is_empty() {
            self.results.append_vector(compute_rows(&new_rows)?);
        }
        if let Some(row) = rows.iter_ones().next().filter(|_| rows.has_zeros()) {
            let placeholder = ids[row];
            fill_masked(&mut ids, rows, false, placeholder);
        }
        let mut results = self.results.gather(&map_values(&ids, |id| id - 1));
        // In an ordered table, a function such as the quarter of a date is constant in most batches.
        results.bounds = Bounds::from_values(&results.values);
        self.row_count += rows.count_ones();
        if !new_rows.is_empty() {
            self.clear_if_unprofitable();
        }
        Ok(Some(results))
    }

    fn clear_if_unprofitable(&mut self) {
        let byte_count = self.results.get_byte_size()
            + self
                .numberings
                .iter()
                .map(Numbering::get_byte_size)
                .sum::<usize>();
        let total_bytes = TOTAL_BYTES.fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count = ByteCount(byte_count);
        let entry_count = self.results.is_valid.len();
        let is_full = entry_count > MAX_ENTRY_COUNT
            || byte_count > MAX_TABLE_BYTES
            || total_bytes > MAX_TOTAL_BYTES;
        if is_full
            || (self.row_count >= PROBE_ROW_COUNT
                && self.row_count - entry_count < MIN_PROBE_HIT_COUNT)
        {
            let bypass_row_count =
                usize::from(2 * entry_count > self.row_count) * self.row_count * BYPASS_FACTOR;
            *self = MemoTable {
                bypass_row_count,
                ..MemoTable::default()
            };
        }
    }
}

/// Szudzik's pairing function. Small IDs give a small result, so that a window covers them.
fn combine_ids(left: u32, right: u32) -> i64 {
    let (left, right) = (i64::from(left), i64::from(right));
    if left < right {
        right * right + left
    } else {
        left * left + left + right
    }
}

/// Gives consecutive IDs, from 1, to values with different representations.
#[derive(Debug, Default)]
struct Numbering {
    /// By an integer and its scale. Words, NULL and the indexes of `datums` have special scales.
    ids: HashMap<(i64, i32), u32>,
    datums: Interner,
    window: Option<Window>,
}

/// The ID, or else 0, of each integer within `bounds`.
#[derive(Debug)]
struct Window {
    interpretation: Interpretation,
    bounds: Bounds,
    ids: Vec<u32>,
}

impl Numbering {
    /// Returns the ID of each of `rows`, and one row for each new ID. Other rows get any ID or 0.
    fn assign_ids(&mut self, vector: &Vector, rows: &Bitmap) -> (Vec<u32>, Vec<u32>) {
        self.adapt_window(vector);
        let mut window = self.window.as_mut().filter(|window| window.covers(vector));
        let mut ids = match &window {
            Some(window) => {
                let (ids, min) = (window.ids.as_slice(), window.bounds.min);
                map_values(&vector.values, move |integer| ids[(integer - min) as usize])
            }
            None => vec![0; rows.len()],
        };
        let mut new_rows = Vec::new();
        let mut find_id = |row: usize| {
            let key = match vector.get_value(row) {
                Value::Scaled { mantissa, scale } => (mantissa, scale.into()),
                Value::Word(word) => (word, -1),
                Value::Bytes(datum) => (self.datums.intern(datum) as i64, -2),
                Value::Null => (0, -3),
            };
            let new_id = self.ids.len() as u32 + 1;
            *self.ids.entry(key).or_insert_with(|| {
                new_rows.push(row as u32);
                new_id
            })
        };
        let mut unknown_rows = vector.get_valid_rows(rows);
        let null_rows = subtract_rows(rows, &unknown_rows);
        if let Some(row) = null_rows.iter_ones().next() {
            fill_masked(&mut ids, &null_rows, true, find_id(row));
        }
        unknown_rows.intersect(&build_mask(&ids, |id| id == 0));
        for row in unknown_rows.iter_ones() {
            let id = match &mut window {
                Some(window) => &mut window.ids[(vector.values[row] - window.bounds.min) as usize],
                None => &mut 0,
            };
            if *id == 0 {
                *id = find_id(row);
            }
            ids[row] = *id;
        }
        (ids, new_rows)
    }

    fn adapt_window(&mut self, vector: &Vector) {
        let is_affordable =
            |bounds: &Bounds| bounds.get_span() / WINDOW_SLOTS_PER_ROW < vector.values.len() as u64;
        let old_window = self
            .window
            .as_ref()
            .filter(|window| window.interpretation.is_identical(&vector.interpretation));
        if vector.display_scales.is_some()
            || !is_affordable(&vector.bounds)
            || old_window.is_some_and(|window| window.covers(vector))
        {
            return;
        }
        // The margin is for the slightly different bounds of later morsels.
        let union = old_window
            .map(|window| window.bounds.union(vector.bounds))
            .filter(is_affordable);
        let bounds = union.map_or(vector.bounds, |union| {
            let margin = (union.get_span() / 8) as i64;
            Bounds::new(
                union.min.saturating_sub(margin),
                union.max.saturating_add(margin),
            )
        });
        self.window = Some(Window {
            interpretation: vector.interpretation.clone(),
            bounds,
            ids: vec![0; bounds.get_span() as usize + 1],
        });
    }

    fn get_byte_size(&self) -> usize {
        self.ids.allocation_size()
            + self.datums.get_byte_size()
            + self
                .window
                .as_ref()
                .map_or(0, |window| size_of_val(&window.ids[..]))
    }
}

impl Window {
    fn covers(&self, vector: &Vector) -> bool {
        vector.display_scales.is_none()
            && self.interpretation.is_identical(&vector.interpretation)
            && self.bounds.contains(vector.bounds)
    }
}

/// A vector that grows. Equal datums share an entry, so that a grouping by them is dense.
#[derive(Debug, Default)]
struct Results {
    /// It has no validity.
    vector: Option<Vector>,
    is_valid: Vec<bool>,
    has_nulls: bool,
    /// It has the same entries as the list of `vector`.
    datums: Interner,
}

impl Results {
    fn append_vector(&mut self, mut new_results: Vector) {
        let start = self.is_valid.len();
        self.is_valid
            .extend((0..new_results.values.len()).map(|row| new_results.is_valid(row)));
        self.has_nulls |= new_results.validity.take().is_some();
        let has_datums =
            |vector: &Vector| matches!(vector.interpretation, Interpretation::Datums(_));
        let results = match self.vector.take() {
            None if has_datums(&new_results) => self.append_datums(None, &new_results, 0),
            None => new_results,
            Some(results) if has_datums(&results) => {
                self.append_datums(Some(results), &new_results, start)
            }
            Some(mut results) => {
                match try_append_integers(&mut results, Rc::new(new_results.clone())) {
                    Some(()) => results,
                    None => {
                        let results = self.append_datums(None, &results, 0);
                        self.append_datums(Some(results), &new_results, start)
                    }
                }
            }
        };
        self.vector = Some(results);
    }

    /// `source` has the results from index `start` on.
    fn append_datums(&mut self, target: Option<Vector>, source: &Vector, start: usize) -> Vector {
        let (mut values, mut list) = match target {
            Some(Vector {
                values,
                interpretation: Interpretation::Datums(list),
                ..
            }) => (values, list),
            _ => (Vec::new(), Arc::default()),
        };
        let mut datum = Vec::new();
        for (row, &is_valid) in self.is_valid[start..][..source.values.len()]
            .iter()
            .enumerate()
        {
            datum.clear();
            if is_valid {
                source.get_value(row).append_datum(&mut datum);
            }
            let index = self.datums.intern(&datum);
            if index == list.len() {
                Arc::make_mut(&mut list).push(&datum);
            }
            values.push(index as i64);
        }
        let bounds = Bounds::new(0, list.len() as i64 - 1);
        Vector {
            interpretation: Interpretation::Datums(list),
            ..Vector::from_bounded_words(values, bounds, None)
        }
    }

    fn gather(&self, indexes: &[u32]) -> Vector {
        let validity = self
            .has_nulls
            .then(|| build_mask(&gather_values(&self.is_valid, indexes), |is_valid| is_valid));
        Vector {
            validity,
            ..self
                .vector
                .as_ref()
                .expect("the first row added a result")
                .gather(indexes)
        }
    }

    fn get_byte_size(&self) -> usize {
        self.is_valid.len() * 2 * size_of::<i64>() + 2 * self.datums.get_byte_size()
    }
}

/// Returns `None` if the vectors have no common interpretation other than datums.
fn try_append_integers(target: &mut Vector, mut source: Rc<Vector>) -> Option<()> {
    if let Some(target_scale) = target.get_scale() {
        let scale = target_scale.max(source.get_scale()?);
        source = source.rescale(scale)?;
        if scale > target_scale {
            *target = target.raise_scale(scale)?;
        }
    }
    if source.display_scales.is_some() && target.display_scales.is_none() {
        target.display_scales = Some(target.get_display_scales());
    }
    if let Some(display_scales) = &mut target.display_scales {
        display_scales.extend(source.get_display_scales());
    }
    target.values.extend_from_slice(&source.values);
    target.bounds = target.bounds.union(source.bounds);
    Some(())
}
