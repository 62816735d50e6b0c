//! The writer's cache of pages on its local disk. See journal/writer-disk-cache.md.
//!
//! It holds each page as it was last written out, with its hint bits.

mod filler;

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_extension_ffi::shared_memory::share_value;
use lakeshared_types::{BlockNumber, ForkId, Page, PageId};
use lakeshared_writer_cache::{
    CacheFiles, CacheSize, Counters, DIRECTORY_NAME, Region, split_into_extents,
};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};

use filler::FillRequests;
pub use filler::start_filling;

/// A region is fetched from this many recent reads on.
const MIN_FILL_HEAT: u32 = 4;
/// A read of a block at most this far after the previous one belongs to a scan or a vacuum.
const MAX_SEQUENTIAL_GAP: BlockNumber = 32;
const READ_AHEAD_PAGE_COUNT: u32 = 128;

static SIZE_MIB: GucSetting<i32> = GucSetting::<i32>::new(-1);
/// PostgreSQL needs a variable, but shows the result of `show_statistics`.
static STATISTICS: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
/// The postmaster sets it, unless the size is 0 or the node is a reader.
static DISK_CACHE: OnceLock<DiskCache> = OnceLock::new();

thread_local! {
    static LAST_READ_PAGE: Cell<Option<PageId>> = const { Cell::new(None) };
    static STATISTICS_TEXT: RefCell<CString> = RefCell::default();
}

struct DiskCache {
    files: CacheFiles,
    requests: &'static FillRequests,
}

pub(crate) fn define_settings() {
    GucRegistry::define_int_guc(
        c"lakeshared.disk_cache_size",
        c"Sets the local disk space for pages that do not fit in shared buffers.",
        c"-1 means half of the free space.",
        &SIZE_MIB,
        -1,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::UNIT_MB,
    );
    // SAFETY: the hook's result stays valid until its next call.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.disk_cache_statistics",
            c"Shows the page counts of the disk cache since the server started, as JSON.",
            c"",
            &STATISTICS,
            GucContext::Internal,
            GucFlags::DISALLOW_IN_FILE,
            None,
            None,
            Some(show_statistics),
        );
    }
}

#[pg_guard]
extern "C-unwind" fn show_statistics() -> *const c_char {
    let zeros = Counters::default();
    let counters = DISK_CACHE
        .get()
        .map_or(&zeros, |cache| cache.files.get_counters());
    let [hits, misses, writes, fills] = [
        &counters.hit_count,
        &counters.miss_count,
        &counters.write_count,
        &counters.filled_page_count,
    ]
    .map(|counter| counter.load(Relaxed));
    let json =
        format!(r#"{{"hits": {hits}, "misses": {misses}, "writes": {writes}, "fills": {fills}}}"#);
    STATISTICS_TEXT.set(CString::new(json).expect("the text has no zero byte"));
    STATISTICS_TEXT.with_borrow(|text| text.as_ptr())
}

/// The postmaster calls this once, before it forks.
pub(crate) fn create_cache() -> io::Result<()> {
    let directory = Path::new(DIRECTORY_NAME);
    // SAFETY: this function runs once.
    let files = match unsafe { CacheFiles::open_inherited(directory, SIZE_MIB.get()) }? {
        Some(files) => files,
        None => match CacheSize::compute(directory, SIZE_MIB.get())? {
            Some(size) => CacheFiles::create(directory, size)?,
            None => return Ok(()),
        },
    };
    let requests = share_value(FillRequests::new())?;
    DISK_CACHE.get_or_init(|| DiskCache { files, requests });
    Ok(())
}

/// Returns false on a miss, after which `page` has arbitrary content.
pub(crate) fn read_page(id: PageId, page: &mut Page) -> bool {
    let Some(cache) = DISK_CACHE.get() else {
        return false;
    };
    let (is_hit, region) = (cache.files.read_page(id, page), Region::from_page(id));
    let is_sequential = LAST_READ_PAGE.replace(Some(id)).is_some_and(|last| {
        last.fork == id.fork
            && (1..=MAX_SEQUENTIAL_GAP).contains(&id.block.wrapping_sub(last.block))
    });
    // Data that fits in shared buffers needs no second copy.
    // SAFETY: the function reads shared memory.
    let are_buffers_full = || !unsafe { pg_sys::have_free_buffer() };
    if is_sequential {
        if is_hit && id.block.is_multiple_of(READ_AHEAD_PAGE_COUNT / 2) {
            prefetch_cached_pages(
                id.fork,
                id.block + 1..id.block.saturating_add(READ_AHEAD_PAGE_COUNT),
            );
        }
    } else if is_hit {
        cache.files.index.add_reads(region, 1);
    } else if are_buffers_full()
        && cache.files.index.add_reads(region, 1) >= MIN_FILL_HEAT
        // The filler uses only a cached size.
        && crate::forks::get_block_count(id.fork).is_some()
    {
        cache.requests.add_request(region);
    }
    is_hit
}

/// Starts reading the cached ones of `blocks` from the disk, and returns the others.
pub(crate) fn prefetch_cached_pages(fork: ForkId, blocks: Range<BlockNumber>) -> Vec<BlockNumber> {
    let Some(DiskCache { files, .. }) = DISK_CACHE.get() else {
        return blocks.collect();
    };
    let (cached_blocks, missing_blocks): (Vec<_>, _) =
        blocks.partition(|&block| files.contains_page(fork.with_block(block)));
    (cached_blocks.chunk_by(|left, right| left + 1 == *right))
        .flat_map(|run| split_into_extents(run[0]..run[0] + run.len() as u32))
        .for_each(|blocks| files.start_read_ahead(fork, blocks));
    missing_blocks
}

/// Returns whether [`write_page`] would write the page to the disk.
pub(crate) fn has_slot(id: PageId) -> bool {
    (DISK_CACHE.get()).is_some_and(|cache| cache.files.has_slot(id))
}

/// The page's written LSN must have advanced before the call.
pub(crate) fn write_page(id: PageId, copy_page: impl FnOnce() -> Page) {
    if let Some(cache) = DISK_CACHE.get() {
        cache.files.write_page(id, copy_page);
    }
}

/// Call this for blocks that are added or removed, after their written LSNs have advanced.
pub(crate) fn remove_pages(fork: ForkId, blocks: Range<BlockNumber>) {
    if let Some(cache) = DISK_CACHE.get() {
        cache.files.index.remove_pages(fork, blocks.clone());
        if blocks.start == 0 {
            cache.files.index.clear_heat(fork, blocks.end);
        }
    }
}
