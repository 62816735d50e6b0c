//! Copies a column of the build side's chunks into one column, in the order of the index.
//!
//! The probe then needs no row pointer, and neighbouring keys have neighbouring values.

use std::sync::Arc;

use lakeshared_columnar::{
    Bitmap, Bounds, Codes, Column, ColumnBuilder, DatumList, Interner, Interpretation, StorageClass,
};
use lakeshared_expression::kernels::{build_mask, run_vectorized};
use lakeshared_scheduler::ExecutionContext;

use super::clustered::ClusteredKeys;
use super::parallel::{concatenate_slices, gather_rows};
use super::sort::SortedRows;
use crate::Result;

/// Dictionaries are deduplicated if they have at most this many entries in total, or at least
/// `MIN_ROWS_PER_ENTRY` rows for each. Groupings and tests are faster on few entries.
const MAX_SMALL_ENTRY_COUNT: usize = 4096;
const MIN_ROWS_PER_ENTRY: usize = 16;

pub enum IndexedRows<'a> {
    /// Its rows are positions in the concatenation of the chunks.
    Sorted(SortedRows),
    Clustered(ClusteredKeys<'a>),
}

impl IndexedRows<'_> {
    pub fn count_rows(&self) -> usize {
        match self {
            IndexedRows::Sorted(sorted) => sorted.rows.len(),
            IndexedRows::Clustered(keys) => keys.get_index().key_count,
        }
    }
}

/// The order of the rows in a join table.
pub struct RowOrder<'a> {
    pub rows: &'a IndexedRows<'a>,
    /// Whether a NULL follows `rows`.
    pub has_null_row: bool,
    pub context: &'a ExecutionContext,
}

/// Maps the integers of one chunk to those of the common interpretation.
enum Translation {
    /// The chunk has only NULLs.
    Skip,
    Offset(i64),
    Table(Vec<i64>),
}

struct CommonEncoding {
    interpretation: Interpretation,
    bounds: Bounds,
    translations: Vec<Translation>,
}

impl RowOrder<'_> {
    pub fn count_rows(&self) -> usize {
        self.rows.count_rows() + usize::from(self.has_null_row)
    }

    pub fn reorder_column(&self, class: StorageClass, chunks: &[&Column]) -> Result<Column> {
        let Some(encoding) = find_common_encoding(class, chunks) else {
            let mut builder = ColumnBuilder::new_temporary(class);
            for chunk in chunks {
                builder.append_rows(chunk, 0..chunk.get_row_count());
            }
            return self.reorder_column(class, &[&builder.finish()]);
        };
        let encoded = (chunks, &encoding);
        let (codes, max_code) = match encoding.bounds.get_span() {
            0 => (Codes::Constant, 0),
            1..=0xff => self.reorder_codes(encoded, |code| code as u8, Codes::U8)?,
            0x100..=0xffff => self.reorder_codes(encoded, |code| code as u16, Codes::U16)?,
            0x1_0000..=0xffff_ffff => {
                self.reorder_codes(encoded, |code| code as u32, Codes::U32)?
            }
            _ => self.reorder_codes(encoded, |code| code as u64, Codes::U64)?,
        };
        let min = encoding.bounds.min;
        Ok(Column::from_parts(
            class,
            self.count_rows(),
            Bounds::new(min, min.wrapping_add_unsigned(max_code)),
            codes,
            self.reorder_validity(chunks)?,
            encoding.interpretation,
            chunks.iter().any(|chunk| chunk.has_external_datums()),
        ))
    }

    /// Returns the codes and the largest of them.
    fn reorder_codes<T: Copy + Default + Ord + Into<u64> + Send + Sync>(
        &self,
        (chunks, encoding): (&[&Column], &CommonEncoding),
        narrow_code: impl Fn(i64) -> T + Sync,
        create_codes: fn(Vec<T>) -> Codes,
    ) -> Result<(Codes, u64)> {
        let codes = self.reorder_values(chunks, |index, first_row, output| {
            let (codes, base) = (chunks[index].get_codes(), chunks[index].get_bounds().min);
            let narrow_code = &narrow_code;
            match &encoding.translations[index] {
                Translation::Skip => output.fill(T::default()),
                Translation::Offset(offset) => {
                    let offset = offset.wrapping_add(base).wrapping_sub(encoding.bounds.min);
                    codes.convert_into(first_row, output, move |code| {
                        narrow_code(offset.wrapping_add_unsigned(code))
                    });
                }
                Translation::Table(table) => {
                    let table = &table[base as usize..];
                    codes.convert_into(first_row, output, move |code| {
                        narrow_code(table[code as usize])
                    });
                }
            }
        })?;
        let row_count: usize = chunks.iter().map(|chunk| chunk.get_row_count()).sum();
        let has_dictionary = matches!(encoding.interpretation, Interpretation::Datums(_));
        if self.rows.count_rows() == row_count && !has_dictionary {
            return Ok((create_codes(codes), encoding.bounds.get_span()));
        }
        let max_code = run_vectorized(
            #[inline(always)]
            || codes.iter().copied().fold(T::default(), T::max),
        );
        Ok((create_codes(codes), max_code.into()))
    }

    fn reorder_validity(&self, chunks: &[&Column]) -> Result<Option<Bitmap>> {
        if chunks.iter().all(|chunk| chunk.get_validity().is_none()) {
            let mut validity = self
                .has_null_row
                .then(|| Bitmap::new(self.rows.count_rows(), true));
            validity
                .iter_mut()
                .for_each(|validity| validity.push(false));
            return Ok(validity);
        }
        let flags = self.reorder_values(chunks, |index, first_row, flags| {
            let validity = chunks[index].get_validity();
            for (flag, row) in flags.iter_mut().zip(first_row..) {
                *flag = validity.is_none_or(|validity| validity.get(row));
            }
        })?;
        Ok(Some(build_mask(&flags, |flag| flag)).filter(Bitmap::has_zeros))
    }

    /// `read_values` writes the values of one chunk from a first row on. The NULL row gets the default value.
    fn reorder_values<T: Copy + Default + Send + Sync>(
        &self,
        chunks: &[&Column],
        read_values: impl Fn(usize, usize, &mut [T]) + Sync,
    ) -> Result<Vec<T>> {
        let (context, padding_len) = (self.context, self.has_null_row.into());
        match self.rows {
            // One chunk can be the concatenation of several chunks of the keys.
            IndexedRows::Clustered(keys) if chunks.len() == 1 => {
                let first_rows = keys.list_first_rows();
                keys.scatter_values(padding_len, context, |index, first_row, values| {
                    read_values(0, first_rows[index] as usize + first_row, values)
                })
            }
            IndexedRows::Clustered(keys) => keys.scatter_values(padding_len, context, read_values),
            IndexedRows::Sorted(sorted) => {
                let row_counts = chunks.iter().map(|chunk| chunk.get_row_count());
                let values = concatenate_slices(context, row_counts, 0, |index, values| {
                    read_values(index, 0, values)
                })?;
                gather_rows(context, &values, &sorted.rows, padding_len)
            }
        }
    }
}

fn has_values(chunk: &Column) -> bool {
    chunk.get_row_count() > 0 && chunk.get_validity().is_none_or(Bitmap::has_ones)
}

/// Returns `None` if the chunks hold numerics in different interpretations.
fn find_common_encoding(class: StorageClass, chunks: &[&Column]) -> Option<CommonEncoding> {
    let mut valued_chunks = chunks.iter().filter(|chunk| has_values(chunk));
    let Some(first_chunk) = valued_chunks.clone().next() else {
        return Some(CommonEncoding {
            interpretation: (ColumnBuilder::new(class).finish().get_interpretation()).clone(),
            bounds: Bounds::default(),
            translations: Vec::new(),
        });
    };
    let interpretation = first_chunk.get_interpretation();
    if let Interpretation::Datums(_) = interpretation {
        return merge_dictionaries(chunks);
    }
    let bounds = valued_chunks.try_fold(first_chunk.get_bounds(), |bounds, chunk| {
        (chunk.get_interpretation() == interpretation).then(|| bounds.union(chunk.get_bounds()))
    })?;
    let translate = |chunk: &&Column| match has_values(chunk) {
        true => Translation::Offset(0),
        false => Translation::Skip,
    };
    Some(CommonEncoding {
        interpretation: interpretation.clone(),
        bounds,
        translations: chunks.iter().map(translate).collect(),
    })
}

fn merge_dictionaries(chunks: &[&Column]) -> Option<CommonEncoding> {
    let mut dictionaries = Vec::new();
    for chunk in chunks {
        dictionaries.push(match chunk.get_interpretation() {
            _ if !has_values(chunk) => None,
            Interpretation::Datums(dictionary) => Some(dictionary),
            _ => return None,
        });
    }
    let entry_count: usize = dictionaries.iter().flatten().map(|list| list.len()).sum();
    let row_count: usize = chunks.iter().map(|chunk| chunk.get_row_count()).sum();
    let deduplicates = entry_count <= MAX_SMALL_ENTRY_COUNT.max(row_count / MIN_ROWS_PER_ENTRY);
    let (mut interner, mut list) = (Interner::default(), DatumList::default());
    let translate = |dictionary: Option<&Arc<DatumList>>| match dictionary {
        None => Translation::Skip,
        Some(dictionary) if deduplicates => {
            let entries = dictionary.iter();
            Translation::Table(entries.map(|entry| interner.intern(entry) as i64).collect())
        }
        Some(dictionary) => {
            let offset = list.len() as i64;
            list.append_list(dictionary);
            Translation::Offset(offset)
        }
    };
    let translations = dictionaries.into_iter().map(translate).collect();
    if deduplicates {
        list = interner.as_list().clone();
    }
    Some(CommonEncoding {
        bounds: Bounds::new(0, list.len() as i64 - 1),
        interpretation: Interpretation::Datums(Arc::new(list)),
        translations,
    })
}
