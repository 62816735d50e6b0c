//! `lakeshared migrate`.

use anyhow::ensure;
use indicatif::HumanBytes;
use lakeshared_migrate::{CutOverOptions, DEFAULT_COMPARISON_JOB_COUNT, Migration, Phase, Status};

use super::WorkDirectory;
use crate::admin::ConfigFile;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Servers {
    /// A superuser's connection string for the database to move. The writer connects with it too.
    #[arg(long, value_name = "DSN")]
    source: String,
    #[command(flatten)]
    config: ConfigFile,
}

impl Servers {
    fn connect(&self) -> anyhow::Result<Migration> {
        Migration::connect(&self.config.load_with_members()?, &self.source)
    }
}

#[derive(clap::Subcommand)]
pub enum MigrateCommand {
    /// List what prevents the move. It changes nothing.
    Check(Servers),
    /// Copy the roles, the schema and the rows, and then follow the source's commits.
    Start {
        #[command(flatten)]
        servers: Servers,
        /// Return while the cluster still copies the rows.
        #[arg(long)]
        no_wait: bool,
        /// How many sessions copy the large tables. With 0 or `--no-wait`, one worker copies each.
        #[arg(
            long,
            value_name = "COUNT",
            default_value_t = 8,
            conflicts_with = "no_wait"
        )]
        jobs: u8,
    },
    /// Print the progress of the copy, and the lag.
    Status {
        #[command(flatten)]
        servers: Servers,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// After the application has stopped: make the source read-only, complete the copy and compare it.
    CutOver {
        #[command(flatten)]
        servers: Servers,
        /// How many tables are compared at once. 0 skips most replicated tables, unless the source can have restarted or failed over.
        #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_COMPARISON_JOB_COUNT)]
        comparison_jobs: u8,
        /// Proceed although the source's schema has changed since the start.
        #[arg(long)]
        ignore_schema_changes: bool,
        #[command(flatten)]
        work_directory: WorkDirectory,
    },
    /// End the replication without a cut-over, so that the source stops keeping WAL for it.
    Cancel(Servers),
}

pub fn run_command(command: MigrateCommand) -> anyhow::Result<()> {
    match command {
        MigrateCommand::Check(servers) => {
            let problems = servers.connect()?.list_problems()?;
            ensure!(problems.is_empty(), "{}", problems.join("\n"));
            println!("The database can be moved.");
        }
        MigrateCommand::Start {
            servers,
            no_wait,
            jobs,
        } => {
            let migration = servers.connect()?;
            let progress = Progress::new("Copying large tables");
            migration.start(
                if no_wait { 0 } else { jobs.into() },
                |copied_bytes, total_bytes| progress.report_bytes(copied_bytes, total_bytes),
            )?;
            drop(progress);
            print_status(&match no_wait {
                true => migration.get_status()?,
                false => wait_for_copy(&migration)?,
            });
        }
        MigrateCommand::Status { servers, json } => {
            let status = servers.connect()?.get_status()?;
            match json {
                true => println!("{}", serde_json::to_string_pretty(&status)?),
                false => print_status(&status),
            }
            status.check_slot()?;
        }
        MigrateCommand::CutOver {
            servers,
            comparison_jobs,
            ignore_schema_changes,
            work_directory,
        } => {
            let work_directory = work_directory.create()?;
            let options = CutOverOptions {
                comparison_job_count: comparison_jobs.into(),
                ignores_schema_changes: ignore_schema_changes,
                work_directory: work_directory.path(),
            };
            let barrier = (servers.connect()?).cut_over(&options, |step| eprintln!("{step}"))?;
            // The source then confirms no write before this process has exited.
            std::mem::forget(barrier);
            println!("The database is moved. Connect the application to the cluster.");
        }
        MigrateCommand::Cancel(servers) => {
            let is_source_read_only = servers.connect()?.cancel()?;
            println!("The replication has ended. The cluster keeps its partial copy.");
            if is_source_read_only {
                println!(
                    "The source stays read-only. Unless it has been moved, reset the database's default_transaction_read_only."
                );
            }
        }
    }
    Ok(())
}

fn wait_for_copy(migration: &Migration) -> anyhow::Result<Status> {
    let progress = Progress::new("Copying");
    migration.wait_for_copy(|status| progress.report_bytes(status.copied_bytes, status.total_bytes))
}

fn print_status(status: &Status) {
    match status.phase {
        Phase::NotStarted => println!("No migration is in progress."),
        Phase::CutOver => println!("The cut-over was interrupted in its clean-up. Run it again."),
        Phase::Replicating => println!(
            "{} of {} tables are copied ({} of {}). Lag: {}. Errors: {}.",
            status.table_count - status.pending_tables.len(),
            status.table_count,
            HumanBytes(status.copied_bytes),
            HumanBytes(status.total_bytes),
            status
                .lag_bytes
                .map_or("unknown".to_owned(), |bytes| HumanBytes(bytes).to_string()),
            status.error_count
        ),
    }
}
