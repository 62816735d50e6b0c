//! The object that holds an imported server's access rules, so that every node gets them.

use anyhow::{anyhow, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_compute::{AccessRulesRecord, ImportedAccessRules};
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;

use super::Origin;
use super::claim::Claim;
use super::record::use_bucket;
use super::watch::retry_while_unavailable;

const RECORD_NAME: &str = "access/rules";

/// Gives the new cluster of `config` the access rules of `origin`.
pub fn copy_access_rules(
    config: &ClusterConfig,
    origin: &Origin,
    claim: &Claim,
) -> anyhow::Result<()> {
    let is_overridden = ImportedAccessRules::is_overridden(&config.writer.postgres);
    let rules = match origin {
        Origin::Import(source) if !is_overridden => Some(ImportedAccessRules::read_source(source)?),
        Origin::Restore { source, .. } => {
            ensure!(
                is_overridden || !ImportedAccessRules::is_overridden(&source.writer.postgres),
                "the source restricts access with hba_file; set writer.postgres.hba_file for the new cluster too"
            );
            use_bucket(source, |bucket| Ok(read_access_rules(bucket)?))?
        }
        _ => None,
    };
    claim.write_record(RECORD_NAME, &AccessRulesRecord(rules))
}

/// Waits for the object store. Returns `None` unless the cluster descends from an import.
pub fn load_access_rules(config: &ClusterConfig) -> anyhow::Result<Option<ImportedAccessRules>> {
    let config = config.clone();
    // The client's threads must not receive the signals that the supervisor reads.
    let thread = spawn_without_signals("access-rules", move || {
        use_bucket(&config, |bucket| {
            retry_while_unavailable(|| Ok(read_access_rules(bucket)?))
        })
    })?;
    (thread.join()).map_err(|_| anyhow!("the thread that reads the access rules panicked"))?
}

pub fn read_access_rules(bucket: &Bucket) -> Result<Option<ImportedAccessRules>, BucketError> {
    let record = bucket.read_record::<AccessRulesRecord>(RECORD_NAME)?;
    Ok(record.and_then(|record| record.value.0))
}
