//! No exception handler catches an error of Tenure's own. `tests/postgres/handlers.rs` has those of single statements.

use std::pin::pin;

use tenure_protocol::SqlState;

use crate::support::*;

fn format_function(body: &str, condition: &str) -> String {
    format!(
        "CREATE FUNCTION run_body() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            {body}; RETURN 'finished';
        EXCEPTION WHEN {condition} THEN RETURN 'caught'; END $$"
    )
}

#[tokio::test]
async fn refusal_reaches_the_client_through_every_handler() {
    for condition in ["OTHERS", "feature_not_supported"] {
        let inner_block =
            format!("BEGIN SET lock_timeout = 1; EXCEPTION WHEN {condition} THEN END");
        let fixture = Fixture::create(&format_function(&inner_block, condition)).await;
        let [mut client] = fixture.connect();
        let sql = format!("DO $$ BEGIN PERFORM run_body(); EXCEPTION WHEN {condition} THEN END $$");
        client
            .expect_error(&sql, SqlState::FEATURE_NOT_SUPPORTED)
            .await;
    }
}

#[tokio::test]
async fn raised_error_keeps_its_origin_through_a_calling_statement() {
    let function = format_function("RAISE feature_not_supported", "division_by_zero");
    let fixture = Fixture::create(&format!("CREATE TABLE t (value text);; {function}")).await;
    let [mut client] = fixture.connect();
    for call in [
        "PERFORM run_body()",
        "PERFORM * FROM run_body()",
        "INSERT INTO t VALUES (run_body())",
    ] {
        let sql = format!(
            "DO $$ BEGIN {call}; EXCEPTION WHEN OTHERS THEN INSERT INTO t VALUES (SQLSTATE); END $$"
        );
        client.query(&sql).await;
    }
    assert_eq!(client.query("SELECT * FROM t").await, ["0A000"; 3]);
}

#[tokio::test]
async fn nextval_waits_for_a_restart_inside_a_block() {
    let function = format_function("INSERT INTO t VALUES (nextval('t_id_seq'))", "OTHERS");
    let fixture = Fixture::create(&format!(
        "CREATE TABLE t (id serial PRIMARY KEY);; {function}"
    ))
    .await;
    let [mut client, mut holder] = fixture.connect();
    holder
        .query("BEGIN;; ALTER SEQUENCE t_id_seq RESTART 100")
        .await;
    let mut call = pin!(client.query("SELECT run_body();; SELECT id FROM t"));
    assert_blocked(call.as_mut()).await;
    holder.query("COMMIT").await;
    assert_eq!(call.await, ["finished", "100"]);
}

#[tokio::test(start_paused = true)]
async fn handler_catches_a_key_violation_only_if_the_child_still_exists() {
    let function = format_function("DELETE FROM parent WHERE id = 1", "foreign_key_violation");
    let setup = format!(
        "CREATE TABLE parent (id int PRIMARY KEY);; INSERT INTO parent VALUES (1), (2);;
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent, value int);;
        INSERT INTO child VALUES (1, 1, 0);; {function}"
    );
    // A serializable transaction can precede the update.
    for (assignment, outcomes) in [
        ("parent_id = 2", "finished / finished / caught"),
        ("value = 1", "caught / 40001 / caught"),
    ] {
        let script = format!(
            "a: BEGIN;; SELECT count(*) FROM parent -> 2
            b: UPDATE child SET {assignment}
            a: SELECT run_body() -> {outcomes}"
        );
        run_schedule(&setup, &script).await;
    }
}

#[tokio::test]
async fn handler_catches_nowait_but_no_lock_timeout() {
    // After a time slice of work, a statement waits inside its attempt.
    let long_wait = "FOR i IN 1..20000 LOOP PERFORM i; END LOOP; UPDATE t SET id = 2";
    for (body, expected) in [
        (
            "PERFORM 1 FROM t FOR UPDATE NOWAIT",
            Ok(vec!["caught".to_owned()]),
        ),
        ("UPDATE t SET id = 2", Err(SqlState::LOCK_NOT_AVAILABLE)),
        (long_wait, Err(SqlState::LOCK_NOT_AVAILABLE)),
    ] {
        let function = format_function(body, "lock_not_available");
        let fixture = Fixture::create(&format!(
            "CREATE TABLE t (id int);; INSERT INTO t VALUES (1);; {function}"
        ))
        .await;
        let [mut client, mut holder] = fixture.connect();
        holder.query("BEGIN;; DELETE FROM t").await;
        client.timeouts.lock_ms = 10;
        let result = client.try_query("SELECT run_body()").await;
        assert_eq!(result.map_err(|it| it.state), expected, "{body}");
    }
}

#[tokio::test]
async fn no_handler_catches_the_null_of_an_outer_join_in_a_new_table() {
    let body = "CREATE TABLE copies AS SELECT other.code FROM items LEFT JOIN items other ON false";
    let function = format_function(body, "OTHERS");
    let fixture = Fixture::create(&format!(
        "CREATE DOMAIN code AS text NOT NULL;; CREATE TABLE items (code code);;
        INSERT INTO items VALUES ('a');; {function}"
    ))
    .await;
    let [mut client] = fixture.connect();
    client
        .expect_error("SELECT run_body()", SqlState::NOT_NULL_VIOLATION)
        .await;
}
