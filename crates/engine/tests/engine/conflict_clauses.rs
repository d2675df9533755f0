//! SQLite's `ON CONFLICT` clauses of keys decide in SQLite's order, from the last key to the first.

use crate::support::*;

#[tokio::test]
#[should_panic(expected = "t_code_key")]
async fn known_issue_primary_key_after_a_unique_key_decides_first() {
    let fixture = Fixture::create(
        "CREATE TABLE t (code text UNIQUE, id text PRIMARY KEY ON CONFLICT IGNORE);; INSERT INTO t VALUES ('a', 'b')",
    )
    .await;
    let [mut client] = fixture.connect();
    let script = "INSERT INTO t VALUES ('a', 'b');; TABLE t";
    assert_eq!(client.query(script).await, ["a|b"]);
}
