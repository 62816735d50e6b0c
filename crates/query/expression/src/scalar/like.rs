//! `LIKE` patterns on UTF-8 text.

use std::ops::RangeInclusive;

use lakeshared_columnar::{Bitmap, Bounds, DatumList, Interpretation};
use lakeshared_plan::ScanError;
use memchr::memmem::Finder;

use super::operand::Operand;
use crate::Result;
use crate::kernels::{build_mask, build_zipped_mask, try_filter_rows};
use crate::services::CancellationCounter;
use crate::value::get_payload;

/// Searching this many datums in one pass costs about as much as matching one row separately.
const MAX_DATUMS_PER_ROW: u64 = 3;
const MAX_ANCHORED_DATUM_BYTES: usize = 64;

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

    /// Returns the matching subset of `rows`, from one search of the operand's datums for a literal
    /// of the pattern. Returns `None` if matching each row is cheaper.
    pub fn select_rows(&self, operand: &Operand<'_>, rows: &Bitmap) -> Result<Option<Bitmap>> {
        let (Some(literal), Interpretation::Datums(datums)) =
            (self.find_longest_literal(), operand.get_encoding().1)
        else {
            return Ok(None);
        };
        let indexes = &operand.decode().values;
        let Bounds { min, max } = Bounds::from_values(indexes);
        let is_dense = max.abs_diff(min) < MAX_DATUMS_PER_ROW * rows.count_ones() as u64;
        // An anchored pattern reads only the ends of each text.
        let is_long = datums.get_buffers().0.len() > datums.len() * MAX_ANCHORED_DATUM_BYTES;
        if !is_dense || (self.segments.len() <= 2 && is_long) || max as usize >= datums.len() {
            return Ok(None);
        }
        let results = self.match_datums(literal, datums, min as usize..=max as usize)?;
        let select = |expected| {
            let mut mask = build_mask(indexes, |index| results[(index - min) as usize] == expected);
            mask.intersect(rows);
            mask
        };
        let mut matches = select(Some(true));
        if results.contains(&None) {
            matches.unite(&try_filter_rows(&select(None), |row| {
                get_payload(operand.get_value(row)).map(|text| self.is_match(&text))
            })?);
        }
        Ok(Some(matches))
    }

    /// Returns the longest literal that starts a segment.
    fn find_longest_literal(&self) -> Option<&[u8]> {
        let literals = (self.segments.iter()).map(|segment| segment.prefix_finder.needle());
        literals
            .filter(|literal| !literal.is_empty())
            .max_by_key(|literal| literal.len())
    }

    /// Returns `None` for each compressed value and TOAST pointer.
    fn match_datums(
        &self,
        literal: &[u8],
        datums: &DatumList,
        indexes: RangeInclusive<usize>,
    ) -> Result<Vec<Option<bool>>> {
        let (bytes, end_offsets) = datums.get_buffers();
        let first_offset = indexes
            .start()
            .checked_sub(1)
            .map_or(0, |index| end_offsets[index]);
        let candidates =
            find_candidate_offsets(literal, &bytes[first_offset..end_offsets[*indexes.end()]]);
        let mut candidates = candidates.iter_ones().map(|offset| first_offset + offset);
        let (mut start, mut candidate) = (first_offset, candidates.next());
        let mut match_datum = |end: usize| {
            let datum = &bytes[std::mem::replace(&mut start, end)..end];
            let has_candidate = candidate.is_some_and(|offset| offset < end);
            if has_candidate {
                candidate = candidates.find(|&offset| offset >= end);
            }
            let text = get_plain_payload(datum)?;
            Some(has_candidate && self.is_match(text))
        };
        let (end_offsets, mut counter) = (&end_offsets[indexes], CancellationCounter::default());
        let mut results = Vec::with_capacity(end_offsets.len());
        for &end in end_offsets {
            counter.count_row()?;
            results.push(match_datum(end));
        }
        Ok(results)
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

/// Returns the offsets at which four bytes of `literal` match. Unlike `Finder`, this has no
/// branches, so common letters do not slow it down.
fn find_candidate_offsets(literal: &[u8], bytes: &[u8]) -> Bitmap {
    let last_index = literal.len() - 1;
    let offset_count = bytes.len().saturating_sub(last_index);
    let match_pair = |indexes: [usize; 2]| {
        let [left, right] = indexes.map(|index| &bytes[index.min(bytes.len())..][..offset_count]);
        let expected = indexes.map(|index| literal[index]);
        build_zipped_mask(left, right, move |left, right| {
            (left == expected[0]) & (right == expected[1])
        })
    };
    let mut offsets = match_pair([0, last_index]);
    offsets.intersect(&match_pair([literal.len() / 3, literal.len() * 2 / 3]));
    offsets
}

/// Decodes only the header's form, because `DatumList` gives the length.
#[inline]
fn get_plain_payload(datum: &[u8]) -> Option<&[u8]> {
    match datum.split_first()? {
        (1, _) => None,
        (header, payload) if header & 0b01 != 0 => Some(payload),
        (header, _) => datum.get(4..).filter(|_| header & 0b10 == 0),
    }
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
