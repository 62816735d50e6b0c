//! Replaces parts of an expression.

use crate::Expression;

impl Expression {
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
                None => part.append_operands(&mut unvisited_parts),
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

    fn append_operands<'e>(&'e mut self, output: &mut Vec<&'e mut Expression>) {
        match self {
            Expression::Column(_) | Expression::Constant { .. } => {}
            Expression::Compare { left, right, .. }
            | Expression::Arithmetic { left, right, .. } => output.extend([&mut **left, right]),
            Expression::Negate(operand)
            | Expression::Not(operand)
            | Expression::IsNull(operand)
            | Expression::InList { operand, .. }
            | Expression::Cast { operand, .. }
            | Expression::Round { operand, .. }
            | Expression::Like { operand, .. }
            | Expression::DateTrunc { operand, .. }
            | Expression::Extract { operand, .. }
            | Expression::ConvertTimeZone { operand, .. } => output.push(operand),
            Expression::And(operands)
            | Expression::Or(operands)
            | Expression::Coalesce(operands)
            | Expression::Call {
                arguments: operands,
                ..
            } => output.extend(operands),
            Expression::Case {
                branches,
                otherwise,
            } => {
                output.extend(
                    (branches.iter_mut()).flat_map(|(condition, result)| [condition, result]),
                );
                output.push(otherwise);
            }
        }
    }
}
