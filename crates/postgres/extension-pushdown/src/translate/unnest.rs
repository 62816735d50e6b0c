//! `unnest`.

use lakeshared_plan::{Plan, Unnest};
use pgrx::pg_sys;

use super::allowlist::get_data_type;
use super::percentile::get_layout;
use super::source::add_columns;
use super::{ColumnId, Translator, Unsupported};
use crate::source::{Input, JoinSource};

impl Translator {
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
        let ([array], [], None) = (
            &join.conditions[..],
            &element_side.predicates[..],
            element_side.partial_group_key,
        ) else {
            return Err(Unsupported::new("this join with unnest"));
        };
        let input = self.translate_source(rows, &add_columns(required_columns, &[array.clause]))?;
        // SAFETY: The functions look the types up in the system cache.
        let type_oid =
            unsafe { pg_sys::getBaseType(pg_sys::get_element_type(array.clause.get_base_type())) };
        let unnest = Unnest {
            array: self.translate_expression(array.clause)?,
            element_type: get_data_type(type_oid),
            element_layout: get_layout(type_oid),
            keeps_empty_rows: elements.keeps_empty_rows,
        };
        let range_index = elements.names.range_index;
        (self.input_columns).extend([1, 2].map(|attribute_number| ColumnId {
            range_index,
            attribute_number,
        }));
        Ok(Some(Plan::Unnest {
            input: Box::new(input),
            unnest: Box::new(unnest),
        }))
    }
}
