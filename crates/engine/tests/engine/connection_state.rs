//! Nothing that a statement leaves in a connection or a shared cache changes another's result.

use tenure_protocol::SqlState;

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
