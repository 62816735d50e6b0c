//! Keeps all evaluations of one choice among rows on the same path within a statement.
//!
//! Scan nodes and pages can select different rows among ties. If a transient failure moved only some
//! evaluations to pages, the statement would contradict itself. So its scans share a [`ChoiceLog`].

mod parallel;
mod scope;
mod signature;

use std::collections::BTreeMap;

use pgrx::pg_sys::Oid;

pub use self::parallel::{
    find_writes_handle, install_shared_memory_hook, publish_log, retrieve_log,
};
pub use self::scope::{register_resumable_portal, register_started_portal, update_log};
pub use self::signature::Signature;
use self::signature::{OPERATOR_BITS, READ_BIT};

/// The entry with this key applies to all tables. It has those that do not fit in shared memory.
const OVERFLOW_KEY: u32 = 0;

/// The union of a table's bits in the signatures of a statement's scans, for each path.
#[derive(Clone, Copy, Default)]
struct TableEntry {
    /// Of the scans that scan nodes have answered.
    remote: u64,
    /// Of the scans that a transient failure has moved to the row path.
    pages: u64,
}

#[derive(Clone, Default)]
pub struct ChoiceLog {
    /// By the OID of each leaf table.
    tables: BTreeMap<u32, TableEntry>,
    /// Whether a transient failure was an overload or an outage, which applies to all tables.
    has_node_failure: bool,
    /// That of this process's last transient refusal, for the messages of the scans that repeat it.
    pub refusal_reason: Option<String>,
}

/// The cause of a move to the row path.
pub enum Failure {
    /// An overload or an outage.
    Nodes,
    /// A transient refusal of these tables. The row path can read the others on scan nodes.
    Tables(Vec<Oid>),
}

/// The path that a scan must take after the earlier ones.
pub enum RequiredPath {
    ScanNodes,
    Pages(Failure),
    /// Each path could contradict an earlier scan.
    Neither,
}

impl Failure {
    pub fn affects_table(&self, oid: Oid) -> bool {
        match self {
            Failure::Nodes => true,
            Failure::Tables(oids) => oids.contains(&oid),
        }
    }
}

impl TableEntry {
    fn merge_entry(&mut self, other: TableEntry) {
        self.remote |= other.remote;
        self.pages |= other.pages;
    }
}

impl ChoiceLog {
    fn get_entry(&self, oid: Oid) -> TableEntry {
        let mut entry = self.tables.get(&oid.to_u32()).copied().unwrap_or_default();
        entry.merge_entry(self.tables.get(&OVERFLOW_KEY).copied().unwrap_or_default());
        entry
    }

    fn shares_operator(&self, get_bits: fn(TableEntry) -> u64, signature: &Signature) -> bool {
        (signature.iter())
            .any(|(oid, bits)| get_bits(self.get_entry(oid)) & bits & OPERATOR_BITS != 0)
    }

    fn merge_log(&mut self, other: &ChoiceLog) {
        for (&key, &entry) in &other.tables {
            self.tables.entry(key).or_default().merge_entry(entry);
        }
        self.has_node_failure |= other.has_node_failure;
    }

    /// Returns false, and records nothing, if the answer could contradict pages.
    pub fn record_remote_answer(&mut self, signature: &Signature) -> bool {
        if self.shares_operator(|entry| entry.pages, signature) {
            return false;
        }
        for (oid, bits) in signature.iter() {
            self.tables.entry(oid.to_u32()).or_default().remote |= bits;
        }
        true
    }

    /// Returns false, and records nothing, if the row path could contradict scan nodes. It cannot if
    /// they have read none of the affected tables, since the failure then acts as a permanent one.
    pub fn record_row_path(&mut self, signature: &Signature, failure: &Failure) -> bool {
        let oids = signature.list_affected_tables(failure);
        let list_affected_tables = || signature.iter().filter(|(oid, _)| oids.contains(oid));
        if self.shares_operator(|entry| entry.remote, signature)
            && list_affected_tables().any(|(oid, _)| self.get_entry(oid).remote != 0)
        {
            return false;
        }
        for (oid, bits) in list_affected_tables() {
            self.tables.entry(oid.to_u32()).or_default().pages |= bits | READ_BIT;
        }
        self.has_node_failure |= matches!(failure, Failure::Nodes);
        true
    }

    /// Repeats each earlier failure for a new scan, unless that could contradict scan nodes.
    pub fn select_path(&mut self, signature: &Signature) -> RequiredPath {
        let oids = signature.iter().map(|(oid, _)| oid);
        let oids = Vec::from_iter(oids.filter(|&oid| self.get_entry(oid).pages != 0));
        let failures = [
            self.has_node_failure.then_some(Failure::Nodes),
            (!oids.is_empty()).then_some(Failure::Tables(oids)),
        ];
        let mut failures = failures.into_iter().flatten();
        match failures.find(|failure| self.record_row_path(signature, failure)) {
            Some(failure) => RequiredPath::Pages(failure),
            None if self.shares_operator(|entry| entry.pages, signature) => RequiredPath::Neither,
            None => RequiredPath::ScanNodes,
        }
    }
}
