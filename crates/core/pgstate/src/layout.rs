//! Paths within a PostgreSQL data directory.

use std::path::PathBuf;

use lakeshared_types::Oid;

pub(crate) const CONTROL_FILE_PATH: &str = "global/pg_control";
pub(crate) const RELATION_MAP_NAME: &str = "pg_filenode.map";
pub(crate) const DEFAULT_TABLESPACE: Oid = 1663;
pub(crate) const GLOBAL_TABLESPACE: Oid = 1664;

pub(crate) fn get_tablespace_path(tablespace: Oid, catalog_version: u32) -> PathBuf {
    match tablespace {
        DEFAULT_TABLESPACE => "base".into(),
        GLOBAL_TABLESPACE => "global".into(),
        _ => format!("pg_tblspc/{tablespace}/PG_17_{catalog_version}").into(),
    }
}

pub(crate) fn get_database_path(tablespace: Oid, database: Oid, catalog_version: u32) -> PathBuf {
    let path = get_tablespace_path(tablespace, catalog_version);
    match tablespace {
        GLOBAL_TABLESPACE => path,
        _ => path.join(database.to_string()),
    }
}
