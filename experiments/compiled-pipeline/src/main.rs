//! Times the engine and compiled loops alternately on the columns of the engine's `ledger` example,
//! and checks that their results agree. `journal/engine-compiled-pipelines.md` has the outcome.
//!
//! Usage: `cargo run --release --manifest-path experiments/compiled-pipeline/Cargo.toml [ROWS [THREADS]]`

#[path = "../../../crates/query/engine/src/tests/builders.rs"]
mod builders;
#[path = "../../../crates/query/engine/src/tests/cluster.rs"]
mod cluster;
mod compiler;
#[path = "../../../crates/query/engine/examples/ledger/queries.rs"]
mod queries;
#[path = "../../../crates/query/engine/examples/ledger/tables.rs"]
#[expect(dead_code, reason = "the example uses the rest")]
mod tables;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use compiler::{ColumnArguments, ColumnShape, Key, Query, RowLoop, compile_loop};
use lakeshared_columnar::{Bitmap, Bounds, Column, Interner, Interpretation, Value};
use lakeshared_engine::{ExecutionContext, Morsel, WorkerPool, execute_query};
use lakeshared_plan::{Expression, Plan};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUERY_NAMES: [&str; 4] = [
    "delinquency_by_dealer",
    "reconciliation",
    "other_pricing_summary",
    "other_range_filters",
];
const RUN_COUNT: usize = 21;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse());
    let row_count = arguments.next().unwrap_or(Ok(20_000_000))?;
    let thread_count = arguments.next().unwrap_or(Ok(8))?;
    let tables = tables::generate_tables(row_count);
    let pool = Arc::new(
        rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()?,
    );
    let context = ExecutionContext::new(Arc::new(WorkerPool::start(thread_count)?), Arc::default(), usize::MAX);
    println!(
        "{:24}{:>12}{:>12}{:>12}{:>12}",
        "median ms", "engine", "branching", "branch-free", "compilation"
    );
    for (name, plans) in queries::list_queries() {
        if !QUERY_NAMES.contains(&name) {
            continue;
        }
        let mut compilation_millis = 0.0;
        let branching = PreparedQuery::new(&plans[0], &tables, true, &mut compilation_millis)?;
        let branch_free = PreparedQuery::new(&plans[0], &tables, false, &mut compilation_millis)?;
        let mut times = [(); 3].map(|()| Vec::new());
        for _ in 0..RUN_COUNT {
            let checksums = [
                measure_time(&mut times[0], || run_engine(&plans[0], &tables, &context))?,
                measure_time(&mut times[1], || pool.install(|| branching.run())),
                measure_time(&mut times[2], || pool.install(|| branch_free.run())),
            ];
            ensure!(
                checksums == [checksums[0]; 3],
                "{name} has different results"
            );
        }
        let [engine, branching, branch_free] = times.map(|mut times| {
            times.sort_by(f64::total_cmp);
            times[RUN_COUNT / 2]
        });
        println!(
            "{name:24}{engine:12.2}{branching:12.2}{branch_free:12.2}{compilation_millis:12.2}"
        );
    }
    Ok(())
}

fn measure_time<T>(times: &mut Vec<f64>, run: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = run();
    times.push(start_time.elapsed().as_secs_f64() * 1e3);
    result
}

fn convert_to_scaled(value: Value<'_>) -> Option<(i64, u16)> {
    match value {
        Value::Word(word) => Some((word, 0)),
        _ => value.to_scaled(),
    }
}

/// Returns the wrapping sum of the integers of all aggregates.
fn run_engine(plan: &Plan, tables: &[Vec<Morsel>], context: &ExecutionContext) -> Result<i64> {
    let Plan::Aggregate { keys, .. } = plan else {
        bail!("the plan is not an aggregation");
    };
    let mut cluster = cluster::Cluster {
        tables,
        node_count: 1,
        context,
    };
    let mut checksum = 0i64;
    execute_query(plan, &mut cluster, context, &mut |batch| {
        for column in &batch.columns[keys.len()..] {
            let mut start = 0;
            for row in 0..batch.row_count {
                let end = column
                    .end_offsets
                    .get(row)
                    .map_or(start + 8, |&end| end as usize);
                let bytes = &column.data[std::mem::replace(&mut start, end)..end];
                checksum = checksum.wrapping_add(match bytes.try_into() {
                    Ok(word) if column.end_offsets.is_empty() => i64::from_le_bytes(word),
                    _ => Value::Bytes(bytes)
                        .to_scaled()
                        .map_or(0, |(mantissa, _)| mantissa),
                });
            }
        }
        Ok(())
    })?;
    Ok(checksum)
}

/// Everything but the loops is computed here, and is not timed.
struct PreparedQuery<'a> {
    morsels: Vec<PreparedMorsel<'a>>,
    total_count: usize,
}

struct PreparedMorsel<'a> {
    row_loop: RowLoop,
    /// Each column, and the table-wide integers of its dictionary.
    columns: Vec<(&'a Column, Vec<i64>)>,
    visibility: Arc<Bitmap>,
}

impl<'a> PreparedQuery<'a> {
    /// Sets `compilation_millis` to the time for all combinations of column shapes.
    fn new(
        plan: &Plan,
        tables: &'a [Vec<Morsel>],
        skips_rows: bool,
        compilation_millis: &mut f64,
    ) -> Result<Self> {
        let Plan::Aggregate {
            input,
            keys,
            aggregates,
        } = plan
        else {
            bail!("the plan is not an aggregation");
        };
        let (scan, predicates) = match &**input {
            Plan::Filter { input, predicates } => (&**input, predicates.as_slice()),
            scan => (scan, &[][..]),
        };
        let Plan::Scan(scan) = scan else {
            bail!("the input is not a filtered scan");
        };
        let table = &tables[scan.relation.relfilenumber as usize];
        let mut interners = vec![Interner::default(); scan.columns.len()];
        let mut translate_columns = |morsel: &'a Morsel| -> Vec<_> {
            let columns = scan
                .columns
                .iter()
                .map(|column| &*morsel.columns[column.attribute_index]);
            columns
                .zip(&mut interners)
                .map(|(column, interner)| (column, translate_dictionary(column, interner)))
                .collect()
        };
        let columns: Vec<_> = table.iter().map(&mut translate_columns).collect();
        let keys = keys
            .iter()
            .map(|key| describe_key(key, &columns))
            .collect::<Result<_>>()?;
        let query = Query {
            predicates,
            keys,
            aggregates,
        };
        let (start_time, mut loops) = (Instant::now(), HashMap::new());
        let mut morsels = Vec::new();
        for (morsel, columns) in table.iter().zip(columns) {
            let shapes: Vec<_> = columns
                .iter()
                .map(|(column, _)| get_shape(column))
                .collect();
            if !loops.contains_key(&shapes) {
                loops.insert(shapes.clone(), compile_loop(&query, &shapes, skips_rows)?);
            }
            let visibility = (morsel.visibility.clone())
                .unwrap_or_else(|| Arc::new(Bitmap::new(morsel.row_count, true)));
            morsels.push(PreparedMorsel {
                row_loop: loops[&shapes],
                columns,
                visibility,
            });
        }
        *compilation_millis = start_time.elapsed().as_secs_f64() * 1e3;
        let group_count: i64 = query.keys.iter().map(|key| key.size).product();
        Ok(PreparedQuery {
            morsels,
            total_count: group_count as usize * aggregates.len(),
        })
    }

    /// Returns the wrapping sum of all totals.
    fn run(&self) -> i64 {
        let sum_totals = |totals: Vec<i64>| totals.into_iter().fold(0, i64::wrapping_add);
        (self.morsels.par_iter().with_min_len(16))
            .fold(|| vec![0; self.total_count], PreparedMorsel::add_rows)
            .map(sum_totals)
            .reduce(|| 0, i64::wrapping_add)
    }
}

impl PreparedMorsel<'_> {
    fn add_rows(mut totals: Vec<i64>, morsel: &Self) -> Vec<i64> {
        let get_arguments = |(column, translation): &(&Column, Vec<i64>)| ColumnArguments {
            codes: column.get_codes().get_bytes(0..0).as_ptr(),
            base: column.get_bounds().min,
            validity: column
                .get_validity()
                .map_or(std::ptr::null(), |valid| valid.as_words().as_ptr()),
            translation: translation.as_ptr(),
        };
        let columns: Vec<_> = morsel.columns.iter().map(get_arguments).collect();
        let visibility = &morsel.visibility;
        // SAFETY: The loop was compiled for the shapes of these columns, which have as many rows as
        // the bitmap, and `totals` covers the table-wide bounds of the keys.
        unsafe {
            (morsel.row_loop)(
                columns.as_ptr(),
                visibility.as_words().as_ptr(),
                visibility.len(),
                totals.as_mut_ptr(),
            )
        };
        totals
    }
}

fn translate_dictionary(column: &Column, interner: &mut Interner) -> Vec<i64> {
    match column.get_interpretation() {
        Interpretation::Datums(datums) => datums
            .iter()
            .map(|datum| interner.intern(datum) as i64)
            .collect(),
        _ => Vec::new(),
    }
}

fn describe_key(key: &Expression, morsels: &[Vec<(&Column, Vec<i64>)>]) -> Result<Key> {
    let &Expression::Column(column_index) = key else {
        bail!("unsupported key {key:?}");
    };
    let get_bounds = |(column, translation): &(&Column, Vec<i64>)| match translation.is_empty() {
        true => column.get_bounds(),
        false => Bounds::from_values(translation),
    };
    let bounds = morsels
        .iter()
        .map(|columns| get_bounds(&columns[column_index]));
    let bounds = bounds.reduce(Bounds::union).context("the table is empty")?;
    Ok(Key {
        column_index,
        min: bounds.min,
        size: bounds.get_span() as i64 + 1,
    })
}

fn get_shape(column: &Column) -> ColumnShape {
    let interpretation = column.get_interpretation();
    ColumnShape {
        code_bytes: column
            .get_codes()
            .get_bytes(0..column.get_row_count().min(1))
            .len(),
        scale: match *interpretation {
            Interpretation::Scaled { scale } => scale,
            _ => 0,
        },
        has_nulls: column.get_validity().is_some(),
        has_dictionary: matches!(interpretation, Interpretation::Datums(_)),
    }
}
