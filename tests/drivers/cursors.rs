//! A cursor belongs to the savepoint and the snapshot at which it was declared.

use tokio_postgres::{Client, SimpleQueryMessage};

use crate::start_shop;

/// Runs each statement, and compares its values or its SQLSTATE with PostgreSQL's.
pub async fn assert_outcomes(client: &Client, script: &[(&str, &str)]) {
    for (index, (sql, expected)) in script.iter().enumerate() {
        let get_value = |message: SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        };
        let outcome: String = match client.simple_query(sql).await {
            Ok(messages) => messages.into_iter().filter_map(get_value).collect(),
            Err(error) => error.code().unwrap().code().into(),
        };
        assert_eq!(outcome, *expected, "statement {index}: {sql}");
    }
}

#[tokio::test]
async fn held_cursor_does_not_outlive_a_failed_script() {
    let (cluster, database) = start_shop().await;
    let script = [
        (
            "DECLARE c CURSOR WITH HOLD FOR SELECT 1; SELECT 1 / 0",
            "0A000",
        ),
        ("FETCH c", "34000"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn rollback_to_a_savepoint_closes_only_later_cursors() {
    let (cluster, database) = start_shop().await;
    let script = [
        ("INSERT INTO items (n) VALUES (1), (2), (3)", ""),
        ("BEGIN; SAVEPOINT first", ""),
        (
            "DECLARE early CURSOR FOR SELECT n FROM items ORDER BY n",
            "",
        ),
        ("SAVEPOINT second", ""),
        (
            "DECLARE late CURSOR FOR SELECT n FROM items ORDER BY n; FETCH 1 FROM late",
            "1",
        ),
        ("SELECT missing", "42703"),
        ("ROLLBACK TO second; FETCH 1 FROM early", "1"),
        ("FETCH 1 FROM late", "34000"),
        ("ROLLBACK TO second; DECLARE late CURSOR FOR SELECT 7", ""),
        ("RELEASE second; SAVEPOINT third; ROLLBACK TO third", ""),
        ("FETCH 1 FROM late; FETCH 1 FROM early", "72"),
        ("ROLLBACK TO first; FETCH 1 FROM early", "34000"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn cursor_does_not_see_a_write_that_precedes_its_first_fetch() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let script = [
        ("INSERT INTO items (n) VALUES (1), (2), (3)", ""),
        (
            "BEGIN; DECLARE c CURSOR FOR SELECT n FROM items ORDER BY n",
            "",
        ),
        ("UPDATE items SET n = n + 3", ""),
        ("FETCH 1 FROM c", "1"),
        ("FETCH ALL FROM c; COMMIT", "23"),
    ];
    assert_outcomes(&client, &script).await;

    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT n FROM items", &[]).await.unwrap();
    transaction
        .batch_execute("DELETE FROM items")
        .await
        .unwrap();
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 3);
}

#[tokio::test]
async fn held_cursors_share_one_size_limit() {
    let (cluster, database) = start_shop().await;
    let [first, second] = ["a", "b"].map(|name| {
        format!("DECLARE {name} CURSOR WITH HOLD FOR SELECT zeroblob(500000) FROM generate_series(1, 40)")
    });
    let script = [
        (&*first, ""),
        (&second, "54000"),
        ("MOVE b", "34000"),
        (
            "DECLARE b CURSOR WITH HOLD FOR SELECT zeroblob(500000) FROM generate_series(1, 2000000000)",
            "54000",
        ),
        ("CLOSE a", ""),
        (&second, ""),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn values_of_a_portal_are_checked_before_its_execution() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let transaction = client.transaction().await.unwrap();
    let sql = "SELECT $1::text WHERE 2 = ANY($2)";
    let portal = transaction.bind(sql, &[&"a", &vec![1, 2]]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 1);
    let result = transaction.bind(sql, &[&"\0", &vec![1, 2]]).await;
    assert_eq!(crate::support::get_sqlstate(&result), Some("22021"));
}

#[tokio::test]
async fn first_statement_cursor_sees_no_commit_after_its_declaration() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    let declaration = ("DECLARE c CURSOR FOR SELECT count(*) FROM items", "");
    for (begin, row_count) in [("BEGIN", "0"), ("BEGIN READ ONLY", "1")] {
        assert_outcomes(&client, &[(begin, ""), declaration]).await;
        assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
        assert_outcomes(&client, &[("FETCH ALL FROM c", row_count), ("COMMIT", "")]).await;
    }
}

#[tokio::test]
async fn write_or_lock_does_not_show_a_cursor_later_commits() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    assert_outcomes(&client, &[("CREATE TABLE log (n int)", "")]).await;
    for statement in ["DELETE FROM log", "SELECT n FROM log FOR UPDATE"] {
        for (condition, expected) in [("id > 0", "40001"), ("id < 0", "0")] {
            let declaration =
                format!("DECLARE c CURSOR FOR SELECT count(*) FROM items WHERE {condition}");
            assert_outcomes(&client, &[("BEGIN", ""), (&declaration, "")]).await;
            assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
            assert_outcomes(
                &client,
                &[
                    (statement, ""),
                    ("FETCH ALL FROM c", expected),
                    ("ROLLBACK", ""),
                ],
            )
            .await;
        }
    }
}

#[tokio::test]
async fn locking_cursor_neither_delays_nor_sees_a_later_insert() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    let declaration = "DECLARE c CURSOR FOR SELECT id FROM items FOR UPDATE";
    assert_outcomes(&client, &[("BEGIN", ""), (declaration, "")]).await;
    assert_outcomes(
        &other,
        &[
            ("SET lock_timeout = 10", ""),
            ("INSERT INTO items DEFAULT VALUES", ""),
        ],
    )
    .await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "")]).await;
}

#[tokio::test]
async fn skip_locked_cursor_sees_no_insert_after_its_declaration() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    let declaration = "DECLARE c CURSOR FOR SELECT id FROM items FOR UPDATE SKIP LOCKED";
    assert_outcomes(&client, &[("BEGIN", ""), (declaration, "")]).await;
    assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
    assert_outcomes(&client, &[("FETCH ALL FROM c", "")]).await;
}

#[tokio::test]
async fn portal_of_a_table_creation_runs_only_at_its_execution() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction
        .bind("CREATE TABLE copy AS SELECT n FROM items", &[])
        .await
        .unwrap();
    transaction
        .batch_execute("DELETE FROM items; CREATE TABLE copy (n int); DROP TABLE copy")
        .await
        .unwrap();
    transaction.query_portal(&portal, 0).await.unwrap();
    transaction
        .batch_execute("SELECT n FROM copy")
        .await
        .unwrap();
}

#[tokio::test]
async fn changed_rows_fail_only_the_cursor_that_was_declared_before_them() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    assert_outcomes(&client, &[("CREATE TABLE log (n int)", "")]).await;
    let query = "SELECT count(*) AS security_advisory_setval FROM items";
    let declaration = format!("DECLARE c CURSOR FOR {query}");
    for (sql, row_count, expected) in [
        ("RELEASE s", "1", "40001"),
        ("CLOSE c", "2", "2"),
        ("ROLLBACK TO s", "3", "3"),
    ] {
        assert_outcomes(
            &client,
            &[("BEGIN; SAVEPOINT s", ""), (&declaration, ""), (sql, "")],
        )
        .await;
        assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
        assert_outcomes(
            &client,
            &[("SELECT n FROM log FOR UPDATE", ""), (query, row_count)],
        )
        .await;
        if expected == row_count {
            assert_outcomes(&client, &[(&declaration, "")]).await;
        }
        assert_outcomes(&client, &[("FETCH ALL FROM c", expected), ("ROLLBACK", "")]).await;
    }
}

#[tokio::test]
async fn cursor_in_random_order_notices_any_new_row() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    let script = [
        (
            "CREATE TABLE log (n int); INSERT INTO items (n) SELECT * FROM generate_series(1, 500)",
            "",
        ),
        (
            "BEGIN; DECLARE c CURSOR FOR SELECT id FROM items ORDER BY random() LIMIT 1",
            "",
        ),
    ];
    assert_outcomes(&client, &script).await;
    assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
    assert_outcomes(&client, &[("DELETE FROM log", ""), ("FETCH c", "40001")]).await;
}

#[tokio::test]
async fn portal_sees_no_commit_after_its_bind() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let other = cluster.connect(&database).await;
    let statement = client.prepare("SELECT n FROM items").await.unwrap();
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind(&statement, &[]).await.unwrap();
    assert_outcomes(&other, &[("INSERT INTO items DEFAULT VALUES", "")]).await;
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 0);
    transaction.commit().await.unwrap();
}

#[tokio::test]
async fn held_cursor_shows_no_time_in_an_earlier_time_zone() {
    let (cluster, database) = start_shop().await;
    let script = [
        ("SET TimeZone = 'Asia/Tokyo'", ""),
        (
            "DECLARE times CURSOR WITH HOLD FOR SELECT timestamptz '2024-01-01 00:00+00'",
            "",
        ),
        (
            "DECLARE numbers CURSOR WITH HOLD FOR SELECT 1, interval '1 day'",
            "",
        ),
        ("SET TimeZone = 'UTC'", ""),
        ("FETCH times", "0A000"),
        ("FETCH numbers", "1"),
        ("SET TimeZone = 'Asia/Tokyo'", ""),
        ("FETCH times", "2024-01-01 09:00:00+09"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

/// psycopg sends this query after a failed `DECLARE`, and would raise its error instead.
#[tokio::test]
async fn psycopg_can_look_up_a_cursor_before_closing_it() {
    let (cluster, database) = start_shop().await;
    let lookup = "SELECT 1 FROM pg_catalog.pg_cursors WHERE name = 'It''s'";
    let script = [
        (
            "DECLARE \"It's\" CURSOR WITH HOLD FOR SELECT 1 / 0",
            "22012",
        ),
        (lookup, ""),
        ("DECLARE \"It's\" CURSOR WITH HOLD FOR SELECT 2", ""),
        (lookup, "1"),
        (&format!("{lookup} OR name = 'other'"), "1"),
        ("CLOSE ALL", ""),
        (lookup, ""),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

/// Returns after a cursor on `column` has returned the row of its declaration, although a function has changed it since.
async fn fetch_after_function_write(prefix: &str, column: &str) {
    let (cluster, database) = start_shop().await;
    let declaration = format!("BEGIN; {prefix}; DECLARE c CURSOR FOR SELECT {column} FROM items");
    let script = [
        ("INSERT INTO items (n) VALUES (1)", ""),
        (
            "CREATE FUNCTION copy_number(bigint) RETURNS bigint IMMUTABLE RETURN $1",
            "",
        ),
        (
            "CREATE FUNCTION set_number() RETURNS bigint LANGUAGE sql AS 'UPDATE items SET n = 2 RETURNING n'",
            "",
        ),
        (&declaration, ""),
        ("SELECT set_number()", "2"),
        ("FETCH c", "1"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn cursor_with_a_function_starts_at_its_declaration() {
    fetch_after_function_write("", "copy_number(n)").await;
}

#[tokio::test]
async fn cursor_beside_a_temp_table_sees_no_later_write_of_a_function() {
    fetch_after_function_write("CREATE TEMP TABLE scratch (x int)", "n").await;
}

#[tokio::test]
async fn cursor_cannot_have_a_write_inside_with() {
    let (cluster, database) = start_shop().await;
    let query = "WITH removed AS (DELETE FROM items RETURNING n) SELECT n FROM removed";
    let script = [
        ("INSERT INTO items (n) VALUES (1)", ""),
        (&format!("DECLARE c CURSOR WITH HOLD FOR {query}"), "0A000"),
        (&format!("BEGIN; DECLARE c CURSOR FOR {query}"), "0A000"),
        ("ROLLBACK", ""),
        (
            "DECLARE c CURSOR WITH HOLD FOR WITH kept AS (SELECT n FROM items) TABLE kept",
            "",
        ),
        ("FETCH c", "1"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn held_cursor_commits_its_writes_only_if_its_rows_fit() {
    let (cluster, database) = start_shop().await;
    let declare = |name: &str, column: &str, row_count: u32| {
        format!(
            "DECLARE {name} CURSOR WITH HOLD FOR SELECT {column}, repeat('x', 1000000) FROM generate_series(1, {row_count})"
        )
    };
    let function = "CREATE FUNCTION add_item() RETURNS bigint LANGUAGE sql AS 'INSERT INTO items (n) SELECT count(*) FROM items RETURNING n'";
    let script = [
        (function, ""),
        (&declare("first", "1", 64), ""),
        (&declare("second", "add_item()", 5), "54000"),
        ("SELECT count(*) FROM items", "0"),
        (&declare("second", "add_item()", 2), ""),
        ("ROLLBACK; SELECT count(*) FROM items", "2"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}

#[tokio::test]
async fn fetch_obeys_the_row_limit_of_its_execution() {
    let (cluster, database) = start_shop().await;
    let mut client = cluster.connect(&database).await;
    let query = "FOR SELECT generate_series(1, 7)";
    let declaration = format!("DECLARE c CURSOR {query}");
    let transaction = client.transaction().await.unwrap();
    transaction.batch_execute(&declaration).await.unwrap();
    let first = transaction.bind("FETCH 5 FROM c", &[]).await.unwrap();
    let second = transaction.bind("FETCH ALL FROM c", &[]).await.unwrap();
    for (portal, limit, expected) in [
        (&first, 2, &[1, 2][..]),
        (&second, 1, &[6]),
        (&first, 2, &[3, 4]),
        (&first, 0, &[5]),
        (&first, 2, &[]),
        (&second, 9, &[7]),
    ] {
        let rows = transaction.query_portal(portal, limit).await.unwrap();
        let values = Vec::from_iter(rows.iter().map(|it| it.get::<_, i32>(0)));
        assert_eq!(values, expected);
    }
    // The gateway cannot hold these.
    let declaration =
        "DECLARE large CURSOR FOR SELECT repeat('x', 1 << 20) FROM generate_series(1, 70)";
    transaction.batch_execute(declaration).await.unwrap();
    let portal = transaction.bind("FETCH ALL FROM large", &[]).await.unwrap();
    assert_eq!(
        transaction.query_portal(&portal, 2).await.unwrap().len(),
        70
    );
    assert!(
        transaction
            .query_portal(&portal, 2)
            .await
            .unwrap()
            .is_empty()
    );
}

#[tokio::test]
async fn calls_of_a_fetch_have_its_settings() {
    let (cluster, database) = start_shop().await;
    let setup = "CREATE FUNCTION get_actor(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.actor'); END $$;
        CREATE SCHEMA other; CREATE FUNCTION other.get_actor(int) RETURNS text RETURN 'other'; SELECT 1";
    let declare = |query| {
        format!(
            "ROLLBACK; BEGIN; SET LOCAL app.actor = 'a'; DECLARE c CURSOR FOR SELECT {query}; FETCH c"
        )
    };
    let fetch = "SET LOCAL app.actor = 'b'; SET LOCAL search_path = other, public; FETCH c";
    let [divided, undivided, reading] = [
        "get_actor(n) FROM generate_series(1, 3) n",
        "(SELECT get_actor(n)) FROM generate_series(1, 3) n",
        "(SELECT current_setting('app.actor') || n * 0) || get_actor(n) FROM generate_series(1, 3) n",
    ]
    .map(declare);
    let script = [
        (setup, "1"),
        (&divided, "a"),
        (fetch, "b"),
        ("SET LOCAL app.actor = 'a'; FETCH c", "a"),
        (&undivided, "a"),
        (fetch, "0A000"),
        (&reading, "a0a"),
        (fetch, "0A000"),
    ];
    assert_outcomes(&cluster.connect(&database).await, &script).await;
}
