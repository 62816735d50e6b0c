//! A blocking connection to the function server, whose waits end when their query is cancelled.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use lakeshared_plan::DatabaseLocale;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, Config, NoTls, Statement};

use super::POLL_INTERVAL;

const CREATE_FUNCTION: &str = "CREATE FUNCTION evaluate_function(bytea) RETURNS bytea
    LANGUAGE c STRICT AS 'lakeshared', 'lakeshared_evaluate_function'";

const FORMAT_CREATE_DATABASE: &str = "
    SELECT format('CREATE DATABASE %I TEMPLATE template0 STRATEGY file_copy ENCODING %s
            LC_COLLATE %L LC_CTYPE %L LOCALE_PROVIDER ', $1::text, $2::int4, $3::text, $4::text)
        || CASE $5::\"char\" WHEN 'b' THEN format('builtin BUILTIN_LOCALE %L', $6::text)
            WHEN 'i' THEN format('icu ICU_LOCALE %L', $6) ELSE 'libc' END
        || CASE WHEN $7::text = '' THEN '' ELSE format(' ICU_RULES %L', $7) END";

const SELECT_VERSION: &str =
    "SELECT pg_database_collation_actual_version(oid) FROM pg_database WHERE datname = $1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Connection {
    runtime: Runtime,
    client: Client,
    statement: Option<Statement>,
}

impl Connection {
    pub fn open(socket_directory: &Path, database: &str) -> anyhow::Result<Connection> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let mut config = Config::new();
        config
            .host_path(socket_directory)
            .user("postgres")
            .dbname(database);
        let connect = async { tokio::time::timeout(CONNECT_TIMEOUT, config.connect(NoTls)).await };
        let (client, connection) = runtime.block_on(connect)??;
        runtime.spawn(connection);
        Ok(Connection {
            runtime,
            client,
            statement: None,
        })
    }

    /// Returns the version of the database's default collation.
    pub fn create_database(
        &self,
        name: &str,
        locale: &DatabaseLocale,
    ) -> Result<Option<String>, tokio_postgres::Error> {
        let DatabaseLocale {
            encoding,
            libc_collate,
            libc_ctype,
            locale_name,
            icu_rules,
            ..
        } = locale;
        let (client, provider) = (&self.client, locale.provider as i8);
        self.runtime.block_on(async {
            let row = client
                .query_one(
                    FORMAT_CREATE_DATABASE,
                    &[
                        &name,
                        encoding,
                        libc_collate,
                        libc_ctype,
                        &provider,
                        locale_name,
                        icu_rules,
                    ],
                )
                .await?;
            client.batch_execute(row.get(0)).await?;
            Ok(client.query_one(SELECT_VERSION, &[&name]).await?.get(0))
        })
    }

    pub fn create_function(&self) -> Result<(), tokio_postgres::Error> {
        self.runtime
            .block_on(self.client.batch_execute(CREATE_FUNCTION))
    }

    /// The outer error is that of `check_wait`, after which the connection is unusable.
    pub fn send_request(
        &mut self,
        request: &[u8],
        mut check_wait: impl FnMut() -> lakeshared_engine::Result<()>,
    ) -> lakeshared_engine::Result<Result<tokio_postgres::Row, tokio_postgres::Error>> {
        let mut response = pin!(async {
            let statement = match &self.statement {
                Some(statement) => statement,
                None => self
                    .statement
                    .insert(self.client.prepare("SELECT evaluate_function($1)").await?),
            };
            self.client.query_one(statement, &[&request]).await
        });
        loop {
            check_wait()?;
            // The thread keeps its core's slot, since the backend computes in its place.
            if let Ok(result) = self
                .runtime
                .block_on(async { tokio::time::timeout(POLL_INTERVAL, &mut response).await })
            {
                return Ok(result);
            }
        }
    }
}
