//! Logins that have started before the catalog changes or others fail.

use std::time::Instant;

use futures::future::join_all;
use postgres_protocol::message::frontend;

use crate::cluster::{Cluster, PASSWORD};
use crate::raw_client::RawClient;

async fn start_login(cluster: &Cluster) -> RawClient {
    let mut client = RawClient::connect(cluster.address).await;
    frontend::startup_message([("user", "shop")], &mut client.output).unwrap();
    assert_eq!(client.read_until('R').await, "R");
    client
}

#[tokio::test]
async fn proof_is_checked_against_the_current_catalog() {
    let cluster = Cluster::start().await;
    let mut client = start_login(&cluster).await;
    cluster.catalog.lock().unwrap().password_suffix = ", replaced";
    assert_eq!(client.authenticate(PASSWORD).await, "E(FATAL 28P01)");
}

/// A slow machine only raises the limit.
#[tokio::test]
async fn concurrent_failures_are_answered_within_the_rate_limit() {
    let cluster = Cluster::start().await;
    let mut clients = Vec::new();
    for _ in 0..200 {
        clients.push(start_login(&cluster).await);
    }
    let start = Instant::now();
    let replies = join_all(clients.iter_mut().map(|it| it.authenticate("outdated"))).await;
    let max_count = 102.0 + 50.0 * start.elapsed().as_secs_f64();
    assert!(replies.iter().all(|reply| reply == "E(FATAL 28P01)"));
    assert!(
        replies.len() as f64 <= max_count,
        "the limit is {max_count}"
    );
    cluster.connect_raw().await;
}
