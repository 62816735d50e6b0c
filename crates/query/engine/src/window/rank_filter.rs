//! Drops rows that cannot be among the first of their partition, before they are exchanged.

use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakeshared_columnar::{Bitmap, Interpretation};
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
/// If nearly each of this many rows has its own partition, the state will exceed that limit.
const MIN_SAMPLE_ROW_COUNT: usize = 8192;
/// A thread skips the shared state after this time, so a preempted holder delays no other thread.
const LOCK_TIMEOUT: Duration = Duration::from_micros(100);

pub struct RankFilter {
    /// The partition columns, and then the first sort key.
    keys: Vec<Scalar>,
    sort_key: SortKey,
    limit: RankLimit,
    /// One for each thread that has run concurrently.
    idle_states: Mutex<Vec<FilterState>>,
    /// It gets the rows that pass a thread's state, and lowers the thresholds there to its own.
    shared_state: Mutex<Option<Box<FilterState>>>,
    /// The scale of numeric keys.
    scale: OnceLock<u16>,
    is_disabled: AtomicBool,
}

struct FilterState {
    grouper: Grouper,
    row_count: usize,
    /// The `max_rank` least keys of each group, ascending and padded with `i64::MAX`.
    least_keys: Vec<i64>,
    /// At most the last of those keys.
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
            shared_state: Mutex::default(),
            scale: OnceLock::new(),
            is_disabled: false.into(),
        })
    }

    pub fn is_disabled(&self) -> bool {
        self.is_disabled.load(Relaxed)
    }

    pub fn filter_batch(&self, batch: &mut Batch<'_>, context: &ExecutionContext) -> Result<()> {
        if self.is_disabled() {
            return Ok(());
        }
        let mut vectors = evaluate_scalars(&self.keys, batch)?;
        let sort_vector = vectors.pop().expect("there is a sort key");
        let Some(keys) = self.convert_keys(&sort_vector, batch) else {
            return Ok(());
        };
        let create_state = || FilterState {
            grouper: Grouper::new(&list_types(&self.keys[..vectors.len()])),
            row_count: 0,
            least_keys: Vec::new(),
            thresholds: Vec::new(),
            reservation: context.create_reservation(),
        };
        let idle_state = self.idle_states.lock().pop();
        let mut state = idle_state.unwrap_or_else(create_state);
        let Some(groups) =
            self.filter_rows(&mut state, &vectors, &keys, &mut batch.selection, context)?
        else {
            return Ok(());
        };
        let rows = collect_indexes(&batch.selection);
        if !rows.is_empty() {
            let vectors =
                Vec::from_iter(vectors.iter().map(|vector| Rc::new(vector.gather(&rows))));
            let (keys, mut passing_rows) =
                (gather_values(&keys, &rows), Bitmap::new(rows.len(), true));
            if let Some(mut shared) = self.shared_state.try_lock_for(LOCK_TIMEOUT) {
                let shared = shared.get_or_insert_with(|| Box::new(create_state()));
                let shared_groups =
                    self.filter_rows(shared, &vectors, &keys, &mut passing_rows, context)?;
                for (index, &group) in shared_groups.iter().flatten().enumerate() {
                    let row = rows[index] as usize;
                    let threshold = &mut state.thresholds[groups[row] as usize];
                    *threshold = shared.thresholds[group as usize].min(*threshold);
                    batch.selection.set(row, passing_rows.get(index));
                }
            }
        }
        self.idle_states.lock().push(state);
        Ok(())
    }

    /// Returns the group of each row in `state`, or disables the filter if there are too many groups.
    fn filter_rows(
        &self,
        state: &mut FilterState,
        vectors: &[Rc<Vector>],
        keys: &[i64],
        selection: &mut Bitmap,
        context: &ExecutionContext,
    ) -> Result<Option<Vec<u32>>> {
        let groups = match state.grouper.assign_groups(vectors, selection)? {
            GroupIds::Single(group) => vec![group; keys.len()],
            GroupIds::PerRow(groups) => groups,
        };
        state.row_count += selection.count_ones();
        let group_count = state.grouper.get_slot_count();
        let key_count = group_count * (self.limit.max_rank + 1);
        let byte_count = state.grouper.get_byte_size() + key_count * size_of::<i64>();
        let thread_bytes = context.get_available_bytes() / context.get_thread_count();
        if byte_count > MAX_STATE_BYTES.min(thread_bytes / 4)
            || (state.row_count >= MIN_SAMPLE_ROW_COUNT && group_count * 32 > state.row_count * 31)
        {
            self.is_disabled.store(true, Relaxed);
            return Ok(None);
        }
        state.reservation.grow_to(byte_count)?;
        state.filter_rows(self.limit, &groups, keys, selection);
        Ok(Some(groups))
    }

    /// Returns integers that never decrease in the sort order, if the values have any.
    fn convert_keys(&self, vector: &Rc<Vector>, batch: &Batch<'_>) -> Option<Vec<i64>> {
        let integers = match self.keys.last()?.data_type {
            DataType::Numeric => {
                let scaled = vector.to_scaled(&batch.selection)?;
                let scale = scaled.get_scale()?;
                scaled.rescale(*self.scale.get_or_init(|| scale))?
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
        selection: &mut Bitmap,
    ) {
        let (group_count, max_rank) = (self.grouper.get_slot_count(), limit.max_rank);
        self.least_keys.resize(group_count * max_rank, i64::MAX);
        self.thresholds.resize(group_count, i64::MAX);
        let thresholds = gather_values(&self.thresholds, groups);
        selection.intersect(&build_zipped_mask(keys, &thresholds, |key, threshold| {
            key <= threshold
        }));
        let mut rows = collect_indexes(selection);
        // Starting at the better end of ordered rows saves most insertions.
        if keys.first() > keys.last() {
            rows.reverse();
        }
        for &row in &rows {
            let (group, key) = (groups[row as usize] as usize, keys[row as usize]);
            if key < self.thresholds[group] {
                let least_keys = &mut self.least_keys[group * max_rank..][..max_rank];
                if limit.kind != RankKind::DenseRank || least_keys.binary_search(&key).is_err() {
                    insert_key(least_keys, key);
                    self.thresholds[group] = self.thresholds[group].min(least_keys[max_rank - 1]);
                }
            }
        }
        for row in rows.into_iter().map(|row| row as usize) {
            selection.set(row, keys[row] <= self.thresholds[groups[row] as usize]);
        }
    }
}

/// Inserts `key` into the ascending `keys`, in place of the last one, which is greater.
fn insert_key(keys: &mut [i64], mut key: i64) {
    /// Up to this length, a pass without branches is faster than a search and a copy.
    const MAX_SHORT_LENGTH: usize = 16;
    if keys.len() <= MAX_SHORT_LENGTH {
        return (keys.iter_mut())
            .for_each(|other| (*other, key) = (key.min(*other), key.max(*other)));
    }
    let index = keys.partition_point(|&other| other < key);
    keys.copy_within(index..keys.len() - 1, index + 1);
    keys[index] = key;
}
