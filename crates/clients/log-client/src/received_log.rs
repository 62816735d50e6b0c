//! Detects that the log has discarded WAL that this process has received.
//!
//! That takes the loss of a majority of log disks, or `log.trust_unverified_nodes`. The log then
//! reuses LSNs, so everything that the process has derived from the WAL is suspect.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;

use lakeshared_consensus::TermHistory;
use lakeshared_net::NetError;
use lakeshared_types::{Lsn, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Handover;

/// This many terms, of at most 30 bytes each, fit in a handshake message.
const ANNOUNCED_TERM_COUNT: usize = 30;

/// By cluster ID. The state of a process outlives its subscriptions.
static RECEIVED_LOGS: Mutex<BTreeMap<String, ReceivedLog>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default, Serialize, Deserialize)]
struct ReceivedLog {
    /// The newest history that a log node has reported. It describes the WAL below `end_lsn`.
    history: TermHistory,
    end_lsn: Lsn,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an election discarded the WAL after {fork_lsn}, but this node has it through {end_lsn}")]
struct ForkError {
    fork_lsn: Lsn,
    end_lsn: Lsn,
}

fn get_last_term(history: &TermHistory) -> Option<Term> {
    history.get_last().map(|start| start.term)
}

impl ReceivedLog {
    /// Returns `false` if `terms` omits a term that may have discarded received WAL.
    fn check_recent_terms(&self, terms: &TermHistory) -> Result<bool, ForkError> {
        if get_last_term(&self.history).is_none_or(|term| Some(term) >= get_last_term(terms)) {
            return Ok(true);
        }
        let (fork_lsn, end_lsn) = (self.history.find_suffix_divergence(terms), self.end_lsn);
        let is_complete = terms.get_term_count() < ANNOUNCED_TERM_COUNT;
        match fork_lsn < end_lsn {
            true => Err(ForkError { fork_lsn, end_lsn }),
            false => Ok(is_complete || self.history.overlaps_suffix(terms)),
        }
    }

    fn accept_wal(&mut self, history: &TermHistory, end_lsn: Lsn) -> Result<bool, ForkError> {
        match get_last_term(history).cmp(&get_last_term(&self.history)) {
            Ordering::Less if end_lsn > self.history.find_divergence(history) => return Ok(false),
            Ordering::Less | Ordering::Equal => {}
            Ordering::Greater => {
                let (fork_lsn, end_lsn) = (self.history.find_divergence(history), self.end_lsn);
                if fork_lsn < end_lsn {
                    return Err(ForkError { fork_lsn, end_lsn });
                }
                self.history.clone_from(history);
            }
        }
        self.end_lsn = self.end_lsn.max(end_lsn);
        Ok(true)
    }
}

/// Records that this process has the committed WAL through `end_lsn` of a log with `history`.
/// Returns `false` instead if a later term has discarded that WAL.
///
/// It ends the process if `history` discards WAL of an earlier call. A returned error would leave
/// other threads, and the backends of a reader, answering from that WAL.
pub(crate) fn accept_wal(cluster_id: &str, history: &TermHistory, end_lsn: Lsn) -> bool {
    let mut logs = RECEIVED_LOGS.lock();
    let log = logs.entry(cluster_id.to_owned()).or_default();
    log.accept_wal(history, end_lsn)
        .unwrap_or_else(|error| exit_after_fork(&error))
}

/// Encodes the terms of the WAL that this process has received through `end_lsn`, for a process that
/// gets state derived from that WAL. Any other WAL is from a manifest, which no election discards.
pub fn export_received_terms(cluster_id: &str, end_lsn: Lsn) -> Vec<u8> {
    let mut log = (RECEIVED_LOGS.lock().get(cluster_id).cloned()).unwrap_or_default();
    log.end_lsn = log.end_lsn.min(end_lsn);
    postcard::to_allocvec(&log).expect("terms are integers")
}

/// Makes this process stop if an election discards the WAL that `encoded_terms` describes. They are
/// concatenated results of [`export_received_terms`].
pub fn import_received_terms(cluster_id: &str, mut encoded_terms: &[u8]) -> io::Result<()> {
    while !encoded_terms.is_empty() {
        let log: ReceivedLog;
        (log, encoded_terms) =
            postcard::take_from_bytes(encoded_terms).map_err(io::Error::other)?;
        if !accept_wal(cluster_id, &log.history, log.end_lsn) {
            let message = format!("an election discarded the WAL that ends at {}", log.end_lsn);
            return Err(io::Error::other(message));
        }
    }
    Ok(())
}

/// Makes this process tell each node that it connects to about the term of `handover`. So a node
/// that reaches no log node still learns of a fork before it serves or trusts the new writer.
pub fn announce_term(handover: &Handover) {
    let terms = handover.term.history.get_suffix(ANNOUNCED_TERM_COUNT);
    let encoded_terms = postcard::to_allocvec(&terms).expect("terms are integers");
    lakeshared_net::set_recent_terms(handover.get_term(), &encoded_terms);
}

impl Handover {
    /// Ends the process if this term's election has discarded WAL that the process has received.
    pub fn check_received_wal(&self, cluster_id: &str) {
        accept_wal(cluster_id, &self.term.history, Lsn::INVALID);
    }
}

/// Makes this process check the terms in each handshake, and pass the newest ones on.
pub fn watch_writer_terms() {
    lakeshared_net::set_peer_terms_handler(|encoded_terms| {
        let terms = postcard::from_bytes(encoded_terms)?;
        let is_verified = RECEIVED_LOGS.lock().values().all(|log| {
            (log.check_recent_terms(&terms)).unwrap_or_else(|error| exit_after_fork(&error))
        });
        if !is_verified {
            return Err(NetError::Handshake(format!(
                "this node has missed at least {ANNOUNCED_TERM_COUNT} elections, and must reach a \
                 log node before it can trust its WAL"
            )));
        }
        if let Some(last_term) = get_last_term(&terms) {
            lakeshared_net::set_recent_terms(last_term, encoded_terms);
        }
        Ok(())
    });
}

fn exit_after_fork(error: &ForkError) -> ! {
    tracing::error!("stopping: {error}; start the node again");
    // SAFETY: the function has no preconditions. PostgreSQL takes this status for a crash.
    unsafe { nix::libc::_exit(2) }
}

#[cfg(test)]
mod tests {
    use lakeshared_consensus::{TermStart, WriterId};

    use super::*;

    fn begin_term(history: &TermHistory, term: u64, start_lsn: u64) -> TermHistory {
        history.continue_with(TermStart {
            term: Term(term),
            writer: WriterId(term),
            start_lsn: Lsn(start_lsn),
        })
    }

    #[test]
    fn recent_terms_reveal_a_fork_before_the_last_election() {
        let first = begin_term(&TermHistory::default(), 1, 10);
        let mut log = ReceivedLog::default();
        assert_eq!(
            log.accept_wal(&begin_term(&first, 2, 30), Lsn(20)),
            Ok(true)
        );
        for term_count in [2, 3] {
            for start_lsn in [19, 20] {
                let history = begin_term(&begin_term(&first, 3, start_lsn), 4, 50);
                let result = log.check_recent_terms(&history.get_suffix(term_count));
                assert_eq!(result.is_ok(), start_lsn == 20);
            }
        }
        assert_eq!(log.check_recent_terms(&first), Ok(true));
    }

    #[test]
    fn recent_terms_that_omit_an_unknown_term_prove_nothing() {
        let mut history = begin_term(&TermHistory::default(), 1, 10);
        let mut log = ReceivedLog::default();
        assert_eq!(log.accept_wal(&history, Lsn(20)), Ok(true));
        for term in 2..=2 * ANNOUNCED_TERM_COUNT {
            history = begin_term(&history, term as u64, 20);
            let terms = history.get_suffix(ANNOUNCED_TERM_COUNT);
            let expected_result = Ok(term <= ANNOUNCED_TERM_COUNT);
            assert_eq!(log.check_recent_terms(&terms), expected_result);
            assert_eq!(ReceivedLog::default().check_recent_terms(&terms), Ok(true));
        }
    }

    #[test]
    fn only_a_later_term_below_the_received_lsn_is_a_fork() {
        let first = begin_term(&TermHistory::default(), 1, 10);
        let (second, mut log) = (begin_term(&first, 2, 30), ReceivedLog::default());
        assert_eq!(log.accept_wal(&first, Lsn(20)), Ok(true));
        assert_eq!(log.accept_wal(&second, Lsn(20)), Ok(true));
        // The second term never committed, so the third can start below it.
        let third = begin_term(&first, 3, 20);
        assert_eq!(log.accept_wal(&third, Lsn(40)), Ok(true));
        assert_eq!(log.accept_wal(&first, Lsn(20)), Ok(true));
        assert_eq!(log.accept_wal(&first, Lsn(21)), Ok(false));
        let (fork_lsn, end_lsn) = (Lsn(39), Lsn(40));
        let result = log.accept_wal(&begin_term(&third, 4, 39), Lsn(39));
        assert_eq!(result, Err(ForkError { fork_lsn, end_lsn }));
    }
}
