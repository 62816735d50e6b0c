//! Describes the choices of a scan, so that two plans for the same subquery are known to share one.

use std::collections::BTreeMap;

use pgrx::pg_sys::{self, Oid};

use crate::fragment::{Fragment, TopN};
use crate::order_sensitivity::is_grouping_order_sensitive;
use crate::source::{Input, Source};

/// The scan reads the table. It is the only bit if no operator chooses among that table's rows.
pub(super) const READ_BIT: u64 = 1 << 63;
const GROUPING_BIT: u64 = 1 << 62;
/// A top-N sets one of the lower bits, by its first sort column.
const SORT_COLUMN_BIT_COUNT: u32 = 62;
/// An unidentified operator sets all of these. Another plan can have any operator in its place.
pub(super) const OPERATOR_BITS: u64 = !READ_BIT;

/// For the OID of each leaf table, the operators that choose among its rows.
#[derive(Default)]
pub struct Signature(BTreeMap<u32, u64>);

impl Signature {
    /// With `is_order_visible`, an operator in PostgreSQL can choose among the scan's rows.
    pub fn new(fragment: &Fragment, is_order_visible: bool) -> Signature {
        let mut signature = Signature::default();
        signature.add_fragment(fragment, if is_order_visible { OPERATOR_BITS } else { 0 });
        signature
    }

    pub fn has_operator(&self) -> bool {
        self.0.values().any(|bits| bits & OPERATOR_BITS != 0)
    }

    pub fn retain_tables(&mut self, is_retained: impl Fn(Oid) -> bool) {
        self.0.retain(|&oid, _| is_retained(Oid::from(oid)));
    }

    /// Removes the unidentified operators of the table `oid`.
    pub fn remove_unidentified_operators(&mut self, oid: Oid) {
        if let Some(bits @ &mut u64::MAX) = self.0.get_mut(&oid.to_u32()) {
            *bits = READ_BIT;
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Oid, u64)> {
        self.0.iter().map(|(&oid, &bits)| (Oid::from(oid), bits))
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
                bits |= GROUPING_BIT;
            }
        }
        fragment.source.walk(&mut |source| {
            if let Input::Table(table) = &source.input {
                for oid in &table.leaf_oids {
                    *self.0.entry(oid.to_u32()).or_default() |= bits | READ_BIT;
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
