//! Table descriptors of transactions that can still abort.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeshared_pgformat::custom::{INFO_PENDING_DESCRIPTOR, INFO_UNCOMMITTED_DESCRIPTOR};
use lakeshared_pgformat::wal::Record;
use lakeshared_types::{FullXid, Lsn, TableDescriptor, Xid};

use crate::{Effect, SystemState};

/// The descriptors that take effect at each transaction's commit, in WAL order.
pub(crate) type PendingDescriptors = BTreeMap<FullXid, Vec<Arc<TableDescriptor>>>;

/// An empty stored file. Without it, a descriptor can be that of a transaction that did not commit
/// under release 0.1.0.
pub const VERIFIED_DESCRIPTORS_PATH: &str = "lakeshared_verified_descriptors";

impl SystemState {
    /// Returns the LSN at which [`VERIFIED_DESCRIPTORS_PATH`] was stored.
    pub fn get_descriptor_verification_lsn(&self) -> Option<Lsn> {
        Some(self.files.get(VERIFIED_DESCRIPTORS_PATH)?.version)
    }

    pub(crate) fn apply_descriptor(
        &mut self,
        mut descriptor: TableDescriptor,
        record: &Record,
        effects: &mut Vec<Effect>,
    ) {
        if record.info == INFO_PENDING_DESCRIPTOR && record.xid.is_normal() {
            let full_xid = record.xid.widen(self.header.counters.next_xid);
            let transactions = self.pending_descriptors.modify(record.end_lsn);
            (transactions.entry(full_xid).or_default()).push(Arc::new(descriptor.clone()));
        }
        if matches!(
            record.info,
            INFO_UNCOMMITTED_DESCRIPTOR | INFO_PENDING_DESCRIPTOR
        ) && let Some(committed) = self.get_descriptor(descriptor.relation)
        {
            descriptor = committed.extend_layouts(&descriptor);
        }
        self.set_descriptor(descriptor, record.end_lsn, effects);
    }

    pub(crate) fn take_pending_descriptors(
        &mut self,
        xid: Xid,
        lsn: Lsn,
    ) -> Vec<Arc<TableDescriptor>> {
        let full_xid = xid.widen(self.header.counters.next_xid);
        if !self.pending_descriptors.contains_key(&full_xid) {
            return Vec::new();
        }
        (self.pending_descriptors.modify(lsn).remove(&full_xid)).unwrap_or_default()
    }

    pub(crate) fn remove_unprepared_descriptors(&mut self, lsn: Lsn) {
        let is_prepared = |xid: &FullXid| self.prepared.contains_key(xid);
        if !self.pending_descriptors.keys().all(is_prepared) {
            (self.pending_descriptors.modify(lsn)).retain(|xid, _| is_prepared(xid));
        }
    }
}
