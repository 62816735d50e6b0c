//! Routes WAL records to the tables of one shard.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_pgformat::custom::INFO_INITIAL_DESCRIPTOR;
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{BlockChange, ByteReader, Event, FormatError, TransactionEnd};
use lakeshared_plan::ScanError;
use lakeshared_types::{
    BlockNumber, Fork, Lsn, RelationId, ShardId, ShardMap, TableDescriptor, Xid,
};
use smallvec::SmallVec;

use super::ShardResources;
use crate::store::ColumnStore;
use crate::table::{IngestError, Table};

/// `XLOG_RUNNING_XACTS`, and the offset of `oldestRunningXid` in `xl_running_xacts`.
const RUNNING_TRANSACTIONS_INFO: u8 = 0x10;
const OLDEST_RUNNING_XID_OFFSET: usize = 16;

pub const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(2);

pub enum LoadState {
    /// Scans wait for the loader.
    Requested,
    /// The next scan requests a load.
    Evicted,
    /// The loader starts at `start_time`, or when a scan requests it.
    Scheduled { start_time: Instant },
    /// Scans fail with `error`. The loader tries again from `retry_time` on, once the manifest
    /// covers `min_covered_lsn`.
    Blocked {
        error: ScanError,
        min_covered_lsn: Lsn,
        retry_time: Instant,
    },
}

impl LoadState {
    fn block(error: ScanError, min_covered_lsn: Lsn, retry_delay: Duration) -> LoadState {
        LoadState::Blocked {
            error,
            min_covered_lsn,
            retry_time: Instant::now() + retry_delay,
        }
    }

    pub fn report_failure(error: &dyn std::fmt::Display) -> LoadState {
        let message = format!("cannot load the table: {error:#}");
        tracing::warn!("{message}");
        LoadState::block(
            ScanError::Unavailable(message),
            Lsn::INVALID,
            FAILURE_RETRY_DELAY,
        )
    }

    pub fn await_image(min_covered_lsn: Lsn) -> LoadState {
        LoadState::block(
            create_awaiting_image_error(),
            min_covered_lsn,
            Duration::ZERO,
        )
    }
}

pub fn create_awaiting_image_error() -> ScanError {
    ScanError::Refused("the table has pages that storage has not yet written as Parquet".to_owned())
}

pub enum Relation {
    /// It has no descriptor yet, and has had no page in this shard since its creation.
    Empty { creation_lsn: Lsn },
    Loaded {
        table: Box<Table>,
        load_time: Instant,
        last_use: Instant,
    },
    /// A user table whose records are skipped. A load replays them from files and the log.
    Unloaded(LoadState),
}

impl Relation {
    pub fn from_table(table: Table) -> Relation {
        Relation::Loaded {
            table: Box::new(table),
            load_time: Instant::now(),
            last_use: Instant::now(),
        }
    }
}

pub struct Catalog {
    store: Arc<ColumnStore>,
    shard_map: ShardMap,
    shard: ShardId,
    relations: HashMap<RelationId, Relation>,
    /// The tables in which each XID has pending changes.
    written_tables: HashMap<Xid, SmallVec<[RelationId; 2]>>,
}

impl Catalog {
    pub fn new(resources: &ShardResources, shard: ShardId) -> Catalog {
        Catalog {
            store: resources.store.clone(),
            shard_map: resources.config.shard_map,
            shard,
            relations: HashMap::default(),
            written_tables: HashMap::default(),
        }
    }

    pub fn get_relation(&mut self, relation: RelationId) -> Option<&mut Relation> {
        self.relations.get_mut(&relation)
    }

    pub fn get_table(&mut self, relation: RelationId) -> Option<&mut Table> {
        match self.relations.get_mut(&relation)? {
            Relation::Loaded { table, .. } => Some(table),
            _ => None,
        }
    }

    pub fn list_relations(&mut self) -> impl Iterator<Item = (RelationId, &mut Relation)> {
        self.relations
            .iter_mut()
            .map(|(&id, relation)| (id, relation))
    }

    /// A loaded table must be at the same LSN as the catalog. Returns the replaced entry, which
    /// can be large enough that it is better dropped without a lock.
    pub fn insert_relation(&mut self, id: RelationId, relation: Relation) -> Option<Relation> {
        if let Relation::Loaded { table, .. } = &relation {
            for xid in table.list_pending_xids() {
                self.record_write(xid, id);
            }
        }
        self.relations.insert(id, relation)
    }

    pub fn remove_relation(&mut self, id: RelationId) -> Option<Relation> {
        self.relations.remove(&id)
    }

    pub fn apply_record(&mut self, record: &Record<'_>) -> Result<(), FormatError> {
        if let Some(event) = record.decode_event()? {
            // A manifest lists a table only from its descriptor on. A catalog that started from one
            // just before that has missed the creation of the fork.
            if let (Event::Descriptor(descriptor), INFO_INITIAL_DESCRIPTOR) = (&event, record.info)
            {
                self.record_creation(descriptor.relation, record.end_lsn);
            }
            self.apply_event(event, record.end_lsn);
        } else if (record.resource_manager, record.info)
            == (ResourceManager::Standby, RUNNING_TRANSACTIONS_INFO)
        {
            let mut reader = ByteReader::new(record.main_data);
            reader.read_bytes(OLDEST_RUNNING_XID_OFFSET)?;
            self.abort_older_transactions(reader.read_xid()?);
        }
        // The most frequent records that cannot concern a table are not worth splitting.
        if record.resource_manager == ResourceManager::Btree {
            return Ok(());
        }
        for change in record.list_block_changes() {
            let change = change?;
            if change.page.fork.fork == Fork::Main
                && self.shard_map.get_page_shard(change.page) == self.shard
            {
                self.apply_change(&change);
            }
        }
        Ok(())
    }

    fn apply_change(&mut self, change: &BlockChange<'_>) {
        let id = change.page.fork.relation;
        let Some(relation) = self.relations.get_mut(&id) else {
            return;
        };
        match relation {
            Relation::Empty { .. } => drop(self.relations.remove(&id)),
            Relation::Unloaded(_) => {}
            Relation::Loaded { table, .. } => match table.apply_change(change) {
                Ok(Some(xid)) => self.record_write(xid, id),
                Ok(None) => {}
                Err(error) => {
                    if !matches!(error, IngestError::PageReplaced) {
                        tracing::error!(%error, page = %change.page, lsn = %change.lsn, "unloading a table");
                    }
                    *relation = Relation::Unloaded(LoadState::await_image(change.lsn));
                }
            },
        }
    }

    fn record_write(&mut self, xid: Xid, relation: RelationId) {
        let relations = self.written_tables.entry(xid).or_default();
        if !relations.contains(&relation) {
            relations.push(relation);
        }
    }

    fn apply_event(&mut self, event: Event, lsn: Lsn) {
        match event {
            Event::Commit(end) => {
                let mut relations: SmallVec<[RelationId; 4]> = end
                    .list_xids()
                    .filter_map(|xid| self.written_tables.remove(&xid))
                    .flatten()
                    .collect();
                relations.sort_unstable();
                relations.dedup();
                for relation in relations {
                    if let Some(table) = self.get_table(relation) {
                        table.commit(end.list_xids(), lsn);
                    }
                }
                self.drop_relations(&end);
            }
            Event::Abort(end) => {
                end.list_xids().for_each(|xid| self.abort_transaction(xid));
                self.drop_relations(&end);
            }
            Event::CreateFork(fork) if fork.fork == Fork::Main => {
                self.record_creation(fork.relation, lsn);
            }
            Event::Truncate(truncation) => {
                let table = self.get_table(truncation.relation);
                if let Some((table, block_count)) =
                    table.zip(truncation.get_block_limit(Fork::Main))
                {
                    table.truncate(block_count..BlockNumber::MAX, lsn);
                }
            }
            Event::DropDatabase {
                database,
                tablespaces,
            } => {
                self.relations.retain(|id, _| {
                    id.database != database || !tablespaces.contains(&id.tablespace)
                });
            }
            Event::Descriptor(descriptor) => self.apply_descriptor(descriptor, lsn),
            // Changes stay invisible without a commit, and `abort_older_transactions` frees them.
            Event::AbortUnprepared
            | Event::Prepare { .. }
            | Event::CreateFork(_)
            | Event::CreateDatabase { .. }
            | Event::Extend { .. } => {}
        }
    }

    fn record_creation(&mut self, relation: RelationId, creation_lsn: Lsn) {
        let entry = self.relations.entry(relation);
        entry.or_insert(Relation::Empty { creation_lsn });
    }

    fn apply_descriptor(&mut self, descriptor: TableDescriptor, lsn: Lsn) {
        let relation = match self.relations.entry(descriptor.relation) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Relation::Unloaded(LoadState::await_image(lsn))),
        };
        match relation {
            Relation::Empty { creation_lsn } => {
                let table = Table::new(self.store.clone(), Arc::new(descriptor), *creation_lsn);
                *relation = Relation::from_table(table);
            }
            Relation::Loaded { table, .. } => table.set_descriptor(&descriptor),
            Relation::Unloaded(_) => {}
        }
    }

    fn drop_relations(&mut self, end: &TransactionEnd) {
        for relation in &end.dropped_relations {
            self.relations.remove(relation);
        }
    }

    fn abort_transaction(&mut self, xid: Xid) {
        for relation in self.written_tables.remove(&xid).unwrap_or_default() {
            if let Some(table) = self.get_table(relation) {
                table.abort(xid);
            }
        }
    }

    /// A crashed writer logs no aborts, and its XIDs must be gone before wraparound reuses them.
    /// `oldest_running_xid` accounts for prepared transactions.
    fn abort_older_transactions(&mut self, oldest_running_xid: Xid) {
        let xids = self
            .written_tables
            .keys()
            .filter(|xid| xid.precedes(oldest_running_xid));
        for xid in xids.copied().collect::<Vec<_>>() {
            self.abort_transaction(xid);
        }
    }
}
