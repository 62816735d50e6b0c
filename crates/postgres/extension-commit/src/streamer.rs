//! The background worker that sends WAL to the log nodes and publishes what they acknowledge.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lakeshared_config::WriterSettings;
use lakeshared_log_client::{
    BusyPoll, Proposer, ProposerError, ProposerState, compute_max_transfer_time, get_cpu_count,
};
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::bulk_rate::Pacer;
use crate::descriptor_upgrade::DescriptorUpgrade;
use crate::early_checkpoint::CheckpointTimer;
use crate::ffi::{exit_as_crash, exit_if_postmaster_died, request_immediate_checkpoint};
use crate::limits::WriteLimits;
use crate::publisher::Publisher;
use crate::shared::{Shared, get_shared};
use crate::snapshot::{find_oldest_snapshot_lsn, start_announcing_snapshots};
use crate::unconfirmed_stop::ShutdownMonitor;
use crate::{
    config_reload, huge_pages, launcher_link, prewarm, shutdown, wal_reader, wal_writeback,
};

/// WAL that no process waits for is sent this often.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// While a batch is unacknowledged, commits accumulate for this long before the next one is sent.
/// A commit thus never waits for an earlier batch's round trip.
const BATCH_INTERVAL: Duration = Duration::from_micros(100);
/// Bounds `batch_ends` while the log does not answer.
const MAX_BATCHES_IN_FLIGHT: usize = 256;
/// The log is stalled once it has accepted no WAL for this long in addition to `log.lease`, or for
/// `writer.majority_timeout` if that is longer. This is the time that a log node gets to catch up.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A committing backend is stalled once it has kept acknowledged WAL invisible for this long.
const BACKEND_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// More time between two ticks was spent in the streamer, and does not count as a stall of the log.
const MAX_TICK_DURATION: Duration = Duration::from_secs(1);

/// The server cannot continue without this worker, and a term cannot be resumed twice. So every
/// exit before the end of a shutdown is reported as a crash, after which the launcher campaigns again.
#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_run_streamer(_argument: pg_sys::Datum) {
    extern "C-unwind" fn handle_exit(_code: i32, _argument: pg_sys::Datum) {
        if !shutdown::has_finished() {
            exit_as_crash();
        }
    }
    shutdown::install_signal_handlers();
    config_reload::install_signal_handler();
    // SAFETY: the callback has the required signature, and no other thread exists yet.
    let first_xid = unsafe {
        pg_sys::before_shmem_exit(Some(handle_exit), pg_sys::Datum::null());
        pg_sys::BackgroundWorkerUnblockSignals();
        pg_sys::ReadNextFullTransactionId().value as u32
    };
    get_shared().positions.first_xid.store(first_xid, SeqCst);
    if let Err(error) = Streamer::start(get_shared()).and_then(Streamer::run) {
        error!("the WAL streamer stopped: {error:#}");
    }
}

struct Streamer {
    shared: &'static Shared,
    proposer: Proposer,
    proposer_state: ProposerState,
    publisher: Publisher,
    write_limits: WriteLimits,
    pacer: Pacer,
    checkpoint_timer: CheckpointTimer,
    descriptor_upgrade: DescriptorUpgrade,
    /// The end of each unacknowledged batch, and until when the log nodes may be receiving it.
    batch_ends: VecDeque<(Lsn, Instant)>,
    batch_time: Instant,
    busy_poll: BusyPoll,
    /// Set while WAL is waiting only because the proposer's queue is full.
    has_backlog: bool,
    oldest_snapshot_lsn: u64,
    tick_time: Instant,
    /// The visible LSN at the last tick, and for how long the log has been stalling there.
    last_progress: (Lsn, Duration),
    /// For how much of that time only renewals have kept the lease.
    renewal_only_duration: Duration,
    has_reported_extension: bool,
    shutdown_monitor: Option<ShutdownMonitor>,
}

impl Streamer {
    fn start(shared: &'static Shared) -> anyhow::Result<Streamer> {
        huge_pages::start_collapsing()?;
        wal_writeback::start_writeback(shared)?;
        prewarm::start_prewarming(shared)?;
        start_announcing_snapshots(shared)?;
        lakeshared_extension_pages::start_filling(
            shared.config,
            shared.handover.get_log_end(),
            || Lsn(get_shared().get_visible_lsn()),
        )?;
        let mut proposer = Proposer::resume(shared.config, shared.handover.clone())?;
        launcher_link::connect_launcher(&mut proposer)?;
        Ok(Streamer {
            shared,
            proposer,
            proposer_state: ProposerState::Leading,
            publisher: Publisher::default(),
            write_limits: WriteLimits::start(shared)?,
            pacer: Pacer::new(),
            checkpoint_timer: CheckpointTimer::new(
                wal_writeback::read_writeback_age(),
                Instant::now(),
                shared.get_visible_lsn(),
            ),
            descriptor_upgrade: DescriptorUpgrade::new(),
            batch_ends: VecDeque::new(),
            batch_time: Instant::now(),
            busy_poll: BusyPoll::new(shared.config.log.busy_poll, get_cpu_count()),
            has_backlog: true,
            oldest_snapshot_lsn: shared.get_visible_lsn(),
            tick_time: Instant::now(),
            last_progress: (Lsn::INVALID, Duration::ZERO),
            renewal_only_duration: Duration::ZERO,
            has_reported_extension: false,
            shutdown_monitor: None,
        })
    }

    fn run(mut self) -> anyhow::Result<()> {
        while !shutdown::has_finished() {
            let is_tick = self.tick_time.elapsed() >= TICK_INTERVAL;
            if is_tick {
                self.run_periodic_work();
                self.report_log_extension();
                if shutdown::has_begun() {
                    (self.shutdown_monitor)
                        .get_or_insert_with(|| ShutdownMonitor::new(self.shared))
                        .check_shutdown(self.shared)?;
                }
            }
            let flushed_lsn = self.proposer.get_flushed_lsn();
            self.batch_ends
                .retain(|&(end_lsn, _)| end_lsn > flushed_lsn);
            let is_requested = self.get_batch_delay().is_zero() && self.shared.take_request();
            let is_batch_due = is_requested || is_tick || self.has_backlog;
            let has_appended = is_batch_due && self.append_batch()?;
            if is_requested || flushed_lsn.0 > self.shared.get_visible_lsn() {
                self.publisher.publish(self.shared, flushed_lsn.0);
            }
            // While more acknowledgements are due, an announcement waits to share a message.
            if has_appended || self.batch_ends.is_empty() {
                self.announce();
            }
            if has_appended {
                // The log nodes sync this batch while the committers of the last one are woken.
                self.poll(Duration::ZERO)?;
            }
            self.publisher.wake_waiters();
            if self.proposer.get_flushed_lsn() == flushed_lsn {
                self.wait_for_work()?;
            }
        }
        self.announce();
        Ok(self.poll(Duration::ZERO)?)
    }

    fn get_batch_delay(&self) -> Duration {
        match self.batch_ends.len() {
            0 => Duration::ZERO,
            MAX_BATCHES_IN_FLIGHT.. => TICK_INTERVAL,
            _ => BATCH_INTERVAL.saturating_sub(self.batch_time.elapsed()),
        }
    }

    fn run_periodic_work(&mut self) {
        let tick_duration = self.tick_time.elapsed().min(MAX_TICK_DURATION);
        self.tick_time = Instant::now();
        exit_if_postmaster_died();
        config_reload::process_pending_reload();
        self.write_limits.update(self.proposer.get_free_bytes());
        self.detect_stall(tick_duration);
        self.pacer
            .update_rate(self.shared, self.write_limits.get_applied_lsn());
        let visible_lsn = self.shared.get_visible_lsn();
        if (self.checkpoint_timer).take_due_checkpoint(self.tick_time, visible_lsn)
            && !shutdown::has_begun()
        {
            request_immediate_checkpoint();
        }
        self.descriptor_upgrade.start_leader_if_due(self.tick_time);
        let oldest_snapshot_lsn = find_oldest_snapshot_lsn(self.shared);
        self.oldest_snapshot_lsn = self.oldest_snapshot_lsn.max(oldest_snapshot_lsn);
        self.announce();
        // SAFETY: the streamer has a `PGPROC` and holds no lock.
        unsafe { pg_sys::WalSndWakeup(true, true) };
    }

    /// A log node that cannot catch up renews the lease without accepting WAL. A committer that
    /// cannot update the CLOG has the same effect. A node with a hung disk acknowledges nothing, and
    /// delays writes only as long as one that is down.
    fn detect_stall(&mut self, tick_duration: Duration) {
        self.last_progress.1 += tick_duration;
        let visible_lsn = Lsn(self.shared.get_visible_lsn());
        if visible_lsn != self.last_progress.0
            || visible_lsn >= self.proposer.get_end_lsn()
            || self.proposer_state != ProposerState::Leading
        {
            self.last_progress = (visible_lsn, Duration::ZERO);
        }
        let config = self.shared.config;
        let overdue_duration = self.last_progress.1.saturating_sub(config.log.lease);
        self.renewal_only_duration = match self.proposer.has_recent_acknowledgements() {
            true => Duration::ZERO,
            false => overdue_duration.min(self.renewal_only_duration + tick_duration),
        };
        let timeout = config.writer.majority_timeout;
        let is_stalled = (self.renewal_only_duration > timeout
            || overdue_duration > timeout.max(STALL_TIMEOUT))
            && (self.batch_ends.iter()).all(|&(_, deadline)| self.tick_time > deadline);
        (self.shared.positions.is_log_stalled).store(is_stalled, SeqCst);
        // Another writer would wait for a log node that catches up, but not for this one's backend
        // or connections.
        let is_backend_stalled = visible_lsn < self.proposer.get_flushed_lsn()
            && self.last_progress.1 > BACKEND_STALL_TIMEOUT;
        let are_appends_lost = is_stalled && !self.proposer.has_recent_acknowledgements();
        launcher_link::record_tick(is_backend_stalled || are_appends_lost);
    }

    /// Tells the launcher that the previous writer's saved files are no longer valid.
    fn report_log_extension(&mut self) {
        if !self.has_reported_extension
            && self.proposer.get_flushed_lsn() > self.shared.handover.get_log_end()
        {
            self.has_reported_extension =
                std::fs::write(WriterSettings::LOG_EXTENDED_FILE, "").is_ok();
        }
    }

    /// Queues all inserted WAL that the proposer accepts, and returns whether there was any.
    fn append_batch(&mut self) -> anyhow::Result<bool> {
        let start_lsn = self.proposer.get_end_lsn();
        let inserted_lsn = wal_reader::wait_for_inserted_lsn();
        let (mut end_lsn, mut max_entry_bytes) = (start_lsn, 0);
        while end_lsn < inserted_lsn && self.proposer.can_append() {
            let entry = wal_reader::read_entry(end_lsn, inserted_lsn)?;
            max_entry_bytes = entry.len().max(max_entry_bytes);
            self.proposer.append(entry.into());
            end_lsn = self.proposer.get_end_lsn();
        }
        self.has_backlog = end_lsn < inserted_lsn;
        if end_lsn > start_lsn {
            self.shared.positions.streamed_lsn.store(end_lsn.0, SeqCst);
            self.batch_time = Instant::now();
            let deadline = self.batch_time + compute_max_transfer_time(max_entry_bytes);
            self.batch_ends.push_back((end_lsn, deadline));
            self.busy_poll.record_event(self.batch_time);
        }
        Ok(end_lsn > start_lsn)
    }

    fn announce(&mut self) {
        let visible_lsn = Lsn(self.shared.get_visible_lsn());
        self.proposer
            .announce(visible_lsn, Lsn(self.oldest_snapshot_lsn));
    }

    /// Until the next batch can start, requests stay pending and wake nobody.
    fn wait_for_work(&mut self) -> Result<(), ProposerError> {
        let timeout = match self.get_batch_delay() {
            _ if self.busy_poll.should_poll(Instant::now()) => {
                std::thread::yield_now();
                Duration::ZERO
            }
            Duration::ZERO if self.shared.begin_sleep() => TICK_INTERVAL,
            delay => delay,
        };
        self.poll(timeout)
    }

    fn poll(&mut self, timeout: Duration) -> Result<(), ProposerError> {
        if self
            .proposer
            .poll(Some(self.shared.get_wake_event()), timeout)?
        {
            self.shared.reset_wake_event();
        }
        launcher_link::publish_lease_expiry(self.proposer.get_lease_expiry());
        let state = self.proposer.get_state();
        if std::mem::replace(&mut self.proposer_state, state) != state {
            match state {
                ProposerState::Leading => log!("a majority of log nodes is reachable again"),
                ProposerState::NoMajority => log!("no majority of log nodes is reachable"),
                ProposerState::Deposed => return Err(ProposerError::Deposed),
            }
        }
        Ok(())
    }
}
