//! The difference of two multisets of rows.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use lakeshared_columnar::{Column, ColumnBuilder, Interpretation, StorageClass};
use lakeshared_expression::kernels::{fill_masked, map_values};
use lakeshared_expression::vector::Rows;
use lakeshared_pgformat::varlena::Varlena;
use lakeshared_scheduler::YieldCounter;

use crate::chunk::{Chunk, count_rows};

/// Removes each row of the first side together with one identical row of the second. Unlike SQL's
/// equality, this distinguishes `1.0` from `1.00`. It can also distinguish a compressed value from
/// its content. At least one side has a chunk.
pub fn remove_common_rows(sides: [&[Chunk]; 2]) -> [Chunk; 2] {
    let rows = concatenate_chunks(&sides.concat());
    let first_count = count_rows(sides[0]);
    let codes: Vec<Vec<i64>> = (rows.columns.iter())
        .flat_map(|column| list_identifying_codes(column))
        .collect();
    let (hasher, mut hashes) = (RandomState::default(), vec![0; rows.row_count]);
    for column in &codes {
        for (hash, &code) in hashes.iter_mut().zip(column) {
            *hash = hasher.hash_one((*hash, code));
        }
    }
    // The first of identical rows holds their count on the first side minus that on the second.
    let mut surpluses = vec![0_i32; rows.row_count];
    let mut table = HashTable::<u32>::with_capacity(rows.row_count);
    let mut yield_counter = YieldCounter::default();
    let find_first_row = |row: usize| {
        yield_counter.count_step();
        let is_identical =
            |&other: &u32| (codes.iter()).all(|column| column[row] == column[other as usize]);
        let entry = table.entry(hashes[row], is_identical, |&other| hashes[other as usize]);
        let first_row = *entry.or_insert(row as u32).get();
        surpluses[first_row as usize] += if row < first_count { 1 } else { -1 };
        first_row
    };
    let first_rows: Vec<u32> = (0..rows.row_count).map(find_first_row).collect();
    [(0..first_count, 1), (first_count..rows.row_count, -1)].map(|(side_rows, sign)| {
        let is_kept = |&row: &usize| {
            let surplus = &mut surpluses[first_rows[row] as usize];
            let is_kept = *surplus * sign > 0;
            *surplus -= sign * i32::from(is_kept);
            is_kept
        };
        let kept_rows: Vec<usize> = side_rows.filter(is_kept).collect();
        let gather_column = |column: &Arc<Column>| {
            let mut builder = ColumnBuilder::new(column.get_class());
            builder.append_rows(column, kept_rows.iter().copied());
            Arc::new(builder.finish())
        };
        Chunk {
            row_count: kept_rows.len(),
            columns: rows.columns.iter().map(gather_column).collect(),
        }
    })
}

/// `chunks` is not empty.
pub fn concatenate_chunks(chunks: &[Chunk]) -> Chunk {
    let row_count = count_rows(chunks);
    let concatenate_column = |(index, first): (usize, &Arc<Column>)| {
        let mut builder = ColumnBuilder::with_capacity(first.get_class(), row_count);
        for chunk in chunks {
            builder.append_range(&chunk.columns[index], 0..chunk.row_count);
        }
        Arc::new(builder.finish())
    };
    let columns = chunks[0].columns.iter().enumerate();
    Chunk {
        row_count,
        columns: columns.map(concatenate_column).collect(),
    }
}

/// Returns one or two lists of an integer for each row. Rows with equal integers are identical.
fn list_identifying_codes(column: &Column) -> Vec<Vec<i64>> {
    let len = column.get_row_count();
    let (mut codes, _) = Rows::Range { start: 0, len }.decode_integers(column);
    if let Interpretation::Datums(datums) = column.get_interpretation() {
        let has_headers = column.get_class() != StorageClass::FixedBytes;
        let mut first_indexes = HashMap::default();
        let find_first_index = |(datum, index)| {
            let content = match has_headers.then(|| Varlena::parse(datum)) {
                Some(Ok(Varlena::Short(payload) | Varlena::Long(payload))) => Ok(payload),
                _ => Err(datum),
            };
            *first_indexes.entry(content).or_insert(index)
        };
        let indexes: Vec<i64> = datums.iter().zip(0..).map(find_first_index).collect();
        codes = map_values(&codes, |code| {
            indexes.get(code as usize).copied().unwrap_or(0)
        });
    }
    let Some(validity) = column.get_validity() else {
        return vec![codes];
    };
    let mut null_flags = vec![0; len];
    fill_masked(&mut codes, validity, false, 0);
    fill_masked(&mut null_flags, validity, false, 1);
    vec![codes, null_flags]
}
