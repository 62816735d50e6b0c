//! Short constructors for plans. The tests and the `ledger` example share this file.

use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    JoinKind, Plan,
};
use lakeshared_types::Datum;

pub fn encode_text(text: &str) -> Datum {
    let mut datum = Vec::new();
    append_packed(&mut datum, text.as_bytes());
    Datum::Bytes(datum)
}

pub fn create_constant(data_type: DataType, value: Datum) -> Expression {
    Expression::Constant { data_type, value }
}

pub fn create_comparison(
    operator: ComparisonOperator,
    left: Expression,
    right: Expression,
) -> Expression {
    Expression::Compare {
        operator,
        left: left.into(),
        right: right.into(),
    }
}

pub fn create_arithmetic(
    operator: ArithmeticOperator,
    result_type: DataType,
    left: Expression,
    right: Expression,
) -> Expression {
    Expression::Arithmetic {
        operator,
        result_type,
        left: left.into(),
        right: right.into(),
    }
}

pub fn create_call(function: AggregateFunction, argument: Option<Expression>) -> Aggregate {
    Aggregate {
        function,
        argument,
        is_distinct: false,
        filter: None,
    }
}

pub fn add_filter(input: Plan, predicates: Vec<Expression>) -> Plan {
    Plan::Filter {
        input: input.into(),
        predicates,
    }
}

pub fn add_projection(input: Plan, expressions: Vec<Expression>) -> Plan {
    Plan::Project {
        input: input.into(),
        expressions,
    }
}

pub fn add_aggregation(input: Plan, keys: Vec<Expression>, aggregates: Vec<Aggregate>) -> Plan {
    Plan::Aggregate {
        input: input.into(),
        keys,
        aggregates,
    }
}

/// Joins on the first column of each input.
pub fn add_inner_join(probe: Plan, build: Plan) -> Plan {
    Plan::HashJoin {
        kind: JoinKind::Inner,
        probe: probe.into(),
        build: build.into(),
        keys: vec![(Expression::Column(0), Expression::Column(0))],
        conditions: Vec::new(),
    }
}
