//! Messages on standard error.

use std::sync::OnceLock;

use lakeshared_config::LogFormat;

static FORMAT: OnceLock<LogFormat> = OnceLock::new();

/// The environment variable `LAKESHARED_LOG` overrides `default_filter`.
pub fn initialize_logging(format: LogFormat, default_filter: &str) {
    let filter = std::env::var("LAKESHARED_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    match FORMAT.get_or_init(|| format) {
        LogFormat::Json => logger.json().flatten_event(true).init(),
        LogFormat::Text => logger.init(),
    }
}

pub fn report_fatal_error(error: &anyhow::Error) {
    match FORMAT.get() {
        Some(LogFormat::Json) => tracing::error!("{error:#}"),
        _ => eprintln!("error: {error:#}"),
    }
}
