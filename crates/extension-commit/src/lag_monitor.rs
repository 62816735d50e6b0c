//! A thread of the streamer's process that derives write limits from the progress of storage. It
//! never calls PostgreSQL.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;
use nix::sys::signal::{SigSet, SigmaskHow};

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Progress {
    applied_lsn: Lsn,
    covered_lsn: Lsn,
}

/// Sets the limits as if storage had published the whole log.
pub(crate) fn set_initial_limits(shared: &Shared) {
    set_limits(shared, &[get_initial_progress(shared)]);
}

pub(crate) fn start_thread(shared: &'static Shared) -> std::io::Result<()> {
    // The thread inherits the mask, which keeps PostgreSQL's signal handlers off it.
    let previous_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let thread = std::thread::Builder::new().name("lag-monitor".to_owned());
    let result = thread.spawn(move || monitor_storage(shared));
    previous_mask.thread_set_mask()?;
    result.map(drop)
}

fn get_initial_progress(shared: &Shared) -> Progress {
    Progress {
        applied_lsn: shared.handover.get_log_end(),
        covered_lsn: shared.handover.get_log_end(),
    }
}

fn monitor_storage(shared: &Shared) -> ! {
    let mut client = StorageClient::new(shared.config);
    client.set_timeout(REQUEST_TIMEOUT);
    let shard_map = shared.config.shard_map;
    let mut shard_progress = vec![get_initial_progress(shared); shard_map.shard_count.into()];
    loop {
        for (shard, progress) in shard_map.list_shards().zip(&mut shard_progress) {
            // A shard that does not answer keeps its last position, so its lag grows.
            if let Ok(status) = client.get_shard_status(shard) {
                progress.applied_lsn = progress.applied_lsn.max(status.applied_lsn);
                progress.covered_lsn = status.covered_lsn;
            }
        }
        set_limits(shared, &shard_progress);
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn set_limits(shared: &Shared, shard_progress: &[Progress]) {
    let compute_limit = |ingest_lag_mib: u32, publication_lag_mib: u32| {
        let limits = shard_progress.iter().flat_map(|progress| {
            [
                progress.applied_lsn.0 + (u64::from(ingest_lag_mib) << 20),
                progress.covered_lsn.0 + (u64::from(publication_lag_mib) << 20),
            ]
        });
        limits.fold(u64::MAX, u64::min)
    };
    let settings = &shared.config.writer;
    let write_limit = compute_limit(
        settings.max_ingest_lag_mib,
        settings.max_publication_lag_mib,
    );
    let bulk_limit = compute_limit(
        settings.bulk_ingest_lag_mib,
        settings.bulk_publication_lag_mib,
    );
    shared.positions.write_limit_lsn.store(write_limit, SeqCst);
    shared
        .positions
        .bulk_limit_lsn
        .store(bulk_limit.min(write_limit), SeqCst);
}
