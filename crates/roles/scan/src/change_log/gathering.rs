//! Copies the values of changed rows out of their segments.

use std::sync::Arc;
use std::time::Instant;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, StorageClass};
use lakeshared_engine::Chunk;
use lakeshared_plan::{ScanColumn, ScanError};

use super::ChangeBlock;
use super::pairing::{CopiedRows, compute_difference_masks};
use crate::table::SegmentChanges;

/// A capture reads at most this many columns from local files, because queries wait for it.
const MAX_COLUMN_READ_COUNT: usize = 64;

/// The changes of one capture.
pub struct GatheredChanges {
    /// The copies of the inserted and of the deleted rows.
    pub blocks: [Option<ChangeBlock>; 2],
    /// The other changes, whose values are not in memory.
    pub references: Vec<SegmentChanges>,
}

/// Copies `columns` of those changed rows that are quick to read. It never waits for the object store.
pub fn gather_changes(
    segments: Vec<SegmentChanges>,
    columns: &Arc<[ScanColumn]>,
) -> Result<GatheredChanges, ScanError> {
    let (now, mut read_count) = (Instant::now(), 0);
    let (mut sources, mut references, mut absent_columns) = (Vec::new(), Vec::new(), Vec::new());
    for segment in segments {
        let (rows, group) = (&segment.rows, &segment.rows.columns);
        // A state's table is no longer scanned, so only this use keeps its columns in memory.
        let find_values = |column| group.use_column(rows.find_stored_index(column)?, now);
        let values = Vec::from_iter(columns.iter().map(find_values));
        let missing_columns = (columns.iter().zip(&values))
            .filter_map(|(column, values)| values.is_none().then_some(column));
        let missing_count = missing_columns.clone().count();
        if missing_count > 0
            && (group.has_source() || read_count + missing_count > MAX_COLUMN_READ_COUNT)
        {
            let indexes = missing_columns.filter_map(|column| rows.find_stored_index(column));
            absent_columns.extend(indexes.map(|index| (Arc::downgrade(group), index)));
            references.push(segment);
            continue;
        }
        read_count += missing_count;
        let values = (columns.iter().zip(values))
            .map(|(column, values)| values.map_or_else(|| read_column(&segment, column), Ok))
            .collect::<Result<_, _>>()?;
        sources.push((segment, values));
    }
    if let Some(segment) = references.first() {
        segment
            .rows
            .columns
            .get_store()
            .warm_columns(absent_columns);
    }
    let blocks = create_blocks(
        [0, 1].map(|side| copy_rows(&sources, side, columns)),
        columns,
    );
    Ok(GatheredChanges { blocks, references })
}

/// Each of `sources` has the values of `columns`.
fn copy_rows(
    sources: &[(SegmentChanges, Vec<Arc<Column>>)],
    side: usize,
    columns: &Arc<[ScanColumn]>,
) -> CopiedRows {
    let rows = sources
        .iter()
        .flat_map(|(segment, _)| &segment.changed_rows[side]);
    let lsns = Vec::from_iter(rows.map(|(_, lsn)| lsn.0 as i64));
    let copy_column = |(index, column): (usize, &ScanColumn)| {
        let class = StorageClass::from_descriptor(&column.descriptor);
        let mut builder = ColumnBuilder::with_capacity(class, lsns.len());
        for (segment, values) in sources {
            let rows = &segment.changed_rows[side];
            if !rows.is_empty() {
                builder.append_rows(&values[index], rows.iter().map(|&(row, _)| row as usize));
            }
        }
        builder.finish()
    };
    let values = columns.iter().enumerate().map(copy_column);
    let values = values.map(Arc::new).collect();
    CopiedRows { values, lsns }
}

pub fn create_blocks(
    sides: [CopiedRows; 2],
    columns: &Arc<[ScanColumn]>,
) -> [Option<ChangeBlock>; 2] {
    let masks = compute_difference_masks(&sides, columns);
    [0, 1].map(|side| {
        let CopiedRows { values, lsns } = &sides[side];
        let metadata = [lsns, &masks[side]].map(|words| Column::from_integers(words, None, None));
        let rows = Chunk {
            row_count: lsns.len(),
            columns: values
                .iter()
                .cloned()
                .chain(metadata.map(Arc::new))
                .collect(),
        };
        ChangeBlock::new(columns, rows)
    })
}

fn read_column(segment: &SegmentChanges, column: &ScanColumn) -> Result<Arc<Column>, ScanError> {
    if let Some(index) = segment.rows.find_stored_index(column) {
        return Ok(segment.rows.columns.read_column(index)?);
    }
    let mut rows = Bitmap::new(segment.rows.row_count, false);
    (segment.changed_rows.iter().flatten()).for_each(|&(row, _)| rows.set(row as usize, true));
    segment.rows.convert_column(column, &rows).map(Arc::new)
}
