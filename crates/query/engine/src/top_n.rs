//! Keeps the first rows of a sort order, in memory that is bounded by their number.

use std::cmp::Ordering;
use std::sync::Arc;

use lakeshared_columnar::Value;
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::representation::{compare_totally, has_representations};
use lakeshared_expression::scalar::{ExpressionCompiler, Predicate, apply_predicates};
use lakeshared_expression::value::compare_by_key;
use lakeshared_plan::{ComparisonOperator, DataType, Expression, ScanError, SortKey};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use lakeshared_scheduler::{Worker, run_workers};

use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::pipeline::MorselList;
use crate::ties::{has_plain_order, list_tie_columns};

/// The threshold tests at most this many of the columns that break ties.
const MAX_THRESHOLD_TIE_COLUMN_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub struct TopN<'p> {
    pub keys: &'p [SortKey],
    pub row_count: usize,
}

impl TopN<'_> {
    /// PostgreSQL's sort can spill, so the query takes the row path.
    pub fn create_memory_refusal(&self) -> ScanError {
        ScanError::Refused(format!(
            "a top-N of {} rows exceeds the query's memory on a scan node",
            self.row_count
        ))
    }
}

/// Collects candidate rows, and discards the later ones whenever it holds twice as many as needed.
pub struct TopRows<'a> {
    top_n: TopN<'a>,
    types: &'a [DataType],
    tie_columns: Vec<usize>,
    candidates: ChunkBuilder,
    /// Accepts at least the rows that sort before the last row that was kept.
    threshold: Option<Predicate>,
    reservation: Reservation,
}

impl<'a> TopRows<'a> {
    pub fn new(
        top_n: TopN<'a>,
        types: &'a [DataType],
        context: &ExecutionContext,
    ) -> Result<TopRows<'a>> {
        for key in top_n.keys {
            ExpressionCompiler::new(types)
                .compile_comparable(&Expression::Column(key.column_index))?;
        }
        let key_columns = Vec::from_iter(top_n.keys.iter().map(|key| key.column_index));
        Ok(TopRows {
            top_n,
            types,
            tie_columns: list_tie_columns(types, &key_columns),
            candidates: ChunkBuilder::new(types),
            threshold: None,
            reservation: context.create_reservation(),
        })
    }

    pub fn add_chunk(&mut self, chunk: &Chunk) -> Result<()> {
        let all_rows = lakeshared_columnar::Bitmap::new(chunk.row_count, true);
        split_into_batches(&chunk.columns, &all_rows, |batch| self.add_batch(batch))
    }

    /// Returns the rows, in no particular order.
    pub fn take_rows(&mut self) -> Result<Chunk> {
        self.discard_later_rows()?;
        Ok(self.candidates.take_chunk())
    }

    pub fn take_sorted_rows(&mut self) -> Result<Chunk> {
        let mut chunk = self.take_rows()?;
        let (mut rows, mut status) = (Vec::from_iter(0..chunk.row_count), Ok(()));
        rows.sort_unstable_by(self.create_comparator(&chunk, &mut status));
        let rows = Vec::from_iter(rows.into_iter().map(|row| row as u32));
        for column in chunk.columns.iter_mut().filter(|_| rows.len() > 1) {
            *column = Arc::new(column.permute(&rows));
        }
        status.map(|()| chunk)
    }

    /// Any comparison can fail, because it can read a TOAST value from a storage node.
    fn create_comparator(
        &self,
        chunk: &Chunk,
        status: &mut Result<()>,
    ) -> impl FnMut(&usize, &usize) -> Ordering {
        let mut yield_counter = lakeshared_scheduler::YieldCounter::default();
        move |&left, &right| {
            yield_counter.count_step();
            let ordering = self.compare_rows(chunk, left, right);
            (ordering.map_err(|error| *status = Err(error))).unwrap_or(Ordering::Equal)
        }
    }

    fn add_batch(&mut self, mut batch: Batch<'_>) -> Result<()> {
        apply_predicates(self.threshold.as_slice(), &mut batch)?;
        self.candidates.append_batch(&batch);
        (self
            .reservation
            .grow_to(2 * self.candidates.get_byte_size()))
        .map_err(|error| match error {
            ScanError::Overloaded(_) => self.top_n.create_memory_refusal(),
            error => error,
        })?;
        if self.candidates.row_count / 2 >= self.top_n.row_count {
            self.discard_later_rows()?;
        }
        Ok(())
    }

    fn discard_later_rows(&mut self) -> Result<()> {
        if self.candidates.row_count <= self.top_n.row_count {
            return Ok(());
        }
        let chunk = self.candidates.take_chunk();
        let Some(last_index) = self.top_n.row_count.checked_sub(1) else {
            return Ok(());
        };
        let mut rows: Vec<usize> = (0..chunk.row_count).collect();
        let mut status = Ok(());
        rows.select_nth_unstable_by(last_index, self.create_comparator(&chunk, &mut status));
        status?;
        self.threshold = Some(self.compile_threshold(&chunk, rows[last_index])?);
        self.candidates.row_count = self.top_n.row_count;
        // Pushing values instead of codes drops the dictionary entries of the discarded rows.
        for (builder, column) in self
            .candidates
            .columns
            .iter_mut()
            .zip(chunk.columns.iter().map(Arc::as_ref))
        {
            rows[..=last_index]
                .iter()
                .for_each(|&row| builder.push_value(column.get_value(row)));
        }
        Ok(())
    }

    fn compare_rows(&self, chunk: &Chunk, left_row: usize, right_row: usize) -> Result<Ordering> {
        for key in self.top_n.keys {
            let column = &chunk.columns[key.column_index];
            let (left, right) = (column.get_value(left_row), column.get_value(right_row));
            let ordering = compare_by_key(*key, self.types[key.column_index], left, right)?;
            if ordering.is_ne() {
                return Ok(ordering);
            }
        }
        for &index in &self.tie_columns {
            let [left, right] =
                [left_row, right_row].map(|row| chunk.columns[index].get_value(row));
            let ordering = compare_totally(self.types[index], left, right)?;
            if ordering.is_ne() {
                return Ok(ordering);
            }
        }
        Ok(Ordering::Equal)
    }

    /// Returns keys whose order `compare_rows` refines, and whether it has the same ties.
    fn list_threshold_keys(&self) -> (Vec<SortKey>, bool) {
        let mut keys = self.top_n.keys.to_vec();
        for (count, &index) in self.tie_columns.iter().enumerate() {
            if count == MAX_THRESHOLD_TIE_COLUMN_COUNT || !has_plain_order(self.types[index]) {
                return (keys, false);
            }
            keys.push(SortKey::new(index, false));
            if has_representations(self.types[index]) {
                return (keys, false);
            }
        }
        (keys, true)
    }

    fn compile_threshold(&self, chunk: &Chunk, row: usize) -> Result<Predicate> {
        let create_false = || Expression::Or(Vec::new());
        let (keys, is_total) = self.list_threshold_keys();
        let mut is_earlier = Expression::from_boolean(!is_total);
        for key in keys.iter().rev() {
            let value = chunk.columns[key.column_index].get_value(row);
            let column = Box::new(Expression::Column(key.column_index));
            let is_null = Expression::IsNull(column.clone());
            let compare = |operator| Expression::Compare {
                operator,
                left: column.clone(),
                right: Box::new(Expression::Constant {
                    data_type: self.types[key.column_index],
                    value: value.to_datum(),
                }),
            };
            let precedes = compare(match key.is_descending {
                true => ComparisonOperator::Greater,
                false => ComparisonOperator::Less,
            });
            let (precedes, is_equal) = match (value, key.has_nulls_first) {
                (Value::Null, true) => (create_false(), is_null),
                (Value::Null, false) => (Expression::Not(Box::new(is_null.clone())), is_null),
                (_, true) => (
                    Expression::Or(vec![is_null, precedes]),
                    compare(ComparisonOperator::Equal),
                ),
                (_, false) => (precedes, compare(ComparisonOperator::Equal)),
            };
            is_earlier =
                Expression::Or(vec![precedes, Expression::And(vec![is_equal, is_earlier])]);
        }
        ExpressionCompiler::new(self.types).compile_predicate(&is_earlier)
    }
}

struct TopWorker<'a> {
    morsels: &'a MorselList<'a>,
    rows: Result<TopRows<'a>>,
    /// `None` until the worker finishes.
    result: Option<Chunk>,
}

impl Worker for TopWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        let rows = self.rows.as_mut().map_err(|error| error.clone())?;
        self.morsels
            .run_morsel(index, &mut |batch| rows.add_batch(batch))
    }

    fn finish(&mut self) -> Result<()> {
        self.result = self
            .rows
            .as_mut()
            .ok()
            .map(TopRows::take_rows)
            .transpose()?;
        Ok(())
    }
}

/// Returns the first rows of the output of `morsels`.
pub fn select_top_rows(
    top_n: TopN<'_>,
    types: &[DataType],
    morsels: &MorselList<'_>,
) -> Result<Chunk> {
    let context = morsels.context;
    let mut merged_rows = TopRows::new(top_n, types, context)?;
    let create_worker = || TopWorker {
        morsels,
        rows: TopRows::new(top_n, types, context),
        result: None,
    };
    run_workers(
        context,
        morsels.items.len(),
        morsels.count_rows(),
        create_worker,
        |worker| (worker.result.take()).map_or(Ok(()), |chunk| merged_rows.add_chunk(&chunk)),
    )?;
    merged_rows.take_rows()
}
