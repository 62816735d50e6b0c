//! Keeps the results of counts and exact sums between queries.
//!
//! A *block* is some morsels of one scan, the visibility with which they were last aggregated, and
//! the result. Columns are immutable, so a later query that gets the same columns has only to add
//! the rows that became visible and subtract those that became invisible. A block that has lost a
//! morsel is dropped, and its other morsels join new blocks.

mod block;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashMap;
use lakeshared_columnar::{Column, Interpretation};
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_plan::{DataType, Plan, ScanError};
use lakeshared_scheduler::{ExecutionContext, NodeResources, map_items};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use crate::Result;
use crate::chunk::Chunk;
use crate::pipeline::MorselList;
use crate::plan_compiler::{CompiledPlan, SourcePipeline};
use block::Block;
use state::StatePlan;

/// A new block has at most the first and at least the second of these fractions of a query's rows.
/// Larger blocks are cheaper to correct, and more expensive to lose.
const MAX_BLOCK_DIVISOR: usize = 8;
const MIN_BLOCK_DIVISOR: usize = 256;

const EXPECTED_ENTRY_COUNT: usize = 1024;

/// The entries of a node, by serialized plan. The least useful ones are evicted.
struct AggregateCache {
    entries: Mutex<Cache<Vec<u8>, Entry, EntryWeighter>>,
}

#[derive(Clone)]
enum Entry {
    Blocks(Vec<Arc<Block>>),
    TooManyGroups,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Vec<u8>, Entry> for EntryWeighter {
    fn weight(&self, key: &Vec<u8>, entry: &Entry) -> u64 {
        let block_bytes = match entry {
            Entry::Blocks(blocks) => blocks.iter().map(|block| block.get_byte_size()).sum(),
            Entry::TooManyGroups => 0,
        };
        (key.len() + size_of::<Entry>() + block_bytes) as u64
    }
}

impl AggregateCache {
    fn new(capacity_bytes: usize) -> AggregateCache {
        let entry_count = EXPECTED_ENTRY_COUNT.min(capacity_bytes / 1024 + 1);
        AggregateCache {
            entries: Mutex::new(Cache::with_weighter(
                entry_count,
                capacity_bytes as u64,
                EntryWeighter,
            )),
        }
    }
}

fn get_aggregate_cache(node: &NodeResources) -> Arc<AggregateCache> {
    node.get_operator_state(|limits| AggregateCache::new(limits.aggregate_cache_bytes))
}

pub fn get_aggregate_cache_bytes(node: &NodeResources) -> usize {
    get_aggregate_cache(node).entries.lock().weight() as usize
}

/// Tells whether `plan` has run on this node before, so that its next run uses or builds blocks.
pub fn is_plan_cached(plan: &Plan, context: &ExecutionContext) -> bool {
    let has_entry = |key: Vec<u8>| {
        let cache = get_aggregate_cache(context.get_node_resources());
        matches!(cache.entries.lock().peek(&key), Some(Entry::Blocks(_)))
    };
    context.uses_aggregate_cache() && postcard::to_stdvec(plan).is_ok_and(has_entry)
}

/// If the query uses the cache and `plan` is eligible, removes some of `morsels` and returns their
/// rows for partial grouping 0. `input` is the compiled input of `plan`.
pub fn take_cached_results(
    plan: &Plan,
    input: &CompiledPlan<'_>,
    morsels: &mut MorselList<'_>,
) -> Result<Vec<Chunk>> {
    if !morsels.context.uses_aggregate_cache() {
        return Ok(Vec::new());
    }
    let cache = get_aggregate_cache(morsels.context.get_node_resources());
    let Some(state_plan) = StatePlan::compile(plan, &input.output_types)? else {
        return Ok(Vec::new());
    };
    let key = postcard::to_stdvec(plan).map_err(create_invalid_plan_error)?;
    let entry = cache.entries.lock().get(&key).cloned();
    let old_blocks = match entry {
        Some(Entry::Blocks(blocks)) => blocks,
        Some(Entry::TooManyGroups) => return Ok(Vec::new()),
        None => {
            // Most plans never repeat, so the first run builds nothing.
            cache.entries.lock().insert(key, Entry::Blocks(Vec::new()));
            return Ok(Vec::new());
        }
    };
    let mut lookup = Lookup {
        state_plan: &state_plan,
        pipelines: &input.pipelines,
        morsels,
        is_covered: vec![false; morsels.items.len()],
        blocks: Vec::new(),
        other_blocks: Vec::new(),
    };
    let reused_row_count = lookup.reuse_blocks(&old_blocks)?;
    morsels.context.add_cached_rows(reused_row_count);
    let entry = lookup.build_blocks()?;
    // The blocks of a concurrent query are as valid as these, so either can replace the other.
    cache.entries.lock().insert(key, entry);
    let results = (lookup.blocks.iter()).flat_map(|block| &block.state);
    let results = results
        .map(|chunk| state_plan.select_results(chunk))
        .collect();
    let mut is_covered = lookup.is_covered.into_iter();
    morsels.items.retain(|_| is_covered.next() == Some(false));
    Ok(results)
}

/// Covers the morsels of one query with blocks.
struct Lookup<'a> {
    state_plan: &'a StatePlan,
    pipelines: &'a [SourcePipeline<'a>],
    morsels: &'a MorselList<'a>,
    is_covered: Vec<bool>,
    blocks: Vec<Arc<Block>>,
    /// The cached blocks of other shards, which a hedge or a pilot must not displace.
    other_blocks: Vec<Arc<Block>>,
}

/// The morsels of a block have the same pipeline and numeric scales. They also have similar sizes,
/// because small morsels are soon replaced.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct MorselClass {
    pipeline_index: usize,
    scales: Vec<u16>,
    size_level: u32,
}

impl Lookup<'_> {
    /// Returns the number of rows in the morsels of the blocks that it could correct.
    fn reuse_blocks(&mut self, old_blocks: &[Arc<Block>]) -> Result<usize> {
        let items = &self.morsels.items;
        let mut indexes: HashMap<(usize, *const Column), usize> =
            HashMap::with_capacity(items.len());
        for (index, (_, morsel)) in items.iter().enumerate() {
            if let Some(column) = morsel.columns.first() {
                indexes.insert((self.get_pipeline_index(index), Arc::as_ptr(column)), index);
            }
        }
        let is_other_block = |block: &&Arc<Block>| {
            block.members.iter().all(|member| {
                !indexes.contains_key(&(block.pipeline_index, member.get_first_column()))
                    && member.is_alive()
            })
        };
        self.other_blocks = old_blocks.iter().filter(is_other_block).cloned().collect();
        let mut find_morsels = |block: &Block| -> Option<Vec<usize>> {
            (block.members.iter())
                .map(|member| indexes.remove(&(block.pipeline_index, member.get_first_column())))
                .collect()
        };
        let candidates: Vec<(&Arc<Block>, Vec<usize>)> = (old_blocks.iter())
            .filter_map(|block| Some((block, find_morsels(block)?)))
            .collect();
        let (context, row_count) = (self.morsels.context, self.morsels.count_rows());
        let corrected_blocks = map_items(context, candidates.len(), row_count, |index| {
            let (block, morsel_indexes) = &candidates[index];
            let source = &self.pipelines[block.pipeline_index];
            let morsels: Vec<_> = morsel_indexes
                .iter()
                .map(|&index| &items[index].1)
                .collect();
            skip_refusal(block.correct(&morsels, source, self.state_plan, context))
        })?;
        let mut reused_row_count = 0;
        for ((_, morsel_indexes), block) in candidates.iter().zip(corrected_blocks) {
            if let Some(block) = block.flatten() {
                reused_row_count += self.count_rows(morsel_indexes);
                self.add_block(block, morsel_indexes);
            }
        }
        Ok(reused_row_count)
    }

    /// Returns the entry to store.
    fn build_blocks(&mut self) -> Result<Entry> {
        for (pipeline_index, morsel_indexes) in self.plan_blocks() {
            let items = morsel_indexes
                .iter()
                .map(|&index| self.morsels.items[index].clone());
            let morsels = MorselList {
                items: items.collect(),
                ..*self.morsels
            };
            match skip_refusal(Block::build(pipeline_index, &morsels, self.state_plan))? {
                Some(Some(block)) => self.add_block(Arc::new(block), &morsel_indexes),
                Some(None) => return Ok(Entry::TooManyGroups),
                None => break,
            }
        }
        Ok(Entry::Blocks(
            [&self.blocks[..], &self.other_blocks].concat(),
        ))
    }

    /// Returns the pipeline and the morsels of each new block.
    fn plan_blocks(&self) -> Vec<(usize, Vec<usize>)> {
        let mut classes: BTreeMap<MorselClass, Vec<usize>> = BTreeMap::new();
        for index in (0..self.is_covered.len()).filter(|&index| !self.is_covered[index]) {
            if let Some(class) = self.classify_morsel(index) {
                classes.entry(class).or_default().push(index);
            }
        }
        let total_row_count = self.morsels.count_rows();
        let mut blocks = Vec::new();
        for (class, indexes) in classes {
            let row_count = self.count_rows(&indexes);
            if row_count * MIN_BLOCK_DIVISOR >= total_row_count {
                let block_count = (row_count * MAX_BLOCK_DIVISOR).div_ceil(total_row_count);
                let parts = indexes.chunks(indexes.len().div_ceil(block_count));
                blocks.extend(parts.map(|part| (class.pipeline_index, part.to_vec())));
            }
        }
        blocks
    }

    /// Returns `None` for a morsel without rows or lasting columns, and for one whose numerics do not
    /// have one scale for each column.
    fn classify_morsel(&self, index: usize) -> Option<MorselClass> {
        let (morsel, pipeline_index) =
            (&self.morsels.items[index].1, self.get_pipeline_index(index));
        // A column that only this query holds, such as the default of an added column, never recurs.
        let is_temporary = |column| Arc::strong_count(column) == 1;
        if morsel.columns.is_empty() || morsel.columns.iter().any(is_temporary) {
            return None;
        }
        let columns = morsel
            .columns
            .iter()
            .zip(&self.pipelines[pipeline_index].source_types);
        let scales = columns
            .filter(|&(_, &data_type)| data_type == DataType::Numeric)
            .map(|(column, _)| match column.get_interpretation() {
                &Interpretation::Scaled { scale } => Some(scale),
                _ => None,
            });
        Some(MorselClass {
            pipeline_index,
            scales: scales.collect::<Option<_>>()?,
            size_level: morsel.row_count.checked_ilog(8)?,
        })
    }

    fn add_block(&mut self, block: Arc<Block>, morsel_indexes: &[usize]) {
        morsel_indexes
            .iter()
            .for_each(|&index| self.is_covered[index] = true);
        self.blocks.push(block);
    }

    fn count_rows(&self, morsel_indexes: &[usize]) -> usize {
        let get_row_count = |&index: &usize| self.morsels.items[index].1.row_count;
        morsel_indexes.iter().map(get_row_count).sum()
    }

    fn get_pipeline_index(&self, morsel_index: usize) -> usize {
        let pipeline = self.morsels.items[morsel_index].0;
        (self
            .pipelines
            .iter()
            .position(|source| std::ptr::eq(&source.pipeline, pipeline)))
        .expect("each morsel has a pipeline of the plan")
    }
}

/// Returns `None` for a lack of memory. The ordinary path needs less, because it can spill.
fn skip_refusal<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(ScanError::Refused(_) | ScanError::Overloaded(_)) => Ok(None),
        result => result.map(Some),
    }
}
