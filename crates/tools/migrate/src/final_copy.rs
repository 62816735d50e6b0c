//! Copies what the subscription omits. Each step first replaces what an earlier attempt has left.

use std::path::Path;

use crate::attempt::Attempt;
use crate::server::{Server, quote_literal};
use crate::tables::Table;

/// Each object has a lock until its transaction ends.
const DELETE_LARGE_OBJECTS: &str = "
    SELECT format('SELECT count(lo_unlink(oid)) FROM unnest(%L::oid[]) oid', array_agg(oid))
    FROM (SELECT oid, row_number() OVER () / 1000 AS batch FROM pg_largeobject_metadata) objects
    GROUP BY batch \\gexec";

impl Attempt {
    /// The cut-over's last commit makes these ones durable, or fails because the writer has restarted.
    pub(crate) fn get_asynchronous_target(&self) -> Server {
        self.migration
            .target
            .with_options("--synchronous_commit=off")
    }

    pub(crate) fn copy_unlogged_tables(&self, tables: &[Table]) -> anyhow::Result<()> {
        let encoding = &self.migration.encoding;
        let mut unlogged_tables = tables.iter().filter(|table| table.is_unlogged);
        let build_block =
            |table: &Table| format!("BEGIN TRUNCATE ONLY {}; END", table.quote_name());
        self.run_verbatim_blocks(unlogged_tables.clone().map(build_block))?;
        unlogged_tables.try_for_each(|table| {
            self.migration.pipe_rows(
                &table.build_copy_statement("TO STDOUT", encoding),
                &table.build_copy_statement("FROM STDIN", encoding),
            )
        })
    }

    pub(crate) fn copy_large_objects(&self, work_directory: &Path) -> anyhow::Result<()> {
        let path = work_directory
            .join("large_objects.sql")
            .display()
            .to_string();
        self.migration.source.run_pg_dump(&[
            "--data-only",
            "--large-objects",
            "--exclude-schema=*",
            "--quote-all-identifiers",
            "--file",
            &path,
        ])?;
        let path = quote_literal(&path.replace('\\', "\\\\"));
        let script = format!("{DELETE_LARGE_OBJECTS}\n\\include {path}");
        self.get_asynchronous_target().run_script(&script).map(drop)
    }

    pub(crate) fn copy_sequences(&self, includes_logged: bool) -> anyhow::Result<()> {
        let statements = self
            .migration
            .read_source_sequences(includes_logged)?
            .into_iter()
            .map(|state| {
                let name = quote_literal(&state.name);
                format!(
                    "SELECT setval({name}, '{}', {});\n",
                    state.last_value, state.is_called
                )
            });
        let script = String::from_iter(statements);
        self.get_asynchronous_target().run_script(&script).map(drop)
    }
}
