//! The tables of one server.

use serde::Deserialize;

use crate::server::{Server, quote_identifier};

/// A dump can change the order of an inheritance child's columns, so statements list them.
const SELECT_TABLES: &str = "
    SELECT pg_class.oid::int8, relfilenode::int8 AS file_node,
        nspname AS schema_name, relname AS table_name, pg_class.oid::regclass AS display_name,
        relpersistence = 'u' AS is_unlogged, coalesce(pg_table_size(pg_class.oid), 0) AS byte_count,
        coalesce(pg_relation_size(pg_class.oid), 0) / current_setting('block_size')::int AS block_count,
        ARRAY(SELECT json_build_array(attname, attgenerated <> '') FROM pg_attribute
            WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns,
        pg_class.oid IN (
            SELECT table_oid FROM (
                SELECT 'pg_class'::regclass, indexrelid, indrelid FROM pg_index
                UNION ALL SELECT 'pg_statistic_ext'::regclass, oid, stxrelid FROM pg_statistic_ext
            ) objects (classid, objid, table_oid) JOIN pg_depend USING (classid, objid)
            WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
        ) AS has_planned_user_code
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind = 'r' AND (pg_relation_is_publishable(pg_class.oid) OR relpersistence = 'u')
    ORDER BY byte_count DESC";

#[derive(Deserialize)]
pub(crate) struct Table {
    pub(crate) oid: u32,
    pub(crate) file_node: u32,
    schema_name: String,
    table_name: String,
    /// It is quoted by the keywords of the server's version, so it is only for messages.
    pub(crate) display_name: String,
    pub(crate) is_unlogged: bool,
    pub(crate) byte_count: u64,
    pub(crate) block_count: u64,
    /// The name of each, and whether it is generated.
    columns: Vec<(String, bool)>,
    /// Planning a query of the table can call a function in its indexes or statistics, as the
    /// superuser on the source.
    pub(crate) has_planned_user_code: bool,
}

pub(crate) fn quote_qualified_name(schema_name: &str, name: &str) -> String {
    format!(
        "{}.{}",
        quote_identifier(schema_name),
        quote_identifier(name)
    )
}

impl Table {
    pub(crate) fn quote_name(&self) -> String {
        quote_qualified_name(&self.schema_name, &self.table_name)
    }

    pub(crate) fn has_generated_column(&self) -> bool {
        self.columns.iter().any(|(_, is_generated)| *is_generated)
    }

    pub(crate) fn quote_columns(&self, includes_generated: bool) -> String {
        let columns = self.columns.iter();
        let columns = columns.filter(|(_, is_generated)| includes_generated || !is_generated);
        Vec::from_iter(columns.map(|(name, _)| quote_identifier(name))).join(", ")
    }

    /// `direction` is `TO STDOUT` or `FROM STDIN`.
    pub(crate) fn build_copy_statement(&self, direction: &str, encoding: &str) -> String {
        let column_list = match self.quote_columns(false) {
            columns if columns.is_empty() => columns,
            columns => format!("({columns})"),
        };
        let name = self.quote_name();
        format!("COPY {name} {column_list} {direction} (ENCODING '{encoding}')")
    }
}

impl Server {
    /// Returns the replicated and the unlogged tables, the largest first.
    pub(crate) fn list_tables(&self) -> anyhow::Result<Vec<Table>> {
        self.query_rows(SELECT_TABLES)
    }
}
