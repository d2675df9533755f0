//! The locking clause of a routine's cursor or loop applies to each row at its fetch.

use std::pin::pin;
use std::time::Duration;

use tenure_protocol::{IsolationLevel, SqlState};

use crate::support::*;

const SCHEMA: &str =
    "CREATE TABLE job(id int PRIMARY KEY, state int);; CREATE TABLE result(id int, state int);;
    INSERT INTO job SELECT i, 0 FROM generate_series(1, 70) AS i";
const COUNT_LOCKED_JOBS: &str =
    "SELECT 70 - count(*) FROM (SELECT FROM job FOR UPDATE SKIP LOCKED) AS free";

async fn connect_clients() -> [Client; 2] {
    let mut clients = Fixture::create(SCHEMA).await.connect();
    (clients.iter_mut()).for_each(|it| it.state.isolation.database = IsolationLevel::ReadCommitted);
    clients
}

/// In a function, PostgreSQL's loop over a query fetches 10 rows, and then 50.
#[tokio::test]
async fn routine_locks_only_the_rows_that_it_fetches() {
    let query = "SELECT * FROM job ORDER BY id FOR UPDATE SKIP LOCKED";
    for (body, expected_count, next_id) in [
        ("OPEN jobs; FETCH jobs INTO item;".to_owned(), "1", "2"),
        (
            "OPEN jobs; FETCH RELATIVE 3 FROM jobs INTO item;".to_owned(),
            "3",
            "6",
        ),
        (
            "FOR other IN jobs LOOP RETURN other.id; END LOOP;".to_owned(),
            "1",
            "2",
        ),
        (
            format!("FOR item IN {query} LOOP EXIT; END LOOP;"),
            "10",
            "11",
        ),
        (
            format!("FOR item IN EXECUTE '{query}' LOOP EXIT WHEN item.id > 10; END LOOP;"),
            "60",
            "61",
        ),
    ] {
        let [mut client, mut other] = connect_clients().await;
        client.query(&format!(
            "CREATE FUNCTION claim_job() RETURNS int LANGUAGE plpgsql AS $$
            DECLARE item record; jobs CURSOR FOR {query}; BEGIN {body} RETURN item.id; END $$;; BEGIN;; SELECT claim_job()"
        ))
        .await;
        assert_eq!(
            other.query(COUNT_LOCKED_JOBS).await,
            [expected_count],
            "{body}"
        );
        assert_eq!(other.query("SELECT claim_job()").await, [next_id], "{body}");
    }
}

fn format_loop(limit: &str, body: &str) -> String {
    format!(
        "DO $$ DECLARE item record; BEGIN FOR item IN SELECT * FROM job WHERE id <= 4 ORDER BY id {limit} FOR UPDATE LOOP
            INSERT INTO result VALUES (item.id, item.state); {body}
        END LOOP; END $$"
    )
}

/// The limit and the body of a loop, and the ids that it gets.
const WRITING_LOOPS: [(&str, &str, Result<&str, SqlState>); 6] = [
    ("", "DELETE FROM job WHERE id = item.id + 1;", Ok("1 3")),
    ("", "UPDATE job SET state = 1 WHERE id > item.id;", Ok("1")),
    ("", "DELETE FROM job WHERE id = item.id;", Ok("1 2 3 4")),
    (
        "",
        "BEGIN UPDATE job SET state = 1; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;",
        Ok("1 2 3 4"),
    ),
    (
        "LIMIT 3",
        "DELETE FROM job WHERE id = item.id;",
        Ok("1 2 3"),
    ),
    (
        "LIMIT 3",
        "DELETE FROM job WHERE id = item.id + 1;",
        Err(SqlState::FEATURE_NOT_SUPPORTED),
    ),
];

async fn check_loop(client: &mut Client, block: &str, expected: Result<&str, SqlState>) {
    let result = client
        .try_query(&format!("{block};; SELECT id FROM result"))
        .await;
    let ids = result.map(|rows| rows.join(" ")).map_err(|it| it.state);
    assert_eq!(ids, expected.map(String::from), "{block}");
}

#[tokio::test]
async fn loop_omits_the_rows_that_its_body_has_written() {
    for prefix in ["", "CREATE TABLE extra(x int);"] {
        for (limit, body, expected) in WRITING_LOOPS {
            let [mut client, _] = connect_clients().await;
            let block =
                format_loop(limit, body).replace("BEGIN FOR", &format!("BEGIN {prefix} FOR"));
            check_loop(&mut client, &block, expected).await;
        }
    }
}

#[tokio::test]
async fn loop_inside_the_query_of_a_cursor_leaves_it_its_keys() {
    let [mut client, _] = connect_clients().await;
    let sql = "CREATE FUNCTION sum_numbers(last int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE number int; total int = 0; BEGIN
            FOR number IN SELECT id FROM job WHERE id <= last LOOP total = total + number; END LOOP; RETURN total;
        END $$;;
        DO $$ DECLARE item record; BEGIN FOR item IN SELECT id FROM job WHERE sum_numbers(id) <= 10 FOR UPDATE LOOP
            INSERT INTO result VALUES (item.id); DELETE FROM job WHERE id = item.id + 1;
        END LOOP; END $$;;
        SELECT id FROM result";
    assert_eq!(client.query(sql).await, ["1", "3"]);
}

#[tokio::test]
async fn loop_gets_the_row_that_the_holder_of_its_lock_commits() {
    let [mut client, mut other] = connect_clients().await;
    other
        .query("BEGIN;; UPDATE job SET state = 7 WHERE id = 3")
        .await;
    let sql = format!("{};; SELECT * FROM result", format_loop("", ""));
    let mut block = pin!(client.query(&sql));
    assert_blocked(block.as_mut()).await;
    other.query("COMMIT").await;
    assert_eq!(block.await, ["1|0", "2|0", "3|7", "4|0"]);
}

#[tokio::test(start_paused = true)]
async fn loop_loses_no_update_that_commits_between_its_fetches() {
    let [mut client, mut other] = connect_clients().await;
    let body = "PERFORM pg_sleep(1); UPDATE job SET state = item.state + 1 WHERE id = item.id;";
    let update_last_job = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        other
            .query("UPDATE job SET state = state + 10 WHERE id = 4")
            .await;
    };
    let sql = format_loop("", body);
    tokio::join!(client.query(&sql), update_last_job);
    assert_eq!(
        client.query("SELECT state FROM job WHERE id <= 4").await,
        ["1", "1", "1", "11"]
    );
}

/// Returns how many jobs are locked after one fetch from `query`.
async fn count_locks_of_first_fetch(query: &str) -> String {
    let [mut client, mut other] = connect_clients().await;
    let sql = format!(
        "CREATE SEQUENCE s;; BEGIN;; DO $$ DECLARE item record; jobs CURSOR FOR {query}; BEGIN OPEN jobs; FETCH jobs INTO item; END $$"
    );
    client.query(&sql).await;
    other.query(COUNT_LOCKED_JOBS).await.remove(0)
}

#[tokio::test]
async fn routine_locks_only_fetched_rows_within_a_limit() {
    for (query, expected) in [
        ("SELECT * FROM job ORDER BY id LIMIT 5 FOR UPDATE", "1"),
        (
            "SELECT * FROM job ORDER BY id OFFSET 2 FOR UPDATE NOWAIT",
            "3",
        ),
        ("SELECT * FROM job WHERE id < 5 OFFSET 9 FOR UPDATE", "4"),
        ("SELECT nextval('s') FROM job ORDER BY id FOR UPDATE", "1"),
        (
            "SELECT * FROM (SELECT * FROM job LIMIT 9 FOR UPDATE) AS s WHERE id > 3",
            "4",
        ),
        (
            "SELECT * FROM (SELECT * FROM job LIMIT 9 FOR UPDATE) AS s",
            "1",
        ),
        (
            "SELECT count(*) FROM (SELECT * FROM job FOR UPDATE) AS s",
            "70",
        ),
    ] {
        assert_eq!(count_locks_of_first_fetch(query).await, expected, "{query}");
    }
}

#[tokio::test]
#[should_panic(expected = "5 jobs are locked")]
async fn known_issue_routine_skips_and_locks_only_fetched_rows_within_a_limit() {
    let count =
        count_locks_of_first_fetch("SELECT * FROM job LIMIT 5 FOR UPDATE SKIP LOCKED").await;
    assert_eq!(count, "1", "{count} jobs are locked");
}

#[tokio::test]
async fn loop_with_a_limit_replaces_a_row_that_the_holder_of_its_lock_deletes() {
    let [mut client, mut other] = connect_clients().await;
    other.query("BEGIN;; DELETE FROM job WHERE id = 2").await;
    let sql = format!("{};; SELECT id FROM result", format_loop("LIMIT 3", ""));
    let mut block = pin!(client.query(&sql));
    assert_blocked(block.as_mut()).await;
    other.query("COMMIT").await;
    assert_eq!(block.await, ["1", "3", "4"]);
}

/// PostgreSQL has fetched ten rows before the body first runs.
#[tokio::test]
async fn loop_that_could_not_commit_keeps_the_rows_of_its_batch() {
    let block = format_loop("", "UPDATE job SET state = 1 WHERE id > item.id;");
    let procedure = block.replace("DO", "CREATE PROCEDURE run_jobs() LANGUAGE plpgsql AS");
    let function = "CREATE FUNCTION call_jobs() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CALL run_jobs(); END $$";
    for script in [
        format!("BEGIN;; {block}"),
        format!("BEGIN;; CREATE TABLE extra(x int);; {block}"),
        format!("{procedure};; BEGIN;; CALL run_jobs()"),
        format!("{procedure};; {function};; SELECT call_jobs()"),
        format!("{procedure} SECURITY DEFINER;; CALL run_jobs()"),
        format!("{procedure} SET search_path = public;; CALL run_jobs()"),
        format!("{procedure};; DO $$ BEGIN EXECUTE 'CALL run_jobs()'; END $$"),
        format!("{procedure};; DO $$ BEGIN CALL run_jobs(); EXCEPTION WHEN OTHERS THEN END $$"),
        format!(
            "{procedure};; CREATE PROCEDURE call_jobs() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN CALL run_jobs(); END $$;; CALL call_jobs()"
        ),
    ] {
        let [mut client, _] = connect_clients().await;
        client.query(&script).await;
        let ids = client.query("SELECT id FROM result").await;
        assert_eq!(ids, ["1", "2", "3", "4"], "{script}");
    }
}

#[tokio::test]
async fn loop_that_could_commit_fetches_single_rows() {
    let block = format_loop("", "UPDATE job SET state = 1 WHERE id > item.id;");
    let procedure = block.replace("DO", "CREATE PROCEDURE run_jobs() LANGUAGE plpgsql AS");
    for script in [
        format!("{procedure};; CALL run_jobs()"),
        format!("{procedure};; DO $$ BEGIN CALL run_jobs(); END $$"),
        format!(
            "{procedure};; DO $$ BEGIN RAISE 'undo'; EXCEPTION WHEN OTHERS THEN CALL run_jobs(); END $$"
        ),
        block.replace("END $$", "EXCEPTION WHEN OTHERS THEN END $$"),
    ] {
        let [mut client, _] = connect_clients().await;
        client.query(&script).await;
        assert_eq!(
            client.query("SELECT id FROM result").await,
            ["1"],
            "{script}"
        );
    }
}

#[tokio::test]
async fn loop_over_a_temp_table_omits_its_deleted_rows() {
    for table in [
        "job AS TABLE job",
        "job(id int PRIMARY KEY, state int) WITHOUT ROWID;; INSERT INTO job SELECT * FROM public.job",
    ] {
        for (limit, body, expected) in WRITING_LOOPS {
            let [mut client, mut other] = connect_clients().await;
            // The table of the same name gets no lock.
            other.query("BEGIN;; SELECT id FROM job FOR UPDATE").await;
            client.query(&format!("CREATE TEMP TABLE {table}")).await;
            check_loop(&mut client, &format_loop(limit, body), expected).await;
        }
    }
}

#[tokio::test]
async fn loop_locks_no_temp_table() {
    let [mut client, _] = connect_clients().await;
    let sql = "CREATE TEMP TABLE job AS TABLE job;; CREATE TEMP TABLE result(id int, state int);; BEGIN READ ONLY";
    client.query(sql).await;
    check_loop(&mut client, &format_loop("", ""), Ok("1 2 3 4")).await;
}

#[tokio::test]
async fn call_above_a_locking_clause_follows_its_lock() {
    const LOCKED: &str = "(SELECT id FROM job LIMIT 1 FOR UPDATE)";
    for query in [
        format!("SELECT book_job(id) FROM {LOCKED} AS s"),
        format!("SELECT book_job(id) FROM {LOCKED} AS s ORDER BY 1"),
        format!("SELECT sum(book_job(id)) FROM {LOCKED} AS s"),
        format!("SELECT id FROM {LOCKED} AS s WHERE book_job(id) > 0"),
        format!("SELECT s.id FROM {LOCKED} AS s, book_job(s.id)"),
        format!("SELECT book_job({LOCKED})"),
    ] {
        let [mut client, mut other] = connect_clients().await;
        let block =
            format!("DO $$ DECLARE item record; BEGIN FOR item IN {query} LOOP END LOOP; END $$");
        let function = "CREATE FUNCTION book_job(job_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO result SELECT job_id WHERE NOT EXISTS (SELECT FROM result); RETURN 1; END $$";
        other.query(&format!("{function};; BEGIN;; {block}")).await;
        {
            let mut second_block = pin!(client.query(&block));
            assert_blocked(second_block.as_mut()).await;
            other.query("COMMIT").await;
            second_block.await;
        }
        assert_eq!(other.query("SELECT id FROM result").await, ["1"], "{query}");
    }
}
