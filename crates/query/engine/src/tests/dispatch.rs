//! Random plans on a simulated cluster, in which one node fails at a random call.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lakeshared_plan::{ScanError, ScanStatistics};
use lakeshared_types::ShardId;
use lakeshared_types::failover::{HedgeBudget, NodeHealth};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::cluster::{NodeSource, transmit};
use super::exchange_cluster::OutputSink;
use super::harness::{create_context, decode_batch};
use super::reference::interpret_plan;
use super::staged_generator::{StagedGenerator, TYPES};
use super::stages::sort_rows;
use crate::*;

const NODE_COUNT: usize = 3;
const SHARD_COUNT: usize = 5;
const FAILING_NODE: usize = 1;

struct SimulatedCluster<'a> {
    tables: &'a [Vec<Morsel>],
    context: &'a ExecutionContext,
    strategy: Strategy,
    copy_count: usize,
    random: SmallRng,
    exchanges: [Arc<ChunkExchange>; NODE_COUNT],
    health: [NodeHealth; NODE_COUNT],
    hedge_budget: HedgeBudget,
    stores: Vec<OutputStore>,
    events: BTreeMap<usize, VecDeque<CallEvent>>,
    /// `FAILING_NODE` fails after this many more calls to any node.
    remaining_call_count: usize,
    /// Whether it then stops responding, or else breaks off in the middle of its output.
    fails_silently: bool,
    /// Whether it instead fails only its tasks, and has recovered its health at each restart.
    fails_tasks: bool,
    run_count: usize,
    local_input_count: usize,
    /// The calls that would have to load their columns.
    missing_copy_count: usize,
}

fn create_failure() -> ScanError {
    ScanError::Unavailable("the node has failed".into())
}

impl SimulatedCluster<'_> {
    fn has_failed(&self, node: usize) -> bool {
        node == FAILING_NODE && self.remaining_call_count == 0
    }

    fn scan_shards(&self, fragment: &Fragment, shards: &[ShardId]) -> Result<Vec<FragmentOutput>> {
        let mut outputs = Vec::new();
        for shard in if shards.is_empty() {
            &[ShardId(0)]
        } else {
            shards
        } {
            let source = NodeSource {
                tables: self.tables,
                index: shard.0.into(),
                node_count: SHARD_COUNT,
            };
            execute_fragment(fragment, &source, self.context, &mut |output| {
                outputs.push(transmit(&output));
                Ok(())
            })?;
        }
        Ok(outputs)
    }

    fn run_work(
        &mut self,
        node: usize,
        work: Work,
    ) -> std::result::Result<Vec<FragmentOutput>, CallError> {
        self.remaining_call_count = self.remaining_call_count.saturating_sub(1);
        if self.fails_tasks && node == FAILING_NODE && work.shards.is_empty() {
            return Err(CallError::Node(create_failure()));
        }
        let Work {
            mut fragment,
            shards,
            local_inputs,
            ..
        } = transmit(&work);
        let has_copy = |shard: &ShardId| {
            (0..self.copy_count).any(|rank| (usize::from(shard.0) + rank) % NODE_COUNT == node)
        };
        self.missing_copy_count +=
            usize::from(!work.is_speculative && !shards.iter().all(has_copy));
        for (index, build) in local_inputs {
            let all_shards = Vec::from_iter((0..SHARD_COUNT as u16).map(ShardId));
            fragment.replace_input(index, self.scan_shards(&build, &all_shards)?);
            self.local_input_count += 1;
        }
        let mut chunks = Vec::new();
        for (_, address) in fragment.list_stored_inputs() {
            let holder: usize = address.node_name.parse().unwrap();
            if self.has_failed(holder) {
                self.health[holder].record_failure();
                return Err(CallError::LostInput(create_failure()));
            }
            chunks.push(self.exchanges[holder].read_chunk(&address)?);
        }
        let mut fragment = fragment.with_fetched_inputs(chunks);
        if fragment.max_inline_bytes < usize::MAX && self.random.random() {
            fragment.max_inline_bytes = 0;
        }
        let mut store = self.exchanges[node].create_store(&fragment, self.context);
        let outputs = self.scan_shards(&fragment, &shards)?.into_iter();
        let outputs: Result<_> = outputs.map(|output| store.store_output(output)).collect();
        self.stores.push(store);
        Ok(outputs?)
    }
}

impl Cluster for SimulatedCluster<'_> {
    fn start_run(&mut self) -> Topology {
        self.run_count += 1;
        self.stores.clear();
        if self.fails_tasks {
            self.health = Default::default();
        }
        let list_followers = |shard| {
            (shard..shard + NODE_COUNT)
                .map(|node| node % NODE_COUNT)
                .collect()
        };
        Topology {
            node_names: (0..NODE_COUNT).map(|node| node.to_string()).collect(),
            local_node: 0,
            group_nodes: (0..NODE_COUNT).collect(),
            doubling_count: 0,
            shard_followers: (0..SHARD_COUNT).map(list_followers).collect(),
            copy_count: self.copy_count,
            strategy: self.strategy,
            freshness_timeout: Duration::ZERO,
        }
    }

    fn get_load(&self, _: usize) -> PoolLoad {
        PoolLoad::default()
    }

    fn get_health(&self, node: usize) -> &NodeHealth {
        &self.health[node]
    }

    fn is_silent(&self, node: usize) -> bool {
        self.has_failed(node) && self.events.values().any(VecDeque::is_empty)
    }

    fn get_hedge_budget(&self) -> &HedgeBudget {
        &self.hedge_budget
    }

    fn run_locally(&mut self, work: Work, sink: &mut OutputSink<'_>) -> CallResult {
        self.run_work(0, work)?.into_iter().try_for_each(sink)?;
        Ok(ScanStatistics::default())
    }

    fn start_call(&mut self, call_id: usize, node: usize, work: Work) {
        let (mut outputs, mut result) = match self.run_work(node, work) {
            Ok(outputs) => (outputs, Ok(ScanStatistics::default())),
            Err(error) => (Vec::new(), Err(error)),
        };
        if self.has_failed(node) {
            if self.fails_silently && result.is_ok() {
                self.events.insert(call_id, VecDeque::new());
                return;
            }
            self.health[node].record_failure();
            outputs.truncate(self.random.random_range(0..=outputs.len()));
            result = Err(CallError::Node(create_failure()));
        }
        let create_event = |outputs, result| CallEvent {
            call_id,
            outputs,
            result,
        };
        let events = outputs
            .into_iter()
            .map(|output| create_event(vec![output], None));
        let events = events.chain([create_event(Vec::new(), Some(result))]);
        self.events.insert(call_id, events.collect());
    }

    fn cancel_call(&mut self, call_id: usize) {
        self.events.remove(&call_id);
    }

    /// A silent call stays silent for a random time, and then times out.
    fn receive_event(&mut self, _: Duration) -> Option<CallEvent> {
        let (&call_id, events) = self.events.iter_mut().choose(&mut self.random).unwrap();
        let event = events.pop_front().or_else(|| {
            self.random.random_bool(0.3).then(|| {
                self.health[FAILING_NODE].record_failure();
                CallEvent {
                    call_id,
                    outputs: Vec::new(),
                    result: Some(Err(CallError::Node(create_failure()))),
                }
            })
        })?;
        if event.result.is_some() {
            self.events.remove(&call_id);
        }
        Some(event)
    }
}

#[test]
fn random_trees_match_the_reference_under_every_strategy_while_a_node_fails() {
    check_random_trees(false);
}

#[test]
fn restart_avoids_the_node_of_a_failed_task_after_its_penalty_has_expired() {
    check_random_trees(true);
}

fn check_random_trees(fails_tasks: bool) {
    let (seed_count, mut restart_count, mut local_input_count) = (600, 0, 0);
    for seed in 0..seed_count {
        let mut generator = StagedGenerator::new(seed);
        let plan = generator.generate_plan(seed as usize % 4);
        let resources = Arc::new(NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            ..NodeLimits::default()
        }));
        let context = &create_context(1 << 30).with_node_resources(resources);
        let mut cluster = SimulatedCluster {
            strategy: generator.choose(&[
                Strategy::FanOut,
                Strategy::Adaptive,
                Strategy::LocalBuilds,
            ]),
            remaining_call_count: match fails_tasks {
                true => usize::MAX,
                false => generator.choose(&[0, 2, 4, 5, 7, 10, 20]),
            },
            fails_tasks,
            fails_silently: generator.choose(&[false, true]),
            copy_count: generator.choose(&[1, 2, NODE_COUNT, NODE_COUNT, usize::MAX, usize::MAX]),
            tables: &generator.tables,
            context,
            random: SmallRng::seed_from_u64(seed),
            exchanges: std::array::from_fn(|node| {
                ChunkExchange::new(&node.to_string(), usize::MAX)
            }),
            health: Default::default(),
            hedge_budget: HedgeBudget::default(),
            stores: Vec::new(),
            events: BTreeMap::new(),
            run_count: 0,
            local_input_count: 0,
            missing_copy_count: 0,
        };
        let mut rows = Vec::new();
        let result = coordinate_query(&plan, &mut cluster, context, &mut |batch| {
            rows.extend(decode_batch(&batch, &TYPES));
            Ok(())
        });
        assert_eq!(result.err(), None, "seed {seed}");
        assert!(cluster.events.is_empty(), "seed {seed} left a call running");
        assert!(
            cluster.missing_copy_count == 0 || cluster.has_failed(FAILING_NODE) || fails_tasks,
            "seed {seed}"
        );
        let expected = interpret_plan(&plan, &generator.rows).unwrap();
        assert_eq!(
            sort_rows(&TYPES, rows),
            sort_rows(&TYPES, expected),
            "seed {seed}"
        );
        restart_count += u64::from(cluster.run_count > 1);
        local_input_count += u64::from(cluster.local_input_count > 0);
    }
    let counts = [restart_count, local_input_count];
    assert!(
        counts.iter().all(|count| count * 50 > seed_count),
        "{counts:?}"
    );
}
