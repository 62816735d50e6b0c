//! The `local` commands, which run a cluster on loopback.

mod directory;
mod options;
mod process;
mod status;
mod up;

use std::path::PathBuf;

use clap::{Args, Subcommand};

use self::directory::ClusterDirectory;

#[derive(Args)]
pub struct Location {
    /// The directory that holds the cluster's configuration, logs and nodes.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Create or restart a cluster, and return when it takes queries.
    Up {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        options: Box<options::UpOptions>,
    },
    /// Print the connection strings and each node's process ID.
    Status {
        #[command(flatten)]
        location: Location,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Start one stopped node.
    Start {
        name: String,
        #[command(flatten)]
        location: Location,
    },
    /// Stop one node.
    Stop {
        name: String,
        #[command(flatten)]
        location: Location,
    },
    /// Stop every node and keep the data.
    Down {
        #[command(flatten)]
        location: Location,
    },
}

pub fn run_command(command: LocalCommand) -> anyhow::Result<()> {
    match command {
        LocalCommand::Up { location, options } => {
            let directory = ClusterDirectory::new(&location.data_dir)?;
            up::start_cluster(&directory, &options)?;
            status::print_status(&directory, false)
        }
        LocalCommand::Status { location, json } => {
            status::print_status(&ClusterDirectory::new(&location.data_dir)?, json)
        }
        LocalCommand::Start { name, location } => {
            let directory = ClusterDirectory::new(&location.data_dir)?;
            process::start_node(&directory, directory.load_config()?.get_node(&name)?)
        }
        LocalCommand::Stop { name, location } => {
            let directory = ClusterDirectory::new(&location.data_dir)?;
            process::stop_and_check_nodes(&directory, [directory.load_config()?.get_node(&name)?])
        }
        LocalCommand::Down { location } => {
            let directory = ClusterDirectory::new(&location.data_dir)?;
            process::stop_and_check_nodes(&directory, &directory.load_config()?.nodes)
        }
    }
}
