//! Staged records are uploaded and trimmed like any others, and visible only from their commit record.

use std::time::Duration;

use bytes::Bytes;
use tenure_page_server::{Config, open_object_store};
use tenure_protocol::Lsn;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::staging::{PageBitmap, RecordKind};

use crate::support::reference::Reference;
use crate::support::store::WriteFault;
use crate::support::{Cluster, DATABASE, OWNER, create_config, create_diskless_config, wait_until};

const PAGE_COUNT: u32 = 8;

fn build_record(kind: RecordKind, page_numbers: impl IntoIterator<Item = u32>, byte: u8) -> Bytes {
    let mut builder = RecordBuilder::with_kind(0, PAGE_COUNT, kind, PageBitmap::default());
    for number in page_numbers {
        builder.add_page(number, None, &[byte; PAGE_SIZE]);
    }
    builder.finish()
}

#[tokio::test]
async fn run_survives_trims_and_replaced_page_servers_until_its_outcome() {
    let commit = RecordKind::Commit {
        preceding_count: PAGE_COUNT,
    };
    for (last_kind, expected_byte, expected_layer_count) in
        [(commit, 2, 10), (RecordKind::Complete, 1, 3)]
    {
        let mut cluster = Cluster::start().await;
        cluster.object_age = Duration::from_hours(1);
        let mut records = vec![build_record(RecordKind::Complete, 1..=PAGE_COUNT, 1)];
        for preceding_count in 0..PAGE_COUNT {
            records.push(build_record(
                RecordKind::Staged { preceding_count },
                [preceding_count + 1],
                2,
            ));
        }
        records.push(build_record(last_kind, [], 0));
        let end_lsn = Lsn(records.len() as u64);
        for (lsn, record) in (1..).map(Lsn).zip(records) {
            let server = cluster.start_server(create_diskless_config()).await;
            let generation = cluster.controller.issue_generation();
            cluster.commit_records(DATABASE, &[record]);
            let expected_page = [if lsn == end_lsn { expected_byte } else { 1 }; PAGE_SIZE];
            for _ in 0..2 {
                let pages = server
                    .get_pages((1..=PAGE_COUNT).collect(), lsn, lsn)
                    .await
                    .unwrap();
                assert!(
                    pages.iter().all(|page| **page == expected_page),
                    "LSN {lsn}"
                );
                server.flush_database(generation, lsn).await.unwrap();
                let report = server
                    .collect_garbage(generation, Duration::ZERO)
                    .await
                    .unwrap();
                assert!(report.is_complete, "LSN {lsn}");
            }
            cluster.wait_for_trim(lsn).await;
        }
        assert_eq!(
            cluster.list_objects("7/layers").await.len(),
            expected_layer_count
        );
    }
}

#[tokio::test]
async fn run_may_have_a_layer_without_pages() {
    let cluster = Cluster::start().await;
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    let records = [
        build_record(RecordKind::Complete, 1..=PAGE_COUNT, 1),
        build_record(RecordKind::Staged { preceding_count: 0 }, [3], 2),
        build_record(RecordKind::Staged { preceding_count: 1 }, [], 2),
        build_record(RecordKind::Commit { preceding_count: 2 }, [], 2),
    ];
    for (lsn, record) in (1..).map(Lsn).zip(records) {
        cluster.commit_records(DATABASE, &[record]);
        server.flush_database(generation, lsn).await.unwrap();
    }
    let pages = server.get_pages(vec![3], Lsn(4), Lsn(4)).await.unwrap();
    assert_eq!(*pages[0], [2; PAGE_SIZE]);
}

#[tokio::test]
async fn read_from_acceptors_shows_only_committed_runs() {
    for seed in 0..4 {
        let cluster = Cluster::start().await;
        let server = cluster
            .start_server(Config {
                memory_limit: 16 << 10,
                ..create_config()
            })
            .await;
        server.store.set_write_fault(WriteFault::Fail("layers"));
        server
            .attach_database(cluster.controller.issue_generation())
            .await
            .unwrap();
        let mut reference = Reference::new(seed);
        reference.staged_percent = 60;
        cluster.commit_records(DATABASE, &reference.generate_records(100));
        wait_until("ingest pauses", async || {
            server.get_progress().await.ingested_lsn > Lsn::ZERO
                && cluster.count_subscriptions() == 0
        })
        .await;
        cluster.commit_records(DATABASE, &reference.generate_records(100));
        server.check_history(&reference, 1).await;
        assert!(server.get_progress().await.ingested_lsn <= Lsn(100));
    }
}

#[tokio::test]
async fn discarded_run_needs_no_space_in_the_store() {
    flush_discarded_run(create_config(), false).await;
}

#[tokio::test]
async fn run_that_has_filled_the_store_is_deleted_once_it_is_discarded() {
    flush_discarded_run(create_config(), true).await;
}

/// Ingest pauses before it reaches the record that discards the run.
#[tokio::test]
#[should_panic(expected = "the discarded records do not fit into the store")]
async fn known_issue_discarded_run_above_the_memory_limit_frees_the_store() {
    let config = Config {
        memory_limit: 8 * PAGE_SIZE,
        ..create_config()
    };
    flush_discarded_run(config, true).await;
}

async fn flush_discarded_run(config: Config, is_store_filled_first: bool) {
    const STAGED_COUNT: u32 = 64;
    // Only a directory can be filled, so this replaces an S3 store.
    let mut cluster = Cluster::start().await;
    let directory = cluster.directory.path().join("objects");
    cluster.store = open_object_store(directory.to_str().unwrap()).unwrap();
    cluster.object_directory = Some(directory.clone());
    cluster.set_owner(OWNER).await;
    let server = cluster
        .start_server(Config {
            upload_size: PAGE_SIZE,
            wait_timeout: Duration::from_secs(5),
            ..config
        })
        .await;
    // The store has room for a few records and indexes.
    let reserve_path = directory.join("reserve");
    std::fs::write(&reserve_path, [0; 16 * PAGE_SIZE]).unwrap();
    server.store.fill_directory(directory);
    std::fs::remove_file(reserve_path).unwrap();
    let mut records = vec![build_record(RecordKind::Complete, 1..=PAGE_COUNT, 1)];
    for preceding_count in 0..STAGED_COUNT {
        let kind = RecordKind::Staged { preceding_count };
        let mut builder = RecordBuilder::with_kind(0, PAGE_COUNT, kind, PageBitmap::default());
        builder.add_page(
            preceding_count + 1,
            None,
            &std::array::from_fn(|_| rand::random()),
        );
        records.push(builder.finish());
    }
    cluster.commit_records(DATABASE, &records);
    let (generation, staged_lsn) = (
        cluster.controller.issue_generation(),
        Lsn(records.len() as u64),
    );
    if is_store_filled_first {
        assert!(server.flush_database(generation, staged_lsn).await.is_err());
        server.store.wait_for_fault().await;
    }
    // The later commit fits only if the run has left no layer.
    let later_records = [
        build_record(RecordKind::Complete, [], 0),
        build_record(RecordKind::Complete, 1..=4, 2),
    ];
    cluster.commit_records(DATABASE, &later_records);
    let lsn = Lsn(staged_lsn.0 + 2);
    if let Err(error) = server.flush_database(generation, lsn).await {
        server.store.wait_for_fault().await;
        panic!("the discarded records do not fit into the store: {error:?}");
    }
}
