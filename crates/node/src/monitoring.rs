//! The HTTP endpoints that a monitoring system reads. They reveal no name, query or secret, so they
//! need no token.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use metrics_exporter_prometheus::{BuildError, PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;

use crate::{Node, serve_http};

/// Every histogram measures seconds.
const HISTOGRAM_BUCKETS: [f64; 12] = [
    0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.5, 2.0, 10.0,
];
/// Samples are buffered until they are counted into buckets, which must not depend on a scrape.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Serves until it is dropped.
pub(crate) async fn serve_monitoring(
    listener: TcpListener,
    recorder: PrometheusHandle,
    node: Node,
) {
    let render_metrics = {
        let (node, recorder) = (node.clone(), recorder.clone());
        async move || {
            metrics::gauge!("tenure_node_ready").set(u8::from(node.check_readiness().is_ok()));
            recorder.render()
        }
    };
    let report_readiness = async move || match node.check_readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    };
    let routes = Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(report_readiness))
        .route("/metrics", get(render_metrics));
    let run_upkeep = async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            recorder.run_upkeep();
        }
    };
    tokio::select! {
        () = run_upkeep => {}
        never = serve_http(listener, routes) => match never {},
    }
}

pub(crate) fn install_recorder() -> Result<PrometheusHandle, BuildError> {
    PrometheusBuilder::new()
        .set_buckets(&HISTOGRAM_BUCKETS)?
        .install_recorder()
}
