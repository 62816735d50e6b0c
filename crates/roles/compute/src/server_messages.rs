//! Keeps a blocked standard error from blocking PostgreSQL's processes, which hold locks as they log.
//!
//! A pipe, socket or terminal blocks while its reader does, so the node passes the messages on.
//! PostgreSQL writes to a regular file itself, because only there are long messages atomic.

use std::fs::File;
use std::io::{self, BufRead, BufReader, PipeReader, Read, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread::JoinHandle;

use lakeshared_disk::DiskProbe;
use lakeshared_log_client::spawn_without_signals;

/// A longer line is passed on in parts.
const MAX_LINE_BYTES: u64 = 256 << 10;

fn duplicate_standard_error() -> io::Result<File> {
    Ok(io::stderr().as_fd().try_clone_to_owned()?.into())
}

fn is_standard_error_a_file() -> bool {
    (duplicate_standard_error().and_then(|file| file.metadata())).is_ok_and(|item| item.is_file())
}

/// Returns a probe that hangs while a write to standard error does, if that is a regular file.
pub(crate) fn start_file_probe() -> io::Result<Option<Arc<DiskProbe>>> {
    // An empty write takes the same locks as any other, and changes nothing.
    let write_nothing = |_: &Path| {
        // Only a hang blocks a process that logs.
        let _ = nix::unistd::write(io::stderr().as_fd(), &[]);
        Ok(())
    };
    (is_standard_error_a_file())
        .then(|| DiskProbe::start_thread("/dev/stderr".into(), write_nothing))
        .transpose()
}

/// Passes what `command` and its children write to standard error to `destination`, which must not
/// block. The thread ends once they have exited and `command` is dropped.
pub(crate) fn forward_messages(
    command: &mut Command,
    destination: impl Write + Send + 'static,
) -> io::Result<Option<JoinHandle<()>>> {
    if is_standard_error_a_file() {
        return Ok(None);
    }
    let (reader, writer) = io::pipe()?;
    command.stderr(writer);
    spawn_without_signals("server-messages", move || copy_lines(reader, destination)).map(Some)
}

/// Each write has whole lines, so that the node's own messages fall between them.
fn copy_lines(reader: PipeReader, mut destination: impl Write) {
    let (mut reader, mut lines) = (BufReader::new(reader), Vec::new());
    while let Ok(1..) = (reader.by_ref().take(MAX_LINE_BYTES)).read_until(b'\n', &mut lines) {
        if !reader.buffer().contains(&b'\n') || lines.len() as u64 >= MAX_LINE_BYTES {
            // A failure cannot be reported anywhere.
            let _ = destination.write_all(&lines);
            lines.clear();
        }
    }
}
