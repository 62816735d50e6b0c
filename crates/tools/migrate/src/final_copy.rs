//! Copies what the subscription omits. Each step first replaces what an earlier attempt has left.

use std::path::Path;

use crate::attempt::Attempt;
use crate::server::{Server, quote_literal};
use crate::tables::Table;

/// Each is refreshed after the materialized views that it reads, also through plain views.
const SELECT_REFRESH_STATEMENTS: &str = "
    WITH RECURSIVE inputs (view_oid, input_oid, depth) AS (
        SELECT oid, oid, 0 FROM pg_class WHERE relkind = 'm' AND relispopulated
        UNION
        SELECT view_oid, refobjid, depth + 1 FROM inputs JOIN pg_rewrite ON ev_class = input_oid AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
        WHERE refclassid = 'pg_class'::regclass AND refobjid <> input_oid AND depth < 1000
    )
    SELECT format('REFRESH MATERIALIZED VIEW %s;', view_oid::regclass) FROM inputs
    GROUP BY view_oid ORDER BY max(depth), view_oid";

/// The settings that can change a view's rows. The writer's host can lack a locale, and the
/// cluster's applies then.
const SELECT_SETTING_STATEMENTS: &str = "
    SELECT format('DO %L;', format('BEGIN PERFORM set_config(%L, %L, false); %s END', name, setting,
        CASE WHEN starts_with(name, 'lc_') THEN 'EXCEPTION WHEN invalid_parameter_value THEN NULL;' END))
    FROM pg_settings WHERE name IN ('TimeZone', 'timezone_abbreviations', 'DateStyle', 'IntervalStyle',
        'extra_float_digits', 'bytea_output', 'lc_monetary', 'lc_numeric', 'lc_time', 'array_nulls',
        'default_text_search_config', 'xmlbinary', 'xmloption', 'transform_null_equals')";

/// Each object has a lock until its transaction ends.
const DELETE_LARGE_OBJECTS: &str = "
    SELECT format('SELECT count(lo_unlink(oid)) FROM unnest(%L::oid[]) oid', array_agg(oid))
    FROM (SELECT oid, row_number() OVER () / 1000 AS batch FROM pg_largeobject_metadata) objects
    GROUP BY batch \\gexec";

impl Attempt {
    /// The cut-over's last commit makes these ones durable, or fails because the writer has restarted.
    fn get_asynchronous_target(&self) -> Server {
        self.migration
            .target
            .with_options("--synchronous_commit=off")
    }

    pub(crate) fn copy_unlogged_tables(&self, tables: &[Table]) -> anyhow::Result<()> {
        let (source, encoding) = (&self.migration.source, &self.migration.encoding);
        let mut unlogged_tables = tables.iter().filter(|table| table.is_unlogged);
        let build_block =
            |table: &Table| format!("BEGIN TRUNCATE ONLY {}; END", table.quote_name());
        self.run_verbatim_blocks(unlogged_tables.clone().map(build_block))?;
        unlogged_tables.try_for_each(|table| {
            source.pipe_rows(
                &table.build_copy_statement("TO STDOUT", encoding),
                &self.migration.target,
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

    /// PostgreSQL runs each view's query as its owner.
    pub(crate) fn refresh_materialized_views(&self) -> anyhow::Result<()> {
        let source = self.migration.source.with_default_formats();
        let source = source.with_options("--quote_all_identifiers=on");
        let statements = source.query_strings(SELECT_REFRESH_STATEMENTS)?;
        if statements.is_empty() {
            return Ok(());
        }
        let script =
            source.query_strings(SELECT_SETTING_STATEMENTS)?.concat() + &statements.concat();
        let target = self.get_asynchronous_target().with_default_formats();
        target
            .with_options("--row_security=on")
            .run_script(&script)
            .map(drop)
    }
}
