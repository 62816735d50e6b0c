//! This process's connections to storage nodes.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use lakeshared_config::ClusterConfig;
use lakeshared_storage_client::{
    ClientError, ReadPosition, Request, Response, StorageClient, StorageError, Ticket,
};
use lakeshared_types::{BlockNumber, ForkId, Lsn, ShardId, ShardMap};
use pgrx::{GucSetting, PgSqlErrorCode, ereport, pg_sys};

use crate::ffi::TerminationRequested;
use crate::source::PageSource;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A wait under a buffer lock can be canceled once it has lasted this long.
const MIN_LOCKED_WAIT: Duration = Duration::from_secs(1);

/// The longest chain of requests of this process in which each followed the previous response.
pub static ROUND_TRIP_COUNT: GucSetting<i32> = GucSetting::<i32>::new(0);
static CLUSTER_CONFIG: OnceLock<&'static ClusterConfig> = OnceLock::new();
static PAGE_SOURCE: OnceLock<&'static dyn PageSource> = OnceLock::new();

thread_local! {
    /// The postmaster never uses the client, so no process inherits a connection.
    static CLIENT: RefCell<StorageClient> = RefCell::new(create_client());
    static RESERVED_DESCRIPTOR_COUNT: Cell<usize> = const { Cell::new(0) };
    /// The request of the current [`call_shard`]. An error can leave it behind.
    static CALL_TICKET: Cell<Option<Ticket>> = const { Cell::new(None) };
    static IS_WAITING: Cell<bool> = const { Cell::new(false) };
}

fn create_client() -> StorageClient {
    let mut client = StorageClient::new(get_cluster_config());
    client.set_low_priority(!get_page_source().is_writer());
    client
}

pub fn configure_client(config: &'static ClusterConfig, source: &'static dyn PageSource) {
    CLUSTER_CONFIG.get_or_init(|| config);
    PAGE_SOURCE.get_or_init(|| source);
}

pub fn get_page_source() -> &'static dyn PageSource {
    *PAGE_SOURCE.get().expect("the hooks are installed")
}

fn get_cluster_config() -> &'static ClusterConfig {
    CLUSTER_CONFIG.get().expect("the hooks are installed")
}

pub fn get_shard_map() -> ShardMap {
    get_cluster_config().shard_map
}

/// `operation` must not call PostgreSQL.
pub fn use_client<T>(operation: impl FnOnce(&mut StorageClient) -> T) -> T {
    let (result, node_count) =
        CLIENT.with_borrow_mut(|client| (operation(client), client.get_node_count()));
    reserve_file_descriptors(node_count);
    result
}

/// Keeps one descriptor reserved for each storage node, as nodes are added and removed.
fn reserve_file_descriptors(node_count: usize) {
    let reserved_count = RESERVED_DESCRIPTOR_COUNT.replace(node_count);
    // SAFETY: both functions adjust this process's accounting, and at most close cached files.
    unsafe {
        (reserved_count..node_count).for_each(|_| pg_sys::ReserveExternalFD());
        (node_count..reserved_count).for_each(|_| pg_sys::ReleaseExternalFD());
    }
}

/// Returns the number of the round trip that a request sent now belongs to.
pub fn get_next_round_trip() -> i32 {
    ROUND_TRIP_COUNT.get().saturating_add(1)
}

/// Processes interrupts while it waits, unless the caller holds them off. `round_trip` is the result
/// of [`get_next_round_trip`] when the request was sent.
pub fn wait_for_response(ticket: Ticket, round_trip: i32) -> Result<Response, ClientError> {
    // SAFETY: PostgreSQL only reads an internal setting, and only on this thread.
    unsafe { *ROUND_TRIP_COUNT.as_ptr() = round_trip.max(ROUND_TRIP_COUNT.get()) };
    let mut first_check_time = None;
    loop {
        set_wait_event(pg_sys::WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
        let result = use_client(|client| client.poll_response(ticket, INTERRUPT_CHECK_INTERVAL));
        set_wait_event(0);
        if let Some(result) = result {
            return result;
        }
        let was_waiting = IS_WAITING.replace(true);
        let _restore_flag = WaitFlagGuard { was_waiting };
        pg_sys::check_for_interrupts!();
        let wait_duration = first_check_time.get_or_insert_with(Instant::now).elapsed();
        get_page_source().check_wait(wait_duration);
        if wait_duration >= MIN_LOCKED_WAIT {
            raise_held_cancellation();
        }
    }
}

/// A buffer lock holds interrupts off, but callers must tolerate an error from any page read. A
/// pending termination takes effect once the error has released the locks.
///
/// Interrupts are also held while an exiting backend drops its temporary tables. After an error
/// there, autovacuum or the next user of the schema drops them.
fn raise_held_cancellation() {
    // SAFETY: these variables belong to this thread and its signal handlers.
    unsafe {
        if (pg_sys::QueryCancelPending != 0 || TerminationRequested != 0)
            && pg_sys::InterruptHoldoffCount != 0
            && pg_sys::CritSectionCount == 0
            && pg_sys::IsTransactionState()
        {
            pg_sys::QueryCancelPending = 0;
            let message =
                "canceling statement that waits for storage under a buffer lock or at exit";
            ereport!(ERROR, PgSqlErrorCode::ERRCODE_QUERY_CANCELED, message);
        }
    }
}

/// Returns whether [`wait_for_response`] is processing an interrupt.
pub fn is_waiting_for_response() -> bool {
    IS_WAITING.get()
}

struct WaitFlagGuard {
    was_waiting: bool,
}

impl Drop for WaitFlagGuard {
    fn drop(&mut self) {
        IS_WAITING.set(self.was_waiting);
    }
}

fn set_wait_event(event: u32) {
    // SAFETY: PostgreSQL keeps the pointer valid, and only this process writes through it.
    unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
}

/// Returns whether a request failed only because garbage collection passed its upper bound while
/// it waited, so that a new request can succeed.
pub fn is_position_expired(error: &ClientError) -> bool {
    matches!(
        error,
        ClientError::Storage(StorageError::BelowHorizon { horizon, .. })
            if *horizon <= get_page_source().prepare_read_position(Lsn::INVALID).max_lsn
    )
}

/// Sends `request` and waits for its response.
pub fn try_call_shard(shard: ShardId, request: Request) -> Result<Response, ClientError> {
    let ticket = use_client(|client| client.send_request(shard, request));
    if let Some(previous_ticket) = CALL_TICKET.replace(Some(ticket)) {
        use_client(|client| client.cancel_request(previous_ticket));
    }
    wait_for_response(ticket, get_next_round_trip())
}

/// Requests data that last changed at or below `written_lsn`, waits, and converts the response
/// with `extract`. A failure raises an error that names `subject`.
pub fn call_shard<T>(
    shard: ShardId,
    written_lsn: Lsn,
    subject: impl Display,
    build_request: impl Fn(ReadPosition) -> Request,
    extract: impl FnOnce(Response) -> Option<T>,
) -> T {
    let result = loop {
        let request = build_request(get_page_source().prepare_read_position(written_lsn));
        let result = try_call_shard(shard, request);
        if !result.as_ref().is_err_and(is_position_expired) {
            break result;
        }
    };
    result
        .and_then(|response| extract(response).ok_or(ClientError::UnexpectedResponse))
        .unwrap_or_else(|error| raise_read_error(subject, &error))
}

pub fn raise_read_error(subject: impl Display, error: &ClientError) -> ! {
    let message = format!("could not read {subject} from storage: {error}");
    let code = match error {
        ClientError::Storage(StorageError::BelowHorizon { .. }) => {
            PgSqlErrorCode::ERRCODE_SNAPSHOT_TOO_OLD
        }
        ClientError::Storage(StorageError::Backlogged(_)) => {
            PgSqlErrorCode::ERRCODE_INSUFFICIENT_RESOURCES
        }
        _ => PgSqlErrorCode::ERRCODE_IO_ERROR,
    };
    ereport!(ERROR, code, message);
}

/// Returns `None` if the fork does not exist. Its size last changed at or below `size_lsn`.
pub fn fetch_block_count(fork: ForkId, size_lsn: Lsn) -> Option<BlockNumber> {
    call_shard(
        use_client(|client| client.get_shard_layout()).get_page_shard(fork.with_block(0)),
        size_lsn,
        format_args!("the size of relation {fork}"),
        |position| Request::ForkSize { fork, position },
        |response| match response {
            Response::ForkSize(block_count) => Some(block_count),
            _ => None,
        },
    )
}
