//! Typed requests. The blocking ones take `check_interrupts`, which can unwind or jump out.

use std::time::Duration;

use bytes::Bytes;
use lakeshared_config::Role;
use lakeshared_pgstate::{StateAssembler, StateError, SystemState};
use lakeshared_types::{BlockNumber, ForkId, Lsn, PAGE_SIZE, Page, PageId, ShardId, ShardLayout};

use crate::{
    BackupCursor, ClientError, MAX_PAGES_PER_REQUEST, ReadPosition, Request, Response, ShardStatus,
    StorageClient, Ticket,
};

const BACKUP_SHARD: ShardId = ShardId(0);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl StorageClient {
    /// Returns how many pages from `first_page` on fit in one request.
    pub fn get_max_page_count(&self, first_page: PageId) -> u32 {
        let stripe = self.config.shard_map.get_stripe(first_page);
        let stripe_end = self.config.shard_map.get_block_range(stripe).end;
        (stripe_end - first_page.block).clamp(1, MAX_PAGES_PER_REQUEST)
    }

    /// Requests pages without waiting. `page_count` is at most [`Self::get_max_page_count`].
    pub fn send_page_request(
        &mut self,
        first_page: PageId,
        page_count: u32,
        position: ReadPosition,
    ) -> Ticket {
        let request = Request::Pages {
            first_page,
            page_count,
            position,
        };
        self.send_request(self.layout.get_page_shard(first_page), request)
    }

    /// Asks the node that would serve `page` to fetch its stripe's files. Nothing awaits the answer.
    pub fn prefetch_stripe(&mut self, page: PageId) {
        let shard = self.layout.get_page_shard(page);
        let ticket = self.send_request(shard, Request::PrefetchStripe { page });
        self.cancel_request(ticket);
    }

    /// Returns the concatenated pages of a ticket from [`Self::send_page_request`].
    pub fn wait_for_pages(
        &mut self,
        ticket: Ticket,
        check_interrupts: &mut dyn FnMut(),
    ) -> Result<Bytes, ClientError> {
        match self.wait_for_response(ticket, check_interrupts)? {
            Response::Pages { data, .. } => Ok(data),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Fills `pages` with consecutive blocks, which can span stripes.
    pub fn read_pages(
        &mut self,
        first_page: PageId,
        pages: &mut [&mut Page],
        position: ReadPosition,
        check_interrupts: &mut dyn FnMut(),
    ) -> Result<(), ClientError> {
        self.cancel_abandoned_call();
        let mut ranges = Vec::new();
        let mut start = 0;
        while start < pages.len() {
            let block = first_page.block.saturating_add(start as u32);
            let page = first_page.fork.with_block(block);
            let page_count = (self.get_max_page_count(page) as usize).min(pages.len() - start);
            let ticket = self.send_page_request(page, page_count as u32, position);
            self.call_tickets.push(ticket);
            ranges.push((ticket, start..start + page_count));
            start += page_count;
        }
        for (ticket, range) in ranges {
            let data = self.wait_for_pages(ticket, check_interrupts)?;
            if data.len() != range.len() * PAGE_SIZE {
                return Err(ClientError::UnexpectedResponse);
            }
            for (page, source) in pages[range].iter_mut().zip(data.chunks_exact(PAGE_SIZE)) {
                page.copy_from_slice(source);
            }
        }
        Ok(())
    }

    /// Returns the block count, or `None` if the fork does not exist.
    pub fn get_fork_size(
        &mut self,
        fork: ForkId,
        position: ReadPosition,
        check_interrupts: &mut dyn FnMut(),
    ) -> Result<Option<BlockNumber>, ClientError> {
        let shard = self.layout.get_page_shard(fork.with_block(0));
        let request = Request::ForkSize { fork, position };
        match self.call_shard(shard, request, check_interrupts)? {
            Response::ForkSize(block_count) => Ok(block_count),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns the system state at `lsn`, which must be the end of the committed log.
    pub fn fetch_base_backup(&mut self, lsn: Lsn) -> Result<SystemState, ClientError> {
        Ok(self.fetch_backup_parts(ReadPosition::exactly_at(lsn))?.0)
    }

    /// Returns the system state at or after the LSN of the most advanced follower. The WAL
    /// after a partitioned follower's LSN can be trimmed. The second value is the concatenated
    /// `encoded_terms` of the parts.
    pub fn fetch_latest_base_backup(&mut self) -> Result<(SystemState, Vec<u8>), ClientError> {
        let placement = self.config.get_placement();
        let mut min_lsn = Lsn::INVALID;
        for node in placement.list_shard_followers(Role::Storage, BACKUP_SHARD) {
            let mut client = StorageClient::for_node(&self.config, &node.name);
            client.set_timeout(STATUS_TIMEOUT);
            if let Ok(status) = client.get_shard_status(BACKUP_SHARD) {
                min_lsn = min_lsn.max(status.applied_lsn).max(status.covered_lsn);
            }
        }
        self.fetch_backup_parts(ReadPosition::at_or_after(min_lsn))
    }

    /// The timeout applies to each part.
    fn fetch_backup_parts(
        &mut self,
        mut position: ReadPosition,
    ) -> Result<(SystemState, Vec<u8>), ClientError> {
        let mut backup_terms = Vec::new();
        let convert_error = |error: StateError| ClientError::InvalidBackup(error.to_string());
        let (mut assembler, mut pending_cursor) =
            (StateAssembler::default(), Some(BackupCursor::default()));
        while let Some(cursor) = pending_cursor {
            let request = Request::BaseBackup { position, cursor };
            let Response::BaseBackup {
                lsn,
                data,
                encoded_terms,
                next_cursor,
            } = self.call_shard(BACKUP_SHARD, request, &mut || {})?
            else {
                return Err(ClientError::UnexpectedResponse);
            };
            assembler.add_backup_part(&data).map_err(convert_error)?;
            backup_terms.extend(encoded_terms);
            (position, pending_cursor) = (ReadPosition::exactly_at(lsn), next_cursor);
        }
        Ok((
            assembler.finish_state(None).map_err(convert_error)?,
            backup_terms,
        ))
    }

    pub fn get_shard_status(&mut self, shard: ShardId) -> Result<ShardStatus, ClientError> {
        match self.call_shard(shard, Request::Status, &mut || {})? {
            Response::Status(status) => Ok(status),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// See [`Request::ProbeWrites`]. The node must have loaded `shard`.
    pub fn probe_writes(&mut self, shard: ShardId) -> Result<(), ClientError> {
        match self.call_shard(shard, Request::ProbeWrites, &mut || {})? {
            Response::Writable => Ok(()),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns once every shard's manifest covers `lsn`. With `image_all_stripes`, every change at
    /// or below `lsn` is also in an image.
    pub fn flush_shards(&mut self, lsn: Lsn, image_all_stripes: bool) -> Result<(), ClientError> {
        let result = self.flush_shards_while(lsn, image_all_stripes, &mut || true);
        result.map(drop)
    }

    /// Like [`Self::flush_shards`], but returns false once `should_continue` does. That runs every few milliseconds.
    pub fn flush_shards_while(
        &mut self,
        lsn: Lsn,
        image_all_stripes: bool,
        should_continue: &mut dyn FnMut() -> bool,
    ) -> Result<bool, ClientError> {
        let mut flushed_layout = None;
        while flushed_layout.replace(self.layout) != Some(self.layout) {
            if !self.flush_layout_while(self.layout, lsn, image_all_stripes, should_continue)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Like [`Self::flush_shards`], for the serving or the next `layout`.
    pub fn flush_layout(
        &mut self,
        layout: ShardLayout,
        lsn: Lsn,
        image_all_stripes: bool,
    ) -> Result<(), ClientError> {
        let result = self.flush_layout_while(layout, lsn, image_all_stripes, &mut || true);
        result.map(drop)
    }

    fn flush_layout_while(
        &mut self,
        layout: ShardLayout,
        lsn: Lsn,
        image_all_stripes: bool,
        should_continue: &mut dyn FnMut() -> bool,
    ) -> Result<bool, ClientError> {
        self.cancel_abandoned_call();
        for shard in layout.list_shards() {
            let request = Request::Flush {
                lsn,
                image_all_stripes,
            };
            let ticket = self.send_request(shard, request);
            self.call_tickets.push(ticket);
        }
        for ticket in self.call_tickets.clone() {
            loop {
                match self.poll_response(ticket, Duration::MAX).transpose()? {
                    Some(Response::Flushed) => break,
                    Some(_) => return Err(ClientError::UnexpectedResponse),
                    None if should_continue() => {}
                    None => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    fn call_shard(
        &mut self,
        shard: ShardId,
        request: Request,
        check_interrupts: &mut dyn FnMut(),
    ) -> Result<Response, ClientError> {
        self.cancel_abandoned_call();
        let ticket = self.send_request(shard, request);
        self.call_tickets.push(ticket);
        self.wait_for_response(ticket, check_interrupts)
    }

    fn cancel_abandoned_call(&mut self) {
        while let Some(ticket) = self.call_tickets.pop() {
            self.cancel_request(ticket);
        }
    }
}
