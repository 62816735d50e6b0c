//! The table reads on whose row order the result of a plan node depends.

use std::collections::HashSet;

use pgrx::pg_sys::{CustomScanState, Oid};

use super::get_scan;
use super::rescans::RescanStrategy;
use crate::planner::OrderDependence;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ScanReference {
    pub node: *mut CustomScanState,
    /// Whether the scan has no parameter that can change.
    pub can_replay: bool,
}

/// One occurrence of a table in a plan.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TableRead {
    /// All references to one subplan or CTE have the same reads.
    pub id: usize,
    /// It is invalid for a function or a list of values.
    pub table_oid: Oid,
    /// `None` if PostgreSQL reads the rows.
    pub scan: Option<ScanReference>,
    pub dependence: OrderDependence,
    /// Whether the order of the read affects the order of the node's rows.
    pub is_order_visible: bool,
    /// Whether a rescan of the node reads stored rows instead of repeating the read.
    pub is_stored: bool,
}

impl TableRead {
    fn require_strategy(&self, strategy: RescanStrategy) {
        if let Some(scan) = self.scan {
            // SAFETY: The node is an initialized ColumnarScan, and is not running.
            unsafe { get_scan(scan.node) }.require_rescan_strategy(strategy);
        }
    }
}

#[derive(Clone, Default)]
pub struct ReadSet(pub HashSet<TableRead>);

impl ReadSet {
    pub fn update_reads(self, mut update: impl FnMut(&mut TableRead)) -> ReadSet {
        let reads = self.0.into_iter().filter_map(|mut read| {
            update(&mut read);
            (read.is_order_visible || read.dependence != OrderDependence::None).then_some(read)
        });
        ReadSet(reads.collect())
    }

    /// Applies an operation whose result has `dependence` on the order of its input.
    pub fn add_dependence(self, dependence: OrderDependence) -> ReadSet {
        self.update_reads(|read| {
            if read.is_order_visible {
                read.dependence = read.dependence.max(dependence);
            }
        })
    }

    pub fn hide_order(self) -> ReadSet {
        self.update_reads(|read| read.is_order_visible = false)
    }

    pub fn mark_stored(self) -> ReadSet {
        self.update_reads(|read| read.is_stored = true)
    }

    fn list_choice_inputs(&self) -> impl Iterator<Item = &TableRead> {
        (self.0.iter()).filter(|read| read.dependence == OrderDependence::Choice)
    }

    pub fn has_choice(&self) -> bool {
        self.list_choice_inputs().next().is_some()
    }

    /// Gives the node the same result after each rescan.
    pub fn prepare_rescans(&self) {
        for read in self.0.iter().filter(|read| !read.is_stored) {
            read.require_strategy(match read.dependence {
                OrderDependence::None => RescanStrategy::NewRequest,
                _ if read.scan.is_some_and(|scan| scan.can_replay) => RescanStrategy::Replay,
                OrderDependence::Representation => RescanStrategy::NewRequest,
                OrderDependence::Choice => RescanStrategy::RowPath,
            });
        }
    }

    /// Makes the node choose the same rows as any copy of it.
    pub fn prepare_copies(&self) {
        (self.list_choice_inputs()).for_each(|read| read.require_strategy(RescanStrategy::RowPath));
    }

    /// Adds the reads of another part of the plan. If both parts choose among the rows of one table,
    /// they may be copies of one query, so they read pages.
    pub fn merge_reads(mut self, other: ReadSet) -> ReadSet {
        if other.has_choice() {
            for (part, copy) in [(&self, &other), (&other, &self)] {
                let (ids, table_oids): (HashSet<_>, HashSet<_>) = (copy.list_choice_inputs())
                    .map(|read| (read.id, read.table_oid))
                    .unzip();
                (part.list_choice_inputs())
                    .filter(|read| table_oids.contains(&read.table_oid) && !ids.contains(&read.id))
                    .for_each(|read| read.require_strategy(RescanStrategy::RowPath));
            }
        }
        self.0.extend(other.0);
        self
    }
}
