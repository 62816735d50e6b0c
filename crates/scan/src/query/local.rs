//! Runs a fragment on this node's shards.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use lakeshared_engine::{ExecutionContext, FragmentOutput, Morsel, TableSource, execute_fragment};
use lakeshared_plan::{ScanError, ScanStatistics, TableScan};
use lakeshared_types::RelationId;
use serde::{Deserialize, Serialize};

use super::QueryServer;
use super::peer::PeerRequest;
use crate::shard::{Shard, WaitLimit};
use crate::table::Origin;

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

struct ShardSource<'a> {
    shards: Vec<&'a Shard>,
    request: &'a PeerRequest,
    wait_limit: WaitLimit<'a>,
    /// Image and tail rows by relation, because the engine can ask for a table's rows repeatedly.
    row_counts: RefCell<BTreeMap<RelationId, (u64, u64)>>,
    /// Set if a shard could not provide a snapshot.
    snapshot_error: RefCell<Option<ScanError>>,
}

impl TableSource for ShardSource<'_> {
    fn get_morsels(&self, scan: &TableScan) -> Result<Vec<Morsel>, ScanError> {
        let (mut image_row_count, mut tail_row_count) = (0, 0);
        let mut morsels = Vec::new();
        for shard in &self.shards {
            let snapshots = shard.take_snapshot(scan.relation, self.request.lsn, self.wait_limit);
            for snapshot in snapshots
                .inspect_err(|error| *self.snapshot_error.borrow_mut() = Some(error.clone()))?
            {
                *match snapshot.rows.origin {
                    Origin::Image => &mut image_row_count,
                    Origin::Tail => &mut tail_row_count,
                } += snapshot.visible_count as u64;
                morsels.push(snapshot.build_morsel(&scan.columns)?);
            }
        }
        self.row_counts
            .borrow_mut()
            .insert(scan.relation, (image_row_count, tail_row_count));
        Ok(morsels)
    }
}

impl QueryServer {
    pub(super) fn run_local_fragment(
        &self,
        request: &PeerRequest,
        control: QueryControl<'_>,
        sink: &mut OutputSink<'_>,
    ) -> Result<ScanStatistics, FragmentError> {
        let start_time = Instant::now();
        let wait_limit = WaitLimit {
            deadline: start_time + request.max_wait,
            is_cancelled: control.is_cancelled,
        };
        let mut shards = Vec::new();
        for shard_id in &request.shards {
            let shard = self.shards.get(shard_id).ok_or_else(|| {
                let message = format!("{} does not follow shard {shard_id}", self.node.name);
                FragmentError::Node(ScanError::Unavailable(message))
            })?;
            shard
                .wait_for_lsn(request.lsn, wait_limit)
                .map_err(FragmentError::Node)?;
            shards.push(&**shard);
        }
        let freshness_wait_micros = start_time.elapsed().as_micros() as u64;
        let source = ShardSource {
            shards,
            request,
            wait_limit,
            row_counts: RefCell::default(),
            snapshot_error: RefCell::default(),
        };
        match execute_fragment(&request.fragment, &source, control.context, sink) {
            Ok(()) => {
                let row_counts = source.row_counts.into_inner();
                Ok(ScanStatistics {
                    freshness_wait_micros,
                    image_row_count: row_counts.values().map(|counts| counts.0).sum(),
                    tail_row_count: row_counts.values().map(|counts| counts.1).sum(),
                })
            }
            Err(error) => Err(source
                .snapshot_error
                .into_inner()
                .map_or(FragmentError::Query(error), FragmentError::Node)),
        }
    }
}
