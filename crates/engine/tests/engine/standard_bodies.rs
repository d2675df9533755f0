//! A schema change fails beside a `BEGIN ATOMIC` body only if it can affect that body's result.

use tenure_protocol::SqlState;

use crate::support::*;

const ADD_COLUMN: &str = "ALTER TABLE t ADD note int DEFAULT 9";
const ADD_PARAMETER_NAME: &str = "ALTER TABLE t ADD p int DEFAULT 9";

fn format_setup(body: &str) -> String {
    format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int, unused int);; INSERT INTO t VALUES (1, 10, 0), (2, 9, 0);;
        CREATE TABLE u (k int);; INSERT INTO u VALUES (5);;
        CREATE FUNCTION f(p int) RETURNS text BEGIN ATOMIC {body}; END"
    )
}

#[tokio::test]
async fn change_of_unread_columns_keeps_the_result() {
    #[rustfmt::skip]
    let bodies = [
        ("INSERT INTO t (id, n) SELECT 3, 4 RETURNING n::text", "4"),
        ("WITH r AS (SELECT * FROM t) SELECT count(*)::text FROM r", "2"),
        ("WITH r AS (SELECT * FROM t), s AS (SELECT r.*, 1 AS one FROM r) SELECT sum(n + one)::text FROM s", "21"),
        ("SELECT id::text FROM (SELECT * FROM t, u ORDER BY n LIMIT 1) s", "2"),
        ("SELECT id::text FROM (SELECT DISTINCT ON (n) * FROM t) s ORDER BY id", "1"),
        ("SELECT n::text FROM t WHERE EXISTS (SELECT * FROM t other WHERE other.id > t.id) ORDER BY n", "10"),
        ("SELECT max(j)::text FROM t x(i, j)", "10"),
    ];
    for (body, expected) in bodies {
        for change in [
            ADD_COLUMN,
            "ALTER TABLE t DROP CONSTRAINT t_pkey",
            "ALTER TABLE t RENAME unused TO other_name",
        ] {
            let [mut client] = Fixture::create(&format_setup(body)).await.connect();
            let rows = client.query(&format!("{change};; SELECT f(1)")).await;
            assert_eq!(rows, [expected], "{body}: {change}");
        }
    }
}

#[tokio::test]
async fn body_does_not_see_an_added_column() {
    #[rustfmt::skip]
    let cases = [
        ("SELECT s::text FROM (SELECT * FROM t) s", ADD_COLUMN, "(1,10,0)"),
        ("WITH r AS (SELECT * FROM t) SELECT row_to_json(r)::text FROM r", ADD_COLUMN, r#"{"id":1,"n":10,"unused":0}"#),
        ("SELECT count(*)::text FROM (SELECT DISTINCT * FROM t) s", ADD_COLUMN, "2"),
        ("SELECT count(*)::text FROM (TABLE t UNION SELECT 1, 10, 0) s", ADD_COLUMN, "2"),
        ("SELECT id::text FROM (SELECT * FROM t, u ORDER BY 4, 1 DESC) s", ADD_COLUMN, "2"),
        ("SELECT d::text FROM (SELECT * FROM t, u) s(a, b, c, d)", ADD_COLUMN, "5"),
        ("SELECT d::text FROM (SELECT * FROM t, u) s(a, b, c, d)", "ALTER TABLE t ADD k int", "5"),
        ("WITH r(a, b, c, d) AS (SELECT * FROM t, u) SELECT d::text FROM r", ADD_COLUMN, "5"),
        ("SELECT count(*)::text FROM (SELECT * FROM t) s NATURAL JOIN u", "ALTER TABLE t ADD k int", "2"),
        ("SELECT p::text FROM (SELECT * FROM t) s", ADD_PARAMETER_NAME, "1"),
        ("SELECT p::text FROM t x(i, j)", ADD_PARAMETER_NAME, "1"),
        ("SELECT id::text FROM (SELECT * FROM t ORDER BY p, n LIMIT 1) s", ADD_PARAMETER_NAME, "2"),
        ("WITH d AS (DELETE FROM t WHERE id = p RETURNING *) SELECT d::text FROM d", ADD_PARAMETER_NAME, "(1,10,0)"),
        ("INSERT INTO t VALUES (p) ON CONFLICT (id) DO UPDATE SET n = p RETURNING n::text", ADD_PARAMETER_NAME, "1"),
    ];
    for (body, change, expected) in cases {
        let [mut client] = Fixture::create(&format_setup(body)).await.connect();
        let outcome = client
            .query_outcome(&format!("{change};; SELECT f(1)"))
            .await;
        assert_eq!(outcome, expected, "{body}: {change}");
    }
}

#[tokio::test]
async fn change_of_columns_that_an_inner_star_passes_on_is_refused() {
    const RETYPE: &str = "ALTER TABLE t ALTER n TYPE text";
    #[rustfmt::skip]
    let cases = [
        ("SELECT id::text FROM (SELECT * FROM t ORDER BY n LIMIT 1) s", RETYPE),
        ("SELECT max(n)::text FROM (SELECT * FROM t) s", RETYPE),
        ("SELECT max(j)::text FROM t x(i, j)", "ALTER TABLE t DROP n"),
    ];
    for (body, change) in cases {
        println!("{body}: {change}");
        let [mut client] = Fixture::create(&format_setup(body)).await.connect();
        client
            .expect_error(change, SqlState::FEATURE_NOT_SUPPORTED)
            .await;
    }
}

#[tokio::test]
async fn column_is_added_beside_an_inner_star_with_a_positional_key() {
    let setup = format_setup("SELECT id::text FROM (SELECT * FROM t ORDER BY 2 LIMIT 1) s");
    let [mut client] = Fixture::create(&setup).await.connect();
    assert_eq!(
        client.query(&format!("{ADD_COLUMN};; SELECT f(1)")).await,
        ["2"]
    );
}
