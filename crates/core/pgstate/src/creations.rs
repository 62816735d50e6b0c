//! Relations and databases whose creating transaction has not ended.
//!
//! A crashed writer logs no aborts, so nothing would drop them. The next writer therefore starts its
//! term with the records that those aborts would have written.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use lakeshared_pgformat::wal::record_types::{database, transaction};
use lakeshared_pgformat::wal::{NewRecord, ResourceManager, WalDecoder};
use lakeshared_pgformat::{ByteReader, encode_abort, encode_database_drop};
use lakeshared_types::{ForkId, FullXid, Lsn, Oid, RelationId, Xid};
use serde::{Deserialize, Serialize};

use crate::start_files::write_first_wal;
use crate::{StateError, SystemState, TransactionStatus};

/// From the Unix epoch to PostgreSQL's, 2000-01-01.
const POSTGRES_EPOCH_SECONDS: i64 = 946_684_800;

/// By the creating transaction or subtransaction.
pub(crate) type PendingCreations = BTreeMap<FullXid, Creations>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Creations {
    /// The first fork of each relation, with the LSN that tells it from a later one with its ID.
    forks: Vec<(ForkId, Lsn)>,
    /// The default tablespace of each database.
    databases: BTreeMap<Oid, Oid>,
}

/// The WAL from [`SystemState::abort_pending_creations`] and [`SystemState::append_multixact_record`].
#[derive(Default)]
pub struct AbortRecords {
    start_lsn: Lsn,
    system_identifier: u64,
    pub(crate) bytes: Vec<u8>,
}

impl AbortRecords {
    /// Adds the records to the directory `root` from [`SystemState::write_start_files`].
    pub fn write_wal(&self, root: &Path) -> io::Result<()> {
        if self.bytes.is_empty() {
            return Ok(());
        }
        write_first_wal(root, self.start_lsn, self.system_identifier, &self.bytes)
    }
}

impl SystemState {
    /// Aborts each unprepared transaction that has created a relation or a database, and drops
    /// those. The state must be at the end of the log, and the returned records must follow there.
    pub fn abort_pending_creations(&mut self, unix_time: u64) -> Result<AbortRecords, StateError> {
        let mut records = AbortRecords {
            start_lsn: self.get_lsn(),
            system_identifier: self.get_system_identifier(),
            bytes: Vec::new(),
        };
        let timestamp = (unix_time as i64 - POSTGRES_EPOCH_SECONDS) * 1_000_000;
        let prepared_xids: BTreeSet<u32> = self.list_prepared_xids().map(|xid| xid.0).collect();
        for (xid, creations) in self.pending_creations.clone().iter() {
            use TransactionStatus::{Aborted, InProgress};
            let xid = xid.to_xid();
            if prepared_xids.contains(&xid.0)
                || !matches!(self.get_transaction_status(xid), InProgress | Aborted)
            {
                continue;
            }
            for (&database, &tablespace) in &creations.databases {
                let relations = self.list_relations().map(|(relation, _)| relation);
                let relations = relations.filter(|relation| relation.database == database);
                let tablespaces = relations.map(|relation| relation.tablespace);
                let data =
                    encode_database_drop(database, &tablespaces.chain([tablespace]).collect());
                let record = NewRecord::new(ResourceManager::Database, database::DROP, &data);
                self.append_record(NewRecord { xid, ..record }, &mut records)?;
            }
            let mut relations = Vec::new();
            for &(fork, creation_lsn) in &creations.forks {
                if self.get_fork(fork).map(|state| state.creation_lsn) == Some(creation_lsn)
                    && !self.is_mapped(fork.relation)?
                {
                    relations.push(fork.relation);
                }
            }
            let data = encode_abort(timestamp, &relations);
            let info = transaction::ABORT | transaction::HAS_INFO;
            let record = NewRecord::new(ResourceManager::Transaction, info, &data);
            self.append_record(NewRecord { xid, ..record }, &mut records)?;
        }
        Ok(records)
    }

    /// Applies a multixact record of the last writer that the log lacks, and adds it to `records`.
    pub fn append_multixact_record(
        &mut self,
        info: u8,
        data: &[u8],
        records: &mut AbortRecords,
    ) -> Result<(), StateError> {
        self.append_record(
            NewRecord::new(ResourceManager::MultiXact, info, data),
            records,
        )
    }

    fn append_record(
        &mut self,
        mut record: NewRecord,
        records: &mut AbortRecords,
    ) -> Result<(), StateError> {
        record.previous_lsn = self.header.last_record_start;
        let bytes = record
            .encode(self.get_lsn(), records.system_identifier)
            .bytes;
        let (mut decoder, mut input) = (WalDecoder::new(self.get_lsn()), bytes.as_slice());
        while let Some(record) = (decoder.decode_next(&mut input)).map_err(|error| error.reason)? {
            self.apply(&record, &mut Vec::new())?;
        }
        records.bytes.extend(&bytes);
        Ok(())
    }

    /// A rewritten core catalog is live once the relation map names it, which precedes the commit.
    fn is_mapped(&self, relation: RelationId) -> Result<bool, StateError> {
        let maps = &self.directories.relation_maps;
        let map = maps.get(&(relation.tablespace, relation.database));
        let Some(map) = map.filter(|map| !map.is_empty()) else {
            return Ok(false);
        };
        let mut reader = ByteReader::new(map);
        let (_magic, mapping_count) = (reader.read_u32()?, reader.read_u32()?);
        for _ in 0..mapping_count {
            let (_oid, relfilenumber) = (reader.read_u32()?, reader.read_u32()?);
            if relfilenumber == relation.relfilenumber {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call this before `fork` is created.
    pub(crate) fn track_fork_creation(&mut self, xid: Xid, fork: ForkId, lsn: Lsn) {
        if xid.is_normal() && self.get_relation(fork.relation).is_none() {
            self.modify_creations(xid, lsn).forks.push((fork, lsn));
        }
    }

    pub(crate) fn track_database_creation(
        &mut self,
        xid: Xid,
        database: Oid,
        tablespace: Oid,
        lsn: Lsn,
    ) {
        if xid.is_normal() {
            (self.modify_creations(xid, lsn).databases).insert(database, tablespace);
        }
    }

    pub(crate) fn untrack_database(&mut self, database: Oid, lsn: Lsn) {
        let has_database = |creations: &Creations| creations.databases.contains_key(&database);
        if self.pending_creations.values().any(has_database) {
            for creations in self.pending_creations.modify(lsn).values_mut() {
                creations.databases.remove(&database);
            }
        }
    }

    pub(crate) fn untrack_transaction(&mut self, xid: Xid, lsn: Lsn) {
        let full_xid = xid.widen(self.header.counters.next_xid);
        if self.pending_creations.contains_key(&full_xid) {
            self.pending_creations.modify(lsn).remove(&full_xid);
        }
    }

    fn modify_creations(&mut self, xid: Xid, lsn: Lsn) -> &mut Creations {
        let full_xid = xid.widen(self.header.counters.next_xid);
        self.pending_creations
            .modify(lsn)
            .entry(full_xid)
            .or_default()
    }
}
