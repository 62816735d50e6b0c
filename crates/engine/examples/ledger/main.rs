//! Measures the engine on the six queries of `bench/ledger`, over generated columns.
//!
//! Usage: `cargo run --release -p lakeshared-engine --example ledger [ROWS [THREADS [QUERY]]]`
//!
//! `QUERY` lists parts of names, with commas. `other_` selects additional shapes, and `cached_`
//! the aggregate cache, with changes between the runs. Neither runs by default.

#[path = "../../src/tests/builders.rs"]
mod builders;
#[path = "../../src/tests/cluster.rs"]
mod cluster;
mod queries;
mod roofline;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_engine::{
    ExecutionContext, Morsel, NodeLimits, NodeResources, WorkerPool, execute_query,
};
use lakeshared_plan::Plan;
use nix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 21;

const CACHED_QUERIES: [&str; 3] = [
    "delinquency_by_dealer",
    "monthly_collections",
    "reconciliation",
];

/// A query is not run again after it has taken this long in total.
const MAX_QUERY_TIME: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let row_count = arguments
        .next()
        .map_or(Ok(20_000_000), |text| text.parse())?;
    let thread_count = arguments.next().map_or(Ok(16), |text| text.parse())?;
    let name_filter = arguments.next().unwrap_or_default();

    let tables = tables::generate_tables(row_count);
    let pool = Arc::new(WorkerPool::start(thread_count)?);
    let node = NodeResources::new(NodeLimits {
        aggregate_cache_bytes: 256 << 20,
        ..NodeLimits::default()
    });
    let context =
        ExecutionContext::new(pool, Arc::default(), usize::MAX).with_node_resources(Arc::new(node));
    println!("{row_count} loans and payments, {thread_count} threads");
    println!(
        "{:24} {:>7} {:>7} {:>7} {:>10} {:>7}",
        "query", "min ms", "p50 ms", "max ms", "CPU ns/row", "rows"
    );
    let is_selected = |name: &str| match name_filter.as_str() {
        "" => !name.starts_with("other_") && !name.starts_with("cached_"),
        filter => filter.split(',').any(|part| name.contains(part)),
    };
    if is_selected("delinquency_roofline") {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()?;
        let loans = &tables[tables::LOANS.index];
        measure_query("delinquency_roofline", row_count, || {
            Ok(pool.install(|| roofline::count_delinquent_dealers(loans)))
        })?;
    }
    let changed_tables = tables::change_visibility(&tables);
    let cached_context = context.clone().with_aggregate_cache(true);
    for (name, plans) in queries::list_queries() {
        if is_selected(name) {
            measure_query(name, row_count, || run_plans(&plans, &tables, &context))?;
        }
        let cached_name = format!("cached_{}", name.split('_').next().unwrap_or(name));
        if CACHED_QUERIES.contains(&name) && is_selected(&cached_name) {
            let mut versions = [&tables, &changed_tables];
            measure_query(&cached_name, row_count, || {
                versions.reverse();
                run_plans(&plans, versions[0], &cached_context)
            })?;
        }
    }
    Ok(())
}

/// Returns the number of output rows.
fn run_plans(
    plans: &[Plan],
    tables: &[Vec<Morsel>],
    context: &ExecutionContext,
) -> lakeshared_engine::Result<usize> {
    let mut cluster = cluster::Cluster {
        tables,
        node_count: 1,
        context,
    };
    let mut row_count = 0;
    for plan in plans {
        execute_query(plan, &mut cluster, context, &mut |batch| {
            row_count += batch.row_count;
            Ok(())
        })?;
    }
    Ok(row_count)
}

/// `run_query` returns the number of output rows.
fn measure_query(
    name: &str,
    row_count: usize,
    mut run_query: impl FnMut() -> lakeshared_engine::Result<usize>,
) -> Result<(), Box<dyn std::error::Error>> {
    let (mut wall_times, mut cpu_times, mut output_row_count) = (Vec::new(), Vec::new(), 0);
    while wall_times.len() < RUN_COUNT && wall_times.iter().sum::<Duration>() < MAX_QUERY_TIME {
        let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time()?);
        output_row_count = run_query()?;
        wall_times.push(start_time.elapsed());
        cpu_times.push(get_cpu_time()? - start_cpu_time);
    }
    wall_times.sort();
    cpu_times.sort();
    let run_count = wall_times.len();
    let [min, median, max] =
        [0, run_count / 2, run_count - 1].map(|index| wall_times[index].as_secs_f64() * 1e3);
    let cpu_per_row = cpu_times[run_count / 2].as_nanos() as f64 / row_count as f64;
    println!("{name:24} {min:7.2} {median:7.2} {max:7.2} {cpu_per_row:10.2} {output_row_count:7}");
    Ok(())
}

fn get_cpu_time() -> nix::Result<Duration> {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from)
}
