//! Access to `jsonb` values in their stored format.
//!
//! A container is a header, an entry for each child, and the children's data. An object lists its
//! keys, ordered by length and bytes, and then its values.
//! A top-level scalar is an array of one element with a flag.

use std::cmp::Ordering;
use std::io::Write;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, ColumnBuilder, StorageClass, Value};
use lakeshared_plan::DataType::{self, Bool, Int4, OpaqueBytes, Text};
use lakeshared_plan::JsonbFunction::{self, *};
use lakeshared_plan::ScanError;

use super::array_builder::{VarlenaList, push_list};
use super::number_text::NumberText;
use super::{MAX_BATCH_RESULT_BYTES, check_result_size, push_varlena_parts};
use crate::Result;
use crate::error::{check_depth, create_invalid_data_error, create_sql_error};
use crate::numeric::Numeric;
use crate::value::get_payload;
use crate::vector::Vector;

/// The child count of a header, and the length or end offset of an entry.
const SIZE_MASK: u32 = 0x0FFF_FFFF;
const HEADER_SCALAR: u32 = 0x1000_0000;
const HEADER_OBJECT: u32 = 0x2000_0000;
const HEADER_ARRAY: u32 = 0x4000_0000;
const ENTRY_HAS_END_OFFSET: u32 = 0x8000_0000;
const ENTRY_KIND_MASK: u32 = 0x7000_0000;
/// Every 32nd entry has an end offset instead of a length.
const OFFSET_STRIDE: usize = 32;
const KIND_STRING: u32 = 0;
const KIND_NUMERIC: u32 = 0x1000_0000;
const KIND_FALSE: u32 = 0x2000_0000;
const KIND_TRUE: u32 = 0x3000_0000;
const KIND_NULL: u32 = 0x4000_0000;
const KIND_CONTAINER: u32 = 0x5000_0000;

#[derive(Clone, Copy)]
struct Child<'a> {
    kind: u32,
    data: &'a [u8],
}

struct Container<'a> {
    header: u32,
    entries: &'a [[u8; 4]],
    data: &'a [u8],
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
        (ListElements | ListTexts | ListKeys | ListMembers { .. }, [OpaqueBytes]) => {
            Some(OpaqueBytes)
        }
        (Format | EncodeKey, [OpaqueBytes]) => Some(Text),
        (HasKey, [OpaqueBytes, Text]) | (Contains, [OpaqueBytes, OpaqueBytes]) => Some(Bool),
        _ => None,
    }
}

/// The recursive functions refuse a value that is nested too deeply.
pub fn can_refuse(function: JsonbFunction) -> bool {
    matches!(
        function,
        GetText | GetPathText | ListTexts | Contains | Format | EncodeKey
    )
}

pub fn apply(
    function: JsonbFunction,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let payload = get_payload(values[0])?;
    let root = Container::parse(&payload)?;
    let child = match (function, values.get(1)) {
        (ListKeys, _) => return root.push_keys(output),
        (ListMembers { is_text_variant }, _) => return root.push_members(is_text_variant, output),
        (EncodeKey, _) => {
            let mut key = Vec::with_capacity(payload.len());
            root.append_key(&mut key, 0)?;
            super::push_varlena(&key, output);
            return Ok(());
        }
        (Format, _) => {
            let mut text = Vec::with_capacity(payload.len());
            match root.header & HEADER_SCALAR {
                0 => Child {
                    kind: KIND_CONTAINER,
                    data: &payload,
                },
                _ => root.get_child(0)?,
            }
            .append_text(&mut text, 0)?;
            super::push_varlena(&text, output);
            return Ok(());
        }
        (_, None) => return root.push_elements(function == ListTexts, output),
        (GetPath | GetPathText, _) => root.follow_path(&values[1..])?,
        (_, Some(&Value::Word(index))) => root.get_element(index)?,
        (HasKey | Contains, Some(&value)) => {
            let argument = get_payload(value)?;
            output.push_word(i64::from(match function {
                HasKey => root.has_key(&argument)?,
                _ => root.contains(&Container::parse(&argument)?, 0)?,
            }));
            return Ok(());
        }
        (_, Some(&key)) => root.get_field(&get_payload(key)?)?,
    };
    push_child(child, matches!(function, GetText | GetPathText), output)
}

#[inline]
fn push_child(
    child: Option<Child<'_>>,
    returns_text: bool,
    output: &mut ColumnBuilder,
) -> Result<()> {
    match child.filter(|child| !(returns_text && child.kind == KIND_NULL)) {
        Some(child) => {
            child.use_payload(returns_text, |parts| push_varlena_parts(parts, output))?
        }
        None => output.push_null(),
    }
    Ok(())
}

/// Like `apply` for each of `rows`, if `function` extracts a field and `arguments[1]` is constant.
pub fn extract_fields(
    function: JsonbFunction,
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Result<Option<Vector>> {
    let (Get | GetText, [documents, keys]) = (function, arguments) else {
        return Ok(None);
    };
    let Some(key @ Value::Bytes(_)) = rows.iter_ones().next().map(|row| keys.get_value(row)) else {
        return Ok(None);
    };
    let key = get_payload(key)?;
    let result_type = if function == Get { OpaqueBytes } else { Text };
    let push_field = |row, output: &mut ColumnBuilder| {
        let payload = get_payload(documents.get_value(row))?;
        let field = Container::parse(&payload)?.get_field(&key)?;
        push_child(field, function == GetText, output)?;
        check_result_size(output.get_byte_size(), MAX_BATCH_RESULT_BYTES)
    };
    Vector::try_from_rows(result_type, rows, push_field).map(Some)
}

fn create_format_error() -> ScanError {
    create_invalid_data_error("a jsonb value is malformed")
}

impl<'a> Container<'a> {
    /// Takes constant time.
    #[inline]
    fn parse(bytes: &'a [u8]) -> Result<Container<'a>> {
        let (&header, rest) = bytes.split_first_chunk().ok_or_else(create_format_error)?;
        let header = u32::from_le_bytes(header);
        let entry_count = ((header & SIZE_MASK) as usize) << u32::from(header & HEADER_OBJECT != 0);
        let (entries, data) = rest
            .split_at_checked(4 * entry_count)
            .ok_or_else(create_format_error)?;
        Ok(Container {
            header,
            entries: entries.as_chunks().0,
            data,
        })
    }

    fn is_object(&self) -> bool {
        self.header & HEADER_OBJECT != 0
    }

    fn count_keys(&self) -> usize {
        if self.is_object() {
            self.entries.len() / 2
        } else {
            0
        }
    }

    /// Returns the children from `first_index` on.
    #[inline]
    fn list_children(
        &self,
        first_index: usize,
    ) -> impl Iterator<Item = Result<Child<'a>>> + use<'a> {
        let ((earlier_entries, entries), data) = (self.entries.split_at(first_index), self.data);
        let mut end = 0usize;
        for entry in earlier_entries
            .iter()
            .rev()
            .copied()
            .map(u32::from_le_bytes)
        {
            end += (entry & SIZE_MASK) as usize;
            if entry & ENTRY_HAS_END_OFFSET != 0 {
                break;
            }
        }
        entries
            .iter()
            .copied()
            .map(u32::from_le_bytes)
            .map(move |entry| {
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
            })
    }

    #[inline]
    fn get_child(&self, index: usize) -> Result<Child<'a>> {
        self.list_children(index)
            .next()
            .ok_or_else(create_format_error)?
    }

    /// Returns each value, with its key in an object.
    fn list_members(&self) -> impl Iterator<Item = Result<(Option<Child<'a>>, Child<'a>)>> {
        let mut keys = self.list_children(0).take(self.count_keys());
        self.list_children(self.count_keys())
            .map(move |value| Ok((keys.next().transpose()?, value?)))
    }

    #[inline]
    fn get_field(&self, key: &[u8]) -> Result<Option<Child<'a>>> {
        let mut indexes = 0..self.count_keys();
        while indexes.len() > OFFSET_STRIDE {
            // The key after an entry with an end offset needs no sum of lengths.
            let index = (indexes.start.midpoint(indexes.end) + OFFSET_STRIDE / 2 - 1)
                / OFFSET_STRIDE
                * OFFSET_STRIDE
                + 1;
            let other = self.get_child(index)?.data;
            match (other.len(), other).cmp(&(key.len(), key)) {
                Ordering::Equal => return self.get_child(self.count_keys() + index).map(Some),
                Ordering::Less => indexes.start = index + 1,
                Ordering::Greater => indexes.end = index,
            }
        }
        for (index, other) in indexes.clone().zip(self.list_children(indexes.start)) {
            if other?.data == key {
                return self.get_child(self.count_keys() + index).map(Some);
            }
        }
        Ok(None)
    }

    fn get_element(&self, index: i64) -> Result<Option<Child<'a>>> {
        let count = self.entries.len() as i64;
        let index = if index < 0 { index + count } else { index };
        let is_present = !self.is_object() && (0..count).contains(&index);
        is_present
            .then(|| self.get_child(index as usize))
            .transpose()
    }

    fn has_element(&self, is_match: impl Fn(Child<'a>) -> Result<bool>) -> Result<bool> {
        for element in self.list_children(0) {
            if is_match(element?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_key(&self, key: &[u8]) -> Result<bool> {
        match self.is_object() {
            true => Ok(self.get_field(key)?.is_some()),
            false => self.has_element(|child| Ok(child.kind == KIND_STRING && child.data == key)),
        }
    }

    fn push_elements(&self, returns_text: bool, output: &mut ColumnBuilder) -> Result<()> {
        if self.header & (HEADER_SCALAR | HEADER_OBJECT) != 0 {
            let kind = if self.is_object() {
                "an object"
            } else {
                "a scalar"
            };
            return Err(create_sql_error(
                "22023",
                format!("cannot extract elements from {kind}"),
            ));
        }
        let is_null = |entry: &[u8; 4]| {
            returns_text && u32::from_le_bytes(*entry) & ENTRY_KIND_MASK == KIND_NULL
        };
        if !self.entries.iter().any(is_null) {
            let mut list = VarlenaList::new(self.entries.len());
            for child in self.list_children(0) {
                child?.use_payload(returns_text, |parts| list.push_element(parts))?;
            }
            list.finish_array(output);
            return Ok(());
        }
        let mut texts = ColumnBuilder::new_temporary(StorageClass::Varlena);
        for child in self.list_children(0) {
            push_child(Some(child?), returns_text, &mut texts)?;
        }
        let texts = texts.finish();
        let elements = (0..texts.get_row_count()).map(|row| texts.get_value(row));
        push_list(-1, &Vec::from_iter(elements), output)
    }

    fn push_keys(&self, output: &mut ColumnBuilder) -> Result<()> {
        if !self.is_object() {
            let kind = if self.header & HEADER_SCALAR != 0 {
                "a scalar"
            } else {
                "an array"
            };
            return Err(create_sql_error(
                "22023",
                format!("cannot call jsonb_object_keys on {kind}"),
            ));
        }
        let mut list = VarlenaList::new(self.count_keys());
        for key in self.list_children(0).take(self.count_keys()) {
            list.push_element(&[key?.data]);
        }
        list.finish_array(output);
        Ok(())
    }

    fn push_members(&self, is_text_variant: bool, output: &mut ColumnBuilder) -> Result<()> {
        if !self.is_object() {
            let suffix = if is_text_variant { "_text" } else { "" };
            return Err(create_sql_error(
                "22023",
                format!("cannot call jsonb_each{suffix} on a non-object"),
            ));
        }
        let mut list = VarlenaList::new(self.count_keys());
        for (key, value) in self
            .list_children(0)
            .zip(self.list_children(self.count_keys()))
        {
            let (key, value) = (key?.data, value?);
            let padding = match value.kind {
                KIND_NUMERIC | KIND_CONTAINER => {
                    &[0; 3][..key.len().next_multiple_of(4) - key.len()]
                }
                _ => &[],
            };
            list.push_element(&[
                &(HEADER_ARRAY | 2).to_le_bytes(),
                &(ENTRY_HAS_END_OFFSET | KIND_STRING | key.len() as u32).to_le_bytes(),
                &(value.kind | (padding.len() + value.data.len()) as u32).to_le_bytes(),
                key,
                padding,
                value.data,
            ]);
        }
        list.finish_array(output);
        Ok(())
    }

    /// Appends the header, and then the kind and the content of each child, with numbers at their least
    /// scale. The bytes are no prefix of those of another container.
    fn append_key(&self, key: &mut Vec<u8>, depth: usize) -> Result<()> {
        check_depth(depth)?;
        key.extend_from_slice(&self.header.to_le_bytes());
        for child in self.list_children(0) {
            let child = child?;
            let mut append_content = |content: &[u8]| {
                key.extend_from_slice(&(child.kind | content.len() as u32).to_le_bytes());
                key.extend_from_slice(content);
            };
            match child.kind {
                KIND_CONTAINER => {
                    append_content(&[]);
                    Container::parse(child.data)?.append_key(key, depth + 1)?;
                }
                KIND_NUMERIC => child.use_payload(true, |parts| {
                    let mut text = parts[0];
                    if text.contains(&b'.') {
                        while let [rest @ .., b'0'] = text {
                            text = rest;
                        }
                    }
                    append_content(text.strip_suffix(b".").unwrap_or(text))
                })?,
                _ => append_content(child.data),
            }
        }
        Ok(())
    }

    fn follow_path(&self, path: &[Value<'_>]) -> Result<Option<Child<'a>>> {
        let mut child = self.follow_step(&get_payload(path[0])?)?;
        for &step in &path[1..] {
            let Some(Child {
                kind: KIND_CONTAINER,
                data,
            }) = child
            else {
                return Ok(None);
            };
            child = Container::parse(data)?.follow_step(&get_payload(step)?)?;
        }
        Ok(child)
    }

    /// In an array, `step` is an index as C's `strtol` reads it.
    fn follow_step(&self, step: &[u8]) -> Result<Option<Child<'a>>> {
        if self.header & HEADER_SCALAR != 0 {
            return Ok(None);
        } else if self.is_object() {
            return self.get_field(step);
        }
        let step = str::from_utf8(step).unwrap_or_default();
        let digits = step.trim_start_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
        digits
            .parse()
            .map_or(Ok(None), |index| self.get_element(index))
    }

    fn contains(&self, other: &Container<'_>, depth: usize) -> Result<bool> {
        check_depth(depth)?;
        if self.is_object() != other.is_object() || self.header & !other.header & HEADER_SCALAR != 0
        {
            return Ok(false);
        }
        for member in other.list_members() {
            let (key, value) = member?;
            let contains_value = |candidate: Child<'_>| candidate.contains(&value, depth);
            let is_contained = match key {
                Some(key) => self
                    .get_field(key.data)?
                    .map_or(Ok(false), contains_value)?,
                None => self.has_element(contains_value)?,
            };
            if !is_contained {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Child<'_> {
    /// Passes the parts of the payload of a `text` or a `jsonb` datum to `consume`.
    #[inline]
    fn use_payload<T>(self, returns_text: bool, consume: impl FnOnce(&[&[u8]]) -> T) -> Result<T> {
        let Child { kind, data } = self;
        let (number, mut text, header);
        let parts: [&[u8]; 2] = match (returns_text, kind) {
            (true, KIND_STRING) | (false, KIND_CONTAINER) => [data, &[]],
            (true, KIND_FALSE) => [b"false", &[]],
            (true, KIND_TRUE) => [b"true", &[]],
            (true, KIND_NUMERIC)
                if let Some((mantissa, scale)) = Value::Bytes(data).to_scaled() =>
            {
                number = NumberText::new(mantissa, scale);
                [number.as_bytes(), &[]]
            }
            (true, _) => {
                text = Vec::new();
                self.append_text(&mut text, 0)?;
                [&text, &[]]
            }
            (false, _) => {
                let entry = ENTRY_HAS_END_OFFSET | kind | data.len() as u32;
                header = [HEADER_ARRAY | HEADER_SCALAR | 1, entry].map(u32::to_le_bytes);
                [header.as_flattened(), data]
            }
        };
        Ok(consume(&parts[..if parts[1].is_empty() { 1 } else { 2 }]))
    }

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
                for (index, member) in container.list_members().enumerate() {
                    let (key, value) = member?;
                    if index > 0 {
                        text.extend(b", ");
                    }
                    if let Some(key) = key {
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
