//! The order in which queries get time slices. It has no threads and reads no clock.
//!
//! Stride scheduling divides the cores between the writer and the readers, and then among the roles
//! of each. Within a role, the oldest query runs whose estimated cost is near the lowest. See
//! `journal/query-scheduling.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_plan::{DEFAULT_ROLE_SHARE, QueryOrigin};
use lakeshared_types::Oid;

use crate::usage::QueryUsage;

/// A query overtakes an older one only if that costs more than this many times as much. Similar
/// queries therefore finish one after another, instead of all at the end.
const OVERTAKING_COST_RATIO: u64 = 4;
const MIN_COST_NANOS: u64 = 1_000_000;
/// One in this many of a role's slices goes to the query that has waited longest.
const STARVATION_INTERVAL: u64 = 32;
/// A group that was idle can have all cores for this long before it shares them.
const BURST_TIME: Duration = Duration::from_millis(3);

/// A query is short if it needs all cores for less than this. Its group can get that far ahead of its
/// share, which the group's other queries then repay. So a small share does not slow it down.
const LOAN_TIME: Duration = Duration::from_millis(20);

trait GroupContent: Default {
    /// Tells whether a waiting query costs less than `cpu_seconds`.
    fn has_short_query(&self, cpu_seconds: f64) -> bool;
}

impl<K, C: GroupContent> GroupContent for FairSet<K, C> {
    fn has_short_query(&self, cpu_seconds: f64) -> bool {
        self.groups
            .iter()
            .any(|group| group.content.has_short_query(cpu_seconds))
    }
}

impl<T> GroupContent for RoleQueue<T> {
    fn has_short_query(&self, cpu_seconds: f64) -> bool {
        self.queries
            .iter()
            .rev()
            .any(|query| is_short(&query.usage, cpu_seconds))
    }
}

fn is_short(usage: &QueryUsage, cpu_seconds: f64) -> bool {
    (usage.estimate_cost() as f64) < cpu_seconds * 1e9
}

/// Groups that divide CPU time in proportion to their weights.
struct FairSet<K, C> {
    groups: Vec<Group<K, C>>,
    /// The highest pass that a group had when it was chosen.
    virtual_time: f64,
}

struct Group<K, C> {
    key: K,
    /// CPU seconds, divided by the group's weight.
    pass: f64,
    entry_count: usize,
    content: C,
}

impl<K, C> Default for FairSet<K, C> {
    fn default() -> Self {
        FairSet {
            groups: Vec::new(),
            virtual_time: 0.0,
        }
    }
}

impl<K: Copy + PartialEq, C: GroupContent> FairSet<K, C> {
    fn find_group(&self, key: K) -> Option<&Group<K, C>> {
        self.groups.iter().find(|group| group.key == key)
    }

    fn get_group(&mut self, key: K) -> &mut Group<K, C> {
        let index = self.groups.iter().position(|group| group.key == key);
        let index = index.unwrap_or_else(|| {
            self.groups.push(Group {
                key,
                pass: 0.0,
                entry_count: 0,
                content: C::default(),
            });
            self.groups.len() - 1
        });
        &mut self.groups[index]
    }

    fn add_entry(&mut self, key: K, burst_seconds: f64) -> &mut C {
        let min_pass = self.virtual_time - burst_seconds;
        (self.groups).retain(|group| group.entry_count > 0 || group.pass >= min_pass);
        let group = self.get_group(key);
        group.pass = group.pass.max(min_pass);
        group.entry_count += 1;
        &mut group.content
    }

    fn take_entry(&mut self, loan_seconds: f64) -> Option<&mut C> {
        let groups = self.groups.iter_mut().filter(|group| group.entry_count > 0);
        let ranked_groups = groups.map(|group| {
            let loan = loan_seconds * f64::from(group.content.has_short_query(loan_seconds));
            (group.pass - loan, group)
        });
        let (pass, group) = ranked_groups.min_by(|left, right| left.0.total_cmp(&right.0))?;
        group.entry_count -= 1;
        self.virtual_time = self.virtual_time.max(pass);
        Some(&mut group.content)
    }
}

struct QueryEntries<T> {
    usage: Arc<QueryUsage>,
    entries: VecDeque<T>,
}

struct RoleQueue<T> {
    /// In the order in which they were last served.
    queries: Vec<QueryEntries<T>>,
    pop_count: u64,
}

impl<T> Default for RoleQueue<T> {
    fn default() -> Self {
        RoleQueue {
            queries: Vec::new(),
            pop_count: 0,
        }
    }
}

fn get_max_similar_cost(cost: u64) -> u64 {
    // A bound that moved with every slice would switch threads after every slice.
    let unit = 1 << (cost.max(MIN_COST_NANOS).ilog2() - 2);
    cost.max(MIN_COST_NANOS)
        .next_multiple_of(unit)
        .saturating_mul(OVERTAKING_COST_RATIO)
}

/// Tells whether `other` is an older query of the same role that `usage` does not overtake.
pub fn is_served_first(other: &QueryUsage, usage: &QueryUsage) -> bool {
    other.get_share_key() == usage.get_share_key()
        && other.arrival_time < usage.arrival_time
        && other.estimate_cost() <= get_max_similar_cost(usage.estimate_cost())
}

impl<T> RoleQueue<T> {
    fn get_entries(&mut self, usage: &Arc<QueryUsage>) -> &mut VecDeque<T> {
        let index = (self.queries.iter()).rposition(|query| Arc::ptr_eq(&query.usage, usage));
        let index = index.unwrap_or_else(|| {
            self.queries.push(QueryEntries {
                usage: usage.clone(),
                entries: VecDeque::new(),
            });
            self.queries.len() - 1
        });
        &mut self.queries[index].entries
    }

    fn choose_query(&self) -> Option<usize> {
        let list_usages = || self.queries.iter().map(|query| &query.usage).enumerate();
        let costs = list_usages().map(|(index, usage)| (usage.estimate_cost(), index));
        let (min_cost, cheapest_index) = costs.min()?;
        let max_cost = get_max_similar_cost(min_cost);
        // Running threads change the costs between the two passes.
        let candidates = list_usages()
            .filter(|(index, usage)| *index == cheapest_index || usage.estimate_cost() <= max_cost);
        Some(candidates.min_by_key(|(_, usage)| usage.arrival_time)?.0)
    }

    fn pop_entry(&mut self) -> Option<(Arc<QueryUsage>, T)> {
        self.pop_count += 1;
        let index = match self.pop_count % STARVATION_INTERVAL {
            0 => 0,
            _ => self.choose_query()?,
        };
        let mut query = self.queries.remove(index);
        let result = (query.usage.clone(), query.entries.pop_front()?);
        if !query.entries.is_empty() {
            self.queries.push(query);
        }
        Some(result)
    }
}

pub struct RunQueue<T> {
    /// The key is `is_writer`.
    servers: FairSet<bool, FairSet<Oid, RoleQueue<T>>>,
    /// The writer's weight, where the readers together have 1.
    writer_weight: f64,
    burst_seconds: f64,
    loan_seconds: f64,
}

fn convert_share(share: u32) -> f64 {
    f64::from(share.max(1)) / f64::from(DEFAULT_ROLE_SHARE)
}

impl<T> RunQueue<T> {
    pub fn new(core_count: usize, writer_share: u32) -> RunQueue<T> {
        let mut queue = RunQueue {
            servers: FairSet::default(),
            writer_weight: convert_share(writer_share),
            burst_seconds: 0.0,
            loan_seconds: 0.0,
        };
        queue.set_core_count(core_count);
        queue
    }

    pub fn set_core_count(&mut self, core_count: usize) {
        self.burst_seconds = BURST_TIME.as_secs_f64() * core_count as f64;
        self.loan_seconds = LOAN_TIME.as_secs_f64() * core_count as f64;
    }

    pub fn count_queries(&self) -> usize {
        let roles = self
            .servers
            .groups
            .iter()
            .flat_map(|server| &server.content.groups);
        let queries = roles.flat_map(|role| &role.content.queries);
        queries.filter(|query| !query.entries.is_empty()).count()
    }

    pub fn is_empty(&self) -> bool {
        self.servers
            .groups
            .iter()
            .all(|group| group.entry_count == 0)
    }

    pub fn has_short_query(&self) -> bool {
        self.servers.has_short_query(self.loan_seconds)
    }

    /// The entries of one query leave in LIFO order, so a query that gets few slices continues its
    /// started workers, and allocates no state for others.
    pub fn push_entry(&mut self, usage: &Arc<QueryUsage>, entry: T) {
        let roles = self
            .servers
            .add_entry(usage.origin.is_writer, self.burst_seconds);
        let queries = roles.add_entry(usage.origin.role, self.burst_seconds);
        queries.get_entries(usage).push_front(entry);
    }

    pub fn pop_entry(&mut self) -> Option<(Arc<QueryUsage>, T)> {
        self.servers
            .take_entry(self.loan_seconds)?
            .take_entry(self.loan_seconds)?
            .pop_entry()
    }

    /// Counts `cpu_seconds`, which is negative for a refund, against the shares of `origin`.
    pub fn charge_time(&mut self, origin: &QueryOrigin, cpu_seconds: f64) {
        let server_weight = if origin.is_writer {
            self.writer_weight
        } else {
            1.0
        };
        let server = self.servers.get_group(origin.is_writer);
        server.pass += cpu_seconds / server_weight;
        server.content.get_group(origin.role).pass +=
            cpu_seconds / convert_share(origin.limits.share);
    }

    /// Tells whether the queue would serve `waiting` before `running`.
    pub fn has_priority(&self, waiting: &QueryUsage, running: &QueryUsage) -> bool {
        let get_passes = |usage: &QueryUsage| {
            let origin = &usage.origin;
            let loan = self.loan_seconds * f64::from(is_short(usage, self.loan_seconds));
            let server = self.servers.find_group(origin.is_writer)?;
            let server_pass =
                (waiting.origin.is_writer != running.origin.is_writer).then_some(server.pass);
            Some(server_pass.unwrap_or(server.content.find_group(origin.role)?.pass) - loan)
        };
        match waiting.get_share_key() == running.get_share_key() {
            true => running.estimate_cost() > get_max_similar_cost(waiting.estimate_cost()),
            false => get_passes(waiting) < get_passes(running),
        }
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_plan::QueryTicket;

    use super::*;

    const SLICE: Duration = Duration::from_millis(1);

    fn create_usage(is_writer: bool, role: Oid, share: u32, cpu_millis: u64) -> Arc<QueryUsage> {
        let mut ticket = QueryTicket::default();
        (ticket.origin.is_writer, ticket.origin.role) = (is_writer, role);
        ticket.origin.limits.share = share;
        ticket.cpu_time = Duration::from_millis(cpu_millis);
        QueryUsage::new(ticket, Arc::default())
    }

    /// Runs `slice_count` slices of queries that never end, and returns their labels.
    fn run_slices(queue: &mut RunQueue<char>, slice_count: usize) -> String {
        let run_slice = |_| {
            let (usage, label) = queue.pop_entry().unwrap();
            usage.add_local_time(SLICE);
            queue.charge_time(&usage.origin, SLICE.as_secs_f64());
            queue.push_entry(&usage, label);
            label
        };
        (0..slice_count).map(run_slice).collect()
    }

    #[test]
    fn shares_do_not_depend_on_session_counts_or_on_earlier_use() {
        let mut queue = RunQueue::new(1, 100);
        (0..200).for_each(|_| queue.push_entry(&create_usage(false, 1, 100, 0), 'a'));
        run_slices(&mut queue, 5000);
        queue.push_entry(&create_usage(false, 2, 300, 60_000), 'b');
        queue.push_entry(&create_usage(true, 1, 100, 60_000), 'w');
        let labels = run_slices(&mut queue, 8000);
        for (label, expected) in [('a', 1000), ('b', 3000), ('w', 4000)] {
            let count = labels.matches(label).count();
            assert!(count.abs_diff(expected) < 10, "{label} got {count} slices");
        }
    }

    #[test]
    fn cheap_queries_overtake_and_similar_ones_run_in_arrival_order() {
        let mut queue = RunQueue::new(1, 100);
        for (label, cpu_millis) in [('a', 9000), ('b', 900), ('c', 400), ('d', 0)] {
            queue.push_entry(&create_usage(false, 1, 100, cpu_millis), label);
        }
        let labels = std::iter::from_fn(|| queue.pop_entry()).map(|(_, label)| label);
        assert_eq!(labels.collect::<String>(), "dbca");
    }

    #[test]
    fn new_query_with_a_cheap_first_stage_overtakes_only_if_it_is_far_below_its_shape() {
        for (first_stage_millis, expected) in [(200, 'a'), (10, 'b')] {
            let mut queue = RunQueue::new(1, 100);
            queue.push_entry(&create_usage(false, 1, 100, 6000), 'a');
            let usage = create_usage(false, 1, 100, 0);
            usage.set_expected_time(Duration::from_secs(8));
            usage.record_projection(Duration::from_millis(first_stage_millis));
            queue.push_entry(&usage, 'b');
            assert_eq!(queue.pop_entry().unwrap().1, expected);
        }
    }

    #[test]
    fn short_query_borrows_from_the_later_share_of_its_role() {
        let mut queue = RunQueue::new(1, 100);
        queue.push_entry(&create_usage(false, 1, 100, 60_000), 'a');
        queue.push_entry(&create_usage(false, 2, 100, 60_000), 'b');
        run_slices(&mut queue, 64);
        queue.push_entry(&create_usage(false, 2, 100, 0), 's');
        let labels = run_slices(&mut queue, 400);
        assert!(labels.starts_with(&"s".repeat(19)), "{labels}");
        assert!(labels.matches('a').count().abs_diff(200) <= 1, "{labels}");
    }

    #[test]
    fn expensive_queries_do_not_starve() {
        let mut queue = RunQueue::new(1, 100);
        for (label, cpu_millis) in [('a', 90_000), ('b', 90_000), ('c', 0)] {
            queue.push_entry(&create_usage(false, 1, 100, cpu_millis), label);
        }
        assert_eq!(run_slices(&mut queue, 128).replace('c', ""), "abab");
    }
}
