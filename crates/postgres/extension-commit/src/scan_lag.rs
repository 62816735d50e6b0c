//! Derives the WAL rate that scan nodes can follow from the LSNs that they report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lakeshared_types::{Lsn, ShardId};

/// The last report of a node that has not answered for this long is discarded.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower that has applied the WAL that was visible this long ago does not lag.
const MIN_LAG: Duration = Duration::from_millis(350);
/// A follower's rate is the mean over this time. One that has applied nothing in it is ignored.
const RATE_WINDOW: Duration = Duration::from_secs(2);
/// Writes get this part of a lagging follower's rate. The rest reduces its lag.
const RATE_DIVISOR: u64 = 2;
pub(crate) const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

pub(crate) struct Report {
    /// When the response arrived, on the boot-time clock.
    pub(crate) time: Duration,
    /// At the time of the request.
    pub(crate) visible_lsn: Lsn,
    pub(crate) applied_lsns: BTreeMap<ShardId, Lsn>,
}

#[derive(Default)]
pub(crate) struct ScanLag {
    /// Each node's reports over `RATE_WINDOW`, newest first.
    reports: BTreeMap<String, VecDeque<Report>>,
}

impl ScanLag {
    pub(crate) fn add_report(&mut self, node_name: &str, report: Report) {
        let now = report.time;
        (self.reports).retain(|_, reports| reports[0].time + RATE_WINDOW > now);
        let reports = self.reports.entry(node_name.to_owned()).or_default();
        reports.push_front(report);
        reports.retain(|report| report.time + RATE_WINDOW > now);
    }

    /// Returns the bytes a second that may be written, or `None` if each shard's best follower can
    /// apply the visible WAL within `max_catch_up_time`.
    pub(crate) fn compute_rate(&self, now: Duration, max_catch_up_time: Duration) -> Option<u64> {
        let mut shard_rates = BTreeMap::new();
        for reports in self.reports.values() {
            if reports[0].time + REPORT_TIMEOUT > now {
                for &shard in reports[0].applied_lsns.keys() {
                    let best_rate = shard_rates.entry(shard).or_default();
                    *best_rate =
                        compute_follower_rate(reports, shard, max_catch_up_time).max(*best_rate);
                }
            }
        }
        (shard_rates.into_values().flatten().min()).filter(|&rate| rate < u64::MAX)
    }
}

/// Returns `u64::MAX` if the follower does not lag, and `None` if it does not advance.
fn compute_follower_rate(
    reports: &VecDeque<Report>,
    shard: ShardId,
    max_catch_up_time: Duration,
) -> Option<u64> {
    let (newest, applied_lsn) = (&reports[0], reports[0].applied_lsns[&shard]);
    let is_missed =
        |report: &Report| report.time + MIN_LAG <= newest.time && applied_lsn < report.visible_lsn;
    if !reports.iter().any(is_missed) {
        return Some(u64::MAX);
    }
    let (start_time, start_lsn) = (reports.iter().rev())
        .find_map(|report| Some((report.time, *report.applied_lsns.get(&shard)?)))
        .filter(|&(_, start_lsn)| start_lsn < applied_lsn)?;
    let rate = (applied_lsn.0 - start_lsn.0) as f64 / (newest.time - start_time).as_secs_f64();
    let lag_bytes = newest.visible_lsn.0.saturating_sub(applied_lsn.0);
    match lag_bytes as f64 > rate * max_catch_up_time.as_secs_f64() {
        true => Some((rate as u64 / RATE_DIVISOR).max(MIN_BYTES_PER_SECOND)),
        false => Some(u64::MAX),
    }
}
