//! Keeps all evaluations of one choice among rows on the same path within a statement.
//!
//! Scan nodes and pages can select different rows among ties. If a transient failure moved only some
//! evaluations to pages, the statement would contradict itself. So its scans share a [`ChoiceLog`].

mod parallel;
mod scope;
mod signature;

use pgrx::pg_sys::Oid;

pub use self::parallel::{install_shared_memory_hook, publish_log, retrieve_log};
pub use self::scope::{register_resumable_portal, register_started_portal, update_log};
pub use self::signature::Signature;
use self::signature::{OPERATOR_BITS, READ_BIT};

/// Tables with equal remainders of their OIDs share an entry, which can only add conflicts.
const ENTRY_COUNT: usize = 127;

type TableEntries = [u64; ENTRY_COUNT];

fn get_entry_index(oid: Oid) -> usize {
    oid.to_u32() as usize % ENTRY_COUNT
}

/// The union of the signatures of a statement's scans, for each path.
#[derive(Clone)]
pub struct ChoiceLog {
    /// Of the scans that scan nodes have answered.
    remote: TableEntries,
    /// Of the scans that a transient failure has moved to the row path.
    pages: TableEntries,
    /// Whether such a failure was an overload or an outage, which applies to all tables.
    has_node_failure: bool,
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

fn shares_operator(entries: &TableEntries, signature: &Signature) -> bool {
    (signature.iter()).any(|(oid, bits)| entries[get_entry_index(oid)] & bits & OPERATOR_BITS != 0)
}

impl ChoiceLog {
    const EMPTY: ChoiceLog = ChoiceLog {
        remote: [0; ENTRY_COUNT],
        pages: [0; ENTRY_COUNT],
        has_node_failure: false,
    };

    fn merge_log(&mut self, other: &ChoiceLog) {
        for index in 0..ENTRY_COUNT {
            self.remote[index] |= other.remote[index];
            self.pages[index] |= other.pages[index];
        }
        self.has_node_failure |= other.has_node_failure;
    }

    /// Returns false, and records nothing, if the answer could contradict pages.
    pub fn record_remote_answer(&mut self, signature: &Signature) -> bool {
        if shares_operator(&self.pages, signature) {
            return false;
        }
        for (oid, bits) in signature.iter() {
            self.remote[get_entry_index(oid)] |= bits;
        }
        true
    }

    /// Returns false, and records nothing, if the row path could contradict scan nodes. It cannot if
    /// they have read none of the affected tables, since the failure then acts as a permanent one.
    pub fn record_row_path(&mut self, signature: &Signature, failure: &Failure) -> bool {
        let list_affected_tables = || {
            signature
                .iter()
                .filter(|&(oid, _)| failure.affects_table(oid))
        };
        if shares_operator(&self.remote, signature)
            && list_affected_tables().any(|(oid, _)| self.remote[get_entry_index(oid)] != 0)
        {
            return false;
        }
        for (oid, bits) in list_affected_tables() {
            self.pages[get_entry_index(oid)] |= bits | READ_BIT;
        }
        self.has_node_failure |= matches!(failure, Failure::Nodes);
        true
    }

    /// Repeats each earlier failure for a new scan, unless that could contradict scan nodes.
    pub fn select_path(&mut self, signature: &Signature) -> RequiredPath {
        let oids = signature.iter().map(|(oid, _)| oid);
        let oids = Vec::from_iter(oids.filter(|&oid| self.pages[get_entry_index(oid)] != 0));
        let failures = [
            self.has_node_failure.then_some(Failure::Nodes),
            (!oids.is_empty()).then_some(Failure::Tables(oids)),
        ];
        let mut failures = failures.into_iter().flatten();
        match failures.find(|failure| self.record_row_path(signature, failure)) {
            Some(failure) => RequiredPath::Pages(failure),
            None if shares_operator(&self.pages, signature) => RequiredPath::Neither,
            None => RequiredPath::ScanNodes,
        }
    }
}
