//! Gives the engine the added and the removed rows of some shards.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_engine::{DeferredColumns, Morsel, TableSource, create_sign_column};
use lakeshared_plan::{ChangeSelection, Expression, ScanColumn, ScanError, TableScan};
use lakeshared_types::Lsn;

use super::pruning::SegmentFilter;
use super::stream::{ColumnStream, StreamSegment};
use crate::shard::{Shard, WaitLimit};
use crate::table::{RowFilter, SealedRows};

const TOAST_VALUE: &str = "a changed row may have a TOAST value";
/// Capturing a row takes about this many times as long as applying it to a state.
const CAPTURE_COST_FACTOR: usize = 2;

/// Answers the scans of changes, and passes all others to `snapshot`.
pub struct ChangeSource<'a> {
    snapshot: &'a dyn TableSource,
    shards: &'a [Arc<Shard>],
    lsn: Lsn,
    wait_limit: WaitLimit<'a>,
    change_count: Cell<usize>,
}

impl TableSource for ChangeSource<'_> {
    fn get_morsels(
        &self,
        scan: &TableScan,
        predicates: &[Expression],
    ) -> Result<Vec<Morsel>, ScanError> {
        match scan.changes {
            Some(selection) => self.read_changes(scan, selection, predicates),
            None => self.snapshot.get_morsels(scan, predicates),
        }
    }

    fn prefetch_scans(&self, scans: &[(&TableScan, &[Expression])]) {
        if scans.iter().all(|(scan, _)| scan.changes.is_none()) {
            self.snapshot.prefetch_scans(scans);
        }
    }
}

impl<'a> ChangeSource<'a> {
    pub fn new(
        snapshot: &'a dyn TableSource,
        shards: &'a [Arc<Shard>],
        lsn: Lsn,
        wait_limit: WaitLimit<'a>,
    ) -> ChangeSource<'a> {
        ChangeSource {
            snapshot,
            shards,
            lsn,
            wait_limit,
            change_count: Cell::new(0),
        }
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.get() as u64
    }

    fn read_changes(
        &self,
        scan: &TableScan,
        selection: ChangeSelection,
        predicates: &[Expression],
    ) -> Result<Vec<Morsel>, ScanError> {
        let lsn = self.lsn;
        let refuse = |reason: &str| ScanError::Refused(reason.to_owned());
        let (after_lsn, max_lsn) = (selection.base_lsn.min(lsn), selection.base_lsn.max(lsn));
        let (_sign, columns) = (scan.columns.split_last())
            .ok_or_else(|| refuse("a scan of changes has no sign column"))?;
        // Every shard gets the request, so that all of them have the changes next time.
        let mut max_capture_count = selection.max_row_count / CAPTURE_COST_FACTOR;
        let read_shard = |shard: &Arc<Shard>| {
            shard.wait_for_lsn(max_lsn, self.wait_limit).ok()?;
            let sides = shard.read_changes(
                scan.relation,
                columns,
                [after_lsn, max_lsn],
                max_capture_count,
            );
            max_capture_count *= usize::from(sides.is_some());
            sides
        };
        let (mut morsels, mut references) = (Vec::new(), Vec::new());
        let signs = [selection.base_lsn < lsn, selection.base_lsn > lsn];
        for sides in Vec::from_iter(self.shards.iter().map(read_shard)) {
            let sides = sides.ok_or_else(|| {
                refuse("the changes since the state are too many or not retained")
            })?;
            for (rows, is_added) in sides.into_iter().zip(signs) {
                for morsel in rows.copies {
                    morsels.push(add_sign(morsel, is_added)?);
                }
                references.extend(rows.references.into_iter().map(|rows| (rows, is_added)));
            }
        }
        if !references.is_empty() {
            let filter = SegmentFilter::new(columns, predicates);
            let stream = ColumnStream::new(self.wait_limit.timeout);
            references.retain(|((rows, _), _)| filter.may_match_segment(rows));
            for ((rows, selection), is_added) in references {
                let morsel = read_segment(&rows, selection, columns, &stream);
                morsels.push(add_sign(morsel.map_err(convert_read_error)?, is_added)?);
            }
        }
        let count_rows = |morsel: &Morsel| {
            morsel
                .visibility
                .as_ref()
                .map_or(morsel.row_count, |rows| rows.count_ones())
        };
        let row_count: usize = morsels.iter().map(count_rows).sum();
        if row_count > selection.max_row_count {
            return Err(refuse("a scan is cheaper than the changes since the state"));
        }
        crate::toast::locate_toast_pointers(&mut morsels, scan.toast, lsn);
        self.change_count.update(|count| count + row_count);
        Ok(morsels)
    }
}

fn add_sign(mut morsel: Morsel, is_added: bool) -> Result<Morsel, ScanError> {
    let sign = create_sign_column(is_added, morsel.row_count);
    match morsel.deferred.take() {
        Some(values) => morsel.deferred = Some(Arc::new(ChangedSegment { values, sign })),
        // Vacuum can have removed the values before the query's LSN.
        None if !is_added && morsel.may_have_external_datums() => {
            return Err(ScanError::Refused(TOAST_VALUE.to_owned()));
        }
        None => morsel.columns.push(sign),
    }
    Ok(morsel)
}

fn read_segment(
    rows: &SealedRows,
    selection: Bitmap,
    scan_columns: &[ScanColumn],
    stream: &Arc<ColumnStream>,
) -> Result<Morsel, ScanError> {
    let (now, mut columns, mut missing_indexes) = (Instant::now(), Vec::new(), Vec::new());
    for column in scan_columns {
        let Some(index) = rows.find_stored_index(column) else {
            columns.push(Some(Arc::new(rows.convert_column(column, &selection)?)));
            continue;
        };
        let values = rows.columns.use_column(index, now);
        missing_indexes.extend(values.is_none().then_some(index));
        columns.push(values);
    }
    let deferred = (!missing_indexes.is_empty()).then(|| {
        stream.add_segment(StreamSegment {
            selection: None,
            group: rows.columns.clone(),
            columns: std::mem::take(&mut columns),
            missing_indexes,
        })
    });
    Ok(Morsel {
        row_count: rows.row_count,
        columns: columns.into_iter().flatten().collect(),
        visibility: Some(Arc::new(selection)),
        deferred,
    })
}

/// No pin protects the image of a changed row, so a failed read is only a miss.
fn convert_read_error(error: ScanError) -> ScanError {
    match error {
        ScanError::Cancelled | ScanError::Overloaded(_) => error,
        _ => ScanError::Refused("the changed rows cannot be read".to_owned()),
    }
}

#[derive(Debug)]
struct ChangedSegment {
    values: Arc<dyn DeferredColumns>,
    sign: Arc<Column>,
}

impl DeferredColumns for ChangedSegment {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>, ScanError> {
        let mut columns = self.values.load_columns().map_err(convert_read_error)?;
        columns.push(self.sign.clone());
        match columns.iter().any(|column| column.has_external_datums()) {
            true => Err(ScanError::Refused(TOAST_VALUE.to_owned())),
            false => Ok(columns),
        }
    }

    fn may_have_external_datums(&self) -> bool {
        false
    }
}
