//! Distributes a fragment over the followers of each shard, and accepts exactly one complete result
//! for each shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lakeshared_engine::{Fragment, FragmentRunner};
use lakeshared_plan::{ScanError, ScanStatistics};
use lakeshared_types::{Lsn, ShardId};

use super::QueryServer;
use super::local::{FragmentError, OutputSink, QueryControl};
use super::peer::PeerRequest;

/// Each follower first gets this long to be ready, so a node that is starting or lagging delays
/// no query that another follower can answer.
const FIRST_ATTEMPT_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Attempt<'a> {
    node_name: &'a str,
    max_wait: Duration,
}

/// A shard that still needs a result.
struct OpenShard<'a> {
    remaining_attempts: VecDeque<Attempt<'a>>,
    error: Option<ScanError>,
}

pub struct Coordinator<'a> {
    server: &'a QueryServer,
    lsn: Lsn,
    control: QueryControl<'a>,
    pub statistics: ScanStatistics,
}

impl FragmentRunner for Coordinator<'_> {
    fn run_fragment(
        &mut self,
        fragment: &Fragment,
        sink: &mut OutputSink<'_>,
    ) -> Result<(), ScanError> {
        let shards = self.server.node.config.shard_map.list_shards();
        let mut open_shards: BTreeMap<_, _> = shards
            .map(|shard| (shard, self.plan_attempts(shard)))
            .collect();
        while !open_shards.is_empty() {
            let mut assignments: BTreeMap<Attempt<'_>, Vec<ShardId>> = BTreeMap::new();
            for (&shard, open_shard) in &mut open_shards {
                let Some(attempt) = open_shard.remaining_attempts.pop_front() else {
                    let no_follower = ScanError::Internal(format!("no node follows shard {shard}"));
                    return Err(open_shard.error.take().unwrap_or(no_follower));
                };
                assignments.entry(attempt).or_default().push(shard);
            }
            for (shards, result) in self.run_assignments(fragment, assignments, sink)? {
                match result {
                    Ok(statistics) => {
                        self.add_statistics(&statistics);
                        open_shards.retain(|shard, _| !shards.contains(shard));
                    }
                    Err(error) => {
                        for (_, open_shard) in open_shards
                            .iter_mut()
                            .filter(|(shard, _)| shards.contains(shard))
                        {
                            open_shard.record_error(&error);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

impl OpenShard<'_> {
    /// A refusal says more than a connection failure of the other follower.
    fn record_error(&mut self, error: &ScanError) {
        if !matches!(self.error, Some(ScanError::Refused(_))) {
            self.error = Some(error.clone());
        }
    }
}

type AssignmentResult = (Vec<ShardId>, Result<ScanStatistics, ScanError>);

impl<'a> Coordinator<'a> {
    pub fn new(server: &'a QueryServer, lsn: Lsn, control: QueryControl<'a>) -> Coordinator<'a> {
        Coordinator {
            server,
            lsn,
            control,
            statistics: ScanStatistics::default(),
        }
    }

    fn plan_attempts(&self, shard: ShardId) -> OpenShard<'a> {
        let node = &self.server.node;
        let mut followers = node.config.list_shard_followers(node.role, shard);
        followers.sort_by_cached_key(|follower| {
            self.server
                .peers
                .get(&follower.name)
                .is_some_and(|peer| peer.is_suspected())
        });
        let long_wait = node.config.scan.freshness_timeout / followers.len().max(1) as u32;
        let attempts = [FIRST_ATTEMPT_WAIT, long_wait]
            .into_iter()
            .flat_map(|max_wait| {
                followers.iter().map(move |&follower| Attempt {
                    node_name: &follower.name,
                    max_wait,
                })
            });
        OpenShard {
            remaining_attempts: attempts.collect(),
            error: None,
        }
    }

    /// Runs all assignments concurrently. One that returns an error has produced no output.
    fn run_assignments(
        &self,
        fragment: &Fragment,
        assignments: BTreeMap<Attempt<'_>, Vec<ShardId>>,
        sink: &mut OutputSink<'_>,
    ) -> Result<Vec<AssignmentResult>, ScanError> {
        let is_cancelled = self.control.is_cancelled;
        let mut local_requests = Vec::new();
        let mut calls = Vec::new();
        for (
            Attempt {
                node_name,
                max_wait,
            },
            shards,
        ) in assignments
        {
            let request = PeerRequest {
                lsn: self.lsn,
                shards,
                max_wait,
                fragment: fragment.clone(),
            };
            match self.server.peers.get(node_name) {
                Some(peer) => calls.push((peer.start_call(&request), request.shards)),
                None => local_requests.push(request),
            }
        }

        let mut results = Vec::new();
        let mut record_result = |shards, result| {
            results.push((
                shards,
                match result {
                    Ok(statistics) => Ok(statistics),
                    Err(FragmentError::Node(error)) => Err(error),
                    Err(FragmentError::Query(error)) => return Err(error),
                },
            ));
            Ok(())
        };
        for request in local_requests {
            // A peer's refusal must precede the first row, so that the row path can take over.
            let mut forward_output = |output| {
                for (call, _) in &mut calls {
                    if let Some(FragmentError::Query(error)) = call.fill_buffer(is_cancelled) {
                        return Err(error.clone());
                    }
                }
                sink(output)
            };
            let result =
                self.server
                    .run_local_fragment(&request, self.control, &mut forward_output);
            record_result(request.shards, result)?;
        }
        for (call, shards) in calls {
            record_result(shards, call.finish(is_cancelled, sink))?;
        }
        Ok(results)
    }

    fn add_statistics(&mut self, statistics: &ScanStatistics) {
        let total = &mut self.statistics;
        total.freshness_wait_micros = total
            .freshness_wait_micros
            .max(statistics.freshness_wait_micros);
        total.image_row_count += statistics.image_row_count;
        total.tail_row_count += statistics.tail_row_count;
    }
}
