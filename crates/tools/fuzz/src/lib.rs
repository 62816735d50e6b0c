//! Fuzz targets for the wire, WAL and file parsers. See `docs/internals/fuzzing.md`.
//!
//! A target returns an error for an invalid input, and recomputes checksums so that mutations reach
//! the parser behind them. A panic, a stack overflow or an oversized allocation is a bug.

mod fixture;
mod input;
#[path = "../../../core/parquet-image/tests/images/fuzzing.rs"]
mod parquet_files;
#[path = "../../../core/pgformat/tests/oracle/parsers.rs"]
mod pgformat_parsers;
mod targets;

pub use targets::{TARGETS, Target};
