//! Pairs the old and the new version of each updated row, and records in which columns they differ.
//!
//! Any pairing within one commit is correct, because a scan omits a pair only if it is identical in
//! all scanned columns. A wrong guess only keeps two rows that could have been omitted.

use std::sync::Arc;

use lakeshared_columnar::{Column, Value};
use lakeshared_plan::ScanColumn;

/// The bit of a *difference mask* that makes every scan read the row.
pub const UNPAIRED_BIT: i64 = 1;

/// Returns the bit of a difference mask for the column at `index` of a block.
pub fn get_column_bit(index: usize) -> i64 {
    match index < i64::BITS as usize - 2 {
        true => 2 << index,
        false => UNPAIRED_BIT,
    }
}

/// The inserted or the deleted rows of one capture.
pub struct CopiedRows {
    pub values: Vec<Arc<Column>>,
    pub lsns: Vec<i64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowKey {
    lsn: i64,
    /// Tells the rows of one commit apart.
    identifier: i64,
    row: usize,
}

fn sort_rows(rows: &CopiedRows, identifier_index: Option<usize>) -> Vec<RowKey> {
    let create_key = |(row, &lsn): (usize, &i64)| RowKey {
        lsn,
        identifier: match identifier_index.map(|index| rows.values[index].get_value(row)) {
            Some(Value::Word(word)) => word,
            _ => 0,
        },
        row,
    };
    let mut keys = Vec::from_iter(rows.lsns.iter().enumerate().map(create_key));
    keys.sort_unstable();
    // The only row of a commit needs no identifier, which can be the updated column.
    for commit in keys.chunk_by_mut(|left, right| left.lsn == right.lsn) {
        if let [key] = commit {
            key.identifier = 0;
        }
    }
    keys
}

/// Returns the indexes of an inserted and a deleted row for each pair.
fn list_pairs(sides: &[CopiedRows; 2], columns: &[ScanColumn]) -> Vec<[usize; 2]> {
    if sides.iter().any(|side| side.lsns.is_empty()) {
        return Vec::new();
    }
    // A table's first column is usually its key.
    let identifier_index = (0..columns.len()).min_by_key(|&index| columns[index].attribute_index);
    let [inserted, deleted] = sides
        .each_ref()
        .map(|side| sort_rows(side, identifier_index));
    let (mut deleted, mut pairs) = (deleted.into_iter().peekable(), Vec::new());
    for key in inserted {
        let compare_key =
            |other: &RowKey| (other.lsn, other.identifier).cmp(&(key.lsn, key.identifier));
        while deleted
            .next_if(|other| compare_key(other).is_lt())
            .is_some()
        {}
        let other = deleted.next_if(|other| compare_key(other).is_eq());
        pairs.extend(other.map(|other| [key.row, other.row]));
    }
    pairs
}

/// Returns the difference mask of each inserted and each deleted row. Those of a pair are equal.
pub fn compute_difference_masks(sides: &[CopiedRows; 2], columns: &[ScanColumn]) -> [Vec<i64>; 2] {
    let mut masks = sides
        .each_ref()
        .map(|side| vec![UNPAIRED_BIT; side.lsns.len()]);
    for [inserted_row, deleted_row] in list_pairs(sides, columns) {
        let values = sides[0].values.iter().zip(&sides[1].values).enumerate();
        let mask = values
            .filter(|(_, (new, old))| new.get_value(inserted_row) != old.get_value(deleted_row))
            .fold(0, |mask, (index, _)| mask | get_column_bit(index));
        (masks[0][inserted_row], masks[1][deleted_row]) = (mask, mask);
    }
    masks
}
