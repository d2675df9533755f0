//! The functions that the engine replaces give the results of SQLite's own.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tenure_protocol::SqlState;

use crate::support::*;

const CHARACTERS: &[&str] = &[
    "a", "a", "A", "b", "1", "é", "É", "€", " ", "%", "%", "_", "*", "*", "?", "[", "]", "^", "-",
];

/// Returns a SQL expression for a short string, or now and then for another kind of value.
fn generate_argument(random: &mut StdRng, characters: &[&str]) -> String {
    let others = [
        "NULL",
        "1",
        "11.5",
        "x'61c3a962'",
        "x'62'",
        "'a' || char(0) || 'b'",
    ];
    if random.random_ratio(1, 12) {
        return others.choose(random).unwrap().to_string();
    }
    let length = random.random_range(0..7);
    let text: String = (0..length)
        .map(|_| *characters.choose(random).unwrap())
        .collect();
    format!("'{text}'")
}

fn query_plain_sqlite(connection: &Connection, sql: &str) -> Option<Vec<String>> {
    let row = connection.query_row(sql, [], |row| row.get(0));
    row.ok().map(|value| vec![value])
}

#[tokio::test]
async fn text_functions_match_sqlite() {
    let fixture = Fixture::create("CREATE TABLE t(x)").await;
    let [mut client] = fixture.connect();
    let plain = Connection::open_in_memory().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut match_count = 0;
    for round in 0..4000 {
        if round % 1000 == 0 {
            let pragma = format!("PRAGMA case_sensitive_like = {}", round / 1000 % 2);
            client.query(&pragma).await;
            plain.execute_batch(&pragma).unwrap();
        }
        // Few distinct characters make matches likely.
        let characters: Vec<_> = CHARACTERS
            .sample(&mut random, 2 + round % 4)
            .copied()
            .collect();
        let [first, second, third] = [(); 3].map(|()| generate_argument(&mut random, &characters));
        let escape = characters[0];
        for call in [
            format!("like({first}, {second})"),
            format!("like('%' || {first} || '%', {third} || {first} || {second})"),
            format!("like({first}, {second}, '{escape}')"),
            format!("like({first}, {second}, {third})"),
            format!("glob({first}, {second})"),
            format!("glob('*[' || {first} || ']*', {second})"),
            format!("instr({first} || {second}, {third})"),
            format!("instr({first}, {second})"),
            format!("replace({first} || {third}, {second}, {third})"),
            format!("ltrim({first}, {second})"),
            format!("rtrim({first}, {second})"),
            format!("trim({first}, {second})"),
            format!("unhex({first}, {second})"),
        ] {
            let sql = format!("SELECT typeof({call}) || hex({call})");
            let expected = query_plain_sqlite(&plain, &sql);
            let sql = sql.replace("like(", "tenure_session_like(");
            assert_eq!(client.try_query(&sql).await.ok(), expected, "{sql}");
            match_count += usize::from(expected.is_some_and(|rows| rows == ["integer31"]));
        }
    }
    assert!(match_count > 5000, "{match_count}");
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
