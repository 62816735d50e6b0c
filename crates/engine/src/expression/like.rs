//! `LIKE` patterns on UTF-8 text.

use lakeshared_plan::ScanError;
use memchr::memmem::Finder;

use crate::Result;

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
