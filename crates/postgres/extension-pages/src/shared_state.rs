//! This crate's shared memory, and the settings that size it.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use lakeshared_types::Lsn;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};

use crate::relation_cache::{Bucket, ENTRIES_PER_BUCKET, RelationCache};
use crate::written_lsn::WrittenLsnTable;
use crate::{disk_cache, wal};

static WRITTEN_LSN_SLOTS: GucSetting<i32> = GucSetting::<i32>::new(1 << 20);
static RELATION_CACHE_ENTRIES: GucSetting<i32> = GucSetting::<i32>::new(1 << 18);

static PREVIOUS_REQUEST_HOOK: OnceLock<pg_sys::shmem_request_hook_type> = OnceLock::new();
static PREVIOUS_STARTUP_HOOK: OnceLock<pg_sys::shmem_startup_hook_type> = OnceLock::new();
static SHARED_STATE: OnceLock<SharedState> = OnceLock::new();

pub struct SharedState {
    pub written_lsns: WrittenLsnTable<'static>,
    pub relations: RelationCache<'static>,
    pub shutdown_phase: &'static AtomicU64,
    start_lsn: &'static AtomicU64,
}

impl SharedState {
    /// Returns an LSN that covers every change by earlier writers.
    pub fn get_start_lsn(&self) -> Lsn {
        if self.start_lsn.load(Ordering::Relaxed) == 0 {
            let flush_lsn = wal::get_flush_lsn();
            self.start_lsn.fetch_max(flush_lsn.0, Ordering::Relaxed);
        }
        Lsn(self.start_lsn.load(Ordering::Relaxed))
    }
}

pub fn get_shared_state() -> &'static SharedState {
    SHARED_STATE.get().expect("shared memory is initialized")
}

pub fn install_hooks() {
    define_size_setting(
        c"lakeshared.written_lsn_slots",
        c"Sets the number of 8-byte slots that track the last-written LSN of pages.",
        &WRITTEN_LSN_SLOTS,
    );
    define_size_setting(
        c"lakeshared.relation_cache_entries",
        c"Sets the number of cached fork sizes and other relation properties.",
        &RELATION_CACHE_ENTRIES,
    );
    // SAFETY: only the postmaster's thread uses the hook variables at this time.
    unsafe {
        PREVIOUS_REQUEST_HOOK.get_or_init(|| pg_sys::shmem_request_hook);
        PREVIOUS_STARTUP_HOOK.get_or_init(|| pg_sys::shmem_startup_hook);
        pg_sys::shmem_request_hook = Some(request_memory);
        pg_sys::shmem_startup_hook = Some(initialize_memory);
    }
}

fn define_size_setting(
    name: &'static CStr,
    description: &'static CStr,
    setting: &'static GucSetting<i32>,
) {
    let (context, flags) = (GucContext::Postmaster, GucFlags::empty());
    GucRegistry::define_int_guc(name, description, c"", setting, 1, 1 << 28, context, flags);
}

fn get_bucket_count() -> usize {
    (RELATION_CACHE_ENTRIES.get() as usize).div_ceil(ENTRIES_PER_BUCKET)
}

/// The last two words are the shutdown phase and the start LSN.
fn get_word_count() -> usize {
    WRITTEN_LSN_SLOTS.get() as usize + 2
}

#[pg_guard]
unsafe extern "C-unwind" fn request_memory() {
    let size = get_bucket_count() * size_of::<Bucket>() + get_word_count() * size_of::<u64>();
    // SAFETY: this is the request hook, and the previous hook takes no arguments.
    unsafe {
        call_previous_hook(&PREVIOUS_REQUEST_HOOK);
        pg_sys::RequestAddinShmemSpace(size + 2 * pg_sys::PG_CACHE_LINE_SIZE as usize);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn initialize_memory() {
    // SAFETY: this is the startup hook, and zeros are valid for both element types.
    let (buckets, words) = unsafe {
        call_previous_hook(&PREVIOUS_STARTUP_HOOK);
        (
            allocate_zeroed_slice::<Bucket>(c"lakeshared relation cache", get_bucket_count()),
            allocate_zeroed_slice::<AtomicU64>(c"lakeshared written LSNs", get_word_count()),
        )
    };
    let (slots, [shutdown_phase, start_lsn]) = words
        .split_last_chunk()
        .expect("there are at least three words");
    let state = SharedState {
        written_lsns: WrittenLsnTable::new(slots),
        relations: RelationCache::new(buckets),
        shutdown_phase,
        start_lsn,
    };
    if SHARED_STATE.set(state).is_err() {
        pgrx::error!("lakeshared requires restart_after_crash = off");
    }
    if let Err(error) = disk_cache::create_cache() {
        pgrx::error!("could not create the disk cache: {error}");
    }
}

unsafe fn call_previous_hook(hook: &OnceLock<Option<unsafe extern "C-unwind" fn()>>) {
    if let Some(Some(hook)) = hook.get() {
        // SAFETY: the caller runs in place of this hook.
        unsafe { crate::ffi::pg_guard_ffi_boundary(|| hook()) }
    }
}

/// # Safety
/// Zeroed memory must be a valid `T`, and `T` must need at most cache-line alignment.
unsafe fn allocate_zeroed_slice<T>(name: &CStr, length: usize) -> &'static [T] {
    let mut was_found = false;
    // SAFETY: the memory is cache-line aligned, has `length` elements and is never freed.
    unsafe {
        let size = length * size_of::<T>();
        let start = pg_sys::ShmemInitStruct(name.as_ptr(), size, &mut was_found).cast::<T>();
        start.write_bytes(0, length);
        std::slice::from_raw_parts(start, length)
    }
}
