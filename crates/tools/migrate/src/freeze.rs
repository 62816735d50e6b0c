//! The source's `default_transaction_read_only`, and the markers that say which migration has set it.
//!
//! A marker is another setting of the database, so the two change in one transaction. The setting
//! is restored only with the last marker, and that of a moved database is never removed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Migration;
use crate::server::{quote_identifier, quote_literal};
use crate::session::{Session, build_client_condition};
use crate::subscription::Completion;

pub(crate) const READ_ONLY_SETTING: &str = "default_transaction_read_only";
pub(crate) const MARKER_PREFIX: &str = "lakeshared_migrate.";
const SELECT_SETTINGS: &str = "
    SELECT coalesce(jsonb_object_agg(option_name, CASE option_name
        WHEN 'default_transaction_read_only' THEN option_value::bool::text ELSE option_value END), '{}')
    FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, pg_options_to_table(setconfig)
    WHERE datname = current_database() AND setrole = 0";

/// A role's default overrides the database's, and its default for the database overrides both.
const SELECT_OVERRIDING_ROLES: &str = "
    SELECT format('ALTER ROLE %s IN DATABASE %I SET default_transaction_read_only = on;', setrole::regrole, current_database())
    FROM pg_db_role_setting JOIN pg_roles ON oid = setrole, pg_options_to_table(setconfig)
    WHERE option_name = 'default_transaction_read_only' AND rolcanlogin
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    GROUP BY setrole HAVING NOT (array_agg(option_value ORDER BY setdatabase DESC))[1]::bool";

#[derive(Clone, Deserialize, Serialize)]
struct Marker {
    /// The database's own value of [`READ_ONLY_SETTING`], before the first marker.
    original_read_only: Option<bool>,
    is_moved: bool,
    completion: Option<Completion>,
}

pub(crate) struct SourceState {
    read_only: Option<bool>,
    /// By their setting's name.
    markers: BTreeMap<String, Marker>,
    /// Those of a source that the operator has made writable again.
    obsolete_marker_names: Vec<String>,
}

impl SourceState {
    fn parse(settings: BTreeMap<String, String>) -> anyhow::Result<SourceState> {
        let mut state = SourceState {
            read_only: settings.get(READ_ONLY_SETTING).map(|value| value == "true"),
            markers: BTreeMap::new(),
            obsolete_marker_names: Vec::new(),
        };
        for (name, value) in settings {
            if name.starts_with(MARKER_PREFIX) && state.is_read_only() {
                state.markers.insert(name, serde_json::from_str(&value)?);
            } else if name.starts_with(MARKER_PREFIX) {
                state.obsolete_marker_names.push(name);
            }
        }
        Ok(state)
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.read_only == Some(true)
    }

    pub(crate) fn get_original_read_only(&self) -> Option<bool> {
        let marker = self.markers.values().next();
        marker.map_or(self.read_only, |marker| marker.original_read_only)
    }
}

/// `value` is `None` for the server's default.
pub(crate) fn build_setting_statement(
    database_name: &str,
    name: &str,
    value: Option<&str>,
) -> String {
    let (database_name, name) = (quote_identifier(database_name), quote_identifier(name));
    let value = value.map_or("DEFAULT".to_owned(), quote_literal);
    format!("ALTER DATABASE {database_name} SET {name} = {value};")
}

pub(crate) fn build_read_only_statement(database_name: &str, read_only: Option<bool>) -> String {
    let value = read_only.map(|is_on| if is_on { "on" } else { "off" });
    build_setting_statement(database_name, READ_ONLY_SETTING, value)
}

impl Migration {
    /// Such a role's clients would continue to write to the moved source.
    pub(crate) fn check_no_overriding_roles(&self) -> anyhow::Result<()> {
        let statements = self.source.query_strings(SELECT_OVERRIDING_ROLES)?;
        anyhow::ensure!(
            statements.is_empty(),
            "a role's setting would keep the source writable; run this there first: {}",
            statements.join(" ")
        );
        Ok(())
    }

    pub(crate) fn read_source_state(&self) -> anyhow::Result<SourceState> {
        SourceState::parse(self.source.query_value(SELECT_SETTINGS)?)
    }
}

/// It lets one command at a time, of any cluster, change the source's settings. They change only
/// through `session`, so a command that has lost the lock changes nothing.
pub(crate) struct SourceLock {
    pub(crate) session: Session,
    database_name: String,
    marker_name: String,
}

impl SourceLock {
    pub(crate) fn acquire(migration: &Migration) -> anyhow::Result<SourceLock> {
        let mut session = Session::open(&migration.source)?;
        session.acquire_command_lock(MARKER_PREFIX)?;
        Ok(SourceLock {
            session,
            database_name: migration.database_name.clone(),
            marker_name: format!("{MARKER_PREFIX}{}", migration.id),
        })
    }

    pub(crate) fn read_state(&mut self) -> anyhow::Result<SourceState> {
        SourceState::parse(serde_json::from_str(
            &self.session.query_row(SELECT_SETTINGS)?,
        )?)
    }

    pub(crate) fn find_completion(&mut self) -> anyhow::Result<Option<Completion>> {
        let marker = self.read_state()?.markers.remove(&self.marker_name);
        Ok(marker.and_then(|marker| marker.completion))
    }

    /// Makes the source read-only for new sessions.
    pub(crate) fn freeze(&mut self) -> anyhow::Result<()> {
        self.update_marker(|_| {})
    }

    /// No command makes the source writable afterwards.
    pub(crate) fn mark_moved(&mut self, completion: Option<Completion>) -> anyhow::Result<()> {
        self.update_marker(|marker| (marker.is_moved, marker.completion) = (true, completion))
    }

    fn update_marker(&mut self, update: impl FnOnce(&mut Marker)) -> anyhow::Result<()> {
        let state = self.read_state()?;
        let mut marker = (state.markers.get(&self.marker_name).cloned()).unwrap_or(Marker {
            original_read_only: state.get_original_read_only(),
            is_moved: false,
            completion: None,
        });
        update(&mut marker);
        let (database_name, text) = (&self.database_name, serde_json::to_string(&marker)?);
        let mut statements: String = (state.obsolete_marker_names.iter())
            .map(|name| build_setting_statement(database_name, name, None))
            .collect();
        statements += &build_setting_statement(database_name, &self.marker_name, Some(&text));
        statements += &build_read_only_statement(database_name, Some(true));
        self.session.run_block(&format!("BEGIN {statements} END"))
    }

    /// Undoes [`Self::freeze`], if any. The caller must know that the cut-over has not committed.
    /// A session keeps the default of its login, so those that have begun since are terminated.
    pub(crate) fn unfreeze(&mut self) -> anyhow::Result<()> {
        let mut state = self.read_state()?;
        let marker = state.markers.remove(&self.marker_name);
        let Some(marker) = marker.filter(|marker| !marker.is_moved) else {
            return Ok(());
        };
        let mut statements = build_setting_statement(&self.database_name, &self.marker_name, None);
        if state.markers.is_empty() && marker.original_read_only != Some(true) {
            statements +=
                &build_read_only_statement(&self.database_name, marker.original_read_only);
            statements += &format!(
                "COMMIT;
                commit_time := clock_timestamp();
                PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE {} AND backend_start <= commit_time;",
                build_client_condition()
            );
        }
        (self.session).run_block(&format!(
            "DECLARE commit_time timestamptz; BEGIN {statements} END"
        ))
    }
}
