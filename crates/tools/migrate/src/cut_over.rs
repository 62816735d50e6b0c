//! Makes the source read-only, completes the copy, and compares the two sides last.
//!
//! The cut-over commits by renaming the subscription. A failure before that restores the source, and
//! one after it leaves only the clean-up.

use std::path::Path;

use anyhow::{Context, bail, ensure};

use crate::attempt::Attempt;
use crate::definitions::hash_schema;
use crate::freeze::{SourceLock, build_read_only_statement};
use crate::subscription::{Completion, Record, Subscription};
use crate::tables::Table;
use crate::text_forms::TextFormChecks;
use crate::write_barrier::{WriteBarrier, check_no_clients};
use crate::{FINISHED_SUFFIX, Migration, Phase};

/// A client that waits for the [`WriteBarrier`] can be ahead of a query in a lock's queue.
const LOCK_TIMEOUT_OPTION: &str = "--lock_timeout=60s";

const SELECT_START_TIME: &str = "SELECT extract(epoch FROM backend_start)::text FROM pg_stat_activity WHERE backend_type = 'checkpointer'";

pub const DEFAULT_COMPARISON_JOB_COUNT: u8 = 8;

pub struct CutOverOptions<'a> {
    /// The number of tables that are compared at once. 0 compares a replicated table only if it is new or rewritten, or can have values with an inexact text form.
    /// It means the default if the source can have lost commits that the cluster has applied.
    pub comparison_job_count: usize,
    pub ignores_schema_changes: bool,
    /// It receives the large objects.
    pub work_directory: &'a Path,
}

/// One run of the command, with the locks of both servers.
struct CutOver<'a> {
    attempt: Attempt,
    source_lock: SourceLock,
    options: &'a CutOverOptions<'a>,
    report_step: &'a dyn Fn(&str),
    /// The cut-over can have committed although its connection failed.
    has_sent_commit: bool,
}

impl Migration {
    /// After a failure the source accepts writes again, and the replication continues. After a
    /// success, the cluster has all of the source's commits for as long as the result exists.
    pub fn cut_over(
        &self,
        options: &CutOverOptions<'_>,
        report_step: impl Fn(&str),
    ) -> anyhow::Result<WriteBarrier> {
        const READ_ONLY_NOTE: &str =
            "the source can stay read-only until cut-over or cancel succeeds";
        ensure!(
            self.has_target_database()?,
            self.describe_missing_migration()
        );
        let mut cut_over = CutOver::begin(self, options, &report_step)?;
        let subscription = self.find_subscription()?;
        let Some(subscription) = subscription.filter(|item| item.record.completion.is_none())
        else {
            return cut_over.verify_and_clean_up();
        };
        let error = match cut_over.complete_database(subscription) {
            Ok((barrier, completion)) => return cut_over.clean_up(barrier, completion),
            Err(error) => error,
        };
        if !cut_over.has_sent_commit && cut_over.source_lock.unfreeze().is_ok() {
            return Err(match cut_over.source_lock.read_state() {
                Ok(state) if state.is_read_only() => {
                    error.context("the source stays read-only, as it was before this command")
                }
                _ => error,
            });
        }
        // With new locks, no commit is in progress, of this command or of another one.
        drop(cut_over);
        let find_committed_cut_over = || {
            let mut cut_over = CutOver::begin(self, options, &report_step)?;
            match self.find_subscription()? {
                Some(subscription) if subscription.record.completion.is_some() => {
                    Ok(Some(cut_over))
                }
                _ => cut_over.source_lock.unfreeze().map(|()| None),
            }
        };
        match find_committed_cut_over() {
            Ok(Some(cut_over)) => cut_over.verify_and_clean_up(),
            Ok(None) => Err(error),
            Err(_) => Err(error.context(READ_ONLY_NOTE)),
        }
    }

    fn describe_missing_migration(&self) -> String {
        format!(
            "database {:?} has no migration in progress",
            self.database_name
        )
    }

    fn list_compared_tables(&self, includes_logged: bool) -> anyhow::Result<Vec<Table>> {
        let mut tables = self.source.list_tables()?;
        tables.retain(|table| includes_logged || table.is_unlogged);
        Ok(tables)
    }

    pub(crate) fn list_logged_tables(&self) -> anyhow::Result<Vec<Table>> {
        let mut tables = self.source.list_tables()?;
        tables.retain(|table| !table.is_unlogged);
        Ok(tables)
    }
}

impl<'a> CutOver<'a> {
    fn begin(
        migration: &Migration,
        options: &'a CutOverOptions<'a>,
        report_step: &'a dyn Fn(&str),
    ) -> anyhow::Result<CutOver<'a>> {
        let migration = Migration {
            source: migration.source.with_options(LOCK_TIMEOUT_OPTION),
            target: migration.target.with_options(LOCK_TIMEOUT_OPTION),
            ..migration.clone()
        };
        let attempt = Attempt::begin(&migration)?;
        let source_lock = SourceLock::acquire(&migration)?;
        Ok(CutOver {
            attempt,
            source_lock,
            options,
            report_step,
            has_sent_commit: false,
        })
    }

    fn check_definitions(&self, record: &Record) -> anyhow::Result<()> {
        let migration = &self.attempt.migration;
        ensure!(
            self.options.ignores_schema_changes || migration.has_same_definitions(record)?,
            "the source's schema has changed since the start, or the database's settings or privileges have; make the same changes on the cluster, run `lakeshared migrate start` again, and pass --ignore-schema-changes"
        );
        self.attempt.compare_schema_constants()?;
        match migration.get_status()?.pending_tables.first() {
            Some(name) => {
                bail!("table {name} is not copied yet; `lakeshared migrate start` waits for it")
            }
            None => Ok(()),
        }
    }

    /// Returns once the cluster has the source's last change of a replicated table.
    fn stop_writes(&mut self, record: &Record) -> anyhow::Result<WriteBarrier> {
        let migration = &self.attempt.migration;
        // A refusal for any of these reasons does not disturb the application.
        migration.get_status()?.check_slot()?;
        migration.check_no_overriding_roles()?;
        self.check_definitions(record)?;
        self.attempt.configure_subscription()?;
        migration.wait_for_replication()?;
        check_no_clients(&mut self.source_lock.session)?;

        self.source_lock.freeze()?;
        check_no_clients(&mut self.source_lock.session)?;
        let barrier = WriteBarrier::acquire(migration)?;
        self.check_definitions(record)?;
        (self.report_step)("The source is read-only. Waiting for its last commits");
        migration.wait_for_replication()?;
        Ok(barrier)
    }

    /// An earlier release renamed the subscription before it had copied all large objects. The copy
    /// is repeated only if the application has not yet changed the cluster's tables.
    fn resume_legacy_cut_over(&mut self) -> anyhow::Result<WriteBarrier> {
        let migration = &self.attempt.migration;
        self.source_lock.mark_moved(None)?;
        let barrier = WriteBarrier::acquire(migration)?;
        let tables = migration.list_logged_tables()?;
        (migration.compare_tables(&barrier, &tables, self.options.comparison_job_count)).context(
            "cannot verify the cut-over that an earlier release has begun; `lakeshared migrate cancel` drops its subscription",
        )?;
        Ok(barrier)
    }

    fn complete_database(
        &mut self,
        subscription: Subscription,
    ) -> anyhow::Result<(WriteBarrier, Completion)> {
        let barrier = match subscription.get_phase() {
            Phase::CutOver => self.resume_legacy_cut_over()?,
            _ => self.stop_writes(&subscription.record)?,
        };
        let (attempt, migration) = (&self.attempt, &self.attempt.migration);
        let mut job_count = self.options.comparison_job_count;
        if job_count == 0 && migration.can_history_differ(&subscription)? {
            (self.report_step)(
                "The source can have restarted or failed over since the start, so all tables are compared despite --comparison-jobs 0",
            );
            job_count = DEFAULT_COMPARISON_JOB_COUNT.into();
        }
        let can_have_used_changed_function =
            migration.can_have_used_changed_function(&subscription.record)?;
        if can_have_used_changed_function {
            (self.report_step)("Rebuilding the indexes that call users' functions");
            attempt.rebuild_function_indexes()?;
        }
        let tables = migration.list_compared_tables(job_count > 0)?;
        (self.report_step)(
            "Copying sequences, unlogged tables and large objects, and refreshing materialized views",
        );
        attempt.copy_unlogged_tables(&tables)?;
        attempt.copy_large_objects(self.options.work_directory)?;
        barrier.lock_large_objects()?;
        attempt.copy_sequences(true)?;
        attempt.refresh_materialized_views()?;

        (self.report_step)("Comparing the tables");
        let checksums = migration.compare_data(&barrier, &tables, job_count)?;
        if job_count == 0 {
            let checks = TextFormChecks::read(&migration.source)?;
            let file_nodes = subscription.record.file_nodes.as_ref();
            let mut tables = migration.list_logged_tables()?;
            tables.retain(|table| {
                checks.contains_table(table)
                    || can_have_used_changed_function && table.has_generated_column()
                    || file_nodes
                        .is_some_and(|nodes| nodes.get(&table.oid) != Some(&table.file_node))
            });
            migration.compare_tables(&barrier, &tables, 1)?;
        }
        if can_have_used_changed_function {
            migration.compare_generated_text_forms(&barrier)?;
        }
        let schema_hash = hash_schema(&migration.dump_schema()?);
        barrier.check_no_clients()?;
        // No lock stops `nextval`, so the sequences come last.
        let sequences = migration.compare_sequences()?;
        let completion = Completion {
            target_database_oid: subscription.database_oid,
            writer_start_time: migration.target.query_value(SELECT_START_TIME)?,
            has_compared_logged_tables: job_count > 0,
            source_digest: Some(checksums.compute_digest(&sequences, &schema_hash)),
        };
        self.commit_completion(subscription, &completion)?;
        Ok((barrier, completion))
    }

    fn commit_completion(
        &mut self,
        subscription: Subscription,
        completion: &Completion,
    ) -> anyhow::Result<()> {
        let (migration, name) = (&self.attempt.migration, &subscription.name);
        let record = Record {
            completion: Some(completion.clone()),
            ..subscription.record.clone()
        };
        let comment_statement = record.build_comment_statement(name);
        let mut script = format!("BEGIN; ALTER SUBSCRIPTION {name} DISABLE; {comment_statement};");
        if subscription.get_phase() == Phase::Replicating {
            script += &format!("ALTER SUBSCRIPTION {name} RENAME TO {name}{FINISHED_SUFFIX};");
        }
        let read_only = self.source_lock.read_state()?.get_original_read_only();
        if record.has_copied_read_only && read_only != Some(true) {
            script += &build_read_only_statement(&migration.database_name, read_only);
        }
        self.has_sent_commit = true;
        self.attempt.run_script(&(script + "COMMIT"))
    }

    /// The cut-over has committed, but its [`WriteBarrier`] has ended since. The application can
    /// already use the cluster, so the source is compared with its own digest.
    fn verify_and_clean_up(mut self) -> anyhow::Result<WriteBarrier> {
        let migration = &self.attempt.migration;
        let database_oid: u32 = (migration.target)
            .query_value("SELECT oid::int8 FROM pg_database WHERE datname = current_database()")?;
        let completion = self.source_lock.find_completion()?;
        let mut completion = (completion.filter(|item| item.target_database_oid == database_oid))
            .or(migration
                .find_subscription()?
                .and_then(|item| item.record.completion))
            .with_context(|| migration.describe_missing_migration())?;
        self.source_lock.mark_moved(Some(completion.clone()))?;
        (self.report_step)("Checking that the source has not changed since the cut-over");
        let barrier = WriteBarrier::acquire(migration)?;
        barrier.lock_large_objects()?;
        let tables = migration.list_compared_tables(completion.has_compared_logged_tables)?;
        let checksums = migration.compute_source_checksums(
            &barrier,
            &tables,
            self.options.comparison_job_count,
        )?;
        let schema_hash = hash_schema(&migration.dump_schema()?);
        let digest =
            checksums.compute_digest(&migration.read_source_sequences(true)?, &schema_hash);
        (completion.source_digest).take_if(|expected| *expected != digest);
        let start_time: String = migration.target.query_value(SELECT_START_TIME)?;
        if completion.source_digest.is_some() && start_time != completion.writer_start_time {
            self.verify_unlogged_tables(&barrier)?;
            completion.writer_start_time = start_time;
        }
        // Without them in the digest, only the cluster can show that they are unchanged.
        let mut result = Ok(Vec::new());
        if !completion.has_compared_logged_tables {
            let tables = migration.list_logged_tables()?;
            result = migration.compare_tables(&barrier, &tables, self.options.comparison_job_count);
        }
        let barrier = self.clean_up(barrier, completion)?;
        result.context(
            "the cut-over has committed with --comparison-jobs 0, and cannot be verified now",
        )?;
        Ok(barrier)
    }

    /// A crash of the writer empties them. While the subscription exists, no command has told the
    /// operator to start the application, so they are copied again.
    fn verify_unlogged_tables(&self, barrier: &WriteBarrier) -> anyhow::Result<()> {
        let (attempt, migration) = (&self.attempt, &self.attempt.migration);
        let tables = migration.list_compared_tables(false)?;
        if migration.get_phase()? == Phase::CutOver {
            attempt.copy_unlogged_tables(&tables)?;
            attempt.copy_sequences(false)?;
        }
        let result = migration.compare_tables(barrier, &tables, self.options.comparison_job_count);
        result
            .map(drop)
            .context("the cut-over has committed, but the writer has restarted since")
    }

    fn clean_up(
        mut self,
        barrier: WriteBarrier,
        completion: Completion,
    ) -> anyhow::Result<WriteBarrier> {
        let is_source_unchanged = completion.source_digest.is_some();
        let mut drop_replication = || {
            self.source_lock.mark_moved(Some(completion.clone()))?;
            barrier.terminate_waiting_clients()?;
            if let Some(subscription) = self.attempt.migration.find_subscription()? {
                self.attempt
                    .drop_replication(&subscription, &mut self.source_lock)?;
            }
            barrier.terminate_waiting_clients()
        };
        drop_replication()
            .context("the cut-over has committed, but its clean-up has failed; run it again")?;
        ensure!(
            is_source_unchanged,
            "a client has changed the source after the cut-over, and the cluster lacks those changes"
        );
        Ok(barrier)
    }
}
