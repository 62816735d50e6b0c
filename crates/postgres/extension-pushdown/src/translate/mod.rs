//! Translation of a [`Fragment`] into the plan that scan nodes execute.
//!
//! The same code runs twice. The planner runs it to check a fragment and to find its run-time
//! constants, which it treats as NULL. The executor runs it with their values.

mod aggregate;
mod allowlist;
mod call;
mod collection;
mod comparison;
mod constants;
mod expression;
mod function;
mod grouping;
mod locale;
mod ordering;
mod padded_text;
mod partial_aggregation;
mod pattern;
mod percentile;
mod postgres_aggregate;
mod postgres_function;
mod pruning;
mod regex;
mod semi_join;
mod shared_cte;
mod source;
mod system_columns;
mod table;
mod text_output;
mod time_zone;
mod top_n;
mod unnest;
mod window;

use std::fmt;

use lakeshared_plan::{Expression, Plan};
use pgrx::pg_sys::{self, AttrNumber};

use self::aggregate::check_equality_operator;
pub use self::aggregate::check_grouping_operator;
pub use self::allowlist::{check_utf8_encoding, get_comparison_operator};
use self::constants::MissingValues;
pub use self::constants::{ConstantValue, LocalRows, Translation, translate_fragment};
pub use self::ordering::read_enum_ranks;
use self::partial_aggregation::PartialAggregation;
pub use self::partial_aggregation::is_combinable;
pub use self::postgres_aggregate::read_support_functions;
pub use self::postgres_function::{
    SETTING_NAMES, has_impure_call, is_pure_expression, is_user_function_call, read_setting,
};
pub use self::pruning::{has_only_prunable_constraints, is_prunable_condition};
use self::shared_cte::SharedCtes;
pub use self::source::{build_filter, check_join_key};
pub use self::system_columns::{
    ADDRESS_ATTRIBUTE, LEAF_INDEX_ATTRIBUTE, TABLE_OID_ATTRIBUTE, TUPLE_ID_ATTRIBUTE,
};
use self::system_columns::{WHOLE_ROW_ATTRIBUTE, find_presence_column};
pub use self::table::{copy_constant, has_toast_blocks, open_locked_relation};
pub use self::top_n::{MAX_TOP_ROW_COUNT, check_sort_operator};
pub use self::window::get_rank_kind;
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
    runtime_values: Option<Vec<ConstantValue>>,
    /// Those of `runtime_values` that may prune partitions.
    pruning_values: Vec<ConstantValue>,
    missing_values: MissingValues,
    /// The join inputs whose rows cannot affect the result.
    unreached_inputs: Vec<*const crate::source::Source>,
    /// Whether one of those is being translated. A missing value is then NULL.
    is_unreached: bool,
    /// It is empty during planning.
    local_rows: std::rc::Rc<LocalRows>,
    own_writes: crate::own_writes::OwnWrites,
    /// The whole-row references of the query level whose source is being translated.
    whole_rows: Vec<Expr>,
    /// The input columns of the operator whose expressions are being translated.
    input_columns: Vec<ColumnId>,
    /// Above an aggregation, its keys and aggregates, each with its value in the aggregation's rows.
    group_outputs: Vec<(Expr, Expression)>,
    partial_aggregation: PartialAggregation,
    shared_ctes: SharedCtes,
    /// The field of the grouping whose aggregates are being translated.
    counts_by_bitmaps: bool,
    /// The build-side tables of anti joins. Above the join, their columns are NULL.
    null_range_indexes: Vec<i32>,
    /// The operand of the innermost `CASE operand WHEN`.
    case_operand: Option<Expression>,
    /// The parts of the current outermost expression that the scan nodes' own operators lack.
    kernel_failures: Vec<(Expr, Unsupported)>,
    /// The number of expressions that enclose the current one.
    depth: usize,
    /// Whether an expression translated so far can raise an error.
    can_raise_error: bool,
}

impl Translator {
    fn is_planning(&self) -> bool {
        self.runtime_values.is_none()
    }

    /// The plan returns `outputs`, which are outputs of `fragment`, and possibly further sort keys.
    fn translate_fragment(
        &mut self,
        fragment: &Fragment,
        outputs: &[Expr],
    ) -> Result<Plan, Unsupported> {
        let is_whole_row = |node: Expr| {
            node.downcast::<pg_sys::Var>()
                .is_some_and(|var| var.varattno == WHOLE_ROW_ATTRIBUTE)
        };
        let row_expressions = fragment.list_row_expressions(outputs);
        let whole_rows = row_expressions
            .iter()
            .flat_map(|node| node.find_all(is_whole_row));
        let outer_whole_rows = std::mem::replace(&mut self.whole_rows, whole_rows.collect());
        let mut plan = match &fragment.grouping {
            Some(grouping) => self.translate_grouping(&fragment.source, grouping)?,
            None => self.translate_source(&fragment.source, &list_columns(&row_expressions))?,
        };
        self.whole_rows = outer_whole_rows;
        let results: Vec<_> = (outputs.iter().copied().chain(fragment.list_sort_keys())).collect();
        plan = self.translate_windows(plan, &fragment.windows, &results)?;
        let mut expressions = self.translate_expressions(outputs)?;
        let top_n = match &fragment.top_n {
            Some(top_n) => self.translate_top_n(top_n, &mut expressions)?,
            None => None,
        };
        let sort_keys = self.translate_sort_clauses(&fragment.sort_clauses, &mut expressions)?;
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
            None if sort_keys.is_empty() => plan,
            None => Plan::Sort {
                input: Box::new(plan),
                keys: sort_keys,
                estimated_row_count: fragment.sorted_row_count as usize,
            },
        })
    }
}

/// Returns the columns that `expressions` read.
fn list_columns<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Vec<ColumnId> {
    let mut columns = Vec::new();
    for expression in expressions {
        expression.walk(|node| {
            if let Some(call) = node.downcast::<pg_sys::Aggref>()
                && let Some(column) = find_presence_column(call)
            {
                // SAFETY: The filter is an expression.
                let filter =
                    (!call.aggfilter.is_null()).then(|| unsafe { Expr::new(call.aggfilter) });
                for column in list_columns(&filter).into_iter().chain([column]) {
                    insert_unique(&mut columns, column);
                }
                return false;
            } else if let Some(var) = node.downcast::<pg_sys::Var>() {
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
    (translator.input_columns).retain(|column| column.attribute_number > 0);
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

/// Checks that scan nodes can evaluate `fragment`, and sets `runtime_constants`.
pub fn check_fragment(mut fragment: Fragment) -> Result<Fragment, Unsupported> {
    check_relation_count(fragment.count_relations())?;
    let mut translator = Translator {
        shared_ctes: SharedCtes::from_fragment(&fragment),
        ..Translator::default()
    };
    translator.translate_fragment(&fragment, &fragment.outputs)?;
    fragment.runtime_constants = translator.runtime_constants;
    Ok(fragment)
}
