//! Messages on standard error.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use lakeshared_config::{LogFormat, Role};
use lakeshared_log_client::spawn_without_signals;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// Standard error is blocked once a message has waited this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// While it is blocked, further messages are dropped.
const MAX_QUEUED_MESSAGE_COUNT: usize = 1024;

static FORMAT: OnceLock<LogFormat> = OnceLock::new();
static QUEUE: OnceLock<QueuedStderr> = OnceLock::new();
static IS_BLOCKED: AtomicBool = AtomicBool::new(false);

/// Passes each message to a thread, so that a hung disk or log collector blocks no other thread.
#[derive(Clone)]
struct QueuedStderr(SyncSender<(Vec<u8>, SyncSender<()>)>);

impl QueuedStderr {
    fn start() -> io::Result<QueuedStderr> {
        let (sender, messages) = mpsc::sync_channel(MAX_QUEUED_MESSAGE_COUNT);
        let writer = QueuedStderr(sender);
        spawn_without_signals("logger", move || {
            loop {
                let next_message = messages.try_recv().or_else(|_| {
                    IS_BLOCKED.store(false, Ordering::Relaxed);
                    messages.recv()
                });
                let Ok((message, completion)) = next_message else {
                    return;
                };
                // A failure cannot be reported anywhere.
                let _ = io::stderr().write_all(&message);
                let _ = completion.send(());
            }
        })?;
        Ok(writer)
    }
}

impl Write for QueuedStderr {
    /// Normally waits for the write, because the process can exit at any time.
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let (sender, completion) = mpsc::sync_channel(1);
        if self.0.try_send((message.to_vec(), sender)).is_ok()
            && !IS_BLOCKED.load(Ordering::Relaxed)
            && completion.recv_timeout(WRITE_TIMEOUT).is_err()
        {
            IS_BLOCKED.store(true, Ordering::Relaxed);
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns a writer to standard error that drops messages instead of blocking.
pub fn open_queued_stderr() -> Box<dyn Write + Send> {
    let start_queue = || QueuedStderr::start().expect("a new process can start a thread");
    Box::new(QUEUE.get_or_init(start_queue).clone())
}

/// The environment variable `LAKESHARED_LOG` overrides `default_filter`. `role` is `None` for a command.
pub fn initialize_logging(format: LogFormat, default_filter: &str, role: Option<Role>) {
    let filter = std::env::var("LAKESHARED_LOG").unwrap_or_else(|_| default_filter.to_owned());
    // A blocked node would keep its lease, shards or clients. A majority does without a log node.
    let writer = if role.is_some_and(|role| role != Role::Log) {
        BoxMakeWriter::new(open_queued_stderr)
    } else {
        BoxMakeWriter::new(io::stderr)
    };
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(writer)
        .log_internal_errors(false);
    match FORMAT.get_or_init(|| format) {
        LogFormat::Json => logger.json().flatten_event(true).init(),
        LogFormat::Text => logger.init(),
    }
}

pub fn report_fatal_error(error: &anyhow::Error) {
    match FORMAT.get() {
        Some(LogFormat::Json) => tracing::error!("{error:#}"),
        _ => eprintln!("error: {error:#}"),
    }
}
