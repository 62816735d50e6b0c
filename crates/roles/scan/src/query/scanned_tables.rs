//! Finds the stripes and columns that warming has yet to load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakeshared_types::{Oid, RelationId, TableDescriptor};

use crate::shard::Shard;
use crate::store::ColumnLoad;

/// What nodes have scanned of one table in one shard.
pub struct ScannedTable {
    pub shard: Arc<Shard>,
    pub relation: RelationId,
    /// The attribute indexes for each stripe index.
    pub stripes: BTreeMap<u32, Vec<usize>>,
}

impl ScannedTable {
    pub fn list_closed_stripes(&self) -> Vec<u32> {
        let mut indexes = BTreeSet::from_iter(self.stripes.keys().copied());
        for (index, _) in self.shard.list_open_stripes(self.relation) {
            indexes.remove(&index);
        }
        Vec::from_iter(indexes)
    }
}

#[derive(Default)]
pub struct MissingColumns {
    pub scanned: Vec<ColumnLoad>,
    /// Those that were scanned only in other stripes of the table, or in its siblings.
    pub others: Vec<ColumnLoad>,
}

/// Scan nodes do not know the parent of a partition, so tables with equal keys count as siblings.
fn get_sibling_key(descriptor: &TableDescriptor) -> (Oid, Vec<&str>) {
    let names = descriptor.columns.iter().map(|column| &*column.name);
    (descriptor.relation.database, names.collect())
}

/// Returns the columns of the open, scanned stripes that are not in memory.
pub fn list_missing_columns(tables: &[ScannedTable]) -> MissingColumns {
    let list_bases = |table: &ScannedTable| table.shard.list_open_stripes(table.relation);
    let table_bases = Vec::from_iter(tables.iter().map(list_bases));
    let mut siblings = BTreeMap::<_, Vec<_>>::new();
    for (table, bases) in tables.iter().zip(&table_bases) {
        if let Some(rows) = bases.iter().find_map(|(_, segments)| segments.first()) {
            let key = get_sibling_key(&rows.descriptor);
            siblings.entry(key).or_default().push((table, bases));
        }
    }
    let mut columns = MissingColumns::default();
    for tables in siblings.values() {
        let stripes = tables.iter().flat_map(|(table, _)| table.stripes.values());
        let mut attribute_indexes = BTreeSet::<usize>::new();
        attribute_indexes.extend(stripes.flatten());
        let bases = tables.iter().flat_map(|(table, bases)| {
            (bases.iter())
                .filter_map(|(index, segments)| Some((table.stripes.get(index)?, segments)))
        });
        for (scanned_indexes, segments) in bases {
            for rows in segments {
                for attribute_index in &attribute_indexes {
                    let list = match scanned_indexes.contains(attribute_index) {
                        true => &mut columns.scanned,
                        false => &mut columns.others,
                    };
                    let index = rows.find_attribute(*attribute_index);
                    let index = index.filter(|&index| !rows.columns.is_resident(index));
                    list.extend(index.map(|index| (rows.columns.clone(), index, None)));
                }
            }
        }
    }
    columns
}
