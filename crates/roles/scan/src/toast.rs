//! Reads TOAST values from storage nodes, for the rows whose content an expression needs.
//!
//! A scan appends a [`Location`] to each TOAST pointer, so that any later operator on any node can
//! read the value.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_columnar::{Column, DatumList, Interpretation};
use lakeshared_config::ClusterConfig;
use lakeshared_engine::{DeferredColumns, Morsel, Result};
use lakeshared_expression::services::ToastService;
use lakeshared_pgformat::btree::{METAPAGE_BLOCK, read_root_block};
use lakeshared_pgformat::toast::{ChunkAssembler, search_index_page};
use lakeshared_pgformat::varlena::{EXTERNAL_POINTER_SIZE, Varlena, is_external};
use lakeshared_plan::{ScanError, ToastRelations, UNREADABLE_TOAST_REASON};
use lakeshared_scheduler::{check_current_query, run_blocking};
use lakeshared_storage_client::{ReadPosition, StorageClient};
use lakeshared_types::{BlockNumber, Fork, Lsn, Page, PageId, RelationId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::storage_probe::StorageProbe;

/// A read is repeated after this time, unless its query was cancelled.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CACHED_PAGE_COUNT: usize = 4096;
/// A miss reads up to this many consecutive pages of the value.
const MAX_READ_PAGE_COUNT: usize = 32;
/// The chunks of a 1 GiB value fill about 1,500 leaves. More pages than this mean a cycle.
const MAX_INDEX_PAGE_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Location {
    relations: ToastRelations,
    lsn: Lsn,
}

/// Makes the TOAST pointers in `morsels` readable.
pub fn locate_toast_pointers(morsels: &mut [Morsel], relations: Option<ToastRelations>, lsn: Lsn) {
    let Some(relations) = relations else { return };
    for morsel in morsels
        .iter_mut()
        .filter(|morsel| morsel.may_have_external_datums())
    {
        let suffix =
            postcard::to_stdvec(&Location { relations, lsn }).expect("a location can be encoded");
        morsel.deferred = Some(Arc::new(LocatedColumns {
            morsel: morsel.clone(),
            suffix,
        }));
        morsel.columns.clear();
    }
}

#[derive(Debug)]
struct LocatedColumns {
    morsel: Morsel,
    suffix: Vec<u8>,
}

impl DeferredColumns for LocatedColumns {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>> {
        let add_locations = |column: &Arc<Column>| match column.get_interpretation() {
            Interpretation::Datums(datums) if column.has_external_datums() => {
                let mut located_datums = DatumList::default();
                for datum in datums.iter() {
                    located_datums.push_with(|bytes| {
                        bytes.extend_from_slice(datum);
                        if is_external(datum) {
                            bytes.extend_from_slice(&self.suffix);
                        }
                    });
                }
                Arc::new(Column::from_parts(
                    column.get_class(),
                    column.get_row_count(),
                    column.get_bounds(),
                    column.get_codes().clone(),
                    column.get_validity().cloned(),
                    Interpretation::Datums(Arc::new(located_datums)),
                    true,
                ))
            }
            _ => column.clone(),
        };
        Ok(self
            .morsel
            .load()?
            .columns
            .iter()
            .map(add_locations)
            .collect())
    }

    fn may_have_external_datums(&self) -> bool {
        true
    }
}

pub struct ToastReader {
    config: ClusterConfig,
    probe: Arc<StorageProbe>,
    idle_clients: Mutex<Vec<StorageClient>>,
    pages: Cache<(PageId, Lsn), Arc<Page>>,
}

impl ToastReader {
    pub fn new(config: &ClusterConfig, probe: Arc<StorageProbe>) -> ToastReader {
        ToastReader {
            config: config.clone(),
            probe,
            idle_clients: Mutex::default(),
            pages: Cache::new(CACHED_PAGE_COUNT),
        }
    }

    /// Returns the page at `block`. A miss caches `page_count` pages from there on.
    fn read_page(
        &self,
        relation: RelationId,
        lsn: Lsn,
        block: BlockNumber,
        page_count: usize,
    ) -> Result<Arc<Page>> {
        let get_key = |block| (relation.with_fork(Fork::Main).with_block(block), lsn);
        if let Some(page) = self.pages.get(&get_key(block)) {
            return Ok(page);
        }
        let idle_client = self.idle_clients.lock().pop();
        let mut client = idle_client.unwrap_or_else(|| StorageClient::new(&self.config));
        let mut pages: Vec<Page> = vec![[0; _]; page_count];
        let mut targets: Vec<&mut Page> = pages.iter_mut().collect();
        let deadline = Instant::now() + self.config.storage.request_timeout;
        client.set_low_priority(true);
        client.set_timeout(ATTEMPT_TIMEOUT);
        let shard = client.get_shard_layout().get_page_shard(get_key(block).0);
        loop {
            check_current_query()?;
            if let Some(problem) = self.probe.find_problem(Some(shard)) {
                return Err(ScanError::Unavailable(problem));
            }
            let start_time = Instant::now();
            match run_blocking(|| {
                client.read_pages(
                    get_key(block).0,
                    &mut targets,
                    ReadPosition::exactly_at(lsn),
                    &mut || {},
                )
            }) {
                Err(_) if start_time.elapsed() >= ATTEMPT_TIMEOUT && start_time < deadline => {
                    run_blocking(|| self.probe.probe_shard(&mut client, shard))
                }
                result => break result.map_err(create_refusal)?,
            }
        }
        self.idle_clients.lock().push(client);
        for (block, page) in (block..).zip(&pages) {
            self.pages.insert(get_key(block), Arc::new(*page));
        }
        Ok(Arc::new(pages[0]))
    }
}

impl ToastService for ToastReader {
    fn read_payload(&self, datum: &[u8]) -> Result<Vec<u8>> {
        let Ok(Varlena::External(pointer)) = Varlena::parse(datum) else {
            return Err(create_refusal("its pointer is malformed"));
        };
        let Location { relations, lsn } =
            postcard::from_bytes(&datum[EXTERNAL_POINTER_SIZE..]).map_err(create_refusal)?;
        let read_index_page = |block| self.read_page(relations.index, lsn, block, 1);
        let mut next_block =
            read_root_block(&*read_index_page(METAPAGE_BLOCK)?).map_err(create_refusal)?;
        let mut addresses = Vec::new();
        for _ in 0..MAX_INDEX_PAGE_COUNT {
            let Some(block) = next_block else { break };
            next_block =
                search_index_page(&*read_index_page(block)?, pointer.value_id, &mut addresses)
                    .map_err(create_refusal)?;
        }
        let mut assembler = ChunkAssembler::new(pointer);
        for (index, address) in addresses.iter().enumerate() {
            let blocks = addresses[index..]
                .chunk_by(|left, right| left.block == right.block)
                .map(|chunks| chunks[0].block);
            let consecutive_blocks = blocks
                .zip(address.block..)
                .take_while(|(block, expected)| block == expected);
            let page = self.read_page(
                relations.table,
                lsn,
                address.block,
                consecutive_blocks.take(MAX_READ_PAGE_COUNT).count(),
            )?;
            assembler
                .add_chunk(&page, address.offset)
                .map_err(create_refusal)?;
        }
        assembler.finish_payload().map_err(create_refusal)
    }
}

fn create_refusal(cause: impl std::fmt::Display) -> ScanError {
    ScanError::Refused(format!("{UNREADABLE_TOAST_REASON}: {cause}"))
}
