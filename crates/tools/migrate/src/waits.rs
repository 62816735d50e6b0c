//! Waits for the subscription's workers. Each wait fails once they have stopped making progress.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::attempt::Attempt;
use crate::status::{LOST_SLOT_MESSAGE, Slot};
use crate::{Migration, Phase, Status};

const COPY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A restart of either server causes a few errors.
const MAX_NEW_ERROR_COUNT: u64 = 3;
/// The statistics count no error of a worker that cannot start or connect.
const WORKER_TIMEOUT: Duration = Duration::from_secs(60);
const APPLY_TIMEOUT: Duration = Duration::from_secs(120);

/// Detects that the subscription cannot be expected to advance.
struct ProgressMonitor<'a> {
    migration: &'a Migration,
    start_error_count: Option<u64>,
    last_connection_time: Instant,
}

impl<'a> ProgressMonitor<'a> {
    fn new(migration: &'a Migration) -> ProgressMonitor<'a> {
        ProgressMonitor {
            migration,
            start_error_count: None,
            last_connection_time: Instant::now(),
        }
    }

    fn check_subscription(&mut self) -> anyhow::Result<Slot> {
        let subscription = self.migration.find_subscription()?;
        let subscription = subscription.filter(|item| item.get_phase() == Phase::Replicating);
        let subscription = subscription.context("another command has ended the migration")?;
        let start_error_count = *self
            .start_error_count
            .get_or_insert(subscription.error_count);
        ensure!(
            subscription.error_count <= start_error_count + MAX_NEW_ERROR_COUNT,
            "the replication keeps failing; the writer's log has the errors, and it retries by itself"
        );
        ensure!(
            subscription.is_enabled,
            "the subscription is disabled; run `lakeshared migrate start`"
        );
        let slot = self.migration.read_slot()?.context(LOST_SLOT_MESSAGE)?;
        if slot.is_active {
            self.last_connection_time = Instant::now();
        }
        ensure!(
            self.last_connection_time.elapsed() < WORKER_TIMEOUT,
            "the writer has not been connected to the source for {WORKER_TIMEOUT:?}; its log has the reason"
        );
        Ok(slot)
    }
}

impl Migration {
    /// Returns once every table is copied.
    pub fn wait_for_copy(&self, report_status: impl Fn(&Status)) -> anyhow::Result<Status> {
        let (mut monitor, mut status) = (ProgressMonitor::new(self), self.get_status()?);
        let (mut last_progress_time, mut worker_ids) = (Instant::now(), Vec::new());
        loop {
            monitor.check_subscription()?;
            if status.pending_tables.is_empty() {
                return Ok(status);
            }
            report_status(&status);
            std::thread::sleep(COPY_POLL_INTERVAL);
            if !self.list_stuck_tables()?.is_empty() {
                Attempt::begin(self)?.restart_stuck_tables()?;
            }
            let (previous_count, previous_ids) = (status.pending_tables.len(), worker_ids);
            status = self.get_status()?;
            // The worker of another subscription counts too, because it occupies a slot only for a time.
            worker_ids = (self.target).query_strings(
                "SELECT pid::text FROM pg_stat_subscription WHERE relid IS NOT NULL",
            )?;
            // Such a table waits only for the changes since its copy.
            let is_catching_up = self.target.query_value(&format!(
                "EXISTS (SELECT FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid
                    WHERE subname = '{}' AND srsubstate = 's')",
                self.name
            ))?;
            if is_catching_up
                || status.pending_tables.len() < previous_count
                || worker_ids.iter().any(|id| previous_ids.contains(id))
            {
                last_progress_time = Instant::now();
            }
            ensure!(
                last_progress_time.elapsed() < WORKER_TIMEOUT,
                "no worker has copied the table {} for {WORKER_TIMEOUT:?}; run `lakeshared migrate start` again if it is new, or check the writer's log and its max_logical_replication_workers",
                status.pending_tables.first().map_or("", String::as_str)
            );
        }
    }

    /// Returns once the cluster has everything that the source has committed before the call.
    pub(crate) fn wait_for_replication(&self) -> anyhow::Result<()> {
        // Its commit flushes the WAL, including that of asynchronous commits.
        let lsn: u64 =
            (self.source).query_value("pg_logical_emit_message(true, 'lakeshared', '') - '0/0'")?;
        let mut monitor = ProgressMonitor::new(self);
        let (mut last_progress_time, mut last_position) = (Instant::now(), (0, None));
        loop {
            let slot = monitor.check_subscription()?;
            if slot.confirmed_lsn >= lsn {
                return Ok(());
            }
            let position = (slot.confirmed_lsn, slot.sent_lsn);
            if position > last_position {
                (last_progress_time, last_position) = (Instant::now(), position);
            }
            ensure!(
                last_progress_time.elapsed() < APPLY_TIMEOUT,
                "the cluster has confirmed no change for {APPLY_TIMEOUT:?}; a large transaction or a lock on the cluster can delay it"
            );
            std::thread::sleep(REPLICATION_POLL_INTERVAL);
        }
    }

    /// A worker drops its table's slot before it commits the table's last state. After a crash between
    /// the two, PostgreSQL needs that slot forever. Returns the OIDs of such tables, and of those
    /// whose worker is about to commit.
    fn list_stuck_tables(&self) -> anyhow::Result<Vec<u32>> {
        let Some(subscription) = self.find_subscription()? else {
            return Ok(Vec::new());
        };
        let mut tables: Vec<(u32, String)> = self.target.query_value(&format!(
            "ARRAY(SELECT json_build_array(srrelid::int8, {}) FROM pg_subscription_rel WHERE srsubid = {} AND srsubstate = 'f')",
            self.build_sync_slot_name(subscription.oid, "srrelid"),
            subscription.oid
        ))?;
        if !tables.is_empty() {
            let query = "SELECT slot_name FROM pg_replication_slots WHERE wal_status IS DISTINCT FROM 'lost'";
            let slot_names = self.source.query_strings(query)?;
            tables.retain(|(_, slot_name)| !slot_names.contains(slot_name));
        }
        Ok(tables.into_iter().map(|(oid, _)| oid).collect())
    }
}

impl Attempt {
    /// The update waits for a worker that is about to commit, and then matches no row.
    pub(crate) fn restart_stuck_tables(&self) -> anyhow::Result<()> {
        let build_block = |table_oid| {
            format!(
                "BEGIN
                    SET LOCAL lock_timeout = '60s';
                    UPDATE pg_subscription_rel SET srsubstate = 'i', srsublsn = NULL FROM pg_subscription
                    WHERE oid = srsubid AND subname = '{}' AND srrelid = {table_oid} AND srsubstate = 'f';
                    IF FOUND THEN EXECUTE format('TRUNCATE ONLY %s', {table_oid}::oid::regclass); END IF;
                END",
                self.migration.name
            )
        };
        self.run_verbatim_blocks(
            self.migration
                .list_stuck_tables()?
                .into_iter()
                .map(build_block),
        )
    }
}
