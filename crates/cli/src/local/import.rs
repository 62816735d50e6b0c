//! The steps of `local up --import` that need a running writer.

use anyhow::Context;
use lakeshared_config::ClusterConfig;
use postgres::NoTls;

use crate::dsn::build_writer_dsn;

/// Assigning a table to its current owner changes nothing, but is DDL, whose commit logs the
/// table's descriptor.
const LIST_DESCRIPTOR_STATEMENTS: &str = "
    SELECT format('ALTER TABLE ONLY %s OWNER TO %s', oid::regclass, relowner::regrole)
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence = 'p'";

/// Installs the extension in every database that accepts connections, and logs the descriptors of
/// its tables, from which storage rewrites them as Parquet.
pub fn finish_import(config: &ClusterConfig) -> anyhow::Result<()> {
    let mut options: postgres::Config = build_writer_dsn(config).parse()?;
    options.options("-c search_path=pg_catalog -c default_transaction_read_only=off");
    let query = "SELECT datname::text FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
    for row in options.connect(NoTls)?.query(query, &[])? {
        let name: &str = row.get(0);
        register_tables(options.dbname(name))
            .with_context(|| format!("cannot prepare the imported database {name}"))?;
    }
    Ok(())
}

fn register_tables(options: &postgres::Config) -> Result<(), postgres::Error> {
    let mut client = options.connect(NoTls)?;
    client.batch_execute("CREATE EXTENSION IF NOT EXISTS lakeshared")?;
    for row in client.query(LIST_DESCRIPTOR_STATEMENTS, &[])? {
        client.batch_execute(row.get(0))?;
    }
    Ok(())
}
