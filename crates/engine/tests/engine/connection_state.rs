//! Nothing that a statement leaves in a connection or a shared cache changes another's result.

use tenure_protocol::SqlState;

use crate::moves::hand_off;
use crate::support::*;

#[tokio::test]
async fn connection_keeps_no_schema_that_was_rolled_back() {
    let fixture = Fixture::create(
        "CREATE TABLE account(id integer PRIMARY KEY, email text) STRICT;;
         INSERT INTO account VALUES (1, 'a')",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    // The temp table makes the session keep its connection.
    let sql = "CREATE TEMP TABLE scratch(x);; BEGIN;; CREATE TABLE draft(x);; SAVEPOINT s";
    client.query(sql).await;
    let sql = "ALTER TABLE account ADD COLUMN is_active boolean";
    client.try_query(sql).await.unwrap_err();
    let sql = "ROLLBACK TO s;; SELECT count(*) FROM account;; ROLLBACK";
    client.query(sql).await;
    other.query("CREATE UNIQUE INDEX i ON account(email)").await;
    let sql = "INSERT INTO account VALUES (2, 'a')";
    client.expect_error(sql, SqlState::UNIQUE_VIOLATION).await;
    client.query("INSERT INTO account VALUES (3, 'c')").await;
    assert_eq!(other.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test]
async fn deferred_foreign_keys_do_not_outlast_their_transaction() {
    let fixture = Fixture::create(
        "CREATE TABLE parent(id integer PRIMARY KEY);; INSERT INTO parent VALUES (1);;
         CREATE TABLE child(id integer REFERENCES parent ON DELETE RESTRICT);;
         INSERT INTO child VALUES (1)",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    let replace = "REPLACE INTO parent VALUES (1)";
    client
        .query(&format!(
            "BEGIN;; PRAGMA defer_foreign_keys = ON;;{replace};; ROLLBACK"
        ))
        .await;
    other
        .expect_error(replace, SqlState::FOREIGN_KEY_VIOLATION)
        .await;
}

#[tokio::test]
async fn locks_use_the_last_insert_rowid_of_their_own_session() {
    let fixture = Fixture::create("CREATE TABLE job(id INTEGER PRIMARY KEY)").await;
    let [mut client, mut other] = fixture.connect();
    client.query("INSERT INTO job VALUES (1)").await;
    other.query("INSERT INTO job VALUES (2)").await;
    client
        .query("SELECT pg_advisory_lock(last_insert_rowid())")
        .await;
    assert_eq!(client.query("SELECT pg_advisory_unlock(1)").await, ["t"]);
    other.query("INSERT INTO job VALUES (3)").await;
    let sql = "BEGIN;; SELECT id FROM job WHERE id = last_insert_rowid() FOR UPDATE SKIP LOCKED";
    assert_eq!(client.query(sql).await, ["1"]);
}

#[tokio::test]
async fn full_text_option_that_was_rolled_back_has_no_effect() {
    let fixture = Fixture::create(
        "CREATE VIRTUAL TABLE document USING fts5(title, body);;
         INSERT INTO document VALUES ('x', 'y y'), ('y', 'x x x'), ('q', 'q'), ('q', 'q'), ('q', 'q')",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    let insert = "INSERT INTO document(document, rank) VALUES";
    other.query("CREATE TEMP TABLE scratch(x)").await;
    client
        .query(&format!(
            "BEGIN;; {insert} ('rank', 'bm25(100.0, 0.1)');; ROLLBACK"
        ))
        .await;
    other.query(&format!("{insert} ('automerge', 8)")).await;
    let sql = "SELECT rowid FROM document WHERE document MATCH 'x' ORDER BY rank";
    assert_eq!(client.query(sql).await, ["2", "1"]);
}

#[tokio::test]
async fn kept_connection_sees_the_rank_that_follows_its_undone_one() {
    let fixture = Fixture::create(
        "CREATE VIRTUAL TABLE page USING fts5(title, body);;
        INSERT INTO page VALUES ('x x', 'y'), ('y', 'x x'), ('a', 'b'), ('c', 'd'), ('e', 'f')",
    )
    .await;
    let [mut client, mut other] = fixture.connect();
    let set_rank =
        |weights| format!("INSERT INTO page(page, rank) VALUES ('rank', 'bm25({weights})')");
    client.query("CREATE TEMP TABLE scratch(x)").await;
    (client.query(&format!("BEGIN;; {};; ROLLBACK", set_rank("50.0, 1.0")))).await;
    other.query(&set_rank("1.0, 50.0")).await;
    let sql = "SELECT rowid FROM page WHERE page MATCH 'x' ORDER BY rank";
    assert_eq!(client.query(sql).await, ["2", "1"]);
}

#[tokio::test]
async fn definition_converts_its_literal_in_the_time_zone_of_its_own_execution() {
    let fixture = Fixture::create("CREATE TABLE event(id integer, moment timestamptz)").await;
    let [mut client, mut other] = fixture.connect();
    let alter = "ALTER TABLE event ALTER moment SET DEFAULT '2030-01-01 09:00'";
    other.send_steps(vec![create_describe_step(alter)]).await;
    client.state.time_zone = find_zone("Asia/Tokyo");
    client.query(&format!("BEGIN;;{alter}")).await;
    client.state.time_zone = find_zone("UTC");
    for _ in 0..2 {
        let sql = "INSERT INTO event(id) VALUES (1) RETURNING moment";
        assert_eq!(client.query(sql).await, ["2030-01-01 00:00:00+00"]);
        hand_off(&fixture, [&mut client]);
    }
}

#[tokio::test]
async fn lists_of_tables_and_modules_do_not_fail_a_rebuild() {
    let create_table = |name| format!("CREATE TABLE {name}(id serial PRIMARY KEY)");
    for sql in [
        "SELECT name FROM pragma_table_list",
        "PRAGMA table_list",
        "SELECT name FROM pragma_module_list",
        "PRAGMA module_list",
    ] {
        let fixture = Fixture::create(&["t", "p", "c", "d"].map(create_table).join(";;")).await;
        let [mut client] = fixture.connect();
        client
            .query(&format!(
                "SELECT * FROM pragma_index_list('t');; BEGIN IMMEDIATE;; {sql}"
            ))
            .await;
        hand_off(&fixture, [&mut client]);
        assert_eq!(client.try_query("COMMIT").await, Ok(Vec::new()), "{sql}");
    }
}

#[tokio::test]
async fn older_snapshot_gets_no_plan_of_a_committed_migration() {
    let fixture =
        Fixture::create("CREATE TABLE item(a integer);; INSERT INTO item VALUES (1)").await;
    let [mut reader, mut migration] = fixture.connect();
    let sql = "SELECT * FROM item";
    reader.query(&format!("BEGIN READ ONLY;;{sql}")).await;
    migration
        .query(&format!(
            "BEGIN;; ALTER TABLE item ADD COLUMN b integer;;{sql};; COMMIT"
        ))
        .await;
    assert_eq!(reader.query(sql).await, ["1"]);
}
