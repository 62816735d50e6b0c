//! The distinct integers of each group, as bitmaps.
//!
//! A *page* covers 65,536 consecutive integers. Its set is a list of 16-bit offsets, which can
//! repeat, or a bitmap once the list would be long.

use std::sync::atomic::{AtomicBool, Ordering};

use hashbrown::HashMap;
use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_expression::batch::{Batch, BatchColumn, split_into_batches};
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::kernels::{collect_indexes, run_vectorized};
use lakeshared_expression::scalar::{ExpressionCompiler, Scalar, evaluate_scalars, list_types};
use lakeshared_expression::value::is_float;
use lakeshared_plan::{DataType, Expression};
use lakeshared_scheduler::{ExecutionContext, Reservation, Worker, run_workers, stream_items};

use crate::Result;
use crate::aggregate::{GroupIds, Grouper};
use crate::chunk::{Chunk, ChunkBuilder};
use crate::pipeline::MorselList;

const BITMAP_BYTES: usize = 8192;
/// A list of this length is half as large as a bitmap.
const MAX_LIST_LENGTH: usize = 2048;
/// With a power of two, the ends of all lists would share few sets of the cache.
const INITIAL_LIST_CAPACITY: usize = 28;
const LIST_GROWTH_FACTOR: usize = 4;
/// The sets of all threads are merged in this many parts for each thread.
const MERGE_PARTS_PER_THREAD: usize = 4;
const MIN_ROWS_PER_MERGE_PART: usize = 65_536;
const ENTRY_BYTES: usize = 128;
/// The integers are too sparse if a thread has more pages than this, plus one for so many rows.
const FREE_PAGE_COUNT: usize = 65_536;
const MIN_ROWS_PER_PAGE: usize = 64;
/// A fragment outputs a row with this grouping index if it gives up.
pub const OVERFLOW_GROUPING_INDEX: usize = 1;

/// A group, the index of an argument, and a page.
type SetKey = (usize, i64, i64);

enum PageSet {
    List(Vec<u16>),
    Bitmap(Box<[u8; BITMAP_BYTES]>),
}

impl Default for PageSet {
    fn default() -> PageSet {
        PageSet::List(Vec::with_capacity(INITIAL_LIST_CAPACITY))
    }
}

impl PageSet {
    /// Returns the growth in bytes.
    #[inline(always)]
    fn insert_offset(&mut self, offset: u16) -> usize {
        match self {
            PageSet::Bitmap(bitmap) => {
                set_bit(bitmap, offset);
                0
            }
            PageSet::List(offsets) => {
                offsets.push(offset);
                match offsets.len() < offsets.capacity() {
                    true => 0,
                    false => self.grow_list(),
                }
            }
        }
    }

    #[cold]
    fn grow_list(&mut self) -> usize {
        match self {
            PageSet::List(offsets) if offsets.len() * LIST_GROWTH_FACTOR <= MAX_LIST_LENGTH => {
                let added_count = offsets.len() * (LIST_GROWTH_FACTOR - 1);
                offsets.reserve_exact(added_count);
                added_count * size_of::<u16>()
            }
            _ => self.convert_to_bitmap(),
        }
    }

    #[cold]
    fn convert_to_bitmap(&mut self) -> usize {
        let list = std::mem::replace(self, PageSet::Bitmap(Box::new([0; BITMAP_BYTES])));
        self.insert_encoded(list.as_bytes()) + BITMAP_BYTES
    }

    fn as_bytes(&self) -> &[u8] {
        match self {
            PageSet::List(offsets) => bytemuck::cast_slice(offsets),
            PageSet::Bitmap(bitmap) => &bitmap[..],
        }
    }

    /// Adds a result of `as_bytes`, and returns the growth in bytes.
    fn insert_encoded(&mut self, bytes: &[u8]) -> usize {
        match self {
            PageSet::List(offsets) if offsets.len() + bytes.len() / 2 < MAX_LIST_LENGTH => {
                offsets.extend(decode_offsets(bytes));
                2 * bytes.len()
            }
            PageSet::List(_) => self.convert_to_bitmap() + self.insert_encoded(bytes),
            PageSet::Bitmap(bitmap) if bytes.len() != BITMAP_BYTES => {
                decode_offsets(bytes).for_each(|offset| set_bit(bitmap, offset));
                0
            }
            PageSet::Bitmap(bitmap) => {
                bitmap
                    .iter_mut()
                    .zip(bytes)
                    .for_each(|(byte, other)| *byte |= other);
                0
            }
        }
    }
}

fn decode_offsets(bytes: &[u8]) -> impl Iterator<Item = u16> {
    (bytes.as_chunks().0.iter()).map(|&offset| u16::from_ne_bytes(offset))
}

#[inline(always)]
fn set_bit(bitmap: &mut [u8; BITMAP_BYTES], offset: u16) {
    bitmap[usize::from(offset / 8)] |= 1 << (offset % 8);
}

/// Counts the integers in any of the encoded `sets` of one page.
pub fn count_union<'a>(sets: impl Iterator<Item = Value<'a>>) -> i64 {
    let mut union = PageSet::Bitmap(Box::new([0; BITMAP_BYTES]));
    for set in sets {
        if let Value::Bytes(bytes) = set {
            union.insert_encoded(bytes);
        }
    }
    let words = union.as_bytes().as_chunks().0;
    run_vectorized(
        #[inline(always)]
        || {
            let mut count = 0;
            for &word in words {
                count += i64::from(u64::from_ne_bytes(word).count_ones());
            }
            count
        },
    )
}

pub struct IntegerSetPlan {
    keys: Vec<Scalar>,
    arguments: Vec<Scalar>,
}

impl IntegerSetPlan {
    pub fn compile(
        types: &[DataType],
        keys: &[Expression],
        arguments: &[Expression],
    ) -> Result<IntegerSetPlan> {
        let compiler = ExpressionCompiler::new(types);
        let keys = keys
            .iter()
            .map(|key| compiler.compile_comparable(key))
            .collect::<Result<_>>()?;
        let arguments = compiler.compile_scalars(arguments)?;
        match arguments
            .iter()
            .all(|argument| IntegerSetPlan::accepts_type(argument.data_type))
        {
            true => Ok(IntegerSetPlan { keys, arguments }),
            false => Err(create_invalid_plan_error(
                "a set of values that are not integers",
            )),
        }
    }

    pub fn accepts_type(data_type: DataType) -> bool {
        data_type.is_by_value() && !is_float(data_type)
    }

    pub fn list_output_types(&self) -> Vec<DataType> {
        [
            list_types(&self.keys),
            vec![DataType::Int4, DataType::Int8, DataType::OpaqueBytes],
        ]
        .concat()
    }

    /// Passes a grouping index and the sets of `morsels` to `sink`.
    pub fn collect_sets(
        &self,
        morsels: &MorselList<'_>,
        sink: &mut dyn FnMut(usize, Chunk) -> Result<()>,
    ) -> Result<()> {
        let (context, has_overflowed) = (morsels.context, &AtomicBool::new(false));
        let max_bytes = context.get_available_bytes() / context.get_thread_count() / 4;
        let create_collector = || SetCollector {
            plan: self,
            morsels,
            has_overflowed,
            max_bytes,
            grouper: Grouper::new(&list_types(&self.keys)),
            pages: self.arguments.iter().map(|_| HashMap::default()).collect(),
            sets: Vec::new(),
            row_count: 0,
            set_bytes: 0,
            reservation: context.create_reservation(),
        };
        let mut collectors = Vec::new();
        run_workers(
            context,
            morsels.items.len(),
            morsels.count_rows(),
            create_collector,
            |collector| {
                collectors.push(std::mem::replace(collector, create_collector()));
                Ok(())
            },
        )?;
        if has_overflowed.load(Ordering::Relaxed) {
            return sink(
                OVERFLOW_GROUPING_INDEX,
                Chunk {
                    row_count: 1,
                    columns: Vec::new(),
                },
            );
        }
        self.merge_sets(&mut collectors, context, &mut |chunk| sink(0, chunk))
    }

    /// Passes the union of the sets of each group, argument and page to `sink`.
    fn merge_sets(
        &self,
        collectors: &mut [SetCollector<'_>],
        context: &ExecutionContext,
        sink: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<()> {
        let row_count: usize = collectors.iter().map(|collector| collector.row_count).sum();
        let part_count = (row_count / MIN_ROWS_PER_MERGE_PART + 1)
            .min(context.get_thread_count() * MERGE_PARTS_PER_THREAD);
        let mut parts: Vec<Vec<(SetKey, &[u8])>> = vec![Vec::new(); part_count];
        let mut add_set = |key: SetKey, set| {
            let part_index = (key.0.wrapping_add(key.2 as usize)) % part_count;
            parts[part_index].push((key, set));
        };
        let mut grouper = Grouper::new(&list_types(&self.keys));
        for collector in collectors {
            context.check_cancellation()?;
            let groups = collector.move_groups(&mut grouper)?;
            for (pages, argument_index) in collector.pages.iter().zip(0..) {
                for (&(group, page), &set_index) in pages {
                    let set = &collector.sets[set_index];
                    add_set((groups[group], argument_index, page), set.as_bytes());
                }
            }
        }
        let key_chunks = grouper.into_key_chunks()?;
        let key_rows: Vec<_> = (key_chunks.iter())
            .flat_map(|chunk| (0..chunk.row_count).map(move |row| (chunk, row)))
            .collect();
        // A group without values gets an empty set.
        (1..=key_rows.len()).for_each(|group| add_set((group, 0, 0), &[]));
        let merge_part = |index: usize| self.merge_part(parts[index].clone(), &key_rows, context);
        stream_items(context, part_count, row_count, merge_part, &mut |chunks| {
            chunks.into_iter().try_for_each(&mut *sink)
        })
    }

    /// `key_rows` has the keys of each group from 1 on.
    fn merge_part(
        &self,
        mut sets: Vec<(SetKey, &[u8])>,
        key_rows: &[(&Chunk, usize)],
        context: &ExecutionContext,
    ) -> Result<Vec<Chunk>> {
        sets.sort_unstable_by_key(|(key, _)| *key);
        let (mut builder, mut chunks) = (ChunkBuilder::new(&self.list_output_types()), Vec::new());
        for sets in sets.chunk_by(|left, right| left.0 == right.0) {
            context.check_cancellation()?;
            if let (0, Some(column)) = (builder.row_count, builder.columns.last_mut()) {
                *column = ColumnBuilder::new_temporary(column.get_class()).without_dictionary();
            }
            let ((group, argument_index, page), mut union) = (sets[0].0, PageSet::default());
            if sets.iter().map(|(_, set)| set.len() / 2).sum::<usize>() >= MAX_LIST_LENGTH {
                union.convert_to_bitmap();
            }
            (sets.iter()).for_each(|(_, set)| _ = union.insert_encoded(set));
            let (chunk, row) = key_rows[group - 1];
            let keys = chunk.columns.iter().map(|column| column.get_value(row));
            let values = [
                Value::Word(argument_index),
                Value::Word(page),
                Value::Bytes(union.as_bytes()),
            ];
            for (column, value) in builder.columns.iter_mut().zip(keys.chain(values)) {
                column.push_value(value);
            }
            builder.row_count += 1;
            if builder.is_full() {
                chunks.push(builder.take_chunk());
            }
        }
        chunks.push(builder.take_chunk());
        Ok(chunks)
    }
}

struct SetCollector<'a> {
    plan: &'a IntegerSetPlan,
    morsels: &'a MorselList<'a>,
    has_overflowed: &'a AtomicBool,
    max_bytes: usize,
    grouper: Grouper,
    /// For each argument, the index in `sets` of each group and page.
    pages: Vec<HashMap<(usize, i64), usize, foldhash::fast::RandomState>>,
    sets: Vec<PageSet>,
    row_count: usize,
    set_bytes: usize,
    reservation: Reservation,
}

impl Worker for SetCollector<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        if self.has_overflowed.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.morsels
            .run_morsel(index, &mut |batch| self.add_batch(&batch))
    }
}

impl SetCollector<'_> {
    fn add_batch(&mut self, batch: &Batch<'_>) -> Result<()> {
        let page_count: usize = self.pages.iter().map(HashMap::len).sum();
        let byte_count = self.grouper.get_byte_size() + page_count * ENTRY_BYTES + self.set_bytes;
        if byte_count > self.max_bytes
            || page_count > FREE_PAGE_COUNT + self.row_count / MIN_ROWS_PER_PAGE
        {
            self.has_overflowed.store(true, Ordering::Relaxed);
            return Ok(());
        }
        self.reservation.grow_to(byte_count)?;
        let keys = evaluate_scalars(&self.plan.keys, batch)?;
        let groups = self.grouper.assign_groups(&keys, &batch.selection)?;
        for (argument, pages) in self.plan.arguments.iter().zip(&mut self.pages) {
            let vector = argument.evaluate(batch, &batch.selection)?;
            let rows = collect_indexes(&vector.get_valid_rows(&batch.selection));
            let (sets, values) = (&mut self.sets, vector.values.as_slice());
            let mut find_set = |group, page| {
                *pages.entry((group, page)).or_insert_with(|| {
                    sets.push(PageSet::default());
                    sets.len() - 1
                })
            };
            let first_page = vector.bounds.min >> u16::BITS;
            let page_count = (vector.bounds.get_span() >> u16::BITS) as usize + 2;
            let has_one_group = matches!(groups, GroupIds::Single(_));
            let group_count = if has_one_group {
                1
            } else {
                self.grouper.get_slot_count()
            };
            let slot_count = page_count.saturating_mul(group_count);
            // The set of each group and page, if there are few.
            let mut known_sets = vec![
                usize::MAX;
                if slot_count <= rows.len() {
                    slot_count
                } else {
                    0
                }
            ];
            let (known_sets, mut previous) = (known_sets.as_mut_slice(), (usize::MAX, 0, 0));
            let group_stride = if has_one_group { 0 } else { page_count };
            let find_row_set = |&row: &u32| {
                let (group, page) = (groups.get(row as usize), values[row as usize] >> u16::BITS);
                let slot =
                    (group.wrapping_mul(group_stride)).wrapping_add((page - first_page) as usize);
                match known_sets.get_mut(slot) {
                    Some(set @ &mut usize::MAX) => {
                        *set = find_set(group, page);
                        *set
                    }
                    Some(set) => *set,
                    None => {
                        if (previous.0, previous.1) != (group, page) {
                            previous = (group, page, find_set(group, page));
                        }
                        previous.2
                    }
                }
            };
            // In a loop of their own, the insertions do not wait for the lookups.
            let set_indexes: Vec<usize> = rows.iter().map(find_row_set).collect();
            let sets = sets.as_mut_slice();
            let insert_row = move |(&row, set_index): (&u32, usize)| {
                sets[set_index].insert_offset(values[row as usize] as u16)
            };
            self.set_bytes += rows.iter().zip(set_indexes).map(insert_row).sum::<usize>();
            self.row_count += rows.len();
        }
        Ok(())
    }

    /// Moves the keys to `grouper`, and returns its number for each group of this collector.
    fn move_groups(&mut self, grouper: &mut Grouper) -> Result<Vec<usize>> {
        let (mut groups, empty_grouper) = (vec![0], Grouper::new(&list_types(&self.plan.keys)));
        for chunk in std::mem::replace(&mut self.grouper, empty_grouper).into_key_chunks()? {
            split_into_batches(
                &chunk.columns,
                &Bitmap::new(chunk.row_count, true),
                |batch| {
                    let keys: Vec<_> = batch.columns.iter().map(BatchColumn::get_vector).collect();
                    let own_groups = grouper.assign_groups(&keys, &batch.selection)?;
                    groups.extend((0..batch.selection.len()).map(|row| own_groups.get(row)));
                    Result::Ok(())
                },
            )?;
        }
        Ok(groups)
    }
}
