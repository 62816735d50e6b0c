//! Functions of UTF-8 text.

use std::borrow::Cow;

use lakeshared_collation::{check_locale, convert_icu_case};
use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::DataType::{self, Bool, Int4, Text};
use lakeshared_plan::ScanError;
use lakeshared_plan::TextFunction::{self, *};
use regex::Regex;

use super::push_varlena;
use crate::Result;
use crate::error::{create_invalid_data_error, create_sql_error};
use crate::value::get_payload;

/// Bounds the memory of a batch, which `replace` could otherwise multiply without limit.
const MAX_REPLACED_BYTES: usize = 1 << 16;

/// What a function computes once for all rows.
#[derive(Debug)]
pub enum TextState {
    None,
    Regex(Regex),
    /// The result of `MapCharacters` for each ASCII character, if all results are ASCII.
    AsciiMap(Vec<u8>),
}

impl TextState {
    pub fn new(function: &TextFunction) -> Result<TextState> {
        match function {
            MatchRegex(pattern) => Regex::new(pattern).map(TextState::Regex).map_err(|error| {
                ScanError::Refused(format!("a regular expression does not compile: {error}"))
            }),
            MapCharacters(pairs) => {
                let map: String = ('\0'..='\x7f')
                    .map(|old| map_character(pairs, old))
                    .collect();
                Ok(if map.is_ascii() {
                    TextState::AsciiMap(map.into())
                } else {
                    TextState::None
                })
            }
            ConvertIcuCase(_, locale) => check_locale(locale).map(|()| TextState::None),
            _ => Ok(TextState::None),
        }
    }
}

pub fn get_result_type(function: &TextFunction, types: &[DataType]) -> Option<DataType> {
    match (function, types) {
        (Length, [Text]) | (Position, [Text, Text]) => Some(Int4),
        (StartsWith, [Text, Text]) | (MatchRegex(_), [Text]) => Some(Bool),
        (MapCharacters(_) | ConvertIcuCase(..) | Trim { .. }, [Text])
        | (Concatenate | Trim { .. }, [Text, Text])
        | (Substring | Left | Right, [Text, Int4])
        | (Substring, [Text, Int4, Int4])
        | (SplitPart, [Text, Text, Int4])
        | (Replace, [Text, Text, Text]) => Some(Text),
        _ => None,
    }
}

pub fn apply(
    function: &TextFunction,
    state: &TextState,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let text = get_text(values[0])?;
    // The default is that of `trim`, the only function whose text argument is optional.
    let other = match values.get(1) {
        Some(&value @ Value::Bytes(_)) => get_text(value)?,
        _ => " ".into(),
    };
    let mut integers = values.iter().filter_map(|value| match value {
        &Value::Word(word) => Some(word),
        _ => None,
    });
    let (integer, length) = (integers.next().unwrap_or(0), integers.next());
    let count_characters = |text: &str| text.chars().count() as i64;
    let mut push_text = |text: &str| push_varlena(text.as_bytes(), output);
    match function {
        Concatenate => push_text(&[&*text, &*other].concat()),
        Substring => {
            if length.is_some_and(|length| length < 0) {
                return Err(create_sql_error(
                    "22011",
                    "negative substring length not allowed",
                ));
            }
            let end = length.map_or(i64::MAX, |length| integer - 1 + length);
            push_text(slice_characters(&text, integer - 1, end));
        }
        Left if integer < 0 => push_text(slice_characters(
            &text,
            0,
            count_characters(&text) + integer,
        )),
        Left => push_text(slice_characters(&text, 0, integer)),
        Right if integer < 0 => push_text(slice_characters(&text, -integer, i64::MAX)),
        Right => push_text(slice_characters(
            &text,
            count_characters(&text) - integer,
            i64::MAX,
        )),
        Replace if other.is_empty() => push_text(&text),
        Replace => push_text(&replace_text(&text, &other, &get_text(values[2])?)?),
        SplitPart => push_text(find_field(&text, &other, integer)?),
        &Trim {
            trims_start,
            trims_end,
        } => {
            let rest =
                text.trim_start_matches(|character| trims_start && other.contains(character));
            push_text(rest.trim_end_matches(|character| trims_end && other.contains(character)));
        }
        MapCharacters(pairs) => push_varlena(&map_text(pairs, state, &text), output),
        ConvertIcuCase(case, locale) => {
            let converted = convert_icu_case(*case, &locale.name, &text);
            push_text(
                &converted
                    .ok_or_else(|| ScanError::Refused("ICU case conversion failed".into()))?,
            );
        }
        MatchRegex(_) => {
            let is_match = matches!(state, TextState::Regex(regex) if regex.is_match(&text));
            output.push_word(is_match.into());
        }
        Length => output.push_word(count_characters(&text)),
        Position => {
            let offset = text.find(&*other);
            output.push_word(offset.map_or(0, |offset| count_characters(&text[..offset]) + 1));
        }
        StartsWith => output.push_word(text.starts_with(&*other).into()),
    }
    Ok(())
}

fn map_character(pairs: &[(char, char)], character: char) -> char {
    let index = pairs.binary_search_by_key(&character, |pair| pair.0);
    index.map_or(character, |index| pairs[index].1)
}

fn map_text(pairs: &[(char, char)], state: &TextState, text: &str) -> Vec<u8> {
    match state {
        TextState::AsciiMap(map) if text.is_ascii() => {
            text.bytes().map(|byte| map[usize::from(byte)]).collect()
        }
        _ => String::from_iter(text.chars().map(|old| map_character(pairs, old))).into(),
    }
}

fn get_text(value: Value<'_>) -> Result<Cow<'_, str>> {
    let text = match get_payload(value)? {
        Cow::Borrowed(bytes) => str::from_utf8(bytes).map(Cow::Borrowed),
        Cow::Owned(bytes) => String::from_utf8(bytes)
            .map(Cow::Owned)
            .map_err(|error| error.utf8_error()),
    };
    text.map_err(create_invalid_data_error)
}

/// Returns the characters with zero-based indexes in `start..end`.
fn slice_characters(text: &str, start: i64, end: i64) -> &str {
    let find_offset = |index: i64| {
        let character = text.char_indices().nth(index.max(0) as usize);
        character.map_or(text.len(), |(offset, _)| offset)
    };
    &text[find_offset(start)..find_offset(end.max(start))]
}

fn replace_text(text: &str, pattern: &str, replacement: &str) -> Result<String> {
    if text.matches(pattern).count() * replacement.len() > MAX_REPLACED_BYTES {
        let reason = format!("replace inserts more than {MAX_REPLACED_BYTES} bytes into one value");
        return Err(ScanError::Refused(reason));
    }
    Ok(text.replace(pattern, replacement))
}

/// A negative `position` counts from the end, but separators are always matched from the start.
fn find_field<'a>(text: &'a str, separator: &str, position: i64) -> Result<&'a str> {
    if position == 0 {
        return Err(create_sql_error("22023", "field position must not be zero"));
    }
    if separator.is_empty() {
        return Ok(if position.abs() == 1 { text } else { "" });
    }
    let index = match position {
        1.. => position - 1,
        _ => text.split(separator).count() as i64 + position,
    };
    let field = usize::try_from(index)
        .ok()
        .and_then(|index| text.split(separator).nth(index));
    Ok(field.unwrap_or_default())
}
