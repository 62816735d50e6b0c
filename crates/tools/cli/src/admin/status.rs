//! The `status` command.

use std::io::Write;

use lakeshared_config::ClusterConfig;
use lakeshared_membership::{list_redundancy_problems, load_topology};
use lakeshared_monitor::{NodeReport, fetch_cluster_report};

pub fn check_status(config: &ClusterConfig, is_json: bool) -> anyhow::Result<()> {
    let load_result = load_topology(config);
    let reports = print_status(config, is_json)?;
    let problems = load_result.and_then(|()| list_redundancy_problems(config, &reports))?;
    anyhow::ensure!(
        problems.is_empty(),
        "redundancy is reduced: {}",
        problems.join("; ")
    );
    Ok(())
}

pub fn print_status(config: &ClusterConfig, is_json: bool) -> anyhow::Result<Vec<NodeReport>> {
    let reports = fetch_cluster_report(config);
    let text = if is_json {
        serde_json::to_string_pretty(&reports)?
    } else {
        format_table(&reports)
    };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(reports)
}

fn format_table(reports: &[NodeReport]) -> String {
    let term = reports.iter().filter_map(|report| report.term).max();
    let committed_lsn = reports.first().and_then(|report| report.committed_lsn);
    let summary = match term.zip(committed_lsn) {
        Some((term, lsn)) => format!("term {term}, committed {lsn}"),
        None => "no log node answered, so the term and the lags are unknown".to_owned(),
    };
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING);
    table.set_header([
        "NODE",
        "ROLE",
        "HEALTH",
        "TERM",
        "APPLIED",
        "LAG",
        "PUBLISHED",
        "LAG",
    ]);
    let format_lag = |bytes: Option<u64>| format_optional(bytes.map(indicatif::BinaryBytes));
    table.add_rows(reports.iter().map(|report| {
        [
            report.name.clone(),
            report.role.to_string(),
            report.health.to_string(),
            format_optional(report.term),
            format_optional(report.applied_lsn),
            format_lag(report.applied_lag_bytes),
            format_optional(report.published_lsn),
            format_lag(report.published_lag_bytes),
        ]
    }));
    let problems = reports.iter().filter_map(|report| {
        let problem = report.problem.as_ref()?;
        Some(format!("\n{}: {problem}", report.name))
    });
    let problems: String = problems.collect();
    format!("{summary}\n{}{problems}", table.trim_fmt())
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}
