//! The rows that pass from one operator to the next.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{
    Bitmap, Bounds, Column, ColumnBuilder, DatumList, Interpretation, StorageClass, Value,
};
use lakeshared_pgformat::varlena::Varlena;

use crate::decimal::WideDecimals;
use crate::kernels::{collect_indexes, gather_values, map_values, prefetch};
use crate::vector::{Rows, Vector};

/// The number of rows that operators process at once. It is a multiple of 64, and small enough for
/// a few vectors to stay in the first two cache levels.
pub const BATCH_ROW_COUNT: usize = 4096;

/// More datums than this exceed the second cache level.
const MAX_CACHED_DATUM_COUNT: usize = 16_384;
const MAX_COPIED_BYTES: usize = 1 << 20;
/// A batch ends when the external and compressed values of a column expand to this size, since functions copy them.
const MAX_TOAST_BYTES: usize = 8 << 20;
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
    Wide(Rc<WideColumn>),
}

/// Computed numerics, which are encoded as datums only for the rows that an operator keeps.
#[derive(Debug)]
pub struct WideColumn {
    /// None of `rows` is overflowed.
    values: WideDecimals,
    rows: Bitmap,
    encoded: OnceCell<Rc<Vector>>,
}

impl WideColumn {
    fn gather(&self, positions: &[u32]) -> BatchColumn<'static> {
        BatchColumn::from_wide(self.values.gather(positions), self.rows.gather(positions))
    }

    fn encode_rows(&self) -> Rc<Vector> {
        Rc::new((self.values.to_vector(&self.rows)).expect("limbs fit the numeric format"))
    }
}

impl<'a> BatchColumn<'a> {
    pub fn from_rows(column: &'a Column, rows: Rows) -> BatchColumn<'a> {
        BatchColumn::Stored {
            column,
            rows,
            decoded: OnceCell::new(),
        }
    }

    pub(crate) fn from_wide(values: WideDecimals, rows: Bitmap) -> BatchColumn<'a> {
        BatchColumn::Wide(Rc::new(WideColumn {
            values,
            rows,
            encoded: OnceCell::new(),
        }))
    }

    /// The values of the batch's selected rows are not overflowed.
    pub fn as_wide(&self) -> Option<&WideDecimals> {
        match self {
            BatchColumn::Wide(column) => Some(&column.values),
            _ => None,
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
            BatchColumn::Wide(column) => {
                column.encoded.get_or_init(|| column.encode_rows()).clone()
            }
        }
    }

    pub fn append_to(&self, builder: &mut ColumnBuilder, selection: &Bitmap) {
        match self {
            BatchColumn::Stored { column, rows, .. } if is_sparse(selection) => {
                let rows = compose_rows(rows, &Rc::new(collect_indexes(selection)));
                let vector = Vector::from_column(column, &rows);
                vector.append_selection_to(builder, &Bitmap::new(rows.get_len(), true));
            }
            BatchColumn::Wide(_) if is_sparse(selection) => {
                self.append_indexes_to(builder, &collect_indexes(selection))
            }
            _ => self.get_vector().append_selection_to(builder, selection),
        }
    }

    pub fn append_indexes_to(&self, builder: &mut ColumnBuilder, rows: &[u32]) {
        match self {
            _ if rows.is_empty() => {}
            BatchColumn::Wide(column) => column
                .gather(rows)
                .append_to(builder, &Bitmap::new(rows.len(), true)),
            _ => self.get_vector().append_indexes_to(builder, rows),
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
                BatchColumn::Wide(column) => column.gather(positions),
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

    /// Passes the selected rows to `consume` in their order, in batches that end at `MAX_TOAST_BYTES`.
    /// Only the columns whose index passes `is_expanded` count, and numerics, which even `CASE` decodes.
    pub fn split_by_toast_size<E>(
        self,
        is_expanded: impl Fn(usize) -> bool,
        mut consume: impl FnMut(Batch<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        let toasted_columns: Vec<_> = (self.columns.iter().enumerate())
            .filter_map(|(index, column)| match column {
                BatchColumn::Stored { column, rows, .. } if column.may_have_toasted_datums() => {
                    (is_expanded(index) || column.get_class() == StorageClass::Numeric)
                        .then_some((*column, rows))
                }
                _ => None,
            })
            .collect();
        if toasted_columns.is_empty() || !self.selection.has_ones() {
            return consume(self);
        }
        let (mut positions, mut byte_counts) = (Vec::new(), vec![0; toasted_columns.len()]);
        for position in self.selection.iter_ones() {
            if byte_counts.iter().any(|&count| count >= MAX_TOAST_BYTES) {
                consume(self.gather(&Rc::new(std::mem::take(&mut positions))))?;
                byte_counts.fill(0);
            }
            positions.push(position as u32);
            for (byte_count, (column, rows)) in byte_counts.iter_mut().zip(&toasted_columns) {
                let row = match rows {
                    Rows::Range { start, .. } => (start + position) as u32,
                    Rows::Indexes(indexes) => indexes[position],
                };
                *byte_count += count_toast_bytes(column, row);
            }
        }
        consume(self.gather(&Rc::new(positions)))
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
    if is_sparse(selection)
        || columns
            .iter()
            .any(|column| column.may_have_toasted_datums())
    {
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
    let mut remaining_indexes = indexes;
    let mut batches = std::iter::from_fn(|| {
        let row_count = count_batch_rows(columns, remaining_indexes);
        remaining_indexes
            .split_off(..row_count)
            .filter(|indexes| !indexes.is_empty())
    });
    batches.try_for_each(|indexes| {
        let rows = Rows::Indexes(Rc::new(indexes.to_vec()));
        consume(Batch::from_columns(
            columns,
            &rows,
            Bitmap::new(indexes.len(), true),
        ))
    })
}

/// Returns how many of the rows at `indexes` go into the next batch.
fn count_batch_rows(columns: &[Arc<Column>], indexes: &[u32]) -> usize {
    let mut row_count = BATCH_ROW_COUNT.min(indexes.len());
    for column in columns
        .iter()
        .filter(|column| column.may_have_toasted_datums())
    {
        let mut byte_count = 0;
        let reaches_limit = |&row: &u32| {
            byte_count += count_toast_bytes(column, row);
            byte_count >= MAX_TOAST_BYTES
        };
        row_count = indexes[..row_count]
            .iter()
            .position(reaches_limit)
            .map_or(row_count, |index| index + 1);
    }
    row_count
}

/// Returns the expanded size of an external or compressed value, and 0 for any other.
fn count_toast_bytes(column: &Column, row: u32) -> usize {
    let Value::Bytes(datum) = column.get_value(row as usize) else {
        return 0;
    };
    match Varlena::parse(datum) {
        Ok(Varlena::External(pointer)) => pointer.raw_size as usize,
        Ok(Varlena::Compressed { payload_length, .. }) => payload_length,
        _ => 0,
    }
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
