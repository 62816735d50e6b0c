//! PostgreSQL 17's page, tuple and WAL layouts, and redo. This crate does no I/O, and its parsers
//! return errors instead of panicking.
//!
//! - [`wal::WalDecoder`] splits raw WAL into [`wal::Record`]s.
//! - [`wal::Record::decode_event`] returns what a record means for transactions and relations.
//! - [`wal::Record::list_block_changes`] returns a [`BlockChange`] for each page that it modifies.
//! - [`redo`] applies a change to a page, and [`BlockChange::list_row_changes`] turns it into rows.
//! - [`page`], [`mod@tuple`], [`varlena`] and [`numeric`] read and write the contents of heap pages.

pub mod btree;
mod change;
mod compression;
pub mod custom;
mod error;
mod event;
mod maps;
pub mod numeric;
pub mod page;
mod reader;
mod redo;
pub mod toast;
pub mod tuple;
pub mod varlena;
pub mod wal;

pub use change::{BlockChange, ChangeKind, RowChange, RowChanges};
pub use compression::CompressionMethod;
pub use error::FormatError;
pub use event::{Event, TransactionEnd, Truncation, encode_abort, encode_database_drop};
pub use reader::{ByteReader, align_to_maximum};
pub use redo::{RedoError, redo};
