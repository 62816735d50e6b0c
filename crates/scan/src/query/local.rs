//! Opens this node's shards for a fragment.

use std::sync::atomic::AtomicBool;

use lakeshared_engine::{ExecutionContext, FragmentOutput, TableSource};
use lakeshared_plan::{ScanError, ScanStatistics};
use serde::{Deserialize, Serialize};

use super::QueryServer;
use super::peer::PeerRequest;
use super::source::ShardSource;
use crate::shard::WaitLimit;

pub type OutputSink<'a> = dyn FnMut(FragmentOutput) -> Result<(), ScanError> + 'a;

#[derive(Clone, Copy)]
pub struct QueryControl<'a> {
    pub context: &'a ExecutionContext,
    pub is_cancelled: &'a AtomicBool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FragmentError {
    /// This node cannot serve the shards now, but another follower of them may.
    Node(ScanError),
    /// The query would fail on any node.
    Query(ScanError),
}

impl From<ScanError> for FragmentError {
    fn from(error: ScanError) -> FragmentError {
        FragmentError::Query(error)
    }
}

impl QueryServer {
    /// Passes the rows of the request's shards to `read_source`.
    pub(super) fn read_shards<T>(
        &self,
        request: &PeerRequest,
        control: QueryControl<'_>,
        read_source: impl FnOnce(&dyn TableSource) -> Result<T, ScanError>,
    ) -> Result<(T, ScanStatistics), FragmentError> {
        let get_shard = |&id| {
            self.shards.get_shard(id).ok_or_else(|| {
                ScanError::Unavailable(format!("{} does not follow shard {id}", self.node.name))
            })
        };
        let wait_limit = WaitLimit::new(request.max_wait, control.is_cancelled);
        let source = (request
            .shards
            .iter()
            .map(get_shard)
            .collect::<Result<_, _>>())
        .and_then(|shards| ShardSource::open(shards, request.lsn, wait_limit))
        .map_err(FragmentError::Node)?;
        match read_source(&source) {
            Ok(result) => Ok((
                result,
                ScanStatistics {
                    cached_row_count: control.context.take_cached_row_count(),
                    ..source.get_statistics()
                },
            )),
            Err(error) => {
                Err((source.take_node_error())
                    .map_or(FragmentError::Query(error), FragmentError::Node))
            }
        }
    }
}
