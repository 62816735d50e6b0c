//! Grouping and aggregate functions.

use lakeshared_plan::{Aggregate, AggregateFunction, ComparisonOperator, DataType, Plan};
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{
    AggregateKind, check_collation, get_aggregate_kind, get_comparison_operator, is_opaque,
};
use super::comparison::{Operand, build_operator_error};
use super::expression::{build_type_error, get_expression_type};
use super::function::build_function_error;
use super::padded_text::get_padded_length;
use super::{Output, Translation, Translator, Unsupported};
use crate::nodes::{Expr, Pointer, insert_unique, read_list};

/// The type of the sum from which the executor computes an average.
#[derive(Clone, Copy)]
pub enum AverageInput {
    Int8,
    Numeric,
    Float8,
}

/// Checks that scan nodes compare values of `operand` as `operator_oid` does in `collation`.
pub fn check_equality_operator(
    operator_oid: Oid,
    operand: Expr,
    collation: Oid,
) -> Result<(), Unsupported> {
    if get_comparison_operator(operator_oid) != Some(ComparisonOperator::Equal) {
        return Err(build_operator_error(operator_oid));
    }
    check_comparable(operand, ComparisonOperator::Equal, collation)
}

fn check_comparable(
    operand: Expr,
    operator: ComparisonOperator,
    collation: Oid,
) -> Result<(), Unsupported> {
    let data_type = get_expression_type(operand);
    if is_opaque(data_type) {
        return Err(build_type_error(
            "comparing values of",
            operand.get_base_type(),
        ));
    }
    get_padded_length(operand)?;
    check_collation(data_type, operator, collation)
}

impl Translator {
    /// `nodes` are the group keys, followed by `Aggref` nodes.
    pub(super) fn translate_aggregation(
        &mut self,
        input: Box<Plan>,
        nodes: &[Expr],
    ) -> Result<Translation, Unsupported> {
        let (mut keys, mut aggregates, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for &node in nodes {
            if let Some(call) = node.downcast() {
                let add_aggregate =
                    |aggregate| keys.len() + insert_unique(&mut aggregates, aggregate);
                outputs.push(self.translate_aggregate(call, add_aggregate)?);
            } else {
                check_comparable(node, ComparisonOperator::Equal, node.get_collation())?;
                outputs.push(Output::Column(keys.len()));
                keys.push(self.translate_expression(node)?);
            }
        }
        Ok(Translation {
            plan: Plan::Aggregate {
                input,
                keys,
                aggregates,
            },
            outputs,
        })
    }

    /// `add_aggregate` adds an aggregate to the plan and returns the index of its result column.
    fn translate_aggregate(
        &mut self,
        call: Pointer<pg_sys::Aggref>,
        mut add_aggregate: impl FnMut(Aggregate) -> usize,
    ) -> Result<Output, Unsupported> {
        let kind = get_aggregate_kind(call.aggfnoid);
        let kind = kind.ok_or_else(|| build_function_error(call.aggfnoid))?;
        let argument = self.translate_aggregate_argument(call, kind)?;
        // SAFETY: The filter is null or an expression.
        let filter = (!call.aggfilter.is_null()).then(|| unsafe { Expr::new(call.aggfilter) });
        let filter = filter
            .map(|node| self.translate_expression(node))
            .transpose()?;
        let mut add_call = |function, argument| {
            let (is_distinct, filter) = (!call.aggdistinct.is_null(), filter.clone());
            add_aggregate(Aggregate {
                function,
                argument,
                is_distinct,
                filter,
            })
        };
        Ok(match (kind, argument) {
            (AggregateKind::Direct(function), argument) => Output::Column(add_call(
                function,
                argument.map(|operand| operand.expression),
            )),
            (AggregateKind::Average, argument) => {
                let argument = argument.expect("avg has an argument");
                let (input, argument) = match argument.data_type {
                    DataType::Int2 | DataType::Int4 => (AverageInput::Int8, argument.expression),
                    DataType::Float4 | DataType::Float8 => {
                        (AverageInput::Float8, argument.cast_to(DataType::Float8))
                    }
                    _ => (AverageInput::Numeric, argument.expression),
                };
                Output::Average {
                    input,
                    sum_index: add_call(AggregateFunction::Sum, Some(argument.clone())),
                    count_index: add_call(AggregateFunction::Count, Some(argument)),
                }
            }
        })
    }

    fn translate_aggregate_argument(
        &mut self,
        call: Pointer<pg_sys::Aggref>,
        kind: AggregateKind,
    ) -> Result<Option<Operand>, Unsupported> {
        if !call.aggorder.is_null() {
            return Err(Unsupported::new("ORDER BY in an aggregate"));
        }
        // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
        let argument = unsafe {
            let entries = read_list::<pg_sys::TargetEntry>(call.args);
            entries.first().map(|entry| Expr::new(entry.expr))
        };
        let Some(argument) = argument else {
            return Ok(None);
        };
        // SAFETY: `aggdistinct` lists sort clauses.
        for clause in unsafe { read_list::<pg_sys::SortGroupClause>(call.aggdistinct) } {
            check_equality_operator(clause.eqop, argument, argument.get_collation())?;
        }
        if let AggregateKind::Direct(AggregateFunction::Min | AggregateFunction::Max) = kind {
            check_comparable(argument, ComparisonOperator::Less, call.inputcollid)?;
        }
        self.translate_operand(argument).map(Some)
    }
}
