//! The engine's input.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_plan::TableScan;

use crate::Result;

/// The unit of parallel work: some rows of one table.
#[derive(Clone, Debug)]
pub struct Morsel {
    pub row_count: usize,
    /// The columns of the [`TableScan`], in its order, each with `row_count` rows.
    pub columns: Vec<Arc<Column>>,
    /// The rows that the snapshot sees, with length `row_count`. `None` means all rows.
    pub visibility: Option<Arc<Bitmap>>,
}

/// The rows of some shards at one snapshot.
pub trait TableSource {
    /// Runs on the thread that called `execute_fragment`, before any output, and may block.
    fn get_morsels(&self, scan: &TableScan) -> Result<Vec<Morsel>>;
}
