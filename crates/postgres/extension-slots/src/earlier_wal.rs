//! Reads the WAL of earlier writers from the log nodes, because `pg_wal` starts with this term.

use std::cell::Cell;
use std::ffi::{c_char, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use lakeshared_config::ClusterConfig;
use lakeshared_extension_commit::{get_term_start_lsn, precedes_first_term, wait_for_lease};
use lakeshared_log_client::{Subscription, SubscriptionError, SubscriptionOptions};
use lakeshared_pgformat::wal::{
    WAL_PAGE_SIZE, WAL_SEGMENT_SIZE, encode_page_header, get_segment_file_name,
};
use lakeshared_types::Lsn;
use pgrx::prelude::*;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

static CONFIG: OnceLock<&'static ClusterConfig> = OnceLock::new();

thread_local! {
    /// A read takes the value out, so an error drops it and closes its connection.
    static READER: Cell<LogReader> = Cell::default();
}

unsafe extern "C" {
    static mut am_walsender: bool;
}

pub(crate) fn configure_reader(config: &'static ClusterConfig) {
    CONFIG.get_or_init(|| config);
    // SAFETY: the callback has the required signature and ignores its argument.
    unsafe { pg_sys::RegisterXactCallback(Some(close_subscription), std::ptr::null_mut()) };
}

/// A WAL sender keeps its subscription, because it runs a transaction for each one that it decodes.
extern "C-unwind" fn close_subscription(_event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    // SAFETY: only this thread uses the variable.
    if !unsafe { am_walsender } {
        READER.set(LogReader {
            subscription: None,
            ..READER.take()
        });
    }
}

/// Fills `buffer` with the requested WAL that precedes this term, and returns its length.
#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn read_earlier_wal(
    buffer: *mut c_char,
    start_lsn: pg_sys::XLogRecPtr,
    byte_count: usize,
    record_lsn: pg_sys::XLogRecPtr,
) -> usize {
    let range = Lsn(start_lsn)..get_term_start_lsn().min(Lsn(start_lsn) + byte_count as u64);
    // For a record of this term, PostgreSQL needs only page headers from that range, and `pg_wal`
    // has them. A reader of two-phase state holds a lock, so it must not wait for the log nodes.
    if range.is_empty() || Lsn(record_lsn) >= get_term_start_lsn() {
        return 0;
    }
    let mut reader = READER.take();
    // SAFETY: only this thread uses the variable.
    let is_physical_stream = unsafe { am_walsender } && Lsn(record_lsn) == Lsn::INVALID;
    let wal = reader.read_range(range, is_physical_stream);
    let copied_byte_count = wal.len();
    // SAFETY: `buffer` has room for `byte_count` bytes, and `wal` is no longer than that.
    unsafe { std::ptr::copy_nonoverlapping(wal.as_ptr(), buffer.cast(), copied_byte_count) };
    READER.set(reader);
    copied_byte_count
}

#[derive(Default)]
struct LogReader {
    /// The LSN of the first byte of `buffer`.
    start_lsn: Lsn,
    buffer: BytesMut,
    /// Continues at the end of `buffer`.
    subscription: Option<Subscription>,
    /// The log is known to have no WAL below this LSN.
    log_start_lsn: Lsn,
}

impl LogReader {
    fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.buffer.len() as u64
    }

    fn read_range(&mut self, range: Range<Lsn>, is_physical_stream: bool) -> &[u8] {
        if (self.start_lsn..=self.get_end_lsn()).contains(&range.start) {
            (self.buffer).advance(range.start.bytes_since(self.start_lsn) as usize);
        } else {
            self.buffer.clear();
            self.subscription = None;
        }
        self.start_lsn = range.start;
        while self.get_end_lsn() < range.end {
            check_for_interrupts!();
            if self.get_end_lsn() < self.log_start_lsn {
                self.append_empty_pages(range.end.min(self.log_start_lsn), is_physical_stream);
            } else {
                self.receive_batch();
            }
        }
        if self.get_end_lsn() >= get_term_start_lsn() {
            self.subscription = None;
        }
        &self.buffer[..range.end.bytes_since(range.start) as usize]
    }

    fn receive_batch(&mut self) {
        let config = CONFIG.get().expect("configure_reader has run");
        let (lsn, options) = (self.get_end_lsn(), SubscriptionOptions::default());
        let subscription =
            (self.subscription).get_or_insert_with(|| Subscription::new(config, lsn, options));
        match subscription.receive_batch(INTERRUPT_CHECK_INTERVAL) {
            Ok(Some(batch)) => self.buffer.extend_from_slice(&batch.bytes),
            // Without an error, the consumer would not look for a newer writer.
            Ok(None) => wait_for_lease(),
            Err(SubscriptionError::Trimmed { log_start_lsn, .. }) => {
                self.subscription = None;
                self.log_start_lsn = log_start_lsn.min(get_term_start_lsn());
            }
        }
    }

    /// PostgreSQL verifies the headers of a record's page and of its segment's first page, which
    /// can precede the log. A physical consumer stores the pages, possibly over its only copy, so it
    /// gets them only where no WAL ever was. Any other read below the log's start is an error.
    fn append_empty_pages(&mut self, end_lsn: Lsn, is_physical_stream: bool) {
        let (lsn, log_start_lsn) = (self.get_end_lsn(), self.log_start_lsn);
        let is_wal_needed = match is_physical_stream {
            true => !precedes_first_term(Lsn(end_lsn.0 - 1)),
            false => get_restart_lsn().is_some_and(|restart_lsn| restart_lsn < log_start_lsn),
        };
        if is_wal_needed || lsn.0 / WAL_SEGMENT_SIZE != log_start_lsn.0 / WAL_SEGMENT_SIZE {
            let name = get_segment_file_name(lsn);
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_UNDEFINED_FILE,
                format!("requested WAL segment {name} has already been removed"),
                format!("The WAL at {lsn} was requested, but the log starts at {log_start_lsn}.")
            );
        }
        // SAFETY: the function only reads shared memory.
        let system_identifier = unsafe { pg_sys::GetSystemIdentifier() };
        while self.get_end_lsn() < end_lsn {
            let offset = self.get_end_lsn().0 % WAL_PAGE_SIZE;
            let page_lsn = Lsn(self.get_end_lsn().0 - offset);
            let mut page = encode_page_header(page_lsn, system_identifier, 0);
            page.resize(end_lsn.bytes_since(page_lsn).min(WAL_PAGE_SIZE) as usize, 0);
            self.buffer.extend_from_slice(&page[offset as usize..]);
        }
    }
}

/// Returns the `restart_lsn` of the slot that this process has acquired.
fn get_restart_lsn() -> Option<Lsn> {
    // SAFETY: the slot is in shared memory, and only the process that owns it changes this field.
    let lsn = unsafe {
        let slot = pg_sys::MyReplicationSlot;
        (!slot.is_null()).then(|| Lsn((*slot).data.restart_lsn))
    };
    lsn.filter(|&lsn| lsn != Lsn::INVALID)
}
