//! Replication slots, and the rewrite mappings that their decoding needs.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use lakeshared_pgformat::ByteReader;
use lakeshared_pgformat::custom::{SlotChange, StoredSlot};
use lakeshared_pgformat::wal::Record;
use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::stored_files::write_file;
use crate::versioned::Versioned;
use crate::{StateError, SystemState};

/// By slot name.
pub(crate) type Slots = BTreeMap<String, StoredSlot>;
/// The old and new addresses of the catalog tuples that `VACUUM FULL` or `CLUSTER` has moved.
pub(crate) type RewriteMappings = BTreeMap<MappingFileId, ByteBuf>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MappingFileId {
    rewrite_lsn: Lsn,
    database: u32,
    relation: u32,
    mapped_xid: u32,
    rewrite_xid: u32,
}

impl MappingFileId {
    /// Follows `LOGICAL_REWRITE_FORMAT`.
    fn get_path(&self) -> String {
        format!(
            "pg_logical/mappings/map-{:x}-{:x}-{:X}_{:X}-{:x}-{:x}",
            self.database,
            self.relation,
            self.rewrite_lsn.0 >> 32,
            self.rewrite_lsn.0 as u32,
            self.mapped_xid,
            self.rewrite_xid
        )
    }
}

impl SystemState {
    /// Returns the start of the WAL that replication slots need.
    pub fn get_slot_lsn(&self) -> Option<Lsn> {
        self.slots
            .values()
            .filter_map(|slot| slot.retained_lsn)
            .min()
    }

    /// Writes the slots into the data directory `root` of a writer.
    pub fn write_slots(&self, root: &Path) -> io::Result<()> {
        for (path, contents) in self.slots.values().flat_map(|slot| &slot.files) {
            write_file(&root.join(path), contents)?;
        }
        (self.rewrite_mappings.iter())
            .try_for_each(|(id, contents)| write_file(&root.join(id.get_path()), contents))
    }

    /// Prepares the first state of a copy, whose log lacks the WAL that the slots need.
    pub fn remove_slots(&mut self) {
        self.slots = Versioned::default();
        self.rewrite_mappings = Versioned::default();
    }

    pub(crate) fn change_slot(&mut self, change: SlotChange, lsn: Lsn) {
        match change.slot {
            Some(slot) => self.slots.modify(lsn).insert(change.name, slot),
            None => self.slots.modify(lsn).remove(&change.name),
        };
        self.remove_obsolete_mappings(lsn);
    }

    /// Removes temporary slots, and those whose creation did not finish.
    pub(crate) fn remove_transient_slots(&mut self, lsn: Lsn) {
        if self.slots.values().any(|slot| !slot.is_persistent) {
            self.slots.modify(lsn).retain(|_, slot| slot.is_persistent);
            self.remove_obsolete_mappings(lsn);
        }
    }

    /// Applies `xl_heap_rewrite_mapping`.
    pub(crate) fn append_rewrite_mappings(&mut self, record: &Record) -> Result<(), StateError> {
        let mut reader = ByteReader::new(record.main_data);
        let mapped_xid = reader.read_u32()?;
        let (database, relation) = (reader.read_u32()?, reader.read_u32()?);
        // The file offset and the entry count, with padding. Each record continues its file.
        reader.read_bytes(20)?;
        let id = MappingFileId {
            rewrite_lsn: Lsn(reader.read_u64()?),
            database,
            relation,
            mapped_xid,
            rewrite_xid: record.xid.0,
        };
        if id.rewrite_lsn >= self.get_mapping_cutoff() {
            let contents = self.rewrite_mappings.modify(record.end_lsn).entry(id);
            contents.or_default().extend(reader.get_remainder());
        }
        Ok(())
    }

    /// As in `CheckPointLogicalRewriteHeap`, no slot needs a rewrite that began below this LSN.
    fn get_mapping_cutoff(&self) -> Lsn {
        let logical_slots = self.slots.values().filter(|slot| slot.is_logical);
        (logical_slots.filter_map(|slot| slot.retained_lsn)).fold(Lsn::MAX, Lsn::min)
    }

    fn remove_obsolete_mappings(&mut self, lsn: Lsn) {
        let cutoff = self.get_mapping_cutoff();
        let oldest_id = self.rewrite_mappings.keys().next();
        if oldest_id.is_some_and(|id| id.rewrite_lsn < cutoff) {
            (self.rewrite_mappings.modify(lsn)).retain(|id, _| id.rewrite_lsn >= cutoff);
        }
    }
}
