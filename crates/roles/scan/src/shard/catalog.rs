//! Routes WAL records to the tables of one shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_lake::Manifest;
use lakeshared_pgformat::{BlockChange, Event, TransactionEnd};
use lakeshared_types::{Fork, Lsn, RelationId, ShardMap, TableDescriptor, Xid};
use smallvec::SmallVec;

use super::ShardResources;
use crate::store::ColumnStore;
use crate::table::{StripeDirectory, Table};

enum Relation {
    /// It has no descriptor yet, and has had no page in this shard since its creation.
    Empty {
        creation_lsn: Lsn,
    },
    Table(Box<Table>),
}

/// A table, or its view at an LSN below its floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableKey {
    pub relation: RelationId,
    pub view_lsn: Option<Lsn>,
}

impl From<RelationId> for TableKey {
    fn from(relation: RelationId) -> TableKey {
        let view_lsn = None;
        TableKey { relation, view_lsn }
    }
}

pub struct Catalog {
    store: Arc<ColumnStore>,
    shard_map: ShardMap,
    relations: HashMap<RelationId, Relation>,
    /// The tables without any stripe in memory, which periodic tasks skip. They are not in `relations`.
    idle_tables: HashMap<RelationId, Box<Table>>,
    /// The floor that an idle table gets at its next use.
    idle_floor: Lsn,
    /// The views, each by the only LSN at which it is read.
    pub views: BTreeMap<(RelationId, Lsn), Table>,
    /// The tables in which each XID has pending changes, sorted.
    written_tables: HashMap<Xid, SmallVec<[RelationId; 2]>>,
}

impl Catalog {
    pub fn new(resources: &ShardResources) -> Catalog {
        Catalog {
            store: resources.store.clone(),
            shard_map: resources.config.shard_map,
            relations: HashMap::default(),
            idle_tables: HashMap::default(),
            idle_floor: Lsn::INVALID,
            views: BTreeMap::new(),
            written_tables: HashMap::default(),
        }
    }

    /// Returns the tables at the manifest's covered LSN. All of their stripes are closed.
    pub fn from_manifest(resources: &ShardResources, manifest: &Manifest) -> Catalog {
        let mut catalog = Catalog::new(resources);
        for (&id, entry) in &manifest.tables {
            let table = catalog.create_table(entry.descriptor.clone(), manifest.covered_lsn);
            catalog.relations.insert(id, Relation::Table(table.into()));
        }
        catalog
    }

    pub fn get_table(&mut self, key: impl Into<TableKey>) -> Option<&mut Table> {
        let key = key.into();
        if let Some(lsn) = key.view_lsn {
            return self.views.get_mut(&(key.relation, lsn));
        }
        self.activate_table(key.relation);
        match self.relations.get_mut(&key.relation)? {
            Relation::Empty { .. } => None,
            Relation::Table(table) => Some(table),
        }
    }

    pub fn has_relation(&self, id: RelationId) -> bool {
        self.relations.contains_key(&id) || self.idle_tables.contains_key(&id)
    }

    /// Returns the creation LSN of a relation that has neither a descriptor nor a page.
    pub fn find_empty_relation(&self, relation: RelationId) -> Option<Lsn> {
        match self.relations.get(&relation)? {
            Relation::Empty { creation_lsn } => Some(*creation_lsn),
            Relation::Table(_) => None,
        }
    }

    /// Leaves out the idle tables.
    pub fn list_tables(&mut self) -> impl Iterator<Item = (RelationId, &mut Table)> {
        (self.relations.iter_mut()).filter_map(|(&id, relation)| match relation {
            Relation::Empty { .. } => None,
            Relation::Table(table) => Some((id, &mut **table)),
        })
    }

    /// Gives up the LSNs at which a closed stripe cannot be opened from `directory`.
    pub fn raise_floors_to_files(&mut self, directory: &StripeDirectory) {
        let raise_floor = |table: &mut Table| table.raise_floor(table.find_min_floor(directory));
        self.list_tables().for_each(|(_, table)| raise_floor(table));
        (self.idle_tables.values_mut()).for_each(|table| raise_floor(table));
    }

    /// Makes each table idle that has nothing in memory, unless `is_needed`. All idle tables then
    /// have at least `floor`.
    pub fn deactivate_tables(
        &mut self,
        floor: Lsn,
        is_needed: impl Fn(RelationId, &Table) -> bool,
    ) {
        self.idle_floor = floor;
        let is_idle = |&id: &RelationId, relation: &mut Relation| matches!(relation, Relation::Table(table) if table.is_unloaded() && !is_needed(id, table));
        for (id, relation) in self.relations.extract_if(is_idle) {
            if let Relation::Table(table) = relation {
                self.idle_tables.insert(id, table);
            }
        }
    }

    fn activate_table(&mut self, id: RelationId) {
        if let Some(mut table) = self.idle_tables.remove(&id) {
            table.raise_floor(self.idle_floor);
            self.relations.insert(id, Relation::Table(table));
        }
    }

    /// Returns each table with its views.
    pub fn list_views(
        &self,
    ) -> impl Iterator<Item = (RelationId, &Table, impl Iterator<Item = &Table>)> {
        let tables = (self.relations.iter()).filter_map(|(id, relation)| match relation {
            Relation::Empty { .. } => None,
            Relation::Table(table) => Some((id, table)),
        });
        tables.chain(&self.idle_tables).map(|(&id, table)| {
            let views = self.views.range((id, Lsn::INVALID)..=(id, Lsn::MAX));
            (id, &**table, views.map(|(_, view)| view))
        })
    }

    /// Routes the outcomes of the transactions that a new base of `relation` awaits.
    pub fn record_pending_writes(&mut self, relation: RelationId) {
        let table = self.get_table(relation);
        for xid in Vec::from_iter(table.iter().flat_map(|table| table.list_pending_xids())) {
            self.record_write(xid, relation);
        }
    }

    pub fn create_table(&self, descriptor: TableDescriptor, start_lsn: Lsn) -> Table {
        let (store, blocks_per_stripe) = (self.store.clone(), self.shard_map.blocks_per_stripe);
        Table::new(store, Arc::new(descriptor), blocks_per_stripe, start_lsn)
    }

    pub fn apply_change(&mut self, change: &BlockChange<'_>) {
        let id = change.page.fork.relation;
        self.activate_table(id);
        let Some(relation) = self.relations.get_mut(&id) else {
            return;
        };
        match relation {
            Relation::Empty { .. } => drop(self.relations.remove(&id)),
            Relation::Table(table) => {
                if let Some(xid) = table.apply_change(change) {
                    self.record_write(xid, id);
                }
            }
        }
    }

    fn record_write(&mut self, xid: Xid, relation: RelationId) {
        let relations = self.written_tables.entry(xid).or_default();
        if let Err(index) = relations.binary_search(&relation) {
            relations.insert(index, relation);
        }
    }

    pub fn apply_event(&mut self, event: &Event, lsn: Lsn) {
        match event {
            // Each shard gets every commit, and most have changed none of its tables.
            Event::Commit(end)
                if end.subtransactions.is_empty()
                    && end.dropped_relations.is_empty()
                    && !self.written_tables.contains_key(&end.xid) => {}
            Event::Commit(end) => {
                self.end_transactions(end.list_xids(), Some(lsn));
                self.drop_relations(end);
            }
            Event::Abort(end) => {
                self.end_transactions(end.list_xids(), None);
                self.drop_relations(end);
            }
            Event::CreateFork(fork) if fork.fork == Fork::Main => {
                self.record_creation(fork.relation, lsn);
            }
            Event::Truncate(truncation) => {
                let table = self.get_table(truncation.relation);
                if let Some((table, block_count)) =
                    table.zip(truncation.get_block_limit(Fork::Main))
                {
                    table.truncate(block_count, lsn);
                }
            }
            Event::DropDatabase {
                database,
                tablespaces,
            } => {
                let is_kept = |id: &RelationId| {
                    id.database != *database || !tablespaces.contains(&id.tablespace)
                };
                self.relations.retain(|id, _| is_kept(id));
                self.idle_tables.retain(|id, _| is_kept(id));
                self.drop_orphaned_views();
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
        self.activate_table(relation);
        let entry = self.relations.entry(relation);
        entry.or_insert(Relation::Empty { creation_lsn });
    }

    fn apply_descriptor(&mut self, descriptor: &TableDescriptor, lsn: Lsn) {
        let id = descriptor.relation;
        if let Some(table) = self.get_table(id) {
            return table.set_descriptor(descriptor);
        }
        let mut table = self.create_table(descriptor.clone(), lsn);
        match self.find_empty_relation(id) {
            Some(creation_lsn) => table = table.with_creation_lsn(creation_lsn),
            None => table.require_images(lsn),
        }
        self.relations.insert(id, Relation::Table(table.into()));
    }

    fn drop_relations(&mut self, end: &TransactionEnd) {
        for relation in &end.dropped_relations {
            self.relations.remove(relation);
            self.idle_tables.remove(relation);
        }
        if !end.dropped_relations.is_empty() {
            self.drop_orphaned_views();
        }
    }

    fn drop_orphaned_views(&mut self) {
        (self.views).retain(|(relation, _), view| {
            self.relations.contains_key(relation)
                || self.idle_tables.contains_key(relation)
                || view.get_archive().is_some()
        });
    }

    fn take_written_tables(
        &mut self,
        xids: impl Iterator<Item = Xid>,
    ) -> SmallVec<[RelationId; 4]> {
        let lists = xids.filter_map(|xid| self.written_tables.remove(&xid));
        let mut relations: SmallVec<_> = lists.flatten().collect();
        relations.sort_unstable();
        relations.dedup();
        relations
    }

    /// Without a `commit_lsn`, the transactions abort.
    fn end_transactions(&mut self, xids: impl Iterator<Item = Xid>, commit_lsn: Option<Lsn>) {
        let mut xids = SmallVec::<[Xid; 4]>::from_iter(xids);
        xids.sort_unstable_by_key(|xid| xid.0);
        for relation in self.take_written_tables(xids.iter().copied()) {
            if let Some(table) = self.get_table(relation) {
                let table_xids = table.select_pending_xids(&xids).into_iter();
                match commit_lsn {
                    Some(lsn) => table.commit(table_xids, lsn),
                    None => table.abort(table_xids),
                }
            }
        }
    }

    /// A crashed writer logs no aborts, and its XIDs must be gone before wraparound reuses them.
    /// `oldest_running_xid` accounts for prepared transactions.
    pub fn abort_older_transactions(&mut self, oldest_running_xid: Xid) {
        let xids = self
            .written_tables
            .keys()
            .filter(|xid| xid.precedes(oldest_running_xid));
        self.end_transactions(Vec::from_iter(xids.copied()).into_iter(), None);
    }
}
