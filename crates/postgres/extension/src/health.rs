//! The read-only settings through which a server tells health checks its state.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::sync::OnceLock;

use lakeshared_config::{NodeContext, Role};
use lakeshared_disk::is_disk_full;
use lakeshared_extension_commit::{is_log_stalled, is_shard_unreachable, is_write_limit_reached};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

static NODE: OnceLock<&'static NodeContext> = OnceLock::new();
/// PostgreSQL needs a variable, but shows the result of `show_problem`.
static PROBLEM: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
static PLACEMENT_GENERATION: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);

pub fn define_setting(node: &'static NodeContext) {
    NODE.get_or_init(|| node);
    // SAFETY: each hook's result stays valid until its next call.
    unsafe {
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.health_problem",
            c"Shows why this server cannot do all of its work.",
            c"An empty string means that the server is healthy.",
            &PROBLEM,
            GucContext::Internal,
            GucFlags::DISALLOW_IN_FILE,
            None,
            None,
            Some(show_problem),
        );
        GucRegistry::define_string_guc_with_hooks(
            c"lakeshared.placement_generation",
            c"Shows the generation of the newest placement that this server has read.",
            c"",
            &PLACEMENT_GENERATION,
            GucContext::Internal,
            GucFlags::DISALLOW_IN_FILE,
            None,
            None,
            Some(show_placement_generation),
        );
    }
}

#[pg_guard]
extern "C-unwind" fn show_placement_generation() -> *const c_char {
    thread_local!(static TEXT: RefCell<CString> = RefCell::default());
    let node = NODE.get().expect("define_setting has run");
    let generation = node.config.get_placement().get_generation();
    TEXT.set(CString::new(generation.to_string()).expect("a number has no NUL"));
    TEXT.with_borrow(|text| text.as_ptr())
}

#[pg_guard]
extern "C-unwind" fn show_problem() -> *const c_char {
    let node = NODE.get().expect("define_setting has run");
    if is_disk_full(&node.data_directory) {
        c"the data disk is full".as_ptr()
    } else if node.role == Role::Writer && is_write_limit_reached() {
        c"writes wait because storage is too far behind or the log's disks are full".as_ptr()
    } else if node.role == Role::Writer && is_log_stalled() {
        c"no majority of log nodes accepts new WAL, or a commit is stalled".as_ptr()
    } else if node.role == Role::Writer && is_shard_unreachable() {
        c"the writer reaches no storage node of some shard".as_ptr()
    } else {
        c"".as_ptr()
    }
}
