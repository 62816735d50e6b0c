//! Publication of tables as Iceberg snapshots, in table format version 2.
//!
//! A snapshot names the table's Parquet images. Position deletes hide each row of an image that is
//! dead, has changed since, or has a value that the image's columns do not show. The versions of
//! those rows that are visible at the snapshot's LSN come from PostgreSQL, and form the tail files.

mod catalog;
mod column;
mod data_file;
mod field_ids;
mod image;
mod location;
mod manifest;
mod metadata;
mod publish;
mod record;
mod source;
mod source_column;
mod tail;

pub use catalog::Warehouse;
pub use location::TableName;
pub use publish::Publication;
pub use record::{Snapshot, TableRecord};
pub use source::ColumnOptions;
