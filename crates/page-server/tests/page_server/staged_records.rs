//! Staged records are uploaded and trimmed like any others, and visible only from their commit record.

use std::time::Duration;

use bytes::Bytes;
use tenure_page_server::{Config, open_object_store};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::staging::{PageBitmap, RecordKind};
use tenure_protocol::{Lsn, Revision};

use crate::support::reference::Reference;
use crate::support::server::TestServer;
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
    let run = OversizedRun::commit(create_small_upload_config()).await;
    run.discard_and_flush().await;
}

#[tokio::test]
async fn run_that_has_filled_the_store_is_deleted_once_it_is_discarded() {
    let run = OversizedRun::commit(create_small_upload_config()).await;
    run.fail_to_flush().await;
    run.discard_and_flush().await;
}

/// Ingest pauses before it reaches the record that discards the run.
#[tokio::test]
async fn discarded_run_above_the_memory_limit_frees_the_store() {
    let run = OversizedRun::commit(Config {
        memory_limit: 8 * PAGE_SIZE,
        ..create_small_upload_config()
    })
    .await;
    run.fail_to_flush().await;
    run.discard_and_flush().await;
}

/// Two retry delays of the maximum length would exceed `wait_timeout`.
#[tokio::test]
async fn earlier_failures_delay_neither_the_discard_of_a_run_nor_the_next_upload() {
    const FAILURE_COUNT_AT_MAX_DELAY: u64 = 12;
    let run = OversizedRun::commit(Config {
        wait_timeout: Duration::from_secs(4),
        ..create_small_upload_config()
    })
    .await;
    run.server.attach_database(run.generation).await.unwrap();
    run.wait_for_failures(FAILURE_COUNT_AT_MAX_DELAY).await;
    // The next upload precedes the deletion of the run's layers, which needs a controller.
    run.cluster.controller.set_down(true);
    let permit_deletion = async {
        run.wait_for_failures(FAILURE_COUNT_AT_MAX_DELAY + 1).await;
        run.cluster.controller.set_down(false);
    };
    tokio::join!(run.discard_and_flush(), permit_deletion);
}

/// One upload has the first commit, whose layer fits only once, and the run.
#[tokio::test]
async fn failed_upload_of_a_run_keeps_the_layer_before_it() {
    let run = OversizedRun::commit(Config {
        wait_timeout: Duration::from_secs(5),
        ..create_config()
    })
    .await;
    run.fail_to_flush().await;
    run.discard_and_flush().await;
}

#[tokio::test]
async fn run_whose_commit_is_above_the_memory_limit_keeps_its_layers() {
    let run = OversizedRun::commit(Config {
        memory_limit: 8 * PAGE_SIZE,
        ..create_small_upload_config()
    })
    .await;
    run.fail_to_flush().await;
    let kind = RecordKind::Commit {
        preceding_count: STAGED_COUNT,
    };
    let later_records = [kind, RecordKind::Complete].map(|kind| build_record(kind, [], 0));
    run.cluster.commit_records(DATABASE, &later_records);
    run.fail_to_flush().await;
    run.server.store.remove_capacity_limit();
    let lsn = Lsn(STAGED_LSN.0 + 2);
    wait_until("the commit is uploaded", async || {
        run.server.flush_database(run.generation, lsn).await.is_ok()
    })
    .await;
    let pages = run.server.get_pages(vec![1], lsn, lsn).await.unwrap();
    assert_ne!(*pages[0], [1; PAGE_SIZE]);
}

const STAGED_COUNT: u32 = 64;
const STAGED_LSN: Lsn = Lsn(STAGED_COUNT as u64 + 1);

fn create_small_upload_config() -> Config {
    Config {
        upload_size: PAGE_SIZE,
        wait_timeout: Duration::from_secs(5),
        ..create_config()
    }
}

/// A log with one commit, and then an open run that exceeds the free space of the store.
struct OversizedRun {
    server: TestServer,
    cluster: Cluster,
    generation: Revision,
}

impl OversizedRun {
    async fn commit(config: Config) -> Self {
        // Only a directory can be filled, so this replaces an S3 store.
        let mut cluster = Cluster::start().await;
        let directory = cluster.directory.path().join("objects");
        cluster.store = open_object_store(directory.to_str().unwrap()).unwrap();
        cluster.object_directory = Some(directory.clone());
        cluster.set_owner(OWNER).await;
        let server = cluster.start_server(config).await;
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
        Self {
            server,
            generation: cluster.controller.issue_generation(),
            cluster,
        }
    }

    async fn wait_for_failures(&self, count: u64) {
        wait_until("the uploads fail", async || {
            self.server.store.get_counters().fault_count >= count
        })
        .await;
    }

    async fn fail_to_flush(&self) {
        let flush = self.server.flush_database(self.generation, STAGED_LSN);
        assert!(flush.await.is_err());
        self.server.store.wait_for_fault().await;
    }

    async fn discard_and_flush(&self) {
        // The later commit fits only if the run has left no layer.
        let later_records = [
            build_record(RecordKind::Complete, [], 0),
            build_record(RecordKind::Complete, 1..=4, 2),
        ];
        self.cluster.commit_records(DATABASE, &later_records);
        let lsn = Lsn(STAGED_LSN.0 + 2);
        if let Err(error) = self.server.flush_database(self.generation, lsn).await {
            panic!("the discarded records do not fit into the store: {error:?}");
        }
        for (lsn, expected_bytes) in [(STAGED_LSN, [1, 1]), (lsn, [2, 1])] {
            let pages = self.server.get_pages(vec![4, 5], lsn, lsn).await.unwrap();
            assert_eq!(pages, expected_bytes.map(|byte| vec![byte; PAGE_SIZE]));
        }
    }
}
