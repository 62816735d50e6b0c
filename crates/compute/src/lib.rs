//! Writer and reader nodes, which prepare and supervise PostgreSQL.

mod data_directory;
mod initdb;
mod installation;
mod server;
mod settings;
mod source_directory;
mod supervisor;

pub use initdb::{copy_initial_data_directory, create_initial_data_directory};
pub use supervisor::run_node;
