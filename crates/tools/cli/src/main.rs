//! The `lakeshared` binary: every node role, and the commands that manage a cluster.

mod admin;
mod allocator;
mod background_runs;
mod cluster;
mod config_file;
mod data;
mod data_directory;
mod init;
mod join;
mod local;
mod logging;
mod node;
mod progress;
mod store_options;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use lakeshared_config::LogFormat;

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
    /// Write the configuration, with new secrets, of a cluster on several hosts.
    Init(Box<init::InitArguments>),
    /// Run one node in the foreground.
    Node(node::NodeArguments),
    /// Add this host to a cluster, and run its node in the foreground. It needs no configuration file.
    Join(Box<join::JoinArguments>),
    /// Replace the access rules of every writer and reader, without a restart.
    SetAccessRules(cluster::AccessRulesArguments),
    /// Stop the aggregate cache's background runs on all scan nodes, and print each node's count.
    CancelBackgroundRuns(admin::ConfigFile),
    #[command(flatten)]
    Admin(admin::AdminCommand),
    #[command(flatten)]
    Data(data::DataCommand),
}

fn main() -> ExitCode {
    // With `RUST_BACKTRACE`, each cache miss would unwind the stack under a lock of the whole process.
    // SAFETY: no other thread uses the environment yet.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
    let command = Arguments::parse().command;
    if !matches!(command, Command::Node(_) | Command::Join(_)) {
        logging::initialize_logging(LogFormat::Text, "error", None);
    }
    let result = match command {
        Command::Local(command) => local::run_command(command),
        Command::Init(arguments) => init::run_command(&arguments),
        Command::Node(arguments) => node::run_node(&arguments),
        Command::SetAccessRules(arguments) => cluster::set_access_rules(&arguments),
        Command::CancelBackgroundRuns(config) => (config.load_with_members())
            .and_then(|config| background_runs::cancel_background_runs(&config)),
        Command::Join(arguments) => join::run_command(&arguments),
        Command::Admin(command) => admin::run_command(command),
        Command::Data(command) => data::run_command(command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logging::report_fatal_error(&error);
            ExitCode::FAILURE
        }
    }
}
