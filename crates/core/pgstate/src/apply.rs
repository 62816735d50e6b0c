//! Redo of WAL records on the system state.

use std::sync::Arc;

use lakeshared_pgformat::custom::{FileChange, INFO_FILE, INFO_SLOT, SlotChange};
use lakeshared_pgformat::wal::record_types::{heap2, xlog};
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{ByteReader, Event, TransactionEnd};
use lakeshared_types::{Lsn, Xid};

use crate::error::read_u32;
use crate::slru::{CLOG, MULTIXACT_MEMBERS, MULTIXACT_OFFSETS};
use crate::transactions::{CLOG_ABORTED, CLOG_COMMITTED, PreparedTransaction};
use crate::{Counters, Effect, StateError, SystemState};

const CLOG_ZERO_PAGE: u8 = 0x00;
pub(crate) const CLOG_TRUNCATE: u8 = 0x10;
const MULTIXACT_ZERO_OFFSET_PAGE: u8 = 0x00;
const MULTIXACT_ZERO_MEMBER_PAGE: u8 = 0x10;
pub(crate) const MULTIXACT_CREATE: u8 = 0x20;
pub(crate) const MULTIXACT_TRUNCATE: u8 = 0x30;
pub(crate) const ORIGIN_SET: u8 = 0x00;
pub(crate) const ORIGIN_DROP: u8 = 0x10;
const TABLESPACE_CREATE: u8 = 0x00;
const TABLESPACE_DROP: u8 = 0x10;

/// Returns whether `record` removes the status of old transactions or multixacts.
pub fn is_status_truncation(record: &Record) -> bool {
    matches!(
        (record.resource_manager, record.info),
        (ResourceManager::Clog, CLOG_TRUNCATE) | (ResourceManager::MultiXact, MULTIXACT_TRUNCATE)
    )
}

impl SystemState {
    /// Applies the record that follows [`SystemState::get_lsn`], and appends its effects to
    /// `effects`. A record that only modifies existing blocks does not allocate. After an error,
    /// the state must be discarded.
    pub fn apply(&mut self, record: &Record, effects: &mut Vec<Effect>) -> Result<(), StateError> {
        if record.previous_lsn != self.header.last_record_start {
            return Err(StateError::Corrupt(format!(
                "the record at {} follows the record at {}, expected {}",
                record.start_lsn, record.previous_lsn, self.header.last_record_start
            )));
        }
        self.header.counters.advance_past_xid(record.xid);
        match record.decode_event()? {
            Some(event) => self.apply_event(event, record, effects)?,
            None => self.apply_bookkeeping_record(record)?,
        }
        for change in record.list_block_changes() {
            let change = change?;
            if change.implies_block_exists() {
                let block_count = change.page.block.saturating_add(1);
                self.extend_fork(change.page.fork, block_count, record.end_lsn, effects);
            }
        }
        self.header.last_record_start = record.start_lsn;
        self.header.lsn = record.end_lsn;
        Ok(())
    }

    fn apply_event(
        &mut self,
        event: Event,
        record: &Record,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StateError> {
        let lsn = record.end_lsn;
        match event {
            Event::Commit(end) => self.end_transaction(end, CLOG_COMMITTED, record, effects),
            Event::Abort(end) => self.end_transaction(end, CLOG_ABORTED, record, effects),
            Event::Prepare {
                xid,
                subtransactions,
                origin_lsn,
                ..
            } => {
                self.advance_origin(record.origin_id, origin_lsn, lsn);
                let xids = std::iter::once(xid).chain(subtransactions).collect();
                let state_data = record.main_data.to_vec();
                self.add_prepared(PreparedTransaction { xids, state_data }, lsn);
            }
            Event::AbortUnprepared => {
                self.header.counters = Counters::parse_checkpoint(record.main_data)?;
                self.header.term_first_xid = self.header.counters.next_xid;
                self.remove_transient_slots(lsn);
                self.remove_unprepared_descriptors(lsn);
                effects.push(Effect::UnpreparedAborted);
            }
            Event::CreateFork(fork) => {
                self.track_fork_creation(record.xid, fork, lsn);
                self.create_fork(fork, lsn, effects);
            }
            Event::Extend { fork, block_count } => {
                self.extend_fork(fork, block_count, lsn, effects)
            }
            Event::Truncate(truncation) => {
                for (fork, block_count) in truncation.list_fork_limits() {
                    self.truncate_fork(fork, block_count, lsn, effects);
                }
            }
            Event::CreateDatabase {
                database,
                tablespace,
            } => {
                let relation_maps = &mut self.directories.modify(lsn).relation_maps;
                relation_maps.entry((tablespace, database)).or_default();
                self.track_database_creation(record.xid, database, tablespace, lsn);
            }
            // A database cannot move, so all of it is dropped, whichever tablespaces are listed.
            Event::DropDatabase { database, .. } => {
                let relation_maps = &mut self.directories.modify(lsn).relation_maps;
                relation_maps.retain(|&(_, owner), _| owner != database);
                self.untrack_database(database, lsn);
                self.drop_database_relations(database, lsn, effects);
            }
            Event::Descriptor(descriptor) => self.apply_descriptor(descriptor, record, effects),
        }
        Ok(())
    }

    fn end_transaction(
        &mut self,
        end: TransactionEnd,
        status: u8,
        record: &Record,
        effects: &mut Vec<Effect>,
    ) {
        let lsn = record.end_lsn;
        if let Some(origin_lsn) = end.origin_lsn {
            self.advance_origin(record.origin_id, origin_lsn, lsn);
        }
        for xid in end.list_xids() {
            self.set_clog_status(xid, status, lsn);
            self.untrack_transaction(xid, lsn);
        }
        for descriptor in self.take_pending_descriptors(end.xid, lsn) {
            if status == CLOG_COMMITTED {
                self.set_descriptor(Arc::unwrap_or_clone(descriptor), lsn, effects);
            }
        }
        if end.was_prepared {
            self.remove_prepared(end.xid, lsn);
        }
        let dropped_relations = end.dropped_relations.clone();
        effects.push(match status {
            CLOG_COMMITTED => Effect::Committed(end),
            _ => Effect::Aborted(end),
        });
        for relation in dropped_relations {
            self.drop_relation(relation, lsn, effects);
        }
    }

    /// Applies the records that have no [`Event`].
    fn apply_bookkeeping_record(&mut self, record: &Record) -> Result<(), StateError> {
        use ResourceManager::{
            Clog, Heap2, Lakeshared, MultiXact, RelationMap, ReplicationOrigin, Tablespace, Xlog,
        };
        let (data, lsn) = (record.main_data, record.end_lsn);
        let counters = &mut self.header.counters;
        match (record.resource_manager, record.info) {
            (Xlog, xlog::NEXT_OID) => counters.next_oid = read_u32(data, 0)?,
            (Xlog, xlog::CHECKPOINT_ONLINE) => {
                counters.merge_online_checkpoint(&Counters::parse_checkpoint(data)?);
            }
            (Clog, CLOG_ZERO_PAGE) => self.zero_slru_page(CLOG, record)?,
            (Clog, CLOG_TRUNCATE) => {
                counters.advance_oldest_xid(Xid(read_u32(data, 8)?), read_u32(data, 12)?);
                self.truncate_clog(read_u32(data, 0)?);
            }
            (MultiXact, MULTIXACT_ZERO_OFFSET_PAGE) => {
                self.zero_slru_page(MULTIXACT_OFFSETS, record)?;
            }
            (MultiXact, MULTIXACT_ZERO_MEMBER_PAGE) => {
                self.zero_slru_page(MULTIXACT_MEMBERS, record)?;
            }
            (MultiXact, MULTIXACT_CREATE) => self.create_multixact(data, lsn)?,
            (MultiXact, MULTIXACT_TRUNCATE) => self.truncate_multixacts(data)?,
            (RelationMap, _) => self.update_relation_map(data, lsn)?,
            (ReplicationOrigin, ORIGIN_SET) => self.set_origin(data, lsn)?,
            (ReplicationOrigin, ORIGIN_DROP) => self.drop_origin(data, lsn)?,
            (Tablespace, TABLESPACE_CREATE) => {
                let tablespace = read_u32(data, 0)?;
                let location = data[4..]
                    .split(|&byte| byte == 0)
                    .next()
                    .unwrap_or_default();
                self.create_tablespace(tablespace, location, lsn);
            }
            (Tablespace, TABLESPACE_DROP) => {
                self.drop_tablespace(read_u32(data, 0)?, lsn);
            }
            (Lakeshared, INFO_FILE) => self.change_file(FileChange::decode(data)?, lsn),
            (Lakeshared, INFO_SLOT) => self.change_slot(SlotChange::decode(data)?, lsn),
            (Heap2, heap2::REWRITE) => self.append_rewrite_mappings(record)?,
            _ => {}
        }
        Ok(())
    }

    fn zero_slru_page(&mut self, slru_index: usize, record: &Record) -> Result<(), StateError> {
        let page_number = read_u32(record.main_data, 0)?;
        self.slrus[slru_index]
            .modify_page(page_number, record.end_lsn)
            .fill(0);
        Ok(())
    }

    fn update_relation_map(&mut self, data: &[u8], lsn: Lsn) -> Result<(), StateError> {
        let mut reader = ByteReader::new(data);
        let (database, tablespace) = (reader.read_u32()?, reader.read_u32()?);
        let length = reader.read_u32()? as usize;
        let contents = reader.read_bytes(length)?.to_vec().into();
        (self.directories.modify(lsn).relation_maps).insert((tablespace, database), contents);
        Ok(())
    }
}
