//! The rows that pass from one operator to the next.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder, DatumList, Interpretation};

use crate::kernels::{collect_indexes, gather_values, map_values, prefetch};
use crate::vector::{Rows, Vector};

/// The number of rows that operators process at once. It is a multiple of 64, and small enough for
/// a few vectors to stay in the first two cache levels.
pub const BATCH_ROW_COUNT: usize = 4096;

/// More datums than this exceed the second cache level.
const MAX_CACHED_DATUM_COUNT: usize = 16_384;
const MAX_COPIED_BYTES: usize = 1 << 20;
const PREFETCH_DISTANCE: usize = 16;

/// One column of a batch. A stored column is decoded only when an expression needs it.
#[derive(Clone, Debug)]
pub enum BatchColumn<'a> {
    Stored {
        column: &'a Column,
        rows: Rows,
        decoded: OnceCell<Rc<Vector>>,
    },
    Computed(Rc<Vector>),
}

impl<'a> BatchColumn<'a> {
    pub fn from_rows(column: &'a Column, rows: Rows) -> BatchColumn<'a> {
        BatchColumn::Stored {
            column,
            rows,
            decoded: OnceCell::new(),
        }
    }

    pub fn get_vector(&self) -> Rc<Vector> {
        match self {
            BatchColumn::Stored {
                column,
                rows,
                decoded,
            } => decoded
                .get_or_init(|| Rc::new(decode_column(column, rows)))
                .clone(),
            BatchColumn::Computed(vector) => vector.clone(),
        }
    }

    pub fn append_to(&self, builder: &mut ColumnBuilder, selection: &Bitmap) {
        match self {
            BatchColumn::Stored { column, rows, .. } if is_sparse(selection) => {
                let rows = compose_rows(rows, &Rc::new(collect_indexes(selection)));
                let vector = Vector::from_column(column, &rows);
                builder.append_slice(
                    &vector.interpretation,
                    &vector.values,
                    vector.validity.as_ref(),
                );
            }
            _ => self.get_vector().append_selection_to(builder, selection),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Batch<'a> {
    pub columns: Vec<BatchColumn<'a>>,
    /// The rows that exist. The others must not raise an error or reach the output.
    pub selection: Bitmap,
}

impl<'a> Batch<'a> {
    pub fn from_columns(columns: &'a [Arc<Column>], rows: &Rows, selection: Bitmap) -> Batch<'a> {
        let columns = columns
            .iter()
            .map(|column| BatchColumn::from_rows(column, rows.clone()));
        Batch {
            columns: columns.collect(),
            selection,
        }
    }

    /// Returns a batch of the rows at `positions`, all selected.
    pub fn gather(&self, positions: &Rc<Vec<u32>>) -> Batch<'a> {
        // Adjacent columns from one table have the same rows, and share the composed indexes.
        let mut composed: Option<(&Rows, Rows)> = None;
        let mut columns = Vec::with_capacity(self.columns.len());
        for column in &self.columns {
            columns.push(match column {
                BatchColumn::Computed(vector) => {
                    BatchColumn::Computed(Rc::new(vector.gather(positions)))
                }
                BatchColumn::Stored { column, rows, .. } => {
                    composed.take_if(|(previous_rows, _)| !is_same_rows(previous_rows, rows));
                    let (_, rows) =
                        composed.get_or_insert_with(|| (rows, compose_rows(rows, positions)));
                    BatchColumn::from_rows(column, rows.clone())
                }
            });
        }
        Batch {
            columns,
            selection: Bitmap::new(positions.len(), true),
        }
    }

    /// Drops the unselected rows if that makes later operators cheaper.
    pub fn compact(self) -> Batch<'a> {
        if !is_sparse(&self.selection) {
            return self;
        }
        self.gather(&Rc::new(collect_indexes(&self.selection)))
    }
}

/// Tells whether gathering the rows in `selection` is cheaper than processing all rows.
pub fn is_sparse(selection: &Bitmap) -> bool {
    selection.count_ones() * 2 < selection.len()
}

/// Passes the rows of `columns` that are in `selection` to `consume`, in non-empty batches.
pub fn split_into_batches<'a, E>(
    columns: &'a [Arc<Column>],
    selection: &Bitmap,
    mut consume: impl FnMut(Batch<'a>) -> Result<(), E>,
) -> Result<(), E> {
    if is_sparse(selection) {
        return gather_into_batches(columns, &collect_indexes(selection), consume);
    }
    for start in (0..selection.len()).step_by(BATCH_ROW_COUNT) {
        let rows = Rows::Range {
            start,
            len: BATCH_ROW_COUNT.min(selection.len() - start),
        };
        let selection = rows.select_bits(selection);
        if selection.has_ones() {
            consume(Batch::from_columns(columns, &rows, selection))?;
        }
    }
    Ok(())
}

/// Passes the rows of `columns` at `indexes` to `consume`, in non-empty batches.
pub fn gather_into_batches<'a, E>(
    columns: &'a [Arc<Column>],
    indexes: &[u32],
    mut consume: impl FnMut(Batch<'a>) -> Result<(), E>,
) -> Result<(), E> {
    indexes.chunks(BATCH_ROW_COUNT).try_for_each(|indexes| {
        let rows = Rows::Indexes(Rc::new(indexes.to_vec()));
        consume(Batch::from_columns(
            columns,
            &rows,
            Bitmap::new(indexes.len(), true),
        ))
    })
}

/// Operators read datums one row at a time, and would wait for a cache miss in each scattered row.
/// Copying those in a tight loop overlaps the misses.
fn decode_column(column: &Column, rows: &Rows) -> Vector {
    let vector = Vector::from_column(column, rows);
    let Interpretation::Datums(datums) = &vector.interpretation else {
        return vector;
    };
    if datums.len() <= MAX_CACHED_DATUM_COUNT || vector.values.is_sorted() {
        return vector;
    }
    let scattered_datums = map_values(&vector.values, |index| datums.get(index as usize));
    if scattered_datums
        .iter()
        .map(|datum| datum.len())
        .sum::<usize>()
        > MAX_COPIED_BYTES
    {
        return vector;
    }
    let mut copies = DatumList::default();
    for (index, datum) in scattered_datums.iter().enumerate() {
        if let Some([first_byte, ..]) = scattered_datums.get(index + PREFETCH_DISTANCE) {
            prefetch(first_byte);
        }
        copies.push(datum);
    }
    Vector {
        values: (0..copies.len() as i64).collect(),
        bounds: Bounds::new(0, copies.len() as i64 - 1),
        interpretation: Interpretation::Datums(Arc::new(copies)),
        ..vector
    }
}

fn is_same_rows(left: &Rows, right: &Rows) -> bool {
    match (left, right) {
        (Rows::Range { start: left, .. }, Rows::Range { start: right, .. }) => left == right,
        (Rows::Indexes(left), Rows::Indexes(right)) => Rc::ptr_eq(left, right),
        _ => false,
    }
}

fn compose_rows(rows: &Rows, positions: &Rc<Vec<u32>>) -> Rows {
    Rows::Indexes(match rows {
        Rows::Range { start: 0, .. } => positions.clone(),
        &Rows::Range { start, .. } => Rc::new(map_values(positions, move |position| {
            start as u32 + position
        })),
        Rows::Indexes(indexes) => Rc::new(gather_values(indexes, positions)),
    })
}
