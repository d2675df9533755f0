//! A serializable transaction validates what a foreign key's check has shown, once no lock stands for that.

use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const PARENTS: [&str; 3] = [
    "parent(id int PRIMARY KEY, name text)",
    "parent(id int PRIMARY KEY, name text) WITHOUT ROWID",
    "parent(id int UNIQUE, name text)",
];
const INSERT_CHILD: &str = "INSERT INTO child VALUES (1)";
const DELETE_PARENT: &str = "DELETE FROM parent WHERE id = 1";
const CHANGE_KEY: &str = "UPDATE parent SET id = 2 WHERE id = 1";

/// Returns whether a transaction commits that has run `trial`, if another one has since committed `write`.
async fn can_commit_after(parent: &str, trial: &str, write: &str, has_handoff: bool) -> bool {
    let fixture = Fixture::create(&format!(
        "CREATE TABLE {parent};; CREATE TABLE child(parent_id int REFERENCES parent(id));;
        CREATE TABLE note(x int);; INSERT INTO parent VALUES (1, 'a'), (5, 'b')"
    ))
    .await;
    (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
    let [mut client, mut other] = fixture.connect();
    let (trial, end) = trial.rsplit_once(";;").unwrap();
    client
        .query(&format!("BEGIN;; SAVEPOINT a;; {trial}"))
        .await;
    if has_handoff {
        hand_off(&fixture, [&mut client, &mut other]);
    }
    client.query(end).await;
    other.query(write).await;
    let result = client
        .try_query("INSERT INTO note VALUES (1);; COMMIT")
        .await;
    (result.map_err(|error| assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE))).is_ok()
}

#[tokio::test]
async fn undone_check_conflicts_with_a_write_that_changes_its_outcome() {
    for parent in PARENTS {
        for (trial, write) in [
            (INSERT_CHILD, DELETE_PARENT),
            (INSERT_CHILD, CHANGE_KEY),
            (DELETE_PARENT, INSERT_CHILD),
            (CHANGE_KEY, INSERT_CHILD),
        ] {
            for has_handoff in [false, true] {
                let trial = format!("SAVEPOINT b;; {trial};; RELEASE b;; ROLLBACK TO a");
                let has_committed = can_commit_after(parent, &trial, write, has_handoff).await;
                assert!(!has_committed, "{parent}; {trial}; {write}; {has_handoff}");
            }
        }
    }
}

#[tokio::test]
async fn check_conflicts_with_no_other_write() {
    for parent in PARENTS {
        for (trial, write) in [
            (
                format!("{INSERT_CHILD};; ROLLBACK TO a"),
                "UPDATE parent SET name = 'c'",
            ),
            (
                format!("{DELETE_PARENT};; RELEASE a"),
                "INSERT INTO child VALUES (5)",
            ),
            (
                format!("{DELETE_PARENT};; SAVEPOINT b;; ROLLBACK TO b"),
                "INSERT INTO child VALUES (5)",
            ),
            (
                format!("{DELETE_PARENT};; ROLLBACK TO a"),
                "INSERT INTO child VALUES (5)",
            ),
            (
                format!("{CHANGE_KEY};; ROLLBACK TO a"),
                "INSERT INTO child VALUES (5), (NULL)",
            ),
        ] {
            for has_handoff in [false, true] {
                assert!(
                    can_commit_after(parent, &trial, write, has_handoff).await,
                    "{parent}; {trial}; {write}; {has_handoff}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn undone_delete_delays_only_the_children_of_its_parent() {
    // The key of the deleted parent, an equal value, and another parent's key.
    for (types, [key, equal_key, other_key]) in [
        (["int", "bigint"], ["1", "1", "2"]),
        (["bigint", "int"], ["1", "1", "2"]),
        (["text", "varchar(9)"], ["'1'", "'1'", "'01'"]),
        (["float8", "int"], ["1.0", "1", "2"]),
        (["numeric", "numeric"], ["1.0", "1.00", "2"]),
        (["text COLLATE NOCASE", "text"], ["'a'", "'A'", "'b'"]),
    ] {
        for action in ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"] {
            for has_handoff in [false, true] {
                let ([parent_type, child_type], case) =
                    (types, format!("{types:?}; {action}; {has_handoff}"));
                let fixture = Fixture::create(&format!(
                    "CREATE TABLE parent (id {parent_type} PRIMARY KEY);; INSERT INTO parent VALUES ({key}), ({other_key});;
                    CREATE TABLE child (n int, id {child_type} REFERENCES parent ON DELETE {action});; CREATE TABLE note (x int)"
                ))
                .await;
                let [mut client, mut other] = fixture.connect();
                other.timeouts.lock_ms = 1000;
                let trial = format!(
                    "BEGIN;; INSERT INTO note VALUES (1);; SAVEPOINT a;; DELETE FROM parent WHERE id = {key}"
                );
                client.query(&trial).await;
                if has_handoff {
                    hand_off(&fixture, [&mut client, &mut other]);
                }
                client.query("ROLLBACK TO a").await;
                let insert = |key| format!("INSERT INTO child VALUES (0, {key})");
                assert_eq!(
                    other.query_outcome(&insert(equal_key)).await,
                    "55P03",
                    "{case}"
                );
                // A filter compares only values that are stored in one form.
                if key == equal_key {
                    assert_eq!(
                        other.query_outcome(&insert(other_key)).await,
                        "ok",
                        "{case}"
                    );
                }
                assert_eq!(client.query_outcome("COMMIT").await, "ok", "{case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn handoff_does_not_validate_a_check_whose_lock_stays() {
    let fixture = Fixture::create(
        "CREATE TABLE parent (id numeric PRIMARY KEY);; INSERT INTO parent VALUES (1), (5);;
        CREATE TABLE child (id numeric REFERENCES parent)",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    (client.query(&format!(
        "BEGIN;; SAVEPOINT a;; {DELETE_PARENT};; SAVEPOINT b"
    )))
    .await;
    hand_off(&fixture, [&mut client, &mut other]);
    other.query("INSERT INTO child VALUES (5)").await;
    client.query("ROLLBACK TO b;; RELEASE a;; COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn routine_that_raises_the_state_of_a_lock_keeps_its_reads() {
    let setup = "CREATE TABLE lease AS SELECT 1 AS id;; CREATE TABLE waiter (id int);;
        CREATE FUNCTION check_lease(code text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (TABLE lease) THEN RAISE 'busy' USING ERRCODE = code; END IF; END $$";
    for state in ["55P03", "40P01"] {
        let script = format!(
            "a: BEGIN;; SAVEPOINT s;; SELECT check_lease('{state}') -> {state}
            a: ROLLBACK TO s
            b: DELETE FROM lease WHERE NOT EXISTS (TABLE waiter)
            a: INSERT INTO waiter VALUES (1);; COMMIT -> ok / ok / 40001"
        );
        run_schedule(setup, &script).await;
    }
}
