//! The anomalies that each isolation level prevents, by Adya's names, and how writes exclude each other.

use std::time::Duration;

use tenure_engine::DatabaseConfig;
use tokio::time::sleep;

use crate::support::*;

const ROWS: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, value INTEGER);; INSERT INTO t VALUES (1, 10), (2, 20);;\
                    CREATE TABLE other(id INTEGER PRIMARY KEY)";

#[tokio::test(start_paused = true)]
async fn g0_writes_form_no_cycle() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = 11 WHERE id = 1
        b: BEGIN;; UPDATE t SET value = 12 WHERE id = 1 -> waits
        a: UPDATE t SET value = 21 WHERE id = 2;; COMMIT
        b: -> ok / 40001 / ok
        b: UPDATE t SET value = 22 WHERE id = 2;; COMMIT -> ok / skip / ok
        a: SELECT value FROM t -> 12,22 / 11,21 / 12,22",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn g1a_and_g1b_aborted_and_intermediate_values_are_invisible() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = 99 WHERE id = 1
        b: BEGIN;; SELECT value FROM t -> 10,20
        a: ROLLBACK;; BEGIN;; UPDATE t SET value = 98 WHERE id = 1
        b: SELECT value FROM t -> 10,20
        a: UPDATE t SET value = 11 WHERE id = 1;; COMMIT
        b: SELECT value FROM t;; COMMIT -> 11,20 / 10,20 / 10,20",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn g1c_information_flows_in_no_cycle() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = 11 WHERE id = 1
        b: BEGIN;; UPDATE t SET value = 22 WHERE id = 2
        a: SELECT value FROM t WHERE id = 2 -> 20
        b: SELECT value FROM t WHERE id = 1 -> 10
        a: COMMIT
        b: COMMIT -> ok / ok / 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn observed_transaction_does_not_vanish() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = value + 1
        b: BEGIN;; UPDATE t SET value = 12 WHERE id = 1 -> waits
        a: COMMIT
        b: -> ok / 40001 / ok
        c: BEGIN;; SELECT value FROM t WHERE id = 1 -> 11
        b: UPDATE t SET value = 22 WHERE id = 2 -> ok / skip / ok
        c: SELECT value FROM t WHERE id = 2 -> 21
        b: COMMIT
        c: SELECT value FROM t;; COMMIT -> 12,22 / 11,21 / 11,21",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn predicate_sees_later_commits_only_under_read_committed() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; SELECT id FROM t WHERE value = 30
        b: INSERT INTO t VALUES (3, 30);; CREATE TABLE added(x)
        a: SELECT id FROM t WHERE value % 3 = 0 -> 3 / ok / ok
        a: SELECT count(*) FROM added -> 0 / 42P01 / 42P01",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn write_evaluates_its_predicate_again_after_a_wait() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = 0 WHERE id = 1 AND value = 10 RETURNING id -> 1
        b: BEGIN;; UPDATE t SET value = 0 WHERE id = 1 AND value = 10 RETURNING id -> waits
        c: UPDATE t SET value = value + 5 WHERE id = 1 RETURNING value -> waits
        a: COMMIT
        b: -> ok / 40001 / ok
        b: COMMIT
        c: -> 5",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn p4_update_is_lost_only_under_read_committed() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; SELECT value FROM t WHERE id = 1 -> 10
        b: UPDATE t SET value = 15 WHERE id = 1
        a: UPDATE t SET value = 11 WHERE id = 1;; COMMIT -> ok / 40001 / 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn g_single_reads_are_skewed_only_under_read_committed() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; SELECT value FROM t WHERE id = 1 -> 10
        b: UPDATE t SET value = 15
        a: SELECT value FROM t WHERE id = 2 -> 15 / 20 / 20
        a: DELETE FROM t WHERE value = 20 -> ok / 40001 / 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn g2_only_serializable_refuses_write_skew() {
    for (read, first_write, second_write) in [
        (
            "SELECT sum(value) FROM t -> 30",
            "UPDATE t SET value = 0 WHERE id = 1",
            "UPDATE t SET value = 0 WHERE id = 2",
        ),
        (
            "SELECT count(*) FROM t -> 2",
            "INSERT INTO t VALUES (3, 30)",
            "INSERT INTO t VALUES (4, 60)",
        ),
        (
            "SELECT id FROM t WHERE value % 3 = 0",
            "INSERT INTO t VALUES (3, 30)",
            "INSERT INTO t VALUES (4, 60)",
        ),
        (
            "SELECT id FROM t WHERE id IN (3, 4)",
            "INSERT INTO t VALUES (3, 30)",
            "INSERT INTO t VALUES (4, 60)",
        ),
        (
            "SELECT max(id) FROM t -> 2",
            "INSERT INTO t VALUES (3, 30)",
            "INSERT INTO t VALUES (4, 60)",
        ),
        (
            "SELECT id FROM t ORDER BY id LIMIT 1 -> 1",
            "INSERT INTO t VALUES (0, 0)",
            "INSERT INTO t VALUES (-1, 0)",
        ),
    ] {
        run_schedule(
            ROWS,
            &format!(
                "
            a: BEGIN;; {read}
            b: BEGIN;; {read}
            a: {first_write};; COMMIT
            b: {second_write};; COMMIT -> ok / ok / 40001"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_and_undone_statements_count_as_reads() {
    for statement in [
        "INSERT INTO t VALUES (1, 0) -> 23505",
        "DELETE FROM t WHERE id = 1 RETURNING value -> 10",
    ] {
        run_schedule(
            ROWS,
            &format!(
                "
            a: BEGIN;; SAVEPOINT s;; {statement}
            a: ROLLBACK TO s
            b: DELETE FROM t WHERE id = 1
            a: INSERT INTO other VALUES (1);; COMMIT -> ok / ok / 40001"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_insert_that_has_waited_for_its_duplicate_keeps_no_lock() {
    for definition in ["id INTEGER PRIMARY KEY", "id int UNIQUE"] {
        // Every attempt is long, and so waits for a lock without being undone.
        let config = DatabaseConfig {
            time_slice: Duration::from_nanos(1),
            ..DatabaseConfig::default()
        };
        let fixture =
            Fixture::create_with_config(config, &format!("CREATE TABLE t({definition})")).await;
        let [mut holder, mut waiter, mut other] = fixture.connect();
        holder.query("BEGIN;; INSERT INTO t VALUES (1)").await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            holder.query("COMMIT").await
        };
        let insert = "BEGIN;; INSERT INTO t SELECT 1 + n / 10000 FROM generate_series(1, 5000) AS n WHERE n + 0 = 5000 ON CONFLICT DO NOTHING";
        tokio::join!(waiter.query(insert), commit);
        other.timeouts.lock_ms = 1000;
        assert_eq!(
            other.query_outcome("INSERT INTO t VALUES (1)").await,
            "23505",
            "{definition}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn insert_waits_for_an_uncommitted_change_of_its_key() {
    for (definition, first, second) in [
        ("(k INTEGER PRIMARY KEY)", "1", "1"),
        ("(k UNIQUE)", "1", "1.0"),
        ("(k TEXT PRIMARY KEY) WITHOUT ROWID", "'a'", "'a'"),
        ("(k TEXT COLLATE NOCASE NOT NULL UNIQUE)", "'a'", "'A'"),
        ("(k numeric UNIQUE)", "1.50", "1.5"),
        (
            "(k TEXT);; CREATE UNIQUE INDEX i ON u(lower(k))",
            "'a'",
            "'A'",
        ),
        (
            "(k INT);; CREATE UNIQUE INDEX i ON u(k) WHERE k > 0",
            "1",
            "1",
        ),
    ] {
        run_schedule(
            &format!("CREATE TABLE u{definition}"),
            &format!(
                "
            a: BEGIN;; INSERT INTO u VALUES ({first})
            b: BEGIN;; INSERT INTO u VALUES ({second}) -> waits
            a: ROLLBACK
            b:
            a: BEGIN;; INSERT INTO u VALUES ({first}) -> waits
            c: BEGIN;; INSERT INTO u VALUES ({first}) ON CONFLICT DO NOTHING -> waits
            b: COMMIT
            a: -> 23505
            c: -> ok / 40001 / ok
            c: COMMIT
            b: BEGIN;; DELETE FROM u
            a: BEGIN;; INSERT INTO u VALUES ({first}) -> waits
            b: COMMIT
            a:
            a: COMMIT;; SELECT count(*) FROM u -> 1"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn keys_outside_a_unique_constraint_do_not_wait() {
    run_schedule("CREATE TABLE u(k INT UNIQUE, n INT);; CREATE UNIQUE INDEX i ON u(n) WHERE n > 0;; CREATE INDEX j ON u(n)", "
        a: BEGIN;; INSERT INTO u VALUES (NULL, 0)
        b: BEGIN;; INSERT INTO u VALUES (NULL, 0);; COMMIT
        a: COMMIT;; SELECT count(*) FROM u -> 2").await;
}

#[tokio::test(start_paused = true)]
async fn upsert_locks_the_row_that_its_condition_skips() {
    for definition in [
        "(k INTEGER PRIMARY KEY, n INT)",
        "(k INT UNIQUE, n INT)",
        "(k INT UNIQUE, n INT, id INT DEFAULT 1 PRIMARY KEY) WITHOUT ROWID",
    ] {
        run_schedule(
            &format!("CREATE TABLE u{definition};; INSERT INTO u(k, n) VALUES (1, 0)"),
            "
            a: BEGIN;; INSERT INTO u(k) VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 5 WHERE u.n > 0
            b: SELECT n FROM u FOR KEY SHARE -> 0
            b: UPDATE u SET n = 1 -> waits
            a: COMMIT
            b:",
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn upserts_of_one_key_both_count() {
    let upsert = "BEGIN;; INSERT INTO t VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET value = t.value + 1 RETURNING value";
    run_schedule(
        ROWS,
        &format!(
            "
        a: {upsert} -> 1
        b: {upsert} -> waits
        a: COMMIT
        b: -> 2 / 40001 / 2"
        ),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn deadlock_fails_the_statement_that_closes_it() {
    run_schedule(
        ROWS,
        "
        a: BEGIN;; DELETE FROM t WHERE id = 1
        b: BEGIN;; DELETE FROM t WHERE id = 2
        a: DELETE FROM t WHERE id = 2 RETURNING value -> waits
        b: DELETE FROM t WHERE id = 1 -> 40P01
        a: -> 20",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn rollback_and_error_release_only_the_locks_after_the_savepoint() {
    for write in [
        "UPDATE t SET value = 0",
        "ALTER TABLE t ADD COLUMN extra INT",
    ] {
        for end in ["ROLLBACK TO s", "SELECT * FROM missing -> 42P01"] {
            run_schedule(
                ROWS,
                &format!(
                    "
                a: BEGIN;; UPDATE t SET value = 11 WHERE id = 1;; SAVEPOINT s
                a: {write}
                b: SELECT * FROM t WHERE id = 2 FOR UPDATE -> waits
                a: {end}
                b: -> 2|20
                b: DELETE FROM t WHERE id = 1 RETURNING * -> waits
                a: ROLLBACK
                b: -> 1|10"
                ),
            )
            .await;
        }
    }
}

/// A serializable transaction keeps the rows of an undone update locked against writes, since it has read them.
#[tokio::test(start_paused = true)]
async fn waiting_write_continues_after_a_rollback_to_a_savepoint() {
    for (write, outcome_after_end, outcome_after_rollback) in [
        (
            "UPDATE t SET value = 0",
            "2|20 / 2|20 / waits",
            "skip / skip / 2|20",
        ),
        ("ALTER TABLE t ADD COLUMN extra INT", "2|20", "skip"),
    ] {
        for end in ["ROLLBACK TO s", "SELECT * FROM missing -> 42P01"] {
            let script = format!(
                "
                a: BEGIN;; UPDATE t SET value = 11 WHERE id = 1;; SAVEPOINT s
                a: {write}
                b: DELETE FROM t WHERE id = 2 RETURNING * -> waits
                a: {end}
                b: -> {outcome_after_end}
                a: ROLLBACK
                b: -> {outcome_after_rollback}"
            );
            run_schedule(ROWS, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restart_undoes_triggers_virtual_tables_and_temp_tables() {
    let setup = format!(
        "{ROWS};; CREATE VIRTUAL TABLE document USING fts5(body);;\
        CREATE TRIGGER copy AFTER INSERT ON other BEGIN INSERT INTO t VALUES (new.id + 10, 0); UPDATE t SET value = value + 1 WHERE id = 1; END"
    );
    run_schedule(&setup, "
        b: CREATE TEMP TABLE log(id);; CREATE TEMP TRIGGER log BEFORE INSERT ON other BEGIN INSERT INTO log VALUES (new.id); END
        a: BEGIN;; INSERT INTO other VALUES (1);; INSERT INTO document(rowid, body) VALUES (1, 'common first')
        b: BEGIN;; INSERT INTO log VALUES (0);; INSERT INTO other VALUES (2) -> waits
        c: INSERT INTO document(rowid, body) VALUES (2, 'common second') -> waits
        a: COMMIT
        b: -> ok / 40001 / ok
        c:
        b: COMMIT;; SELECT id FROM log;; SELECT sum(value), count(*) FROM t -> 0,2,32|4 / 31|3 / 0,2,32|4
        b: SELECT rowid FROM document('common') -> 1,2").await;
}

#[tokio::test(start_paused = true)]
async fn older_snapshot_cannot_write_past_a_schema_change() {
    for change in [
        "CREATE INDEX i ON t(value)",
        "BEGIN;; CREATE TABLE child(id INT REFERENCES t ON DELETE CASCADE);; INSERT INTO child VALUES (1);; COMMIT",
        "DROP TABLE t;; CREATE TABLE reuse(id INTEGER PRIMARY KEY);; CREATE TABLE t(id INT)",
        "DROP TABLE unused;; VACUUM",
    ] {
        run_schedule(
            &format!("CREATE TABLE unused(x);; {ROWS}"),
            &format!(
                "
            a: BEGIN;; SELECT count(*) FROM t -> 2
            b: {change}
            a: DELETE FROM t WHERE id = 1;; COMMIT -> ok / 40001 / 40001"
            ),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn update_to_the_same_value_conflicts_only_with_repeatable_read() {
    let update = "UPDATE t SET value = value WHERE id = 1";
    for write in [update, &format!("BEGIN;; {update};; COMMIT")] {
        let script = format!(
            "a: BEGIN;; SELECT value FROM t -> 10,20
             b: {write}
             a: UPDATE t SET value = 11 WHERE id = 1;; COMMIT -> ok / 40001 / ok"
        );
        run_schedule(ROWS, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn truncate_also_removes_the_rows_after_its_snapshot() {
    for (tables, table) in [("t", "t"), ("other", "other"), ("third, other", "other")] {
        let script = format!(
            "a: CREATE TABLE third(id INT);; CREATE TABLE fourth(id INT)
             a: BEGIN;; SELECT count(*) FROM fourth -> 0
             b: INSERT INTO {table}(id) VALUES (3)
             a: TRUNCATE {tables};; COMMIT;; SELECT count(*) FROM {table} -> 0"
        );
        run_schedule(ROWS, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reindex_excludes_writers() {
    let script = "a: CREATE INDEX i ON t(value);; BEGIN;; REINDEX t
                  b: UPDATE t SET value = 11 WHERE id = 1 -> waits
                  a: COMMIT
                  b: -> ok";
    run_schedule(ROWS, script).await;
}

#[tokio::test(start_paused = true)]
async fn write_with_a_trigger_succeeds_after_waiting_for_a_schema_change() {
    let script =
        "a: CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO other VALUES (new.id); END
                  a: BEGIN;; SELECT 1 -> 1
                  b: BEGIN;; CREATE TABLE third(id INT)
                  a: INSERT INTO t VALUES (3, 30);; COMMIT -> waits
                  b: COMMIT
                  a: -> ok";
    run_schedule(ROWS, script).await;
}

#[tokio::test(start_paused = true)]
async fn schema_change_conflicts_only_with_statements_that_depend_on_it() {
    let setup = "CREATE TABLE t(x int);; CREATE TABLE log(x int);; CREATE TABLE other(x int);;\
        CREATE VIEW v AS SELECT 1 AS x;;\
        CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.x); END";
    let (create_table, conflict) = ("CREATE TABLE new(x int)", "ok / ok / 40001");
    let count_tables = "SELECT count(*) FROM pg_class WHERE relname = 'new'";
    for (statement, change, expected) in [
        ("SELECT x FROM v -> 1", create_table, "ok"),
        ("SELECT x FROM v -> 1", "CREATE INDEX ON t(x)", "ok"),
        (
            "SELECT x FROM v -> 1",
            "CREATE OR REPLACE VIEW v AS SELECT 2 AS x",
            conflict,
        ),
        ("SELECT x FROM v -> 1", "DROP VIEW v", conflict),
        ("INSERT INTO t VALUES (1)", create_table, "ok"),
        (
            "WITH c AS (SELECT x FROM t) SELECT x FROM c",
            create_table,
            "ok",
        ),
        (
            "WITH c AS (SELECT x FROM t) SELECT x FROM c",
            "DROP TABLE t",
            conflict,
        ),
        (
            "SELECT count(to_regclass('new')) -> 0",
            create_table,
            conflict,
        ),
        (&format!("{count_tables} -> 0"), create_table, conflict),
        (
            &format!("INSERT INTO log {count_tables}"),
            create_table,
            conflict,
        ),
    ] {
        // The first query fills the cache of the catalog.
        let script = format!(
            "
            a: {count_tables} -> 0
            a: BEGIN;; {statement}
            b: {change}
            a: INSERT INTO other VALUES (1);; COMMIT -> {expected}"
        );
        run_schedule(setup, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn insert_without_a_parent_waits_for_its_duplicate() {
    run_schedule(
        &format!("{ROWS};; CREATE TABLE child(id serial PRIMARY KEY, name text UNIQUE, parent int REFERENCES t)"),
        "
        a: BEGIN;; INSERT INTO child (name, parent) VALUES ('a', 1);; INSERT INTO t VALUES (9, 0)
        b: INSERT INTO child (name, parent) VALUES ('b', 9) -> 23503
        b: BEGIN;; INSERT INTO child (name, parent) VALUES ('a', 8) -> waits
        c: INSERT INTO child (name, parent) VALUES ('a', 8) ON CONFLICT DO NOTHING -> waits
        a: COMMIT
        b: -> 23505
        c: -> ok
        a: BEGIN;; INSERT INTO child (name, parent) VALUES ('c', 1)
        b: INSERT INTO child (name, parent) VALUES ('c', 8) -> waits
        a: ROLLBACK
        b: -> 23503",
    )
    .await;
    run_schedule(
        &format!("{ROWS};; CREATE TABLE child(id int PRIMARY KEY, parent int REFERENCES t)"),
        "
        a: BEGIN;; INSERT INTO child VALUES (1, 1)
        b: INSERT INTO child VALUES (1, 9) -> waits
        a: COMMIT
        b: -> 23505",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn skipped_row_delays_no_duplicate_insert() {
    run_schedule(
        "CREATE TABLE tag (id int PRIMARY KEY, name text UNIQUE, n int);; INSERT INTO tag VALUES (1, 'a', 0), (2, 'b', 0)",
        "
        a: BEGIN;; UPDATE tag SET n = 1
        b: BEGIN;; DELETE FROM tag WHERE n = 0 OR id = 2 -> waits
        a: COMMIT
        b: -> ok / 40001 / ok
        a: INSERT INTO tag VALUES (3, 'a', 0) -> 23505
        a: INSERT INTO tag VALUES (3, 'b', 0) -> waits / 23505 / waits
        c: SELECT id FROM tag WHERE id = 1 FOR KEY SHARE NOWAIT -> 55P03 / 1 / 55P03",
    )
    .await;
    run_schedule(
        ROWS,
        "
        a: BEGIN;; UPDATE t SET value = 11 WHERE id = 1
        b: BEGIN;; UPDATE t SET value = 0 WHERE value = 10 -> waits
        a: COMMIT
        b: -> ok / 40001 / ok
        a: INSERT INTO t VALUES (1, 0) -> 23505",
    )
    .await;
}
