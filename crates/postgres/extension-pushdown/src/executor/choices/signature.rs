//! Describes the choices of a scan, so that two plans for the same subquery are known to share one.

use std::collections::{BTreeMap, HashSet};

use pgrx::pg_sys::{self, Oid};

use super::Failure;
use crate::fragment::{Fragment, TopN};
use crate::order_sensitivity::is_grouping_order_sensitive;
use crate::source::{Input, Source};

/// The scan reads the table. It is the only bit if no operator chooses among that table's rows.
pub(super) const READ_BIT: u64 = 1 << 63;
const GROUPING_BIT: u64 = 1 << 62;
/// The operator chooses separately for each key, so a condition on its result can prune its input.
const KEYED_BIT: u64 = 1 << 61;
/// A top-N sets one of the lower bits, by its first sort column.
const SORT_COLUMN_BIT_COUNT: u32 = 61;
/// An unidentified operator sets all of these. Another plan can have any operator in its place.
pub(super) const OPERATOR_BITS: u64 = !READ_BIT;

#[derive(Default)]
pub struct Signature {
    /// For the OID of each leaf table, the operators that choose among its rows.
    tables: BTreeMap<u32, u64>,
    /// The leaves of each partitioned table and each `UNION ALL`.
    sibling_groups: Vec<Vec<Oid>>,
    /// Whether any group is a `UNION ALL`, whose branches only the planner removes.
    pub has_union: bool,
    /// Whether a plan that has literals instead of run-time constants can read fewer leaves.
    pub has_incomplete_pruning: bool,
}

impl Signature {
    /// With `is_order_visible`, an operator in PostgreSQL can choose among the scan's rows.
    pub fn new(fragment: &Fragment, is_order_visible: bool) -> Signature {
        let mut signature = Signature::default();
        signature.add_fragment(fragment, if is_order_visible { OPERATOR_BITS } else { 0 });
        signature
    }

    pub fn has_operator(&self) -> bool {
        self.tables.values().any(|bits| bits & OPERATOR_BITS != 0)
    }

    pub fn retain_tables(&mut self, is_retained: impl Fn(Oid) -> bool) {
        self.tables.retain(|&oid, _| is_retained(Oid::from(oid)));
    }

    /// Removes the unidentified operators of the table `oid`.
    pub fn remove_unidentified_operators(&mut self, oid: Oid) {
        if let Some(bits @ &mut u64::MAX) = self.tables.get_mut(&oid.to_u32()) {
            *bits = READ_BIT;
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Oid, u64)> {
        self.tables
            .iter()
            .map(|(&oid, &bits)| (Oid::from(oid), bits))
    }

    /// Returns the tables that `oids` contains or that share a group with one of those.
    pub fn list_siblings(&self, oids: &HashSet<Oid>) -> HashSet<Oid> {
        let groups = self.sibling_groups.iter();
        let groups = groups.filter(|group| group.iter().any(|oid| oids.contains(oid)));
        groups.flatten().chain(oids).copied().collect()
    }

    /// Returns the tables of `failure`, and each sibling whose choice another plan can make without
    /// them. The row path makes that choice in PostgreSQL too.
    pub fn list_affected_tables(&self, failure: &Failure) -> HashSet<Oid> {
        let oids = self.iter().map(|(oid, _)| oid);
        let mut oids = HashSet::from_iter(oids.filter(|&oid| failure.affects_table(oid)));
        let prunable_bits = match self.has_incomplete_pruning {
            true => OPERATOR_BITS,
            false => KEYED_BIT,
        };
        let siblings = self.list_siblings(&oids);
        oids.extend(self.iter().filter_map(|(oid, bits)| {
            (bits & prunable_bits != 0 && siblings.contains(&oid)).then_some(oid)
        }));
        oids
    }

    /// Returns the leaves of all partitioned tables and `UNION ALL` branches, possibly several times.
    pub fn list_grouped_tables(&self) -> impl Iterator<Item = Oid> {
        self.sibling_groups.iter().flatten().copied()
    }

    fn add_sibling_group(&mut self, source: &Source) {
        let has_siblings = match &source.input {
            Input::Table(table) => table.leaf_oids.len() > 1,
            Input::Subquery(subquery) => subquery.branches.len() > 1,
            _ => false,
        };
        if has_siblings {
            self.has_union |= matches!(source.input, Input::Subquery(_));
            let tables = source.list_tables().into_iter();
            let oids = tables.flat_map(|table| &table.leaf_oids);
            self.sibling_groups.push(oids.copied().collect());
        }
    }

    /// `outer_bits` has the operators above `fragment`.
    fn add_fragment(&mut self, fragment: &Fragment, outer_bits: u64) {
        // Every plan for a subquery has its top-N, so that also identifies the operators above it.
        let mut bits = match &fragment.top_n {
            Some(top_n) => identify_top_n(top_n, &fragment.source),
            None => outer_bits,
        };
        // The planner also turns a correlated top-N into a window.
        if !fragment.windows.is_empty() {
            bits = OPERATOR_BITS;
        }
        if let Some(grouping) = &fragment.grouping {
            // No operator can choose among the rows that one result row combines.
            if grouping.keys.is_empty() {
                bits = 0;
            }
            if is_grouping_order_sensitive(grouping) {
                bits |= GROUPING_BIT
                    | if grouping.keys.is_empty() {
                        0
                    } else {
                        KEYED_BIT
                    };
            }
        }
        fragment.source.walk(&mut |source| {
            self.add_sibling_group(source);
            if let Input::Table(table) = &source.input {
                for oid in &table.leaf_oids {
                    *self.tables.entry(oid.to_u32()).or_default() |= bits | READ_BIT;
                }
            }
        });
        for branch in fragment.source.list_branches() {
            self.add_fragment(branch, bits);
        }
    }
}

fn identify_top_n(top_n: &TopN, source: &Source) -> u64 {
    let column = (top_n.clauses.first()).and_then(|clause| clause.key.downcast::<pg_sys::Var>());
    let mut bits = OPERATOR_BITS;
    source.walk(&mut |source| {
        if let (Input::Table(table), Some(column)) = (&source.input, column)
            && table.range_index == column.varno
        {
            let hash = (table.relation_oid.to_u32()).wrapping_add_signed(column.varattno.into());
            bits = 1 << (hash % SORT_COLUMN_BIT_COUNT);
        }
    });
    bits
}
