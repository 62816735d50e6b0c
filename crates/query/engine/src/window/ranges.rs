//! Outputs sorted ranges as parts whose indexes give their order.

use lakeshared_expression::batch::Batch;
use lakeshared_expression::kernels::build_mask;
use lakeshared_plan::DataType;
use lakeshared_scheduler::stream_items;

use crate::Result;
use crate::chunk::ChunkBuilder;
use crate::exchange::Part;
use crate::pipeline::MorselList;

/// The last of `types` is that of the range. The rows of a range are consecutive in one morsel.
pub fn split_ranges(
    morsels: &MorselList<'_>,
    types: &[DataType],
    sink: &mut dyn FnMut(Part) -> Result<()>,
) -> Result<()> {
    let Some((DataType::Int4, types)) = types.split_last() else {
        return Err(lakeshared_expression::error::create_invalid_plan_error(
            "no range column",
        ));
    };
    let split_morsel = |index| {
        let (mut builder, mut parts, mut range) = (ChunkBuilder::new(types), Vec::new(), 0);
        let mut reservation = morsels.context.create_reservation();
        let mut finish_part = |builder: &mut ChunkBuilder, range: i64| {
            let part = Part::from_chunk(
                builder.take_chunk(),
                (range as usize) << u32::BITS | parts.len(),
            );
            reservation.grow(part.byte_count)?;
            parts.extend((part.row_count > 0).then_some(part));
            Result::Ok(())
        };
        morsels.run_morsel(index, &mut |batch| {
            let ranges = batch.columns[types.len()].get_vector();
            for run in ranges.values.chunk_by(PartialEq::eq) {
                let run_range = run[0];
                if run_range != range || builder.is_full() {
                    finish_part(&mut builder, std::mem::replace(&mut range, run_range))?;
                }
                let mut selection = build_mask(&ranges.values, move |other| other == run_range);
                selection.intersect(&batch.selection);
                builder.append_batch(&Batch {
                    columns: batch.columns.clone(),
                    selection,
                });
            }
            Ok(())
        })?;
        finish_part(&mut builder, range)?;
        Ok((parts, reservation))
    };
    let (morsel_count, row_count) = (morsels.items.len(), morsels.count_rows());
    stream_items(
        morsels.context,
        morsel_count,
        row_count,
        split_morsel,
        &mut |(parts, _reservation)| parts.into_iter().try_for_each(&mut *sink),
    )
}
