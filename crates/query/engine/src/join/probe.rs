//! Joins batches with a [`JoinTable`].

use std::mem::replace;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation};
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch, BatchColumn, is_sparse};
use lakeshared_expression::function::is_result_size_error;
use lakeshared_expression::kernels::{
    collect_indexes, fill_masked, gather_values, prefetch, subtract_rows, zip_values,
};
use lakeshared_expression::scalar::{Predicate, Scalar, apply_predicates};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::JoinKind;
use lakeshared_scheduler::ExecutionContext;

use super::JoinTable;
use crate::Result;

/// A join that only needs one match for each probe row tests at most this many pairs of that row
/// in one batch.
const MAX_EXISTENCE_PAIR_COUNT: u32 = 64;

/// Pairs are written in steps of this length, so that short runs cause no branch misprediction.
const PAIR_STEP: usize = 8;

const MAX_CACHED_FLAG_COUNT: usize = 1 << 19;

#[derive(Debug)]
pub struct JoinProbe {
    /// The coordinator rewrites `NullAwareMark` and the kinds that preserve build rows. It uses a
    /// `RightSemi` that can output a matched build row more than once.
    pub kind: JoinKind,
    pub keys: Vec<Scalar>,
    /// Over the probe columns and then the build columns.
    pub conditions: Vec<Predicate>,
    /// The position of this join's table among those of the fragment.
    pub table_index: usize,
}

type Consumer<'c, 'a> = &'c mut dyn FnMut(Batch<'a>) -> Result<()>;

/// The build rows that one probe row has not been paired with yet.
#[derive(Clone, Copy)]
pub struct PendingPairs {
    pub probe_row: u32,
    pub next_row: u32,
    pub end_row: u32,
}

/// One non-empty batch of pairs. In an inner join, those of one probe row are adjacent.
struct Pairs {
    probe_rows: Vec<u32>,
    build_rows: Vec<u32>,
    /// The probe row of the last pair in the previous batch.
    preceding_probe_row: Option<u32>,
}

impl JoinProbe {
    /// Passes the join's output for `batch` to `consume`, in any number of batches.
    pub fn join_batch<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        context: &ExecutionContext,
        consume: Consumer<'_, 'a>,
    ) -> Result<()> {
        let (mut matched_rows, mut slots) =
            table.find_matches(&self.keys, batch, self.needs_build_rows())?;
        if self.needs_build_rows() && matched_rows.has_ones() {
            if self.kind == JoinKind::RightSemi {
                return self.output_build_rows(
                    table,
                    batch,
                    &matched_rows,
                    &slots,
                    context,
                    consume,
                );
            }
            matched_rows = match table.list_pending_pairs(batch, &matched_rows, &slots)? {
                None if self.kind == JoinKind::Left && self.conditions.is_empty() => {
                    fill_masked(&mut slots, &matched_rows, false, table.null_row);
                    let mut batch = batch.clone();
                    append_outer_columns(&mut batch, table, slots, &matched_rows);
                    return consume(batch);
                }
                None => self.join_unique(table, batch, matched_rows, slots, consume)?,
                Some(pending) => self.join_repeated(table, batch, pending, context, consume)?,
            };
        }
        let mut batch = batch.clone();
        let row_count = batch.selection.len();
        match self.kind {
            JoinKind::Semi => batch.selection = matched_rows,
            JoinKind::Anti => batch.selection = subtract_rows(&batch.selection, &matched_rows),
            JoinKind::Left => {
                batch.selection = subtract_rows(&batch.selection, &matched_rows);
                append_null_columns(&mut batch, table);
            }
            JoinKind::Mark => {
                let mut marks = vec![0; row_count];
                fill_masked(&mut marks, &matched_rows, true, 1);
                append_marks(&mut batch, marks);
            }
            _ => return Ok(()),
        }
        consume(batch)
    }

    pub fn needs_build_rows(&self) -> bool {
        self.outputs_pairs() || self.kind == JoinKind::RightSemi || !self.conditions.is_empty()
    }

    fn outputs_pairs(&self) -> bool {
        self.is_inner() || self.kind == JoinKind::Left
    }

    pub fn is_inner(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::InnerFirstMark)
    }

    /// Outputs the build rows that `candidates` match and that no earlier batch has matched.
    fn output_build_rows<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        candidates: &Bitmap,
        slots: &[u32],
        context: &ExecutionContext,
        consume: Consumer<'_, 'a>,
    ) -> Result<()> {
        let flags = table.match_flags.as_slice();
        let mut output_pairs = |probe_rows: Vec<u32>, mut build_rows: Vec<u32>| {
            if !self.conditions.is_empty() {
                let mut pairs = batch.gather(&Rc::new(probe_rows));
                append_build_columns(&mut pairs, table, build_rows.clone());
                self.apply_conditions(&mut pairs)?;
                build_rows = gather_values(&build_rows, &collect_indexes(&pairs.selection));
            }
            // Two threads can both find a flag unset, which only repeats the row.
            let is_new = |row: u32| !flags[row as usize].load(Relaxed);
            if flags.len() > MAX_CACHED_FLAG_COUNT {
                (build_rows.iter()).for_each(|&row| prefetch(&flags[row as usize]));
            }
            retain_branchless(&mut build_rows, is_new);
            retain_branchless(&mut build_rows, |row| {
                let was_new = is_new(row);
                flags[row as usize].store(true, Relaxed);
                was_new
            });
            let mut rows = Batch {
                columns: Vec::new(),
                selection: Bitmap::new(build_rows.len(), true),
            };
            append_build_columns(&mut rows, table, build_rows);
            consume(rows)
        };
        let Some(mut pending) = table.list_pending_pairs(batch, candidates, slots)? else {
            let probe_rows = collect_indexes(candidates);
            let build_rows = gather_values(slots, &probe_rows);
            return output_pairs(probe_rows, build_rows);
        };
        if self.conditions.is_empty() {
            // The first probe row of a slot outputs all its rows, which ends with the last one.
            pending.retain(|run| !flags[run.end_row as usize - 1].load(Relaxed));
            pending.sort_unstable_by_key(|run| run.next_row);
            pending.dedup_by_key(|run| run.next_row);
        }
        let mut position = 0;
        while position < pending.len() {
            context.check_cancellation()?;
            let (probe_rows, build_rows) = take_pairs(&mut pending, &mut position, u32::MAX);
            output_pairs(probe_rows, build_rows)?;
        }
        Ok(())
    }

    /// Pairs each of `candidates` with the only row of its slot. Returns the probe rows that have a
    /// passing pair, except for an inner join.
    fn join_unique<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        candidates: Bitmap,
        slots: Vec<u32>,
        consume: Consumer<'_, 'a>,
    ) -> Result<Bitmap> {
        if is_sparse(&candidates) {
            let probe_rows = collect_indexes(&candidates);
            let build_rows = gather_values(&slots, &probe_rows);
            let mut matched_rows = Bitmap::new(candidates.len(), false);
            let pairs = Pairs {
                probe_rows,
                build_rows,
                preceding_probe_row: None,
            };
            self.gather_pairs(table, batch, pairs, &mut matched_rows, consume)?;
            return Ok(matched_rows);
        }
        let mut pairs = Batch {
            columns: batch.columns.clone(),
            selection: candidates,
        };
        append_build_columns(&mut pairs, table, slots);
        if self.kind == JoinKind::InnerFirstMark {
            append_marks(&mut pairs, vec![1; batch.selection.len()]);
        }
        self.process_pairs(pairs, consume)
    }

    /// Like `join_unique` for slots with several rows, one batch of pairs at a time.
    fn join_repeated<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        mut pending: Vec<PendingPairs>,
        context: &ExecutionContext,
        consume: Consumer<'_, 'a>,
    ) -> Result<Bitmap> {
        let mut matched_rows = Bitmap::new(batch.selection.len(), false);
        let max_run_len = match self.outputs_pairs() {
            true => u32::MAX,
            false => MAX_EXISTENCE_PAIR_COUNT,
        };
        while !pending.is_empty() {
            let (mut position, mut preceding_probe_row) = (0, None);
            while position < pending.len() {
                context.check_cancellation()?;
                let (probe_rows, build_rows) = take_pairs(&mut pending, &mut position, max_run_len);
                let pairs = Pairs {
                    preceding_probe_row: replace(
                        &mut preceding_probe_row,
                        probe_rows.last().copied(),
                    ),
                    probe_rows,
                    build_rows,
                };
                self.gather_pairs(table, batch, pairs, &mut matched_rows, consume)?;
            }
            pending.retain(|run| {
                run.next_row < run.end_row && !matched_rows.get(run.probe_row as usize)
            });
        }
        Ok(matched_rows)
    }

    fn gather_pairs<'a>(
        &self,
        table: &'a JoinTable,
        batch: &Batch<'a>,
        Pairs {
            probe_rows,
            build_rows,
            preceding_probe_row,
        }: Pairs,
        matched_rows: &mut Bitmap,
        consume: Consumer<'_, 'a>,
    ) -> Result<()> {
        let probe_rows = Rc::new(probe_rows);
        let mut pairs = batch.gather(&probe_rows);
        append_build_columns(&mut pairs, table, build_rows);
        if self.kind == JoinKind::InnerFirstMark {
            let mut marks = vec![i64::from(preceding_probe_row != Some(probe_rows[0]))];
            let (left, right) = (&probe_rows[..probe_rows.len() - 1], &probe_rows[1..]);
            marks.extend(zip_values(left, right, |left, right| {
                i64::from(left != right)
            }));
            append_marks(&mut pairs, marks);
        }
        let passing_pairs = self.process_pairs(pairs, consume)?;
        if !self.is_inner() {
            for pair in passing_pairs.iter_ones() {
                matched_rows.set(probe_rows[pair] as usize, true);
            }
        }
        Ok(())
    }

    /// Tests each half of the selected `pairs` separately if the results of a function are too large.
    fn apply_conditions(&self, pairs: &mut Batch<'_>) -> Result<()> {
        match apply_predicates(&self.conditions, pairs) {
            Err(error) if is_result_size_error(&error) && pairs.selection.count_ones() > 1 => {}
            result => return result,
        }
        let rows = collect_indexes(&pairs.selection);
        for half_rows in rows.chunks(rows.len().div_ceil(2)) {
            let mut half = pairs.gather(&Rc::new(half_rows.to_vec()));
            self.apply_conditions(&mut half)?;
            for (index, &row) in half_rows.iter().enumerate() {
                pairs.selection.set(row as usize, half.selection.get(index));
            }
        }
        Ok(())
    }

    /// Applies the conditions, outputs the pairs if the join does, and returns the passing ones.
    fn process_pairs<'a>(&self, mut pairs: Batch<'a>, consume: Consumer<'_, 'a>) -> Result<Bitmap> {
        self.apply_conditions(&mut pairs)?;
        let selection = pairs.selection.clone();
        if self.outputs_pairs() {
            consume(pairs)?;
        }
        Ok(selection)
    }
}

/// Like `Vec::retain`, for a `predicate` that the processor cannot predict.
fn retain_branchless(rows: &mut Vec<u32>, predicate: impl Fn(u32) -> bool) {
    let (slice, mut retained_count) = (rows.as_mut_slice(), 0);
    for index in 0..slice.len() {
        let row = slice[index];
        slice[retained_count] = row;
        retained_count += usize::from(predicate(row));
    }
    rows.truncate(retained_count);
}

/// Returns the probe rows and the build rows of at most one batch of pairs, starting at
/// `pending[*position]`. Advances `position` past each run that is exhausted or gave `max_run_len`.
fn take_pairs(
    pending: &mut [PendingPairs],
    position: &mut usize,
    max_run_len: u32,
) -> (Vec<u32>, Vec<u32>) {
    let mut probe_rows = vec![0; BATCH_ROW_COUNT + PAIR_STEP];
    let mut build_rows = vec![0; BATCH_ROW_COUNT + PAIR_STEP];
    let mut pair_count = 0;
    for run in &mut pending[*position..] {
        let run_len = (run.end_row - run.next_row).min(max_run_len) as usize;
        let taken_count = run_len.min(BATCH_ROW_COUNT - pair_count);
        let mut offset = 0;
        while offset < taken_count {
            let (start, first_row) = (pair_count + offset, run.next_row + offset as u32);
            probe_rows[start..][..PAIR_STEP].fill(run.probe_row);
            let rows: [u32; PAIR_STEP] = std::array::from_fn(|index| first_row + index as u32);
            build_rows[start..][..PAIR_STEP].copy_from_slice(&rows);
            offset += PAIR_STEP;
        }
        run.next_row += taken_count as u32;
        pair_count += taken_count;
        // Unlike an addition of the condition, a branch does not delay the load of the next run.
        if taken_count < run_len {
            break;
        }
        *position += 1;
    }
    probe_rows.truncate(pair_count);
    build_rows.truncate(pair_count);
    (probe_rows, build_rows)
}

fn append_marks(batch: &mut Batch<'_>, marks: Vec<i64>) {
    let marks = Vector::from_bounded_words(marks, Bounds::new(0, 1), None);
    batch.columns.push(BatchColumn::Computed(Rc::new(marks)));
}

fn append_build_columns<'a>(batch: &mut Batch<'a>, table: &'a JoinTable, build_rows: Vec<u32>) {
    let rows = Rows::Indexes(Rc::new(build_rows));
    let columns = table.columns.iter();
    (batch.columns).extend(columns.map(|column| BatchColumn::from_rows(column, rows.clone())));
}

/// Like `append_build_columns`. `build_rows` has the table's NULL row except for `matched_rows`, which
/// saves gathering the validity of a column without other NULLs.
fn append_outer_columns<'a>(
    batch: &mut Batch<'a>,
    table: &'a JoinTable,
    build_rows: Vec<u32>,
    matched_rows: &Bitmap,
) {
    let rows = Rows::Indexes(Rc::new(build_rows));
    for (column, &has_nulls) in table.columns.iter().zip(&table.null_flags) {
        let interpretation = column.get_interpretation();
        if has_nulls
            || !matches!(
                interpretation,
                Interpretation::Word | Interpretation::Scaled { .. }
            )
        {
            batch
                .columns
                .push(BatchColumn::from_rows(column, rows.clone()));
            continue;
        }
        let (values, bounds) = rows.decode_integers(column);
        let validity = Some(matched_rows.clone()).filter(Bitmap::has_zeros);
        batch.columns.push(BatchColumn::Computed(Rc::new(Vector {
            interpretation: interpretation.clone(),
            ..Vector::from_bounded_words(values, bounds, validity)
        })));
    }
}

fn append_null_columns<'a>(batch: &mut Batch<'a>, table: &'a JoinTable) {
    let len = batch.selection.len();
    if len > BATCH_ROW_COUNT {
        return append_build_columns(batch, table, vec![table.null_row; len]);
    }
    let read_column = |column| BatchColumn::from_rows(column, Rows::Range { start: 0, len });
    (batch.columns).extend(table.null_columns.iter().map(read_column));
}
