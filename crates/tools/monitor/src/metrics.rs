//! Formats a node's report as Prometheus metrics.

use std::collections::HashMap;
use std::path::Path;

use lakeshared_disk::{DiskSpace, measure_disk_space};
use lakeshared_log_client::NodeStatus;
use lakeshared_plan::ScanNodeStatus;
use lakeshared_storage_client::ShardStatus;
use lakeshared_types::ShardId;
use prometheus::process_collector::ProcessCollector;
use prometheus::{Counter, Gauge, Opts, Registry, Result, TextEncoder};

use crate::{NodeReport, NodeState, ServerStatus};

/// The samples of one scrape. Each has the labels `node` and `role`.
struct Samples(Registry);

impl Samples {
    fn add_gauge(&self, name: &str, help: &str, value: u64) -> Result<()> {
        self.register_gauge(build_options(name, help), value)
    }

    fn add_shard_gauge(&self, name: &str, help: &str, shard: ShardId, value: u64) -> Result<()> {
        let options = build_options(name, help).const_label("shard", shard.to_string());
        self.register_gauge(options, value)
    }

    fn register_gauge(&self, options: Opts, value: u64) -> Result<()> {
        let gauge = Gauge::with_opts(options)?;
        gauge.set(value as f64);
        self.0.register(Box::new(gauge))
    }

    fn add_counter(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let counter = Counter::with_opts(build_options(name, help))?;
        counter.inc_by(value);
        self.0.register(Box::new(counter))
    }
}

fn build_options(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("lakeshared")
}

pub(crate) fn format_metrics(report: &NodeReport, data_directory: &Path) -> anyhow::Result<String> {
    let labels = HashMap::from([
        ("node".to_owned(), report.name.clone()),
        ("role".to_owned(), report.role.to_string()),
    ]);
    let samples = Samples(Registry::new_custom(None, Some(labels))?);
    samples.0.register(Box::new(ProcessCollector::for_self()))?;
    let is_ready = report.health.is_ready();
    samples.add_gauge("healthy", "1 if the health check passes", is_ready.into())?;
    if let Some(lsn) = report.applied_lsn {
        samples.add_gauge("applied_lsn", "The node's log position", lsn.0)?;
    }
    let DiskSpace {
        free_bytes,
        size_bytes,
    } = measure_disk_space(data_directory)?;
    samples.add_gauge("disk_free_bytes", "Free space of the data disk", free_bytes)?;
    samples.add_gauge("disk_size_bytes", "Size of the data disk", size_bytes)?;
    match &report.state {
        NodeState::Log(log) => add_log_samples(&samples, log)?,
        NodeState::Shards(shards) => add_storage_samples(&samples, shards)?,
        NodeState::Scan(scan) => add_scan_samples(&samples, scan)?,
        NodeState::Server(server) => add_server_samples(&samples, server)?,
        NodeState::Standby | NodeState::Store | NodeState::Proxy | NodeState::Error(_) => {}
    }
    Ok(TextEncoder::new().encode_to_string(&samples.0.gather())?)
}

fn add_log_samples(samples: &Samples, log: &NodeStatus) -> Result<()> {
    let retained_bytes = log.flush_lsn.bytes_since(log.start_lsn);
    samples.add_gauge("term", "The newest election term", log.term.0)?;
    samples.add_gauge("committed_lsn", "End of committed WAL", log.commit_lsn.0)?;
    samples.add_gauge("log_retained_bytes", "WAL on disk", retained_bytes)?;
    samples.add_gauge(
        "log_corrupt_segments",
        "WAL segments that wait for repair",
        log.corrupt_segment_count as u64,
    )
}

fn add_storage_samples(samples: &Samples, shards: &[ShardStatus]) -> Result<()> {
    if let Some(ShardStatus { cache, .. }) = shards.first() {
        samples.add_gauge(
            "storage_cache_bytes",
            "The disk cache's size",
            cache.byte_count,
        )?;
        for (name, help, count) in [
            (
                "downloaded_bytes",
                "Images and log files",
                cache.downloaded_bytes,
            ),
            (
                "remote_reads",
                "Page reads that waited for the object store",
                cache.remote_read_count,
            ),
        ] {
            samples.add_counter(&format!("storage_{name}_total"), help, count as f64)?;
        }
    }
    for status in shards {
        let add_gauge =
            |name, help, value| samples.add_shard_gauge(name, help, status.shard, value);
        let is_owner = status.owner == status.node;
        let image_count = status.page_image_count + status.parquet_image_count;
        let (covered_lsn, horizon) = (status.covered_lsn.0, status.gc_horizon.0);
        add_gauge("shard_owner", "1 if the node publishes", is_owner.into())?;
        add_gauge("published_lsn", "End of the published files", covered_lsn)?;
        add_gauge("horizon_lsn", "The oldest readable position", horizon)?;
        add_gauge("shard_log_files", "Log files", status.log_file_count)?;
        add_gauge("shard_images", "Parquet and page images", image_count)?;
        add_gauge(
            "shard_unpublished_bytes",
            "Changes in memory",
            status.unpublished_bytes,
        )?;
    }
    Ok(())
}

fn add_scan_samples(samples: &Samples, scan: &ScanNodeStatus) -> Result<()> {
    for status in &scan.shards {
        let row_count = status.tables.iter().map(|table| table.tail_row_count).sum();
        samples.add_shard_gauge("scan_tail_rows", "Rows from WAL", status.shard, row_count)?;
    }
    let query_count = scan.queries.len() as u64;
    samples.add_gauge("scan_open_queries", "Unfinished queries", query_count)?;
    for (name, used_bytes, limit_bytes) in [
        (
            "table",
            scan.table_memory_bytes,
            scan.table_memory_limit_bytes,
        ),
        (
            "query",
            scan.query_memory_bytes,
            scan.query_memory_limit_bytes,
        ),
    ] {
        let prefix = format!("scan_{name}_memory");
        samples.add_gauge(&format!("{prefix}_bytes"), "Memory in use", used_bytes)?;
        samples.add_gauge(&format!("{prefix}_limit_bytes"), "The limit", limit_bytes)?;
    }
    let totals = &scan.counters;
    for (name, help, count) in [
        ("queries", "Finished queries", totals.query_count),
        ("refusals", "Left to the row path", totals.refusal_count),
        ("overloads", "Rejected for overload", totals.overload_count),
        ("errors", "Other failures", totals.error_count),
        (
            "restarts",
            "Fragments that lost their memory grant",
            totals.restart_count,
        ),
        ("rows", "Scanned rows", totals.scanned_row_count),
    ] {
        samples.add_counter(&format!("scan_{name}_total"), help, count as f64)?;
    }
    for (name, help, time) in [
        ("query", "Time of finished queries", totals.total_time),
        ("queue", "Time waiting for admission", totals.queue_time),
        (
            "freshness",
            "Time waiting for WAL",
            totals.freshness_wait_time,
        ),
    ] {
        let name = format!("scan_{name}_seconds_total");
        samples.add_counter(&name, help, time.as_secs_f64())?;
    }
    Ok(())
}

fn add_server_samples(samples: &Samples, server: &ServerStatus) -> Result<()> {
    let xid_age = u64::try_from(server.oldest_xid_age).unwrap_or(0);
    let (connection_count, limit) = (server.connection_count, server.max_connection_count);
    samples.add_gauge("sql_connections", "Open connections", connection_count)?;
    samples.add_gauge("sql_connection_limit", "max_connections", limit)?;
    samples.add_gauge("sql_oldest_xid_age", "Age of datfrozenxid", xid_age)?;
    for (name, help, count) in [
        ("commits", "Committed transactions", server.commit_count),
        ("rollbacks", "Aborted transactions", server.rollback_count),
        ("buffer_hits", "Pages in buffers", server.buffer_hit_count),
        ("page_reads", "Pages fetched", server.page_read_count),
    ] {
        samples.add_counter(&format!("sql_{name}_total"), help, count as f64)?;
    }
    Ok(())
}
