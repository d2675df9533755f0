//! More sessions than the pool has connections, and more commits than the commit index keeps.

use std::cell::Cell;
use std::pin::pin;

use futures::future::join_all;
use tenure_engine::{DatabaseConfig, NodeMemory};
use tenure_protocol::SqlState;

use crate::support::*;

const LONG_QUERY: &str = "SELECT count(*) FROM item AS a, item AS b WHERE a.id < b.id";
const SESSION_COUNT: u64 = 40;

fn create_clients(fixture: &Fixture) -> Vec<Client> {
    Vec::from_iter((1..=SESSION_COUNT).map(|index| Client::new(&fixture.database, index)))
}

/// The paused clock keeps a slow machine from expiring the running statement's admission.
#[tokio::test(start_paused = true)]
async fn long_statements_finish_one_after_another_on_one_connection() {
    let fixture = Fixture::create(&format_filled_table("item", 300)).await;
    let (mut clients, finished_count) = (create_clients(&fixture), &Cell::new(0));
    let [mut short_client] = [Client::new(&fixture.database, 0)];
    short_client.query(LONG_QUERY).await;
    let run_long_query = async |client: &mut Client| {
        assert_eq!(client.query(LONG_QUERY).await, ["44850"]);
        finished_count.replace(finished_count.get() + 1)
    };
    let run_short_query = async {
        short_client
            .query("SELECT value FROM item WHERE id = 1")
            .await;
        finished_count.get()
    };
    let (ranks, preceding_count) = futures::join!(
        join_all(clients.iter_mut().map(run_long_query)),
        run_short_query
    );
    assert_eq!(ranks.len() as u64, SESSION_COUNT);
    assert!(preceding_count < SESSION_COUNT / 2, "{preceding_count}");
    let connection_count = fixture.database.get_statistics().idle_connection_count;
    assert!(connection_count <= 6, "{connection_count} connections");
}

#[tokio::test]
async fn running_commit_restarts_only_the_queries_that_read_its_rows() {
    let fixture = Fixture::create(&format_filled_table("item", 300)).await;
    let [mut committer, mut unrelated, mut reader] = fixture.connect();
    for (id, client) in (1..).zip([&mut committer, &mut unrelated, &mut reader]) {
        let sql = format!("BEGIN;; UPDATE item SET value = 1 WHERE id = {id}");
        client.query(&sql).await;
    }
    fixture.database.set_yields_always(true);
    let mut commit = pin!(committer.query("COMMIT"));
    assert!(futures::poll!(&mut commit).is_pending());
    fixture.database.set_yields_always(false);

    let restart_count = fixture.database.get_statistics().restart_count;
    let mut query = pin!(unrelated.query("SELECT sum(value) FROM item WHERE id > 100"));
    let rows = tokio::time::timeout(std::time::Duration::from_secs(20), &mut query).await;
    assert_eq!(rows.expect("the query waits for the commit"), ["0"]);
    assert_eq!(
        fixture.database.get_statistics().restart_count,
        restart_count
    );
    let mut query = pin!(reader.query("SELECT value FROM item WHERE id = 1"));
    assert_blocked(query.as_mut()).await;
    commit.await;
    assert_eq!(query.await, ["1"]);
}

#[tokio::test]
async fn transaction_that_reads_only_its_own_rows_outlasts_the_commit_index() {
    const MAX_SIZE: usize = 16 << 20;
    static MEMORY: NodeMemory = NodeMemory::new(MAX_SIZE, MAX_SIZE);
    let config = DatabaseConfig {
        node_memory: &MEMORY,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create_with_config(config, &format_filled_table("item", 3)).await;
    let [mut writer, mut reader, mut other] = fixture.connect();
    let update = "UPDATE item SET value = value + 1 WHERE id = 1 RETURNING value";
    writer.query(&format!("BEGIN;; {update}")).await;
    reader
        .query("BEGIN;; SELECT value FROM item WHERE id = 2")
        .await;
    other.query("UPDATE item SET value = 1 WHERE id = 2").await;
    for _ in 0..6000 {
        (other.query("UPDATE item SET value = value + 1 WHERE id = 3")).await;
    }
    assert_eq!(writer.query(&format!("{update};; COMMIT")).await, ["2"]);
    let sql = "UPDATE item SET value = 5 WHERE id = 2";
    reader
        .expect_error(sql, SqlState::SERIALIZATION_FAILURE)
        .await;
}
