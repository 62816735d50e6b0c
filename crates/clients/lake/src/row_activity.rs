//! What a log file does to the rows of a user table's stripe, so that scans can skip it unread.

use lakeshared_pgformat::tuple::{TupleBody, read_word};
use lakeshared_pgformat::{BlockChange, RowChange};
use lakeshared_types::{ColumnLayout, Lsn, PageId, TableDescriptor};
use serde::{Deserialize, Serialize};

/// Bounds the size of a manifest whose tables are wide.
const MAX_BOUNDED_ATTRIBUTE_COUNT: usize = 32;

/// By attribute index, the least and greatest word of a pass-by-value attribute, as signed
/// integers. They are unknown for an item that is `None` or absent.
pub type WordBounds = Vec<Option<(i64, i64)>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowActivity {
    /// The changes only lock, prune or freeze tuples.
    Unchanged,
    /// They delete or truncate rows, and insert none.
    Deleted,
    /// Holds the [`WordBounds`] of the inserted rows in postcard encoding.
    Inserted(Box<[u8]>),
}

impl RowActivity {
    /// `changes` are serialized `BlockChange`s. `descriptor` is the table's after the last of them,
    /// and so has the layout of each attribute of each row that can commit.
    pub fn from_changes<'a>(
        descriptor: &TableDescriptor,
        changes: impl Iterator<Item = (PageId, Lsn, &'a [u8])>,
        has_truncation: bool,
    ) -> RowActivity {
        let columns = descriptor.columns.iter().take(MAX_BOUNDED_ATTRIBUTE_COUNT);
        let layouts = Vec::from_iter(columns.map(|column| column.layout));
        let (mut has_deletion, mut ranges) = (has_truncation, None);
        for (page, lsn, payload) in changes {
            let change = BlockChange::decode(page, lsn, payload);
            let Ok(row_changes) = change.and_then(|change| change.list_row_changes()) else {
                return RowActivity::from_bounds(&[]);
            };
            for row_change in row_changes {
                match row_change {
                    RowChange::Insert { tuple, .. } => {
                        let create_ranges = || vec![(i64::MAX, i64::MIN); layouts.len()];
                        extend_ranges(ranges.get_or_insert_with(create_ranges), &layouts, &tuple);
                    }
                    RowChange::Delete { .. } => has_deletion = true,
                    RowChange::PageReplaced => return RowActivity::from_bounds(&[]),
                }
            }
        }
        match ranges {
            None if has_deletion => RowActivity::Deleted,
            None => RowActivity::Unchanged,
            Some(ranges) => RowActivity::from_bounds(&Vec::from_iter(
                (ranges.into_iter()).map(|(min, max)| (min <= max).then_some((min, max))),
            )),
        }
    }

    pub fn from_bounds(bounds: &[Option<(i64, i64)>]) -> RowActivity {
        let encoding = postcard::to_stdvec(bounds).expect("bounds are serializable");
        RowActivity::Inserted(encoding.into())
    }

    /// Returns `None` if no row was inserted.
    pub fn decode_bounds(&self) -> Option<WordBounds> {
        match self {
            RowActivity::Inserted(encoding) => {
                Some(postcard::from_bytes(encoding).unwrap_or_default())
            }
            _ => None,
        }
    }

    /// Returns the activity of several files together. `None` is that of a file without a summary.
    pub fn merge_activities<'a>(
        activities: impl Iterator<Item = Option<&'a RowActivity>>,
    ) -> RowActivity {
        let (mut result, mut total_bounds) = (RowActivity::Unchanged, None::<WordBounds>);
        for activity in activities {
            if activity == Some(&RowActivity::Deleted) {
                result = RowActivity::Deleted;
            }
            let Some(mut bounds) = activity.map_or(Some(Vec::new()), RowActivity::decode_bounds)
            else {
                continue;
            };
            if let Some(total_bounds) = total_bounds {
                bounds = (bounds.into_iter().zip(total_bounds))
                    .map(|(left, right)| Some((left?.0.min(right?.0), left?.1.max(right?.1))))
                    .collect();
            }
            total_bounds = Some(bounds);
        }
        total_bounds.map_or(result, |bounds| RowActivity::from_bounds(&bounds))
    }
}

/// Removes the ranges of the attributes that `tuple` lacks, whose value a later descriptor defines.
fn extend_ranges(ranges: &mut Vec<(i64, i64)>, layouts: &[ColumnLayout], tuple: &TupleBody<'_>) {
    let mut decoded_count = 0;
    // A tuple that does not fit `layouts` has an aborted `ADD COLUMN`, and ends at that attribute.
    let _ = tuple.visit_attributes(&layouts[..ranges.len()], |index, attribute| {
        if let Some(word) = (attribute.filter(|_| layouts[index].is_by_value)).map(read_word) {
            ranges[index] = (word.min(ranges[index].0), word.max(ranges[index].1));
        }
        decoded_count = index + 1;
    });
    ranges.truncate(decoded_count);
}
