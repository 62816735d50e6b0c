//! Merging of log files.

use std::collections::BTreeSet;

use lakeshared_types::{Lsn, StripeId};

use super::{EncodedLogFile, LogFile, LogFileWriter};
use crate::LakeError;

/// What a merge leaves out: everything at or below these LSNs.
pub struct MergeFloors<'a> {
    /// For a stripe's changes and truncations.
    pub get_stripe_floor: &'a dyn Fn(StripeId) -> Lsn,
    pub outcome_floor: Lsn,
}

/// Merges `files`, which must be at least one and consecutive in a manifest. Only the compressed
/// output and one chunk of each input are in memory.
pub fn merge_log_files(
    files: &[&LogFile],
    floors: &MergeFloors<'_>,
) -> Result<EncodedLogFile, LakeError> {
    let start_lsn = files[0].get_entry().start_lsn;
    let end_lsn = files[files.len() - 1].get_entry().end_lsn;
    let mut writer = LogFileWriter::new(start_lsn, end_lsn);
    let stripes = files.iter().flat_map(|file| file.list_stripes());
    for stripe in stripes.map(|(stripe, _)| stripe).collect::<BTreeSet<_>>() {
        merge_stripe(
            files,
            stripe,
            (floors.get_stripe_floor)(stripe),
            &mut writer,
        )?;
    }
    for file in files {
        for outcome in file.iterate_outcomes(floors.outcome_floor, Lsn::MAX) {
            let (lsn, outcome) = outcome?;
            writer.add_outcome(lsn, outcome);
        }
    }
    Ok(writer.finish_file())
}

fn merge_stripe(
    files: &[&LogFile],
    stripe: StripeId,
    floor: Lsn,
    writer: &mut LogFileWriter,
) -> Result<(), LakeError> {
    let summaries = files
        .iter()
        .flat_map(|file| file.get_stripe_summary(stripe));
    for &truncation in summaries.flat_map(|summary| &summary.truncations) {
        if truncation.lsn > floor {
            writer.add_truncation(stripe, truncation);
        }
    }
    let mut inputs = Vec::new();
    for file in files {
        let mut changes = file.iterate_stripe_changes(stripe, floor, Lsn::MAX);
        inputs.push((changes.next().transpose()?, changes));
    }
    // The files are in LSN order, so one block's changes are a concatenation.
    loop {
        let blocks = inputs.iter().flat_map(|(head, _)| head.as_ref());
        let Some(block) = blocks.map(|change| change.block).min() else {
            return Ok(());
        };
        for (head, changes) in &mut inputs {
            while let Some(change) = head.take_if(|change| change.block == block) {
                writer.add_change(stripe, block, change.lsn, &change.payload);
                *head = changes.next().transpose()?;
            }
        }
    }
}
