//! The `lakeshared` binary: every node role, and the commands that manage a local cluster.

mod admin;
mod dsn;
mod local;
mod node;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// PostgreSQL on object storage, with fresh columnar scans.
#[derive(Parser)]
#[command(name = "lakeshared", version, args_override_self = true)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Manage a cluster on this machine, one process per node.
    #[command(subcommand)]
    Local(local::LocalCommand),
    /// Run one node in the foreground.
    Node(node::NodeArguments),
    #[command(flatten)]
    Admin(admin::AdminCommand),
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    initialize_logging(match command {
        Command::Node(_) => "info,object_store=warn,s3s=off",
        _ => "error",
    });
    let result = match command {
        Command::Local(command) => local::run_command(command),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Admin(command) => admin::run_command(command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Logs to standard error. `LAKESHARED_LOG` overrides `default_filter`.
fn initialize_logging(default_filter: &str) {
    let filter = std::env::var("LAKESHARED_LOG").unwrap_or_else(|_| default_filter.to_owned());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .init();
}
