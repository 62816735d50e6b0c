//! Access to `jsonb` values in their stored format.
//!
//! A container is a header, an entry for each child, and the children's data. An object lists its
//! keys and then its values. A top-level scalar is an array of one element with a flag.

use std::io::Write;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::DataType::{self, Bool, Int4, OpaqueBytes, Text};
use lakeshared_plan::JsonbFunction::{self, *};
use lakeshared_plan::ScanError;

use super::push_varlena;
use crate::Result;
use crate::error::{check_depth, create_invalid_data_error};
use crate::numeric::Numeric;
use crate::value::get_payload;

/// The child count of a header, and the length or end offset of an entry.
const SIZE_MASK: u32 = 0x0FFF_FFFF;
const HEADER_SCALAR: u32 = 0x1000_0000;
const HEADER_OBJECT: u32 = 0x2000_0000;
const HEADER_ARRAY: u32 = 0x4000_0000;
const ENTRY_HAS_END_OFFSET: u32 = 0x8000_0000;
const ENTRY_KIND_MASK: u32 = 0x7000_0000;
const KIND_STRING: u32 = 0;
const KIND_NUMERIC: u32 = 0x1000_0000;
const KIND_FALSE: u32 = 0x2000_0000;
const KIND_TRUE: u32 = 0x3000_0000;
const KIND_NULL: u32 = 0x4000_0000;
const KIND_CONTAINER: u32 = 0x5000_0000;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Child<'a> {
    kind: u32,
    data: &'a [u8],
}

struct Container<'a> {
    header: u32,
    /// Empty for an array.
    keys: Vec<Child<'a>>,
    values: Vec<Child<'a>>,
}

pub fn get_result_type(function: JsonbFunction, types: &[DataType]) -> Option<DataType> {
    match (function, types) {
        (Get, [OpaqueBytes, Text | Int4]) => Some(OpaqueBytes),
        (GetText, [OpaqueBytes, Text | Int4]) => Some(Text),
        (GetPath | GetPathText, [OpaqueBytes, path @ ..])
            if !path.is_empty() && path.iter().all(|&step| step == Text) =>
        {
            Some(if function == GetPath {
                OpaqueBytes
            } else {
                Text
            })
        }
        (HasKey, [OpaqueBytes, Text]) | (Contains, [OpaqueBytes, OpaqueBytes]) => Some(Bool),
        _ => None,
    }
}

/// The recursive functions refuse a value that is nested too deeply.
pub fn can_refuse(function: JsonbFunction) -> bool {
    matches!(function, GetText | GetPathText | Contains)
}

pub fn apply(
    function: JsonbFunction,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let payload = get_payload(values[0])?;
    let root = Container::parse(&payload)?;
    let child = match values[1] {
        _ if matches!(function, GetPath | GetPathText) => root.follow_path(&values[1..])?,
        Value::Word(index) => root.get_element(index),
        value => {
            let argument = get_payload(value)?;
            let key = Child {
                kind: KIND_STRING,
                data: &argument,
            };
            let is_true = match function {
                Contains => Some(root.contains(&Container::parse(&argument)?, 0)?),
                HasKey if root.is_object() => Some(root.keys.contains(&key)),
                HasKey => Some(root.values.contains(&key)),
                _ => None,
            };
            if let Some(is_true) = is_true {
                output.push_word(is_true.into());
                return Ok(());
            }
            root.get_field(key)
        }
    };
    let returns_text = matches!(function, GetText | GetPathText);
    match (returns_text, child.map(|child| (child.kind, child))) {
        (_, None) | (true, Some((KIND_NULL, _))) => output.push_null(),
        (true, Some((KIND_STRING, child))) | (false, Some((KIND_CONTAINER, child))) => {
            push_varlena(child.data, output);
        }
        (true, Some((_, child))) => {
            let mut text = Vec::new();
            child.append_text(&mut text, 0)?;
            push_varlena(&text, output);
        }
        (_, Some((kind, Child { data, .. }))) => {
            let header = (HEADER_ARRAY | HEADER_SCALAR | 1).to_le_bytes();
            let entry = (ENTRY_HAS_END_OFFSET | kind | data.len() as u32).to_le_bytes();
            push_varlena(&[&header, &entry, data].concat(), output);
        }
    }
    Ok(())
}

fn create_format_error() -> ScanError {
    create_invalid_data_error("a jsonb value is malformed")
}

impl<'a> Container<'a> {
    fn parse(bytes: &'a [u8]) -> Result<Container<'a>> {
        let (&header, rest) = bytes.split_first_chunk().ok_or_else(create_format_error)?;
        let header = u32::from_le_bytes(header);
        let value_count = (header & SIZE_MASK) as usize;
        let key_count = if header & HEADER_OBJECT == 0 {
            0
        } else {
            value_count
        };
        let parts = rest.split_at_checked(4 * (key_count + value_count));
        let (entries, data) = parts.ok_or_else(create_format_error)?;
        let mut end = 0usize;
        let read_child = |&entry: &[u8; 4]| {
            let entry = u32::from_le_bytes(entry);
            let (kind, size) = (entry & ENTRY_KIND_MASK, (entry & SIZE_MASK) as usize);
            let start = match kind {
                KIND_NUMERIC | KIND_CONTAINER => end.next_multiple_of(4),
                _ => end,
            };
            end = if entry & ENTRY_HAS_END_OFFSET == 0 {
                end + size
            } else {
                size
            };
            let data = data.get(start..end).ok_or_else(create_format_error)?;
            Ok(Child { kind, data })
        };
        let mut children = entries.as_chunks().0.iter().map(read_child);
        Ok(Container {
            header,
            keys: children.by_ref().take(key_count).collect::<Result<_>>()?,
            values: children.collect::<Result<_>>()?,
        })
    }

    fn is_object(&self) -> bool {
        self.header & HEADER_OBJECT != 0
    }

    fn get_field(&self, key: Child<'_>) -> Option<Child<'a>> {
        let index = self.keys.iter().position(|other| other.data == key.data)?;
        Some(self.values[index])
    }

    fn get_element(&self, index: i64) -> Option<Child<'a>> {
        let index = if index < 0 {
            index + self.values.len() as i64
        } else {
            index
        };
        let element = self.values.get(usize::try_from(index).ok()?);
        element.copied().filter(|_| !self.is_object())
    }

    fn follow_path(&self, path: &[Value<'_>]) -> Result<Option<Child<'a>>> {
        let mut child = self.follow_step(&get_payload(path[0])?);
        for &step in &path[1..] {
            let Some(Child {
                kind: KIND_CONTAINER,
                data,
            }) = child
            else {
                return Ok(None);
            };
            child = Container::parse(data)?.follow_step(&get_payload(step)?);
        }
        Ok(child)
    }

    /// In an array, `step` is an index as C's `strtol` reads it.
    fn follow_step(&self, step: &[u8]) -> Option<Child<'a>> {
        if self.header & HEADER_SCALAR != 0 {
            return None;
        }
        if self.is_object() {
            return self.get_field(Child {
                kind: KIND_STRING,
                data: step,
            });
        }
        let step = str::from_utf8(step).ok()?;
        let digits = step.trim_start_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
        self.get_element(digits.parse().ok()?)
    }

    fn contains(&self, other: &Container<'_>, depth: usize) -> Result<bool> {
        check_depth(depth)?;
        if self.is_object() != other.is_object() || self.header & !other.header & HEADER_SCALAR != 0
        {
            return Ok(false);
        }
        for (index, value) in other.values.iter().enumerate() {
            let field = other.keys.get(index).map(|&key| self.get_field(key));
            let candidates = field.as_ref().map_or(&self.values[..], Option::as_slice);
            let mut matches = candidates
                .iter()
                .map(|candidate| candidate.contains(value, depth));
            if matches
                .find(|is_match| *is_match != Ok(false))
                .transpose()?
                .is_none()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Child<'_> {
    fn to_numeric(self) -> Result<Numeric> {
        Numeric::from_value(Value::Bytes(self.data))
    }

    fn contains(&self, other: &Child<'_>, depth: usize) -> Result<bool> {
        match self.kind {
            kind if kind != other.kind => Ok(false),
            KIND_CONTAINER => {
                Container::parse(self.data)?.contains(&Container::parse(other.data)?, depth + 1)
            }
            KIND_NUMERIC => Ok(self.to_numeric()?.compare(&other.to_numeric()?).is_eq()),
            _ => Ok(self.data == other.data),
        }
    }

    fn append_text(self, text: &mut Vec<u8>, depth: usize) -> Result<()> {
        match self.kind {
            KIND_STRING => append_quoted(self.data, text),
            KIND_NUMERIC => text.extend(self.to_numeric()?.to_string().bytes()),
            KIND_FALSE => text.extend(b"false"),
            KIND_TRUE => text.extend(b"true"),
            KIND_NULL => text.extend(b"null"),
            _ => {
                check_depth(depth)?;
                let container = Container::parse(self.data)?;
                let brackets = if container.is_object() { b"{}" } else { b"[]" };
                text.push(brackets[0]);
                for (index, value) in container.values.iter().enumerate() {
                    if index > 0 {
                        text.extend(b", ");
                    }
                    if let Some(key) = container.keys.get(index) {
                        append_quoted(key.data, text);
                        text.extend(b": ");
                    }
                    value.append_text(text, depth + 1)?;
                }
                text.push(brackets[1]);
            }
        }
        Ok(())
    }
}

fn append_quoted(string: &[u8], text: &mut Vec<u8>) {
    text.push(b'"');
    for &byte in string {
        match b"\x08\x0C\n\r\t\"\\"
            .iter()
            .position(|&special| special == byte)
        {
            Some(index) => text.extend([b'\\', b"bfnrt\"\\"[index]]),
            None if byte < b' ' => write!(text, "\\u{byte:04x}").expect("a vector accepts bytes"),
            None => text.push(byte),
        }
    }
    text.push(b'"');
}
