//! Combines the words of a composite key into one word, without loss.

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_expression::kernels::{build_mask, map_values, zip_values};
use lakeshared_scheduler::ExecutionContext;

use super::index::KeyIndex;
use super::sort::{KeyRun, build_index, compute_key_bounds};
use crate::Result;

/// Numbers the words of one part of the build keys from zero.
enum Domain {
    Range(Bounds),
    /// For a range that is too wide. There are fewer than 2^31 distinct words.
    Indexed(KeyIndex),
}

/// Maps a pair of words to `left number * size of the right domain + right number`.
pub struct KeyPacker {
    domains: [Domain; 2],
}

impl KeyPacker {
    /// `sides` holds the left and the right words of the build rows.
    pub fn build(sides: [&[KeyRun<'_>]; 2], context: &ExecutionContext) -> Result<KeyPacker> {
        let mut domains = [
            Domain::Range(compute_key_bounds(sides[0], context)?),
            Domain::Range(compute_key_bounds(sides[1], context)?),
        ];
        while domains[0].get_size().saturating_mul(domains[1].get_size()) > i64::MAX as u64 {
            let larger = usize::from(domains[1].get_size() > domains[0].get_size());
            domains[larger] = Domain::Indexed(build_index(sides[larger], false, context)?.0);
        }
        Ok(KeyPacker { domains })
    }

    pub fn get_byte_size(&self) -> usize {
        let get_byte_size = |domain: &Domain| match domain {
            Domain::Range(_) => 0,
            Domain::Indexed(index) => index.get_byte_size(),
        };
        self.domains.iter().map(get_byte_size).sum()
    }

    /// Removes the rows with a word outside its domain from `rows`. Their result is unspecified.
    pub fn pack_words(&self, left: &[i64], right: &[i64], rows: &mut Bitmap) -> Vec<i64> {
        let left = self.domains[0].number_words(left, rows);
        let right = self.domains[1].number_words(right, rows);
        let right_size = self.domains[1].get_size();
        zip_values(&left, &right, move |left, right| {
            left.wrapping_mul(right_size).wrapping_add(right) as i64
        })
    }
}

impl Domain {
    fn get_size(&self) -> u64 {
        match self {
            Domain::Range(bounds) => bounds.get_span().saturating_add(1),
            Domain::Indexed(index) => index.key_count as u64,
        }
    }

    fn number_words(&self, words: &[i64], rows: &mut Bitmap) -> Vec<u64> {
        match self {
            &Domain::Range(bounds) => {
                let span = bounds.get_span();
                let numbers = map_values(words, move |word| word.wrapping_sub(bounds.min) as u64);
                rows.intersect(&build_mask(&numbers, move |number| number <= span));
                numbers
            }
            Domain::Indexed(index) => map_values(&index.find_slots(words, rows), u64::from),
        }
    }
}
