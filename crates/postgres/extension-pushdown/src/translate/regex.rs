//! Translation of a subset of PostgreSQL's regular expressions into the `regex` crate's syntax.
//!
//! Without back references and lookaround, a pattern denotes a regular language, and whether a text
//! matches does not depend on which match an engine prefers. Each character is written as a code
//! point, so the output uses none of the crate's own classes or case folding.

use std::fmt::Write;

/// With these limits, neither engine rejects a pattern as too complex.
const MAX_PATTERN_BYTES: usize = 256;
const MAX_BOUND_SUM: u32 = 255;
const MAX_GROUP_DEPTH: usize = 16;

pub struct RegexOptions {
    /// The pattern's letters must then be ASCII.
    pub ignores_case: bool,
    /// Whether `\d` is `[0-9]`.
    pub has_ascii_digits: bool,
}

struct RegexTranslator<'a> {
    options: RegexOptions,
    rest: &'a str,
    output: String,
    bound_sum: u32,
    /// The greedy quantifiers of single characters. Any other choice counts as two.
    choice_count: usize,
    has_required_character: bool,
}

pub struct TranslatedRegex {
    pub pattern: String,
    /// Whether both engines find the same matches and groups, and no match is empty. PostgreSQL
    /// prefers the longest match, which is the greedy one if the pattern has only one choice.
    pub has_same_matches: bool,
}

/// Returns `None` for a pattern that is invalid or outside the subset.
pub fn translate_regex(pattern: &str, options: RegexOptions) -> Option<TranslatedRegex> {
    if pattern.len() > MAX_PATTERN_BYTES {
        return None;
    }
    let mut translator = RegexTranslator {
        options,
        rest: pattern,
        output: "(?s)".into(),
        bound_sum: 0,
        choice_count: 0,
        has_required_character: false,
    };
    translator.translate_branches(0)?;
    translator.rest.is_empty().then_some(TranslatedRegex {
        pattern: translator.output,
        has_same_matches: translator.choice_count <= 1 && translator.has_required_character,
    })
}

impl RegexTranslator<'_> {
    fn skip_prefix(&mut self, prefix: &str) -> bool {
        self.rest
            .strip_prefix(prefix)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    fn copy_prefix(&mut self, prefix: &str) -> bool {
        let is_present = self.skip_prefix(prefix);
        if is_present {
            self.output += prefix;
        }
        is_present
    }

    fn read_character(&mut self) -> Option<char> {
        let character = self.rest.chars().next()?;
        self.rest = &self.rest[character.len_utf8()..];
        Some(character)
    }

    /// Stops at the end of the pattern or before a closing parenthesis.
    fn translate_branches(&mut self, depth: usize) -> Option<()> {
        while !self.rest.is_empty() && !self.rest.starts_with(')') {
            if self.copy_prefix("|") {
                self.choice_count += 2;
                continue;
            }
            // In a repeated group, an anchor can make PostgreSQL's automaton too complex.
            if depth == 0 && (self.copy_prefix("^") || self.copy_prefix("$")) {
                continue;
            }
            let is_group = self.copy_prefix("(?:") || self.copy_prefix("(");
            if is_group {
                self.translate_branches(
                    Some(depth + 1).filter(|&depth| depth <= MAX_GROUP_DEPTH)?,
                )?;
                self.copy_prefix(")").then_some(())?;
            } else {
                self.translate_character_set()?;
                self.has_required_character |= !["*", "?", "{0"]
                    .iter()
                    .any(|text| self.rest.starts_with(text));
            }
            let has_bounds = !is_group && self.skip_prefix("{");
            if has_bounds {
                self.translate_bounds()?;
            }
            if has_bounds
                || ["*", "+", "?"]
                    .iter()
                    .any(|&quantifier| self.copy_prefix(quantifier))
            {
                self.choice_count += 1 + usize::from(self.skip_prefix("?") || is_group);
            }
        }
        Some(())
    }

    fn translate_bounds(&mut self) -> Option<()> {
        let (bounds, rest) = self.rest.split_once('}')?;
        let parse_bound = |text: &str| text.parse::<u8>().ok().filter(|_| !text.starts_with('+'));
        let (min, max) = match bounds.split_once(',') {
            Some((min, max)) if !max.is_empty() => (min, max),
            Some((min, _)) => (min, min),
            None => (bounds, bounds),
        };
        let (min, max) = (parse_bound(min)?, parse_bound(max)?);
        self.bound_sum += u32::from(max);
        (min <= max && self.bound_sum <= MAX_BOUND_SUM).then_some(())?;
        self.rest = rest;
        write!(self.output, "{{{bounds}}}").ok()
    }

    fn translate_character_set(&mut self) -> Option<()> {
        if self.copy_prefix(".") {
            return Some(());
        }
        let is_bracket = self.skip_prefix("[");
        self.output.push('[');
        if is_bracket {
            self.translate_bracket_items()?;
        } else if !self.translate_digit_class() {
            let character = self.read_literal("*+?{}^$]")?;
            self.write_range(character, character)?;
        }
        self.output.push(']');
        Some(())
    }

    fn translate_bracket_items(&mut self) -> Option<()> {
        self.copy_prefix("^");
        loop {
            if self.skip_prefix("-]") {
                return self.write_range('-', '-');
            }
            if !self.translate_digit_class() {
                let first = self.read_literal("[]-")?;
                let is_range = !self.rest.starts_with("-]") && self.skip_prefix("-");
                let last = if is_range {
                    self.read_literal("[]-")?
                } else {
                    first
                };
                self.write_range(first, last)?;
            }
            if self.skip_prefix("]") {
                return Some(());
            }
        }
    }

    fn translate_digit_class(&mut self) -> bool {
        let is_class = self.options.has_ascii_digits && self.skip_prefix("\\d");
        if is_class {
            self.output += "0-9";
        }
        is_class
    }

    /// Reads escaped punctuation, or a character that is not in `special_characters`.
    fn read_literal(&mut self, special_characters: &str) -> Option<char> {
        match self.read_character()? {
            '\\' => self.read_character().filter(char::is_ascii_punctuation),
            character => Some(character).filter(|&found| !special_characters.contains(found)),
        }
    }

    fn write_range(&mut self, first: char, last: char) -> Option<()> {
        (first <= last).then_some(())?;
        write!(
            self.output,
            r"\x{{{:x}}}-\x{{{:x}}}",
            first as u32, last as u32
        )
        .ok()?;
        if self.options.ignores_case {
            last.is_ascii().then_some(())?;
            for letter in (first..=last).filter(char::is_ascii_alphabetic) {
                self.output
                    .extend([letter.to_ascii_lowercase(), letter.to_ascii_uppercase()]);
            }
        }
        Some(())
    }
}
