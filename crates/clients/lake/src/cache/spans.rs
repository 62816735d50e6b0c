//! Grouping of extents into reads and requests.

use std::ops::Range;

use bytes::Bytes;

use crate::{Extent, FileRef, LakeError};

/// To save requests, one read downloads at most this many bytes that lie between its extents.
const MAX_UNUSED_DOWNLOAD_BYTES: u64 = 512 << 10;

/// A byte range that contains `extents`.
pub(super) struct Span<'a> {
    pub(super) file: &'a FileRef,
    pub(super) range: Range<u64>,
    pub(super) extents: &'a [(&'a FileRef, Extent)],
}

/// Returns the verified bytes of each extent. `content` is the concatenation of the ranges of `spans`.
pub(super) fn split_spans(spans: &[Span<'_>], content: Bytes) -> Result<Vec<Bytes>, LakeError> {
    let mut parts = Vec::with_capacity(spans.iter().map(|span| span.extents.len()).sum());
    let mut span_position = 0;
    for span in spans {
        for (_, extent) in span.extents {
            let start = (span_position + extent.offset - span.range.start) as usize;
            let part = content.get(start..start + extent.byte_count as usize);
            let Some(part) = part.filter(|part| extent.matches_content(part)) else {
                let message = format!("the checksum at offset {} does not match", extent.offset);
                return Err(LakeError::report_corruption(&span.file.name, message));
            };
            parts.push(content.slice_ref(part));
        }
        span_position += span.range.end - span.range.start;
    }
    Ok(parts)
}

/// Returns `None` unless `right` follows `left` in the same file.
fn measure_gap(left: &(&FileRef, Extent), right: &(&FileRef, Extent)) -> Option<u64> {
    let gap_bytes = right.1.offset.checked_sub(left.1.get_range().end)?;
    (std::ptr::eq(left.0, right.0) || left.0 == right.0).then_some(gap_bytes)
}

/// Joins the neighbors in `extents` that are at most `max_gap_bytes` apart.
pub(super) fn list_spans<'a>(
    extents: &'a [(&'a FileRef, Extent)],
    max_gap_bytes: u64,
) -> Vec<Span<'a>> {
    extents
        .chunk_by(|left, right| measure_gap(left, right).is_some_and(|gap| gap <= max_gap_bytes))
        .map(|extents| Span {
            file: extents[0].0,
            range: extents[0].1.offset..extents[extents.len() - 1].1.get_range().end,
            extents,
        })
        .collect()
}

/// Closes the smallest gaps between `extents`, up to [`MAX_UNUSED_DOWNLOAD_BYTES`] in total.
pub(super) fn list_download_spans<'a>(extents: &'a [(&'a FileRef, Extent)]) -> Vec<Span<'a>> {
    let gaps = (extents.windows(2)).filter_map(|pair| measure_gap(&pair[0], &pair[1]));
    let mut gaps: Vec<u64> = gaps.collect();
    gaps.sort_unstable();
    let mut unused_bytes = 0;
    let closed_gaps = gaps.chunk_by(u64::eq).take_while(|equal_gaps| {
        unused_bytes += equal_gaps.iter().sum::<u64>();
        unused_bytes <= MAX_UNUSED_DOWNLOAD_BYTES
    });
    list_spans(extents, closed_gaps.last().map_or(0, |gaps| gaps[0]))
}
