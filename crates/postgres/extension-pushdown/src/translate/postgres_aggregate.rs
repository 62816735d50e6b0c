//! Aggregates whose state scan nodes build, and whose result PostgreSQL's own code computes.

use std::ffi::CString;
use std::sync::Arc;

use lakeshared_plan::{
    AggregateFunction, Expression, FoldFunction, NumberFunction, ProgramBody, ScalarFunction,
};
use pgrx::pg_sys::{self, Oid};

use super::aggregate::guard_float;
use super::call::build_call;
use super::expression::build_type_error;
use super::function::build_function_error;
use super::postgres_function::{
    describe_function, encode_expression, is_built_in, is_portable_type, is_varlena_type,
};
use super::text_output::is_enum;
use super::{Translator, Unsupported};
use crate::node_builders::build_parameter;
use crate::nodes::{Expr, Pointer, build_list, read_c_string, read_list};

/// An aggregate of `argument`, and the functions from its result to that of the SQL aggregate.
pub(super) struct AggregateParts {
    pub function: AggregateFunction,
    pub argument: Expression,
    pub final_functions: Vec<ScalarFunction>,
}

/// Returns the transition function and the final function, if `aggregate_oid` is an aggregate.
pub fn read_support_functions(aggregate_oid: Oid) -> Option<(Oid, Oid)> {
    // SAFETY: The row of `pg_aggregate` is read before its release.
    unsafe {
        let tuple = pg_sys::SearchSysCache1(
            pg_sys::SysCacheIdentifier::AGGFNOID as i32,
            aggregate_oid.into(),
        )
        .as_mut()?;
        let row = pg_sys::heap_tuple_get_struct::<AggregateRow>(tuple).read();
        pg_sys::ReleaseSysCache(tuple);
        Some((row.transition_function, row.final_function))
    }
}

/// The start of `FormData_pg_aggregate`.
#[repr(C)]
struct AggregateRow {
    _function: Oid,
    _kind: u8,
    _direct_argument_count: i16,
    transition_function: Oid,
    final_function: Oid,
}

/// Returns the SQL of the column at `index` in the query of a `ProgramBody::Aggregate`.
fn format_column(index: usize, node: Expr) -> Result<String, Unsupported> {
    let type_oid = node.get_base_type();
    // SAFETY: The function reads the system cache.
    if !is_portable_type(type_oid) || unsafe { pg_sys::get_array_type(type_oid) } == Oid::INVALID {
        return Err(build_type_error("collecting values of", type_oid));
    }
    match node.get_collation() {
        Oid::INVALID => Ok(format!("c{index}")),
        pg_sys::DEFAULT_COLLATION_OID => Ok(format!("c{index} COLLATE \"default\"")),
        pg_sys::C_COLLATION_OID => Ok(format!("c{index} COLLATE \"C\"")),
        _ => Err(Unsupported::new("collecting text in this collation")),
    }
}

/// Returns the order of the input of `call`. Each clause has the index of its entry in `call.args`.
pub(super) fn list_sort_clauses(call: pg_sys::Aggref) -> Vec<(usize, pg_sys::SortGroupClause)> {
    let clauses = if call.aggdistinct.is_null() {
        call.aggorder
    } else {
        call.aggdistinct
    };
    // SAFETY: Both lists hold sort clauses, which refer to the arguments.
    unsafe {
        let find_entry = |clause: Pointer<pg_sys::SortGroupClause>| {
            let entry = &*pg_sys::get_sortgroupclause_tle(clause.as_ptr(), call.args);
            (entry.resno as usize - 1, clause.read())
        };
        read_list(clauses).into_iter().map(find_entry).collect()
    }
}

impl Translator {
    pub(super) fn translate_postgres_aggregate(
        &mut self,
        call: pg_sys::Aggref,
    ) -> Result<AggregateParts, Unsupported> {
        let error = build_function_error(call.aggfnoid);
        // SAFETY: The function accepts any OID.
        let collects_enums = is_enum(unsafe { pg_sys::get_element_type(call.aggtype) });
        if !is_built_in(call.aggfnoid)
            || !(collects_enums || is_portable_type(call.aggtype))
            || !call.aggdirectargs.is_null()
        {
            return Err(error);
        }
        // SAFETY: The arguments of an aggregate are target entries, which hold expressions.
        let (entries, nodes, name) = unsafe {
            let entries: Vec<_> = read_list::<pg_sys::TargetEntry>(call.args)
                .into_iter()
                .map(|entry| entry.read())
                .collect();
            let nodes: Vec<_> = entries.iter().map(|entry| Expr::new(entry.expr)).collect();
            (
                entries,
                nodes,
                read_c_string(pg_sys::get_func_name(call.aggfnoid)),
            )
        };
        // The state of these holds all of their input anyway.
        if name.contains("agg") && name != "range_intersect_agg" {
            return self.translate_collection(call, &name, &entries, &nodes);
        }
        let (transition_oid, final_oid) =
            read_support_functions(call.aggfnoid).expect("the function is a built-in aggregate");
        let is_count = call.aggfnoid.to_u32() == pg_sys::F_REGR_COUNT;
        let is_regression = is_count || transition_oid.to_u32() == pg_sys::F_FLOAT8_REGR_ACCUM;
        if !is_regression || !call.aggorder.is_null() || !call.aggdistinct.is_null() {
            return Err(error);
        }
        let operands = nodes
            .iter()
            .map(|&node| self.translate_operand(node).map(guard_float));
        let argument = build_call(
            ScalarFunction::EncodePoint,
            operands.collect::<Result<_, _>>()?,
        );
        if is_count {
            return Ok(AggregateParts {
                function: AggregateFunction::Count,
                argument,
                final_functions: Vec::new(),
            });
        }
        let state =
            build_list([build_parameter(0, pg_sys::FLOAT8ARRAYOID).as_ptr::<pg_sys::Node>()]);
        let format = pg_sys::CoercionForm::COERCE_EXPLICIT_CALL;
        // SAFETY: The final function takes the state and returns the aggregate's type.
        let tree = unsafe {
            Expr::new(pg_sys::makeFuncExpr(
                final_oid,
                call.aggtype,
                state,
                Oid::INVALID,
                Oid::INVALID,
                format,
            ))
        };
        let final_function = describe_function(
            encode_expression(tree),
            &[pg_sys::FLOAT8ARRAYOID],
            call.aggtype,
        )?;
        Ok(AggregateParts {
            function: AggregateFunction::FloatMoments,
            argument,
            final_functions: vec![
                ScalarFunction::Number(NumberFunction::RegressionArray),
                ScalarFunction::Postgres(Arc::new(final_function)),
            ],
        })
    }

    /// `nodes` are the expressions of `entries`: the arguments, and then any other sort keys.
    fn translate_collection(
        &mut self,
        call: pg_sys::Aggref,
        name: &str,
        entries: &[pg_sys::TargetEntry],
        nodes: &[Expr],
    ) -> Result<AggregateParts, Unsupported> {
        // Such a call often relies on the order of a subquery or an index, which PostgreSQL keeps.
        if call.aggorder.is_null() && call.aggdistinct.is_null() {
            return Err(Unsupported::new(format!(
                "{name} without ORDER BY or DISTINCT"
            )));
        }
        if let Some(parts) = self.translate_sorted_collection(call, nodes)? {
            return Ok(parts);
        }
        let columns = nodes
            .iter()
            .enumerate()
            .map(|(index, &node)| format_column(index, node))
            .collect::<Result<Vec<_>, _>>()?;
        let format_sort_key = |(index, clause): (usize, pg_sys::SortGroupClause)| {
            if !is_built_in(clause.sortop) {
                return Err(Unsupported::new("this order in an aggregate"));
            }
            // SAFETY: The function returns a C string.
            let operator = unsafe { read_c_string(pg_sys::get_opname(clause.sortop)) };
            let null_position = if clause.nulls_first { "FIRST" } else { "LAST" };
            Ok(format!(
                "{} USING {operator} NULLS {null_position}",
                columns[index]
            ))
        };
        let quantifier = if call.aggdistinct.is_null() {
            ""
        } else {
            "DISTINCT"
        };
        let sort_keys = (list_sort_clauses(call).into_iter().map(format_sort_key))
            .collect::<Result<Vec<_>, _>>()?;
        let inputs: String = (0..nodes.len())
            .map(|index| format!(", unnest(${}) AS c{index}", index + 2))
            .collect();
        let query = format!(
            "SELECT {name}({quantifier} {} ORDER BY {}) FROM (SELECT unnest($1) AS group_number{inputs}) GROUP BY group_number ORDER BY group_number",
            columns[..entries.iter().filter(|entry| !entry.resjunk).count()].join(", "),
            sort_keys.join(", "),
        );
        let types = nodes.iter().map(|node| node.get_base_type());
        let body = ProgramBody::Aggregate {
            query: CString::new(query).expect("built-in names have no zero byte"),
            column_type_oids: types.clone().map(Oid::to_u32).collect(),
        };
        let argument = build_call(
            ScalarFunction::EncodeRow(types.map(is_varlena_type).collect()),
            self.translate_expressions(nodes)?,
        );
        self.can_raise_error = true;
        let final_function = describe_function(body, &[pg_sys::INTERNALOID], call.aggtype)?;
        Ok(AggregateParts {
            function: AggregateFunction::Fold(FoldFunction::Concatenate),
            argument,
            final_functions: vec![ScalarFunction::Postgres(Arc::new(final_function))],
        })
    }
}
