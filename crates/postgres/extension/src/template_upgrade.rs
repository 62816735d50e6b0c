//! Updates the extension in `template0` once after an upgrade, because no operator can connect to it.

use std::ffi::c_int;
use std::path::Path;

use lakeshared_extension_pages::stored_files::{flush_through, store_file};
use lakeshared_pgstate::UPDATED_TEMPLATE_PATH;
use pgrx::bgworkers::{BackgroundWorker, BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::prelude::*;

const TEMPLATE0_OID: u32 = 4;
/// The version is explicit, since the previous release must know it during a rolling upgrade.
const UPDATE_EXTENSION: &str = "ALTER EXTENSION lakeshared UPDATE TO '3'";

unsafe extern "C-unwind" {
    fn die(signal: c_int);
}

/// The worker runs once. If it fails or gets no slot, the next writer repeats it.
pub(crate) fn register_worker() {
    if !Path::new(UPDATED_TEMPLATE_PATH).exists() {
        BackgroundWorkerBuilder::new("lakeshared template upgrade")
            .set_library("lakeshared")
            .set_function("lakeshared_update_template")
            .enable_spi_access()
            .set_start_time(BgWorkerStartTime::RecoveryFinished)
            .load();
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
extern "C-unwind" fn lakeshared_update_template(_argument: pg_sys::Datum) {
    // SAFETY: the worker was registered with database access. `die` is the handler of backends.
    unsafe {
        pg_sys::pqsignal(pg_sys::SIGTERM as c_int, Some(die));
        pg_sys::BackgroundWorkerUnblockSignals();
        pg_sys::BackgroundWorkerInitializeConnectionByOid(
            TEMPLATE0_OID.into(),
            pg_sys::InvalidOid,
            pg_sys::BGWORKER_BYPASS_ALLOWCONN,
        );
    }
    BackgroundWorker::transaction(|| {
        // SAFETY: a worker has one thread. This overrides `default_transaction_read_only`.
        unsafe { pg_sys::XactReadOnly = false };
        Spi::run(UPDATE_EXTENSION)
            .unwrap_or_else(|error| error!("could not update template0: {error}"));
    });
    flush_through(store_file(UPDATED_TEMPLATE_PATH, &[]));
    log!("finished updating the extension in template0");
}
