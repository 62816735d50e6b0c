//! Finds the input columns that an expression reads.

use crate::Expression;

impl Expression {
    /// Calls `visit_column` with the index of each `Column` in the expression.
    pub fn visit_columns(&self, visit_column: &mut impl FnMut(usize)) {
        let mut visit = |operand: &Expression| operand.visit_columns(visit_column);
        match self {
            &Expression::Column(index) => visit_column(index),
            Expression::Constant { .. } => {}
            Expression::Compare { left, right, .. }
            | Expression::Arithmetic { left, right, .. } => {
                visit(left);
                visit(right);
            }
            Expression::Negate(operand)
            | Expression::Not(operand)
            | Expression::IsNull(operand)
            | Expression::InList { operand, .. }
            | Expression::Cast { operand, .. }
            | Expression::Round { operand, .. }
            | Expression::Like { operand, .. }
            | Expression::DateTrunc { operand, .. }
            | Expression::Extract { operand, .. }
            | Expression::ConvertTimeZone { operand, .. } => visit(operand),
            Expression::And(operands)
            | Expression::Or(operands)
            | Expression::Coalesce(operands)
            | Expression::Call {
                arguments: operands,
                ..
            } => operands.iter().for_each(visit),
            Expression::Case {
                branches,
                otherwise,
            } => {
                for (condition, result) in branches {
                    visit(condition);
                    visit(result);
                }
                visit(otherwise);
            }
        }
    }
}
