//! `string_agg` and `array_agg` with keys that scan nodes can sort themselves.

use lakeshared_plan::{
    AggregateFunction, Collection, CollectionResult, DataType, FoldFunction, ScalarFunction,
    SortKey,
};
use pgrx::pg_sys;

use super::call::build_call;
use super::expression::get_expression_type;
use super::ordering::ValueOrder;
use super::percentile::get_layout;
use super::postgres_aggregate::{AggregateParts, list_sort_clauses};
use super::postgres_function::is_varlena_type;
use super::top_n::check_sort_operator;
use super::{Translator, Unsupported};
use crate::nodes::Expr;

impl Translator {
    /// `nodes` are the arguments of `call`, and then any other sort keys. Returns `None` if only
    /// PostgreSQL can finish the aggregate.
    pub(super) fn translate_sorted_collection(
        &mut self,
        call: pg_sys::Aggref,
        nodes: &[Expr],
    ) -> Result<Option<AggregateParts>, Unsupported> {
        // SAFETY: The function reads the system cache.
        let element_type_oid = unsafe { pg_sys::get_element_type(call.aggtype) };
        let (result, argument_count) = match call.aggfnoid.to_u32() {
            pg_sys::F_STRING_AGG_TEXT_TEXT => (CollectionResult::Text, 2),
            pg_sys::F_ARRAY_AGG_ANYNONARRAY => {
                let result = CollectionResult::Array {
                    element_type_oid: element_type_oid.to_u32(),
                    element_layout: get_layout(element_type_oid),
                };
                (result, 1)
            }
            _ => return Ok(None),
        };
        let arguments = &nodes[..argument_count];
        let mut columns = self.translate_expressions(arguments)?;
        let mut column_types = Vec::from_iter(arguments.iter().copied().map(get_expression_type));
        let mut sort_keys = Vec::new();
        for (index, clause) in list_sort_clauses(call) {
            let node = nodes[index];
            if node.is_runtime_constant() {
                continue;
            }
            let (Ok(order), Ok(is_descending)) = (
                ValueOrder::new(node, node.get_collation()),
                check_sort_operator(clause.sortop),
            ) else {
                return Ok(None);
            };
            let mut column_index = index;
            if order.0.is_some() || index >= argument_count {
                column_index = columns.len();
                columns.push(order.encode_key(self.translate_expression(node)?));
                column_types
                    .push((order.0).map_or(get_expression_type(node), |_| DataType::OrderKey));
            }
            sort_keys.push(SortKey {
                column_index,
                is_descending,
                has_nulls_first: clause.nulls_first,
            });
        }
        // A key that is no argument keeps its stored form, which can be far shorter.
        let mut varlena_flags = Vec::from_iter(
            arguments
                .iter()
                .map(|node| is_varlena_type(node.get_base_type())),
        );
        varlena_flags.resize(columns.len(), false);
        Ok(Some(AggregateParts {
            function: AggregateFunction::Fold(FoldFunction::Concatenate),
            argument: build_call(ScalarFunction::EncodeRow(varlena_flags), columns),
            final_functions: vec![ScalarFunction::Collect(Collection {
                column_types,
                sort_keys,
                is_distinct: !call.aggdistinct.is_null(),
                result,
            })],
        }))
    }
}
