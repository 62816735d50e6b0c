//! The engine's input.

use std::borrow::Cow;
use std::fmt::Debug;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_plan::{Expression, TableScan};

use crate::Result;

/// The unit of parallel work: some rows of one table.
#[derive(Clone, Debug)]
pub struct Morsel {
    pub row_count: usize,
    /// The columns of the [`TableScan`], in its order, each with `row_count` rows. It is empty if
    /// `deferred` is set.
    pub columns: Vec<Arc<Column>>,
    /// The rows that the snapshot sees, with length `row_count`. `None` means all rows.
    pub visibility: Option<Arc<Bitmap>>,
    pub deferred: Option<Arc<dyn DeferredColumns>>,
}

/// Columns that do not fit in memory together with the rest of their scan. The source reads ahead,
/// so morsels are best loaded in order.
pub trait DeferredColumns: Debug + Send + Sync {
    /// Blocks until the columns are read. Every call can read them again.
    fn load_columns(&self) -> Result<Vec<Arc<Column>>>;

    /// Returns false only if no column holds a TOAST pointer.
    fn may_have_external_datums(&self) -> bool;
}

impl Morsel {
    /// Returns the morsel with its columns in memory.
    pub fn load(&self) -> Result<Cow<'_, Morsel>> {
        let Some(deferred) = &self.deferred else {
            return Ok(Cow::Borrowed(self));
        };
        let columns = deferred.load_columns()?;
        Ok(Cow::Owned(Morsel {
            // A window with a limit returns fewer rows than it reads.
            row_count: columns
                .first()
                .map_or(self.row_count, |column| column.get_row_count()),
            columns,
            visibility: self.visibility.clone(),
            deferred: None,
        }))
    }

    pub fn may_have_external_datums(&self) -> bool {
        match &self.deferred {
            Some(deferred) => deferred.may_have_external_datums(),
            None => (self.columns.iter()).any(|column| column.has_external_datums()),
        }
    }
}

/// The rows of some shards at one snapshot.
pub trait TableSource {
    /// Runs on the thread that called `execute_fragment`, before any output, and may block. It can
    /// omit rows that fail one of `predicates`, which are over the columns of `scan`.
    fn get_morsels(&self, scan: &TableScan, predicates: &[Expression]) -> Result<Vec<Morsel>>;

    /// Announces the remaining calls of `get_morsels`, so that their loads can overlap.
    fn prefetch_scans(&self, _scans: &[(&TableScan, &[Expression])]) {}
}
