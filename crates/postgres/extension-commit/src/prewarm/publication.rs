//! The thread that uploads the list of cached pages. It never calls PostgreSQL.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_pgstate::BufferList;
use lakeshared_types::{Fork, PageId, RelationId};
use pgrx::pg_sys;

use super::{MIN_PAGE_COUNT, OBJECT_NAME};
use crate::shared::Shared;

const PUBLICATION_INTERVAL: Duration = Duration::from_secs(15);
/// A list is uploaded once the published one lacks more than one in this many of its pages.
const CHANGE_DIVISOR: usize = 50;
/// Where the data is far larger than the buffers, pages with a lower usage count are rarely needed
/// soon, and loading them would only delay the reads that are. See journal/storage-failover.md.
const MIN_USAGE_COUNT: u32 = 4;

pub(super) fn publish_lists(shared: &Shared) -> ! {
    let mut published_list = BufferList::default();
    loop {
        std::thread::sleep(PUBLICATION_INTERVAL);
        if shared.positions.prewarm.is_running.load(SeqCst) {
            continue;
        }
        // SAFETY: the variable is constant once shared memory exists.
        let buffer_count = unsafe { pg_sys::NBuffers } as usize;
        let list = BufferList::from_iter((0..buffer_count).filter_map(get_reused_page));
        let threshold = MIN_PAGE_COUNT.max(list.count_pages() / CHANGE_DIVISOR);
        if list.count_pages_not_in(&published_list) < threshold {
            continue;
        }
        // An upload that lands late leaves an older hint. One that fails is repeated next time.
        let result = Bucket::connect(&shared.config.object_store)
            .and_then(|bucket| bucket.put_object(OBJECT_NAME, list.encode_object().into()));
        if result.is_ok() {
            published_list = list;
        }
    }
}

fn get_reused_page(index: usize) -> Option<PageId> {
    // SAFETY: `index` is below `NBuffers`. A tag that changes meanwhile only yields a useless hint.
    let (state, tag) = unsafe {
        let descriptor = &raw const (*pg_sys::BufferDescriptors.add(index)).bufferdesc;
        let state = (&raw const (*descriptor).state.value).read_volatile();
        (state, (&raw const (*descriptor).tag).read_volatile())
    };
    let relation = RelationId {
        tablespace: tag.spcOid.into(),
        database: tag.dbOid.into(),
        relfilenumber: tag.relNumber.into(),
    };
    let fork = relation.with_fork(*Fork::ALL.get(tag.forkNum as usize)?);
    let usage_count = (state & pg_sys::BUF_USAGECOUNT_MASK) >> pg_sys::BUF_USAGECOUNT_SHIFT;
    (state & pg_sys::BM_PERMANENT != 0 && usage_count >= MIN_USAGE_COUNT)
        .then(|| fork.with_block(tag.blockNum))
}
