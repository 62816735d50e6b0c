//! Runs the lease's state machine on its own thread, which waits for no disk and no other node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::NodeContext;
use lakeshared_disk::DiskProbe;
use lakeshared_lease::{Decision, LeaseOwner, Observation, Phase, WriterStatus};
use lakeshared_log_client::{Leadership, RelayClient, read_boot_clock, spawn_without_signals};
use lakeshared_types::Lsn;
use parking_lot::Mutex;

use crate::clean_stop::read_shutdown_lsn;
use crate::data_directory::DATA_DIRECTORY_NAME;
use crate::file_watchdog::has_blocked_access;
use crate::pending_upload::has_pending_upload;
use crate::postmaster_probe::PostmasterProbe;
use crate::server_messages::start_file_probe;
use crate::upload_owner::start_cancelling_upload;
use crate::writer_checks::{Check, Checker};

const STEP_INTERVAL: Duration = Duration::from_millis(100);
/// Each step allows renewals for this long, so that they also end if the thread stops.
const RENEWAL_PERIOD: Duration = Duration::from_secs(5);
const CAMPAIGN_POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A new node waits this long for the other writers' statuses, unless a log node answers earlier.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A standby still counts for this long after its last status, which load can delay.
const STANDBY_LIFETIME: Duration = Duration::from_secs(10);
/// A standby's exit waits this long, so that its last status reaches the writer.
const EXIT_DELAY: Duration = Duration::from_millis(500);
/// A test write that takes this long impairs a writer.
const WRITER_DISK_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter, so that a standby on an equally busy disk is not ready.
const STANDBY_DISK_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct LeaseDriver {
    disk_probe: Arc<DiskProbe>,
    log_file_probe: Option<Arc<DiskProbe>>,
    checker: Arc<Checker>,
    node: NodeContext,
    state: Mutex<State>,
}

struct State {
    owner: LeaseOwner,
    exchange: RelayClient<WriterStatus>,
    phase: Phase,
    leadership: Option<Arc<Leadership>>,
    has_fetch_failed: bool,
    /// Of a server whose probe has yet to start.
    postmaster_pid: Option<u32>,
    /// Exists while the server should accept connections.
    postmaster_probe: Option<Arc<PostmasterProbe>>,
    /// Of the last [`LeaseDriver::request_campaign`]. A node with a full disk makes no such call.
    campaign_time: Duration,
    /// When another writer node last had a status.
    peer_time: Option<Duration>,
    /// Like `peer_time`, but it does not expire while no log node answers.
    possible_peer_time: Option<Duration>,
    /// When a log node last had the statuses of several other writer nodes, which it does not name.
    multiple_peers_time: Option<Duration>,
    /// Set if the only other writer node has announced its exit.
    has_peer_exited: bool,
    is_exiting: bool,
    /// Zero once a log node has sent the statuses of the other writer nodes.
    first_campaign_time: Duration,
    has_upload_priority: bool,
    /// Suspends `has_upload_priority`, which a blocked supervisor cannot clear.
    is_upload_blocked: bool,
    /// Of the clean stop of the node's previous process, until this one wins a term.
    stop_lsn: Option<Lsn>,
    /// Set whenever another writer node reports that it holds a term.
    has_seen_holder: bool,
    decision: Decision,
}

impl LeaseDriver {
    pub(crate) fn start(
        node: &NodeContext,
        disk_probe: Arc<DiskProbe>,
    ) -> io::Result<Arc<LeaseDriver>> {
        let config = &node.config;
        let driver = Arc::new(LeaseDriver {
            disk_probe,
            log_file_probe: start_file_probe()?,
            checker: Checker::start(config)?,
            node: node.clone(),
            state: Mutex::new(State {
                owner: LeaseOwner::default(),
                exchange: RelayClient::new(config, WriterStatus::Idle),
                phase: Phase::Standby,
                leadership: None,
                has_fetch_failed: false,
                postmaster_pid: None,
                postmaster_probe: None,
                campaign_time: Duration::ZERO,
                peer_time: None,
                possible_peer_time: None,
                multiple_peers_time: None,
                has_peer_exited: false,
                is_exiting: false,
                first_campaign_time: read_boot_clock() + FIRST_STATUS_TIMEOUT,
                has_upload_priority: has_pending_upload(node),
                is_upload_blocked: false,
                stop_lsn: read_shutdown_lsn(&node.data_directory.join(DATA_DIRECTORY_NAME)),
                has_seen_holder: false,
                decision: Decision::default(),
            }),
        });
        let thread_driver = driver.clone();
        spawn_without_signals("lease-owner", move || {
            loop {
                thread_driver.run_step(&mut thread_driver.state.lock());
                std::thread::sleep(STEP_INTERVAL);
            }
        })?;
        Ok(driver)
    }

    /// The supervisor polls this whenever it is able to campaign.
    pub(crate) fn request_campaign(&self) -> bool {
        let mut state = self.state.lock();
        state.campaign_time = read_boot_clock();
        !state.decision.delays_campaign && state.campaign_time >= state.first_campaign_time
    }

    /// While it is set, other writers do not campaign, because only this node has the unlogged relations.
    pub(crate) fn set_upload_priority(&self, has_priority: bool) {
        self.state.lock().has_upload_priority = has_priority;
    }

    /// Returns false also once another writer has been elected.
    pub(crate) fn has_upload_priority(&self) -> bool {
        self.state.lock().has_upload_priority
    }

    /// Returns true also if a standby ran when the last log node stopped answering, or if the first
    /// answer is still due.
    pub(crate) fn can_have_standby(&self) -> bool {
        let state = self.state.lock();
        is_recent(state.possible_peer_time) || read_boot_clock() < state.first_campaign_time
    }

    /// Returns whether another writer node has held a term since this one last won an election.
    pub(crate) fn has_seen_holder(&self) -> bool {
        self.state.lock().has_seen_holder
    }

    /// Tells the holder of the lease that this standby is not merely cut off.
    pub(crate) fn announce_exit(&self) {
        let mut state = self.state.lock();
        let statuses = state.exchange.copy_peer_values().into_values();
        if statuses.flatten().any(WriterStatus::holds_term) {
            state.is_exiting = true;
            self.run_step(&mut state);
            drop(state);
            std::thread::sleep(EXIT_DELAY);
        }
    }

    /// Takes over a term that the node has just won.
    pub(crate) fn begin_term(self: &Arc<Self>, leadership: Leadership) -> HeldTerm {
        let leadership = Arc::new(leadership);
        let state = &mut *self.state.lock();
        (state.phase, state.leadership) = (Phase::Fetching, Some(leadership.clone()));
        (state.stop_lsn, state.has_seen_holder) = (None, false);
        self.run_step(state);
        HeldTerm {
            driver: self.clone(),
            leadership,
        }
    }

    pub(crate) fn report_fetch_failure(&self) {
        let mut state = self.state.lock();
        state.has_fetch_failed = state.phase == Phase::Fetching;
    }

    /// A process that logs to a hung disk blocks too.
    fn has_any_disk_failed(&self, timeout: Duration) -> bool {
        (self.log_file_probe.iter().chain([&self.disk_probe]))
            .any(|probe| probe.has_failed_or_exceeded(timeout))
    }

    fn run_step(&self, state: &mut State) {
        let (now, leadership) = (read_boot_clock(), state.leadership.as_ref());
        let streamer_report = leadership.and_then(|term| term.get_streamer_report());
        let check = match (leadership, streamer_report) {
            (_, Some((report, _))) => Some(Check::Storage(report.visible_lsn)),
            (Some(term), None) => Some(Check::Storage(term.get_handover().get_log_end())),
            (None, None) => state.decision.checks_readiness.then_some(Check::Readiness),
        };
        let check_result = self.checker.poll_check(check);
        let lacks_storage = check_result == Some(false);
        let has_disk_failed = self.has_any_disk_failed(WRITER_DISK_TIMEOUT);
        if state.phase != Phase::Running || streamer_report.is_none() {
            state.postmaster_probe = None;
        } else if let Some(pid) = state.postmaster_pid.take() {
            state.postmaster_probe = PostmasterProbe::start(self.node.address.clone(), pid)
                .inspect_err(|error| tracing::warn!(%error, "cannot probe the postmaster"))
                .ok();
        }
        let is_postmaster_blocked =
            (state.postmaster_probe.as_ref()).is_some_and(|probe| probe.has_timed_out());
        let statuses_by_log_node = state.exchange.copy_peer_values();
        if !statuses_by_log_node.is_empty() {
            state.first_campaign_time = Duration::ZERO;
        } else if is_recent(state.possible_peer_time) && !state.has_peer_exited {
            state.possible_peer_time = Some(now);
        }
        if statuses_by_log_node
            .values()
            .any(|statuses| statuses.len() > 1)
        {
            state.multiple_peers_time = Some(now);
        }
        let peer_statuses = Vec::from_iter(statuses_by_log_node.into_values().flatten());
        if !peer_statuses.is_empty() {
            let has_exited = !is_recent(state.multiple_peers_time)
                && peer_statuses
                    .iter()
                    .all(|&status| status == WriterStatus::Exiting);
            if has_exited && !state.has_peer_exited {
                tracing::info!("the standby has stopped");
            }
            state.has_peer_exited = has_exited;
        }
        // While the lease holds the others off, their campaigns need no further delay.
        let has_lease = leadership.is_some_and(|term| term.has_recent_renewal())
            && !state.decision.abandons_term();
        let has_holder = peer_statuses.iter().any(|status| status.holds_term());
        state.has_upload_priority &= !has_holder;
        state.has_seen_holder |= has_holder;
        let is_upload_blocked = state.has_upload_priority
            && !has_lease
            && (self.disk_probe.has_disk_failed() || has_blocked_access());
        if is_upload_blocked && !state.is_upload_blocked {
            tracing::error!(
                "a disk blocks the upload of unlogged relations; other writers can start"
            );
            start_cancelling_upload(&self.node, state.stop_lsn);
        }
        state.is_upload_blocked = is_upload_blocked;
        let observation = Observation {
            phase: state.phase,
            streamer_report,
            has_fault: lacks_storage || state.has_fetch_failed,
            has_local_fault: has_disk_failed || is_postmaster_blocked,
            is_ready: check_result == Some(true)
                && now < state.campaign_time + CAMPAIGN_POLL_TIMEOUT
                && !self.has_any_disk_failed(STANDBY_DISK_TIMEOUT),
            has_upload_priority: state.has_upload_priority && !has_lease && !is_upload_blocked,
            peer_statuses: &peer_statuses,
        };
        if !observation.peer_statuses.is_empty() {
            if !is_recent(state.peer_time) {
                tracing::info!("another writer node is running");
            }
            (state.peer_time, state.possible_peer_time) = (Some(now), Some(now));
        }
        let decision = state.owner.run_step(&observation, now);
        let previous = std::mem::replace(&mut state.decision, decision);
        match decision.status {
            status if status == previous.status => {}
            WriterStatus::Impaired => tracing::warn!(
                lacks_storage,
                has_disk_failed,
                is_postmaster_blocked,
                "the writer makes no progress; asking for a standby"
            ),
            WriterStatus::Ready if state.has_upload_priority => {
                tracing::info!("other writers wait until unlogged relations are uploaded");
            }
            WriterStatus::Ready => tracing::info!("ready to replace the writer"),
            WriterStatus::Idle | WriterStatus::Healthy | WriterStatus::Exiting => {}
        }
        state.exchange.set_value(match state.is_exiting {
            true => WriterStatus::Exiting,
            false => decision.status,
        });
        if let Err(error) = state.exchange.update_threads() {
            tracing::warn!(%error, "cannot publish the writer's status");
        }
        match leadership {
            Some(term) if decision.abandons_term() => term.abandon_term(),
            Some(term) => {
                term.renew_lease_until(now + RENEWAL_PERIOD * decision.renews_lease.into());
            }
            None => {}
        }
        if let Some(reason) = decision.resignation
            && decision.resignation != previous.resignation
        {
            tracing::error!("{reason}; giving the lease up");
        }
    }
}

fn is_recent(peer_time: Option<Duration>) -> bool {
    peer_time.is_some_and(|time| read_boot_clock() < time + STANDBY_LIFETIME)
}

/// The supervisor's handle to a term. If it is dropped without a release, the lease expires.
pub(crate) struct HeldTerm {
    driver: Arc<LeaseDriver>,
    pub(crate) leadership: Arc<Leadership>,
}

impl HeldTerm {
    pub(crate) fn enter_phase(&self, phase: Phase) {
        let state = &mut *self.driver.state.lock();
        (state.phase, state.has_fetch_failed, state.postmaster_pid) = (phase, false, None);
        state.leadership.take_if(|_| phase == Phase::Standby);
        self.driver.run_step(state);
    }

    pub(crate) fn set_postmaster_pid(&self, pid: u32) {
        self.driver.state.lock().postmaster_pid = Some(pid);
    }

    pub(crate) fn has_resigned(&self) -> bool {
        self.driver.state.lock().decision.resignation.is_some()
    }

    /// Returns whether the lease is still kept, so that the server can shut down.
    pub(crate) fn allows_clean_stop(&self) -> bool {
        !self.driver.state.lock().decision.abandons_term()
    }

    pub(crate) fn has_standby(&self) -> bool {
        is_recent(self.driver.state.lock().peer_time)
    }

    /// Unlike [`HeldTerm::has_standby`], it returns false as soon as the standby announces its exit.
    pub(crate) fn has_running_standby(&self) -> bool {
        let state = self.driver.state.lock();
        is_recent(state.peer_time) && !state.has_peer_exited
    }

    /// No process of PostgreSQL may still be running.
    pub(crate) fn release_lease(self) {
        let leadership = self.leadership.clone();
        drop(self);
        leadership.release();
    }
}

impl Drop for HeldTerm {
    fn drop(&mut self) {
        self.enter_phase(Phase::Standby);
        self.leadership.abandon_term();
    }
}
