//! Refills the shared buffers of a new writer with the pages that its predecessor held.
//!
//! The streamer's process publishes the list of cached pages in the object store. At start, a leader
//! process downloads it, and runs loaders in one database after another. The list is only a hint:
//! every page is read like any other, under its relation's lock. See journal/writer-prewarm.md.

mod loader;
mod publication;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_log_client::spawn_without_signals;
use lakeshared_pgstate::BufferList;
use pgrx::bgworkers::DynamicBackgroundWorker;
use pgrx::prelude::*;

use crate::background_worker::{accept_signals, build_worker, has_stopped, wait_until};
use crate::shared::{Shared, get_shared};

const OBJECT_NAME: &str = "hints/writer-buffers";
/// The leader's copy of the object, for the loaders.
const FILE_NAME: &str = "lakeshared_buffer_list";
/// A database with fewer cached pages (32 MB) warms up within a second by itself.
const MIN_PAGE_COUNT: usize = 4096;

pub(crate) struct PrewarmState {
    /// While this is set, the buffers are not worth publishing.
    is_running: AtomicBool,
    /// How many buffers the loaders are about to fill.
    pub(crate) page_count: AtomicUsize,
    /// The index of the next group that a loader claims.
    next_group: AtomicUsize,
}

/// The streamer calls this once.
pub(crate) fn start_prewarming(shared: &'static Shared) -> std::io::Result<()> {
    if shared.config.writer.prewarm_workers > 0 {
        start_worker("lakeshared_run_prewarm_leader", 0, 0);
        spawn_without_signals("buffer-list", move || publication::publish_lists(shared))?;
    }
    Ok(())
}

/// Returns `None` if no worker slot is free.
fn start_worker(
    function: &str,
    argument: usize,
    notified_pid: i32,
) -> Option<DynamicBackgroundWorker> {
    build_worker("lakeshared prewarm", function)
        .set_argument(Some(argument.into()))
        .set_notify_pid(notified_pid)
        .load_dynamic()
        .ok()
}

#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_run_prewarm_leader(_argument: pg_sys::Datum) {
    extern "C-unwind" fn handle_exit(_code: i32, _argument: pg_sys::Datum) {
        get_shared()
            .positions
            .prewarm
            .is_running
            .store(false, SeqCst);
    }
    // SAFETY: the callback has the required signature.
    unsafe { pg_sys::before_shmem_exit(Some(handle_exit), pg_sys::Datum::null()) };
    get_shared()
        .positions
        .prewarm
        .is_running
        .store(true, SeqCst);
    accept_signals();
    if let Err(error) = load_databases(get_shared()) {
        warning!("could not prewarm the shared buffers: {error:#}");
    }
}

fn load_databases(shared: &'static Shared) -> anyhow::Result<()> {
    let download = spawn_without_signals("download", || {
        Bucket::connect(&shared.config.object_store)?.get_object(OBJECT_NAME)
    })?;
    wait_until(|| download.is_finished());
    let object = match download.join().expect("the download does not panic") {
        Err(BucketError::NotFound { .. }) => return Ok(()),
        result => result?,
    };
    let list = BufferList::decode_object(&object)?;
    std::fs::write(FILE_NAME, object)?;
    let state = &shared.positions.prewarm;
    state.page_count.store(list.count_pages(), SeqCst);
    let mut end_index = 0;
    for groups in list
        .groups
        .chunk_by(|left, right| left.get_database() == right.get_database())
    {
        let start_index = end_index;
        end_index += groups.len();
        let page_count: usize = groups.iter().map(|group| group.count_pages()).sum();
        // Database 0 holds the shared catalogs.
        if page_count < MIN_PAGE_COUNT || groups[0].get_database() == 0 {
            continue;
        }
        state.next_group.store(start_index, SeqCst);
        let pid = std::process::id().cast_signed();
        let loaders: Vec<_> = (0..shared.config.writer.prewarm_workers)
            .map_while(|_| start_worker("lakeshared_run_prewarm_loader", end_index, pid))
            .collect();
        wait_until(|| loaders.iter().all(has_stopped));
    }
    log!(
        "finished prewarming from a list of {} pages",
        list.count_pages()
    );
    Ok(())
}
