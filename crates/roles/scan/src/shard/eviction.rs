//! Frees what evicting columns cannot: open bases, views and tails.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lakeshared_types::{Lsn, RelationId};

use super::{Shard, ShardState};

pub const ACCOUNTING_INTERVAL: Duration = Duration::from_millis(200);
/// Indexes, bitmaps and deletion logs can take this part of the table memory.
const OVERHEAD_MEMORY_DIVISOR: usize = 2;
/// Each round evicts this part of a shard's candidates.
const EVICTED_DIVISOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Candidate {
    View(Lsn),
    Base { index: u32 },
    Tail { index: u32, start_lsn: Lsn },
}

/// Charges the column store for what it cannot evict. If that, or the evicted columns, exceed the
/// node's limits, it evicts the least recently scanned stripes and views.
pub fn account_for_memory(shard: &Shard) {
    let (store, mut state) = (&shard.resources.store, shard.state.lock());
    let max_overhead_bytes = store.get_limits().memory_bytes / OVERHEAD_MEMORY_DIVISOR;
    let is_over_limit = store.is_over_memory_limit();
    let mut overhead_bytes = state.measure_overhead();
    let mut charge = shard.overhead_charge.lock();
    *charge = store.charge_overhead(0);
    // Only sealed segments can be evicted. Sealing is also cheaper than reopening a stripe.
    if is_over_limit || store.get_overhead_bytes() + overhead_bytes > max_overhead_bytes {
        (state.catalog.list_tables()).for_each(|(_, table)| table.seal_open_segment());
        overhead_bytes = state.measure_overhead();
    }
    *charge = store.charge_overhead(overhead_bytes);
    drop((charge, state));
    let needs_memory = store.get_overhead_bytes() > max_overhead_bytes;
    if needs_memory || store.is_exhausted() {
        evict_stripes(shard, needs_memory);
    }
}

/// Unless `needs_memory`, only disk space is short, which the columns of images do not need.
fn evict_stripes(shard: &Shard, needs_memory: bool) {
    let mut state = shard.state.lock();
    let mut views = state.raise_floors(&shard.resources, true);
    let mut candidates = state.list_candidates(needs_memory, shard.resources.store.is_exhausted());
    candidates.sort_unstable();
    candidates.truncate(candidates.len().div_ceil(EVICTED_DIVISOR));
    let mut cuts = BTreeMap::<RelationId, BTreeMap<u32, Lsn>>::new();
    for (_, candidate, relation) in candidates {
        match candidate {
            Candidate::View(lsn) => views.extend(state.catalog.views.remove(&(relation, lsn))),
            Candidate::Base { index } => {
                let table = state.catalog.get_table(relation).expect("it has a base");
                table.close_base(index);
            }
            Candidate::Tail { index, start_lsn } => {
                cuts.entry(relation).or_default().insert(index, start_lsn);
            }
        }
    }
    drop(state);
    for (relation, start_lsns) in cuts {
        shard.cut_tails(relation, start_lsns, Vec::new());
    }
}

impl ShardState {
    fn measure_overhead(&mut self) -> usize {
        let tables = self.catalog.list_tables();
        let table_bytes: usize = tables
            .map(|(_, table)| table.measure_size().overhead_bytes)
            .sum();
        let views = self.catalog.views.values();
        table_bytes + (views.map(|view| view.measure_size().overhead_bytes)).sum::<usize>()
    }

    /// Returns each candidate with its last use. A tail keeps the records that log files lack unless
    /// `is_exhausted`, because reading them again takes all of the shard's unpublished WAL.
    fn list_candidates(
        &mut self,
        needs_memory: bool,
        is_exhausted: bool,
    ) -> Vec<(Option<Instant>, Candidate, RelationId)> {
        let mut candidates = Vec::new();
        let max_start_lsn = match is_exhausted {
            true => self.applied_lsn,
            false => self.directory.manifest.covered_lsn,
        };
        for (relation, table) in self.catalog.list_tables() {
            let bases =
                (table.list_open_bases()).filter(|base| needs_memory || base.has_logged_rows);
            candidates.extend(bases.map(|base| {
                (
                    base.last_use,
                    Candidate::Base { index: base.index },
                    relation,
                )
            }));
            let start_lsn = table.get_floor().min(max_start_lsn);
            candidates.extend(
                (table.list_cuttable_stripes(start_lsn)).map(|(index, last_use)| {
                    (last_use, Candidate::Tail { index, start_lsn }, relation)
                }),
            );
        }
        let views = (self.catalog.views.iter()).filter(|(_, view)| !view.is_loading());
        candidates.extend(
            views.map(|(&(relation, lsn), view)| {
                (view.get_last_use(), Candidate::View(lsn), relation)
            }),
        );
        candidates
    }
}

impl Shard {
    /// Drops each part of a table that has lost a column. Scans then rebuild it from files and WAL.
    pub fn discard_damaged_rows(&self, relation: RelationId) {
        let state = &mut *self.state.lock();
        state.catalog.views.retain(|(id, _), view| {
            *id != relation || !view.list_rows().any(|rows| rows.columns.has_lost_column())
        });
        let Some(table) = state.catalog.get_table(relation) else {
            return;
        };
        tracing::warn!(shard = %self.id, %relation, "reopening damaged stripes");
        match table.has_damaged_tail() {
            true => *table = table.reopen_at(state.applied_lsn),
            false => table.close_damaged_bases(&state.directory),
        }
    }
}
