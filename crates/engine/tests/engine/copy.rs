//! `COPY FROM`, whose execution carries many rows.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::poll;
use tenure_engine::DatabaseConfig;
use tenure_protocol::SqlState;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::{Execution, Step};
use tenure_sql::pack_row;

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT)";

fn pack_rows(ids: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let mut rows = Vec::new();
    for id in ids {
        let name = (id % 2 == 0).then(|| Bytes::from(format!("name {id}")));
        pack_row(id.into(), &[Some(id.to_string().into()), name], &mut rows);
    }
    rows
}

async fn copy_rows(client: &mut Client, rows: Vec<u8>) -> Option<SqlState> {
    let step = Step::Execute(Execution {
        parameters: vec![Some(rows.into())],
        ..create_execution("COPY t FROM STDIN")
    });
    let reply = client.send_steps(vec![step]).await.reply;
    reply.error.map(|error| error.state)
}

#[tokio::test]
async fn small_and_large_batches_commit_beside_another_writer() {
    for count in [1, 10, 5000] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client, mut other] = fixture.connect();
        client.query("BEGIN").await;
        other.query("INSERT INTO t VALUES (0, 'other')").await;
        assert_eq!(copy_rows(&mut client, pack_rows(1..=count)).await, None);
        assert_eq!(other.query("SELECT count(*) FROM t").await, ["1"]);
        client.query("COMMIT").await;
        let sql = "SELECT count(*), count(name), sum((name = 'name ' || id)::int) FROM t";
        let expected = format!("{}|{}|{}", count + 1, count / 2 + 1, count / 2);
        assert_eq!(other.query(sql).await, [expected]);
    }
}

#[tokio::test]
async fn failed_batch_is_undone_by_its_savepoint() {
    let mut truncated_rows = pack_rows([2, 4]);
    truncated_rows.pop();
    for (rows, expected_state) in [
        (pack_rows([2, 3, 1, 4]), SqlState::UNIQUE_VIOLATION),
        (truncated_rows, SqlState::PROTOCOL_VIOLATION),
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client] = fixture.connect();
        (client.query("BEGIN;; INSERT INTO t VALUES (1, 'a');; SAVEPOINT s")).await;
        assert_eq!(copy_rows(&mut client, rows).await, Some(expected_state));
        let sql = "ROLLBACK TO s;; COMMIT;; SELECT * FROM t";
        assert_eq!(client.query(sql).await, ["1|a"]);
    }
}

/// The errors of a `COPY` name its line, which must not hide that a freeze caused them.
#[tokio::test]
async fn freeze_suspends_a_batch_in_the_middle_of_a_row() {
    let schema = format!("{};; {SCHEMA}", format_filled_table("padding", 1000));
    let config = DatabaseConfig {
        cache_size_bytes: 100 * PAGE_SIZE,
        // A preempted thread would otherwise make the batch postpone the freeze.
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(Fixture::create(&schema).await.storage.replay(), config);
    let [mut client] = fixture.connect();
    // With session state, a write waits for a page inside SQLite.
    client.query("CREATE TEMP TABLE scratch(n)").await;
    assert_eq!(copy_rows(&mut client, Vec::new()).await, None);
    // The first row waits for the table's page, which is too far from the schema to be read ahead.
    fixture.storage.are_fetches_paused.send_replace(true);
    {
        let mut request = pin!(copy_rows(&mut client, pack_rows([1, 2])));
        assert!(poll!(request.as_mut()).is_pending());
        fixture.database.try_freeze().unwrap();
        assert_eq!(request.await, None);
    }
    fixture.storage.are_fetches_paused.send_replace(false);
    fixture.database.thaw();
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn batches_share_the_buffer_limit_of_one_statement() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN").await;
    for start in (0..70_000).step_by(10_000) {
        let rows = pack_rows(start..start + 10_000);
        assert_eq!(copy_rows(&mut client, rows).await, None);
    }
    assert!(fixture.database.holds_write_lock(client.id));
}

#[tokio::test]
async fn events_that_a_sqlite_trigger_causes_keep_their_operation() {
    let setup = "CREATE TABLE source (id int);; CREATE TABLE target (id int);; INSERT INTO target VALUES (1), (2);;
        CREATE TABLE log (entry text);;
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO log VALUES (concat_ws(' ', TG_LEVEL, TG_OP, OLD.id, NEW.id)); RETURN NULL;
        END $$;;
        CREATE TRIGGER log_row AFTER INSERT OR UPDATE OR DELETE ON target FOR EACH ROW EXECUTE FUNCTION log_event();;
        CREATE TRIGGER log_statement AFTER INSERT OR UPDATE OR DELETE ON target EXECUTE FUNCTION log_event()";
    for write in [
        "DELETE FROM target WHERE id = NEW.id",
        "UPDATE target SET id = -id WHERE id = NEW.id",
        "INSERT INTO target VALUES (NEW.id)",
    ] {
        let mut logs = Vec::new();
        for load in [
            "INSERT INTO source VALUES (1), (2)",
            "COPY source FROM STDIN 1 2",
        ] {
            let [mut client] = Fixture::create(setup).await.connect();
            client
                .query(&format!(
                    "CREATE TRIGGER write_target AFTER INSERT ON source BEGIN {write}; END;; {load}"
                ))
                .await;
            logs.push(
                client
                    .query("SELECT DISTINCT entry FROM log ORDER BY entry")
                    .await,
            );
        }
        assert_eq!(logs[0].len(), 3, "{write}: {logs:?}");
        assert_eq!(logs[0], logs[1], "{write}");
    }
}
