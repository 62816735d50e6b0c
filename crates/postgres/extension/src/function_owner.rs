//! `lakeshared.run_functions_as_owner`, with which the tools keep users' code from running as the
//! superuser. Planning any query of a table can call the functions in its indexes, statistics,
//! constraints and partition keys. `lakeshared.copy_verbatim` does the same for all expressions that
//! `COPY FROM` evaluates; patch 0613 lists its other effects.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::guc::{GucContext, GucFlags, GucRegistry, GucSetting};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{Datum, FmgrHookEventType, FmgrInfo, FunctionCallInfo, Oid, PGFunction};
use pgrx::prelude::*;

static IS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(false);

unsafe extern "C-unwind" {
    static mut copy_verbatim: bool;
}

thread_local! {
    static PREVIOUS_FILTER: Cell<pg_sys::needs_fmgr_hook_type> = const { Cell::new(None) };
    static PREVIOUS_HOOK: Cell<pg_sys::fmgr_hook_type> = const { Cell::new(None) };
    /// The function that PostgreSQL is about to call through [`call_as_owner`].
    static NEXT_FUNCTION: Cell<PGFunction> = const { Cell::new(None) };
}

pub(crate) fn install_hooks() {
    GucRegistry::define_bool_guc(
        c"lakeshared.run_functions_as_owner",
        c"Runs each function of a role other than a superuser as that role.",
        c"The call is a security-restricted operation, and its changes of settings end with it.",
        &IS_ENABLED,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
    // SAFETY: the postmaster has one thread.
    unsafe {
        pg_sys::DefineCustomBoolVariable(
            c"lakeshared.copy_verbatim".as_ptr(),
            c"Stores rows that another server has accepted, as each table's owner.".as_ptr(),
            std::ptr::null(),
            &raw mut copy_verbatim,
            false,
            pg_sys::GucContext::PGC_SUSET,
            pg_sys::GUC_NO_SHOW_ALL as c_int,
            None,
            None,
            None,
        );
        PREVIOUS_FILTER.set(pg_sys::needs_fmgr_hook);
        PREVIOUS_HOOK.set(pg_sys::fmgr_hook);
        pg_sys::needs_fmgr_hook = Some(needs_hook);
        pg_sys::fmgr_hook = Some(redirect_call);
    }
}

/// Returns the role as which `function` must run, if any.
fn find_restricted_owner(function: Oid) -> Option<Oid> {
    if !IS_ENABLED.get() {
        return None;
    }
    let owner = pgrx::pg_catalog::pg_proc::PgProc::new(function)?.proowner();
    // SAFETY: PostgreSQL looks functions up and calls them in a transaction.
    (!unsafe { pg_sys::superuser_arg(owner) }).then_some(owner)
}

/// May read catalogs and raise errors. A function that needs the hook is never inlined.
#[pg_guard]
unsafe extern "C-unwind" fn needs_hook(function: Oid) -> bool {
    // SAFETY: the previous hook gets the arguments of this one.
    let is_needed = (PREVIOUS_FILTER.get())
        .is_some_and(|hook| unsafe { pg_guard_ffi_boundary(|| hook(function)) });
    is_needed || find_restricted_owner(function).is_some()
}

/// May read catalogs and raise errors. The end event comes only after PostgreSQL has committed the
/// settings of a function with a `SET` clause, so a wrapper makes the call instead.
#[pg_guard]
unsafe extern "C-unwind" fn redirect_call(
    event: FmgrHookEventType::Type,
    info: *mut FmgrInfo,
    private_data: *mut Datum,
) {
    // SAFETY: `info` and `private_data` belong to one call site. `private_data` starts as 0, which is
    // `None`, and the previous hook does not receive it while the setting is on.
    unsafe {
        let wrapper: unsafe extern "C-unwind" fn(FunctionCallInfo) -> Datum = call_as_owner;
        let is_redirected = (*info)
            .fn_addr
            .is_some_and(|address| std::ptr::fn_addr_eq(address, wrapper));
        if is_redirected || IS_ENABLED.get() {
            let original = private_data.cast::<PGFunction>();
            if !is_redirected {
                *original = (*info).fn_addr.replace(wrapper);
            }
            NEXT_FUNCTION.set(*original);
        } else if let Some(hook) = PREVIOUS_HOOK.get() {
            pg_guard_ffi_boundary(|| hook(event, info, private_data));
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn call_as_owner(call: FunctionCallInfo) -> Datum {
    let function = NEXT_FUNCTION
        .take()
        .expect("redirect_call precedes each call");
    // SAFETY: `call` is valid for `function`. An abort restores the user and the settings.
    unsafe {
        let Some(owner) = find_restricted_owner((*(*call).flinfo).fn_oid) else {
            return pg_guard_ffi_boundary(|| function(call));
        };
        let (mut user, mut context) = (Oid::INVALID, 0);
        pg_sys::GetUserIdAndSecContext(&mut user, &mut context);
        // One role's function must not gain another role's privileges by calling its function.
        let is_nested = pg_sys::InSecurityRestrictedOperation() && !pg_sys::superuser();
        let restricted_context = context | pg_sys::SECURITY_RESTRICTED_OPERATION as c_int;
        pg_sys::SetUserIdAndSecContext(if is_nested { user } else { owner }, restricted_context);
        let nest_level = pg_sys::NewGUCNestLevel();
        let result = pg_guard_ffi_boundary(|| function(call));
        pg_sys::AtEOXact_GUC(false, nest_level);
        pg_sys::SetUserIdAndSecContext(user, context);
        result
    }
}
