//! The protocol with which a reader asks another whether an exported snapshot is still open.
//!
//! It uses PostgreSQL's port, like the freshness protocol. PostgreSQL deletes a snapshot's file when
//! the exporting transaction ends, before it answers that transaction's client.

use std::ffi::c_int;
use std::net::TcpStream;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use lakeshared_net::{Connection, NetError, Service};

use crate::ffi;
use crate::shared::get_shared;
use crate::writer_endpoint::PREAMBLE;

const SNAPSHOT_SERVICE: Service = Service {
    name: "snapshot",
    min_version: 1,
    version: 1,
};
/// `SNAPSHOT_EXPORT_DIR`.
const EXPORT_DIRECTORY: &str = "pg_snapshots";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn install_hook() {
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe { ffi::library_request_hook = Some(serve_importer) };
}

/// Returns whether the reader at `address` has an open transaction that exported `snapshot_name`.
pub(crate) fn is_snapshot_open(address: &str, snapshot_name: &str) -> Result<bool, NetError> {
    let mut connection = Connection::connect_with_preamble(
        address,
        &PREAMBLE,
        SNAPSHOT_SERVICE,
        &get_shared().node.config.get_credentials(),
        REQUEST_TIMEOUT,
    )?;
    connection.sender.send(&snapshot_name)?;
    connection.receiver.receive_within(REQUEST_TIMEOUT)
}

extern "C" fn serve_importer(socket: c_int) {
    // SAFETY: PostgreSQL keeps the socket open during the call.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    // The importer reports failures.
    let _ = answer_request(socket);
}

fn answer_request(socket: BorrowedFd) -> Result<(), NetError> {
    let (node, stream) = (
        get_shared().node,
        TcpStream::from(socket.try_clone_to_owned()?),
    );
    stream.set_nonblocking(false)?;
    let credentials = node.config.get_credentials();
    let mut connection = Connection::accept(stream, SNAPSHOT_SERVICE, &credentials)?;
    let name: String = connection.receiver.receive_within(REQUEST_TIMEOUT)?;
    let path = node.data_directory.join(EXPORT_DIRECTORY).join(&name);
    connection
        .sender
        .send(&(!name.contains('/') && path.is_file()))
}
