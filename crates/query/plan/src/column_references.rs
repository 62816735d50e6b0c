//! Finds and replaces the input columns that an expression reads.

use crate::Expression;

/// Works for shared and for mutable references.
macro_rules! list_operands {
    ($expression:expr) => {
        match $expression {
            Expression::Column(_) | Expression::Constant { .. } => Vec::new(),
            Expression::Compare { left, right, .. }
            | Expression::Arithmetic { left, right, .. } => vec![left, right],
            Expression::Negate(operand)
            | Expression::Not(operand)
            | Expression::IsNull(operand)
            | Expression::InList { operand, .. }
            | Expression::Cast { operand, .. }
            | Expression::Round { operand, .. }
            | Expression::Like { operand, .. }
            | Expression::DateTrunc { operand, .. }
            | Expression::Extract { operand, .. }
            | Expression::ConvertTimeZone { operand, .. } => vec![operand],
            Expression::And(operands)
            | Expression::Or(operands)
            | Expression::Coalesce(operands)
            | Expression::Call {
                arguments: operands,
                ..
            } => Vec::from_iter(operands),
            Expression::Case {
                branches,
                otherwise,
            } => {
                let mut operands = Vec::new();
                for (condition, result) in branches {
                    operands.push(condition);
                    operands.push(result);
                }
                operands.push(otherwise);
                operands
            }
        }
    };
}

impl Expression {
    pub fn list_operands(&self) -> Vec<&Expression> {
        list_operands!(self)
    }

    fn list_operands_mut(&mut self) -> Vec<&mut Expression> {
        list_operands!(self)
    }

    /// Calls `visit_column` with the index of each `Column` in the expression.
    pub fn visit_columns(&self, visit_column: &mut impl FnMut(usize)) {
        if let &Expression::Column(index) = self {
            visit_column(index);
        }
        for operand in self.list_operands() {
            operand.visit_columns(visit_column);
        }
    }

    /// Returns the expression with each outermost part for which `find_replacement` has a result
    /// replaced by that.
    pub fn replace_parts(
        &self,
        find_replacement: &mut impl FnMut(&Expression) -> Option<Expression>,
    ) -> Expression {
        let mut result = self.clone();
        let mut unvisited_parts = vec![&mut result];
        while let Some(part) = unvisited_parts.pop() {
            match find_replacement(part) {
                Some(replacement) => *part = replacement,
                None => unvisited_parts.extend(part.list_operands_mut()),
            }
        }
        result
    }

    /// Returns the expression with `map_index` applied to the index of each `Column`.
    pub fn map_columns(&self, mut map_index: impl FnMut(usize) -> usize) -> Expression {
        self.replace_parts(&mut |part| match *part {
            Expression::Column(index) => Some(Expression::Column(map_index(index))),
            _ => None,
        })
    }

    /// Replaces each `Column` by the result of `get_replacement` for its index.
    pub fn replace_columns(mut self, get_replacement: &impl Fn(usize) -> Expression) -> Expression {
        let mut stack = vec![&mut self];
        while let Some(node) = stack.pop() {
            match *node {
                Expression::Column(index) => *node = get_replacement(index),
                _ => stack.extend(node.list_operands_mut()),
            }
        }
        self
    }
}
