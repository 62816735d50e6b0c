//! The segment files of one of PostgreSQL's SLRU directories.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use lakeshared_types::Lsn;

pub(crate) use crate::segment::{PAGES_PER_SEGMENT, SEGMENT_BYTES, Segment};
use crate::versioned::Versioned;

/// The directories, in the order of `SystemState::slrus`.
pub(crate) const SLRU_DIRECTORIES: [&str; 3] =
    ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"];
pub(crate) const CLOG: usize = 0;
pub(crate) const MULTIXACT_OFFSETS: usize = 1;
pub(crate) const MULTIXACT_MEMBERS: usize = 2;
/// Of each multixact directory, which can reach 20 GB. The CLOG has at most 512 MiB, and is resident.
pub(crate) const MAX_RESIDENT_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct Slru {
    pub(crate) segments: BTreeMap<u32, Versioned<Segment>>,
    /// The numbers of the resident segments, and of some removed ones, oldest first. `None` for the CLOG.
    spill_queue: Option<VecDeque<u32>>,
}

pub(crate) fn create_empty_slrus() -> [Slru; 3] {
    std::array::from_fn(|index| Slru {
        segments: BTreeMap::new(),
        spill_queue: (index != CLOG).then(VecDeque::new),
    })
}

impl Slru {
    #[inline]
    pub(crate) fn get_page(&self, page_number: u32) -> Option<Cow<'_, [u8]>> {
        let (number, index) = locate_page(page_number);
        Some(self.segments.get(&number)?.read_pages(index..index + 1))
    }

    /// Creates the page's segment if it does not exist.
    pub(crate) fn modify_page(&mut self, page_number: u32, lsn: Lsn) -> &mut [u8] {
        let (number, index) = locate_page(page_number);
        self.enqueue_resident_segment(number);
        let segment = (self.segments.entry(number))
            .or_insert_with(|| Versioned::new(lsn, Segment::Resident(vec![0; SEGMENT_BYTES])));
        segment.modify(lsn).modify_page(index)
    }

    pub(crate) fn insert_segment(&mut self, number: u32, segment: Versioned<Segment>) {
        if segment.is_resident() {
            self.enqueue_resident_segment(number);
        }
        self.segments.insert(number, segment);
    }

    /// Spills older segments before segment `number` becomes resident. After a failed write, they
    /// stay resident until the next call.
    fn enqueue_resident_segment(&mut self, number: u32) {
        let Some(queue) = &mut self.spill_queue else {
            return;
        };
        if (self.segments.get(&number)).is_some_and(|segment| segment.is_resident()) {
            return;
        }
        while queue.len() >= MAX_RESIDENT_COUNT {
            if let Some(segment) = self.segments.get_mut(&queue[0]) {
                let Some(copy) = segment.create_spilled_copy() else {
                    break;
                };
                *segment = Versioned::new(segment.version, copy);
            }
            queue.pop_front();
        }
        queue.push_back(number);
    }

    /// Removes all segments if there are more than a process keeps resident.
    pub(crate) fn discard_if_large(&mut self) {
        if let Some(queue) = &mut self.spill_queue
            && queue.len().max(self.segments.len()) > MAX_RESIDENT_COUNT
        {
            queue.clear();
            self.segments.clear();
        }
    }

    /// Frees each segment that equals one of `other`, and refers to that one instead.
    pub(crate) fn share_segments(&mut self, other: &Slru) {
        for (number, segment) in &mut self.segments {
            if let Some(other_segment) = other.segments.get(number)
                && (segment.is_resident() || !other_segment.is_resident())
                && other_segment == segment
            {
                segment.clone_from(other_segment);
            }
        }
    }

    /// Removes the segments from the one that holds `first_page` up to, but excluding, the one that
    /// holds `end_page`. The range wraps if `end_page` is in a lower segment.
    pub(crate) fn remove_segments(&mut self, first_page: u32, end_page: u32) {
        let first_segment = first_page / PAGES_PER_SEGMENT;
        let segment_count = (end_page / PAGES_PER_SEGMENT).wrapping_sub(first_segment);
        (self.segments).retain(|number, _| number.wrapping_sub(first_segment) >= segment_count);
    }
}

impl PartialEq for Slru {
    fn eq(&self, other: &Slru) -> bool {
        self.segments == other.segments
    }
}

impl Eq for Slru {}

/// Returns the number of the page's segment, and the page's index in it.
fn locate_page(page_number: u32) -> (u32, usize) {
    let index = page_number % PAGES_PER_SEGMENT;
    (page_number / PAGES_PER_SEGMENT, index as usize)
}
