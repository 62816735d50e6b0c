//! `pg_xact_status` for the XIDs of the cluster that this one is a copy of.

use std::io::ErrorKind;
use std::sync::OnceLock;

use lakeshared_config::NodeContext;
use lakeshared_pgstate::{XID_GAPS_PATH, translate_xid};
use lakeshared_types::FullXid;
use pgrx::pg_sys::FullTransactionId;
use pgrx::prelude::*;

unsafe extern "C" {
    static mut xact_status_hook: Option<extern "C" fn(&mut FullTransactionId) -> bool>;
}

static XID_GAPS: OnceLock<Vec<u8>> = OnceLock::new();

pub(crate) fn install_hook(node: &NodeContext) {
    match std::fs::read(node.data_directory.join(XID_GAPS_PATH)) {
        Ok(gaps) => {
            XID_GAPS.get_or_init(|| gaps);
            // SAFETY: the postmaster has one thread.
            unsafe { xact_status_hook = Some(translate_argument) };
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => error!("could not read {XID_GAPS_PATH}: {error}"),
    }
}

extern "C" fn translate_argument(xid: &mut FullTransactionId) -> bool {
    let gaps = XID_GAPS.get().expect("the hook is installed");
    let present_xid = translate_xid(gaps, FullXid(xid.value));
    xid.value = present_xid.map_or(xid.value, |present_xid| present_xid.0);
    present_xid.is_some()
}
