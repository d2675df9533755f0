//! `pg_dump` takes this lock on each table. It conflicts only with a change of that table's definition.

use tenure_protocol::{ConcurrencyControl, IsolationLevel};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE dumped (id int, n int);; CREATE TABLE other (body text)";
const LOCK: &str = "LOCK TABLE dumped IN ACCESS SHARE MODE";
/// It exceeds the write buffer.
const LARGE_INSERT: &str =
    "INSERT INTO other SELECT repeat('x', 100000) FROM generate_series(1, 100)";

/// Returns the outcome of `second_sql`, which runs in another session than `first_sql`. A wait gives 55P03.
async fn run_in_two_sessions(
    mode: ConcurrencyControl,
    first_sql: &str,
    second_sql: &str,
) -> String {
    let fixture = Fixture::create(SCHEMA).await;
    fixture.database.set_concurrency_control(mode);
    let [mut first, mut second] = fixture.connect();
    first.state.isolation.database = IsolationLevel::ReadCommitted;
    second.timeouts.lock_ms = 10_000;
    first.query(first_sql).await;
    second.query_outcome(second_sql).await
}

const CHANGES: [&str; 10] = [
    "TRUNCATE dumped",
    "TRUNCATE other, dumped",
    "ALTER TABLE dumped DROP n",
    "ALTER TABLE dumped ADD note text",
    "ALTER TABLE dumped ALTER n TYPE text",
    "ALTER TABLE dumped ALTER n SET DEFAULT 1",
    "ALTER TABLE dumped RENAME TO renamed",
    "DROP TABLE dumped",
    "DO $$ BEGIN TRUNCATE dumped; END $$",
    "DO $$ BEGIN ALTER TABLE dumped DROP n; END $$",
];

#[tokio::test(start_paused = true)]
async fn access_share_lock_and_a_change_of_its_table_wait_for_each_other() {
    for change in CHANGES {
        for prefix in ["", "CREATE TABLE extra (n int);;"] {
            let script = format!(
                "a: BEGIN;; {LOCK}
                b: BEGIN;; {prefix} {change} -> waits
                a: SELECT count(n) FROM dumped -> 0
                a: COMMIT
                b: -> ok
                a: BEGIN;; {LOCK} -> waits
                b: ROLLBACK
                a: -> ok
                b: {change} -> waits
                a: COMMIT
                b: -> ok"
            );
            run_schedule(SCHEMA, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn access_share_lock_on_a_view_protects_the_view_and_its_tables() {
    let views =
        "CREATE VIEW inner_view AS SELECT id FROM dumped;; CREATE VIEW unrelated AS TABLE other;;
        CREATE VIEW \"Outer\" AS WITH other AS (SELECT 1) SELECT id FROM inner_view, other";
    for change in [
        "TRUNCATE dumped",
        "CREATE OR REPLACE VIEW inner_view AS SELECT 1 AS id",
        "DROP VIEW \"Outer\"",
    ] {
        let script = format!(
            "a: BEGIN;; LOCK TABLE \"Outer\" IN ACCESS SHARE MODE
            b: TRUNCATE other;; DROP VIEW unrelated;; INSERT INTO dumped VALUES (1)
            b: {change} -> waits
            a: TABLE \"Outer\";; COMMIT -> 1
            b: -> ok"
        );
        run_schedule(&format!("{SCHEMA};; {views}"), &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn access_share_lock_and_other_changes_do_not_wait_for_each_other() {
    for change in [
        "DELETE FROM dumped",
        "CREATE INDEX ON dumped (n)",
        "CREATE TABLE copy AS TABLE dumped",
        "CREATE TABLE extra (n int);; DELETE FROM dumped",
        "CREATE VIEW extra AS TABLE dumped",
        "COMMENT ON TABLE dumped IS 'a'",
        "ANALYZE",
        "TRUNCATE other",
        "DROP TABLE other",
    ] {
        let (lock, change) = (format!("BEGIN;; {LOCK}"), format!("BEGIN;; {change}"));
        for (first_sql, second_sql) in [(&lock, &change), (&change, &lock)] {
            let outcome =
                run_in_two_sessions(ConcurrencyControl::Hybrid, first_sql, second_sql).await;
            assert_eq!(outcome, "ok", "{first_sql}, then {second_sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dump_keeps_its_snapshot_and_delays_no_change() {
    let levels = [IsolationLevel::RepeatableRead, IsolationLevel::Serializable];
    for (level, query) in levels
        .into_iter()
        .flat_map(|it| [(it, "SELECT 1"), (it, "TABLE other")])
    {
        for change in CHANGES {
            let fixture =
                Fixture::create(&format!("{SCHEMA};; INSERT INTO dumped VALUES (1, 2)")).await;
            let [mut dump, mut other] = fixture.connect();
            dump.state.isolation.database = level;
            other.timeouts.lock_ms = 10_000;
            dump.query(&format!("BEGIN READ ONLY;; {query};; {LOCK}"))
                .await;
            assert_eq!(
                other.query_outcome(change).await,
                "ok",
                "{level:?}: {change}"
            );
            let rows = dump.query("SELECT n FROM dumped").await;
            assert_eq!(rows, ["2"], "{level:?}: {change}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn migration_that_waits_for_access_share_delays_no_other_write() {
    for first_statement in [
        "CREATE TABLE extra (n int)",
        "INSERT INTO other VALUES ('b')",
    ] {
        for change in [
            "ALTER TABLE dumped ADD note text",
            "/* comment */ DROP TABLE IF EXISTS public.\"dumped\"",
        ] {
            let script = format!(
                "a: BEGIN;; {LOCK}
                b: BEGIN;; {first_statement};; {change};; COMMIT -> waits
                c: INSERT INTO other VALUES ('x')
                a: INSERT INTO other VALUES ('a');; INSERT INTO dumped VALUES (1);; COMMIT
                b: -> ok"
            );
            run_schedule(SCHEMA, &script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn migration_waits_early_for_a_table_of_another_schema() {
    let script = "a: BEGIN;; LOCK TABLE app.item IN ACCESS SHARE MODE
        b: BEGIN;; ALTER TABLE dumped ADD note text;; ALTER TABLE app.item ADD note text;; COMMIT -> waits
        c: INSERT INTO other VALUES ('x')
        a: COMMIT
        b: -> ok";
    run_schedule(
        &format!("{SCHEMA};; CREATE SCHEMA app;; CREATE TABLE app.item (id int)"),
        script,
    )
    .await;
}

/// `outcome` is that of a migration that is already exclusive when its `ALTER TABLE` arrives.
async fn run_exclusive_migration_beside_writer(outcome: &str) {
    let script = format!(
        "a: BEGIN;; {LOCK}
        b: BEGIN;; CREATE TABLE extra (n int)
        b: ALTER TABLE dumped ADD note text -> waits
        c: INSERT INTO other VALUES ('x')
        a: COMMIT
        b: -> {outcome}"
    );
    run_schedule(SCHEMA, &script).await;
}

#[tokio::test(start_paused = true)]
async fn exclusive_migration_fails_instead_of_stalling_other_writers() {
    run_exclusive_migration_beside_writer("55P03").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: \"55P03\"")]
async fn known_issue_exclusive_migration_waits_for_access_share_beside_writers() {
    run_exclusive_migration_beside_writer("ok").await;
}

#[tokio::test(start_paused = true)]
async fn access_share_lock_outlasts_a_handoff() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut holder, mut other] = fixture.connect();
    other.timeouts.lock_ms = 10_000;
    holder.query(&format!("BEGIN;; {LOCK}")).await;
    crate::moves::hand_off(&fixture, [&mut holder, &mut other]);
    assert_eq!(other.query_outcome("DROP TABLE dumped").await, "55P03");
}

#[tokio::test(start_paused = true)]
async fn dump_and_writes_to_another_table_do_not_wait_for_each_other() {
    use ConcurrencyControl::{Hybrid, Lock};
    let dump = &*format!("BEGIN READ ONLY;; {LOCK}");
    let mut outcomes = Vec::new();
    for (mode, first_sql, second_sql) in [
        (Hybrid, dump, LARGE_INSERT),
        (
            Hybrid,
            dump,
            "BEGIN;; INSERT INTO other VALUES ('x');; ALTER TABLE other ADD n int;; COMMIT",
        ),
        (
            Lock,
            dump,
            "BEGIN;; INSERT INTO other VALUES ('x');; COMMIT",
        ),
        (Hybrid, &format!("BEGIN;; {LARGE_INSERT}"), dump),
    ] {
        outcomes.push(run_in_two_sessions(mode, first_sql, second_sql).await);
    }
    assert_outcomes_equal(&outcomes, &["ok"; 4]);
}
