//! A snapshot's files, and the Avro manifests that list them.
//!
//! Each snapshot replaces the whole table, so every entry has the status `ADDED`.

use apache_avro::types::Value;
use apache_avro::{Codec, DeflateSettings, Schema, Writer};
use bytes::Bytes;
use serde_json::json;

use crate::Warehouse;
use crate::data_file::DELETED_PATH_FIELD_ID;

const ENTRY_SCHEMA: &str = include_str!("manifest_entry.avsc");
const LIST_SCHEMA: &str = include_str!("manifest_file.avsc");
const STATUS_ADDED: i32 = 1;

/// The values are those of the `content` fields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    Data = 0,
    PositionDeletes = 1,
}

pub(crate) struct FileEntry {
    pub(crate) url: String,
    pub(crate) byte_count: u64,
    pub(crate) row_count: u64,
    /// The URL of the data file to which a position delete file applies.
    pub(crate) referenced_url: Option<String>,
}

pub(crate) struct ManifestFile {
    content: Content,
    /// Its `row_count` is the total of the listed files.
    file: FileEntry,
    file_count: usize,
}

/// Uploads the files of one snapshot.
pub(crate) struct SnapshotFiles<'a> {
    pub(crate) warehouse: &'a Warehouse,
    pub(crate) snapshot_id: i64,
    pub(crate) directory: String,
}

impl SnapshotFiles<'_> {
    /// Stores `content` under a new name that ends with `suffix`.
    pub(crate) fn upload_file(
        &self,
        suffix: &str,
        content: Bytes,
        row_count: u64,
    ) -> anyhow::Result<FileEntry> {
        let name = format!("{}/{:016x}-{suffix}", self.directory, rand::random::<u64>());
        let byte_count = content.len() as u64;
        self.warehouse.bucket.put_object(&name, content)?;
        Ok(FileEntry {
            url: self.warehouse.get_url(&name),
            byte_count,
            row_count,
            referenced_url: None,
        })
    }

    pub(crate) fn upload_manifest(
        &self,
        content: Content,
        entries: &[FileEntry],
        table_schema: &serde_json::Value,
    ) -> anyhow::Result<ManifestFile> {
        let content_name = match content {
            Content::Data => "data",
            Content::PositionDeletes => "deletes",
        };
        let properties = [
            ("schema", table_schema.to_string()),
            ("schema-id", table_schema["schema-id"].to_string()),
            ("partition-spec", json!([]).to_string()),
            ("partition-spec-id", "0".to_owned()),
            ("content", content_name.to_owned()),
        ];
        let records = entries.iter().map(|entry| self.build_entry(content, entry));
        let data = encode_avro(ENTRY_SCHEMA, &properties, records)?;
        Ok(ManifestFile {
            content,
            file: self.upload_file("manifest.avro", data, count_rows(entries))?,
            file_count: entries.len(),
        })
    }

    /// Returns the list's URL. The entries of `manifests` inherit `sequence_number`.
    pub(crate) fn upload_manifest_list(
        &self,
        manifests: &[ManifestFile],
        sequence_number: i64,
    ) -> anyhow::Result<String> {
        let records = manifests.iter().map(|manifest| {
            let file = &manifest.file;
            build_record([
                ("manifest_path", file.url.as_str().into()),
                ("manifest_length", Value::Long(file.byte_count as i64)),
                ("partition_spec_id", Value::Int(0)),
                ("content", Value::Int(manifest.content as i32)),
                ("sequence_number", Value::Long(sequence_number)),
                ("min_sequence_number", Value::Long(sequence_number)),
                ("added_snapshot_id", Value::Long(self.snapshot_id)),
                ("added_files_count", Value::Int(manifest.file_count as i32)),
                ("existing_files_count", Value::Int(0)),
                ("deleted_files_count", Value::Int(0)),
                ("added_rows_count", Value::Long(file.row_count as i64)),
                ("existing_rows_count", Value::Long(0)),
                ("deleted_rows_count", Value::Long(0)),
            ])
        });
        let properties = [
            ("snapshot-id", self.snapshot_id.to_string()),
            ("sequence-number", sequence_number.to_string()),
        ];
        let data = encode_avro(LIST_SCHEMA, &properties, records)?;
        Ok(self.upload_file("manifest-list.avro", data, 0)?.url)
    }

    fn build_entry(&self, content: Content, entry: &FileEntry) -> Value {
        // Readers that predate `referenced_data_file` find the data file by these bounds.
        let path_bounds = entry.referenced_url.as_ref().map(|url| {
            Value::Array(vec![build_record([
                ("key", Value::Int(DELETED_PATH_FIELD_ID)),
                ("value", url.as_bytes().into()),
            ])])
        });
        let data_file = build_record([
            ("content", Value::Int(content as i32)),
            ("file_path", entry.url.as_str().into()),
            ("file_format", "PARQUET".into()),
            ("partition", build_record([])),
            ("record_count", Value::Long(entry.row_count as i64)),
            ("file_size_in_bytes", Value::Long(entry.byte_count as i64)),
            ("lower_bounds", path_bounds.clone().into()),
            ("upper_bounds", path_bounds.into()),
            ("referenced_data_file", entry.referenced_url.clone().into()),
        ]);
        build_record([
            ("status", Value::Int(STATUS_ADDED)),
            ("snapshot_id", Some(self.snapshot_id).into()),
            ("sequence_number", None::<i64>.into()),
            ("file_sequence_number", None::<i64>.into()),
            ("data_file", data_file),
        ])
    }
}

pub(crate) fn count_rows(entries: &[FileEntry]) -> u64 {
    entries.iter().map(|entry| entry.row_count).sum()
}

fn build_record<const N: usize>(fields: [(&str, Value); N]) -> Value {
    Value::Record(fields.map(|(name, value)| (name.to_owned(), value)).into())
}

fn encode_avro(
    schema: &str,
    properties: &[(&str, String)],
    records: impl Iterator<Item = Value>,
) -> anyhow::Result<Bytes> {
    let schema = Schema::parse_str(schema)?;
    // An uncompressed file has no `avro.codec` key, which PyIceberg requires.
    let codec = Codec::Deflate(DeflateSettings::default());
    let mut writer = Writer::with_codec(&schema, Vec::new(), codec)?;
    writer.add_user_metadata("format-version".to_owned(), "2")?;
    for (key, value) in properties {
        writer.add_user_metadata((*key).to_owned(), value)?;
    }
    writer.extend(records)?;
    Ok(writer.into_inner()?.into())
}
