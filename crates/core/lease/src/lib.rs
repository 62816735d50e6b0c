//! The state machine that decides when a writer node campaigns, renews its lease, and resigns.
//!
//! It has no I/O and no clock. Safety does not depend on it: `consensus` keeps two writers apart
//! whatever it decides. `docs/internals/log.md` describes the rules.

use std::time::Duration;

use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};

/// A longer time between two steps is a pause of the machine, and no timeout counts the excess.
const MAX_STEP_DURATION: Duration = Duration::from_millis(250);
/// Renewals stop once the streamer's process has not reported for this long.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// A streamer without progress for this long impairs the writer.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A standby must be ready for this long, so that the writer also sees the end of a common fault.
const CONFIRMATION_TIME: Duration = Duration::from_secs(3);
/// The next three timeouts double with each resignation, so that a slow writer finally succeeds.
const IMPAIRMENT_TIMEOUT: Duration = Duration::from_secs(5);
const START_TIMEOUT: Duration = Duration::from_secs(30);
const FETCH_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_DOUBLING_COUNT: u32 = 10;
/// The timeouts return to their initial values once any writer has been healthy for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(10);
/// Only a restart ends a backend that blocks the streamer, so this applies without a standby too.
const BLOCKED_STREAMER_TIMEOUT: Duration = Duration::from_secs(60);
/// A writer that has resigned keeps the lease for this long unless its clean stop begins.
const STOP_START_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces `IMPAIRMENT_TIMEOUT` during a clean stop, whose writes keep the disk busy.
const STOP_IMPAIRMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that has resigned, or is not ready while another is, avoids elections for this long.
const CAMPAIGN_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// The node has no term.
    #[default]
    Standby,
    /// It has won a term, and builds the data directory.
    Fetching,
    /// PostgreSQL starts or runs.
    Running,
    /// A clean stop ends PostgreSQL and saves its files. The term ends at `deadline` in any case.
    Stopping { deadline: Duration },
}

/// What a writer node tells the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterStatus {
    #[default]
    Idle,
    /// A standby has checked that it can win an election and start. If no node holds a term, it
    /// asks the others not to campaign.
    Ready,
    Healthy,
    /// The holder of the lease asks for a successor.
    Impaired,
    /// A standby's process is about to exit.
    Exiting,
}

impl WriterStatus {
    pub fn holds_term(self) -> bool {
        matches!(self, WriterStatus::Healthy | WriterStatus::Impaired)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamerReport {
    /// Changes while the streamer, or a WAL insertion for which it waits, advances.
    pub progress_count: u64,
    /// The streamer runs, but a commit has waited too long to become visible.
    pub is_commit_stalled: bool,
    pub visible_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation<'a> {
    pub phase: Phase,
    /// The last report of this term's streamer, and the time of its arrival.
    pub streamer_report: Option<(StreamerReport, Duration)>,
    /// The holder of the lease cannot use a shard or its start state.
    pub has_fault: bool,
    /// Its disk or its postmaster is blocked, which also prevents a clean stop.
    pub has_local_fault: bool,
    /// The checks of [`Decision::checks_readiness`] have just passed.
    pub is_ready: bool,
    /// The node must upload the unlogged relations of its last stop before any writer starts.
    pub has_upload_priority: bool,
    /// The recent statuses of the other writer nodes.
    pub peer_statuses: &'a [WriterStatus],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Resignation {
    #[error("the writer has made no progress for {0:?}, and a standby is ready")]
    ReadyStandby(Duration),
    #[error("PostgreSQL did not start within {0:?}")]
    StartTimeout(Duration),
    #[error("the WAL streamer has been blocked for {BLOCKED_STREAMER_TIMEOUT:?}")]
    BlockedStreamer,
    #[error("the clean stop did not finish in time")]
    StopTimeout,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    pub renews_lease: bool,
    /// The node must end PostgreSQL, release the lease and return to [`Phase::Standby`]. While
    /// `renews_lease` is set too, it can do so by a clean stop.
    pub resignation: Option<Resignation>,
    pub delays_campaign: bool,
    pub checks_readiness: bool,
    pub status: WriterStatus,
}

impl Decision {
    /// Returns whether all renewals and appends of the term must stop.
    pub fn abandons_term(&self) -> bool {
        self.resignation.is_some() && !self.renews_lease
    }
}

/// For how long a condition has held without interruption.
#[derive(Clone, Copy, Debug, Default)]
struct Timer(Duration);

impl Timer {
    fn advance_if(&mut self, condition: bool, step_duration: Duration) -> Duration {
        self.0 = match condition {
            true => self.0 + step_duration,
            false => Duration::ZERO,
        };
        self.0
    }
}

/// The state that lasts from an election until the release.
#[derive(Clone, Debug, Default)]
struct TermState {
    progress_count: Option<u64>,
    fetch_timer: Timer,
    start_timer: Timer,
    blocked_timer: Timer,
    impairment_timer: Timer,
    successor_timer: Timer,
    stop_start_timer: Timer,
    stop_impairment_timer: Timer,
    resignation: Option<Resignation>,
    /// Never reset, because an abandoned term cannot be resumed.
    is_abandoned: bool,
}

impl TermState {
    /// Returns whether a standby has been ready for long enough to replace the holder.
    fn confirm_successor(
        &mut self,
        observation: &Observation<'_>,
        is_impaired: bool,
        step_duration: Duration,
    ) -> bool {
        let has_successor = is_impaired && observation.peer_statuses.contains(&WriterStatus::Ready);
        self.successor_timer
            .advance_if(has_successor, step_duration)
            >= CONFIRMATION_TIME
    }

    /// For a holder that has resigned or is stopping.
    fn build_final_decision(&self, is_impaired: bool) -> Decision {
        Decision {
            renews_lease: !self.is_abandoned,
            resignation: self.resignation,
            // Standbys keep checking their readiness, which selects the successor.
            status: match (is_impaired || self.resignation.is_some()) && !self.is_abandoned {
                true => WriterStatus::Impaired,
                false => WriterStatus::Idle,
            },
            ..Decision::default()
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct LeaseOwner {
    step_time: Duration,
    term: TermState,
    /// Resignations since any writer was last healthy.
    resignation_count: u32,
    recovery_timer: Timer,
    upload_timer: Timer,
    next_campaign_time: Duration,
    /// Until then, another standby is known to be a better successor.
    deferral_end_time: Duration,
}

impl LeaseOwner {
    /// Call it about ten times a second, and after each change of the phase.
    pub fn run_step(&mut self, observation: &Observation<'_>, now: Duration) -> Decision {
        let previous_time = std::mem::replace(&mut self.step_time, now);
        let step_duration = now.saturating_sub(previous_time).min(MAX_STEP_DURATION);
        let mut decision = match observation.phase {
            Phase::Standby => self.decide_as_standby(observation, now, step_duration),
            _ if self.term.is_abandoned => self.term.build_final_decision(false),
            Phase::Stopping { deadline } => {
                self.decide_during_stop(observation, now >= deadline, step_duration)
            }
            _ if self.term.resignation.is_some() => {
                let wait_time = self.term.stop_start_timer.advance_if(true, step_duration);
                self.term.is_abandoned = wait_time >= STOP_START_TIMEOUT;
                self.term.build_final_decision(true)
            }
            Phase::Fetching | Phase::Running => {
                self.decide_as_holder(observation, now, step_duration)
            }
        };
        if observation.has_upload_priority && decision.status == WriterStatus::Idle {
            decision.status = WriterStatus::Ready;
        }
        let has_healthy_writer = decision.status == WriterStatus::Healthy
            || observation.peer_statuses.contains(&WriterStatus::Healthy);
        if self
            .recovery_timer
            .advance_if(has_healthy_writer, step_duration)
            >= RECOVERY_TIME
        {
            self.resignation_count = 0;
        }
        decision
    }

    fn decide_as_standby(
        &mut self,
        observation: &Observation<'_>,
        now: Duration,
        step_duration: Duration,
    ) -> Decision {
        if std::mem::take(&mut self.term).resignation.is_some() {
            self.resignation_count += 1;
            self.next_campaign_time = now + CAMPAIGN_DELAY;
        }
        let has_just_resigned = now < self.next_campaign_time;
        let checks_readiness = observation.peer_statuses.contains(&WriterStatus::Impaired);
        let is_ready = checks_readiness && observation.is_ready && !has_just_resigned;
        // This outlasts the holder's request, which ends before the election.
        if is_ready {
            self.deferral_end_time = now;
        } else if checks_readiness && observation.peer_statuses.contains(&WriterStatus::Ready) {
            self.deferral_end_time = now + CAMPAIGN_DELAY;
        }
        let waits_for_upload = observation.peer_statuses.contains(&WriterStatus::Ready)
            && !(observation.peer_statuses.iter()).any(|status| status.holds_term());
        // A status that lasts is no remnant of a resignation, and must outlast a few late messages.
        if self
            .upload_timer
            .advance_if(waits_for_upload, step_duration)
            >= CONFIRMATION_TIME
        {
            self.deferral_end_time = now + CAMPAIGN_DELAY;
        }
        Decision {
            delays_campaign: has_just_resigned || now < self.deferral_end_time || waits_for_upload,
            checks_readiness,
            status: match is_ready {
                true => WriterStatus::Ready,
                false => WriterStatus::Idle,
            },
            ..Decision::default()
        }
    }

    /// Abandoning the term loses the unlogged relations, so only the deadline and a lasting fault do.
    fn decide_during_stop(
        &mut self,
        observation: &Observation<'_>,
        is_overdue: bool,
        step_duration: Duration,
    ) -> Decision {
        let (term, is_impaired) = (&mut self.term, observation.has_local_fault);
        let impairment_time = (term.stop_impairment_timer).advance_if(is_impaired, step_duration);
        let has_successor = term.confirm_successor(observation, is_impaired, step_duration);
        if is_overdue || (has_successor && impairment_time >= STOP_IMPAIRMENT_TIMEOUT) {
            (term.resignation, term.is_abandoned) = (Some(Resignation::StopTimeout), true);
        }
        term.build_final_decision(is_impaired)
    }

    fn decide_as_holder(
        &mut self,
        observation: &Observation<'_>,
        now: Duration,
        step_duration: Duration,
    ) -> Decision {
        let (term, report) = (&mut self.term, observation.streamer_report);
        let timeout_factor = 1 << self.resignation_count.min(MAX_DOUBLING_COUNT);
        let advance_timer =
            |timer: &mut Timer, condition| timer.advance_if(condition, step_duration);

        let is_fetching = observation.phase == Phase::Fetching;
        let fetch_time = advance_timer(&mut term.fetch_timer, is_fetching);
        let start_time = advance_timer(&mut term.start_timer, !is_fetching && report.is_none());
        let progress_count = report.map(|(report, _)| report.progress_count);
        let previous_count = std::mem::replace(&mut term.progress_count, progress_count);
        let is_blocked = report.is_some() && progress_count == previous_count;
        let blocked_time = advance_timer(&mut term.blocked_timer, is_blocked);
        let is_server_impaired = observation.has_local_fault
            || blocked_time >= PROGRESS_TIMEOUT
            || report.is_some_and(|(report, _)| report.is_commit_stalled);
        let is_impaired = observation.has_fault
            || is_server_impaired
            || fetch_time >= FETCH_TIMEOUT * timeout_factor;
        let impairment_time = advance_timer(&mut term.impairment_timer, is_impaired);
        let has_successor = term.confirm_successor(observation, is_impaired, step_duration);

        let impairment_timeout = IMPAIRMENT_TIMEOUT * timeout_factor;
        term.resignation = if impairment_time >= impairment_timeout && has_successor {
            Some(Resignation::ReadyStandby(impairment_timeout))
        } else if start_time >= START_TIMEOUT * timeout_factor {
            Some(Resignation::StartTimeout(START_TIMEOUT * timeout_factor))
        } else {
            (blocked_time >= BLOCKED_STREAMER_TIMEOUT).then_some(Resignation::BlockedStreamer)
        };
        if term.resignation.is_some() {
            // A server that lacks only storage can still shut down, and so keep its unlogged relations.
            term.is_abandoned = is_server_impaired || report.is_none();
            return term.build_final_decision(true);
        }
        Decision {
            renews_lease: report
                .is_none_or(|(_, arrival_time)| now < arrival_time + REPORT_TIMEOUT),
            status: match report {
                _ if is_impaired => WriterStatus::Impaired,
                Some(_) => WriterStatus::Healthy,
                None => WriterStatus::Idle,
            },
            ..Decision::default()
        }
    }
}
