//! A generator of WAL that remembers every version of every page, fork size and transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use lakeshared_pgformat::page::{PageHeader, get_item, list_line_pointers};
use lakeshared_pgformat::tuple::TupleHeader;
use lakeshared_pgformat::wal::record_types::{heap, storage, transaction, xlog};
use lakeshared_pgformat::wal::{NewBlock, NewRecord, ResourceManager, WalDecoder};
use lakeshared_pgformat::{custom, redo};
use lakeshared_types::{
    BlockNumber, ColumnDescriptor, ColumnLayout, Datum, Fork, ForkId, Lsn, PAGE_SIZE, Page, PageId,
    RelationId, TableDescriptor, Xid, type_oids,
};
use rand::Rng;
use rand::rngs::StdRng;

pub(super) const MAX_BLOCK_COUNT: BlockNumber = 48;
const CHECKPOINT_START: Lsn = Lsn(0x100_0028);
const FIRST_XID: u32 = 1000;
const IMPORTED_BLOCK_COUNT: BlockNumber = 20;
const MAX_ROWS_PER_PAGE: u16 = 200;
const MAX_OPEN_TRANSACTION_COUNT: usize = 4;

/// The first fork exists in the imported directory. The IDs are dropped and reused.
pub(super) fn list_forks() -> [ForkId; 4] {
    [16384, 16385, 16386, 16387].map(|relfilenumber| {
        let relation = RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber,
        };
        relation.with_fork(Fork::Main)
    })
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn encode_relation(relation: RelationId) -> Vec<u8> {
    encode_words(&[
        relation.tablespace,
        relation.database,
        relation.relfilenumber,
    ])
}

fn encode_checkpoint(next_xid: u32) -> Vec<u8> {
    let mut words = [0; 22];
    (words[2], words[6], words[9], words[11], words[13]) = (1, next_xid, 1, 3, 1);
    encode_words(&words)
}

/// Writes the least that an import accepts, with one relation of empty pages.
pub(super) fn write_data_directory(path: &Path) {
    let directories =
        "global base/5 pg_tblspc pg_twophase pg_xact pg_multixact/offsets pg_multixact/members";
    for directory in directories.split(' ') {
        std::fs::create_dir_all(path.join(directory)).unwrap();
    }
    let mut words = [0; 72];
    (words[2], words[4], words[8]) = (1700, 1, CHECKPOINT_START.0 as u32);
    (words[54], words[56], words[57]) = (8192, 8192, 16 << 20);
    let mut control_file = encode_words(&words);
    control_file[40..128].copy_from_slice(&encode_checkpoint(FIRST_XID));
    control_file.extend(crc32c::crc32c(&control_file).to_le_bytes());
    std::fs::write(path.join("global/pg_control"), control_file).unwrap();
    std::fs::write(path.join("pg_xact/0000"), [0; PAGE_SIZE]).unwrap();
    let pages = [build_empty_page(); IMPORTED_BLOCK_COUNT as usize];
    std::fs::write(path.join("base/5/16384"), pages.as_flattened()).unwrap();
}

fn build_empty_page() -> Page {
    let mut page = [0; PAGE_SIZE];
    PageHeader::new(0).write(&mut page);
    page
}

#[derive(Clone)]
pub(super) struct Workload {
    random: StdRng,
    wal: Vec<u8>,
    /// Every record boundary, from the start of the log on.
    pub(super) boundaries: Vec<Lsn>,
    last_record_start: Lsn,
    pages: BTreeMap<(PageId, Lsn), Arc<Page>>,
    sizes: BTreeMap<(ForkId, Lsn), Option<BlockNumber>>,
    commit_lsns: BTreeMap<u32, Lsn>,
    open_xids: Vec<Xid>,
    next_xid: u32,
}

impl Workload {
    pub(super) fn new(random: StdRng, start_lsn: Lsn) -> Workload {
        let fork = list_forks()[0];
        let blocks = (0..IMPORTED_BLOCK_COUNT).map(|block| fork.with_block(block));
        // An import gives its start LSN to each page that has none.
        let mut imported_page = build_empty_page();
        lakeshared_pgformat::page::set_page_lsn(&mut imported_page, start_lsn);
        Workload {
            random,
            wal: Vec::new(),
            boundaries: vec![start_lsn],
            last_record_start: CHECKPOINT_START,
            pages: blocks
                .map(|page| ((page, start_lsn), Arc::new(imported_page)))
                .collect(),
            sizes: BTreeMap::from([((fork, start_lsn), Some(IMPORTED_BLOCK_COUNT))]),
            commit_lsns: BTreeMap::new(),
            open_xids: Vec::new(),
            next_xid: FIRST_XID,
        }
    }

    pub(super) fn get_end_lsn(&self) -> Lsn {
        self.boundaries[self.boundaries.len() - 1]
    }

    pub(super) fn get_wal(&self, start_lsn: Lsn, end_lsn: Lsn) -> &[u8] {
        let [start, end] = [start_lsn, end_lsn].map(|lsn| lsn.bytes_since(self.boundaries[0]));
        &self.wal[start as usize..end as usize]
    }

    pub(super) fn get_page(&self, page: PageId, lsn: Lsn) -> &Page {
        let version = self
            .pages
            .range((page, Lsn::INVALID)..=(page, lsn))
            .next_back();
        version.map_or(&[0; PAGE_SIZE], |(_, page)| page)
    }

    pub(super) fn get_size(&self, fork: ForkId, lsn: Lsn) -> Option<BlockNumber> {
        *self
            .sizes
            .range((fork, Lsn::INVALID)..=(fork, lsn))
            .next_back()?
            .1
    }

    /// Returns the offset numbers of the page's rows that are committed at `lsn`.
    pub(super) fn list_visible_rows(&self, page: PageId, lsn: Lsn) -> BTreeSet<u16> {
        let page = self.get_page(page, lsn);
        let offsets = list_line_pointers(page).map(|(offset, _)| offset);
        offsets
            .filter(|&offset| {
                let header = TupleHeader::read(get_item(page, offset).unwrap()).unwrap();
                (self.commit_lsns.get(&header.xmin.0)).is_some_and(|&commit_lsn| commit_lsn <= lsn)
            })
            .collect()
    }

    pub(super) fn append_random_operation(&mut self) {
        let fork = list_forks()[self.random.random_range(0..4)];
        let Some(size) = self.get_size(fork, Lsn::MAX) else {
            return self.create_fork(fork);
        };
        // Low blocks are chosen more often, so that some pages get many changes.
        let max_block = [0, size, size][self.random.random_range(0..3)].min(MAX_BLOCK_COUNT - 1);
        let page = fork.with_block(self.random.random_range(0..=max_block));
        match self.random.random_range(0..200) {
            0 => self.drop_fork(fork),
            1..3 => self.truncate_fork(page),
            3 => self.abort_all_transactions(),
            4..6 => self.log_descriptor(fork),
            6..8 if page.block < size => self.log_whole_page(page),
            8..14 => self.extend_fork(fork, (size + 8).min(MAX_BLOCK_COUNT)),
            14..40 => self.end_transaction(transaction::COMMIT),
            40..45 => self.end_transaction(transaction::ABORT),
            _ => self.insert_row(page),
        }
    }

    /// Appends `record`, applies its block changes to the model, and returns its LSN.
    fn append_record(&mut self, mut record: NewRecord<'_>) -> Lsn {
        record.previous_lsn = self.last_record_start;
        let encoded = record.encode(self.get_end_lsn(), 0);
        let (mut decoder, mut input) = (WalDecoder::new(self.get_end_lsn()), &encoded.bytes[..]);
        let decoded = decoder.decode_next(&mut input).unwrap().unwrap();
        for change in decoded.list_block_changes().map(Result::unwrap) {
            let mut page = *self.get_page(change.page, Lsn::MAX);
            redo(&mut page, &change).unwrap();
            self.pages.insert((change.page, change.lsn), Arc::new(page));
        }
        self.wal.extend(&encoded.bytes);
        self.boundaries.push(encoded.end_lsn);
        self.last_record_start = encoded.start_lsn;
        encoded.end_lsn
    }

    fn set_size(&mut self, fork: ForkId, lsn: Lsn, size: Option<BlockNumber>) {
        for block in size.unwrap_or(0)..self.get_size(fork, lsn).unwrap_or(0) {
            (self.pages).insert((fork.with_block(block), lsn), Arc::new([0; PAGE_SIZE]));
        }
        self.sizes.insert((fork, lsn), size);
    }

    fn create_fork(&mut self, fork: ForkId) {
        let data = [encode_relation(fork.relation), encode_words(&[0])].concat();
        let lsn = self.append_record(NewRecord::new(
            ResourceManager::Storage,
            storage::CREATE,
            &data,
        ));
        self.set_size(fork, lsn, Some(0));
        if self.random.random_bool(0.6) {
            self.log_descriptor(fork);
        }
    }

    fn log_descriptor(&mut self, fork: ForkId) {
        let column = ColumnDescriptor {
            name: "value".to_owned(),
            type_oid: type_oids::INT8,
            type_modifier: -1,
            layout: ColumnLayout {
                length: 8,
                alignment: 8,
                is_by_value: true,
            },
            missing_value: Datum::Null,
        };
        let data = custom::encode_descriptor(&TableDescriptor {
            relation: fork.relation,
            schema_name: "public".to_owned(),
            table_name: "items".to_owned(),
            columns: vec![column],
        });
        self.append_record(NewRecord::new(
            ResourceManager::Lakeshared,
            custom::INFO_DESCRIPTOR,
            &data,
        ));
    }

    fn extend_fork(&mut self, fork: ForkId, size: BlockNumber) {
        let data = custom::encode_extend(fork, size);
        let lsn = self.append_record(NewRecord::new(
            ResourceManager::Lakeshared,
            custom::INFO_EXTEND,
            &data,
        ));
        self.set_size(fork, lsn, Some(size));
    }

    pub(super) fn store_file(&mut self, path: &str, contents: &[u8]) {
        let data = custom::FileChange::Write { path, contents }
            .encode()
            .unwrap();
        self.append_record(NewRecord::new(
            ResourceManager::Lakeshared,
            custom::INFO_FILE,
            &data,
        ));
    }

    fn truncate_fork(&mut self, first_removed: PageId) {
        let (fork, size) = (first_removed.fork, first_removed.block);
        let main_fork_flag = encode_words(&[1]);
        let data = [
            encode_words(&[size]),
            encode_relation(fork.relation),
            main_fork_flag,
        ]
        .concat();
        let lsn = self.append_record(NewRecord::new(
            ResourceManager::Storage,
            storage::TRUNCATE,
            &data,
        ));
        self.set_size(fork, lsn, Some(size));
    }

    fn drop_fork(&mut self, fork: ForkId) {
        let (has_relations, relation_count) = (1 << 2, 1);
        let header = encode_words(&[0, 0, has_relations, relation_count]);
        let data = [header, encode_relation(fork.relation)].concat();
        let info = transaction::COMMIT | transaction::HAS_INFO;
        let mut record = NewRecord::new(ResourceManager::Transaction, info, &data);
        record.xid = self.assign_xid();
        let lsn = self.append_record(record);
        self.set_size(fork, lsn, None);
    }

    fn assign_xid(&mut self) -> Xid {
        self.next_xid += 1;
        Xid(self.next_xid - 1)
    }

    /// The newest transaction is chosen more often, so that the oldest spans many flushes.
    fn choose_open_transaction(&mut self) -> usize {
        if self.open_xids.len() < MAX_OPEN_TRANSACTION_COUNT {
            let xid = self.assign_xid();
            self.open_xids.push(xid);
        }
        let indexes = [(); 3].map(|()| self.random.random_range(0..self.open_xids.len()));
        indexes.into_iter().max().unwrap()
    }

    fn end_transaction(&mut self, info: u8) {
        let mut record = NewRecord::new(ResourceManager::Transaction, info, &[0; 8]);
        let index = self.choose_open_transaction();
        let xid = self.open_xids.remove(index);
        record.xid = xid;
        let lsn = self.append_record(record);
        if info == transaction::COMMIT {
            self.commit_lsns.insert(xid.0, lsn);
        }
    }

    fn abort_all_transactions(&mut self) {
        let data = encode_checkpoint(self.next_xid);
        self.append_record(NewRecord::new(
            ResourceManager::Xlog,
            xlog::CHECKPOINT_SHUTDOWN,
            &data,
        ));
        self.open_xids.clear();
    }

    fn log_whole_page(&mut self, page: PageId) {
        let image = *self.get_page(page, Lsn::MAX);
        let mut record = NewRecord::new(ResourceManager::Xlog, xlog::FPI, &[]);
        record.blocks.push(NewBlock {
            block_id: 0,
            page,
            will_initialize: false,
            image: Some(&image),
            data: &[],
        });
        self.append_record(record);
    }

    pub(super) fn insert_row(&mut self, page: PageId) {
        let header = PageHeader::read(self.get_page(page, Lsn::MAX));
        let offset = header.get_line_pointer_count() + 1;
        if offset > MAX_ROWS_PER_PAGE {
            return;
        }
        let main_data = [offset.to_le_bytes()[0], offset.to_le_bytes()[1], 0];
        // One attribute, an invalid xmax, a data offset of 24 and one byte of padding.
        let tuple = [
            &[1, 0, 0, 8, 24, 0][..],
            &self.get_end_lsn().0.to_le_bytes(),
        ]
        .concat();
        let info = heap::INSERT | if header.is_new() { heap::INIT_PAGE } else { 0 };
        let mut record = NewRecord::new(ResourceManager::Heap, info, &main_data);
        let index = self.choose_open_transaction();
        record.xid = self.open_xids[index];
        record.blocks.push(NewBlock {
            block_id: 0,
            page,
            will_initialize: header.is_new(),
            image: None,
            data: &tuple,
        });
        let lsn = self.append_record(record);
        let size = self.get_size(page.fork, lsn).max(Some(page.block + 1));
        self.set_size(page.fork, lsn, size);
    }
}
