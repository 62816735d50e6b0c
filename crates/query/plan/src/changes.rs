//! The parts of scans and their statistics that only the aggregate cache uses.

use std::fmt;
use std::hash::{Hash, Hasher};

use lakeshared_types::{Lsn, type_oids};
use serde::{Deserialize, Serialize};

use crate::{DataType, Plan, ScanColumn, TableScan};

/// Makes a scan return the difference between two snapshots. Its last column is the
/// [sign](ScanColumn::describe_sign). The rows at `base_lsn`, plus the added and minus the removed
/// ones, are those at the query's LSN, which can be the earlier one. A row can have both signs.
///
/// A source can omit pairs of an added and a removed row that are identical in the scanned columns.
/// Two scans need not omit the same pairs, so one scan must supply both signs.
///
/// A source that lacks the changes refuses the scan. Every such scan, also one with equal LSNs,
/// asks the source to retain later changes of its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangeSelection {
    pub base_lsn: Lsn,
    /// A source can refuse the scan if it has more rows.
    pub max_row_count: usize,
}

impl ScanColumn {
    /// Returns the `Bool` column that is true for an added row, and false for a removed one.
    pub fn describe_sign() -> ScanColumn {
        let mut column = ScanColumn::describe_address();
        column.attribute_index = ScanColumn::ADDRESS_INDEX - 1;
        column.data_type = DataType::Bool;
        column.descriptor.name = "is_added".to_owned();
        column.descriptor.type_oid = type_oids::BOOL;
        (
            column.descriptor.layout.length,
            column.descriptor.layout.alignment,
        ) = (1, 1);
        column
    }
}

/// The statistics of `ANALYZE`, in which zero means unknown. They affect no result, so all values
/// of this type are equal.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct TableEstimates {
    pub row_count: u64,
    /// For the first columns of the scan.
    pub distinct_counts: Vec<u64>,
}

impl PartialEq for TableEstimates {
    fn eq(&self, _: &TableEstimates) -> bool {
        true
    }
}

impl Hash for TableEstimates {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// What the aggregate cache did for one aggregation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheOutcome {
    Reused {
        /// The LSN of the state before the query advanced it.
        base_lsn: Lsn,
        /// Whether the state has more groups than the query.
        is_finer: bool,
        has_moved_bounds: bool,
        /// The rows that the state aggregates.
        input_row_count: u64,
        /// The added and removed table rows that the query read.
        change_count: u64,
    },
    /// The query scanned, and stored a state. `reason` tells why it could not use an earlier one.
    Stored {
        reason: Option<String>,
    },
    Scanned {
        reason: String,
    },
    /// The query returned its result of `base_lsn`, because the changes cancel or fail its filters.
    Unchanged {
        base_lsn: Lsn,
        change_count: u64,
    },
}

impl CacheOutcome {
    /// Returns the `input_row_count` and the `change_count` of a reuse, or zeros.
    pub fn get_row_counts(&self) -> [u64; 2] {
        match *self {
            CacheOutcome::Reused {
                input_row_count,
                change_count,
                ..
            } => [input_row_count, change_count],
            CacheOutcome::Unchanged { change_count, .. } => [0, change_count],
            _ => [0; 2],
        }
    }
}

impl fmt::Display for CacheOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            CacheOutcome::Reused {
                base_lsn,
                is_finer,
                has_moved_bounds,
                ..
            } => {
                let groups = if *is_finer { "finer groups" } else { "groups" };
                let range = if *has_moved_bounds {
                    ", with a moved time range"
                } else {
                    ""
                };
                write!(formatter, "reused the {groups} of LSN {base_lsn}{range}")
            }
            CacheOutcome::Unchanged { base_lsn, .. } => {
                write!(formatter, "reused the unchanged result of LSN {base_lsn}")
            }
            CacheOutcome::Stored { reason: None } => write!(formatter, "stored"),
            CacheOutcome::Stored {
                reason: Some(reason),
            } => write!(formatter, "stored again: {reason}"),
            CacheOutcome::Scanned { reason } => write!(formatter, "not used: {reason}"),
        }
    }
}

impl Plan {
    /// Returns this operator and all below it.
    pub fn list_operators(&self) -> impl Iterator<Item = &Plan> {
        let mut unvisited_plans = vec![self];
        std::iter::from_fn(move || {
            let plan = unvisited_plans.pop()?;
            unvisited_plans.extend(plan.list_inputs());
            Some(plan)
        })
    }

    pub fn list_scans(&self) -> impl Iterator<Item = &TableScan> {
        self.list_operators().filter_map(|plan| match plan {
            Plan::Scan(scan) => Some(scan),
            _ => None,
        })
    }
}
