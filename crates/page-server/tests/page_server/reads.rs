//! Reads from memory, from layers and through the caches.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tenure_page_server::Config;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse,
};
use tenure_protocol::page::{PAGE_SIZE, StartupImage};
use tenure_protocol::record::RecordBuilder;

use crate::support::reference::Reference;
use crate::support::{Cluster, DATABASE, create_config, create_diskless_config, wait_until};

/// Returns a cluster whose object store holds `record_count` records that acceptors have trimmed.
async fn create_uploaded_database(record_count: usize) -> (Cluster, Reference) {
    let cluster = Cluster::start().await;
    let mut reference = Reference::new(1);
    cluster.commit_records(DATABASE, &reference.generate_records(record_count));
    let server = cluster.start_server(create_config()).await;
    server
        .flush_database(
            cluster.controller.issue_generation(),
            reference.get_end_lsn(),
        )
        .await
        .unwrap();
    cluster.wait_for_trim(reference.get_end_lsn()).await;
    (cluster, reference)
}

#[tokio::test]
async fn lsn_zero_is_an_empty_database() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    assert_eq!(
        server.get_startup_image(Lsn::ZERO).await,
        Ok(StartupImage::default())
    );
}

#[tokio::test]
async fn preload_reads_the_index_before_a_wake_needs_it() {
    let (cluster, reference) = create_uploaded_database(10).await;
    let server = cluster.start_server(create_config()).await;
    let initial_read_count = server.store.get_counters().read_count;
    let request = PageServerRequest::Preload(server.source.clone());
    assert_eq!(server.call(request).await, Ok(PageServerResponse::Done));
    wait_until("the index is read", async || {
        server.store.get_counters().read_count > initial_read_count
    })
    .await;
    let lsn = reference.get_end_lsn();
    assert_eq!(server.get_startup_image(lsn).await.unwrap().lsn, lsn);
}

#[tokio::test]
async fn every_lsn_is_readable_from_memory() {
    let cluster = Cluster::start().await;
    let mut reference = Reference::new(2);
    cluster.commit_records(DATABASE, &reference.generate_records(600));
    let server = cluster.start_server(create_config()).await;
    server.check_history(&reference, 1).await;
    assert_eq!(cluster.list_objects("").await, []);
}

#[tokio::test]
async fn every_lsn_is_readable_after_a_restart_on_an_empty_disk() {
    let (cluster, mut reference) = create_uploaded_database(2100).await;
    cluster.commit_records(DATABASE, &reference.generate_records(50));
    let server = cluster.start_server(create_config()).await;
    server.check_history(&reference, 1).await;
}

#[tokio::test]
#[should_panic(expected = "differs at LSN")]
async fn the_checker_rejects_pages_of_another_log() {
    let (cluster, reference) = create_uploaded_database(1).await;
    let mut other_references = (2..).map(|seed| {
        let mut other = Reference::new(seed);
        other.generate_records(1);
        other
    });
    let is_same_size =
        |other: &Reference| other.get_pages(Lsn(1)).len() == reference.get_pages(Lsn(1)).len();
    let other = other_references.find(|other| {
        is_same_size(other) && other.get_pages(Lsn(1)) != reference.get_pages(Lsn(1))
    });
    cluster
        .start_server(create_config())
        .await
        .check_history(&other.unwrap(), 1)
        .await;
}

#[tokio::test]
async fn a_read_waits_only_for_the_last_written_lsn() {
    let (cluster, reference) = create_uploaded_database(20).await;
    let config = Config {
        wait_timeout: Duration::from_secs(1),
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server.wait_for_upload(Lsn(20)).await;
    let pages = server
        .get_pages(vec![1, 1], Lsn(20), Lsn(1000))
        .await
        .unwrap();
    assert_eq!(pages, [&reference.get_pages(Lsn(20))[0][..]; 2]);
    let expected = PageServerError::IngestTimeout {
        required_lsn: Lsn(21),
        ingested_lsn: Lsn(20),
    };
    assert_eq!(
        server.get_pages(vec![1], Lsn(21), Lsn(1000)).await,
        Err(expected)
    );
}

#[tokio::test]
async fn invalid_requests_are_refused() {
    let (cluster, reference) = create_uploaded_database(20).await;
    let server = cluster.start_server(create_config()).await;
    let page_count = reference.get_pages(Lsn(20)).len() as u32;
    for page_numbers in [vec![0], vec![1, page_count + 1], vec![1; 257]] {
        let result = server.get_pages(page_numbers, Lsn(20), Lsn(20)).await;
        assert!(
            matches!(result, Err(PageServerError::InvalidRequest(_))),
            "{result:?}"
        );
    }
    assert_eq!(
        server.get_pages(Vec::new(), Lsn(20), Lsn(20)).await,
        Ok(Vec::new())
    );
}

#[tokio::test]
async fn a_timestamp_maps_to_the_last_commit_before_it() {
    let (cluster, mut reference) = create_uploaded_database(1500).await;
    cluster.commit_records(DATABASE, &reference.generate_records(100));
    let server = cluster.start_server(create_config()).await;
    for lsn in [1, 2, 1024, 1025, 1499, 1500, 1501, 1600] {
        let commit_us = reference.get_timestamp_us(Lsn(lsn));
        for (timestamp_us, expected) in [(commit_us, lsn), (commit_us - 1, lsn - 1)] {
            let request = PageServerRequest::FindLsn {
                source: server.source.clone(),
                timestamp_us,
                max_lsn: Lsn(1600),
            };
            assert_eq!(
                server.call(request).await,
                Ok(PageServerResponse::Lsn(Some(Lsn(expected))))
            );
        }
    }
}

#[tokio::test]
async fn a_corrupt_disk_cache_is_repaired_from_the_object_store() {
    let (cluster, reference) = create_uploaded_database(500).await;
    let server = cluster
        .start_server(Config {
            block_cache_size: 0,
            ..create_config()
        })
        .await;
    let is_served_from_disk = async || {
        let read_count = server.store.get_counters().read_count;
        server.check_history(&reference, 100).await;
        server.store.get_counters().read_count == read_count
    };
    wait_until("the disk cache serves every block", is_served_from_disk).await;
    assert!(server.corrupt_disk() > 0);
    assert!(!is_served_from_disk().await);
    wait_until("the disk cache is repaired", is_served_from_disk).await;
}

#[tokio::test]
async fn the_disk_cache_stays_within_its_capacity() {
    let (cluster, reference) = create_uploaded_database(2000).await;
    let config = Config {
        block_cache_size: 0,
        disk_cache_size: 100_000,
        ..create_config()
    };
    let server = cluster.start_server(config).await;
    server.check_history(&reference, 20).await;
    assert!((1..=100_000).contains(&server.corrupt_disk()));
}

#[tokio::test]
async fn a_corrupt_object_is_reported_and_never_served() {
    let (cluster, reference) = create_uploaded_database(500).await;
    for path in cluster.list_objects("").await {
        let original = cluster
            .store
            .get(&path)
            .await
            .unwrap()
            .bytes()
            .await
            .unwrap();
        let mut corrupt = original.to_vec();
        *corrupt.last_mut().unwrap() ^= 1;
        cluster.store.put(&path, corrupt.into()).await.unwrap();
        let config = Config {
            wait_timeout: Duration::from_secs(1),
            ..create_config()
        };
        let server = cluster.start_server(config).await;
        let result = server.check_state(&reference, Lsn(500)).await;
        assert!(
            matches!(&result, Err(PageServerError::Storage(message)) if message.contains("corrupt")),
            "{result:?}"
        );
        cluster.store.put(&path, original.into()).await.unwrap();
        wait_until("the restored object is served", async || {
            server.check_state(&reference, Lsn(500)).await.is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn a_scan_is_read_ahead_at_its_own_lsn() {
    const PAGE_COUNT: u32 = 2500;
    let create_page =
        |number: u32, lsn: u32| [(number * lsn).to_le_bytes(); PAGE_SIZE / 4].concat();
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_diskless_config()).await;
    let generation = cluster.controller.issue_generation();
    for lsn in 1..=2 {
        let mut builder = RecordBuilder::new(0, PAGE_COUNT);
        for number in 1..=PAGE_COUNT {
            builder.add_page(number, None, &create_page(number, lsn).try_into().unwrap());
        }
        cluster.commit_records(DATABASE, &[builder.finish()]);
        server
            .flush_database(generation, Lsn(lsn.into()))
            .await
            .unwrap();
    }
    let get_read_size = || server.store.get_counters().read_size;
    let initial_size = get_read_size();
    let result = server.get_pages(Vec::from_iter(1..=256), Lsn(1), Lsn(1));
    result.await.unwrap();
    let has_read_ahead = async || get_read_size() - initial_size > 3 << 19;
    wait_until("a second window is read", has_read_ahead).await;

    // The requests are unaligned and have gaps, and the two scans alternate.
    for page_numbers in Vec::from_iter(30..=PAGE_COUNT).chunks(256) {
        let mut page_numbers = page_numbers.to_vec();
        page_numbers.retain(|number| number % 50 != 0);
        for lsn in 1..=2 {
            let pages = server.get_pages(page_numbers.clone(), Lsn(lsn.into()), Lsn(lsn.into()));
            let expected = page_numbers.iter().map(|number| create_page(*number, lsn));
            assert!(pages.await.unwrap() == Vec::from_iter(expected));
        }
    }
}
