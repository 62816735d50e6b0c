//! Checks redo against the WAL of PostgreSQL's regression, isolation and contrib index tests.
//!
//! Run `make postgres`, then `cargo run --release -p lakeshared-pgformat --example check_redo`.
//! Arguments are added to `postgresql.conf`, such as `wal_level=replica`.

#[path = "../tests/oracle/checker/mod.rs"]
mod checker;

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use checker::data_files::DataFiles;
use checker::replay::Replay;
use checker::server::{Server, get_repository_root};
use lakeshared_pgformat::wal::WalDecoder;

const CONTRIB_MODULES: &[&str] = &[
    "amcheck",
    "bloom",
    "btree_gin",
    "btree_gist",
    "cube",
    "hstore",
    "intarray",
    "ltree",
    "pg_trgm",
    "pg_visibility",
    "seg",
];
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn main() -> Result<()> {
    let settings: Vec<_> = std::env::args().skip(1).collect();
    let server = Server::initialize(&settings.join("\n"))?;
    let mut replay = Replay::new(&DataFiles::read(&server.get_data_directory())?);
    let start_lsn = server.read_checkpoint_lsn()?;
    let (mut decoder, mut lsn) = (WalDecoder::new(start_lsn), start_lsn);
    server.start()?;
    thread::scope(|scope| {
        let suites = scope.spawn(|| run_suites(&server).and(server.stop()));
        loop {
            let is_archive_complete = suites.is_finished();
            let bytes = server.take_archived_wal(lsn, 1)?;
            if bytes.is_empty() && is_archive_complete {
                return suites.join().expect("the suites panicked");
            } else if bytes.is_empty() {
                thread::sleep(POLL_INTERVAL);
            }
            lsn = lsn + bytes.len() as u64;
            let mut input = bytes.as_slice();
            while let Some(record) = decoder.decode_next(&mut input)? {
                // Stopping the server ends the suites, for which the scope waits.
                replay
                    .apply_record(&record)
                    .inspect_err(|_| drop(server.stop()))?;
            }
        }
    })?;
    replay.compare_with_files(&DataFiles::read(&server.get_data_directory())?)?;
    for (kind, count) in &replay.change_counts {
        println!("{count:>10} {kind:?}");
    }
    println!(
        "No difference in {} records ({} MiB) and {} final pages",
        replay.record_count,
        lsn.bytes_since(start_lsn) >> 20,
        replay.pages.len()
    );
    Ok(())
}

fn run_suites(server: &Server) -> Result<()> {
    let source = get_repository_root()
        .join("build/postgres")
        .canonicalize()?;
    let (regress, isolation) = (
        source.join("src/test/regress"),
        source.join("src/test/isolation"),
    );
    let driver = regress.join("pg_regress");
    run_suite(
        server,
        &driver,
        &regress,
        &["--schedule=parallel_schedule".into()],
    )?;
    let isolation_driver = isolation.join("pg_isolation_regress");
    run_suite(
        server,
        &isolation_driver,
        &isolation,
        &["--schedule=isolation_schedule".into()],
    )?;
    for module in CONTRIB_MODULES {
        let directory = source.join("contrib").join(module);
        run_suite(server, &driver, &directory, &list_test_names(&directory)?)?;
    }
    Ok(())
}

/// Returns a module's tests, starting with the one that creates the extension.
fn list_test_names(directory: &Path) -> Result<Vec<String>> {
    let mut tests = Vec::new();
    for entry in fs::read_dir(directory.join("sql"))? {
        let path = entry?.path();
        let needs_extension = !fs::read_to_string(&path)?.contains("CREATE EXTENSION");
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        tests.push((needs_extension, name.into_owned()));
    }
    tests.sort();
    Ok(tests.into_iter().map(|(_, name)| name).collect())
}

/// The suites only generate WAL, so a failed test is reported and otherwise ignored.
fn run_suite(server: &Server, driver: &Path, directory: &Path, arguments: &[String]) -> Result<()> {
    // A driver first drops its database, so each suite needs its own for the final comparison.
    let suite_name = directory.file_name().unwrap_or_default().to_string_lossy();
    let database = match &*suite_name {
        "regress" => "regression".into(),
        name => format!("{name}_regression"),
    };
    let output = server
        .create_command(driver)
        .current_dir(directory)
        .arg(format!("--bindir={}", server.bin_directory.display()))
        .arg(format!("--outputdir={}", server.get_directory().display()))
        .arg(format!("--dlpath={}", directory.display()))
        .arg(format!("--dbname={database}"))
        .env("LD_LIBRARY_PATH", server.bin_directory.join("../lib"))
        .args(arguments)
        .output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    let count_lines = |prefix| {
        report
            .lines()
            .filter(|line| line.starts_with(prefix))
            .count()
    };
    let (passed_count, failed_count) = (count_lines("ok"), count_lines("not ok"));
    anyhow::ensure!(
        passed_count > 0,
        "no test in {directory:?} passed: {output:?}"
    );
    println!("{directory:?}: {passed_count} tests passed, {failed_count} failed");
    Ok(())
}
