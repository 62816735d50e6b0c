//! Checks redo against PostgreSQL: with `wal_consistency_checking = all`, each record carries an
//! image of every page as the server left it.

pub mod data_files;
pub mod masks;
pub mod replay;
pub mod server;
