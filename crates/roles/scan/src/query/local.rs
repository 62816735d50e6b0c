//! Opens this node's shards for a fragment.

use std::sync::atomic::AtomicBool;

use lakeshared_engine::{CallError, ExecutionContext, FragmentOutput, TableSource};
use lakeshared_plan::{ScanError, ScanStatistics};
use lakeshared_types::ShardId;

use super::QueryServer;
use super::calls::PeerRequest;
use super::changes::ChangeSource;
use super::lost_columns::ColumnReads;
use super::source::ShardSource;
use crate::shard::WaitLimit;

pub type OutputSink<'a> = dyn FnMut(FragmentOutput) -> Result<(), ScanError> + 'a;

#[derive(Clone, Copy)]
pub struct QueryControl<'a> {
    pub context: &'a ExecutionContext,
    pub is_cancelled: &'a AtomicBool,
}

impl QueryServer {
    /// Passes the rows of `shards` at the request's LSN to `read_source`.
    pub(super) fn read_shards<T>(
        &self,
        request: &PeerRequest,
        shards: &[ShardId],
        control: QueryControl<'_>,
        column_reads: &ColumnReads,
        read_source: impl FnOnce(&dyn TableSource) -> Result<T, ScanError>,
    ) -> Result<(T, ScanStatistics), CallError> {
        let get_shard = |&id| {
            self.shards.get_shard(id).ok_or_else(|| {
                ScanError::Unavailable(format!("{} does not follow shard {id}", self.node.name))
            })
        };
        let wait_limit = WaitLimit::new(request.work.max_wait, control.is_cancelled)
            .with_speculation(request.work.is_speculative);
        let shards: Vec<_> =
            (shards.iter().map(get_shard).collect::<Result<_, _>>()).map_err(CallError::Node)?;
        let source = ShardSource::open(shards.clone(), request.lsn, wait_limit, column_reads)
            .map_err(CallError::Node)?;
        let changes = ChangeSource::new(&source, &shards, request.lsn, wait_limit);
        match read_source(&changes) {
            Ok(result) => Ok((
                result,
                ScanStatistics {
                    change_count: changes.get_change_count(),
                    ..source.get_statistics()
                },
            )),
            Err(error) => Err(source.handle_error(error)),
        }
    }
}
