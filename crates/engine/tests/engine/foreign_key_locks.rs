//! Concurrent writes of parents and children leave no orphan at any isolation level, and wait as in PostgreSQL.

use crate::support::*;

const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const REMOVALS: [&str; 3] = [
    "DELETE FROM p WHERE k = 1",
    "UPDATE p SET k = 9 WHERE k = 1",
    "INSERT INTO p VALUES (1, 1, 0) ON CONFLICT (k) DO UPDATE SET k = 9",
];
const INSERT_CHILD: &str = "INSERT INTO c VALUES (1, 1)";

/// Returns a schema for each way in which a parent's key can be stored. `c (k)` has no index.
fn list_setups(clause: &str) -> [String; 5] {
    [
        "(k integer PRIMARY KEY, id int, n int)",
        "(k int UNIQUE, id integer PRIMARY KEY, n int)",
        "(k numeric(4) NOT NULL UNIQUE, id int, n int)",
        "(k int PRIMARY KEY, id int, n int) WITHOUT ROWID",
        "(k int UNIQUE, id int PRIMARY KEY, n int) WITHOUT ROWID",
    ]
    .map(|parent| {
        format!(
            "CREATE TABLE p {parent};; CREATE TABLE c (id integer PRIMARY KEY, k int DEFAULT 2 REFERENCES p (k) {clause});;
             INSERT INTO p VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0);; INSERT INTO c VALUES (3, 3);; CREATE TABLE unrelated (n int)"
        )
    })
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_a_parent_waits_for_its_new_child() {
    for (action, children) in [
        ("NO ACTION", None),
        ("RESTRICT", None),
        ("CASCADE", Some(["ok", "9"])),
        ("SET NULL", Some(["0"; 2])),
        ("SET DEFAULT", Some(["2"; 2])),
    ] {
        for setup in list_setups(&format!("ON DELETE {action} ON UPDATE {action}")) {
            for (index, removal) in REMOVALS.into_iter().enumerate() {
                let outcome = children.map_or("23503", |_| "ok / 40001 / ok");
                let child = children.map_or("1", |it| it[index.min(1)]);
                let script = format!(
                    "a: BEGIN;; {INSERT_CHILD}
                     b: BEGIN;; {removal} -> waits
                     a: ROLLBACK
                     b:
                     b: ROLLBACK
                     a: BEGIN;; {INSERT_CHILD}
                     b: BEGIN;; {removal};; COMMIT -> waits
                     a: COMMIT
                     b: -> {outcome}
                     a: SELECT coalesce(k, 0) FROM c WHERE id = 1 -> {child} / 1 / {child}"
                );
                run_schedule(&setup, &script).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_child_waits_for_the_removal_of_its_parent() {
    for setup in list_setups("ON DELETE CASCADE") {
        for removal in REMOVALS {
            for write in [INSERT_CHILD, "UPDATE c SET k = 1"] {
                let script = format!(
                    "a: BEGIN;; {removal}
                     b: BEGIN;; {write} -> waits
                     a: ROLLBACK
                     b:
                     b: ROLLBACK
                     a: BEGIN;; {removal}
                     b: BEGIN;; {write} -> waits
                     c: INSERT INTO c VALUES (2, 1) -> waits
                     a: COMMIT
                     b: -> 23503 / 40001 / 23503
                     c: -> 23503"
                );
                run_schedule(&setup, &script).await;
            }
        }
    }
}

/// The other transaction has committed and released its locks, and may have taken none.
#[tokio::test(start_paused = true)]
async fn an_old_snapshot_hides_neither_a_child_nor_a_removal() {
    for setup in list_setups("ON DELETE CASCADE ON UPDATE SET NULL") {
        for transaction in [
            "{}",
            "BEGIN;; {};; COMMIT",
            "BEGIN IMMEDIATE;; {};; COMMIT",
            "BEGIN;; {};; CREATE TABLE other (n int);; COMMIT",
            "BEGIN;; CREATE TABLE other (n int);; {};; COMMIT",
            "BEGIN;; PRAGMA defer_foreign_keys = ON;; {};; COMMIT",
            "BEGIN;; {};; SAVEPOINT s;; INSERT INTO c SELECT 7, k FROM p WHERE k = 1;; ROLLBACK TO s;; COMMIT",
        ] {
            for removal in REMOVALS {
                for (first, second, outcome) in [
                    (INSERT_CHILD, removal, "ok / 40001 / ok"),
                    (removal, INSERT_CHILD, "23503 / 40001 / 23503"),
                ] {
                    let script = format!(
                        "a: BEGIN;; TABLE unrelated
                         b: {}
                         a: {second};; COMMIT -> {outcome}",
                        transaction.replace("{}", first)
                    );
                    run_schedule(&setup, &script).await;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_writes_pages_waits_for_the_same_locks() {
    for setup in list_setups("") {
        for removal in REMOVALS {
            for (first, second) in [(INSERT_CHILD, removal), (removal, INSERT_CHILD)] {
                let script = format!(
                    "a: BEGIN;; {first}
                     b: BEGIN;; CREATE TABLE other (n int)
                     b: {second} -> waits
                     a: ROLLBACK
                     b:
                     b: COMMIT"
                );
                run_schedule(&setup, &script).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_keeps_the_key_does_not_conflict_with_a_child() {
    for setup in list_setups("") {
        for update in [
            "UPDATE p SET n = n + 1 WHERE k = 1",
            "UPDATE p SET k = 1, id = 1, n = n + 1 WHERE k = 1",
            "INSERT INTO p VALUES (1, 1, 0) ON CONFLICT (k) DO UPDATE SET k = excluded.k, n = p.n + 1",
        ] {
            let script = format!(
                "a: BEGIN;; {INSERT_CHILD}
                 b: {update}
                 b: BEGIN;; {update}
                 a: INSERT INTO c VALUES (2, 1);; COMMIT
                 b: {update};; COMMIT
                 a: SELECT n FROM p WHERE k = 1 -> 3"
            );
            run_schedule(&setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn locking_clauses_meet_the_lock_of_a_child_and_of_a_key_change() {
    for setup in list_setups("") {
        let script = format!(
            "a: BEGIN;; SELECT n FROM p WHERE k = 1 FOR NO KEY UPDATE -> 0
             b: BEGIN;; {INSERT_CHILD}
             a: SELECT n FROM p WHERE k = 1 FOR UPDATE -> waits
             b: ROLLBACK
             a: -> 0
             b: {INSERT_CHILD} -> waits
             a: COMMIT;; BEGIN;; SELECT n FROM p WHERE k = 2 FOR KEY SHARE -> 0
             b:
             b: UPDATE p SET k = 9 WHERE k = 2 -> waits
             a: COMMIT
             b:"
        );
        run_schedule(&setup, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_search_for_children_does_not_conflict_with_those_of_other_parents() {
    for setup in ["", "ON DELETE CASCADE ON UPDATE CASCADE", DEFERRED]
        .map(list_setups)
        .as_flattened()
    {
        for removal in REMOVALS {
            let script = format!(
                "a: BEGIN;; {removal}
                 b: INSERT INTO c VALUES (2, 2);; DELETE FROM c WHERE id = 3
                 a: COMMIT"
            );
            run_schedule(setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_waits_for_the_deletion_of_the_last_child() {
    for setup in list_setups("") {
        let script = "
            a: BEGIN;; DELETE FROM c
            b: DELETE FROM p -> waits
            a: ROLLBACK
            b: -> 23503
            a: BEGIN;; DELETE FROM c
            b: BEGIN;; DELETE FROM p;; COMMIT -> waits
            a: COMMIT
            b:";
        run_schedule(&setup, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_that_has_left_since_the_snapshot_protects_no_parent() {
    for setup in list_setups("") {
        let script = "
            a: BEGIN;; SELECT count(*) FROM c -> 1
            b: UPDATE c SET k = 2
            a: DELETE FROM p WHERE k = 3
            a: DELETE FROM p WHERE k = 2 -> 23503";
        run_schedule(&setup, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_violation_is_a_serializable_read() {
    for setup in list_setups("") {
        for (violation, repair) in [
            ("DELETE FROM p WHERE k = 3", "UPDATE c SET k = NULL"),
            ("INSERT INTO c VALUES (4, 4)", "INSERT INTO p VALUES (4, 4)"),
        ] {
            let script = format!(
                "a: BEGIN;; {INSERT_CHILD};; SAVEPOINT s;; {violation} -> 23503
                 a: ROLLBACK TO s
                 b: {repair}
                 a: COMMIT -> ok / ok / 40001"
            );
            run_schedule(&setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_that_is_newer_than_the_snapshot_protects_its_parent_under_a_deferred_key() {
    for setup in list_setups(DEFERRED) {
        for removal in REMOVALS {
            let script = format!(
                "a: BEGIN;; SELECT k FROM p WHERE k = 2 -> 2
                 b: {INSERT_CHILD}
                 a: {removal};; COMMIT -> 23503 / 40001 / 23503"
            );
            run_schedule(&setup, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deferred_check_sees_what_others_have_committed() {
    for setup in list_setups(DEFERRED) {
        for (write, other_write, outcome) in [
            (
                "INSERT INTO c VALUES (4, 4)",
                "INSERT INTO p VALUES (4, 4)",
                "ok / 23503 / ok",
            ),
            ("DELETE FROM p WHERE k = 3", "DELETE FROM c", "ok"),
            (INSERT_CHILD, REMOVALS[0], "23503 / 40001 / 23503"),
        ] {
            let script = format!(
                "a: BEGIN;; {write}
                 b: {other_write}
                 a: COMMIT -> {outcome}"
            );
            run_schedule(&setup, &script).await;
        }
        let script = format!(
            "a: BEGIN;; {INSERT_CHILD}
             b: BEGIN;; DELETE FROM p WHERE k = 1
             a: COMMIT -> waits
             b: COMMIT
             a: -> 23503 / 40001 / 23503"
        );
        run_schedule(&setup, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_a_savepoint_repeats_the_checks_whose_locks_it_releases() {
    for setup in list_setups(DEFERRED) {
        let script = format!(
            "a: BEGIN;; {INSERT_CHILD};; SAVEPOINT s;; SET CONSTRAINTS ALL IMMEDIATE
             b: DELETE FROM p WHERE k = 1 -> waits
             a: ROLLBACK TO s
             b:
             a: COMMIT -> 23503 / 40001 / 40001"
        );
        run_schedule(&setup, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_under_a_cascade_repeats_none_of_its_effects() {
    let setup = "CREATE TABLE p (k int PRIMARY KEY);; CREATE TABLE c (k int PRIMARY KEY REFERENCES p ON DELETE CASCADE);;
        CREATE TABLE g (k int REFERENCES c ON DELETE CASCADE, n int);; CREATE TABLE counter (n int, note text);; CREATE VIRTUAL TABLE words USING fts5 (body);;
        CREATE TRIGGER count_rows AFTER DELETE ON g BEGIN UPDATE counter SET n = n + 1; INSERT INTO words VALUES ('deleted'); END;;
        INSERT INTO p VALUES (1), (2);; INSERT INTO c VALUES (1), (2);; INSERT INTO g VALUES (1), (2);; INSERT INTO counter VALUES (0)";
    for (write, count) in [
        ("UPDATE g SET n = 1 WHERE k = 2", 2),
        ("INSERT INTO g VALUES (2)", 3),
        ("UPDATE g SET k = NULL WHERE k = 2", 1),
        ("UPDATE counter SET note = 'a'", 2),
        ("INSERT INTO words VALUES ('other')", 2),
    ] {
        // A child that has left its parent conflicts with nothing.
        let (outcome, counts) = match count {
            1 => ("ok", "1|1"),
            _ => ("40001", "0|0"),
        };
        let script = format!(
            "a: BEGIN;; {write}
             b: BEGIN;; DELETE FROM p;; COMMIT -> waits
             a: COMMIT
             b: -> ok / {outcome} / ok
             a: SELECT n, (SELECT count(*) FROM words('deleted')) FROM counter -> {count}|{count} / {counts} / {count}|{count}"
        );
        run_schedule(setup, &script).await;
    }
}
