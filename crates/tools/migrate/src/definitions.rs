//! Detects DDL on the source, which is not replicated.

use crate::Migration;
use crate::freeze::{MARKER_PREFIX, READ_ONLY_SETTING};
use crate::subscription::Record;

/// Omits the lines that differ between two dumps of one schema.
pub(crate) fn hash_schema(dump: &str) -> String {
    const PREFIXES: [&str; 3] = ["-- Dumped ", "\\restrict ", "\\unrestrict "];
    let lines = dump.split_inclusive('\n');
    let text: String = lines
        .filter(|line| !PREFIXES.iter().any(|prefix| line.starts_with(prefix)))
        .collect();
    blake3::hash(text.as_bytes()).to_string()
}

impl Migration {
    /// The source's version can have fewer keywords than the cluster's.
    pub(crate) fn dump_schema(&self) -> anyhow::Result<String> {
        (self.source).run_pg_dump(&["--schema-only", "--quote-all-identifiers"])
    }

    /// Covers what a schema dump omits: the database's owner, privileges and settings, and the OIDs
    /// that tell a table from an earlier one with the same definition.
    pub(crate) fn hash_properties(&self) -> anyhow::Result<String> {
        let text = self.source.run_script(&format!(
            "SELECT datdba, datacl, datconnlimit FROM pg_database WHERE datname = current_database();
            SELECT setrole, option_name, option_value
            FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, pg_options_to_table(setconfig)
            WHERE datname = current_database() AND NOT starts_with(option_name, '{MARKER_PREFIX}')
                AND option_name <> '{READ_ONLY_SETTING}' ORDER BY 1, 2;
            SELECT oid, relnamespace, relname FROM pg_class
            WHERE relkind = 'r' AND pg_relation_is_publishable(oid) ORDER BY 1"
        ))?;
        Ok(blake3::hash(text.as_bytes()).to_string())
    }

    pub(crate) fn has_same_definitions(&self, record: &Record) -> anyhow::Result<bool> {
        let Some(properties_hash) = &record.properties_hash else {
            // As the earlier release that has started the migration dumped it.
            let source = (self.source.with_default_formats())
                .without_option("--standard_conforming_strings=on")
                .without_option("--quote_all_identifiers=off");
            let dump = source.run_pg_dump(&["--schema-only"])?;
            return Ok(hash_schema(&dump) == record.schema_hash);
        };
        Ok(self.hash_properties()? == *properties_hash
            && hash_schema(&self.dump_schema()?) == record.schema_hash)
    }
}
