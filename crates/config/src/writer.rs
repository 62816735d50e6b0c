//! Settings of the writer.

use std::collections::BTreeMap;
use std::time::Duration;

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
    /// PostgreSQL settings, by name. Readers use them too.
    pub postgres: BTreeMap<String, String>,
}

impl WriterSettings {
    /// The environment variable in which the launcher passes the won term to PostgreSQL, as JSON.
    pub const HANDOVER_VARIABLE: &str = "LAKESHARED_HANDOVER";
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
            max_publication_lag_mib: 8192,
            min_log_reserve_mib: 32,
            backpressure_timeout: Duration::from_secs(10),
            postgres: BTreeMap::new(),
        }
    }
}
