//! Records the libraries that a process uses. `DISCARD ALL` resets none of them, so each one counts as
//! holding session state unless it is known to have none.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, c_char};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};

/// Apart from settings, these keep nothing that a later statement can observe.
const STATELESS_LIBRARIES: &str = "_int, auth_delay, auto_explain, autoinc, bloom, btree_gin, \
    btree_gist, citext, cube, dict_int, dict_snowball, dict_xsyn, earthdistance, euc2004_sjis2004, \
    euc_jp_and_sjis, euc_tw_and_big5, file_fdw, fuzzystrmatch, hstore, insert_username, lakeshared, \
    latin2_and_win1250, lo, ltree, moddatetime, passwordcheck, pg_buffercache, pg_cron, pg_partman_bgw, \
    pg_prewarm, pg_stat_statements, pg_trgm, pgaudit, pgcrypto, pgstattuple, plpgsql, seg, tablefunc, \
    tcn, tsm_system_rows, tsm_system_time, unaccent, uuid-ossp, vector";

static OTHER_STATELESS_LIBRARIES: GucSetting<Option<CString>> =
    GucSetting::<Option<CString>>::new(None);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LibraryUse {
    /// Every session loads the library, so only its hooks can have run.
    Preloaded,
    /// A statement has loaded the library, or has looked up one of its functions.
    Requested,
}

thread_local! {
    static USES_BY_NAME: RefCell<BTreeMap<String, LibraryUse>> = const { RefCell::new(BTreeMap::new()) };
    /// As statements have named them.
    static REQUESTED_PATHS: RefCell<BTreeSet<String>> = const { RefCell::new(BTreeSet::new()) };
}

unsafe extern "C-unwind" {
    static mut library_use_hook: Option<unsafe extern "C-unwind" fn(*const c_char, *const c_char)>;
}

pub(crate) fn install_hook() {
    GucRegistry::define_string_guc(
        c"lakeshared.stateless_libraries",
        c"Lists further libraries that keep no session state apart from settings.",
        c"A session that uses any other unknown library keeps its connection in a proxy.",
        &OTHER_STATELESS_LIBRARIES,
        GucContext::Sighup,
        GucFlags::empty(),
    );
    // SAFETY: the postmaster has one thread.
    unsafe { library_use_hook = Some(record_use) };
}

#[pg_guard]
unsafe extern "C-unwind" fn record_use(path: *const c_char, function_name: *const c_char) {
    // SAFETY: PostgreSQL passes a C string, on the thread that sets the mode.
    let (path, mode) = unsafe { (CStr::from_ptr(path).to_string_lossy(), pg_sys::Mode) };
    let library_use =
        match function_name.is_null() && mode != pg_sys::ProcessingMode::NormalProcessing {
            true => LibraryUse::Preloaded,
            false => LibraryUse::Requested,
        };
    // An absolute path can differ between servers.
    if library_use == LibraryUse::Requested && !path.starts_with('/') {
        REQUESTED_PATHS.with_borrow_mut(|paths| paths.insert(path.to_string()));
    }
    let name = get_library_name(&path);
    USES_BY_NAME.with_borrow_mut(|uses| {
        let recorded_use = uses.entry(name.to_owned()).or_insert(library_use);
        *recorded_use = library_use.max(*recorded_use);
    });
}

fn get_library_name(path: &str) -> &str {
    let file_name = path.rsplit('/').next().unwrap_or_default();
    file_name.trim_end_matches(".so")
}

/// Returns the libraries that statements have requested and PostgreSQL has loaded.
pub(crate) fn list_loaded_paths() -> Vec<CString> {
    // SAFETY: the buffer has the size that PostgreSQL needs for the paths, each with a null byte.
    let buffer = unsafe {
        let mut buffer = vec![0u8; pg_sys::EstimateLibraryStateSpace()];
        pg_sys::SerializeLibraryState(buffer.len(), buffer.as_mut_ptr().cast());
        buffer
    };
    let loaded_paths = String::from_utf8_lossy(&buffer);
    let loaded_names = BTreeSet::from_iter(loaded_paths.split('\0').map(get_library_name));
    REQUESTED_PATHS.with_borrow(|paths| {
        (paths.iter())
            .filter(|path| loaded_names.contains(get_library_name(path)))
            .flat_map(|path| CString::new(path.as_str()))
            .collect()
    })
}

/// Returns the greatest use of a library that can hold session state.
pub(crate) fn find_stateful_use() -> Option<LibraryUse> {
    let other_names = OTHER_STATELESS_LIBRARIES.get().unwrap_or_default();
    let other_names = other_names.to_string_lossy();
    let is_stateless = |name: &str| {
        let is_encoding_conversion = name.starts_with("utf8_and_") || name.ends_with("_and_mic");
        let mut listed_names = STATELESS_LIBRARIES.split(',').chain(other_names.split(','));
        is_encoding_conversion || listed_names.any(|listed_name| listed_name.trim() == name)
    };
    USES_BY_NAME.with_borrow(|uses| {
        (uses.iter().filter(|(name, _)| !is_stateless(name)))
            .map(|(_, library_use)| *library_use)
            .max()
    })
}
