//! Locks on rows and key ranges: whom they delay, whom they do not, and how deadlocks end.

use std::pin::pin;

use tenure_protocol::IsolationLevel::{ReadCommitted, Serializable};
use tenure_protocol::statement::{Execution, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, priority INTEGER, name TEXT UNIQUE);;\
    INSERT INTO job VALUES (1, 'new', 10, 'a'), (2, 'new', 20, 'b'), (3, 'new', 30, 'c'), (4, 'done', 40, 'd');;\
    CREATE TABLE log(id INTEGER PRIMARY KEY, body TEXT);;\
    CREATE TABLE counter(name TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;;\
    INSERT INTO counter VALUES ('a', 0), ('b', 0);;\
    CREATE VIEW open_job AS SELECT id FROM job WHERE state = 'new';;\
    CREATE VIRTUAL TABLE document USING fts5(body)";
const BEGIN_WRITING: &str = "BEGIN;; INSERT INTO log(body) VALUES ('first')";
const UNRELATED_WRITE: &str = "UPDATE counter SET value = 5 WHERE name = 'b'";
const NEXT_JOB: &str = "SELECT id FROM job WHERE state = 'new' ORDER BY priority LIMIT 1";

/// Each case is a statement, a write that could change its result, and one that could not.
const CASES: [(&str, &str, &str); 19] = [
    (
        "SELECT state FROM job WHERE id = 2",
        "DELETE FROM job WHERE name = 'b'",
        "DELETE FROM job WHERE id = 3",
    ),
    (
        "SELECT state FROM job WHERE id = 2",
        "DELETE FROM job",
        UNRELATED_WRITE,
    ),
    (
        "SELECT state FROM job WHERE id = 2",
        "REPLACE INTO job VALUES (9, '', 0, 'b')",
        UNRELATED_WRITE,
    ),
    (
        "SELECT state FROM job WHERE id = 7",
        "INSERT INTO job(id) VALUES (7)",
        "INSERT INTO job(id) VALUES (8)",
    ),
    (
        "SELECT state FROM job WHERE id = 7",
        "UPDATE job SET id = 7 WHERE id = 1",
        UNRELATED_WRITE,
    ),
    (
        "SELECT id FROM job WHERE id IN (1, 3)",
        "DELETE FROM job WHERE id = 3",
        "DELETE FROM job WHERE id = 2",
    ),
    (
        "SELECT id FROM job WHERE id >= 3",
        "INSERT INTO job(state) VALUES ('')",
        "DELETE FROM job WHERE id = 1",
    ),
    (
        "SELECT id FROM job WHERE state = 'done'",
        "UPDATE job SET state = 'done' WHERE id = 1",
        "UPDATE job SET state = 'failed' WHERE id = 2",
    ),
    (
        "SELECT id FROM job WHERE state = 'done'",
        "UPDATE job SET state = 'new' WHERE id = 4",
        "INSERT INTO job(state) VALUES ('new')",
    ),
    (
        "SELECT count(*) FROM job WHERE priority BETWEEN 15 AND 25",
        "INSERT INTO job(priority) VALUES (21)",
        "INSERT INTO job(priority) VALUES (26)",
    ),
    (
        "SELECT count(*) FROM job",
        "INSERT INTO job(id) VALUES (7)",
        UNRELATED_WRITE,
    ),
    (
        "SELECT count(*) FROM open_job",
        "DELETE FROM job WHERE id = 1",
        UNRELATED_WRITE,
    ),
    (
        "SELECT count(*) FROM document WHERE body MATCH 'word'",
        "INSERT INTO document VALUES ('word')",
        UNRELATED_WRITE,
    ),
    (
        "SELECT state FROM job WHERE name = 'b' FOR UPDATE",
        "DELETE FROM job WHERE id = 2",
        "DELETE FROM job WHERE id = 3",
    ),
    (
        "UPDATE job SET priority = 0 WHERE state = 'new'",
        "INSERT INTO job(state) VALUES ('new')",
        "DELETE FROM job WHERE id = 4",
    ),
    (
        "UPDATE job SET priority = (SELECT value FROM counter WHERE name = 'a') WHERE id = 1 RETURNING priority",
        "UPDATE counter SET value = 1 WHERE name = 'a'",
        UNRELATED_WRITE,
    ),
    (
        "UPDATE counter SET value = value + 1 WHERE name = 'a' RETURNING value",
        "UPDATE counter SET value = 7 WHERE name = 'a'",
        UNRELATED_WRITE,
    ),
    (
        "INSERT INTO job(name) VALUES ('e') ON CONFLICT DO NOTHING RETURNING id",
        "INSERT INTO job(name) VALUES ('e') ON CONFLICT (name) DO UPDATE SET priority = 1",
        "INSERT INTO job(name) VALUES ('f')",
    ),
    (
        "SELECT id, zeroblob(200000) FROM job WHERE state = 'new'",
        "DELETE FROM job WHERE id = 3",
        "DELETE FROM job WHERE id = 4",
    ),
];

#[tokio::test(start_paused = true)]
async fn result_after_a_write_delays_only_the_writes_that_could_change_it() {
    for (sql, conflicting_write, unrelated_write) in CASES {
        for (prefix, suffix) in [("", ""), ("BEGIN;;", ";; COMMIT")] {
            let fixture = Fixture::create(SCHEMA).await;
            let [mut holder, mut other] = fixture.connect();
            holder.query(BEGIN_WRITING).await;
            // The statement must see this, although its snapshot is older.
            other.query("UPDATE job SET priority = priority + 1").await;
            holder.query(sql).await;
            assert!(!fixture.database.holds_write_lock(holder.id), "{sql}");
            other.timeouts.lock_ms = 1000;
            other
                .query(&format!("{prefix}{unrelated_write}{suffix}"))
                .await;
            let write = format!("{prefix}{conflicting_write}{suffix}");
            other
                .expect_error(&write, SqlState::LOCK_NOT_AVAILABLE)
                .await;
            let mut write = pin!(other.query(&write));
            assert_blocked(write.as_mut()).await;
            holder.query("COMMIT").await;
            write.await;
        }
    }
}

#[tokio::test]
async fn parameters_and_array_parameters_limit_a_lock() {
    for (condition, parameter) in [
        ("id = $1", "2"),
        ("id = ANY($1)", "{2,9}"),
        ("name = ANY($1)", "{b,x}"),
        ("priority <= $1", "20"),
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut holder, mut other] = fixture.connect();
        holder.query(BEGIN_WRITING).await;
        let read = Step::Execute(Execution {
            parameters: vec![Some(parameter.into())],
            ..create_execution(&format!("SELECT state FROM job WHERE {condition}"))
        });
        assert_eq!(holder.send_steps(vec![read]).await.reply.error, None);
        assert_blocked(pin!(other.query("DELETE FROM job WHERE id = 2"))).await;
        other.timeouts.lock_ms = 1;
        let result = other.try_query("DELETE FROM job WHERE id = 3").await;
        assert_eq!(result.err(), None, "{condition}");
    }
}

#[tokio::test]
async fn row_that_changes_while_its_statement_waits_for_a_page_is_read_again() {
    let schema = format!("{SCHEMA};; {}", format_filled_table("owner", 1000));
    let fixture = Fixture::create(&schema).await.reopen(100);
    let [mut client, mut other] = fixture.connect();
    let increment = "UPDATE job SET priority = priority + 1 WHERE id = 1";
    other.query(increment).await;
    fixture.storage.are_fetches_paused.send_replace(true);
    {
        // Only the owner's pages are not cached.
        let mut write = pin!(client.query(
            "BEGIN;; UPDATE job SET state = (SELECT value FROM owner WHERE id = 900) WHERE id = 1 RETURNING priority"
        ));
        assert_blocked(write.as_mut()).await;
        other.timeouts.lock_ms = 1;
        other.query(increment).await;
        fixture.storage.are_fetches_paused.send_replace(false);
        assert_eq!(write.await, ["12"]);
    }
    client.query("COMMIT").await;
}

#[tokio::test]
async fn read_after_a_write_sees_the_newest_value() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    client.query(BEGIN_WRITING).await;
    other
        .query("UPDATE job SET state = 'done' WHERE id = 1")
        .await;
    let sql = "SELECT state FROM job WHERE id = 1;; COMMIT";
    assert_eq!(client.query(sql).await, ["done"]);
}

#[tokio::test]
async fn generated_id_is_final_before_it_is_shown() {
    for sql in [
        "SELECT last_insert_rowid()",
        "SELECT id FROM log WHERE body = 'first'",
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client, mut other] = fixture.connect();
        client.query(BEGIN_WRITING).await;
        other
            .query("INSERT INTO log(body) VALUES ('earlier')")
            .await;
        assert_eq!(client.query(sql).await, ["1"]);
        other.query("INSERT INTO log(body) VALUES ('later')").await;
        let rows = client.query("COMMIT;; SELECT * FROM log").await;
        assert_eq!(rows, ["1|first", "2|earlier", "3|later"]);
    }
}

#[tokio::test]
async fn generated_id_does_not_move_to_an_id_that_was_found_absent() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    let sql = format!("{BEGIN_WRITING};; SELECT body FROM log WHERE id = 3");
    assert!(client.query(&sql).await.is_empty());
    other.query("INSERT INTO log VALUES (2, 'other')").await;
    assert_eq!(
        client.query("COMMIT;; SELECT id FROM log").await,
        ["1", "2"]
    );
}

#[tokio::test(start_paused = true)]
async fn locking_clauses_conflict_as_in_postgres() {
    for (held_mode, requested_mode, is_conflict) in [
        ("UPDATE", "UPDATE", true),
        ("UPDATE", "SHARE", true),
        ("SHARE", "UPDATE", true),
        ("SHARE", "SHARE", false),
        ("KEY SHARE", "UPDATE", true),
        ("KEY SHARE", "NO KEY UPDATE", false),
        ("NO KEY UPDATE", "KEY SHARE", false),
        ("NO KEY UPDATE", "SHARE", true),
    ] {
        for prefix in ["", "BEGIN;;"] {
            let fixture = Fixture::create(SCHEMA).await;
            let [mut holder, mut other] = fixture.connect();
            holder
                .query(&format!(
                    "BEGIN;; SELECT state FROM job WHERE id = 1 FOR {held_mode}"
                ))
                .await;
            assert!(fixture.database.is_writing(holder.id));
            let select =
                format!("{prefix}SELECT id FROM job WHERE name = 'a' FOR {requested_mode}");
            other.timeouts.lock_ms = 1000;
            for (suffix, message) in [("", "lock timeout"), (" NOWAIT", "could not obtain lock")] {
                let result = other
                    .try_query(&format!("{select}{suffix};; ROLLBACK"))
                    .await;
                let is_refused = result
                    .as_ref()
                    .is_err_and(|error| error.message.contains(message));
                assert_eq!(
                    (is_refused, result.is_ok()),
                    (is_conflict, !is_conflict),
                    "{select}: {result:?}"
                );
            }
            let rows = other.query(&format!("{select} SKIP LOCKED")).await;
            assert_eq!(rows.is_empty(), is_conflict, "{select}");
        }
    }
}

#[tokio::test]
async fn locking_clause_finds_its_rows_whatever_columns_it_selects() {
    for (source, expected) in [
        ("name FROM job", ["a", "b"]),
        ("id, priority FROM job", ["1|10", "2|20"]),
        (
            "job.name FROM job JOIN job AS other ON other.id = job.id",
            ["a", "b"],
        ),
        ("name FROM job LEFT JOIN log ON log.id = job.id", ["a", "b"]),
        (
            "name FROM (SELECT name, -id AS id FROM job) AS job",
            ["d", "c"],
        ),
        (
            "* FROM (SELECT * FROM (SELECT id FROM job ORDER BY id LIMIT 1) AS a) AS job",
            ["1", "2"],
        ),
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let sql = format!("BEGIN;; SELECT {source} ORDER BY job.id LIMIT 1 FOR UPDATE SKIP LOCKED");
        for (client, expected_row) in fixture.connect::<2>().iter_mut().zip(expected) {
            assert_eq!(client.query(&sql).await, [expected_row]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn locking_clause_meets_the_row_locks_of_a_subquerys_table() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut holder, mut other] = fixture.connect();
    holder
        .query(&format!("BEGIN;; {NEXT_JOB} FOR UPDATE"))
        .await;
    other.timeouts.lock_ms = 1000;
    for select in [
        "SELECT * FROM (SELECT name FROM job WHERE priority < 25) AS urgent FOR UPDATE",
        "WITH bound AS (SELECT 25 AS n) SELECT name FROM job, bound WHERE priority < n FOR UPDATE",
    ] {
        for (suffix, message) in [("", "lock timeout"), (" NOWAIT", "could not obtain lock")] {
            let error = other
                .try_query(&format!("{select}{suffix}"))
                .await
                .unwrap_err();
            assert!(error.message.contains(message), "{select}: {error}");
        }
        assert_eq!(other.query(&format!("{select} SKIP LOCKED")).await, ["b"]);
    }
}

#[tokio::test]
async fn clause_that_must_not_wait_is_refused_where_rows_cannot_be_locked() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    for (select, obstacle) in [
        ("SELECT body FROM document FOR UPDATE", "virtual"),
        (
            "SELECT * FROM (SELECT DISTINCT state FROM job) AS a FOR UPDATE",
            "DISTINCT",
        ),
        (
            "SELECT * FROM (SELECT id FROM job UNION SELECT 9) AS a FOR UPDATE",
            "set operation",
        ),
    ] {
        let expected = client.query(&select.replace(" FOR UPDATE", "")).await;
        assert_eq!(client.query(&format!("BEGIN;; {select}")).await, expected);
        for policy in ["NOWAIT", "SKIP LOCKED"] {
            let sql = select.replace("FOR UPDATE", &format!("FOR UPDATE {policy}"));
            let error = client
                .expect_error(&sql, SqlState::FEATURE_NOT_SUPPORTED)
                .await;
            assert!(
                error.message.contains(policy) && error.message.contains(obstacle),
                "{error}"
            );
        }
    }
    for source in [
        "id FROM job JOIN open_job USING (id) ORDER BY id FOR UPDATE OF job",
        "* FROM (SELECT id FROM open_job) AS a FOR UPDATE",
        "id FROM open_job, counter WHERE name = 'a' FOR UPDATE",
        "(SELECT id FROM job WHERE id = a.id FOR UPDATE NOWAIT) FROM open_job AS a FOR SHARE",
    ] {
        assert_eq!(
            client.query(&format!("SELECT {source} SKIP LOCKED")).await,
            ["1", "2", "3"]
        );
    }
}

#[tokio::test]
async fn clause_with_many_rows_returns_none_that_is_locked() {
    let schema = format!(
        "{SCHEMA};; INSERT INTO log(id) SELECT i FROM {}",
        format_series(10_010)
    );
    let [mut holder, mut other] = Fixture::create(&schema).await.connect();
    for (policy, expected) in [
        ("NOWAIT", Err(SqlState::LOCK_NOT_AVAILABLE)),
        ("SKIP LOCKED", Ok(10_009)),
    ] {
        holder
            .query("BEGIN;; SELECT id FROM log WHERE id = 7 FOR UPDATE")
            .await;
        let sql = format!("BEGIN;; SELECT id FROM log FOR UPDATE {policy};; COMMIT");
        let result = other.try_query(&sql).await;
        assert_eq!(
            result.map(|rows| rows.len()).map_err(|it| it.state),
            expected
        );
        holder.query("COMMIT").await;
        assert_eq!(other.query(&sql).await.len(), 10_010);
    }
}

#[tokio::test]
async fn for_update_waits_and_then_sees_the_holders_write() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut holder, mut waiter] = fixture.connect();
    let select = format!("BEGIN;; {NEXT_JOB} FOR UPDATE");
    assert_eq!(holder.query(&select).await, ["1"]);
    let mut read = pin!(waiter.query(&select));
    assert_blocked(read.as_mut()).await;
    holder
        .query("UPDATE job SET state = 'done' WHERE id = 1;; COMMIT")
        .await;
    assert_eq!(read.await, ["2"]);
}

#[tokio::test]
async fn workers_that_skip_locked_rows_commit_in_any_order() {
    let claim = format!(
        "UPDATE job SET state = 'taken' WHERE id = ({NEXT_JOB} FOR UPDATE SKIP LOCKED) RETURNING id"
    );
    for sql in [format!("{NEXT_JOB} FOR UPDATE SKIP LOCKED"), claim.clone()] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut first, mut second, mut other] = fixture.connect();
        assert_eq!(first.query(&format!("BEGIN;; {sql}")).await, ["1"]);
        assert_eq!(second.query(&format!("BEGIN;; {sql}")).await, ["2"]);
        assert_eq!(other.query(&claim).await, ["3"]);
        assert!(other.query(&claim).await.is_empty());
        // Neither the unlocked row nor the new one may enter the second worker's result in its replay.
        other
            .query("INSERT INTO job VALUES (5, 'new', 0, 'urgent')")
            .await;
        first.query("ROLLBACK").await;
        second.query("DELETE FROM job WHERE id = 2;; COMMIT").await;
        let sql = "SELECT id FROM job WHERE state = 'new' ORDER BY id";
        assert_eq!(other.query(sql).await, ["1", "5"]);
    }
}

#[tokio::test]
async fn deadlock_of_locking_clauses_fails_the_statement_that_closes_it() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut first, mut second] = fixture.connect();
    let [lock_1, lock_2] =
        [1, 2].map(|id| format!("SELECT id FROM job WHERE id = {id} FOR UPDATE"));
    first.query(&format!("BEGIN;; {lock_1}")).await;
    second.query(&format!("BEGIN;; {lock_2}")).await;
    let mut read = pin!(first.query(&lock_2));
    assert_blocked(read.as_mut()).await;
    second
        .expect_error(&lock_1, SqlState::DEADLOCK_DETECTED)
        .await;
    assert_eq!(read.await, ["2"]);
}

#[tokio::test]
async fn write_skew_ends_in_a_deadlock_that_fails_one_transaction() {
    let [mut first, mut second] = Fixture::create(SCHEMA).await.connect();
    for (client, id) in [(&mut first, 1), (&mut second, 2)] {
        client
            .query(&format!(
                "BEGIN;; UPDATE job SET state = 'done' WHERE id = {id}"
            ))
            .await;
    }
    for client in [&mut first, &mut second] {
        assert_eq!(client.query("SELECT count(*) FROM open_job").await, ["2"]);
    }
    let mut commit = pin!(first.expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE));
    assert_blocked(commit.as_mut()).await;
    second.query("COMMIT").await;
    assert!(commit.await.message.contains("deadlock"));
}

#[tokio::test]
async fn deadlock_with_a_read_ends_without_an_abort() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut first, mut second] = fixture.connect();
    second
        .query(&format!(
            "{BEGIN_WRITING};; SELECT state FROM job WHERE id = 2"
        ))
        .await;
    first.query("BEGIN;; DELETE FROM job WHERE id = 1").await;
    let mut commit = pin!(first.query("DELETE FROM job WHERE id = 2;; COMMIT"));
    assert_blocked(commit.as_mut()).await;
    let sql = "SELECT state FROM job WHERE id = 1;; COMMIT";
    assert_eq!(second.query(sql).await, ["new"]);
    commit.await;
}

#[tokio::test]
async fn autocommit_write_gives_way_in_a_deadlock() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut first, mut second, mut other] = fixture.connect();
    let [lock_1, lock_2] =
        [1, 2].map(|id| format!("BEGIN;; SELECT state FROM job WHERE id = {id} FOR UPDATE"));
    first.query(&lock_1).await;
    second.query(&lock_2).await;
    let mut write = pin!(other.query("UPDATE job SET state = 'done'"));
    assert_blocked(write.as_mut()).await;
    first.query("COMMIT").await;
    assert_blocked(write.as_mut()).await;
    assert_eq!(second.query(&lock_1).await, ["new"]);
    assert_blocked(write.as_mut()).await;
    second.query("DELETE FROM job WHERE id = 2;; COMMIT").await;
    write.await;
}

#[tokio::test]
async fn write_after_a_locking_clause_locks_its_row() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    let claim = "UPDATE job SET state = 'taken' WHERE id = 2 AND state = 'new'";
    client
        .query(&format!(
            "BEGIN;; SELECT 1 FROM job WHERE id = 1 FOR UPDATE;; {claim}"
        ))
        .await;
    let mut write = pin!(other.query(claim));
    assert_blocked(write.as_mut()).await;
    client.query("COMMIT").await;
    write.await;
}

#[tokio::test]
async fn schema_change_keeps_its_row_lock_and_precedes_those_who_wait_for_it() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut migration, mut waiter] = fixture.connect();
    let select = "BEGIN;; SELECT * FROM job WHERE id = 1 FOR UPDATE";
    migration.query(select).await;
    let mut read = pin!(waiter.query(select));
    assert_blocked(read.as_mut()).await;
    migration
        .query("ALTER TABLE job ADD COLUMN extra INTEGER DEFAULT 7")
        .await;
    assert_blocked(read.as_mut()).await;
    migration.query("COMMIT").await;
    assert_eq!(read.await, ["1|new|10|a|7"]);
}

#[tokio::test(start_paused = true)]
async fn statement_that_has_conflicted_locks_its_rows_for_a_while() {
    let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
    let [mut client, mut other] = fixture.connect();
    let update = format!("BEGIN;; UPDATE account SET value = ({SELECT_FIRST}) WHERE id = 2");
    client.query(&update).await;
    other.query(INCREMENT).await;
    client
        .expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)
        .await;
    other.timeouts.lock_ms = 1;
    let mut locked_count = 0;
    for _ in 0..300 {
        client.query(&update).await;
        locked_count += u32::from(other.try_query(INCREMENT).await.is_err());
        client.query("ROLLBACK").await;
    }
    assert_eq!(locked_count, 100);
}

#[tokio::test]
async fn optimistic_mode_locks_no_row_that_it_only_reads() {
    let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query(&format!(
            "BEGIN;; DELETE FROM account WHERE id = 2;; {SELECT_FIRST}"
        ))
        .await;
    other.query(INCREMENT).await;
    client
        .expect_error("COMMIT", SqlState::SERIALIZATION_FAILURE)
        .await;
}

#[tokio::test(start_paused = true)]
async fn rollback_to_a_savepoint_releases_every_lock_except_those_of_serializable_reads() {
    let update = "UPDATE job SET state = 'done' WHERE id = 1";
    let insert = "INSERT INTO job(name) VALUES ('e')";
    let advisory = "SELECT pg_advisory_xact_lock(1)";
    for (lock, conflict, has_read) in [
        (update, update, true),
        (insert, insert, true),
        (advisory, advisory, false),
        ("SELECT id FROM job FOR SHARE", update, false),
        ("SELECT count(*) FROM open_job", update, true),
        ("LOCK TABLE job", update, false),
    ] {
        let is_plain_read = lock.contains("count");
        for (level, end, is_released) in [
            (ReadCommitted, "ROLLBACK TO a", true),
            (ReadCommitted, "SELECT 1 / 0", true),
            (ReadCommitted, "RELEASE a", is_plain_read),
            (Serializable, "ROLLBACK TO a", !has_read),
            (Serializable, "SELECT 1 / 0", !has_read),
            (Serializable, "RELEASE a", false),
        ] {
            let [mut holder, mut other] = Fixture::create(SCHEMA).await.connect();
            holder.state.isolation.database = level;
            holder
                .query(&format!(
                    "BEGIN;; {UNRELATED_WRITE};; SAVEPOINT a;; SAVEPOINT b;; {lock};; RELEASE b"
                ))
                .await;
            drop(holder.try_query(end).await);
            other.timeouts.lock_ms = 1000;
            assert_eq!(
                other.try_query(conflict).await.is_ok(),
                is_released,
                "{level:?}, {lock}, {end}"
            );
            other
                .expect_error(UNRELATED_WRITE, SqlState::LOCK_NOT_AVAILABLE)
                .await;
            if end != "RELEASE a" {
                other
                    .query("SELECT id FROM job WHERE id = 1 FOR UPDATE NOWAIT")
                    .await;
                holder.query("ROLLBACK TO a;; COMMIT").await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn table_lock_delays_the_statements_that_its_mode_conflicts_with() {
    let statements = [
        UNRELATED_WRITE,
        "SELECT id FROM job FOR UPDATE SKIP LOCKED",
        "LOCK job IN SHARE MODE NOWAIT",
        "INSERT INTO job(name) VALUES ('e')",
    ];
    for (mode, allowed_count) in [
        ("ROW SHARE", 4),
        ("SHARE", 3),
        ("SHARE ROW EXCLUSIVE", 2),
        ("EXCLUSIVE", 1),
    ] {
        let [mut holder, mut other] = Fixture::create(SCHEMA).await.connect();
        let lock = format!("LOCK TABLE ONLY job, public.log IN {mode} MODE");
        holder
            .expect_error(&lock, SqlState::NO_ACTIVE_SQL_TRANSACTION)
            .await;
        holder.query(&format!("BEGIN;; {lock}")).await;
        other.timeouts.lock_ms = 1000;
        for (index, sql) in statements.into_iter().enumerate() {
            let error = other
                .try_query(&format!("BEGIN;; {sql};; ROLLBACK"))
                .await
                .err();
            let expected = (index >= allowed_count).then_some(SqlState::LOCK_NOT_AVAILABLE);
            assert_eq!(error.map(|it| it.state), expected, "{mode}: {sql}");
        }
    }
}

#[tokio::test]
async fn blocking_process_ids_name_the_holder() {
    let [mut holder, mut waiter] = Fixture::create(SCHEMA).await.connect();
    let holder_id = holder
        .query(&format!(
            "BEGIN;; {UNRELATED_WRITE};; SELECT pg_backend_pid()"
        ))
        .await
        .concat();
    let sql = format!(
        "SELECT pg_blocking_pids({})",
        waiter.query("SELECT pg_backend_pid()").await[0]
    );
    let mut write = pin!(waiter.query(UNRELATED_WRITE));
    assert_blocked(write.as_mut()).await;
    let rows = holder.query(&format!("{sql};; COMMIT;; {sql}")).await;
    assert_eq!(rows, [&format!("{{{holder_id}}}"), "{}"]);
}

#[tokio::test]
async fn statement_that_fails_for_a_lock_has_read_nothing() {
    let [mut holder, mut client] = create_fixture(ConcurrencyControl::Hybrid).await.connect();
    holder.query(&format!("BEGIN;; {INCREMENT}")).await;
    let sql = format!(
        "BEGIN;; INSERT INTO file DEFAULT VALUES;; SAVEPOINT s;; {SELECT_FIRST} FOR UPDATE NOWAIT"
    );
    client
        .expect_error(&sql, SqlState::LOCK_NOT_AVAILABLE)
        .await;
    holder.query("COMMIT").await;
    client.query("ROLLBACK TO s;; COMMIT").await;
}

#[tokio::test]
async fn for_update_of_an_absent_row_queues_those_who_would_create_it() {
    for (column, value) in [("id", "7"), ("priority", "7"), ("name", "'x'")] {
        let [mut first, mut second] = Fixture::create(SCHEMA).await.connect();
        let select = format!("BEGIN;; SELECT 1 FROM job WHERE {column} = {value} FOR UPDATE");
        assert!(first.query(&select).await.is_empty());
        let mut read = pin!(second.query(&select));
        assert_blocked(read.as_mut()).await;
        first
            .query(&format!(
                "INSERT INTO job({column}) VALUES ({value});; COMMIT"
            ))
            .await;
        assert_eq!(read.await, ["1"]);
    }
}
