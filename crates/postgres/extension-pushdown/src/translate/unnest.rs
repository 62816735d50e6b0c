//! `unnest` and array subscripts.

use lakeshared_plan::{Expression, Plan, ScalarFunction, Unnest};
use pgrx::pg_sys;

use super::allowlist::get_data_type;
use super::percentile::get_layout;
use super::source::add_columns;
use super::{ColumnId, Translator, Unsupported};
use crate::nodes::{Expr, read_expressions};
use crate::source::{Input, JoinSource};

impl Translator {
    pub(super) fn translate_subscript(
        &mut self,
        reference: pg_sys::SubscriptingRef,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The type exists.
        let is_array_element = unsafe {
            pg_sys::get_element_type(reference.refcontainertype) != pg_sys::InvalidOid
                && reference.reflowerindexpr.is_null()
                && reference.refassgnexpr.is_null()
        };
        // SAFETY: Only a slice can omit a subscript.
        let subscripts =
            is_array_element.then(|| unsafe { read_expressions(reference.refupperindexpr) });
        let Some(&[subscript]) = subscripts.as_deref() else {
            return Err(Unsupported::new("this subscript"));
        };
        let function = ScalarFunction::Subscript(
            get_data_type(node.get_base_type()),
            get_layout(node.get_base_type()),
        );
        // SAFETY: The container is an expression.
        let arguments = [unsafe { Expr::new(reference.refexpr) }, subscript];
        Ok(Expression::from_call(
            function,
            self.translate_expressions(&arguments)?,
        ))
    }

    /// Returns `None` unless one side of `join` has the elements of an array.
    pub(super) fn translate_unnest(
        &mut self,
        join: &JoinSource,
        required_columns: &[ColumnId],
    ) -> Result<Option<Plan>, Unsupported> {
        let (rows, element_side, elements) = match (&join.probe.input, &join.build.input) {
            (_, Input::Elements(elements)) => (&join.probe, &join.build, elements),
            (Input::Elements(elements), _) => (&join.build, &join.probe, elements),
            _ => return Ok(None),
        };
        let ([array, columns @ ..], [], None) = (
            &join.conditions[..],
            &element_side.predicates[..],
            element_side.partial_group_key,
        ) else {
            return Err(Unsupported::new("this join with unnest"));
        };
        let columns = Vec::from_iter(columns.iter().map(|column| column.clause));
        let required_columns =
            add_columns(required_columns, &[&columns[..], &[array.clause]].concat());
        let input = self.translate_source(rows, &required_columns)?;
        // SAFETY: The functions look the types up in the system cache.
        let type_oid =
            unsafe { pg_sys::getBaseType(pg_sys::get_element_type(array.clause.get_base_type())) };
        let unnest = Unnest {
            array: self.translate_expression(array.clause)?,
            element_type: get_data_type(type_oid),
            element_layout: get_layout(type_oid),
            keeps_empty_rows: elements.keeps_empty_rows,
        };
        let identify_column = |index: usize| ColumnId {
            range_index: elements.names.range_index,
            attribute_number: index as pg_sys::AttrNumber + 1,
        };
        (self.input_columns).extend([columns.len(), columns.len() + 1].map(identify_column));
        let plan = Plan::Unnest {
            input: Box::new(input),
            unnest: Box::new(unnest),
        };
        if columns.is_empty() {
            return Ok(Some(plan));
        }
        let outputs = (0..self.input_columns.len()).map(Expression::Column);
        let plan = plan.add_projection(outputs.chain(self.translate_expressions(&columns)?));
        (self.input_columns).extend((0..columns.len()).map(identify_column));
        Ok(Some(plan))
    }
}
