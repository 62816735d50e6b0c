//! Settings of the writer.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};

use crate::Secret;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriterSettings {
    /// The password that the role `postgres` receives when the cluster is created.
    pub superuser_password: Option<Secret>,
    /// How long after the lease expires statements wait for a log majority before they fail.
    #[serde(with = "humantime_serde")]
    pub majority_timeout: Duration,
    /// A transaction that has written over 1 MiB of WAL waits while storage has this much to apply.
    pub bulk_ingest_lag_mib: u32,
    /// The same limit for the WAL that the manifests do not cover yet.
    pub bulk_publication_lag_mib: u32,
    /// Such a transaction also waits while a majority of log nodes has less free space than this.
    pub bulk_log_reserve_mib: u32,
    /// The same three limits for all writes.
    pub max_ingest_lag_mib: u32,
    pub max_publication_lag_mib: u32,
    pub min_log_reserve_mib: u32,
    /// A write fails after it has waited this long at one of the limits for all writes.
    #[serde(with = "humantime_serde")]
    pub backpressure_timeout: Duration,
    /// How long a clean stop can take to end all sessions and upload the unlogged relations. After
    /// that, it counts as a crash, which empties them.
    #[serde(with = "humantime_serde")]
    pub shutdown_timeout: Duration,
    /// How many processes load the previous writer's cached pages at start.
    pub prewarm_workers: u16,
    /// Settings whose `ALTER SYSTEM` values a starting writer omits, such as one that prevents the
    /// start.
    pub ignored_system_settings: Vec<String>,
    /// PostgreSQL settings, by name. Readers use them too.
    pub postgres: BTreeMap<String, String>,
}

impl WriterSettings {
    /// The environment variable that names the JSON file in which PostgreSQL gets the won term.
    pub const HANDOVER_VARIABLE: &str = "LAKESHARED_HANDOVER";
    /// PostgreSQL creates this file in its data directory once its first record is committed.
    pub const LOG_EXTENDED_FILE: &str = "lakeshared_log_extended";
    /// A clean shutdown writes the end of the log to this file, in little-endian order.
    pub const SHUTDOWN_LSN_FILE: &str = "lakeshared_shutdown_lsn";
    /// A shutdown creates this file once only its checkpoint remains.
    pub const SESSIONS_ENDED_FILE: &str = "lakeshared_sessions_ended";
    /// Exists in a database's directory if autovacuum's counters cover earlier writers' changes.
    pub const COMPLETE_COUNTERS_FILE: &str = "lakeshared_complete_counters";
    /// The file that `ALTER SYSTEM` writes.
    pub const SYSTEM_SETTINGS_FILE: &str = "postgresql.auto.conf";
    /// A reader's copy of the reloadable values in the writer's `SYSTEM_SETTINGS_FILE`.
    pub const INHERITED_SETTINGS_FILE: &str = "postgresql.writer.conf";
}

/// What a shutdown without a log majority writes, as JSON, once the unlogged relations are in their
/// files. They are valid if the log ends with WAL of `writer_id`, at `min_lsn` or later, or
/// with the help of [`UnconfirmedMultixacts`].
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedStop {
    pub writer_id: u64,
    pub min_lsn: Lsn,
    /// The end of the writer's own WAL.
    pub end_lsn: Lsn,
    /// PostgreSQL's counter for the page LSNs of unlogged GiST indexes.
    pub unlogged_lsn: Lsn,
}

impl UnconfirmedStop {
    pub const FILE_NAME: &str = "lakeshared_unconfirmed_stop";
}

/// The multixact records that no log majority had acknowledged at an [`UnconfirmedStop`], as JSON. The
/// next writer logs those that the log lacks, because unlogged pages can name their multixacts.
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedMultixacts {
    /// The records follow this LSN.
    pub start_lsn: Lsn,
    /// The end LSN, `xl_info` and main data of each, in WAL order.
    pub records: Vec<(Lsn, u8, Vec<u8>)>,
}

impl UnconfirmedMultixacts {
    pub const FILE_NAME: &str = "lakeshared_unconfirmed_multixacts";
}

/// The node that has the unlogged relations while the log ends with WAL of `writer_id`, as JSON.
#[derive(Serialize, Deserialize)]
pub struct UploadOwner {
    pub writer_id: u64,
    pub node_name: String,
}

impl UploadOwner {
    /// If the launcher writes this file, a clean shutdown logs its contents as `STORED_PATH`.
    pub const REQUEST_FILE_NAME: &str = "lakeshared_upload_owner_request";
    /// The name of that file once a log majority holds the record.
    pub const LOGGED_FILE_NAME: &str = "lakeshared_upload_owner_logged";
    pub const STORED_PATH: &str = "lakeshared_upload_owner";
}

impl Default for WriterSettings {
    fn default() -> WriterSettings {
        WriterSettings {
            superuser_password: None,
            majority_timeout: Duration::from_secs(2),
            bulk_ingest_lag_mib: 128,
            bulk_publication_lag_mib: 2048,
            bulk_log_reserve_mib: 256,
            max_ingest_lag_mib: 4096,
            max_publication_lag_mib: 65536,
            min_log_reserve_mib: 32,
            backpressure_timeout: Duration::from_secs(10),
            shutdown_timeout: Duration::from_secs(300),
            prewarm_workers: 8,
            ignored_system_settings: Vec::new(),
            postgres: BTreeMap::new(),
        }
    }
}
