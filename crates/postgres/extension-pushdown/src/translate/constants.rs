//! Run-time constants.
//!
//! PostgreSQL evaluates an expression only if a row reaches it, so `OR`, `CASE`, `FILTER` or an earlier
//! condition can guard against its error. A constant without a value is therefore translated to
//! [`ScalarFunction::MissingValue`], whose error makes the executor compute it and start over.

use std::collections::HashMap;
use std::rc::Rc;

use lakeshared_plan::{Expression, Plan, ScalarFunction};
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
    /// It needs a subquery or user code that has not run.
    Missing,
    /// It raised an error, which is that of each row that reaches it.
    Failed,
}

pub enum Translation {
    /// `missing_index` is that of a missing constant that a row of `plan` can reach.
    Complete {
        plan: Plan,
        missing_index: Option<usize>,
    },
    /// There is no plan without the value of the missing constant at `index`, such as a limit.
    ValueRequired { index: usize },
}

#[derive(Default)]
pub(super) struct MissingValues {
    /// The constant for whose value the current expression failed to translate.
    failed_index: Option<usize>,
    /// The first missing constant that was translated.
    replaced_index: Option<usize>,
}

impl MissingValues {
    pub fn has_failed(&self) -> bool {
        self.failed_index.is_some()
    }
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
            self.missing_values.replaced_index.get_or_insert(index);
        }
        let data_type = get_expression_type(node);
        Some(Expression::Call {
            function: ScalarFunction::MissingValue { index, data_type },
            arguments: Vec::new(),
        })
    }

    /// Pairs each run-time constant that may prune partitions with a `Const` node.
    pub(super) fn list_known_constants(&self) -> Vec<(Expr, Expr)> {
        let bind_value = |(&node, &value)| match value {
            // SAFETY: Each value has the type of its expression.
            ConstantValue::Known(value) => Some((node, unsafe { build_constant(node, value) })),
            _ => None,
        };
        (self.runtime_constants.iter().zip(&self.pruning_values))
            .filter_map(bind_value)
            .collect()
    }
}

/// # Safety
/// `runtime_values` and `pruning_values` must be values of the fragment's run-time constants.
pub unsafe fn translate_fragment(
    fragment: &Fragment,
    runtime_values: Vec<ConstantValue>,
    pruning_values: Vec<ConstantValue>,
    local_rows: Rc<LocalRows>,
    unreached_inputs: Vec<*const Source>,
    own_writes: crate::own_writes::OwnWrites,
) -> Result<Translation, Unsupported> {
    let mut translator = Translator {
        shared_ctes: super::SharedCtes::from_fragment(fragment),
        runtime_constants: fragment.runtime_constants.clone(),
        runtime_values: Some(runtime_values),
        pruning_values,
        local_rows,
        unreached_inputs,
        own_writes,
        ..Translator::default()
    };
    let result = translator.translate_fragment(fragment, &fragment.outputs);
    let MissingValues {
        failed_index,
        replaced_index: missing_index,
    } = translator.missing_values;
    match (result, failed_index) {
        (Ok(plan), _) => Ok(Translation::Complete {
            plan,
            missing_index,
        }),
        (Err(_), Some(index)) => Ok(Translation::ValueRequired { index }),
        (Err(reason), None) => Err(reason),
    }
}
