//! Which concurrent commits the statements of a routine see.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::{IsolationLevel, SqlState};

use crate::support::*;

const SETUP: &str =
    "CREATE TABLE t (id serial PRIMARY KEY, value int, padding text);; CREATE INDEX ON t (value);;
    INSERT INTO t (value) VALUES (0);;
    CREATE TABLE other (id int PRIMARY KEY, result text);; INSERT INTO other VALUES (1), (2);;
    CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t';;
    CREATE FUNCTION count_twice() RETURNS text LANGUAGE plpgsql AS $$
    DECLARE first_count bigint := (SELECT count(*) FROM t);
    BEGIN PERFORM pg_sleep(10); RETURN first_count || '>' || count_stable(); END $$";
const INSERT_ROWS: &str =
    "INSERT INTO t (value, padding) SELECT n, repeat('x', 500) FROM generate_series(1, 100) n";

async fn connect_at<const COUNT: usize>(level: IsolationLevel) -> (Fixture, [Client; COUNT]) {
    let fixture = Fixture::create(SETUP).await;
    let mut clients = fixture.connect();
    (clients.iter_mut()).for_each(|it| it.state.isolation.database = level);
    (fixture, clients)
}

/// Returns the rows of `sql`, during whose first sleep another session commits [`INSERT_ROWS`].
async fn query_beside_insert(level: IsolationLevel, sql: &str) -> Vec<String> {
    let (_fixture, [mut client, mut writer]) = connect_at(level).await;
    let insert_rows = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        writer.query(INSERT_ROWS).await;
    };
    tokio::join!(client.query(sql), insert_rows).0
}

#[tokio::test(start_paused = true)]
async fn only_read_committed_gives_each_statement_a_snapshot() {
    for (level, expected) in [
        (IsolationLevel::ReadCommitted, "1>101"),
        (IsolationLevel::RepeatableRead, "1>1"),
        (IsolationLevel::Serializable, "1>1"),
    ] {
        for sql in [
            "SELECT count_twice()",
            "BEGIN;; SELECT * FROM count_twice()",
        ] {
            assert_eq!(query_beside_insert(level, sql).await, [expected], "{sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calling_statement_goes_on_at_the_new_snapshot() {
    for sql in [
        "SELECT count_twice() FROM other",
        "SELECT result FROM (SELECT id FROM other) ids, LATERAL (SELECT count_twice() result WHERE id > 0) calls",
        "UPDATE other SET result = count_twice();; SELECT result FROM other",
        "BEGIN;; INSERT INTO other VALUES (3, count_twice()), (4, count_twice()) RETURNING result;; COMMIT",
    ] {
        let rows = query_beside_insert(IsolationLevel::ReadCommitted, sql).await;
        assert_eq!(rows, ["1>101", "101>101"], "{sql}");
    }
}

/// The results are those of a statement that starts after the commit.
#[tokio::test(start_paused = true)]
async fn calling_statement_restarts_if_its_own_tables_have_changed() {
    for (sql, expected) in [
        (
            "SELECT count_twice() || ' ' || (SELECT count(*) FROM t)",
            "101>101 101",
        ),
        (
            "SELECT count_twice() || ' ' || count_stable()",
            "101>101 101",
        ),
        (
            "UPDATE t SET padding = count_twice() WHERE id = 1 RETURNING padding",
            "101>101",
        ),
    ] {
        let rows = query_beside_insert(IsolationLevel::ReadCommitted, sql).await;
        assert_eq!(rows, [expected], "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_at_several_snapshots_commit_together() {
    let (_fixture, mut clients) = connect_at::<4>(IsolationLevel::ReadCommitted).await;
    let run_block = async |(index, client): (usize, &mut Client)| {
        let sql = format!(
            "DO $$ BEGIN {INSERT_ROWS}; PERFORM pg_sleep({index} + 1); UPDATE t SET value = value + 1000; END $$"
        );
        client.query(&sql).await
    };
    join_all(clients.iter_mut().enumerate().map(&run_block)).await;
    let sql = "SELECT count(*) FROM t GROUP BY value / 1000 ORDER BY value / 1000;; PRAGMA integrity_check";
    assert_eq!(
        clients[0].query(sql).await,
        ["100", "100", "100", "101", "ok"]
    );
}

#[tokio::test]
async fn loop_without_a_sleep_sees_the_commit_that_it_polls_for() {
    for sql in [
        "SELECT wait_for_rows()",
        "SELECT wait_for_rows() FROM t WHERE id = 1",
    ] {
        let (_fixture, [mut client, mut writer]) = connect_at(IsolationLevel::ReadCommitted).await;
        client.query("CREATE FUNCTION wait_for_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN WHILE count_stable() = 1 LOOP END LOOP; RETURN count_stable(); END $$").await;
        let mut call = pin!(client.query(sql));
        assert_blocked(call.as_mut()).await;
        assert_eq!(tokio::join!(call, writer.query(INSERT_ROWS)).0, ["101"]);
    }
}

#[tokio::test]
async fn statement_after_a_loop_on_the_clock_sees_a_commit_during_it() {
    let (_fixture, [mut client, mut writer]) = connect_at(IsolationLevel::ReadCommitted).await;
    client
        .query(
            "CREATE FUNCTION count_later() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
        WHILE clock_timestamp() > '2000-01-01' AND nextval('signal') < 1e15 LOOP END LOOP;
        RETURN count_stable(); END $$;; CREATE SEQUENCE signal",
        )
        .await;
    let mut call = pin!(client.query("SELECT count_later() FROM t WHERE id = 1"));
    assert_blocked(call.as_mut()).await;
    let end_loop = async {
        writer.query(INSERT_ROWS).await;
        writer
            .query("SELECT setval('signal', 1000000000000000)")
            .await;
    };
    assert_eq!(tokio::join!(call, end_loop).0, ["101"]);
}

/// The statement waits for the lock of its second row, and then runs again.
#[tokio::test(start_paused = true)]
async fn volatile_condition_sees_no_write_of_an_undone_attempt() {
    for level in [IsolationLevel::ReadCommitted, IsolationLevel::Serializable] {
        let (_fixture, [mut client, mut holder]) = connect_at(level).await;
        client.query("INSERT INTO t (value) VALUES (0), (0), (0);;
            CREATE FUNCTION has_duplicate(int) RETURNS boolean LANGUAGE sql AS 'SELECT count(*) > 1 FROM t WHERE value = $1'").await;
        holder
            .query("BEGIN;; UPDATE t SET value = 1 WHERE id = 2")
            .await;
        let mut delete =
            pin!(client.query("DELETE FROM t WHERE has_duplicate(value) RETURNING id"));
        assert_blocked(delete.as_mut()).await;
        assert_eq!(tokio::join!(delete, holder.query("COMMIT")).0, ["1", "3"]);
    }
}

#[tokio::test(start_paused = true)]
async fn wait_is_refused_in_a_view_or_if_the_callers_table_keeps_changing() {
    let (_fixture, [mut client, mut writer]) = connect_at(IsolationLevel::ReadCommitted).await;
    let insert_rows = async {
        loop {
            tokio::time::sleep(Duration::from_secs(3)).await;
            writer.query("INSERT INTO t DEFAULT VALUES").await;
        }
    };
    let expect_refusals = async {
        client
            .query("CREATE VIEW counts AS SELECT count_twice()")
            .await;
        for sql in [
            "SELECT count_twice() FROM t WHERE id = 1",
            "SELECT * FROM counts",
        ] {
            client
                .expect_error(sql, SqlState::FEATURE_NOT_SUPPORTED)
                .await;
        }
    };
    tokio::select! {
        () = expect_refusals => {}
        () = insert_rows => {}
    }
}

#[tokio::test(start_paused = true)]
async fn reply_waits_for_the_commit_that_a_routine_has_seen() {
    let (fixture, [mut client, mut writer]) = connect_at(IsolationLevel::ReadCommitted).await;
    (fixture.storage.durable_lsn).set(Some(fixture.database.get_head_lsn()));
    let mut call = pin!(client.send_sql("BEGIN;; SELECT count_twice()"));
    assert_blocked(call.as_mut()).await;
    writer.query(INSERT_ROWS).await;
    assert_eq!(call.await.gate_lsn, Some(fixture.database.get_head_lsn()));
}

#[tokio::test(start_paused = true)]
async fn loop_gets_the_advisory_lock_that_it_polls_for() {
    let (_fixture, [mut client, mut holder]) = connect_at(IsolationLevel::ReadCommitted).await;
    holder
        .query("BEGIN;; SELECT pg_advisory_xact_lock(1)")
        .await;
    let mut block = pin!(client.query(
        "DO $$ BEGIN FOR n IN 1..10 LOOP IF pg_try_advisory_xact_lock(1) THEN RETURN; END IF; PERFORM pg_sleep(1); END LOOP; RAISE 'timeout'; END $$"
    ));
    assert_blocked(block.as_mut()).await;
    tokio::join!(holder.query("COMMIT"), block);
}

/// Each row's value equals its number of children, while callers scan a table and the cache is too small.
#[tokio::test(start_paused = true)]
async fn concurrent_routines_lose_no_write_across_snapshots_and_page_misses() {
    let fixture = Fixture::create(&format!(
        "{SETUP};; {INSERT_ROWS};; UPDATE t SET value = 0;;
        INSERT INTO other SELECT n, repeat('y', 900) FROM generate_series(3, 20) n;;
        CREATE TABLE children (parent_id int REFERENCES t, padding text);; CREATE INDEX ON children (parent_id);;
        CREATE FUNCTION add_child(row_id int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(row_id % 7 / 100.0);
            UPDATE t SET value = value + 1 WHERE id = row_id;
            INSERT INTO children VALUES (row_id, repeat('z', 700));
            RETURN (SELECT sum(value) FROM t) = (SELECT count(*) FROM children);
        END $$"
    ))
    .await
    .reopen(16);
    (fixture.storage.fetch_delay).set(Some(Duration::from_millis(1)));
    let mut clients = fixture.connect::<6>();
    let add_children = async |(index, client): (usize, &mut Client)| {
        client.state.isolation.database = IsolationLevel::ReadCommitted;
        for round in 0..5 {
            let offset = (index + index * round) % 5;
            let sql = format!("SELECT sum(id) FROM other WHERE add_child(5 * id - {offset})");
            assert_eq!(client.query(&sql).await, ["210"]);
        }
    };
    join_all(clients.iter_mut().enumerate().map(&add_children)).await;
    let sql = "SELECT sum(value) FROM t WHERE value = (SELECT count(*) FROM children WHERE parent_id = id);; PRAGMA integrity_check";
    assert_eq!(clients[0].query(sql).await, ["600", "ok"]);
}

/// Each statement has a pinned snapshot, because it is reading `t` or writes inside `WITH`. Its routine reads only
/// unchanged tables, so the sleep alone does not repeat it.
#[tokio::test(start_paused = true)]
async fn statement_after_a_write_sees_the_previous_holder_of_its_lock() {
    let functions = "CREATE TABLE unchanged (n int);; CREATE TABLE child (id int REFERENCES other, n bigint);;
        CREATE TABLE sibling (id int REFERENCES other);;
        CREATE FUNCTION count_unchanged() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM unchanged); END $$;;
        CREATE FUNCTION count_after_update() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            UPDATE other SET result = 'closed' WHERE id = 1; RETURN count_unchanged();
        END $$;;
        CREATE FUNCTION read_table() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM unchanged; RETURN NULL; END $$;;
        CREATE TRIGGER read_table AFTER UPDATE ON other FOR EACH ROW EXECUTE FUNCTION read_table();;
        CREATE TRIGGER read_table AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION read_table()";
    let (count, slow_id) = (
        "(SELECT count(*) FROM t)",
        "(SELECT 1 + length(pg_sleep(10)::text) FROM t WHERE id = 1)",
    );
    let lock_row = |strength| {
        format!(
            "SELECT count_unchanged() + {count} FROM (SELECT id FROM other WHERE id = {slow_id} FOR {strength}) AS locked"
        )
    };
    let statements = [
        format!(
            "SELECT count_after_update() + {count} FROM (SELECT pg_sleep(10) FROM t WHERE id = 1) AS sleeps"
        ),
        format!(
            "WITH written AS (UPDATE other SET result = {count} WHERE id = {slow_id} RETURNING result) TABLE written"
        ),
        lock_row("UPDATE"),
        lock_row("SHARE"),
        format!(
            "WITH written AS (INSERT INTO child SELECT {slow_id}, {count} RETURNING n) TABLE written"
        ),
    ];
    // Has a 1 for each statement that must see the commit. A locking clause has its table from the start, and delays `LOCK`.
    for (lock, expected_pattern) in [
        ("SELECT 1", "00000"),
        ("SELECT 1 FROM other WHERE id = 2 FOR UPDATE", "00000"),
        ("INSERT INTO sibling VALUES (1)", "00100"),
        ("SELECT 1 FROM other WHERE id = 1 FOR SHARE", "11100"),
        (
            "SELECT 1 FROM other WHERE id = 1 FOR NO KEY UPDATE",
            "11110",
        ),
        ("SELECT 1 FROM other WHERE id = 1 FOR UPDATE", "11111"),
        ("LOCK other IN EXCLUSIVE MODE", "11001"),
    ] {
        let mut pattern = String::new();
        for sql in &statements {
            let row_count: u32 = run_beside_lock(functions, sql, lock).await[0]
                .parse()
                .unwrap();
            pattern += &(row_count / 100).to_string();
        }
        assert_eq!(pattern, expected_pattern, "{lock}");
    }
}

/// Runs `setup`, and returns the rows of `sql`. 5 s after its start, a transaction runs `lock` and adds 100 rows to `t`.
async fn run_beside_lock(setup: &str, sql: &str, lock: &str) -> Vec<String> {
    let (_fixture, [mut client, mut holder]) = connect_at(IsolationLevel::ReadCommitted).await;
    client.query(setup).await;
    let insert_rows = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        let sql = format!("BEGIN;; {lock};; {INSERT_ROWS};; COMMIT");
        holder.query(&sql).await;
    };
    tokio::join!(client.query(sql), insert_rows).0
}

/// Returns the rows of `t` that a query counts, whose routine writes row 1 of `other`. During the first attempt, a
/// transaction runs `lock` and adds 100, which only a second attempt sees.
async fn count_rows_beside_lock(lock: &str) -> Vec<String> {
    let setup = "INSERT INTO other SELECT generate_series(3, 15000);;
        CREATE FUNCTION count_after_update() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            UPDATE other SET result = 'closed' WHERE id = 1; RETURN (SELECT count(*) FROM other WHERE id = 0);
        END $$";
    let sql = "SELECT count_after_update() + (SELECT count(*) FROM t) FROM (SELECT pg_sleep(10) FROM t WHERE id = 1) AS sleeps";
    run_beside_lock(setup, sql, lock).await
}

#[tokio::test(start_paused = true)]
async fn statement_repeats_only_for_a_lock_on_a_row_that_it_writes() {
    assert_eq!(count_rows_beside_lock("SELECT 1").await, ["1"]);
    let other_row_lock = "SELECT 1 FROM other WHERE id = 2 FOR UPDATE";
    assert_eq!(count_rows_beside_lock(other_row_lock).await, ["1"]);
    // The row's entry is in the newer generation, in the older one, and evicted.
    for row_count in [1, 8000, 15000] {
        let lock = format!("SELECT 1 FROM other WHERE id <= {row_count} FOR SHARE");
        assert_eq!(count_rows_beside_lock(&lock).await, ["101"], "{lock}");
    }
}

/// The commit to `t` pins the snapshot of a statement that uses that table.
#[tokio::test(start_paused = true)]
async fn routine_and_trigger_see_the_rows_of_the_previous_lock_holder() {
    let functions = "CREATE FUNCTION count_after_update() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            UPDATE other SET result = 'closed' WHERE id = 1; RETURN (SELECT count(*) FROM t);
        END $$;;
        CREATE FUNCTION store_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE other SET result = (SELECT count(*) FROM t) WHERE id = 2; RETURN NULL;
        END $$;;
        CREATE TRIGGER store_count AFTER UPDATE ON other FOR EACH ROW WHEN (NEW.result = 'trigger') EXECUTE FUNCTION store_count()";
    for lock in [
        "SELECT 1 FROM other WHERE id = 1 FOR SHARE",
        "SELECT 1 FROM other WHERE id = 1 FOR UPDATE",
        "LOCK other IN SHARE MODE",
    ] {
        for sql in [
            "SELECT count_after_update() FROM (SELECT pg_sleep(10) FROM t WHERE id = 1) AS sleeps",
            "UPDATE other SET result = 'trigger' WHERE id = 1 AND (SELECT pg_sleep(10)::text FROM t WHERE id = 1) = '';; SELECT result FROM other WHERE id = 2",
        ] {
            // An `UPDATE` has its table from its start, so that lock waits for it.
            let is_holder_later = lock.starts_with("LOCK") && sql.starts_with("UPDATE");
            assert_eq!(
                run_beside_lock(functions, sql, lock).await,
                [if is_holder_later { "1" } else { "101" }],
                "{lock}: {sql}"
            );
        }
    }
}
