//! The writer's side of the freshness protocol.
//!
//! A reader connects to PostgreSQL's port and sends [`PREAMBLE`] as its startup packet. After the
//! handshake, the writer answers each `()` with its visible LSN, or with `None` if its lease has
//! expired. The process takes no connection slot and no lock, and needs no database account.

use std::ffi::c_int;
use std::net::TcpStream;
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;
use std::time::Duration;

use lakeshared_config::NodeContext;
use lakeshared_extension_commit::read_leased_visible_lsn;
use lakeshared_net::{Connection, NetError, Service};

use crate::ffi;

pub(crate) const FRESHNESS_SERVICE: Service = Service {
    name: "freshness",
    min_version: 3,
    version: 3,
};
/// The packet's length and `LIBRARY_REQUEST_CODE`.
pub(crate) const PREAMBLE: [u8; 8] = (8 << 32 | 1234 << 16 | 7001_u64).to_be_bytes();
const POSTMASTER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

static NODE: OnceLock<&'static NodeContext> = OnceLock::new();

pub(crate) fn install_hook(node: &'static NodeContext) {
    NODE.get_or_init(|| node);
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe { ffi::library_request_hook = Some(serve_reader) };
}

extern "C" fn serve_reader(socket: c_int) {
    // SAFETY: PostgreSQL keeps the socket open during the call.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    // The reader reports failures, and connects again.
    let _ = answer_requests(socket);
}

fn answer_requests(socket: BorrowedFd) -> Result<(), NetError> {
    let stream = TcpStream::from(socket.try_clone_to_owned()?);
    stream.set_nonblocking(false)?;
    let config = &NODE.get().expect("the hook is installed").config;
    let mut connection = Connection::accept(stream, FRESHNESS_SERVICE, &config.get_credentials())?;
    loop {
        let request = connection
            .receiver
            .poll_message(POSTMASTER_CHECK_INTERVAL)?;
        let response = request.map(|()| read_leased_visible_lsn());
        // The launcher releases the lease only after this process has exited.
        // SAFETY: the function only reads a pipe that every child of the postmaster inherits.
        if !unsafe { ffi::PostmasterIsAliveInternal() } {
            return Ok(());
        }
        if let Some(response) = response {
            connection.sender.send(&response)?;
        }
    }
}
