//! Run-time constants, and the plans that tell whether a row needs one.
//!
//! PostgreSQL evaluates an expression only if a row reaches it, so `OR`, `CASE`, `FILTER` or an earlier
//! condition can guard against its error. A constant without a value is therefore translated to
//! [`ScalarFunction::MissingValue`], and a *probe* runs the part of the plan that contains it.

use std::collections::HashMap;
use std::mem::take;
use std::rc::Rc;

use lakeshared_plan::{Aggregate, AggregateFunction, Expression, Plan, ScalarFunction};
use pgrx::pg_sys;

use super::expression::get_expression_type;
use super::{Translator, Unsupported};
use crate::fragment::Fragment;
use crate::node_builders::build_constant;
use crate::nodes::{Expr, insert_unique};
use crate::source::Source;

/// The rows of each local input, by the ID of its subplan.
pub type LocalRows = HashMap<i32, Vec<Vec<lakeshared_types::Datum>>>;

#[derive(Clone, Copy)]
pub enum ConstantValue {
    /// `None` is NULL.
    Known(Option<pg_sys::Datum>),
    /// It needs a subquery or user code that has not run, or it raised an error.
    Missing,
    /// It is missing, and a probe has shown that no row reaches it.
    Unreached,
}

pub enum Translation {
    Complete(Plan),
    /// If all `plans` succeed, no row reaches the missing constants at `indexes`.
    Probe {
        plans: Vec<Plan>,
        indexes: Vec<usize>,
    },
    /// There is no plan without the value of the missing constant at `index`, such as a limit.
    ValueRequired {
        index: usize,
    },
}

#[derive(Default)]
pub(super) struct MissingValues {
    /// The constant for whose value the current expression failed to translate.
    failed_index: Option<usize>,
    /// The missing constants that were translated since the last call of `record_probe`.
    indexes: Vec<usize>,
    probe: Option<Translation>,
}

impl MissingValues {
    pub fn has_failed(&self) -> bool {
        self.failed_index.is_some()
    }
}

pub fn build_row_count(input: Plan) -> Plan {
    Plan::Aggregate {
        input: Box::new(input),
        keys: Vec::new(),
        aggregates: vec![Aggregate {
            function: AggregateFunction::Count,
            argument: None,
            is_distinct: false,
            filter: None,
        }],
    }
}

/// The first condition of `HAVING` reaches its operands if the aggregation has any input row, so a
/// probe for one of them need not aggregate.
fn skip_aggregation(probe: Plan) -> Plan {
    let is_missing = |operand: &Expression| {
        matches!(
            operand,
            Expression::Call {
                function: ScalarFunction::MissingValue { .. },
                ..
            }
        )
    };
    if let Plan::Project { input, .. } = &probe
        && let Plan::Filter { input, predicates } = &**input
        && let Plan::Aggregate { input, keys, .. } = &**input
        && let Some(Expression::Compare { right, .. }) = predicates.first()
        && is_missing(right)
        && !keys.is_empty()
    {
        let predicates = vec![Expression::IsNull(right.clone())];
        return build_row_count(Plan::Filter {
            input: input.clone(),
            predicates,
        });
    }
    probe
}

impl Translator {
    /// Returns the value of a constant or a run-time constant, or `None` if it is NULL.
    pub(super) fn get_constant_value(
        &mut self,
        node: Expr,
    ) -> Result<Option<pg_sys::Datum>, Unsupported> {
        if let Some(constant) = node.downcast::<pg_sys::Const>() {
            return Ok((!constant.constisnull).then_some(constant.constvalue));
        }
        if !node.is_runtime_constant() {
            return Err(Unsupported::new(
                "a pattern, list, unit or scale that varies by row",
            ));
        }
        let index = insert_unique(&mut self.runtime_constants, node);
        let Some(values) = &self.runtime_values else {
            return Ok(None);
        };
        match values.get(index) {
            Some(&ConstantValue::Known(value)) => Ok(value),
            Some(_) if self.is_unreached => Ok(None),
            Some(_) => {
                self.missing_values.failed_index = Some(index);
                Err(Unsupported::new("a constant without a value"))
            }
            None => Err(Unsupported::new("a function that changed since planning")),
        }
    }

    /// Returns the replacement of `node`, if its translation failed because a value is missing.
    pub(super) fn replace_missing_value(&mut self, node: Expr) -> Option<Expression> {
        let index = self.missing_values.failed_index.take()?;
        if let ConstantValue::Missing = self.runtime_values.as_ref()?[index] {
            self.missing_values.indexes.push(index);
        }
        let data_type = get_expression_type(node);
        Some(Expression::Call {
            function: ScalarFunction::MissingValue { index, data_type },
            arguments: Vec::new(),
        })
    }

    /// Keeps the first, and so the smallest, plan that contains missing constants, and the smallest
    /// plan around each further occurrence of those constants.
    pub(super) fn record_probe(&mut self, build_plan: impl FnOnce() -> Plan) {
        let new_indexes = take(&mut self.missing_values.indexes);
        match &mut self.missing_values.probe {
            Some(Translation::Probe { plans, indexes })
                if new_indexes.iter().any(|index| indexes.contains(index)) =>
            {
                plans.push(skip_aggregation(build_plan()));
            }
            probe @ None if !new_indexes.is_empty() => {
                *probe = Some(Translation::Probe {
                    plans: vec![skip_aggregation(build_plan())],
                    indexes: new_indexes,
                });
            }
            _ => {}
        }
    }

    /// Pairs each run-time constant that has a value with a `Const` node.
    pub(super) fn list_known_constants(&self) -> Vec<(Expr, Expr)> {
        let bind_value = |(&node, &value)| match value {
            // SAFETY: Each value has the type of its expression.
            ConstantValue::Known(value) => Some((node, unsafe { build_constant(node, value) })),
            _ => None,
        };
        let values = self.runtime_values.iter().flatten();
        (self.runtime_constants.iter().zip(values))
            .filter_map(bind_value)
            .collect()
    }
}

/// # Safety
/// `runtime_values` must be the values of the fragment's run-time constants.
pub unsafe fn translate_fragment(
    fragment: &Fragment,
    runtime_values: Vec<ConstantValue>,
    local_rows: Rc<LocalRows>,
    unreached_inputs: Vec<*const Source>,
) -> Result<Translation, Unsupported> {
    let mut translator = Translator {
        shared_ctes: super::SharedCtes::from_fragment(fragment),
        runtime_constants: fragment.runtime_constants.clone(),
        runtime_values: Some(runtime_values),
        local_rows,
        unreached_inputs,
        ..Translator::default()
    };
    let result = translator.translate_fragment(fragment, &fragment.outputs);
    let MissingValues {
        failed_index,
        probe,
        ..
    } = translator.missing_values;
    match (result, failed_index) {
        (Ok(plan), _) => Ok(probe.unwrap_or(Translation::Complete(plan))),
        (Err(_), Some(index)) => Ok(Translation::ValueRequired { index }),
        (Err(reason), None) => Err(reason),
    }
}
