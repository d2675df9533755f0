//! One wrong clock neither deletes history nor selects the wrong state.

use std::time::Duration;

use tenure_node::get_unix_time_us;
use tenure_page_server::Config;
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse,
};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{Lsn, Revision};

use crate::support::server::TestServer;
use crate::support::{Cluster, DATABASE, create_config};

const DAY: i64 = 24 * 60;

fn get_time_us(offset_minutes: i64) -> u64 {
    get_unix_time_us().strict_add_signed(offset_minutes * 60_000_000)
}

fn commit_at(cluster: &Cluster, offset_minutes: i64, record_count: usize) {
    let mut builder = RecordBuilder::new(get_time_us(offset_minutes), 1);
    builder.add_page(1, None, &[1; PAGE_SIZE]);
    cluster.commit_records(DATABASE, &vec![builder.finish(); record_count]);
}

#[tokio::test]
async fn a_writers_clock_that_is_behind_expires_nothing() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    commit_at(&cluster, -DAY, 2);
    server.flush_database(generation, Lsn(2)).await.unwrap();
    let collection = server.collect_garbage(generation, Duration::from_hours(1));
    collection.await.unwrap();
    server.get_pages(vec![1], Lsn(1), Lsn(1)).await.unwrap();
}

#[tokio::test]
async fn history_expires_only_by_the_leaders_clock_too() {
    let mut cluster = Cluster::start().await;
    cluster.object_age = Duration::from_hours(24);
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    commit_at(&cluster, -DAY, 2);
    server.flush_database(generation, Lsn(2)).await.unwrap();
    for (leader_offset, is_retained) in [(-DAY, true), (0, false)] {
        assert_eq!(
            is_retained_at(&server, generation, leader_offset).await,
            is_retained
        );
    }
}

/// Collects with a retention period of one hour, and returns whether LSN 1 is still readable.
async fn is_retained_at(server: &TestServer, generation: Revision, leader_offset: i64) -> bool {
    let request = PageServerRequest::CollectGarbage {
        source: server.source.clone(),
        generation,
        retention_ms: 3_600_000,
        pinned_lsn: None,
        is_stopped: false,
        released_lsn: Lsn::ZERO,
        leader_time_us: Some(get_time_us(leader_offset)),
    };
    server.call(request).await.unwrap();
    server.get_pages(vec![1], Lsn(1), Lsn(1)).await.is_ok()
}

/// Commits ten records at each of `offsets_minutes`, uploads a layer through each of `end_lsns`, and
/// looks up the state of five minutes ago.
async fn find_lsn(
    offsets_minutes: &[i64],
    end_lsns: &[u64],
) -> Result<PageServerResponse, PageServerError> {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let mut max_lsn = Lsn::ZERO;
    for &offset_minutes in offsets_minutes {
        commit_at(&cluster, offset_minutes, 10);
        max_lsn.0 += 10;
        if end_lsns.contains(&max_lsn.0) {
            server.flush_database(generation, max_lsn).await.unwrap();
        }
    }
    let request = PageServerRequest::FindLsn {
        source: server.source.clone(),
        timestamp_us: get_time_us(-5),
        max_lsn,
    };
    server.call(request).await
}

#[tokio::test]
async fn commits_with_wrong_timestamps_hide_no_correct_ones() {
    for end_lsns in [&[][..], &[50], &[30], &[10, 40], &[10, 20, 30, 40, 50]] {
        for (offsets, expected) in [
            ([-9, DAY, DAY, DAY, -8], 50),
            ([-9, DAY, DAY, -8, -1], 40),
            ([-9, -2, -2 * DAY, -2 * DAY, -2 * DAY], 10),
            ([-9, -2, -2 * DAY, -2 * DAY, -1], 10),
        ] {
            let expected = Ok(PageServerResponse::Lsn(Some(Lsn(expected))));
            assert_eq!(
                find_lsn(&offsets, end_lsns).await,
                expected,
                "{offsets:?} in {end_lsns:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_time_that_two_plausible_clocks_place_differently_is_refused() {
    let result = find_lsn(&[-9, -4, -6, -1], &[40]).await;
    assert!(
        matches!(&result, Err(PageServerError::InvalidRequest(it)) if it.contains("LSN 11 and LSN 30")),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_new_uploader_does_not_restart_the_upload_interval() {
    let cluster = Cluster::start().await;
    let config = Config {
        upload_interval: Duration::from_mins(10),
        ..create_config()
    };
    commit_at(&cluster, -10, 3);
    let server = cluster.start_server(config).await;
    let generation = cluster.controller.issue_generation();
    server.attach_database(generation).await.unwrap();
    cluster.wait_for_trim(Lsn(3)).await;
}
