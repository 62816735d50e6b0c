//! Copies the values of changed rows out of their segments.

use std::sync::Arc;
use std::time::Instant;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, StorageClass};
use lakeshared_engine::Chunk;
use lakeshared_plan::{ScanColumn, ScanError};

use super::ChangeBlock;
use crate::table::SegmentChanges;

/// Reading or converting a column for a few rows costs as much as scanning it. If changes keep
/// reaching more such segments, a log would cost more than the scans that it saves.
const MAX_SEGMENT_READ_COUNT: usize = 16;

/// Returns `column` of each segment that has it in memory, or `None` if the others cannot be read
/// quickly. Queries wait for a log, so it never waits for the object store.
fn find_sources(
    segments: &[SegmentChanges],
    column: &ScanColumn,
) -> Option<Vec<Option<Arc<Column>>>> {
    let (now, mut remote_columns) = (Instant::now(), Vec::new());
    // A state's table is no longer scanned, so only this use keeps its columns in memory.
    let find_source = |SegmentChanges { rows, .. }: &SegmentChanges| {
        let index = rows.find_stored_index(column)?;
        let values = rows.columns.use_column(index, now);
        if values.is_none() && rows.columns.has_source() {
            remote_columns.push((Arc::downgrade(&rows.columns), index));
        }
        values
    };
    let sources: Vec<_> = segments.iter().map(find_source).collect();
    if !remote_columns.is_empty() {
        segments[0]
            .rows
            .columns
            .get_store()
            .warm_columns(remote_columns);
        return None;
    }
    (sources.iter().filter(|values| values.is_none()).count() <= MAX_SEGMENT_READ_COUNT)
        .then_some(sources)
}

/// Returns the blocks of the inserted and of the deleted rows of `segments`. They lack those of
/// `columns` that cannot be read quickly.
pub fn gather_changes(
    segments: &[SegmentChanges],
    columns: &Arc<[ScanColumn]>,
) -> Result<[Option<ChangeBlock>; 2], ScanError> {
    let (mut sides, mut gathered_columns) = ([Vec::new(), Vec::new()], Vec::new());
    for column in columns.iter() {
        let Some(sources) = find_sources(segments, column) else {
            continue;
        };
        gathered_columns.push(column);
        let mut builders =
            [(); 2].map(|()| ColumnBuilder::new(StorageClass::from_descriptor(&column.descriptor)));
        for (segment, values) in segments.iter().zip(sources) {
            let values = values.map_or_else(|| read_column(segment, column), Ok)?;
            for (builder, rows) in builders.iter_mut().zip(&segment.changed_rows) {
                builder.append_rows(&values, rows.iter().map(|&(row, _)| row as usize));
            }
        }
        for (side, builder) in sides.iter_mut().zip(builders) {
            side.push(Arc::new(builder.finish()));
        }
    }
    let columns = &match gathered_columns.len() == columns.len() {
        true => columns.clone(),
        false => gathered_columns.into_iter().cloned().collect(),
    };
    Ok([0, 1].map(|side| {
        let rows = segments
            .iter()
            .flat_map(|segment| &segment.changed_rows[side]);
        let lsns = Vec::from_iter(rows.map(|(_, lsn)| lsn.0 as i64));
        sides[side].push(Arc::new(Column::from_integers(&lsns, None, None)));
        let rows = Chunk {
            row_count: lsns.len(),
            columns: std::mem::take(&mut sides[side]),
        };
        ChangeBlock::new(columns, rows)
    }))
}

fn read_column(segment: &SegmentChanges, column: &ScanColumn) -> Result<Arc<Column>, ScanError> {
    if let Some(index) = segment.rows.find_stored_index(column) {
        return Ok(segment.rows.columns.read_column(index)?);
    }
    let mut rows = Bitmap::new(segment.rows.row_count, false);
    (segment.changed_rows.iter().flatten()).for_each(|&(row, _)| rows.set(row as usize, true));
    segment.rows.convert_column(column, &rows).map(Arc::new)
}
