//! Keeps the data of the reader's oldest view in the object store and on scan nodes.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_lake::{LakeError, PIN_LIFETIME, PinHolder, compute_renewal_interval};
use lakeshared_types::Lsn;

use crate::shared::Shared;

const PIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Scan nodes keep the replay LSN for this long after it has last advanced.
const HOLD_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Stops retaining a replay LSN that does not advance. Either the log ends there, and retention
/// covers it, or the reader is cut off from the log, and no new query gets that LSN.
struct StallDetector {
    timeout: Duration,
    replay_lsn: Lsn,
    advance_time: Instant,
}

impl StallDetector {
    fn new(timeout: Duration) -> StallDetector {
        StallDetector {
            timeout,
            replay_lsn: Lsn::INVALID,
            advance_time: Instant::now(),
        }
    }

    /// Returns `Lsn::MAX`, which retains nothing, if replay has stalled and no backend has a hold.
    fn find_retained_lsn(&mut self, shared: &Shared) -> Lsn {
        let replay_lsn = shared.positions.replay_lsn.get_lsn();
        if replay_lsn != self.replay_lsn {
            (self.replay_lsn, self.advance_time) = (replay_lsn, Instant::now());
        }
        match shared.find_oldest_hold() {
            Some(held_lsn) => held_lsn.min(replay_lsn),
            None if self.advance_time.elapsed() < self.timeout => replay_lsn,
            None => Lsn::MAX,
        }
    }
}

/// Renews the pin at intervals, and at once for a backend that holds an LSN below `protected_lsn`.
/// Returns only after a failure.
///
/// This thread raises `protected_lsn` and then reads the holds. A backend publishes its hold and
/// then reads `protected_lsn`. So either the pin covers the hold or the backend sends a request.
pub(crate) fn renew_pin(shared: &Shared) -> anyhow::Error {
    let (config, positions) = (&shared.node.config, shared.positions);
    let shards = config.shard_map.list_initial_shards().collect();
    let mut holder = match Bucket::connect(&config.object_store) {
        Ok(bucket) => PinHolder::new(bucket, &shared.node.name, shards, PIN_LIFETIME),
        Err(error) => return error.into(),
    };
    let (requests, protected_lsn) = (&positions.pin_requests, &positions.protected_lsn);
    let mut replay_samples = VecDeque::from([(Instant::now(), positions.start_lsn.get_lsn())]);
    let window = config.get_manifest_window();
    let mut detector = StallDetector::new(window);
    // Below this LSN, only archives can be pinned.
    let mut horizon = Lsn::INVALID;
    loop {
        let deadline = Instant::now() + compute_renewal_interval(window);
        while let Some(timeout) = deadline.checked_duration_since(Instant::now())
            && !requests.wait_for_request(timeout)
        {}
        let request_count = requests.get_request_count();
        // Retention protects a recent LSN until the next renewal.
        replay_samples.retain(|(time, _)| time.elapsed() < window / 2);
        replay_samples.push_back((Instant::now(), positions.replay_lsn.get_lsn()));
        let oldest_lsn = detector.find_retained_lsn(shared);
        let recent_lsn = if oldest_lsn == Lsn::MAX {
            Lsn::MAX
        } else {
            replay_samples[0].1
        };
        // A backend whose request has been answered may not have read `protected_lsn` yet.
        let find_archive_lsn = || shared.find_oldest_archive_hold().unwrap_or(Lsn::MAX);
        let held_lsn = oldest_lsn.min(find_archive_lsn());
        protected_lsn.set_lsn((protected_lsn.get_lsn()).max(held_lsn.min(recent_lsn)));
        let lsn = oldest_lsn.min(detector.find_retained_lsn(shared));
        let archive_lsn = lsn.min(held_lsn).min(find_archive_lsn());
        let result = loop {
            match holder.renew_with_archives(lsn.max(horizon), archive_lsn, SystemTime::now()) {
                Err(LakeError::OutsideRetention { oldest_lsn, .. })
                    if window < config.retention && lsn.max(horizon) < oldest_lsn =>
                {
                    horizon = oldest_lsn
                }
                result => break result,
            }
        };
        let pinned_lsn = match result {
            Ok(()) => archive_lsn,
            Err(LakeError::OutsideRetention { oldest_lsn, .. }) => oldest_lsn,
            Err(error) => {
                tracing::warn!(%error, %lsn, "cannot renew the pin");
                std::thread::sleep(PIN_RETRY_DELAY);
                continue;
            }
        };
        protected_lsn.set_lsn(protected_lsn.get_lsn().min(pinned_lsn));
        requests.answer_requests(request_count);
        positions.progress_notifier.notify_all();
    }
}

/// Returns only after a failure.
pub(crate) fn renew_holds(shared: &'static Shared) -> anyhow::Error {
    let (node, mut detector) = (&shared.node, StallDetector::new(HOLD_STALL_TIMEOUT));
    let list_lsns = || {
        let mut lsns = BTreeSet::from([detector.find_retained_lsn(shared)]);
        lsns.extend(shared.list_holds());
        Vec::from_iter(lsns)
    };
    lakeshared_extension_commit::renew_holds(&node.config, &node.name, list_lsns).into()
}
