//! Which rows of a segment are visible at each LSN.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::Bitmap;
use lakeshared_types::Lsn;

/// Every one of `rows` changed its visibility at `lsn`.
#[derive(Clone)]
struct Transition {
    lsn: Lsn,
    rows: Range<u32>,
    became_visible: bool,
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
    pub fn new(latest: Bitmap) -> Visibility {
        Visibility {
            visible_count: latest.count_ones(),
            latest: Arc::new(latest),
            ..Default::default()
        }
    }

    /// Concatenates `parts`, keeping the rows in each bitmap. `map_rows` translates a part's index
    /// and a range of its rows to the result's rows.
    pub fn concatenate(
        parts: &[(&Visibility, &Bitmap)],
        map_rows: impl Fn(usize, &Range<u32>) -> Range<u32>,
    ) -> Visibility {
        let bits = parts
            .iter()
            .flat_map(|(part, kept_rows)| kept_rows.iter_ones().map(|row| part.latest.get(row)));
        let mut result = Visibility::new(bits.collect());
        for (index, (part, _)) in parts.iter().enumerate() {
            result.deleted_count += part.deleted_count;
            result
                .history
                .extend(part.history.iter().map(|transition| Transition {
                    rows: map_rows(index, &transition.rows),
                    ..*transition
                }));
        }
        // The sort is stable, so an insert stays before a delete at the same LSN.
        result
            .history
            .make_contiguous()
            .sort_by_key(|transition| transition.lsn);
        result
    }

    pub fn push_invisible_row(&mut self) {
        Arc::make_mut(&mut self.latest).push(false);
    }

    pub fn set_rows(&mut self, rows: Range<u32>, is_visible: bool, lsn: Lsn) {
        let latest = Arc::make_mut(&mut self.latest);
        for row in rows {
            if latest.get(row as usize) == is_visible {
                continue;
            }
            latest.set(row as usize, is_visible);
            if is_visible {
                self.visible_count += 1;
            } else {
                self.visible_count -= 1;
                self.deleted_count += 1;
            }
            match self.history.back_mut() {
                Some(last)
                    if (last.lsn, last.rows.end, last.became_visible) == (lsn, row, is_visible) =>
                {
                    last.rows.end += 1;
                }
                _ => self.history.push_back(Transition {
                    lsn,
                    rows: row..row + 1,
                    became_visible: is_visible,
                }),
            }
        }
    }

    /// Returns the rows that are visible at `lsn`, and their number.
    pub fn get_visible_rows(&self, lsn: Lsn) -> (Arc<Bitmap>, usize) {
        let mut bitmap = self.latest.clone();
        let mut visible_count = self.visible_count;
        for transition in self
            .history
            .iter()
            .rev()
            .take_while(|transition| transition.lsn > lsn)
        {
            set_range(
                Arc::make_mut(&mut bitmap),
                &transition.rows,
                !transition.became_visible,
            );
            if transition.became_visible {
                visible_count -= transition.rows.len();
            } else {
                visible_count += transition.rows.len();
            }
        }
        (bitmap, visible_count)
    }

    pub fn trim_history(&mut self, floor: Lsn) {
        while let Some(transition) = self.history.pop_front_if(|first| first.lsn <= floor) {
            if !transition.became_visible {
                self.deleted_count -= transition.rows.len();
            }
        }
        self.history.shrink_to(self.history.len() * 4 + 16);
    }

    /// Counts the rows that are visible at some LSN from the floor on.
    pub fn count_readable_rows(&self) -> usize {
        self.visible_count + self.deleted_count
    }

    /// Returns the rows that are visible at some LSN from the floor on.
    pub fn find_readable_rows(&self) -> Bitmap {
        let mut bitmap = Bitmap::clone(&self.latest);
        for transition in &self.history {
            set_range(&mut bitmap, &transition.rows, true);
        }
        bitmap
    }

    pub fn get_byte_size(&self) -> usize {
        self.latest.get_byte_size() + self.history.capacity() * size_of::<Transition>()
    }
}

pub fn set_range(bitmap: &mut Bitmap, rows: &Range<u32>, value: bool) {
    for row in rows.clone() {
        bitmap.set(row as usize, value);
    }
}
