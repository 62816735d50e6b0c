//! A blocking session that ends when its server stops responding.
//!
//! A statement can run for hours, so it has no timeout. A watchdog probes the server on separate
//! connections instead, and closes the session, which fails every pending and later call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Error, Row, SimpleQueryMessage, Statement};

use crate::{LoginOptions, SqlError};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
/// One timeout can be the result of a pause of this process.
const MAX_PROBE_TIMEOUT_COUNT: u32 = 2;
/// PostgreSQL answers a `GSSENCRequest` with one byte, without a login or a log message.
const PROBE_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x30];

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

/// Its methods block on those of [`tokio_postgres::Client`] with the same names.
pub struct Client {
    /// It is dropped before `connection`, whose task then ends the session.
    inner: tokio_postgres::Client,
    connection: ConnectionTask,
    has_timed_out: Arc<AtomicBool>,
}

struct ConnectionTask {
    runtime: Runtime,
    handle: JoinHandle<()>,
}

impl Drop for ConnectionTask {
    /// An orderly close keeps the server from logging a lost connection.
    fn drop(&mut self) {
        let _ = self.runtime.block_on(&mut self.handle);
    }
}

impl Client {
    /// `address` is that of the server in `options`.
    pub(crate) fn connect_to_server(
        options: &LoginOptions,
        address: String,
    ) -> Result<Client, SqlError> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let builder = builder.worker_threads(1).enable_all();
        let runtime = builder.build().map_err(SqlError::Runtime)?;
        let (inner, connection) = runtime.block_on(options.open_connection())?;
        let has_timed_out = Arc::new(AtomicBool::new(false));
        let timeout_flag = has_timed_out.clone();
        let handle = runtime.spawn(async move {
            // It outlives `select`, so that no call fails before `timeout_flag` is set.
            tokio::pin!(connection);
            tokio::select! {
                result = connection => if let Err(error) = result {
                    tracing::warn!(address, ?error, "the SQL connection failed");
                },
                () = wait_until_unresponsive(&address) => {
                    timeout_flag.store(true, Ordering::SeqCst);
                    tracing::error!(address, "the server does not respond; closing the session");
                }
            }
        });
        Ok(Client {
            inner,
            connection: ConnectionTask { runtime, handle },
            has_timed_out,
        })
    }

    /// Fails with [`SqlError::Timeout`] if the watchdog has closed the session.
    pub fn check_timeout(&self) -> Result<(), SqlError> {
        match self.has_timed_out.load(Ordering::SeqCst) {
            true => Err(SqlError::Timeout(PROBE_TIMEOUT * MAX_PROBE_TIMEOUT_COUNT)),
            false => Ok(()),
        }
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.connection.runtime.block_on(future)
    }

    pub fn batch_execute(&mut self, sql: &str) -> Result<(), Error> {
        self.block_on(self.inner.batch_execute(sql))
    }

    pub fn simple_query(&mut self, sql: &str) -> Result<Vec<SimpleQueryMessage>, Error> {
        self.block_on(self.inner.simple_query(sql))
    }

    pub fn prepare(&mut self, sql: &str) -> Result<Statement, Error> {
        self.block_on(self.inner.prepare(sql))
    }

    pub fn query(&mut self, sql: &str, parameters: Parameters<'_>) -> Result<Vec<Row>, Error> {
        self.block_on(self.inner.query(sql, parameters))
    }

    pub fn query_one(&mut self, sql: &str, parameters: Parameters<'_>) -> Result<Row, Error> {
        self.block_on(self.inner.query_one(sql, parameters))
    }

    /// Returns the rows of `sql` as they arrive.
    pub fn stream_rows(
        &mut self,
        sql: &str,
    ) -> Result<impl Iterator<Item = Result<Row, Error>>, Error> {
        let stream = self.block_on(self.inner.query_raw(sql, std::iter::empty::<i32>()))?;
        let mut stream = Box::pin(stream);
        Ok(std::iter::from_fn(move || self.block_on(stream.next())))
    }
}

async fn wait_until_unresponsive(address: &str) {
    let mut timeout_count = 0;
    while timeout_count < MAX_PROBE_TIMEOUT_COUNT {
        tokio::time::sleep(PROBE_INTERVAL).await;
        // A refusal or a reset is a response. TCP keepalive detects a host that has restarted.
        match tokio::time::timeout(PROBE_TIMEOUT, probe_server(address)).await {
            Ok(_) => timeout_count = 0,
            Err(_) => timeout_count += 1,
        }
    }
}

async fn probe_server(address: &str) -> std::io::Result<u8> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(&PROBE_REQUEST).await?;
    stream.read_u8().await
}
