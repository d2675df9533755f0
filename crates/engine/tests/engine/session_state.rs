//! What a session keeps between requests, and that no other session sees it.

use tenure_protocol::statement::{Execution, Output, PragmaSet, Step};
use tenure_protocol::{Lsn, SqlState};

use crate::support::*;

const COUNTERS: &str = "SELECT last_insert_rowid(), changes(), total_changes()";

#[tokio::test]
async fn counters_belong_to_the_session() {
    let fixture = Fixture::create("CREATE TABLE t(id INTEGER PRIMARY KEY)").await;
    let [mut first, mut second] = fixture.connect();
    first
        .query("INSERT INTO t VALUES (5), (6);; INSERT INTO t VALUES (7), (8), (9)")
        .await;
    assert_eq!(second.query(COUNTERS).await, ["0|0|0"]);
    assert_eq!(
        second
            .query(&format!(
                "DELETE FROM t WHERE id = 5;; CREATE TABLE u(x);; {COUNTERS}"
            ))
            .await,
        ["0|1|1"]
    );
    assert_eq!(first.query(COUNTERS).await, ["9|3|5"]);
    assert_eq!(fixture.database.get_statistics().idle_connection_count, 1);

    let [mut moved] = fixture.reopen(100).connect();
    moved.state = first.state;
    assert_eq!(
        moved
            .query("INSERT INTO u VALUES (last_insert_rowid()) RETURNING x")
            .await,
        ["9"]
    );
}

#[tokio::test]
async fn pragmas_belong_to_the_session() {
    let fixture = Fixture::create(
        "CREATE TABLE p(id INTEGER PRIMARY KEY);; CREATE TABLE c(id INTEGER REFERENCES p)",
    )
    .await;
    let [mut first, mut second] = fixture.connect();
    let orphan = "INSERT INTO c VALUES (1)";
    first
        .send_steps(vec![create_describe_step("PRAGMA foreign_keys = OFF")])
        .await;
    first
        .query("EXPLAIN QUERY PLAN PRAGMA foreign_keys = OFF")
        .await;
    first
        .expect_error(orphan, SqlState::FOREIGN_KEY_VIOLATION)
        .await;
    first
        .expect_error(
            "BEGIN;; PRAGMA foreign_keys = OFF",
            SqlState::ACTIVE_SQL_TRANSACTION,
        )
        .await;
    assert_eq!(first.state.pragmas, PragmaSet::default());

    assert_eq!(
        first
            .query(&format!(
                "PRAGMA Foreign_Keys = off;; {orphan};; PRAGMA foreign_keys"
            ))
            .await,
        ["0"]
    );
    second
        .expect_error(orphan, SqlState::FOREIGN_KEY_VIOLATION)
        .await;
    let [mut moved] = fixture.reopen(100).connect();
    moved.state = first.state;
    moved
        .query(&format!(
            "BEGIN;; {orphan};; COMMIT;; PRAGMA foreign_keys = ON"
        ))
        .await;
    assert_eq!(moved.state.pragmas, PragmaSet::default());
}

#[tokio::test]
async fn temp_objects_are_private_and_unlogged() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER);; INSERT INTO t VALUES (1)").await;
    let [mut owner, mut other] = fixture.connect();
    other.query("BEGIN IMMEDIATE").await;
    owner
        .query("SELECT x FROM t;; CREATE TABLE temp.t(x TEXT);; INSERT INTO t VALUES ('temp')")
        .await;
    assert!(owner.state.temp_objects.is_some());
    assert_eq!(owner.query("SELECT x FROM t").await, ["temp"]);
    assert_eq!(other.query("COMMIT;; SELECT x FROM t").await, ["1"]);
    assert_eq!(owner.query("DROP TABLE t;; SELECT x FROM t").await, ["1"]);
    assert_eq!(owner.state.temp_objects, None);
    assert_eq!(fixture.storage.get_head_lsn(), Lsn(2));
}

#[tokio::test]
async fn temp_id_changes_exactly_when_the_temp_database_does() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER)").await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; CREATE TEMP TABLE audit(x);; ROLLBACK")
        .await;
    assert_eq!(client.state.temp_objects, None);
    for (sql, is_changed) in [
        (
            "CREATE TEMP TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT)",
            true,
        ),
        ("INSERT INTO t VALUES (1);; SELECT * FROM audit", false),
        (
            "CREATE TEMP TRIGGER on_delete AFTER DELETE ON t BEGIN INSERT INTO audit VALUES (DEFAULT); END",
            true,
        ),
        ("DELETE FROM t", true),
        ("BEGIN;; DELETE FROM audit;; ROLLBACK", false),
        (
            "BEGIN;; DISCARD TEMP;; ROLLBACK;; SELECT * FROM audit",
            false,
        ),
        ("BEGIN;; DELETE FROM audit;; COMMIT", true),
    ] {
        let previous_id = client.state.temp_objects;
        client.query(sql).await;
        assert!(client.state.temp_objects.is_some(), "{sql}");
        assert_eq!(
            client.state.temp_objects != previous_id,
            is_changed,
            "{sql}"
        );
    }
    for discard in ["BEGIN;; DISCARD TEMP;; COMMIT", "DISCARD TEMP"] {
        client
            .query(&format!("CREATE TEMP VIEW v AS SELECT 1;; {discard}"))
            .await;
        assert_eq!(client.state.temp_objects, None);
        client
            .expect_error("SELECT * FROM v", SqlState::UNDEFINED_TABLE)
            .await;
    }
}

#[tokio::test]
async fn state_that_the_writer_lacks_is_refused() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER)").await;
    let [mut client] = fixture.connect();
    client
        .query("CREATE TEMP TABLE u(x);; BEGIN;; INSERT INTO t VALUES (1)")
        .await;
    fixture.database.abort_transaction(client.id);
    client
        .expect_error("INSERT INTO t VALUES (2)", SqlState::SERIALIZATION_FAILURE)
        .await;
    let stale_state = client.state;
    assert_eq!(
        client
            .query("INSERT INTO u VALUES (1);; SELECT count(*) FROM t")
            .await,
        ["0"]
    );
    client.state = stale_state;
    client
        .expect_error("SELECT 1", SqlState::CRASH_SHUTDOWN)
        .await;

    client.query("CREATE TEMP TABLE u(x)").await;
    fixture.database.close_session(client.id);
    client
        .expect_error("SELECT 1", SqlState::CRASH_SHUTDOWN)
        .await;
}

#[tokio::test]
async fn state_that_the_request_does_not_name_is_discarded() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER)").await;
    let [mut client] = fixture.connect();
    client
        .query("CREATE TEMP TABLE u(x);; BEGIN;; INSERT INTO t VALUES (1)")
        .await;
    client.state.transaction = None;
    assert_eq!(client.query("SELECT count(*) FROM t, u").await, ["0"]);
    assert!(!fixture.database.holds_write_lock(client.id));
    client.state.temp_objects = None;
    client
        .expect_error("SELECT * FROM u", SqlState::UNDEFINED_TABLE)
        .await;
}

#[tokio::test]
async fn changed_result_type_is_reported_on_every_connection() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER)").await;
    let [mut client, mut migration] = fixture.connect();
    client.query("CREATE TEMP TABLE private(x)").await;
    let outputs = client
        .send_steps(vec![create_describe_step("SELECT * FROM t")])
        .await
        .reply
        .outputs;
    let [Output::Description(description), Output::Done { .. }] = &*outputs else {
        panic!("{outputs:?}")
    };
    let result_types = Some(
        description
            .columns
            .iter()
            .map(|column| column.type_oid)
            .collect(),
    );
    let step = Step::Execute(Execution {
        result_types,
        ..create_execution("SELECT * FROM t")
    });

    migration
        .query("BEGIN;; ALTER TABLE t ADD COLUMN y TEXT;; SELECT * FROM t;; ROLLBACK")
        .await;
    assert_eq!(
        migration.send_steps(vec![step.clone()]).await.reply.outputs,
        [Output::Done { row_count: 0 }]
    );
    migration.query("ALTER TABLE t ADD COLUMN y TEXT").await;
    for client in [&mut client, &mut migration] {
        let error = client
            .send_steps(vec![step.clone()])
            .await
            .reply
            .error
            .unwrap();
        assert_eq!(error.routine.as_deref(), Some("RevalidateCachedQuery"));
    }
}

#[tokio::test]
async fn parameters_are_bound_by_number_and_counted() {
    let fixture = Fixture::create("CREATE TABLE t(x INTEGER, y TEXT)").await;
    let [mut client] = fixture.connect();
    let parameters = vec![Some("".into()), Some("12".into())];
    let execution = Execution {
        parameters,
        ..create_execution("INSERT INTO t VALUES ($2, $1) RETURNING x + 1, y")
    };
    assert_eq!(
        decode_rows(
            &client
                .send_steps(vec![Step::Execute(execution)])
                .await
                .reply
                .outputs
        ),
        ["13|"]
    );
    client
        .expect_error("SELECT $1", SqlState::PROTOCOL_VIOLATION)
        .await;
}
