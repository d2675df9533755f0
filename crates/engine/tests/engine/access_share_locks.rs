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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "got <ok; ok; ok>")]
async fn known_issue_access_share_lock_delays_a_change_of_its_table() {
    let (lock, mut outcomes) = (format!("BEGIN;; {LOCK}"), Vec::new());
    for change in [
        "TRUNCATE dumped",
        "ALTER TABLE dumped DROP n",
        "DROP TABLE dumped",
    ] {
        outcomes.push(run_in_two_sessions(ConcurrencyControl::Hybrid, &lock, change).await);
    }
    assert_outcomes_equal(&outcomes, &["55P03"; 3]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "got <55P03; 55P03; 55P03; 55P03>")]
async fn known_issue_dump_and_writes_to_another_table_do_not_wait_for_each_other() {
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
