//! Measures the engine on the six queries of `bench/ledger`, over generated columns.
//!
//! Usage: `cargo run --release -p lakeshared-engine --example ledger [ROWS [THREADS [QUERY]]]`
//!
//! `QUERY` lists prefixes of names, with commas. The names with these prefixes do not run by default:
//!
//! - `other_`: shapes from outside the ledger.
//! - `resident_`: on copies of two morsels, so without memory traffic, as in a perfectly shared pass.
//! - `contended_`: while other clients run long queries.

#[path = "../../src/tests/builders.rs"]
mod builders;
#[path = "../../src/tests/cluster.rs"]
mod cluster;
mod queries;
mod roofline;
mod tables;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_engine::{
    ExecutionContext, Morsel, NodeLimits, NodeResources, WorkerPool, execute_query,
};
use lakeshared_plan::Plan;
use nix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 21;

const OPTIONAL_PREFIXES: [&str; 3] = ["other_", "resident_", "contended_"];
const LONG_CLIENT_COUNT: usize = 8;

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
    let node = Arc::new(NodeResources::new(NodeLimits::default()));
    let run_query = |plans: &[Plan], tables: &[Vec<Morsel>]| {
        let context = ExecutionContext::new(pool.clone(), Arc::default(), usize::MAX);
        let context = context.with_node_resources(node.clone());
        run_plans(plans, tables, &context)
    };
    println!("{row_count} loans and payments, {thread_count} threads");
    println!(
        "{:32} {:>7} {:>7} {:>7} {:>10} {:>7}",
        "query", "min ms", "p50 ms", "max ms", "CPU ns/row", "rows"
    );
    let is_selected = |name: &str| match name_filter.as_str() {
        "" => !OPTIONAL_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix)),
        filter => filter.split(',').any(|part| name.starts_with(part)),
    };
    let measure =
        |name: &str, run: &mut dyn FnMut() -> lakeshared_engine::Result<usize>| match is_selected(
            name,
        ) {
            true => measure_query(name, row_count, run),
            false => Ok(()),
        };
    let roofline_pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .build()?;
    measure("delinquency_roofline", &mut || {
        let loans = &tables[tables::LOANS.index];
        Ok(roofline_pool.install(|| roofline::count_delinquent_dealers(loans)))
    })?;
    let resident_tables = tables::repeat_first_morsels(&tables);
    let queries = queries::list_queries();
    for (name, plans) in &queries {
        measure(name, &mut || run_query(plans, &tables))?;
        measure(&format!("resident_{name}"), &mut || {
            run_query(plans, &resident_tables)
        })?;
    }
    if !is_selected("contended_dealer_exposure") {
        return Ok(());
    }
    let find_plans = |name| {
        &queries
            .iter()
            .find(|query| query.0 == name)
            .expect("the query exists")
            .1
    };
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for _ in 0..LONG_CLIENT_COUNT {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    run_query(find_plans("other_division"), &tables).expect("the query succeeds");
                }
            });
        }
        let result = measure("contended_dealer_exposure", &mut || {
            run_query(find_plans("dealer_exposure"), &tables)
        });
        is_finished.store(true, Ordering::Relaxed);
        result
    })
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
    println!("{name:32} {min:7.2} {median:7.2} {max:7.2} {cpu_per_row:10.2} {output_row_count:7}");
    Ok(())
}

fn get_cpu_time() -> nix::Result<Duration> {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from)
}
