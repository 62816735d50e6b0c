//! The list of targets.

mod files;
mod messages;
mod plans;
mod state;
mod wal;

use anyhow::Result;

type Seeds = Result<Vec<Vec<u8>>>;

pub struct Target {
    pub name: &'static str,
    pub parse_input: fn(&[u8]) -> Result<()>,
    /// Returns inputs that `parse_input` accepts.
    pub build_seeds: fn() -> Seeds,
}

macro_rules! list_targets {
    ($($name:literal: $parse_input:path, $build_seeds:path;)*) => {
        &[$(Target { name: $name, parse_input: $parse_input, build_seeds: $build_seeds }),*]
    };
}

pub static TARGETS: &[Target] = list_targets! {
    "handshake_frames": messages::parse_frames, messages::build_frame_seeds;
    "node_messages": messages::parse_message, messages::build_message_seeds;
    "proxy_messages": lakeshared_proxy::parse_client_input, messages::build_proxy_seeds;
    "shard_batch": messages::parse_shard_batch, messages::build_shard_batch_seeds;
    "scan_request": plans::parse_request, plans::build_request_seeds;
    "column": plans::parse_column, plans::build_column_seeds;
    "packed_column": plans::parse_packed_column, plans::build_packed_column_seeds;
    "array": plans::parse_array, plans::build_array_seeds;
    "wal_record": wal::parse_record, wal::build_record_seeds;
    "redo": wal::parse_change, wal::build_change_seeds;
    "tuple": wal::parse_tuple, wal::build_tuple_seeds;
    "log_segment": files::parse_segment, files::build_segment_seeds;
    "term_history": files::parse_history, files::build_history_seeds;
    "log_file": files::parse_log_file, files::build_log_file_seeds;
    "page_image": files::parse_page_image, files::build_page_image_seeds;
    "parquet_image": files::parse_parquet_image, files::build_parquet_image_seeds;
    "image_summary": files::parse_image_summary, files::build_image_summary_seeds;
    "page_index": files::parse_page_index, files::build_page_index_seeds;
    "bucket_record": files::parse_record, files::build_record_seeds;
    "configuration": files::parse_configuration, files::build_configuration_seeds;
    "access_rules": files::parse_access_rules, files::build_access_rule_seeds;
    "state_file": state::parse_file, state::build_file_seeds;
    "state_chunk": state::parse_chunk, state::build_chunk_seeds;
    "buffer_list": state::parse_buffer_list, state::build_buffer_list_seeds;
    "saved_files": lakeshared_compute::parse_saved_part, state::build_saved_part_seeds;
    "base_backup": state::parse_base_backup, state::build_base_backup_seeds;
};
