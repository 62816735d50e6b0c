//! Checks redo against the WAL of PostgreSQL's regression, isolation and contrib suites.
//!
//! Run `make postgres`, then `cargo run --release -p lakeshared-pgformat --example check_redo`.
//! Arguments are added to `postgresql.conf`, such as `wal_level=replica`.

#[path = "../tests/oracle/checker/mod.rs"]
mod checker;

use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use checker::data_files::DataFiles;
use checker::replay::Replay;
use checker::server::{Server, get_repository_root};
use lakeshared_pgformat::wal::WalDecoder;

/// The union of the settings that the contrib modules ask for.
const CONTRIB_SETTINGS: &str = "
compute_query_id = regress
logical_decoding_work_mem = 64kB
max_replication_slots = 4
shared_preload_libraries = pg_stat_statements
";
/// It needs its own `archive_library`, which would replace the checker's `archive_command`.
const EXCLUDED_MODULE: &str = "basic_archive";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn main() -> Result<()> {
    let settings: Vec<_> = std::env::args().skip(1).collect();
    let server = Server::initialize(&format!("{CONTRIB_SETTINGS}{}", settings.join("\n")))?;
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
    let regression_driver = source.join("src/test/regress/pg_regress");
    let isolation_driver = source.join("src/test/isolation/pg_isolation_regress");
    let suites = [
        (
            &regression_driver,
            "parallel_schedule",
            "REGRESS",
            "regression",
        ),
        (
            &isolation_driver,
            "isolation_schedule",
            "ISOLATION",
            "isolation_regression",
        ),
    ];
    let modules = read_make_variable(&source.join("contrib"), "SUBDIRS")?;
    for (driver, schedule, variable, database) in suites {
        let arguments = [
            format!("--schedule={schedule}"),
            format!("--dbname={database}"),
        ];
        run_suite(server, driver, &driver.with_file_name(""), &arguments)?;
        for module in modules.iter().filter(|&module| module != EXCLUDED_MODULE) {
            let directory = source.join("contrib").join(module);
            let test_names = read_make_variable(&directory, variable)?;
            if test_names.is_empty() {
                continue;
            }
            let mut arguments = read_make_variable(&directory, &format!("{variable}_OPTS"))?;
            arguments.retain(|option| option.starts_with("--load-extension"));
            // A driver first drops its database, so each suite needs its own for the final
            // comparison.
            arguments.push(format!("--dbname={module}_{database}"));
            arguments.extend(test_names);
            run_suite(server, driver, &directory, &arguments)?;
        }
    }
    Ok(())
}

fn read_make_variable(directory: &Path, name: &str) -> Result<Vec<String>> {
    let output = Command::new("make")
        .current_dir(directory)
        .args(["--silent", "--no-print-directory", "print-variable"])
        .arg(format!("--eval=print-variable: ; @echo $({name})"))
        .output()?;
    anyhow::ensure!(
        output.status.success(),
        "make failed in {directory:?}: {output:?}"
    );
    let words = str::from_utf8(&output.stdout)?.split_whitespace();
    Ok(words.map(str::to_owned).collect())
}

/// The suites only generate WAL, so a failed test is reported and otherwise ignored.
fn run_suite(server: &Server, driver: &Path, directory: &Path, arguments: &[String]) -> Result<()> {
    let output = server
        .create_command(driver)
        .current_dir(directory)
        .arg(format!("--bindir={}", server.bin_directory.display()))
        .arg(format!("--outputdir={}", server.get_directory().display()))
        .arg(format!(
            "--dlpath={}/../regress",
            driver.with_file_name("").display()
        ))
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
        passed_count + failed_count > 0,
        "no test in {directory:?} ran: {output:?}"
    );
    println!("{directory:?}: {passed_count} tests passed, {failed_count} failed");
    Ok(())
}
