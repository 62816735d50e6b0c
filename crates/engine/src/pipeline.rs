//! Compiles filters, projections and joins, and pushes morsels through them.

use std::sync::Arc;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::{DataType, Expression, JoinKind, Plan, TableScan};

use crate::batch::{Batch, BatchColumn, split_into_batches};
use crate::error::{check_depth, create_invalid_plan_error};
use crate::expression::{
    ExpressionCompiler, Predicate, RefusalRisk, Scalar, apply_predicates, check_compatible,
    list_types,
};
use crate::fragment::compile_root;
use crate::join::{JoinProbe, JoinTable};
use crate::vector::Rows;
use crate::{ExecutionContext, Morsel, Result};

/// The operators of a plan down to its scans or its aggregation, without build sides.
#[derive(Default)]
pub struct CompiledPlan<'p> {
    /// One pipeline for each scan, or one without a scan for the rows of an aggregation. Their
    /// outputs are concatenated.
    pub pipelines: Vec<(Option<&'p TableScan>, Pipeline)>,
    pub output_types: Vec<DataType>,
    /// Indexed by [`JoinProbe::table_index`].
    pub build_sides: Vec<BuildSide<'p>>,
    pub refusal_risk: RefusalRisk,
    /// The number of operators above the one that is being compiled.
    depth: usize,
}

pub struct BuildSide<'p> {
    pub plan: &'p Plan,
    pub types: Vec<DataType>,
    pub keys: Vec<Scalar>,
    /// Whether a row of NULLs follows the gathered rows.
    pub has_null_row: bool,
}

/// The operators between one scan and the output.
#[derive(Default)]
pub struct Pipeline {
    /// Leading predicates that run on a whole morsel before it is split into batches.
    morsel_predicates: Vec<Predicate>,
    /// The predicates of the filter directly above the scan, with which the source can prune.
    pub scan_predicates: Vec<Expression>,
    operators: Vec<Arc<Operator>>,
}

enum Operator {
    Filter(Vec<Predicate>),
    Project(Vec<Scalar>),
    Join(JoinProbe),
}

impl<'p> CompiledPlan<'p> {
    pub fn compile(plan: &'p Plan) -> Result<CompiledPlan<'p>> {
        CompiledPlan::compile_at_depth(plan, 0)
    }

    fn compile_at_depth(plan: &'p Plan, depth: usize) -> Result<CompiledPlan<'p>> {
        let mut compiled = CompiledPlan {
            depth,
            ..CompiledPlan::default()
        };
        compiled.output_types = compiled.add_plan(plan)?;
        Ok(compiled)
    }

    /// Appends the pipelines of `plan` and returns its output types.
    fn add_plan(&mut self, plan: &'p Plan) -> Result<Vec<DataType>> {
        check_depth(self.depth)?;
        self.depth += 1;
        let output_types = self.add_operator(plan)?;
        self.depth -= 1;
        Ok(output_types)
    }

    fn add_operator(&mut self, plan: &'p Plan) -> Result<Vec<DataType>> {
        let first_pipeline = self.pipelines.len();
        let (operator, output_types) = match plan {
            Plan::Scan(scan) => {
                self.pipelines.push((Some(scan), Pipeline::default()));
                return Ok(list_scan_types(scan));
            }
            Plan::Append(inputs) => return self.add_inputs(inputs),
            Plan::Filter { input, predicates } => {
                let types = self.add_plan(input)?;
                if let Plan::Scan(_) = **input {
                    self.pipelines[first_pipeline].1.scan_predicates = predicates.clone();
                }
                let mut predicates =
                    self.compile_over(&types, |compiler| compiler.compile_predicates(predicates))?;
                if let [(_, pipeline)] = &mut self.pipelines[first_pipeline..]
                    && pipeline.operators.is_empty()
                {
                    let leading_count = predicates
                        .iter()
                        .take_while(|predicate| predicate.runs_on_codes())
                        .count();
                    pipeline
                        .morsel_predicates
                        .extend(predicates.drain(..leading_count));
                }
                if predicates.is_empty() {
                    return Ok(types);
                }
                (Operator::Filter(predicates), types)
            }
            Plan::Project { input, expressions } => {
                let input_types = self.add_plan(input)?;
                let scalars = self.compile_over(&input_types, |compiler| {
                    compiler.compile_scalars(expressions)
                })?;
                let types = list_types(&scalars);
                (Operator::Project(scalars), types)
            }
            Plan::HashJoin {
                kind,
                probe,
                build,
                keys,
                conditions,
            } => {
                let probe_types = self.add_plan(probe)?;
                self.compile_join(*kind, probe_types, build, keys, conditions)?
            }
            Plan::Aggregate { .. } => {
                self.pipelines.push((None, Pipeline::default()));
                let aggregation = compile_root(plan)?.1.expect("the plan is an aggregation");
                return Ok(aggregation.final_grouping.list_output_types());
            }
            Plan::Values { .. } | Plan::Intermediate { .. } => {
                return Err(lakeshared_plan::ScanError::Refused("constant rows".into()));
            }
            Plan::TopN { .. } => return Err(create_invalid_plan_error("TopN is not the root")),
        };
        let operator = Arc::new(operator);
        for (_, pipeline) in &mut self.pipelines[first_pipeline..] {
            pipeline.operators.push(operator.clone());
        }
        Ok(output_types)
    }

    fn add_inputs(&mut self, inputs: &'p [Plan]) -> Result<Vec<DataType>> {
        let mut input_types = inputs
            .iter()
            .map(|input| self.add_plan(input))
            .collect::<Result<Vec<_>>>()?;
        input_types.dedup();
        if input_types.len() > 1 {
            return Err(create_invalid_plan_error(
                "the inputs of Append have different types",
            ));
        }
        Ok(input_types.pop().unwrap_or_default())
    }

    fn compile_join(
        &mut self,
        kind: JoinKind,
        probe_types: Vec<DataType>,
        build: &'p Plan,
        keys: &[(Expression, Expression)],
        conditions: &[Expression],
    ) -> Result<(Operator, Vec<DataType>)> {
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
        let conditions = self.compile_over(&pair_types, |compiler| {
            compiler.compile_predicates(conditions)
        })?;
        let probe = JoinProbe {
            kind,
            keys: probe_keys,
            conditions,
            table_index: self.build_sides.len(),
        };
        self.build_sides.push(BuildSide {
            plan: build,
            types: build_types,
            keys: build_keys,
            has_null_row: kind == JoinKind::Left,
        });
        let output_types = match kind {
            JoinKind::Inner | JoinKind::Left => pair_types,
            JoinKind::Semi | JoinKind::Anti => probe_types,
            _ => {
                return Err(lakeshared_plan::ScanError::Refused(format!(
                    "{kind:?} join"
                )));
            }
        };
        Ok((Operator::Join(probe), output_types))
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

pub fn list_scan_types(scan: &TableScan) -> Vec<DataType> {
    scan.columns.iter().map(|column| column.data_type).collect()
}

/// Morsels, each with the pipeline that it enters.
pub struct MorselList<'a> {
    pub items: Vec<(&'a Pipeline, Morsel)>,
    pub join_tables: &'a [JoinTable],
    pub context: &'a ExecutionContext,
}

impl MorselList<'_> {
    pub fn count_rows(&self) -> usize {
        self.items.iter().map(|(_, morsel)| morsel.row_count).sum()
    }

    /// Passes the output of the morsel at `index` to `consume`, in batches that have selected rows.
    pub fn run_morsel(
        &self,
        index: usize,
        consume: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        let (pipeline, morsel) = &self.items[index];
        let morsel = morsel.load()?;
        let visible_rows = match &morsel.visibility {
            Some(visibility) => Bitmap::clone(visibility),
            None => Bitmap::new(morsel.row_count, true),
        };
        let all_rows = Rows::Range {
            start: 0,
            len: morsel.row_count,
        };
        let mut whole_morsel = Batch::from_columns(&morsel.columns, &all_rows, visible_rows);
        apply_predicates(&pipeline.morsel_predicates, &mut whole_morsel)?;
        split_into_batches(&morsel.columns, &whole_morsel.selection, |batch| {
            self.push_batch(&pipeline.operators, batch, &mut |batch| consume(batch))
        })
    }

    fn push_batch<'s>(
        &'s self,
        operators: &[Arc<Operator>],
        batch: Batch<'s>,
        consume: &mut dyn FnMut(Batch<'s>) -> Result<()>,
    ) -> Result<()> {
        if !batch.selection.has_ones() {
            return Ok(());
        }
        self.context.check_cancellation()?;
        let mut batch = batch.compact();
        let Some((operator, later_operators)) = operators.split_first() else {
            return consume(batch);
        };
        let mut push_output = |batch| self.push_batch(later_operators, batch, consume);
        match &**operator {
            Operator::Filter(predicates) => apply_predicates(predicates, &mut batch)?,
            Operator::Project(scalars) => {
                let project = |scalar: &Scalar| match scalar.as_column() {
                    Some(index) => Ok(batch.columns[index].clone()),
                    None => scalar
                        .evaluate(&batch, &batch.selection)
                        .map(BatchColumn::Computed),
                };
                batch.columns = scalars.iter().map(project).collect::<Result<_>>()?;
            }
            Operator::Join(probe) => {
                let table = &self.join_tables[probe.table_index];
                return probe.join_batch(table, batch, self.context, &mut push_output);
            }
        }
        push_output(batch)
    }
}
