//! Columns, constants, and logical and conditional expressions.

use std::mem::replace;

use lakeshared_plan::{DataType, Expression};
use lakeshared_types::Datum;
use pgrx::pg_sys::{self, BoolExprType, BoolTestType, NodeTag, Oid};

use super::allowlist::{get_data_type, is_opaque};

use super::table::copy_constant;
use super::{ColumnId, Translator, Unsupported};
use crate::node_builders::find_labeled_key;
use crate::nodes::{Expr, Pointer, read_c_string, read_expressions, read_list};

/// Scan nodes decode and evaluate expressions recursively, on stacks of a fixed size.
const MAX_EXPRESSION_DEPTH: usize = 64;

pub(super) fn get_expression_type(node: Expr) -> DataType {
    get_data_type(node.get_base_type())
}

pub(super) fn build_null(data_type: DataType) -> Expression {
    Expression::Constant {
        data_type,
        value: Datum::Null,
    }
}

pub(super) fn build_word(data_type: DataType, word: i64) -> Expression {
    Expression::Constant {
        data_type,
        value: Datum::Word(word),
    }
}

pub(super) fn build_boolean(value: bool) -> Expression {
    build_word(DataType::Bool, value.into())
}

pub(super) fn negate_if(is_negated: bool, expression: Expression) -> Expression {
    if is_negated {
        Expression::Not(Box::new(expression))
    } else {
        expression
    }
}

pub(super) fn build_type_error(operation: &str, type_oid: Oid) -> Unsupported {
    // SAFETY: The function returns a C string.
    let type_name = unsafe { read_c_string(pg_sys::format_type_be(type_oid)) };
    Unsupported::new(format!("{operation} type {type_name}"))
}

impl Translator {
    pub(super) fn translate_expressions(
        &mut self,
        nodes: &[Expr],
    ) -> Result<Vec<Expression>, Unsupported> {
        nodes
            .iter()
            .map(|&node| self.translate_expression(node))
            .collect()
    }

    pub(super) fn translate_expression(&mut self, node: Expr) -> Result<Expression, Unsupported> {
        if self.depth == MAX_EXPRESSION_DEPTH {
            return Err(Unsupported::new("an expression that is nested this deeply"));
        }
        if let Some((_, output)) = self.group_outputs.iter().find(|(other, _)| *other == node) {
            return Ok(output.clone());
        }
        self.depth += 1;
        let result = match node.is_runtime_constant() {
            true => self.translate_constant(node),
            false => self.translate_with_fallback(node),
        };
        self.depth -= 1;
        if self.depth == 0 {
            self.kernel_failures.clear();
        }
        result.or_else(|reason| self.replace_missing_value(node).ok_or(reason))
    }

    fn translate_constant(&mut self, node: Expr) -> Result<Expression, Unsupported> {
        let value = self.get_constant_value(node)?;
        let base_type = node.get_base_type();
        Ok(Expression::Constant {
            data_type: get_data_type(base_type),
            // SAFETY: The value has the type of its expression.
            value: unsafe { copy_constant(value, base_type) },
        })
    }

    pub(super) fn translate_node(&mut self, node: Expr) -> Result<Expression, Unsupported> {
        if let Some(var) = node.downcast() {
            self.translate_var(var, node)
        } else if let Some(key) = find_labeled_key(node) {
            self.translate_expression(key)
        } else if let Some(operation) = node.downcast() {
            self.translate_operator(operation, node)
        } else if let Some(call) = node.downcast::<pg_sys::FuncExpr>() {
            if call.funcretset {
                return Err(Unsupported::new("set-returning functions"));
            } else if !call.funcvariadic
                && matches!(call.funcid.to_u32(), pg_sys::F_CONCAT | pg_sys::F_CONCAT_WS)
            {
                return self.translate_concatenation(call);
            }
            // SAFETY: The arguments of a function are expressions.
            let arguments = unsafe { read_expressions(call.args) };
            self.translate_function(call.funcid, &arguments, call.inputcollid, node)
        } else if let Some(operation) = node.downcast() {
            self.translate_array_comparison(operation)
        } else if let Some(operation) = node.downcast() {
            self.translate_logical_operator(operation)
        } else if let Some(test) = node.downcast() {
            self.translate_null_test(test)
        } else if let Some(test) = node.downcast() {
            self.translate_boolean_test(test)
        } else if let Some(case) = node.downcast() {
            self.translate_case(case)
        } else if let Some(coalesce) = node.downcast() {
            self.translate_coalesce(coalesce)
        } else if let Some(relabel) = node.downcast() {
            self.translate_relabel(relabel, node)
        } else if let Some(extremum) = node.downcast() {
            self.translate_extremum(extremum, node)
        } else if let Some(cast) = node.downcast() {
            self.translate_text_cast(cast)
        } else if let Some(reference) = node.downcast() {
            self.translate_subscript(reference, node)
        } else {
            match (node.get_tag(), &self.case_operand) {
                (NodeTag::T_CaseTestExpr, Some(operand)) => Ok(operand.clone()),
                (NodeTag::T_NullIfExpr, _) => self.translate_null_if(node),
                (NodeTag::T_DistinctExpr, _) => self.translate_distinct_test(node),
                (NodeTag::T_SubPlan | NodeTag::T_AlternativeSubPlan, _) => {
                    Err(Unsupported::new("a subquery that is not a join"))
                }
                (tag, _) => {
                    let node_name = format!("{tag:?}").split_off("T_".len());
                    Err(Unsupported::new(format!("expression node {node_name}")))
                }
            }
        }
    }

    fn translate_var(&self, var: pg_sys::Var, node: Expr) -> Result<Expression, Unsupported> {
        let column = ColumnId {
            range_index: var.varno,
            attribute_number: var.varattno,
        };
        self.translate_column(column, get_expression_type(node))
    }

    pub(super) fn translate_column(
        &self,
        column: ColumnId,
        data_type: DataType,
    ) -> Result<Expression, Unsupported> {
        match self.input_columns.iter().position(|&other| other == column) {
            Some(index) => Ok(Expression::Column(index)),
            None if self.null_range_indexes.contains(&column.range_index) => {
                Ok(build_null(data_type))
            }
            None if column.attribute_number <= 0 => Err(Unsupported::new(
                "this use of a system column or a whole row",
            )),
            None => Err(Unsupported::new(
                "a column of a semi join's inner side above the join",
            )),
        }
    }

    fn translate_logical_operator(
        &mut self,
        operation: pg_sys::BoolExpr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The arguments of an operator are expressions.
        let mut operands =
            self.translate_expressions(&unsafe { read_expressions(operation.args) })?;
        Ok(match operation.boolop {
            BoolExprType::AND_EXPR => Expression::And(operands),
            BoolExprType::OR_EXPR => Expression::Or(operands),
            _ => Expression::Not(Box::new(operands.remove(0))),
        })
    }

    fn translate_null_test(&mut self, test: pg_sys::NullTest) -> Result<Expression, Unsupported> {
        if test.argisrow {
            return Err(Unsupported::new("IS NULL on a composite value"));
        }
        // SAFETY: The argument is an expression.
        let operand = self.translate_expression(unsafe { Expr::new(test.arg) })?;
        let is_negated = test.nulltesttype == pg_sys::NullTestType::IS_NOT_NULL;
        Ok(negate_if(is_negated, Expression::IsNull(Box::new(operand))))
    }

    fn translate_boolean_test(
        &mut self,
        test: pg_sys::BooleanTest,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The argument is an expression.
        let operand = self.translate_expression(unsafe { Expr::new(test.arg) })?;
        let kind = test.booltesttype;
        let is_negated = matches!(
            kind,
            BoolTestType::IS_NOT_TRUE | BoolTestType::IS_FALSE | BoolTestType::IS_NOT_UNKNOWN
        );
        let expression = match kind {
            BoolTestType::IS_TRUE | BoolTestType::IS_NOT_TRUE => {
                Expression::Coalesce(vec![operand, build_boolean(false)])
            }
            BoolTestType::IS_FALSE | BoolTestType::IS_NOT_FALSE => {
                Expression::Coalesce(vec![operand, build_boolean(true)])
            }
            _ => Expression::IsNull(Box::new(operand)),
        };
        Ok(negate_if(is_negated, expression))
    }

    fn translate_case(&mut self, case: pg_sys::CaseExpr) -> Result<Expression, Unsupported> {
        // SAFETY: A planned CASE has `CaseWhen` arguments, a default and an optional operand.
        let (operand, branches, otherwise) = unsafe {
            let branches = read_list::<pg_sys::CaseWhen>(case.args);
            let read_branch = |when: &Pointer<pg_sys::CaseWhen>| {
                (Expr::new(when.read().expr), Expr::new(when.read().result))
            };
            let operand = (!case.arg.is_null()).then(|| Expr::new(case.arg));
            let branches: Vec<_> = branches.iter().map(read_branch).collect();
            (operand, branches, Expr::new(case.defresult))
        };
        let operand = operand
            .map(|node| self.translate_repeated_operand(node))
            .transpose()?;
        let outer_operand = replace(&mut self.case_operand, operand);
        let branches = (branches.into_iter())
            .map(|(condition, result)| {
                Ok((
                    self.translate_expression(condition)?,
                    self.translate_expression(result)?,
                ))
            })
            .collect::<Result<_, _>>();
        self.case_operand = outer_operand;
        Ok(Expression::Case {
            branches: branches?,
            otherwise: Box::new(self.translate_expression(otherwise)?),
        })
    }

    /// Translates an operand that the plan will contain several times.
    pub(super) fn translate_repeated_operand(
        &mut self,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // Nested repetition would make the size of the plan exponential in that of the query.
        let repeats_operand = |node: Expr| {
            matches!(
                node.get_tag(),
                NodeTag::T_CaseTestExpr | NodeTag::T_NullIfExpr | NodeTag::T_DistinctExpr
            )
        };
        if node.contains(repeats_operand) {
            return Err(Unsupported::new(
                "nested NULLIF, IS DISTINCT FROM or simple CASE operands",
            ));
        }
        self.translate_expression(node)
    }

    fn translate_coalesce(
        &mut self,
        coalesce: pg_sys::CoalesceExpr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The arguments are expressions.
        let arguments = unsafe { read_expressions(coalesce.args) };
        let operands = arguments
            .into_iter()
            .map(|node| self.translate_expression(node));
        Ok(Expression::Coalesce(operands.collect::<Result<_, _>>()?))
    }

    fn translate_relabel(
        &mut self,
        relabel: pg_sys::RelabelType,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The argument is an expression.
        let operand = unsafe { Expr::new(relabel.arg) };
        let data_type = get_expression_type(node);
        if get_expression_type(operand) != data_type {
            let opaque_node = if is_opaque(data_type) { node } else { operand };
            return Err(build_type_error("a cast with", opaque_node.get_base_type()));
        }
        self.translate_expression(operand)
    }
}
