//! Evaluates built-in functions in PostgreSQL processes, which the first query that needs them starts.

mod connection;
mod server;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use crossbeam_channel::{Receiver, Sender};
use foldhash::HashMap;
use lakeshared_engine::Result;
use lakeshared_expression::services::FunctionService;
use lakeshared_plan::{DatabaseLocale, FunctionRequest, FunctionResponse, Program, ScanError};
use lakeshared_scheduler::{charge_current_query, check_current_query, run_blocking};
use parking_lot::Mutex;
use tokio_postgres::error::Severity;

use self::connection::Connection;
use self::server::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SLOW_REQUEST_TIME: Duration = Duration::from_millis(250);
const START_TIMEOUT: Duration = Duration::from_secs(30);

pub struct FunctionPool {
    directory: PathBuf,
    max_connection_count: usize,
    state: Mutex<Option<ServerState>>,
    /// The most recently used is last.
    idle_connections: Mutex<Vec<(DatabaseLocale, Connection)>>,
    /// Each request in progress has one message in one of these, so slow ones cannot starve others.
    permits: (Sender<()>, Receiver<()>),
    slow_permits: (Sender<()>, Receiver<()>),
}

struct ServerState {
    server: Server,
    /// The name of each locale's database, or why this node cannot have one.
    databases: HashMap<DatabaseLocale, Result<String>>,
    created_database_count: usize,
}

impl FunctionPool {
    pub fn new(directory: PathBuf, thread_count: usize) -> FunctionPool {
        let max_connection_count = 2 * thread_count;
        FunctionPool {
            directory,
            max_connection_count,
            state: Mutex::default(),
            idle_connections: Mutex::default(),
            slow_permits: crossbeam_channel::bounded(2 * max_connection_count),
            permits: crossbeam_channel::bounded(max_connection_count),
        }
    }

    /// Starts the server and creates the database of `locale` if necessary, and passes them on.
    fn use_database<T>(
        &self,
        locale: &DatabaseLocale,
        consume: impl FnOnce(&ServerState, &str) -> anyhow::Result<T>,
    ) -> Result<T> {
        let result = run_blocking(|| {
            let mut guard = self.state.lock();
            let state = match guard.take().filter(|state| state.server.is_running()) {
                Some(state) => guard.insert(state),
                None => guard.insert(ServerState {
                    // Idle connections and backends that are exiting count too.
                    server: Server::start(&self.directory, 5 * self.max_connection_count + 8)?,
                    databases: HashMap::default(),
                    created_database_count: 0,
                }),
            };
            match state.find_database(locale)? {
                Ok(name) => consume(state, &name).map(Ok),
                Err(refusal) => Ok(Err(refusal)),
            }
        });
        result
            .map_err(|error: anyhow::Error| create_unavailable_error(format_args!("{error:#}")))?
    }

    fn send_with_retry(
        &self,
        locale: &DatabaseLocale,
        request: &[u8],
        mut check_wait: impl FnMut() -> Result<()>,
    ) -> Result<FunctionResponse> {
        let mut is_retry = false;
        loop {
            let idle_connection = self.take_idle_connection(locale).filter(|_| !is_retry);
            let mut connection = idle_connection
                .map_or_else(|| self.use_database(locale, ServerState::connect), Ok)?;
            let response = match connection.send_request(request, &mut check_wait)? {
                Ok(row) => postcard::from_bytes(row.get(0)).map_err(create_unavailable_error),
                Err(error) => match error
                    .as_db_error()
                    .filter(|error| error.parsed_severity() == Some(Severity::Error))
                {
                    Some(error) => Err(ScanError::Sql {
                        sqlstate: error.code().code().to_owned(),
                        message: [Some(error.message()), error.detail(), error.hint()]
                            .map(Option::unwrap_or_default)
                            .join(ScanError::FIELD_SEPARATOR)
                            .trim_end_matches(ScanError::FIELD_SEPARATOR)
                            .to_owned(),
                    }),
                    None if std::mem::replace(&mut is_retry, true) => {
                        return Err(create_unavailable_error(error));
                    }
                    None => continue,
                },
            };
            let mut idle_connections = self.idle_connections.lock();
            if idle_connections.len() == self.max_connection_count {
                idle_connections.remove(0);
            }
            idle_connections.push((locale.clone(), connection));
            return response;
        }
    }

    fn take_idle_connection(&self, locale: &DatabaseLocale) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        let index = connections.iter().rposition(|(other, _)| other == locale)?;
        Some(connections.remove(index).1)
    }
}

impl FunctionService for FunctionPool {
    fn prepare_locale(&self, locale: &DatabaseLocale) -> Result<()> {
        self.use_database(locale, |_, _| Ok(()))
    }

    fn send_request(
        &self,
        locale: &DatabaseLocale,
        request: &FunctionRequest<&Program>,
    ) -> Result<FunctionResponse> {
        let request = postcard::to_stdvec(request).map_err(create_unavailable_error)?;
        check_current_query()?;
        if !self
            .idle_connections
            .lock()
            .iter()
            .any(|(other, _)| other == locale)
        {
            // Starting the server must not count as the time of a request.
            self.prepare_locale(locale)?;
        }
        let (sender, receiver) = &self.permits;
        while sender.try_send(()).is_err()
            && run_blocking(|| sender.send_timeout((), POLL_INTERVAL)).is_err()
        {
            check_current_query()?;
        }
        let mut permit = scopeguard::guard(receiver, |receiver| _ = receiver.try_recv());
        let start_time = Instant::now();
        let response = self.send_with_retry(locale, &request, || {
            let (slow_sender, slow_receiver) = &self.slow_permits;
            if start_time.elapsed() > SLOW_REQUEST_TIME && !permit.same_channel(slow_receiver) {
                slow_sender.try_send(()).map_err(|_| {
                    ScanError::Overloaded(format!("too many function calls on a scan node take over {SLOW_REQUEST_TIME:?} each"))
                })?;
                _ = std::mem::replace(&mut *permit, slow_receiver).try_recv();
            }
            check_current_query()
        });
        drop(permit);
        charge_current_query(start_time.elapsed());
        response
    }
}

impl ServerState {
    /// Waits while the server starts or recovers from a crash.
    fn connect(&self, database: &str) -> anyhow::Result<Connection> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            match Connection::open(&self.server.get_socket_directory(), database) {
                Ok(connection) => return Ok(connection),
                Err(error) => ensure!(self.server.is_running() && Instant::now() < deadline, error),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn find_database(&mut self, locale: &DatabaseLocale) -> anyhow::Result<Result<String>> {
        if let Some(database) = self.databases.get(locale) {
            return Ok(database.clone());
        }
        self.created_database_count += 1;
        let name = format!("locale_{}", self.created_database_count);
        let refuse = |reason: &str| {
            Err(ScanError::Refused(format!(
                "a scan node lacks the database's locale: {reason}"
            )))
        };
        let database = match self.connect("postgres")?.create_database(&name, locale) {
            Ok(version) if version == locale.version => {
                self.connect(&name)?.create_function()?;
                Ok(name)
            }
            Ok(version) => refuse(&format!(
                "it has version {version:?}, not {:?}",
                locale.version
            )),
            // The classes of invalid parameters and of unknown names. Others, such as a full disk, can pass.
            Err(error) => match error
                .as_db_error()
                .filter(|error| ["22", "42"].contains(&&error.code().code()[..2]))
            {
                Some(error) => refuse(error.message()),
                None => return Err(error.into()),
            },
        };
        self.databases.insert(locale.clone(), database.clone());
        Ok(database)
    }
}

fn create_unavailable_error(cause: impl std::fmt::Display) -> ScanError {
    ScanError::Unavailable(format!(
        "the PostgreSQL server for functions failed: {cause}"
    ))
}
