//! Which rows of a segment are visible at each LSN.

use std::collections::VecDeque;
use std::sync::Arc;

use lakeshared_columnar::Bitmap;
use lakeshared_types::Lsn;

use super::row_set::RowWord;

/// Every row of a [`RowWord`] changed its visibility at `lsn`.
#[derive(Clone, Copy)]
struct Transition {
    lsn: Lsn,
    mask: u64,
    word_index: u16,
    became_visible: bool,
}

impl Transition {
    fn get_rows(&self) -> RowWord {
        RowWord {
            index: self.word_index,
            mask: self.mask,
        }
    }

    fn count_rows(&self) -> usize {
        self.mask.count_ones() as usize
    }
}

/// The bitmap at the newest applied LSN, and an undo log back to the table's floor. Snapshots are
/// nearly always recent, so a scan undoes few transitions or shares the bitmap as it is.
#[derive(Default)]
pub struct Visibility {
    latest: Arc<Bitmap>,
    visible_count: usize,
    /// In LSN order.
    history: VecDeque<Transition>,
    /// The number of rows that `history` hides.
    deleted_count: usize,
}

impl Visibility {
    pub fn new(latest: impl Into<Arc<Bitmap>>) -> Visibility {
        let latest = latest.into();
        Visibility {
            visible_count: latest.count_ones(),
            latest,
            ..Default::default()
        }
    }

    /// Distributes the rows of `sources` over segments with `row_counts` rows. `map_row` translates
    /// a source's index and one of its readable rows to a result's index and row.
    pub fn redistribute(
        sources: &[&Visibility],
        row_counts: impl Iterator<Item = usize>,
        map_row: impl Fn(usize, usize) -> (usize, usize),
    ) -> Vec<Visibility> {
        let mut bitmaps: Vec<_> = row_counts.map(|count| Bitmap::new(count, false)).collect();
        for (source_index, source) in sources.iter().enumerate() {
            for row in source.latest.iter_ones() {
                let (index, row) = map_row(source_index, row);
                bitmaps[index].set(row, true);
            }
        }
        let mut results: Vec<_> = bitmaps.into_iter().map(Visibility::new).collect();
        for (source_index, source) in sources.iter().enumerate() {
            for transition in &source.history {
                for row in transition.get_rows().list_rows() {
                    let (index, row) = map_row(source_index, row);
                    let rows = RowWord::from_row(row);
                    results[index].log_transition(rows, transition.became_visible, transition.lsn);
                }
            }
        }
        for result in &mut results {
            // The sort is stable, so an insert stays before a delete at the same LSN.
            (result.history.make_contiguous()).sort_by_key(|transition| transition.lsn);
        }
        results
    }

    pub fn push_invisible_row(&mut self) {
        Arc::make_mut(&mut self.latest).push(false);
    }

    pub fn set_rows(&mut self, mut rows: RowWord, is_visible: bool, lsn: Lsn) {
        let word = &mut Arc::make_mut(&mut self.latest).as_words_mut()[usize::from(rows.index)];
        rows.mask &= if is_visible { !*word } else { *word };
        if rows.mask == 0 {
            return;
        }
        *word ^= rows.mask;
        if is_visible {
            self.visible_count += rows.mask.count_ones() as usize;
        } else {
            self.visible_count -= rows.mask.count_ones() as usize;
        }
        self.log_transition(rows, is_visible, lsn);
    }

    /// Returns the rows that are visible at `lsn`, and their number.
    pub fn get_visible_rows(&self, lsn: Lsn) -> (Arc<Bitmap>, usize) {
        let mut bitmap = self.latest.clone();
        let mut visible_count = self.visible_count;
        if self.has_changed_after(lsn) {
            let words = Arc::make_mut(&mut bitmap).as_words_mut();
            let transitions = self.history.iter().rev();
            for transition in transitions.take_while(|transition| transition.lsn > lsn) {
                words[usize::from(transition.word_index)] ^= transition.mask;
                if transition.became_visible {
                    visible_count -= transition.count_rows();
                } else {
                    visible_count += transition.count_rows();
                }
            }
        }
        (bitmap, visible_count)
    }

    pub fn has_changed_after(&self, lsn: Lsn) -> bool {
        self.history.back().is_some_and(|last| last.lsn > lsn)
    }

    /// Returns the rows that became visible, and those that became invisible, above `after_lsn` and
    /// up to and including `max_lsn`.
    pub fn list_changes(&self, after_lsn: Lsn, max_lsn: Lsn) -> [Vec<(u32, Lsn)>; 2] {
        let mut changed_rows = [Vec::new(), Vec::new()];
        let transitions = (self.history.iter().rev()).skip_while(|last| last.lsn > max_lsn);
        for transition in transitions.take_while(|transition| transition.lsn > after_lsn) {
            let rows = transition.get_rows().list_rows();
            changed_rows[usize::from(!transition.became_visible)]
                .extend(rows.map(|row| (row as u32, transition.lsn)));
        }
        changed_rows
    }

    /// Makes `rows` invisible at every LSN.
    pub fn remove_rows(&mut self, rows: &Bitmap) {
        Arc::make_mut(&mut self.latest).subtract(rows);
        self.visible_count = self.latest.count_ones();
        self.history.retain_mut(|transition| {
            transition.mask &= !rows.as_words()[usize::from(transition.word_index)];
            transition.mask != 0
        });
        let deletions = self.history.iter().filter(|entry| !entry.became_visible);
        self.deleted_count = deletions.map(Transition::count_rows).sum();
    }

    pub fn trim_history(&mut self, floor: Lsn) {
        while let Some(transition) = self.history.pop_front_if(|first| first.lsn <= floor) {
            if !transition.became_visible {
                self.deleted_count -= transition.count_rows();
            }
        }
        self.history.shrink_to(self.history.len() * 4 + 16);
    }

    pub fn count_rows(&self) -> usize {
        self.latest.len()
    }

    pub fn count_visible_rows(&self) -> usize {
        self.visible_count
    }

    /// Counts the rows that are visible at some LSN from the floor on.
    pub fn count_readable_rows(&self) -> usize {
        self.visible_count + self.deleted_count
    }

    /// Returns the rows that are visible at some LSN from the floor on.
    pub fn find_readable_rows(&self) -> Bitmap {
        let mut bitmap = Bitmap::clone(&self.latest);
        for transition in &self.history {
            bitmap.as_words_mut()[usize::from(transition.word_index)] |= transition.mask;
        }
        bitmap
    }

    pub fn get_byte_size(&self) -> usize {
        self.latest.get_byte_size() + self.history.capacity() * size_of::<Transition>()
    }

    fn log_transition(&mut self, rows: RowWord, became_visible: bool, lsn: Lsn) {
        if !became_visible {
            self.deleted_count += rows.mask.count_ones() as usize;
        }
        match self.history.back_mut() {
            Some(last)
                if (last.lsn, last.word_index, last.became_visible)
                    == (lsn, rows.index, became_visible) =>
            {
                last.mask |= rows.mask;
            }
            _ => self.history.push_back(Transition {
                lsn,
                mask: rows.mask,
                word_index: rows.index,
                became_visible,
            }),
        }
    }
}
