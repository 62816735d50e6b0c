//! Checks the types of a plan, and compiles its filters, projections and joins into pipelines.

use std::sync::Arc;

use lakeshared_expression::error::{check_depth, create_invalid_plan_error};
use lakeshared_expression::scalar::{
    ExpressionCompiler, Predicate, RefusalRisk, Scalar, check_compatible, list_types,
};
use lakeshared_plan::{DataType, Expression, JoinKind, Plan, TableScan, Window};
use lakeshared_types::Datum;

use crate::Result;
use crate::aggregate::AggregationPlan;
use crate::expanded_columns::ExpandedColumns;
use crate::join::{BuildSide, JoinProbe, RangeOperands, get_integer_column};
use crate::pipeline::{KeyFilter, Operator, Pipeline};
use crate::window::{RankFilter, list_window_types};

/// The operators of a plan down to the sources of its rows, without build sides.
#[derive(Default)]
pub struct CompiledPlan<'p> {
    /// Their outputs are concatenated.
    pub pipelines: Vec<SourcePipeline<'p>>,
    pub output_types: Vec<DataType>,
    /// Indexed by [`JoinProbe::table_index`].
    pub build_sides: Vec<BuildSide>,
    pub refusal_risk: RefusalRisk,
    /// The number of operators above the one that is being compiled.
    depth: usize,
}

pub struct SourcePipeline<'p> {
    pub source: Source<'p>,
    pub source_types: Vec<DataType>,
    pub pipeline: Pipeline,
    /// For each output column, the source column that it repeats.
    source_columns: Vec<Option<usize>>,
}

pub enum Source<'p> {
    /// The predicates are those of a filter directly above the scan.
    Scan(&'p TableScan, &'p [Expression]),
    /// The index of an `Intermediate`, or `None` for an operator that needs its own stage.
    Input(Option<usize>),
    /// The input of a window, and that window.
    Window(&'p Plan, &'p Window),
}

impl<'p> CompiledPlan<'p> {
    pub fn compile(plan: &'p Plan) -> Result<CompiledPlan<'p>> {
        CompiledPlan::compile_at_depth(plan, 0)
    }

    fn compile_at_depth(plan: &'p Plan, depth: usize) -> Result<CompiledPlan<'p>> {
        CompiledPlan::compile_for_consumer(plan, depth, &ExpandedColumns::All)
    }

    /// `plan` is below `depth` operators, and the consumer of its output expands `expanded_columns`.
    pub fn compile_for_consumer(
        plan: &'p Plan,
        depth: usize,
        expanded_columns: &ExpandedColumns,
    ) -> Result<CompiledPlan<'p>> {
        let mut compiled = CompiledPlan {
            depth,
            ..CompiledPlan::default()
        };
        compiled.output_types = compiled.add_plan(plan, expanded_columns)?;
        // With a lower risk, no check precedes the first row, so a refusal could come too late.
        for source in &mut compiled.pipelines {
            source.pipeline.splits_batches = compiled.refusal_risk != RefusalRisk::AnyValue;
        }
        Ok(compiled)
    }

    /// Appends the pipelines of `plan` and returns its output types.
    fn add_plan(
        &mut self,
        plan: &'p Plan,
        expanded_outputs: &ExpandedColumns,
    ) -> Result<Vec<DataType>> {
        check_depth(self.depth)?;
        self.depth += 1;
        let first_pipeline = self.pipelines.len();
        let expanded_inputs = &expanded_outputs.map_to_input(plan);
        let output_types = match plan {
            Plan::Append(inputs) => self.add_inputs(inputs, expanded_inputs),
            Plan::Filter { input, predicates } => {
                self.add_filter(input, predicates, expanded_inputs)
            }
            Plan::Project { input, expressions } => {
                self.add_projection(input, expressions, expanded_inputs)
            }
            Plan::HashJoin {
                kind,
                probe,
                build,
                keys,
                conditions,
            } => {
                let probe_types = self.add_plan(probe, expanded_inputs)?;
                let (probe, types) =
                    self.add_join(first_pipeline, *kind, probe_types, build, keys, conditions)?;
                self.push_operator(
                    first_pipeline,
                    Operator::Join(probe, expanded_outputs.clone()),
                );
                Ok(types)
            }
            Plan::RankFilter { input, window } => {
                let types = self.add_plan(input, expanded_inputs)?;
                let filter = RankFilter::compile(window, &types)?;
                self.push_operator(first_pipeline, Operator::RankFilter(filter));
                Ok(types)
            }
            Plan::Unnest { input, unnest } => {
                let types = self.add_plan(input, expanded_inputs)?;
                let array =
                    self.compile_over(&types, |compiler| compiler.compile_scalar(&unnest.array))?;
                self.refusal_risk = self.refusal_risk.max(RefusalRisk::ToastPointers);
                let operator = Operator::Unnest(unnest.clone(), array, expanded_outputs.clone());
                self.push_operator(first_pipeline, operator);
                Ok([types, vec![unnest.element_type, DataType::Int8]].concat())
            }
            _ => self.add_source(plan),
        };
        self.depth -= 1;
        output_types
    }

    fn add_source(&mut self, plan: &'p Plan) -> Result<Vec<DataType>> {
        let (source, types) = match plan {
            Plan::Scan(scan) => {
                let types = scan.columns.iter().map(|column| column.data_type);
                (Source::Scan(scan, &[]), types.collect())
            }
            Plan::Intermediate { index, types } => (Source::Input(Some(*index)), types.clone()),
            Plan::Values { types, rows } => (Source::Input(None), check_values(types, rows)?),
            Plan::Aggregate {
                input,
                keys,
                aggregates,
            } => {
                let types = CompiledPlan::compile_at_depth(input, self.depth)?.output_types;
                let aggregation = AggregationPlan::compile(&types, keys, aggregates)?;
                (
                    Source::Input(None),
                    aggregation.final_grouping.list_output_types(),
                )
            }
            Plan::Window { input, window } => {
                let types = CompiledPlan::compile_at_depth(input, self.depth)?.output_types;
                (
                    Source::Window(input, window),
                    list_window_types(window, &types)?,
                )
            }
            Plan::TopN { input, .. } | Plan::Sort { input, .. } | Plan::Shared(input) => {
                let types = CompiledPlan::compile_at_depth(input, self.depth)?.output_types;
                (Source::Input(None), types)
            }
            _ => return Err(create_invalid_plan_error("the operator is not a source")),
        };
        self.pipelines.push(SourcePipeline {
            source,
            source_types: types.clone(),
            pipeline: Pipeline::default(),
            source_columns: (0..types.len()).map(Some).collect(),
        });
        Ok(types)
    }

    fn add_inputs(
        &mut self,
        inputs: &'p [Plan],
        expanded_inputs: &ExpandedColumns,
    ) -> Result<Vec<DataType>> {
        let mut input_types = inputs
            .iter()
            .map(|input| self.add_plan(input, expanded_inputs))
            .collect::<Result<Vec<_>>>()?;
        input_types.dedup();
        if input_types.len() > 1 {
            return Err(create_invalid_plan_error(
                "the inputs of Append have different types",
            ));
        }
        Ok(input_types.pop().unwrap_or_default())
    }

    fn add_filter(
        &mut self,
        input: &'p Plan,
        expressions: &'p [Expression],
        expanded_inputs: &ExpandedColumns,
    ) -> Result<Vec<DataType>> {
        let first_pipeline = self.pipelines.len();
        let types = self.add_plan(input, expanded_inputs)?;
        let mut predicates =
            self.compile_over(&types, |compiler| compiler.compile_predicates(expressions))?;
        if let [only] = &mut self.pipelines[first_pipeline..]
            && only.pipeline.operators.is_empty()
        {
            if let Source::Scan(_, scan_predicates @ []) = &mut only.source {
                *scan_predicates = expressions;
            }
            let leading = predicates
                .iter()
                .take_while(|predicate| predicate.runs_on_codes());
            let mut leading: Vec<Predicate> = predicates.drain(..leading.count()).collect();
            // The order of predicates that cannot fail is irrelevant.
            let movable = predicates
                .iter()
                .take_while(|predicate| is_infallible(predicate));
            let movable_count = movable.count();
            leading.extend(
                predicates.extract_if(..movable_count, |predicate| predicate.runs_on_codes()),
            );
            only.pipeline.morsel_predicates.extend(leading);
        }
        if !predicates.is_empty() {
            self.push_operator(first_pipeline, Operator::Filter(predicates));
        }
        Ok(types)
    }

    fn add_projection(
        &mut self,
        input: &'p Plan,
        expressions: &[Expression],
        expanded_inputs: &ExpandedColumns,
    ) -> Result<Vec<DataType>> {
        let first_pipeline = self.pipelines.len();
        let input_types = self.add_plan(input, expanded_inputs)?;
        let scalars = self.compile_over(&input_types, |compiler| {
            compiler.compile_scalars(expressions)
        })?;
        for pipeline in &mut self.pipelines[first_pipeline..] {
            let columns = scalars
                .iter()
                .map(|scalar| pipeline.find_source_column(scalar));
            pipeline.source_columns = columns.collect();
        }
        let types = list_types(&scalars);
        self.push_operator(first_pipeline, Operator::Project(scalars));
        Ok(types)
    }

    /// Returns the join's operator and output types. The probe input's pipelines start at `first_pipeline`.
    fn add_join(
        &mut self,
        first_pipeline: usize,
        kind: JoinKind,
        probe_types: Vec<DataType>,
        build: &'p Plan,
        keys: &[(Expression, Expression)],
        conditions: &[Expression],
    ) -> Result<(JoinProbe, Vec<DataType>)> {
        use JoinKind::*;
        let is_valid = match kind {
            NullAwareMark => keys.len() == 1 && conditions.is_empty(),
            InnerFirstMark => conditions.is_empty(),
            _ => true,
        };
        if !is_valid {
            return Err(create_invalid_plan_error(format!(
                "{kind:?} with {} keys and {} conditions",
                keys.len(),
                conditions.len()
            )));
        }
        let build_types = CompiledPlan::compile_at_depth(build, self.depth)?.output_types;
        let (mut probe_keys, mut build_keys) = (Vec::new(), Vec::new());
        for (probe_key, build_key) in keys {
            let probe_key = self.compile_over(&probe_types, |compiler| {
                compiler.compile_comparable(probe_key)
            })?;
            let build_key = ExpressionCompiler::new(&build_types).compile_comparable(build_key)?;
            check_compatible(probe_key.data_type, build_key.data_type)?;
            probe_keys.push(probe_key);
            build_keys.push(build_key);
        }
        let pair_types = [probe_types.as_slice(), &build_types].concat();
        let probe = JoinProbe {
            kind,
            keys: probe_keys,
            conditions: self.compile_over(&pair_types, |compiler| {
                compiler.compile_predicates(conditions)
            })?,
            table_index: self.build_sides.len(),
        };
        for pipeline in &mut self.pipelines[first_pipeline..] {
            pipeline.add_key_filter(&probe);
            if kind == RightSemi {
                pipeline.source_columns.clear();
            }
        }
        let range_operands = RangeOperands::compile(conditions, &pair_types, probe_types.len())?;
        let output_types = match kind {
            Inner | Left | Right | Full => pair_types,
            InnerFirstMark => [pair_types, vec![DataType::Bool]].concat(),
            Semi | Anti => probe_types,
            RightSemi | RightAnti => build_types.clone(),
            Mark | NullAwareMark => [probe_types, vec![DataType::Bool]].concat(),
        };
        self.build_sides.push(BuildSide {
            input_index: match build {
                &Plan::Intermediate { index, .. } => Some(index),
                _ => None,
            },
            types: build_types,
            keys: build_keys,
            needs_rows: probe.needs_build_rows(),
            has_null_row: kind == Left,
            tracks_matches: kind == RightSemi,
            range_operands: range_operands.map(Arc::new),
        });
        Ok((probe, output_types))
    }

    fn push_operator(&mut self, first_pipeline: usize, operator: Operator) {
        let operator = Arc::new(operator);
        for source in &mut self.pipelines[first_pipeline..] {
            source.pipeline.operators.push(operator.clone());
        }
    }

    fn compile_over<T>(
        &mut self,
        input_types: &[DataType],
        compile: impl FnOnce(&ExpressionCompiler<'_>) -> Result<T>,
    ) -> Result<T> {
        let compiler = ExpressionCompiler::new(input_types);
        let compiled = compile(&compiler)?;
        self.refusal_risk = self.refusal_risk.max(compiler.get_refusal_risk());
        Ok(compiled)
    }
}

impl SourcePipeline<'_> {
    fn find_source_column(&self, scalar: &Scalar) -> Option<usize> {
        *self.source_columns.get(scalar.as_column()?)?
    }

    fn add_key_filter(&mut self, probe: &JoinProbe) {
        if !probe.is_inner() && !matches!(probe.kind, JoinKind::Semi | JoinKind::RightSemi) {
            return;
        }
        let find_column = |key| *self.source_columns.get(get_integer_column(key)?)?;
        self.pipeline.key_filters.push(KeyFilter {
            table_index: probe.table_index,
            column_indexes: probe.keys.iter().map(find_column).collect(),
        });
    }
}

/// Returns true only if `predicate` raises no error and refuses no value.
fn is_infallible(predicate: &Predicate) -> bool {
    let is_word = |scalar| get_integer_column(scalar).is_some();
    match predicate {
        Predicate::Test { operand, .. } => is_word(operand),
        Predicate::Compare { left, right, .. } => is_word(left) && is_word(right),
        _ => false,
    }
}

/// Returns `types` if each of `rows` has one datum of each.
fn check_values(types: &[DataType], rows: &[Vec<Datum>]) -> Result<Vec<DataType>> {
    let compiler = ExpressionCompiler::new(&[]);
    for row in rows {
        if row.len() != types.len() {
            return Err(create_invalid_plan_error(format!(
                "a row of Values has {} datums for {} types",
                row.len(),
                types.len()
            )));
        }
        for (&data_type, value) in types.iter().zip(row) {
            let value = value.clone();
            compiler.compile_scalar(&Expression::Constant { data_type, value })?;
        }
    }
    Ok(types.to_vec())
}
