//! The output of a rewritten operator.

use super::build_absent_error;
use crate::Expression::{self, Column};
use crate::{ErrorFunction, Plan, ScalarFunction};

/// All expressions are over the output of `plan`, and cannot fail.
#[derive(Clone)]
pub struct MaskedRows {
    pub plan: Plan,
    /// One for each column of the original operator.
    pub values: Vec<Expression>,
    pub value_errors: Vec<Option<Expression>>,
    pub row_error: Option<Expression>,
}

/// Returns `expression`, with NULL for an error.
pub fn ignore_error(expression: &Expression) -> Expression {
    match expression.can_fail() {
        true => ErrorFunction::Try.build_call(vec![expression.clone()]),
        false => expression.clone(),
    }
}

/// Returns the error of `expression`, or `None` if it cannot fail.
pub fn catch_error(expression: &Expression) -> Option<Expression> {
    (expression.can_fail()).then(|| ErrorFunction::Catch.build_call(vec![expression.clone()]))
}

/// Returns a condition that is true if `condition` is true or fails.
pub fn pass_on_error(condition: &Expression) -> Expression {
    let replace_null =
        |operand, value: bool| Expression::Coalesce(vec![operand, Expression::from_boolean(value)]);
    match condition.can_fail() {
        true => replace_null(ignore_error(&replace_null(condition.clone(), false)), true),
        false => condition.clone(),
    }
}

/// Returns a condition that is true if `error` is NULL, and otherwise raises it.
pub fn build_raising_condition(error: Expression) -> Expression {
    ErrorFunction::Raise.build_call(vec![Expression::from_boolean(true), error])
}

impl Expression {
    /// Removes the mask of a condition. Where the result does not fail, it is true exactly if `self` is.
    pub fn strip_mask(&self) -> &Expression {
        match self {
            Expression::Coalesce(operands) => match &operands[..] {
                [condition, default] if *default == Expression::from_boolean(false) => {
                    condition.strip_mask()
                }
                // Only an error makes the argument of this `Try` NULL.
                [
                    Expression::Call {
                        function: ScalarFunction::Error(ErrorFunction::Try),
                        arguments,
                    },
                    _,
                ] if matches!(&arguments[..], [Expression::Coalesce(operands)]
                        if operands.last() == Some(&Expression::from_boolean(false))) =>
                {
                    arguments[0].strip_mask()
                }
                _ => self,
            },
            Expression::Call {
                function: ScalarFunction::Error(ErrorFunction::Try),
                arguments,
            } if arguments.len() == 1 => arguments[0].strip_mask(),
            _ => self,
        }
    }
}

/// Returns the first of `errors` that a row has.
pub fn coalesce_errors(errors: impl IntoIterator<Item = Option<Expression>>) -> Option<Expression> {
    let mut errors = Vec::from_iter(errors.into_iter().flatten());
    errors.dedup();
    match errors.len() {
        ..=1 => errors.pop(),
        _ => Some(Expression::Coalesce(errors)),
    }
}

impl MaskedRows {
    pub fn new(plan: Plan) -> MaskedRows {
        let column_count = plan.count_columns();
        MaskedRows {
            plan,
            values: (0..column_count).map(Column).collect(),
            value_errors: vec![None; column_count],
            row_error: None,
        }
    }

    pub fn concatenate(inputs: Vec<MaskedRows>) -> MaskedRows {
        let column_count = inputs.first().map_or(0, |rows| rows.values.len());
        let error_flags = Vec::from_iter((0..=column_count).map(|index| {
            (inputs.iter()).any(|rows| {
                rows.value_errors
                    .get(index)
                    .unwrap_or(&rows.row_error)
                    .is_some()
            })
        }));
        let align_columns = |rows: MaskedRows| {
            let errors = rows.value_errors.iter().chain([&rows.row_error]);
            let errors = (errors.zip(&error_flags).filter(|(_, is_used)| **is_used))
                .map(|(error, _)| error.clone().unwrap_or_else(build_absent_error));
            let expressions = rows.values.iter().cloned().chain(errors).collect();
            select_columns(rows.plan, expressions)
        };
        let mut error_columns = (column_count..).map(Column);
        let mut value_errors = Vec::from_iter(
            (error_flags.iter()).map(|is_used| is_used.then(|| error_columns.next()).flatten()),
        );
        MaskedRows {
            plan: Plan::Append(inputs.into_iter().map(align_columns).collect()),
            values: (0..column_count).map(Column).collect(),
            row_error: value_errors.pop().flatten(),
            value_errors,
        }
    }

    /// Converts an expression over the original operator to one that fails for an unknown value.
    pub fn read(&self, expression: &Expression) -> Expression {
        expression.clone().replace_columns(&|index| {
            let value = self.values[index].clone();
            match self.value_errors[index].clone() {
                Some(error) => ErrorFunction::Raise.build_call(vec![value, error]),
                None => value,
            }
        })
    }

    pub fn read_all<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expression>,
    ) -> Vec<Expression> {
        Vec::from_iter(expressions.into_iter().map(|node| self.read(node)))
    }

    /// The operator must keep the columns of its input.
    pub fn add_operator(mut self, create_operator: impl FnOnce(Plan) -> Plan) -> MaskedRows {
        self.plan = create_operator(self.plan);
        self
    }

    /// Evaluates `expression` once, and returns its column.
    pub fn append_column(&mut self, expression: Expression) -> Expression {
        let column_count = self.plan.count_columns();
        let input = std::mem::replace(&mut self.plan, Plan::Append(Vec::new()));
        self.plan = input.add_projection((0..column_count).map(Column).chain([expression]));
        Column(column_count)
    }

    pub fn add_row_error(&mut self, error: Option<Expression>) {
        self.row_error = coalesce_errors([self.row_error.take(), error]);
    }

    /// Outputs the values as the first columns, and then the errors.
    pub fn project_columns(mut self) -> MaskedRows {
        let columns = (0..self.values.len()).map(Column).collect();
        let mut expressions = std::mem::replace(&mut self.values, columns);
        let errors = self.value_errors.iter_mut().chain([&mut self.row_error]);
        for error in errors.flatten() {
            let index = expressions.iter().position(|other| other == error);
            let column = Column(index.unwrap_or(expressions.len()));
            let error = std::mem::replace(error, column);
            expressions.extend(index.is_none().then_some(error));
        }
        self.add_operator(|input| input.add_projection(expressions))
    }

    pub fn raise_row_error(mut self) -> MaskedRows {
        if let Some(error) = self.row_error.take() {
            self.plan = self.plan.add_filter(vec![build_raising_condition(error)]);
        }
        self
    }

    /// Returns a plan with the columns of the original operator, and then any row error.
    pub fn raise_value_errors(self) -> Plan {
        let values = (0..self.values.len()).map(|index| self.read(&Column(index)));
        let expressions = values.chain(self.row_error.clone()).collect();
        select_columns(self.plan, expressions)
    }

    pub fn has_errors(&self) -> bool {
        self.row_error.is_some() || self.value_errors.iter().any(Option::is_some)
    }
}

/// Omits a projection that changes nothing.
fn select_columns(plan: Plan, expressions: Vec<Expression>) -> Plan {
    match (0..plan.count_columns())
        .map(Column)
        .eq(expressions.iter().cloned())
    {
        true => plan,
        false => plan.add_projection(expressions),
    }
}
