//! The reasons for which a migration cannot start.

use crate::{Migration, Phase};

const SELECT_LOCALE: &str = "
    SELECT concat_ws(' ', pg_encoding_to_char(encoding), datcollate, datctype,
        coalesce(to_jsonb(pg_database)->>'datlocale', to_jsonb(pg_database)->>'daticulocale'))
    FROM pg_database WHERE datname = current_database()";
const SELECT_USER_TABLE: &str = "
    SELECT min(oid::regclass::text) FROM pg_class
    WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND oid >= 16384";

impl Migration {
    /// Changes nothing. A migration that has started has passed these checks.
    pub fn list_problems(&self) -> anyhow::Result<Vec<String>> {
        if self.get_phase()? != Phase::NotStarted {
            return Ok(Vec::new());
        }
        let mut problems = self
            .source
            .query_strings(include_str!("source_problems.sql"))?;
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
        if let Some(table) = self
            .target
            .query_value::<Option<String>>(SELECT_USER_TABLE)?
        {
            problems.push(format!(
                "the cluster's database {name:?} is not empty: it has the table {table}"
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
}
