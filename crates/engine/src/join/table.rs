//! A join's build side, sorted and indexed by its keys.

use std::borrow::Cow;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakeshared_columnar::{Bitmap, Codes, Column};
use lakeshared_plan::{DataType, ScanError};
use lakeshared_types::Datum;

use super::index::KeyIndex;
use super::key_packer::KeyPacker;
use super::parallel::{compute_offsets, map_runs};
use super::payload::RowOrder;
use super::sort::{KeyRun, build_index};
use crate::batch::{is_sparse, split_into_batches};
use crate::chunk::Chunk;
use crate::context::Reservation;
use crate::expression::{Scalar, evaluate_scalars};
use crate::kernels::{collect_indexes, gather_values};
use crate::keys::{DictionaryCache, KeyEncoder};
use crate::value::get_storage_class;
use crate::vector::{Rows, Vector};
use crate::{ExecutionContext, Result};

/// Rows and slots have 32-bit indexes, and two slots fit in one packed key.
const MAX_ROW_COUNT: usize = 1 << 31;

/// The peak memory for one row while it is sorted, without its keys.
const SORT_BYTES_PER_ROW: usize = 40;

/// How a join indexes its build input.
pub struct BuildSide {
    /// The index of the `Intermediate` that holds the rows.
    pub input_index: Option<usize>,
    pub types: Vec<DataType>,
    pub keys: Vec<Scalar>,
    /// Whether the join needs build rows, or only tests for the presence of a key.
    pub needs_rows: bool,
    /// Whether a row of NULLs follows the indexed rows.
    pub has_null_row: bool,
    pub tracks_matches: bool,
}

pub struct JoinTable {
    /// The rows without a NULL key, in the order of their slots.
    pub columns: Vec<Arc<Column>>,
    /// The row that an outer join outputs when nothing matches. It follows the indexed rows.
    pub null_row: u32,
    /// The first row of each slot, and then `null_row`. It is `None` if each slot is its only row.
    pub slot_starts: Option<Vec<u32>>,
    /// For `RightSemi`, whether each row has been output.
    pub match_flags: Vec<AtomicBool>,
    encoders: Vec<KeyEncoder>,
    /// One for each key after the first.
    packers: Vec<KeyPacker>,
    index: KeyIndex,
    _reservation: Reservation,
}

/// The rows of one chunk that have no NULL key.
struct ChunkKeys {
    rows: Vec<u32>,
    /// One list for each key.
    words: Vec<Vec<i64>>,
}

/// Returns the peak memory of a table over chunks that occupy `chunk_bytes`, including those.
pub fn estimate_table_bytes(row_count: usize, key_count: usize, chunk_bytes: usize) -> usize {
    row_count * (SORT_BYTES_PER_ROW + key_count * size_of::<i64>()) + 2 * chunk_bytes
}

impl JoinTable {
    /// Of the columns of `chunks`, the table keeps only those that `used_columns` marks.
    pub fn build(
        build_side: &BuildSide,
        chunks: &[Chunk],
        used_columns: &[bool],
        context: &ExecutionContext,
    ) -> Result<JoinTable> {
        let row_count: usize = chunks.iter().map(|chunk| chunk.row_count).sum();
        if row_count >= MAX_ROW_COUNT {
            return Err(ScanError::Refused(format!(
                "a join has {row_count} build rows on one scan node, the limit is {MAX_ROW_COUNT}"
            )));
        }
        let mut sort_reservation = context.create_reservation();
        sort_reservation.grow(estimate_table_bytes(row_count, build_side.keys.len(), 0))?;
        let (encoders, mut chunk_keys) = encode_keys(&build_side.keys, chunks, context)?;
        let packers = pack_keys(&mut chunk_keys, build_side.keys.len(), context)?;
        let runs = list_runs(&chunk_keys, 0);
        let (index, sorted) = build_index(&runs, build_side.needs_rows, context)?;
        drop((chunk_keys, sort_reservation));

        let mut reservation = context.create_reservation();
        reservation.grow(
            index.get_byte_size()
                + sorted.slot_starts.as_deref().map_or(0, size_of_val)
                + encoders
                    .iter()
                    .map(KeyEncoder::get_byte_size)
                    .sum::<usize>()
                + packers.iter().map(KeyPacker::get_byte_size).sum::<usize>(),
        )?;
        let order = RowOrder {
            rows: &sorted.rows,
            has_null_row: build_side.has_null_row,
            context,
        };
        let mut columns = Vec::new();
        for (column_index, &data_type) in build_side.types.iter().enumerate() {
            let class = get_storage_class(data_type);
            let column = if build_side.needs_rows && used_columns.get(column_index) != Some(&false)
            {
                let parts = chunks.iter().map(|chunk| &*chunk.columns[column_index]);
                order.reorder_column(class, &parts.collect::<Vec<_>>())?
            } else {
                Column::from_constant(class, &Datum::Null, order.count_rows())
            };
            reservation.grow(column.get_byte_size())?;
            columns.push(Arc::new(column));
        }
        let flag_count = if build_side.tracks_matches {
            sorted.rows.len()
        } else {
            0
        };
        reservation.grow(flag_count)?;
        Ok(JoinTable {
            match_flags: (0..flag_count).map(|_| AtomicBool::new(false)).collect(),
            columns,
            null_row: sorted.rows.len() as u32,
            slot_starts: sorted.slot_starts,
            encoders,
            packers,
            index,
            _reservation: reservation,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.index.key_count == 0
    }

    /// Removes the rows without a match from `rows`.
    pub fn retain_matches(&self, keys: &[Rc<Vector>], rows: &mut Bitmap) -> Result<()> {
        self.look_up(keys, rows, KeyIndex::retain_matches)
    }

    /// Like `retain_matches`, and returns the slot of each remaining row. Other rows get zero.
    pub fn find_slots(&self, keys: &[Rc<Vector>], rows: &mut Bitmap) -> Result<Vec<u32>> {
        self.look_up(keys, rows, KeyIndex::find_slots)
    }

    fn look_up<T>(
        &self,
        keys: &[Rc<Vector>],
        rows: &mut Bitmap,
        search_index: impl Fn(&KeyIndex, &[i64], &mut Bitmap) -> T,
    ) -> Result<T> {
        let mut vectors = Vec::with_capacity(keys.len());
        for (encoder, key) in self.encoders.iter().zip(keys) {
            *rows = key.get_valid_rows(rows);
            vectors.push(encoder.look_up(key, rows)?);
        }
        let mut words = match vectors.first() {
            Some(vector) => Cow::Borrowed(vector.values.as_slice()),
            None => Cow::Owned(vec![0; rows.len()]),
        };
        for (packer, vector) in self.packers.iter().zip(vectors.iter().skip(1)) {
            words = Cow::Owned(packer.pack_words(&words, &vector.values, rows));
        }
        Ok(search_index(&self.index, &words, rows))
    }

    /// Estimates the fraction of the rows of `column` that have a match, from its zone map. It is
    /// zero only if none has. The table's only key and `column` must be integers or times.
    pub fn estimate_selectivity(&self, column: &Column) -> f64 {
        self.index.compute_density(column.get_bounds())
    }

    /// Removes most rows without a match from `rows`, reading the codes of `column` directly.
    pub fn filter_column(&self, column: &Column, rows: &mut Bitmap) {
        if is_sparse(rows) {
            let positions = Rc::new(collect_indexes(rows));
            let keys = Vector::from_column(column, &Rows::Indexes(positions.clone())).values;
            let matches = self.index.test_keys(&keys, |key| key);
            *rows = Bitmap::new(rows.len(), false);
            return (matches.iter_ones())
                .for_each(|index| rows.set(positions[index] as usize, true));
        }
        let (index, base) = (&self.index, column.get_bounds().min);
        let decode = move |code: u32| base.wrapping_add(code.into());
        rows.intersect(&match column.get_codes() {
            Codes::U8(codes) => index.test_keys(codes, move |code| decode(code.into())),
            Codes::U16(codes) => index.test_keys(codes, move |code| decode(code.into())),
            Codes::U32(codes) => index.test_keys(codes, decode),
            _ => {
                let all_rows = Rows::Range {
                    start: 0,
                    len: rows.len(),
                };
                index.test_keys(&Vector::from_column(column, &all_rows).values, |key| key)
            }
        });
    }
}

/// Pass-by-value keys are their own words, so threads need not share their encoders.
fn encode_keys(
    keys: &[Scalar],
    chunks: &[Chunk],
    context: &ExecutionContext,
) -> Result<(Vec<KeyEncoder>, Vec<ChunkKeys>)> {
    let create_encoders =
        || -> Vec<_> { (keys.iter().map(|key| KeyEncoder::new(key.data_type))).collect() };
    let first_rows = compute_offsets(chunks.iter().map(|chunk| chunk.row_count));
    let encode = |index: usize, encoders: &mut [KeyEncoder]| {
        context.check_cancellation()?;
        encode_chunk(keys, &chunks[index], first_rows[index], encoders)
    };
    let mut encoders = create_encoders();
    let chunk_keys = if keys.iter().all(|key| key.data_type.is_by_value()) {
        let row_count = first_rows[chunks.len()] as usize;
        map_runs(context, chunks.len(), row_count, |index| {
            encode(index, &mut create_encoders())
        })?
    } else {
        let indexes = 0..chunks.len();
        (indexes.map(|index| encode(index, &mut encoders))).collect::<Result<_>>()?
    };
    Ok((encoders, chunk_keys))
}

/// Without `keys`, every row gets the word zero.
fn encode_chunk(
    keys: &[Scalar],
    chunk: &Chunk,
    mut first_row: u32,
    encoders: &mut [KeyEncoder],
) -> Result<ChunkKeys> {
    let mut output = ChunkKeys {
        rows: Vec::with_capacity(chunk.row_count),
        words: (keys.iter().map(|_| Vec::with_capacity(chunk.row_count))).collect(),
    };
    let all_rows = Bitmap::new(chunk.row_count, true);
    split_into_batches(&chunk.columns, &all_rows, |batch| {
        let mut valid_rows = batch.selection.clone();
        let mut vectors = Vec::with_capacity(keys.len());
        for (encoder, key) in encoders.iter_mut().zip(evaluate_scalars(keys, &batch)?) {
            valid_rows = key.get_valid_rows(&valid_rows);
            vectors.push(encoder.encode(&key, &valid_rows, &mut DictionaryCache::default())?);
        }
        let end_row = first_row + valid_rows.len() as u32;
        let rows = valid_rows.has_zeros().then(|| collect_indexes(&valid_rows));
        for (words, vector) in output.words.iter_mut().zip(vectors) {
            match &rows {
                Some(rows) => words.extend(gather_values(&vector.values, rows)),
                None => words.extend_from_slice(&vector.values),
            }
        }
        match rows {
            Some(rows) => output.rows.extend(rows.iter().map(|row| first_row + row)),
            None => output.rows.extend(first_row..end_row),
        }
        first_row = end_row;
        Result::Ok(())
    })?;
    if keys.is_empty() {
        output.words.push(vec![0; chunk.row_count]);
    }
    Ok(output)
}

/// Replaces the first key of each row with the combination of all its keys.
fn pack_keys(
    chunk_keys: &mut [ChunkKeys],
    key_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<KeyPacker>> {
    let row_count = chunk_keys.iter().map(|chunk| chunk.rows.len()).sum();
    let mut packers = Vec::new();
    for key_index in 1..key_count {
        let (left, right) = (list_runs(chunk_keys, 0), list_runs(chunk_keys, key_index));
        let packer = KeyPacker::build([&left, &right], context)?;
        let packed_words = map_runs(context, left.len(), row_count, |index| {
            let rows = &mut Bitmap::new(left[index].keys.len(), true);
            Ok(packer.pack_words(left[index].keys, right[index].keys, rows))
        })?;
        for (chunk, words) in chunk_keys.iter_mut().zip(packed_words) {
            (chunk.words[0], chunk.words[key_index]) = (words, Vec::new());
        }
        packers.push(packer);
    }
    Ok(packers)
}

fn list_runs(chunk_keys: &[ChunkKeys], key_index: usize) -> Vec<KeyRun<'_>> {
    let runs = chunk_keys.iter().map(|chunk| KeyRun {
        keys: &chunk.words[key_index],
        rows: &chunk.rows,
    });
    runs.collect()
}
