//! Writer and reader nodes, which prepare and supervise PostgreSQL.

mod access_rules;
mod access_rules_check;
mod clean_stop;
mod data_directory;
mod file_watchdog;
mod initdb;
mod lease_driver;
mod pending_upload;
mod postmaster_probe;
mod proxy_drain;
mod published_settings;
mod saved_files;
mod server;
mod server_messages;
mod settings;
mod source_directory;
mod stop_record;
mod stop_result;
mod supervisor;
mod upload_owner;
mod writer_checks;

pub use access_rules::{AccessRulesRecord, ImportedAccessRules};
pub use access_rules_check::check_access_rules;
pub use initdb::{copy_initial_data_directory, create_initial_data_directory};
pub use saved_files::{parse_saved_part, upload_saved_files, verify_saved_files};
pub use settings::check_settings;
pub use stop_record::read_stop_lsn;
pub use stop_result::{UnsavedRelations, check_stop_result};
pub use supervisor::run_node;
