//! Properties of plans and expressions that need no types.

use lakeshared_types::Datum;

use crate::JoinKind::*;
use crate::{
    ArithmeticOperator, DataType, ErrorFunction, Expression, JoinKind, Plan, RankKind,
    ScalarFunction, TextFunction,
};

/// Returns the memory of a row of `Plan::Values`.
pub fn count_row_bytes(row: &[Datum]) -> usize {
    let get_size = |value: &Datum| match value {
        Datum::Bytes(bytes) => size_of::<Datum>() + bytes.len(),
        _ => size_of::<Datum>(),
    };
    row.iter().map(get_size).sum()
}

impl JoinKind {
    /// Tells whether the output for a probe row is independent of the other probe rows.
    pub fn is_streaming(self) -> bool {
        !matches!(self, Right | Full | RightSemi | RightAnti)
    }
}

impl Plan {
    pub fn count_columns(&self) -> usize {
        match self {
            Plan::Scan(scan) => scan.columns.len(),
            Plan::Values { types, .. } | Plan::Intermediate { types, .. } => types.len(),
            Plan::Project { expressions, .. } => expressions.len(),
            Plan::Aggregate {
                keys, aggregates, ..
            } => keys.len() + aggregates.len(),
            Plan::Window { input, window } => input.count_columns() + window.functions.len(),
            Plan::Unnest { input, .. } => input.count_columns() + 2,
            Plan::HashJoin {
                kind, probe, build, ..
            } => match kind {
                Inner | Left | Right | Full => probe.count_columns() + build.count_columns(),
                InnerFirstMark => probe.count_columns() + build.count_columns() + 1,
                Semi | Anti => probe.count_columns(),
                RightSemi | RightAnti => build.count_columns(),
                Mark | NullAwareMark => probe.count_columns() + 1,
            },
            _ => (self.list_inputs().first()).map_or(0, |input| input.count_columns()),
        }
    }

    /// Tells whether the first rows can be returned before all rows have been computed.
    pub fn is_streaming(&self) -> bool {
        match self {
            Plan::Scan(_) => true,
            // A right or a full join reads its probe input again for the pairs, which it streams.
            Plan::HashJoin { kind, probe, .. } => {
                !matches!(kind, RightSemi | RightAnti) && probe.is_streaming()
            }
            Plan::Shared(input) => input.is_cheap_to_repeat() && input.is_streaming(),
            Plan::Append(_) | Plan::Filter { .. } | Plan::Project { .. } | Plan::Unnest { .. } => {
                self.list_inputs().into_iter().any(Plan::is_streaming)
            }
            _ => false,
        }
    }

    /// Tells whether evaluating the plan again costs less than storing its rows.
    pub fn is_cheap_to_repeat(&self) -> bool {
        match self {
            Plan::Scan(_) | Plan::Intermediate { .. } | Plan::Shared(_) => true,
            Plan::Append(_) | Plan::Filter { .. } | Plan::Project { .. } => {
                self.list_inputs().into_iter().all(Plan::is_cheap_to_repeat)
            }
            _ => false,
        }
    }

    /// Returns true only if at most one row matches any values of the join keys `keys`.
    pub fn is_unique_key<'e>(&self, keys: impl IntoIterator<Item = &'e Expression>) -> bool {
        self.has_unique_columns(&Vec::from_iter(
            keys.into_iter().filter_map(Expression::as_column),
        ))
    }

    fn has_unique_columns(&self, columns: &[usize]) -> bool {
        match self {
            // The index of a text column can use another collation than the join.
            Plan::Scan(scan) => (columns.iter().filter_map(|&index| scan.columns.get(index)))
                .any(|column| column.is_unique && column.data_type != DataType::Text),
            Plan::Project { input, expressions } => input.has_unique_columns(&Vec::from_iter(
                (columns.iter()).filter_map(|&index| expressions.get(index)?.as_column()),
            )),
            Plan::Aggregate { keys, .. } => (0..keys.len()).all(|index| columns.contains(&index)),
            Plan::TopN { row_count: 1, .. } => true,
            Plan::Window { window, .. } => {
                (window.limit)
                    .is_some_and(|limit| limit.kind == RankKind::RowNumber && limit.max_rank == 1)
                    && (window.partition_columns.iter()).all(|index| columns.contains(index))
            }
            Plan::Filter { input, .. }
            | Plan::Shared(input)
            | Plan::HashJoin {
                kind: Semi | Anti | Mark | NullAwareMark,
                probe: input,
                ..
            }
            | Plan::HashJoin {
                kind: RightSemi | RightAnti,
                build: input,
                ..
            } => input.has_unique_columns(columns),
            _ => false,
        }
    }
}

impl TextFunction {
    /// Tells whether some arguments make the function raise an SQL error.
    pub fn can_fail(&self) -> bool {
        use TextFunction::*;
        match self {
            Substring | SplitPart => true,
            Length
            | Concatenate
            | Left
            | Right
            | Position
            | StartsWith
            | Replace
            | Trim { .. }
            | MapCharacters(_)
            | ConvertIcuCase(..)
            | MatchRegex(_)
            | Join
            | Md5
            | ExtractRegex(_)
            | ReplaceRegex { .. } => false,
        }
    }
}

impl Expression {
    pub fn has_missing_value(&self) -> bool {
        matches!(
            self,
            Expression::Call {
                function: ScalarFunction::MissingValue { .. },
                ..
            }
        ) || (self.list_operands().into_iter()).any(Expression::has_missing_value)
    }

    pub fn as_column(&self) -> Option<usize> {
        match self {
            &Expression::Column(index) => Some(index),
            _ => None,
        }
    }

    /// Returns false only if no row can make the expression raise an SQL error.
    pub fn can_fail(&self) -> bool {
        use ScalarFunction::*;
        let can_operator_fail = match self {
            Expression::Arithmetic {
                operator: ArithmeticOperator::Divide | ArithmeticOperator::Modulo,
                result_type: DataType::Int2 | DataType::Int4 | DataType::Int8,
                right,
                ..
            } => !matches!(
                **right,
                Expression::Constant {
                    value: Datum::Word(1..),
                    ..
                }
            ),
            Expression::Cast { target_type, .. } => {
                !matches!(target_type, DataType::Numeric | DataType::Float8)
            }
            Expression::Call { function, .. } => match function {
                Error(ErrorFunction::Try | ErrorFunction::Catch) => return false,
                Text(function) => function.can_fail(),
                Greatest | Least | Order(..) | EnumLabel(_) | EncodeRow(_) | Row(_) => false,
                _ => true,
            },
            Expression::Arithmetic { .. }
            | Expression::Negate(_)
            | Expression::Round { .. }
            | Expression::DateTrunc { .. }
            | Expression::Extract { .. }
            | Expression::ConvertTimeZone { .. } => true,
            _ => false,
        };
        can_operator_fail || self.list_operands().into_iter().any(Expression::can_fail)
    }
}
