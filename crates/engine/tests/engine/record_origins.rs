//! A record names the sessions whose transactions it commits, and only those.
//!
//! [`MemoryStorage`] also rejects a record of unknown origin in every other test.

use tenure_protocol::outcome::RecordOrigin::{self, Commit, FailedStatement, Internal};
use tenure_protocol::statement::{Request, Step};
use tenure_protocol::{SessionId, SqlState};

use crate::index_changes::{CREATE_INDEX, create_fixture};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, value INT);; CREATE SEQUENCE numbers;;\
    INSERT INTO t VALUES (1, 0)";

async fn list_origins(fixture: &Fixture, client: &mut Client, sql: &str) -> Vec<RecordOrigin> {
    fixture.storage.origins.take();
    client.query(sql).await;
    fixture.storage.origins.take()
}

#[tokio::test]
async fn each_commit_names_its_session_once() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    for (sql, commit_count) in [
        ("INSERT INTO t VALUES (2, 0)", 1),
        ("BEGIN;; INSERT INTO t VALUES (3, 0);; COMMIT", 1),
        ("BEGIN IMMEDIATE;; DELETE FROM t WHERE id = 3;; COMMIT", 1),
        ("UPDATE t SET value = 1;; UPDATE t SET value = 2", 2),
        ("CREATE TABLE other(x INT)", 1),
        ("VACUUM", 1),
        ("NOTIFY jobs", 1),
        ("BEGIN;; UPDATE t SET value = 3;; NOTIFY jobs;; COMMIT", 1),
        ("BEGIN;; UPDATE t SET value = 3;; NOTIFY jobs;; COMMIT", 1),
        ("UPDATE t SET value = 3;; SELECT nextval('numbers')", 0),
        (
            "BEGIN;; INSERT INTO t VALUES (nextval('numbers') + 9, 0);; ROLLBACK",
            0,
        ),
    ] {
        let mut origins = list_origins(&fixture, &mut client, sql).await;
        origins.retain(|origin| *origin != Internal);
        assert_eq!(
            origins,
            vec![Commit(vec![client.id]); commit_count],
            "{sql}"
        );
    }
}

#[tokio::test]
async fn failed_statement_that_keeps_rows_is_no_commit_of_its_session() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    fixture.storage.origins.take();
    let sql = "INSERT OR FAIL INTO t VALUES (2, 0), (1, 0)";
    client.expect_error(sql, SqlState::UNIQUE_VIOLATION).await;
    assert_eq!(fixture.storage.origins.take(), [FailedStatement]);
}

#[tokio::test]
async fn only_the_last_record_of_an_index_build_or_a_staged_commit_names_its_session() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    for sql in [CREATE_INDEX, "UPDATE t SET label = repeat(md5(label), 9)"] {
        let mut origins = list_origins(&fixture, &mut client, sql).await;
        assert_eq!(origins.pop(), Some(Commit(vec![client.id])), "{sql}");
        origins.dedup();
        assert_eq!(origins, [Internal], "{sql}");
    }
}

#[tokio::test]
async fn batch_names_the_sessions_that_it_commits() {
    let fixture = Fixture::create(SCHEMA).await;
    let mut requests: Vec<(SessionId, Request)> = Vec::new();
    for (id, mut client) in (2..).zip(fixture.connect::<3>()) {
        (client.query(&format!("BEGIN;; INSERT INTO t VALUES ({id}, 0)"))).await;
        let request = Request {
            state: client.state,
            timeouts: client.timeouts,
            steps: vec![if id == 3 {
                Step::Rollback
            } else {
                Step::Commit
            }],
        };
        requests.push((client.id, request));
    }
    fixture.storage.origins.take();
    fixture.database.execute_batch(&requests);
    let expected = Commit(vec![requests[0].0, requests[2].0]);
    assert_eq!(fixture.storage.origins.take(), [expected]);
}
