//! Moves stripes onto their newest images. A stripe that scans use gets the same columns in memory
//! first, so they do not notice.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lakeshared_types::{Lsn, RelationId};

use super::stripe_reader::{PinnedFiles, read_stripes};
use super::{Shard, USE_LIFETIME};
use crate::store::LoadError;
use crate::table::{LoadedStripe, Rebase};

/// Bounds the columns that are in memory twice.
const MAX_WARM_STRIPE_COUNT: usize = 8;
const MAX_STRIPE_COUNT: usize = 256;
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns whether it has rebased a stripe.
pub fn rebase_stripes(shard: &Shard) -> bool {
    let (files, rebases) = plan_rebases(shard);
    let mut cuts = BTreeMap::<RelationId, (BTreeMap<u32, Lsn>, Vec<LoadedStripe>)>::new();
    let (warm_rebases, cold_rebases): (Vec<_>, Vec<_>) =
        (rebases.into_iter()).partition(|rebase| rebase.column_uses.is_some());
    let cold_loads = cold_rebases.into_iter().map(|rebase| (rebase.load, None));
    let bases = read_warm_bases(shard, &files, &warm_rebases).into_iter();
    for (load, base) in cold_loads.chain(bases.map(|base| (base.load.clone(), Some(base)))) {
        let (start_lsns, bases) = cuts.entry(load.stripe.fork.relation).or_default();
        start_lsns.insert(load.stripe.index, load.end_lsn);
        bases.extend(base);
    }
    let mut has_progressed = false;
    for (relation, (start_lsns, bases)) in cuts {
        has_progressed |= shard.cut_tails(relation, start_lsns, bases).is_some();
    }
    has_progressed
}

fn plan_rebases(shard: &Shard) -> (PinnedFiles, Vec<Rebase>) {
    let mut state = shard.state.lock();
    let (files, min_use_time) = (state.pin_files(), Instant::now().checked_sub(USE_LIFETIME));
    // Then no first scan of recently written rows waits for the object store.
    let loads_all_columns = shard.resources.store.has_ample_memory();
    let (directory, mut rebases) = (&files.directory, Vec::new());
    for (_, table) in state.catalog.list_tables() {
        table.remove_stored_state(directory);
        rebases.extend(table.plan_rebases(
            directory,
            min_use_time,
            loads_all_columns,
            MAX_STRIPE_COUNT - rebases.len(),
        ));
    }
    // The oldest go first, so that a stripe that is imaged constantly starves no other.
    rebases.sort_by_key(|rebase| rebase.previous_start_lsn);
    let mut warm_count = 0;
    rebases.retain(|rebase| {
        warm_count += usize::from(rebase.column_uses.is_some());
        rebase.column_uses.is_none() || warm_count <= MAX_WARM_STRIPE_COUNT
    });
    (files, rebases)
}

/// Leaves out a stripe that cannot be read, which keeps its old base.
fn read_warm_bases(shard: &Shard, files: &PinnedFiles, rebases: &[Rebase]) -> Vec<LoadedStripe> {
    if rebases.is_empty() {
        return Vec::new();
    }
    let report_error = |error: anyhow::Error| tracing::warn!(shard = %shard.id, "cannot read the new image of a stripe: {error:#}");
    let loads = Vec::from_iter(rebases.iter().map(|rebase| rebase.load.clone()));
    let results = read_stripes(shard, files, &loads).map_err(report_error);
    let (mut bases, mut columns) = (Vec::new(), Vec::new());
    for (result, rebase) in results.into_iter().flatten().zip(rebases) {
        let Ok(base) = result.map_err(report_error) else {
            continue;
        };
        for rows in base.list_rows() {
            for &(attribute_index, last_use) in rebase.column_uses.iter().flatten() {
                let index = rows.find_attribute(attribute_index);
                columns.extend(index.map(|index| (rows.columns.clone(), index, last_use)));
            }
        }
        bases.push(base);
    }
    if bases.len() < rebases.len() {
        shard.sleep_unless_stopped(FAILURE_RETRY_DELAY);
    }
    shard.resources.store.load_columns(&columns, usize::MAX);
    bases
}

impl Shard {
    /// Makes the tail of each stripe of `start_lsns` start at its LSN, and closes the stripe unless
    /// `bases` has its new base. Returns `None` if the table is gone or its tail cannot be read.
    pub(super) fn cut_tails(
        &self,
        relation: RelationId,
        start_lsns: BTreeMap<u32, Lsn>,
        bases: Vec<LoadedStripe>,
    ) -> Option<()> {
        let _guard = self.rewrite_lock.lock();
        let mut cut = (self.state.lock().catalog.get_table(relation)?).plan_cut(start_lsns);
        if let Err(error) = cut.find_rows() {
            self.report_tail_error(relation, &error);
            return None;
        }
        let state = &mut *self.state.lock();
        let table = state.catalog.get_table(relation)?;
        table.install_cut(&mut cut, bases, &state.outcomes, state.applied_lsn);
        state.catalog.record_pending_writes(relation);
        self.state_changed.notify_all();
        Some(())
    }

    pub(super) fn report_tail_error(&self, relation: RelationId, error: &LoadError) {
        tracing::warn!(shard = %self.id, %relation, %error, "cannot read the tail of a table");
        self.discard_damaged_rows(relation);
    }
}
