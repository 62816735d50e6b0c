//! Replays WAL onto a copy of all pages and compares the results with PostgreSQL's.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail, ensure};
use lakeshared_pgformat::page::{
    LinePointerState, get_item, get_line_pointer, get_page_lsn, list_line_pointers, set_page_lsn,
};
use lakeshared_pgformat::tuple::{TupleBody, TupleHeader, infomask};
use lakeshared_pgformat::wal::record_types::database;
use lakeshared_pgformat::wal::{Record, ResourceManager};
use lakeshared_pgformat::{BlockChange, ByteReader, ChangeKind, Event, RowChange, redo};
use lakeshared_types::{Fork, ForkId, Lsn, PAGE_SIZE, Page, PageId, Xid};

use super::data_files::{DataFiles, Pages};
use super::masks::{PageType, find_difference, identify_page};

const EMPTY_PAGE: Page = [0; PAGE_SIZE];

/// Pages are never corrected from the logged images, so each comparison covers the page's history.
pub struct Replay {
    pub pages: Pages,
    committed_xids: HashSet<Xid>,
    /// `CREATE DATABASE` logs visibility map pages with their bits as the hole. Redo then lacks
    /// bits that the server has set, which is safe.
    incomplete_map_pages: HashSet<PageId>,
    pub record_count: u64,
    pub change_counts: BTreeMap<ChangeKind, u64>,
    /// Changes of this kind are not applied, to show that the checker can fail.
    pub skipped_kind: Option<ChangeKind>,
}

impl Replay {
    pub fn new(files: &DataFiles) -> Replay {
        Replay {
            pages: files.pages.clone(),
            committed_xids: files.committed_xids.clone(),
            incomplete_map_pages: HashSet::new(),
            record_count: 0,
            change_counts: BTreeMap::new(),
            skipped_kind: None,
        }
    }

    pub fn apply_record(&mut self, record: &Record) -> Result<()> {
        self.record_count += 1;
        let mut encoded_change = Vec::new();
        for change in record.list_block_changes() {
            let change = change?;
            encoded_change.clear();
            change.encode(&mut encoded_change);
            let decoded_change = BlockChange::decode(change.page, change.lsn, &encoded_change)?;
            ensure!(decoded_change == change, "{change:?} does not round-trip");
            self.apply_change(&decoded_change)?;
            self.compare_with_image(record, &change)?;
        }
        if (record.resource_manager, record.info)
            == (ResourceManager::Database, database::CREATE_FILE_COPY)
        {
            return self.copy_database(ByteReader::new(record.main_data));
        }
        if let Some(event) = record.decode_event()? {
            self.apply_event(event);
        }
        Ok(())
    }

    fn apply_change(&mut self, change: &BlockChange) -> Result<()> {
        *self.change_counts.entry(change.get_kind()).or_default() += 1;
        if !change.implies_block_exists() && !self.pages.contains_key(&change.page) {
            return Ok(());
        }
        let page = (self.pages.entry(change.page)).or_insert_with(|| Box::new(EMPTY_PAGE));
        if self.skipped_kind == Some(change.get_kind()) {
            set_page_lsn(page, change.lsn);
            return Ok(());
        }
        let mut old_page = **page;
        if change.initializes_page() {
            old_page = EMPTY_PAGE;
            page.fill(0xA5);
        }
        redo(page, change)?;
        if change.get_kind() == ChangeKind::Image && change.page.fork.fork == Fork::VisibilityMap {
            self.incomplete_map_pages.insert(change.page);
        }
        if (ChangeKind::HeapInsert..=ChangeKind::HeapVisible).contains(&change.get_kind()) {
            check_row_changes(change, &old_page, page)?;
        }
        Ok(())
    }

    fn compare_with_image(&self, record: &Record, change: &BlockChange) -> Result<()> {
        let block = record.list_blocks().find(|block| block.page == change.page);
        let Some(image) = block.and_then(|block| block.image) else {
            return Ok(());
        };
        // Redo of these starts from the same image, so only `compare_with_files` can check them.
        if change.get_kind() <= ChangeKind::GistChildImage {
            return Ok(());
        }
        let mut expected = EMPTY_PAGE;
        image.restore(&mut expected)?;
        set_page_lsn(&mut expected, change.lsn);
        let context = format_args!("after {:?} at {}", change.get_kind(), change.lsn);
        self.compare_page(change.page, &expected, context)
    }

    fn compare_page(
        &self,
        id: PageId,
        expected: &Page,
        context: std::fmt::Arguments,
    ) -> Result<()> {
        let actual = self.pages.get(&id).map_or(&EMPTY_PAGE, |page| page);
        let mut expected = *expected;
        if self.incomplete_map_pages.contains(&id) {
            (expected.iter_mut().zip(actual)).for_each(|(expected, actual)| *expected &= actual);
        }
        if let Some(position) = find_difference(id, actual, &expected) {
            let range = position.saturating_sub(24)..PAGE_SIZE.min(position + 8);
            bail!(
                "{:?} {id} differs at byte {position} {context}; bytes {range:?} at LSN {} are\n\
                 {:02X?}, expected\n{:02X?}",
                identify_page(id, &expected),
                get_page_lsn(actual),
                &actual[range.clone()],
                &expected[range.clone()],
            );
        }
        Ok(())
    }

    fn apply_event(&mut self, event: Event) {
        if let Event::Commit(end) = &event {
            self.committed_xids.extend(end.list_xids());
        }
        match event {
            Event::Commit(end) | Event::Abort(end) => {
                for relation in end.dropped_relations {
                    for fork in Fork::ALL {
                        self.truncate_fork(relation.with_fork(fork), 0);
                    }
                }
            }
            Event::Truncate(truncation) => {
                for (fork, limit) in truncation.list_fork_limits() {
                    self.truncate_fork(fork, limit);
                }
            }
            Event::DropDatabase {
                database,
                tablespaces,
            } => self.pages.retain(|id, _| {
                let relation = id.fork.relation;
                relation.database != database || !tablespaces.contains(&relation.tablespace)
            }),
            _ => {}
        }
    }

    fn truncate_fork(&mut self, fork: ForkId, block_count: u32) {
        let removed_ids = fork.with_block(block_count)..fork.with_block(u32::MAX);
        self.pages
            .extract_if(removed_ids, |_, _| true)
            .for_each(drop);
    }

    /// The writer never logs this record, but PostgreSQL's own tests do.
    fn copy_database(&mut self, mut reader: ByteReader) -> Result<()> {
        let target = (reader.read_u32()?, reader.read_u32()?);
        let source = (reader.read_u32()?, reader.read_u32()?);
        let mut copies = Pages::new();
        for (&(mut id), page) in &self.pages {
            let relation = &mut id.fork.relation;
            if (relation.database, relation.tablespace) == source {
                (relation.database, relation.tablespace) = target;
                copies.insert(id, page.clone());
                if id.fork.fork == Fork::VisibilityMap {
                    self.incomplete_map_pages.insert(id);
                }
            }
        }
        self.pages.extend(copies);
        Ok(())
    }

    /// Compares all logged pages and all commits with the files of the stopped server.
    pub fn compare_with_files(&self, files: &DataFiles) -> Result<()> {
        let differing_xids: Vec<_> = (self
            .committed_xids
            .symmetric_difference(&files.committed_xids))
        .collect();
        ensure!(
            differing_xids.is_empty(),
            "outcomes of {differing_xids:?} differ"
        );
        let ids: BTreeSet<_> = self.pages.keys().chain(files.pages.keys()).collect();
        for &id in ids {
            let init_fork = id.fork.relation.with_fork(Fork::Init);
            let expected = files.pages.get(&id).map_or(&EMPTY_PAGE, |page| page);
            // The bloom extension does not log the metapage of an init fork.
            let is_bloom_init_page = id.fork == init_fork
                && identify_page(id, expected) == PageType::OtherIndex
                && get_page_lsn(expected) == Lsn::INVALID;
            let is_unlogged = is_bloom_init_page
                || id.fork.fork == Fork::FreeSpaceMap
                || identify_page(id, expected) == PageType::Sequence
                || (id.fork != init_fork && files.forks.contains(&init_fork));
            if !is_unlogged {
                self.compare_page(id, expected, format_args!("at shutdown"))?;
            }
        }
        Ok(())
    }
}

/// The row changes must name exactly the tuples that the change added or gave a deleter.
fn check_row_changes(change: &BlockChange, old_page: &Page, page: &Page) -> Result<()> {
    let (mut inserted_offsets, mut deleted_offsets) = (Vec::new(), Vec::new());
    for row_change in change.list_row_changes()? {
        match row_change {
            RowChange::PageReplaced => return Ok(()),
            RowChange::Delete { offset, .. } => deleted_offsets.push(offset),
            RowChange::Insert { offset, xid, tuple } => {
                let item = get_item(page, offset)?;
                ensure!(
                    TupleBody::parse(item)? == tuple && TupleHeader::read(item)?.xmin == xid,
                    "{row_change:?} differs from the tuple on {}",
                    change.page
                );
                inserted_offsets.push(offset);
            }
        }
    }
    let is_image = change.initializes_page() && inserted_offsets.is_empty();
    for (offset, line_pointer) in list_line_pointers(page) {
        if line_pointer.get_state() != LinePointerState::Normal || is_image {
            continue;
        }
        let header = TupleHeader::read(line_pointer.get_item(page)?)?;
        let old_header = get_line_pointer(old_page, offset)
            .ok()
            .filter(|old| old.get_state() == LinePointerState::Normal)
            .map(|old| TupleHeader::read(old.get_item(old_page)?))
            .transpose()?;
        let has_new_deleter = old_header.is_some_and(|old| {
            let is_deleter = header.infomask & (infomask::XMAX_IS_MULTI | infomask::XMAX_INVALID)
                == 0
                && !header.is_xmax_lock_only();
            let is_freeze = change.get_kind() == ChangeKind::HeapPrune;
            old.xmin != header.xmin || (is_deleter && old.xmax != header.xmax && !is_freeze)
        });
        ensure!(
            old_header.is_none() == inserted_offsets.contains(&offset)
                && (!has_new_deleter || deleted_offsets.contains(&offset)),
            "row changes of {change:?} are wrong about offset number {offset}"
        );
    }
    Ok(())
}
