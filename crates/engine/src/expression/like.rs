//! `LIKE` patterns on UTF-8 text.

use std::ops::RangeInclusive;

use lakeshared_columnar::{Bitmap, Bounds, DatumList, Interpretation};
use lakeshared_plan::ScanError;
use memchr::memmem::Finder;

use super::operand::Operand;
use crate::Result;
use crate::kernels::build_mask;

/// Searching this many datums in one pass costs about as much as matching one row separately.
const MAX_DATUMS_PER_ROW: u64 = 3;

/// A pattern, split at each `%`.
#[derive(Debug)]
pub struct LikePattern {
    /// Never empty. The first segment is anchored at the start and the last one at the end.
    segments: Vec<Segment>,
}

#[derive(Debug)]
struct Segment {
    /// `None` is `_`, and `Some` is one literal byte.
    tokens: Vec<Option<u8>>,
    /// Finds the literal bytes before the first `_`.
    prefix_finder: Finder<'static>,
}

impl LikePattern {
    pub fn parse(pattern: &[u8]) -> Result<LikePattern> {
        let (mut segments, mut tokens) = (Vec::new(), Vec::new());
        let mut bytes = pattern.iter().copied();
        while let Some(byte) = bytes.next() {
            match byte {
                b'%' => segments.push(Segment::new(std::mem::take(&mut tokens))),
                b'_' => tokens.push(None),
                // Whether PostgreSQL raises an error for a trailing escape depends on how far its
                // matcher advances in each text.
                b'\\' => tokens.push(Some(bytes.next().ok_or_else(|| {
                    ScanError::Refused("a LIKE pattern ends with the escape character".into())
                })?)),
                _ => tokens.push(Some(byte)),
            }
        }
        segments.push(Segment::new(tokens));
        Ok(LikePattern { segments })
    }

    /// Returns a subset of `rows` with all that can match, from one search of the operand's datums
    /// for a literal of the pattern. Returns `None` if matching each row is cheaper.
    pub fn select_candidates(&self, operand: &Operand<'_>, rows: &Bitmap) -> Option<Bitmap> {
        let (_, middle) = self.segments[1..].split_last()?;
        let finders = middle.iter().map(|segment| &segment.prefix_finder);
        let finder = finders.max_by_key(|finder| finder.needle().len())?;
        let Interpretation::Datums(datums) = operand.get_encoding().1 else {
            return None;
        };
        let indexes = &operand.decode().values;
        let Bounds { min, max } = Bounds::from_values(indexes);
        let is_dense = max.abs_diff(min) < MAX_DATUMS_PER_ROW * rows.count_ones() as u64;
        if finder.needle().is_empty() || !is_dense || max as usize >= datums.len() {
            return None;
        }
        let table = find_candidate_datums(finder, datums, min as usize..=max as usize);
        let mut candidates = build_mask(indexes, |index| table[(index - min) as usize]);
        candidates.intersect(rows);
        Some(candidates)
    }

    pub fn is_match(&self, text: &[u8]) -> bool {
        let Some(rest) = self.segments[0].strip_prefix(text) else {
            return false;
        };
        let Some((last, middle)) = self.segments[1..].split_last() else {
            return rest.is_empty();
        };
        // The leftmost match of each segment leaves the most text for the following ones.
        let rest = middle
            .iter()
            .try_fold(rest, |rest, segment| segment.skip_past_match(rest));
        rest.is_some_and(|rest| last.is_suffix(rest))
    }
}

impl Segment {
    fn new(tokens: Vec<Option<u8>>) -> Segment {
        let prefix: Vec<u8> = tokens.iter().map_while(|token| *token).collect();
        Segment {
            prefix_finder: Finder::new(&prefix).into_owned(),
            tokens,
        }
    }

    /// Returns the text after a match at the start of `text`.
    fn strip_prefix<'a>(&self, text: &'a [u8]) -> Option<&'a [u8]> {
        self.tokens
            .iter()
            .try_fold(text, |rest, token| match token {
                Some(byte) => rest.strip_prefix(&[*byte]),
                None => skip_character(rest),
            })
    }

    fn skip_past_match<'a>(&self, mut text: &'a [u8]) -> Option<&'a [u8]> {
        loop {
            text = &text[self.prefix_finder.find(text)?..];
            if self.prefix_finder.needle().len() == self.tokens.len() {
                return Some(&text[self.tokens.len()..]);
            }
            if let Some(rest) = self.strip_prefix(text) {
                return Some(rest);
            }
            text = skip_character(text)?;
        }
    }

    fn is_suffix(&self, text: &[u8]) -> bool {
        let start = self
            .tokens
            .iter()
            .rev()
            .try_fold(text, |rest, token| match token {
                Some(byte) => rest.strip_suffix(&[*byte]),
                None => Some(&rest[..rest.iter().rposition(|&byte| !is_continuation_byte(byte))?]),
            });
        start.is_some()
    }
}

/// Tells for each datum in `indexes` whether a match of `finder` starts in it, or its text is not
/// stored as plain bytes.
fn find_candidate_datums(
    finder: &Finder<'_>,
    datums: &DatumList,
    indexes: RangeInclusive<usize>,
) -> Vec<bool> {
    let (bytes, end_offsets) = datums.get_buffers();
    let mut start = indexes
        .start()
        .checked_sub(1)
        .map_or(0, |index| end_offsets[index]);
    let bytes = &bytes[..end_offsets[*indexes.end()]];
    let find_match = |start| {
        finder
            .find(&bytes[start..])
            .map_or(usize::MAX, |offset| start + offset)
    };
    let mut match_offset = find_match(start);
    let test_datum = |&end: &usize| {
        // The varlena header of a TOAST pointer is 1, and that of a compressed value ends in 0b10.
        let is_plain = bytes
            .get(start)
            .is_some_and(|&header| header != 1 && header & 0b11 != 0b10);
        let has_match = match_offset < end;
        if has_match {
            match_offset = find_match(end);
        }
        start = end;
        has_match || !is_plain
    };
    end_offsets[indexes].iter().map(test_datum).collect()
}

fn skip_character(text: &[u8]) -> Option<&[u8]> {
    let (_, rest) = text.split_first()?;
    Some(
        &rest[rest
            .iter()
            .take_while(|&&byte| is_continuation_byte(byte))
            .count()..],
    )
}

fn is_continuation_byte(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}
