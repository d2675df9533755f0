//! A routine's schema changes see its variables, and leave the statements that run around them intact.

use tenure_protocol::{IsolationLevel, SqlState};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE account(id int PRIMARY KEY, balance int);;
    INSERT INTO account VALUES (1, 100), (2, 200), (3, 300)";

/// Each makes SQLite discard its schema.
fn list_blocks() -> Vec<String> {
    let changes = [
        "CREATE TEMP TABLE IF NOT EXISTS scratch (i int)",
        "CREATE TEMP TABLE IF NOT EXISTS scratch (i int); ALTER TABLE scratch ALTER i SET DEFAULT 1",
    ];
    let undone_blocks = changes.map(|change| {
        format!("BEGIN {change}; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;")
    });
    [undone_blocks, changes.map(|change| format!("{change};"))].concat()
}

#[tokio::test]
async fn locking_clause_locks_its_rows_after_a_schema_change_of_a_routine() {
    for block in list_blocks() {
        let function = format!(
            "CREATE FUNCTION is_eligible() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN {block} RETURN true; END $$"
        );
        let locking_loop = format!(
            "DO $$ DECLARE item record; BEGIN
                FOR item IN SELECT id FROM account FOR UPDATE LOOP {block} END LOOP; END $$"
        );
        for statement in [
            "SELECT id FROM account WHERE is_eligible() FOR UPDATE",
            &locking_loop,
        ] {
            let fixture = Fixture::create(&format!("{SCHEMA};; {function}")).await;
            let [mut client, mut other] = fixture.connect();
            client.state.isolation.database = IsolationLevel::ReadCommitted;
            client.query(&format!("BEGIN;; {statement}")).await;
            let free_ids = (other.query("SELECT id FROM account FOR UPDATE SKIP LOCKED")).await;
            assert!(free_ids.is_empty(), "{free_ids:?}: {statement}: {block}");
        }
    }
}

#[tokio::test]
async fn create_table_as_reads_variables() {
    for statement in [
        "CREATE TABLE copy AS SELECT id, label FROM account WHERE id < cutoff",
        "CREATE TEMP TABLE copy AS SELECT id, label FROM account WHERE id < item.id",
        "CREATE TABLE copy (id, label) AS WITH few AS (SELECT id FROM account LIMIT cutoff - 1) SELECT id, label FROM few",
        "EXECUTE 'CREATE TABLE copy AS SELECT id, $2 AS label FROM account WHERE id < $1' USING cutoff, label",
    ] {
        let [mut client] = Fixture::create(SCHEMA).await.connect();
        let procedure = format!(
            "CREATE PROCEDURE copy_accounts(cutoff int, label text) LANGUAGE plpgsql AS $$ DECLARE item account; BEGIN
                item.id := cutoff; DROP TABLE IF EXISTS copy; {statement}; END $$"
        );
        client.query(&procedure).await;
        for (arguments, expected) in [("3, 'a'", &["1|a", "2|a"][..]), ("2, 'b'", &["1|b"])] {
            client
                .query(&format!("CALL copy_accounts({arguments})"))
                .await;
            let rows = client.query("SELECT id, label FROM copy ORDER BY id").await;
            assert_eq!(rows, expected, "{statement}");
        }
    }
}

#[tokio::test]
async fn other_definitions_see_no_variable() {
    for (statement, expected) in [
        (
            "CREATE VIEW few AS SELECT cutoff",
            SqlState::UNDEFINED_COLUMN,
        ),
        (
            "CREATE TABLE copy AS SELECT id FROM account",
            SqlState::AMBIGUOUS_COLUMN,
        ),
    ] {
        let [mut client] = Fixture::create(SCHEMA).await.connect();
        let block = format!("DO $$ DECLARE cutoff int; id int; BEGIN {statement}; END $$");
        client.expect_error(&block, expected).await;
    }
}
