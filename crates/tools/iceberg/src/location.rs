//! The names of tables, and of their objects.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It holds one record for each table.
pub(crate) const CATALOG_DIRECTORY: &str = "iceberg/catalog";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableName {
    pub database: String,
    pub schema: String,
    pub table: String,
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.table)
    }
}

impl TableName {
    pub(crate) fn get_record_name(&self) -> String {
        format!("{CATALOG_DIRECTORY}/{}", self.get_path())
    }

    pub(crate) fn get_directory(&self) -> String {
        format!("iceberg/tables/{}", self.get_path())
    }

    /// It holds every file that belongs to only one snapshot.
    pub(crate) fn get_snapshot_directory(&self, snapshot_id: i64) -> String {
        format!("{}/snapshots/{snapshot_id}", self.get_directory())
    }

    pub(crate) fn get_metadata_directory(&self) -> String {
        format!("{}/metadata", self.get_directory())
    }

    fn get_path(&self) -> String {
        let names = [&self.database, &self.schema, &self.table];
        names.map(|name| escape_name(name)).join("/")
    }
}

/// Returns a path segment that no URL parser changes. Different names give different segments.
fn escape_name(name: &str) -> String {
    let escape_byte = |byte: u8| match byte.is_ascii_alphanumeric() || byte == b'_' {
        true => char::from(byte).to_string(),
        false => format!("-{byte:02X}"),
    };
    name.bytes().map(escape_byte).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_names_are_single_distinct_segments() {
        assert_eq!(escape_name("Loans_2"), "Loans_2");
        assert_eq!(escape_name("../a b"), "-2E-2E-2Fa-20b");
        assert_eq!(escape_name("-2E"), "-2D2E");
    }
}
