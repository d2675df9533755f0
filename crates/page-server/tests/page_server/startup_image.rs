//! The startup image of a real SQLite file.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rusqlite::Connection;
use tenure_protocol::Lsn;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::record::RecordBuilder;

use crate::support::reference::Reference;
use crate::support::store::WriteFault;
use crate::support::{Cluster, DATABASE, create_config, wait_until};

fn query_page_numbers(connection: &Connection, sql: &str) -> BTreeSet<PageNumber> {
    let mut statement = connection.prepare(sql).unwrap();
    statement
        .query_map([], |row| row.get(0))
        .unwrap()
        .map(Result::unwrap)
        .collect()
}

#[tokio::test]
async fn a_flushed_index_has_the_schema_and_the_root_interior_and_hot_pages() {
    let cluster = Cluster::start().await;
    let path = cluster.directory.path().join("source.sqlite");
    let connection = Connection::open(&path).unwrap();
    // Long column lists spread the schema over several pages, and rows push root pages past 127.
    let columns: Vec<_> = (0..50)
        .map(|index| format!("column_{index} TEXT"))
        .collect();
    for index in 0..12 {
        let sql = format!(
            "CREATE TABLE table_{index} (id INTEGER PRIMARY KEY, {});
             CREATE INDEX index_{index} ON table_{index} (column_0);
             CREATE VIEW view_{index} AS SELECT id FROM table_{index};
             INSERT INTO table_{index} (column_1) VALUES (zeroblob(100000));",
            columns.join(", ")
        );
        connection.execute_batch(&sql).unwrap();
    }
    // The root of this table has interior children.
    let sql = "CREATE TABLE large AS
               WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 1250)
               SELECT zeroblob(3000) FROM ids;
               INSERT INTO large VALUES (zeroblob(3000))";
    connection.execute_batch(sql).unwrap();
    let mut expected = query_page_numbers(
        &connection,
        "SELECT pageno FROM dbstat WHERE name = 'sqlite_schema'",
    );
    assert!(expected.len() > 2);
    expected.extend(query_page_numbers(
        &connection,
        "SELECT rootpage FROM sqlite_schema WHERE rootpage > 0
         UNION SELECT pageno FROM dbstat WHERE pagetype = 'internal'",
    ));

    let file = std::fs::read(path).unwrap();
    let (pages, _) = file.as_chunks::<PAGE_SIZE>();
    let page_count = pages.len() as u32;
    let mut builders = [(); 2].map(|()| RecordBuilder::new(0, page_count));
    for (number, page) in (1..).zip(pages) {
        builders[0].add_page(number, None, page);
    }
    builders[1].add_page(page_count, None, pages.last().unwrap());
    assert!(expected.insert(page_count));
    cluster.commit_records(DATABASE, &builders.map(RecordBuilder::finish));
    let server = cluster.start_server(create_config()).await;
    server
        .flush_database(cluster.controller.issue_generation(), Lsn(2))
        .await
        .unwrap();

    let reader = cluster.start_server(create_config()).await;
    let image = reader.get_startup_image(Lsn(2)).await.unwrap();
    // The store's owner and the index.
    assert_eq!(reader.store.get_counters().read_count, 2);
    assert_eq!(image.page_count, page_count);
    assert_eq!(
        image
            .pages
            .iter()
            .map(|page| page.number)
            .collect::<BTreeSet<_>>(),
        expected
    );
    assert!(
        image
            .pages
            .iter()
            .all(|page| page.data == pages[page.number as usize - 1][..])
    );
}

#[tokio::test]
async fn the_image_lists_recently_written_pages_that_it_does_not_include() {
    let cluster = Cluster::start().await;
    let build_record = |page_numbers: RangeInclusive<PageNumber>| {
        let mut builder = RecordBuilder::new(0, 100);
        for number in page_numbers {
            builder.add_page(number, None, &[number as u8; PAGE_SIZE]);
        }
        builder.finish()
    };
    cluster.commit_records(DATABASE, &[1..=100, 11..=30].map(build_record));
    let server = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    server.flush_database(generation, Lsn(2)).await.unwrap();
    cluster.commit_records(DATABASE, &[70..=71, 30..=30].map(build_record));

    let image = server.get_startup_image(Lsn(4)).await.unwrap();
    let included_numbers = image.pages.iter().map(|page| page.number);
    assert!(included_numbers.eq([1].into_iter().chain(11..=26)));
    assert_eq!(image.hot_page_numbers, [70, 71, 30, 27, 28, 29]);
}

#[tokio::test]
async fn a_reload_lists_the_indexes_only_if_the_last_one_is_outdated() {
    let (cluster, mut reference) = (Cluster::start().await, Reference::new(1));
    let uploader = cluster.start_server(create_config()).await;
    let mut reader = cluster.start_server(create_config()).await;
    let generation = cluster.controller.issue_generation();
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    uploader.flush_database(generation, Lsn(10)).await.unwrap();
    let wait_for_subscriptions = async |count| {
        let has_count = async || cluster.count_subscriptions() == count;
        wait_until("the reader has loaded or unloaded", has_count).await;
    };
    for _ in 0..2 {
        reader.check_state(&reference, Lsn(10)).await.unwrap();
        wait_for_subscriptions(2).await;
        reader.detach_database(generation).await;
        wait_for_subscriptions(1).await;
    }
    assert_eq!(reader.store.get_counters().list_count, 1);

    // The outdated index stays, and no acceptor reports that the log was trimmed past it.
    uploader.store.set_write_fault(WriteFault::FailDeletions);
    cluster.commit_records(DATABASE, &reference.generate_records(10));
    uploader.flush_database(generation, Lsn(20)).await.unwrap();
    reader.source.acceptors.clear();
    reader.check_state(&reference, Lsn(20)).await.unwrap();
}

#[tokio::test]
async fn the_layer_of_a_flush_goes_to_the_disk_cache() {
    let (cluster, mut reference) = (Cluster::start().await, Reference::new(1));
    let server = cluster.start_server(create_config()).await;
    cluster.commit_records(DATABASE, &reference.generate_records(8000));
    let generation = cluster.controller.issue_generation();
    server.flush_database(generation, Lsn(8000)).await.unwrap();
    // The startup pages alone take a few leaves.
    wait_until("the layer is cached", async || {
        server.get_disk_size() > 2 << 20
    })
    .await;
    server.check_history(&reference, 500).await;
}
