//! Constructors and traversal for plans.

use lakeshared_types::Datum;

use crate::{
    Aggregate, AggregateFunction, ComparisonOperator, DataType, Expression, Plan, ScalarFunction,
    SortKey, Window,
};

impl Plan {
    pub fn add_filter(self, predicates: Vec<Expression>) -> Plan {
        let input = Box::new(self);
        Plan::Filter { input, predicates }
    }

    pub fn add_projection(self, expressions: impl IntoIterator<Item = Expression>) -> Plan {
        let (input, expressions) = (Box::new(self), expressions.into_iter().collect());
        Plan::Project { input, expressions }
    }

    pub fn add_aggregation(self, keys: Vec<Expression>, aggregates: Vec<Aggregate>) -> Plan {
        Plan::Aggregate {
            input: Box::new(self),
            keys,
            aggregates,
        }
    }

    pub fn add_window(self, window: Window) -> Plan {
        let (input, window) = (Box::new(self), Box::new(window));
        Plan::Window { input, window }
    }
}

impl Expression {
    pub fn from_null(data_type: DataType) -> Expression {
        let value = Datum::Null;
        Expression::Constant { data_type, value }
    }

    pub fn from_word(data_type: DataType, word: i64) -> Expression {
        let value = Datum::Word(word);
        Expression::Constant { data_type, value }
    }

    pub fn from_boolean(value: bool) -> Expression {
        Expression::from_word(DataType::Bool, value.into())
    }

    pub fn from_call(function: ScalarFunction, arguments: Vec<Expression>) -> Expression {
        Expression::Call {
            function,
            arguments,
        }
    }

    pub fn cast_to(self, target_type: DataType) -> Expression {
        Expression::Cast {
            operand: Box::new(self),
            target_type,
        }
    }

    pub fn compare_with(self, operator: ComparisonOperator, right: Expression) -> Expression {
        Expression::Compare {
            operator,
            left: Box::new(self),
            right: Box::new(right),
        }
    }

    pub fn apply_arithmetic(
        self,
        operator: crate::ArithmeticOperator,
        right: Expression,
        result_type: DataType,
    ) -> Expression {
        Expression::Arithmetic {
            operator,
            result_type,
            left: Box::new(self),
            right: Box::new(right),
        }
    }

    pub fn test_not_null(self) -> Expression {
        Expression::Not(Box::new(Expression::IsNull(Box::new(self))))
    }

    /// Returns `CASE WHEN condition THEN self ELSE otherwise END`.
    pub fn guard_with(self, condition: Expression, otherwise: Expression) -> Expression {
        Expression::Case {
            branches: vec![(condition, self)],
            otherwise: Box::new(otherwise),
        }
    }
}

impl Aggregate {
    pub fn new(function: AggregateFunction, argument: Option<Expression>) -> Aggregate {
        Aggregate {
            function,
            argument,
            is_distinct: false,
            filter: None,
        }
    }
}

impl SortKey {
    /// NULL sorts as the greatest value.
    pub fn new(column_index: usize, is_descending: bool) -> SortKey {
        SortKey {
            column_index,
            is_descending,
            has_nulls_first: is_descending,
        }
    }
}
