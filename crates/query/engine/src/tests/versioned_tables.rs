//! Tables with a history of commits, and a node with an aggregate cache that reads them at any LSN.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lakeshared_plan::{CacheOutcome, DataType, Expression, Plan, ScanError, TableScan};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_types::{Datum, Lsn};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::exchange_cluster::OutputSink;
use super::harness::*;
use super::reference::canonicalize;
use crate::{
    AggregateCache, CachePolicy, CachePurpose, Fragment, FragmentRunner, Morsel, QueryCache,
    Result, StageLimits, StateRequest, TableSource, Task, execute_fragment, execute_query,
};

pub struct VersionedTables {
    /// Each row version of each table, with the LSNs at which it is visible.
    versions: Vec<Vec<(Row, Range<u64>)>>,
    pub lsn: u64,
    /// Changes at or below this LSN are no longer retained.
    pub min_base_lsn: u64,
    pub cache: Arc<AggregateCache>,
    change_scan_count: AtomicUsize,
    /// Each has the LSN of its query.
    state_requests: Arc<Mutex<Vec<(StateRequest, u64)>>>,
}

#[derive(Debug)]
pub struct CachedRun {
    pub outcomes: Vec<CacheOutcome>,
    /// The rows of tables, as opposed to their changes, that the query read.
    pub scanned_row_count: usize,
}

impl CachedRun {
    pub fn has_reused_state(&self) -> bool {
        matches!(self.outcomes.last(), Some(CacheOutcome::Reused { .. }))
    }
}

impl VersionedTables {
    pub fn new(tables: &[Vec<Row>], capacity_bytes: usize, policy: CachePolicy) -> VersionedTables {
        let add_versions =
            |rows: &Vec<Row>| rows.iter().map(|row| (row.clone(), 0..u64::MAX)).collect();
        VersionedTables {
            versions: tables.iter().map(add_versions).collect(),
            lsn: 1,
            min_base_lsn: 0,
            change_scan_count: AtomicUsize::new(0),
            state_requests: Arc::default(),
            cache: Arc::new(AggregateCache::new(capacity_bytes, policy)),
        }
    }

    /// Commits the replacement of each row for which `replace_row` has a result.
    pub fn replace_rows(
        &mut self,
        table_index: usize,
        mut replace_row: impl FnMut(&Row) -> Option<Vec<Row>>,
    ) {
        let mut new_rows = Vec::new();
        for (row, lsns) in &mut self.versions[table_index] {
            if let Some(rows) = (lsns.end == u64::MAX).then(|| replace_row(row)).flatten() {
                lsns.end = self.lsn + 1;
                new_rows.extend(rows);
            }
        }
        self.insert_rows(table_index, new_rows);
    }

    pub fn insert_rows(&mut self, table_index: usize, rows: Vec<Row>) {
        self.lsn += 1;
        self.versions[table_index].extend(rows.into_iter().map(|row| (row, self.lsn..u64::MAX)));
    }

    /// Commits random deletes, updates and inserts, with values from `spare_rows` of each table.
    pub fn change_randomly(&mut self, random: &mut SmallRng, spare_rows: &[Vec<Row>]) {
        for (table_index, spare_rows) in spare_rows.iter().enumerate() {
            let probability = *[0.0, 0.0, 0.02, 0.02, 0.1, 0.1, 0.9]
                .choose(random)
                .unwrap();
            self.replace_rows(table_index, |row| {
                let other = spare_rows
                    .choose(random)
                    .filter(|_| random.random_bool(probability))?;
                let (mut row, index) = (row.clone(), random.random_range(0..row.len()));
                row[index] = other[index].clone();
                Some(vec![row; *[0, 1, 1, 1, 2].choose(random).unwrap()])
            });
            let row_count = *[0, 0, 1, 4].choose(random).unwrap();
            self.insert_rows(
                table_index,
                spare_rows
                    .choose_multiple(random, row_count)
                    .cloned()
                    .collect(),
            );
        }
    }

    /// Computes the states that queries have left to the background, and returns their number.
    pub fn compute_requested_states(&self) -> usize {
        let requests = std::mem::take(&mut *self.state_requests.lock());
        let request_count = requests.len();
        for (request, lsn) in requests {
            let (plan, purpose) = (
                request.plan.clone(),
                CachePurpose::Computation(Arc::new(request)),
            );
            let cache = QueryCache::new(self.cache.clone(), Lsn(lsn), purpose);
            let _ = self.run_plan(&plan, lsn, Some(Rc::new(cache)));
        }
        request_count
    }

    /// Runs `plan` at `lsn` with and without the cache, and checks that the outcomes are identical.
    pub fn compare_runs(&self, plan: &Plan, lsn: u64, label: &str) -> CachedRun {
        let (expected, _) = self.run_plan(plan, lsn, None);
        let requests = self.state_requests.clone();
        let purpose = CachePurpose::Query(Box::new(move |request| {
            requests.lock().push((request, lsn));
            true
        }));
        let cache = Rc::new(QueryCache::new(self.cache.clone(), Lsn(lsn), purpose));
        let (actual, scanned_row_count) = self.run_plan(plan, lsn, Some(cache.clone()));
        let outcomes = Rc::into_inner(cache).unwrap().into_outcomes();
        match (actual, expected) {
            // If several rows fail, either run can report any of them.
            (Err(ScanError::Sql { .. }), Err(ScanError::Sql { .. })) => {}
            (Ok(actual), Ok(expected)) => {
                let difference = actual
                    .iter()
                    .zip(&expected)
                    .find(|(actual, expected)| actual != expected);
                assert_eq!(
                    (difference, actual.len()),
                    (None, expected.len()),
                    "{label}: {outcomes:?}"
                );
            }
            (actual, expected) => assert_eq!(actual.err(), expected.err(), "{label}: {outcomes:?}"),
        }
        CachedRun {
            outcomes,
            scanned_row_count,
        }
    }

    fn run_plan(
        &self,
        plan: &Plan,
        lsn: u64,
        cache: Option<Rc<QueryCache>>,
    ) -> (Result<Vec<String>>, usize) {
        let (context, types, mut rows) = (
            create_context(usize::MAX),
            list_output_types(plan),
            Vec::new(),
        );
        let mut node = Node {
            tables: self,
            lsn,
            cache,
            context: &context,
            row_counts: Default::default(),
        };
        let result = execute_query(plan, &mut node, &context, &mut |batch| {
            rows.extend(
                decode_batch(&batch, &types)
                    .iter()
                    .map(|row| format_row(&types, row)),
            );
            Ok(())
        });
        rows.sort();
        (result.map(|()| rows), node.row_counts[0].get())
    }
}

/// Omits only the form of varlena headers, which no query can observe.
fn format_row(types: &[DataType], row: &Row) -> String {
    let format_value = |(&data_type, datum): (&DataType, &Datum)| match (data_type, datum) {
        (DataType::Numeric, Datum::Bytes(_)) => decode_numeric(datum).to_string(),
        (DataType::Text, _) => format!("{:?}", canonicalize(data_type, datum)),
        _ => format!("{datum:?}"),
    };
    Vec::from_iter(types.iter().zip(row).map(format_value)).join(", ")
}

struct Node<'t> {
    tables: &'t VersionedTables,
    lsn: u64,
    cache: Option<Rc<QueryCache>>,
    context: &'t ExecutionContext,
    /// The rows of tables and of changes that were read.
    row_counts: [Cell<usize>; 2],
}

impl Node<'_> {
    /// Returns the signed rows. Every second call omits the pairs of identical rows.
    fn combine_changes(
        &self,
        mut inserted: Vec<Row>,
        mut deleted: Vec<Row>,
        is_forward: bool,
    ) -> Vec<Row> {
        if self
            .tables
            .change_scan_count
            .fetch_add(1, Ordering::Relaxed)
            .is_multiple_of(2)
        {
            inserted.retain(|row| {
                let index = deleted.iter().position(|other| other == row);
                index.map(|index| deleted.swap_remove(index)).is_none()
            });
        }
        for (rows, is_added) in [(&mut inserted, is_forward), (&mut deleted, !is_forward)] {
            (rows.iter_mut()).for_each(|row| row.push(Datum::Word(is_added.into())));
        }
        [inserted, deleted].concat()
    }
}

impl TableSource for Node<'_> {
    fn get_morsels(&self, scan: &TableScan, _: &[Expression]) -> Result<Vec<Morsel>> {
        let base_lsn = scan.changes.map_or(self.lsn, |changes| changes.base_lsn.0);
        let changed_lsns = base_lsn.min(self.lsn) + 1..=base_lsn.max(self.lsn);
        if !changed_lsns.is_empty() && *changed_lsns.start() <= self.tables.min_base_lsn {
            return Err(ScanError::Refused(
                "the changes are not retained".to_owned(),
            ));
        }
        let columns = &scan.columns[..scan.columns.len() - usize::from(scan.changes.is_some())];
        let list_rows = |is_selected: &dyn Fn(&Range<u64>) -> bool| {
            let versions = self.tables.versions[scan.relation.relfilenumber as usize].iter();
            Vec::from_iter(
                versions
                    .filter(|(_, lsns)| is_selected(lsns))
                    .map(|(row, _)| {
                        Row::from_iter(
                            columns
                                .iter()
                                .map(|column| row[column.attribute_index].clone()),
                        )
                    }),
            )
        };
        let rows = match scan.changes {
            None => list_rows(&|lsns| lsns.contains(&self.lsn)),
            Some(_) => self.combine_changes(
                list_rows(&|lsns| changed_lsns.contains(&lsns.start)),
                list_rows(&|lsns| changed_lsns.contains(&lsns.end)),
                base_lsn < self.lsn,
            ),
        };
        self.row_counts[usize::from(scan.changes.is_some())].update(|count| count + rows.len());
        let types = Vec::from_iter(scan.columns.iter().map(|column| column.data_type));
        Ok(rows
            .chunks(70)
            .map(|rows| create_morsel(&types, rows))
            .collect())
    }
}

impl FragmentRunner for Node<'_> {
    fn get_limits(&self) -> StageLimits {
        StageLimits::new(1, usize::MAX)
    }

    fn get_cache(&self) -> Option<Rc<QueryCache>> {
        self.cache.clone()
    }

    fn count_changes(&self) -> u64 {
        self.row_counts[1].get() as u64
    }

    fn run_fragment(&mut self, fragment: &Fragment, sink: &mut OutputSink<'_>) -> Result<()> {
        execute_fragment(fragment, self, self.context, sink)
    }

    fn run_tasks(&mut self, tasks: &[Task], sink: &mut OutputSink<'_>) -> Result<()> {
        tasks
            .iter()
            .try_for_each(|task| self.run_fragment(&task.fragment, sink))
    }
}
