//! The range of LSNs that views can use.
//!
//! This thread publishes a higher floor, then reads the backends' holds, then forgets what neither
//! needs. A backend publishes its hold and then reads the floor. So either the history stays or the
//! backend fails.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use foldhash::HashSet;
use lakeshared_log_client::{Subscription, SubscriptionError, SubscriptionOptions};
use lakeshared_pgformat::wal::{Record, ResourceManager, WalDecoder};
use lakeshared_pgformat::{ByteReader, Event};
use lakeshared_pgstate::is_status_truncation;
use lakeshared_storage_client::StorageClient;
use lakeshared_types::{FullXid, Lsn, Oid};

use crate::shared::Shared;

/// A transaction takes over 32 bytes of WAL, so this much holds fewer than 2^30 of them.
const MAX_EARLIER_HISTORY_BYTES: u64 = 32 << 30;
const TRIM_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether no present or future view is below `lsn`.
pub(crate) fn is_unreachable(shared: &Shared, lsn: Lsn) -> bool {
    shared.positions.is_history_loaded.load(SeqCst)
        && lsn <= shared.positions.history_floor.get_lsn()
        && lsn <= shared.find_oldest_lsn()
}

/// Returns only after a failure.
pub(crate) fn maintain_history(shared: &Shared) -> anyhow::Error {
    let positions = shared.positions;
    let mut floor = match load_earlier_history(shared) {
        Ok(floor) => floor,
        Err(error) => return error,
    };
    let mut client = StorageClient::new(&shared.node.config);
    client.set_timeout(REQUEST_TIMEOUT);
    loop {
        // A floor that is too low is harmless: storage refuses the reads.
        for shard in shared.node.config.shard_map.list_shards() {
            if let Ok(status) = client.get_shard_status(shard) {
                floor = floor.max(status.gc_horizon.min(positions.replay_lsn.get_lsn()));
            }
        }
        let next_xid = FullXid(positions.next_xid.load(SeqCst));
        floor = floor.max(shared.end_lsns.compute_min_floor(next_xid));
        positions.history_floor.set_lsn(floor);
        if !positions.is_history_loaded.swap(true, SeqCst) {
            positions.progress_notifier.notify_all();
        }
        let oldest_lsn = floor.min(shared.find_oldest_lsn());
        shared.end_lsns.trim_entries(oldest_lsn, next_xid);
        shared.earlier_commits.trim_entries(oldest_lsn);
        shared.later_commits.trim_entries(oldest_lsn);
        std::thread::sleep(TRIM_INTERVAL);
    }
}

/// Reads the commits before the base backup from the retained log, and returns the lowest LSN that
/// views can use as a result.
fn load_earlier_history(shared: &Shared) -> anyhow::Result<Lsn> {
    let end_lsn = shared.positions.start_lsn.get_lsn();
    let mut start_lsn = Lsn::INVALID;
    while start_lsn < end_lsn {
        let error = match HistoryLoader::new(shared, start_lsn).load_through(end_lsn) {
            Ok(floor) => return Ok(floor),
            Err(error) => error,
        };
        let SubscriptionError::Trimmed { log_start_lsn, .. } = error.downcast()?;
        start_lsn = log_start_lsn;
        shared.earlier_commits.remove_all_entries();
    }
    Ok(end_lsn)
}

struct HistoryLoader<'a> {
    shared: &'a Shared,
    floor: Lsn,
    /// Databases that have been created but have no relation map yet.
    new_databases: HashSet<Oid>,
}

impl HistoryLoader<'_> {
    fn new(shared: &Shared, start_lsn: Lsn) -> HistoryLoader<'_> {
        HistoryLoader {
            shared,
            floor: start_lsn,
            new_databases: HashSet::default(),
        }
    }

    fn load_through(mut self, end_lsn: Lsn) -> anyhow::Result<Lsn> {
        let config = &self.shared.node.config;
        let mut subscription =
            Subscription::new(config, self.floor, SubscriptionOptions::default());
        let mut decoder = WalDecoder::new(self.floor);
        while decoder.get_boundary() < end_lsn {
            let Some(batch) = subscription.receive_batch(REQUEST_TIMEOUT)? else {
                continue;
            };
            let byte_count = end_lsn.bytes_since(batch.start_lsn) as usize;
            let mut input = batch.bytes.get(..byte_count).unwrap_or(&batch.bytes);
            while let Some(record) = decoder.decode_next(&mut input)? {
                if end_lsn.bytes_since(record.end_lsn) > MAX_EARLIER_HISTORY_BYTES {
                    self.floor = record.end_lsn;
                } else {
                    self.apply_record(&record)?;
                }
            }
        }
        Ok(self.floor)
    }

    fn apply_record(&mut self, record: &Record) -> anyhow::Result<()> {
        let shared = self.shared;
        match record.decode_event()? {
            // Aborts need no entry, because their rows are invisible at every LSN.
            Some(Event::Commit(end)) => {
                let next_xid = FullXid(shared.positions.next_xid.load(SeqCst));
                (shared.earlier_commits).add_commit(end.timestamp, record.start_lsn)?;
                for xid in end.list_xids() {
                    shared.end_lsns.set_end_lsn(xid, record.end_lsn)?;
                    shared.end_lsns.lower_first_xid(xid.widen(next_xid));
                }
            }
            Some(Event::CreateDatabase { database, .. }) => _ = self.new_databases.insert(database),
            _ => {}
        }
        // The base backup lacks what these records removed or replaced.
        let replaces_map = record.resource_manager == ResourceManager::RelationMap
            && !(self.new_databases).remove(&ByteReader::new(record.main_data).read_u32()?);
        if replaces_map || is_status_truncation(record) {
            self.floor = record.end_lsn;
        }
        Ok(())
    }
}
