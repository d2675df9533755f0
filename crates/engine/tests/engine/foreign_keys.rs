//! Neither an existing orphan, nor a later write or schema change, hides a new violation of a foreign key.

use tenure_protocol::SqlState;

use crate::support::*;

const VIOLATION: Option<SqlState> = Some(SqlState::FOREIGN_KEY_VIOLATION);
const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const ROWS: &str = "INSERT INTO t (id, parent) VALUES (1, NULL), (2, 1), (3, 90)";

/// Each makes row 3 of `t` an orphan. `clause` follows the foreign key.
fn list_setups(clause: &str) -> Vec<String> {
    let insert_unchecked = |table: &str| {
        format!("{table};; PRAGMA foreign_keys = OFF;; {ROWS};; PRAGMA foreign_keys = ON")
    };
    let add_not_valid = |table: &str| {
        format!(
            "{table};; {ROWS};; ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t {clause} NOT VALID"
        )
    };
    let body = format!("t (id int PRIMARY KEY, parent int REFERENCES t {clause})");
    vec![
        insert_unchecked(&format!("CREATE TABLE {body}")),
        insert_unchecked(&format!("CREATE TEMP TABLE {body}")),
        format!(
            "CREATE TABLE {body};; PRAGMA foreign_keys = OFF;; BEGIN;; SAVEPOINT s;; {ROWS};; \
             ROLLBACK TO s;; {ROWS};; COMMIT;; PRAGMA foreign_keys = ON"
        ),
        add_not_valid("CREATE TABLE t (id int PRIMARY KEY, parent int)"),
        add_not_valid("CREATE TABLE t (parent numeric(4, 1), id numeric PRIMARY KEY)"),
        add_not_valid("CREATE TABLE t (parent int, id numeric(4, 1) PRIMARY KEY)"),
        add_not_valid("CREATE TABLE t (v AS (1), parent, id int PRIMARY KEY) WITHOUT ROWID"),
    ]
}

/// Sends the statements of `script` one at a time or together, and returns the first error.
async fn run_script(client: &mut Client, script: &str, is_batch: bool) -> Option<SqlState> {
    for sql in script.splitn(if is_batch { 1 } else { usize::MAX }, ";; ") {
        if let Err(error) = client.try_query(sql).await {
            return Some(error.state);
        }
    }
    None
}

async fn check_scripts(setups: &[String], cases: &[(&str, Option<SqlState>)]) {
    for (setup, is_batch) in setups.iter().flat_map(|it| [(it, false), (it, true)]) {
        for (script, expected) in cases {
            let fixture = Fixture::create("SELECT 1").await;
            let [mut client] = fixture.connect();
            assert_eq!(run_script(&mut client, setup, false).await, None, "{setup}");
            let initial_rows = client.query("TABLE t").await;
            let actual = run_script(&mut client, script, is_batch).await;
            assert_eq!(actual, *expected, "{setup}: {script}");
            if actual.is_some() {
                assert_eq!(client.query("ROLLBACK;; TABLE t").await, initial_rows);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_cannot_exchange_orphans() {
    #[rustfmt::skip]
    let cases = [
        ("UPDATE t SET parent = CASE id WHEN 2 THEN 91 END WHERE id > 1", VIOLATION),
        ("UPDATE t SET id = 90 WHERE id = 1 RETURNING id", VIOLATION),
        ("DELETE FROM t WHERE id <> 2", VIOLATION),
        ("INSERT INTO t (id, parent) VALUES (4, 91), (90, NULL)", VIOLATION),
        ("INSERT INTO t (id, parent) VALUES (4, 90)", VIOLATION),
        ("BEGIN;; DELETE FROM t WHERE id <> 2", VIOLATION),
        ("INSERT INTO t (id, parent) VALUES (4, 90), (90, NULL)", None),
        ("UPDATE t SET parent = parent", None),
        ("UPDATE t SET id = 4 WHERE id = 3", None),
        ("DELETE FROM t", None),
    ];
    check_scripts(&list_setups(""), &cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_transaction_cannot_exchange_orphans() {
    #[rustfmt::skip]
    let cases = [
        ("UPDATE t SET parent = 91 WHERE id = 2;; DELETE FROM t WHERE id = 3", VIOLATION),
        ("DELETE FROM t WHERE id = 1;; INSERT INTO t (id) VALUES (90)", VIOLATION),
        ("DELETE FROM t WHERE id = 1;; SAVEPOINT s;; DELETE FROM t;; ROLLBACK TO s", VIOLATION),
        ("DELETE FROM t WHERE id <> 2;; PRAGMA defer_foreign_keys = OFF;; DELETE FROM t", VIOLATION),
        ("DELETE FROM t WHERE id <> 2;; ALTER TABLE t RENAME TO u", Some(SqlState::OBJECT_IN_USE)),
        ("DELETE FROM t WHERE id = 1;; DELETE FROM t WHERE id = 2;; ALTER TABLE t RENAME TO u", None),
        ("SAVEPOINT s;; UPDATE t SET parent = 90;; ROLLBACK TO s", None),
        ("UPDATE t SET parent = 90;; ROLLBACK;; BEGIN;; DELETE FROM t WHERE id = 2", None),
        ("UPDATE t SET parent = 90;; INSERT INTO t (id) VALUES (90)", None),
        ("UPDATE t SET parent = parent", None),
    ];
    for (clause, start) in [
        (DEFERRED, "BEGIN"),
        ("", "BEGIN;; PRAGMA defer_foreign_keys = ON"),
    ] {
        for (script, expected) in cases {
            let script = format!("{start};; {script};; COMMIT");
            check_scripts(&list_setups(clause), &[(&script, expected)]).await;
        }
    }
    let autocommit = [("DELETE FROM t WHERE id <> 2", VIOLATION)];
    check_scripts(&list_setups(DEFERRED), &autocommit).await;
}

#[tokio::test(start_paused = true)]
async fn an_orphan_of_one_key_hides_no_violation_of_another() {
    let tables = format!(
        "CREATE TABLE p (id int PRIMARY KEY);; CREATE TABLE t (id int REFERENCES p {DEFERRED});; \
         CREATE TABLE c (id int);; INSERT INTO c VALUES (90)"
    );
    let add_key = format!("ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p {DEFERRED}");
    let setups = [
        format!("{tables};; {add_key} NOT VALID"),
        format!(
            "{tables};; INSERT INTO p VALUES (90);; {add_key};; PRAGMA foreign_keys = OFF;; \
             DROP TABLE p;; PRAGMA foreign_keys = ON;; CREATE TABLE p (id int PRIMARY KEY)"
        ),
    ];
    let script = "BEGIN;; INSERT INTO t VALUES (1);; DELETE FROM c;; COMMIT";
    check_scripts(&setups, &[(script, VIOLATION)]).await;
    let script =
        format!("BEGIN;; INSERT INTO t VALUES (1);; {add_key} NOT VALID;; DELETE FROM c;; COMMIT");
    check_scripts(&[tables], &[(&script, VIOLATION)]).await;
}

#[tokio::test(start_paused = true)]
async fn keys_match_with_the_affinity_and_collation_of_the_parent() {
    let setups = [
        ("id int PRIMARY KEY", "r", "1", "'1'"),
        ("id text PRIMARY KEY", "r", "'1'", "1"),
        ("id text COLLATE NOCASE PRIMARY KEY", "r text", "'a'", "'A'"),
        ("id int PRIMARY KEY", "n int, r int AS (n)", "1", "1"),
    ];
    let setups = setups.map(|(parent, child, parent_value, child_value)| {
        format!(
            "CREATE TABLE t ({parent});; CREATE TABLE c ({child});; INSERT INTO t VALUES ({parent_value});; \
             INSERT INTO c VALUES ({child_value}), ('90');; \
             ALTER TABLE c ADD FOREIGN KEY (r) REFERENCES t {DEFERRED} NOT VALID"
        )
    });
    check_scripts(&setups, &[("UPDATE t SET id = '90'", VIOLATION)]).await;
}

#[tokio::test(start_paused = true)]
async fn validation_finds_the_orphans_of_unchecked_writes() {
    const VALIDATE: &str = "ALTER TABLE t VALIDATE CONSTRAINT t_parent_fkey";
    let fixture = Fixture::create(&list_setups("")[0]).await;
    let [mut client] = fixture.connect();
    for (sql, expected) in [
        ("SELECT 1", VIOLATION),
        ("DELETE FROM t WHERE id = 3", None),
        ("PRAGMA foreign_keys = OFF;; TABLE t;; VACUUM", None),
        ("DELETE FROM t WHERE id = 1", VIOLATION),
    ] {
        client.query(sql).await;
        assert_eq!(
            run_script(&mut client, VALIDATE, true).await,
            expected,
            "{sql}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_deferred_check_follows_its_row() {
    #[rustfmt::skip]
    let cases = [
        ("BEGIN;; INSERT INTO t (id, parent) VALUES (4, 90);; DELETE FROM t WHERE id = 4;; COMMIT", None),
        ("BEGIN;; INSERT INTO t (id, parent) VALUES (4, 1);; UPDATE t SET id = 5 WHERE id = 3;; COMMIT", None),
        ("BEGIN;; INSERT INTO t (id, parent) VALUES (4, 91);; UPDATE t SET id = 5 WHERE id = 4;; UPDATE t SET id = 6 WHERE id = 5;; COMMIT", VIOLATION),
    ];
    check_scripts(&list_setups(DEFERRED), &cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_schema_change_cannot_hide_a_deferred_violation() {
    const IN_USE: Option<SqlState> = Some(SqlState::OBJECT_IN_USE);
    let setups = ["", "TEMP"].map(|kind| {
        format!("CREATE {kind} TABLE p (id int PRIMARY KEY, n int);; CREATE {kind} TABLE t (id int REFERENCES p {DEFERRED}, n int)")
    });
    for (change, expected) in [
        ("CREATE TABLE other (n int)", VIOLATION),
        ("ALTER TABLE t ADD m int", VIOLATION),
        ("ALTER TABLE t RENAME id TO parent", VIOLATION),
        ("ALTER TABLE t ALTER n TYPE text", IN_USE),
        ("ALTER TABLE p ALTER n TYPE text", IN_USE),
        ("ALTER TABLE p RENAME TO q", IN_USE),
        ("ALTER TABLE t DROP CONSTRAINT t_id_fkey", IN_USE),
        ("DROP TABLE t", IN_USE),
        ("TRUNCATE t", None),
    ] {
        let violated = format!("BEGIN;; INSERT INTO t VALUES (1);; {change};; COMMIT");
        let repaired = violated.replace(change, &format!("INSERT INTO p VALUES (1);; {change}"));
        check_scripts(&setups, &[(&violated, expected), (&repaired, None)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn or_fail_keeps_the_earlier_rows_unless_one_is_an_orphan() {
    let fixture = Fixture::create(&list_setups("")[0]).await;
    let [mut client] = fixture.connect();
    for (clause, parent, expected_count) in
        [("", 1, "3"), ("OR FAIL", 91, "3"), ("OR FAIL", 1, "4")]
    {
        let sql = format!("INSERT {clause} INTO t VALUES (4, {parent}), (1, NULL)");
        client.expect_error(&sql, SqlState::UNIQUE_VIOLATION).await;
        assert_eq!(
            client.query("SELECT count(*) FROM t").await,
            [expected_count]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn set_constraints_checks_only_new_orphans() {
    #[rustfmt::skip]
    let cases = [
        ("BEGIN;; SET CONSTRAINTS ALL DEFERRED;; DELETE FROM t WHERE id <> 2;; COMMIT", VIOLATION),
        ("BEGIN;; SET CONSTRAINTS ALL DEFERRED;; DELETE FROM t WHERE id <> 2;; SET CONSTRAINTS ALL IMMEDIATE", VIOLATION),
        ("BEGIN;; SET CONSTRAINTS ALL IMMEDIATE;; DELETE FROM t WHERE id = 1", VIOLATION),
        ("BEGIN;; SET CONSTRAINTS ALL DEFERRED;; DELETE FROM t WHERE id = 1;; INSERT INTO t (id) VALUES (1);; SET CONSTRAINTS ALL IMMEDIATE;; COMMIT", None),
    ];
    for clause in ["DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"] {
        check_scripts(&list_setups(clause), &cases).await;
    }
}
