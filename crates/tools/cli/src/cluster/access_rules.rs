//! The object that holds an imported server's access rules, so that every node gets them.

use anyhow::{anyhow, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_compute::{AccessRulesRecord, ImportedAccessRules};
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_membership::retry_while_unavailable;
use lakeshared_membership::{ClusterRecord, use_bucket};

use super::Origin;
use super::claim::Claim;

pub(super) const RECORD_NAME: &str = "access/rules";

/// Gives the new cluster of `config` the access rules of `origin`.
pub fn copy_access_rules(
    config: &ClusterConfig,
    origin: &Origin,
    claim: &Claim,
) -> anyhow::Result<()> {
    let is_overridden = ImportedAccessRules::is_overridden(&config.writer.postgres);
    let rules = match origin {
        Origin::Import {
            source,
            config_directory,
        } if !is_overridden => Some(ImportedAccessRules::read_source(
            source,
            config_directory.as_deref(),
        )?),
        Origin::Restore { source, .. } => {
            ensure!(
                is_overridden || !ImportedAccessRules::is_overridden(&source.writer.postgres),
                "the source restricts access with hba_file; set writer.postgres.hba_file for the new cluster too"
            );
            use_bucket(source, |bucket| read_access_rules(bucket, source))?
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
            retry_while_unavailable(|| read_access_rules(bucket, &config))
        })
    })?;
    (thread.join()).map_err(|_| anyhow!("the thread that reads the access rules panicked"))?
}

/// Fails if the record is lost, because the default rules could admit more clients.
pub fn read_access_rules(
    bucket: &Bucket,
    config: &ClusterConfig,
) -> anyhow::Result<Option<ImportedAccessRules>> {
    let record = bucket.read_record::<AccessRulesRecord>(RECORD_NAME)?;
    ensure!(
        record.is_some()
            || ImportedAccessRules::is_overridden(&config.writer.postgres)
            || !ClusterRecord::read(bucket, config)?.value.has_access_record,
        "the object {RECORD_NAME} is missing; restore it, or set writer.postgres.hba_file"
    );
    Ok(record.and_then(|record| record.value.0))
}
