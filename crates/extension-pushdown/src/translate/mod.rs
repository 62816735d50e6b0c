//! Translation of a [`Fragment`] into the plan that scan nodes execute.
//!
//! The same code runs twice. The planner runs it to check a fragment and to find its run-time
//! constants, which it treats as NULL. The executor runs it with their values.

mod aggregate;
mod allowlist;
mod call;
mod comparison;
mod expression;
mod function;
mod grouping;
mod locale;
mod ordering;
mod padded_text;
mod partial_aggregation;
mod pattern;
mod pruning;
mod regex;
mod source;
mod table;
mod time_zone;
mod top_n;

use std::fmt;

use lakeshared_plan::{Expression, Plan};
use pgrx::pg_sys::{self, AttrNumber};

use self::aggregate::check_equality_operator;
pub use self::aggregate::check_grouping_operator;
pub use self::allowlist::get_comparison_operator;
use self::partial_aggregation::PartialAggregation;
pub use self::partial_aggregation::is_combinable;
pub use self::source::check_join_key;
pub use self::table::open_locked_relation;
pub use self::top_n::check_sort_operator;
use crate::fragment::Fragment;
use crate::nodes::{Expr, insert_unique};

/// Bounds the size and the depth of a plan, which scan nodes decode recursively.
const MAX_RELATION_COUNT: usize = 64;

/// The construct that scan nodes cannot evaluate exactly.
#[derive(Clone)]
pub struct Unsupported(String);

impl Unsupported {
    pub fn new(construct: impl Into<String>) -> Unsupported {
        Unsupported(construct.into())
    }
}

impl fmt::Display for Unsupported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "scan nodes do not support {}", self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ColumnId {
    range_index: i32,
    attribute_number: AttrNumber,
}

#[derive(Default)]
struct Translator {
    runtime_constants: Vec<Expr>,
    /// The values of `runtime_constants`, or `None` during planning.
    runtime_values: Option<Vec<Option<pg_sys::Datum>>>,
    /// The input columns of the operator whose expressions are being translated.
    input_columns: Vec<ColumnId>,
    /// Above an aggregation, its keys and aggregates, each with its value in the aggregation's rows.
    group_outputs: Vec<(Expr, Expression)>,
    partial_aggregation: PartialAggregation,
    /// The build-side tables of anti joins. Above the join, their columns are NULL.
    null_range_indexes: Vec<i32>,
    /// The operand of the innermost `CASE operand WHEN`.
    case_operand: Option<Expression>,
    /// Whether the current expression is in a branch that PostgreSQL may never evaluate.
    is_conditional: bool,
    /// The number of expressions that enclose the current one.
    depth: usize,
    /// Whether an expression translated so far can raise an error.
    can_raise_error: bool,
}

impl Translator {
    fn is_planning(&self) -> bool {
        self.runtime_values.is_none()
    }

    /// Returns the value of a constant or a run-time constant, or `None` if it is NULL.
    fn get_constant_value(&mut self, node: Expr) -> Result<Option<pg_sys::Datum>, Unsupported> {
        if let Some(constant) = node.downcast::<pg_sys::Const>() {
            return Ok((!constant.constisnull).then_some(constant.constvalue));
        }
        if !node.is_runtime_constant() {
            return Err(Unsupported::new(
                "a pattern, list, unit or scale that varies by row",
            ));
        }
        // Evaluating a subquery in advance could raise an error that the row path never raises.
        if self.is_conditional && node.contains(Expr::is_executor_parameter) {
            return Err(Unsupported::new(
                "a subquery or outer reference in a conditional branch",
            ));
        }
        let index = insert_unique(&mut self.runtime_constants, node);
        match &self.runtime_values {
            None => Ok(None),
            Some(values) => (values.get(index).copied())
                .ok_or_else(|| Unsupported::new("a function that changed since planning")),
        }
    }

    /// The plan returns `outputs`, which are outputs of `fragment`, and possibly further sort keys.
    fn translate_fragment(
        &mut self,
        fragment: &Fragment,
        outputs: &[Expr],
    ) -> Result<Plan, Unsupported> {
        let mut plan = match &fragment.grouping {
            Some(grouping) => self.translate_grouping(&fragment.source, grouping)?,
            None => {
                let required_columns = list_columns(&fragment.list_row_expressions(outputs));
                self.translate_source(&fragment.source, &required_columns)?
            }
        };
        let mut expressions = self.translate_expressions(outputs)?;
        let top_n = match &fragment.top_n {
            Some(top_n) => self.translate_top_n(top_n, &mut expressions)?,
            None => None,
        };
        let is_identity = matches!(&plan, Plan::Aggregate { keys, aggregates, .. }
            if (0..keys.len() + aggregates.len()).map(Expression::Column).eq(expressions.iter().cloned()));
        if !is_identity {
            plan = Plan::Project {
                input: Box::new(plan),
                expressions,
            };
        }
        Ok(match top_n {
            Some((keys, row_count)) => Plan::TopN {
                input: Box::new(plan),
                keys,
                row_count,
            },
            None => plan,
        })
    }
}

/// Returns the user columns that `expressions` read.
fn list_columns<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Vec<ColumnId> {
    let mut columns = Vec::new();
    for expression in expressions {
        expression.walk(|node| {
            if let Some(var) = node
                .downcast::<pg_sys::Var>()
                .filter(|var| var.varattno > 0)
            {
                let column = ColumnId {
                    range_index: var.varno,
                    attribute_number: var.varattno,
                };
                insert_unique(&mut columns, column);
            }
            true
        });
    }
    columns
}

/// Checks that scan nodes can evaluate `predicate`, and returns whether it can raise an error.
pub fn check_predicate(predicate: Expr) -> Result<bool, Unsupported> {
    let mut translator = Translator {
        input_columns: list_columns([&predicate]),
        ..Translator::default()
    };
    translator.translate_expression(predicate)?;
    Ok(translator.can_raise_error)
}

pub fn check_relation_count(relation_count: usize) -> Result<(), Unsupported> {
    match relation_count {
        ..=MAX_RELATION_COUNT => Ok(()),
        _ => Err(Unsupported::new(format!(
            "plans with more than {MAX_RELATION_COUNT} tables and subqueries"
        ))),
    }
}

/// Checks that scan nodes can evaluate `fragment`, and sets `runtime_constants` and
/// `can_raise_error`.
pub fn check_fragment(mut fragment: Fragment) -> Result<Fragment, Unsupported> {
    check_relation_count(fragment.count_relations())?;
    let mut translator = Translator::default();
    translator.translate_fragment(&fragment, &fragment.outputs)?;
    fragment.can_raise_error = translator.can_raise_error;
    fragment.runtime_constants = translator.runtime_constants;
    Ok(fragment)
}

/// # Safety
/// `runtime_values` must be the values of the fragment's run-time constants, with `None` for NULL.
pub unsafe fn translate_fragment(
    fragment: &Fragment,
    runtime_values: Vec<Option<pg_sys::Datum>>,
) -> Result<Plan, Unsupported> {
    let mut translator = Translator {
        runtime_constants: fragment.runtime_constants.clone(),
        runtime_values: Some(runtime_values),
        ..Translator::default()
    };
    translator.translate_fragment(fragment, &fragment.outputs)
}
