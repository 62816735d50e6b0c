//! Maps the keys of a join, of any number and types, to one word for each row.

use std::borrow::Cow;
use std::rc::Rc;

use lakeshared_columnar::Bitmap;
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::kernels::{collect_indexes, gather_values};
use lakeshared_expression::scalar::{Scalar, evaluate_scalars};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::DataType;
use lakeshared_scheduler::ExecutionContext;
use parking_lot::RwLock;

use super::byte_keys::ByteKeyIndex;
use super::key_packer::KeyPacker;
use super::parallel::{compute_offsets, map_runs};
use super::sort::KeyRun;
use crate::Result;
use crate::chunk::Chunk;
use crate::keys::{DictionaryCache, KeyEncoder};

/// Fewer text or UUID keys are interned by one thread. Their lookup then stays in the cache, and
/// runs once for each dictionary entry.
const MIN_INDEXED_BYTE_KEY_COUNT: usize = 20_000;

/// Words are equal exactly if the keys are, for the keys of one build side.
pub struct KeyEncoding {
    encoders: Vec<Encoder>,
    /// One for each key after the first.
    packers: Vec<KeyPacker>,
}

enum Encoder {
    /// Pass-by-value keys are their own words.
    Word(DataType),
    Interned(RwLock<KeyEncoder>),
    Indexed(ByteKeyIndex),
}

/// The rows of one chunk that have no NULL key.
pub struct ChunkKeys {
    rows: Vec<u32>,
    /// One list for each key.
    words: Vec<Vec<i64>>,
}

impl KeyEncoding {
    /// The first list of words in each returned chunk is the encoding of its keys.
    pub fn build(
        keys: &[Scalar],
        chunks: &[Chunk],
        context: &ExecutionContext,
    ) -> Result<(KeyEncoding, Vec<ChunkKeys>)> {
        let first_rows = compute_offsets(chunks.iter().map(|chunk| chunk.row_count));
        let row_count = first_rows[chunks.len()] as usize;
        let create_encoder = |key: &Scalar| match key.data_type {
            data_type if data_type.is_by_value() => Ok(Encoder::Word(data_type)),
            DataType::Text | DataType::Uuid if row_count >= MIN_INDEXED_BYTE_KEY_COUNT => {
                ByteKeyIndex::build(key, chunks, context).map(Encoder::Indexed)
            }
            data_type => {
                let mut encoder = KeyEncoder::new(data_type);
                // A key that is computed from such a value can also exceed the size of `chunks`.
                if chunks.iter().any(Chunk::may_have_toasted_datums) {
                    encoder.enable_digests();
                }
                Ok(Encoder::Interned(RwLock::new(encoder)))
            }
        };
        let encoders = keys
            .iter()
            .map(create_encoder)
            .collect::<Result<Vec<_>>>()?;
        let mut chunk_keys = map_runs(context, chunks.len(), row_count, |index| {
            encode_chunk(keys, &chunks[index], first_rows[index], &encoders)
        })?;
        let packers = pack_keys(&mut chunk_keys, keys.len(), context)?;
        Ok((KeyEncoding { encoders, packers }, chunk_keys))
    }

    pub fn from_integer_type(data_type: DataType) -> KeyEncoding {
        KeyEncoding {
            encoders: vec![Encoder::Word(data_type)],
            packers: Vec::new(),
        }
    }

    pub fn get_byte_size(&self) -> usize {
        let get_encoder_bytes = |encoder: &Encoder| match encoder {
            Encoder::Word(_) => 0,
            Encoder::Interned(encoder) => encoder.read().get_byte_size(),
            Encoder::Indexed(index) => index.get_byte_size(),
        };
        let packer_bytes = self.packers.iter().map(KeyPacker::get_byte_size);
        self.encoders
            .iter()
            .map(get_encoder_bytes)
            .chain(packer_bytes)
            .sum()
    }

    /// Passes the words of `keys` to `search_index`. It first removes from `rows` those with a NULL
    /// key, and some of those without a match.
    pub fn look_up<T>(
        &self,
        keys: &[Rc<Vector>],
        rows: &mut Bitmap,
        search_index: impl FnOnce(&[i64], &mut Bitmap) -> T,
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
        Ok(search_index(&words, rows))
    }
}

impl Encoder {
    fn look_up(&self, key: &Rc<Vector>, rows: &mut Bitmap) -> Result<Rc<Vector>> {
        match self {
            &Encoder::Word(data_type) => Ok(key.to_sort_keys(data_type)),
            Encoder::Interned(encoder) => encoder.read().look_up(key, rows),
            Encoder::Indexed(index) => index.look_up(key, rows).map(Rc::new),
        }
    }

    fn encode(&self, key: &Rc<Vector>, rows: &mut Bitmap) -> Result<Rc<Vector>> {
        match self {
            Encoder::Interned(encoder) => {
                encoder
                    .write()
                    .encode(key, rows, &mut DictionaryCache::default())
            }
            _ => self.look_up(key, rows),
        }
    }
}

/// Without `keys`, every row gets the word zero.
fn encode_chunk(
    keys: &[Scalar],
    chunk: &Chunk,
    mut first_row: u32,
    encoders: &[Encoder],
) -> Result<ChunkKeys> {
    let mut output = ChunkKeys {
        rows: Vec::with_capacity(chunk.row_count),
        words: (keys.iter().map(|_| Vec::with_capacity(chunk.row_count))).collect(),
    };
    let all_rows = Bitmap::new(chunk.row_count, true);
    split_into_batches(&chunk.columns, &all_rows, |batch| {
        let mut valid_rows = batch.selection.clone();
        let mut vectors = Vec::with_capacity(keys.len());
        for (encoder, key) in encoders.iter().zip(evaluate_scalars(keys, &batch)?) {
            valid_rows = key.get_valid_rows(&valid_rows);
            vectors.push(encoder.encode(&key, &mut valid_rows)?);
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
            Ok(packer.pack_words(&left[index].keys, &right[index].keys, rows))
        })?;
        for (chunk, words) in chunk_keys.iter_mut().zip(packed_words) {
            (chunk.words[0], chunk.words[key_index]) = (words, Vec::new());
        }
        packers.push(packer);
    }
    Ok(packers)
}

pub fn list_runs(chunk_keys: &[ChunkKeys], key_index: usize) -> Vec<KeyRun<'_>> {
    let runs = chunk_keys.iter().map(|chunk| KeyRun {
        keys: Cow::Borrowed(&chunk.words[key_index]),
        rows: Cow::Borrowed(&chunk.rows),
    });
    runs.collect()
}
