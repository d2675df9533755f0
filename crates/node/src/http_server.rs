//! Serves HTTP on a bounded number of connections, so that idle ones cannot exhaust a node's descriptors.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

const MAX_CONNECTION_COUNT: u64 = 4096;
const DESCRIPTORS_PER_CONNECTION: u64 = 8;
/// The longest wait for the headers of a request. It exceeds the idle timeout of common client pools.
const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
/// At the limit, a new connection replaces one that has been idle for at least this long.
const MIN_EVICTED_IDLE_TIME: Duration = Duration::from_millis(250);
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Lets a connection that has just been accepted send its request.
const CLOSE_DELAY: Duration = Duration::from_millis(500);

/// `None` while a request is being handled.
type IdleSince = Arc<Mutex<Option<Instant>>>;

/// Returns the limit of one listener.
pub fn get_max_http_connection_count() -> usize {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_count / DESCRIPTORS_PER_CONNECTION).clamp(1, MAX_CONNECTION_COUNT) as usize
}

/// Serves until it is dropped. The open connections then close after [`CLOSE_DELAY`] and their request.
pub async fn serve_http(mut listener: impl Listener, routes: Router) -> Infallible {
    let max_count = get_max_http_connection_count();
    let (_drop_guard, dropped) = watch::channel(());
    let mut connections = Vec::new();
    loop {
        while connections.len() >= max_count && !remove_connections(&mut connections) {
            sleep(EVICTION_POLL_INTERVAL).await;
        }
        let (socket, _) = listener.accept().await;
        let idle_since = Arc::new(Mutex::new(Some(Instant::now())));
        let serve = serve_connection(
            socket,
            routes.clone(),
            Arc::clone(&idle_since),
            dropped.clone(),
        );
        connections.push((tokio::spawn(serve), idle_since));
    }
}

/// Removes the closed connections, or else closes the longest idle one. Returns whether it removed any.
fn remove_connections(connections: &mut Vec<(JoinHandle<()>, IdleSince)>) -> bool {
    let previous_count = connections.len();
    connections.retain(|(task, _)| !task.is_finished());
    let idle_times = (connections.iter().enumerate())
        .filter_map(|(index, (_, idle_since))| Some(((*idle_since.lock())?, index)));
    if connections.len() == previous_count
        && let Some((idle_since, index)) = idle_times.min()
        && idle_since.elapsed() >= MIN_EVICTED_IDLE_TIME
    {
        connections.swap_remove(index).0.abort();
    }
    connections.len() < previous_count
}

async fn serve_connection(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    idle_since: IdleSince,
    mut dropped: watch::Receiver<()>,
) {
    let service = service_fn(move |request| {
        let (routes, idle_since) = (routes.clone(), Arc::clone(&idle_since));
        async move {
            *idle_since.lock() = None;
            let response = routes.oneshot(request).await;
            *idle_since.lock() = Some(Instant::now());
            response
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    let wait_for_shutdown = async {
        let _ = dropped.changed().await;
        sleep(CLOSE_DELAY).await;
    };
    let result = tokio::select! {
        result = &mut connection => result,
        () = wait_for_shutdown => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_idle_timeout_closes_a_connection_but_ends_no_request() {
        let routes = Router::new().route("/", get(async || sleep(2 * IDLE_TIMEOUT).await));
        let (_drop_guard, dropped) = watch::channel(());
        for (request, has_response) in [
            ("", false),
            ("GET /", false),
            ("GET / HTTP/1.1\r\n\r\n", true),
        ] {
            let (mut client, socket) = tokio::io::duplex(1024);
            tokio::spawn(serve_connection(
                socket,
                routes.clone(),
                Arc::default(),
                dropped.clone(),
            ));
            client.write_all(request.as_bytes()).await.unwrap();
            let mut response = String::new();
            let read = tokio::time::timeout(4 * IDLE_TIMEOUT, client.read_to_string(&mut response));
            read.await.expect("the connection stays open").unwrap();
            assert_eq!(response.contains("200 OK"), has_response);
        }
    }
}
