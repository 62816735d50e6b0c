//! Discards the code that a process has compiled with one client's `search_path` and other settings.
//! `DISCARD ALL` resets only plans.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PLpgSQL_execstate, PLpgSQL_function, PLpgSQL_plugin, SysCacheIdentifier};

thread_local! {
    /// PL/pgSQL never frees these structures, and recompiles a function in its own.
    static CALLED_FUNCTIONS: RefCell<BTreeSet<*mut PLpgSQL_function>> = const { RefCell::new(BTreeSet::new()) };
}

/// PL/pgSQL's table of compiled functions is private, so a plugin records them.
pub(crate) fn install_plugin() {
    // SAFETY: the variable belongs to this thread, and the plugin is never freed.
    unsafe {
        let variable = pg_sys::find_rendezvous_variable(c"PLpgSQL_plugin".as_ptr());
        if (*variable).is_null() {
            let plugin = PLpgSQL_plugin {
                func_setup: Some(record_call),
                ..Default::default()
            };
            *variable = Box::into_raw(Box::new(plugin)).cast();
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn record_call(
    _state: *mut PLpgSQL_execstate,
    function: *mut PLpgSQL_function,
) {
    // SAFETY: PL/pgSQL passes a valid function. That of a `DO` block has no OID, and is freed.
    if unsafe { (*function).fn_oid } != pg_sys::Oid::INVALID {
        CALLED_FUNCTIONS.with_borrow_mut(|functions| functions.insert(function));
    }
}

/// Returns whether a function was compiled without a recorded call, as by `CREATE FUNCTION` or under
/// another plugin. [`discard_compiled_code`] cannot reach it.
pub(crate) fn has_unrecorded_function() -> bool {
    // SAFETY: the contexts and functions belong to this thread, and each context has a name.
    CALLED_FUNCTIONS.with_borrow(|functions| unsafe {
        let first_context = (*pg_sys::TopMemoryContext).firstchild.as_ref();
        let context_count =
            std::iter::successors(first_context, |context| context.nextchild.as_ref())
                .filter(|context| CStr::from_ptr(context.name) == c"PL/pgSQL function")
                .count();
        let compiled_functions =
            (functions.iter()).filter(|function| !(***function).fn_cxt.is_null());
        context_count != compiled_functions.count()
    })
}

/// # Safety
///
/// A transaction must be open, and no query may be running.
pub(crate) unsafe fn discard_compiled_code() {
    // SAFETY: these calls are a subset of those after an overflow of the invalidation queue.
    unsafe {
        // A function's variables have resolved types. The next call sees that it is out of date.
        for function in CALLED_FUNCTIONS.with_borrow(Clone::clone) {
            (*function).fn_xmin = pg_sys::InvalidTransactionId;
        }
        // Partition keys, index expressions and domain constraints contain inlined SQL functions and
        // the results of immutable ones. A thesaurus has resolved the name of its subdictionary.
        pg_sys::RelationCacheInvalidate(false);
        for cache in [SysCacheIdentifier::CONSTROID, SysCacheIdentifier::TSDICTOID] {
            pg_sys::CallSyscacheCallbacks(cache as i32, 0);
        }
    }
}
