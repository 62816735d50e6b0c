//! Drops rows that cannot be among the first of their partition, before they are exchanged.

use std::rc::Rc;

use lakeshared_columnar::Interpretation;
use lakeshared_expression::batch::Batch;
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::kernels::{
    build_zipped_mask, collect_indexes, fill_masked, gather_values, map_values,
};
use lakeshared_expression::scalar::{Scalar, evaluate_scalars, list_types};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::{DataType, RankKind, RankLimit, SortKey, Window};
use lakeshared_scheduler::{ExecutionContext, Reservation};
use parking_lot::Mutex;

use super::compile_keys;
use crate::Result;
use crate::aggregate::{GroupIds, Grouper};

/// A thread stops filtering when its state exceeds this, because it no longer fits the cache.
const MAX_STATE_BYTES: usize = 8 << 20;

pub struct RankFilter {
    /// The partition columns, and then the first sort key.
    keys: Vec<Scalar>,
    sort_key: SortKey,
    limit: RankLimit,
    /// One for each thread that has run concurrently.
    idle_states: Mutex<Vec<FilterState>>,
    is_disabled: std::sync::atomic::AtomicBool,
}

struct FilterState {
    grouper: Grouper,
    /// The scale of numeric keys.
    scale: Option<u16>,
    /// The `max_rank` least keys of each group, ascending and padded with `i64::MAX`.
    least_keys: Vec<i64>,
    /// The last of those keys.
    thresholds: Vec<i64>,
    reservation: Reservation,
}

impl RankFilter {
    pub const MAX_RANK: usize = 1000;

    pub fn compile(window: &Window, types: &[DataType]) -> Result<RankFilter> {
        let limit =
            (window.limit).filter(|limit| (1..=RankFilter::MAX_RANK).contains(&limit.max_rank));
        let (Some(limit), Some(&sort_key)) = (limit, window.sort_keys.first()) else {
            return Err(create_invalid_plan_error(format!(
                "a rank filter for {window:?}"
            )));
        };
        let columns = [&window.partition_columns[..], &[sort_key.column_index]].concat();
        Ok(RankFilter {
            keys: compile_keys(types, &columns)?,
            sort_key,
            limit,
            idle_states: Mutex::default(),
            is_disabled: false.into(),
        })
    }

    pub fn filter_batch(&self, batch: &mut Batch<'_>, context: &ExecutionContext) -> Result<()> {
        use std::sync::atomic::Ordering::Relaxed;
        if self.is_disabled.load(Relaxed) {
            return Ok(());
        }
        let mut vectors = evaluate_scalars(&self.keys, batch)?;
        let sort_vector = vectors.pop().expect("there is a sort key");
        let idle_state = self.idle_states.lock().pop();
        let mut state = idle_state.unwrap_or_else(|| FilterState {
            grouper: Grouper::new(&list_types(&self.keys[..vectors.len()])),
            scale: None,
            least_keys: Vec::new(),
            thresholds: Vec::new(),
            reservation: context.create_reservation(),
        });
        if let Some(keys) = self.convert_keys(&sort_vector, batch, &mut state.scale) {
            let groups = match state.grouper.assign_groups(&vectors, &batch.selection)? {
                GroupIds::Single(group) => vec![group; keys.len()],
                GroupIds::PerRow(groups) => groups,
            };
            let key_count = state.grouper.get_slot_count() * (self.limit.max_rank + 1);
            let byte_count = state.grouper.get_byte_size() + key_count * size_of::<i64>();
            let thread_bytes = context.get_available_bytes() / context.get_thread_count();
            if byte_count > MAX_STATE_BYTES.min(thread_bytes / 4) {
                self.is_disabled.store(true, Relaxed);
                return Ok(());
            }
            state.reservation.grow_to(byte_count)?;
            state.filter_rows(self.limit, &groups, &keys, batch);
        }
        self.idle_states.lock().push(state);
        Ok(())
    }

    /// Returns integers that never decrease in the sort order, if the values have any.
    fn convert_keys(
        &self,
        vector: &Rc<Vector>,
        batch: &Batch<'_>,
        scale: &mut Option<u16>,
    ) -> Option<Vec<i64>> {
        let integers = match self.keys.last()?.data_type {
            DataType::Numeric => {
                let scaled = vector.to_scaled(&batch.selection)?;
                scaled.rescale(*scale.get_or_insert(scaled.get_scale()?))?
            }
            data_type if vector.interpretation == Interpretation::Word => {
                vector.to_sort_keys(data_type)
            }
            _ => return None,
        };
        let inversion = -i64::from(self.sort_key.is_descending);
        let mut keys = map_values(&integers.values, move |value| value ^ inversion);
        if let Some(validity) = &vector.validity {
            let null_key = if self.sort_key.has_nulls_first {
                i64::MIN
            } else {
                i64::MAX
            };
            fill_masked(&mut keys, validity, false, null_key);
        }
        Some(keys)
    }
}

impl FilterState {
    fn filter_rows(
        &mut self,
        limit: RankLimit,
        groups: &[u32],
        keys: &[i64],
        batch: &mut Batch<'_>,
    ) {
        let (group_count, max_rank) = (self.grouper.get_slot_count(), limit.max_rank);
        self.least_keys.resize(group_count * max_rank, i64::MAX);
        self.thresholds.resize(group_count, i64::MAX);
        let thresholds = gather_values(&self.thresholds, groups);
        batch
            .selection
            .intersect(&build_zipped_mask(keys, &thresholds, |key, threshold| {
                key <= threshold
            }));
        let mut rows = collect_indexes(&batch.selection);
        // Starting at the better end of ordered rows saves most insertions.
        if keys.first() > keys.last() {
            rows.reverse();
        }
        for &row in &rows {
            let (group, key) = (groups[row as usize] as usize, keys[row as usize]);
            if key < self.thresholds[group] {
                let least_keys = &mut self.least_keys[group * max_rank..][..max_rank];
                let index = least_keys.partition_point(|&other| other < key);
                if limit.kind != RankKind::DenseRank || least_keys[index] != key {
                    least_keys.copy_within(index..max_rank - 1, index + 1);
                    least_keys[index] = key;
                    self.thresholds[group] = least_keys[max_rank - 1];
                }
            }
        }
        for row in rows.into_iter().map(|row| row as usize) {
            batch
                .selection
                .set(row, keys[row] <= self.thresholds[groups[row] as usize]);
        }
    }
}
