//! SQLite's `ON CONFLICT` clauses of keys decide in SQLite's order, from the last key to the first.

use crate::support::*;

#[tokio::test]
async fn primary_key_after_a_unique_key_decides_first() {
    let fixture = Fixture::create(
        "CREATE TABLE t (code text UNIQUE, id text PRIMARY KEY ON CONFLICT IGNORE);; INSERT INTO t VALUES ('a', 'b')",
    )
    .await;
    let [mut client] = fixture.connect();
    let script = "INSERT INTO t VALUES ('a', 'b');; TABLE t";
    assert_eq!(client.query(script).await, ["a|b"]);
}

#[tokio::test]
async fn every_order_of_keys_decides_as_in_sqlite() {
    const CLAUSES: [&str; 4] = [
        "",
        "ON CONFLICT IGNORE",
        "ON CONFLICT REPLACE",
        "ON CONFLICT ABORT",
    ];
    const QUERY: &str = "SELECT count(*) || ':' || max(n) FROM t";
    let [mut client] = Fixture::create("SELECT 1").await.connect();
    for kinds in [["UNIQUE", "PRIMARY KEY"], ["PRIMARY KEY", "UNIQUE"]] {
        for (first, second) in CLAUSES
            .iter()
            .flat_map(|it| CLAUSES.map(|other| (it, other)))
        {
            let statements = [
                format!(
                    "CREATE TABLE t (a text {} {first}, b text {} {second}, n int)",
                    kinds[0], kinds[1]
                ),
                "INSERT INTO t VALUES ('a', 'b', 1)".to_owned(),
                "INSERT INTO t VALUES ('a', 'b', 2)".to_owned(),
            ];
            let sqlite = rusqlite::Connection::open_in_memory().unwrap();
            for sql in &statements {
                let is_accepted = sqlite.execute_batch(sql).is_ok();
                assert_eq!(
                    client.try_query(sql).await.is_ok(),
                    is_accepted,
                    "{}",
                    statements[0]
                );
            }
            let expected: String = sqlite.query_row(QUERY, [], |row| row.get(0)).unwrap();
            assert_eq!(
                client.query_outcome(QUERY).await,
                expected,
                "{}",
                statements[0]
            );
            client.query("DROP TABLE t").await;
        }
    }
}
