//! References to intermediate rows.

use std::sync::Arc;

use lakeshared_columnar::{Bounds, Column};
use lakeshared_expression::error::create_invalid_plan_error;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::chunk::Chunk;

/// Identifies a chunk in the [`ChunkExchange`](super::ChunkExchange) of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkAddress {
    pub node_name: Arc<str>,
    pub(super) store_id: u64,
    pub(super) chunk_index: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Location {
    Inline(Chunk),
    Stored(ChunkAddress),
}

/// One chunk of an intermediate result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub location: Location,
    /// Zero if the result is not partitioned.
    pub partition_index: usize,
    pub row_count: usize,
    pub byte_count: usize,
    /// The range of the stored integers of each column.
    pub column_bounds: Arc<[Bounds]>,
    /// If set, the rows have one more column, with consecutive `Int8` values from this one on.
    pub first_row_id: Option<i64>,
}

impl Part {
    pub fn from_chunk(chunk: Chunk, partition_index: usize) -> Part {
        Part {
            partition_index,
            row_count: chunk.row_count,
            byte_count: chunk.get_byte_size(),
            column_bounds: chunk
                .columns
                .iter()
                .map(|column| column.get_bounds())
                .collect(),
            first_row_id: None,
            location: Location::Inline(chunk),
        }
    }

    pub fn get_address(&self) -> Option<&ChunkAddress> {
        match &self.location {
            Location::Inline(_) => None,
            Location::Stored(address) => Some(address),
        }
    }

    /// Returns the rows of an inline part.
    pub fn get_chunk(&self) -> Result<Chunk> {
        let Location::Inline(chunk) = &self.location else {
            return Err(create_invalid_plan_error("a stored chunk was not fetched"));
        };
        let mut chunk = chunk.clone();
        if let Some(first_row_id) = self.first_row_id {
            let row_ids: Vec<i64> = (first_row_id..).take(chunk.row_count).collect();
            (chunk.columns).push(Arc::new(Column::from_integers(&row_ids, None, None)));
        }
        Ok(chunk)
    }
}
