//! Small results that the coordinator reads in order to choose the next stage.

use lakeshared_expression::function::approximate_value;
use lakeshared_expression::scalar::ExpressionCompiler;
use lakeshared_plan::AggregateFunction::{Max, Min};
use lakeshared_plan::{Aggregate, DataType, Expression, Plan, PositionFunction, ScalarFunction};

use super::lowering::{Coordinator, list_plan_types};
use super::stage::Relation;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use std::rc::Rc;

/// Equal parts of a range of values.
#[derive(Clone, Copy)]
pub struct Buckets {
    pub low: f64,
    pub high: f64,
    pub count: u16,
}

impl Buckets {
    pub fn build_index(self, value: &Expression) -> Expression {
        let function = PositionFunction::Bucket {
            low_bits: self.low.to_bits(),
            high_bits: self.high.to_bits(),
            count: self.count,
        };
        Expression::from_call(ScalarFunction::Position(function), vec![value.clone()])
    }
}

pub fn get_expression_type(input: &Plan, expression: &Expression) -> Result<DataType> {
    Ok(ExpressionCompiler::new(&list_plan_types(input)?)
        .compile_scalar(expression)?
        .data_type)
}

pub fn list_columns(indexes: impl IntoIterator<Item = usize>) -> Vec<Expression> {
    indexes.into_iter().map(Expression::Column).collect()
}

impl Coordinator<'_> {
    /// Returns a plan with the rows of `plan` that several stages can read.
    pub fn share_input(&mut self, plan: &Plan, used_columns: &[bool]) -> Result<Plan> {
        if plan.is_cheap_to_repeat() {
            return Ok(plan.clone());
        }
        let rows = self.materialize_plan(plan, used_columns)?;
        Ok(self.read_relation(rows).plan)
    }

    pub fn materialize_all_columns(&mut self, plan: &Plan) -> Result<Rc<Relation>> {
        self.materialize_plan(plan, &vec![true; list_plan_types(plan)?.len()])
    }

    /// The caller ensures that `plan` has few rows.
    pub fn fetch_rows(&mut self, plan: &Plan) -> Result<Chunk> {
        let rows = self.materialize_all_columns(plan)?;
        let mut builder = ChunkBuilder::new(&rows.types);
        self.copy_parts(&rows, usize::MAX, &mut |output| {
            let chunk = output.part.get_chunk()?;
            chunk
                .check_types(&rows.types)
                .map(|()| builder.append_chunk(&chunk))
        })?;
        Ok(builder.take_chunk())
    }

    /// Returns `count` buckets between the extremes of `value` in `input`.
    pub fn measure_buckets(
        &mut self,
        input: &Plan,
        value: &Expression,
        count: u16,
    ) -> Result<Buckets> {
        let extremes = [Min, Max].map(|function| Aggregate::new(function, Some(value.clone())));
        let row = self.fetch_rows(&input.clone().add_aggregation(Vec::new(), extremes.into()))?;
        let data_type = get_expression_type(input, value)?;
        let read_extreme = |index: usize| match row.columns[index].get_value(0) {
            lakeshared_columnar::Value::Null => Ok(0.0),
            value => approximate_value(data_type, value),
        };
        Ok(Buckets {
            low: read_extreme(0)?,
            high: read_extreme(1)?,
            count,
        })
    }
}
