//! Reads only the rows that an equality predicate can select, from many segments into one morsel.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Value, ValueIndex};
use lakeshared_engine::{DeferredColumns, Morsel};
use lakeshared_plan::{ScanColumn, ScanError};

use crate::table::SegmentSnapshot;

/// A segment with more candidates than this part of its rows is faster to scan.
const MIN_ROWS_PER_CANDIDATE: usize = 64;
/// Gathering a row takes about as long as scanning this many. The engine sizes jobs by their rows.
const COST_PER_CANDIDATE: usize = 32;
const CANDIDATES_PER_MORSEL: usize = 1024;

/// The scan selects only rows whose column at `position` equals `word`.
#[derive(Clone, Copy, Debug)]
pub struct Equality {
    pub position: usize,
    pub word: i64,
}

impl Equality {
    /// Tells whether the column's range in the segment is wide enough to exclude most rows.
    pub fn may_be_selective(self, snapshot: &SegmentSnapshot, columns: &[ScanColumn]) -> bool {
        (snapshot.rows.get_zone_map(&columns[self.position]))
            .is_some_and(|bounds| bounds.get_span() >= MIN_ROWS_PER_CANDIDATE as u64)
    }
}

#[derive(Debug)]
pub struct Candidates {
    equality: Equality,
    index: Arc<ValueIndex>,
    range: Range<usize>,
    visible_rows: Option<Arc<Bitmap>>,
}

impl Candidates {
    /// Returns `None` unless the segment has an index for `equality` that excludes most rows.
    pub fn find(
        snapshot: &SegmentSnapshot,
        columns: &[ScanColumn],
        equality: Equality,
    ) -> Option<Candidates> {
        let (rows, column) = (&snapshot.rows, &columns[equality.position]);
        if !equality.may_be_selective(snapshot, columns) {
            return None;
        }
        let index = (rows.columns)
            .use_value_index(rows.columns.get_stored_index(column.attribute_index))?;
        let range = index.find_candidates(equality.word);
        (range.len() * MIN_ROWS_PER_CANDIDATE <= rows.row_count).then(|| Candidates {
            equality,
            index,
            range,
            visible_rows: snapshot.get_partial_visibility(),
        })
    }

    fn list_matches(&self, columns: &[Arc<Column>]) -> Vec<usize> {
        let Equality { position, word } = self.equality;
        (self.index.get_rows()[self.range.clone()].iter())
            .map(|&row| usize::from(row))
            .filter(|&row| self.visible_rows.as_ref().is_none_or(|rows| rows.get(row)))
            .filter(|&row| matches!(columns[position].get_value(row), Value::Word(other) if other == word))
            .collect()
    }
}

/// Consecutive segments, each with the columns of the scan. None has a TOAST pointer.
#[derive(Debug, Default)]
pub struct IndexedRows {
    segments: Vec<(Candidates, Vec<Arc<Column>>)>,
    candidate_count: usize,
}

impl IndexedRows {
    /// Returns a morsel once there are enough rows for one.
    pub fn add_segment(
        &mut self,
        candidates: Candidates,
        columns: Vec<Arc<Column>>,
    ) -> Option<Morsel> {
        if !candidates.range.is_empty() {
            self.candidate_count += candidates.range.len();
            self.segments.push((candidates, columns));
        }
        (self.candidate_count >= CANDIDATES_PER_MORSEL).then(|| self.take_morsel())?
    }

    pub fn take_morsel(&mut self) -> Option<Morsel> {
        (!self.segments.is_empty()).then(|| Morsel {
            row_count: self.candidate_count * COST_PER_CANDIDATE,
            columns: Vec::new(),
            visibility: None,
            deferred: Some(Arc::new(std::mem::take(self))),
        })
    }
}

impl DeferredColumns for IndexedRows {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>, ScanError> {
        let segments = self.segments.iter();
        let matches =
            Vec::from_iter(segments.map(|(rows, columns)| (rows.list_matches(columns), columns)));
        let gather_column = |(position, first): (usize, &Arc<Column>)| {
            let mut builder = ColumnBuilder::with_capacity(first.get_class(), self.candidate_count);
            for (rows, columns) in &matches {
                builder.append_rows(&columns[position], rows.iter().copied());
            }
            Arc::new(builder.finish())
        };
        Ok(matches[0].1.iter().enumerate().map(gather_column).collect())
    }

    fn may_have_external_datums(&self) -> bool {
        false
    }
}
