//! The reasons for which a migration cannot start.

use anyhow::Context;

use crate::text_forms::TextFormChecks;
use crate::{Migration, Phase};

const SELECT_LOCALE: &str = "
    SELECT concat_ws(' ', pg_encoding_to_char(encoding), datcollate, datctype,
        coalesce(to_jsonb(pg_database)->>'datlocale', to_jsonb(pg_database)->>'daticulocale'))
    FROM pg_database WHERE datname = current_database()";
/// The cut-over would delete the large objects.
const SELECT_USER_OBJECT: &str = "
    SELECT coalesce((SELECT 'the table ' || min(oid::regclass::text) FROM pg_class
            WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND oid >= 16384),
        (SELECT 'the large object ' || min(oid) FROM pg_largeobject_metadata))";
/// A subscription needs one worker and one origin for its changes, and another pair to copy a table.
const SELECT_WRITER_PROBLEMS: &str = "
    SELECT format('the writer needs 2 unused of its %s; raise the setting, or finish another migration first', name)
    FROM (VALUES ('max_logical_replication_workers', (SELECT count(*) FROM pg_subscription WHERE subslotname IS NOT NULL)),
        ('max_replication_slots', (SELECT count(*) FROM pg_replication_origin))) limits (name, used_count)
    WHERE current_setting(name)::int - used_count < 2";
/// The transaction that creates the schema locks about this many objects.
const COUNT_SCHEMA_LOCKS: &str = "
    SELECT count(*) FROM (SELECT oid FROM pg_class UNION ALL SELECT oid FROM pg_type WHERE typcategory <> 'A'
        UNION ALL SELECT oid FROM pg_constraint) objects WHERE oid >= 16384";
const SELECT_LOCK_CAPACITY: &str = "current_setting('max_locks_per_transaction')::int8
    * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)";
/// A `money` value is a number of the locale's smallest units. `start` copies the database's own locale.
const SELECT_MONEY_SCALE: &str = "
    SELECT scale(1::money::numeric) WHERE EXISTS (
        SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype) AND attrelid >= 16384
        UNION ALL SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype)
    ) AND (SELECT source FROM pg_settings WHERE name = 'lc_monetary') <> 'database'";

impl Migration {
    /// Changes nothing. A migration that has started has passed these checks.
    pub fn list_problems(&self) -> anyhow::Result<Vec<String>> {
        if self.get_phase()? != Phase::NotStarted {
            return Ok(Vec::new());
        }
        let mut problems = self
            .source
            .query_strings(include_str!("source_problems.sql"))?;
        problems.extend(
            self.source
                .query_strings(include_str!("function_problems.sql"))?,
        );
        if problems.is_empty() {
            problems.extend(self.list_text_form_problems()?);
            problems.extend(self.list_constant_problems()?);
        }
        problems.extend(self.list_writer_problems()?);
        let available_names = self
            .cluster
            .query_strings("SELECT name FROM pg_available_extensions")?;
        for name in self
            .source
            .query_strings("SELECT extname FROM pg_extension")?
        {
            if !available_names.contains(&name) {
                problems.push(format!(
                    "the extension {name:?} is not installed on the writer"
                ));
            }
        }
        if !self.has_target_database()? {
            return Ok(problems);
        }
        let name = &self.database_name;
        if let Some(object) = self
            .target
            .query_value::<Option<String>>(SELECT_USER_OBJECT)?
        {
            problems.push(format!(
                "the cluster's database {name:?} is not empty: it has {object}"
            ));
        }
        let source_locale: String = self.source.query_value(SELECT_LOCALE)?;
        let target_locale: String = self.target.query_value(SELECT_LOCALE)?;
        if source_locale != target_locale {
            problems.push(format!(
                "the cluster's database {name:?} has the encoding and locales {target_locale:?}, but the source has {source_locale:?}; create it again with those"
            ));
        }
        Ok(problems)
    }

    /// The source's role must be a superuser. The cut-over also compares the tables that this omits.
    fn list_text_form_problems(&self) -> anyhow::Result<Vec<String>> {
        let checks = TextFormChecks::read(&self.source)?;
        let mut tables = self.source.list_tables()?;
        tables.retain(|table| checks.contains_table(table) && !table.has_planned_user_code);
        let mut problems = Vec::new();
        for table in tables {
            let failed_check: Option<usize> = self
                .source
                .query_value(&format!(
                    "SELECT {} FROM ONLY {}",
                    checks.build_aggregate(&table),
                    table.quote_name()
                ))
                .with_context(|| {
                    format!(
                        "cannot test the text form of the values in table {}",
                        table.display_name
                    )
                })?;
            if let Some(index) = failed_check {
                let description = checks.describe_failure(&table, index);
                problems.push(format!("in table {}, {description}", table.display_name));
            }
        }
        Ok(problems)
    }

    fn list_writer_problems(&self) -> anyhow::Result<Vec<String>> {
        let mut problems = self.cluster.query_strings(SELECT_WRITER_PROBLEMS)?;
        let lock_count: u64 = self.source.query_value(COUNT_SCHEMA_LOCKS)?;
        let lock_capacity: u64 = self.cluster.query_value(SELECT_LOCK_CAPACITY)?;
        if lock_count > lock_capacity {
            problems.push(format!(
                "the schema needs about {lock_count} locks, but the writer has room for {lock_capacity}; raise its max_locks_per_transaction"
            ));
        }
        let source_scale: Option<i32> = self
            .source
            .with_default_formats()
            .query_value(SELECT_MONEY_SCALE)?;
        let cluster_scale: i32 = self
            .cluster
            .with_default_formats()
            .query_value("scale(1::money::numeric)")?;
        if let Some(scale) = source_scale.filter(|scale| *scale != cluster_scale) {
            problems.push(format!(
                "money has {scale} decimal places on the source, but {cluster_scale} on the writer; set lc_monetary for the source's database with ALTER DATABASE"
            ));
        }
        Ok(problems)
    }
}
