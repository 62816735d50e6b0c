//! The scheduling of one client's requests.
//!
//! The connection's thread answers what is quick. Downloads and bulk reads run on pools and are
//! answered out of order, so no request waits behind them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_lock::Semaphore;
use lakeshared_lake::ReadMode;
use lakeshared_net::{Connection, NetError, Sender};
use lakeshared_storage_client::{
    MIN_BULK_PAGE_COUNT, Request, RequestFrame, Response, ResponseFrame, StorageError,
};
use parking_lot::Mutex;

use crate::context::Prefetch;
use crate::node::Node;
use crate::read::PageRead;
use crate::read_pool::{ReadResult, ReadTask};
use crate::server::{begin_page_read, finish_page_read, get_progress, handle_request};
use crate::shard::Shard;

const MAX_DEFERRED_BYTES: usize = 128 << 10;
const MAX_POOLED_READS_PER_CONNECTION: usize = 64;
/// A bulk read of this many pages costs about as much as a read of one page.
const BULK_PAGES_PER_HEAT: f64 = 8.0;
const LOW_PRIORITY_HEAT_FACTOR: f64 = 0.25;

struct PooledRead {
    shard: Arc<Shard>,
    read: PageRead,
}

impl ReadTask for PooledRead {
    fn read_pages(&self, mode: ReadMode) -> ReadResult {
        finish_page_read(&self.shard, &self.read, mode)
    }

    fn record_miss(&self) {
        let (context, read) = (&self.shard.context, &self.read);
        context.remote_read_count.fetch_add(1, Ordering::Relaxed);
        if read.blocks.len() >= MIN_BULK_PAGE_COUNT as usize {
            context.request_prefetch(Prefetch::Stripe(read.stripe, read.lsn));
        }
    }
}

struct Client<'a> {
    node: &'a Node,
    sender: Arc<Mutex<Sender>>,
    pool_permits: Arc<Semaphore>,
}

pub(crate) fn serve_client(node: &Node, connection: Connection) -> Result<(), NetError> {
    let mut receiver = connection.receiver;
    let client = Client {
        node,
        sender: Arc::new(Mutex::new(connection.sender)),
        pool_permits: Semaphore::new(MAX_POOLED_READS_PER_CONNECTION).into(),
    };
    let mut frame: RequestFrame = receiver.receive()?;
    let mut deferred_bytes = 0;
    loop {
        if let Some(result) = client.start_request(&frame).transpose() {
            let mut sender = client.sender.lock();
            sender.enqueue(&ResponseFrame {
                id: frame.id,
                result,
            })?;
            deferred_bytes = sender.get_unsent_byte_count();
        }
        let next_frame: Option<RequestFrame> = receiver.take_buffered()?;
        let can_defer = deferred_bytes < MAX_DEFERRED_BYTES
            && next_frame
                .as_ref()
                .is_some_and(|next| client.is_request_quick(next));
        if !can_defer && std::mem::take(&mut deferred_bytes) > 0 {
            client.sender.lock().flush()?;
        }
        frame = next_frame.map_or_else(|| receiver.receive(), Ok)?;
    }
}

impl Client<'_> {
    /// Returns whether `frame` reads pages at an applied LSN. Its response can then share a system
    /// call with the previous one.
    fn is_request_quick(&self, frame: &RequestFrame) -> bool {
        matches!((&frame.request, self.node.get_shard(frame.shard)),
            (Request::Pages { position, .. }, Ok(shard)) if position.min_lsn <= shard.get_applied_lsn())
    }

    /// Returns `None` if a pool sends the response.
    fn start_request(&self, frame: &RequestFrame) -> Result<Option<Response>, StorageError> {
        if frame.request == Request::Progress {
            let shards = self.node.list_shards();
            return Ok(Some(Response::Progress(
                shards.iter().map(|shard| get_progress(shard)).collect(),
            )));
        }
        let shard = self.node.get_shard(frame.shard)?;
        if let Request::Pages { position, .. } | Request::ForkSize { position, .. } = frame.request
            && !frame.may_download
            && shard.should_defer_to_peer(position.min_lsn)
        {
            return Err(StorageError::NotCached);
        }
        let Request::Pages {
            first_page,
            page_count,
            position,
        } = frame.request
        else {
            return handle_request(&shard, &frame.request).map(Some);
        };
        let read = begin_page_read(&shard, first_page, page_count, position)?;
        let &RequestFrame {
            id,
            may_download,
            is_low_priority,
            ..
        } = frame;
        if !may_download && !read.is_archived() {
            let factor = if is_low_priority {
                LOW_PRIORITY_HEAT_FACTOR
            } else {
                1.0
            };
            shard.add_heat(
                read.stripe,
                factor * (f64::from(page_count) / BULK_PAGES_PER_HEAT).max(1.0),
            );
        }
        if page_count < MIN_BULK_PAGE_COUNT {
            match finish_page_read(&shard, &read, ReadMode::CacheOnly) {
                Err(StorageError::NotCached) if may_download => {}
                result => return result.map(Some),
            }
        }
        let pool = &self.node.read_pools[usize::from(is_low_priority)];
        let (permit, sender) = (
            self.pool_permits.acquire_arc_blocking(),
            self.sender.clone(),
        );
        let send_result = move |result| {
            // The connection's thread notices a broken connection.
            let _ = sender.lock().send(&ResponseFrame { id, result });
            drop(permit);
        };
        let read = PooledRead { shard, read };
        match page_count < MIN_BULK_PAGE_COUNT {
            true => pool.start_download(read, send_result),
            false => pool.start_bulk_read(read, may_download, send_result),
        }
        Ok(None)
    }
}
