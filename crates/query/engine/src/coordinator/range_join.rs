//! Turns a join on `low <= value AND value < high` into one on equal keys.
//!
//! The limits of all build rows cut the values into *segments*. A probe row finds its segment by a
//! search, and each build row is repeated for each segment that it covers.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;

use lakeshared_columnar::Value;
use lakeshared_expression::value::compare_values;
use lakeshared_plan::ComparisonOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{DataType, JoinKind, Plan, PositionFunction, ScalarFunction, ScanError};
use lakeshared_types::Datum;

use super::inspection::get_expression_type;
use super::joins::Join;
use super::lowering::{Coordinator, list_plan_types};
use super::stage::Relation;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::exchange::Part;
use crate::join::{RangeCondition, parse_condition};
use lakeshared_columnar::Bitmap;
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::scalar::ExpressionCompiler;

/// With fewer build rows, testing each pair is as fast.
const BUILD_ROW_COUNTS: Range<usize> = 2..16_384;
/// Limits the build rows before and after they are repeated.
const MAX_BUILD_BYTES: usize = 16 << 20;

/// The inputs and conditions of an equivalent join. Its build side has one more column.
pub struct SegmentJoin {
    probe: Plan,
    build: Plan,
    keys: [(Expression, Expression); 1],
    conditions: Vec<Expression>,
}

impl SegmentJoin {
    pub fn as_join(&self, kind: JoinKind) -> Join<'_> {
        Join {
            kind,
            probe: &self.probe,
            build: &self.build,
            keys: &self.keys,
            conditions: &self.conditions,
        }
    }
}

/// Returns the value of `limit` for each of `build_rows`.
fn evaluate_limits(
    limit: &Expression,
    pair_types: &[DataType],
    build_rows: &Chunk,
) -> Result<Vec<Datum>> {
    let scalar = ExpressionCompiler::new(pair_types).compile_scalar(limit)?;
    // `limit` reads no probe column, so any column can stand for those.
    let mut columns =
        vec![build_rows.columns[0].clone(); pair_types.len() - build_rows.columns.len()];
    columns.extend_from_slice(&build_rows.columns);
    let mut limits = Vec::new();
    split_into_batches(
        &columns,
        &Bitmap::new(build_rows.row_count, true),
        |batch| {
            let vector = scalar.evaluate(&batch, &batch.selection)?;
            for value in (0..batch.selection.len()).map(|row| vector.get_value(row)) {
                if value != Value::Null {
                    // A comparison fails only for a value that cannot be read, so none fails after this.
                    compare_values(scalar.data_type, value, value)?;
                }
                limits.push(value.to_datum());
            }
            Result::Ok(())
        },
    )?;
    Ok(limits)
}

/// Adds `predicates` to the filter of each scan, where zone maps can use them.
fn push_predicates(plan: Plan, predicates: &[Expression]) -> Plan {
    match plan {
        _ if predicates.is_empty() => plan,
        Plan::Append(inputs) => Plan::Append(
            inputs
                .into_iter()
                .map(|input| push_predicates(input, predicates))
                .collect(),
        ),
        Plan::Filter {
            input,
            predicates: earlier,
        } => input.add_filter([&earlier, predicates].concat()),
        _ => plan.add_filter(predicates.to_vec()),
    }
}

/// Returns each of `rows` once for each of its `segments`, followed by that segment.
fn repeat_rows(rows: &Chunk, types: &[DataType], segments: &[Range<usize>]) -> Relation {
    let mut relation = Relation::new(&[types, &[DataType::Int4]].concat());
    let mut builder = ChunkBuilder::new(&relation.types);
    for (row, segments) in segments.iter().enumerate() {
        for (builder, column) in builder.columns.iter_mut().zip(&rows.columns) {
            builder.append_rows(column, std::iter::repeat_n(row, segments.len()));
        }
        segments
            .clone()
            .for_each(|segment| builder.columns[types.len()].push_word(segment as i64));
        builder.row_count += segments.len();
        if builder.is_full() || row + 1 == rows.row_count {
            relation
                .parts
                .push(Part::from_chunk(builder.take_chunk(), 0));
        }
    }
    relation
}

impl Coordinator<'_> {
    /// Returns `None` unless `join` has no keys, a range condition and a small build side.
    pub fn index_ranges(
        &mut self,
        join: Join<'_>,
        build_rows: &Rc<Relation>,
    ) -> Result<Option<SegmentJoin>> {
        let (row_count, byte_count) = (build_rows.count_rows(), build_rows.count_bytes());
        if !join.keys.is_empty()
            || !BUILD_ROW_COUNTS.contains(&row_count)
            || byte_count > MAX_BUILD_BYTES
        {
            return Ok(None);
        }
        let probe_types = list_plan_types(join.probe)?;
        let mut ranges: Vec<_> = join
            .conditions
            .iter()
            .filter_map(|condition| parse_condition(condition, probe_types.len()))
            .collect();
        // An earlier condition can keep a row from raising an error in the value.
        let is_unconditional = |range: &&RangeCondition<'_>| {
            matches!(range.value, Column(_)) || *range.condition == join.conditions[0]
        };
        let Some(value) = ranges
            .iter()
            .find(is_unconditional)
            .map(|range| range.value)
        else {
            return Ok(None);
        };
        ranges.retain(|range| range.value == value);
        let build = self.read_relation(build_rows.clone()).plan;
        let (rows, pair_types) = (
            self.fetch_rows(&build)?,
            [&probe_types[..], &build_rows.types].concat(),
        );
        // Each comparison would read a TOAST value again.
        if rows
            .columns
            .iter()
            .any(|column| column.has_external_datums())
        {
            return Ok(None);
        }
        let limits = ranges
            .iter()
            .map(|range| evaluate_limits(range.limit, &pair_types, &rows));
        let limits = match limits.collect::<Result<Vec<_>>>() {
            Err(ScanError::Sql { .. } | ScanError::Refused(_)) => return Ok(None),
            result => result?,
        };
        let data_type = get_expression_type(join.probe, value)?;
        let (thresholds, segments) = find_segments(&ranges, &limits, data_type);
        let pair_count: usize = segments.iter().map(Range::len).sum();
        if pair_count * (byte_count / row_count + size_of::<i32>()) > MAX_BUILD_BYTES {
            return Ok(None);
        }

        let mut predicates = Vec::new();
        if matches!(
            (join.kind, value),
            (
                JoinKind::Inner | JoinKind::Semi | JoinKind::RightSemi,
                Column(_)
            )
        ) {
            let covered = || segments.iter().filter(|segments| !segments.is_empty());
            let (start, end) = (
                covered().map(|range| range.start).min(),
                covered().map(|range| range.end).max(),
            );
            for (index, operators) in [
                (start, [GreaterOrEqual, Greater]),
                (end, [Less, LessOrEqual]),
            ] {
                if let Some((limit, is_strict)) =
                    index.and_then(|index| thresholds.get(index.checked_sub(1)?))
                {
                    let is_integer = lakeshared_expression::value::is_integer(data_type);
                    let limit = Expression::Constant {
                        data_type: if is_integer {
                            DataType::Int8
                        } else {
                            data_type
                        },
                        value: limit.clone(),
                    };
                    predicates.push(
                        value
                            .clone()
                            .compare_with(operators[usize::from(*is_strict)], limit),
                    );
                }
            }
        }
        let function = ScalarFunction::Position(PositionFunction::Threshold(thresholds));
        let is_residual =
            |condition: &&Expression| ranges.iter().all(|range| range.condition != *condition);
        Ok(Some(SegmentJoin {
            probe: push_predicates(join.probe.clone(), &predicates),
            build: self
                .read_relation(Rc::new(repeat_rows(&rows, &build_rows.types, &segments)))
                .plan,
            keys: [(
                Expression::from_call(function, vec![value.clone()]),
                Column(build_rows.types.len()),
            )],
            conditions: join
                .conditions
                .iter()
                .filter(is_residual)
                .cloned()
                .collect(),
        }))
    }
}

/// Returns the ascending thresholds between the segments, and the segments of each build row.
fn find_segments(
    ranges: &[RangeCondition<'_>],
    limits: &[Vec<Datum>],
    data_type: DataType,
) -> (Vec<(Datum, bool)>, Vec<Range<usize>>) {
    let compare = |left: &(Datum, bool), right: &(Datum, bool)| {
        let ordering = compare_values(data_type, (&left.0).into(), (&right.0).into());
        ordering
            .unwrap_or(Ordering::Equal)
            .then(left.1.cmp(&right.1))
    };
    let mut thresholds: Vec<_> = (ranges.iter().zip(limits))
        .flat_map(|(range, limits)| limits.iter().map(|limit| (limit.clone(), range.is_strict)))
        .filter(|(limit, _)| *limit != Datum::Null)
        .collect();
    thresholds.sort_by(compare);
    thresholds.dedup_by(|left, right| compare(left, right).is_eq());
    let mut segments = vec![0..thresholds.len() + 1; limits[0].len()];
    for (range, limits) in ranges.iter().zip(limits) {
        for (segments, limit) in segments.iter_mut().zip(limits) {
            let threshold = (limit.clone(), range.is_strict);
            let find_next_segment =
                || thresholds.partition_point(|other| compare(other, &threshold).is_le());
            match limit {
                Datum::Null => segments.end = 0,
                _ if range.is_lower_limit => {
                    segments.start = segments.start.max(find_next_segment())
                }
                _ => segments.end = segments.end.min(find_next_segment()),
            }
        }
    }
    (thresholds, segments)
}
