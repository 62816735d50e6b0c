//! The object that holds the access rules, so that every node gets them.

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_compute::{AccessRulesRecord, ImportedAccessRules, check_access_rules};
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_membership::retry_while_unavailable;
use lakeshared_membership::{ClusterRecord, use_bucket};

use super::Origin;
use super::claim::Claim;
use crate::admin::ConfigFile;

const RECORD_NAME: &str = AccessRulesRecord::OBJECT_NAME;

#[derive(clap::Args)]
pub struct AccessRulesArguments {
    #[command(flatten)]
    config: ConfigFile,
    /// The rules, in the format of pg_hba.conf.
    #[arg(long, value_name = "FILE", required_unless_present = "default")]
    hba_file: Option<PathBuf>,
    /// The user name maps, in the format of pg_ident.conf.
    #[arg(long, value_name = "FILE")]
    ident_file: Option<PathBuf>,
    /// Admit every role that has a password, as a new cluster does.
    #[arg(long, conflicts_with_all = ["hba_file", "ident_file"])]
    default: bool,
}

pub fn set_access_rules(arguments: &AccessRulesArguments) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    ensure!(
        !ImportedAccessRules::is_overridden(&config.writer.postgres),
        "writer.postgres.hba_file replaces the stored rules; remove it first"
    );
    let read_file = |path: &PathBuf| {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::Ok(text.trim_start_matches('\u{feff}').to_owned())
    };
    let mut record = AccessRulesRecord(None);
    if let Some(hba_path) = &arguments.hba_file {
        let ident_text = arguments.ident_file.as_ref().map(read_file).transpose()?;
        let rules = ImportedAccessRules::parse_files(
            &read_file(hba_path)?,
            &ident_text.unwrap_or_default(),
        )?;
        check_access_rules(&rules, tempfile::tempdir()?.path())?;
        record.0 = Some(rules);
    }
    use_bucket(&config, |bucket| {
        ClusterRecord::read(bucket, &config)?;
        Ok(bucket.overwrite_record(RECORD_NAME, &record, || Ok(true))?)
    })
}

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

/// Waits for the object store. Returns `None` if the cluster has the default rules.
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
