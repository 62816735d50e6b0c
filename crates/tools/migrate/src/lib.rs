//! Moves one database from a running PostgreSQL server into a cluster, by logical replication.
//!
//! All state is in the catalogs of the two servers, and each step checks it first. So any command
//! can be interrupted and run again, also on another machine.

mod attempt;
mod check;
mod comparison;
mod connection_string;
mod cut_over;
mod datum;
mod definitions;
mod final_copy;
mod freeze;
mod materialized_views;
mod process;
mod range_copy;
mod schema_constants;
mod server;
mod session;
mod start;
mod status;
mod subscription;
mod tables;
mod text_forms;
mod waits;
mod write_barrier;

use lakeshared_config::ClusterConfig;

use crate::attempt::Attempt;
pub use crate::cut_over::{CutOverOptions, DEFAULT_COMPARISON_JOB_COUNT};
use crate::freeze::SourceLock;
use crate::server::{Server, quote_literal};
pub use crate::status::{Phase, Status};
pub use crate::write_barrier::WriteBarrier;

/// The cut-over adds it to the subscription's name, once the database is complete and compared.
const FINISHED_SUFFIX: &str = "_finished";

#[derive(Clone)]
pub struct Migration {
    source: Server,
    /// How the subscription reaches the source.
    subscription_dsn: String,
    /// The cluster's database with the source's name. `start` creates it.
    target: Server,
    /// A database of the cluster that exists.
    cluster: Server,
    database_name: String,
    /// The source's, in which rows are copied without a conversion.
    encoding: String,
    /// In which `money` is copied: the database's own `lc_monetary`, which both servers have, or else `C`.
    monetary_locale: String,
    source_system_id: i64,
    cluster_system_id: i64,
    /// It differs between clusters, also between a branch and its parent. It needs no quoting.
    id: String,
    /// Of the publication, the replication slot, the subscription and its owner. It is `id`, unless
    /// an earlier release has started the migration.
    name: String,
}

fn derive_name(text: &str) -> String {
    format!(
        "lakeshared_{}",
        &blake3::hash(text.as_bytes()).to_hex()[..16]
    )
}

impl Migration {
    pub fn connect(config: &ClusterConfig, source_dsn: &str) -> anyhow::Result<Migration> {
        const SELECT_IDENTITY: &str =
            "SELECT json_build_array(system_identifier, current_database(),
            current_setting('server_encoding')) FROM pg_control_system()";
        anyhow::ensure!(
            !source_dsn.trim().is_empty(),
            "the source's connection string is empty"
        );
        let source = Server::connect_to_source(source_dsn)?;
        let cluster = Server::connect_to_writer(config)?;
        let (source_system_id, database_name, encoding): (i64, String, String) =
            source.query_value(SELECT_IDENTITY)?;
        let (cluster_system_id, _, _): (i64, String, String) =
            cluster.query_value(SELECT_IDENTITY)?;
        let monetary_locale: String = source.query_value(
            "SELECT coalesce(min(option_value), 'C')
            FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, pg_options_to_table(setconfig)
            WHERE datname = current_database() AND setrole = 0 AND option_name = 'lc_monetary'",
        )?;
        let legacy_name = derive_name(&format!("{cluster_system_id} {database_name}"));
        let id = derive_name(&format!("{legacy_name} {}", config.cluster_id));
        let mut migration = Migration {
            target: cluster.with_parameter("dbname", &database_name),
            subscription_dsn: source
                .with_setting("lc_monetary", &monetary_locale)
                .build_dsn(),
            monetary_locale,
            source,
            cluster,
            database_name,
            encoding,
            source_system_id,
            cluster_system_id,
            id,
            name: legacy_name,
        };
        if migration.get_phase()? == Phase::NotStarted {
            migration.name = migration.id.clone();
        }
        migration.check_source_identity()?;
        Ok(migration)
    }

    /// Ends the replication, and undoes what an interrupted cut-over did to the source. The cluster
    /// keeps its partial copy. Returns whether the source is read-only for another reason.
    pub fn cancel(&self) -> anyhow::Result<bool> {
        let attempt = self.has_target_database()?.then(|| Attempt::begin(self));
        let attempt = attempt.transpose()?;
        let mut source_lock = SourceLock::acquire(self)?;
        let subscription = self.find_subscription()?;
        anyhow::ensure!(
            (subscription.as_ref()).is_none_or(|item| item.record.completion.is_none()),
            "the database is already cut over; run `lakeshared migrate cut-over` again to clean up"
        );
        match attempt.as_ref().zip(subscription) {
            // The source's objects belong to the cluster of which this one is a copy.
            Some((attempt, subscription)) if !subscription.has_slot_name => {
                attempt.drop_subscription(&subscription)?;
            }
            Some((attempt, subscription)) => {
                source_lock.unfreeze()?;
                attempt.drop_replication(&subscription, &mut source_lock)?;
            }
            None => {
                source_lock.unfreeze()?;
                self.drop_source_objects(None, &mut source_lock)?;
            }
        }
        Ok(self.read_source_state()?.is_read_only())
    }

    /// The settings that parsing the source's rows needs. All others keep the database's defaults,
    /// because they also apply to the expressions of indexes and generated columns.
    fn list_input_settings(&self) -> [(&str, &str); 3] {
        [
            ("lc_monetary", &self.monetary_locale),
            ("array_nulls", "on"),
            ("xmloption", "content"),
        ]
    }

    /// Passes the output of `source_script` to `target_statement`, which is a `COPY FROM STDIN`.
    /// After an error, the cluster can have committed a part of it.
    fn pipe_rows(&self, source_script: &str, target_statement: &str) -> anyhow::Result<()> {
        let source = self
            .source
            .with_setting("lc_monetary", &self.monetary_locale);
        let mut target = self.target.with_default_formats();
        for (name, value) in self.list_input_settings() {
            target = target.with_setting(name, value);
        }
        let mut sender = source.spawn_script(source_script)?;
        target.load_rows(target_statement, sender.take_output())?;
        sender.wait_for_exit()
    }

    fn has_target_database(&self) -> anyhow::Result<bool> {
        let name = quote_literal(&self.database_name);
        (self.cluster).query_value(&format!(
            "EXISTS (SELECT FROM pg_database WHERE datname = {name})"
        ))
    }
}
