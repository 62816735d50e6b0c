//! The subscription on the cluster, and its slots and publication on the source.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::attempt::Attempt;
use crate::freeze::SourceLock;
use crate::server::quote_literal;
use crate::{FINISHED_SUFFIX, Migration, Phase};

/// The subscription's workers take the defaults of its owner, which override the database's.
const WORKER_SETTINGS: [(&str, &str); 9] = [
    ("lakeshared.copy_verbatim", "on"),
    ("role", "none"),
    ("row_security", "on"),
    ("default_transaction_read_only", "off"),
    ("default_transaction_isolation", "read committed"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("transaction_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
];

/// What the cut-over has verified. With it, a repeated command can prove that the source is unchanged.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Completion {
    pub(crate) target_database_oid: u32,
    /// A later writer can have lost the unlogged tables.
    pub(crate) writer_start_time: String,
    pub(crate) has_compared_logged_tables: bool,
    /// `None` once the source is known to have changed.
    pub(crate) source_digest: Option<String>,
}

/// The subscription's comment, as JSON. Earlier releases stored only `schema_hash`, as plain text.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Record {
    pub(crate) source_system_id: Option<i64>,
    /// That of the source's postmaster, before the slot was created.
    pub(crate) source_start_time: Option<String>,
    pub(crate) schema_hash: String,
    pub(crate) properties_hash: Option<String>,
    /// The `relfilenode` of each logged table of the source, by its OID. A table has another one after
    /// `SET UNLOGGED`, and the rows that it has received until `SET LOGGED` are not replicated.
    pub(crate) file_nodes: Option<BTreeMap<u32, u32>>,
    /// The dump has changed no constant of the schema, so none can have been repaired after the copy.
    /// It is `None` if no command has compared them.
    pub(crate) has_exact_constants: Option<bool>,
    /// `start` has copied the database's `default_transaction_read_only`.
    pub(crate) has_copied_read_only: bool,
    pub(crate) completion: Option<Completion>,
}

impl Record {
    pub(crate) fn build_comment_statement(&self, subscription_name: &str) -> String {
        let text = serde_json::to_string(self).expect("the record is valid JSON");
        format!(
            "COMMENT ON SUBSCRIPTION {subscription_name} IS {}",
            quote_literal(&text)
        )
    }
}

#[derive(Deserialize)]
pub(crate) struct Subscription {
    pub(crate) oid: u32,
    pub(crate) database_oid: u32,
    pub(crate) name: String,
    pub(crate) is_enabled: bool,
    /// A restored copy of a cluster has subscriptions without a slot.
    pub(crate) has_slot_name: bool,
    /// With it, the source's standbys can have a copy of the slot.
    has_failover: bool,
    pub(crate) error_count: u64,
    comment: String,
    #[serde(skip)]
    pub(crate) record: Record,
}

impl Subscription {
    pub(crate) fn get_phase(&self) -> Phase {
        match self.name.ends_with(FINISHED_SUFFIX) {
            true => Phase::CutOver,
            false => Phase::Replicating,
        }
    }
}

impl Migration {
    fn build_name_condition(&self) -> String {
        format!("subname IN ('{0}', '{0}{FINISHED_SUFFIX}')", self.name)
    }

    pub(crate) fn get_phase(&self) -> anyhow::Result<Phase> {
        let name: Option<String> = self.cluster.query_value(&format!(
            "SELECT subname FROM pg_subscription WHERE {}",
            self.build_name_condition()
        ))?;
        Ok(match name {
            None => Phase::NotStarted,
            Some(name) if name == self.name => Phase::Replicating,
            Some(_) => Phase::CutOver,
        })
    }

    pub(crate) fn find_subscription(&self) -> anyhow::Result<Option<Subscription>> {
        if self.get_phase()? == Phase::NotStarted {
            return Ok(None);
        }
        let mut rows: Vec<Subscription> = self.target.query_rows(&format!(
            "SELECT oid::int8, subdbid::int8 AS database_oid, subname AS name, subenabled AS is_enabled, subfailover AS has_failover,
                subslotname IS NOT NULL AS has_slot_name, coalesce(obj_description(oid, 'pg_subscription'), '') AS comment,
                (SELECT apply_error_count + sync_error_count FROM pg_stat_get_subscription_stats(oid)) AS error_count
            FROM pg_subscription WHERE {}",
            self.build_name_condition()
        ))?;
        for row in &mut rows {
            match row.comment.starts_with('{') {
                true => row.record = serde_json::from_str(&row.comment)?,
                false => row.record.schema_hash = row.comment.clone(),
            }
        }
        Ok(rows.pop())
    }

    /// `pg_upgrade` changes the system identifier, but keeps the publication.
    pub(crate) fn check_source_identity(&self) -> anyhow::Result<()> {
        let Some(Subscription { name, record, .. }) = self.find_subscription()? else {
            return Ok(());
        };
        ensure!(
            record
                .source_system_id
                .is_none_or(|id| id == self.source_system_id)
                || self.source.query_value(&format!(
                    "EXISTS (SELECT FROM pg_publication WHERE pubname = '{}')",
                    self.name
                ))?,
            "the cluster's database {:?} is being moved from another server; pass that one as --source, or if it no longer exists, drop the subscription {name}",
            self.database_name
        );
        Ok(())
    }

    pub(crate) fn read_source_start_time(&self) -> anyhow::Result<String> {
        (self.source).query_value("extract(epoch FROM pg_postmaster_start_time())::text")
    }

    /// Whether the cluster can have applied commits that the source lacks. A promoted standby and a
    /// restored data directory both have a new postmaster, but only the former has a new timeline.
    /// With a failover slot, the subscription can also have followed another primary for a time.
    pub(crate) fn can_history_differ(&self, subscription: &Subscription) -> anyhow::Result<bool> {
        Ok(subscription.has_failover
            || subscription.record.source_start_time != Some(self.read_source_start_time()?))
    }

    /// Returns an expression for the slot of the worker that copies the table with the OID `table_oid`.
    pub(crate) fn build_sync_slot_name(&self, subscription_oid: u32, table_oid: &str) -> String {
        let system_id = self.cluster_system_id.cast_unsigned();
        format!("'pg_{subscription_oid}_sync_' || {table_oid} || '_{system_id}'")
    }

    /// The slots go first, because they cannot decode changes without the publication.
    pub(crate) fn drop_source_objects(
        &self,
        subscription_oid: Option<u32>,
        source_lock: &mut SourceLock,
    ) -> anyhow::Result<()> {
        let name = &self.name;
        let sync_pattern = self.build_sync_slot_name(subscription_oid.unwrap_or(0), "'[0-9]+'");
        source_lock.session.run_block(&format!(
            "DECLARE slot record; deadline timestamptz := clock_timestamp() + interval '30 s';
            BEGIN
                LOOP
                    SELECT * INTO slot FROM pg_replication_slots WHERE database = current_database()
                        AND (slot_name = '{name}' OR slot_name ~ ('^' || {sync_pattern} || '$'));
                    EXIT WHEN NOT FOUND;
                    BEGIN
                        PERFORM pg_terminate_backend(slot.active_pid);
                        PERFORM pg_drop_replication_slot(slot.slot_name);
                    EXCEPTION WHEN object_in_use OR undefined_object THEN
                        IF clock_timestamp() > deadline THEN RAISE; END IF;
                        PERFORM pg_sleep(0.02);
                    END;
                END LOOP;
                DROP PUBLICATION IF EXISTS {name};
            END"
        ))
    }
}

impl Attempt {
    /// Gives the subscription the current connection string, and an owner with [`WORKER_SETTINGS`].
    /// That role has no password. The workers restart only if either changes.
    pub(crate) fn configure_subscription(&self) -> anyhow::Result<()> {
        let name = &self.migration.name;
        let settings = WORKER_SETTINGS
            .into_iter()
            .chain(self.migration.list_input_settings());
        let settings = settings
            .map(|(key, value)| format!("ALTER ROLE {name} SET {key} = {};", quote_literal(value)));
        self.run_script(&format!(
            "BEGIN;
            SELECT 'CREATE ROLE {name} SUPERUSER LOGIN' WHERE to_regrole('{name}') IS NULL \\gexec
            {}
            ALTER SUBSCRIPTION {name} OWNER TO {name};
            ALTER SUBSCRIPTION {name} CONNECTION {};
            COMMIT",
            String::from_iter(settings),
            quote_literal(&self.migration.subscription_dsn)
        ))
    }

    /// The subscription goes last, because it records that the other objects can still exist.
    pub(crate) fn drop_replication(
        &self,
        subscription: &Subscription,
        source_lock: &mut SourceLock,
    ) -> anyhow::Result<()> {
        self.run_script(&format!("ALTER SUBSCRIPTION {} DISABLE", subscription.name))?;
        (self.migration).drop_source_objects(Some(subscription.oid), source_lock)?;
        self.drop_subscription(subscription)
    }

    /// It succeeds although the writer cannot reach the source.
    pub(crate) fn drop_subscription(
        &self,
        Subscription { name, .. }: &Subscription,
    ) -> anyhow::Result<()> {
        self.run_script(&format!(
            "BEGIN;
            ALTER SUBSCRIPTION {name} SET (slot_name = NONE);
            DROP SUBSCRIPTION {name};
            DROP ROLE IF EXISTS {};
            COMMIT",
            self.migration.name
        ))
    }
}
