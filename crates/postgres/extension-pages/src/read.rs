//! Page reads and prefetching.
//!
//! Every request goes through one queue. **Invariant:** a queued response supplies a page only if
//! its LSN is at least the page's written LSN, as looked up after the read began. So a prefetch
//! that predates a write-out, an extension or a truncation is never used.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::c_void;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use lakeshared_storage_client::{
    ClientError, Request, Response, StorageClient, Ticket, release_page_buffers,
};
use lakeshared_types::{BlockNumber, ForkId, Lsn, PAGE_SIZE, Page, PageId};
use pgrx::{pg_guard, pg_sys};

use crate::ffi::{ForkNumber, to_locator};
use crate::read_ahead::{Advice, MAX_WINDOW_BLOCKS, ReadAhead};
use crate::storage::{self, get_page_source};

/// The oldest requests are cancelled to keep the queue below this many pages.
const MAX_QUEUED_PAGES: usize = 2 * MAX_WINDOW_BLOCKS as usize;
const MAX_PAGES_PER_REQUEST: u32 = 32;

thread_local! {
    static QUEUE: RefCell<VecDeque<PageRequest>> = const { RefCell::new(VecDeque::new()) };
    static READ_AHEAD: RefCell<ReadAhead> = RefCell::default();
}

struct PageRequest {
    fork: ForkId,
    blocks: Range<BlockNumber>,
    ticket: Ticket,
    round_trip: i32,
    /// The pages include every change through this LSN.
    lsn: Lsn,
    /// The pages include no change above this LSN.
    max_lsn: Lsn,
    /// The pages serve only snapshots at `max_lsn`.
    resolves_visibility: bool,
    /// The concatenated pages, once they have arrived.
    data: Option<Bytes>,
}

fn find_request(queue: &VecDeque<PageRequest>, page: PageId, written_lsn: Lsn) -> Option<usize> {
    let source = get_page_source();
    let (max_lsn, resolves_visibility) = (source.get_max_lsn(), source.resolves_visibility());
    queue.iter().position(|request| {
        request.blocks.contains(&page.block)
            && request.fork == page.fork
            && request.lsn >= written_lsn
            && request.max_lsn <= max_lsn
            && request.resolves_visibility == resolves_visibility
            && (request.max_lsn == max_lsn || !resolves_visibility)
    })
}

pub fn install_hooks() {
    // SAFETY: the callback is a static function that takes no context.
    unsafe { pg_sys::RegisterXactCallback(Some(cancel_requests), std::ptr::null_mut()) };
}

/// Frees unused prefetches when a transaction ends.
#[pg_guard]
extern "C-unwind" fn cancel_requests(_event: pg_sys::XactEvent::Type, _context: *mut c_void) {
    while let Some(request) = QUEUE.with_borrow_mut(VecDeque::pop_front) {
        storage::use_client(|client| client.cancel_request(request.ticket));
    }
    READ_AHEAD.with_borrow_mut(ReadAhead::clear_chunks);
    release_page_buffers();
}

/// Fills `buffers` with consecutive blocks.
///
/// # Safety
/// Each buffer must be a writable page.
pub unsafe fn read_pages(first_page: PageId, buffers: &[*mut Page]) {
    let fork = first_page.fork;
    let blocks = first_page.block..first_page.block + buffers.len() as u32;
    let written_lsns = look_up_written_lsns(fork, blocks.clone());
    let mut own_tickets = request_missing_pages(fork, &written_lsns);
    start_read_ahead(fork, blocks);
    for (&(block, written_lsn), &buffer) in written_lsns.iter().zip(buffers) {
        let data = receive_page(fork.with_block(block), written_lsn, &mut own_tickets);
        // SAFETY: the caller's guarantee.
        unsafe { (*buffer).copy_from_slice(&data) };
    }
}

/// The value that a query looks up in the first column of an index.
#[derive(Clone, Copy)]
pub struct LookupKey {
    pub index_oid: pg_sys::Oid,
    pub type_oid: pg_sys::Oid,
    pub value: pg_sys::Datum,
}

pub static KEY_PREDICTOR: OnceLock<fn(LookupKey) -> Vec<pg_sys::Datum>> = OnceLock::new();

/// Returns the values that later lookups in the same index will probably have.
pub fn predict_lookup_keys(key: LookupKey) -> Vec<pg_sys::Datum> {
    KEY_PREDICTOR
        .get()
        .map_or(Vec::new(), |predict| predict(key))
}

/// `blocks` must be ascending.
pub fn prefetch_pages(fork: ForkId, blocks: impl Iterator<Item = BlockNumber>) {
    request_missing_pages(fork, &look_up_written_lsns(fork, blocks));
}

fn look_up_written_lsns(
    fork: ForkId,
    blocks: impl Iterator<Item = BlockNumber>,
) -> Vec<(BlockNumber, Lsn)> {
    let source = get_page_source();
    blocks
        .map(|block| (block, source.get_page_lsn(fork.with_block(block))))
        .collect()
}

fn start_read_ahead(fork: ForkId, blocks: Range<BlockNumber>) {
    let stripe_size = storage::get_shard_map().blocks_per_stripe;
    let advice = READ_AHEAD.with_borrow_mut(|read_ahead| {
        read_ahead.record_read(fork, blocks, stripe_size, |skipped| {
            is_requested(fork, skipped)
        })
    });
    follow_advice(fork, advice);
}

/// Records that this process will scan `blocks`, and no block after them.
pub fn start_chunk(fork: ForkId, blocks: Range<BlockNumber>) {
    let blocks = READ_AHEAD.with_borrow_mut(|read_ahead| read_ahead.record_chunk(fork, blocks));
    follow_advice(
        fork,
        Advice {
            blocks,
            stripes: 0..0,
        },
    );
}

fn follow_advice(fork: ForkId, advice: Advice) {
    if advice.blocks.is_empty() && advice.stripes.is_empty() {
        return;
    }
    let stripe_size = storage::get_shard_map().blocks_per_stripe;
    let block_count = get_page_source().get_block_count(fork).unwrap_or(0);
    for index in advice.stripes.start..advice.stripes.end.min(block_count.div_ceil(stripe_size)) {
        storage::use_client(|client| client.prefetch_stripe(fork.with_block(index * stripe_size)));
    }
    let blocks = advice.blocks.start..advice.blocks.end.min(block_count);
    let is_missing = |&block: &BlockNumber| !is_in_shared_buffers(fork.with_block(block));
    prefetch_pages(fork, blocks.filter(is_missing));
}

/// Returns whether a queued request has one of `blocks`.
fn is_requested(fork: ForkId, blocks: Range<BlockNumber>) -> bool {
    QUEUE.with_borrow(|queue| {
        queue.iter().any(|request| {
            request.fork == fork
                && request.blocks.start.max(blocks.start) < request.blocks.end.min(blocks.end)
        })
    })
}

fn is_in_shared_buffers(page: PageId) -> bool {
    let locator = to_locator(page.fork.relation);
    let mut tag = pg_sys::BufferTag {
        spcOid: locator.spcOid,
        dbOid: locator.dbOid,
        relNumber: locator.relNumber,
        forkNum: page.fork.fork as ForkNumber,
        blockNum: page.block,
    };
    get_page_source().set_buffer_version(&mut tag);
    // SAFETY: the lookup runs under its partition's lock, and no reader holds such a lock.
    unsafe {
        let hash = pg_sys::BufTableHashCode(&mut tag);
        let lock = pg_sys::BufMappingPartitionLock(hash);
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_SHARED);
        let buffer_index = pg_sys::BufTableLookup(&mut tag, hash);
        pg_sys::LWLockRelease(lock);
        buffer_index >= 0
    }
}

/// Requests the pages that no queued request supplies, and returns the new tickets.
fn request_missing_pages(fork: ForkId, written_lsns: &[(BlockNumber, Lsn)]) -> Vec<Ticket> {
    let blocks_per_stripe = storage::get_shard_map().blocks_per_stripe;
    let mut runs: Vec<(Range<BlockNumber>, Lsn)> = Vec::new();
    for &(block, written_lsn) in written_lsns {
        let page = fork.with_block(block);
        if QUEUE.with_borrow(|queue| find_request(queue, page, written_lsn).is_some()) {
            continue;
        }
        match runs.last_mut() {
            Some((run, run_lsn))
                if run.end == block
                    && block - run.start < MAX_PAGES_PER_REQUEST
                    && !block.is_multiple_of(blocks_per_stripe) =>
            {
                run.end += 1;
                *run_lsn = written_lsn.max(*run_lsn);
            }
            _ => runs.push((block..block + 1, written_lsn)),
        }
    }
    let tickets = (runs.into_iter())
        .map(|(blocks, written_lsn)| enqueue_request(fork, blocks, written_lsn))
        .collect();
    storage::use_client(StorageClient::flush_requests);
    tickets
}

fn enqueue_request(fork: ForkId, blocks: Range<BlockNumber>, written_lsn: Lsn) -> Ticket {
    let position = get_page_source().prepare_read_position(written_lsn);
    let first_page = fork.with_block(blocks.start);
    let page_count = blocks.len();
    storage::use_client(|client| {
        QUEUE.with_borrow_mut(|queue| {
            let mut queued_count: usize = queue.iter().map(|request| request.blocks.len()).sum();
            while queued_count + page_count > MAX_QUEUED_PAGES
                && let Some(oldest) = queue.pop_front()
            {
                queued_count -= oldest.blocks.len();
                client.cancel_request(oldest.ticket);
            }
            let request = Request::Pages {
                first_page,
                page_count: page_count as u32,
                position,
            };
            let shard = client.get_shard_layout().get_page_shard(first_page);
            let ticket = client.enqueue_request(shard, request);
            queue.push_back(PageRequest {
                fork,
                blocks,
                ticket,
                round_trip: storage::get_next_round_trip(),
                lsn: position.min_lsn,
                max_lsn: position.max_lsn,
                resolves_visibility: position.resolves_visibility,
                data: None,
            });
            ticket
        })
    })
}

/// Waits for the page. Only a failure of one of `own_tickets` is an error: a prefetch can fail
/// because the fork had shrunk, and is then repeated.
fn receive_page(page: PageId, written_lsn: Lsn, own_tickets: &mut Vec<Ticket>) -> Bytes {
    loop {
        match QUEUE.with_borrow_mut(|queue| take_page(queue, page, written_lsn)) {
            PageStatus::Received(data) => return data,
            PageStatus::Requested(ticket, round_trip) => {
                let result = storage::wait_for_response(ticket, round_trip);
                let result = QUEUE.with_borrow_mut(|queue| store_result(queue, ticket, result));
                if let Err(error) = result
                    && own_tickets.contains(&ticket)
                    && !storage::is_position_expired(&error)
                {
                    storage::raise_read_error(page, &error);
                }
            }
            PageStatus::Missing => {
                let written_lsns = [(page.block, written_lsn)];
                own_tickets.extend(request_missing_pages(page.fork, &written_lsns));
            }
        }
    }
}

enum PageStatus {
    Missing,
    Requested(Ticket, i32),
    Received(Bytes),
}

/// Removes a request from the queue when its last page is taken.
fn take_page(queue: &mut VecDeque<PageRequest>, page: PageId, written_lsn: Lsn) -> PageStatus {
    let Some(index) = find_request(queue, page, written_lsn) else {
        return PageStatus::Missing;
    };
    let request = &queue[index];
    let Some(data) = &request.data else {
        return PageStatus::Requested(request.ticket, request.round_trip);
    };
    let start = (page.block - request.blocks.start) as usize * PAGE_SIZE;
    let data = data.slice(start..start + PAGE_SIZE);
    if page.block + 1 == request.blocks.end {
        queue.remove(index);
    }
    PageStatus::Received(data)
}

/// Removes the request from the queue if it failed.
fn store_result(
    queue: &mut VecDeque<PageRequest>,
    ticket: Ticket,
    result: Result<Response, ClientError>,
) -> Result<(), ClientError> {
    let index = queue.iter().position(|request| request.ticket == ticket);
    let index = index.ok_or(ClientError::UnknownTicket)?;
    let request = &mut queue[index];
    match result {
        Ok(Response::Pages { lsn, data })
            if lsn >= request.lsn && data.len() == request.blocks.len() * PAGE_SIZE =>
        {
            request.lsn = lsn;
            request.data = Some(data);
            Ok(())
        }
        result => {
            queue.remove(index);
            Err(result.err().unwrap_or(ClientError::UnexpectedResponse))
        }
    }
}
