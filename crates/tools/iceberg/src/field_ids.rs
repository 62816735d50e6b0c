//! The field ID of each column. Clients apply the current schema's IDs to earlier snapshots too, so
//! these invariants hold among the kept and the staged snapshots:
//!
//! 1. In the snapshots of one table ID, attribute numbers and field IDs correspond one to one.
//! 2. An attribute shares its ID with another table's only if both had one name in a snapshot.
//! 3. A new current snapshot has its predecessor's ID for each name, if their table IDs differ.
//!    Any other new snapshot has its successor's.
//!
//! Excluded and dropped attributes have IDs too: a later snapshot can publish the former, and
//! images can contain the latter. A snapshot whose table ID is unknown must satisfy the invariants
//! both as the same table and as another one. A publication that would violate one is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::ensure;
use lakeshared_types::{Lsn, Oid};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::column::Column;

/// The OIDs of the database and of the table. Copies of a database share their tables' OIDs.
pub(crate) type TableId = (Oid, Oid);

/// PostgreSQL's `MaxHeapAttributeNumber`.
const MAX_ATTRIBUTE_NUMBER: i32 = 1600;
pub(crate) const ALTERNATIVES: &str = "omit it with --exclude-column, or remove those snapshots, for example with `iceberg expire --keep 0`";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Attribute {
    /// `None` if it is dropped, or if release 0.1.0 did not publish it.
    name: Option<String>,
    field_id: i32,
}

/// One definition of a table, with the snapshots that have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Layout {
    /// Release 0.1.0 did not record it, and used attribute numbers as field IDs.
    table_id: Option<TableId>,
    /// In attribute number order.
    attributes: Vec<Attribute>,
    /// Whether a reused image can have dropped attributes after the last of `attributes`.
    is_incomplete: bool,
    /// By snapshot ID.
    snapshot_lsns: BTreeMap<i64, Lsn>,
}

impl Layout {
    fn find_field_id(&self, name: &str) -> Option<i32> {
        let has_name = |attribute: &&Attribute| attribute.name.as_deref() == Some(name);
        Some(self.attributes.iter().find(has_name)?.field_id)
    }

    /// For a layout of release 0.1.0: returns whether it published the attribute `number`.
    fn has_column(&self, number: i32) -> bool {
        let attribute = self.attributes.get(number as usize - 1);
        attribute.is_some_and(|attribute| attribute.name.is_some())
    }
}

/// A table at the LSN of a publication.
pub(crate) struct TableVersion<'a> {
    pub(crate) id: TableId,
    pub(crate) lsn: Lsn,
    /// In attribute number order, with `None` for a dropped attribute.
    pub(crate) attribute_names: &'a [Option<String>],
    /// The columns to publish. Their IDs are attribute numbers.
    pub(crate) columns: &'a [Column],
    /// For each of `columns` whose decimal type is inferred, the scales that hold its values.
    pub(crate) exact_scales: &'a [Option<RangeInclusive<u8>>],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FieldRegistry {
    layouts: Vec<Layout>,
}

impl FieldRegistry {
    pub(crate) fn add_version_1_snapshot(&mut self, snapshot: &Snapshot, schema: &[Column]) {
        let build_attribute = |field_id| {
            let column = schema.iter().find(|column| column.id == field_id);
            let name = column.map(|column| column.name.clone());
            Attribute { name, field_id }
        };
        let last_id = schema.last().map_or(0, |column| column.id);
        let attributes = (1..=last_id).map(build_attribute).collect();
        let layout = self.add_layout(None, attributes, snapshot.id, snapshot.lsn);
        layout.is_incomplete |= snapshot.image_row_count > 0;
    }

    /// Returns the columns of `table` with their field IDs. `has_table_images` returns whether the
    /// snapshot with the given ID reuses an image of `table`.
    pub(crate) fn add_snapshot(
        &mut self,
        snapshot_id: i64,
        table: &TableVersion<'_>,
        has_table_images: impl Fn(i64) -> anyhow::Result<bool>,
    ) -> anyhow::Result<Vec<Column>> {
        if (self.layouts.iter()).all(|layout| layout.table_id != Some(table.id)) {
            self.identify_version_1_layouts(table.id, has_table_images)?;
        }
        let (earlier_layouts, later_layouts) = self.split_layouts(table.lsn);
        let nearest_layouts = [&later_layouts[..], &earlier_layouts].concat();
        let field_ids = assign_field_ids(table, &nearest_layouts);
        let adjacent_layouts = nearest_layouts.iter().take(later_layouts.len().max(1));
        let other_layouts = adjacent_layouts.take_while(|item| item.table_id != Some(table.id));
        let mut columns = table.columns.to_vec();
        for Column { id, name, .. } in &mut columns {
            let number = std::mem::replace(id, field_ids[*id as usize - 1]);
            let is_ambiguous = |layout: &Layout| {
                layout.table_id.is_none() && (layout.has_column(number) || layout.has_column(*id))
            };
            ensure!(
                *id == number || !self.layouts.iter().any(is_ambiguous),
                "column {name:?} has another name or number in a snapshot of release 0.1.0, which does not show whether the table was altered or recreated since; {ALTERNATIVES}"
            );
            let other_id = (other_layouts.clone()).find_map(|layout| layout.find_field_id(name));
            ensure!(
                other_id.is_none_or(|other_id| other_id == *id),
                "column {name:?} has different field IDs in the snapshots of two tables with this name; {ALTERNATIVES}"
            );
        }
        let attributes = (table.attribute_names.iter().cloned().zip(field_ids))
            .map(|(name, field_id)| Attribute { name, field_id });
        self.add_layout(Some(table.id), attributes.collect(), snapshot_id, table.lsn);
        Ok(columns)
    }

    /// Returns whether each attribute of the snapshot's table has its number as its field ID.
    pub(crate) fn has_attribute_numbers(&self, snapshot_id: i64) -> bool {
        (self.layouts.iter())
            .filter(|layout| layout.snapshot_lsns.contains_key(&snapshot_id))
            .flat_map(|layout| (1..).zip(&layout.attributes))
            .all(|(number, attribute)| attribute.field_id == number)
    }

    pub(crate) fn retain_snapshots(&mut self, snapshot_ids: &BTreeSet<i64>) {
        self.layouts.retain_mut(|layout| {
            (layout.snapshot_lsns).retain(|id, _| snapshot_ids.contains(id));
            !layout.snapshot_lsns.is_empty()
        });
    }

    fn add_layout(
        &mut self,
        table_id: Option<TableId>,
        attributes: Vec<Attribute>,
        snapshot_id: i64,
        lsn: Lsn,
    ) -> &mut Layout {
        let is_equal = |item: &Layout| item.table_id == table_id && item.attributes == attributes;
        let index = self.layouts.iter().position(is_equal).unwrap_or_else(|| {
            self.layouts.push(Layout {
                table_id,
                attributes,
                is_incomplete: false,
                snapshot_lsns: BTreeMap::new(),
            });
            self.layouts.len() - 1
        });
        self.layouts[index].snapshot_lsns.insert(snapshot_id, lsn);
        &mut self.layouts[index]
    }

    /// Sets the table ID of each layout of release 0.1.0 whose images prove that it is of that table.
    fn identify_version_1_layouts(
        &mut self,
        table_id: TableId,
        has_table_images: impl Fn(i64) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        for layout in (self.layouts.iter_mut()).filter(|layout| layout.table_id.is_none()) {
            if let Some((&id, _)) = layout.snapshot_lsns.iter().max_by_key(|(_, lsn)| **lsn)
                && has_table_images(id)?
            {
                layout.table_id = Some(table_id);
            }
        }
        Ok(())
    }

    /// Returns the layouts of the snapshots up to `lsn`, and of those above it, nearest first.
    fn split_layouts(&self, lsn: Lsn) -> (Vec<&Layout>, Vec<&Layout>) {
        let mut snapshots = Vec::new();
        for layout in &self.layouts {
            snapshots.extend(layout.snapshot_lsns.values().map(|&lsn| (lsn, layout)));
        }
        snapshots.sort_by_key(|&(lsn, _)| lsn);
        let index = snapshots.partition_point(|&(other_lsn, _)| other_lsn <= lsn);
        let mut layouts: Vec<_> = snapshots.into_iter().map(|(_, layout)| layout).collect();
        let later_layouts = layouts.split_off(index);
        layouts.reverse();
        (layouts, later_layouts)
    }
}

/// Returns a distinct ID for each attribute: the one that it has in `layouts`, or else that of the
/// first column with its name, or else an unused one. The attribute number is preferred, because
/// images have it as the field ID.
fn assign_field_ids(table: &TableVersion<'_>, layouts: &[&Layout]) -> Vec<i32> {
    let names = table.attribute_names;
    let own_layouts = (layouts.iter()).filter(|layout| layout.table_id == Some(table.id));
    let mut ids_by_index: BTreeMap<usize, i32> = own_layouts
        .flat_map(|layout| (layout.attributes.iter().map(|item| item.field_id)).enumerate())
        .collect();
    let mut own_ids: BTreeSet<i32> = ids_by_index.values().copied().collect();
    let indexes_by_name: BTreeMap<&String, usize> = (names.iter().enumerate())
        .filter_map(|(index, name)| Some((name.as_ref()?, index)))
        .collect();
    let mut used_ids = BTreeSet::new();
    if (layouts.iter()).any(|layout| layout.is_incomplete && layout.table_id != Some(table.id)) {
        used_ids.extend(1..=MAX_ATTRIBUTE_NUMBER);
    }
    for attribute in layouts.iter().flat_map(|layout| &layout.attributes) {
        used_ids.insert(attribute.field_id);
        if let Some(&index) = (attribute.name.as_ref()).and_then(|name| indexes_by_name.get(name))
            && !ids_by_index.contains_key(&index)
            && own_ids.insert(attribute.field_id)
        {
            ids_by_index.insert(index, attribute.field_id);
        }
    }
    let mut last_id = (used_ids.last().copied().unwrap_or(0)).max(names.len() as i32);
    let can_be_version_1_table = layouts.iter().any(|layout| layout.table_id.is_none())
        && (layouts.iter()).all(|layout| layout.table_id.is_none_or(|id| id == table.id));
    let select_id = |(index, name): (usize, &Option<String>)| {
        let number = index as i32 + 1;
        // With a new ID, a table that release 0.1.0 published with a dropped column would be copied.
        let keeps_number = can_be_version_1_table && name.is_none() && !own_ids.contains(&number);
        match ids_by_index.get(&index) {
            Some(&field_id) => field_id,
            None if keeps_number || !used_ids.contains(&number) => number,
            None => {
                last_id += 1;
                last_id
            }
        }
    };
    names.iter().enumerate().map(select_id).collect()
}
