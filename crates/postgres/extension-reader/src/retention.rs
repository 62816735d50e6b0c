//! Keeps the data of the reader's oldest view in the object store and on scan nodes.

use std::collections::{BTreeSet, VecDeque};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_config::{NodeConfig, Role};
use lakeshared_lake::{LakeError, PIN_LIFETIME, PinHolder, compute_renewal_interval};
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::{SCAN_SERVICE, ScanRequest};
use lakeshared_types::Lsn;

use crate::shared::Shared;

const HOLD_INTERVAL: Duration = Duration::from_millis(200);
const SCAN_NODE_TIMEOUT: Duration = Duration::from_secs(2);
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
        protected_lsn.set_lsn((protected_lsn.get_lsn()).max(oldest_lsn.min(recent_lsn)));
        let lsn = oldest_lsn.min(detector.find_retained_lsn(shared));
        let archive_lsn = lsn.min(shared.find_oldest_archive_hold().unwrap_or(Lsn::MAX));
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
                std::thread::sleep(HOLD_INTERVAL);
                continue;
            }
        };
        protected_lsn.set_lsn(protected_lsn.get_lsn().min(pinned_lsn));
        requests.answer_requests(request_count);
        positions.progress_notifier.notify_all();
    }
}

/// Runs a thread for each scan node of the placement, so that a slow node delays no other's hold.
/// Returns only after a failure.
pub(crate) fn renew_holds(shared: &'static Shared) -> anyhow::Error {
    let mut threads: Vec<(NodeConfig, JoinHandle<()>)> = Vec::new();
    loop {
        threads.retain(|(_, thread)| !thread.is_finished());
        for node in shared.node.config.get_placement().list_all_nodes() {
            if node.role == Role::Scan && threads.iter().all(|(known, _)| known != node) {
                let scan_node = node.clone();
                let builder = std::thread::Builder::new().name("hold".to_owned());
                match builder.spawn(move || renew_hold(shared, &scan_node)) {
                    Ok(thread) => threads.push((node.clone(), thread)),
                    Err(error) => return error.into(),
                }
            }
        }
        std::thread::sleep(HOLD_INTERVAL);
    }
}

/// A hold only saves time: without it, a scan node loads the older version from files.
fn renew_hold(shared: &Shared, scan_node: &NodeConfig) {
    if let Err(error) = send_holds(shared, scan_node) {
        tracing::debug!(scan_node.name, %error, "cannot hold snapshots");
    }
}

/// Returns when `scan_node` has left the placement.
fn send_holds(shared: &Shared, scan_node: &NodeConfig) -> Result<(), NetError> {
    let (address, credentials) = (&scan_node.address, &shared.node.config.get_credentials());
    let mut connection =
        Connection::connect(address, SCAN_SERVICE, credentials, SCAN_NODE_TIMEOUT)?;
    connection.sender.set_write_timeout(SCAN_NODE_TIMEOUT)?;
    let config = &shared.node.config;
    let mut detector = StallDetector::new(HOLD_STALL_TIMEOUT);
    while config.get_placement().list_all_nodes().contains(&scan_node) {
        let mut lsns = BTreeSet::from([detector.find_retained_lsn(shared)]);
        lsns.extend(shared.list_holds());
        connection.sender.send(&ScanRequest::HoldSnapshots {
            holder: shared.node.name.clone(),
            lsns: Vec::from_iter(lsns),
        })?;
        std::thread::sleep(HOLD_INTERVAL);
    }
    Ok(())
}
