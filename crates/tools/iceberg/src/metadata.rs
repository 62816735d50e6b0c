//! The table metadata file, which is derived from the table's record.

use std::time::SystemTime;

use serde_json::{Value, json};

use crate::column::Column;
use crate::{Snapshot, TableRecord};

/// Partition field IDs start at 1000.
const NO_PARTITION_ID: i32 = 999;

pub(crate) fn build_schema(schema_id: usize, columns: &[Column]) -> Value {
    let build_field = |column: &Column| {
        let type_name = column.column_type.to_string();
        json!({"id": column.id, "name": column.name, "required": false, "type": type_name})
    };
    let fields: Vec<Value> = columns.iter().map(build_field).collect();
    json!({"type": "struct", "schema-id": schema_id, "fields": fields})
}

pub(crate) fn build_metadata(table: &TableRecord, location: &str, now: SystemTime) -> Value {
    let schemas = table.schemas.iter().enumerate();
    let schemas: Vec<_> = (schemas.map(|(id, columns)| build_schema(id, columns))).collect();
    let build_log_entry = |snapshot: &Snapshot| json!({"snapshot-id": snapshot.id, "timestamp-ms": count_milliseconds(snapshot.time)});
    let current = table.snapshots.last();
    // Readers refuse metadata that is older than its newest snapshot.
    let update_time = current.map_or(now, |snapshot| snapshot.time.max(now));
    let mut metadata = json!({
        "format-version": 2,
        "table-uuid": table.uuid,
        "location": location,
        "last-sequence-number": table.last_sequence_number,
        "last-updated-ms": count_milliseconds(update_time),
        "last-column-id": table.schemas.iter().flatten().map(|column| column.id).max(),
        "schemas": schemas,
        "current-schema-id": current.map_or(0, |snapshot| snapshot.schema_id),
        "partition-specs": [{"spec-id": 0, "fields": []}],
        "default-spec-id": 0,
        "last-partition-id": NO_PARTITION_ID,
        "sort-orders": [{"order-id": 0, "fields": []}],
        "default-sort-order-id": 0,
        // The data files belong to the cluster, so no other engine may delete them.
        "properties": {"gc.enabled": "false"},
        "snapshots": table.snapshots.iter().map(build_snapshot).collect::<Vec<_>>(),
        "snapshot-log": table.snapshots.iter().map(build_log_entry).collect::<Vec<_>>(),
    });
    if let Some(snapshot) = current {
        metadata["current-snapshot-id"] = snapshot.id.into();
        metadata["refs"] = json!({"main": {"snapshot-id": snapshot.id, "type": "branch"}});
    }
    metadata
}

fn build_snapshot(snapshot: &Snapshot) -> Value {
    let mut value = json!({
        "snapshot-id": snapshot.id,
        "sequence-number": snapshot.sequence_number,
        "timestamp-ms": count_milliseconds(snapshot.time),
        "manifest-list": snapshot.manifest_list_url,
        "schema-id": snapshot.schema_id,
        "summary": {
            "operation": "overwrite",
            "lakeshared.lsn": snapshot.lsn.to_string(),
            "lakeshared.image-rows": snapshot.image_row_count.to_string(),
            "lakeshared.tail-rows": snapshot.tail_row_count.to_string(),
        },
    });
    if let Some(parent_id) = snapshot.parent_id {
        value["parent-snapshot-id"] = parent_id.into();
    }
    value
}

fn count_milliseconds(time: SystemTime) -> u64 {
    let duration = time.duration_since(SystemTime::UNIX_EPOCH);
    duration.unwrap_or_default().as_millis() as u64
}
