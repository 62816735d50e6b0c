//! The cached result of some morsels, and its correction for changes of visibility.

use std::sync::{Arc, Weak};

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::kernels::prefetch;
use lakeshared_plan::ScanError;
use lakeshared_scheduler::ExecutionContext;

use super::state::StatePlan;
use crate::aggregate::merger::merge_chunks;
use crate::aggregate::parallel::aggregate_morsels;
use crate::aggregate::partial::PartialAggregator;
use crate::chunk::{Chunk, ChunkBuilder, count_rows};
use crate::pipeline::MorselList;
use crate::plan_compiler::SourcePipeline;
use crate::{Morsel, Result};

/// With more groups, correcting and merging the blocks is not much cheaper than a scan.
const MAX_GROUP_COUNT: usize = 1 << 16;

/// A block with more changed rows is aggregated again, which all threads share.
const MAX_CHANGED_ROW_COUNT: usize = 1 << 19;

pub struct Block {
    pub pipeline_index: usize,
    pub members: Vec<Member>,
    /// One row for each group, with the columns of the [`StatePlan`].
    pub state: Vec<Chunk>,
}

/// One morsel of a block.
pub struct Member {
    /// They keep no data alive, but no other column can get their addresses.
    columns: Arc<[Weak<Column>]>,
    visibility: Option<Arc<Bitmap>>,
}

impl Member {
    pub fn get_first_column(&self) -> *const Column {
        self.columns[0].as_ptr()
    }

    /// Tells whether a query can still get the morsel.
    pub fn is_alive(&self) -> bool {
        self.columns.iter().all(|column| column.strong_count() > 0)
    }

    fn has_columns(&self, columns: &[Arc<Column>]) -> bool {
        (self.columns.iter().map(Weak::as_ptr)).eq(columns.iter().map(Arc::as_ptr))
    }

    /// Returns the rows that became visible and those that became invisible in `morsel`, unless it
    /// has the same bitmap.
    fn find_changes(&self, morsel: &Morsel) -> Option<[Vec<u32>; 2]> {
        let all_rows;
        let (old, new) = match (self.visibility.as_deref(), morsel.visibility.as_deref()) {
            (None, None) => return None,
            (Some(old), Some(new)) if std::ptr::eq(old, new) => return None,
            (Some(old), Some(new)) => (old, new),
            (old, new) => {
                all_rows = Bitmap::new(morsel.row_count, true);
                (old.unwrap_or(&all_rows), new.unwrap_or(&all_rows))
            }
        };
        let (shown, hidden) = (new.find_differences(old))
            .into_iter()
            .partition(|&row| new.get(row as usize));
        Some([shown, hidden])
    }
}

impl Block {
    /// Aggregates `morsels` on the pool. Returns `None` if they have too many groups.
    pub fn build(
        pipeline_index: usize,
        morsels: &MorselList<'_>,
        plan: &StatePlan,
    ) -> Result<Option<Block>> {
        let context = morsels.context;
        let max_row_count = MAX_GROUP_COUNT * context.get_thread_count();
        let (mut chunks, mut row_count) = (Vec::new(), 0);
        let result = aggregate_morsels(
            std::slice::from_ref(&plan.partial_grouping),
            morsels,
            &mut |_, chunk| {
                row_count += chunk.row_count;
                chunks.push(chunk);
                if row_count > max_row_count {
                    Err(ScanError::Cancelled)
                } else {
                    Ok(())
                }
            },
        );
        if row_count > max_row_count {
            return Ok(None);
        }
        result?;
        let state = merge_chunks(&plan.merge_grouping, chunks, row_count, context)?;
        let create_member = |(_, morsel): &(_, Morsel)| Member {
            columns: morsel.columns.iter().map(Arc::downgrade).collect(),
            visibility: morsel.visibility.clone(),
        };
        Ok((count_rows(&state) <= MAX_GROUP_COUNT).then(|| Block {
            pipeline_index,
            members: morsels.items.iter().map(create_member).collect(),
            state,
        }))
    }

    /// Returns the block for `morsels`, which correspond to the members, or `None` if they have
    /// other columns or too many changes.
    pub fn correct(
        self: &Arc<Block>,
        morsels: &[&Morsel],
        source: &SourcePipeline<'_>,
        plan: &StatePlan,
        context: &ExecutionContext,
    ) -> Result<Option<Arc<Block>>> {
        let pairs = || self.members.iter().zip(morsels);
        if !pairs().all(|(member, morsel)| member.has_columns(&morsel.columns)) {
            return Ok(None);
        }
        let mut changed_rows = [(); 2].map(|()| ChunkBuilder::new(&source.source_types));
        let mut has_new_bitmap = false;
        for (member, morsel) in pairs() {
            let Some(changes) = member.find_changes(morsel) else {
                continue;
            };
            has_new_bitmap = true;
            for (builder, rows) in changed_rows.iter_mut().zip(changes) {
                if builder.row_count + rows.len() > MAX_CHANGED_ROW_COUNT {
                    return Ok(None);
                }
                append_rows(builder, morsel, &rows);
            }
        }
        if !has_new_bitmap {
            return Ok(Some(self.clone()));
        }
        let mut reservation = context.create_reservation();
        reservation.grow(changed_rows.iter().map(ChunkBuilder::get_byte_size).sum())?;
        let [shown_rows, hidden_rows] = changed_rows;
        let mut changes = aggregate_rows(shown_rows, source, plan, context)?;
        changes.extend(plan.negate_state(&aggregate_rows(hidden_rows, source, plan, context)?)?);
        let update_member = |(member, morsel): (&Member, &&Morsel)| Member {
            columns: member.columns.clone(),
            visibility: morsel.visibility.clone(),
        };
        Ok(Some(Arc::new(Block {
            pipeline_index: self.pipeline_index,
            members: pairs().map(update_member).collect(),
            state: self.apply_changes(changes, plan, context)?,
        })))
    }

    pub fn get_byte_size(&self) -> usize {
        let get_member_bytes = |member: &Member| {
            let bitmap_bytes = member
                .visibility
                .as_deref()
                .map_or(0, Bitmap::get_byte_size);
            size_of::<Member>() + member.columns.len() * size_of::<Column>() + bitmap_bytes
        };
        self.members.iter().map(get_member_bytes).sum::<usize>()
            + self.state.iter().map(Chunk::get_byte_size).sum::<usize>()
    }

    fn apply_changes(
        &self,
        changes: Vec<Chunk>,
        plan: &StatePlan,
        context: &ExecutionContext,
    ) -> Result<Vec<Chunk>> {
        if changes.is_empty() {
            return Ok(self.state.clone());
        }
        let chunks = [self.state.clone(), changes].concat();
        let row_count = count_rows(&chunks);
        plan.remove_empty_results(&merge_chunks(
            &plan.merge_grouping,
            chunks,
            row_count,
            context,
        )?)
    }
}

/// The changed rows of all morsels are copied together, because each morsel has only a few.
fn append_rows(builder: &mut ChunkBuilder, morsel: &Morsel, rows: &[u32]) {
    if rows.is_empty() {
        return;
    }
    let rows = rows.iter().map(|&row| row as usize);
    for column in &morsel.columns {
        let codes = rows
            .clone()
            .filter_map(|row| column.get_codes().get_bytes(row..row + 1).first());
        codes.for_each(prefetch);
    }
    builder.row_count += rows.len();
    for (builder, column) in builder.columns.iter_mut().zip(&morsel.columns) {
        builder.append_rows(column, rows.clone());
    }
}

fn aggregate_rows(
    mut rows: ChunkBuilder,
    source: &SourcePipeline<'_>,
    plan: &StatePlan,
    context: &ExecutionContext,
) -> Result<Vec<Chunk>> {
    let morsels = MorselList {
        items: vec![(&source.pipeline, rows.take_chunk().into_morsel())],
        join_tables: &[],
        context,
    };
    let mut aggregator = PartialAggregator::new(&plan.partial_grouping, context, usize::MAX);
    morsels.run_morsel(0, &mut |batch| aggregator.add_batch(&batch))?;
    aggregator.finish()
}
