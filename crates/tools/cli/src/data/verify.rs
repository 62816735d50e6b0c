//! The `verify` command.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use lakeshared_bucket::{Bucket, BucketError, Versioned};
use lakeshared_compute::verify_saved_files;
use lakeshared_config::{BRANCH_NAME_PREFIX, ClusterConfig, Role, Secret};
use lakeshared_lake::{LakeError, read_snapshots};
use lakeshared_membership::{ClusterRecord, is_backup_bucket, load_source_topology, load_topology};
use lakeshared_sql_client::{Client, DatabaseSelector, SqlError};
use lakeshared_storage::{IntactKeys, verify_objects};
use lakeshared_types::Oid;
use postgres::error::SqlState;

use super::branch::locate_branch;
use super::{WorkDirectory, connect_to_database};
use crate::admin::ConfigFile;
use crate::cluster::read_access_rules;
use crate::progress::Progress;

/// A reader keeps the page scans away from the writer.
const SERVER_ROLES: [Role; 2] = [Role::Reader, Role::Writer];
/// Scan nodes refuse a table that was just rewritten, until it has Parquet images. The other states
/// mean that the table was renamed, replaced, emptied by `REFRESH` or dropped after the snapshot. The
/// name of a dropped table prints as a number.
const RETRIED_STATES: [SqlState; 5] = [
    SqlState::FEATURE_NOT_SUPPORTED,
    SqlState::UNDEFINED_TABLE,
    SqlState::WRONG_OBJECT_TYPE,
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
    SqlState::SYNTAX_ERROR,
];
const IMAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted.
const SELECT_DATABASES: &str = "
    SELECT namesend(datname), oid
    FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
/// A name in a SQL_ASCII database need not be UTF-8, so only the server puts it into a query.
const SELECT_TABLES: &str = "
    SELECT oid, convert_to(oid::regclass::text,
        CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END)
    FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated
        AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')";
/// `query_to_xml` runs dynamic SQL without PL/pgSQL, which a database can lack.
/// The first column is whether the name still meant the table once the query had its lock.
const SELECT_SUMMARY: &str = r#"
    SELECT (xpath('string(/row/oid)', summary))[1]::text::oid = $1::oid,
        (xpath('concat(/row/row_count, " rows with hash ", /row/hash)', summary))[1]::text
    FROM query_to_xml(
        format('SELECT %1$L::regclass::oid AS oid, count(*) AS row_count,
                sum(hashtextextended(ROW(source.*)::text, 0)) AS hash
            FROM ONLY %1$s AS source', $1::oid::regclass::text),
        nulls => false, tableforest => true, targetns => '') AS summary"#;

#[derive(Debug, thiserror::Error)]
#[error("another relation took its name during the comparison")]
struct RenameError;

#[derive(Debug, thiserror::Error)]
#[error("the pages have {pages}, but the columns have {columns}")]
struct MismatchError {
    pages: String,
    columns: String,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    config: ConfigFile,
    /// Skips the comparison of pages and columns, so that no node has to run.
    #[arg(long)]
    objects_only: bool,
    #[command(flatten)]
    work_directory: WorkDirectory,
}

pub fn verify_cluster(arguments: &VerifyArguments) -> anyhow::Result<()> {
    let mut problems = Vec::new();
    let result = find_problems(arguments, &mut problems);
    problems.iter().for_each(|problem| println!("{problem}"));
    result?;
    ensure!(problems.is_empty(), "found {} problems", problems.len());
    println!("No problem found.");
    Ok(())
}

fn find_problems(arguments: &VerifyArguments, problems: &mut Vec<String>) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    load_source_topology(&config)?;
    let has_backups = is_backup_bucket(&Bucket::connect(&config.object_store)?)?;
    let mut checker = ObjectChecker {
        work_directory: &arguments.work_directory,
        intact_keys: IntactKeys::default(),
        object_count: 0,
        byte_count: 0,
    };
    checker.check_cluster(&config, has_backups, problems)?;
    let size = HumanBytes(checker.byte_count);
    println!("Checked {} objects, {size}.", checker.object_count);
    // A query of a damaged object would only wait for it, or fail with the same message.
    if problems.is_empty() && !arguments.objects_only && !has_backups {
        let table_count = compare_databases(&config, problems)?;
        println!("Compared the pages and columns of {table_count} tables.");
    }
    Ok(())
}

struct ObjectChecker<'a> {
    work_directory: &'a WorkDirectory,
    intact_keys: IntactKeys,
    object_count: usize,
    byte_count: u64,
}

impl ObjectChecker<'_> {
    /// Also checks each branch. The topology of `config` must be loaded.
    fn check_cluster(
        &mut self,
        config: &ClusterConfig,
        has_backups: bool,
        problems: &mut Vec<String>,
    ) -> anyhow::Result<()> {
        let bucket = Bucket::connect(&config.object_store)?;
        let progress = Progress::new("Verifying");
        let report = verify_objects(
            config,
            &bucket,
            has_backups,
            &mut self.intact_keys,
            self.work_directory.create()?.path(),
            &|completed_bytes, total_bytes| progress.report_bytes(completed_bytes, total_bytes),
        )?;
        drop(progress);
        self.object_count += report.object_count;
        self.byte_count += report.byte_count;
        problems.extend(report.problems);
        record_problem(read_access_rules(&bucket, config).map(drop), problems)?;
        if has_backups {
            return Ok(());
        }
        record_problem(verify_saved_files(&bucket), problems)?;
        let snapshots = match read_snapshots(&bucket) {
            // It has been reported.
            Err(LakeError::Bucket(BucketError::Corrupt { .. })) => return Ok(()),
            result => result?,
        };
        for (snapshot_name, snapshot) in &snapshots {
            let name = snapshot_name.strip_prefix(BRANCH_NAME_PREFIX);
            let Some(name) = name.filter(|_| snapshot.is_readable(SystemTime::now())) else {
                continue;
            };
            let mut branch_problems = Vec::new();
            let result = self.check_branch(config, name, &mut branch_problems);
            record_problem(result, &mut branch_problems)?;
            if !branch_problems.is_empty()
                && read_snapshots(&bucket)?.get(snapshot_name) == Some(snapshot)
            {
                let branch_problems = branch_problems.iter();
                problems.extend(branch_problems.map(|text| format!("branch {name}: {text}")));
            }
        }
        Ok(())
    }

    /// It skips a branch whose creation or deletion has not finished.
    fn check_branch(
        &mut self,
        parent: &ClusterConfig,
        name: &str,
        problems: &mut Vec<String>,
    ) -> anyhow::Result<()> {
        let store = locate_branch(parent, name);
        let bucket = Bucket::connect(&store)?;
        let record = ClusterRecord::find(&bucket)?.context("its record is missing")?;
        if !record.value.is_complete {
            return Ok(());
        }
        let mut config = ClusterConfig::new(Secret::default(), store);
        (config.cluster_id, config.shard_map) = (record.value.cluster_id, record.value.shard_map);
        config.storage = parent.storage.clone();
        let result =
            load_topology(&config).and_then(|()| self.check_cluster(&config, false, problems));
        let is_same_branch = |current: Versioned<ClusterRecord>| {
            current.value.is_complete && current.value.directory == record.value.directory
        };
        if ClusterRecord::find(&bucket)?.is_some_and(is_same_branch) {
            return result;
        }
        problems.clear();
        Ok(())
    }
}

/// An unavailable object store stays an error.
fn record_problem(result: anyhow::Result<()>, problems: &mut Vec<String>) -> anyhow::Result<()> {
    let is_environment_failure = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. }))
            || (error.downcast_ref()).is_some_and(LakeError::is_store_unavailable)
    };
    match result {
        Err(error) if !is_environment_failure(&error) => {
            problems.push(format!("{error:#}"));
            Ok(())
        }
        result => result,
    }
}

/// Returns the number of tables.
fn compare_databases(config: &ClusterConfig, problems: &mut Vec<String>) -> anyhow::Result<usize> {
    let mut table_count = 0;
    for row in list_databases(config)? {
        let (database, oid) = (String::from_utf8_lossy(row.get(0)), row.get(1));
        let mut errors = Vec::new();
        match compare_database(config, &database, oid, &mut errors) {
            Ok(count) => table_count += count,
            // Each further connection to that server would wait for its own timeout.
            Err(error) if matches!(error.downcast_ref(), Some(SqlError::Timeout(_))) => {
                problems.extend(errors.iter().map(|error| format!("{error:#}")));
                return Err(error);
            }
            Err(error) => errors.push(error.context(format!("database {database}"))),
        }
        if !errors.is_empty() && is_database_dropped(config, &database, oid) {
            errors.retain(anyhow::Error::is::<MismatchError>);
        }
        problems.extend(errors.iter().map(|error| format!("{error:#}")));
    }
    Ok(table_count)
}

fn list_databases(config: &ClusterConfig) -> anyhow::Result<Vec<postgres::Row>> {
    let mut client = connect_to_database(config, &SERVER_ROLES, "postgres", DatabaseSelector::Any)?;
    // A name has the encoding of the database that created it. This disables its conversion.
    client.batch_execute("SET client_encoding = SQL_ASCII")?;
    Ok(client.query(SELECT_DATABASES, &[])?)
}

/// Returns whether the database is known to be dropped, or to allow no connections any longer.
fn is_database_dropped(config: &ClusterConfig, database: &str, oid: Oid) -> bool {
    // A forced `DROP DATABASE` terminates sessions first. A new one waits until it has ended.
    let _ = connect_to_database(config, &SERVER_ROLES, database, DatabaseSelector::Oid(oid));
    list_databases(config).is_ok_and(|rows| rows.iter().all(|row| row.get::<_, Oid>(1) != oid))
}

/// Returns the number of tables.
fn compare_database(
    config: &ClusterConfig,
    database: &str,
    oid: Oid,
    errors: &mut Vec<anyhow::Error>,
) -> anyhow::Result<usize> {
    let mut client =
        connect_to_database(config, &SERVER_ROLES, database, DatabaseSelector::Oid(oid))?;
    client.batch_execute("SET extra_float_digits = 1")?;
    let tables = client.query(SELECT_TABLES, &[])?;
    for table in &tables {
        if let Err(error) = compare_with_retries(&mut client, table.get(0)) {
            client.check_timeout()?;
            let name = String::from_utf8_lossy(table.get(1));
            errors.push(error.context(format!("table {name} in database {database}")));
        }
    }
    Ok(tables.len())
}

fn compare_with_retries(client: &mut Client, oid: Oid) -> anyhow::Result<()> {
    let start_time = Instant::now();
    loop {
        let result = compare_table(client, oid);
        let error = result.as_ref().err();
        let state = error.and_then(|error| error.downcast_ref::<postgres::Error>()?.code());
        let is_retried = state.is_some_and(|state| RETRIED_STATES.contains(state))
            || error.is_some_and(anyhow::Error::is::<RenameError>);
        if !is_retried || start_time.elapsed() > IMAGE_TIMEOUT {
            return result;
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

/// Reads every value through storage nodes and through scan nodes, at one LSN.
fn compare_table(client: &mut Client, oid: Oid) -> anyhow::Result<()> {
    client.batch_execute("START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")?;
    let result = compare_summaries(client, oid);
    // It fails only if the session has ended, which the next statement reports.
    let _ = client.batch_execute("ROLLBACK");
    result
}

fn compare_summaries(client: &mut Client, oid: Oid) -> anyhow::Result<()> {
    if (client.query(&format!("{SELECT_TABLES} AND oid = $1"), &[&oid])?).is_empty() {
        return Ok(());
    }
    let mut summarize_rows = |mode: &str| -> anyhow::Result<String> {
        client.batch_execute(&format!("SET LOCAL lakeshared.columnar = {mode}"))?;
        let row = client.query_one(SELECT_SUMMARY, &[&oid])?;
        ensure!(row.get::<_, bool>(0), RenameError);
        Ok(row.get(1))
    };
    let (pages, columns) = (summarize_rows("off")?, summarize_rows("require")?);
    ensure!(pages == columns, MismatchError { pages, columns });
    Ok(())
}
