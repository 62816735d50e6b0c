//! Moves one database from a running PostgreSQL server into a cluster, by logical replication.
//!
//! All state is in the catalogs of the two servers, and each step checks it first. So any command
//! can be interrupted and run again, also on another machine.

mod check;
mod comparison;
mod cut_over;
mod range_copy;
mod server;
mod session;
mod start;
mod status;

use lakeshared_config::ClusterConfig;

pub use crate::cut_over::CutOverOptions;
use crate::server::{Server, quote_literal};
pub use crate::status::{Phase, Status};

/// The cut-over adds it to the subscription's name, in the transaction that completes the database.
const FINISHED_SUFFIX: &str = "_finished";

pub struct Migration {
    source: Server,
    /// The cluster's database with the source's name. `start` creates it.
    target: Server,
    /// The cluster's database `postgres`.
    cluster: Server,
    database_name: String,
    /// Of the publication, the replication slot and the subscription. It needs no quoting.
    name: String,
}

impl Migration {
    pub fn connect(config: &ClusterConfig, source_dsn: &str) -> anyhow::Result<Migration> {
        const SELECT_SYSTEM_ID: &str = "SELECT system_identifier FROM pg_control_system()";
        anyhow::ensure!(
            !source_dsn.trim().is_empty(),
            "the source's connection string is empty"
        );
        let (source, cluster) = (
            Server::for_source(source_dsn),
            Server::for_writer(config, "postgres"),
        );
        let database_name: String = source.query_value("current_database()")?;
        let system_id: i64 = cluster.query_value(SELECT_SYSTEM_ID)?;
        let hash = blake3::hash(format!("{system_id} {database_name}").as_bytes());
        Ok(Migration {
            name: format!("lakeshared_{}", &hash.to_hex()[..16]),
            target: Server::for_writer(config, &database_name),
            source,
            cluster,
            database_name,
        })
    }

    /// Ends the replication, and lets the source accept writes. The cluster keeps its partial copy.
    pub fn cancel(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.get_phase()? != Phase::CutOver,
            "the database is already cut over; run `lakeshared migrate cut-over` again to clean up"
        );
        if self.has_slot()? {
            self.alter_source_database("RESET default_transaction_read_only")?;
        }
        self.drop_replication(&self.name)
    }

    fn has_target_database(&self) -> anyhow::Result<bool> {
        let name = quote_literal(&self.database_name);
        (self.cluster).query_value(&format!(
            "EXISTS (SELECT FROM pg_database WHERE datname = {name})"
        ))
    }

    fn has_subscription(&self, name: &str) -> anyhow::Result<bool> {
        (self.cluster).query_value(&format!(
            "EXISTS (SELECT FROM pg_subscription WHERE subname = '{name}')"
        ))
    }

    fn has_slot(&self) -> anyhow::Result<bool> {
        let name = &self.name;
        (self.source).query_value(&format!(
            "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{name}')"
        ))
    }

    fn alter_source_database(&self, action: &str) -> anyhow::Result<()> {
        let script =
            format!("SELECT format('ALTER DATABASE %I {action}', current_database()) \\gexec");
        self.source.run_script(&script).map(drop)
    }

    /// The subscription goes last, because it records that the other objects can still exist.
    fn drop_replication(&self, subscription_name: &str) -> anyhow::Result<()> {
        let (name, has_subscription) = (&self.name, self.has_subscription(subscription_name)?);
        if has_subscription {
            self.target
                .run_script(&format!("ALTER SUBSCRIPTION {subscription_name} DISABLE"))?;
        }
        self.source
            .run_script(&format!("DROP PUBLICATION IF EXISTS {name}"))?;
        if has_subscription {
            if !self.has_slot()? {
                self.target.run_script(&format!(
                    "ALTER SUBSCRIPTION {subscription_name} SET (slot_name = NONE)"
                ))?;
            }
            self.target
                .run_script(&format!("DROP SUBSCRIPTION {subscription_name}"))?;
        }
        Ok(())
    }
}
