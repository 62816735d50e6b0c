//! The system state, and the effects that applying a record reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakeshared_pgformat::TransactionEnd;
use lakeshared_types::{BlockNumber, ForkId, FullXid, Lsn, Oid, RelationId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::control::ControlFile;
use crate::creations::PendingCreations;
use crate::origins::OriginProgress;
use crate::pending_descriptors::PendingDescriptors;
use crate::relations::{BUCKET_COUNT, RelationBucket};
use crate::slots::{RewriteMappings, Slots};
use crate::slru::Slru;
use crate::stored_files::StoredFiles;
use crate::transactions::PreparedTransaction;
use crate::versioned::Versioned;
use crate::{Counters, RelationState};

/// Everything that a writer needs to start, except relation pages, at one LSN.
///
/// `clone` is a copy-on-write snapshot: it copies one pointer for each chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SystemState {
    pub(crate) header: Header,
    pub(crate) slrus: [Slru; 3],
    pub(crate) directories: Versioned<Directories>,
    pub(crate) prepared: Versioned<BTreeMap<FullXid, PreparedTransaction>>,
    pub(crate) origins: Versioned<OriginProgress>,
    pub(crate) relations: [RelationBucket; BUCKET_COUNT],
    pub(crate) files: StoredFiles,
    pub(crate) slots: Versioned<Slots>,
    pub(crate) rewrite_mappings: Versioned<RewriteMappings>,
    pub(crate) pending_creations: Versioned<PendingCreations>,
    pub(crate) pending_descriptors: Versioned<PendingDescriptors>,
}

/// The part of the state that changes with every record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) lsn: Lsn,
    pub(crate) last_record_start: Lsn,
    pub(crate) counters: Counters,
    /// The next XID at the newest shutdown checkpoint.
    pub(crate) term_first_xid: FullXid,
    pub(crate) control_file: Arc<ControlFile>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Directories {
    /// Tablespaces other than the two built-in ones.
    pub(crate) tablespaces: BTreeSet<Oid>,
    /// The relation map of each (tablespace, database), including the shared one of database 0. It
    /// is empty between the creation of a database and the record that holds its map.
    pub(crate) relation_maps: BTreeMap<(Oid, Oid), ByteBuf>,
}

/// What a record did to transactions and relations. One record can have several, reported in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Precedes the effects for the relations that the commit drops.
    Committed(TransactionEnd),
    Aborted(TransactionEnd),
    /// Every transaction that has not ended is aborted, except [`SystemState::list_prepared_xids`].
    UnpreparedAborted,
    /// The fork now exists, with no blocks.
    ForkCreated(ForkId),
    ForkExtended {
        fork: ForkId,
        old_block_count: BlockNumber,
        block_count: BlockNumber,
    },
    ForkTruncated {
        fork: ForkId,
        old_block_count: BlockNumber,
        block_count: BlockNumber,
    },
    /// Reported for commits, aborts and dropped databases. `state` is the relation's last state.
    RelationDropped {
        relation: RelationId,
        state: RelationState,
    },
    /// Not reported for a descriptor that equals the previous one.
    DescriptorChanged {
        relation: RelationId,
        is_first: bool,
    },
}

impl SystemState {
    /// Returns the end of the last applied record.
    pub fn get_lsn(&self) -> Lsn {
        self.header.lsn
    }

    pub fn get_counters(&self) -> &Counters {
        &self.header.counters
    }

    pub fn get_system_identifier(&self) -> u64 {
        self.header.control_file.get_system_identifier()
    }
}
