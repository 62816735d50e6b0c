//! The HTTP server on a node's `metrics_address`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use lakeshared_config::{NodeConfig, NodeContext};
use lakeshared_log_client::spawn_without_signals;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::NodeReport;
use crate::metrics::format_metrics;
use crate::state::{LIVENESS_PATH, fetch_node_state};

/// The port has no authentication, and the node needs its file descriptors.
const MAX_CONNECTION_COUNT: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Monitor {
    context: NodeContext,
    node: NodeConfig,
    /// The latest report, with the time at which its fetch ended.
    latest_report: Mutex<Option<(Instant, NodeReport)>>,
}

impl Monitor {
    /// Requests that wait together share one fetch, so a flood uses one connection to the node.
    async fn fetch_report(self: Arc<Self>) -> NodeReport {
        let request_time = Instant::now();
        let task = tokio::task::spawn_blocking(move || {
            let mut latest_report = self.latest_report.lock();
            match &*latest_report {
                Some((time, report)) if *time >= request_time => report.clone(),
                _ => {
                    let state = fetch_node_state(&self.context.config, &self.node);
                    let report = NodeReport::new(&self.node, state, None);
                    *latest_report = Some((Instant::now(), report.clone()));
                    report
                }
            }
        });
        task.await.expect("a panic aborts the process")
    }
}

/// Serves `/metrics`, `/health` and `/live` in the background, if the node has a `metrics_address`.
pub fn start_server(context: &NodeContext) -> anyhow::Result<()> {
    let node = context.config.get_node(&context.name)?.clone();
    let Some(address) = &node.metrics_address else {
        return Ok(());
    };
    let listener = lakeshared_net::bind_listener(address)?;
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .enable_all()
        .build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let router = Router::new()
        .route("/metrics", get(serve_metrics))
        .route("/health", get(serve_health))
        .route(LIVENESS_PATH, get("live\n"))
        .with_state(Arc::new(Monitor {
            context: context.clone(),
            node,
            latest_report: Mutex::default(),
        }));
    spawn_without_signals("monitor", move || {
        runtime.block_on(serve_connections(listener, router))
    })?;
    Ok(())
}

/// Closes the oldest connection at the limit, so that idle clients cannot lock out a health check.
async fn serve_connections(listener: tokio::net::TcpListener, router: Router) {
    let mut tasks = VecDeque::<JoinHandle<()>>::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "the metrics server cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        tasks.push_back(tokio::spawn(async move {
            let server = Builder::new(TokioExecutor::new());
            if let Err(error) = server.serve_connection(TokioIo::new(stream), service).await {
                tracing::debug!(%error, "a metrics connection failed");
            }
        }));
    }
}

async fn serve_metrics(State(monitor): State<Arc<Monitor>>) -> Response {
    let report = monitor.clone().fetch_report().await;
    match format_metrics(&report, &monitor.context.data_directory) {
        Ok(text) => ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}\n")).into_response(),
    }
}

async fn serve_health(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    let report = monitor.fetch_report().await;
    match report.problem {
        None => (StatusCode::OK, format!("{}\n", report.health)),
        Some(problem) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("{}: {problem}\n", report.health),
        ),
    }
}
