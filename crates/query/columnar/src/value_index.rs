//! Finds the rows of a segment that hold one value, without reading the whole column.

use std::ops::Range;

use crate::{Bounds, Column, MAX_SEGMENT_ROW_COUNT};

const ROWS_PER_BUCKET: usize = 8;

/// The rows of a column, grouped by their codes. It takes 2.5 to 3 bytes a row.
#[derive(Debug)]
pub struct ValueIndex {
    bounds: Bounds,
    /// The position in `rows` of each bucket, and then the number of rows.
    bucket_starts: Vec<u32>,
    /// Ascending within each bucket.
    rows: Vec<u16>,
}

/// Codes that fit get a bucket each. Others are hashed, because their low bits can be constant.
fn choose_bucket(code: u64, span: u64, bucket_count: usize) -> usize {
    if span < bucket_count as u64 {
        return code as usize;
    }
    let hash = code.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    ((hash * bucket_count as u64) >> 32) as usize
}

impl ValueIndex {
    pub fn build(column: &Column) -> ValueIndex {
        let (row_count, bounds) = (column.row_count, column.bounds);
        assert!(row_count <= MAX_SEGMENT_ROW_COUNT);
        let bucket_count = (row_count / ROWS_PER_BUCKET).next_power_of_two();
        let get_bucket =
            |row| choose_bucket(column.codes.get(row), bounds.get_span(), bucket_count);
        let mut bucket_starts = vec![0_u32; bucket_count + 1];
        (0..row_count).for_each(|row| bucket_starts[get_bucket(row)] += 1);
        (0..bucket_count).for_each(|bucket| bucket_starts[bucket + 1] += bucket_starts[bucket]);
        let mut rows = vec![0; row_count];
        for row in (0..row_count).rev() {
            let start = &mut bucket_starts[get_bucket(row)];
            *start -= 1;
            rows[*start as usize] = row as u16;
        }
        ValueIndex {
            bounds,
            bucket_starts,
            rows,
        }
    }

    /// Returns the part of `get_rows` that has all rows with `integer`, and maybe others.
    pub fn find_candidates(&self, integer: i64) -> Range<usize> {
        if !self.bounds.contains(Bounds::new(integer, integer)) {
            return 0..0;
        }
        let (code, bucket_count) = (
            integer.abs_diff(self.bounds.min),
            self.bucket_starts.len() - 1,
        );
        let bucket = choose_bucket(code, self.bounds.get_span(), bucket_count);
        self.bucket_starts[bucket] as usize..self.bucket_starts[bucket + 1] as usize
    }

    pub fn get_rows(&self) -> &[u16] {
        &self.rows
    }

    pub fn get_byte_size(&self) -> usize {
        size_of_val(&*self.bucket_starts) + size_of_val(&*self.rows)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn candidates_are_ascending_and_include_every_match() {
        for seed in 0..200 {
            let mut random = SmallRng::seed_from_u64(seed);
            let row_count = [0, 1, 100, 5000, MAX_SEGMENT_ROW_COUNT][seed as usize % 5];
            let (shift, stride) = (random.random_range(0..64), 1 << random.random_range(0..20));
            let mut draw_value = || (random.random::<i64>() >> shift).wrapping_mul(stride);
            let values = Vec::from_iter((0..row_count).map(|_| draw_value()));
            let index = ValueIndex::build(&Column::from_integers(&values, None, None));
            for &value in values.iter().rev().take(3).chain(&[i64::MIN, 0, i64::MAX]) {
                let candidates = index.get_rows()[index.find_candidates(value)].iter();
                let is_match = |&row: &usize| values[row] == value;
                let actual = candidates.map(|&row| usize::from(row)).filter(is_match);
                assert!(actual.eq((0..row_count).filter(is_match)), "seed {seed}");
            }
        }
    }
}
