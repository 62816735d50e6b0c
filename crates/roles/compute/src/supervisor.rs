//! A node's life cycle: campaign if it is a writer, build a data directory, run PostgreSQL, and
//! start over.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, RetryPolicy};
use lakeshared_config::{NodeContext, Role, Topology, WriterSettings};
use lakeshared_disk::{DiskProbe, measure_disk_space};
use lakeshared_lease::Phase;
use lakeshared_log_client::{Handover, Leadership, announce_term, read_boot_clock};
use lakeshared_writer_cache::StandbyCache;
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

use crate::access_rules::ImportedAccessRules;
use crate::clean_stop;
use crate::data_directory::{
    CLUSTER_CONFIG_NAME, DATA_DIRECTORY_NAME, POSTMASTER_OPTIONS_NAME, StartState,
    remove_system_settings, replace_file, replace_settings_files, write_configuration,
    write_topology,
};
use crate::file_watchdog::monitor_disk_access;
use crate::lease_driver::{HeldTerm, LeaseDriver};
use crate::pending_upload::{finish_pending_upload, has_pending_upload};
use crate::proxy_drain::wait_for_proxies;
use crate::published_settings::CurrentSettings;
use crate::saved_files::read_unconfirmed_stop;
use crate::server::Server;
use crate::settings::{LIBRARIES_SETTING, build_library_list};
use crate::stop_result::check_stop_result;
use crate::upload_owner::{MissingUpload, request_owner_record};
use lakeshared_installation::{Installation, run_to_completion};

const READER_ARGUMENTS: [&str; 3] = [
    "--hot_standby=on",
    // A reader has no WAL files to send.
    "--max_wal_senders=0",
    // A standby refuses to start if a tablespace is a directory instead of a link.
    "--allow_in_place_tablespaces=on",
];
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const TOPOLOGY_RETRY_DELAY: Duration = Duration::from_millis(500);
const STORE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// After a resignation, this limits the exit of all sessions, and the retries of each upload request.
const RESIGNATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A node does not campaign with less free space, which is two WAL segments.
const MIN_FREE_BYTES: u64 = 32 << 20;
/// Long enough for a standby to win the election.
const RESTART_DELAY: Duration = Duration::from_secs(2);
/// A writer that waits for an upload campaigns again after this long, which doubles each time. Only an
/// election shows every change of the log's end.
const FIRST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// A stop waits this long for the commit of a starting server's first record.
const FIRST_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The history of terms can exceed the size limit of an environment variable.
const HANDOVER_FILE_NAME: &str = "lakeshared_handover.json";
/// A fault can end single starts, but this many in a row have a cause that a restart keeps.
const MAX_FAILED_START_COUNT: u32 = 5;
/// A start that fails later than this was waiting for another node.
const MAX_FAILED_START_TIME: Duration = Duration::from_secs(10);
/// Ending a server costs more than skipping a scan node, so its disk may hang for longer.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs the node until it fails or receives SIGTERM or SIGINT. It must be called on the main
/// thread before any other starts, because later threads inherit its signal mask. The result of
/// `open_standard_error` must not block.
pub fn run_node(
    node: &NodeContext,
    access_rules: Option<&ImportedAccessRules>,
    open_standard_error: fn() -> Box<dyn Write + Send>,
) -> anyhow::Result<()> {
    let stop_signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    stop_signals.thread_block()?;
    let disk_probe = DiskProbe::start(&node.data_directory)?;
    let start_driver = || LeaseDriver::start(node, disk_probe.clone());
    let supervisor = Supervisor {
        node,
        installation: Installation::locate(&node.data_directory)?,
        settings: CurrentSettings::new(node, access_rules)?.into(),
        data_directory: node.data_directory.join(DATA_DIRECTORY_NAME),
        lease_driver: (node.role == Role::Writer).then(start_driver).transpose()?,
        disk_probe,
        open_standard_error,
        failed_start_count: Cell::new(0),
        has_stop_signal: Cell::new(false),
        stop_signals: SignalFd::with_flags(
            &stop_signals,
            SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC,
        )?,
    };
    while supervisor
        .run_server()
        .or_else(|error| supervisor.wait_for_disk_space(error))?
        == Outcome::Restart
    {}
    if let Some(driver) = &supervisor.lease_driver {
        driver.announce_exit();
        check_stop_result(&node.data_directory)?;
    }
    tracing::info!("stopped");
    Ok(())
}

#[derive(PartialEq)]
enum Outcome {
    Restart,
    Stop,
}

struct Supervisor<'a> {
    node: &'a NodeContext,
    installation: Installation,
    settings: RefCell<CurrentSettings<'a>>,
    data_directory: PathBuf,
    disk_probe: Arc<DiskProbe>,
    open_standard_error: fn() -> Box<dyn Write + Send>,
    /// A reader has none.
    lease_driver: Option<Arc<LeaseDriver>>,
    /// How many servers in a row have exited by themselves before their first commit.
    failed_start_count: Cell<u32>,
    stop_signals: SignalFd,
    has_stop_signal: Cell<bool>,
}

impl Supervisor<'_> {
    fn run_server(&self) -> anyhow::Result<Outcome> {
        if has_pending_upload(self.node) {
            self.upload_while_needed()?;
            if self.is_stop_requested()? {
                return Ok(Outcome::Stop);
            }
        }
        if let Some(driver) = &self.lease_driver {
            driver.set_upload_priority(false);
        }
        self.prepare_configuration()?;
        self.check_disk_space()?;
        if !self.can_write_to_disk()? {
            self.wait_for_disk()?;
        }
        let standby_cache = (self.node.role == Role::Writer)
            .then(|| StandbyCache::start(&self.node.config, &self.data_directory))
            .transpose()?;
        let preparation = match &self.lease_driver {
            None => self
                .run_on_thread(|node| StartState::fetch_latest(&node.config))?
                .map(|state| (None, state)),
            Some(driver) => (self.win_term(driver)?).map(|(term, state)| (Some(term), state)),
        };
        let Some((term, start_state)) = preparation else {
            return Ok(Outcome::Stop);
        };
        let disk_cache = (standby_cache.zip(term.as_ref()))
            .and_then(|(cache, term)| cache.finish_replay(&term.leadership.get_handover()));
        let mut topology = self.node.config.get_topology();
        if let Err(error) = self.write_start_files(start_state, &topology) {
            if let Some(term) = term {
                term.release_lease();
            }
            return Err(error.context(format!("cannot build {}", self.data_directory.display())));
        }
        let leadership = term.as_ref().map(|term| term.leadership.clone());
        if let Some(term) = &term {
            term.enter_phase(Phase::Running);
        }
        let mut command = self.build_server_command(leadership.as_deref())?;
        if let Some(cache) = disk_cache {
            cache.pass_to_command(&mut command)?;
        }
        let mut server = Server::start(command, (self.open_standard_error)())
            .context("cannot start PostgreSQL")?;
        if let Some(term) = &term {
            term.set_postmaster_pid(server.get_postmaster_pid());
        }
        let start_time = Instant::now();
        let mut start_lsn = leadership
            .as_ref()
            .map(|term| term.get_handover().get_log_end());
        let mut is_reload_pending = false;
        let mut stop_delay = None;
        let mut is_disk_blocked = false;
        let exit_status = loop {
            let exit_status = server.get_exit_status()?;
            if exit_status.is_some() || term.as_ref().is_some_and(HeldTerm::has_resigned) {
                break exit_status;
            }
            if self.is_stop_requested()? {
                let Some(term) = &term else { break None };
                stop_delay.get_or_insert_with(|| term.leadership.delay_log_node_stops());
                match self.must_postpone_stop(term) {
                    Ok(true) => {}
                    Ok(false) => break None,
                    Err(error) => {
                        tracing::error!("stopping as after a crash: {error:#}");
                        is_disk_blocked = true;
                        break None;
                    }
                }
            }
            self.forward_topology(&mut topology);
            is_reload_pending |= self.update_settings(&topology);
            // SIGHUP would end a postmaster that has not installed its handlers yet.
            if is_reload_pending && self.has_postmaster_started() {
                match self.write_settings_files() {
                    Ok(()) => {
                        server.request_reload()?;
                        is_reload_pending = false;
                    }
                    Err(error) => {
                        tracing::warn!("cannot pass the settings to PostgreSQL: {error:#}");
                        std::thread::sleep(TOPOLOGY_RETRY_DELAY);
                    }
                }
            }
            if let Some(lsn) =
                start_lsn.take_if(|_| clean_stop::has_extended_log(&self.data_directory))
            {
                clean_stop::start_deleting_saved_files(&self.node.config, lsn);
            }
            // An idle server would keep running, and refuse each connection with an error after which
            // clients try no other host.
            if self.disk_probe.has_failed_or_exceeded(HUNG_DISK_TIMEOUT) {
                server.kill_postmaster()?;
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        let has_resigned = term.as_ref().is_some_and(HeldTerm::has_resigned);
        let stopping_term = term.as_ref().filter(|term| match has_resigned {
            _ if is_disk_blocked => false,
            true => exit_status.is_none() && self.can_save_after_resignation(term),
            false => {
                exit_status.is_none_or(|status| status.success())
                    || read_unconfirmed_stop(&self.data_directory).is_some()
            }
        });
        if let Some(term) = stopping_term {
            stop_delay.get_or_insert_with(|| term.leadership.delay_log_node_stops());
        }
        if exit_status.is_none()
            && !has_resigned
            && let Err(error) = wait_for_proxies(self.node, &self.data_directory)
        {
            tracing::warn!("stopping while proxies can still have clients here: {error:#}");
        }
        if let Some(term) = stopping_term
            && let Err(error) = self.stop_cleanly(&mut server, term, has_resigned)
        {
            tracing::error!("cannot save unlogged relations and statistics: {error:#}");
        }
        // A writer that has resigned can be the only node that cannot reach the object store.
        let has_upload_priority = !has_resigned && has_pending_upload(self.node);
        if let Some(driver) = &self.lease_driver {
            driver.set_upload_priority(has_upload_priority);
        }
        if let Some(term) = &term {
            // From here on the lease expires, even if a blocked process never exits.
            term.enter_phase(Phase::Standby);
            term.leadership.abandon_term();
            server.kill_backends()?;
            if start_lsn.is_some() {
                server.kill_postmaster()?;
            }
        }
        monitor_disk_access(|| server.stop())?;
        if let Some((term, leadership)) = term.zip(leadership) {
            // Until the lease expires, the standby has time to learn of the upload.
            if !(has_upload_priority && term.has_standby()) {
                term.release_lease();
            }
            clean_stop::publish_log_end(&self.node.config, &leadership, &self.data_directory);
        }
        if self.is_stop_requested()? {
            if self.is_upload_awaited() {
                self.upload_while_needed()?;
            }
            return Ok(Outcome::Stop);
        }
        let Some(status) = exit_status.filter(|_| !has_resigned) else {
            return Ok(Outcome::Restart);
        };
        let is_failed_start = start_lsn.is_some()
            && status.code().is_some()
            && start_time.elapsed() < MAX_FAILED_START_TIME;
        (self.failed_start_count).update(|count| if is_failed_start { count + 1 } else { 0 });
        ensure!(
            self.has_postmaster_started() && self.failed_start_count.get() < MAX_FAILED_START_COUNT,
            "PostgreSQL could not start ({status}); its message is above. If a value from ALTER SYSTEM \
             is the cause, add the setting's name to writer.ignored_system_settings"
        );
        tracing::warn!(%status, "PostgreSQL exited; starting over");
        Ok(Outcome::Restart)
    }

    /// A standby stays in this function for as long as another writer holds the lease. Returns `None`
    /// if the node must stop.
    fn win_term(
        &self,
        driver: &Arc<LeaseDriver>,
    ) -> anyhow::Result<Option<(HeldTerm, StartState)>> {
        let mut upload_timeout = FIRST_UPLOAD_TIMEOUT;
        let is_cancelled = || Ok(self.is_stop_requested()? || !driver.request_campaign());
        while self
            .wait_until(|| Ok(driver.request_campaign().then_some(())))?
            .is_some()
        {
            tracing::info!("campaigning");
            let Some(leadership) =
                Leadership::campaign_until_cancelled(&self.node.config, is_cancelled)?
            else {
                continue;
            };
            let handover = leadership.get_handover();
            let term = driver.begin_term(leadership);
            tracing::info!(term = %handover.get_term(), log_end = %handover.get_log_end(), "elected");
            announce_term(&handover);
            if !self.can_write_to_disk()? {
                term.release_lease();
                // Only a new start recreates a data directory that was lost.
                ensure!(
                    !self.disk_probe.has_last_probe_failed(),
                    "cannot write to {}",
                    self.node.data_directory.display()
                );
                self.wait_for_disk()?;
                continue;
            }
            let (leadership, driver) = (term.leadership.clone(), driver.clone());
            let report_failure = move || driver.report_fetch_failure();
            match self
                .run_on_thread(move |node| StartState::fetch(node, &leadership, report_failure))
            {
                Ok(Some(Some(start_state))) if !self.is_stop_requested()? => {
                    let Some(upload) = &start_state.missing_upload else {
                        return Ok(Some((term, start_state)));
                    };
                    term.release_lease();
                    self.wait_for_upload(upload, &handover, upload_timeout)?;
                    upload_timeout = upload_timeout.saturating_mul(2);
                }
                // Another writer has won, or this one has resigned.
                Ok(Some(None)) => term.release_lease(),
                result => {
                    term.release_lease();
                    return result.map(|_| None);
                }
            }
        }
        Ok(None)
    }

    /// Does not campaign meanwhile, because each election extends the history of terms. Returns also
    /// after `timeout`, or if the node must stop.
    fn wait_for_upload(
        &self,
        upload: &MissingUpload,
        handover: &Handover,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        tracing::error!(
            "waiting for {0}, which stopped without uploading its unlogged relations; start {0}, \
             or create the empty object {1} to start with empty unlogged tables",
            upload.owner_name,
            upload.cancellation_name
        );
        let bucket = Bucket::connect(&self.node.config.object_store)?;
        let start_time = Instant::now();
        while self.delay_restart()? == Outcome::Restart
            && start_time.elapsed() < timeout
            && !(self.lease_driver.as_ref()).is_some_and(|driver| driver.has_seen_holder())
        {
            let (upload, bucket, handover) = (upload.clone(), bucket.clone(), handover.clone());
            match self.run_on_thread(move |_| upload.is_resolved(&bucket, &handover)) {
                Ok(Some(false)) => {}
                Ok(_) => break,
                Err(error) => tracing::warn!("cannot check for the upload: {error:#}"),
            }
        }
        Ok(())
    }

    /// Returns `None` if the node must stop before `action` has finished.
    fn run_on_thread<T: Send + 'static>(
        &self,
        action: impl FnOnce(&NodeContext) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<T>> {
        if self.is_stop_requested()? {
            return Ok(None);
        }
        let node = self.node.clone();
        let thread = std::thread::spawn(move || action(&node));
        self.wait_until(|| Ok(thread.is_finished().then_some(())))?;
        (thread.is_finished())
            .then(|| thread.join().expect("a panic aborts the process"))
            .transpose()
    }

    fn is_stop_requested(&self) -> io::Result<bool> {
        if self.stop_signals.read_signal()?.is_some() {
            self.has_stop_signal.set(true);
        }
        Ok(self.has_stop_signal.get())
    }

    /// A standby would start with empty unlogged relations unless they can be uploaded. Without a
    /// standby, they are safe on this node's disk. Fails if a disk blocks their listing for
    /// `writer.shutdown_timeout`, during which the server keeps running.
    fn must_postpone_stop(&self, term: &HeldTerm) -> anyhow::Result<bool> {
        let timeout = self.node.config.writer.shutdown_timeout;
        if term.has_standby()
            && clean_stop::check_unlogged_relations(&self.data_directory, timeout).with_context(
                || format!("a disk has blocked the listing of unlogged relations for {timeout:?}"),
            )?
            && let Err(error) = clean_stop::check_store(&self.node.config)
        {
            tracing::warn!(%error, "postponing the stop until unlogged relations can be uploaded");
            std::thread::sleep(STORE_RETRY_DELAY);
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns whether a standby would start with empty unlogged relations once this node has exited.
    fn is_upload_awaited(&self) -> bool {
        (self.lease_driver.as_ref())
            .is_some_and(|driver| driver.has_upload_priority() && driver.can_have_standby())
    }

    /// Returns early if the node must stop and no standby waits. The process must then exit, because
    /// the upload is still running.
    fn upload_while_needed(&self) -> anyhow::Result<()> {
        let (node, path) = (self.node.clone(), self.data_directory.clone());
        let upload = std::thread::spawn(move || finish_pending_upload(&node, &path));
        self.wait_until(|| Ok(upload.is_finished().then_some(())))?;
        if !upload.is_finished() && self.is_upload_awaited() {
            tracing::warn!("postponing the exit until unlogged relations are uploaded");
        }
        while !upload.is_finished() {
            if !self.is_upload_awaited() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        upload.join().expect("a panic aborts the process")
    }

    /// Statistics alone do not justify a later failover.
    fn can_save_after_resignation(&self, term: &HeldTerm) -> bool {
        term.allows_clean_stop()
            && clean_stop::can_have_unlogged_relations(&self.data_directory)
            && clean_stop::check_store(&self.node.config).is_ok()
    }

    /// Shuts a writer's server down if it still runs, and saves its local files.
    fn stop_cleanly(
        &self,
        server: &mut Server,
        term: &HeldTerm,
        has_resigned: bool,
    ) -> anyhow::Result<()> {
        let (config, path) = (&self.node.config, &self.data_directory);
        let (start_time, boot_time) = (Instant::now(), read_boot_clock());
        let set_deadline = || {
            let timeout = clean_stop::compute_timeout(config, path);
            let deadline = boot_time + timeout;
            term.enter_phase(Phase::Stopping { deadline });
            start_time + timeout
        };
        // `compute_timeout` lists the tablespaces, whose disks can hang.
        let deadline = boot_time + config.writer.shutdown_timeout;
        term.enter_phase(Phase::Stopping { deadline });
        set_deadline();
        let has_priority = !has_resigned && clean_stop::can_have_unlogged_relations(path);
        if let Some(driver) = &self.lease_driver {
            // Log nodes that restart meanwhile do not renew the lease.
            driver.set_upload_priority(has_priority);
        }
        let mut needs_owner_record = has_priority;
        while server.get_exit_status()?.is_none() {
            if needs_owner_record && !term.has_running_standby() {
                needs_owner_record = false;
                let handover = term.leadership.get_handover();
                if let Err(error) = request_owner_record(self.node, &handover, path) {
                    tracing::warn!("other writers will not wait for a failed upload: {error:#}");
                }
            }
            let delays_failover = has_resigned
                && start_time.elapsed() > RESIGNATION_TIMEOUT
                && !clean_stop::have_sessions_ended(path);
            ensure!(
                term.allows_clean_stop() && !delays_failover,
                "PostgreSQL's shutdown timed out"
            );
            // A starting server has no streamer yet, which the last checkpoint needs.
            if clean_stop::has_extended_log(path)
                || (start_time.elapsed() > FIRST_COMMIT_TIMEOUT
                    && term.leadership.get_streamer_report().is_some())
            {
                server.request_shutdown()?;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let retry_policy = RetryPolicy {
            total_timeout: match has_resigned {
                true => RESIGNATION_TIMEOUT,
                false => config.writer.shutdown_timeout,
            },
            // A session can have created the first unlogged relation just before the shutdown.
            deadline: Some(set_deadline()),
            ..RetryPolicy::default()
        };
        clean_stop::save_local_files(self.node, &term.leadership, path, retry_policy)
    }

    /// Returns whether the postmaster has loaded its libraries and opened its port.
    fn has_postmaster_started(&self) -> bool {
        self.data_directory.join(POSTMASTER_OPTIONS_NAME).exists()
    }

    /// Returns whether the settings or the access rules have changed.
    fn update_settings(&self, topology: &Topology) -> bool {
        (self.settings.borrow_mut().apply_changes(topology))
            .inspect_err(|error| tracing::error!("cannot apply the published settings: {error:#}"))
            .unwrap_or(false)
    }

    fn write_settings_files(&self) -> anyhow::Result<()> {
        replace_settings_files(&self.data_directory, &self.settings.borrow().settings)
    }

    /// Replaces PostgreSQL's copy of the topology if it is outdated.
    fn forward_topology(&self, written_topology: &mut Arc<Topology>) {
        let topology = self.node.config.get_topology();
        if topology.sequence_number == written_topology.sequence_number {
            return;
        }
        match write_topology(&self.data_directory, &topology) {
            Ok(()) => *written_topology = topology,
            Err(error) => {
                tracing::warn!("cannot pass the topology to PostgreSQL: {error:#}");
                std::thread::sleep(TOPOLOGY_RETRY_DELAY);
            }
        }
    }

    /// Probes on another thread, because a write can hang. Returns false also if the node must stop.
    fn can_write_to_disk(&self) -> anyhow::Result<bool> {
        let probe = self.disk_probe.clone();
        let thread = std::thread::spawn(move || probe.run_probe());
        let result = self.wait_until(|| {
            let (is_finished, has_failed) =
                (thread.is_finished(), self.disk_probe.has_disk_failed());
            Ok((is_finished || has_failed).then_some(!has_failed))
        })?;
        Ok(result.unwrap_or(false))
    }

    /// Returns also if the node must stop.
    fn wait_for_disk(&self) -> anyhow::Result<()> {
        if self.disk_probe.has_disk_failed() {
            tracing::error!("waiting until the data disk accepts writes");
        }
        self.wait_until(|| Ok((!self.disk_probe.has_disk_failed()).then_some(())))
            .map(drop)
    }

    fn check_disk_space(&self) -> io::Result<()> {
        if measure_disk_space(&self.node.data_directory)?.free_bytes < MIN_FREE_BYTES {
            let message = format!("the disk has fewer than {MIN_FREE_BYTES} free bytes");
            return Err(io::Error::new(ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Delays the next attempt if the disk is full. Otherwise it returns `error`.
    fn wait_for_disk_space(&self, error: anyhow::Error) -> anyhow::Result<Outcome> {
        let is_full = |error: &io::Error| {
            matches!(
                error.kind(),
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded
            )
        };
        // PostgreSQL's own failures have no error code, so the disk is checked too.
        if !error.downcast_ref().is_some_and(is_full)
            && !self.check_disk_space().as_ref().is_err_and(is_full)
        {
            return Err(error);
        }
        tracing::warn!("{error:#}; retrying in {RESTART_DELAY:?}");
        self.delay_restart()
    }

    fn delay_restart(&self) -> anyhow::Result<Outcome> {
        let retry_time = Instant::now() + RESTART_DELAY;
        let result = self.wait_until(|| Ok((Instant::now() >= retry_time).then_some(())))?;
        Ok(result.map_or(Outcome::Stop, |()| Outcome::Restart))
    }

    /// Runs before the election, so that a standby reports a wrong setting at once.
    fn prepare_configuration(&self) -> anyhow::Result<()> {
        write_configuration(
            &self.data_directory,
            self.node,
            &self.settings.borrow().settings,
        )
        .and_then(|()| Ok(self.installation.transfer_ownership(&self.data_directory)?))
        .with_context(|| format!("cannot create {}", self.data_directory.display()))?;
        let mut command = self
            .installation
            .build_command("postgres", &self.data_directory);
        run_to_completion(command.args(["-C", "port"]), "").context("invalid PostgreSQL settings")
    }

    fn write_start_files(
        &self,
        start_state: StartState,
        topology: &Topology,
    ) -> anyhow::Result<()> {
        write_topology(&self.data_directory, topology)?;
        if self.update_settings(topology) {
            self.write_settings_files()?;
        }
        start_state.write_files(&self.data_directory)?;
        if self.node.role == Role::Reader {
            start_state.write_reader_files(&self.data_directory)?;
        } else {
            start_state.write_writer_files(&self.data_directory)?;
            let ignored_names = &self.node.config.writer.ignored_system_settings;
            remove_system_settings(&self.data_directory, ignored_names)?;
        }
        Ok(self.installation.transfer_ownership(&self.data_directory)?)
    }

    /// A reader has no `leadership`.
    fn build_server_command(&self, leadership: Option<&Leadership>) -> anyhow::Result<Command> {
        let access_path = self.installation.get_access_path(&self.data_directory);
        let context = NodeContext {
            data_directory: access_path.to_owned(),
            ..self.node.clone()
        };
        let mut command = self
            .installation
            .build_command("postgres", &self.data_directory);
        command.args(&self.settings.borrow().settings.arguments);
        command.args(self.build_libraries_argument()?);
        command.envs(context.build_environment(&access_path.join(CLUSTER_CONFIG_NAME)));
        match leadership {
            Some(leadership) => {
                let handover = serde_json::to_string(&leadership.get_handover())?;
                replace_file(&self.data_directory, HANDOVER_FILE_NAME, &handover, 0o644)?;
                command.stdin(OwnedFd::from(leadership.open_link()?));
                command.env(
                    WriterSettings::HANDOVER_VARIABLE,
                    access_path.join(HANDOVER_FILE_NAME),
                )
            }
            None => command.args(READER_ARGUMENTS),
        };
        Ok(command)
    }

    /// Returns the argument that applies the libraries from `ALTER SYSTEM`, if it has set any.
    fn build_libraries_argument(&self) -> io::Result<Option<String>> {
        let contents = std::fs::read(
            self.data_directory
                .join(WriterSettings::SYSTEM_SETTINGS_FILE),
        )?;
        Ok(String::from_utf8_lossy(&contents).lines().find_map(|line| {
            let value = line
                .strip_prefix(LIBRARIES_SETTING)?
                .strip_prefix(" = '")?
                .strip_suffix('\'')?;
            let libraries = build_library_list(&value.replace("''", "'").replace("\\\\", "\\"));
            Some(format!("--{LIBRARIES_SETTING}={libraries}"))
        }))
    }

    /// Polls `get_result` until it returns a value. Returns `None` if the node must stop.
    fn wait_until<T>(
        &self,
        mut get_result: impl FnMut() -> anyhow::Result<Option<T>>,
    ) -> anyhow::Result<Option<T>> {
        while !self.is_stop_requested()? {
            if let Some(result) = get_result()? {
                return Ok(Some(result));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(None)
    }
}
