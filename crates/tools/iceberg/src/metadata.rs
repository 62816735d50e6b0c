//! The table metadata file, which is derived from the table's record.

use std::collections::{BTreeMap, BTreeSet};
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
    let current = table.snapshots.last();
    let current_schema_id = current.map_or(0, |snapshot| snapshot.schema_id);
    let schema_ids = table.snapshots.iter().map(|snapshot| snapshot.schema_id);
    let schema_ids: BTreeSet<usize> = schema_ids.chain([current_schema_id]).collect();
    let schemas = (schema_ids.into_iter()).map(|id| build_schema(id, &table.schemas[id]));
    let build_log_entry = |&(id, time): &(i64, SystemTime)| json!({"snapshot-id": id, "timestamp-ms": count_milliseconds(time)});
    // Readers refuse metadata that is older than its newest snapshot.
    let update_time = (table.snapshot_log.last()).map_or(now, |&(_, time)| time.max(now));
    let mut metadata = json!({
        "format-version": 2,
        "table-uuid": table.uuid,
        "location": location,
        "last-sequence-number": table.last_sequence_number,
        "last-updated-ms": count_milliseconds(update_time),
        "last-column-id": table.schemas.iter().flatten().map(|column| column.id).max(),
        "schemas": schemas.collect::<Vec<_>>(),
        "current-schema-id": current_schema_id,
        "partition-specs": [{"spec-id": 0, "fields": []}],
        "default-spec-id": 0,
        "last-partition-id": NO_PARTITION_ID,
        "sort-orders": [{"order-id": 0, "fields": []}],
        "default-sort-order-id": 0,
        // The data files belong to the cluster, so no other engine may delete them.
        "properties": {"gc.enabled": "false"},
        "snapshots": build_snapshots(table),
        "snapshot-log": table.snapshot_log.iter().map(build_log_entry).collect::<Vec<_>>(),
    });
    if let Some(snapshot) = current {
        metadata["current-snapshot-id"] = snapshot.id.into();
        metadata["refs"] = json!({"main": {"snapshot-id": snapshot.id, "type": "branch"}});
    }
    metadata
}

/// Timestamps increase with the LSN, for clients that order snapshots by them. So a snapshot that
/// is not in the log is dated one millisecond before the next one.
fn build_snapshots(table: &TableRecord) -> Vec<Value> {
    let log_times: BTreeMap<i64, SystemTime> = table.snapshot_log.iter().copied().collect();
    let (mut snapshots, mut timestamp_ms) = (Vec::new(), u64::MAX);
    for snapshot in table.snapshots.iter().rev() {
        timestamp_ms = timestamp_ms.saturating_sub(1);
        if let Some(&time) = log_times.get(&snapshot.id) {
            timestamp_ms = timestamp_ms.min(count_milliseconds(time));
        }
        snapshots.push(build_snapshot(snapshot, timestamp_ms));
    }
    snapshots.reverse();
    snapshots
}

fn build_snapshot(snapshot: &Snapshot, timestamp_ms: u64) -> Value {
    let mut value = json!({
        "snapshot-id": snapshot.id,
        "sequence-number": snapshot.sequence_number,
        "timestamp-ms": timestamp_ms,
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
