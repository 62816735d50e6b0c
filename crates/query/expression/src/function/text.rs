//! Functions of UTF-8 text.

use std::borrow::Cow;
use std::rc::Rc;

use lakeshared_collation::{check_locale, convert_icu_case};
use lakeshared_columnar::{Bitmap, ColumnBuilder, DatumList, Value};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::DataType::{self, Bool, Int4, Text};
use lakeshared_plan::ScanError;
use lakeshared_plan::TextFunction::{self, *};
use md5::Digest;
use regex::bytes::Regex;

use super::{MAX_BATCH_RESULT_BYTES, check_result_size, create_datum_vector, push_varlena};
use crate::Result;
use crate::error::{create_invalid_data_error, create_sql_error};
use crate::value::get_payload;
use crate::vector::Vector;

/// Bounds the memory of a batch, which `replace` could otherwise multiply without limit.
const MAX_REPLACED_BYTES: usize = 1 << 16;

/// What a function computes once for all rows.
#[derive(Debug)]
pub enum TextState {
    None,
    Regex(Regex),
    /// What `MapCharacters` does to ASCII text, if that is the ASCII case conversion.
    AsciiConversion(fn(&mut [u8])),
}

impl TextState {
    pub fn new(function: &TextFunction) -> Result<TextState> {
        match function {
            MatchRegex(pattern) | ExtractRegex(pattern) | ReplaceRegex { pattern, .. } => {
                Regex::new(pattern).map(TextState::Regex).map_err(|error| {
                    ScanError::Refused(format!("a regular expression does not compile: {error}"))
                })
            }
            MapCharacters(pairs) => {
                let conversions: [fn(&mut [u8]); 2] =
                    [<[u8]>::make_ascii_lowercase, <[u8]>::make_ascii_uppercase];
                let conversion = conversions.into_iter().find(|convert| {
                    let mut bytes = Vec::from_iter(0..=0x7f);
                    convert(&mut bytes);
                    ('\0'..)
                        .zip(bytes)
                        .all(|(old, new)| map_character(pairs, old) == new.into())
                });
                Ok(conversion.map_or(TextState::None, TextState::AsciiConversion))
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
        (Concatenate | Join, [_, ..]) => types.iter().all(|&part| part == Text).then_some(Text),
        (
            MapCharacters(_)
            | ConvertIcuCase(..)
            | Md5
            | ExtractRegex(_)
            | ReplaceRegex { .. }
            | Trim { .. },
            [Text],
        )
        | (Trim { .. }, [Text, Text])
        | (Substring | Left | Right, [Text, Int4])
        | (Substring, [Text, Int4, Int4])
        | (SplitPart, [Text, Text, Int4])
        | (Replace, [Text, Text, Text]) => Some(Text),
        _ => None,
    }
}

/// `function` is `Substring`, `Left` or `Right`, and the integers are its further arguments.
#[inline]
fn find_substring<'t>(
    function: &TextFunction,
    text: &'t str,
    integer: i64,
    length: Option<i64>,
) -> Result<&'t str> {
    let (start, end) = match function {
        _ if length.is_some_and(|length| length < 0) => {
            let message = "negative substring length not allowed";
            return Err(create_sql_error("22011", message));
        }
        Left if integer < 0 => (0, count_characters(text) + integer),
        Left => (0, integer),
        Right if integer < 0 => (-integer, i64::MAX),
        Right => (count_characters(text) - integer, i64::MAX),
        _ => (
            integer - 1,
            length.map_or(i64::MAX, |length| integer - 1 + length),
        ),
    };
    Ok(slice_characters(text, start, end))
}

/// Like `apply` for each of the non-empty `rows`, if `function` returns a part of its only text.
pub fn slice_rows(
    function: &TextFunction,
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Result<Option<Vector>> {
    let texts = &arguments[0];
    Ok(match (function, arguments.len()) {
        (Substring | Left | Right, _) => {
            // Parts often repeat, and later operators are faster on the builder's dictionary.
            Some(Vector::try_from_rows(Text, rows, |row, output| {
                let text = get_text(texts.get_value(row))?;
                let length = arguments.get(2).map(|lengths| lengths.values[row]);
                let part = find_substring(function, &text, arguments[1].values[row], length)?;
                push_varlena(part.as_bytes(), output);
                check_result_size(output.get_byte_size(), MAX_BATCH_RESULT_BYTES)
            })?)
        }
        (
            &Trim {
                trims_start,
                trims_end,
            },
            1,
        ) if rows.has_ones() => {
            let mut datums = DatumList::default();
            for row in rows.iter_ones() {
                let payload = get_payload(texts.get_value(row))?;
                let mut text = &payload[..];
                while let (true, [b' ', rest @ ..]) = (trims_start, text) {
                    text = rest;
                }
                while let (true, [rest @ .., b' ']) = (trims_end, text) {
                    text = rest;
                }
                datums.push_with(|bytes| append_packed(bytes, text));
                check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
            }
            Some(create_datum_vector(datums, rows))
        }
        _ => None,
    })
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
    let mut push_text = |text: &str| push_varlena(text.as_bytes(), output);
    match function {
        Concatenate | Join | Md5 => {
            let mut result = Vec::new();
            build_text(function, values.iter().copied(), &mut result)?;
            push_varlena(&result, output);
        }
        Substring | Left | Right => push_text(find_substring(function, &text, integer, length)?),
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
        MapCharacters(pairs) => push_text(&map_text(pairs, &text)),
        ConvertIcuCase(case, locale) => {
            let converted = convert_icu_case(*case, &locale.name, &text);
            push_text(
                &converted
                    .ok_or_else(|| ScanError::Refused("ICU case conversion failed".into()))?,
            );
        }
        ExtractRegex(_) | ReplaceRegex { .. } => {
            return Err(crate::error::create_invalid_plan_error(
                "the function takes only vectors",
            ));
        }
        MatchRegex(_) => {
            let is_match =
                matches!(state, TextState::Regex(regex) if regex.is_match(text.as_bytes()));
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

/// Evaluates `Concatenate`, `Join` or `Md5` for the non-empty `rows`.
pub fn build_rows(
    function: &TextFunction,
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Result<Vector> {
    let (mut datums, mut text) = (DatumList::default(), Vec::new());
    for row in rows.iter_ones() {
        text.clear();
        build_text(
            function,
            arguments.iter().map(|argument| argument.get_value(row)),
            &mut text,
        )?;
        datums.push_with(|bytes| append_packed(bytes, &text));
        check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
    }
    Ok(create_datum_vector(datums, rows))
}

#[inline]
fn build_text<'v>(
    function: &TextFunction,
    mut values: impl Iterator<Item = Value<'v>>,
    text: &mut Vec<u8>,
) -> Result<()> {
    let first = get_payload(values.next().expect("the function has an argument"))?;
    let mut separator: &[u8] = &[];
    match function {
        Md5 => {
            text.resize(32, 0);
            hex::encode_to_slice(md5::Md5::digest(&first), text).expect("a digest has 16 bytes");
        }
        Join => separator = &first,
        _ => text.extend_from_slice(&first),
    }
    for (index, value) in values
        .filter(|value| !matches!(value, Value::Null))
        .enumerate()
    {
        if index > 0 {
            text.extend_from_slice(separator);
        }
        text.extend_from_slice(&get_payload(value)?);
        check_result_size(text.len(), MAX_BATCH_RESULT_BYTES)?;
    }
    Ok(())
}

fn map_character(pairs: &[(char, char)], character: char) -> char {
    let index = pairs.binary_search_by_key(&character, |pair| pair.0);
    index.map_or(character, |index| pairs[index].1)
}

fn map_text(pairs: &[(char, char)], text: &str) -> String {
    text.chars().map(|old| map_character(pairs, old)).collect()
}

/// Evaluates `rows`, none of which is NULL, if the function has a faster way than `apply` for each.
pub fn apply_to_rows(
    function: &TextFunction,
    state: &TextState,
    argument: &Vector,
    rows: &Bitmap,
) -> Result<Option<Vector>> {
    Ok(match (function, state) {
        (MapCharacters(pairs), _) if rows.has_ones() => Some(create_datum_vector(
            map_rows(pairs, state, argument, rows)?,
            rows,
        )),
        (ExtractRegex(_), TextState::Regex(regex)) => {
            let (regex, mut groups) = (regex.clone(), regex.capture_locations());
            Some(Vector::try_from_rows(Text, rows, |row, output| {
                let text = get_payload(argument.get_value(row))?;
                match regex
                    .captures_read(&mut groups, &text)
                    .and(groups.get(1).or(groups.get(0)))
                {
                    Some((start, end)) => push_varlena(&text[start..end], output),
                    None => output.push_null(),
                }
                check_result_size(output.get_byte_size(), MAX_BATCH_RESULT_BYTES)
            })?)
        }
        (
            ReplaceRegex {
                replacement,
                is_global,
                ..
            },
            TextState::Regex(regex),
        ) => {
            let (regex, mut datums) = (regex.clone(), DatumList::default());
            for row in rows.iter_ones() {
                let text = get_payload(argument.get_value(row))?;
                let (mut result, mut end) = (Vec::with_capacity(text.len()), 0);
                for found in regex
                    .find_iter(&text)
                    .take(if *is_global { usize::MAX } else { 1 })
                {
                    result.extend_from_slice(&text[end..found.start()]);
                    result.extend_from_slice(replacement);
                    check_result_size(result.len(), MAX_BATCH_RESULT_BYTES)?;
                    end = found.end();
                }
                result.extend_from_slice(&text[end..]);
                datums.push_with(|bytes| append_packed(bytes, &result));
                check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
            }
            Some(create_datum_vector(datums, rows))
        }
        (_, TextState::Regex(regex)) => {
            // A clone has its own scratch space, for which threads would otherwise contend.
            let regex = regex.clone();
            Some(argument.try_map_words(rows, |row, _| {
                Ok(regex
                    .is_match(&get_payload(argument.get_value(row))?)
                    .into())
            })?)
        }
        _ => None,
    })
}

fn map_rows(
    pairs: &[(char, char)],
    state: &TextState,
    argument: &Vector,
    rows: &Bitmap,
) -> Result<DatumList> {
    let mut datums = DatumList::default();
    for value in rows.iter_ones().map(|row| argument.get_value(row)) {
        check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
        let payload = get_payload(value)?;
        if let TextState::AsciiConversion(convert) = state
            && payload.is_ascii()
        {
            datums.push_with(|bytes| {
                append_packed(bytes, &payload);
                let start = bytes.len() - payload.len();
                convert(&mut bytes[start..]);
            });
        } else {
            let text = map_text(pairs, &get_text(value)?);
            datums.push_with(|bytes| append_packed(bytes, text.as_bytes()));
        }
    }
    Ok(datums)
}

#[inline]
fn get_text(value: Value<'_>) -> Result<Cow<'_, str>> {
    let text = match get_payload(value)? {
        Cow::Borrowed(bytes) if bytes.is_ascii() => {
            // SAFETY: ASCII is valid UTF-8.
            Ok(unsafe { str::from_utf8_unchecked(bytes) }.into())
        }
        Cow::Borrowed(bytes) => str::from_utf8(bytes).map(Cow::Borrowed),
        Cow::Owned(bytes) => String::from_utf8(bytes)
            .map(Cow::Owned)
            .map_err(|error| error.utf8_error()),
    };
    text.map_err(create_invalid_data_error)
}

#[inline]
fn count_characters(text: &str) -> i64 {
    match text.is_ascii() {
        true => text.len() as i64,
        false => text.chars().count() as i64,
    }
}

/// Returns the characters with zero-based indexes in `start..end`.
fn slice_characters(text: &str, start: i64, end: i64) -> &str {
    let is_ascii = text.is_ascii();
    let find_offset = |index: i64| {
        if is_ascii {
            return (index.max(0) as usize).min(text.len());
        }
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
