//! Following a log through acceptor failures, trimming and unloading.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{PageServerError, PageServerRequest};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{DatabaseId, Lsn, Revision};

use crate::support::acceptor::Health;
use crate::support::reference::Reference;
use crate::support::{Cluster, DATABASE, OBSERVATION_PERIOD, create_config, wait_until};

#[tokio::test]
async fn a_read_finds_the_one_working_acceptor() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let mut reference = Reference::new(1);
    for health in [Health::Down, Health::Stalled] {
        for working_index in 0..3 {
            for (index, acceptor) in cluster.acceptors.iter().enumerate() {
                acceptor.set_health(if index == working_index {
                    Health::Up
                } else {
                    health
                });
            }
            cluster.commit_records(DATABASE, &reference.generate_records(10));
            server
                .check_state(&reference, reference.get_end_lsn())
                .await
                .unwrap();
        }
    }
}

#[tokio::test]
async fn a_progress_poll_leaves_a_stalled_acceptor() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    server.get_startup_image(Lsn::ZERO).await.unwrap();
    wait_until("the page server subscribes", async || {
        cluster.count_subscriptions() == 1
    })
    .await;
    let followed = cluster
        .acceptors
        .iter()
        .find(|acceptor| acceptor.count_subscriptions() == 1);
    followed.unwrap().set_health(Health::Stalled);
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(10));
    wait_until("ingest reaches the end", async || {
        server.get_progress().await.ingested_lsn == Lsn(10)
    })
    .await;
}

#[tokio::test]
async fn a_link_with_a_backlog_is_left_only_after_a_longer_silence() {
    let cluster = Cluster::start().await;
    let stall_timeout = Duration::from_millis(25);
    let mut server = cluster
        .start_server(Config {
            stall_timeout,
            ..create_config()
        })
        .await;
    server.source.acceptors.truncate(1);
    let mut builder = RecordBuilder::new(0, 100);
    for number in 1..=100 {
        builder.add_page(number, None, &[number as u8; PAGE_SIZE]);
    }
    cluster.commit_records(DATABASE, &[builder.finish()]);
    let start_time = Instant::now();
    server.get_startup_image(Lsn(1)).await.unwrap();

    server.source.database = DatabaseId(8);
    let list_times = || cluster.acceptors[0].list_subscription_times(DatabaseId(8));
    wait_until("the silent subscription is replaced", async || {
        server.get_progress().await;
        list_times().len() > 1
    })
    .await;
    assert!(list_times()[1] >= start_time + stall_timeout * 20);
}

#[tokio::test]
async fn databases_share_one_connection_to_each_acceptor() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let sources = (1..=200)
        .map(|id| cluster.get_source(DatabaseId(id)))
        .collect();
    server
        .call(PageServerRequest::GetProgress(sources))
        .await
        .unwrap();
    wait_until("every database subscribes", async || {
        cluster.count_subscriptions() == 200
    })
    .await;
    assert!(
        cluster
            .acceptors
            .iter()
            .all(|acceptor| acceptor.count_connections() == 1)
    );
}

#[tokio::test]
async fn a_late_trimmed_that_the_index_covers_is_followed_by_a_subscription() {
    let cluster = Cluster::start().await;
    let mut server = cluster.start_server(create_config()).await;
    server.source.acceptors.truncate(1);
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(10));
    let generation = cluster.controller.issue_generation();
    server.flush_database(generation, Lsn(10)).await.unwrap();
    let count_subscriptions = || cluster.acceptors[0].list_subscription_times(DATABASE).len();
    let initial_count = count_subscriptions();
    cluster.acceptors[0].send_late_trimmed(DATABASE, Lsn(10));
    wait_until("the page server subscribes again", async || {
        count_subscriptions() > initial_count
    })
    .await;
}

#[tokio::test]
async fn a_trimmed_follower_reloads_the_index() {
    let cluster = Cluster::start().await;
    let (uploader, mut follower) = (
        cluster.start_server(create_config()).await,
        cluster.start_server(create_config()).await,
    );
    // Without acceptors, the follower loads the empty index and cannot ingest.
    follower.source.acceptors.clear();
    follower.get_startup_image(Lsn::ZERO).await.unwrap();
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(100));
    uploader
        .flush_database(cluster.controller.issue_generation(), Lsn(100))
        .await
        .unwrap();
    cluster.wait_for_trim(Lsn(100)).await;
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    follower.source = cluster.get_source(DATABASE);
    follower.check_history(&reference, 7).await;
}

#[tokio::test]
async fn a_malformed_record_stops_only_its_database() {
    let cluster = Cluster::start().await;
    let mut server = cluster
        .start_server(Config {
            wait_timeout: Duration::from_secs(1),
            ..create_config()
        })
        .await;
    cluster.commit_records(DATABASE, &[Bytes::from_static(b"\x01short")]);
    let result = server.get_startup_image(Lsn(1)).await;
    assert!(
        matches!(&result, Err(PageServerError::Storage(message)) if message.contains("LSN 1")),
        "{result:?}"
    );
    let mut reference = Reference::new(1);
    cluster.commit_records(DatabaseId(8), &reference.generate_records(10));
    server.source = cluster.get_source(DatabaseId(8));
    server.check_history(&reference, 1).await;
}

#[tokio::test]
async fn detach_unloads_unless_attached_later() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    server.attach_database(Revision(5)).await.unwrap();
    wait_until("the page server subscribes", async || {
        cluster.count_subscriptions() == 1
    })
    .await;
    server.detach_database(Revision(4)).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(cluster.count_subscriptions(), 1);
    server.detach_database(Revision(5)).await;
    wait_until("the page server unsubscribes", async || {
        cluster.count_subscriptions() == 0
    })
    .await;
}

#[tokio::test]
async fn an_idle_database_is_unloaded_and_keeps_its_generation() {
    let cluster = Cluster::start().await;
    let config = Config {
        idle_timeout: Duration::from_millis(200),
        upload_interval: Duration::ZERO,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server
        .attach_database(cluster.controller.issue_generation())
        .await
        .unwrap();
    let mut reference = Reference::new(1);
    for lsn in [Lsn(10), Lsn(20)] {
        cluster.commit_records(DATABASE, &reference.generate_records(10));
        server.check_state(&reference, lsn).await.unwrap();
        cluster.wait_for_trim(lsn).await;
        wait_until("the page server unsubscribes", async || {
            cluster.count_subscriptions() == 0
        })
        .await;
    }
}

#[tokio::test]
async fn a_late_read_with_former_acceptors_keeps_the_subscription() {
    let cluster = Cluster::start().await;
    let mut server = cluster.start_server(create_config()).await;
    server.attach_database(Revision(1)).await.unwrap();
    cluster.commit_records(DATABASE, &Reference::new(1).generate_records(10));
    server.get_startup_image(Lsn(10)).await.unwrap();
    server.source.acceptors.clear();
    server.get_startup_image(Lsn(5)).await.unwrap();
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    wait_until("the log is followed", async || {
        cluster.count_subscriptions() == 1
    })
    .await;
}
