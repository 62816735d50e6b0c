//! Finds the values with an inexact text form in the stored bytes of a constant. The bytes of an array,
//! a range or a composite value cannot be compared as a whole, because their OIDs differ between servers.
//!
//! The layouts are those of a little-endian server: `ArrayType`, `HeapTupleHeaderData`, `RangeType`
//! and `MultirangeType`. Offsets exclude the length word at the start of each.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::server::Server;

const LENGTH_WORD_SIZE: usize = 4;
const RANGE_EMPTY: u8 = 0x01;
const RANGE_INFINITE_BOUNDS: [u8; 2] = [0x08, 0x10];
const HEAP_HASNULL: u8 = 0x01;
const HEAP_NATTS_MASK: usize = 0x07ff;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TypeKind {
    Base,
    Domain,
    Array,
    Composite,
    Range,
    Multirange,
}

#[derive(Deserialize)]
struct Component {
    type_oid: u32,
    /// It is negative if each value has a length header.
    length: i16,
    alignment: usize,
}

#[derive(Deserialize)]
struct TypeLayout {
    oid: u32,
    length: i16,
    kind: TypeKind,
    /// The attributes of a composite type, or else the type of the elements, the bounds or the base.
    components: Vec<Component>,
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<usize> {
    let word = bytes.get(offset..)?.first_chunk()?;
    Some(u32::from_le_bytes(*word) as usize)
}

/// Alignment is relative to the length word.
fn align_offset(offset: usize, alignment: usize) -> usize {
    (offset + LENGTH_WORD_SIZE).next_multiple_of(alignment) - LENGTH_WORD_SIZE
}

/// Returns the value at `offset` without its length header, and advances `offset` past it.
fn read_value<'a>(bytes: &'a [u8], offset: &mut usize, length: i16) -> Option<&'a [u8]> {
    let (header_size, size) = match (usize::try_from(length), *bytes.get(*offset)?) {
        (Ok(size), _) => (0, size),
        (_, header) if header & 1 == 1 => (1, usize::from(header >> 1)),
        (_, header) if header & 3 == 0 => (LENGTH_WORD_SIZE, read_u32(bytes, *offset)? >> 2),
        // A literal is never compressed.
        _ => return None,
    };
    let value = bytes.get(*offset..)?.get(header_size..size)?;
    *offset += size;
    Some(value)
}

/// The types of one server that have an inexact text form, or contain such a type.
pub(crate) struct TypeLayouts {
    layouts_by_oid: BTreeMap<u32, TypeLayout>,
}

impl TypeLayouts {
    pub(crate) fn read(server: &Server) -> anyhow::Result<TypeLayouts> {
        let layouts = server.query_rows::<TypeLayout>(include_str!("constant_types.sql"))?;
        let layouts_by_oid = layouts.into_iter().map(|item| (item.oid, item)).collect();
        Ok(TypeLayouts { layouts_by_oid })
    }

    pub(crate) fn list_oids(&self) -> impl Iterator<Item = u32> {
        self.layouts_by_oid.keys().copied()
    }

    /// Adds the base types' values in `datum` to `values`. Returns `None` if it lacks its type's layout.
    pub(crate) fn collect_base_values(
        &self,
        type_oid: u32,
        datum: &[u8],
        values: &mut BTreeSet<Vec<u8>>,
    ) -> Option<()> {
        let length = self.layouts_by_oid.get(&type_oid)?.length;
        self.visit_value(type_oid, read_value(datum, &mut 0, length)?, values)
    }

    /// `bytes` has no length header.
    fn visit_value(
        &self,
        type_oid: u32,
        bytes: &[u8],
        values: &mut BTreeSet<Vec<u8>>,
    ) -> Option<()> {
        let Some(TypeLayout {
            kind, components, ..
        }) = self.layouts_by_oid.get(&type_oid)
        else {
            return Some(());
        };
        let mut visit_component = |component: &Component, offset: &mut usize| {
            // Padding is zero, and a one-byte length header follows none.
            if component.length >= 0 || *bytes.get(*offset)? == 0 {
                *offset = align_offset(*offset, component.alignment);
            }
            let value = read_value(bytes, offset, component.length)?;
            self.visit_value(component.type_oid, value, values)
        };
        let mut visit_bounds = |flags: u8, offset: &mut usize| {
            *offset = align_offset(*offset, components[0].alignment);
            (RANGE_INFINITE_BOUNDS.iter())
                .filter(|&is_infinite| flags & (RANGE_EMPTY | is_infinite) == 0)
                .try_for_each(|_| visit_component(&components[0], offset))
        };
        match kind {
            TypeKind::Base => drop(values.insert(bytes.to_vec())),
            TypeKind::Domain => self.visit_value(components[0].type_oid, bytes, values)?,
            TypeKind::Array => {
                let mut offset = match read_u32(bytes, 4)? {
                    0 => align_offset(12 + 8 * read_u32(bytes, 0)?, 8),
                    data_offset => data_offset.checked_sub(LENGTH_WORD_SIZE)?,
                };
                while align_offset(offset, components[0].alignment) < bytes.len() {
                    visit_component(&components[0], &mut offset)?;
                }
            }
            TypeKind::Composite => {
                let attribute_count = read_u32(bytes, 14)? & HEAP_NATTS_MASK;
                let has_nulls = bytes.get(16)? & HEAP_HASNULL != 0;
                let mut offset = usize::from(*bytes.get(18)?).checked_sub(LENGTH_WORD_SIZE)?;
                for (index, component) in components.iter().take(attribute_count).enumerate() {
                    if !has_nulls || bytes.get(19 + index / 8)? & (1 << (index % 8)) != 0 {
                        visit_component(component, &mut offset)?;
                    }
                }
            }
            TypeKind::Range => visit_bounds(*bytes.last()?, &mut 4)?,
            TypeKind::Multirange => {
                let range_count = read_u32(bytes, 4)?;
                let flags_offset = 8 + 4 * range_count.saturating_sub(1);
                let mut offset = flags_offset + range_count;
                for &flags in bytes.get(flags_offset..offset)? {
                    visit_bounds(flags, &mut offset)?;
                }
            }
        }
        Some(())
    }
}
