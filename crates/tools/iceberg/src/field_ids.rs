//! The field ID of each column. Clients apply the current schema's IDs to earlier snapshots too, so
//! an ID never names another column.

use std::collections::BTreeSet;

use lakeshared_types::Oid;
use serde::{Deserialize, Serialize};

use crate::TableRecord;
use crate::column::Column;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FieldSource {
    table_oid: Oid,
    attribute_number: i32,
    field_id: i32,
}

impl TableRecord {
    /// Returns `columns`, whose IDs are attribute numbers of `table_oid`, with their field IDs.
    ///
    /// A table that replaces another one takes its IDs by name. Any other new column gets its
    /// attribute number, which images have as the field ID, unless that ID was ever used.
    pub(crate) fn assign_field_ids(&mut self, table_oid: Oid, columns: &[Column]) -> Vec<Column> {
        let sources = &mut self.field_sources;
        let is_known_table = sources.iter().any(|source| source.table_oid == table_oid);
        let replaced_schema = match self.snapshots.last() {
            Some(snapshot) if !is_known_table => &self.schemas[snapshot.schema_id][..],
            _ => &[],
        };
        // A version 1 record has no table OID, and its IDs are attribute numbers. Unless a name has
        // another number now, a column with the same number and type counts as renamed.
        let has_moved = |old: &Column| {
            (columns.iter()).any(|column| column.name == old.name && column.id != old.id)
        };
        let matches_by_number = sources.is_empty() && !replaced_schema.iter().any(has_moved);
        let mut used_ids: BTreeSet<i32> = self
            .schemas
            .iter()
            .flatten()
            .map(|column| column.id)
            .collect();
        let mut last_id = (columns.iter().map(|column| column.id))
            .chain(used_ids.last().copied())
            .max()
            .unwrap_or(0);
        let assign_id = |column: &Column| {
            let attribute_number = column.id;
            let is_source = |source: &&FieldSource| {
                (source.table_oid, source.attribute_number) == (table_oid, attribute_number)
            };
            if let Some(source) = sources.iter().find(is_source) {
                return source.field_id;
            }
            let is_same_column = |old: &&Column| {
                old.name == column.name
                    || (matches_by_number
                        && (old.id, old.column_type) == (attribute_number, column.column_type))
            };
            let field_id = match replaced_schema.iter().find(is_same_column) {
                Some(old) => old.id,
                None if used_ids.insert(attribute_number) => attribute_number,
                None => {
                    last_id += 1;
                    last_id
                }
            };
            sources.push(FieldSource {
                table_oid,
                attribute_number,
                field_id,
            });
            field_id
        };
        let ids = columns.iter().map(assign_id);
        ids.zip(columns)
            .map(|(id, column)| Column {
                id,
                ..column.clone()
            })
            .collect()
    }
}
