//! Runs a fragment on one node.

use lakeshared_expression::error::{create_invalid_data_error, create_invalid_plan_error};
use lakeshared_expression::scalar::RefusalRisk;
use lakeshared_plan::ScanError;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::{map_items, run_blocking};

use crate::aggregate::{AggregationPlan, PartialMerger, stream_partial_results};
use crate::chunk::{Chunk, check_columns};
use crate::exchange::{Part, materialize_rows};
use crate::expanded_columns::ExpandedColumns;
use crate::fragment::{Input, Mode, compile_root, split_top_n};
use crate::integer_set::IntegerSetPlan;
use crate::join::{BuildSide, JoinTable};
use crate::pipeline::{MorselList, Pipeline};
use crate::plan_compiler::{CompiledPlan, Source};
use crate::row_output::{collect_rows, stream_rows};
use crate::top_n::select_top_rows;
use crate::window::{list_window_morsels, split_ranges};
use crate::{Fragment, FragmentOutput, Morsel, Result, TableSource};

/// Runs `fragment`, whose stored inputs have been fetched, on the rows of `source`, and passes any
/// number of outputs to `sink`. An error from `sink` stops the fragment and is returned. `sink`
/// runs in a core's slot, so it should wait only inside `run_blocking`.
pub fn execute_fragment(
    fragment: &Fragment,
    source: &dyn TableSource,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
) -> Result<()> {
    context.run_scheduled(|| run_operators(fragment, source, context, sink))
}

fn run_operators(
    fragment: &Fragment,
    source: &dyn TableSource,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
) -> Result<()> {
    let mut send_part = |grouping_index, part| {
        context.check_cancellation()?;
        sink(FragmentOutput {
            grouping_index,
            part,
        })
    };
    let mut send_chunk = |chunk| send_part(0, Part::from_chunk(chunk, 0));
    let (plan, top_n) = split_top_n(&fragment.plan);
    let expanded_columns = ExpandedColumns::from_root(&fragment.plan, &fragment.mode);
    let (plan, aggregation) = compile_root(plan, &expanded_columns)?;
    let mut input_reservation = context.create_reservation();
    input_reservation.grow(fragment.count_input_bytes())?;
    match (&fragment.mode, &aggregation) {
        (Mode::Copy, _) => {
            let mut parts = fragment.inputs.iter().flat_map(|input| &input.parts);
            return parts.try_for_each(|part| {
                send_part(0, Part::from_chunk(part.get_chunk()?, part.partition_index))
            });
        }
        (Mode::Merge, Some(aggregation)) => {
            return merge_inputs(fragment, aggregation, context, &mut send_chunk);
        }
        _ => {}
    }
    let items = select_morsels(fragment, load_morsels(fragment, &plan, source, context)?)?;
    if items.is_empty() {
        return Ok(());
    }
    let row_count = items.iter().map(|(_, morsel)| morsel.row_count).sum();
    let build_table = |build_side| build_join_table(fragment, build_side, row_count, context);
    let join_tables = (plan.build_sides.iter().map(build_table)).collect::<Result<Vec<_>>>()?;
    let morsels = MorselList {
        items,
        join_tables: &join_tables,
        context,
    };
    let types = &plan.output_types;
    match (&fragment.mode, &aggregation, top_n) {
        (Mode::Check(_), ..) => check_for_refusal(&morsels),
        (Mode::Materialize(layout), None, None) => {
            materialize_rows(&morsels, types, layout, &mut |part| send_part(0, part))
        }
        (Mode::CollectSets { keys, arguments }, None, None) => {
            IntegerSetPlan::compile(types, keys, arguments)?
                .collect_sets(&morsels, &mut |index, chunk| {
                    send_part(index, Part::from_chunk(chunk, 0))
                })
        }
        (&Mode::CollectRows(limits), None, None) => {
            collect_rows(&morsels, types, limits, &mut |index, chunk| {
                send_part(index, Part::from_chunk(chunk, 0))
            })
        }
        (Mode::SplitRanges, None, None) => {
            split_ranges(&morsels, types, &mut |part| send_part(0, part))
        }
        (Mode::Execute, None, None) => stream_rows(&morsels, types, &mut send_chunk),
        (Mode::Execute, None, Some(top_n)) => send_chunk(select_top_rows(top_n, types, &morsels)?),
        (Mode::Execute, Some(aggregation), None) => stream_partial_results(
            aggregation,
            &morsels,
            fragment.is_output_local,
            &mut |grouping_index, chunk| send_part(grouping_index, Part::from_chunk(chunk, 0)),
        ),
        (mode, ..) => Err(create_invalid_plan_error(format!(
            "the root does not fit {mode:?}"
        ))),
    }?;
    // The tasks of a partitioned join would each keep their own table.
    if (plan.pipelines.iter()).any(|pipeline| matches!(pipeline.source, Source::Scan(..))) {
        for (build_side, table) in plan.build_sides.iter().zip(join_tables) {
            let input = fragment.find_input(build_side.input_index)?;
            input.table_cache.store_table(table, context);
        }
    }
    Ok(())
}

fn list_chunks(input: &Input) -> Result<Vec<Chunk>> {
    input.parts.iter().map(Part::get_chunk).collect()
}

fn merge_inputs(
    fragment: &Fragment,
    aggregation: &AggregationPlan,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let mut merger = PartialMerger::new(aggregation, context);
    for index in 0..aggregation.partial_groupings.len() {
        for chunk in list_chunks(fragment.find_input(Some(index))?)? {
            merger.add_chunk(index, chunk)?;
        }
    }
    merger.finish(sink)
}

type MorselItems<'a> = Vec<(&'a Pipeline, Morsel)>;

fn load_morsels<'a>(
    fragment: &Fragment,
    plan: &'a CompiledPlan<'_>,
    source: &dyn TableSource,
    context: &ExecutionContext,
) -> Result<MorselItems<'a>> {
    let scans: Vec<_> = (plan.pipelines.iter())
        .filter_map(|pipeline| match pipeline.source {
            Source::Scan(scan, predicates) => Some((scan, predicates)),
            Source::Input(_) | Source::Window(..) => None,
        })
        .collect();
    let (mut items, mut scan_count) = (Vec::new(), 0);
    for pipeline in &plan.pipelines {
        let morsels = match pipeline.source {
            Source::Scan(scan, predicates) => {
                run_blocking(|| source.prefetch_scans(&scans[scan_count..]));
                scan_count += 1;
                run_blocking(|| source.get_morsels(scan, predicates))?
            }
            Source::Window(input, window) => list_window_morsels(fragment, input, window, context)?,
            Source::Input(index) => {
                let chunks = list_chunks(fragment.find_input(index)?)?;
                chunks.into_iter().map(Chunk::into_morsel).collect()
            }
        };
        for morsel in morsels {
            if morsel.deferred.is_none() {
                check_columns(&morsel.columns, morsel.row_count, &pipeline.source_types)?;
            }
            if (morsel.visibility.as_ref()).is_some_and(|bits| bits.len() != morsel.row_count) {
                return Err(create_invalid_data_error(
                    "the visibility length differs from row_count",
                ));
            }
            items.push((&pipeline.pipeline, morsel));
        }
    }
    Ok(items)
}

/// Keeps the morsels that the fragment's mode has to evaluate.
fn select_morsels<'a>(fragment: &Fragment, mut items: MorselItems<'a>) -> Result<MorselItems<'a>> {
    match fragment.mode {
        Mode::Check(RefusalRisk::None) => items.clear(),
        Mode::Check(RefusalRisk::ToastPointers) => {
            for part in fragment.inputs.iter().flat_map(|input| &input.parts) {
                if part.get_chunk()?.into_morsel().may_have_external_datums() {
                    return Ok(items);
                }
            }
            items.retain(|(_, morsel)| morsel.may_have_external_datums());
        }
        _ => {}
    }
    Ok(items)
}

fn build_join_table(
    fragment: &Fragment,
    build_side: &BuildSide,
    probe_row_count: usize,
    context: &ExecutionContext,
) -> Result<JoinTable> {
    let input = fragment.find_input(build_side.input_index)?;
    if let Some(table) = input.table_cache.take_table(context)? {
        return Ok(table);
    }
    let chunks = list_chunks(input)?;
    (chunks.iter()).try_for_each(|chunk| chunk.check_types(&build_side.types))?;
    JoinTable::build(
        build_side,
        &chunks,
        &input.used_columns,
        probe_row_count,
        context,
    )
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
