//! Reads and flushes when every pool thread is busy, or when no thread can start.

use crossbeam_channel::{Receiver, unbounded};
use lakeshared_lake::{ReadMode, join_thread, map_concurrently};
use lakeshared_storage_client::Response;

use super::*;
use crate::read_pool::{DOWNLOAD_MODE, MAX_POOL_THREAD_COUNT, ReadPool, ReadResult, ReadTask};

/// Only a failing test waits this long.
const RESULT_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs `work` on a thread whose attempts to start another fail with `EAGAIN`, as at a thread limit.
fn run_without_new_threads(work: impl FnOnce() + Send) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
    let mut instructions = [
        (BPF_LD | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JEQ, 2, libc::SYS_clone as u32),
        (BPF_JMP | BPF_JEQ, 1, libc::SYS_clone3 as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32),
    ]
    .map(|(code, jt, k)| libc::sock_filter {
        code: code as u16,
        jt,
        jf: 0,
        k,
    });
    std::thread::scope(|scope| {
        join_thread(scope.spawn(|| {
            let program = libc::sock_fprog {
                len: instructions.len() as u16,
                filter: instructions.as_mut_ptr(),
            };
            // SAFETY: the kernel copies `program`, and both calls affect only this thread.
            unsafe {
                libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
                libc::prctl(
                    libc::PR_SET_SECCOMP,
                    u64::from(libc::SECCOMP_MODE_FILTER),
                    &program,
                );
            }
            assert!(std::thread::Builder::new().spawn(|| ()).is_err());
            work();
        }));
    });
}

/// A read that misses the cache has a receiver, and its download lasts until the sender is dropped.
struct GatedRead(Option<Receiver<()>>);

impl ReadTask for GatedRead {
    fn read_pages(&self, mode: ReadMode) -> ReadResult {
        match &self.0 {
            Some(_) if mode == ReadMode::CacheOnly => return Err(StorageError::NotCached),
            Some(download) => _ = download.recv(),
            None => {}
        }
        Ok(Response::Pages {
            lsn: Lsn(1),
            data: Default::default(),
        })
    }

    fn record_miss(&self) {}
}

fn start_bulk_read(pool: &Arc<ReadPool>, download: Option<Receiver<()>>) -> Receiver<ReadResult> {
    let (sender, receiver) = unbounded();
    pool.start_bulk_read(GatedRead(download), true, move |result| {
        drop(sender.send(result))
    });
    receiver
}

#[test]
fn cached_bulk_read_finishes_while_downloads_occupy_every_thread() {
    let pool = ReadPool::start(false).unwrap();
    let (download_sender, download) = unbounded();
    let start_miss = |_| start_bulk_read(&pool, Some(download.clone()));
    let misses: Vec<_> = (0..MAX_POOL_THREAD_COUNT + 1).map(start_miss).collect();
    start_bulk_read(&pool, None)
        .recv_timeout(RESULT_TIMEOUT)
        .unwrap()
        .unwrap();
    assert!(misses.iter().all(Receiver::is_empty));
    drop(download_sender);
    for result in misses {
        result.recv_timeout(RESULT_TIMEOUT).unwrap().unwrap();
    }
}

#[test]
fn pools_use_the_calling_thread_at_the_thread_limit() {
    let pool = ReadPool::start(false).unwrap();
    run_without_new_threads(|| {
        let (_, finished_download) = unbounded();
        for download in [None, Some(finished_download)] {
            start_bulk_read(&pool, download)
                .try_recv()
                .unwrap()
                .unwrap();
        }
        assert_eq!(
            map_concurrently(&[1, 2, 3], 3, |&item| Ok::<_, ()>(-item)),
            Ok(vec![-1, -2, -3])
        );
    });
}

#[test]
fn node_publishes_and_downloads_at_the_thread_limit() {
    let simulation = Simulation::create(Scenario::default());
    let mut workload = simulation.workload.lock();
    (0..300).for_each(|_| workload.append_random_operation());
    let (mut owner, lsn) = (simulation.start_node(0).unwrap(), workload.get_end_lsn());
    owner.ingest_wal(&workload, lsn);
    owner.shard.freeze_open_layer();
    let (time, workload) = (*simulation.time.lock(), &*workload);
    run_without_new_threads(|| owner.run_maintenance(time, true).unwrap());

    let node = simulation.start_node(1).unwrap();
    let (shard, shard_map) = (&node.shard, simulation.config.shard_map);
    assert_eq!(shard.get_applied_lsn(), lsn);
    run_without_new_threads(|| {
        for stripe in list_stripes(shard_map) {
            let blocks = shard_map.get_block_range(stripe);
            let read = shard.begin_read(stripe, blocks.clone(), lsn).unwrap();
            for (block, page) in
                blocks.zip(read.build_pages(&shard.context, DOWNLOAD_MODE).unwrap())
            {
                assert!(page == *workload.get_page(stripe.fork.with_block(block), lsn));
            }
        }
    });
    assert!(shard.context.caches.files.get_downloaded_bytes() > 0);
}
