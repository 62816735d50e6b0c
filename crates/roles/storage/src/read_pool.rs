//! Threads for the reads that take too long for a connection's own thread.

use std::sync::Arc;

use async_lock::Semaphore;
use lakeshared_lake::ReadMode;
use lakeshared_storage_client::{Response, StorageError};
use lakeshared_types::catch_panic;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

pub(crate) const MAX_POOL_THREAD_COUNT: usize = 2048;
/// The number of the writer's reads that can download at a time. Readers get a fraction of it.
const MAX_DOWNLOADING_READ_COUNT: usize = 256;
const LOW_PRIORITY_DOWNLOAD_DIVISOR: usize = 8;
/// Covers the columns of a table and the log files of a shard in one round of requests.
pub(crate) const DOWNLOAD_MODE: ReadMode = ReadMode::Download { concurrency: 64 };

pub(crate) type ReadResult = Result<Response, StorageError>;

pub(crate) trait ReadTask: Send + 'static {
    fn read_pages(&self, mode: ReadMode) -> ReadResult;

    /// Is called once before a download.
    fn record_miss(&self);
}

/// Threads for the reads of one priority. A thread holds a permit while it works but not while it
/// sends, so a client that does not receive delays no other.
pub(crate) struct ReadPool {
    /// Only their pools of blocking threads are used. Reads that wait for the object store can occupy
    /// every thread of theirs.
    decode_runtime: Runtime,
    download_runtime: Runtime,
    decode_permits: Semaphore,
    download_permits: Semaphore,
}

impl ReadPool {
    pub(crate) fn start(is_low_priority: bool) -> std::io::Result<Arc<ReadPool>> {
        let mut builder = Builder::new_current_thread();
        builder
            .max_blocking_threads(MAX_POOL_THREAD_COUNT)
            .thread_name("page-read");
        let mut decode_count = std::thread::available_parallelism()?.get();
        let mut download_count = MAX_DOWNLOADING_READ_COUNT;
        if is_low_priority {
            builder.on_thread_start(lakeshared_types::lower_thread_priority);
            decode_count /= 2;
            download_count /= LOW_PRIORITY_DOWNLOAD_DIVISOR;
        }
        Ok(Arc::new(ReadPool {
            decode_runtime: builder.build()?,
            download_runtime: builder.build()?,
            decode_permits: Semaphore::new(decode_count.max(1)),
            download_permits: Semaphore::new(download_count),
        }))
    }

    /// `send_result` runs after `task` is dropped, because a client that does not receive must not
    /// keep the shard's layers in memory.
    pub(crate) fn start_bulk_read(
        self: &Arc<Self>,
        task: impl ReadTask,
        may_download: bool,
        send_result: impl FnOnce(ReadResult) + Send + 'static,
    ) {
        let pool = self.clone();
        submit_job(&self.decode_runtime, move || {
            let permit = pool.decode_permits.acquire_blocking();
            let result = task.read_pages(ReadMode::CacheOnly);
            drop(permit);
            if may_download && matches!(result, Err(StorageError::NotCached)) {
                return pool.start_download(task, send_result);
            }
            drop((pool, task));
            send_result(result);
        });
    }

    pub(crate) fn start_download(
        self: &Arc<Self>,
        task: impl ReadTask,
        send_result: impl FnOnce(ReadResult) + Send + 'static,
    ) {
        task.record_miss();
        let pool = self.clone();
        submit_job(&self.download_runtime, move || {
            let permit = pool.download_permits.acquire_blocking();
            let result = task.read_pages(DOWNLOAD_MODE);
            drop(permit);
            drop((pool, task));
            send_result(result);
        });
    }
}

/// Runs `job` on the calling thread if the pool has no thread and cannot start one. Tokio then panics,
/// and keeps the task queued.
fn submit_job(runtime: &Runtime, job: impl FnOnce() + Send + 'static) {
    let job = Arc::new(Mutex::new(Some(job)));
    let run_job_once = move || {
        let job = job.lock().take();
        job.map(|job| job())
    };
    if catch_panic(|| runtime.spawn_blocking(run_job_once.clone())).is_err() {
        run_job_once();
    }
}
