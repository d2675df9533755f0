//! The functions that the engine replaces give the results of SQLite's own.

use rusqlite::Connection;
use tenure_protocol::SqlState;

use crate::support::*;

fn query_plain_sqlite(connection: &Connection, sql: &str) -> Option<Vec<String>> {
    let row = connection.query_row(sql, [], |row| row.get(0));
    row.ok().map(|value| vec![value])
}

#[tokio::test]
async fn pragma_makes_the_like_function_respect_case() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client, mut other] = fixture.connect();
    let sql = "SELECT like('a%', 'Ab', '!'), like('a%', 'ab', '!')";
    client.query("PRAGMA case_sensitive_like = ON").await;
    assert_eq!(client.query(sql).await, ["f|t"]);
    assert_eq!(other.query(sql).await, ["t|t"]);
}

#[tokio::test]
async fn slow_functions_match_sqlite_on_either_thread() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    let plain = Connection::open_in_memory().unwrap();
    for size in [1, 100_000] {
        let target = format!("json_object('a', hex(zeroblob({size})), 'b', 1)");
        for call in [
            format!(r#"json_array(json_patch({target}, '{{"b": null, "c": [2]}}'))"#),
            format!(r#"hex(jsonb_patch({target}, jsonb('{{"c": 2}}')))"#),
            format!("json_patch({target}, '{{')"),
            format!("quote(json_patch({target}, NULL))"),
            format!("hex(unhex(hex(zeroblob({size})) || '-ff', '-'))"),
        ] {
            let sql = format!("SELECT {call}");
            let expected = query_plain_sqlite(&plain, &sql);
            assert!(client.try_query(&sql).await.ok() == expected, "{sql}");
        }
        let text = format!("(hex(zeroblob({size})) || 'x')");
        let sql = format!("SELECT {text} REGEXP '^0{{2,}}x$', {text} REGEXP 'y'");
        assert_eq!(client.query(&sql).await, ["t|f"]);
    }
    let sql = "SELECT unhex(hex(zeroblob(1000000)), hex(zeroblob(1000000)))";
    client
        .expect_error(sql, SqlState::PROGRAM_LIMIT_EXCEEDED)
        .await;
}
