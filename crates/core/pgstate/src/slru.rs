//! The segment files of one of PostgreSQL's SLRU directories.

use std::collections::BTreeMap;

use lakeshared_types::{Lsn, PAGE_SIZE};

use crate::versioned::Versioned;

pub(crate) const PAGES_PER_SEGMENT: u32 = 32;
pub(crate) const SEGMENT_BYTES: usize = PAGES_PER_SEGMENT as usize * PAGE_SIZE;

/// The directories, in the order of `SystemState::slrus`.
pub(crate) const SLRU_DIRECTORIES: [&str; 3] =
    ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"];
pub(crate) const CLOG: usize = 0;
pub(crate) const MULTIXACT_OFFSETS: usize = 1;
pub(crate) const MULTIXACT_MEMBERS: usize = 2;

/// Every segment holds `SEGMENT_BYTES`. Pages that PostgreSQL has not reached are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slru {
    pub(crate) segments: BTreeMap<u32, Versioned<Vec<u8>>>,
}

impl Slru {
    pub(crate) fn get_page(&self, page_number: u32) -> Option<&[u8]> {
        let segment = self.segments.get(&(page_number / PAGES_PER_SEGMENT))?;
        Some(&segment[get_page_range(page_number)])
    }

    /// Creates the page's segment if it does not exist.
    pub(crate) fn modify_page(&mut self, page_number: u32, lsn: Lsn) -> &mut [u8] {
        let segment = (self.segments.entry(page_number / PAGES_PER_SEGMENT))
            .or_insert_with(|| Versioned::new(lsn, vec![0; SEGMENT_BYTES]));
        &mut segment.modify(lsn)[get_page_range(page_number)]
    }

    /// Removes the segments from the one that holds `first_page` up to, but excluding, the one that
    /// holds `end_page`. The range wraps if `end_page` is in a lower segment.
    pub(crate) fn remove_segments(&mut self, first_page: u32, end_page: u32) {
        let first_segment = first_page / PAGES_PER_SEGMENT;
        let segment_count = (end_page / PAGES_PER_SEGMENT).wrapping_sub(first_segment);
        (self.segments).retain(|number, _| number.wrapping_sub(first_segment) >= segment_count);
    }
}

fn get_page_range(page_number: u32) -> std::ops::Range<usize> {
    let start = (page_number % PAGES_PER_SEGMENT) as usize * PAGE_SIZE;
    start..start + PAGE_SIZE
}
