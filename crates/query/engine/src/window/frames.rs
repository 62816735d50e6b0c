//! Partitions, peers and frames of sorted rows. A *position* is an index in the sort order.

use std::borrow::{Borrow, Cow};
use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use lakeshared_columnar::{Column, Value};
use lakeshared_expression::kernels::{
    build_mask, collect_indexes, gather_values, map_values, zip_values,
};
use lakeshared_expression::representation::has_representations;
use lakeshared_expression::value::{compare_values, is_float};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::AggregateFunction::{Count, Sum};
use lakeshared_plan::{DataType, Frame, FrameBound, RankKind, SortKey, Window, WindowFunction};
use lakeshared_scheduler::ExecutionContext;

use super::sort::{NormalizedKey, RowOrder, normalize_column, sort_rows};
use crate::Result;
use crate::chunk::Chunk;
use crate::ties::{has_ordered_integers, list_tie_columns, sort_ties};

/// Consecutive positions with equal keys.
struct Runs {
    /// The run of each position.
    indexes: Vec<u32>,
    /// The first position of each run, and then the row count.
    starts: Vec<u32>,
    /// The first position and the end of the run of each position.
    limits: [OnceCell<Vec<u32>>; 2],
}

impl Runs {
    fn from_keys(keys: &[NormalizedKey], order: &[u32]) -> Runs {
        let mut indexes = vec![0; order.len()];
        for key in keys {
            let values = gather_values(&key.values, order);
            if let [_, later_values @ ..] = &values[..] {
                for ((is_start, value), previous) in
                    indexes[1..].iter_mut().zip(later_values).zip(&values)
                {
                    *is_start |= u32::from(value != previous);
                }
            }
        }
        let (mut starts, mut run) = (vec![0; order.len() + 2], 0);
        for (index, end) in indexes.iter_mut().zip(1..) {
            run += *index;
            (*index, starts[run as usize + 1]) = (run, end);
        }
        starts.truncate(run as usize + 2);
        let limits = Default::default();
        Runs {
            indexes,
            starts,
            limits,
        }
    }

    fn get_limits(&self, is_end: bool) -> &[u32] {
        let side = usize::from(is_end);
        self.limits[side].get_or_init(|| gather_values(&self.starts[side..], &self.indexes))
    }

    #[inline]
    fn get_range(&self, position: u32) -> Range<u32> {
        let index = self.indexes[position as usize] as usize;
        self.starts[index]..self.starts[index + 1]
    }
}

/// Tells whether the order of peers can affect the output. A window without functions is a sort.
pub fn depends_on_peer_order(window: &Window, types: &[DataType]) -> bool {
    let is_row_offset = |bound| matches!(bound, FrameBound::Rows(_));
    let is_dependent = |function: &WindowFunction| match *function {
        WindowFunction::Rank(kind) => kind == RankKind::RowNumber,
        WindowFunction::Aggregate {
            function,
            column,
            frame,
        } if !is_row_offset(frame.start) && !is_row_offset(frame.end) => {
            column.is_some_and(|column| match function {
                Count => false,
                Sum => is_float(types[column]),
                _ => has_representations(types[column]) || types[column] == DataType::OrderKey,
            })
        }
        _ => true,
    };
    window.functions.iter().any(is_dependent)
        || (window.limit).map_or(window.functions.is_empty(), |limit| {
            limit.kind == RankKind::RowNumber
        })
}

/// Reorders the peers in `order`, which is sorted by `keys`, by their values if that is visible.
pub fn sort_peers(
    window: &Window,
    types: &[DataType],
    columns: &[impl Borrow<Column>],
    keys: &[NormalizedKey],
    order: &mut RowOrder,
    context: &ExecutionContext,
) -> Result<()> {
    let mut key_columns = window.partition_columns.clone();
    key_columns.extend(window.sort_keys.iter().map(|key| key.column_index));
    // The weight of a value must not affect which of equal values comes first.
    key_columns.extend(
        window
            .functions
            .iter()
            .filter_map(|function| match *function {
                WindowFunction::Percentile { weight_column, .. } => weight_column,
                _ => None,
            }),
    );
    let mut tie_columns = list_tie_columns(types, &key_columns);
    tie_columns.retain(|index| {
        !key_columns.contains(index)
            || !has_ordered_integers(columns[*index].borrow(), types[*index])
    });
    if !order.has_ties || tie_columns.is_empty() || !depends_on_peer_order(window, types) {
        return Ok(());
    }
    let starts = Runs::from_keys(keys, &order.rows).starts;
    let peers = (starts.windows(2)).map(|limits| limits[0] as usize..limits[1] as usize);
    let ties = peers.filter(|positions| positions.len() > 1).collect();
    let tie_columns = (tie_columns.iter()).map(|&index| (columns[index].borrow(), types[index]));
    sort_ties(&mut order.rows, ties, tie_columns, context)
}

pub struct SortedRows<'a> {
    window: &'a Window,
    pub types: &'a [DataType],
    pub chunk: &'a Chunk,
    pub context: &'a ExecutionContext,
    keys: Vec<NormalizedKey>,
    /// The row of `chunk` at each position.
    pub order: Rc<Vec<u32>>,
    partitions: Runs,
    peers: OnceCell<Runs>,
    /// The ascending positions within the window's limit. Results have one row for each.
    pub positions: Vec<u32>,
}

impl<'a> SortedRows<'a> {
    pub fn new(
        window: &'a Window,
        types: &'a [DataType],
        chunk: &'a Chunk,
        context: &'a ExecutionContext,
    ) -> Result<SortedRows<'a>> {
        let normalize = |key: SortKey| {
            normalize_column(
                &chunk.columns[key.column_index],
                types[key.column_index],
                key,
                context,
            )
        };
        let mut keys = Vec::new();
        for &index in &window.partition_columns {
            keys.extend(normalize(SortKey::new(index, false))?);
        }
        let partition_key_count = keys.len();
        for &key in &window.sort_keys {
            keys.extend(normalize(key)?);
        }
        let mut order = sort_rows(keys.iter(), chunk.row_count, 1, context)?;
        sort_peers(window, types, &chunk.columns, &keys, &mut order, context)?;
        context.check_cancellation()?;
        let mut rows = SortedRows {
            window,
            types,
            chunk,
            context,
            partitions: Runs::from_keys(&keys[..partition_key_count], &order.rows),
            keys,
            order: Rc::new(order.rows),
            peers: OnceCell::new(),
            positions: (0..chunk.row_count as u32).collect(),
        };
        if rows.has_only_first_rows() && chunk.row_count > 0 {
            rows.positions = rows.partitions.starts.clone();
            rows.positions.pop();
        } else if let Some(limit) = window.limit {
            let is_kept = move |rank| rank as usize <= limit.max_rank;
            rows.positions = collect_indexes(&build_mask(&rows.list_ranks(limit.kind), is_kept));
        }
        Ok(rows)
    }

    /// Returns the value of `column` at each position.
    pub fn decode_column(&self, column: usize) -> Vector {
        Vector::from_column(
            &self.chunk.columns[column],
            &Rows::Indexes(self.order.clone()),
        )
    }

    fn get_peers(&self) -> &Runs {
        self.peers
            .get_or_init(|| Runs::from_keys(&self.keys, &self.order))
    }

    /// Returns the first position in `partition` whose keys equal those at `position`.
    pub fn find_first_peer(&self, partition: &Range<usize>, position: usize) -> usize {
        let row = self.order[position] as usize;
        let is_earlier = |&other: &u32| {
            (self.keys.iter()).any(|key| key.values[other as usize] != key.values[row])
        };
        partition.start + self.order[partition.start..position].partition_point(is_earlier)
    }

    /// Returns the element of `values` at each of `positions`.
    fn select_positions<'v>(&self, values: &'v [u32]) -> Cow<'v, [u32]> {
        match self.positions.len() == values.len() {
            true => Cow::Borrowed(values),
            false => Cow::Owned(gather_values(values, &self.positions)),
        }
    }

    /// Returns the first position, or the end, of the partition of each of `positions`.
    fn list_partition_limits(&self, is_end: bool) -> Cow<'_, [u32]> {
        self.select_positions(self.partitions.get_limits(is_end))
    }

    pub fn list_ranks(&self, kind: RankKind) -> Vec<i64> {
        if self.has_only_first_rows() {
            return vec![1; self.positions.len()];
        }
        let starts = self.list_partition_limits(false);
        let (indexes, first_indexes) = match kind {
            RankKind::RowNumber => (Cow::from(&self.positions), starts),
            RankKind::Rank => (
                self.select_positions(self.get_peers().get_limits(false)),
                starts,
            ),
            RankKind::DenseRank => {
                let groups = &self.get_peers().indexes;
                (
                    self.select_positions(groups),
                    gather_values(groups, &starts).into(),
                )
            }
        };
        zip_values(&indexes, &first_indexes, |index, first_index| {
            i64::from(index - first_index + 1)
        })
    }

    fn has_only_first_rows(&self) -> bool {
        (self.window.limit)
            .is_some_and(|limit| limit.kind == RankKind::RowNumber && limit.max_rank == 1)
    }

    /// Neither the starts nor the ends of the ranges decrease.
    pub fn list_frames(&self, frame: Frame) -> Result<Vec<Range<u32>>> {
        let (starts, ends) = (
            self.list_bounds(frame.start, false)?,
            self.list_bounds(frame.end, true)?,
        );
        Ok(zip_values(&starts, &ends, |start, end| {
            start..end.max(start)
        }))
    }

    /// Returns the first position, or the end, of the frame of each of `positions`.
    pub fn list_bounds(&self, bound: FrameBound, is_end: bool) -> Result<Vec<u32>> {
        let add_offset = |indexes: &[u32], offset: i64, max_index: usize| {
            let max_index = max_index as i64;
            let offset = offset.clamp(-max_index - 1, max_index) + i64::from(is_end);
            map_values(indexes, move |index| {
                (i64::from(index) + offset).max(0).min(max_index) as u32
            })
        };
        let bounds = match bound {
            FrameBound::Unbounded => return Ok(self.list_partition_limits(is_end).into_owned()),
            FrameBound::Value(column) => return self.search_bounds(column, is_end),
            FrameBound::Rows(offset) => add_offset(&self.positions, offset, self.order.len()),
            FrameBound::Groups(offset) => {
                let Runs {
                    indexes, starts, ..
                } = self.get_peers();
                gather_values(
                    starts,
                    &add_offset(&self.select_positions(indexes), offset, starts.len() - 1),
                )
            }
        };
        let bounds = zip_values(&bounds, &self.list_partition_limits(false), u32::max);
        Ok(zip_values(
            &bounds,
            &self.list_partition_limits(true),
            u32::min,
        ))
    }

    /// As in PostgreSQL, a bound never moves back, even where adding a month reorders the limits.
    fn search_bounds(&self, limit_column: usize, is_end: bool) -> Result<Vec<u32>> {
        let key = self.window.sort_keys[0];
        let (values, limits) = (
            self.decode_column(key.column_index),
            self.decode_column(limit_column),
        );
        let (mut bounds, mut bound) = (Vec::with_capacity(self.order.len()), 0);
        for position in 0..self.order.len() {
            let (partition, limit) = (
                self.partitions.get_range(position as u32),
                limits.get_value(position),
            );
            bound = partition.start.max(bound);
            while bound < partition.end {
                let value = values.get_value(bound as usize);
                let (ordering, is_reversed) = match (value == Value::Null, limit == Value::Null) {
                    (false, false) => (
                        compare_values(self.types[limit_column], value, limit)?,
                        key.is_descending,
                    ),
                    (is_null, is_limit_null) => (is_null.cmp(&is_limit_null), key.has_nulls_first),
                };
                let is_passed = if ordering.is_eq() {
                    is_end
                } else {
                    ordering.is_lt() != is_reversed
                };
                if !is_passed {
                    break;
                }
                bound += 1;
            }
            bounds.push(bound);
        }
        Ok(gather_values(&bounds, &self.positions))
    }
}
