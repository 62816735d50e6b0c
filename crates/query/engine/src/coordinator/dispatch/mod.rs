//! Runs the stages of a query on a cluster: on which nodes, with which hedges, and with which
//! retries. It does no I/O itself, so tests drive it through a simulated [`Cluster`].

mod calls;
mod cluster;
mod routing;
mod schedule;

use std::rc::Rc;
use std::time::Duration;

use lakeshared_plan::{Plan, ResultBatch, ScanError, ScanStatistics};
use lakeshared_scheduler::{ExecutionContext, is_memory_limit_error};
use lakeshared_types::ShardId;

use self::calls::{StageCalls, StageKind};
pub use self::cluster::{CallError, CallEvent, CallResult, Cluster, Strategy, Topology, Work};
use self::routing::{Router, StageEstimate};
use self::schedule::{Attempt, Call};
use super::stage::OutputSink;
use super::{FragmentRunner, StageLimits, Task, TaskNode, execute_query};
use crate::exchange::{ChunkAddress, Part};
use crate::fragment::Mode;
use crate::{Fragment, QueryCache, Result};

const MAX_RESTART_COUNT: usize = 2;
/// Under `Adaptive`, a scan with larger inputs stays on this node. A pilot would index them twice.
const MAX_SPREAD_INPUT_BYTES: usize = 4 << 20;
/// Under `LocalBuilds`, every node scans a table of up to this size for itself.
const MAX_LOCAL_BUILD_ROW_COUNT: u64 = 64 << 20;

/// Executes `plan` like [`execute_query`], and starts over if a node loses intermediate rows, or
/// without the aggregate cache if that may have taken the memory that the query lacks.
pub fn coordinate_query(
    plan: &Plan,
    cluster: &mut dyn Cluster,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(ResultBatch) -> Result<()>,
) -> Result<ScanStatistics> {
    let (mut restart_count, mut uses_cache) = (0, true);
    let mut failed_node_names = Vec::new();
    loop {
        let mut dispatcher = Dispatcher::new(cluster, context, &mut failed_node_names);
        dispatcher.cache.take_if(|_| !uses_cache);
        let mut has_sent_rows = false;
        let result = execute_query(plan, &mut dispatcher, context, &mut |batch| {
            has_sent_rows = true;
            sink(batch)
        });
        let may_lack_memory =
            |error| is_memory_limit_error(error) || matches!(error, ScanError::Refused(_));
        if !has_sent_rows
            && result.as_ref().is_err_and(may_lack_memory)
            && dispatcher
                .cache
                .as_deref()
                .is_some_and(QueryCache::has_run_plans)
        {
            uses_cache = false;
            continue;
        }
        let can_restart =
            dispatcher.has_lost_rows && !has_sent_rows && restart_count < MAX_RESTART_COUNT;
        if result.is_ok() || !can_restart {
            let cache = dispatcher.cache.and_then(Rc::into_inner);
            dispatcher.statistics.cache_outcomes =
                cache.map_or(Vec::new(), QueryCache::into_outcomes);
            dispatcher.statistics.cpu_micros = context.get_ticket().cpu_time.as_micros() as u64;
            return result.map(|()| dispatcher.statistics);
        }
        restart_count += 1;
    }
}

/// One run of a query.
struct Dispatcher<'a> {
    cluster: &'a mut dyn Cluster,
    context: &'a ExecutionContext,
    topology: Topology,
    cache: Option<Rc<QueryCache>>,
    statistics: ScanStatistics,
    next_call_id: usize,
    /// The scans that other nodes can repeat, each with the addresses of its output.
    local_builds: Vec<(Fragment, Vec<Option<ChunkAddress>>)>,
    /// Whether the run failed because of one node, in a way that a new run can avoid.
    has_lost_rows: bool,
    /// The nodes whose calls have ended a run. Their penalty can expire before the next run reaches
    /// the same stage.
    failed_node_names: &'a mut Vec<String>,
}

impl<'a> Dispatcher<'a> {
    fn new(
        cluster: &'a mut dyn Cluster,
        context: &'a ExecutionContext,
        failed_node_names: &'a mut Vec<String>,
    ) -> Dispatcher<'a> {
        let mut topology = cluster.start_run();
        let local_node = topology.local_node;
        let has_copy =
            |nodes: &Vec<_>| nodes.len() <= topology.copy_count && nodes.contains(&local_node);
        if !topology.shard_followers.iter().all(has_copy) {
            topology.strategy = Strategy::FanOut;
        }
        Dispatcher {
            cache: cluster.open_cache().map(Rc::new),
            cluster,
            context,
            topology,
            statistics: ScanStatistics::default(),
            next_call_id: 0,
            local_builds: Vec::new(),
            has_lost_rows: false,
            failed_node_names,
        }
    }

    fn create_router(&self) -> Router<'_> {
        Router::new(&self.topology, self.cluster, self.failed_node_names)
    }

    /// Runs `fragment` on `shards`, with up to `node_count` nodes unless one fails.
    fn scan_shards(
        &mut self,
        fragment: &Fragment,
        shards: &[usize],
        node_count: usize,
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let router = self.create_router();
        let attempts = router.assign_shards(shards, &router.choose_nodes(node_count));
        self.run_attempts(fragment, shards, attempts, sink)
    }

    fn run_attempts(
        &mut self,
        fragment: &Fragment,
        shards: &[usize],
        attempts: Vec<Vec<Attempt>>,
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let (local_inputs, local_node) =
            (self.list_local_inputs(fragment), self.topology.local_node);
        let doubling_count = self.topology.doubling_count;
        let create_work = |call: &Call| Work {
            shards: (call
                .units
                .iter()
                .map(|&index| ShardId::new(doubling_count, shards[index] as u16)))
            .collect(),
            local_inputs: match call.attempt.node == local_node {
                true => Vec::new(),
                false => local_inputs.clone(),
            },
            ..create_work(fragment, call)
        };
        let kind = match fragment.streams_rows() {
            true => StageKind::RowStream,
            false => StageKind::Scan,
        };
        let earlier_statistics = self.statistics.clone();
        StageCalls::new(self, kind, attempts, &create_work).run_calls(sink)?;
        if let Mode::Check(_) = fragment.mode {
            // The real run counts the same rows.
            self.statistics = ScanStatistics {
                freshness_wait_micros: self.statistics.freshness_wait_micros,
                ..earlier_statistics
            };
        }
        Ok(())
    }

    /// Runs the first shard here as a *pilot*, whose CPU time and output predict those of the rest.
    fn scan_adaptively(
        &mut self,
        fragment: &Fragment,
        shards: &[usize],
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let input_bytes = fragment.count_input_bytes();
        if input_bytes > MAX_SPREAD_INPUT_BYTES {
            return self.scan_shards(fragment, shards, 1, sink);
        }
        let (pilot_shards, other_shards) = shards.split_at(1);
        let (start_cpu_time, mut pilot_bytes) = (self.context.get_ticket().cpu_time, 0);
        self.scan_shards(fragment, pilot_shards, 1, &mut |output| {
            pilot_bytes += output.part.byte_count;
            sink(output)
        })?;
        let pilot_cpu_time = (self.context.get_ticket().cpu_time).saturating_sub(start_cpu_time);
        let estimate = StageEstimate {
            duration: pilot_cpu_time * other_shards.len() as u32
                / self.context.get_thread_count() as u32,
            input_bytes,
            output_bytes: pilot_bytes * other_shards.len(),
        };
        // A cursor can get here long after it was admitted.
        let node_count = match fragment.streams_rows() && !self.cluster.has_cursor_memory() {
            true => 1,
            false => estimate.choose_node_count(self.topology.group_nodes.len()),
        };
        self.scan_shards(fragment, other_shards, node_count, sink)
    }

    /// Runs the scan of a mid-sized table here, and notes that other nodes can repeat it.
    fn scan_build_side(
        &mut self,
        fragment: &Fragment,
        shards: &[usize],
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let count_rows = |total: &ScanStatistics| total.image_row_count + total.tail_row_count;
        let (start_row_count, mut addresses) = (count_rows(&self.statistics), Vec::new());
        let sink: &mut OutputSink<'_> = &mut |output| {
            addresses.push(output.part.get_address().cloned());
            sink(output)
        };
        self.scan_shards(fragment, &shards[..1], 1, sink)?;
        let row_count = (count_rows(&self.statistics) - start_row_count) * shards.len() as u64;
        if row_count > MAX_LOCAL_BUILD_ROW_COUNT {
            return self.scan_shards(fragment, &shards[1..], usize::MAX, sink);
        }
        self.scan_shards(fragment, &shards[1..], 1, sink)?;
        if addresses.iter().any(Option::is_some) {
            self.local_builds.push((fragment.clone(), addresses));
        }
        Ok(())
    }

    /// Returns the inputs of `fragment` that are the whole, unchanged output of a local build.
    fn list_local_inputs(&self, fragment: &Fragment) -> Vec<(usize, Fragment)> {
        let find_build = |parts: &[Part]| {
            let (build, _) = self.local_builds.iter().find(|(_, addresses)| {
                (parts.iter().map(Part::get_address)).eq(addresses.iter().map(Option::as_ref))
            })?;
            (parts.iter().all(|part| part.first_row_id.is_none())).then(|| build.clone())
        };
        let inputs = fragment.inputs.iter();
        (inputs.filter_map(|input| Some((input.index, find_build(&input.parts)?)))).collect()
    }
}

impl FragmentRunner for Dispatcher<'_> {
    fn get_limits(&self) -> StageLimits {
        let node_count = match self.topology.strategy {
            Strategy::FanOut => self.topology.group_nodes.len(),
            Strategy::Adaptive | Strategy::LocalBuilds => 1,
        };
        StageLimits::new(node_count, self.context.get_memory_limit_bytes())
    }

    fn is_coordinator(&self, node_name: &str) -> bool {
        self.topology.node_names[self.topology.local_node] == node_name
    }

    fn get_cache(&self) -> Option<Rc<QueryCache>> {
        self.cache.clone()
    }

    fn count_changes(&self) -> u64 {
        self.statistics.change_count
    }

    fn run_fragment(&mut self, fragment: &Fragment, sink: &mut OutputSink<'_>) -> Result<()> {
        let shards = &Vec::from_iter(0..self.topology.shard_followers.len());
        if fragment
            .plan
            .list_scans()
            .any(|scan| scan.changes.is_some())
        {
            // A node retains only the changes that it is asked for, so it must be the same every time.
            let nodes = match self.topology.strategy {
                Strategy::FanOut => &self.topology.group_nodes[..],
                _ => &[self.topology.local_node],
            };
            let attempts = self
                .create_router()
                .ignore_loads()
                .assign_shards(shards, nodes);
            return self.run_attempts(fragment, shards, attempts, sink);
        }
        let is_build_side = fragment.inputs.is_empty()
            && matches!(&fragment.mode, Mode::Materialize(layout) if layout.partitioning.is_none());
        match self.topology.strategy {
            Strategy::Adaptive if self.topology.group_nodes.len() > 1 => {
                self.scan_adaptively(fragment, shards, sink)
            }
            Strategy::LocalBuilds if is_build_side => self.scan_build_side(fragment, shards, sink),
            _ => self.scan_shards(fragment, shards, usize::MAX, sink),
        }
    }

    fn run_tasks(&mut self, tasks: &[Task], sink: &mut OutputSink<'_>) -> Result<()> {
        let nodes = (self.create_router()).choose_nodes(self.get_limits().node_count);
        let (mut nodes, topology) = (nodes.into_iter().cycle(), &self.topology);
        let list_attempts = |task: &Task| {
            let node = match &task.node {
                TaskNode::Coordinator => None,
                TaskNode::Holder(name) => {
                    (topology.node_names.iter()).position(|other| **other == **name)
                }
                TaskNode::Any => nodes.next(),
            };
            vec![Attempt {
                node: node.unwrap_or(topology.local_node),
                max_wait: Duration::ZERO,
                is_speculative: false,
            }]
        };
        let attempts = tasks.iter().map(list_attempts).collect();
        let create_work = |call: &Call| create_work(&tasks[call.units[0]].fragment, call);
        StageCalls::new(self, StageKind::Tasks, attempts, &create_work).run_calls(sink)
    }
}

fn create_work(fragment: &Fragment, call: &Call) -> Work {
    Work {
        fragment: fragment.clone(),
        shards: Vec::new(),
        local_inputs: Vec::new(),
        max_wait: call.attempt.max_wait,
        is_speculative: call.attempt.is_speculative,
    }
}
