//! Runs the stages below the root of a plan, and returns what is left as branches.

use std::rc::Rc;

use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_plan::{
    Aggregate, AggregateFunction, DataType, Expression, FoldFunction, Plan, ScanError,
};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use lakeshared_types::Datum;

use super::cache::QueryCache;
use super::stage::{Branch, Relation};
use super::uniqueness::remove_redundant_aggregation;
use super::{FragmentRunner, StageLimits};
use crate::Result;
use crate::chunk::ChunkBuilder;
use crate::exchange::Part;
use crate::fragment::Mode;
use crate::plan_compiler::CompiledPlan;
use crate::top_n::{TopN, TopRows};

pub struct Coordinator<'a> {
    pub runner: &'a mut dyn FragmentRunner,
    pub context: &'a ExecutionContext,
    pub cache: Option<&'a QueryCache>,
    pub limits: StageLimits,
    /// Indexed by `Intermediate::index`. Each use of a relation has its own index.
    pub relations: Vec<Rc<Relation>>,
    /// They cover the inline parts of all relations.
    pub reservations: Vec<Reservation>,
    results: Vec<SubplanResult>,
    /// The windows that have been lowered.
    pub windows: Vec<(Plan, Vec<Branch>)>,
}

/// The rows of a subplan, for its later occurrences.
struct SubplanResult {
    plan: Plan,
    used_columns: Vec<bool>,
    relation: Rc<Relation>,
}

pub fn list_plan_types(plan: &Plan) -> Result<Vec<DataType>> {
    Ok(CompiledPlan::compile(plan)?.output_types)
}

/// Sets the element of `used_columns` for each column that `expressions` read.
pub fn mark_columns<'e>(
    used_columns: &mut [bool],
    expressions: impl IntoIterator<Item = &'e Expression>,
) {
    for expression in expressions {
        expression.visit_columns(&mut |index| used_columns[index] = true);
    }
}

impl<'a> Coordinator<'a> {
    pub fn new(
        runner: &'a mut dyn FragmentRunner,
        context: &'a ExecutionContext,
        cache: Option<&'a QueryCache>,
    ) -> Self {
        Coordinator {
            limits: runner.get_limits(),
            runner,
            context,
            cache,
            relations: Vec::new(),
            reservations: Vec::new(),
            results: Vec::new(),
            windows: Vec::new(),
        }
    }

    /// Returns branches whose concatenated rows are those of `plan`, which has been compiled
    /// without error. Only the `used_columns` of these rows are meaningful.
    pub fn lower_plan(&mut self, plan: &Plan, used_columns: &[bool]) -> Result<Vec<Branch>> {
        let relation = match plan {
            Plan::Scan(_) => {
                return Ok(vec![Branch {
                    plan: plan.clone(),
                    source: None,
                    builds: Vec::new(),
                }]);
            }
            Plan::Append(inputs) => return self.lower_append(inputs, used_columns),
            Plan::Filter { input, predicates } => {
                return self.lower_filter(input, predicates, used_columns);
            }
            Plan::Project { input, expressions } => {
                return self.lower_projection(input, expressions, used_columns);
            }
            Plan::HashJoin { .. } => return self.lower_join(plan, used_columns),
            Plan::Window { input, window } => return self.lower_window(plan, input, window),
            Plan::Unnest { input, unnest } => {
                let mut input_columns = used_columns[..used_columns.len() - 2].to_vec();
                mark_columns(&mut input_columns, [&unnest.array]);
                return self.lower_below(input, &input_columns, |input| Plan::Unnest {
                    input,
                    unnest: unnest.clone(),
                });
            }
            Plan::RankFilter { input, .. } | Plan::Sort { input, .. } => {
                return self.lower_plan(input, used_columns);
            }
            Plan::Intermediate { index, types } => (self.relations.get(*index).cloned())
                .filter(|relation| relation.types == *types)
                .ok_or_else(|| create_invalid_plan_error(format!("no relation {index}")))?,
            Plan::Values { types, rows } => Rc::new(encode_values(types, rows)),
            Plan::Shared(input) => {
                let rows = self.share_input(input, &vec![true; used_columns.len()])?;
                return self.lower_plan(&rows, used_columns);
            }
            Plan::Aggregate { .. } | Plan::TopN { .. } => {
                if let Some(projection) = remove_redundant_aggregation(plan)? {
                    return self.lower_plan(&projection, used_columns);
                }
                self.materialize_plan(plan, used_columns)?
            }
        };
        Ok(vec![self.read_relation(relation)])
    }

    /// Returns the rows of `plan`, of which only `used_columns` are meaningful.
    pub fn materialize_plan(&mut self, plan: &Plan, used_columns: &[bool]) -> Result<Rc<Relation>> {
        let has_used_columns = |result: &SubplanResult| {
            let mut pairs = result.used_columns.iter().zip(used_columns);
            pairs.all(|(&is_present, &is_used)| is_present || !is_used)
        };
        let mut results = self.results.iter();
        if let Some(result) =
            results.find(|result| result.plan == *plan && has_used_columns(result))
        {
            return Ok(result.relation.clone());
        }
        let mut present_columns = vec![true; used_columns.len()];
        let relation = match plan {
            Plan::Aggregate {
                input,
                keys,
                aggregates,
            } => (self.run_cached_aggregation(plan, input, keys, aggregates))
                .map_err(|error| refuse_large_collection(error, aggregates))?,
            &Plan::TopN {
                ref input,
                ref keys,
                row_count,
            } => self.run_top_n(input, TopN { keys, row_count })?,
            _ => {
                present_columns.copy_from_slice(used_columns);
                let branches = self.lower_plan(plan, used_columns)?;
                self.materialize_branches(branches, &list_plan_types(plan)?, used_columns)?
            }
        };
        self.results.push(SubplanResult {
            plan: plan.clone(),
            used_columns: present_columns,
            relation: relation.clone(),
        });
        Ok(relation)
    }

    /// Returns the number of rows of `plan`, if it has been materialized.
    pub fn count_result_rows(&self, plan: &Plan) -> Option<usize> {
        let result = self.results.iter().find(|result| result.plan == *plan)?;
        Some(result.relation.count_rows())
    }

    /// Scans without joins share one branch, so the partitions of a table need only one stage.
    fn lower_append(&mut self, inputs: &[Plan], used_columns: &[bool]) -> Result<Vec<Branch>> {
        let (mut scans, mut branches) = (Vec::new(), Vec::new());
        for input in inputs {
            for branch in self.lower_plan(input, used_columns)? {
                if branch.reads_shards() && branch.builds.is_empty() {
                    scans.push(branch.plan);
                } else {
                    branches.push(branch);
                }
            }
        }
        if !scans.is_empty() {
            let scan_branch = Branch {
                plan: Plan::Append(scans),
                source: None,
                builds: Vec::new(),
            };
            branches.insert(0, scan_branch);
        }
        Ok(branches)
    }

    fn lower_filter(
        &mut self,
        input: &Plan,
        predicates: &[Expression],
        used_columns: &[bool],
    ) -> Result<Vec<Branch>> {
        let mut input_columns = used_columns.to_vec();
        mark_columns(&mut input_columns, predicates);
        self.lower_below(input, &input_columns, |input| Plan::Filter {
            input,
            predicates: predicates.to_vec(),
        })
    }

    /// An unused expression is still evaluated, because it can raise an error.
    fn lower_projection(
        &mut self,
        input: &Plan,
        expressions: &[Expression],
        used_columns: &[bool],
    ) -> Result<Vec<Branch>> {
        let mut input_columns = vec![false; list_plan_types(input)?.len()];
        for (expression, &is_used) in expressions.iter().zip(used_columns) {
            if is_used || !matches!(expression, Expression::Column(_)) {
                mark_columns(&mut input_columns, [expression]);
            }
        }
        self.lower_below(input, &input_columns, |input| Plan::Project {
            input,
            expressions: expressions.to_vec(),
        })
    }

    /// Lowers `input`, and puts the operator from `create_operator` above each branch.
    pub fn lower_below(
        &mut self,
        input: &Plan,
        input_columns: &[bool],
        create_operator: impl Fn(Box<Plan>) -> Plan,
    ) -> Result<Vec<Branch>> {
        let branches = self.lower_plan(input, input_columns)?.into_iter();
        Ok((branches.map(|branch| branch.add_operator(&create_operator))).collect())
    }

    fn run_top_n(&mut self, input: &Plan, top_n: TopN<'_>) -> Result<Rc<Relation>> {
        let types = list_plan_types(input)?;
        let mut rows = TopRows::new(top_n, &types, self.context)?;
        let branches = self.lower_below(input, &vec![true; types.len()], |input| Plan::TopN {
            input,
            keys: top_n.keys.to_vec(),
            row_count: top_n.row_count,
        })?;
        for branch in &branches {
            self.run_branch(branch, Mode::Execute, usize::MAX, &mut |output| {
                let chunk = output.part.get_chunk()?;
                chunk.check_types(&types)?;
                rows.add_chunk(&chunk)
            })
            // The candidate rows can also take the memory that the next input needs.
            .map_err(|error| {
                match lakeshared_scheduler::is_memory_limit_error(&error) {
                    true => top_n.create_memory_refusal(),
                    false => error,
                }
            })?;
        }
        let parts = vec![Part::from_chunk(rows.take_sorted_rows()?, 0)];
        Ok(Rc::new(Relation { types, parts }))
    }
}

/// The rows that one group collects cannot spill, as they can in PostgreSQL.
fn refuse_large_collection(error: ScanError, aggregates: &[Aggregate]) -> ScanError {
    let function = AggregateFunction::Fold(FoldFunction::Concatenate);
    if lakeshared_scheduler::is_memory_limit_error(&error)
        && aggregates.iter().any(|call| call.function == function)
    {
        return ScanError::Refused("the values of a group exceed the query's memory".to_owned());
    }
    error
}

fn encode_values(types: &[DataType], rows: &[Vec<Datum>]) -> Relation {
    let mut builder = ChunkBuilder::new(types);
    builder.row_count = rows.len();
    for (index, column) in builder.columns.iter_mut().enumerate() {
        rows.iter().for_each(|row| column.push_datum(&row[index]));
    }
    Relation {
        types: types.to_vec(),
        parts: vec![Part::from_chunk(builder.take_chunk(), 0)],
    }
}
