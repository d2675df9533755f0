//! A commit stores what its client did, whatever happens between its statements.

use std::pin::pin;

use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::{fill_log, hand_off};
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::private_pages::{fetch_row, open_cursor};
use crate::support::*;

const COUPON_TABLE: &str =
    "CREATE TABLE coupon(id serial PRIMARY KEY, code text UNIQUE, owner text);;
     INSERT INTO coupon(code) SELECT (1000 - i) || '-EU' FROM generate_series(1, 100) i";
const SELECT_COUPON: &str = "SELECT code FROM coupon WHERE owner = 'alice'";
const JOB_TABLE: &str = "CREATE TABLE job(name text PRIMARY KEY, state text, priority integer);;
     INSERT INTO job VALUES ('old', 'done', 0)";

#[tokio::test]
async fn moved_update_changes_the_row_that_its_client_read() {
    let format_update = |owner| {
        format!(
            "UPDATE coupon SET owner = '{owner}' WHERE id =
             (SELECT id FROM coupon WHERE code LIKE '%-EU' AND owner IS NULL LIMIT 1)"
        )
    };
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        let fixture = Fixture::create(COUPON_TABLE).await;
        let [mut client] = fixture.connect();
        for owner in ["bob", "carol"] {
            client.query(&format_update(owner)).await;
        }
        client.query(begin).await;
        client.query(&format_update("alice")).await;
        let expected = client.query(SELECT_COUPON).await;
        hand_off(&fixture, [&mut client]);
        client.query("SELECT 1").await;
        client.query("COMMIT").await;
        assert_eq!(client.query(SELECT_COUPON).await, expected);
    }
}

#[tokio::test]
async fn insert_keeps_the_id_that_its_client_read() {
    for uses_handoff in [true, false] {
        let fixture = Fixture::create(
            "CREATE TABLE orders(id serial PRIMARY KEY, customer text);;
             CREATE TABLE last_order(customer text PRIMARY KEY, order_id integer);;
             CREATE TABLE attachment(content BLOB);;
             CREATE TRIGGER record_order AFTER INSERT ON orders
             BEGIN INSERT OR REPLACE INTO last_order VALUES (new.customer, new.id); END",
        )
        .await;
        let [mut first, mut second] = fixture.connect();
        let select_id = "SELECT order_id FROM last_order WHERE customer = 'alice'";
        let sql = format!("BEGIN;; INSERT INTO orders(customer) VALUES ('alice');; {select_id}");
        assert_eq!(first.query(&sql).await, ["1"]);
        open_cursor(&mut first, "SELECT i FROM generate_series(1, 10) i").await;
        fetch_row(&mut first).await;
        let sql = "BEGIN;; INSERT INTO orders(customer) VALUES ('bob') RETURNING id";
        second.query(sql).await;
        if uses_handoff {
            hand_off(&fixture, [&mut first, &mut second]);
        }
        let sql = "INSERT INTO attachment VALUES (zeroblob(300000)), (zeroblob(1)) RETURNING *";
        first.query(sql).await;
        second.query("ROLLBACK").await;
        assert_eq!(first.query(&format!("COMMIT;; {select_id}")).await, ["1"]);
    }
}

#[tokio::test]
async fn handoff_does_not_compute_a_written_value_again() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    let sql =
        "BEGIN;; INSERT INTO event(body) VALUES (current_database());; SELECT body FROM event";
    let expected = client.query(sql).await;
    open_cursor(&mut client, "SELECT id FROM account").await;
    fetch_row(&mut client).await;
    hand_off(&fixture, [&mut client]).set_name("other");
    assert_eq!(
        client.query("COMMIT;; SELECT body FROM event").await,
        expected
    );
}

#[tokio::test]
async fn skip_locked_keeps_its_row_beside_other_writes_to_its_table() {
    for end in ["COMMIT", "CREATE TABLE other(x);; COMMIT"] {
        for (direction, concurrent_write, expected) in [
            ("ASC", "DELETE FROM job WHERE name = 'old'", "b"),
            ("DESC", "INSERT INTO job VALUES ('other', 'done', 0)", "a"),
        ] {
            let fixture = Fixture::create(JOB_TABLE).await;
            let [mut client, mut other] = fixture.connect();
            let sql = format!(
                "BEGIN;; INSERT INTO job VALUES ('a', 'new', 1), ('b', 'new', 2);;
                 DELETE FROM job WHERE name = (SELECT name FROM job WHERE state = 'new'
                 ORDER BY priority {direction} LIMIT 1 FOR UPDATE SKIP LOCKED)"
            );
            client.query(&sql).await;
            other.query(concurrent_write).await;
            client.query(end).await;
            let sql = "SELECT name FROM job WHERE state = 'new'";
            assert_eq!(client.query(sql).await, [expected]);
        }
    }
}

#[tokio::test]
async fn skip_locked_finds_its_own_inserted_row_beside_that_of_another_transaction() {
    let fixture = Fixture::create(JOB_TABLE).await;
    let [mut first, mut second] = fixture.connect();
    let [first_sql, second_sql] = ["a", "b"].map(|name| {
        format!(
            "BEGIN;; INSERT INTO job VALUES ('{name}', 'new', 1);; DELETE FROM job WHERE name IN
             (SELECT name FROM job WHERE state = 'new' FOR UPDATE SKIP LOCKED)"
        )
    });
    first.query(&first_sql).await;
    second.query(&second_sql).await;
    assert_eq!(second.state.change_count, 1);
}

#[tokio::test]
async fn last_insert_rowid_is_the_same_for_all_rows_of_an_insert() {
    let reserve_id = "BEGIN;; INSERT INTO file DEFAULT VALUES RETURNING id";
    for (concurrent_sql, suffix) in [("BEGIN", ""), ("BEGIN", "RETURNING id"), (reserve_id, "")] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        other.query(concurrent_sql).await;
        let sql = format!(
            "BEGIN;; INSERT INTO account VALUES (101, 0);; INSERT INTO file(data)
             VALUES (zeroblob(last_insert_rowid())), (zeroblob(LAST_INSERT_ROWID())) {suffix}"
        );
        client.query(&sql).await;
        let sql = "COMMIT;; SELECT length(data) FROM file";
        assert_eq!(client.query(sql).await, ["101", "101"]);
    }
}

#[tokio::test]
async fn update_to_the_value_of_the_snapshot_overwrites_a_later_commit() {
    for uses_handoff in [false, true] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        let sql = "BEGIN;; INSERT INTO account VALUES (1, 0) ON CONFLICT DO NOTHING";
        client.query(sql).await;
        other.query(INCREMENT).await;
        let sql = "UPDATE account SET value = 10 WHERE id = 1";
        client.query(sql).await;
        if uses_handoff {
            hand_off(&fixture, [&mut client]);
        }
        client.query("COMMIT").await;
        assert_eq!(client.query(SELECT_FIRST).await, ["10"]);
    }
}

#[tokio::test]
async fn restarted_write_keeps_the_time_zone_of_its_statement() {
    let fixture = Fixture::create(
        "CREATE TABLE shift(id integer PRIMARY KEY, ended_at timestamptz, day date);;
         INSERT INTO shift(id) VALUES (1)",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    client.state.time_zone = find_zone("Asia/Tokyo");
    other
        .query("BEGIN;; UPDATE shift SET ended_at = '2030-01-01 20:00Z'")
        .await;
    {
        let mut request =
            pin!(client.query("BEGIN;; UPDATE shift SET day = ended_at::date WHERE id = 1"));
        assert_blocked(request.as_mut()).await;
        other.query("COMMIT").await;
        request.await;
    }
    client.state.time_zone = find_zone("Europe/Berlin");
    assert_eq!(
        client.query("COMMIT;; SELECT day FROM shift").await,
        ["2030-01-02"]
    );
    // A request that a handoff has suspended resumes with the state of its reply.
    assert_eq!(client.state.time_zone, find_zone("Europe/Berlin"));
}

#[tokio::test]
async fn rows_of_a_canceled_statement_are_validated() {
    let columns = "value, zeroblob(300000)";
    let endless_rows = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i FROM s)";
    for sql in [
        format!("{endless_rows} SELECT {columns} FROM s, account WHERE id + 0 = 1"),
        format!(
            "UPDATE file SET data = NULL RETURNING (SELECT value FROM account WHERE id = 1) AS {columns}"
        ),
    ] {
        for (id, expected) in [(1, Some(SqlState::SERIALIZATION_FAILURE)), (2, None)] {
            let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
            let [mut client, mut other] = fixture.connect();
            client
                .query("INSERT INTO file(id) VALUES (1), (2), (3);; BEGIN;; SAVEPOINT s")
                .await;
            {
                let (session, (sender, mut sink)) = (client.id, GatedSink::create());
                let mut request = pin!(client.send_with_sink(parse_steps(&sql), &mut sink));
                assert_blocked(request.as_mut()).await;
                fixture.database.cancel(session);
                sender.send_replace(true);
                request.await;
            }
            client.query("ROLLBACK TO s").await;
            hand_off(&fixture, [&mut client, &mut other]);
            other
                .query(&format!("UPDATE account SET value = 60 WHERE id = {id}"))
                .await;
            let result = client
                .try_query("UPDATE account SET value = 11 WHERE id = 1;; COMMIT")
                .await;
            assert_eq!(result.err().map(|error| error.state), expected, "{sql}");
        }
    }
}

#[tokio::test]
async fn reader_goes_on_if_a_skipped_definition_would_now_write() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("BEGIN;; DROP TABLE IF EXISTS staging;; SELECT count(*) FROM account")
        .await;
    other.query("CREATE TABLE staging(x)").await;
    assert_eq!(
        client.query(&format!("{SELECT_FIRST};; COMMIT")).await,
        ["10"]
    );
}

#[tokio::test]
async fn cursor_of_a_reader_outlasts_many_statements() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN READ ONLY").await;
    open_cursor(&mut client, "SELECT value FROM account").await;
    fill_log(&mut client).await;
    assert_eq!(fetch_row(&mut client).await, ["20"]);
}

#[tokio::test]
async fn transaction_moves_after_a_query_has_failed_behind_another_result() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; DELETE FROM account WHERE id = 1;; SAVEPOINT s")
        .await;
    let sql = "SELECT zeroblob(100000);; SELECT hex(zeroblob(100))::text, 1 / (i - 1000) \
               FROM generate_series(1, 1000) i, account WHERE id = 2";
    client.expect_error(sql, SqlState::DIVISION_BY_ZERO).await;
    client.query("ROLLBACK TO s").await;
    hand_off(&fixture, [&mut client]);
    client.query("COMMIT").await;
}
