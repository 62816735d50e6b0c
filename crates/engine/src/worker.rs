//! Runs a fragment on one node.

use std::sync::Arc;

use lakeshared_columnar::Column;
use lakeshared_plan::ScanError;

use crate::aggregate::aggregate_partially;
use crate::chunk::{Chunk, check_columns};
use crate::error::{create_invalid_data_error, create_invalid_plan_error};
use crate::expression::RefusalRisk;
use crate::fragment::{Mode, compile_root, split_top_n};
use crate::join::JoinTable;
use crate::pipeline::{BuildSide, CompiledPlan, MorselList, Pipeline, list_scan_types};
use crate::row_output::stream_rows;
use crate::scheduler::map_items;
use crate::top_n::select_top_rows;
use crate::{ExecutionContext, Fragment, FragmentOutput, Morsel, Result, TableSource};

/// Runs `fragment` on the rows of `source` and passes any number of outputs to `sink`. An error
/// from `sink` stops the fragment and is returned.
pub fn execute_fragment(
    fragment: &Fragment,
    source: &dyn TableSource,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
) -> Result<()> {
    let (plan, top_n) = split_top_n(&fragment.plan);
    let (plan, aggregation) = compile_root(plan)?;
    let mut items = load_morsels(&plan, source)?;
    let has_external_build_rows = || {
        fragment
            .build_sides
            .iter()
            .any(|chunk| has_external_datums(&chunk.columns))
    };
    match fragment.mode {
        Mode::Check(RefusalRisk::None) => return Ok(()),
        Mode::Check(RefusalRisk::ToastPointers) if !has_external_build_rows() => {
            items.retain(|(_, morsel)| morsel.may_have_external_datums())
        }
        Mode::Check(_) | Mode::Execute => {}
    }
    if items.is_empty() {
        return Ok(());
    }
    let join_tables = build_join_tables(&plan.build_sides, &fragment.build_sides, context)?;
    let morsels = MorselList {
        items,
        join_tables: &join_tables,
        context,
    };
    if fragment.mode != Mode::Execute {
        return check_for_refusal(&morsels);
    }
    let Some(aggregation) = aggregation else {
        let mut send_chunk = |chunk| {
            sink(FragmentOutput {
                grouping_index: 0,
                chunk,
            })
        };
        return match top_n {
            Some(top_n) => send_chunk(select_top_rows(top_n, &plan.output_types, &morsels)?),
            None => stream_rows(&morsels, &plan.output_types, &mut send_chunk),
        };
    };
    for (grouping_index, rows) in aggregate_partially(&aggregation, &morsels)?
        .iter()
        .enumerate()
    {
        for chunk in rows.as_slice() {
            sink(FragmentOutput {
                grouping_index,
                chunk: chunk.clone(),
            })?;
        }
    }
    Ok(())
}

fn load_morsels<'a>(
    plan: &'a CompiledPlan<'_>,
    source: &dyn TableSource,
) -> Result<Vec<(&'a Pipeline, Morsel)>> {
    let mut items = Vec::new();
    for (scan, pipeline) in &plan.pipelines {
        let scan = scan
            .ok_or_else(|| create_invalid_plan_error("Aggregate is below a join or an Append"))?;
        let types = list_scan_types(scan);
        for morsel in source.get_morsels(scan, &pipeline.scan_predicates)? {
            if morsel.deferred.is_none() {
                check_columns(&morsel.columns, morsel.row_count, &types)?;
            }
            if morsel
                .visibility
                .as_ref()
                .is_some_and(|visibility| visibility.len() != morsel.row_count)
            {
                return Err(create_invalid_data_error(
                    "the visibility length differs from row_count",
                ));
            }
            items.push((pipeline, morsel));
        }
    }
    Ok(items)
}

fn build_join_tables(
    build_sides: &[BuildSide<'_>],
    chunks: &[Chunk],
    context: &ExecutionContext,
) -> Result<Vec<JoinTable>> {
    if build_sides.len() != chunks.len() {
        return Err(create_invalid_plan_error(
            "the fragment does not have one build side for each join",
        ));
    }
    let total_row_count = chunks.iter().map(|chunk| chunk.row_count).sum();
    map_items(context, chunks.len(), total_row_count, |index| {
        let (build_side, chunk) = (&build_sides[index], &chunks[index]);
        chunk.check_types(&build_side.types)?;
        let row_count = chunk.row_count.checked_sub(build_side.has_null_row.into());
        let row_count = row_count
            .ok_or_else(|| create_invalid_plan_error("a build side lacks its NULL row"))?;
        JoinTable::build(chunk, row_count, &build_side.keys, context)
    })
}

fn has_external_datums(columns: &[Arc<Column>]) -> bool {
    columns.iter().any(|column| column.has_external_datums())
}

/// Evaluates `morsels` and discards their output. SQL errors are left to the real run, which may
/// stop before it reaches them.
fn check_for_refusal(morsels: &MorselList<'_>) -> Result<()> {
    let run_morsel = |index| match morsels.run_morsel(index, &mut |_| Ok(())) {
        Err(ScanError::Sql { .. }) => Ok(()),
        result => result,
    };
    map_items(
        morsels.context,
        morsels.items.len(),
        morsels.count_rows(),
        run_morsel,
    )
    .map(drop)
}
