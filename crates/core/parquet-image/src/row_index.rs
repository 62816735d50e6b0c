//! The addresses and pending transactions of a row group's *live* rows: those that are visible at the
//! image's LSN, or whose insertion is in progress.
//!
//! It repeats six hidden columns in a few bytes for each heap page: runs of rows with consecutive
//! addresses, in postcard encoding, compressed with zstd.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use lakeshared_pgformat::tuple::infomask2::ATTRIBUTE_COUNT_MASK;
use lakeshared_types::{BlockNumber, Xid};
use serde::{Deserialize, Serialize};

use crate::RowGroupSummary;
use crate::column_pages::with_decoder;
use crate::error::{Result, report_invalid};
use crate::schema::Hidden;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowVersion {
    pub block: BlockNumber,
    /// The line pointer number, from 1.
    pub offset: u16,
    pub attribute_count: u16,
    /// The inserting transaction if it is in progress, otherwise `Xid::INVALID`.
    pub pending_inserter: Xid,
    /// The deleting transaction if it is in progress, otherwise `Xid::INVALID`.
    pub pending_deleter: Xid,
}

/// Neighbors in the file that differ only in their offsets, which are consecutive. In the stored
/// form, `start` and `first_row.block` are relative to the previous run's end and block.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct RowRun {
    /// The index of the first row among all rows of the row group.
    start: u32,
    row_count: u16,
    first_row: RowVersion,
}

impl RowRun {
    fn get_end(&self) -> u32 {
        self.start.saturating_add(self.row_count.into())
    }

    fn get_row(&self, index: u16) -> RowVersion {
        RowVersion {
            offset: self.first_row.offset.wrapping_add(index),
            ..self.first_row
        }
    }
}

pub(crate) struct LiveRows {
    runs: Vec<RowRun>,
    indexes: OnceCell<Vec<u32>>,
}

/// The arguments and the result of `decode_runs`.
type CachedRows = (Vec<u8>, RowGroupSummary, Rc<LiveRows>);

thread_local! {
    /// A thread decodes the columns of one row group after each other, and each needs its rows.
    static LAST_ROWS: RefCell<Option<CachedRows>> = const { RefCell::new(None) };
}

impl LiveRows {
    /// The argument of [`Self::from_columns`].
    pub(crate) const COLUMNS: [Hidden; 6] = [
        Hidden::Visible,
        Hidden::Block,
        Hidden::Offset,
        Hidden::Flags,
        Hidden::PendingInserter,
        Hidden::PendingDeleter,
    ];

    pub(crate) fn from_columns(columns: [&[i64]; 6]) -> LiveRows {
        let [is_visible, blocks, offsets, flags, inserters, deleters] = columns;
        let mut runs = Vec::<RowRun>::new();
        for index in (0..blocks.len()).filter(|&row| is_visible[row] != 0 || inserters[row] != 0) {
            let row = RowVersion {
                block: blocks[index] as u32,
                offset: offsets[index] as u16,
                attribute_count: (flags[index] >> 16) as u16 & ATTRIBUTE_COUNT_MASK,
                pending_inserter: Xid(inserters[index] as u32),
                pending_deleter: Xid(deleters[index] as u32),
            };
            match runs.last_mut() {
                Some(run)
                    if run.get_end() as usize == index && run.get_row(run.row_count) == row =>
                {
                    run.row_count += 1;
                }
                _ => runs.push(RowRun {
                    start: index as u32,
                    row_count: 1,
                    first_row: row,
                }),
            }
        }
        LiveRows {
            runs,
            indexes: OnceCell::new(),
        }
    }

    pub(crate) fn encode_runs(&self) -> Vec<u8> {
        let (mut end, mut block) = (0, 0);
        let mut runs = self.runs.clone();
        for run in &mut runs {
            let next = (run.get_end(), run.first_row.block);
            run.start -= end;
            run.first_row.block = run.first_row.block.wrapping_sub(block);
            (end, block) = next;
        }
        let content = postcard::to_stdvec(&runs).expect("runs are serializable");
        zstd::bulk::compress(&content, 1).expect("zstd accepts any input")
    }

    pub(crate) fn decode_cached(content: &[u8], summary: &RowGroupSummary) -> Result<Rc<LiveRows>> {
        LAST_ROWS.with_borrow_mut(|last| match last {
            Some((last_content, last_summary, rows))
                if last_content == content && last_summary == summary =>
            {
                Ok(rows.clone())
            }
            _ => {
                let rows = Rc::new(LiveRows::decode_runs(content, summary)?);
                *last = Some((content.to_vec(), summary.clone(), rows.clone()));
                Ok(rows)
            }
        })
    }

    fn decode_runs(content: &[u8], summary: &RowGroupSummary) -> Result<LiveRows> {
        let mut runs: Vec<RowRun> = with_decoder(false, |decoder| {
            postcard::from_bytes(decoder.decompress_frame(content)?).map_err(report_invalid)
        })?;
        let (mut end, mut block, mut row_count) = (0, 0, 0);
        for run in &mut runs {
            run.start = run.start.saturating_add(end);
            run.first_row.block = run.first_row.block.wrapping_add(block);
            (end, block) = (run.get_end(), run.first_row.block);
            row_count += usize::from(run.row_count);
        }
        match row_count == summary.row_count && end as usize <= summary.stored_row_count {
            true => Ok(LiveRows {
                runs,
                indexes: OnceCell::new(),
            }),
            false => Err(report_invalid("its row index contradicts its summary")),
        }
    }

    /// Returns ranges of rows in the row group, each with the attribute count of its rows.
    pub(crate) fn list_ranges(&self) -> impl Iterator<Item = (Range<usize>, u16)> {
        self.runs.iter().map(|run| {
            let rows = run.start as usize..run.get_end() as usize;
            (rows, run.first_row.attribute_count)
        })
    }

    /// Returns the first row and the row count of each run of consecutive offsets.
    pub(crate) fn list_runs(&self) -> impl Iterator<Item = (RowVersion, u16)> {
        self.runs.iter().map(|run| (run.first_row, run.row_count))
    }

    /// Returns the index of each row in the row group.
    pub(crate) fn get_indexes(&self) -> &[u32] {
        self.indexes.get_or_init(|| {
            let mut indexes =
                Vec::with_capacity(self.runs.last().map_or(0, RowRun::get_end) as usize);
            (self.runs.iter()).for_each(|run| indexes.extend(run.start..run.get_end()));
            indexes
        })
    }

    /// Returns each row with its index in the row group.
    pub(crate) fn list_rows(&self) -> impl Iterator<Item = (usize, RowVersion)> {
        self.runs.iter().flat_map(|run| {
            (0..run.row_count)
                .map(|index| (run.start as usize + usize::from(index), run.get_row(index)))
        })
    }
}
