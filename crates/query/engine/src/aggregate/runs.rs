//! Adds up adjacent rows with equal keys, for a table that is clustered by an integer group key.
//!
//! Unlike a dense table, this needs no narrow zone map. Concurrent inserts and updates widen those.

use hashbrown::HashSet;
use lakeshared_columnar::{Bitmap, Bounds, Interpretation};
use lakeshared_expression::kernels::{
    build_mask, build_zipped_mask, collect_indexes, gather_values, zip_values,
};
use lakeshared_expression::vector::Vector;

/// One in `2^SAMPLE_BITS` keys is remembered.
const SAMPLE_BITS: u32 = 8;
const MAX_SAMPLE_COUNT: usize = 8192;
const MIN_SAMPLE_COUNT: usize = 8;
/// After a batch without runs, this many batches are not examined.
const SKIP_COUNT: usize = 7;

#[derive(Default)]
pub struct RunDetector {
    sampled_keys: HashSet<i64, foldhash::fast::RandomState>,
    /// The number of runs whose key was already in `sampled_keys`.
    repetition_count: usize,
    skip_count: usize,
}

impl RunDetector {
    /// Tells whether the caller should pass the next batch to `find_run_ends`. If keys recur in
    /// later runs, a table removes more rows.
    pub fn accepts_batch(&mut self) -> bool {
        self.skip_count = self.skip_count.saturating_sub(1);
        self.skip_count == 0
            && self.repetition_count * 4 <= self.sampled_keys.len().max(MIN_SAMPLE_COUNT)
    }

    /// Returns the last position of each run of the non-empty `keys`, if that halves their number.
    pub fn find_run_ends(&mut self, keys: &[i64]) -> Option<Vec<u32>> {
        let (earlier_keys, later_keys) = (&keys[..keys.len() - 1], &keys[1..]);
        let mut ends: Bitmap =
            build_zipped_mask(earlier_keys, later_keys, |left, right| left != right);
        ends.push(true);
        if ends.count_ones() * 2 > keys.len() {
            self.skip_batches();
            return None;
        }
        let mut samples = build_mask(keys, |key| {
            (key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SAMPLE_BITS) == 0
        });
        samples.intersect(&ends);
        for key in samples.iter_ones().map(|row| keys[row]) {
            if self.sampled_keys.contains(&key) {
                self.repetition_count += 1;
            } else if self.sampled_keys.len() < MAX_SAMPLE_COUNT {
                self.sampled_keys.insert(key);
            }
        }
        Some(collect_indexes(&ends))
    }

    pub fn skip_batches(&mut self) {
        self.skip_count = SKIP_COUNT + 1;
    }
}

/// Returns the sum of each run, or `None` unless `addends` are small integers of one scale.
pub fn sum_runs(addends: &Vector, run_ends: &[u32]) -> Option<Vector> {
    let max_total = (addends.bounds.get_magnitude()).checked_mul(addends.values.len() as u64)?;
    let is_integer = matches!(
        addends.interpretation,
        Interpretation::Word | Interpretation::Scaled { .. }
    );
    if !is_integer
        || addends.validity.as_ref().is_some_and(Bitmap::has_zeros)
        || addends.display_scales.is_some()
        || max_total > i64::MAX as u64
    {
        return None;
    }
    let mut total = 0;
    let totals = Vec::from_iter(addends.values.iter().map(|addend| {
        total += addend;
        total
    }));
    let totals = [&[0], &gather_values(&totals, run_ends)[..]].concat();
    let values = zip_values(&totals[1..], &totals[..run_ends.len()], i64::wrapping_sub);
    let bounds = Bounds::from_values(&values);
    Some(Vector {
        interpretation: addends.interpretation.clone(),
        ..Vector::from_bounded_words(values, bounds, None)
    })
}
